//! The WebSocket API's connection, and its user data stream: execution reports and balances.

use std::{convert::Infallible, time::Duration};

use axum::{
    Extension, Router,
    extract::{State, WebSocketUpgrade},
    response::Response,
};
use bexley_oms::{
    OrderError,
    balances::{Balance, BalanceSheet},
    time::get_time_us,
};
use futures_util::{
    Stream, StreamExt,
    stream::{self, BoxStream, FuturesUnordered},
};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::{
    Call, ClientSocket,
    calls::{CallParameters, format_result, is_cancel_call, start_call},
    limit_message_size,
};
use crate::{
    error::{ApiError, ApiResult, Code},
    parameters::Parameters,
    reports::format_execution_report,
    state::SharedState,
    time::TimeUnit,
};

pub const LISTEN_KEY_EXPIRY_EVENT: &str = "listenKeyExpired";
/// A connection has at most one subscription, because the adapter serves one account.
const SUBSCRIPTION_ID: u64 = 0;
/// Twice the orders that can wait to be sent. Cancels have twice this limit.
const MAX_UNANSWERED_CALL_COUNT: usize = 8192;
const MIN_BALANCE_INTERVAL: Duration = Duration::from_millis(100);
/// A lock or an unlock changes no order, so balances are also polled.
const MAX_BALANCE_INTERVAL: Duration = Duration::from_secs(1);
const LISTEN_KEY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// `router` serves the REST API.
pub async fn open_user_stream(
    State(state): State<SharedState>,
    Extension(router): Extension<Router>,
    upgrade: WebSocketUpgrade,
    mut parameters: Parameters,
) -> ApiResult<Response> {
    let unit = parameters.take_time_unit()?;
    Ok(limit_message_size(upgrade).on_upgrade(async move |socket| {
        let Err(error) = serve_socket(&state, router, &mut ClientSocket::new(socket), unit).await;
        tracing::debug!(%error, "closing a user data stream");
    }))
}

type EventStream = BoxStream<'static, ApiResult<Value>>;

async fn serve_socket(
    state: &SharedState,
    mut router: Router,
    socket: &mut ClientSocket,
    unit: TimeUnit,
) -> ApiResult<Infallible> {
    let mut events: Option<EventStream> = None;
    let mut answers = FuturesUnordered::new();
    let wrap_event = |event| json!({ "subscriptionId": SUBSCRIPTION_ID, "event": event });
    loop {
        let call = tokio::select! {
            call = socket.receive_call() => call?,
            Some(answer) = answers.next() => {
                socket.send_json(answer).await?;
                continue;
            }
            Some(event) = async { events.as_mut()?.next().await } => {
                socket.send_json(wrap_event(event?)).await?;
                continue;
            }
        };
        let call = match call {
            Ok(call) => call,
            Err(error) => {
                let error =
                    ApiError::new(Code::InvalidJson, format!("Invalid JSON request: {error}."));
                socket.send_json(format_result(Value::Null, Err(error))).await?;
                continue;
            }
        };
        let was_subscribed = events.is_some();
        let max_count = MAX_UNANSWERED_CALL_COUNT * if is_cancel_call(&call) { 2 } else { 1 };
        let result = match execute_subscription_call(state, &call, &mut events, unit) {
            Some(result) => result,
            None if answers.len() < max_count => {
                answers.push(start_call(&mut router, call, unit));
                continue;
            }
            None => {
                let message = format!("{max_count} calls are unanswered.");
                Err(ApiError::new(Code::ServerBusy, message))
            }
        };
        socket.send_json(format_result(call.id, result)).await?;
        if was_subscribed && events.is_none() {
            let event = json!({ "e": "eventStreamTerminated", "E": unit.get_current_time() });
            socket.send_json(wrap_event(event)).await?;
        }
    }
}

/// Returns `None` for a method that does not concern `events`, the connection's subscription.
fn execute_subscription_call(
    state: &SharedState,
    Call { method, parameters, .. }: &Call,
    events: &mut Option<EventStream>,
    unit: TimeUnit,
) -> Option<ApiResult<Value>> {
    let subscription = json!({ "subscriptionId": SUBSCRIPTION_ID });
    Some(match method.as_str() {
        "session.subscriptions" => Ok(events.iter().map(|_| subscription.clone()).collect()),
        "userDataStream.subscribe.signature" => {
            subscribe_events(state, parameters, events, unit).map(|()| subscription)
        }
        "userDataStream.unsubscribe" => {
            let id = &parameters["subscriptionId"];
            let message = "User Data Stream subscription not active.";
            (events.take_if(|_| id.is_null() || *id == SUBSCRIPTION_ID).map(|_| json!({})))
                .ok_or_else(|| ApiError::new(Code::SubscriptionInactive, message))
        }
        _ => return None,
    })
}

