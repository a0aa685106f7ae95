//! The mover and the reader on a local directory. `crates/cli/tests/history_store` uses a real S3 server.

mod s3;

use std::{
    collections::BTreeSet,
    ffi::OsStr,
    fs,
    mem::ManuallyDrop,
    ops::Range,
    os::unix::{ffi::OsStrExt, fs::symlink},
    path::PathBuf,
    process::Command,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use bexley_history::{History, HistorySettings, Mover, MoverOptions, MoverStatistics, TieredStore};
use bexley_storage::{DataDirectory, StorageWriter};
use bexley_types::{BlockHeight, ChainId, Ed25519PublicKey, SnapshotId, Store, Tier};
use tempfile::TempDir;

const TIER: Tier = Tier::Settlement;
const SEED: [u8; 32] = [7; 32];
const CHAIN_ID: ChainId = ChainId([1; 32]);
const NODE_KEY: Ed25519PublicKey = Ed25519PublicKey([2; 32]);
const OPTIONS: MoverOptions = MoverOptions {
    poll_interval: Duration::from_millis(10),
    scrub_interval: Duration::from_secs(3_600),
    stall_timeout: Duration::from_secs(3_600),
    snapshot_timeout: Duration::from_secs(3_600),
    damage_timeout: Duration::ZERO,
};

struct Archive {
    _mover: Mover,
    writer: StorageWriter,
    store: Arc<TieredStore>,
    statistics: Arc<MoverStatistics>,
}

struct Fixture(TempDir);

#[track_caller]
fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed().as_secs() < 120, "timeout waiting until {description}");
        thread::sleep(Duration::from_millis(5));
    }
}

/// Ten blocks take three frames.
fn create_block(height: u64) -> Vec<u8> {
    height.to_le_bytes().repeat(1 << 17)
}

fn list_ranges(store: &dyn Store) -> Vec<(u64, u64)> {
    store.list_block_ranges(TIER).iter().map(|range| (range.start.0, range.end.0)).collect()
}

