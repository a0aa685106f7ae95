//! Market streams. Each client connection has its own connection to the gateway.
//!
//! A depth subscription is confirmed only after the gateway's snapshot, so a REST snapshot that the
//! client then takes is not older than the first update.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
};

use axum::{
    extract::{Path, State, WebSocketUpgrade},
    response::Response,
};
use bexley_api::{BookSnapshot, ErrorCode, Level, MessageBody};
use bexley_oms::{
    OrderError,
    catalog::Listing,
    fill_fields::is_settled,
    gateway::{CALL_TIMEOUT, GatewayStream, RATE_LIMIT_DELAY},
};
use futures_util::{
    StreamExt,
    stream::{AbortHandle, BoxStream, SelectAll, abortable},
};
use serde_json::{Value, json};
use tokio::{
    sync::{OwnedSemaphorePermit, watch},
    time::{Instant, sleep},
};

use super::{
    Call, ClientSocket,
    best_prices::BookCopy,
    limit_message_size,
    polled::{PolledKind, stream_polled_events},
    user::{LISTEN_KEY_EXPIRY_EVENT, stream_listen_key},
};
use crate::{
    error::{ApiError, ApiResult, Code},
    parameters::Parameters,
    rest::{format_aggregate_trade, parse_interval_us},
    state::SharedState,
    time::TimeUnit,
};

const AGGREGATE_SUFFIX: &str = "@aggTrade";
const BOOK_TICKER_SUFFIX: &str = "@bookTicker";
/// The depth of the gateway's topic that feeds the partial depth streams.
const TOP_DEPTH: usize = 20;
/// As on Binance.
const MAX_STREAM_COUNT: usize = 1024;

enum Source {
    Topic { key: String, listing: Arc<Listing> },
    Polled { kind: PolledKind, listing: Arc<Listing> },
    ListenKey,
}

/// One topic of the gateway, and the streams that it feeds.
struct Topic {
    listing: Arc<Listing>,
    names: BTreeSet<String>,
    /// Whether the gateway has confirmed it.
    is_active: bool,
    /// For a book: the last update ID that was sent, or the snapshot's.
    update_id: u64,
    book: BookCopy,
    /// For a topic of the best levels: its last snapshot.
    top_levels: Option<BookSnapshot>,
}

struct Session {
    state: SharedState,
    upstream: GatewayStream,
    _upstream_permit: OwnedSemaphorePermit,
    topics: BTreeMap<String, Topic>,
    /// The streams that no topic feeds, by name, and their events with that name.
    handles: BTreeMap<String, AbortHandle>,
    events: SelectAll<BoxStream<'static, (String, ApiResult<Value>)>>,
    /// It changes when the adapter selects a gateway, which may be behind `upstream`.
    gateway_selection: watch::Receiver<usize>,
    symbol_changes: watch::Receiver<()>,
    is_combined: bool,
    unit: TimeUnit,
    /// Messages for the client. It is emptied after each call or gateway message.
    output: Vec<Value>,
}

/// `/ws/NAME`. ccxt numbers its connections as `/ws/0`, which names no stream.
pub async fn open_raw_streams(
    State(state): State<SharedState>,
    names: Option<Path<String>>,
    upgrade: WebSocketUpgrade,
    parameters: Parameters,
) -> ApiResult<Response> {
    let names = names.map(|names| names.0).filter(|names| names.parse::<u32>().is_err());
    open_session(state, names, false, parameters, upgrade).await
}

/// `/stream?streams=NAME/NAME`.
pub async fn open_combined_streams(
    State(state): State<SharedState>,
    upgrade: WebSocketUpgrade,
    mut parameters: Parameters,
) -> ApiResult<Response> {
    let names = parameters.take("streams")?;
    open_session(state, names, true, parameters, upgrade).await
}

