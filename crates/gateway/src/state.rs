//! What the handlers and the feeds share, with typed reads of the follower and the index.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bexley_api::{ApiError, ApiResult, BookSnapshot, DemoKey, ErrorCode};
use bexley_types::{
    AccountId, BlockHeight, ChainId, Market, MarketId, SettlementBlock,
    client_protocol::{CallError, LedgerView, LogPosition, Query, Response, TradingAccountView},
};
use futures_util::{StreamExt, future::OptionFuture, stream::BoxStream};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

use crate::{
    Backend,
    api::MemberProbes,
    client_gate::ClientGate,
    feeds::Feeds,
    index::{FillRecord, Index, IndexError},
    limits::Limits,
    order_history::OrderHistory,
};

/// How long a read waits for the follower to reach `min_height` or `min_log_height`.
pub const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(2);
const CURSOR_POLL_INTERVAL: Duration = Duration::from_millis(50);
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(10);

pub type SharedState = Arc<GatewayState>;

pub struct GatewayState {
    pub backend: Arc<dyn Backend>,
    pub chain_id: ChainId,
    pub index: Index,
    pub order_history: OrderHistory,
    pub feeds: Feeds,
    pub client_gate: ClientGate,
    pub limits: Limits,
    pub connection_runtime: Handle,
    pub websocket_permits: Arc<Semaphore>,
    pub demo_key: Option<DemoKey>,
    pub member_probes: Mutex<MemberProbes>,
    /// The last view that the follower gave.
    pub ledger: Mutex<Option<Arc<LedgerView>>>,
    /// Held for each query, which copies every asset and market on the follower's execution thread.
    pub ledger_query: tokio::sync::Mutex<()>,
}

/// Sends `$query` to the follower, and evaluates to `$value` from the matching response.
macro_rules! query_follower {
    ($state:expr, $query:expr, $pattern:pat => $value:expr) => {
        match $state.query($query).await? {
            $pattern => $value,
            response => unreachable!("expected {}, found {response:?}", stringify!($pattern)),
        }
    };
}
pub(crate) use query_follower;

pub fn describe_unindexed_transactions(height: BlockHeight) -> ApiError {
    ApiError::new(ErrorCode::Syncing, format!("transactions up to height {height} are not indexed"))
}

pub async fn wait_for_height(
    min_height: BlockHeight,
    get_height: impl Fn() -> BlockHeight,
) -> ApiResult<()> {
    let deadline = Instant::now() + CATCH_UP_TIMEOUT;
    while get_height() < min_height {
        if Instant::now() >= deadline {
            return Err(CallError::Behind { height: get_height() }.into());
        }
        sleep(CATCH_UP_POLL_INTERVAL).await;
    }
    Ok(())
}

impl GatewayState {
    pub async fn query(&self, query: Query) -> ApiResult<Response> {
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        loop {
            match self.backend.query(query.clone()).await {
                Response::Error(CallError::Behind { .. }) if Instant::now() < deadline => {
                    sleep(CATCH_UP_POLL_INTERVAL).await;
                }
                Response::Error(error) => return Err(error.into()),
                response => return Ok(response),
            }
        }
    }

    /// Waits until the order log includes the settlement block `height`, or has stopped including
    /// any: a withdrawal needs the account's nonce, and must not depend on the matchers.
    pub async fn wait_for_matchers(&self, height: BlockHeight) -> ApiResult<()> {
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        loop {
            let position = self.backend.get_status().log_position;
            let reached_height = position.map(|log| log.settlement_height).unwrap_or_default();
            if reached_height >= height
                || self.backend.get_staleness().is_log_stale
                || *self.feeds.stalled_log_ledger_height.lock() == Some(reached_height)
            {
                return Ok(());
            } else if Instant::now() >= deadline {
                return Err(CallError::Behind { height: reached_height }.into());
            }
            sleep(CATCH_UP_POLL_INTERVAL).await;
        }
    }

    /// Asks the follower once for each of its heights.
    pub async fn get_ledger(&self) -> ApiResult<Arc<LedgerView>> {
        self.get_ledger_from(BlockHeight(0)).await
    }

    /// Like `get_ledger`, but the view is of `min_height` at least.
    pub async fn get_ledger_from(&self, min_height: BlockHeight) -> ApiResult<Arc<LedgerView>> {
        let status = self.backend.get_status();
        let min_height = min_height.max(status.settlement.height);
        let is_current = |ledger: &Arc<LedgerView>| status.is_ready && ledger.height >= min_height;
        let find_cached = || self.ledger.lock().clone().filter(is_current);
        if let Some(ledger) = find_cached() {
            return Ok(ledger);
        }
        // A query for a later height may wait, and must not delay the others.
        let is_shared = status.is_ready && min_height == status.settlement.height;
        let _guard = OptionFuture::from(is_shared.then(|| self.ledger_query.lock())).await;
        if let Some(ledger) = find_cached() {
            return Ok(ledger);
        }
        let query = Query::GetLedger { min_height };
        let ledger: Arc<LedgerView> =
            query_follower!(self, query, Response::Ledger(it) => it.into());
        *self.ledger.lock() = Some(ledger.clone());
        self.feeds.fills.record_markets(&ledger.markets);
        Ok(ledger)
    }

