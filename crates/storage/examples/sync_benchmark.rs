//! Measures commit latency in DIRECTORY: plain write strategies, and then the vote log.
//!
//! Usage: `sync_benchmark DIRECTORY`. Each case makes 1,000 commits, at 500 a second.

use std::{
    env,
    fs::File,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::{
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use bexley_storage::DataDirectory;
use bexley_types::{BlockHeight, ChainId, SnapshotId, Store, Tier};

const COMMIT_COUNT: u64 = 1_000;
const COMMIT_INTERVAL: Duration = Duration::from_millis(2);
const PAGE_BYTES: usize = 4_096;

fn measure_commits(name: &str, commit_bytes: usize, mut commit: impl FnMut(u64)) {
    let mut samples = Vec::new();
    for index in 0..COMMIT_COUNT {
        let start = Instant::now();
        commit(index);
        samples.push(start.elapsed());
        thread::sleep(COMMIT_INTERVAL.saturating_sub(start.elapsed()));
    }
    samples.sort();
    let [p50, p99] = [50, 99].map(|percent| samples[samples.len() * percent / 100].as_micros());
    println!("{commit_bytes:>7} bytes  {name:<30} p50 {p50:>6} us  p99 {p99:>6} us");
}

fn measure_plain_file(
    root: &Path,
    name: &str,
    commit_bytes: usize,
    is_prewritten: bool,
    flags: i32,
) {
    let temporary_file = tempfile::NamedTempFile::new_in(root).unwrap();
    let file = File::options().write(true).custom_flags(flags).open(&temporary_file).unwrap();
    let buffer = vec![1; commit_bytes + PAGE_BYTES];
    let pages = &buffer[buffer.as_ptr().align_offset(PAGE_BYTES)..][..commit_bytes];
    let write_pages = |index| file.write_all_at(pages, index * commit_bytes as u64).unwrap();
    if is_prewritten {
        (0..COMMIT_COUNT).for_each(write_pages);
        file.sync_all().unwrap();
    }
    measure_commits(name, commit_bytes, |index| {
        write_pages(index);
        if flags & libc::O_DSYNC == 0 {
            file.sync_data().unwrap();
        }
    });
}

fn write_snapshots(store: &dyn Store, is_finished: &AtomicBool) {
    while !is_finished.load(Ordering::Relaxed) {
        let id = SnapshotId { tier: Tier::OrderLog, height: BlockHeight(1) };
        store.write_snapshot(id, &mut (0..200).map(|_| vec![1; 1 << 20]));
    }
}

/// Each record also goes to a block log, as on a node.
fn measure_vote_log(root: &Path, name: &str, commit_bytes: usize, has_snapshots: bool) {
    let path = tempfile::tempdir_in(root).unwrap();
    let (directory, _) = DataDirectory::open(path.path(), &ChainId::ZERO, root).unwrap();
    let (store, is_finished) = (directory.get_store(), AtomicBool::new(!has_snapshots));
    let (sender, synced_counts) = mpsc::channel();
    let writer = directory.start_writer(Box::new(move |count| _ = sender.send(count)));
    thread::scope(|scope| {
        scope.spawn(|| write_snapshots(&*store, &is_finished));
        measure_commits(name, commit_bytes, |index| {
            writer.append_vote_record(vec![1; commit_bytes - 32]);
            writer.sync_vote_log();
            while synced_counts.recv().unwrap() <= index {}
            writer.append_block(Tier::OrderLog, BlockHeight(index), vec![1; commit_bytes]);
            if index % 100 == 0 {
                writer.compact_vote_log(index);
            }
        });
        is_finished.store(true, Ordering::Relaxed);
    });
}

fn main() {
    let argument = env::args_os().nth(1).expect("usage: sync_benchmark DIRECTORY");
    let root = Path::new(&argument);
    for commit_bytes in [PAGE_BYTES, 32 * PAGE_BYTES] {
        for (name, is_prewritten, flags) in [
            ("append", false, 0),
            ("overwrite", true, 0),
            ("overwrite, O_DIRECT", true, libc::O_DIRECT),
            ("overwrite, O_DIRECT | O_DSYNC", true, libc::O_DIRECT | libc::O_DSYNC),
        ] {
            measure_plain_file(root, name, commit_bytes, is_prewritten, flags);
        }
        measure_vote_log(root, "vote log", commit_bytes, false);
        measure_vote_log(root, "vote log beside snapshots", commit_bytes, true);
    }
}
