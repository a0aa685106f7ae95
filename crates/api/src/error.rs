//! The errors that a gateway's clients get.

use std::collections::BTreeMap;

use axum::{
    Json,
    http::{StatusCode, header::RETRY_AFTER},
    response::{AppendHeaders, IntoResponse, Response},
};
use bexley_client::{ClientError, RefusalReason, SubmitError};
use bexley_types::{RequestError, SECOND_US, TransactionError, client_protocol::CallError};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const DEFAULT_RETRY_DELAY_MS: u32 = 1_000;

/// Stable across releases, unlike the message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidArgument,
    NotFound,
    MethodNotAllowed,
    BodyTooLarge,
    UnknownCursor,
    FillVoid,
    FillPruned,
    HistoryGap,
    RequestRejected,
    TransactionFailed,
    RateLimited,
    TooManySubscriptions,
    Internal,
    Syncing,
    Unavailable,
    RequestRefused,
    OutcomeUnknown,
}

impl ErrorCode {
    fn get_status(self) -> StatusCode {
        match self {
            Self::InvalidArgument | Self::UnknownCursor => StatusCode::BAD_REQUEST,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::FillVoid | Self::FillPruned | Self::HistoryGap => StatusCode::GONE,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::BodyTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::RequestRejected | Self::TransactionFailed => StatusCode::UNPROCESSABLE_ENTITY,
            Self::RateLimited | Self::TooManySubscriptions => StatusCode::TOO_MANY_REQUESTS,
            Self::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            Self::Syncing | Self::Unavailable | Self::RequestRefused => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            Self::OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
        }
    }
}

pub type ApiResult<T> = Result<T, ApiError>;

/// The body of every failed call.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ApiError {
    pub code: ErrorCode,
    /// The protocol's own error name, such as `invalid_signature`.
    pub reason: Option<String>,
    pub message: String,
    /// The fields of the error that `reason` names.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub details: BTreeMap<String, String>,
    /// The time to wait before a retry, if the gateway knows it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u32>,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self {
            code,
            reason: None,
            message: message.to_string(),
            details: BTreeMap::new(),
            retry_after_ms: None,
        }
    }

    pub fn for_argument(message: impl ToString) -> Self {
        Self::new(ErrorCode::InvalidArgument, message)
    }

    pub fn for_missing(subject: impl std::fmt::Display) -> Self {
        Self::new(ErrorCode::NotFound, format!("{subject} was not found"))
    }

    /// `subject` names the chain of which the gateway has no recent block.
    pub fn for_stale(subject: &str) -> Self {
        let message = format!(
            "the gateway has no recent block of {subject}: it is cut off, or the chain is halted"
        );
        Self { reason: Some("stale".into()), ..Self::new(ErrorCode::Unavailable, message) }
    }

    fn with_reason(code: ErrorCode, error: &(impl Serialize + ToString)) -> Self {
        Self {
            reason: Some(get_variant_name(error)),
            details: list_variant_fields(error),
            ..Self::new(code, error.to_string())
        }
    }

    fn for_refusal(reason: &RefusalReason) -> Self {
        match reason {
            RefusalReason::QueueFull | RefusalReason::AccountQueueFull => {
                Self::new(ErrorCode::RateLimited, reason)
            }
            RefusalReason::Request(
                error @ (RequestError::Overloaded | RequestError::DiskSpaceLow),
            ) => Self::for_allowance(error, SECOND_US),
            RefusalReason::Request(error) => Self::with_reason(ErrorCode::Unavailable, error),
            _ => Self::new(ErrorCode::Unavailable, reason),
        }
    }

    fn for_allowance(error: &(impl Serialize + ToString), retry_after_us: u64) -> Self {
        let retry_after_ms = Some(retry_after_us.div_ceil(1_000).try_into().unwrap_or(u32::MAX));
        Self { retry_after_ms, ..Self::with_reason(ErrorCode::RateLimited, error) }
    }
}

/// Returns the Serde tag of an externally tagged enum.
pub fn get_variant_name(value: &impl Serialize) -> String {
    match serde_json::to_value(value) {
        Ok(serde_json::Value::String(name)) => name,
        Ok(serde_json::Value::Object(fields)) => fields.keys().cloned().collect(),
        _ => unreachable!("protocol enums are externally tagged"),
    }
}

