//! The trade IDs that clients see, which ascend across the markets of a pair.
//!
//! A period is a run of the pair's settled fills in one market, and its IDs have a higher offset
//! than those of the previous one. Only the fills define it, so every adapter derives the same IDs.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bexley_api::{Fill, FillPage};
use bexley_types::{MarketStatus, SECOND_US};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{
    candle_search::CandleSearch,
    catalog::Listing,
    error::{ApiError, ApiResult},
    gateway::{CALL_TIMEOUT, GatewayClient, check_fills_after},
    history::{TradeQuery, get_trade_id},
};

/// It leaves 256 book generations to each period.
const OFFSET_STEP: u64 = 1 << 48;
/// It keeps the IDs below 2^53.
const MAX_PERIOD_COUNT: usize = 32;
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
struct Period {
    market: u16,
    /// The time of its first fill. That of a deleted fill is rounded down to a second.
    start_time_us: u64,
    id_offset: u64,
}

#[derive(Clone, Default)]
pub struct PairPeriods {
    markets: Vec<u16>,
    periods: Vec<Period>,
    /// Whether each market has one offset, by its index in `markets`.
    has_fixed_offsets: bool,
    /// `periods` covers the fills up to this settlement height.
    verified_height: u64,
    /// No period that is missing from `periods` starts before this time.
    verified_time_us: u64,
}

/// By the markets of the pair.
#[derive(Default)]
pub struct PeriodCache(Mutex<BTreeMap<Vec<u16>, Arc<tokio::sync::Mutex<PairPeriods>>>>);

impl PeriodCache {
    /// The result covers `last_fill`, or else every fill that is final now.
    pub async fn read_periods(
        &self,
        gateway: &GatewayClient,
        listings: &[Arc<Listing>],
        last_fill: Option<&Fill>,
    ) -> ApiResult<PairPeriods> {
        let markets = Vec::from_iter(listings.iter().map(|listing| listing.id));
        // Rules version 1 allowed several open markets of a pair, whose fills form no periods.
        let open_listings = listings.iter().filter(|it| it.market.status != MarketStatus::Halted);
        if markets.len() == 1 || open_listings.count() > 1 {
            return Ok(PairPeriods { markets, has_fixed_offsets: true, ..Default::default() });
        }
        let entry = (self.0.lock().entry(markets.clone()))
            .or_insert_with(|| Arc::new(PairPeriods { markets, ..Default::default() }.into()))
            .clone();
        let update = async {
            let mut periods = entry.lock().await;
            match last_fill {
                Some(fill) => periods.extend_to_fill(gateway, fill).await?,
                None => periods.extend_to_present(gateway).await?,
            }
            Ok(periods.clone())
        };
        timeout(CALL_TIMEOUT, update).await.map_err(ApiError::for_gateway)?
    }
}

impl PairPeriods {
    /// `fill` is a settled fill that the periods cover.
    pub fn get_trade_id(&self, fill: &Fill) -> u64 {
        let period = (self.periods.iter())
            .rfind(|it| it.market == fill.market && it.start_time_us <= fill.time_us.0);
        let id_offset = period.map_or(self.get_min_offset(fill.market), |it| it.id_offset);
        id_offset.saturating_add(get_trade_id(fill))
    }

    /// Returns queries of single markets, whose results are disjoint and include those of `query`.
    pub fn split_query(&self, query: TradeQuery) -> Vec<TradeQuery> {
        let select_market = |market, id_offset| TradeQuery {
            market,
            first_trade_id: query.first_trade_id.map(|id| id.saturating_sub(id_offset)),
            ..query
        };
        let Some(first_id) = query.first_trade_id.filter(|_| !self.has_fixed_offsets) else {
            let markets = self.markets.iter();
            return markets.map(|id| select_market(*id, self.get_min_offset(*id))).collect();
        };
        let mut queries = Vec::new();
        for (index, period) in self.periods.iter().enumerate() {
            let later_periods = &self.periods[index + 1..];
            if later_periods.first().is_some_and(|next| next.id_offset <= first_id) {
                continue;
            }
            let reopening = later_periods.iter().find(|later| later.market == period.market);
            let end_time_us = reopening.map(|later| later.start_time_us - 1);
            queries.push(TradeQuery {
                start_time_us: query.start_time_us.max(Some(period.start_time_us)),
                end_time_us: query.end_time_us.into_iter().chain(end_time_us).min(),
                ..select_market(period.market, period.id_offset)
            });
        }
        queries
    }

    fn get_min_offset(&self, market: u16) -> u64 {
        self.markets.partition_point(|id| *id < market) as u64 * OFFSET_STEP
    }

