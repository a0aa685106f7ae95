//! Finds a market's first or last trade in the candles, which a gateway never deletes.

use std::ops::Range;

use bexley_api::Candle;
use bexley_types::SECOND_US;

use crate::{
    error::OrderResult,
    gateway::{GatewayClient, MAX_LIMIT},
};

/// Each divides the next into at most `MAX_LIMIT` intervals. A page of the last covers 41 years.
const SEARCH_INTERVALS_S: [u64; 4] = [1, 60, 3600, 15 * 86_400];

pub struct CandleSearch<'a> {
    pub gateway: &'a GatewayClient,
    pub market: u16,
}

impl CandleSearch<'_> {
    /// Returns the first 1 s candle before `end_us`, which is at most `candles_closed_before_us`.
    pub async fn find_first_candle(&self, end_us: u64) -> OrderResult<Option<Candle>> {
        self.find_candle(end_us / SECOND_US, true).await
    }

    /// Like `find_first_candle`, but returns the last.
    pub async fn find_last_candle(&self, end_us: u64) -> OrderResult<Option<Candle>> {
        self.find_candle(end_us / SECOND_US, false).await
    }

    /// It reads only intervals before `end_s`, because the gateway may withhold a later one.
    async fn find_candle(&self, end_s: u64, is_forward: bool) -> OrderResult<Option<Candle>> {
        let mut segments = split_range(end_s);
        if is_forward {
            segments.reverse();
        }
        for (level, Range { start: start_s, end: end_s }) in segments {
            let (interval_s, span_s) = (SEARCH_INTERVALS_S[level], end_s - start_s);
            let mut result = self.read_candle(interval_s, span_s, end_s, is_forward).await?;
            for pair in SEARCH_INTERVALS_S[..=level].windows(2).rev() {
                let Some(candle) = &result else { break };
                let end_s = candle.start_time_us.0 / SECOND_US + pair[1];
                result = self.read_candle(pair[0], pair[1], end_s, is_forward).await?;
            }
            if result.is_some() {
                return Ok(result);
            }
        }
        Ok(None)
    }

    /// Returns the first or last candle of the whole intervals in the `span_s` before `end_s`.
    async fn read_candle(
        &self,
        interval_s: u64,
        span_s: u64,
        end_s: u64,
        is_forward: bool,
    ) -> OrderResult<Option<Candle>> {
        let limit = (span_s / interval_s).min(MAX_LIMIT as u64);
        if limit == 0 {
            return Ok(None);
        }
        let (market, end_us) = (self.market, (end_s - end_s % interval_s) * SECOND_US);
        let path = format!(
            "/markets/{market}/candles?interval_s={interval_s}&end_time_us={end_us}&limit={limit}"
        );
        let mut candles = self.gateway.get_json::<Vec<Candle>>(&path).await?.into_iter();
        Ok(if is_forward { candles.next() } else { candles.next_back() })
    }
}

/// Returns runs of whole intervals, newest first, each with its index in `SEARCH_INTERVALS_S`.
fn split_range(mut end_s: u64) -> Vec<(usize, Range<u64>)> {
    let mut segments = Vec::new();
    for level in 0..SEARCH_INTERVALS_S.len() {
        let start_s = SEARCH_INTERVALS_S.get(level + 1).map_or(0, |next_s| end_s - end_s % next_s);
        segments.push((level, start_s..end_s));
        end_s = start_s;
    }
    segments
}
