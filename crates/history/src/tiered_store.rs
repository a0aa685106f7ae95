//! A [`Store`] that also reads the blocks that have moved.

use std::{ops::Range, sync::Arc};

use bexley_types::{
    BlockHeight, Digest, RulesVersion, ScratchFile, SnapshotId, SnapshotWriter, Store, Tier,
};
use rangemap::RangeSet;

use crate::History;

/// A block enters `history` before it leaves `local`, so each method consults `local` first.
pub struct TieredStore {
    pub local: Arc<dyn Store>,
    pub history: Arc<History>,
    /// The chains that the node archives. It ignores the moved blocks of another.
    pub tiers: Vec<Tier>,
}

impl TieredStore {
    fn list_moved_ranges(&self, tier: Tier) -> Vec<Range<BlockHeight>> {
        if self.tiers.contains(&tier) { self.history.list_block_ranges(tier) } else { Vec::new() }
    }
}

impl Store for TieredStore {
    fn read_block(&self, tier: Tier, height: BlockHeight) -> Option<Vec<u8>> {
        self.local.read_block(tier, height).or_else(|| {
            self.tiers.contains(&tier).then(|| self.history.read_block(tier, height).ok())??
        })
    }

    fn list_block_ranges(&self, tier: Tier) -> Vec<Range<BlockHeight>> {
        let mut heights: RangeSet<_> = self.local.list_block_ranges(tier).into_iter().collect();
        heights.extend(self.list_moved_ranges(tier));
        heights.into_iter().collect()
    }

    fn get_durable_end(&self, tier: Tier) -> BlockHeight {
        self.local.get_durable_end(tier)
    }

    fn get_moved_end(&self, tier: Tier) -> BlockHeight {
        self.list_moved_ranges(tier).last().map_or(BlockHeight(0), |range| range.end)
    }

    fn insert_blocks(&self, tier: Tier, first_height: BlockHeight, encoded_blocks: &[Vec<u8>]) {
        self.local.insert_blocks(tier, first_height, encoded_blocks);
    }

    fn has_unlisted_blocks(&self, tier: Tier) -> bool {
        self.local.has_unlisted_blocks(tier)
    }

    fn relist_blocks(&self, tier: Tier) -> bool {
        self.local.relist_blocks(tier)
    }

    fn create_scratch_file(&self) -> Option<Box<dyn ScratchFile>> {
        self.local.create_scratch_file()
    }

    fn record_rules_version(&self, version: RulesVersion) {
        self.local.record_rules_version(version);
    }

    fn list_snapshots(&self, tier: Tier) -> Vec<BlockHeight> {
        self.local.list_snapshots(tier)
    }

    fn read_snapshot_manifest(&self, id: SnapshotId) -> Option<Vec<Digest>> {
        self.local.read_snapshot_manifest(id)
    }

    fn read_snapshot_chunk(&self, id: SnapshotId, chunk_index: u32) -> Option<Vec<u8>> {
        self.local.read_snapshot_chunk(id, chunk_index)
    }

    fn write_snapshot(
        &self,
        id: SnapshotId,
        chunks: &mut dyn Iterator<Item = Vec<u8>>,
    ) -> Vec<Digest> {
        self.local.write_snapshot(id, chunks)
    }

    fn create_snapshot_writer(&self, id: SnapshotId) -> Box<dyn SnapshotWriter> {
        self.local.create_snapshot_writer(id)
    }

    fn unlist_snapshot(&self, id: SnapshotId) {
        self.local.unlist_snapshot(id);
    }

    fn relist_snapshots(&self, tier: Tier) -> Vec<BlockHeight> {
        self.local.relist_snapshots(tier)
    }

    fn delete_snapshot(&self, id: SnapshotId) {
        self.local.delete_snapshot(id);
    }
}
