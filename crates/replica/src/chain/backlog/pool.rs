//! The blocks that are not committed yet, and the most recent ones that are.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use bexley_types::{Block, BlockHeader, BlockHeight, Digest, FinalizedBlock, NodeKey, Payload};

use crate::chain::{Branch, CompleteBlock};

/// The limit on proposals that are not in the vote log, and not known to be notarized or final.
const MAX_EVICTABLE_BLOCK_COUNT: usize = 32;
/// Committed blocks stay in memory, up to these limits, for peers that lack one payload.
const MAX_RECENT_BLOCK_COUNT: usize = 64;
const MAX_RECENT_BYTES: usize = 8 << 20;
/// This many stay whatever their size, because two order log blocks can exceed that limit.
const MIN_RECENT_BLOCK_COUNT: usize = 3;

pub(in crate::chain) struct PooledBlock<P> {
    pub block: Block,
    /// One slot per payload digest.
    payloads: Vec<Option<P>>,
    /// A node that claimed to hold the block.
    pub holder: Option<NodeKey>,
    /// Present if the block is in the vote log. `discard_payload` spares it, because the vote logs
    /// may hold a final block's only copies, and a payload can fail its check until a node catches up.
    logged_payloads: Option<Vec<P>>,
    pub is_final: bool,
    /// Whether a vote or a proposal of this node has needed it as an ancestor.
    is_ancestor: bool,
}

impl<P: Payload> PooledBlock<P> {
    pub fn get_complete_block(&self) -> Option<CompleteBlock<P>> {
        let payloads = self.payloads.iter().cloned().collect::<Option<_>>()?;
        Some(CompleteBlock { block: self.block.clone(), payloads })
    }

    pub fn is_logged(&self) -> bool {
        self.logged_payloads.is_some()
    }

    pub fn get_logged_block(&self) -> Option<CompleteBlock<P>> {
        Some(CompleteBlock { block: self.block.clone(), payloads: self.logged_payloads.clone()? })
    }

    pub fn list_missing_payloads(&self) -> Vec<Digest> {
        let slots = self.block.get_header().payload_digests.iter().zip(&self.payloads);
        slots.filter(|(_, slot)| slot.is_none()).map(|(digest, _)| *digest).collect()
    }

    pub fn fill_payloads(&mut self, mut find_payload: impl FnMut(&Digest) -> Option<P>) {
        for (digest, slot) in self.block.get_header().payload_digests.iter().zip(&mut self.payloads)
        {
            if slot.is_none() {
                *slot = find_payload(digest);
            }
        }
    }
}

pub(in crate::chain) enum BranchError {
    /// This block, or one of its payloads, must be fetched.
    Incomplete(Digest),
    /// The branch does not descend from the committed block.
    Stale,
}

pub(in crate::chain) struct BlockPool<P> {
    blocks: BTreeMap<Digest, PooledBlock<P>>,
    /// The payload digest and the block digest of each slot in `blocks`. A node that is behind holds
    /// hundreds of blocks, so no operation on a payload visits them all.
    slots: BTreeSet<(Digest, Digest)>,
    recent: VecDeque<(Arc<FinalizedBlock<P>>, usize)>,
    /// The height of the highest finalization that this node holds. A lagging node obtains the blocks
    /// up to it in commit order, and so need not keep them. It must hold all later ancestors to vote.
    pub proven_height: BlockHeight,
}

fn iter_slots(block: &Block) -> impl Iterator<Item = (Digest, Digest)> {
    block.get_header().payload_digests.iter().map(|payload| (*payload, block.get_digest()))
}

/// Yields the blocks that have a slot for `payload_digest`.
fn iter_block_digests(
    slots: &BTreeSet<(Digest, Digest)>,
    payload_digest: Digest,
) -> impl Iterator<Item = &Digest> {
    let later_slots = slots.range((payload_digest, Digest::ZERO)..);
    later_slots.map_while(move |(payload, block)| (*payload == payload_digest).then_some(block))
}

impl<P: Payload> BlockPool<P> {
    pub fn new() -> Self {
        Self {
            blocks: BTreeMap::new(),
            slots: BTreeSet::new(),
            recent: VecDeque::new(),
            proven_height: BlockHeight(0),
        }
    }

    pub fn get_block(&self, digest: &Digest) -> Option<&PooledBlock<P>> {
        self.blocks.get(digest)
    }

    pub fn get_block_mut(&mut self, digest: &Digest) -> Option<&mut PooledBlock<P>> {
        self.blocks.get_mut(digest)
    }

    pub fn find_final_block_mut(&mut self, height: BlockHeight) -> Option<&mut PooledBlock<P>> {
        self.blocks.values_mut().find(|it| it.is_final && it.block.get_header().height == height)
    }

    /// Keeps the final block `digest` and its ancestors from eviction.
    pub fn mark_final(&mut self, mut digest: Digest) {
        while let Some(pooled) = self.blocks.get_mut(&digest).filter(|pooled| !pooled.is_final) {
            pooled.is_final = true;
            digest = pooled.block.get_header().parent_digest;
        }
    }

    /// Adds `block` unless it is present, and fills its slots from `payloads`.
    pub fn insert_block(&mut self, block: Block, payloads: &[P]) -> &mut PooledBlock<P> {
        self.evict_oldest_proposal();
        self.slots.extend(iter_slots(&block));
        let pooled = self.blocks.entry(block.get_digest()).or_insert_with(|| PooledBlock {
            payloads: vec![None; block.get_header().payload_digests.len()],
            block,
            holder: None,
            logged_payloads: None,
            is_final: false,
            is_ancestor: false,
        });
        let payloads: BTreeMap<_, _> =
            payloads.iter().map(|payload| (payload.get_digest(), payload)).collect();
        pooled.fill_payloads(|digest| payloads.get(digest).copied().cloned());
        pooled
    }

