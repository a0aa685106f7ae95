//! Measures a validator's thread CPU time for one transfer, without the signature's arithmetic.
//! Several ledgers run in turn, and evict each other from the caches as validators on one core do.
//!
//! Usage: `cargo run --release -p bexley-ledger --example transaction_cost`

use bexley_crypto::FakeCrypto;
use bexley_ledger::{
    SignatureVerifier,
    fixtures::{TestChain, TestConfig},
};
use bexley_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: bexley_allocator::Allocator = bexley_allocator::Allocator;

const ACCOUNT_COUNT: u32 = 2_000_000;
const VALIDATOR_COUNT: usize = 4;
const TRANSFERS_PER_BLOCK: usize = 800;
const TRANSFERS_PER_BUNDLE: usize = 128;
const BLOCK_COUNT: usize = 300;

fn read_thread_time_ns() -> i64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

fn main() {
    let config = TestConfig { account_count: ACCOUNT_COUNT, ..TestConfig::default() };
    let (crypto, mut random) = (FakeCrypto::new_shared(), ChaCha8Rng::seed_from_u64(1));
    let mut chain = TestChain::new(crypto.clone(), config);
    let mut validators = [(); VALIDATOR_COUNT].map(|()| {
        let ledger = chain.genesis.create_ledger();
        let verifier = SignatureVerifier::new(crypto.clone(), *ledger.get_chain_id());
        (ledger, verifier)
    });
    let (mut bundle_ns, mut block_ns) = (0, 0);
    for _ in 0..BLOCK_COUNT {
        let create_transfer = |_| {
            let [account, recipient] =
                [(); 2].map(|()| AccountId(random.random_range(0..ACCOUNT_COUNT)));
            let operation =
                OwnerOperation::Transfer { recipient, asset: AssetId(0), amount: Amount(1) };
            chain.create_command(account, operation)
        };
        let transfers: Vec<_> = (0..TRANSFERS_PER_BLOCK).map(create_transfer).collect();
        let block = chain.commit_block(SECOND_US / 6, &transfers, &[]).expect("it is valid").block;
        let started_at_ns = read_thread_time_ns();
        for bundle in transfers.chunks(TRANSFERS_PER_BUNDLE) {
            for (ledger, verifier) in &mut validators {
                verifier.verify_signatures(ledger, bundle).expect("the signatures are valid");
            }
        }
        let verified_at_ns = read_thread_time_ns();
        for (ledger, verifier) in &mut validators {
            ledger.execute_proposal(&block, &[], verifier).expect("the results are equal");
            ledger.finalize_block();
        }
        bundle_ns += verified_at_ns - started_at_ns;
        block_ns += read_thread_time_ns() - verified_at_ns;
    }
    let [bundle_ns, block_ns] = [bundle_ns, block_ns]
        .map(|ns| ns as usize / (BLOCK_COUNT * TRANSFERS_PER_BLOCK * VALIDATOR_COUNT));
    println!("bundle {bundle_ns} ns, block {block_ns} ns, total {} ns", bundle_ns + block_ns);
}
