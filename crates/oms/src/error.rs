//! The order manager's failures. A front end translates them into its own protocol's errors.

use std::{fmt::Display, path::PathBuf};

use bexley_api::ErrorCode;
use bexley_client::{ClientError, SubmitError};
use bexley_types::{ActionError, RequestError};

use crate::orders::StoreError;

pub type BoxedError = Box<dyn std::error::Error + Send + Sync>;
pub type OrderResult<T> = Result<T, OrderError>;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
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

/// Nothing has executed, unless [`OrderError::is_ambiguous`].
#[derive(Clone, Debug, thiserror::Error)]
pub enum OrderError {
    #[error("The gateway call failed: {reason}")]
    Gateway {
        reason: String,
        /// The code with which the gateway answered.
        code: Option<ErrorCode>,
        /// Whether the call may succeed later without a change of configuration.
        is_transient: bool,
    },
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("The adapter is starting; only cancels of its stored orders are accepted.")]
    NotStarted,
    #[error("The adapter is not synchronized with its gateway; only cancels are accepted.")]
    NotSynced,
    /// The same call may succeed later.
    #[error("{0}")]
    Busy(String),
    #[error("The call's deadline has passed.")]
    Expired,
    #[error("{0}")]
    OutcomeUnknown(String),
    /// A failure of the order database or of a task.
    #[error("{0}")]
    Internal(String),
    #[error("No market has this symbol.")]
    UnknownSymbol,
    #[error("No such order is on the book.")]
    UnknownOrder,
    #[error("An open order has this name.")]
    DuplicateName,
    #[error("The book has no order on the other side.")]
    EmptyBook,
    #[error("The quote amount trades a quantity of {quantity}, which the market does not allow.")]
    InvalidQuoteAmount { quantity: String },
    #[error("The cancel requires a settled fill, and the order has none.")]
    OrderUnfilled,
    /// `max_quantity_lots` is set if the matchers have refused it.
    #[error("An amend cannot raise the quantity.")]
    AmendRaisesQuantity { max_quantity_lots: Option<u64> },
    #[error("The amend does not change the quantity.")]
    AmendKeepsQuantity,
    #[error("The amend gives the name of another open order.")]
    AmendDuplicatesName,
}

impl OrderError {
    pub fn for_gateway(reason: impl Display) -> Self {
        Self::Gateway { reason: reason.to_string(), code: None, is_transient: false }
    }

    pub fn get_gateway_code(&self) -> Option<ErrorCode> {
        if let Self::Gateway { code, .. } = self { *code } else { None }
    }

    /// Returns whether the call may have executed.
    pub fn is_ambiguous(&self) -> bool {
        use RequestError::{Expired, ExpiryTooFar, UnauthorizedKey, UnsupportedAction};
        match self {
            // The SDK reports an expiry after an unanswered attempt as a timeout instead.
            Self::Client(ClientError::Submit(
                SubmitError::Refused(_)
                | SubmitError::Rejected(
                    UnauthorizedKey { .. }
                    | ExpiryTooFar { .. }
                    | UnsupportedAction { .. }
                    | Expired { .. },
                ),
            )) => false,
            // Any other failure of a request may follow an executed attempt.
            Self::Client(ClientError::Submit(_) | ClientError::UnexpectedResponse { .. })
            | Self::OutcomeUnknown(_)
            | Self::Internal(_) => true,
            _ => false,
        }
    }
}

impl From<bexley_api::ApiError> for OrderError {
    fn from(error: bexley_api::ApiError) -> Self {
        use ErrorCode::{RateLimited, Syncing, Unavailable};
        let is_transient = matches!(error.code, RateLimited | Syncing | Unavailable);
        Self::Gateway { reason: error.message, code: Some(error.code), is_transient }
    }
}

impl From<ActionError> for OrderError {
    fn from(error: ActionError) -> Self {
        Self::Client(error.into())
    }
}

impl From<StoreError> for OrderError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::DuplicateName => Self::DuplicateName,
            error => Self::Internal(error.to_string()),
        }
    }
}
