//! Start-up and the routes.

use std::{
    fs::DirBuilder, future::ready, io, net::SocketAddr, os::unix::fs::DirBuilderExt, path::PathBuf,
    sync::Arc, time::Duration,
};

use axum::{
    Extension, Router,
    extract::{Request, State},
    middleware::{Next, from_fn_with_state, map_request_with_state, map_response},
    response::Response,
    routing::get,
    serve::Listener,
};
use bexley_client::Client;
use bexley_oms::{AccountKeys, ManagerOptions, OrderManager};
use tokio::task::JoinSet;

use crate::{
    connections::{ConnectionLimit, LimitedListener},
    credentials::Credentials,
    error::{ApiError, ApiResult, Code, StartError},
    rest,
    state::{AdapterState, SharedState},
    streams,
};

/// How long calls wait in the listen backlog for the start to end. Cancels are then served without it.
const START_TIMEOUT: Duration = Duration::from_secs(3);
const SOCKET_API_PATH: &str = "/ws-api/v3";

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

    fn to_manager_options(&self) -> ManagerOptions {
        ManagerOptions {
            gateway_urls: self.gateway_urls.clone(),
            state_directory: self.state_directory.clone(),
            max_slippage_bps: self.max_slippage_bps,
            cancel_timeout: self.cancel_timeout,
            max_closed_order_count: self.max_closed_order_count,
        }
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
        let (credentials, manager_options) =
            (options.load_credentials()?, options.to_manager_options());
        let manager = OrderManager::open(&manager_options, client, &keys).await?;
        let (address, connections) =
            (options.listen_address, ConnectionLimit::from_descriptor_limit());
        let (local_address, listener) = LimitedListener::bind(address, connections.clone())
            .and_then(|listener| Ok((listener.local_addr()?, listener)))
            .map_err(|source| StartError::Bind { address, source })?;
        let state = Arc::new(AdapterState {
            manager: manager.clone(),
            credentials,
            listen_key: Default::default(),
            order_count: Default::default(),
            connections,
        });
        let mut server_tasks = JoinSet::new();
        server_tasks.spawn(serve_routes(listener, state));
        manager.start_tracking(&manager_options, &keys).await?;
        Ok(Self { local_address, server_tasks })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    pub async fn serve_clients(self) -> io::Result<()> {
        self.server_tasks.join_all().await.into_iter().collect()
    }
}

async fn serve_routes(listener: LimitedListener, state: SharedState) -> io::Result<()> {
    let mut has_started = state.manager.has_started.subscribe();
    _ = tokio::time::timeout(START_TIMEOUT, has_started.wait_for(|value| *value)).await;
    let refuse_call =
        async || ApiError::new(Code::UnsupportedOperation, "This operation is not supported.");
    let connections = state.connections.clone();
    let add_layers = |router: Router<SharedState>| {
        (router.fallback(refuse_call).method_not_allowed_fallback(refuse_call))
            .layer(from_fn_with_state(state.clone(), sync_reported_ids))
            .layer(map_request_with_state(state.clone(), check_route_available))
            .layer(from_fn_with_state(state.clone(), rest::add_usage_headers))
            .with_state(state.clone())
    };
    let routes = rest::create_router(Arc::new(rest::ReadLimit::default()));
    let rest_router: Router = add_layers(routes.clone());
    let router = routes
        .route("/ws", get(streams::open_raw_streams))
        .route("/ws/{*names}", get(streams::open_raw_streams))
        .route("/stream", get(streams::open_combined_streams))
        .route(SOCKET_API_PATH, get(streams::open_user_stream).layer(Extension(rest_router)));
    let limit_keep_alive = move |response| ready(connections.limit_keep_alive(response));
    axum::serve(listener, add_layers(router).layer(map_response(limit_keep_alive))).await
}

/// Until the start ends, it passes only cancels and the calls that clients make to send one.
async fn check_route_available(
    State(state): State<SharedState>,
    request: Request,
) -> ApiResult<Request> {
    match (request.method().as_str(), request.uri().path()) {
        ("DELETE", "/api/v3/order" | "/api/v3/openOrders" | "/api/v3/orderList")
        | ("GET", "/api/v3/time" | "/api/v3/exchangeInfo" | SOCKET_API_PATH) => Ok(request),
        _ => Ok(state.manager.check_started().map(|()| request)?),
    }
}

/// Holds an answer that can show another client's order until that order's `orderId` is on disk.
async fn sync_reported_ids(
    State(state): State<SharedState>,
    request: Request,
    next: Next,
) -> Response {
    let can_show_order = match request.uri().path().trim_start_matches("/api/v3/") {
        "order" => request.method() != "POST",
        "openOrders" | "allOrders" | "myTrades" | "orderList" | "openOrderList" => true,
        path => path.starts_with("order/"),
    };
    let response = next.run(request).await;
    if can_show_order {
        state.manager.orders.sync_order_ids().await;
    }
    response
}
