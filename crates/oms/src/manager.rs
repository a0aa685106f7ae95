//! What the front end and the background tasks share.

use std::sync::Arc;

use bexley_api::{Account, Fill, OrderLookup, SessionList};
use bexley_client::{Client, ClientError};
use bexley_types::{AccountId, Action, ActionEffect, MarketId, SECOND_US};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use crate::{
    balances::{BalanceSheet, format_balance},
    cancel_switch::CancelSwitch,
    catalog::{Catalog, Listing},
    error::{OrderError, OrderResult},
    gateway::GatewayClient,
    history::RunCache,
    orders::OrderStore,
    sequencer::{Sequencer, Slot},
    session_id::derive_stop_session_id,
    submitter::Submitter,
    time::{convert_to_log_time, get_time_us},
    tracker::FillReader,
};

const MAX_REQUEST_LIFETIME_US: u64 = 10 * SECOND_US;

pub type SharedManager = Arc<OrderManager>;

pub struct OrderManager {
    pub account: u32,
    pub client: Client,
    pub(crate) submitter: Submitter,
    pub is_owner_key: bool,
    pub(crate) switch: CancelSwitch,
    pub(crate) sequencer: Sequencer,
    pub gateway: GatewayClient,
    pub orders: Arc<OrderStore>,
    /// Its holder reads the fills after the cursor, so that none is counted twice.
    pub(crate) fill_reader: tokio::sync::Mutex<FillReader>,
    /// The result of the last read.
    pub(crate) balance_sheet: Mutex<BalanceSheet>,
    pub(crate) catalog: RwLock<Arc<Catalog>>,
    pub(crate) run_cache: RunCache,
    /// Signals that a symbol now names another market.
    pub symbol_changes: watch::Sender<()>,
    /// Each order holds a read lock from its submission to its outcome.
    pub(crate) unanswered_orders: tokio::sync::RwLock<()>,
    pub(crate) max_slippage_bps: u16,
    /// Whether the first synchronization has ended, and the background tasks run.
    pub has_started: watch::Sender<bool>,
    /// Whether `orders` follows the gateway.
    pub is_synced: watch::Sender<bool>,
}

impl OrderManager {
    /// Returns the `expires_at` of a request that must not execute after `deadline_us`.
    pub fn compute_expiry_us(&self, deadline_us: u64) -> u64 {
        self.compute_log_time_us(deadline_us.min(get_time_us() + MAX_REQUEST_LIFETIME_US))
    }

    /// Returns a log time that the log reaches no later than this machine's clock reaches `time_us`.
    pub fn compute_log_time_us(&self, time_us: u64) -> u64 {
        let log_now_us = self.client.get_log_time().0;
        convert_to_log_time(time_us, get_time_us(), log_now_us)
    }

    /// Fixes a call's position in the order of execution. `order_name` is that of the order that it places.
    pub fn reserve_slot(&self, order_name: Option<&str>) -> OrderResult<Slot> {
        self.sequencer.reserve_slot(order_name)
    }

    /// Like `reserve_slot`, for a call that only cancels.
    pub fn reserve_cancel_slot(&self) -> OrderResult<Slot> {
        self.sequencer.reserve_cancel_slot()
    }

    /// Returns the order log height that includes every reported ack and fill.
    pub fn get_min_log_height(&self) -> u64 {
        self.submitter.get_min_log_height()
    }

    pub fn get_catalog(&self) -> Arc<Catalog> {
        self.catalog.read().clone()
    }

    pub async fn refresh_catalog(&self) -> OrderResult<Arc<Catalog>> {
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

    /// Returns the trade ID that clients see for the settled `fill`.
    pub async fn resolve_trade_id(&self, listing: &Listing, fill: &Fill) -> OrderResult<u64> {
        let listings = self.get_catalog().find_pair_listings(&listing.symbol)?;
        let runs = self.run_cache.read_runs(&self.gateway, &listings, Some(fill)).await?;
        Ok(runs.get_trade_id(fill))
    }

    /// Returns the most lots that the adapter's key may order, by market.
    pub async fn read_key_limits(&self) -> OrderResult<impl Fn(u16) -> u64 + use<>> {
        let account = self.client.get_trading_permissions(AccountId(self.account)).await?;
        let mut keys = account.into_iter().flat_map(|account| account.trading_keys);
        let key = keys.find(|key| key.public_key == self.submitter.get_public_key());
        Ok(move |market| {
            key.as_ref().map_or(u64::MAX, |key| key.get_max_quantity_lots(MarketId(market)))
        })
    }

    pub fn check_started(&self) -> OrderResult<()> {
        self.has_started.borrow().then_some(()).ok_or(OrderError::NotStarted)
    }

    /// Fails while the stored orders may be stale.
    pub fn check_synced(&self) -> OrderResult<()> {
        self.is_synced.borrow().then_some(()).ok_or(OrderError::NotSynced)
    }

    /// Signs and queues `action` now. The future returns its order log height and its effect.
    pub(crate) fn submit_action(
        &self,
        action: Action,
        expires_at_us: u64,
    ) -> impl Future<Output = Result<(u64, ActionEffect), ClientError>> + use<> {
        self.submitter.submit_action(action, self.submitter.create_envelope(expires_at_us))
    }

    pub(crate) async fn look_up_order(
        &self,
        native_id: u64,
        min_log_height: u64,
    ) -> OrderResult<OrderLookup> {
        let path = format!(
            "/accounts/{}/orders/{native_id}?min_log_height={min_log_height}",
            self.account
        );
        self.gateway.get_json(&path).await
    }

    /// Returns the orders of both of the adapter's sessions, and the quotes' switch. It needs rules
    /// with sessions.
    pub(crate) async fn get_session(&self) -> OrderResult<SessionList> {
        let mut list: SessionList =
            self.gateway.get_json(&format!("/accounts/{}/sessions", self.account)).await?;
        let session_id = self.submitter.session_id.0;
        let session_ids = [session_id, derive_stop_session_id(self.submitter.session_id).0];
        list.orders.retain(|order| session_ids.contains(&order.session_id.0));
        list.switches.retain(|switch| switch.session_id.0 == session_id);
        Ok(list)
    }

    pub async fn get_account(&self, min_log_height: u64) -> OrderResult<Account> {
        let path = format!("/accounts/{}?min_log_height={min_log_height}", self.account);
        self.gateway.get_json(&path).await
    }

    /// Returns every asset's balance, which includes each fill and each ack that was reported.
    pub async fn read_balances(&self) -> OrderResult<(Account, BalanceSheet)> {
        self.check_synced()?;
        let account = self.get_account(self.submitter.get_min_log_height()).await?;
        let mut catalog = self.get_catalog();
        if account.balances.iter().any(|entry| usize::from(entry.asset) >= catalog.assets.len()) {
            catalog = self.refresh_catalog().await?;
        }
        let assets = (0..=u16::MAX).zip(&catalog.assets);
        let balances = assets.map(|(id, asset)| format_balance(&account, id, asset)).collect();
        let mut sheet = self.balance_sheet.lock();
        if sheet.balances != balances {
            // No feed shows a lock or an unlock, so its time is that of the first read after it.
            let order_time_us = Some(self.orders.get_last_change_us());
            let updated_us = order_time_us.filter(|time_us| *time_us > sheet.updated_us);
            *sheet =
                BalanceSheet { balances, updated_us: updated_us.unwrap_or(account.log_time_us.0) };
        }
        Ok((account, sheet.clone()))
    }
}
