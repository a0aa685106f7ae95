//! The chunks of a genesis ledger or a ledger snapshot.
#![no_main]

use std::sync::LazyLock;

use bexley_fuzz::{exchange::*, join_items, split_items};
use bexley_ledger::fixtures::TestGenesis;

static GENESIS: LazyLock<TestGenesis> = LazyLock::new(|| create_genesis(4));

fn run_input(input: &[u8]) {
    if let Ok(ledger) = GENESIS.restore_ledger(split_items(input)) {
        check_ledger(&GENESIS, ledger);
    }
}

bexley_fuzz::define_target!(run_input, || {
    let ledger = Exchange::create_sample(&GENESIS).chain.ledger;
    vec![join_items(GENESIS.chunks.clone()), join_items(ledger.into_chunks())]
});
