use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use bexley_storage::{DataDirectory, StorageWriter};
use bexley_types::{BlsPublicKey, ChainId, Store};

pub const PUBLIC_KEY: BlsPublicKey = BlsPublicKey([1; 96]);

pub const CHAIN_ID: ChainId = ChainId([7; 32]);
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct TestNode {
    pub store: Arc<dyn Store>,
    pub writer: StorageWriter,
    pub recovered_records: Vec<Vec<u8>>,
    synced_counts: mpsc::Receiver<u64>,
    pub record_count: u64,
}

impl TestNode {
    pub fn open(path: &Path) -> Self {
        let (directory, vote_log) =
            DataDirectory::open(path, &CHAIN_ID, &path.join("genesis.snapshot")).unwrap();
        let (sender, synced_counts) = mpsc::channel();
        Self {
            store: directory.get_store(),
            writer: directory.start_writer(Box::new(move |count| _ = sender.send(count))),
            recovered_records: vote_log.records,
            synced_counts,
            record_count: 0,
        }
    }

    /// Appends `records` and waits until they are durable.
    pub fn commit_records(&mut self, records: &[Vec<u8>]) {
        records.iter().for_each(|record| self.writer.append_vote_record(record.clone()));
        self.record_count += records.len() as u64;
        self.writer.sync_vote_log();
        while self.synced_counts.recv_timeout(TEST_TIMEOUT).unwrap() != self.record_count {}
    }
}

/// Starts with `index`, so each payload is distinct.
pub fn create_payload(index: u64, byte_count: usize) -> Vec<u8> {
    let mut payload = vec![index as u8 | 1; byte_count];
    payload[..8].copy_from_slice(&index.to_le_bytes());
    payload
}

pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TEST_TIMEOUT, "the condition is false after {TEST_TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Returns the paths in ascending order.
pub fn list_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> =
        paths.filter(|path| path.extension() == Some(extension.as_ref())).collect();
    paths.sort();
    paths
}

pub fn copy_directory(source: &Path) -> tempfile::TempDir {
    let destination = tempfile::tempdir().unwrap();
    copy_tree(source, destination.path());
    destination
}

fn copy_tree(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let (source, destination) = (entry.path(), destination.join(entry.file_name()));
        if source.is_dir() {
            copy_tree(&source, &destination);
        } else {
            fs::copy(source, destination).unwrap();
        }
    }
}

fn open_file(path: &Path) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

pub fn overwrite_bytes(path: &Path, offset: u64, bytes: &[u8]) {
    open_file(path).write_all_at(bytes, offset).unwrap();
}

pub fn flip_bit(path: &Path, offset: u64) {
    let mut byte = [0];
    open_file(path).read_exact_at(&mut byte, offset).unwrap();
    overwrite_bytes(path, offset, &[byte[0] ^ (1 << (offset % 8))]);
}

pub fn truncate_file(path: &Path, length: u64) {
    open_file(path).set_len(length).unwrap();
}
