//! The [`Store`] of a data directory.

use std::{
    collections::BTreeMap,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use bexley_types::{
    BlockHeight, Digest, RulesVersion, ScratchFile, SnapshotId, SnapshotWriter, Store, Tier,
};
use parking_lot::Mutex;

use crate::{
    SnapshotFile,
    block_log::BlockLog,
    chain_id_file::ChainIdFile,
    error::{Result, exit_on_error},
    files::{create_directory, list_file_names, remove_path, sync_directory},
    scratch_file::DiskScratchFile,
    snapshot_writer::SnapshotFileWriter,
    spare_files::SpareFiles,
};

const SNAPSHOT_DIRECTORY: &str = "snapshots";
pub(crate) const TIERS: [Tier; 2] = [Tier::Settlement, Tier::OrderLog];

pub(crate) fn get_tier_name(tier: Tier) -> &'static str {
    match tier {
        Tier::Settlement => "settlement",
        Tier::OrderLog => "order_log",
    }
}

/// A snapshot's file, which opens at the first read.
type LazySnapshot = Arc<Mutex<Option<Arc<SnapshotFile>>>>;
type SnapshotMap = Arc<Mutex<BTreeMap<SnapshotId, LazySnapshot>>>;

pub(crate) struct DiskStore {
    /// In the order of `TIERS`.
    block_logs: [Arc<BlockLog>; 2],
    snapshot_directory: PathBuf,
    genesis_snapshot_path: PathBuf,
    snapshots: SnapshotMap,
    /// The snapshots that failed to load. Their files remain.
    unlisted_snapshots: Mutex<Vec<SnapshotId>>,
    /// In the order of `TIERS`, whose snapshots differ in size.
    spare_files: [SpareFiles; 2],
    chain_id_file: Mutex<ChainIdFile>,
}

fn parse_snapshot_name(name: &str) -> Option<SnapshotId> {
    let (tier_name, height) = name.strip_suffix(".snapshot")?.split_once('-')?;
    let tier = TIERS.into_iter().find(|tier| get_tier_name(*tier) == tier_name)?;
    Some(SnapshotId { tier, height: height.parse().ok()? })
}

/// Returns the height and the path of each snapshot of `tier`. It takes no lock and writes nothing.
pub fn list_snapshot_files(
    data_directory: &Path,
    tier: Tier,
) -> Result<Vec<(BlockHeight, PathBuf)>> {
    let directory = data_directory.join(SNAPSHOT_DIRECTORY);
    let files = list_file_names(&directory)?.into_iter().filter_map(|name| {
        let id = parse_snapshot_name(&name).filter(|id| id.tier == tier)?;
        Some((id.height, directory.join(name)))
    });
    Ok(files.collect())
}

impl DiskStore {
    pub fn open(
        data_directory: &Path,
        genesis_snapshot_path: &Path,
        chain_id_file: ChainIdFile,
    ) -> Result<Self> {
        let snapshot_directory = data_directory.join(SNAPSHOT_DIRECTORY);
        create_directory(&snapshot_directory)?;
        let mut snapshots = BTreeMap::from([(SnapshotId::GENESIS, LazySnapshot::default())]);
        for name in list_file_names(&snapshot_directory)? {
            if name.ends_with(".tmp") {
                remove_path(&snapshot_directory.join(&name))?;
            }
            snapshots.extend(parse_snapshot_name(&name).map(|id| (id, LazySnapshot::default())));
        }
        // A process that was killed may have renamed a snapshot without syncing the directory.
        sync_directory(&snapshot_directory)?;
        let [settlement, order_log] = TIERS.map(|tier| BlockLog::recover_log(data_directory, tier));
        Ok(Self {
            block_logs: [Arc::new(settlement?), Arc::new(order_log?)],
            snapshot_directory,
            genesis_snapshot_path: genesis_snapshot_path.to_owned(),
            snapshots: Arc::new(Mutex::new(snapshots)),
            unlisted_snapshots: Mutex::default(),
            spare_files: Default::default(),
            chain_id_file: Mutex::new(chain_id_file),
        })
    }

    pub fn get_block_log(&self, tier: Tier) -> &Arc<BlockLog> {
        &self.block_logs[tier as usize]
    }

    fn get_snapshot_path(&self, id: SnapshotId) -> PathBuf {
        if id == SnapshotId::GENESIS {
            return self.genesis_snapshot_path.clone();
        }
        let name = format!("{}-{:020}.snapshot", get_tier_name(id.tier), id.height.0);
        self.snapshot_directory.join(name)
    }

    fn open_snapshot(&self, id: SnapshotId) -> Option<Arc<SnapshotFile>> {
        let lazy_snapshot = self.snapshots.lock().get(&id)?.clone();
        let mut snapshot = lazy_snapshot.lock();
        if snapshot.is_none() {
            let result = SnapshotFile::open(&self.get_snapshot_path(id));
            *snapshot = log_read_error(result).map(Arc::new);
        }
        snapshot.clone()
    }
}

fn log_read_error<T>(result: Result<T>) -> Option<T> {
    result.inspect_err(|error| tracing::warn!(%error, "cannot read a snapshot")).ok()
}

