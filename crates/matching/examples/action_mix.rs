//! Executes a seeded mix of actions, for instruction counts that compare two commits:
//! `valgrind --tool=callgrind --toggle-collect='*execute_block_requests' action_mix TAKER_PERCENT`.
//! With `--family` after that, an account that does not trade has a sub-account.

use std::time::{Duration, Instant};

use bexley_crypto::FakeCrypto;
use bexley_ledger::fixtures::{TestChain, TestConfig, TestGenesis};
use bexley_matching::MatchingEngine;
use bexley_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const ACCOUNT_COUNT: u32 = 1_000;
const MARKET_COUNT: u16 = 8;
const ORDERS_PER_ACCOUNT: u64 = 16;
const BLOCK_COUNT: u64 = 200;
const ACTIONS_PER_BLOCK: u64 = 1_000;

/// A maker places its quote if it is not resting, and otherwise amends or cancels it.
fn create_action(
    engine: &MatchingEngine,
    rng: &mut ChaCha8Rng,
    account: AccountId,
    taker_percent: u32,
) -> Action {
    let id = rng.random_range(0..ORDERS_PER_ACCOUNT);
    let (client_order_id, market) = (ClientOrderId(id), MarketId(id as u16 / 2 % MARKET_COUNT));
    let (offset, quantity_lots) = (rng.random_range(1..20), rng.random_range(1..10));
    let (side, price_ticks, taker_price_ticks) = match id % 2 {
        0 => (Side::Buy, 1_000 - offset, 1_020),
        _ => (Side::Sell, 1_000 + offset, 980),
    };
    let quote = NewOrder {
        client_order_id,
        market,
        side,
        time_in_force: TimeInForce::Gtc,
        self_trade_mode: SelfTradeMode::default(),
        price_ticks,
        quantity_lots,
    };
    if rng.random_ratio(taker_percent, 100) {
        return Action::Place(NewOrder {
            client_order_id: ClientOrderId(rng.random()),
            time_in_force: TimeInForce::Ioc,
            price_ticks: taker_price_ticks,
            ..quote
        });
    }
    match engine.get_order(account, client_order_id).filter(|order| order.resting_lots > 0) {
        None => Action::Place(quote),
        Some(_) if rng.random() => Action::Cancel { client_order_id, market },
        Some(_) => Action::Amend { client_order_id, market, price_ticks, quantity_lots },
    }
}

fn main() {
    let argument = std::env::args().nth(1).and_then(|text| text.parse().ok());
    let taker_percent: u32 = argument.expect("usage: action_mix TAKER_PERCENT");
    let (account_count, market_count) = (ACCOUNT_COUNT, MARKET_COUNT);
    let config = TestConfig { account_count, market_count, ..TestConfig::default() };
    let genesis = TestGenesis::new(FakeCrypto::new_shared(), config);
    let mut header =
        BlockHeader::create_order_log_anchor(&BlockHeader::from_genesis(&genesis.header), Epoch(0));
    let mut chain = TestChain::from_genesis(genesis.clone());
    if std::env::args().nth(2).is_some_and(|it| it == "--family") {
        let parent = AccountId(ACCOUNT_COUNT);
        chain
            .commit_transaction(chain.create_deposit(parent, AssetId(0), Amount(1)))
            .expect("it is valid");
        chain.create_subaccount(parent, "a");
    }
    let mut engine = MatchingEngine::new(chain.ledger, &header);
    let (mut rng, mut elapsed, mut fill_count) = (ChaCha8Rng::seed_from_u64(1), Duration::ZERO, 0);
    for block_index in 0..BLOCK_COUNT {
        header.timestamp = header.timestamp.add_us(5 * MILLISECOND_US);
        let requests = (0..ACTIONS_PER_BLOCK).map(|index| {
            let account = AccountId(rng.random_range(0..ACCOUNT_COUNT));
            let request = Request {
                book_generation: BookGeneration(0),
                account,
                public_key: genesis.create_owner(account).get_public_key(),
                request_id: block_index * ACTIONS_PER_BLOCK + index,
                expires_at: header.timestamp,
                actions: vec![create_action(&engine, &mut rng, account, taker_percent)],
            };
            SignedRequest { request, signature: Ed25519Signature::ZERO }
        });
        let payloads = [LogPayload::Requests(RequestBatch::new(0, requests.collect()))];
        let (block, started_at) = (Block::new(header.clone(), Vec::new()), Instant::now());
        fill_count += engine.execute_block_requests(&block, &payloads).fill_count;
        elapsed += started_at.elapsed();
    }
    println!("{} actions and {fill_count} fills in {elapsed:.1?}", BLOCK_COUNT * ACTIONS_PER_BLOCK);
}
