//! What the fuzz targets share. `docs/fuzzing.md` describes the targets.

pub mod cluster;
pub mod exchange;
pub mod gateway;
#[path = "../../crates/gateway/tests/gateway/cluster.rs"]
pub mod gateway_cluster;
pub mod memory;
pub mod scenario;
pub mod signing;
mod store;

use std::{env, fs, path::Path};

use borsh::BorshDeserialize;
use tempfile::NamedTempFile;

/// Unlike a length prefix, a separator survives insertions, deletions and crossover.
const ITEM_SEPARATOR: [u8; 4] = *b"\xa5|#\x5a";

/// Defines a target from `fn(&[u8])` and a function that returns its seed inputs.
#[macro_export]
macro_rules! define_target {
    ($run_input:expr, $create_seeds:expr) => {
        libfuzzer_sys::fuzz_target!(init: $crate::initialize_target($create_seeds), |input: &[u8]| {
            $crate::memory::limit_allocation($crate::memory::MAX_RUN_BYTES, || $run_input(input));
        });
    };
}

/// Ignores `SIGPIPE`, as Rust's `main` does, so that a write to a closed socket is an error.
pub fn initialize_target(create_seeds: impl FnOnce() -> Vec<Vec<u8>>) {
    // SAFETY: `SIG_IGN` installs no handler.
    unsafe { libc::signal(libc::SIGPIPE, libc::SIG_IGN) };
    write_seeds(create_seeds);
}

/// Writes the seeds to `BEXLEY_SEED_DIRECTORY`, if it is set, so that they follow format changes.
fn write_seeds(create_seeds: impl FnOnce() -> Vec<Vec<u8>>) {
    let Some(directory) = env::var_os("BEXLEY_SEED_DIRECTORY") else { return };
    for (index, seed) in create_seeds().into_iter().enumerate() {
        fs::write(Path::new(&directory).join(format!("seed-{index}")), seed).unwrap();
    }
}

pub fn join_items(items: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    items.into_iter().collect::<Vec<_>>().join(&ITEM_SEPARATOR[..])
}

pub fn split_items(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    let ends = memchr::memmem::find_iter(input, &ITEM_SEPARATOR).chain([input.len()]);
    ends.scan(0, |start, end| {
        Some(&input[std::mem::replace(start, end + ITEM_SEPARATOR.len())..end])
    })
}

/// Yields the `T` at the start of each item that has one, with the item's remaining bytes.
pub fn decode_items<T: BorshDeserialize>(input: &[u8]) -> impl Iterator<Item = (T, &[u8])> {
    split_items(input).filter_map(|mut item| Some((T::deserialize(&mut item).ok()?, item)))
}

pub fn create_input_file(content: &[u8]) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    fs::write(&file, content).unwrap();
    file
}
