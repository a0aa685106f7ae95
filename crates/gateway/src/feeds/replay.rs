//! Reads what a subscription must send before it follows published items.

use bexley_api::{ApiError, ApiResult, ErrorCode, FillId, MessageBody, OrderList, Topic};
use bexley_types::{
    AccountId, BlockHeight, BookGeneration, MarketId, client_protocol::MAX_BOOK_LEVEL_COUNT,
};
use tokio::time::timeout;

use super::{
    aggregated_trades::encode_aggregated_trades,
    balances::read_balances,
    book_orders::read_book_orders,
    fill_publisher::encode_block,
    fills::{encode_fill, encode_generation_start},
    item::Item,
    market_statuses::read_market_statuses,
    orders::{OrderChange, encode_changes, encode_update},
};
use crate::{
    api::{check_account, resolve_fill_cursor},
    index::{FillRecord, FillScope, Index, IndexError, PageRange},
    limits::AddressLimits,
    order_history::HistoryReader,
    state::{CATCH_UP_TIMEOUT, GatewayState, SharedState},
};

pub const REPLAY_PAGE_WEIGHT: u32 = 4;
const PAGE_SIZE: usize = 500;
/// A page of aggregated trades ends with the block that reaches this many fills.
const AGGREGATED_FILL_COUNT: usize = 2_000;
const MAX_MERGED_ORDER_COUNT: usize = 50_000;
/// Each costs a lookup in every table of the order history.
const MAX_MERGED_REJECTION_COUNT: usize = 500;
/// A fill ID of this generation is the cursor after the settlement block of its `fill_sequence`. A
/// gateway of release 0.4.0 answers it with `unknown_cursor`, so a client tries the next one.
const HEIGHT_CURSOR_GENERATION: BookGeneration = BookGeneration(u32::MAX);

#[derive(Default)]
pub struct ReplayPage {
    /// The position of the cursor that the page follows.
    pub start_position: u64,
    pub items: Vec<Item>,
    /// `None` if the page reaches the end of the history.
    pub next_cursor: Option<String>,
    /// For the last page of a topic whose cursors are not heights: the cursor of its end.
    pub end_cursor: Option<String>,
    /// The last page has every item up to this height, and perhaps later ones.
    pub min_complete_height: BlockHeight,
}

impl ReplayPage {
    pub fn get_end_position(&self) -> u64 {
        let last_item = self.items.iter().rfind(|item| item.has_cursor);
        last_item.map_or(self.start_position, |item| item.position)
    }
}

pub async fn read_replay_page(
    state: &SharedState,
    limits: &AddressLimits,
    topic: Topic,
    after: Option<&str>,
) -> ApiResult<ReplayPage> {
    let parse_min_height = || ApiResult::Ok(BlockHeight(parse_height(after)?.unwrap_or(0)));
    let create_page = |snapshot| ReplayPage { items: vec![snapshot], ..ReplayPage::default() };
    if topic.is_of_order_log() { state.check_log_current() } else { state.check_ledger_current() }?;
    match topic {
        Topic::Book(market) => replay_book(state, market, parse_height(after)?).await,
        Topic::BookTop(market, depth) => {
            read_book_snapshot(state, topic, market, depth.into(), parse_height(after)?).await
        }
        Topic::AggregatedTrades(market) => {
            replay_aggregated_trades(state, market, parse_height(after)?).await
        }
        Topic::Orders(account) => replay_orders(state, account, parse_height(after)?).await,
        Topic::Trades(market) => {
            state.check_market(market.0).await?;
            replay_fills(state, topic, FillScope::Market(market), after).await
        }
        Topic::Fills(account) => {
            replay_fills(state, topic, FillScope::Account(account, None), after).await
        }
        Topic::BookOrders(market) => {
            read_book_orders(state, limits, market, parse_min_height()?).await.map(create_page)
        }
        Topic::Balances(account) => {
            let (snapshot, view) = read_balances(state, account, parse_min_height()?).await?;
            if view.is_none() {
                check_account(state, account).await?;
            }
            Ok(create_page(snapshot))
        }
        Topic::Markets => read_market_statuses(state, parse_min_height()?).await.map(create_page),
        Topic::Blocks => replay_blocks(state, parse_height(after)?).await,
    }
}

fn parse_height(after: Option<&str>) -> ApiResult<Option<u64>> {
    let describe_error = |text| ApiError::for_argument(format!("after {text:?} is not a height"));
    after.map(|text| text.parse().map_err(|_| describe_error(text))).transpose()
}

/// A cursor above the follower's height would hide every update, so it takes the snapshot path,
/// which waits for that height or fails.
fn filter_reached(state: &SharedState, after: Option<u64>) -> Option<u64> {
    after.filter(|sequence| {
        let position = state.backend.get_status().log_position;
        position.is_some_and(|position| *sequence <= position.log_height.0)
    })
}

