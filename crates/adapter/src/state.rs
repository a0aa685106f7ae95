//! What the handlers and the background tasks share.

use std::sync::Arc;

use bexley_api::{Account, Fill, OrderLookup, SessionList};
use bexley_client::{Client, ClientError};
use bexley_types::{AccountId, Action, ActionEffect, MarketId, SECOND_US};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use crate::{
    balances::BalanceSheet,
    cancel_switch::CancelSwitch,
    catalog::{Catalog, Listing},
    connections::ConnectionLimit,
    credentials::Credentials,
    error::{ApiError, ApiResult, Code},
    gateway::GatewayClient,
    listen_key::ListenKey,
    orders::{FillReader, OrderStore},
    parameters::Parameters,
    sequencer::Sequencer,
    submitter::Submitter,
    time::{convert_to_log_time, get_time_us},
    trade_ids::RunCache,
};

/// Binance also answers with a timeout after 10 s.
const MAX_REQUEST_LIFETIME_US: u64 = 10 * SECOND_US;

pub type SharedState = Arc<AdapterState>;

pub struct AdapterState {
    pub account: u32,
    pub client: Client,
    pub submitter: Submitter,
    pub is_owner_key: bool,
    pub switch: CancelSwitch,
    pub listen_key: ListenKey,
    pub sequencer: Sequencer,
    pub gateway: GatewayClient,
    pub credentials: Credentials,
    pub orders: OrderStore,
    /// Its holder reads the fills after the cursor, so that none is counted twice.
    pub fill_reader: tokio::sync::Mutex<FillReader>,
    /// The result of the last read.
    pub balance_sheet: Mutex<BalanceSheet>,
    pub catalog: RwLock<Arc<Catalog>>,
    pub run_cache: RunCache,
    /// Signals that a symbol now names another market.
    pub symbol_changes: watch::Sender<()>,
    /// Each order holds a read lock from its submission to its outcome.
    pub unanswered_orders: tokio::sync::RwLock<()>,
    /// The index of a rate limit's interval, and the orders that were placed in it.
    pub order_count: Mutex<(u64, u64)>,
    pub connections: ConnectionLimit,
    pub max_slippage_bps: u16,
    /// Whether the first synchronization has ended, and the background tasks run.
    pub has_started: watch::Sender<bool>,
    /// Whether `orders` follows the gateway.
    pub is_synced: watch::Sender<bool>,
}

impl AdapterState {
    /// Returns the `expires_at` of a request whose `recvWindow` ends at `deadline_us`.
    pub fn compute_expiry_us(&self, deadline_us: u64) -> u64 {
        self.compute_log_time_us(deadline_us.min(get_time_us() + MAX_REQUEST_LIFETIME_US))
    }

    /// Returns a log time that the log reaches no later than this machine's clock reaches `time_us`.
    pub fn compute_log_time_us(&self, time_us: u64) -> u64 {
        let log_now_us = self.client.get_log_time().0;
        convert_to_log_time(time_us, get_time_us(), log_now_us)
    }

    pub fn get_catalog(&self) -> Arc<Catalog> {
        self.catalog.read().clone()
    }

    pub async fn refresh_catalog(&self) -> ApiResult<Arc<Catalog>> {
        let catalog = Arc::new(Catalog::new(&self.client.get_trading_ledger().await?));
        let mut current = self.catalog.write();
        if catalog.is_older_than(&current) {
            return Ok(current.clone());
        }
        let previous = std::mem::replace(&mut *current, catalog.clone());
        if catalog.has_moved_symbol(&previous) {
            self.symbol_changes.send_replace(());
        }
        Ok(catalog)
    }

    pub fn take_listing(&self, parameters: &mut Parameters) -> ApiResult<Arc<Listing>> {
        self.get_catalog().find_listing(&parameters.require::<String>("symbol")?)
    }

    /// Like `take_listing`, but returns every market of the pair.
    pub fn take_pair_listings(&self, parameters: &mut Parameters) -> ApiResult<Vec<Arc<Listing>>> {
        self.get_catalog().find_pair_listings(&parameters.require::<String>("symbol")?)
    }

    /// Returns the trade ID that clients see for the settled `fill`.
    pub async fn resolve_trade_id(&self, listing: &Listing, fill: &Fill) -> ApiResult<u64> {
        let listings = self.get_catalog().find_pair_listings(&listing.symbol)?;
        let runs = self.run_cache.read_runs(&self.gateway, &listings, Some(fill)).await?;
        Ok(runs.get_trade_id(fill))
    }

    /// Returns the most lots that the adapter's key may order, by market.
    pub async fn read_key_limits(&self) -> ApiResult<impl Fn(u16) -> u64 + use<>> {
        let account = self.client.get_trading_permissions(AccountId(self.account)).await?;
        let mut keys = account.into_iter().flat_map(|account| account.trading_keys);
        let key = keys.find(|key| key.public_key == self.submitter.get_public_key());
        Ok(move |market| {
            key.as_ref().map_or(u64::MAX, |key| key.get_max_quantity_lots(MarketId(market)))
        })
    }

    pub fn check_started(&self) -> ApiResult<()> {
        let message = "The adapter is starting; only cancels of its stored orders are accepted.";
        let has_started = *self.has_started.borrow();
        has_started.then_some(()).ok_or_else(|| ApiError::new(Code::Disconnected, message))
    }

    /// Fails while the stored orders may be stale.
    pub fn check_synced(&self) -> ApiResult<()> {
        let message =
            "The adapter is not synchronized with its gateway; only cancels are accepted.";
        self.is_synced
            .borrow()
            .then_some(())
            .ok_or_else(|| ApiError::new(Code::Disconnected, message))
    }

    /// Signs and queues `action` now. The future returns its order log height and its effect.
    pub fn submit_action(
        &self,
        action: Action,
        expires_at_us: u64,
    ) -> impl Future<Output = Result<(u64, ActionEffect), ClientError>> + use<> {
        self.submitter.submit_action(action, self.submitter.create_envelope(expires_at_us))
    }

    pub async fn look_up_order(
        &self,
        native_id: u64,
        min_log_height: u64,
    ) -> ApiResult<OrderLookup> {
        let path = format!(
            "/accounts/{}/orders/{native_id}?min_log_height={min_log_height}",
            self.account
        );
        self.gateway.get_json(&path).await
    }

    /// Returns the orders and the switch of the adapter's session. It needs rules with sessions.
    pub async fn get_session(&self) -> ApiResult<SessionList> {
        let mut list: SessionList =
            self.gateway.get_json(&format!("/accounts/{}/sessions", self.account)).await?;
        let session_id = self.submitter.session_id.0;
        list.orders.retain(|order| order.session_id.0 == session_id);
        list.switches.retain(|switch| switch.session_id.0 == session_id);
        Ok(list)
    }

    pub async fn get_account(&self, min_log_height: u64) -> ApiResult<Account> {
        let path = format!("/accounts/{}?min_log_height={min_log_height}", self.account);
        self.gateway.get_json(&path).await
    }
}
