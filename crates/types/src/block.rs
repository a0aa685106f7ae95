//! The block format of both chains.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AggregateCertificate, BlockHeight, BlockReference, BookGeneration, Digest, Epoch, EpochEnd,
    ExecutedTransaction, GenesisHeader, HashDomain, LedgerTime, MemberIndex, ReceiptOutcome, Tier,
    Timestamp, View, hash_matcher_sets, hash_transactions, hash_value, wire_types,
};

pub const MAX_PAYLOADS_PER_BLOCK: usize = 1_024;
/// The limit on the sum of a settlement block's receipt batches.
pub const MAX_BLOCK_BATCH_BYTES: usize = 1 << 20;
pub const MAX_TRANSACTIONS_PER_BLOCK: usize = 1_024;
/// The limit on the sum of a block's encoded transactions. A seal lists 32 bytes per batch.
pub const MAX_BLOCK_TRANSACTION_BYTES: usize = 4 << 20;
pub const MAX_CONSENSUS_DATA_BYTES: usize = 1_024;

wire_types! {
    pub struct BlockHeader {
        /// The epoch of the committee that votes on the block.
        pub epoch: Epoch,
        pub view: View,
        pub height: BlockHeight,
        /// The parent's view, or 0 if the parent is of an earlier epoch.
        pub parent_view: View,
        pub parent_digest: Digest,
        pub proposer: MemberIndex,
        pub timestamp: Timestamp,
        /// The state of leader selection. Only the consensus core reads it.
        #[serde(with = "hex")]
        pub consensus_data: Vec<u8>,
        pub checkpoints: CheckpointState,
        /// The digests of the receipt batches, or of the order log payloads, in execution order.
        pub payload_digests: Vec<Digest>,
        pub transactions_digest: Digest,
        pub content: BlockContent,
    }

    /// The Merkle root of the snapshot chunks of the state after block `height`.
    #[derive(Copy)]
    pub struct Checkpoint {
        pub height: BlockHeight,
        pub root: Digest,
    }

    #[derive(Copy)]
    pub struct CheckpointState {
        /// The newest checkpoint whose root the voters have checked.
        pub published: Option<Checkpoint>,
        /// The height and timestamp of the newest block that started a checkpoint.
        pub started_height: BlockHeight,
        pub started_at: Timestamp,
    }

    /// The certificates of a settlement block, and the results of executing it.
    pub struct SettlementContent {
        /// Splits `payload_digests` by epoch.
        pub batch_runs: Vec<BatchRun>,
        /// The receipts that did not settle, in ascending order. All others settled.
        pub receipt_failures: Vec<ReceiptFailureRange>,
        pub ledger_clock: LedgerTime,
        /// `H(parent state_digest, write set)`.
        pub state_digest: Digest,
        /// The newest epoch that has been active.
        pub matcher_epoch: Epoch,
        /// [`hash_matcher_sets`] of the epochs up to `matcher_epoch`.
        pub matcher_sets_digest: Digest,
        /// An older generation's receipts that are unresolved after this block are void.
        pub book_generation: BookGeneration,
        /// `BlockContent` encodes it, so that all other headers keep the encoding of version 1.
        #[borsh(skip)]
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub epoch_end: Option<EpochEnd>,
    }

    /// Consecutive batches of one epoch, with the certificate of the last one.
    pub struct BatchRun {
        pub epoch: Epoch,
        pub matcher_set_digest: Digest,
        pub batch_count: u32,
        pub certificate: AggregateCertificate,
    }

    /// Consecutive receipts of one batch that share an outcome other than `Settled`.
    #[derive(Copy)]
    pub struct ReceiptFailureRange {
        pub batch_index: u32,
        pub first_receipt_index: u32,
        pub receipt_count: u32,
        pub outcome: ReceiptOutcome,
    }

    #[derive(Copy)]
    pub struct OrderLogContent {
        /// The block's leading payloads are the settlement blocks after the parent's
        /// `settlement_height`, up to this one.
        pub settlement_height: BlockHeight,
        /// The epoch's log ends with the first block that sets this. Its descendants in the epoch
        /// are empty, and serve only to finalize it.
        pub ends_epoch: bool,
    }
}

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BlockContent {
    Settlement(SettlementContent),
    OrderLog(OrderLogContent),
}

