//! Start-up errors, and failed calls in Binance's form.
//!
//! A 4xx status means that nothing executed. Clients match Binance's messages by their text, so a
//! message that Binance also has is either exact or a prefix.

use std::{fmt::Display, io, net::SocketAddr, path::PathBuf};

use axum::{
    Json,
    http::{StatusCode, header::RETRY_AFTER},
    response::{AppendHeaders, IntoResponse, Response},
};
use bexley_api::ErrorCode;
use bexley_client::{ClientError, RefusalReason, SubmitError};
use bexley_types::{ActionError, RequestError, SECOND_US};
use serde::Serialize;

use crate::orders::StoreError;

pub const RENEWAL_ADVICE: &str = "Renew it with `bexley account set-lock-deadline` and the owner \
    key, or start the adapter with --owner-key. After the deadline, run `bexley account lock`.";

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {address}: {source}")]
    Bind { address: SocketAddr, source: io::Error },
    #[error("cannot use credentials file {path}: {source}")]
    Credentials { path: PathBuf, source: io::Error },
    #[error("cannot use order database {path}: {reason}")]
    Database { path: PathBuf, reason: String },
    #[error("cannot use gateway {reason}")]
    Gateway { reason: String },
    /// At least one gateway is unreachable, syncing, stale or overloaded, so a later attempt may succeed.
    #[error("cannot yet use gateway {reason}")]
    GatewayNotReady { reason: String },
    #[error("the owner key of account {account} is {expected_key}, not {key}")]
    OwnerKey { account: u32, key: String, expected_key: String },
    #[error("cannot read the markets: {0}")]
    Ledger(#[from] ClientError),
}

/// The codes of Binance's `errors.md`.
#[derive(Clone, Copy, Debug)]
pub enum Code {
    Unknown = -1000,
    Disconnected = -1001,
    Timeout = -1007,
    ServerBusy = -1008,
    FilterFailure = -1013,
    TooManyOrders = -1015,
    UnsupportedOperation = -1020,
    InvalidTimestamp = -1021,
    InvalidSignature = -1022,
    IllegalCharacters = -1100,
    TooManyParameters = -1101,
    MalformedParameter = -1102,
    UnknownParameter = -1103,
    ParameterNotRequired = -1106,
    NoDepth = -1112,
    InvalidTimeInForce = -1115,
    InvalidOrderType = -1116,
    InvalidSide = -1117,
    BadInterval = -1120,
    BadSymbol = -1121,
    InvalidSymbolStatus = -1122,
    InvalidListenKey = -1125,
    BadParameterCombination = -1128,
    InvalidParameter = -1130,
    InvalidJson = -1135,
    InvalidTickerType = -1139,
    InvalidCancelRestrictions = -1145,
    DuplicateSymbols = -1151,
    InvalidTimeUnit = -1194,
    SymbolStatusMismatch = -1220,
    NewOrderRejected = -2010,
    CancelRejected = -2011,
    NoSuchOrder = -2013,
    BadApiKeyFormat = -2014,
    RejectedApiKey = -2015,
    OrderArchived = -2026,
    SubscriptionActive = -2035,
    SubscriptionInactive = -2036,
    AmendRejected = -2038,
    WrongClientOrderId = -2039,
}

pub type BoxedError = Box<dyn std::error::Error + Send + Sync>;
pub type ApiResult<T> = Result<T, ApiError>;

#[derive(Clone, Debug, Serialize, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    #[serde(skip)]
    pub status: StatusCode,
    pub code: i32,
    #[serde(rename = "msg")]
    message: String,
    #[serde(skip)]
    retry_after_s: Option<u64>,
    /// The code with which a gateway answered.
    #[serde(skip)]
    pub gateway_code: Option<ErrorCode>,
    /// Whether the gateway call may succeed later without a change of configuration.
    #[serde(skip)]
    pub is_transient: bool,
}

impl ApiError {
    pub fn new(code: Code, message: impl Display) -> Self {
        let status = match code {
            Code::Unknown => StatusCode::INTERNAL_SERVER_ERROR,
            Code::Disconnected | Code::ServerBusy => StatusCode::SERVICE_UNAVAILABLE,
            Code::TooManyOrders => StatusCode::TOO_MANY_REQUESTS,
            Code::Timeout => StatusCode::GATEWAY_TIMEOUT,
            Code::UnsupportedOperation => StatusCode::NOT_FOUND,
            Code::BadApiKeyFormat | Code::RejectedApiKey => StatusCode::UNAUTHORIZED,
            _ => StatusCode::BAD_REQUEST,
        };
        let (code, message) = (code as i32, message.to_string());
        Self { status, code, message, retry_after_s: None, gateway_code: None, is_transient: false }
    }

    pub fn for_gateway(reason: impl Display) -> Self {
        Self::new(Code::Disconnected, format!("The gateway call failed: {reason}"))
    }