    /// Returns the listings of `records`, by market, as far as the follower knows them. Only their
    /// units and assets are current.
    pub async fn list_fill_markets(&self, records: &[&[FillRecord]]) -> Arc<[Market]> {
        let markets = self.feeds.fills.get_markets();
        let is_known = |record: &FillRecord| usize::from(record.id.market.0) < markets.len();
        if !records.iter().copied().flatten().all(is_known)
            && let Response::Ledger(ledger) = self.backend.query(Query::GetLastLedger).await
        {
            self.feeds.fills.record_markets(&ledger.markets);
        }
        self.feeds.fills.get_markets()
    }

    pub async fn check_market(&self, market: u16) -> ApiResult<MarketId> {
        let is_listed = |ledger: &Arc<LedgerView>| usize::from(market) < ledger.markets.len();
        // A market is never removed, so any view that lists it suffices.
        let is_known = self.ledger.lock().as_ref().is_some_and(is_listed);
        if is_known || is_listed(&self.get_ledger().await?) {
            return Ok(MarketId(market));
        }
        Err(self.describe_missing(format!("market {market}")))
    }

    /// Waits until the books include `min_log_height` and every block that the follower has
    /// executed, so that they are no older than any earlier answer.
    pub async fn wait_for_books(&self, min_log_height: BlockHeight) -> ApiResult<()> {
        self.check_log_current()?;
        let position = self.backend.get_status().log_position;
        let min_height = min_log_height.max(position.map(|log| log.log_height).unwrap_or_default());
        let mut heights = self.feeds.book_height.subscribe();
        let wait = heights.wait_for(|height| *height >= Some(min_height));
        if timeout(CATCH_UP_TIMEOUT, wait).await.is_ok() {
            return Ok(());
        }
        let height = *heights.borrow();
        Err(height.map_or(CallError::Syncing, |height| CallError::Behind { height }).into())
    }

    pub async fn get_book(
        &self,
        market: u16,
        max_level_count: u32,
        min_log_height: BlockHeight,
    ) -> ApiResult<BookSnapshot> {
        let market = self.check_market(market).await?;
        self.wait_for_books(min_log_height).await?;
        Ok(self.feeds.books.lock().create_snapshot(market, max_level_count as usize)?)
    }

    /// Also returns the order log height.
    pub async fn get_reference_price(
        &self,
        market: MarketId,
    ) -> ApiResult<(BlockHeight, Option<u64>)> {
        let query =
            Query::GetOrderBook { market, max_level_count: 1, min_log_height: BlockHeight(0) };
        Ok(query_follower!(self, query, Response::OrderBook { position, book } => {
            (position.log_height, book.and_then(|book| book.reference_price_ticks))
        }))
    }

    pub async fn get_trading_account(
        &self,
        account: AccountId,
        min_log_height: BlockHeight,
    ) -> ApiResult<(LogPosition, Option<Box<TradingAccountView>>)> {
        let query = Query::GetTradingAccount { account, min_log_height };
        Ok(query_follower!(self, query, Response::TradingAccount { position, account } => {
            (position, account)
        }))
    }

    /// Unlike staleness, it is false for a follower that is catching up or has just started.
    pub fn is_log_halted(&self) -> bool {
        self.feeds.is_log_stalled.load(Relaxed) && self.backend.get_staleness().is_log_stale
    }

    /// Books and orders are current only while the order log advances.
    pub fn check_log_current(&self) -> ApiResult<()> {
        match self.backend.get_staleness().is_log_stale {
            true => Err(ApiError::for_stale("the order log")),
            false => Ok(()),
        }
    }

    /// Guards the reads that trading needs. They are also served while an advancing order log
    /// includes no later settlement block, because the matchers then trade on the same ledger.
    pub fn check_ledger_current(&self) -> ApiResult<()> {
        let staleness = self.backend.get_staleness();
        let is_halted = || {
            let status = self.backend.get_status();
            let is_reached = |log: LogPosition| log.settlement_height <= status.settlement.height;
            !staleness.is_log_stale
                && !staleness.is_settlement_indirect
                && status.log_position.is_some_and(is_reached)
        };
        match !staleness.is_settlement_stale || is_halted() {
            true => Ok(()),
            false => Err(ApiError::for_stale("the settlement chain")),
        }
    }

