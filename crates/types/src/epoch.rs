//! Matcher epochs as the ledger stores them. `state_digest` and snapshots commit to these
//! encodings, so they never change.

use crate::{BlockHeight, BookGeneration, Digest, MatcherSet, wire_types};

wire_types! {
    pub struct EpochRecord {
        pub matcher_set: MatcherSet,
        pub status: EpochStatus,
        pub start: EpochStart,
    }

    #[derive(Copy)]
    pub enum EpochStatus {
        Active,
        /// Only the batches that its seal lists can still settle.
        Sealed,
        /// Closed by force; its batches settle until the drain period ends.
        Draining,
        /// Closed by force, or voided; none of its batches can settle.
        Closed,
    }

    /// The state from which an epoch's order log starts.
    #[derive(Copy)]
    pub enum EpochStart {
        /// Empty books on the ledger state after `settlement_height`.
        EmptyBooks { settlement_height: BlockHeight, book_generation: BookGeneration },
        /// The state after the last block of the previous epoch.
        Handover { final_log_height: BlockHeight, final_log_digest: Digest },
    }
}
