//! The matching engine's own snapshot chunks, after those of a valid ledger.
#![no_main]

use std::sync::LazyLock;

use bexley_fuzz::{exchange::*, join_items, split_items};
use bexley_ledger::fixtures::TestGenesis;

type Chunks = Vec<Vec<u8>>;

static GENESIS: LazyLock<TestGenesis> = LazyLock::new(|| create_genesis(4));
/// The ledger's chunks, and the others.
static CHUNKS: LazyLock<(Chunks, Chunks)> = LazyLock::new(|| {
    let engine = Exchange::create_sample(&GENESIS).engine;
    engine.capture_snapshot().partition(|chunk| chunk.starts_with(b"ledger/"))
});

fn run_input(input: &[u8]) {
    let chunks = CHUNKS.0.iter().map(Vec::as_slice).chain(split_items(input));
    if let Ok(engine) = restore_engine(&GENESIS, chunks) {
        check_engine(&GENESIS, &engine);
    }
}

bexley_fuzz::define_target!(run_input, || vec![join_items(CHUNKS.1.clone())]);
