//! Start-up and the routes.

use std::{
    fs::DirBuilder, future::ready, io, net::SocketAddr, os::unix::fs::DirBuilderExt, path::PathBuf,
    sync::Arc, time::Duration,
};

use axum::{
    Router,
    extract::{Request, State},
    middleware::{from_fn_with_state, map_request_with_state, map_response},
    routing::get,
    serve::Listener,
};
use bexley_api::Account;
use bexley_client::{Client, Trader};
use bexley_crypto::Ed25519Signer;
use bexley_types::AccountId;
use tokio::{sync::watch, task::JoinSet};

use crate::{
    cancel_switch::{CancelSwitch, maintain_switch},
    catalog::Catalog,
    connections::{ConnectionLimit, LimitedListener},
    credentials::Credentials,
    error::{ApiError, ApiResult, Code, StartError},
    gateway::GatewayClient,
    lock::maintain_lock,
    orders::{OrderStore, Recovery, StoreError, follow_account, prune_repeatedly, sync_repeatedly},
    rest,
    state::{AdapterState, SharedState},
    streams,
    submitter::{Submitter, derive_session_id},
};

const SELECTION_INTERVAL: Duration = Duration::from_millis(500);
/// How long calls wait in the listen backlog for the start to end. Cancels are then served without it.
const START_TIMEOUT: Duration = Duration::from_secs(3);
const CATALOG_REFRESH_INTERVAL: Duration = Duration::from_secs(5);

pub struct AccountKeys {
    pub account: AccountId,
    /// A trading key or the owner key. It signs the orders.
    pub signer: Arc<dyn Ed25519Signer>,
    /// The owner key, if `signer` is not. It only renews the lock deadline.
    pub owner_signer: Option<Arc<dyn Ed25519Signer>>,
}

impl AccountKeys {
    fn find_owner(&self, view: &Account) -> Result<Option<Arc<dyn Ed25519Signer>>, StartError> {
        let signer = self.owner_signer.as_ref().unwrap_or(&self.signer);
        let (key, expected_key) = (signer.get_public_key().to_string(), view.owner_key.clone());
        if key != expected_key && self.owner_signer.is_some() {
            return Err(StartError::OwnerKey { account: view.account, key, expected_key });
        }
        Ok((key == expected_key).then(|| signer.clone()))
    }
}

pub struct AdapterOptions {
    pub listen_address: SocketAddr,
    /// In the order of preference. It is not empty.
    pub gateway_urls: Vec<String>,
    /// Holds `credentials.json` and the order database. It is created with mode 0700.
    pub state_directory: PathBuf,
    /// How far past the best price a `MARKET` order may fill, in basis points.
    pub max_slippage_bps: u16,
    /// How long orders rest once the adapter stops or has no gateway. `None` is no limit.
    pub cancel_timeout: Option<Duration>,
    /// Older closed orders are deleted.
    pub max_closed_order_count: usize,
}

impl AdapterOptions {
    pub fn get_credentials_path(&self) -> PathBuf {
        self.state_directory.join("credentials.json")
    }

    fn load_credentials(&self) -> Result<Credentials, StartError> {
        let path = self.get_credentials_path();
        (DirBuilder::new().recursive(true).mode(0o700).create(&self.state_directory))
            .and_then(|()| Credentials::load_or_create(&path))
            .map_err(|source| StartError::Credentials { path, source })
    }
}

pub struct Adapter {
    local_address: SocketAddr,
    /// Has one task, which a drop aborts.
    server_tasks: JoinSet<io::Result<()>>,
}

