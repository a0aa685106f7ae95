//! Queries by trade ID and time, on the gateway's cursor-paged fills.
//!
//! Within a market, trade IDs ascend in match order, so each bound is found by binary search. So do
//! fill times, within each segment between the forced closures that set the order log's time back.

use bexley_api::{ErrorCode, Fill, FillId, FillPage};

use crate::{
    error::OrderResult,
    fill_fields::{get_fill_id, get_trade_id, is_settled},
    gateway::{GatewayClient, MAX_LIMIT},
    orders::OrderRecord,
};

const ALL_TRADE_IDS: [u64; 2] = [0, u64::MAX];
const START_CURSOR: &str = "&after=start";

/// Keeps the first `limit` items, or else the last.
pub fn limit_items<T>(mut items: Vec<T>, limit: usize, is_forward: bool) -> Vec<T> {
    if !is_forward {
        items.drain(..items.len().saturating_sub(limit));
    }
    items.truncate(limit);
    items
}

/// All bounds are inclusive. It selects the oldest fills with a lower bound, else the newest.
#[derive(Clone, Copy, Default)]
pub struct TradeQuery {
    pub market: u16,
    pub account: Option<u32>,
    pub native_id: Option<u64>,
    pub first_trade_id: Option<u64>,
    pub last_trade_id: Option<u64>,
    pub start_time_us: Option<u64>,
    pub end_time_us: Option<u64>,
    pub limit: usize,
    /// Whether `first_trade_id` is that of a final fill, which then needs no search.
    pub is_first_known: bool,
    /// The first and the last trade ID of the one segment to search. Callers leave it `None`.
    pub segment: Option<[u64; 2]>,
}

impl TradeQuery {
    /// Restricts the query to `record`'s settled fills. Returns `None` if it has none.
    pub fn select_order(self, record: &OrderRecord) -> Option<Self> {
        let (first_id, last_id) = record.totals.trade_ids?;
        Some(Self {
            native_id: Some(record.native_id),
            first_trade_id: self.first_trade_id.max(Some(first_id)),
            last_trade_id: Some(last_id.min(self.last_trade_id.unwrap_or(u64::MAX))),
            is_first_known: self.first_trade_id <= Some(first_id),
            ..self
        })
    }

    pub(super) fn is_forward(&self) -> bool {
        self.first_trade_id.or(self.start_time_us).is_some()
    }

    /// Returns settled fills in match order. Fails if it may need one that the gateway has deleted.
    pub async fn list_fills(&self, gateway: &GatewayClient) -> OrderResult<Vec<Fill>> {
        if self.start_time_us.or(self.end_time_us).is_none() {
            return self.list_segment_fills(gateway).await;
        }
        let mut segments = MarketSearch { gateway, market: self.market }.list_segments().await?;
        if self.is_forward() {
            segments.reverse();
        }
        let mut fills = Vec::new();
        for segment in segments {
            if fills.len() < self.limit {
                let query =
                    Self { segment: Some(segment), limit: self.limit - fills.len(), ..*self };
                fills.extend(query.list_segment_fills(gateway).await?);
            }
        }
        fills.sort_by_key(get_trade_id);
        Ok(fills)
    }

    async fn list_segment_fills(&self, gateway: &GatewayClient) -> OrderResult<Vec<Fill>> {
        let (mut fills, mut cursor) = (Vec::new(), None);
        if let Some(trade_id) = self.first_trade_id.filter(|_| self.is_first_known) {
            let search = MarketSearch { gateway, market: self.market };
            let fill = search.get_fill(get_fill_id(self.market, trade_id)).await?;
            cursor = Some(format!("&after={}", fill.id));
            fills.extend(self.is_selected(&fill).then_some(fill));
            if self.last_trade_id == Some(trade_id) {
                return Ok(fills);
            }
        }
        let cursor = match cursor {
            Some(cursor) => cursor,
            None => self.find_first_cursor(gateway, self.is_forward()).await?,
        };
        let is_from_start = cursor == START_CURSOR;
        self.read_pages(gateway, cursor, &mut fills).await?;
        // A gateway refuses a deleted fill as a cursor, but omits it silently from the oldest page.
        let may_omit_fills = is_from_start || !self.is_forward() && fills.len() < self.limit;
        if may_omit_fills {
            gateway.check_retention().await?;
        }
        fills.truncate(self.limit);
        fills.sort_by_key(get_trade_id);
        Ok(fills)
    }

