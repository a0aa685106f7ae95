//! Verifies blocks below the committed height, which are stored without being executed.
//!
//! Invariants:
//! - An inserted block has a valid finality proof, and is the parent of the block above it.
//! - Its height is in its epoch, and at a sealed height it is the block that the seal names.
//! - That child may be absent if a settled batch of its epoch names the block. Otherwise it may be absent only in a
//!   closed generation, for a sealed block or in an epoch without a seal, whose last height no chain records.

use std::{collections::BTreeMap, ops::Range};

use bexley_types::{
    BlockHeader, BlockHeight, BookGeneration, Digest, Epoch, FinalizedBlock, Payload, Store, Tier,
    decode_value,
};

use super::epoch_bounds::EpochBounds;
use crate::chain::{
    CommitteeLookup, PayloadCheck, backlog::has_bounded_overhead, server::MAX_HISTORY_BLOCK_COUNT,
};

pub(super) struct AncestorVerifier<P> {
    pub check_payload: PayloadCheck<P>,
    /// See `Application::list_trust_anchors`.
    pub list_trust_anchors: fn(&P) -> Vec<(Epoch, Digest)>,
    pub tier: Tier,
    pub find_committee: CommitteeLookup,
    pub epochs: EpochBounds,
    pub committed: (BlockHeight, Digest),
}

impl<P: Payload> AncestorVerifier<P> {
    /// `encoded_blocks` descend from the last of `heights`. Stores the valid ones from the first that
    /// is trusted, and returns their heights.
    pub fn insert_blocks(
        &self,
        store: &dyn Store,
        mut heights: Range<BlockHeight>,
        mut encoded_blocks: Vec<Vec<u8>>,
    ) -> Range<BlockHeight> {
        let max_count = (heights.end.0 - heights.start.0).min(MAX_HISTORY_BLOCK_COUNT as u64);
        encoded_blocks.truncate(max_count as usize);
        let trusted =
            (self.find_last_digest(store, heights.end, &encoded_blocks).map(|it| (0, it)))
                .or_else(|| self.find_trust_anchor(store, heights.end, &encoded_blocks));
        let Some((first_index, digest)) = trusted else { return heights.end..heights.end };
        encoded_blocks.drain(..first_index);
        heights.end.0 -= first_index as u64;
        let mut expected_digest = Some(digest);
        let descending = (heights.start.0..heights.end.0).rev();
        let is_valid = |(bytes, height): &(&Vec<u8>, u64)| {
            let header = self.verify_block(bytes, BlockHeight(*height));
            let header = header.filter(|header| Some(header.compute_digest()) == expected_digest);
            expected_digest = header.map(|header| header.parent_digest);
            expected_digest.is_some()
        };
        let valid_count = encoded_blocks.iter().zip(descending).take_while(is_valid).count();
        encoded_blocks.truncate(valid_count);
        encoded_blocks.reverse();
        let first_height = BlockHeight(heights.end.0 - valid_count as u64);
        store.insert_blocks(self.tier, first_height, &encoded_blocks);
        first_height..heights.end
    }

    /// Returns the digest that the block before `end_height` must have.
    fn find_last_digest(
        &self,
        store: &dyn Store,
        end_height: BlockHeight,
        encoded_blocks: &[Vec<u8>],
    ) -> Option<Digest> {
        let (committed_height, committed_digest) = self.committed;
        if end_height == committed_height.next() {
            return Some(committed_digest);
        }
        let read_header = |height| decode_header::<P>(&store.read_block(self.tier, height)?);
        if let Some(child) = read_header(end_height) {
            return Some(child.parent_digest);
        }
        let generation = BookGeneration::from_log_height(end_height);
        let last = decode_header::<P>(encoded_blocks.first()?)
            .filter(|_| generation < BookGeneration::from_log_height(committed_height))
            .filter(|last| self.epochs.is_trusted_alone(last) == Some(true))?;
        // The empty descendants of an epoch's last block have proofs, but are not in the log.
        let is_sealed = self.epochs.is_sealed(last.epoch);
        let is_in_log = is_sealed || !last.ends_epoch() || last.parent_view.0 == 0 || {
            let parent = encoded_blocks.get(1).and_then(|bytes| decode_header::<P>(bytes));
            let parent = parent.or_else(|| read_header(BlockHeight(last.height.0.checked_sub(1)?)));
            parent.is_some_and(|it| it.compute_digest() == last.parent_digest && !it.ends_epoch())
        };
        is_in_log.then(|| last.compute_digest())
    }

    /// Returns the index and the digest of the first of `encoded_blocks` that a settled batch names.
    /// The log embeds a batch's settlement block shortly after the block that closed the batch.
    fn find_trust_anchor(
        &self,
        store: &dyn Store,
        end_height: BlockHeight,
        encoded_blocks: &[Vec<u8>],
    ) -> Option<(usize, Digest)> {
        let decode_block = |bytes: &[u8]| decode_value::<FinalizedBlock<P>>(bytes).ok();
        let received: Vec<_> = encoded_blocks.iter().map_while(|it| decode_block(it)).collect();
        let keys = received.iter().map(|it| (it.block.get_header().epoch, it.block.get_digest()));
        let indexes: BTreeMap<_, usize> = keys.zip(0..).collect();
        let stored = (end_height.0..).take(MAX_HISTORY_BLOCK_COUNT);
        let stored =
            stored.filter_map(|it| decode_block(&store.read_block(self.tier, BlockHeight(it))?));
        let candidates = stored.chain(received).flat_map(|it| it.payloads).filter_map(|payload| {
            let anchors = (self.list_trust_anchors)(&payload).into_iter();
            Some((anchors.filter_map(|it| Some((*indexes.get(&it)?, it.1))).min()?, payload))
        });
        // An honest peer sends no invalid proof, so one check decides.
        let (anchor, payload) = candidates.min_by_key(|(anchor, _)| *anchor)?;
        (self.check_payload)(&payload).then_some(anchor)
    }

    fn verify_block(&self, bytes: &[u8], height: BlockHeight) -> Option<BlockHeader> {
        let FinalizedBlock::<P> { block, proof, payloads } = decode_value(bytes).ok()?;
        let header = block.get_header();
        let committee = (self.find_committee)(header.epoch)?;
        let is_valid = header.height == height
            && self.epochs.is_within_epoch(header)
            && committee.verify_finality(header, &proof).is_ok()
            && payloads.iter().all(|it| has_bounded_overhead(it) && (self.check_payload)(it));
        is_valid.then(|| header.clone())
    }
}

pub(super) fn decode_header<P: Payload>(bytes: &[u8]) -> Option<BlockHeader> {
    Some(decode_value::<FinalizedBlock<P>>(bytes).ok()?.block.get_header().clone())
}