fn subscribe_events(
    state: &SharedState,
    parameters: &Value,
    events: &mut Option<EventStream>,
    unit: TimeUnit,
) -> ApiResult<()> {
    let CallParameters { mut parameters, api_key, signed_payload } =
        CallParameters::parse(parameters)?;
    let payload = signed_payload.as_bytes();
    state.credentials.verify_call(api_key.as_deref(), payload, &mut parameters, get_time_us())?;
    parameters.finish()?;
    if events.is_some() {
        let message = "User Data Stream subscription already active.";
        return Err(ApiError::new(Code::SubscriptionActive, message));
    }
    let result = state.manager.check_synced().map_err(ApiError::from);
    *events = Some(match result.clone() {
        Ok(()) => stream_user_events(state.clone(), unit).boxed(),
        // This closes the socket, on which ccxt would never subscribe again.
        Err(error) => stream::iter([Err(error)]).boxed(),
    });
    result
}

fn stream_user_events(state: SharedState, unit: TimeUnit) -> impl Stream<Item = ApiResult<Value>> {
    // Any change is, or follows, a loss of the gateway.
    let mut is_synced = state.manager.is_synced.subscribe();
    let was_synced = *is_synced.borrow_and_update();
    let failure = stream::once(async move {
        if was_synced {
            _ = is_synced.changed().await;
        }
        Err(OrderError::for_gateway("the adapter is not synchronized with it").into())
    });
    let events = stream::select(stream_reports(state.clone(), unit), stream_balances(state, unit));
    stream::select(failure, events)
}

/// Ends with `listenKeyExpired` once `key` has expired or is deleted.
pub fn stream_listen_key(
    state: SharedState,
    key: String,
    unit: TimeUnit,
) -> impl Stream<Item = ApiResult<Value>> {
    let expiry = json!({ "e": LISTEN_KEY_EXPIRY_EVENT, "listenKey": key });
    let events = stream_user_events(state.clone(), unit).take_until(async move {
        while state.listen_key.check_key(&key).is_ok() {
            sleep(LISTEN_KEY_CHECK_INTERVAL).await;
        }
    });
    events.chain(stream::iter([expiry]).map(move |mut event| {
        event["E"] = json!(unit.get_current_time());
        Ok(event)
    }))
}

fn stream_reports(
    state: SharedState,
    unit: TimeUnit,
) -> impl Stream<Item = ApiResult<Value>> + Send {
    stream::unfold(
        (state.manager.orders.events.subscribe(), 0, state),
        move |(mut events, mut synced_count, state)| async move {
            let report = loop {
                let event = match events.recv().await {
                    Ok(event) => event,
                    Err(error) => break Err(ApiError::new(Code::Disconnected, error)),
                };
                // One sync covers this event and the queued ones.
                if synced_count == 0 {
                    synced_count = events.len() + 1;
                    state.manager.orders.sync_order_ids().await;
                }
                synced_count -= 1;
                let (market, mut catalog) = (event.record.key.0, state.manager.get_catalog());
                if usize::from(market) >= catalog.market_count {
                    catalog = match state.manager.refresh_catalog().await {
                        Ok(catalog) => catalog,
                        Err(error) => break Err(error.into()),
                    };
                }
                if let Some(listing) = catalog.listings.get(&market) {
                    break format_execution_report(&event, listing, &state, unit).await;
                }
            };
            Some((report, (events, synced_count, state)))
        },
    )
}

/// The first event holds every asset, and each later one the assets that changed.
fn stream_balances(
    state: SharedState,
    unit: TimeUnit,
) -> impl Stream<Item = ApiResult<Value>> + Send {
    let initial = (state.manager.orders.changes.subscribe(), Vec::<Balance>::new(), state);
    stream::unfold(initial, move |(mut changes, previous, state)| async move {
        loop {
            sleep(MIN_BALANCE_INTERVAL).await;
            changes.mark_unchanged();
            // A failed read loses nothing: the next one is compared with `previous`.
            let sheet = state.manager.read_balances().await.map(|(_, sheet)| sheet);
            let BalanceSheet { balances, updated_us } = sheet.unwrap_or_default();
            let changed = balances
                .iter()
                .enumerate()
                .filter(|(index, balance)| previous.get(*index) != Some(balance));
            let entries = Vec::from_iter(changed.map(|(_, Balance { asset, free, locked })| json!({ "a": asset, "f": free, "l": locked })));
            if !entries.is_empty() {
                let (now, updated) = (unit.get_current_time(), unit.convert_time(updated_us));
                let event =
                    json!({ "e": "outboundAccountPosition", "E": now, "u": updated, "B": entries });
                return Some((Ok(event), (changes, balances, state)));
            }
            _ = timeout(MAX_BALANCE_INTERVAL, changes.changed()).await;
        }
    })
}