    async fn read_pages(
        &self,
        gateway: &GatewayClient,
        mut cursor: String,
        fills: &mut Vec<Fill>,
    ) -> OrderResult<()> {
        let search = MarketSearch { gateway, market: self.market };
        let is_forward = self.is_forward();
        let mut last_height = None;
        loop {
            let path = format!("{}?limit={}{cursor}", self.format_path(), self.get_page_size());
            let mut page: FillPage = gateway.get_json(&path).await?;
            let is_empty = page.fills.is_empty();
            let is_last =
                |fill: &Fill| self.is_after(fill) || Some(get_trade_id(fill)) == self.last_trade_id;
            let has_ended = if is_forward {
                page.fills.last().is_some_and(is_last)
            } else {
                page.fills.first().is_some_and(|fill| self.is_before(fill))
            };
            if !is_forward {
                page.fills.reverse();
            }
            fills.extend(page.fills.into_iter().filter(|fill| self.is_selected(fill)));
            let Some(id) = page.next_cursor.filter(|_| !has_ended && fills.len() < self.limit)
            else {
                return Ok(());
            };
            // The page passed only fills of other markets, which only their heights put in order.
            if is_forward && is_empty {
                if last_height.is_none() {
                    last_height = Some(search.find_last_height(|fill| !self.is_after(fill)).await?);
                }
                if search.get_fill(id).await?.height.map(|height| height.0) > last_height {
                    return Ok(());
                }
            }
            cursor = format!("&{}={id}", if is_forward { "after" } else { "before" });
        }
    }

    fn format_path(&self) -> String {
        match self.account {
            Some(account) => format!("/accounts/{account}/markets/{}/fills", self.market),
            None => format!("/markets/{}/trades", self.market),
        }
    }

    /// A page is larger than a small `limit`, because some of its fills may not be selected.
    fn get_page_size(&self) -> usize {
        self.limit.clamp(100, MAX_LIMIT)
    }

    fn is_before(&self, fill: &Fill) -> bool {
        let (id, [first_id, last_id]) = (get_trade_id(fill), self.segment.unwrap_or(ALL_TRADE_IDS));
        id < first_id.max(self.first_trade_id.unwrap_or(0))
            || id <= last_id && fill.time_us.0 < self.start_time_us.unwrap_or(0)
    }

    fn is_after(&self, fill: &Fill) -> bool {
        let (id, [first_id, last_id]) = (get_trade_id(fill), self.segment.unwrap_or(ALL_TRADE_IDS));
        id > last_id.min(self.last_trade_id.unwrap_or(u64::MAX))
            || id >= first_id && fill.time_us.0 > self.end_time_us.unwrap_or(u64::MAX)
    }

    fn is_selected(&self, fill: &Fill) -> bool {
        let is_of_order = self.account.zip(self.native_id).is_none_or(|order| {
            order == (fill.maker_account, fill.maker_client_order_id.0)
                || order == (fill.taker_account, fill.taker_client_order_id.0)
        });
        is_of_order && is_settled(fill) && !self.is_before(fill) && !self.is_after(fill)
    }

