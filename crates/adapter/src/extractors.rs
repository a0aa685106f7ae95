//! Reads a call's parameters from its HTTP request, and authenticates them.

use axum::{
    body::to_bytes,
    extract::{FromRequest, FromRequestParts, Request},
    http::request::Parts,
};
use bexley_oms::time::get_time_us;

use crate::{
    error::{ApiError, ApiResult, Code},
    parameters::Parameters,
    state::SharedState,
    time::TimeUnit,
};

const MAX_BODY_BYTES: usize = 16 << 10;
pub const API_KEY_HEADER: &str = "x-mbx-apikey";

/// An extension of a request from the WebSocket API, whose signature covers other bytes.
#[derive(Clone)]
pub struct SignedPayload(pub String);

/// The parameters of a call whose API key is valid.
pub struct Keyed(pub Parameters);

/// The parameters of a call whose API key, signature and timestamp are valid.
pub struct Signed {
    pub parameters: Parameters,
    /// The end of `recvWindow`, after which the call must not execute.
    pub deadline_us: u64,
}

impl FromRequestParts<SharedState> for TimeUnit {
    type Rejection = ApiError;

    async fn from_request_parts(head: &mut Parts, _: &SharedState) -> ApiResult<Self> {
        let header = head.headers.get("x-mbx-time-unit").map(|value| value.as_bytes());
        head.extensions.get().copied().map_or_else(|| Self::parse(header), Ok)
    }
}

impl FromRequest<SharedState> for Parameters {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &SharedState) -> ApiResult<Self> {
        Self::parse(request.uri().query().unwrap_or_default().as_bytes())
    }
}

/// Returns the head, the parameters of the query and the body, and the bytes that a signature covers.
async fn read_call(request: Request) -> ApiResult<(Parts, Parameters, Vec<u8>)> {
    let (head, body) = request.into_parts();
    let body = to_bytes(body, MAX_BODY_BYTES).await.map_err(|error| {
        let message = format!("Cannot read a body of at most {MAX_BODY_BYTES} bytes: {error}.");
        ApiError::new(Code::TooManyParameters, message)
    })?;
    let forms = [head.uri.query().unwrap_or_default().as_bytes(), &body];
    // The query's value replaces the body's.
    let mut parameters = Parameters::parse(forms[1])?;
    parameters.0.extend(Parameters::parse(forms[0])?.0);
    let payload = match head.extensions.get() {
        Some(SignedPayload(payload)) => payload.clone().into_bytes(),
        // The query and then the body, with no separator.
        None => forms.map(remove_signature).concat(),
    };
    Ok((head, parameters, payload))
}

fn find_api_key(head: &Parts) -> Option<&str> {
    head.headers.get(API_KEY_HEADER)?.to_str().ok()
}

impl FromRequest<SharedState> for Keyed {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &SharedState) -> ApiResult<Self> {
        let (head, parameters, _) = read_call(request).await?;
        state.credentials.check_api_key(find_api_key(&head)).map(|()| Self(parameters))
    }
}

impl FromRequest<SharedState> for Signed {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &SharedState) -> ApiResult<Self> {
        let (head, mut parameters, payload) = read_call(request).await?;
        let deadline_us = state.credentials.verify_call(
            find_api_key(&head),
            &payload,
            &mut parameters,
            get_time_us(),
        )?;
        Ok(Self { parameters, deadline_us })
    }
}

fn remove_signature(form: &[u8]) -> Vec<u8> {
    let pairs = form.split(|byte| *byte == b'&').filter(|pair| !pair.starts_with(b"signature="));
    pairs.collect::<Vec<_>>().join(&b'&')
}