    async fn extend_to_present(&mut self, gateway: &GatewayClient) -> ApiResult<()> {
        let mut fills = Vec::new();
        for market in &self.markets {
            fills.extend(read_last_page(gateway, *market, 0).await?.fills);
        }
        match fills.iter().max_by_key(|fill| get_height(fill)) {
            Some(fill) => {
                let end_time_us = fills.iter().map(|fill| fill.time_us.0).max().unwrap_or(0);
                self.extend_periods(gateway, get_height(fill), end_time_us).await
            }
            None => gateway.check_retention().await,
        }
    }

    async fn extend_to_fill(&mut self, gateway: &GatewayClient, fill: &Fill) -> ApiResult<()> {
        self.extend_periods(gateway, get_height(fill), fill.time_us.0).await
    }

    /// `height` and `end_time_us` are those of a final fill.
    async fn extend_periods(
        &mut self,
        gateway: &GatewayClient,
        height: u64,
        mut end_time_us: u64,
    ) -> ApiResult<()> {
        while !self.has_fixed_offsets && self.verified_height < height {
            let last_period = self.periods.last().copied();
            let (mut starts, mut indexed_height) = (Vec::new(), u64::MAX);
            for &market in &self.markets {
                if last_period.is_none_or(|period| period.market != market) {
                    let page = read_last_page(gateway, market, height).await?;
                    indexed_height =
                        indexed_height.min(page.indexed_height.map_or(height, |it| it.0));
                    let time_us = self.find_next_start(gateway, market, page.fills.last()).await?;
                    starts.extend(time_us.map(|time_us| (time_us, market)));
                }
            }
            match starts.into_iter().min() {
                Some((time_us, market)) if time_us <= end_time_us => {
                    self.append_period(market, time_us)
                }
                // A market that was read earlier may have started a period before this one.
                Some((time_us, _)) => end_time_us = time_us,
                None => {
                    (self.verified_height, self.verified_time_us) = (indexed_height, end_time_us)
                }
            }
        }
        Ok(())
    }

    fn append_period(&mut self, market: u16, start_time_us: u64) {
        let next_offset =
            self.periods.last().map_or(0, |period| period.id_offset.saturating_add(OFFSET_STEP));
        let id_offset = next_offset.max(self.get_min_offset(market));
        self.periods.push(Period { market, start_time_us, id_offset });
        // This bounds the search among markets that were open together.
        if self.periods.len() > MAX_PERIOD_COUNT {
            (self.periods, self.has_fixed_offsets) = (Vec::new(), true);
        }
    }

    /// Returns the time of the first settled fill of `market` that no period covers.
    async fn find_next_start(
        &self,
        gateway: &GatewayClient,
        market: u16,
        last_fill: Option<&Fill>,
    ) -> ApiResult<Option<u64>> {
        // A market's period may end in the time unit in which the next period starts.
        let has_period = self.periods.iter().any(|period| period.market == market);
        let last_start_us = self.periods.last().map_or(0, |period| period.start_time_us);
        let [start_us, start_s] = [1, SECOND_US].map(|unit_us| {
            (last_start_us / unit_us + u64::from(has_period)).max(self.verified_time_us / unit_us)
        });
        let retained_time_us = match last_fill {
            Some(fill) if fill.time_us.0 < start_us => return Ok(None),
            Some(_) => {
                let query = TradeQuery {
                    market,
                    start_time_us: Some(start_us),
                    limit: 1,
                    skips_deleted_fills: true,
                    ..Default::default()
                };
                query.list_fills(gateway).await?.pop().map(|fill| fill.time_us.0)
            }
            None => None,
        };
        let status = gateway.get_status().await?;
        if check_fills_after(&status, 0).is_ok() {
            return Ok(retained_time_us);
        }
        let end_us = status.candles_closed_before_us.0.min(retained_time_us.unwrap_or(u64::MAX));
        let search = CandleSearch { gateway, market };
        let candle = search.find_first_in_range(start_s..end_us / SECOND_US).await?;
        Ok(candle.map(|candle| candle.start_time_us.0.max(last_start_us)).or(retained_time_us))
    }
}

fn get_height(fill: &Fill) -> u64 {
    fill.height.unwrap_or_default().0
}

/// Behind a load balancer, an answer may be older than `min_height`, and is then requested again.
async fn read_last_page(
    gateway: &GatewayClient,
    market: u16,
    min_height: u64,
) -> ApiResult<FillPage> {
    loop {
        let page: FillPage = gateway.get_json(&format!("/markets/{market}/trades?limit=1")).await?;
        if page.indexed_height.is_none_or(|height| height.0 >= min_height) {
            return Ok(page);
        }
        sleep(RETRY_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests;
