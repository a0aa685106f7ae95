//! The reasons for which a batch, a block or a snapshot is refused.

use bexley_types::{
    BlockHeight, BookGeneration, ChainId, DecodeError, Digest, Epoch, ErrorCode, RulesVersion,
    Timestamp, TransactionError,
};

/// The reason that a receipt batch cannot settle in the current state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("chain_id {chain_id} is of another chain")]
    WrongChain { chain_id: ChainId },
    #[error("book_generation {actual} differs from the ledger's, {expected}")]
    WrongGeneration { actual: BookGeneration, expected: BookGeneration },
    #[error("batch_sequence {actual} is already consumed; the next is {expected}")]
    SequenceUsed { actual: u64, expected: u64 },
    #[error("batch_sequence {actual} is ahead of the next, {expected}")]
    SequenceAhead { actual: u64, expected: u64 },
    #[error("parent_digest {actual} differs from the last header's digest, {expected}")]
    WrongParent { actual: Digest, expected: Digest },
    #[error("epoch {epoch} has not been active")]
    UnknownEpoch { epoch: Epoch },
    #[error("epoch {epoch} is closed")]
    EpochClosed { epoch: Epoch },
    #[error("no seal lists this batch of epoch {epoch} at batch_sequence {batch_sequence}")]
    NotInSeal { epoch: Epoch, batch_sequence: u64 },
}

/// The reason that a block is invalid as a whole.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error("{name} {actual} exceeds the limit of {limit}")]
    LimitExceeded { name: &'static str, actual: usize, limit: usize },
    #[error("timestamp {timestamp} is before parent_timestamp {parent_timestamp}")]
    TimestampRegressed { timestamp: Timestamp, parent_timestamp: Timestamp },
    #[error("transaction {index} is invalid: {error}")]
    InvalidTransaction { index: usize, error: TransactionError },
    /// Batches are checked after the block's transactions, which may seal or close their epoch.
    #[error("batch {index} is invalid: {error}")]
    InvalidBatch { index: usize, error: BatchError },
    #[error("batch_runs is not one run per epoch with that epoch's matcher_set_digest")]
    InvalidBatchRuns,
    #[error("the certificate of batch run {index}, of epoch {epoch}, is invalid")]
    InvalidCertificate { index: usize, epoch: Epoch },
    #[error("block height {actual} is not the ledger's next, {expected}")]
    UnexpectedHeight { actual: BlockHeight, expected: BlockHeight },
    #[error("the result of executing block {height} differs from its header")]
    ResultMismatch { height: BlockHeight },
    #[error(transparent)]
    UnsupportedRules(#[from] UnsupportedRules),
    #[error("the block after the end of a validator epoch does not open with its handover")]
    MissingHandover,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "block {height} executes under rules version {version}, but this build has only versions up \
     to {}; install a newer release, which continues from the same data",
    RulesVersion::NEWEST
)]
pub struct UnsupportedRules {
    pub version: RulesVersion,
    pub height: BlockHeight,
}

/// The reason that a sequence of chunks is not a ledger state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("ledger chunk {index} is not the next chunk of this state")]
    UnexpectedChunk { index: u32 },
    #[error("the ledger's chunks end early, after {chunk_count}")]
    Incomplete { chunk_count: u32 },
    #[error("the ledger state is invalid: {reason}")]
    InvalidState { reason: String },
    #[error(transparent)]
    UnsupportedRules(#[from] UnsupportedRules),
}

/// A failed check, before the rules version selects how a block records it.
pub(crate) struct Failure {
    /// Replaces `error` from rules version 2 on.
    code: Option<ErrorCode>,
    /// It names the values. Blocks of rules version 1 commit to its text, which must not change.
    pub error: TransactionError,
}

impl Failure {
    pub fn into_error(self, version: RulesVersion) -> TransactionError {
        self.code
            .filter(|_| version.get_config().records_error_codes)
            .map_or(self.error, Into::into)
    }

    pub fn for_epoch_conflict(code: ErrorCode, reason: String) -> Self {
        Self { code: Some(code), error: TransactionError::EpochConflict { reason } }
    }
}

impl<E: Into<TransactionError>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self { code: None, error: error.into() }
    }
}

/// For the checks that rules version 1 has. A newer check returns only an `ErrorCode`.
pub(crate) fn require_argument(
    is_valid: bool,
    code: ErrorCode,
    reason: impl FnOnce() -> String,
) -> Result<(), Failure> {
    if is_valid {
        return Ok(());
    }
    Err(Failure { code: Some(code), error: TransactionError::InvalidArgument { reason: reason() } })
}