/// Returns each field of an externally tagged enum as text, with which a client can write its own
/// message.
pub(crate) fn list_variant_fields(value: &impl Serialize) -> BTreeMap<String, String> {
    let value = serde_json::to_value(value).expect("protocol enums have a JSON form");
    let variants = value.as_object().into_iter().flat_map(serde_json::Map::values);
    let fields = variants.filter_map(serde_json::Value::as_object).flatten();
    let format_field = |(name, field): (&String, &serde_json::Value)| {
        (name.clone(), field.as_str().map_or_else(|| field.to_string(), str::to_owned))
    };
    fields.map(format_field).collect()
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let is_temporary = matches!(
            self.code,
            ErrorCode::RateLimited | ErrorCode::Syncing | ErrorCode::Unavailable
        );
        let delay_ms = self.retry_after_ms.or(is_temporary.then_some(DEFAULT_RETRY_DELAY_MS));
        let retry_after = delay_ms.map(|delay_ms| (RETRY_AFTER, delay_ms.div_ceil(1_000)));
        (self.code.get_status(), AppendHeaders(retry_after), Json(self)).into_response()
    }
}

impl From<CallError> for ApiError {
    fn from(error: CallError) -> Self {
        let code = match error {
            CallError::Syncing | CallError::Behind { .. } => ErrorCode::Syncing,
            CallError::FrameTooLarge { .. } => ErrorCode::BodyTooLarge,
            _ => ErrorCode::Unavailable,
        };
        Self::new(code, error)
    }
}

impl From<ClientError> for ApiError {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::Call(error) => error.into(),
            ClientError::Submit(SubmitError::Rejected(error)) => {
                Self::with_reason(ErrorCode::RequestRejected, &error)
            }
            ClientError::Submit(SubmitError::Refused(RefusalReason::Request(
                error @ RequestError::AllowanceExceeded { retry_after_us },
            ))) => Self::for_allowance(&error, retry_after_us),
            // A validator that refuses a transaction may still forward it.
            ClientError::TransactionOutcomeUnknown {
                refusal: Some(error @ TransactionError::AllowanceExceeded { retry_after_us }),
                ..
            } => Self {
                code: ErrorCode::OutcomeUnknown,
                ..Self::for_allowance(&error, retry_after_us)
            },
            // The transaction itself may have used the sequence, so the refusal is misleading.
            ClientError::TransactionOutcomeUnknown {
                digest,
                refusal: Some(TransactionError::SequenceUsed { .. }),
                ..
            } => Self::new(
                ErrorCode::OutcomeUnknown,
                format!("transaction {digest} may have executed"),
            ),
            // It describes one copy of the request, so it must not advise signing a new one.
            ClientError::Submit(SubmitError::Refused(reason)) => Self::for_refusal(&reason),
            ClientError::Submit(_) | ClientError::TransactionOutcomeUnknown { .. } => {
                Self::new(ErrorCode::OutcomeUnknown, error)
            }
            ClientError::TransactionFailed { error, .. } => {
                Self::with_reason(ErrorCode::TransactionFailed, &error)
            }
            _ => Self::new(ErrorCode::Unavailable, error),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_of_one_copy_advises_a_retry() {
        for (reason, expected_code) in [
            (RefusalReason::NoMatcherAvailable, ErrorCode::Unavailable),
            (RefusalReason::Request(RequestError::NoQuorum), ErrorCode::Unavailable),
            (RefusalReason::Request(RequestError::Overloaded), ErrorCode::RateLimited),
            (RefusalReason::AccountQueueFull, ErrorCode::RateLimited),
        ] {
            let error = ClientError::Submit(SubmitError::Refused(reason));
            assert_eq!(ApiError::from(error).code, expected_code);
        }
    }

    #[test]
    fn a_used_sequence_without_a_block_is_not_reported_as_the_reason() {
        let refusal = Some(TransactionError::SequenceUsed { expected: 1 });
        let digest = bexley_types::Digest::ZERO;
        let error = ApiError::from(ClientError::TransactionOutcomeUnknown {
            digest,
            refusal,
            from_height: Default::default(),
        });
        assert_eq!((error.code, error.reason), (ErrorCode::OutcomeUnknown, None));
    }

    #[test]
    fn an_exceeded_allowance_says_when_to_retry() {
        let refusal = RequestError::AllowanceExceeded { retry_after_us: 1_200_001 };
        let error = ClientError::Submit(SubmitError::Refused(RefusalReason::Request(refusal)));
        let error = ApiError::from(error);
        assert_eq!(
            (error.reason.as_deref(), error.retry_after_ms),
            (Some("allowance_exceeded"), Some(1_201))
        );
        let response = error.into_response();
        assert_eq!(response.status(), StatusCode::TOO_MANY_REQUESTS);
        assert_eq!(response.headers()[RETRY_AFTER], "2");
    }
}
