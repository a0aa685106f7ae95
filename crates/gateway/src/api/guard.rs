//! Applies the weights, the timeouts and the byte budget to each HTTP call.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension,
    body::{Body, Bytes, HttpBody, to_bytes},
    extract::{MatchedPath, Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use bexley_api::{ApiError, ApiResult, ErrorCode};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::{task::AbortHandle, time::timeout};

use super::{MAX_BODY_BYTES, rejections::convert_rejection};
use crate::{
    client_gate::AdmittedSocket,
    limits::{ByteReservation, MAX_UNCOUNTED_BYTES},
    listener::{ClientConnection, WRITE_TIMEOUT},
    state::SharedState,
};

/// Above a request's longest lifetime, so it normally ends only a body that never arrives.
const CALL_TIMEOUT: Duration = Duration::from_secs(70);
const WRITE_TIME_PER_BYTE: Duration = Duration::from_micros(10);
/// Reading a whole block or a snapshot chunk.
pub const STORAGE_READ_WEIGHT: u32 = 20;
const SUBMITTED_BYTES_PER_WEIGHT: usize = 4 << 10;

/// A response's weight for work that its size does not show.
#[derive(Clone, Copy)]
pub struct ExtraWeight(pub u32);

/// Makes the handler look a request up instead of relaying it.
#[derive(Clone)]
pub struct LimitRefusal(pub ApiError);

fn get_read_weight(route: &str) -> u32 {
    let reads_storage = route.ends_with("/proof")
        || route.ends_with("/statement")
        || route.ends_with("/order-history")
        || route.starts_with("/v1/receipts/")
        || route.starts_with("/v1/transactions/")
        || matches!(route, "/v1/blocks/{height}" | "/v1/genesis");
    if reads_storage { STORAGE_READ_WEIGHT } else { 1 }
}

pub fn get_submission_weight(byte_count: usize) -> u32 {
    1 + (byte_count / SUBMITTED_BYTES_PER_WEIGHT) as u32
}

pub async fn guard_request(
    State(state): State<SharedState>,
    Extension(socket): Extension<Arc<AdmittedSocket>>,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let admission = state.client_gate.admit_request(socket, request.headers())?;
    let limits = state.limits.get_address_limits(admission.source);
    let client = Arc::new(ClientConnection { limits, admission });
    request.extensions_mut().insert(client.clone());
    let response = if request.method() == Method::POST {
        run_submission(&client, request, next).await?
    } else {
        run_read(client, request, next).await?
    };
    convert_rejection(response).await
}

/// Returns `body` with its length, or with `MAX_BODY_BYTES` if it is chunked and large.
async fn measure_body(body: Body) -> ApiResult<(Body, usize)> {
    if let Some(byte_count) = body.size_hint().exact() {
        return Ok((body, byte_count.min(MAX_BODY_BYTES as u64) as usize));
    }
    let (mut chunks, mut prefix) = (body.into_data_stream(), Vec::new());
    while prefix.len() <= MAX_UNCOUNTED_BYTES {
        let Some(chunk) = chunks.try_next().await.map_err(ApiError::for_argument)? else {
            let byte_count = prefix.len();
            return Ok((prefix.into(), byte_count));
        };
        prefix.extend_from_slice(&chunk);
    }
    Ok((Body::from_stream(stream::iter([Ok(prefix.into())]).chain(chunks)), MAX_BODY_BYTES))
}

async fn run_submission(
    client: &ClientConnection,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let submit = async {
        let (mut head, body) = request.into_parts();
        let (body, byte_count) = measure_body(body).await?;
        let (limits, weight) = (&client.limits, get_submission_weight(byte_count));
        let admission = limits.submissions.take_weight(weight);
        let _reservation = match admission.and_then(|()| limits.reserve_bytes(byte_count)) {
            // The largest valid request fits.
            Err(refusal)
                if head.uri.path() == "/v1/requests" && byte_count <= MAX_UNCOUNTED_BYTES =>
            {
                limits.wait_for_lookup(weight).await;
                head.extensions.insert(LimitRefusal(refusal));
                None
            }
            reservation => reservation?,
        };
        Ok(next.run(Request::from_parts(head, body)).await)
    };
    timeout(CALL_TIMEOUT, submit).await.map_err(|_| {
        ApiError::new(ErrorCode::OutcomeUnknown, format!("the call exceeded {CALL_TIMEOUT:?}"))
    })?
}

async fn run_read(
    client: Arc<ClientConnection>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let route = request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str);
    let (weight, limits) = (get_read_weight(route), client.limits.clone());
    let read = async move {
        let (head, body) = next.run(request).await.into_parts();
        let content = to_bytes(body, usize::MAX).await;
        let content = content.map_err(|error| ApiError::new(ErrorCode::Internal, error))?;
        client.limits.charge_read_bytes(content.len());
        head.extensions
            .get()
            .inspect(|ExtraWeight(weight)| client.limits.reads.add_weight(*weight));
        Ok(Response::from_parts(head, create_limited_body(client, content)?))
    };
    timeout(CALL_TIMEOUT, limits.run_read(weight, read)).await.map_err(|_| {
        ApiError::new(ErrorCode::Unavailable, format!("the call exceeded {CALL_TIMEOUT:?}"))
    })??
}

/// A large body that the socket has not taken yet.
struct UnwrittenBody {
    content: Bytes,
    close_timer: AbortHandle,
    _reservation: ByteReservation,
}

impl AsRef<[u8]> for UnwrittenBody {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

impl Drop for UnwrittenBody {
    fn drop(&mut self) {
        self.close_timer.abort();
    }
}

fn create_limited_body(client: Arc<ClientConnection>, content: Bytes) -> ApiResult<Body> {
    let Some(_reservation) = client.limits.reserve_bytes(content.len())? else {
        return Ok(content.into());
    };
    let time_limit = WRITE_TIMEOUT + WRITE_TIME_PER_BYTE * content.len() as u32;
    let close_timer = tokio::spawn(async move {
        tokio::time::sleep(time_limit).await;
        client.admission.socket.close_signal.notify_one();
    });
    let close_timer = close_timer.abort_handle();
    Ok(Bytes::from_owner(UnwrittenBody { content, close_timer, _reservation }).into())
}