impl Store for DiskStore {
    fn read_block(&self, tier: Tier, height: BlockHeight) -> Option<Vec<u8>> {
        self.get_block_log(tier).read_block(height)
    }

    fn list_block_ranges(&self, tier: Tier) -> Vec<Range<BlockHeight>> {
        self.get_block_log(tier).list_ranges()
    }

    fn get_durable_end(&self, tier: Tier) -> BlockHeight {
        self.get_block_log(tier).get_durable_end()
    }

    fn insert_blocks(&self, tier: Tier, first_height: BlockHeight, encoded_blocks: &[Vec<u8>]) {
        exit_on_error(self.get_block_log(tier).insert_blocks(first_height, encoded_blocks));
    }

    fn has_unlisted_blocks(&self, tier: Tier) -> bool {
        self.get_block_log(tier).has_unlisted_blocks()
    }

    fn relist_blocks(&self, tier: Tier) -> bool {
        let log = self.get_block_log(tier);
        log.retry_lost_blocks() | exit_on_error(log.retry_unread_segments())
    }

    fn create_scratch_file(&self) -> Option<Box<dyn ScratchFile>> {
        let file = DiskScratchFile::create(&self.snapshot_directory)
            .inspect_err(|error| tracing::warn!(%error, "cannot create a scratch file"));
        Some(Box::new(file.ok()?))
    }

    fn record_rules_version(&self, version: RulesVersion) {
        exit_on_error(self.chain_id_file.lock().record_rules_version(version));
    }

    fn list_snapshots(&self, tier: Tier) -> Vec<BlockHeight> {
        let snapshots = self.snapshots.lock();
        let ids = snapshots.keys().filter(|id| id.tier == tier && **id != SnapshotId::GENESIS);
        ids.map(|id| id.height).collect()
    }

    fn read_snapshot_manifest(&self, id: SnapshotId) -> Option<Vec<Digest>> {
        Some(self.open_snapshot(id)?.get_manifest().to_vec())
    }

    fn read_snapshot_chunk(&self, id: SnapshotId, chunk_index: u32) -> Option<Vec<u8>> {
        let snapshot = self.open_snapshot(id)?;
        snapshot.get_manifest().get(chunk_index as usize)?;
        log_read_error(snapshot.read_chunk(chunk_index))
    }

    fn write_snapshot(
        &self,
        id: SnapshotId,
        chunks: &mut dyn Iterator<Item = Vec<u8>>,
    ) -> Vec<Digest> {
        let mut writer = self.create_snapshot_writer(id);
        chunks.for_each(|chunk| writer.append_chunk(chunk));
        writer.finish_snapshot(self)
    }

    fn create_snapshot_writer(&self, id: SnapshotId) -> Box<dyn SnapshotWriter> {
        assert_ne!(id, SnapshotId::GENESIS, "the genesis snapshot is read-only");
        self.unlisted_snapshots.lock().retain(|unlisted| *unlisted != id);
        let spare_path = exit_on_error(self.spare_files[id.tier as usize].take_file());
        let mut file =
            exit_on_error(SnapshotFileWriter::create(&self.get_snapshot_path(id), spare_path));
        if self.chain_id_file.lock().allows_compression() {
            file.enable_compression();
        }
        Box::new(DiskSnapshotWriter { id, file, snapshots: self.snapshots.clone() })
    }

    fn unlist_snapshot(&self, id: SnapshotId) {
        let _removed = self.snapshots.lock().remove(&id);
        self.unlisted_snapshots.lock().push(id);
    }

    fn relist_snapshots(&self, tier: Tier) -> Vec<BlockHeight> {
        let (mut unlisted, mut snapshots) = (self.unlisted_snapshots.lock(), self.snapshots.lock());
        let ids = unlisted.extract_if(.., |id| id.tier == tier);
        ids.inspect(|id| _ = snapshots.entry(*id).or_default()).map(|id| id.height).collect()
    }

    fn delete_snapshot(&self, id: SnapshotId) {
        if id != SnapshotId::GENESIS {
            let _removed = self.snapshots.lock().remove(&id);
            let is_older = |it: &mut SnapshotId| it.tier == id.tier && it.height < id.height;
            let older: Vec<_> = self.unlisted_snapshots.lock().extract_if(.., is_older).collect();
            // A file that failed to load may have bad sectors, so it is not reused.
            for id in older {
                exit_on_error(remove_path(&self.get_snapshot_path(id)));
            }
            let spare_files = &self.spare_files[id.tier as usize];
            exit_on_error(spare_files.delete_file(&self.get_snapshot_path(id)));
        }
    }
}

struct DiskSnapshotWriter {
    id: SnapshotId,
    file: SnapshotFileWriter,
    snapshots: SnapshotMap,
}

impl SnapshotWriter for DiskSnapshotWriter {
    fn append_chunk(&mut self, chunk: Vec<u8>) {
        exit_on_error(self.file.append_chunk(&chunk));
    }

    fn finish_snapshot(self: Box<Self>, _: &dyn Store) -> Vec<Digest> {
        let manifest = exit_on_error(self.file.finish_file());
        // Closing a deleted file frees its blocks, which must happen outside the lock.
        let _replaced = self.snapshots.lock().insert(self.id, LazySnapshot::default());
        manifest
    }
}
