//! Relays signed requests to the matchers.

use std::sync::Arc;

use axum::{Extension, Json, extract::State};
use bexley_api::{ApiError, ApiResult, ErrorCode, RequestAck};
use bexley_types::decode_value;
use borsh::BorshDeserialize;
use serde::Deserialize;
use tokio_util::sync::CancellationToken;
use utoipa::ToSchema;

use super::{JsonResult, guard::LimitRefusal};
use crate::{
    admission::ReceivedRequest, limits::SchedulerClient, listener::ClientConnection,
    request_outcome::create_source_id, state::SharedState,
};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedBytes {
    /// The Borsh encoding in hexadecimal.
    pub borsh: String,
}

impl SignedBytes {
    pub fn decode_value<T: BorshDeserialize>(&self) -> ApiResult<T> {
        // A gateway in an overload decodes each request that it refuses, and `hex` is far slower.
        let bytes = const_hex::decode(&self.borsh).map_err(|error| {
            ApiError::for_argument(format!("borsh is not hexadecimal: {error}"))
        })?;
        decode_value(&bytes).map_err(ApiError::for_argument)
    }
}

/// Relays a `SignedRequest` to the matchers, retrying until its `expires_at` while the call is open. It is idempotent
#[utoipa::path(
    post, path = "/v1/requests", tag = "relay", request_body = SignedBytes,
    responses((status = OK, body = RequestAck))
)]
pub async fn submit_request(
    State(state): State<SharedState>,
    Extension(client): Extension<Arc<ClientConnection>>,
    refusal: Option<Extension<LimitRefusal>>,
    Json(body): Json<SignedBytes>,
) -> JsonResult<RequestAck> {
    let (backend, limits) = (state.backend.clone(), client.limits.clone());
    let received = ReceivedRequest::new(&*backend, &limits, body.decode_value()?, 0);
    if let Some(Extension(LimitRefusal(error))) = refusal {
        return received
            .start_relay(&*backend, &limits, create_source_id(), Err(error))
            .await
            .map(Json);
    }
    // A cancel is relayed even if its connection closes while it waits for its admission.
    let is_cancel_only = received.signed.request.is_cancel_only();
    let close_token = CancellationToken::new();
    let _close_guard = close_token.clone().drop_guard();
    let relay = async move {
        let mut scheduler_client = SchedulerClient::default();
        let admission = received.wait_for_admission(&*backend, &limits, &mut scheduler_client, 1);
        let admission = admission.await;
        let outcome = received.start_relay(&*backend, &limits, create_source_id(), admission);
        close_token.run_until_cancelled(outcome).await
    };
    let outcome = match is_cancel_only {
        true => tokio::spawn(relay).await.map_err(|it| ApiError::new(ErrorCode::Internal, it))?,
        false => relay.await,
    };
    outcome.expect("this call holds _close_guard").map(Json)
}
