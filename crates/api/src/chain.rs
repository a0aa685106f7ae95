//! Status, blocks and committees.

use bexley_types::{self as types, ExecutedTransaction, client_protocol::EpochView, encode_value};

use super::{Certificate, EpochStatus, LedgerTime, Uint64, json_types};
use crate::error::get_variant_name;

json_types! {
    pub struct Status {
        pub chain_id: String,
        pub protocol_version: u16,
        /// The gateway's wall clock, corrected if the matchers show that it is several seconds fast.
        pub server_time_us: Uint64,
        /// Whether the gateway has caught up and keeps up, and neither chain is stale.
        pub is_ready: bool,
        /// The last order log block is over five seconds old: the gateway is cut off or behind, or
        /// the matchers are halted.
        pub is_log_stale: bool,
        /// The same for the settlement chain. Orders still match while only it is halted.
        pub is_settlement_stale: bool,
        /// The time of the last order log block.
        pub log_time_us: Uint64,
        /// The time of the last indexed settlement block.
        pub settlement_time_us: Uint64,
        /// The ledger clock at `settlement_time_us`.
        pub ledger_clock_us: LedgerTime,
        /// No interval that ends at or before this time gets another fill.
        pub candles_closed_before_us: Uint64,
        pub matcher_epoch: Uint64,
        /// Every signed request names it.
        pub book_generation: u32,
        pub height: Uint64,
        pub indexed_height: Uint64,
        /// The fills of earlier blocks are pruned.
        pub first_fill_height: Uint64,
        pub log_height: Uint64,
        /// The settlement height that the order log has reached. A lock or a key change takes
        /// effect on orders once this is at least its transaction's height.
        pub log_settlement_height: Uint64,
        /// Final fills since genesis.
        pub fill_count: Uint64,
        pub unresolved_receipt_count: Uint64,
        /// In the blocks of the last ten seconds, like the latencies.
        pub fills_per_s: f64,
        /// From a batch's log time until this gateway has indexed its block.
        pub match_to_final_p50_ms: Option<f64>,
        pub match_to_final_p99_ms: Option<f64>,
    }

    pub struct Rules {
        /// From version 2 on, an owner's command can have an expiry.
        pub rules_version: u16,
        /// The age of the ledger above which orders stop. Null before rules version 4.
        pub ledger_lease_us: Option<Uint64>,
    }

    pub struct BlockSummary {
        pub height: Uint64,
        pub digest: String,
        pub time_us: Uint64,
        pub ledger_clock_us: LedgerTime,
        pub proposer: u16,
        /// Hexadecimal. Bit `i % 8` of byte `i / 8` is set if validator `i` finalized the block.
        pub signer_bitmap: String,
        pub matcher_epoch: Uint64,
        pub book_generation: u32,
        pub transaction_count: u32,
        pub receipt_count: u32,
        pub fill_count: u32,
    }

    pub struct BlockPage {
        /// Ascending.
        pub blocks: Vec<BlockSummary>,
        pub next_cursor: Option<Uint64>,
    }

    pub struct Block {
        pub summary: BlockSummary,
        pub parent_digest: String,
        pub state_digest: String,
        pub batch_runs: Vec<BatchRun>,
        pub receipts: Vec<ReceiptId>,
        pub transactions: Vec<Transaction>,
    }

    /// Consecutive receipt batches of one epoch, with the certificate of the last one.
    pub struct BatchRun {
        pub epoch: Uint64,
        pub batch_count: u32,
        pub certificate: Certificate,
    }

    pub struct ReceiptId {
        pub market: u16,
        pub sequence: Uint64,
    }

    pub struct Transaction {
        pub digest: String,
        /// Such as `deposit`, `owner`, `issuer`, `keyed`, `governance` or `seal`.
        pub kind: String,
        /// Hexadecimal.
        pub borsh: String,
        /// Null if it succeeded.
        pub failure_reason: Option<String>,
    }

    pub struct Member {
        pub node_key: String,
        pub bls_key: String,
        pub client_address: String,
    }

    #[derive(Copy, PartialEq, Eq)]
    pub enum MemberState {
        /// The gateway got no answer in two seconds.
        Down,
        Syncing,
        NotVoting,
        Voting,
    }

    /// A member's own claim.
    pub struct MemberStatus {
        pub node_key: String,
        /// The one that it has announced, or else the chain's.
        pub client_address: String,
        pub state: MemberState,
    }

    pub struct MemberReport {
        /// When the gateway began to ask the members.
        pub time_us: Uint64,
        /// In member order, like `matchers`.
        pub validators: Vec<MemberStatus>,
        pub matchers: Vec<MemberStatus>,
    }

    pub struct MatcherEpoch {
        pub epoch: Uint64,
        /// Null for the scheduled set, which is not active yet.
        pub status: Option<EpochStatus>,
        pub set_digest: String,
        pub quorum_size: u16,
        pub members: Vec<Member>,
    }
}

impl From<&types::BatchRun> for BatchRun {
    fn from(run: &types::BatchRun) -> Self {
        let certificate = (&run.certificate).into();
        Self { epoch: Uint64(run.epoch.0), batch_count: run.batch_count, certificate }
    }
}

impl From<&ExecutedTransaction> for Transaction {
    fn from(ExecutedTransaction { transaction, outcome }: &ExecutedTransaction) -> Self {
        Self {
            digest: transaction.compute_digest().to_string(),
            kind: get_variant_name(transaction),
            borsh: hex::encode(encode_value(transaction)),
            failure_reason: outcome.as_ref().err().map(get_variant_name),
        }
    }
}

impl From<&types::Member> for Member {
    fn from(member: &types::Member) -> Self {
        Self {
            node_key: member.node_key.to_string(),
            bls_key: member.bls_key.to_string(),
            client_address: member.client_address.clone(),
        }
    }
}

impl From<&types::MatcherSet> for MatcherEpoch {
    fn from(set: &types::MatcherSet) -> Self {
        Self {
            epoch: Uint64(set.epoch.0),
            status: None,
            set_digest: set.compute_digest().to_string(),
            quorum_size: types::compute_quorum_size(set.members.len()) as u16,
            members: set.members.iter().map(Member::from).collect(),
        }
    }
}

impl From<&EpochView> for MatcherEpoch {
    fn from(view: &EpochView) -> Self {
        Self { status: Some(view.status.into()), ..Self::from(&view.matcher_set) }
    }
}
