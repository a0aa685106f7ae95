//! Measures a transfer with and without an idempotency key, at 5,000 a second of ledger time.
//!
//! Usage: `cargo run --release -p bexley-ledger --example idempotency_keys`

use std::time::Instant;

use bexley_crypto::FakeCrypto;
use bexley_ledger::fixtures::{TestChain, TestConfig};
use bexley_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[global_allocator]
static ALLOCATOR: bexley_allocator::Allocator = bexley_allocator::Allocator;

const ACCOUNT_COUNT: u32 = 1_000_000;
const TRANSFERS_PER_BLOCK: u64 = 500;
const BLOCK_INTERVAL_US: u64 = 100 * MILLISECOND_US;
/// Two retentions, so the second half also removes as many keys as it adds.
const BLOCK_COUNT: u64 = 2 * DEFAULT_KEY_RETENTION_US / BLOCK_INTERVAL_US;

fn read_resident_bytes() -> u64 {
    let text = std::fs::read_to_string("/proc/self/statm").expect("it runs on Linux");
    4_096 * text.split(' ').nth(1).and_then(|pages| pages.parse::<u64>().ok()).expect("a count")
}

fn main() {
    let config = TestConfig { account_count: ACCOUNT_COUNT, ..TestConfig::default() };
    let mut chain = TestChain::new(FakeCrypto::new_shared(), config);
    let (mut follower, mut random) = (chain.genesis.create_ledger(), ChaCha8Rng::seed_from_u64(1));
    for is_keyed in [false, true] {
        let (initial_bytes, mut elapsed_ns) = (read_resident_bytes(), 0);
        for block_index in 0..BLOCK_COUNT {
            let mut create_transfer = |_| {
                let [account, recipient] =
                    [(); 2].map(|()| AccountId(random.random_range(0..ACCOUNT_COUNT)));
                let operation =
                    OwnerOperation::Transfer { recipient, asset: AssetId(0), amount: Amount(1) };
                if !is_keyed {
                    return chain.create_command(account, operation);
                }
                let command = chain.create_keyed_command(
                    random.random(),
                    KeyedOperation::Owner { account, operation },
                );
                chain.genesis.sign_keyed_command(command)
            };
            let transfers: Vec<_> = (0..TRANSFERS_PER_BLOCK).map(&mut create_transfer).collect();
            let block =
                chain.commit_block(BLOCK_INTERVAL_US, &transfers, &[]).expect("it is valid");
            let start = Instant::now();
            follower.apply_finalized_block(&block).expect("the ledgers are equal");
            elapsed_ns +=
                u64::from(block_index >= BLOCK_COUNT / 2) * start.elapsed().as_nanos() as u64;
        }
        let key_count = follower.iter_idempotency_deadlines().count();
        println!(
            "is_keyed {is_keyed}: {} ns a transfer, {key_count} keys, {} MiB more in each of two ledgers",
            elapsed_ns / (BLOCK_COUNT / 2 * TRANSFERS_PER_BLOCK),
            (read_resident_bytes().saturating_sub(initial_bytes) / 2) >> 20,
        );
    }
}