    /// Adds a block that is in the vote log with all its `payloads`, which keeps it from eviction.
    pub fn insert_logged_block(&mut self, block: Block, payloads: &[P]) {
        self.insert_block(block, payloads).logged_payloads = Some(payloads.to_vec());
    }

    pub fn iter_logged_blocks(&self) -> impl Iterator<Item = &PooledBlock<P>> {
        self.blocks.values().filter(|pooled| pooled.logged_payloads.is_some())
    }

    fn evict_oldest_proposal(&mut self) {
        let evictable = self.blocks.values().filter(|pooled| {
            let is_required =
                pooled.is_ancestor && pooled.block.get_header().height > self.proven_height;
            !(pooled.is_logged() || pooled.is_final || is_required)
        });
        if evictable.clone().count() >= MAX_EVICTABLE_BLOCK_COUNT {
            let oldest = evictable
                .map(|pooled| &pooled.block)
                .min_by_key(|block| (block.get_header().epoch, block.get_header().view));
            let digest = oldest.map(Block::get_digest);
            if let Some(evicted) = digest.and_then(|digest| self.blocks.remove(&digest)) {
                iter_slots(&evicted.block).for_each(|slot| _ = self.slots.remove(&slot));
            }
        }
    }

    pub fn offer_payload(&mut self, payload: &P) {
        let offered_digest = payload.get_digest();
        for block_digest in iter_block_digests(&self.slots, offered_digest) {
            let pooled = self.blocks.get_mut(block_digest).expect("a slot's block is pooled");
            pooled.fill_payloads(|digest| (*digest == offered_digest).then(|| payload.clone()));
        }
    }

    /// Empties every slot that holds a copy of the payload `digest`.
    pub fn discard_payload(&mut self, digest: &Digest) {
        for slot in self.blocks.values_mut().flat_map(|pooled| &mut pooled.payloads) {
            slot.take_if(|payload| payload.get_digest() == *digest);
        }
    }

    pub fn find_block(&self, digest: &Digest) -> Option<&Block> {
        let mut recent_blocks = self.recent.iter().map(|(finalized, _)| &finalized.block);
        (self.blocks.get(digest).map(|pooled| &pooled.block))
            .or_else(|| recent_blocks.rfind(|block| block.get_digest() == *digest))
    }

    pub fn iter_payloads(&self) -> impl Iterator<Item = &P> {
        let pooled = self.blocks.values().flat_map(|pooled| pooled.payloads.iter().flatten());
        let recent = self.recent.iter().rev().flat_map(|(finalized, _)| &finalized.payloads);
        pooled.chain(recent)
    }

    pub fn find_payload(&self, digest: &Digest) -> Option<P> {
        let blocks = iter_block_digests(&self.slots, *digest).map(|block| &self.blocks[block]);
        let pooled = blocks.flat_map(|pooled| pooled.payloads.iter().flatten());
        let recent = self.recent.iter().rev().flat_map(|(finalized, _)| &finalized.payloads);
        pooled.chain(recent).find(|payload| payload.get_digest() == *digest).cloned()
    }

    /// Returns the blocks after `committed`, up to `parent_digest`, which consensus has accepted as a parent.
    pub fn collect_branch(
        &mut self,
        committed: &Block,
        parent_digest: Digest,
    ) -> Result<Branch<P>, BranchError> {
        let mut ancestors = Vec::new();
        let mut digest = parent_digest;
        while digest != committed.get_digest() {
            let Some(pooled) = self.blocks.get_mut(&digest) else {
                let is_committed = self.find_block(&digest).is_some();
                return Err(if is_committed {
                    BranchError::Stale
                } else {
                    BranchError::Incomplete(digest)
                });
            };
            if pooled.block.get_header().height <= committed.get_header().height {
                return Err(BranchError::Stale);
            }
            pooled.is_ancestor = true;
            ancestors.push(pooled.get_complete_block().ok_or(BranchError::Incomplete(digest))?);
            digest = pooled.block.get_header().parent_digest;
        }
        ancestors.reverse();
        let parent = ancestors.last().map_or(committed, |ancestor| &ancestor.block).clone();
        Ok(Branch { ancestors, parent })
    }

    /// Drops the blocks that cannot descend from `committed`.
    pub fn discard_stale_blocks(&mut self, committed: &BlockHeader) {
        self.blocks.retain(|_, pooled| {
            let header = pooled.block.get_header();
            let is_kept = header.height > committed.height
                && (header.epoch, header.view) > (committed.epoch, committed.view);
            if !is_kept {
                iter_slots(&pooled.block).for_each(|slot| _ = self.slots.remove(&slot));
            }
            is_kept
        });
    }

    pub fn retain_recent_block(&mut self, finalized: Arc<FinalizedBlock<P>>) {
        let byte_count = finalized.payloads.iter().map(Payload::count_bytes).sum::<usize>()
            + size_of_val(finalized.block.get_transactions());
        self.recent.push_back((finalized, byte_count));
        while self.recent.len() > MAX_RECENT_BLOCK_COUNT
            || (self.recent.len() > MIN_RECENT_BLOCK_COUNT
                && self.recent.iter().map(|(_, bytes)| bytes).sum::<usize>() > MAX_RECENT_BYTES)
        {
            self.recent.pop_front();
        }
    }
}