    /// Returns the cursor parameter of the first page, with its leading `&`.
    async fn find_first_cursor(
        &self,
        gateway: &GatewayClient,
        is_forward: bool,
    ) -> OrderResult<String> {
        let search = MarketSearch { gateway, market: self.market };
        let format_after =
            |id: Option<FillId>| id.map_or(START_CURSOR.into(), |id| format!("&after={id}"));
        if is_forward {
            return search.find_last_id(|fill| self.is_before(fill)).await.map(format_after);
        }
        if self.end_time_us.is_none() {
            return Ok(String::new());
        }
        let last_id = search.find_last_id(|fill| !self.is_after(fill)).await?;
        let next_fill = search.get_adjacent_fill(&format_after(last_id)).await?;
        Ok(next_fill.map(|fill| format!("&before={}", fill.id)).unwrap_or_default())
    }
}

struct MarketSearch<'a> {
    gateway: &'a GatewayClient,
    market: u16,
}

impl MarketSearch<'_> {
    async fn get_fill(&self, id: FillId) -> OrderResult<Fill> {
        self.gateway.get_json(&format!("/fills/{id}")).await
    }

    /// Returns the settlement height of the fill that `find_last_id` finds, or 0.
    async fn find_last_height(&self, is_in_prefix: impl Fn(&Fill) -> bool) -> OrderResult<u64> {
        let Some(id) = self.find_last_id(is_in_prefix).await? else { return Ok(0) };
        Ok(self.get_fill(id).await?.height.unwrap_or_default().0)
    }

    async fn get_adjacent_fill(&self, cursor: &str) -> OrderResult<Option<Fill>> {
        let path = format!("/markets/{}/trades?limit=1{cursor}", self.market);
        Ok(self.gateway.get_json::<FillPage>(&path).await?.fills.pop())
    }

    /// Returns the first and the last trade ID of each segment, newest first.
    async fn list_segments(&self) -> OrderResult<Vec<[u64; 2]>> {
        let (mut segments, mut newest) = (vec![ALL_TRADE_IDS], self.get_adjacent_fill("").await?);
        while let Some(fill) = newest.filter(|fill| fill.id.0.book_generation.0 > 0) {
            let first_id = FillId(bexley_types::FillId { fill_sequence: 1, ..fill.id.0 });
            let first = match self.get_fill(first_id).await {
                Err(error) if error.get_gateway_code() == Some(ErrorCode::FillPruned) => break,
                result => result?,
            };
            newest = self.get_adjacent_fill(&format!("&before={first_id}")).await?;
            if newest.as_ref().is_some_and(|previous| previous.time_us.0 > first.time_us.0) {
                let index = segments.len() - 1;
                segments[index][0] = get_trade_id(&first);
                segments.push([0, get_trade_id(&first) - 1]);
            }
        }
        Ok(segments)
    }

    /// Returns the last final fill in the prefix of the market's fills that `is_in_prefix` defines,
    /// unless the gateway has deleted it.
    async fn find_last_id(
        &self,
        is_in_prefix: impl Fn(&Fill) -> bool,
    ) -> OrderResult<Option<FillId>> {
        let mut cursor = String::new();
        // Each iteration searches one book generation, newest first.
        loop {
            let Some(newest) = self.get_adjacent_fill(&cursor).await? else { return Ok(None) };
            if is_in_prefix(&newest) {
                return Ok(Some(newest.id));
            }
            let create_id =
                |fill_sequence| FillId(bexley_types::FillId { fill_sequence, ..newest.id.0 });
            let (mut inside, mut outside) = (0, newest.id.0.fill_sequence);
            let mut last_id = None;
            while outside - inside > 1 {
                let middle = inside.midpoint(outside);
                match self.get_fill(create_id(middle)).await {
                    Ok(fill) if is_in_prefix(&fill) => (inside, last_id) = (middle, Some(fill.id)),
                    Ok(_) => outside = middle,
                    Err(error) if error.get_gateway_code() == Some(ErrorCode::FillPruned) => {
                        (inside, last_id) = (middle, None);
                    }
                    Err(error) => return Err(error),
                }
            }
            if inside > 0 {
                return Ok(last_id);
            }
            cursor = format!("&before={}", create_id(1));
        }
    }
}
