//! An in-memory data directory with the weakest durability that the storage contract allows: a
//! write survives a crash for certain only once a sync that was requested after it completes.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
};

use bexley_types::{BlockHeight, Digest, Epoch, SnapshotId, Store, Tier, merkle::hash_leaf};
use bytes::Bytes;

use crate::{checkers::RecordSummary, random::Random};

#[derive(Clone)]
pub(crate) struct StoredRecord {
    write_index: u64,
    bytes: Bytes,
    summary: RecordSummary,
    /// Whether the exception for an old disk covers this vote. `None` before the last rollback.
    pub is_exempt: Option<bool>,
}

#[derive(Clone)]
struct StoredBlock {
    write_index: u64,
    /// `None` for damage that no read has found yet.
    bytes: Option<Bytes>,
}

#[derive(Clone)]
struct Snapshot {
    manifest: Vec<Digest>,
    /// `None` for a damaged chunk.
    chunks: Vec<Option<Bytes>>,
}

/// Reads of intact data fail at random until `until_us`, except those of the genesis ledger.
#[derive(Clone)]
pub(crate) struct ReadErrors {
    pub percent: u64,
    /// As after `EIO`, a block is no longer listed once its read has failed.
    pub unlists_blocks: bool,
    pub until_us: u64,
    /// Indexed by tier, because a starting matcher reads the snapshots of each tier on its own thread.
    pub generators: [Random; 2],
}

#[derive(Clone, Default)]
pub(crate) struct DiskContents {
    /// The epochs whose key has used only this vote log.
    pub complete_epochs: BTreeSet<Epoch>,
    /// The snapshots written since the driver last took them, with their manifests.
    pub new_snapshots: Vec<(SnapshotId, Vec<Digest>)>,
    /// The same for the inserted blocks.
    pub new_insertions: Vec<(Tier, BlockHeight, Bytes)>,
    /// The tier's blocks below the height are in a history store, which is down until the time.
    pub history_outage: Option<(Tier, BlockHeight, u64)>,
    pub read_errors: Option<ReadErrors>,
    /// They are listed again at a start, or by `relist_blocks`.
    unlisted_blocks: BTreeSet<(Tier, BlockHeight)>,
    /// An open segment that a start could not read. Only `relist_blocks` adds it to `blocks`.
    unread_blocks: [BTreeMap<BlockHeight, StoredBlock>; 2],
    pub is_open_segment_unreadable: bool,
    /// They are listed again at a start, or by `relist_snapshots`.
    unlisted_snapshots: BTreeMap<SnapshotId, Snapshot>,
    /// The blocks that were durable when a read found their damage, and removed them. A start, or
    /// another append of the block, requires a new sync.
    pub damaged_durable_blocks: BTreeSet<(Tier, BlockHeight)>,
    /// Numbers the appends to all three logs.
    write_count: u64,
    /// The records and the blocks with a lower `write_index` are durable.
    synced_record_end: u64,
    synced_block_end: u64,
    records: VecDeque<StoredRecord>,
    /// Indexed by tier.
    blocks: [BTreeMap<BlockHeight, StoredBlock>; 2],
    snapshots: BTreeMap<SnapshotId, Snapshot>,
}

impl DiskContents {
    pub fn get_write_count(&self) -> u64 {
        self.write_count
    }

    pub fn end_read_faults(&mut self, now_us: u64) {
        self.history_outage.take_if(|(.., until_us)| *until_us <= now_us);
        self.read_errors.take_if(|errors| errors.until_us <= now_us);
    }

    /// Makes the blocks from `first_height` on an open segment that the next start cannot read.
    #[cfg(test)]
    pub fn hide_open_segment(&mut self, tier: Tier, first_height: BlockHeight) {
        self.unread_blocks[tier as usize] = self.blocks[tier as usize].split_off(&first_height);
    }

    #[cfg(test)]
    pub fn delete_finalizations(&mut self) {
        self.records.retain(|record| record.summary != RecordSummary::Finalization);
    }

    pub fn relist_unread_data(&mut self) {
        self.damaged_durable_blocks.clear();
        self.unlisted_blocks.clear();
        self.snapshots.append(&mut self.unlisted_snapshots);
    }

    fn draw_read_error(&mut self, tier: Tier) -> Option<&ReadErrors> {
        let errors = self.read_errors.as_mut()?;
        errors.generators[tier as usize].draw_bool(errors.percent).then_some(errors)
    }

    fn read_snapshot(&mut self, id: SnapshotId) -> Option<&Snapshot> {
        let is_readable = id == SnapshotId::GENESIS || self.draw_read_error(id.tier).is_none();
        self.snapshots.get(&id).filter(|_| is_readable)
    }