const SETTLEMENT_TAG: u8 = 0;
const ORDER_LOG_TAG: u8 = 1;
/// A `SettlementContent` that its `EpochEnd` follows.
const EPOCH_END_TAG: u8 = 2;

impl BorshSerialize for BlockContent {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Settlement(content) => match content.epoch_end {
                None => (SETTLEMENT_TAG, content).serialize(writer),
                Some(end) => (EPOCH_END_TAG, content, end).serialize(writer),
            },
            Self::OrderLog(content) => (ORDER_LOG_TAG, content).serialize(writer),
        }
    }
}

impl BorshDeserialize for BlockContent {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            SETTLEMENT_TAG => SettlementContent::deserialize_reader(reader).map(Self::Settlement),
            ORDER_LOG_TAG => OrderLogContent::deserialize_reader(reader).map(Self::OrderLog),
            EPOCH_END_TAG => {
                let (content, end) = BorshDeserialize::deserialize_reader(reader)?;
                Ok(Self::Settlement(SettlementContent { epoch_end: Some(end), ..content }))
            }
            tag => Err(io::Error::other(format!("BlockContent has no variant {tag}"))),
        }
    }
}

impl BlockHeader {
    /// Returns the implicit settlement block at height 0.
    pub fn from_genesis(genesis: &GenesisHeader) -> Self {
        let content = BlockContent::Settlement(SettlementContent {
            batch_runs: Vec::new(),
            receipt_failures: Vec::new(),
            ledger_clock: LedgerTime(0),
            state_digest: genesis.state_root,
            matcher_epoch: Epoch(0),
            matcher_sets_digest: hash_matcher_sets([&genesis.matchers]),
            book_generation: BookGeneration(0),
            epoch_end: None,
        });
        let parent_digest = Digest(genesis.compute_chain_id().0);
        let mut header = Self::create_anchor(
            Epoch(0),
            BlockHeight(0),
            parent_digest,
            genesis.timestamp,
            content,
        );
        header.checkpoints.published =
            Some(Checkpoint { height: BlockHeight(0), root: genesis.state_root });
        header
    }

    /// Returns the implicit block that starts the order log of `epoch` with empty books, on the
    /// ledger state after the settlement block `settlement`.
    pub fn create_order_log_anchor(settlement: &Self, epoch: Epoch) -> Self {
        let content = OrderLogContent { settlement_height: settlement.height, ends_epoch: false };
        let generation = settlement.as_settlement().map(|content| content.book_generation);
        Self::create_anchor(
            epoch,
            generation.unwrap_or_default().get_anchor_height(),
            settlement.compute_digest(),
            settlement.timestamp,
            BlockContent::OrderLog(content),
        )
    }

    fn create_anchor(
        epoch: Epoch,
        height: BlockHeight,
        parent_digest: Digest,
        timestamp: Timestamp,
        content: BlockContent,
    ) -> Self {
        Self {
            epoch,
            view: View(0),
            height,
            parent_view: View(0),
            parent_digest,
            proposer: MemberIndex(0),
            timestamp,
            consensus_data: Vec::new(),
            checkpoints: CheckpointState {
                published: None,
                started_height: height,
                started_at: timestamp,
            },
            payload_digests: Vec::new(),
            transactions_digest: hash_transactions(&[]),
            content,
        }
    }

    pub fn compute_digest(&self) -> Digest {
        hash_value(HashDomain::BlockHeader, self)
    }

    pub fn get_tier(&self) -> Tier {
        match self.content {
            BlockContent::Settlement(_) => Tier::Settlement,
            BlockContent::OrderLog(_) => Tier::OrderLog,
        }
    }

    pub fn as_settlement(&self) -> Option<&SettlementContent> {
        match &self.content {
            BlockContent::Settlement(content) => Some(content),
            BlockContent::OrderLog(_) => None,
        }
    }

