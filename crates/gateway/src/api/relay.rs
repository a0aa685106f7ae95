//! Relays signed requests to the matchers.

use std::sync::Arc;

use axum::{Extension, Json, extract::State};
use bexley_api::{ApiError, ApiResult, RequestAck};
use bexley_types::{SignedRequest, decode_value};
use borsh::BorshDeserialize;
use serde::Deserialize;
use utoipa::ToSchema;

use super::{JsonResult, guard::LimitRefusal};
use crate::{
    listener::ClientConnection,
    request_outcome::{CallDeadline, create_source_id, relay_request, resolve_failure},
    state::SharedState,
};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedBytes {
    /// The Borsh encoding in hexadecimal.
    pub borsh: String,
}

impl SignedBytes {
    pub fn decode_value<T: BorshDeserialize>(&self) -> ApiResult<T> {
        let bytes = hex::decode(&self.borsh).map_err(|error| {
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
    let (backend, signed) = (&*state.backend, body.decode_value::<SignedRequest>()?);
    let deadline = CallDeadline::new(backend, &signed.request);
    let admission = async {
        if let Some(Extension(LimitRefusal(error))) = refusal {
            return Err(error);
        }
        backend.wait_for_connection().await?;
        client.limits.acquire_relay_permit(backend, &signed.request).await
    };
    match admission.await {
        Ok(permit) => {
            relay_request(backend, signed, create_source_id(), permit, deadline).await.map(Json)
        }
        Err(error) => resolve_failure(backend, signed.request, error, deadline).await.map(Json),
    }
}
