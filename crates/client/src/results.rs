//! The results of final transactions, which errors contain too.

use bexley_types::{AccountId, BlockHeight, Digest, LedgerTime, TransactionEffect};

/// A transaction that succeeded in the verified final block `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct FinalTransaction {
    pub height: BlockHeight,
    pub effect: TransactionEffect,
}

/// A payment that succeeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FinalPayment {
    pub transaction: FinalTransaction,
    /// Of the transaction that executed, which another process may have signed.
    pub digest: Digest,
}

/// How a payment that has moved its funds differs from the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PaymentMismatch {
    #[error(
        "the funds were locked, but the account's lock_deadline is before {min_deadline}; do not \
         lock again, but set the deadline, unless the lock has expired"
    )]
    ShortLock { min_deadline: LedgerTime },
    /// Only a deposit that names an owner key can, as each does before rules version 4.
    #[error(
        "the deposit credited account {credited}, not account {expected}, whose owner key was \
         replaced; do not deposit again before you have checked account {credited}"
    )]
    OtherAccount { credited: AccountId, expected: AccountId },
}
