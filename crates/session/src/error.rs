//! The outcomes of a request other than an ack.

use bexley_types::{BookGeneration, RequestError, client_protocol::CallError};

/// Why a request has no ack.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// f + 1 matchers found the request invalid. Sending it again will not help.
    #[error("the request was rejected: {0}")]
    Rejected(RequestError),
    /// Every attempt was refused. A new request may succeed.
    #[error("the request was refused: {0}")]
    Refused(RefusalReason),
    /// An attempt got no answer, so the request may have executed.
    #[error("the request got no ack before expires_at; look the order up by client_order_id")]
    Timeout,
    #[error("the books restarted as generation {book_generation}; the outcome is unknown")]
    OutcomeUnknown { book_generation: BookGeneration },
}

/// Why the last attempt of a request was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RefusalReason {
    #[error(transparent)]
    Request(RequestError),
    #[error(transparent)]
    Call(CallError),
    #[error("no matcher accepts requests, so trading is stalled")]
    NoMatcherAvailable,
    #[error("the client already has max_pending_request_count requests without an outcome")]
    QueueFull,
    #[error("the account has its whole share of the gateway's requests without an outcome")]
    AccountQueueFull,
}