async fn open_session(
    state: SharedState,
    names: Option<String>,
    is_combined: bool,
    mut parameters: Parameters,
    upgrade: WebSocketUpgrade,
) -> ApiResult<Response> {
    let unit = parameters.take_time_unit()?;
    parameters.finish()?;
    let gateway_selection = state.manager.gateway.selection.subscribe();
    let symbol_changes = state.manager.symbol_changes.subscribe();
    let upstream_permit = state.connections.try_reserve_connection().ok_or_else(|| {
        ApiError::new(Code::ServerBusy, "The adapter is at its limit of connections.")
    })?;
    let upstream = state.manager.gateway.open_stream().await?;
    let mut session = Session {
        state,
        upstream,
        _upstream_permit: upstream_permit,
        topics: BTreeMap::new(),
        handles: BTreeMap::new(),
        events: SelectAll::new(),
        gateway_selection,
        symbol_changes,
        is_combined,
        unit,
        output: Vec::new(),
    };
    for name in names.iter().flat_map(|names| names.split('/')) {
        session.subscribe_stream(name).await?;
    }
    Ok(limit_message_size(upgrade).on_upgrade(async move |socket| {
        let Err(error) = session.serve_socket(&mut ClientSocket::new(socket)).await;
        tracing::debug!(%error, "closing a market stream");
    }))
}

impl Session {
    async fn serve_socket(&mut self, socket: &mut ClientSocket) -> ApiResult<Infallible> {
        let mut is_synced = self.state.manager.is_synced.subscribe();
        loop {
            for message in std::mem::take(&mut self.output) {
                socket.send_json(message).await?;
            }
            tokio::select! {
                biased;
                _ = self.gateway_selection.changed() => return Err(OrderError::for_gateway("it was replaced").into()),
                _ = self.symbol_changes.changed() => return Err(ApiError::new(Code::BadSymbol, "A symbol names another market.")),
                // A hung gateway sends nothing, like a quiet market. The tracker's calls detect it.
                _ = is_synced.changed() => self.state.manager.check_synced()?,
                Some((name, event)) = self.events.next() => self.handle_event(&name, event?),
                call = socket.receive_call() => match call? {
                    Ok(call) => self.handle_call(call).await?,
                    Err(error) => self.output.push(json!({ "id": null, "error": { "code": 3, "msg": format!("Invalid JSON: {error}") } })),
                },
                message = self.upstream.receive_message() => self.handle_message(message?).await?,
            }
        }
    }

    fn handle_event(&mut self, name: &str, event: Value) {
        if event["e"] == LISTEN_KEY_EXPIRY_EVENT {
            self.handles.remove(name);
        }
        self.output.push(wrap_event(self.is_combined, name, event));
    }

    async fn handle_call(&mut self, Call { id, method, parameters }: Call) -> ApiResult<()> {
        let names = serde_json::from_value::<Vec<String>>(parameters).ok();
        let names = names.filter(|names| {
            names
                .iter()
                .all(|name| self.handles.contains_key(name) || self.parse_name(name).is_ok())
        });
        let mut result = Value::Null;
        match (method.as_str(), names) {
            ("SUBSCRIBE", Some(names)) => {
                for name in names {
                    self.subscribe_stream(&name).await?
                }
            }
            ("UNSUBSCRIBE", Some(names)) => {
                for name in names {
                    self.unsubscribe_stream(&name)
                }
            }
            ("LIST_SUBSCRIPTIONS", _) => {
                result = self.iter_names().cloned().collect();
            }
            _ => {
                let message = "Invalid request: expected LIST_SUBSCRIPTIONS, or SUBSCRIBE or UNSUBSCRIBE \
                    with a listenKey, or with a listed symbol and @depth, @depth5, @depth10, @depth20, \
                    @trade, @aggTrade, @bookTicker, @ticker, @miniTicker or @kline_INTERVAL";
                self.output.push(json!({ "id": id, "error": { "code": 2, "msg": message } }));
                return Ok(());
            }
        }
        // The answer precedes the new streams' first events.
        self.output.insert(0, json!({ "id": id, "result": result }));
        Ok(())
    }

    fn iter_names(&self) -> impl Iterator<Item = &String> {
        self.topics.values().flat_map(|topic| &topic.names).chain(self.handles.keys())
    }

