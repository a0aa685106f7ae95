//! The whole engine. Only `execute_block` is timed; it includes the embedded ledger's settlement
//! of every fill, and excludes signature checks, which precede the log.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use bexley_crypto::FakeCrypto;
use bexley_ledger::fixtures::{TestChain, TestConfig, TestGenesis};
use bexley_matching::{EngineRestorer, MatchingEngine};
use bexley_types::{client_protocol::BalanceView, *};
use bexley_workload::{
    GenerateArguments,
    trace::{TraceRow, compute_trace_funding},
};

use crate::Replay;

const LOG_BLOCK_INTERVAL_US: u64 = 2 * MILLISECOND_US;
const SETTLEMENT_INTERVAL_US: u64 = 20 * MILLISECOND_US;

fn create_owner_key(account: AccountId) -> Ed25519PublicKey {
    Ed25519PublicKey(std::array::from_fn(|index| (account.0 + 1).to_le_bytes()[index % 4]))
}

pub fn create_genesis(trace: &GenerateArguments) -> Result<TestGenesis> {
    let crypto = FakeCrypto::new_shared();
    let mut config = TestConfig { market_count: trace.markets, ..TestConfig::default() };
    let mut markets: Vec<_> =
        (1..=trace.markets).map(|id| Market { base_asset: AssetId(id), ..config.market }).collect();
    let funding = compute_trace_funding(&trace.output, trace.accounts, &mut markets)?;
    config.parameters.max_open_orders_per_account = funding.max_open_orders_per_account;
    let mut builder = config.create_builder(&crypto);
    let mut amounts = funding.locked_amounts.into_iter().peekable();
    for account in (0..trace.accounts).map(AccountId) {
        let balances: Vec<_> = std::iter::from_fn(|| amounts.next_if(|entry| entry.0 == account))
            .map(|(_, asset, locked)| BalanceView { asset, available: Amount::ZERO, locked })
            .collect();
        builder.add_account(create_owner_key(account), config.lock_deadline, &balances);
    }
    Ok(TestGenesis::from_builder(crypto, config, builder))
}

struct Driver {
    chain: TestChain,
    engine: MatchingEngine,
    header: BlockHeader,
    next_request_id: u64,
    unsubmitted_batches: Vec<ReceiptBatch>,
    block_durations: Vec<Duration>,
    fills: Vec<(MarketId, Fill)>,
}

pub fn replay_trace(
    rows: &[TraceRow],
    genesis: &TestGenesis,
    takes_snapshot: bool,
) -> Result<Replay> {
    let mut driver = Driver::new(genesis);
    let get_block_index = |row: &TraceRow| row.time_us / LOG_BLOCK_INTERVAL_US;
    let blocks: Vec<_> =
        rows.chunk_by(|left, right| get_block_index(left) == get_block_index(right)).collect();
    for (index, block_rows) in blocks.iter().enumerate() {
        driver.execute_block(genesis.header.timestamp.add_us(block_rows[0].time_us), block_rows)?;
        if takes_snapshot && index == blocks.len() / 2 {
            let chunks = driver.engine.capture_snapshot();
            std::thread::spawn(|| chunks.count());
        }
    }
    driver.execute_block(driver.header.timestamp.add_us(SETTLEMENT_INTERVAL_US), &[])?;
    if takes_snapshot {
        measure_snapshot(&driver.engine, genesis)?;
    }
    let durations = &mut driver.block_durations;
    durations.sort_unstable();
    let [p50, p99, p999, max] =
        [500, 990, 999, 1_000].map(|rank| durations[(durations.len() - 1) * rank / 1_000]);
    println!("execute_block: p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}, max {max:.2?}");
    Ok(Replay { elapsed: durations.iter().sum(), fills: driver.fills })
}

impl Driver {
    fn new(genesis: &TestGenesis) -> Self {
        let chain = TestChain::from_genesis(genesis.clone());
        let header = BlockHeader::create_order_log_anchor(&chain.header, Epoch(0));
        let engine = MatchingEngine::new(genesis.create_ledger(), &header);
        let (next_request_id, unsubmitted_batches, block_durations, fills) = Default::default();
        Self { chain, engine, header, next_request_id, unsubmitted_batches, block_durations, fills }
    }

    fn execute_block(&mut self, timestamp: Timestamp, rows: &[TraceRow]) -> Result<()> {
        (self.header.height, self.header.timestamp) = (self.header.height.next(), timestamp);
        let mut payloads = Vec::new();
        let elapsed_us = timestamp.get_us_since(self.chain.header.timestamp);
        if elapsed_us >= SETTLEMENT_INTERVAL_US {
            let batches = std::mem::take(&mut self.unsubmitted_batches);
            payloads.push(LogPayload::Settlement(Arc::new(self.chain.commit_block(
                elapsed_us,
                &[],
                &batches,
            )?)));
        }
        let requests = rows.iter().map(|row| self.create_request(row)).collect();
        payloads.push(LogPayload::Requests(RequestBatch::new(0, requests)));
        let block = Block::new(self.header.clone(), Vec::new());

        let started_at = Instant::now();
        let closed_batches = self.engine.execute_block(&block, &payloads)?.closed_batches;
        self.block_durations.push(started_at.elapsed());

        for bytes in closed_batches.iter().flat_map(|batch| batch.get_body().iter()) {
            let receipt = Receipt::decode(bytes)?;
            self.fills.extend(receipt.iter_fills().map(|(_, fill)| (receipt.market, *fill)));
        }
        self.unsubmitted_batches.extend(closed_batches);
        Ok(())
    }

    fn create_request(&mut self, row: &TraceRow) -> SignedRequest {
        self.next_request_id += 1;
        let request = Request {
            book_generation: BookGeneration(0),
            account: row.account,
            public_key: create_owner_key(row.account),
            request_id: self.next_request_id,
            expires_at: self.header.timestamp.add_us(10 * SECOND_US),
            actions: vec![row.action],
        };
        SignedRequest { request, signature: Ed25519Signature::ZERO }
    }
}

fn measure_snapshot(engine: &MatchingEngine, genesis: &TestGenesis) -> Result<()> {
    let started_at = Instant::now();
    let chunks = engine.capture_snapshot();
    let capture_time = started_at.elapsed();
    let chunks: Vec<_> = chunks.collect();
    let encode_time = started_at.elapsed() - capture_time;
    let mut restorer = EngineRestorer::new(genesis.header.clone(), genesis.crypto.clone());
    chunks.iter().try_for_each(|chunk| restorer.add_chunk(chunk))?;
    let restored = restorer.finish()?;
    let restore_time = started_at.elapsed() - capture_time - encode_time;
    let megabytes = chunks.iter().map(Vec::len).sum::<usize>() / 1_000_000;
    anyhow::ensure!(restored.capture_snapshot().eq(chunks), "the restored engine's chunks differ");
    let accounts = (0..engine.get_ledger().get_account_count()).map(AccountId);
    let order_count: usize = accounts
        .filter_map(|id| engine.get_trading_account(id))
        .map(|view| view.open_orders.len())
        .sum();
    println!(
        "snapshot of {megabytes} MB with {order_count} resting orders: capture {capture_time:.2?}, \
         encode {encode_time:.2?}, restore {restore_time:.2?}"
    );
    Ok(())
}