    pub fn list_durable_heights(&self, tier: Tier) -> Vec<BlockHeight> {
        let blocks = self.blocks[tier as usize].iter();
        let durable = blocks.filter(|(_, block)| block.write_index < self.synced_block_end);
        durable.map(|(height, _)| *height).collect()
    }

    /// Returns the write count after the append.
    pub fn append_record(
        &mut self,
        bytes: Bytes,
        summary: RecordSummary,
        is_exempt: Option<bool>,
    ) -> u64 {
        let write_index = self.write_count;
        self.records.push_back(StoredRecord { write_index, bytes, summary, is_exempt });
        self.write_count += 1;
        self.write_count
    }

    pub fn append_block(&mut self, tier: Tier, height: BlockHeight, bytes: Bytes) {
        let blocks = &mut self.blocks[tier as usize];
        while blocks.last_key_value().is_some_and(|(last, _)| *last >= height) {
            blocks.pop_last();
        }
        blocks.insert(height, StoredBlock { write_index: self.write_count, bytes: Some(bytes) });
        self.unlisted_blocks.remove(&(tier, height));
        self.damaged_durable_blocks.retain(|it| it.0 != tier || it.1 < height);
        self.write_count += 1;
    }

    pub fn sync_records(&mut self, write_count: u64) {
        self.synced_record_end = self.synced_record_end.max(write_count);
    }

    pub fn sync_blocks(&mut self, write_count: u64) {
        self.synced_block_end = self.synced_block_end.max(write_count);
    }

    pub fn delete_records(&mut self, write_count: u64) {
        while self.records.pop_front_if(|record| record.write_index < write_count).is_some() {}
    }

    /// Returns the number of deleted blocks.
    pub fn prune_blocks(&mut self, tier: Tier, heights: Range<BlockHeight>) -> usize {
        let is_listed = |height: &_, _: &mut _| !self.unlisted_blocks.contains(&(tier, *height));
        self.blocks[tier as usize].extract_if(heights, is_listed).count()
    }

    /// The block stays listed until a read finds the damage.
    pub fn damage_block(&mut self, tier: Tier, height: BlockHeight) {
        self.blocks[tier as usize].entry(height).and_modify(|block| block.bytes = None);
    }

    pub fn has_intact_block(&self, tier: Tier, height: BlockHeight) -> bool {
        self.blocks[tier as usize].get(&height).is_some_and(|block| block.bytes.is_some())
    }

    pub fn list_records(&self) -> Vec<Vec<u8>> {
        self.records.iter().map(|record| record.bytes.to_vec()).collect()
    }

    /// Returns the newest match, durable or not.
    pub fn find_record(&self, summary: RecordSummary) -> Option<&StoredRecord> {
        self.records.iter().rfind(|record| record.summary == summary)
    }

    pub fn restore_backup(&mut self, backup: &Self) {
        self.clone_from(backup);
        self.records.iter_mut().for_each(|record| record.is_exempt = None);
    }

    /// Yields the newest first.
    pub fn iter_durable_records(&self) -> impl Iterator<Item = &RecordSummary> {
        let records = self.records.iter().rev();
        records.filter(|record| record.write_index < self.synced_record_end).map(|r| &r.summary)
    }

    pub fn has_durable_block(&self, tier: Tier, height: BlockHeight) -> bool {
        let block = self.blocks[tier as usize].get(&height);
        block.is_some_and(|block| block.write_index < self.synced_block_end)
    }

    /// Considers only the blocks above `height`.
    pub fn find_last_durable_height(&self, tier: Tier, height: BlockHeight) -> Option<BlockHeight> {
        let mut blocks = self.blocks[tier as usize].range(height.next()..);
        blocks.rfind(|(_, block)| block.write_index < self.synced_block_end).map(|(it, _)| *it)
    }

    /// Returns whether a durable block or a snapshot is at or above `height`.
    pub fn has_durable_state(&self, tier: Tier, height: BlockHeight) -> bool {
        let mut blocks = self.blocks[tier as usize].range(height..);
        blocks.any(|(_, block)| block.write_index < self.synced_block_end)
            || self.snapshots.keys().any(|id| id.tier == tier && id.height >= height)
    }

    /// Keeps a random prefix of each log's unsynced writes. Returns how many writes are lost.
    pub fn drop_unsynced_writes(&mut self, random: &mut Random) -> u64 {
        let mut draw_end = |synced_end: u64| match random.draw_bool(50) {
            true => synced_end,
            false => random.draw_integer(synced_end..self.write_count + 1),
        };
        let mut lost_count = 0;
        let record_end = draw_end(self.synced_record_end);
        while self.records.pop_back_if(|record| record.write_index >= record_end).is_some() {
            lost_count += 1;
        }
        for blocks in &mut self.blocks {
            let (block_end, block_count) = (draw_end(self.synced_block_end), blocks.len());
            blocks.retain(|_, block| block.write_index < block_end);
            lost_count += (block_count - blocks.len()) as u64;
        }
        lost_count
    }

