use std::{
    env, fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
};

use bexley_storage::{
    DataDirectory, STORAGE_FAILURE_EXIT_CODE, StorageError, has_complete_vote_log,
    register_epoch_key,
};
use bexley_types::{BlockHeight, ChainId, Epoch, RulesVersion, Tier};
use tempfile::tempdir;

use crate::fixtures::*;

/// Makes a test run as the writer process of the data directory that it names.
const CHILD_DIRECTORY_VARIABLE: &str = "BEXLEY_STORAGE_TEST_DIRECTORY";

fn get_open_error(path: &Path, chain_id: ChainId) -> Option<StorageError> {
    DataDirectory::open(path, &chain_id, path).err()
}

fn create_record(index: u64) -> Vec<u8> {
    create_payload(index, 8 + (index as usize * 7_919) % 100_000)
}

/// In a child process, commits records and blocks and prints each durable count, without end.
fn run_writer_if_child() {
    let Some(path) = env::var_os(CHILD_DIRECTORY_VARIABLE) else { return };
    let mut node = TestNode::open(path.as_ref());
    for index in node.recovered_records.len() as u64.. {
        node.writer.append_block(Tier::Settlement, BlockHeight(index), create_record(index));
        node.commit_records(&[create_record(index)]);
        println!("\n{}", index + 1);
    }
}

/// Runs `test_name` again in a child process, after the shell commands in `setup`.
fn create_child_command(test_name: &str, path: &Path, setup: &str) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", &format!("{setup} exec \"$0\" --nocapture {test_name}")]);
    command.arg(env::current_exe().unwrap()).env(CHILD_DIRECTORY_VARIABLE, path);
    command
}

fn assert_records_survive(path: &Path, durable_count: usize) {
    let records = TestNode::open(path).recovered_records;
    assert!(
        records.len() >= durable_count
            && has_complete_vote_log(path, Epoch(0), &PUBLIC_KEY).unwrap()
    );
    assert!(records.into_iter().zip(0..).all(|(record, index)| record == create_record(index)));
}

#[test]
fn excludes_a_second_process_and_survives_its_kill() {
    run_writer_if_child();
    let directory = tempdir().unwrap();
    register_epoch_key(directory.path(), Epoch(0), &PUBLIC_KEY).unwrap();
    for commit_count in [0, 1, 3, 10, 30, 2] {
        let mut command = create_child_command("excludes_a_second_process", directory.path(), "");
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let mut counts = lines.filter_map(|line| line.unwrap().parse::<usize>().ok());
        let count = counts.nth(commit_count);
        let error = get_open_error(directory.path(), CHAIN_ID);
        child.kill().unwrap();
        child.wait().unwrap();
        assert!(matches!(error, Some(StorageError::Locked { .. })));
        assert_records_survive(directory.path(), counts.last().or(count).unwrap());
    }
}

#[test]
fn stops_the_process_when_a_write_fails() {
    run_writer_if_child();
    let directory = tempdir().unwrap();
    register_epoch_key(directory.path(), Epoch(0), &PUBLIC_KEY).unwrap();
    // A file size limit fails a write as a full disk does.
    let setup = "trap '' XFSZ; ulimit -f 2048;";
    let output =
        create_child_command("stops_the_process", directory.path(), setup).output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(STORAGE_FAILURE_EXIT_CODE), "{message}");
    assert!(message.contains(&format!("cannot write {}", directory.path().display())), "{message}");
    let stdout = String::from_utf8(output.stdout).unwrap();
    let durable_count = stdout.lines().filter_map(|line| line.parse().ok()).max().unwrap();
    assert_records_survive(directory.path(), durable_count);
}

#[test]
fn refuses_another_chain() {
    let directory = tempdir().unwrap();
    assert!(get_open_error(directory.path(), CHAIN_ID).is_none());
    let error = get_open_error(directory.path(), ChainId::ZERO);
    assert!(matches!(error, Some(StorageError::ChainMismatch { actual: CHAIN_ID, .. })));
}

#[test]
fn refuses_another_format_version() {
    let directory = tempdir().unwrap();
    drop(TestNode::open(directory.path()));
    let path = directory.path().join("chain_id");
    let version = RulesVersion::NEWEST.0 + 1;
    overwrite_bytes(&path, 0, &version.to_le_bytes());
    let checksum = crc32fast::hash(&[&[0; 8], &fs::read(&path).unwrap()[..28]].concat());
    overwrite_bytes(&path, 28, &checksum.to_le_bytes());
    let error = get_open_error(directory.path(), CHAIN_ID);
    assert!(
        matches!(error, Some(StorageError::UnsupportedVersion { actual, .. }) if actual == version)
    );
}

#[test]
fn a_recorded_rules_version_never_decreases_and_keeps_the_chain_id() {
    let directory = tempdir().unwrap();
    let path = directory.path();
    for (rules_version, format_version) in [(2, 1), (3, 3), (2, 3)] {
        let store = DataDirectory::open(path, &CHAIN_ID, path).unwrap().0.get_store();
        store.record_rules_version(RulesVersion(rules_version));
        assert_eq!(fs::read(path.join("chain_id")).unwrap()[..2], [format_version, 0]);
        let error = get_open_error(path, ChainId::ZERO);
        assert!(matches!(error, Some(StorageError::ChainMismatch { actual: CHAIN_ID, .. })));
    }
}
