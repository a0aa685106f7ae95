//! The `ticker`, `miniTicker` and `kline` streams. Each reads the gateway once a second.

use std::{sync::Arc, time::Duration};

use bexley_api::Ticker;
use bexley_oms::{
    catalog::{Listing, ZERO},
    time::get_time_us,
};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tokio::time::{MissedTickBehavior, interval};

use crate::{
    error::ApiResult,
    parameters::MAX_LIMIT,
    rest::{Statistics, format_day_ticker, read_candles},
    state::SharedState,
    time::TimeUnit,
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Each field of a `miniTicker` event, with its name in `ticker/24hr`.
const MINI_FIELDS: &[(&str, &str)] = &[
    ("s", "symbol"),
    ("c", "lastPrice"),
    ("o", "openPrice"),
    ("h", "highPrice"),
    ("l", "lowPrice"),
    ("v", "volume"),
    ("q", "quoteVolume"),
];
/// The further fields of a `ticker` event.
const FULL_FIELDS: &[(&str, &str)] = &[
    ("p", "priceChange"),
    ("P", "priceChangePercent"),
    ("w", "weightedAvgPrice"),
    ("b", "bidPrice"),
    ("B", "bidQty"),
    ("a", "askPrice"),
    ("A", "askQty"),
    ("O", "openTime"),
    ("C", "closeTime"),
    ("n", "count"),
];

#[derive(Clone)]
pub enum PolledKind {
    Ticker { is_mini: bool },
    Kline { name: String, interval_us: u64 },
}

struct Poller {
    state: SharedState,
    listing: Arc<Listing>,
    unit: TimeUnit,
    /// The first kline that was not sent as closed, and the last price before it.
    cursor: Option<(u64, Option<u64>)>,
    /// The last open kline that was sent.
    last_kline: Value,
}

pub fn stream_polled_events(
    state: SharedState,
    listing: Arc<Listing>,
    kind: PolledKind,
    unit: TimeUnit,
) -> impl Stream<Item = ApiResult<Value>> {
    let mut ticks = interval(POLL_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let poller = Poller { state, listing, unit, cursor: None, last_kline: Value::Null };
    let lists = stream::try_unfold((poller, kind, ticks), async |(mut poller, kind, mut ticks)| {
        ticks.tick().await;
        let events = match &kind {
            PolledKind::Ticker { is_mini } => vec![poller.create_ticker_event(*is_mini).await?],
            PolledKind::Kline { name, interval_us } => {
                poller.list_kline_events(name, *interval_us).await?
            }
        };
        ApiResult::Ok(Some((stream::iter(events).map(Ok), (poller, kind, ticks))))
    });
    lists.try_flatten()
}

impl Poller {
    async fn get_ticker(&self) -> ApiResult<Ticker> {
        let path = format!("/markets/{}/ticker", self.listing.id);
        Ok(self.state.manager.gateway.get_json(&path).await?)
    }

    async fn create_ticker_event(&self, is_mini: bool) -> ApiResult<Value> {
        let ticker = format_day_ticker(&self.get_ticker().await?, &self.listing, self.unit);
        let (name, extra_fields) =
            if is_mini { ("24hrMiniTicker", &[][..]) } else { ("24hrTicker", FULL_FIELDS) };
        let mut event = json!({ "e": name, "E": self.unit.get_current_time() });
        for (short_name, name) in MINI_FIELDS.iter().chain(extra_fields) {
            event[short_name] = ticker[name].clone();
        }
        Ok(event)
    }

    /// Each interval from the market's first trade on ends with one closed kline, which is final.
    async fn list_kline_events(&mut self, name: &str, interval_us: u64) -> ApiResult<Vec<Value>> {
        let status = self.state.manager.gateway.get_status().await?;
        let open_index = status.candles_closed_before_us.0 / interval_us;
        let (start_index, mut close_ticks) = match self.cursor {
            Some(cursor) => cursor,
            None => (open_index, self.get_ticker().await?.last_price_ticks.map(|ticks| ticks.0)),
        };
        let (market, limit) = (self.listing.id, MAX_LIMIT as u64);
        let candles = read_candles(&self.state, market, interval_us, start_index, limit).await?;
        let mut events = Vec::new();
        self.cursor = Some((start_index, close_ticks));
        for index in (start_index..=open_index).take(MAX_LIMIT) {
            let (is_closed, candle) = (index < open_index, candles.get(&index).copied());
            // The gateway withholds an interval that has ended until it is closed.
            let is_withheld = !is_closed && (index + 1) * interval_us <= get_time_us();
            let statistics =
                candle.or(close_ticks.filter(|_| !is_withheld).map(Statistics::for_price));
            if is_closed {
                close_ticks = statistics.map(|statistics| statistics.prices_ticks[3]);
                self.cursor = Some((index + 1, close_ticks));
            }
            let Some(statistics) = statistics else { continue };
            let times = [0, interval_us - 1]
                .map(|offset_us| self.unit.convert_time(index * interval_us + offset_us));
            let (row, symbol) =
                (statistics.format_kline(&self.listing, times), &self.listing.symbol);
            let kline = json!({
                "t": row[0], "T": row[6], "s": symbol, "i": name, "o": row[1], "h": row[2], "l": row[3],
                "c": row[4], "v": row[5], "q": row[7], "n": row[8], "x": is_closed, "V": ZERO, "Q": ZERO, "B": "0",
            });
            if std::mem::replace(&mut self.last_kline, kline.clone()) != kline {
                events.push(json!({ "e": "kline", "E": self.unit.get_current_time(), "s": symbol, "k": kline }));
            }
        }
        Ok(events)
    }
}
