//! The SDK's errors.

use std::time::Duration;

use bexley_session::SubmitError;
use bexley_types::{
    ActionError, BlockHeight, BookGeneration, Digest, TransactionError, client_protocol::CallError,
};

use crate::{FinalPayment, PaymentMismatch, VerificationError};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    #[error("the connection to {address} failed: {reason}")]
    Connection { address: String, reason: String },
    #[error("the node at {address} did not answer within {timeout:?}")]
    NodeTimeout { address: String, timeout: Duration },
    #[error(transparent)]
    Call(#[from] CallError),
    #[error("the node's response is not {expected}")]
    UnexpectedResponse { expected: &'static str },
    #[error("no node served the call within {timeout:?}; last error: {last_error}")]
    Unavailable { timeout: Duration, last_error: Box<ClientError> },
    #[error(
        "a matcher acked log height {acked_height}, but the log is at {log_height}; the ack may be false, or the matchers behind"
    )]
    AckNotReached { acked_height: BlockHeight, log_height: BlockHeight },
    #[error(
        "the matcher's last order log block is {age:?} old: it is cut off, trading is halted, or this machine's clock is ahead"
    )]
    StaleOrderLog { age: Duration },
    #[error(
        "the matcher has the books of generation {book_generation}, which a forced closure has discarded"
    )]
    BooksDiscarded { book_generation: BookGeneration },
    /// The matchers do not show the order, but it may have executed. Read the fill stream.
    #[error("the order's outcome is unknown: {reason}")]
    OrderOutcomeUnknown { reason: &'static str },
    #[error("no node or archive serves the final block {height}; last error: {last_error}")]
    BlockUnavailable { height: BlockHeight, last_error: Box<ClientError> },
    #[error("timed out after {timeout:?} waiting for {condition}")]
    WaitTimeout { timeout: Duration, condition: String },
    #[error(transparent)]
    Verification(#[from] VerificationError),
    #[error(transparent)]
    Submit(#[from] SubmitError),
    #[error("the action was rejected: {0}")]
    Action(#[from] ActionError),
    #[error(
        "the cancel arrived after later requests of its session: it cancelled {order_count} orders, and spared {spared_count} newer ones"
    )]
    OrdersSpared { order_count: u32, spared_count: u32 },
    /// `height` is that of the verified block, or `None` if this client refused to send it.
    #[error("the transaction failed: {error}")]
    TransactionFailed { height: Option<BlockHeight>, error: TransactionError },
    /// Submit the same transaction again, or pass `digest` and `from_height` to `find_transaction`.
    #[error(
        "transaction {digest} may have executed, at or after height {from_height}{}",
        refusal.as_ref().map(|error| format!("; a validator refused it: {error}")).unwrap_or_default()
    )]
    TransactionOutcomeUnknown {
        digest: Digest,
        from_height: BlockHeight,
        /// A validator's claim, which no block confirms.
        refusal: Option<TransactionError>,
    },
    /// The funds have moved, so the payment must not be made again.
    #[error("transaction {} is final, but {mismatch}", payment.digest)]
    PaymentMismatch { payment: FinalPayment, mismatch: PaymentMismatch },
    #[error(
        "withdrawal {digest} at height {height} has this nonce or idempotency key, asset and amount, but its destination cannot be compared, because it has no commitment or its owner key was replaced; do not withdraw again before you have checked it"
    )]
    IncomparableWithdrawal { digest: Digest, height: BlockHeight },
    /// The call sent nothing.
    #[error(
        "the equal payment {} has succeeded, and this call may repeat it or be a new one; it paid nothing. For a new payment, call forget_payment with that digest first, or use an idempotency key",
        payment.digest
    )]
    AmbiguousPayment { payment: FinalPayment },
    /// The call credited nothing.
    #[error(
        "the deposit_sequence was already used by the equal deposit {} at height {}, which has no reference, so it may be this payment or another; this call credited nothing. If it is another, use the next deposit_sequence. A reference or an idempotency key tells equal deposits apart",
        payment.digest, payment.transaction.height
    )]
    AmbiguousDeposit { payment: FinalPayment },
    #[error("the store holds another payment; give each payment its own store")]
    OtherPendingPayment,
    #[error(
        "the anchor is {age_days} days old, above the limit of {max_age_days}, so its validators may have retired; get a current one from the operators"
    )]
    AnchorExpired { age_days: u64, max_age_days: u64 },
    #[error("{0} was not found")]
    NotFound(String),
}

/// Returns `Ok($value)` if `$response` matches `$pattern`, and `UnexpectedResponse` otherwise.
macro_rules! match_response {
    ($response:expr, $pattern:pat => $value:expr) => {
        match $response {
            $pattern => Ok($value),
            _ => Err($crate::ClientError::UnexpectedResponse { expected: stringify!($pattern) }),
        }
    };
}
pub(crate) use match_response;
