//! Agreement, finality and timestamps of both chains.

use std::collections::BTreeMap;

use bexley_types::{
    Block, BlockHeader, BlockHeight, Digest, FinalizedBlock, LogPayload, OrderLogBlock, Payload,
    SnapshotId, Tier, Timestamp, VoteCertificate, decode_value, merkle::MerkleTree,
};
use bytes::Bytes;

use super::Committees;
use crate::{
    cluster::NodeId,
    report::{CheckResult, create_violation, require},
};

/// Returns whether `signer_count` is at least `n - f`. It does not use the product's formula.
pub(super) fn is_quorum(signer_count: usize, member_count: usize) -> bool {
    signer_count + (member_count - 1) / 3 >= member_count
}

pub(super) struct StoredBlock<'a> {
    pub node: NodeId,
    pub tier: Tier,
    pub height: BlockHeight,
    pub bytes: &'a Bytes,
    /// The true time.
    pub wall_time: Timestamp,
}

struct FinalBlock {
    block: Block,
    /// The encodings that passed the checks. They differ in their proofs.
    encodings: Vec<Bytes>,
    /// That of the first encoding. An anchor has none.
    certificate: Option<VoteCertificate>,
}

pub(crate) struct ChainChecker {
    blocks: BTreeMap<(Tier, BlockHeight), FinalBlock>,
    snapshot_roots: BTreeMap<SnapshotId, Digest>,
    /// The last height that each running process stored.
    stored_heights: BTreeMap<(NodeId, Tier), BlockHeight>,
    clock_tolerance_us: u64,
    /// The furthest that an honest clock has been ahead of the true time.
    max_clock_lead_us: u64,
}

impl ChainChecker {
    pub fn new(genesis: BlockHeader, clock_tolerance_us: u64) -> Self {
        let (blocks, snapshot_roots, stored_heights) = Default::default();
        let mut checker = Self {
            blocks,
            snapshot_roots,
            stored_heights,
            clock_tolerance_us,
            max_clock_lead_us: 0,
        };
        checker.add_anchor(genesis);
        checker
    }

    pub fn add_anchor(&mut self, anchor: BlockHeader) {
        let key = (anchor.get_tier(), anchor.height);
        let block = Block::from_header(anchor);
        self.blocks.insert(key, FinalBlock { block, encodings: Vec::new(), certificate: None });
    }

    pub fn record_honest_clock(&mut self, skew_us: i64) {
        self.max_clock_lead_us = self.max_clock_lead_us.max(skew_us.max(0) as u64);
    }

    pub fn record_start(&mut self, node: NodeId) {
        for tier in [Tier::Settlement, Tier::OrderLog] {
            self.stored_heights.remove(&(node, tier));
        }
    }

    pub fn find_block(&self, tier: Tier, height: BlockHeight) -> Option<&Block> {
        self.blocks.get(&(tier, height)).map(|known| &known.block)
    }

    pub fn find_certificate(&self, tier: Tier, height: BlockHeight) -> Option<&VoteCertificate> {
        self.blocks.get(&(tier, height))?.certificate.as_ref()
    }

    pub fn has_block(&self, tier: Tier, height: BlockHeight) -> bool {
        self.blocks.contains_key(&(tier, height))
    }

    /// Yields the headers of the final blocks, without the anchors.
    pub fn iter_headers(&self, tier: Tier) -> impl DoubleEndedIterator<Item = &BlockHeader> {
        let blocks = self.blocks.range((tier, BlockHeight(0))..=(tier, BlockHeight(u64::MAX)));
        blocks.map(|(_, known)| known.block.get_header()).filter(|header| header.view.0 > 0)
    }

    /// Sums the last final view of each epoch of both chains.
    pub fn count_views(&self) -> u64 {
        let headers = self.blocks.values().map(|known| known.block.get_header());
        headers.map(|header| header.view.0 - header.parent_view.0).sum()
    }

    /// Returns whether a final order log block up to `max_height` has the timestamp `log_time`.
    pub fn has_log_time(&self, log_time: Timestamp, max_height: BlockHeight) -> bool {
        let keys = (Tier::OrderLog, BlockHeight(0))..=(Tier::OrderLog, max_height);
        self.blocks
            .range(keys)
            .rev()
            .any(|(_, known)| known.block.get_header().timestamp == log_time)
    }

    pub fn get_tip(&self, tier: Tier) -> &BlockHeader {
        let last = self.blocks.range(..=(tier, BlockHeight(u64::MAX))).next_back();
        last.expect("each chain has an anchor").1.block.get_header()
    }

    pub fn find_equal_bytes(
        &self,
        tier: Tier,
        height: BlockHeight,
        bytes: &Bytes,
    ) -> Option<Bytes> {
        self.blocks.get(&(tier, height))?.encodings.iter().find(|known| *known == bytes).cloned()
    }

