//! The WebSocket API's methods that have a REST call. Each runs as that call.

use axum::{
    Router,
    body::{Body, to_bytes},
    extract::Request,
    http::{HeaderValue, Method, header::RETRY_AFTER},
    response::{IntoResponse, Response},
};
use bexley_oms::time::get_time_us;
use bexley_types::SECOND_US;
use futures_util::{FutureExt, future::BoxFuture};
use serde_json::{Value, json};
use tower_service::Service;

use super::Call;
use crate::{
    error::{ApiError, ApiResult, Code},
    extractors::{API_KEY_HEADER, SignedPayload},
    parameters::Parameters,
    time::TimeUnit,
};

/// Each method, and its REST call under `/api/v3`.
const ROUTES: &[(&str, Method, &str)] = &[
    ("ping", Method::GET, "ping"),
    ("time", Method::GET, "time"),
    ("exchangeInfo", Method::GET, "exchangeInfo"),
    ("depth", Method::GET, "depth"),
    ("trades.recent", Method::GET, "trades"),
    ("trades.historical", Method::GET, "historicalTrades"),
    ("trades.aggregate", Method::GET, "aggTrades"),
    ("klines", Method::GET, "klines"),
    ("avgPrice", Method::GET, "avgPrice"),
    ("referencePrice", Method::GET, "referencePrice"),
    ("ticker.24hr", Method::GET, "ticker/24hr"),
    ("ticker.price", Method::GET, "ticker/price"),
    ("ticker.book", Method::GET, "ticker/bookTicker"),
    ("account.status", Method::GET, "account"),
    ("account.commission", Method::GET, "account/commission"),
    ("allOrders", Method::GET, "allOrders"),
    ("myTrades", Method::GET, "myTrades"),
    ("order.place", Method::POST, "order"),
    ("order.test", Method::POST, "order/test"),
    ("order.status", Method::GET, "order"),
    ("order.cancel", Method::DELETE, "order"),
    ("order.cancelReplace", Method::POST, "order/cancelReplace"),
    ("order.amend.keepPriority", Method::PUT, "order/amend/keepPriority"),
    ("openOrders.status", Method::GET, "openOrders"),
    ("openOrders.cancelAll", Method::DELETE, "openOrders"),
    ("orderList.place.oco", Method::POST, "orderList/oco"),
    ("orderList.status", Method::GET, "orderList"),
    ("orderList.cancel", Method::DELETE, "orderList"),
    ("openOrderLists.status", Method::GET, "openOrderList"),
    ("userDataStream.start", Method::POST, "userDataStream"),
    ("userDataStream.ping", Method::PUT, "userDataStream"),
    ("userDataStream.stop", Method::DELETE, "userDataStream"),
];

/// A call's parameters without `apiKey` and `returnRateLimits`.
pub struct CallParameters {
    pub parameters: Parameters,
    pub api_key: Option<String>,
    /// All parameters but `signature` as `name=value`, sorted by name and joined by `&`.
    pub signed_payload: String,
}

impl CallParameters {
    pub fn parse(value: &Value) -> ApiResult<Self> {
        let entries = value.as_object().into_iter().flatten().map(|(name, value)| {
            (name.clone(), value.as_str().map_or_else(|| value.to_string(), str::to_owned))
        });
        let mut parameters = Parameters(entries.collect());
        let signed_entries = parameters.0.iter().filter(|(name, _)| *name != "signature");
        let signed_payload =
            Vec::from_iter(signed_entries.map(|(name, value)| format!("{name}={value}"))).join("&");
        let api_key = parameters.take("apiKey")?;
        parameters.take::<bool>("returnRateLimits")?;
        Ok(Self { parameters, api_key, signed_payload })
    }
}

pub fn is_cancel_call(call: &Call) -> bool {
    matches!(call.method.as_str(), "order.cancel" | "openOrders.cancelAll" | "orderList.cancel")
}

fn create_request(call: &Call, unit: TimeUnit) -> ApiResult<Request> {
    let route = ROUTES.iter().find(|(name, ..)| *name == call.method);
    let (_, method, path) = route.ok_or_else(|| {
        let message = format!("Method '{}' is not supported.", call.method);
        ApiError::new(Code::UnsupportedOperation, message)
    })?;
    let CallParameters { parameters, api_key, signed_payload } =
        CallParameters::parse(&call.parameters)?;
    let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(parameters.0).finish();
    let mut builder = (Request::builder().method(method).uri(format!("/api/v3/{path}?{query}")))
        .extension(SignedPayload(signed_payload))
        .extension(unit);
    if let Some(api_key) = api_key {
        builder = builder.header(API_KEY_HEADER, api_key);
    }
    builder.body(Body::empty()).map_err(|error| {
        ApiError::new(Code::IllegalCharacters, format!("The parameters are invalid: {error}."))
    })
}

/// Returns the call's answer. On return, the call has its position in the order of execution. It runs
/// whether or not the answer is polled, so neither a slow client nor a disconnection stops it.
pub fn start_call(router: &mut Router, call: Call, unit: TimeUnit) -> BoxFuture<'static, Value> {
    let response = create_request(&call, unit).map(|request| router.call(request));
    let id = call.id.clone();
    let mut answer = Box::pin(async move {
        let response = match response {
            Ok(response) => response.await.into_response(),
            Err(error) => error.into_response(),
        };
        format_answer(id, response, unit).await
    });
    // A handler reserves its slot before it first waits.
    match answer.as_mut().now_or_never() {
        Some(answer) => std::future::ready(answer).boxed(),
        None => (tokio::spawn(answer))
            .map(|result| {
                let describe_panic = |error| Err(ApiError::new(Code::Unknown, error));
                result.unwrap_or_else(|error| format_result(call.id, describe_panic(error)))
            })
            .boxed(),
    }
}

pub fn format_result(id: Value, result: ApiResult<Value>) -> Value {
    match result {
        Ok(result) => json!({ "id": id, "status": 200, "result": result }),
        Err(error) => json!({ "id": id, "status": error.status.as_u16(), "error": error }),
    }
}

async fn format_answer(id: Value, response: Response, unit: TimeUnit) -> Value {
    let (head, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.expect("a handler's body is in memory");
    let mut body: Value = serde_json::from_slice(&bytes).expect("a handler answers with JSON");
    let parse_delay = |value: &HeaderValue| value.to_str().ok()?.parse::<u64>().ok();
    if let Some(delay_s) = head.headers.get(RETRY_AFTER).and_then(parse_delay) {
        let retry_at = unit.convert_time(get_time_us() + delay_s * SECOND_US);
        body["data"] = json!({ "serverTime": unit.get_current_time(), "retryAfter": retry_at });
    }
    let mut answer = json!({ "id": id, "status": head.status.as_u16() });
    answer[if head.status.is_success() { "result" } else { "error" }] = body;
    answer
}
