//! The whole engine, as a matcher runs it: it speculates each block, and its ledger starts as a clone
//! of another. The time includes that ledger's settlement of every fill, and excludes signature checks,
//! which precede the log.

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

use crate::{Replay, get_thread_time};

const LOG_BLOCK_INTERVAL_US: u64 = 10 * MILLISECOND_US;
const SETTLEMENT_INTERVAL_US: u64 = 30 * MILLISECOND_US;
const BATCH_REQUEST_COUNT: usize = 200;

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

/// An order log block with its payloads.
pub type LogBlock = (Block, Vec<LogPayload>);

struct LogBuilder {
    chain: TestChain,
    engine: MatchingEngine,
    header: BlockHeader,
    next_request_id: u64,
    unsubmitted_batches: Vec<ReceiptBatch>,
}

fn create_anchor(genesis: &TestGenesis) -> BlockHeader {
    BlockHeader::create_order_log_anchor(&BlockHeader::from_genesis(&genesis.header), Epoch(0))
}

/// Executes `rows` once, because the log embeds the settlement blocks of its own fills.
pub fn build_log(rows: &[TraceRow], genesis: &TestGenesis) -> Result<Vec<LogBlock>> {
    let header = create_anchor(genesis);
    let mut builder = LogBuilder {
        chain: TestChain::from_genesis(genesis.clone()),
        engine: MatchingEngine::new(genesis.create_ledger(), &header),
        header,
        next_request_id: 0,
        unsubmitted_batches: Vec::new(),
    };
    let get_block_index = |row: &TraceRow| row.time_us / LOG_BLOCK_INTERVAL_US;
    let mut log = (rows.chunk_by(|left, right| get_block_index(left) == get_block_index(right)))
        .map(|rows| builder.build_block(genesis.header.timestamp.add_us(rows[0].time_us), rows))
        .collect::<Result<Vec<_>>>()?;
    log.push(builder.build_block(builder.header.timestamp.add_us(SETTLEMENT_INTERVAL_US), &[])?);
    Ok(log)
}

pub fn replay_log(log: &[LogBlock], genesis: &TestGenesis, takes_snapshot: bool) -> Result<Replay> {
    let followed_ledger = genesis.create_ledger();
    let mut engine = MatchingEngine::new(followed_ledger.clone(), &create_anchor(genesis));
    let (mut durations, mut settlement_time) = (Vec::new(), Duration::ZERO);
    let (mut fills, mut digest) = (Vec::new(), Digest::ZERO);
    for (index, (block, payloads)) in log.iter().enumerate() {
        let started_at = get_thread_time();
        let result = engine.speculate_block_requests(block, payloads);
        engine.confirm_speculation();
        let matched_at = get_thread_time();
        engine.apply_block_settlement(payloads)?;
        let finished_at = get_thread_time();
        durations.push(finished_at - started_at);
        settlement_time += finished_at - matched_at;

        digest = hash_value(HashDomain::StateDigest, &(digest, result.list_results()));
        for bytes in result.closed_batches.iter().flat_map(|batch| batch.get_body().iter()) {
            let receipt = Receipt::decode(bytes)?;
            fills.extend(receipt.iter_fills().map(|(_, fill)| (receipt.market, *fill)));
        }
        if takes_snapshot && index == log.len() / 2 {
            let chunks = engine.capture_snapshot();
            std::thread::spawn(|| chunks.count());
        }
    }
    if takes_snapshot {
        measure_snapshot(&engine, genesis)?;
    }
    let add_chunk = |digest, chunk| hash_value(HashDomain::StateDigest, &(digest, chunk));
    let digest = engine.capture_snapshot().fold(digest, add_chunk);
    durations.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|rank| durations[(durations.len() - 1) * rank / 100]);
    let elapsed = durations.iter().sum();
    println!(
        "block p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}; total {elapsed:.0?}, of which \
         settlement {settlement_time:.0?}; results and state {digest}"
    );
    Ok(Replay { elapsed, fills })
}

impl LogBuilder {
    fn build_block(&mut self, timestamp: Timestamp, rows: &[TraceRow]) -> Result<LogBlock> {
        (self.header.height, self.header.timestamp) = (self.header.height.next(), timestamp);
        let mut payloads = Vec::new();
        let elapsed_us = timestamp.get_us_since(self.chain.header.timestamp);
        if elapsed_us >= SETTLEMENT_INTERVAL_US {
            let batches = std::mem::take(&mut self.unsubmitted_batches);
            let settlement = self.chain.commit_block(elapsed_us, &[], &batches)?;
            payloads.push(LogPayload::Settlement(Arc::new(settlement)));
        }
        for batch_rows in rows.chunks(BATCH_REQUEST_COUNT) {
            let requests = batch_rows.iter().map(|row| self.create_request(row)).collect();
            payloads.push(LogPayload::Requests(RequestBatch::new(0, requests)));
        }
        let block = Block::new(self.header.clone(), Vec::new());
        let closed_batches = self.engine.execute_block(&block, &payloads)?.closed_batches;
        self.unsubmitted_batches.extend(closed_batches);
        Ok((block, payloads))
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