    /// Guards each claim that something is not final. Matchers that are cut off from running
    /// validators look like a settlement halt, so only a recent settlement block supports one.
    pub fn check_settlement_current(&self) -> ApiResult<()> {
        match self.backend.get_staleness().is_settlement_stale {
            true => Err(ApiError::for_stale("the settlement chain")),
            false => Ok(()),
        }
    }

    /// Returns `not_found` only if the follower is current. For the index, see `find_indexed_item`.
    pub fn describe_missing(&self, subject: impl std::fmt::Display) -> ApiError {
        self.check_settlement_current().err().unwrap_or_else(|| ApiError::for_missing(subject))
    }

    /// Waits until the index has staged every block that a current follower has now.
    pub async fn wait_for_current_index(&self) -> ApiResult<()> {
        // The check precedes the height, which may be old until the follower is current.
        self.check_settlement_current()?;
        let min_height = self.backend.get_status().settlement.height;
        wait_for_height(min_height, || self.index.get_staged_height()).await
    }

    /// Returns `None` only if `find_item` misses in a current index. A follower that catches up is
    /// current before its index is.
    pub async fn find_indexed_item<T, F: Future<Output = ApiResult<Option<T>>>>(
        &self,
        find_item: impl Fn() -> F,
    ) -> ApiResult<Option<T>> {
        if let Some(item) = find_item().await? {
            return Ok(Some(item));
        }
        self.wait_for_current_index().await?;
        find_item().await
    }

    pub fn check_index_synced(&self) -> ApiResult<()> {
        if self.feeds.fills.is_synced() {
            return self.check_index_progress();
        }
        let message = format!("the index is rebuilding, at height {}", self.index.get_height());
        Err(ApiError::new(ErrorCode::Syncing, message))
    }

    pub fn check_index_progress(&self) -> ApiResult<()> {
        if !self.feeds.is_index_stalled.load(Relaxed) {
            return Ok(());
        }
        let message = format!("the index is behind, at height {}", self.index.get_height());
        Err(ApiError::new(ErrorCode::Syncing, message))
    }

    /// Waits until the index has written the transactions of every block up to `min_height`, and of
    /// those that are staged now.
    pub async fn wait_for_transactions(&self, min_height: BlockHeight) -> ApiResult<()> {
        self.check_index_synced()?;
        if let height @ BlockHeight(1..) = self.index.get_unindexed_transaction_height() {
            return Err(describe_unindexed_transactions(height));
        }
        let min_height = min_height.max(self.index.get_staged_height());
        wait_for_height(min_height, || self.index.get_height()).await
    }

    /// Waits until the index has every item before `cursor`, which another gateway may have given.
    /// `get_last_number` returns the number of the index's last item.
    pub async fn wait_for_cursor(
        self: &Arc<Self>,
        cursor: u64,
        get_last_number: fn(&Index) -> Result<u64, IndexError>,
    ) -> ApiResult<()> {
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        while self.read_index(get_last_number).await? < cursor.saturating_sub(1) {
            self.check_settlement_current()?;
            if Instant::now() >= deadline {
                let message = format!("cursor {cursor} is after this gateway's last item");
                return Err(ApiError::new(ErrorCode::UnknownCursor, message));
            }
            sleep(CURSOR_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Runs `read` off the reactor threads, unless the index is rebuilding.
    pub async fn read_index<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Index) -> Result<T, IndexError> + Send + 'static,
    ) -> ApiResult<T> {
        self.check_index_synced()?;
        Ok(self.run_blocking(|state| read(&state.index)).await??)
    }

    /// Reads an indexed block from the follower's disk, or else from an archive.
    pub async fn read_block(
        self: &Arc<Self>,
        height: BlockHeight,
    ) -> ApiResult<Arc<SettlementBlock>> {
        self.read_next_block(height, &mut None).await
    }

    /// Calls for consecutive heights share `archived_blocks`, since each new stream takes round trips.
    pub async fn read_next_block<'a>(
        self: &'a Arc<Self>,
        height: BlockHeight,
        archived_blocks: &mut Option<BoxStream<'a, Arc<SettlementBlock>>>,
    ) -> ApiResult<Arc<SettlementBlock>> {
        let read_local_block = move |state: &Self| state.backend.read_local_block(height);
        if let Some(block) = self.run_blocking(read_local_block).await? {
            *archived_blocks = None;
            return Ok(Arc::new(block));
        }
        let blocks =
            archived_blocks.get_or_insert_with(|| self.backend.stream_archived_blocks(height));
        timeout(ARCHIVE_TIMEOUT, blocks.next()).await.ok().flatten().ok_or_else(|| {
            let message = format!("no archive supplied block {height} in {ARCHIVE_TIMEOUT:?}");
            ApiError::new(ErrorCode::Unavailable, message)
        })
    }

    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> ApiResult<T> {
        let state = Arc::clone(self);
        let result = tokio::task::spawn_blocking(move || work(&state)).await;
        result.map_err(|error| ApiError::new(ErrorCode::Internal, error))
    }
}
