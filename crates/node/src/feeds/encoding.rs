//! Subscription items. Each encoding and each Merkle tree is computed at most once, by the first
//! subscriber that needs it.

use std::{
    collections::HashMap,
    ops::Range,
    sync::{Arc, OnceLock},
};

use bexley_types::{
    BatchExtract, BlockExtract, BlockTransactions, CertifiedBatch, CertifiedExtract, MarketId,
    ProvenReceipt, Receipt, ReceiptBatch, SettlementBlock, Tier, client_protocol::Response,
    decode_value, encode_value, merkle::MerkleTree,
};
use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::Mutex;

/// The part of a block that a subscriber gets.
#[derive(Clone, Copy)]
pub(super) enum BlockPart {
    Whole,
    /// These two are only of a settlement block.
    WithoutBatches,
    Market(MarketId),
}

impl BlockPart {
    /// Returns the encoded `Response`. `WithoutBatches` neither decodes nor hashes the batches.
    pub fn encode_stored_block(self, tier: Tier, mut stored_block: &[u8]) -> Option<Bytes> {
        match self {
            Self::WithoutBatches => {
                BlockTransactions::deserialize(&mut stored_block).ok().map(encode_transactions)
            }
            part => Some(SharedBlock::decode(tier, stored_block)?.encode_response(part)),
        }
    }
}

fn encode_transactions(block: BlockTransactions) -> Bytes {
    encode_value(&Response::BlockTransactions(block.into())).into()
}

pub(super) enum SharedBlock {
    Settlement {
        block: Arc<SettlementBlock>,
        encoded: OnceLock<Bytes>,
        encoded_without_batches: OnceLock<Bytes>,
        extracts: ExtractCache,
    },
    OrderLog {
        encoded: Bytes,
    },
}

impl SharedBlock {
    pub fn from_settlement(block: Arc<SettlementBlock>) -> Self {
        let (encoded, encoded_without_batches, extracts) = Default::default();
        Self::Settlement { block, encoded, encoded_without_batches, extracts }
    }

    pub fn decode(tier: Tier, stored_block: &[u8]) -> Option<Self> {
        Some(match tier {
            Tier::Settlement => Self::from_settlement(decode_value(stored_block).ok()?),
            Tier::OrderLog => {
                let response = Response::OrderLogBlock(decode_value(stored_block).ok()?);
                Self::OrderLog { encoded: encode_value(&response).into() }
            }
        })
    }

    /// Returns the encoded `Response`.
    pub fn encode_response(&self, part: BlockPart) -> Bytes {
        match (self, part) {
            (Self::OrderLog { encoded }, _) => encoded.clone(),
            (Self::Settlement { block, encoded, .. }, BlockPart::Whole) => {
                encoded.get_or_init(|| encode_value(&Response::Block(block.clone())).into()).clone()
            }
            (
                Self::Settlement { block, encoded_without_batches, .. },
                BlockPart::WithoutBatches,
            ) => encoded_without_batches
                .get_or_init(|| encode_transactions((&**block).into()))
                .clone(),
            (Self::Settlement { block, extracts, .. }, BlockPart::Market(market)) => extracts
                .encode_extract(&block.payloads, market, |batches| {
                    let (header, proof) = (block.block.get_header().clone(), block.proof.clone());
                    Response::BlockExtract(Arc::new(BlockExtract { header, proof, batches }))
                }),
        }
    }
}

pub(super) struct SharedBatch {
    pub certified: CertifiedBatch,
    extracts: ExtractCache,
}

impl SharedBatch {
    pub fn new(certified: CertifiedBatch) -> Self {
        Self { certified, extracts: ExtractCache::default() }
    }

    /// Returns the encoded `Response`, or `None` if the batch has no receipt of `market`.
    pub fn encode_response(&self, market: MarketId) -> Option<Bytes> {
        let batches = std::slice::from_ref(&self.certified.batch);
        self.extracts.contains_market(batches, market).then(|| {
            self.extracts.encode_extract(batches, market, |mut batches| {
                let certificate = self.certified.certificate.clone();
                let extract = CertifiedExtract { batch: batches.remove(0), certificate };
                Response::CertifiedExtract(Arc::new(extract))
            })
        })
    }
}

/// The extracts of one list of batches, which every call must pass unchanged.
#[derive(Default)]
pub(super) struct ExtractCache {
    indexes: OnceLock<Vec<BatchIndex>>,
    /// The markets without a receipt share the key `None`, so clients cannot grow the table.
    responses: Mutex<HashMap<Option<MarketId>, Bytes>>,
}

impl ExtractCache {
    fn get_indexes(&self, batches: &[ReceiptBatch]) -> &[BatchIndex] {
        self.indexes.get_or_init(|| batches.iter().map(BatchIndex::new).collect())
    }

    fn contains_market(&self, batches: &[ReceiptBatch], market: MarketId) -> bool {
        self.get_indexes(batches).iter().any(|index| !index.find_market(market).is_empty())
    }

    fn encode_extract(
        &self,
        batches: &[ReceiptBatch],
        market: MarketId,
        create_response: impl FnOnce(Vec<BatchExtract>) -> Response,
    ) -> Bytes {
        let key = self.contains_market(batches, market).then_some(market);
        let encode_response = || {
            let extracts = (self.get_indexes(batches).iter().zip(batches))
                .map(|(index, batch)| index.create_extract(batch, market));
            encode_value(&create_response(extracts.collect())).into()
        };
        self.responses.lock().entry(key).or_insert_with(encode_response).clone()
    }
}

struct BatchIndex {
    /// The market, leaf index and bytes of each receipt, by market and then leaf index.
    receipts: Vec<(MarketId, u32, Vec<u8>)>,
    tree: OnceLock<MerkleTree>,
}

impl BatchIndex {
    fn new(batch: &ReceiptBatch) -> Self {
        let mut receipts: Vec<_> = (batch.get_body().iter().zip(0..))
            .filter_map(|(bytes, index)| {
                Some((Receipt::decode_id(bytes)?.0, index, bytes.to_vec()))
            })
            .collect();
        receipts.sort_by_key(|(market, ..)| *market);
        Self { receipts, tree: OnceLock::new() }
    }

    fn find_market(&self, market: MarketId) -> Range<usize> {
        let start = self.receipts.partition_point(|receipt| receipt.0 < market);
        start..self.receipts.partition_point(|receipt| receipt.0 <= market)
    }

    fn create_extract(&self, batch: &ReceiptBatch, market: MarketId) -> BatchExtract {
        let prove_receipt = |(_, leaf_index, receipt): &(MarketId, u32, Vec<u8>)| {
            let tree = self.tree.get_or_init(|| batch.get_body().build_tree());
            ProvenReceipt { receipt: receipt.clone(), path: tree.create_path(*leaf_index) }
        };
        let receipts = self.receipts[self.find_market(market)].iter().map(prove_receipt).collect();
        BatchExtract { header: *batch.get_header(), receipts }
    }
}
