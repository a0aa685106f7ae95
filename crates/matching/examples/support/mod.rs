//! Executes and times blocks of single-action requests, each speculatively first.

use std::time::{Duration, Instant};

use bexley_crypto::FakeCrypto;
use bexley_ledger::fixtures::{TestChain, TestConfig};
use bexley_matching::MatchingEngine;
use bexley_types::*;

pub const ACCOUNT_COUNT: u64 = 1_000;
pub const ACTIONS_PER_BLOCK: usize = 1_000;
pub const MARKET: MarketId = MarketId(0);

pub fn create_chain() -> TestChain {
    let config = TestConfig { account_count: ACCOUNT_COUNT as u32, ..TestConfig::default() };
    TestChain::new(FakeCrypto::new_shared(), config)
}

pub struct Driver {
    pub engine: MatchingEngine,
    pub header: BlockHeader,
    owner_keys: Vec<Ed25519PublicKey>,
    next_request_id: u64,
}

impl Driver {
    pub fn new(chain: &TestChain) -> Self {
        let header = BlockHeader::create_order_log_anchor(&chain.header, Epoch(0));
        let accounts = (0..ACCOUNT_COUNT as u32).map(AccountId);
        let owner_keys =
            accounts.map(|id| chain.genesis.create_owner(id).get_public_key()).collect();
        let engine = MatchingEngine::new(chain.ledger.clone(), &header);
        Self { engine, header, owner_keys, next_request_id: 0 }
    }

    /// The account of an order is its ID modulo `ACCOUNT_COUNT`. Each action must succeed.
    pub fn execute_block(
        &mut self,
        order_ids: &[u64],
        create_action: impl Fn(ClientOrderId) -> Action,
    ) -> Duration {
        let requests = order_ids.iter().map(|id| {
            self.next_request_id += 1;
            let account_index = id % ACCOUNT_COUNT;
            let request = Request {
                book_generation: BookGeneration(0),
                account: AccountId(account_index as u32),
                public_key: self.owner_keys[account_index as usize],
                request_id: self.next_request_id,
                expires_at: self.header.timestamp,
                actions: vec![create_action(ClientOrderId(*id))],
            };
            SignedRequest { request, signature: Ed25519Signature::ZERO }
        });
        let payloads = [LogPayload::Requests(RequestBatch::new(0, requests.collect()))];
        self.header.height = self.header.height.next();
        let block = Block::new(self.header.clone(), Vec::new());
        let started_at = Instant::now();
        let result = self.engine.speculate_block_requests(&block, &payloads);
        self.engine.confirm_speculation();
        let elapsed = started_at.elapsed();
        assert!(
            result.results[0]
                .to_vec()
                .iter()
                .all(|ack| ack.as_ref().is_ok_and(|ack| ack.results[0].is_ok()))
        );
        elapsed
    }
}

pub fn print_durations(phase: &str, durations: impl Iterator<Item = Duration>) {
    let mut durations: Vec<_> = durations.collect();
    durations.sort_unstable();
    let (count, median, max) =
        (durations.len(), durations[durations.len() / 2], durations[durations.len() - 1]);
    println!("  {phase}: {count} samples, median {median:.2?}, max {max:.2?}");
}
