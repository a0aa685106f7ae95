//! A store in memory, in which every write is durable at once.

use std::{collections::BTreeMap, ops::Range, sync::Mutex};

use bexley_types::{BlockHeight, Digest, SnapshotId, Store, Tier, merkle::hash_leaf};

#[derive(Clone, Default)]
pub struct StoreContent {
    pub blocks: BTreeMap<(Tier, BlockHeight), Vec<u8>>,
    pub snapshots: BTreeMap<SnapshotId, Vec<Vec<u8>>>,
}

pub struct MemoryStore(pub Mutex<StoreContent>);

impl MemoryStore {
    pub fn remove_blocks(&self, tier: Tier, heights: Range<BlockHeight>) {
        self.0.lock().unwrap().blocks.retain(|key, _| key.0 != tier || !heights.contains(&key.1));
    }
}

impl Store for MemoryStore {
    fn read_block(&self, tier: Tier, height: BlockHeight) -> Option<Vec<u8>> {
        self.0.lock().unwrap().blocks.get(&(tier, height)).cloned()
    }

    fn list_block_ranges(&self, tier: Tier) -> Vec<Range<BlockHeight>> {
        let content = self.0.lock().unwrap();
        let heights: Vec<_> =
            content.blocks.keys().filter(|key| key.0 == tier).map(|key| key.1).collect();
        let runs = heights.chunk_by(|left, right| left.next() == *right);
        runs.map(|run| run[0]..run[run.len() - 1].next()).collect()
    }

    fn get_durable_end(&self, tier: Tier) -> BlockHeight {
        self.list_block_ranges(tier).pop().unwrap_or_default().end
    }

    fn insert_blocks(&self, tier: Tier, first_height: BlockHeight, encoded_blocks: &[Vec<u8>]) {
        let keys = (first_height.0..).map(|height| (tier, BlockHeight(height)));
        self.0.lock().unwrap().blocks.extend(keys.zip(encoded_blocks.iter().cloned()));
    }

    fn list_snapshots(&self, tier: Tier) -> Vec<BlockHeight> {
        let content = self.0.lock().unwrap();
        let ids = content.snapshots.keys().filter(|id| **id != SnapshotId::GENESIS);
        ids.filter(|id| id.tier == tier).map(|id| id.height).collect()
    }

    fn read_snapshot_manifest(&self, id: SnapshotId) -> Option<Vec<Digest>> {
        Some(self.0.lock().unwrap().snapshots.get(&id)?.iter().map(|c| hash_leaf(c)).collect())
    }

    fn read_snapshot_chunk(&self, id: SnapshotId, chunk_index: u32) -> Option<Vec<u8>> {
        self.0.lock().unwrap().snapshots.get(&id)?.get(chunk_index as usize).cloned()
    }

    fn write_snapshot(
        &self,
        id: SnapshotId,
        chunks: &mut dyn Iterator<Item = Vec<u8>>,
    ) -> Vec<Digest> {
        self.0.lock().unwrap().snapshots.insert(id, chunks.collect());
        self.read_snapshot_manifest(id).unwrap()
    }

    fn delete_snapshot(&self, id: SnapshotId) {
        self.0.lock().unwrap().snapshots.remove(&id);
    }
}