    pub fn for_filter(filter_name: &str, detail: impl Display) -> Self {
        Self::new(Code::FilterFailure, format!("Filter failure: {filter_name} ({detail})"))
    }

    pub fn for_unknown_order() -> Self {
        Self::new(Code::CancelRejected, "Unknown order sent.")
    }

    pub fn for_receive_window() -> Self {
        Self::new(
            Code::InvalidTimestamp,
            "Timestamp for this request is outside of the recvWindow.",
        )
    }

    /// Whether the call may have executed.
    pub fn is_ambiguous(&self) -> bool {
        [Code::Timeout, Code::Unknown].iter().any(|code| *code as i32 == self.code)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let retry_after = self.retry_after_s.map(|delay_s| (RETRY_AFTER, delay_s));
        (self.status, AppendHeaders(retry_after), Json(self)).into_response()
    }
}

impl From<bexley_api::ApiError> for ApiError {
    fn from(error: bexley_api::ApiError) -> Self {
        use ErrorCode::{RateLimited, Syncing, Unavailable};
        let is_transient = matches!(error.code, RateLimited | Syncing | Unavailable);
        Self { gateway_code: Some(error.code), is_transient, ..Self::for_gateway(error.message) }
    }
}

impl From<ActionError> for ApiError {
    fn from(error: ActionError) -> Self {
        let message = match error {
            ActionError::InsufficientFunds { .. } => {
                "Account has insufficient balance for requested action."
            }
            ActionError::MarketNotOpen { .. } => "Market is closed.",
            ActionError::DuplicateClientOrderId { .. } => "Duplicate order sent.",
            ActionError::PostOnlyWouldCross => "Order would immediately match and take.",
            ActionError::LockDeadlineTooNear => {
                &format!("The account's lock deadline is too near. {RENEWAL_ADVICE}")
            }
            ActionError::OrderNotResting { .. } => return Self::for_unknown_order(),
            ActionError::TooManyOpenOrders { .. } => {
                return Self::for_filter("EXCHANGE_MAX_NUM_ORDERS", error);
            }
            ActionError::BelowMinNotional { .. } => return Self::for_filter("NOTIONAL", error),
            ActionError::OutsidePriceBand { .. } => {
                return Self::for_filter("PERCENT_PRICE_BY_SIDE", error);
            }
            ActionError::KeyLimitExceeded { .. } => return Self::for_filter("LOT_SIZE", error),
            ActionError::SettlementBacklog | ActionError::SwitchNotArmed => {
                return Self::new(Code::ServerBusy, error);
            }
            _ => &error.to_string(),
        };
        Self::new(Code::NewOrderRejected, message)
    }
}

impl From<ClientError> for ApiError {
    fn from(error: ClientError) -> Self {
        let code = match &error {
            ClientError::Action(error) => return (*error).into(),
            ClientError::Submit(SubmitError::Refused(RefusalReason::Request(
                RequestError::AllowanceExceeded { retry_after_us },
            ))) => {
                let retry_after_s = Some(retry_after_us.div_ceil(SECOND_US));
                return Self {
                    retry_after_s,
                    ..Self::new(Code::TooManyOrders, "Too many new orders.")
                };
            }
            ClientError::Submit(SubmitError::Refused(_)) => Code::ServerBusy,
            ClientError::Submit(SubmitError::Rejected(RequestError::UnauthorizedKey {
                ..
            })) => Code::RejectedApiKey,
            ClientError::Submit(SubmitError::Rejected(RequestError::ExpiryTooFar { .. })) => {
                Code::InvalidTimestamp
            }
            ClientError::Submit(SubmitError::Rejected(RequestError::UnsupportedAction {
                ..
            })) => Code::UnsupportedOperation,
            // The SDK reports an expiry after an unanswered attempt as a timeout instead.
            ClientError::Submit(SubmitError::Rejected(RequestError::Expired { .. })) => {
                return Self::for_receive_window();
            }
            // Any other failure of a request may follow an executed copy.
            ClientError::Submit(_) | ClientError::UnexpectedResponse { .. } => Code::Timeout,
            _ => Code::Disconnected,
        };
        Self::new(code, error)
    }
}

impl From<StoreError> for ApiError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::DuplicateName => Self::new(Code::NewOrderRejected, "Duplicate order sent."),
            error => Self::new(Code::Unknown, error),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exceeded_allowance_is_a_rate_limit_with_a_retry_time() {
        let refusal = RequestError::AllowanceExceeded { retry_after_us: 1_200_000 };
        let error = ClientError::Submit(SubmitError::Refused(RefusalReason::Request(refusal)));
        let error = ApiError::from(error);
        assert_eq!((error.code, error.is_ambiguous()), (-1015, false));
        let response = error.into_response();
        assert_eq!(response.status(), StatusCode::TOO_MANY_REQUESTS);
        assert_eq!(response.headers()[RETRY_AFTER], "2");
    }
}