    pub fn as_order_log(&self) -> Option<&OrderLogContent> {
        match &self.content {
            BlockContent::OrderLog(content) => Some(content),
            BlockContent::Settlement(_) => None,
        }
    }

    pub fn get_epoch_end(&self) -> Option<EpochEnd> {
        self.as_settlement()?.epoch_end
    }

    /// Returns whether the block is the last of its committee's epoch, or an empty descendant of it.
    pub fn ends_epoch(&self) -> bool {
        match &self.content {
            BlockContent::Settlement(content) => content.epoch_end.is_some(),
            BlockContent::OrderLog(content) => content.ends_epoch,
        }
    }
}

impl SettlementContent {
    pub fn get_receipt_outcome(&self, batch_index: u32, receipt_index: u32) -> ReceiptOutcome {
        let end = self.receipt_failures.partition_point(|range| {
            (range.batch_index, range.first_receipt_index) <= (batch_index, receipt_index)
        });
        (self.receipt_failures[..end].last())
            .filter(|range| range.batch_index == batch_index)
            .filter(|range| receipt_index - range.first_receipt_index < range.receipt_count)
            .map_or(ReceiptOutcome::Settled, |range| range.outcome)
    }
}

/// A header with the transactions that it commits to. Decoding checks the commitment and the
/// count limits, so equal digests mean equal blocks. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block(Arc<BlockParts>);

#[derive(Debug, PartialEq, Eq)]
struct BlockParts {
    header: BlockHeader,
    digest: Digest,
    transactions: Vec<ExecutedTransaction>,
}

impl Block {
    /// Overwrites `header.transactions_digest` with that of `transactions`.
    pub fn new(mut header: BlockHeader, mut transactions: Vec<ExecutedTransaction>) -> Self {
        // Nodes and clients retain many blocks, and a decoded list has up to twice its length as capacity.
        transactions.shrink_to_fit();
        header.transactions_digest = hash_transactions(&transactions);
        Self(Arc::new(BlockParts { digest: header.compute_digest(), header, transactions }))
    }

    /// Checks the count limits, and that `header` commits to `transactions`.
    pub fn from_parts(
        header: BlockHeader,
        transactions: Vec<ExecutedTransaction>,
    ) -> io::Result<Self> {
        if header.payload_digests.len() > MAX_PAYLOADS_PER_BLOCK
            || header.consensus_data.len() > MAX_CONSENSUS_DATA_BYTES
            || transactions.len() > MAX_TRANSACTIONS_PER_BLOCK
        {
            let message = "block exceeds its limit on payloads, consensus_data or transactions";
            return Err(io::Error::other(message));
        }
        let transactions_digest = header.transactions_digest;
        let block = Self::new(header, transactions);
        if block.get_header().transactions_digest != transactions_digest {
            return Err(io::Error::other("transactions differ from transactions_digest"));
        }
        Ok(block)
    }

    /// Wraps a header whose transactions are unavailable, as in a snapshot. The result has the
    /// header's digest, and must not be sent to a peer.
    pub fn from_header(header: BlockHeader) -> Self {
        Self(Arc::new(BlockParts {
            digest: header.compute_digest(),
            header,
            transactions: Vec::new(),
        }))
    }

    pub fn get_header(&self) -> &BlockHeader {
        &self.0.header
    }

    pub fn get_digest(&self) -> Digest {
        self.0.digest
    }

    pub fn get_transactions(&self) -> &[ExecutedTransaction] {
        &self.0.transactions
    }

    pub fn get_reference(&self) -> BlockReference {
        let header = &self.0.header;
        BlockReference { view: header.view, height: header.height, digest: self.0.digest }
    }
}

impl BorshSerialize for Block {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.0.header, &self.0.transactions).serialize(writer)
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (header, transactions) =
            <(BlockHeader, Vec<ExecutedTransaction>)>::deserialize_reader(reader)?;
        Self::from_parts(header, transactions)
    }
}
