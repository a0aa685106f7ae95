//! Opens the order manager, and starts its background tasks.

use std::{path::PathBuf, sync::Arc, time::Duration};

use bexley_api::Account;
use bexley_client::{Client, Trader};
use bexley_crypto::Ed25519Signer;
use bexley_types::AccountId;
use tokio::sync::watch;

use crate::{
    cancel_switch::{CancelSwitch, end_symbol_countdowns, maintain_stop_switch, maintain_switch},
    catalog::Catalog,
    error::StartError,
    gateway::GatewayClient,
    lock::maintain_lock,
    manager::{OrderManager, SharedManager},
    orders::{OrderStore, Recovery, StoreError, prune_repeatedly, sync_repeatedly},
    session_id::{AdapterSession, derive_prefix, select_session},
    submitter::Submitter,
    tracker::follow_account,
};

const SELECTION_INTERVAL: Duration = Duration::from_millis(500);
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

pub struct ManagerOptions {
    /// In the order of preference. It is not empty.
    pub gateway_urls: Vec<String>,
    /// It exists, and gets the order database.
    pub state_directory: PathBuf,
    /// How far past the best price a market order may fill, in basis points.
    pub max_slippage_bps: u16,
    /// How long orders rest once the process stops or has no gateway. `None` is no limit.
    pub cancel_timeout: Option<Duration>,
    /// Older closed orders are deleted.
    pub max_closed_order_count: usize,
}

impl ManagerOptions {
    fn get_database_path(&self) -> PathBuf {
        self.state_directory.join("orders")
    }

    fn convert_store_error(&self, error: StoreError) -> StartError {
        StartError::Database { path: self.get_database_path(), reason: error.to_string() }
    }
}

impl OrderManager {
    /// It needs no gateway. Until [`Self::start_tracking`] returns, only cancels of the stored orders work.
    pub async fn open(
        options: &ManagerOptions,
        client: Client,
        keys: &AccountKeys,
    ) -> Result<SharedManager, StartError> {
        let (chain_id, public_key) =
            (client.get_chain_id().to_string(), keys.signer.get_public_key());
        let convert_error = |error| options.convert_store_error(error);
        let orders = OrderStore::open(&options.get_database_path(), &chain_id, keys.account.0)
            .map_err(convert_error)?;
        let session = match orders.find_session_id().map_err(convert_error)? {
            Some(session_id) => AdapterSession { session_id, is_resumed: true },
            None => {
                let scope = (keys.account, derive_prefix(public_key, &options.state_directory));
                let session = select_session(&client, scope, options.cancel_timeout).await;
                if session.is_resumed {
                    CancelSwitch::store_unknown_stop_switch(&orders);
                }
                orders.store_session_id(session.session_id).await;
                session
            }
        };
        let gateway = GatewayClient::new(&options.gateway_urls)?;
        let permissions = client.get_trading_permissions(keys.account).await?;
        Ok(Arc::new(Self {
            switch: CancelSwitch::load(&orders, options.cancel_timeout).map_err(convert_error)?,
            is_owner_key: permissions.is_some_and(|it| it.owner_key == public_key),
            gateway,
            submitter: Submitter::new(client.clone(), keys.account, keys.signer.clone(), session),
            sequencer: Default::default(),
            fill_reader: Default::default(),
            run_cache: Default::default(),
            balance_sheet: Default::default(),
            catalog: Arc::new(Catalog::new(&client.get_trading_ledger().await?)).into(),
            symbol_changes: Default::default(),
            unanswered_orders: Default::default(),
            max_slippage_bps: options.max_slippage_bps,
            has_started: watch::Sender::new(false),
            is_synced: watch::Sender::new(false),
            account: keys.account.0,
            client,
            orders: Arc::new(orders),
        }))
    }

    /// Returns once the account's orders and fills are up to date. It waits for a usable gateway.
    pub async fn start_tracking(
        self: &SharedManager,
        options: &ManagerOptions,
        keys: &AccountKeys,
    ) -> Result<(), StartError> {
        let chain_id = self.client.get_chain_id().to_string();
        let view = connect_gateway(&self.gateway, &chain_id, self.account).await?;
        let create_trader = |owner| Trader::new(self.client.clone(), keys.account, owner);
        let owner = keys.find_owner(&view)?.map(create_trader);
        // The wait for a gateway has no limit, so the markets and the generation may have changed.
        let catalog = Catalog::new(&self.client.get_trading_ledger().await?);
        *self.catalog.write() = Arc::new(catalog);
        tokio::spawn(follow_account(self.clone()));
        _ = self.is_synced.subscribe().wait_for(|is_synced| *is_synced).await;
        let recovery = read_recovery(self, &view).await;
        self.orders
            .finish_recovery(&recovery)
            .map_err(|error| options.convert_store_error(error))?;
        tokio::spawn(sync_repeatedly(self.orders.clone()));
        tokio::spawn(maintain_lock(self.clone(), owner));
        tokio::spawn(maintain_switch(self.clone()));
        tokio::spawn(maintain_stop_switch(self.clone()));
        tokio::spawn(end_symbol_countdowns(self.clone()));
        tokio::spawn(prune_repeatedly(self.orders.clone(), options.max_closed_order_count));
        tokio::spawn(follow_catalog(self.clone()));
        self.has_started.send_replace(true);
        Ok(())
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

async fn read_recovery(manager: &OrderManager, view: &Account) -> Recovery {
    while manager.client.has_sessions() {
        match manager.get_session().await {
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

/// Governance lists markets, and changes fees, while the adapter runs.
async fn follow_catalog(manager: SharedManager) {
    loop {
        tokio::time::sleep(CATALOG_REFRESH_INTERVAL).await;
        if let Err(error) = manager.refresh_catalog().await {
            tracing::debug!(%error, "cannot read the markets");
        }
    }
}
