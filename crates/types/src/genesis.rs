//! The genesis header: the only input that a client trusts.

use crate::{
    AccountId, ChainId, Digest, Ed25519PublicKey, HashDomain, MILLISECOND_US, MatcherSet, Member,
    SECOND_US, Timestamp, hash_value, wire_types,
};

wire_types! {
    /// Rules that are fixed for the life of a chain.
    #[derive(Copy)]
    #[serde(deny_unknown_fields)]
    pub struct ChainParameters {
        /// A receipt's deadline is this far past the matchers' ledger clock.
        pub receipt_ttl_us: u64,
        /// The most that one block advances the ledger clock.
        pub max_clock_step_us: u64,
        pub max_fee_rate_ppm: u32,
        /// Credited with fees, in `available`.
        pub fee_account: AccountId,
        /// The least log time between two receipt batches, unless a batch is full or
        /// `settlement_height` changes.
        pub receipt_batch_interval_us: u64,
        /// New orders are refused above this count.
        pub max_unresolved_receipts: u64,
        pub max_open_orders_per_account: u32,
        /// A request's result, and the record of an order that it closed, are kept this long
        /// after its `expires_at`.
        pub result_retention_us: u64,
        /// The least time between two checkpoints of a chain.
        pub checkpoint_interval_us: u64,
        /// The time that nodes get to compute a checkpoint's root before a block may carry it.
        pub checkpoint_delay_us: u64,
    }

    #[serde(deny_unknown_fields)]
    pub struct GovernanceKeys {
        pub keys: Vec<Ed25519PublicKey>,
        pub threshold: u16,
    }

    #[serde(deny_unknown_fields)]
    pub struct GenesisHeader {
        pub protocol_version: u16,
        /// A name that the operators choose, unique to this chain.
        pub chain_name: String,
        pub timestamp: Timestamp,
        pub parameters: ChainParameters,
        pub governance: GovernanceKeys,
        pub validators: Vec<Member>,
        /// The set of epoch 0.
        pub matchers: MatcherSet,
        /// The Merkle root of the genesis ledger's snapshot chunks.
        pub state_root: Digest,
    }
}

impl Default for ChainParameters {
    fn default() -> Self {
        Self {
            receipt_ttl_us: 600 * SECOND_US,
            max_clock_step_us: SECOND_US,
            max_fee_rate_ppm: 10_000,
            fee_account: AccountId(0),
            receipt_batch_interval_us: 10 * MILLISECOND_US,
            max_unresolved_receipts: 1_000_000,
            max_open_orders_per_account: 10_000,
            result_retention_us: 30 * SECOND_US,
            checkpoint_interval_us: 60 * SECOND_US,
            checkpoint_delay_us: 20 * SECOND_US,
        }
    }
}

impl GenesisHeader {
    pub fn compute_chain_id(&self) -> ChainId {
        ChainId(hash_value(HashDomain::Genesis, self).0)
    }
}

/// Replaces the chain ID in genesis members' proofs of possession, which the chain ID hashes.
pub fn compute_genesis_registration_id(chain_name: &str) -> ChainId {
    ChainId(hash_value(HashDomain::Genesis, &(0u16, chain_name)).0)
}