impl Fixture {
    /// Blocks 1 to 10 and 11 to 12 are sealed segments, and block 11 has a snapshot.
    fn new() -> Self {
        let fixture = Self(TempDir::new().unwrap());
        for heights in [1..11, 11..13] {
            let directory = fixture.open_directory();
            if heights.start == 11 {
                let id = SnapshotId { tier: TIER, height: BlockHeight(11) };
                // The store then compresses the chunks.
                directory.get_store().record_rules_version(bexley_types::RulesVersion::V4);
                directory
                    .get_store()
                    .write_snapshot(id, &mut [vec![1; 999], vec![2; 999]].into_iter());
            }
            let writer = directory.start_writer(Box::new(|_| {}));
            heights.for_each(|it| writer.append_block(TIER, BlockHeight(it), create_block(it)));
        }
        fixture
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn open_directory(&self) -> DataDirectory {
        DataDirectory::open(&self.get_path("data"), &CHAIN_ID, &self.get_path("genesis")).unwrap().0
    }

    fn start_archive(&self, seed: [u8; 32]) -> Archive {
        self.start_scrubbing_archive(seed, Duration::from_millis(10))
    }

    fn start_scrubbing_archive(&self, seed: [u8; 32], scrub_interval: Duration) -> Archive {
        self.start_timed_archive(seed, scrub_interval, Duration::from_secs(3_600))
    }

    fn start_timed_archive(
        &self,
        seed: [u8; 32],
        scrub_interval: Duration,
        stall_timeout: Duration,
    ) -> Archive {
        self.start_archive_with_options(
            seed,
            MoverOptions { scrub_interval, stall_timeout, ..OPTIONS },
        )
    }

    fn start_archive_with_options(&self, seed: [u8; 32], options: MoverOptions) -> Archive {
        let settings =
            HistorySettings { directory: Some(self.get_path("data/../a store")), s3: None };
        self.start_archive_on(&settings, seed, options)
    }

    fn start_archive_on(
        &self,
        settings: &HistorySettings,
        seed: [u8; 32],
        options: MoverOptions,
    ) -> Archive {
        let directory = self.open_directory();
        let history =
            History::open(settings, &self.get_path("data"), (CHAIN_ID, NODE_KEY), Some(&seed));
        let (local, history) = (directory.get_store(), Arc::new(history.unwrap()));
        let store = Arc::new(TieredStore { local, history, tiers: vec![TIER] });
        let (writer, statistics) = (directory.start_writer(Box::new(|_| {})), Arc::default());
        let mover = Mover::start(
            store.clone(),
            writer.get_sealed_blocks(),
            options,
            Arc::clone(&statistics),
        );
        Archive { _mover: mover.unwrap(), writer, store, statistics }
    }

    fn move_first_segment(&self) -> Archive {
        let archive = self.start_archive(SEED);
        wait_until("the checkpoint is copied", || {
            archive.statistics.checkpoint_bytes.load(Relaxed) > 0
        });
        archive
    }

    fn move_second_segment(&self) {
        self.move_segment(11..13);
    }

    /// Replaces the snapshot at the start of `heights` by one at their end.
    fn move_segment(&self, heights: Range<u64>) {
        let store = self.open_directory().get_store();
        store.write_snapshot(
            SnapshotId { tier: TIER, height: BlockHeight(heights.end) },
            &mut [vec![1]].into_iter(),
        );
        store.delete_snapshot(SnapshotId { tier: TIER, height: BlockHeight(heights.start) });
        drop(store);
        let archive = self.start_archive(SEED);
        wait_until("every segment has moved", || list_ranges(&*archive.store.local).is_empty());
    }

    fn with_twenty_objects() -> Self {
        let fixture = Self::new();
        drop(fixture.move_first_segment());
        fixture.move_second_segment();
        for height in 13..31 {
            let writer = fixture.open_directory().start_writer(Box::new(|_| {}));
            writer.append_block(TIER, BlockHeight(height), create_block(height));
            drop(writer);
            fixture.move_segment(height..height + 1);
        }
        fixture
    }

    fn start_before_mount(&self) -> Archive {
        fs::rename(self.get_path("a store"), self.get_path("unmounted")).unwrap();
        let archive = self.start_scrubbing_archive(SEED, Duration::from_secs(3_600));
        let count_damaged = || archive.statistics.damaged_object_count.load(Relaxed);
        wait_until("every object counts", || count_damaged() == 20);
        fs::rename(self.get_path("unmounted"), self.get_path("a store")).unwrap();
        archive
    }

    fn open_for_command(&self, data_directory: &str) -> History {
        let settings = HistorySettings { directory: Some(self.get_path("a store")), s3: None };
        History::open(&settings, &self.get_path(data_directory), (CHAIN_ID, NODE_KEY), None)
            .unwrap()
    }

    fn list_objects(&self) -> Vec<PathBuf> {
        let directory = self.get_path(&format!("a store/{CHAIN_ID}/{NODE_KEY}/settlement"));
        fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    fn find_object(&self) -> PathBuf {
        self.list_objects().remove(0)
    }
}

impl Archive {
    #[track_caller]
    fn assert_blocks(&self, heights: Range<u64>) {
        assert_eq!(list_ranges(&*self.store), [(heights.start, heights.end)]);
        for height in heights {
            let block = self.store.read_block(TIER, BlockHeight(height));
            assert!(block == Some(create_block(height)), "block {height}");
        }
    }

    fn wait_for_ranges(&self, expected: &[(u64, u64)]) {
        wait_until("the archive lists those heights", || list_ranges(&*self.store) == expected);
    }
}

#[test]
fn moves_the_sealed_blocks_below_the_snapshot_and_copies_that_snapshot() {
    let fixture = Fixture::new();
    let archive = fixture.move_first_segment();
    archive.writer.append_block(TIER, BlockHeight(13), create_block(13));
    archive.assert_blocks(1..14);
    assert!(archive.statistics.stored_bytes.load(Relaxed) < 1 << 20);
    drop(archive);
    let archive = fixture.start_archive(SEED);
    assert_eq!(list_ranges(&*archive.store.local), [(11, 14)]);
    archive.assert_blocks(1..14);
    let (history, mut chunks) = (&archive.store.history, Vec::new());
    let checkpoints = history.list_checkpoints().unwrap();
    let push_chunk = |chunk| {
        chunks.push(chunk);
        Ok::<_, bexley_history::HistoryError>(())
    };
    history.read_checkpoint(&checkpoints[0], push_chunk).unwrap();
    assert_eq!((checkpoints[0].height.0, chunks), (11, vec![vec![1; 999], vec![2; 999]]));
}

#[test]
fn moves_a_full_settlement_segment_as_two_objects() {
    let fixture = Fixture::new();
    let writer = fixture.open_directory().start_writer(Box::new(|_| {}));
    (13..73).for_each(|it| writer.append_block(TIER, BlockHeight(it), create_block(it)));
    drop(writer);
    drop(fixture.move_first_segment());
    fixture.move_segment(11..73);
    // The first has blocks 1 to 10.
    assert_eq!(fixture.list_objects().len(), 3);
    fixture.start_archive(SEED).assert_blocks(1..73);
}

#[test]
fn deletes_nothing_until_the_object_and_the_catalog_are_written() {
    for obstacle in ["a store", "data/history.catalog"] {
        let fixture = Fixture::new();
        // No file can be created through this link.
        std::os::unix::fs::symlink("absent/absent", fixture.get_path(obstacle)).unwrap();
        let archive = fixture.start_archive(SEED);
        wait_until("it has failed twice", || archive.statistics.failure_count.load(Relaxed) > 1);
        assert_eq!(list_ranges(&*archive.store.local), [(1, 13)]);
        fs::remove_file(fixture.get_path(obstacle)).unwrap();
        wait_until("the segment has moved", || list_ranges(&*archive.store.local) == [(11, 13)]);
        archive.assert_blocks(1..13);
    }
}

#[test]
fn finds_a_damaged_object_and_accepts_its_return_or_its_replacement() {
    let fixture = Fixture::new();
    let archive = fixture.move_first_segment();
    let path = fixture.find_object();
    let original = fs::read(&path).unwrap();
    let flip_bit = |offset: usize| {
        let mut bytes = original.clone();
        bytes[offset] ^= 1;
        bytes
    };
    let last = original.len() - 1;
    // The last frame holds blocks 9 and 10.
    let (without_object, without_frame) = (&[(11, 13)][..], &[(1, 9), (11, 13)][..]);
    for (damaged, expected) in [
        (flip_bit(5), without_object),
        (flip_bit(last), without_frame),
        (original[..last].to_vec(), without_frame),
        (original[..200].to_vec(), without_object),
        (vec![], without_object),
    ] {
        fs::write(&path, damaged).unwrap();
        archive.wait_for_ranges(expected);
        fs::write(&path, &original).unwrap();
        archive.wait_for_ranges(&[(1, 13)]);
    }
    fs::remove_file(&path).unwrap();
    archive.wait_for_ranges(&[(11, 13)]);
    archive.store.insert_blocks(TIER, BlockHeight(1), &Vec::from_iter((1..11).map(create_block)));
    wait_until("the repair has moved", || list_ranges(&*archive.store.local) == [(11, 13)]);
    archive.assert_blocks(1..13);
}

#[test]
fn recovers_a_lost_or_damaged_catalog_from_names_with_its_own_tag() {
    let fixture = Fixture::new();
    drop(fixture.move_first_segment());
    let (object, catalog) = (fixture.find_object(), fixture.get_path("data/history.catalog"));
    let forged_name = object.to_str().unwrap().replace("00011-", "00099-");
    fs::copy(&object, forged_name).unwrap();
    let text = fs::read_to_string(&catalog).unwrap();
    for damaged in ["", &text[..50], &text.replace("00011-", "00099-")] {
        fs::write(&catalog, damaged).unwrap();
        let archive = fixture.start_archive(SEED);
        archive.wait_for_ranges(&[(1, 13)]);
        archive.assert_blocks(1..13);
    }
    assert_eq!(list_ranges(&*fixture.start_archive([8; 32]).store), [(11, 13)]);
}

#[test]
fn finds_the_objects_of_a_store_that_is_mounted_after_the_start() {
    let fixture = Fixture::new();
    drop(fixture.move_first_segment());
    fs::remove_file(fixture.get_path("data/history.catalog")).unwrap();
    fs::rename(fixture.get_path("a store"), fixture.get_path("unmounted")).unwrap();
    // A round ends by rewriting this file, without the name that it cannot parse.
    let scrub_path = fixture.get_path("data/history.scrub");
    fs::write(&scrub_path, "next_heights = [0, 0]\ndamaged_objects = ['marker']").unwrap();
    let archive = fixture.start_archive(SEED);
    wait_until("a round has ended", || {
        !fs::read_to_string(&scrub_path).unwrap().contains("marker")
    });
    fs::rename(fixture.get_path("unmounted"), fixture.get_path("a store")).unwrap();
    archive.wait_for_ranges(&[(1, 13)]);
}

#[test]
fn a_restart_continues_the_scrub_and_remembers_the_damage() {
    let fixture = Fixture::new();
    drop(fixture.move_first_segment());
    let first_object = fixture.find_object();
    fixture.move_second_segment();
    let scrub_path = fixture.get_path("data/history.scrub");
    fs::write(&scrub_path, "next_heights = [11, 0]\ndamaged_objects = []").unwrap();
    fs::write(&first_object, [0; 1_000]).unwrap();
    // Each process reads one object in turn: the second, the first, and the second again.
    for (next_height, expected) in [(13, (1, 13)), (11, (11, 13)), (13, (11, 13))] {
        let archive = fixture.start_scrubbing_archive(SEED, Duration::from_secs(86_400));
        wait_until("an object is read", || {
            fs::read_to_string(&scrub_path).unwrap().contains(&format!("[{next_height}, 0]"))
        });
        assert_eq!(list_ranges(&*archive.store), [expected]);
    }
}

#[test]
fn finds_every_empty_object_before_the_scrub_reaches_it() {
    let fixture = Fixture::new();
    drop(fixture.move_first_segment());
    fixture.move_second_segment();
    fixture.list_objects().iter().for_each(|path| fs::write(path, []).unwrap());
    fixture.start_scrubbing_archive(SEED, Duration::from_secs(86_400)).wait_for_ranges(&[]);
}

/// An empty object would otherwise take precedence over its replacement, in some listing orders.
#[test]
fn a_command_ignores_an_empty_object() {
    let fixture = Fixture::new();
    drop(fixture.move_first_segment());
    fs::write(fixture.find_object(), []).unwrap();
    let history = fixture.open_for_command("no catalog");
    history.discover_blocks(TIER).unwrap();
    assert_eq!(history.list_block_ranges(TIER), []);
}

#[test]
fn a_command_without_a_catalog_reads_either_copy_of_a_block() {
    let fixture = Fixture::new();
    let archive = fixture.move_first_segment();
    let path = fixture.find_object();
    let original = fs::read(&path).unwrap();
    let file = fs::File::options().write(true).open(&path).unwrap();
    file.set_len(original.len() as u64 - 1).unwrap();
    archive.wait_for_ranges(&[(1, 9), (11, 13)]);
    archive.store.insert_blocks(TIER, BlockHeight(9), &[9, 10].map(create_block));
    wait_until("the repair has moved", || list_ranges(&*archive.store.local) == [(11, 13)]);
    drop(archive);
    fs::write(&path, original).unwrap();
    // The order of a listing is unspecified, so each object is the damaged one once.
    for path in fixture.list_objects() {
        let content = fs::read(&path).unwrap();
        fs::write(&path, &content[..content.len() - 1]).unwrap();
        let history = fixture.open_for_command("no catalog");
        history.discover_blocks(TIER).unwrap();
        let ranges = history.list_block_ranges(TIER);
        for height in 1..11 {
            let block = history.read_block(TIER, BlockHeight(height)).unwrap();
            assert!(block == Some(create_block(height)), "height {height}");
        }
        assert_eq!(history.list_block_ranges(TIER), ranges);
        fs::write(&path, content).unwrap();
    }
}

#[test]
fn records_the_return_to_an_object_whose_replacement_is_lost() {
    let fixture = Fixture::new();
    let archive = fixture.move_first_segment();
    let path = fixture.find_object();
    let original = fs::read(&path).unwrap();
    let file = fs::File::options().write(true).open(&path).unwrap();
    file.set_len(original.len() as u64 - 1).unwrap();
    archive.wait_for_ranges(&[(1, 9), (11, 13)]);
    archive.store.insert_blocks(TIER, BlockHeight(9), &[9, 10].map(create_block));
    wait_until("the repair has moved", || list_ranges(&*archive.store.local) == [(11, 13)]);
    let replacement = fixture.list_objects().into_iter().find(|other| *other != path);
    fs::remove_file(replacement.unwrap()).unwrap();
    fs::write(&path, original).unwrap();
    wait_until("a command reads the block", || {
        let block = fixture.open_for_command("data").read_block(TIER, BlockHeight(9));
        block.is_ok_and(|block| block == Some(create_block(9)))
    });
}

#[test]
fn finds_every_object_of_a_lost_store_without_a_scrub() {
    let fixture = Fixture::new();
    drop(fixture.move_first_segment());
    fixture.move_second_segment();
    fs::rename(fixture.get_path("a store"), fixture.get_path("unmounted")).unwrap();
    let archive = fixture.start_scrubbing_archive(SEED, Duration::from_secs(3_600));
    archive.wait_for_ranges(&[]);
    wait_until("both count", || archive.statistics.damaged_object_count.load(Relaxed) == 2);
    fs::rename(fixture.get_path("unmounted"), fixture.get_path("a store")).unwrap();
    archive.wait_for_ranges(&[(1, 13)]);
    archive.assert_blocks(1..13);
}

#[test]
fn counts_a_write_that_never_returns_as_a_failure() {
    let fixture = Fixture::new();
    drop(fixture.move_first_segment());
    let interval = Duration::from_millis(100);
    // Dropping it would wait for the blocked thread.
    let archive = ManuallyDrop::new(fixture.start_timed_archive(SEED, interval, interval));
    // The damage changes the scrub file, and opening a pipe without a reader blocks.
    let pipe_path = fixture.get_path("pipe");
    assert!(Command::new("mkfifo").arg(&pipe_path).status().unwrap().success());
    fs::rename(pipe_path, fixture.get_path("data/history.scrub")).unwrap();
    fs::remove_file(fixture.find_object()).unwrap();
    wait_until("failures are counted", || archive.statistics.failure_count.load(Relaxed) > 10);
}

#[test]
fn one_listing_restores_the_objects_of_a_remounted_store() {
    let fixture = Fixture::with_twenty_objects();
    let archive = fixture.start_before_mount();
    let count_damaged = || archive.statistics.damaged_object_count.load(Relaxed);
    let mut counts = BTreeSet::new();
    wait_until("no object counts", || {
        counts.insert(count_damaged());
        counts.contains(&0)
    });
    assert!(counts.len() <= 3, "the objects return one at a time: {counts:?}");
    archive.assert_blocks(1..31);
}

#[test]
fn reads_each_object_that_a_listing_restores() {
    let fixture = Fixture::with_twenty_objects();
    let mut paths = fixture.list_objects();
    paths.sort();
    for path in paths.iter().skip(1).step_by(2) {
        let bytes = fs::read(path).unwrap();
        fs::write(path, &bytes[..bytes.len() - 1]).unwrap();
    }
    let archive = fixture.start_before_mount();
    let expected_heights = (13..31).step_by(2).map(|height| (height, height + 1));
    archive.wait_for_ranges(&Vec::from_iter([(1, 11)].into_iter().chain(expected_heights)));
}

/// The store has the objects `1..11`, `11..13` and `9_000..9_001`, and the data directory is empty.
fn create_long_history_without_disk() -> Fixture {
    let fixture = Fixture::new();
    drop(fixture.move_first_segment());
    fixture.move_second_segment();
    let writer = fixture.open_directory().start_writer(Box::new(|_| {}));
    writer.append_block(TIER, BlockHeight(9_000), create_block(9_000));
    drop(writer);
    let id = SnapshotId { tier: TIER, height: BlockHeight(13) };
    fixture.open_directory().get_store().delete_snapshot(id);
    fixture.move_segment(9_000..9_001);
    fs::remove_dir_all(fixture.get_path("data")).unwrap();
    fixture
}

#[test]
fn adopts_a_long_history_only_after_a_snapshot() {
    let fixture = create_long_history_without_disk();
    let archive = fixture.start_archive_with_options(SEED, OPTIONS);
    wait_until("the store is listed", || !list_ranges(&*archive.store).is_empty());
    let recorded = fixture.open_for_command("data").list_block_ranges(TIER);
    assert_eq!(recorded, [BlockHeight(1)..BlockHeight(13)]);
    let id = SnapshotId { tier: TIER, height: BlockHeight(9_001) };
    archive.store.write_snapshot(id, &mut [vec![1]].into_iter());
    archive.wait_for_ranges(&[(1, 13), (9_000, 9_001)]);
}

#[test]
fn adopts_a_long_history_if_no_snapshot_arrives() {
    let fixture = create_long_history_without_disk();
    let options = MoverOptions { snapshot_timeout: Duration::from_millis(200), ..OPTIONS };
    fixture.start_archive_with_options(SEED, options).wait_for_ranges(&[(1, 13), (9_000, 9_001)]);
}

#[test]
fn a_snapshot_of_replayed_blocks_lets_no_further_object_be_adopted() {
    let fixture = create_long_history_without_disk();
    let write_snapshot = |store: &dyn Store, height| {
        let id = SnapshotId { tier: TIER, height: BlockHeight(height) };
        store.write_snapshot(id, &mut [vec![1]].into_iter());
    };
    write_snapshot(&*fixture.open_directory().get_store(), 2_000);
    let first_path = fixture.list_objects().into_iter().min().unwrap();
    fs::rename(&first_path, fixture.get_path("hidden")).unwrap();
    let archive = fixture.start_archive_with_options(SEED, OPTIONS);
    archive.wait_for_ranges(&[(11, 13)]);
    write_snapshot(&*archive.store, 6_000);
    fs::rename(fixture.get_path("hidden"), first_path).unwrap();
    wait_until("the store is listed again", || list_ranges(&*archive.store)[0] == (1, 13));
    assert_eq!(list_ranges(&*archive.store), [(1, 13)]);
}

#[test]
fn finds_its_objects_among_files_whose_names_are_no_paths() {
    let fixture = Fixture::new();
    drop(fixture.move_first_segment());
    let directory = fixture.find_object().parent().unwrap().to_owned();
    for name in [&b"Icon\r"[..], b"r\xe9sum\xe9.txt"] {
        fs::write(directory.join(OsStr::from_bytes(name)), "").unwrap();
    }
    symlink(".", directory.join("loop")).unwrap();
    let history = fixture.open_for_command("absent");
    history.discover_blocks(TIER).unwrap();
    assert_eq!(history.list_block_ranges(TIER), [BlockHeight(1)..BlockHeight(11)]);
}
