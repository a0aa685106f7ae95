//! Requests through the matching engine, whose receipts the ledger then settles.
#![no_main]

use std::sync::LazyLock;

use bexley_fuzz::{decode_items, exchange::*, join_items};
use bexley_ledger::fixtures::TestGenesis;
use bexley_types::encode_value;

static GENESIS: LazyLock<TestGenesis> = LazyLock::new(|| create_genesis(4));

fn run_input(input: &[u8]) {
    let mut exchange = Exchange::new(&GENESIS);
    decode_items(input).for_each(|(step, _)| exchange.apply_step(step));
    check_engine(&GENESIS, &exchange.engine);
    // The first block closes the open batch, and the second settles it.
    for _ in 0..2 {
        exchange.apply_step(Step::Settle { elapsed_us: 0, transactions: Vec::new() });
    }
}

bexley_fuzz::define_target!(run_input, || {
    list_steps(&GENESIS)
        .chunks(3)
        .scan(Vec::new(), |items, steps| {
            items.extend(steps.iter().map(encode_value));
            Some(join_items(items.clone()))
        })
        .collect()
});
