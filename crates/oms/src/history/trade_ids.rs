//! The trade IDs that clients see, which ascend across the markets of a pair.
//!
//! A run is a sequence of the pair's settled fills in one market, and its IDs are above those of the
//! previous one. The gateway records the runs, so every adapter derives the same IDs.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bexley_api::{Fill, MarketRuns};
use bexley_types::MarketStatus;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{
    catalog::Listing,
    error::{OrderError, OrderResult},
    fill_fields::{encode_fill_id, get_trade_id},
    gateway::{CALL_TIMEOUT, GatewayClient},
    history::TradeQuery,
};

/// It leaves 256 book generations to each run.
const OFFSET_STEP: u64 = 1 << 48;
/// More steps would pass 2^53, so each later run continues after the previous one's last ID.
const MAX_STEP_COUNT: usize = 32;
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
struct Run {
    market: u16,
    /// At most the market's trade ID of its first fill, and above those of its earlier retained fills.
    first_trade_id: u64,
    id_offset: u64,
    /// The IDs of earlier runs are below it, and its own are not.
    min_id: u64,
}

#[derive(Default)]
pub struct PairRuns {
    markets: Vec<u16>,
    /// `None` if each market has one offset, by its index in `markets`.
    runs: Option<Vec<Run>>,
    /// `runs` covers the fills up to this settlement height.
    height: u64,
}

/// By the markets of the pair.
#[derive(Default)]
pub struct RunCache(Mutex<BTreeMap<Vec<u16>, Arc<PairRuns>>>);

impl RunCache {
    /// The result covers `last_fill`, or else every fill that the gateway has written.
    pub async fn read_runs(
        &self,
        gateway: &GatewayClient,
        listings: &[Arc<Listing>],
        last_fill: Option<&Fill>,
    ) -> OrderResult<Arc<PairRuns>> {
        let markets = Vec::from_iter(listings.iter().map(|listing| listing.id));
        // Rules version 1 allowed several open markets of a pair, whose fills form no runs.
        let open_listings = listings.iter().filter(|it| it.market.status != MarketStatus::Halted);
        if markets.len() == 1 || open_listings.count() > 1 {
            return Ok(Arc::new(PairRuns { markets, ..Default::default() }));
        }
        let min_height = last_fill.map(|fill| fill.height.unwrap_or_default().0);
        let is_current = |pair: &&Arc<PairRuns>| min_height.is_some_and(|it| it <= pair.height);
        if let Some(pair) = self.0.lock().get(&markets).filter(is_current) {
            return Ok(pair.clone());
        }
        let read = async {
            loop {
                let table: MarketRuns =
                    gateway.get_json(&format!("/markets/{}/runs", markets[0])).await?;
                if Some(table.indexed_height.0) >= min_height {
                    return OrderResult::Ok(table);
                }
                sleep(RETRY_INTERVAL).await;
            }
        };
        let table = timeout(CALL_TIMEOUT, read).await.map_err(OrderError::for_gateway)??;
        let pair = Arc::new(PairRuns::new(markets.clone(), &table));
        self.0.lock().insert(markets, pair.clone());
        Ok(pair)
    }
}

impl PairRuns {
    /// Ignores the runs of a market that the adapter omits.
    fn new(markets: Vec<u16>, table: &MarketRuns) -> Self {
        let pair = Self { markets, runs: None, height: table.indexed_height.0 };
        let (mut runs, mut end_id) = (Vec::<Run>::new(), 0u64);
        for entry in table.runs.iter().filter(|run| pair.markets.contains(&run.market)) {
            let (market, first_trade_id) =
                (entry.market, entry.first_fill.map_or(0, encode_fill_id));
            if runs.last().is_none_or(|last| last.market != market) {
                let next_offset =
                    runs.last().map_or(0, |it| it.id_offset.saturating_add(OFFSET_STEP));
                let stepped_offset = next_offset.max(pair.get_min_offset(market));
                let (id_offset, min_id) = match runs.len() < MAX_STEP_COUNT {
                    true => (stepped_offset, stepped_offset),
                    false => (end_id.saturating_sub(first_trade_id), end_id),
                };
                runs.push(Run { market, first_trade_id, id_offset, min_id });
            }
            let last_trade_id = entry.last_fill.map_or(first_trade_id, encode_fill_id);
            end_id = runs[runs.len() - 1].id_offset.saturating_add(last_trade_id).saturating_add(1);
        }
        Self { runs: (!table.is_truncated).then_some(runs), ..pair }
    }

    /// `fill` is a settled fill that the runs cover.
    pub fn get_trade_id(&self, fill: &Fill) -> u64 {
        let (trade_id, mut runs) = (get_trade_id(fill), self.runs.iter().flatten());
        let run = runs.rfind(|run| run.market == fill.market && run.first_trade_id <= trade_id);
        trade_id.saturating_add(run.map_or(self.get_min_offset(fill.market), |run| run.id_offset))
    }

    /// Returns queries of single markets, whose results are disjoint and include those of `query`.
    /// The flag tells whether each one's IDs are above those of the previous ones.
    pub fn split_query(&self, query: TradeQuery) -> (Vec<TradeQuery>, bool) {
        let (Some(first_id), Some(runs)) = (query.first_trade_id, &self.runs) else {
            let queries = self.markets.iter().map(|&market| {
                let subtract_offset = |id: u64| id.saturating_sub(self.get_min_offset(market));
                TradeQuery {
                    market,
                    first_trade_id: query.first_trade_id.map(subtract_offset),
                    ..query
                }
            });
            return (queries.collect(), false);
        };
        let first_index = runs.partition_point(|run| run.min_id <= first_id).saturating_sub(1);
        let queries = runs.iter().enumerate().skip(first_index).map(|(index, run)| {
            let reopening = runs[index + 1..].iter().find(|later| later.market == run.market);
            TradeQuery {
                market: run.market,
                first_trade_id: Some(
                    first_id.saturating_sub(run.id_offset).max(run.first_trade_id),
                ),
                last_trade_id: reopening.map(|later| later.first_trade_id.saturating_sub(1)),
                ..query
            }
        });
        (queries.collect(), true)
    }

    fn get_min_offset(&self, market: u16) -> u64 {
        self.markets.partition_point(|id| *id < market) as u64 * OFFSET_STEP
    }
}

#[cfg(test)]
mod tests;
