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
use bexley_client::{ClientError, RefusalReason, SubmitError};
use bexley_oms::{OrderError, RENEWAL_ADVICE, orders::StoreError};
use bexley_types::{ActionError, RequestError, SECOND_US};
use serde::Serialize;

const RESTRICTED_CANCEL_MESSAGE: &str = "Order was not canceled due to cancel restrictions.";

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {address}: {source}")]
    Bind { address: SocketAddr, source: io::Error },
    #[error("cannot use credentials file {path}: {source}")]
    Credentials { path: PathBuf, source: io::Error },
    #[error(transparent)]
    Manager(#[from] bexley_oms::StartError),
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
        Self { status, code, message, retry_after_s: None }
    }

    pub fn for_filter(filter_name: &str, detail: impl Display) -> Self {
        Self::new(Code::FilterFailure, format!("Filter failure: {filter_name} ({detail})"))
    }

    /// `prefix` starts the names of one order's parameters in a list.
    pub fn add_context(self, prefix: &str) -> Self {
        Self { message: format!("{} (the {prefix} order)", self.message), ..self }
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
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let retry_after = self.retry_after_s.map(|delay_s| (RETRY_AFTER, delay_s));
        (self.status, AppendHeaders(retry_after), Json(self)).into_response()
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
            ActionError::TriggerAlreadyReached { .. } => "Order would trigger immediately.",
            ActionError::MarketInAuction { .. } => &format!("Market is closed. ({error})"),
            ActionError::LockDeadlineTooNear => {
                &format!("The account's lock deadline is too near. {RENEWAL_ADVICE}")
            }
            ActionError::OrderNotResting { .. } => return Self::for_unknown_order(),
            ActionError::OrderHasFills { .. } => {
                return Self::new(Code::CancelRejected, RESTRICTED_CANCEL_MESSAGE);
            }
            ActionError::TooManyOpenOrders { .. } => {
                return Self::for_filter("EXCHANGE_MAX_NUM_ORDERS", error);
            }
            ActionError::BelowMinNotional { .. } => return Self::for_filter("NOTIONAL", error),
            ActionError::OutsidePriceBand { .. } => {
                return Self::for_filter("PERCENT_PRICE_BY_SIDE", error);
            }
            ActionError::MaxQuoteTooSmall { .. } => {
                return Self::for_filter("MARKET_LOT_SIZE", error);
            }
            ActionError::OrderNotAmendable { .. } => return Self::new(Code::AmendRejected, error),
            ActionError::KeyLimitExceeded { .. } => return Self::for_filter("LOT_SIZE", error),
            ActionError::SettlementBacklog | ActionError::SwitchNotArmed => {
                return Self::new(Code::ServerBusy, error);
            }
            _ => &error.to_string(),
        };
        Self::new(Code::NewOrderRejected, message)
    }
}

impl From<OrderError> for ApiError {
    fn from(error: OrderError) -> Self {
        const AMEND_INCREASE: &str = "Order amend (quantity increase) is not supported.";
        let (code, message) = match &error {
            OrderError::Internal(reason) => (Code::Unknown, reason.as_str()),
            _ if error.is_ambiguous() => (Code::Timeout, &*error.to_string()),
            OrderError::OutcomeUnknown(reason) => (Code::Timeout, reason.as_str()),
            OrderError::Client(error) => return convert_definite_error(error),
            OrderError::Gateway { .. } | OrderError::NotStarted | OrderError::NotSynced => {
                (Code::Disconnected, &*error.to_string())
            }
            OrderError::Busy(reason) => (Code::ServerBusy, reason.as_str()),
            OrderError::Expired => return Self::for_receive_window(),
            OrderError::UnknownSymbol => (Code::BadSymbol, "Invalid symbol."),
            OrderError::UnknownOrder => return Self::for_unknown_order(),
            OrderError::DuplicateName => (Code::NewOrderRejected, "Duplicate order sent."),
            OrderError::EmptyBook => (Code::NoDepth, "No orders on book for symbol."),
            OrderError::InvalidQuoteAmount { quantity } => {
                let detail = format!("quoteOrderQty trades a quantity of {quantity}");
                return Self::for_filter("MARKET_LOT_SIZE", detail);
            }
            OrderError::OrderUnfilled => (Code::CancelRejected, RESTRICTED_CANCEL_MESSAGE),
            OrderError::AmendRaisesQuantity { max_quantity_lots: None } => {
                (Code::AmendRejected, AMEND_INCREASE)
            }
            OrderError::AmendRaisesQuantity { max_quantity_lots: Some(lots) } => {
                (Code::AmendRejected, &*format!("{AMEND_INCREASE} newQty exceeds {lots} lots."))
            }
            OrderError::AmendKeepsQuantity => {
                (Code::AmendRejected, "The requested action would change no state; rejecting")
            }
            OrderError::AmendDuplicatesName => (Code::AmendRejected, "Duplicate order sent."),
        };
        Self::new(code, message)
    }
}

/// `error` proves that nothing has executed.
fn convert_definite_error(error: &ClientError) -> ApiError {
    let code = match error {
        ClientError::Action(error) => return (*error).into(),
        ClientError::Submit(SubmitError::Refused(RefusalReason::Request(
            RequestError::AllowanceExceeded { retry_after_us },
        ))) => {
            let retry_after_s = Some(retry_after_us.div_ceil(SECOND_US));
            return ApiError {
                retry_after_s,
                ..ApiError::new(Code::TooManyOrders, "Too many new orders.")
            };
        }
        ClientError::Submit(SubmitError::Refused(_)) => Code::ServerBusy,
        ClientError::Submit(SubmitError::Rejected(rejection)) => match rejection {
            RequestError::UnauthorizedKey { .. } => Code::RejectedApiKey,
            RequestError::ExpiryTooFar { .. } => Code::InvalidTimestamp,
            RequestError::UnsupportedAction { .. } => Code::UnsupportedOperation,
            _ => return ApiError::for_receive_window(),
        },
        _ => Code::Disconnected,
    };
    ApiError::new(code, error)
}

impl From<ClientError> for ApiError {
    fn from(error: ClientError) -> Self {
        OrderError::from(error).into()
    }
}

impl From<StoreError> for ApiError {
    fn from(error: StoreError) -> Self {
        OrderError::from(error).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exceeded_allowance_is_a_rate_limit_with_a_retry_time() {
        let refusal = RequestError::AllowanceExceeded { retry_after_us: 1_200_000 };
        let error = ClientError::Submit(SubmitError::Refused(RefusalReason::Request(refusal)));
        assert!(!OrderError::from(error.clone()).is_ambiguous());
        let error = ApiError::from(error);
        assert_eq!(error.code, -1015);
        let response = error.into_response();
        assert_eq!(response.status(), StatusCode::TOO_MANY_REQUESTS);
        assert_eq!(response.headers()[RETRY_AFTER], "2");
    }
}
