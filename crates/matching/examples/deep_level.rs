//! Times the engine with 10,000 to 1,000,000 orders at one price: placing them, cancelling half
//! from the middle, and expiring the rest at one instant, with a read of the depth meanwhile.

use std::time::{Duration, Instant};

use bexley_crypto::FakeCrypto;
use bexley_ledger::fixtures::{TestConfig, TestGenesis};
use bexley_matching::MatchingEngine;
use bexley_types::*;

const ACCOUNT_COUNT: u64 = 1_000;
const ACTIONS_PER_BLOCK: usize = 1_000;
const MARKET: MarketId = MarketId(0);

struct Driver {
    engine: MatchingEngine,
    header: BlockHeader,
    owner_keys: Vec<Ed25519PublicKey>,
    next_request_id: u64,
}

impl Driver {
    fn new(genesis: &TestGenesis) -> Self {
        let header = BlockHeader::create_order_log_anchor(
            &BlockHeader::from_genesis(&genesis.header),
            Epoch(0),
        );
        let accounts = (0..ACCOUNT_COUNT as u32).map(AccountId);
        let owner_keys = accounts.map(|id| genesis.create_owner(id).get_public_key()).collect();
        let engine = MatchingEngine::new(genesis.create_ledger(), &header);
        Self { engine, header, owner_keys, next_request_id: 0 }
    }

    fn execute_block(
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
        let block = Block::new(self.header.clone(), Vec::new());
        let started_at = Instant::now();
        let result = self.engine.execute_block(&block, &payloads).expect("no settlement payload");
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

fn print_durations(phase: &str, durations: impl Iterator<Item = Duration>) {
    let mut durations: Vec<_> = durations.collect();
    durations.sort_unstable();
    let (count, median, max) =
        (durations.len(), durations[durations.len() / 2], durations[durations.len() - 1]);
    println!("  {phase}: {count} samples, median {median:.2?}, max {max:.2?}");
}

fn main() {
    let config = TestConfig { account_count: ACCOUNT_COUNT as u32, ..TestConfig::default() };
    let genesis = TestGenesis::new(FakeCrypto::new_shared(), config);
    let expires_at = genesis.header.timestamp.add_us(1);
    let create_place = |client_order_id| {
        Action::Place(NewOrder {
            client_order_id,
            market: MARKET,
            side: Side::Buy,
            time_in_force: TimeInForce::GoodTillTime { expires_at },
            self_trade_mode: SelfTradeMode::default(),
            price_ticks: 100,
            quantity_lots: 1,
        })
    };
    let create_cancel = |client_order_id| Action::Cancel { client_order_id, market: MARKET };
    for order_count in [10_000, 100_000, 1_000_000] {
        println!("{order_count} orders, {ACTIONS_PER_BLOCK} actions per block");
        let mut driver = Driver::new(&genesis);
        let ids: Vec<_> = (0..order_count).collect();
        print_durations(
            "place",
            ids.chunks(ACTIONS_PER_BLOCK).map(|ids| driver.execute_block(ids, create_place)),
        );
        // A prime stride visits distinct orders throughout the queue.
        let ids: Vec<_> = (0..order_count / 2).map(|index| index * 7_919 % order_count).collect();
        print_durations(
            "cancel",
            ids.chunks(ACTIONS_PER_BLOCK).map(|ids| driver.execute_block(ids, create_cancel)),
        );
        driver.header.timestamp = expires_at.add_us(1);
        driver.execute_block(&[], create_cancel);
        let time_read = |_| {
            let started_at = Instant::now();
            let book = driver.engine.get_order_book(MARKET, 20).expect("the market is listed");
            assert!(book.bids.is_empty());
            started_at.elapsed()
        };
        print_durations("read", (0..5).map(time_read));
        print_durations(
            "expire",
            std::iter::from_fn(|| {
                driver.engine.get_next_due_time().map(|_| driver.execute_block(&[], create_cancel))
            }),
        );
    }
}
