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
    extract::{Path, State, WebSocketUpgrade, ws::WebSocket},
    response::Response,
};
use bexley_api::MessageBody;
use serde_json::{Value, json};

use super::{Call, limit_message_size, receive_call, send_json};
use crate::{
    catalog::Listing,
    error::{ApiError, ApiResult, Code},
    gateway::GatewayStream,
    history::{get_trade_id, is_settled},
    parameters::Parameters,
    rest::format_aggregate_trade,
    state::SharedState,
    time::TimeUnit,
};

const AGGREGATE_SUFFIX: &str = "@aggTrade";

/// One topic of the gateway, and the streams that it feeds.
struct Topic {
    listing: Arc<Listing>,
    names: BTreeSet<String>,
    /// Whether the gateway has confirmed it.
    is_active: bool,
    /// For a book: the last update ID that was sent, or the snapshot's.
    update_id: u64,
}

struct Session {
    state: SharedState,
    upstream: GatewayStream,
    topics: BTreeMap<String, Topic>,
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
    let upstream = state.gateway.open_stream().await?;
    let mut session =
        Session { state, upstream, topics: BTreeMap::new(), is_combined, unit, output: Vec::new() };
    for name in names.iter().flat_map(|names| names.split('/')) {
        session.subscribe_stream(name).await?;
    }
    Ok(limit_message_size(upgrade).on_upgrade(async move |mut socket| {
        let Err(error) = session.serve_socket(&mut socket).await;
        tracing::debug!(%error, "closing a market stream");
    }))
}

impl Session {
    async fn serve_socket(&mut self, socket: &mut WebSocket) -> ApiResult<Infallible> {
        let mut is_synced = self.state.is_synced.subscribe();
        loop {
            for message in std::mem::take(&mut self.output) {
                send_json(socket, message).await?;
            }
            tokio::select! {
                call = receive_call(socket) => self.handle_call(call?).await?,
                message = self.upstream.receive_message() => self.handle_message(message?)?,
                // A hung gateway sends nothing, like a quiet market. The tracker's calls detect it.
                _ = is_synced.changed() => self.state.check_synced()?,
            }
        }
    }

    async fn handle_call(&mut self, Call { id, method, parameters }: Call) -> ApiResult<()> {
        let names = serde_json::from_value::<Vec<String>>(parameters).ok();
        let names = names.filter(|names| names.iter().all(|name| self.parse_name(name).is_ok()));
        let mut result = Value::Null;
        match (method.as_str(), names) {
            ("SUBSCRIBE", Some(names)) => {
                for name in names {
                    self.subscribe_stream(&name).await?
                }
            }
            ("UNSUBSCRIBE", Some(names)) => {
                for name in names {
                    self.unsubscribe_stream(&name)?
                }
            }
            ("LIST_SUBSCRIPTIONS", _) => {
                result = self.topics.values().flat_map(|topic| topic.names.clone()).collect();
            }
            _ => {
                let message = "Invalid request: expected LIST_SUBSCRIPTIONS, or SUBSCRIBE or UNSUBSCRIBE \
                    with SYMBOL@depth, SYMBOL@trade or SYMBOL@aggTrade of a listed symbol";
                self.output.push(json!({ "id": id, "error": { "code": 2, "msg": message } }));
                return Ok(());
            }
        }
        self.output.push(json!({ "id": id, "result": result }));
        Ok(())
    }

    /// Returns the gateway's topic for the stream `name`.
    fn parse_name(&self, name: &str) -> ApiResult<(String, Arc<Listing>)> {
        let (symbol, kind) = name.split_once('@').unwrap_or_default();
        let prefix = match kind {
            "depth" | "depth@100ms" | "depth@1000ms" => "book",
            "trade" | "aggTrade" => "trades",
            _ => {
                return Err(ApiError::new(
                    Code::InvalidParameter,
                    format!("Stream '{name}' is not supported."),
                ));
            }
        };
        let listing = self.state.get_catalog().find_listing(&symbol.to_uppercase())?;
        Ok((format!("{prefix}:{}", listing.id), listing))
    }

    async fn subscribe_stream(&mut self, name: &str) -> ApiResult<()> {
        let (key, listing) = self.parse_name(name)?;
        if !self.topics.contains_key(&key) {
            self.upstream.subscribe_topic(&key, None).await?;
        }
        let topic = Topic { listing, names: BTreeSet::new(), is_active: false, update_id: 0 };
        self.topics.entry(key.clone()).or_insert(topic).names.insert(name.to_owned());
        while !self.topics[&key].is_active {
            let message = self.upstream.receive_message().await?;
            self.handle_message(message)?;
        }
        Ok(())
    }

    /// The gateway's topic stays subscribed, so no message of it can be in flight at a resubscription.
    fn unsubscribe_stream(&mut self, name: &str) -> ApiResult<()> {
        let (key, _) = self.parse_name(name)?;
        self.topics.entry(key).and_modify(|topic| _ = topic.names.remove(name));
        Ok(())
    }

    fn handle_message(&mut self, (key, body): (String, MessageBody)) -> ApiResult<()> {
        let Some(topic) = self.topics.get_mut(&key) else { return Ok(()) };
        for name in &topic.names {
            if let Some(mut event) = topic.format_event(name, &body, self.unit) {
                event["s"] = json!(topic.listing.symbol);
                self.output.push(if self.is_combined {
                    json!({ "stream": name, "data": event })
                } else {
                    event
                });
            }
        }
        match body {
            MessageBody::Subscribed => topic.is_active = key.starts_with("trades"),
            MessageBody::BookSnapshot(_) if topic.is_active => {
                return Err(ApiError::for_gateway(format!(
                    "topic {key} restarted from a snapshot"
                )));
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

impl Topic {
    fn format_event(&self, name: &str, body: &MessageBody, unit: TimeUnit) -> Option<Value> {
        let listing = &self.listing;
        match body {
            MessageBody::BookUpdate(update) => Some(json!({
                "e": "depthUpdate", "E": unit.convert_time(update.time_us.0),
                "U": self.update_id.saturating_add(1), "u": update.sequence.0,
                "b": listing.format_levels(&update.bids), "a": listing.format_levels(&update.asks),
            })),
            MessageBody::Fill(fill) if is_settled(fill) => {
                let mut trade = format_aggregate_trade(fill, listing, unit);
                (trade["e"], trade["E"]) = (json!("aggTrade"), json!(unit.get_current_time()));
                Some(if name.ends_with(AGGREGATE_SUFFIX) {
                    trade
                } else {
                    json!({
                        "e": "trade", "t": get_trade_id(fill), "p": trade["p"], "q": trade["q"],
                        "E": trade["E"], "T": trade["T"], "m": trade["m"], "M": true,
                    })
                })
            }
            _ => None,
        }
    }
}