impl Adapter {
    /// Returns once the port is bound and the account's orders and fills are up to date. If that
    /// takes longer than `START_TIMEOUT`, it serves cancels meanwhile.
    pub async fn start(
        options: &AdapterOptions,
        client: Client,
        keys: AccountKeys,
    ) -> Result<Self, StartError> {
        let (chain_id, account) = (client.get_chain_id().to_string(), keys.account.0);
        let (credentials, path) =
            (options.load_credentials()?, options.state_directory.join("orders"));
        let convert_error = |error: StoreError| StartError::Database {
            path: path.clone(),
            reason: error.to_string(),
        };
        let orders = OrderStore::open(&path, &chain_id, account).map_err(convert_error)?;
        let new_session_id =
            derive_session_id(keys.signer.get_public_key(), &options.state_directory);
        let session_id = orders.load_session_id(new_session_id).await.map_err(convert_error)?;
        let (address, connections) =
            (options.listen_address, ConnectionLimit::from_descriptor_limit());
        let (local_address, listener) = LimitedListener::bind(address, connections.clone())
            .and_then(|listener| Ok((listener.local_addr()?, listener)))
            .map_err(|source| StartError::Bind { address, source })?;
        let gateway = GatewayClient::new(&options.gateway_urls)?;
        let permissions = client.get_trading_permissions(keys.account).await?;
        let switch = CancelSwitch::load(&orders, options.cancel_timeout).map_err(convert_error)?;
        let state = Arc::new(AdapterState {
            switch,
            listen_key: Default::default(),
            is_owner_key: permissions
                .is_some_and(|it| it.owner_key == keys.signer.get_public_key()),
            gateway,
            submitter: Submitter::new(
                client.clone(),
                keys.account,
                keys.signer.clone(),
                session_id,
            ),
            sequencer: Default::default(),
            fill_reader: Default::default(),
            run_cache: Default::default(),
            balance_sheet: Default::default(),
            catalog: Arc::new(Catalog::new(&client.get_trading_ledger().await?)).into(),
            symbol_changes: Default::default(),
            unanswered_orders: Default::default(),
            order_count: Default::default(),
            connections,
            max_slippage_bps: options.max_slippage_bps,
            has_started: watch::Sender::new(false),
            is_synced: watch::Sender::new(false),
            account,
            client,
            credentials,
            orders,
        });
        let mut server_tasks = JoinSet::new();
        server_tasks.spawn(serve_routes(listener, state.clone()));
        let view = connect_gateway(&state.gateway, &chain_id, account).await?;
        let create_trader = |owner| Trader::new(state.client.clone(), keys.account, owner);
        let owner = keys.find_owner(&view)?.map(create_trader);
        // The wait for a gateway has no limit, so the markets and the generation may have changed.
        let catalog = Catalog::new(&state.client.get_trading_ledger().await?);
        *state.catalog.write() = Arc::new(catalog);
        tokio::spawn(follow_account(state.clone()));
        _ = state.is_synced.subscribe().wait_for(|is_synced| *is_synced).await;
        let recovery = read_recovery(&state, &view).await;
        state.orders.finish_recovery(&recovery).map_err(convert_error)?;
        tokio::spawn(sync_repeatedly(state.clone()));
        tokio::spawn(maintain_lock(state.clone(), owner));
        tokio::spawn(maintain_switch(state.clone()));
        tokio::spawn(prune_repeatedly(state.clone(), options.max_closed_order_count));
        tokio::spawn(follow_catalog(state.clone()));
        state.has_started.send_replace(true);
        Ok(Self { local_address, server_tasks })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    pub async fn serve_clients(self) -> io::Result<()> {
        self.server_tasks.join_all().await.into_iter().collect()
    }
}

async fn connect_gateway(
    gateway: &GatewayClient,
    chain_id: &str,
    account: u32,
) -> Result<Account, StartError> {
    loop {
        match gateway.select_gateway(chain_id, account).await {
            Err(error @ StartError::GatewayNotReady { .. }) => tracing::warn!("{error}"),
            result => return result,
        }
        tokio::time::sleep(SELECTION_INTERVAL).await;
    }
}

async fn read_recovery(state: &AdapterState, view: &Account) -> Recovery {
    while state.client.has_sessions() {
        match state.get_session().await {
            Ok(session) => {
                let native_ids = session.orders.iter().map(|order| order.client_order_id.0);
                return Recovery::SessionOrders(native_ids.collect());
            }
            Err(error) => tracing::warn!(%error, "cannot read the session's orders"),
        }
        tokio::time::sleep(SELECTION_INTERVAL).await;
    }
    Recovery::WithoutSessions { has_schedule: view.cancel_all_time_us.is_some() }
}

async fn serve_routes(listener: LimitedListener, state: SharedState) -> io::Result<()> {
    let mut has_started = state.has_started.subscribe();
    _ = tokio::time::timeout(START_TIMEOUT, has_started.wait_for(|value| *value)).await;
    let refuse_call =
        async || ApiError::new(Code::UnsupportedOperation, "This operation is not supported.");
    let connections = state.connections.clone();
    let router = Router::new()
        .merge(rest::create_router())
        .route("/ws", get(streams::open_raw_streams))
        .route("/ws/{*names}", get(streams::open_raw_streams))
        .route("/stream", get(streams::open_combined_streams))
        .route("/ws-api/v3", get(streams::open_user_stream))
        .fallback(refuse_call)
        .method_not_allowed_fallback(refuse_call)
        .layer(map_request_with_state(state.clone(), check_route_available))
        .layer(from_fn_with_state(state.clone(), rest::add_usage_headers))
        .layer(map_response(move |response| ready(connections.limit_keep_alive(response))));
    axum::serve(listener, router.with_state(state)).await
}

/// Until the start ends, it passes only cancels and the two calls that clients make to build one.
async fn check_route_available(
    State(state): State<SharedState>,
    request: Request,
) -> ApiResult<Request> {
    match (request.method().as_str(), request.uri().path()) {
        ("DELETE", "/api/v3/order" | "/api/v3/openOrders")
        | ("GET", "/api/v3/time" | "/api/v3/exchangeInfo") => Ok(request),
        _ => state.check_started().map(|()| request),
    }
}

/// Governance lists markets, and changes fees, while the adapter runs.
async fn follow_catalog(state: SharedState) {
    loop {
        tokio::time::sleep(CATALOG_REFRESH_INTERVAL).await;
        if let Err(error) = state.refresh_catalog().await {
            tracing::debug!(%error, "cannot read the markets");
        }
    }
}