    /// Does what opening a directory with a damaged vote log does.
    pub fn discard_vote_log(&mut self) {
        self.records.clear();
        self.complete_epochs.clear();
    }

    pub fn erase_all(&mut self) {
        self.discard_vote_log();
        self.erase_blocks_and_snapshots();
    }

    pub fn erase_blocks_and_snapshots(&mut self) {
        self.blocks = Default::default();
        self.damaged_durable_blocks.clear();
        self.unlisted_snapshots.clear();
        self.snapshots.retain(|id, _| *id == SnapshotId::GENESIS);
    }

    /// Makes about one block of each log unreadable, and a chunk of some snapshots.
    pub fn damage_stored_data(&mut self, random: &mut Random) {
        for blocks in &mut self.blocks {
            let block_count = blocks.len();
            blocks.retain(|_, _| random.draw_index(block_count) > 0);
        }
        for (id, snapshot) in &mut self.snapshots {
            if *id != SnapshotId::GENESIS && random.draw_bool(50) {
                let chunk_index = random.draw_index(snapshot.chunks.len());
                snapshot.chunks[chunk_index] = None;
            }
        }
    }
}

pub(crate) struct Disk(Mutex<DiskContents>);

impl Disk {
    pub fn new_shared(genesis_chunks: &[Vec<u8>]) -> Arc<Self> {
        let disk = Self(Mutex::default());
        disk.write_snapshot(SnapshotId::GENESIS, &mut genesis_chunks.iter().cloned());
        Arc::new(disk)
    }

    pub fn lock_contents(&self) -> MutexGuard<'_, DiskContents> {
        self.0.lock().expect("no thread panics with the lock")
    }
}

impl Store for Disk {
    fn read_block(&self, tier: Tier, height: BlockHeight) -> Option<Vec<u8>> {
        let moved_end = self.get_moved_end(tier);
        let mut contents = self.lock_contents();
        if height < moved_end
            || !contents.blocks[tier as usize].contains_key(&height)
            || contents.unlisted_blocks.contains(&(tier, height))
        {
            return None;
        }
        if let Some(&ReadErrors { unlists_blocks, .. }) = contents.draw_read_error(tier) {
            contents.unlisted_blocks.extend(unlists_blocks.then_some((tier, height)));
            return None;
        }
        if contents.has_durable_block(tier, height) && !contents.has_intact_block(tier, height) {
            contents.damaged_durable_blocks.insert((tier, height));
        }
        let blocks = &mut contents.blocks[tier as usize];
        let bytes = blocks.get(&height)?.bytes.as_deref().map(<[u8]>::to_vec);
        bytes.or_else(|| blocks.remove(&height).and(None))
    }

    fn list_block_ranges(&self, tier: Tier) -> Vec<Range<BlockHeight>> {
        let mut ranges: Vec<Range<BlockHeight>> = Vec::new();
        let contents = self.lock_contents();
        let heights = contents.blocks[tier as usize].keys().copied();
        for height in heights.filter(|it| !contents.unlisted_blocks.contains(&(tier, *it))) {
            match ranges.last_mut().filter(|last| last.end == height) {
                Some(last) => last.end = height.next(),
                None => ranges.push(height..height.next()),
            }
        }
        ranges
    }

    fn get_durable_end(&self, tier: Tier) -> BlockHeight {
        let contents = self.lock_contents();
        let blocks = contents.blocks[tier as usize].iter();
        let last_durable =
            blocks.take_while(|(_, block)| block.write_index < contents.synced_block_end).last();
        last_durable.map_or(BlockHeight(0), |(height, _)| height.next())
    }

    fn get_moved_end(&self, tier: Tier) -> BlockHeight {
        let outage = self.lock_contents().history_outage.filter(|outage| outage.0 == tier);
        outage.map_or(BlockHeight(0), |(_, moved_end, _)| moved_end)
    }

    fn insert_blocks(&self, tier: Tier, first_height: BlockHeight, encoded_blocks: &[Vec<u8>]) {
        let mut contents = self.lock_contents();
        for (height, block) in (first_height.0..).map(BlockHeight).zip(encoded_blocks) {
            let bytes = Bytes::copy_from_slice(block);
            contents.new_insertions.push((tier, height, bytes.clone()));
            // An insertion is durable at once.
            let block = StoredBlock { write_index: 0, bytes: Some(bytes) };
            contents.blocks[tier as usize].insert(height, block);
            contents.unlisted_blocks.remove(&(tier, height));
        }
    }

    fn has_unlisted_blocks(&self, tier: Tier) -> bool {
        let contents = self.lock_contents();
        contents.unlisted_blocks.iter().any(|it| it.0 == tier)
            || !contents.unread_blocks[tier as usize].is_empty()
    }