    pub fn check_progress(&mut self, node: NodeId, tier: Tier, height: BlockHeight) -> CheckResult {
        let previous = self.stored_heights.insert((node, tier), height);
        require!(
            previous < Some(height),
            Finality,
            "node {node} stores {tier:?} block {height} after {previous:?}"
        );
        Ok(())
    }

    /// Checks that `digest` is the final block at `height`.
    pub fn check_claim(
        &self,
        node: NodeId,
        tier: Tier,
        height: BlockHeight,
        digest: Digest,
    ) -> CheckResult {
        let expected = self.find_block(tier, height).map(Block::get_digest);
        require!(
            expected == Some(digest),
            Agreement,
            "node {node} has {digest:?} as {tier:?} block {height}, but the final one is {expected:?}"
        );
        Ok(())
    }

    /// Returns the block if no node stored it before.
    pub(super) fn check_block<P: Payload>(
        &mut self,
        committees: &Committees,
        stored: StoredBlock<'_>,
    ) -> CheckResult<Option<FinalizedBlock<P>>> {
        let StoredBlock { node, tier, height, bytes, wall_time } = stored;
        let finalized: FinalizedBlock<P> = decode_value(bytes)
            .map_err(|error| create_violation!(Finality, "node {node} stores a {error}"))?;
        let header = finalized.block.get_header();
        let signer_count = finalized.proof.certificate.signature.get_signers().count_signers();
        let has_valid_proof = committees.get(&(tier, header.epoch)).is_some_and(|committee| {
            is_quorum(signer_count, committee.get_members().len())
                && committee.verify_finality(header, &finalized.proof).is_ok()
        });
        require!(
            has_valid_proof && header.height == height,
            Finality,
            "node {node} stores {tier:?} block {height} with an invalid proof of {signer_count} signers"
        );
        let is_new = !self.has_block(tier, height);
        if is_new {
            self.check_new_header(header, wall_time)?;
        }
        let create_entry = || FinalBlock {
            block: finalized.block.clone(),
            encodings: Vec::new(),
            certificate: Some(finalized.proof.certificate.clone()),
        };
        self.blocks
            .entry((tier, height))
            .or_insert_with(create_entry)
            .encodings
            .push(bytes.clone());
        self.check_claim(node, tier, height, finalized.block.get_digest())?;
        Ok(is_new.then_some(finalized))
    }

    fn check_new_header(&self, header: &BlockHeader, wall_time: Timestamp) -> CheckResult {
        let (tier, BlockHeader { height, timestamp, .. }) = (header.get_tier(), header);
        let parent = self.find_block(tier, BlockHeight(height.0 - 1));
        let parent = parent.filter(|parent| parent.get_digest() == header.parent_digest);
        let parent = parent.map(Block::get_header).ok_or_else(|| {
            create_violation!(Finality, "{tier:?} block {height} does not extend the final chain")
        })?;
        // The empty descendants of an epoch's last block have valid proofs too.
        require!(
            (header.epoch != parent.epoch) == parent.ends_epoch(),
            Finality,
            "{tier:?} block {height} of epoch {} cannot follow its parent",
            header.epoch
        );
        let max_timestamp = wall_time.add_us(self.max_clock_lead_us + self.clock_tolerance_us);
        require!(
            (parent.timestamp..=max_timestamp).contains(timestamp),
            Timestamps,
            "{tier:?} block {height} has timestamp {timestamp}, outside {}..={max_timestamp}",
            parent.timestamp
        );
        let published = header.checkpoints.published.filter(|published| published.height.0 > 0);
        if let Some(published) = published {
            let root = self.snapshot_roots.get(&SnapshotId { tier, height: published.height });
            require!(
                root == Some(&published.root),
                Agreement,
                "{tier:?} block {height} publishes {published:?}, but the snapshot's root is {root:?}"
            );
        }
        Ok(())
    }

    pub fn check_embedded_blocks(&self, block: &OrderLogBlock) -> CheckResult {
        for payload in &block.payloads {
            if let LogPayload::Settlement(embedded) = payload {
                let height = embedded.block.get_header().height;
                require!(
                    self.find_block(Tier::Settlement, height) == Some(&embedded.block),
                    Agreement,
                    "the order log embeds a settlement block {height} that is not final"
                );
            }
        }
        Ok(())
    }

    pub fn check_snapshot(
        &mut self,
        node: NodeId,
        id: SnapshotId,
        manifest: Vec<Digest>,
    ) -> CheckResult {
        self.check_snapshot_root(node, id, MerkleTree::new(manifest).get_root())
    }

    /// Every node computes the same root, whether or not it stores the snapshot.
    pub fn check_snapshot_root(
        &mut self,
        node: NodeId,
        id: SnapshotId,
        root: Digest,
    ) -> CheckResult {
        let expected = *self.snapshot_roots.entry(id).or_insert(root);
        require!(
            root == expected,
            Agreement,
            "node {node} computes {id:?} with root {root}, but another node's is {expected}"
        );
        Ok(())
    }
}