async fn replay_book(
    state: &SharedState,
    market: MarketId,
    after: Option<u64>,
) -> ApiResult<ReplayPage> {
    state.check_market(market.0).await?;
    let updates =
        after.and_then(|sequence| state.feeds.books.lock().list_updates(market, sequence));
    if let Some((start_position, updates)) = after.zip(updates) {
        let items = updates.iter().map(|update| update.encode_item()).collect();
        return Ok(ReplayPage { start_position, items, ..ReplayPage::default() });
    }
    read_book_snapshot(state, Topic::Book(market), market, MAX_BOOK_LEVEL_COUNT, after).await
}

async fn read_book_snapshot(
    state: &SharedState,
    topic: Topic,
    market: MarketId,
    depth: u32,
    after: Option<u64>,
) -> ApiResult<ReplayPage> {
    let book = state.get_book(market.0, depth, BlockHeight(after.unwrap_or(0))).await?;
    let item = Item::for_height(topic, book.sequence.0, MessageBody::BookSnapshot(book));
    Ok(ReplayPage { items: vec![item], ..ReplayPage::default() })
}

async fn replay_orders(
    state: &SharedState,
    account: AccountId,
    after: Option<u64>,
) -> ApiResult<ReplayPage> {
    if let Some(start_position) = filter_reached(state, after) {
        let (changes, min_complete_height) = {
            let orders = state.feeds.orders.lock();
            (orders.list_changes(account, start_position), orders.last_height)
        };
        if let Some(changes) = changes {
            let items = encode_changes(&changes).collect();
            return Ok(ReplayPage {
                start_position,
                items,
                min_complete_height,
                ..ReplayPage::default()
            });
        }
        let after = BlockHeight(start_position);
        let wait = state.order_history.wait_for_block(|height, _| height > after);
        let read_page = move |state: &GatewayState| {
            state.order_history.read_account(account, |reader| read_stored_changes(reader, after))
        };
        if timeout(CATCH_UP_TIMEOUT, wait).await.is_ok()
            && let Some(page) = state.run_blocking(read_page).await??
        {
            return Ok(page);
        }
    }
    let min_log_height = BlockHeight(after.unwrap_or(0));
    let (position, view) = state.get_trading_account(account, min_log_height).await?;
    let orders = view.into_iter().flat_map(|view| view.open_orders);
    let body = MessageBody::OrdersSnapshot(OrderList::new(account, &position, orders));
    let item = Item::for_height(Topic::Orders(account), position.log_height.0, body);
    Ok(ReplayPage { items: vec![item], ..ReplayPage::default() })
}

/// Returns each order's last change above `after` as one update, because a part of them would give
/// the client a state that never existed. It returns `None` if the history has a gap there, or too
/// many changes. The page is never the last, because only the recent changes connect to the published
/// ones.
fn read_stored_changes(
    reader: &HistoryReader,
    after: BlockHeight,
) -> Result<Option<ReplayPage>, IndexError> {
    if after < reader.get_complete_position().0 {
        return Ok(None);
    }
    let page = reader.list_changed_orders(after, MAX_MERGED_ORDER_COUNT)?;
    let rejections = page.items.iter().filter(|it| it.rejection.is_some() && !it.is_repeat);
    if page.next_cursor.is_some() || rejections.count() > MAX_MERGED_REJECTION_COUNT {
        return Ok(None);
    }
    let mut changes = Vec::new();
    for record in page.items {
        if let Some(order) = reader.get_known_view(&record)
            && (record.rejection.is_none() || !reader.is_hiding_order(&record)?)
        {
            let (account, height, time) = (record.account, record.height, record.updated_at);
            let close_reason = record.close_reason;
            changes.push(OrderChange { account, height, time, order, close_reason });
        }
    }
    let items = encode_update(&changes).into_iter().collect();
    let next_cursor = Some(reader.get_position().0.to_string());
    Ok(Some(ReplayPage { start_position: after.0, items, next_cursor, ..ReplayPage::default() }))
}

/// Unlike the newest retained fill, or `start`, it means the same on every gateway and at any time.
fn format_height_cursor(scope: FillScope, height: BlockHeight) -> String {
    let market = if let FillScope::Market(market) = scope { market } else { MarketId(0) };
    let (book_generation, fill_sequence) = (HEIGHT_CURSOR_GENERATION, height.0);
    FillId(bexley_types::FillId { book_generation, market, fill_sequence }).to_string()
}

fn parse_height_cursor(cursor: &str) -> Option<BlockHeight> {
    let FillId(id) = cursor.parse().ok()?;
    (id.book_generation == HEIGHT_CURSOR_GENERATION).then_some(BlockHeight(id.fill_sequence))
}