    fn relist_blocks(&self, tier: Tier) -> bool {
        let contents = &mut *self.lock_contents();
        let mut unlisted = std::mem::take(&mut contents.unlisted_blocks);
        let unlisted_count = unlisted.len();
        unlisted.retain(|it| it.0 != tier || contents.draw_read_error(tier).is_some());
        let mut has_new_blocks = unlisted.len() < unlisted_count;
        contents.unlisted_blocks = unlisted;
        if !contents.unread_blocks[tier as usize].is_empty()
            && !contents.is_open_segment_unreadable
            && contents.draw_read_error(tier).is_none()
        {
            for (height, block) in std::mem::take(&mut contents.unread_blocks[tier as usize]) {
                contents.blocks[tier as usize].entry(height).or_insert(block);
            }
            has_new_blocks = true;
        }
        has_new_blocks
    }

    fn list_snapshots(&self, tier: Tier) -> Vec<BlockHeight> {
        let contents = self.lock_contents();
        let ids = contents.snapshots.keys();
        ids.filter(|id| id.tier == tier && **id != SnapshotId::GENESIS)
            .map(|id| id.height)
            .collect()
    }

    fn read_snapshot_manifest(&self, id: SnapshotId) -> Option<Vec<Digest>> {
        Some(self.lock_contents().read_snapshot(id)?.manifest.clone())
    }

    fn read_snapshot_chunk(&self, id: SnapshotId, chunk_index: u32) -> Option<Vec<u8>> {
        let mut contents = self.lock_contents();
        Some(contents.read_snapshot(id)?.chunks.get(chunk_index as usize)?.as_ref()?.to_vec())
    }

    fn write_snapshot(
        &self,
        id: SnapshotId,
        chunks: &mut dyn Iterator<Item = Vec<u8>>,
    ) -> Vec<Digest> {
        let (manifest, chunks): (Vec<_>, _) =
            chunks.map(|chunk| (hash_leaf(&chunk), Some(chunk.into()))).unzip();
        let mut contents = self.lock_contents();
        contents.new_snapshots.push((id, manifest.clone()));
        contents.unlisted_snapshots.remove(&id);
        contents.snapshots.insert(id, Snapshot { manifest: manifest.clone(), chunks });
        manifest
    }

    fn unlist_snapshot(&self, id: SnapshotId) {
        let mut contents = self.lock_contents();
        let entry = contents.snapshots.remove_entry(&id);
        contents.unlisted_snapshots.extend(entry);
    }

    fn relist_snapshots(&self, tier: Tier) -> Vec<BlockHeight> {
        let contents = &mut *self.lock_contents();
        let unlisted: Vec<_> =
            contents.unlisted_snapshots.extract_if(.., |id, _| id.tier == tier).collect();
        let heights = unlisted.iter().map(|(id, _)| id.height).collect();
        contents.snapshots.extend(unlisted);
        heights
    }

    fn delete_snapshot(&self, id: SnapshotId) {
        let mut contents = self.lock_contents();
        contents.snapshots.remove(&id);
        contents.unlisted_snapshots.retain(|it, _| it.tier != id.tier || it.height > id.height);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_block_counts_as_synced_only_until_its_next_append_or_a_start() {
        let (tier, height) = (Tier::Settlement, BlockHeight(1));
        for restarts in [false, true] {
            let disk = Disk::new_shared(&[]);
            let mut contents = disk.lock_contents();
            contents.append_block(tier, height, Bytes::new());
            contents.sync_blocks(1);
            contents.damage_block(tier, height);
            drop(contents);
            assert_eq!(disk.read_block(tier, height), None);
            let mut contents = disk.lock_contents();
            assert_eq!(contents.damaged_durable_blocks, [(tier, height)].into());
            match restarts {
                true => contents.relist_unread_data(),
                false => contents.append_block(tier, height, Bytes::new()),
            }
            assert_eq!(contents.damaged_durable_blocks, [].into());
        }
    }

    #[test]
    fn read_errors_of_one_tier_do_not_depend_on_reads_of_the_other() {
        let list_results = |other_read_count: usize| {
            let disk = Disk::new_shared(&[]);
            let [id, other_id] = [Tier::Settlement, Tier::OrderLog]
                .map(|tier| SnapshotId { tier, height: BlockHeight(1) });
            disk.write_snapshot(id, &mut std::iter::empty());
            let generators = [0, 1].map(Random::new);
            disk.lock_contents().read_errors =
                Some(ReadErrors { percent: 50, unlists_blocks: false, until_us: 1, generators });
            (0..other_read_count).for_each(|_| _ = disk.read_snapshot_manifest(other_id));
            Vec::from_iter((0..64).map(|_| disk.read_snapshot_manifest(id).is_some()))
        };
        assert_eq!(list_results(0), list_results(1));
    }
}
