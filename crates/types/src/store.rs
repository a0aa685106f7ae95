//! The interface between a replica and its disk.

use std::ops::Range;

use crate::{BlockHeight, Digest, RulesVersion, Tier};

/// Snapshot chunks never exceed this.
pub const MAX_SNAPSHOT_CHUNK_BYTES: usize = 5 << 20;

/// A `ScratchFile` grows by multiples of this.
pub const SCRATCH_BLOCK_BYTES: usize = 1 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SnapshotId {
    pub tier: Tier,
    pub height: BlockHeight,
}

impl SnapshotId {
    /// The genesis ledger, which every store holds and never deletes.
    pub const GENESIS: Self = Self { tier: Tier::Settlement, height: BlockHeight(0) };
}

/// Finalized blocks and snapshots. A read returns `None` for data that is absent, damaged or
/// unreadable for now, so `None` is no reason to delete anything. A failed write or sync stops the
/// process, so no method returns an error.
pub trait Store: Send + Sync {
    /// Returns an encoded `FinalizedBlock`. It may block on the disk. If the result is `None` and
    /// `height` is still listed afterwards, the block is unavailable, and a later read may succeed.
    fn read_block(&self, tier: Tier, height: BlockHeight) -> Option<Vec<u8>>;

    /// Returns the stored heights as ascending, disjoint, non-adjacent ranges. It does not block.
    fn list_block_ranges(&self, tier: Tier) -> Vec<Range<BlockHeight>>;

    /// Every stored block below the returned height survives a power loss. It does not block.
    fn get_durable_end(&self, tier: Tier) -> BlockHeight;

    /// The blocks below the returned height may be in a history store, which checks them itself.
    /// A read of one also returns `None` while that store is down or slow. It does not block.
    fn get_moved_end(&self, _: Tier) -> BlockHeight {
        BlockHeight(0)
    }

    /// Durably stores consecutive blocks below the end of the log, in place of absent or damaged
    /// ones. It discards no other block. It blocks.
    fn insert_blocks(&self, tier: Tier, first_height: BlockHeight, encoded_blocks: &[Vec<u8>]);

    /// Returns whether a failed read has left stored blocks unlisted. It does not block.
    fn has_unlisted_blocks(&self, _: Tier) -> bool {
        false
    }

    /// Reads those blocks again, and lists the intact ones, which may advance `get_durable_end`.
    /// Returns whether it listed any. It blocks.
    fn relist_blocks(&self, _: Tier) -> bool {
        false
    }

    /// Makes a binary that lacks the rules `version` refuse this store. It blocks only if `version` is new.
    fn record_rules_version(&self, _version: RulesVersion) {}

    /// Returns the heights of the complete snapshots, ascending, without the genesis ledger.
    fn list_snapshots(&self, tier: Tier) -> Vec<BlockHeight>;

    /// Returns `merkle::hash_leaf` of each chunk.
    fn read_snapshot_manifest(&self, id: SnapshotId) -> Option<Vec<Digest>>;

    fn read_snapshot_chunk(&self, id: SnapshotId, chunk_index: u32) -> Option<Vec<u8>>;

    /// Writes `chunks` durably and atomically, replacing any snapshot `id`, and returns the
    /// manifest. It blocks.
    fn write_snapshot(
        &self,
        id: SnapshotId,
        chunks: &mut dyn Iterator<Item = Vec<u8>>,
    ) -> Vec<Digest>;

    /// Starts a `write_snapshot` whose chunks arrive over time. It may block. The default collects
    /// them in memory.
    fn create_snapshot_writer(&self, id: SnapshotId) -> Box<dyn SnapshotWriter> {
        Box::new(CollectingWriter { id, chunks: Vec::new() })
    }

    /// Removes a snapshot that failed to load from the list. A store whose reads can fail keeps its
    /// data for `relist_snapshots` and the next start, until a later snapshot is deleted.
    fn unlist_snapshot(&self, id: SnapshotId) {
        self.delete_snapshot(id);
    }

    /// Lists the unlisted snapshots of `tier` again, and returns their heights. It does not block.
    fn relist_snapshots(&self, _: Tier) -> Vec<BlockHeight> {
        Vec::new()
    }

    /// It may block.
    fn delete_snapshot(&self, id: SnapshotId);

    /// Returns `None` if the store cannot create one. It blocks.
    fn create_scratch_file(&self) -> Option<Box<dyn ScratchFile>> {
        None
    }
}

/// Holds data outside the process's memory, until it is dropped. Its methods block.
pub trait ScratchFile: Send + Sync {
    /// Returns `false`, and changes nothing, if `offset` is not the file's length or the write fails.
    fn append_bytes(&self, offset: usize, bytes: &[u8]) -> bool;

    /// `range` has been appended. A read that fails or finds other bytes stops the process.
    fn read_bytes(&self, range: Range<usize>) -> Vec<u8>;
}

/// An unfinished snapshot, which is discarded if it is dropped. Its methods block.
pub trait SnapshotWriter: Send {
    fn append_chunk(&mut self, chunk: Vec<u8>);

    /// Completes the snapshot in `store`, which created this writer, and returns the manifest.
    fn finish_snapshot(self: Box<Self>, store: &dyn Store) -> Vec<Digest>;
}

struct CollectingWriter {
    id: SnapshotId,
    chunks: Vec<Vec<u8>>,
}

impl SnapshotWriter for CollectingWriter {
    fn append_chunk(&mut self, chunk: Vec<u8>) {
        self.chunks.push(chunk);
    }

    fn finish_snapshot(self: Box<Self>, store: &dyn Store) -> Vec<Digest> {
        store.write_snapshot(self.id, &mut self.chunks.into_iter())
    }
}