    fn parse_name(&self, name: &str) -> ApiResult<Source> {
        let Some((symbol, kind)) = name.split_once('@') else {
            return self.state.listen_key.check_key(name).map(|()| Source::ListenKey);
        };
        let listing = self.state.manager.get_catalog().find_listing(&symbol.to_uppercase())?;
        let id = listing.id;
        Ok(match (kind, kind.strip_prefix("kline_")) {
            ("depth" | "depth@100ms" | "depth@1000ms" | "bookTicker", _) => {
                Source::Topic { key: format!("book:{id}"), listing }
            }
            _ if parse_partial_depth(name).is_some() => {
                Source::Topic { key: format!("book:{id}:{TOP_DEPTH}"), listing }
            }
            ("trade" | "aggTrade", _) => Source::Topic { key: format!("trades:{id}"), listing },
            ("ticker" | "miniTicker", _) => {
                Source::Polled { kind: PolledKind::Ticker { is_mini: kind != "ticker" }, listing }
            }
            (_, Some(name)) => {
                let kind =
                    PolledKind::Kline { name: name.into(), interval_us: parse_interval_us(name)? };
                Source::Polled { kind, listing }
            }
            _ => {
                return Err(ApiError::new(
                    Code::InvalidParameter,
                    format!("Stream '{name}' is not supported."),
                ));
            }
        })
    }

    async fn subscribe_stream(&mut self, name: &str) -> ApiResult<()> {
        if self.iter_names().any(|subscribed| subscribed == name) {
            return Ok(());
        }
        if self.iter_names().count() >= MAX_STREAM_COUNT {
            let message = format!("A connection has at most {MAX_STREAM_COUNT} streams.");
            return Err(ApiError::new(Code::InvalidParameter, message));
        }
        let (state, unit, name) = (self.state.clone(), self.unit, name.to_owned());
        let (events, handle) = abortable(match self.parse_name(&name)? {
            Source::Topic { key, listing } => {
                return self.subscribe_topic(name, key, listing).await;
            }
            Source::Polled { kind, listing } => {
                stream_polled_events(state, listing, kind, unit).boxed()
            }
            Source::ListenKey => stream_listen_key(state, name.clone(), unit).boxed(),
        });
        self.handles.insert(name.clone(), handle);
        self.events.push(events.map(move |event| (name.clone(), event)).boxed());
        Ok(())
    }

    async fn subscribe_topic(
        &mut self,
        name: String,
        key: String,
        listing: Arc<Listing>,
    ) -> ApiResult<()> {
        if !self.topics.contains_key(&key) {
            self.upstream.subscribe_topic(&key, None).await?;
            let (names, book) = Default::default();
            self.topics.insert(
                key.clone(),
                Topic { listing, names, is_active: false, update_id: 0, book, top_levels: None },
            );
        }
        let deadline = Instant::now() + CALL_TIMEOUT;
        while !self.topics[&key].is_active {
            let message = tokio::select! {
                // A polled stream's call would time out while it is suspended.
                Some((name, event)) = self.events.next() => {
                    self.handle_event(&name, event?);
                    continue;
                }
                message = self.upstream.receive_message() => message,
            };
            match message {
                // No other subscription of this connection is unanswered.
                Err(error)
                    if error.get_gateway_code() == Some(ErrorCode::RateLimited)
                        && Instant::now() < deadline =>
                {
                    sleep(RATE_LIMIT_DELAY).await;
                    self.upstream.subscribe_topic(&key, None).await?;
                }
                message => self.handle_message(message?).await?,
            }
        }
        let topic = self.topics.get_mut(&key).expect("it was inserted above");
        if name.ends_with(BOOK_TICKER_SUFFIX) {
            self.output.push(wrap_event(
                self.is_combined,
                &name,
                topic.format_book_ticker(topic.update_id),
            ));
        }
        let levels = topic.format_partial_depth(&name);
        self.output.extend(levels.map(|event| wrap_event(self.is_combined, &name, event)));
        topic.names.insert(name);
        Ok(())
    }

    /// The gateway's topic stays subscribed, so no message of it can be in flight at a resubscription.
    fn unsubscribe_stream(&mut self, name: &str) {
        self.handles.remove(name).inspect(AbortHandle::abort);
        self.topics.values_mut().for_each(|topic| _ = topic.names.remove(name));
    }