/// Returns the last fill up to `height`, and that block's generation.
async fn resolve_height_cursor(
    state: &SharedState,
    scope: FillScope,
    height: BlockHeight,
) -> ApiResult<(Option<FillRecord>, BookGeneration)> {
    if height > state.index.get_staged_height() {
        let message = format!("the cursor is of height {height}, which this gateway lacks");
        return Err(ApiError::new(ErrorCode::UnknownCursor, message));
    }
    let read_cursor = move |index: &Index| {
        let generation = index.find_block(height)?.unwrap_or_default().book_generation;
        Ok((index.find_last_fill(scope, height)?, generation))
    };
    state.read_index(read_cursor).await
}

fn describe_pruned_height(height: BlockHeight) -> ApiError {
    let message = format!("the fills after height {height} are older than fill_retention_hours");
    ApiError::new(ErrorCode::FillPruned, message)
}

async fn replay_fills(
    state: &SharedState,
    topic: Topic,
    scope: FillScope,
    after: Option<&str>,
) -> ApiResult<ReplayPage> {
    let staged_height = state.index.get_staged_height();
    let Some(after) = after else {
        let end_cursor = Some(format_height_cursor(scope, staged_height));
        return Ok(ReplayPage {
            end_cursor,
            min_complete_height: staged_height,
            ..create_current_page(state)?
        });
    };
    let start_height = parse_height_cursor(after);
    let (cursor, mut generation) = match start_height {
        Some(height) => resolve_height_cursor(state, scope, height).await?,
        None => {
            let cursor = resolve_fill_cursor(state, scope, after).await?;
            (cursor, cursor.map(|record| record.id.book_generation).unwrap_or_default())
        }
    };
    let range = PageRange::After(cursor);
    // It precedes the page's read, so the last page completes every earlier generation.
    let current_generation = state.index.get_book_generation();
    let page = state.read_index(move |index| index.list_fills(scope, range, PAGE_SIZE)).await?;
    if let Some(height) = start_height.filter(|it| it.next() < state.index.get_first_fill_height())
    {
        return Err(describe_pruned_height(height));
    }
    let mut start_generation = |next: BookGeneration| {
        let previous = std::mem::replace(&mut generation, next);
        (previous < next).then(|| encode_generation_start(topic, next))
    };
    let (mut items, markets) = (Vec::new(), state.list_fill_markets(&[&page.items]).await);
    for record in &page.items {
        items.extend(start_generation(record.id.book_generation));
        items.push(encode_fill(topic, record, &markets));
    }
    if page.next_cursor.is_none() {
        items.extend(start_generation(current_generation));
    }
    let last_height = page.items.last().or(cursor.as_ref()).map(FillRecord::get_final_height);
    Ok(ReplayPage {
        start_position: cursor.map_or(0, |record| record.position),
        items,
        next_cursor: page.next_cursor.map(|id| FillId(id).to_string()),
        end_cursor: Some(page.items.last().map_or(after.into(), |it| FillId(it.id).to_string())),
        min_complete_height: staged_height.max(last_height.max(start_height).unwrap_or_default()),
    })
}

/// Returns the last page, without items, of a topic whose cursors are settlement heights.
fn create_current_page(state: &SharedState) -> ApiResult<ReplayPage> {
    let min_complete_height = state.index.get_staged_height();
    state.check_index_synced().map(|()| ReplayPage { min_complete_height, ..ReplayPage::default() })
}

async fn replay_blocks(state: &SharedState, after: Option<u64>) -> ApiResult<ReplayPage> {
    let current_page = create_current_page(state)?;
    let Some(start_position) = after else { return Ok(current_page) };
    let range = PageRange::After(Some(BlockHeight(start_position)));
    let page = state.read_index(move |index| index.list_blocks(range, PAGE_SIZE)).await?;
    Ok(ReplayPage {
        start_position,
        items: page.items.iter().map(encode_block).collect(),
        next_cursor: page.next_cursor.map(|height| height.to_string()),
        ..current_page
    })
}

async fn replay_aggregated_trades(
    state: &SharedState,
    market: MarketId,
    after: Option<u64>,
) -> ApiResult<ReplayPage> {
    state.check_market(market.0).await?;
    let current_page = create_current_page(state)?;
    let Some(start_position) = after else { return Ok(current_page) };
    let after = BlockHeight(start_position);
    let read_page =
        move |index: &Index| index.list_market_blocks(market, after, AGGREGATED_FILL_COUNT);
    let page = state.read_index(read_page).await?.ok_or_else(|| describe_pruned_height(after))?;
    let items = page.items.iter().filter_map(|(height, it)| encode_aggregated_trades(*height, it));
    Ok(ReplayPage {
        start_position,
        items: items.collect(),
        next_cursor: page.next_cursor.map(|height| height.to_string()),
        ..current_page
    })
}