    async fn handle_message(&mut self, (key, body): (String, MessageBody)) -> ApiResult<()> {
        let Some(topic) = self.topics.get_mut(&key) else { return Ok(()) };
        let body = match body {
            MessageBody::BookSnapshot(book)
                if key.ends_with(&format!(":{}:{TOP_DEPTH}", book.market)) =>
            {
                (topic.is_active, topic.top_levels) = (true, Some(book));
                self.output.extend(topic.names.iter().filter_map(|name| {
                    Some(wrap_event(self.is_combined, name, topic.format_partial_depth(name)?))
                }));
                return Ok(());
            }
            body => body,
        };
        let trade_id = match &body {
            MessageBody::Fill(fill) if is_settled(fill) && !topic.names.is_empty() => {
                Some(self.state.manager.resolve_trade_id(&topic.listing, fill).await?)
            }
            _ => None,
        };
        let has_new_best = topic.book.apply_message(&body);
        for name in
            topic.names.iter().filter(|name| has_new_best || !name.ends_with(BOOK_TICKER_SUFFIX))
        {
            if let Some(mut event) = topic.format_event(name, &body, trade_id, self.unit) {
                event["s"] = json!(topic.listing.symbol);
                self.output.push(wrap_event(self.is_combined, name, event));
            }
        }
        match body {
            MessageBody::Subscribed => topic.is_active = key.starts_with("trades"),
            MessageBody::BookSnapshot(_) if topic.is_active => {
                return Err(OrderError::for_gateway(format!(
                    "topic {key} restarted from a snapshot"
                ))
                .into());
            }
            MessageBody::BookSnapshot(book) => {
                (topic.is_active, topic.update_id) = (true, book.sequence.0)
            }
            MessageBody::BookUpdate(update) => topic.update_id = update.sequence.0,
            _ => {}
        }
        Ok(())
    }
}

fn wrap_event(is_combined: bool, name: &str, event: Value) -> Value {
    if is_combined { json!({ "stream": name, "data": event }) } else { event }
}

/// Returns the levels a side of a stream such as `btcusd@depth5@100ms`.
fn parse_partial_depth(name: &str) -> Option<usize> {
    let suffix = name.split_once('@')?.1.strip_prefix("depth")?;
    match suffix.split_once('@').unwrap_or((suffix, "1000ms")) {
        (depth @ ("5" | "10" | "20"), "100ms" | "1000ms") => depth.parse().ok(),
        _ => None,
    }
}

impl Topic {
    fn format_partial_depth(&self, name: &str) -> Option<Value> {
        let (book, depth) = (self.top_levels.as_ref()?, parse_partial_depth(name)?);
        let [bids, asks] = [&book.bids, &book.asks]
            .map(|levels| self.listing.format_levels(&levels[..depth.min(levels.len())]));
        Some(json!({ "lastUpdateId": book.sequence.0, "bids": bids, "asks": asks }))
    }

    fn format_book_ticker(&self, update_id: u64) -> Value {
        let [bid, ask] = (self.book.get_best_levels())
            .map(|(ticks, lots)| self.listing.format_level(Level::new(ticks, lots)));
        json!({ "u": update_id, "s": self.listing.symbol, "b": bid[0], "B": bid[1], "a": ask[0], "A": ask[1] })
    }

    fn format_event(
        &self,
        name: &str,
        body: &MessageBody,
        trade_id: Option<u64>,
        unit: TimeUnit,
    ) -> Option<Value> {
        let listing = &self.listing;
        match body {
            MessageBody::BookUpdate(update) if name.ends_with(BOOK_TICKER_SUFFIX) => {
                Some(self.format_book_ticker(update.sequence.0))
            }
            MessageBody::BookUpdate(update) => Some(json!({
                "e": "depthUpdate", "E": unit.convert_time(update.time_us.0),
                "U": self.update_id.saturating_add(1), "u": update.sequence.0,
                "b": listing.format_levels(&update.bids), "a": listing.format_levels(&update.asks),
            })),
            MessageBody::Fill(fill) => {
                let mut trade = format_aggregate_trade(fill, listing, trade_id?, unit);
                (trade["e"], trade["E"]) = (json!("aggTrade"), json!(unit.get_current_time()));
                Some(if name.ends_with(AGGREGATE_SUFFIX) {
                    trade
                } else {
                    json!({
                        "e": "trade", "t": trade["a"], "p": trade["p"], "q": trade["q"],
                        "E": trade["E"], "T": trade["T"], "m": trade["m"], "M": true,
                    })
                })
            }
            _ => None,
        }
    }
}
