//! The threads that stand in for the clients and the validators.

use std::{
    path::Path,
    sync::{
        Arc,
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread,
};

use anyhow::Result;
use bexley_crypto::FakeCrypto;
use bexley_ledger::fixtures::{TestChain, TestConfig, TestGenesis, order_log::create_request};
use bexley_types::{client_protocol::BalanceView, *};
use bexley_workload::trace::{TraceReader, TraceRow, compute_trace_funding};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

const LOG_BLOCK_INTERVAL_US: u64 = 10 * MILLISECOND_US;
const BATCH_REQUEST_COUNT: usize = 200;
/// The SDK's default.
const REQUEST_LIFETIME_US: u64 = 10 * SECOND_US;
/// A cancel's `floor` stays at an order of its session for this long, as if it were unanswered.
const ACK_DELAY_US: u64 = 30 * MILLISECOND_US;

fn create_owner_key(account: AccountId) -> Ed25519PublicKey {
    let mut key = [0; 32];
    let word = (u64::from(account.0) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes();
    key.chunks_mut(8).for_each(|chunk| chunk.copy_from_slice(&word));
    Ed25519PublicKey(key)
}

pub fn create_genesis(trace: &Path, account_count: u32, market_count: u16) -> Result<TestGenesis> {
    let crypto = FakeCrypto::new_shared();
    let mut config = TestConfig { market_count, ..TestConfig::default() };
    let mut markets: Vec<_> =
        (1..=market_count).map(|id| Market { base_asset: AssetId(id), ..config.market }).collect();
    let funding = compute_trace_funding(trace, account_count, &mut markets)?;
    config.parameters.max_open_orders_per_account = funding.max_open_orders_per_account;
    let mut builder = config.create_builder(&crypto);
    let mut amounts = funding.locked_amounts.into_iter().peekable();
    for account in (0..account_count).map(AccountId) {
        let balances: Vec<_> = std::iter::from_fn(|| amounts.next_if(|entry| entry.0 == account))
            .map(|(_, asset, locked)| BalanceView { asset, available: Amount::ZERO, locked })
            .collect();
        builder.add_account(create_owner_key(account), config.lock_deadline, &balances);
    }
    Ok(TestGenesis::from_builder(crypto, config, builder))
}

pub fn create_cancel_all(account: AccountId, expires_at: Timestamp) -> SignedRequest {
    let mut signed = create_request(account, 0, Action::CancelAll { market: None });
    (signed.request.public_key, signed.request.expires_at) =
        (create_owner_key(account), expires_at);
    signed
}

/// One session for each account.
struct Clients {
    random: ChaCha8Rng,
    start_time: Timestamp,
    /// By account: the sequences of the last request and of the last order.
    sequences: Vec<[u64; 2]>,
}

impl Clients {
    fn create_request(
        &mut self,
        &TraceRow { time_us, account, action }: &TraceRow,
    ) -> SignedRequest {
        let [sequence, order_sequence] = &mut self.sequences[account.0 as usize];
        *sequence = self.start_time.add_us(time_us).0.max(*sequence + 1);
        if !action.is_cancel() {
            *order_sequence = *sequence;
        }
        let is_unanswered = *order_sequence + ACK_DELAY_US > *sequence;
        let header = SessionHeader {
            session_id: SessionId(!u64::from(account.0).wrapping_mul(0x9e37_79b9)),
            sequence: *sequence,
            floor: if is_unanswered { *order_sequence } else { *sequence },
            requires_switch: false,
        };
        let request = Request {
            book_generation: BookGeneration(0),
            account,
            public_key: create_owner_key(account),
            request_id: self.random.next_u64(),
            expires_at: Timestamp(*sequence).add_us(REQUEST_LIFETIME_US),
            actions: vec![action, Action::Session(header)],
        };
        SignedRequest { request, signature: Ed25519Signature::ZERO }
    }
}

/// Yields the timestamp and the request batches of each order log block.
pub fn start_clients(
    trace: &Path,
    account_count: u32,
    start_time: Timestamp,
) -> Result<Receiver<(Timestamp, Vec<LogPayload>)>> {
    let (mut reader, (sender, receiver)) = (TraceReader::open(trace)?, sync_channel(4));
    let sequences = vec![[0; 2]; account_count as usize];
    let mut clients = Clients { random: ChaCha8Rng::seed_from_u64(0), start_time, sequences };
    thread::Builder::new().name("clients".to_owned()).spawn(move || {
        let read_row = || reader.read_row().expect("create_genesis has read the trace");
        let mut rows = std::iter::from_fn(read_row).peekable();
        while let Some(first_row) = rows.peek() {
            let end_us = (first_row.time_us + 1).next_multiple_of(LOG_BLOCK_INTERVAL_US);
            let block_rows: Vec<_> =
                std::iter::from_fn(|| rows.next_if(|row| row.time_us < end_us)).collect();
            let payloads = block_rows.chunks(BATCH_REQUEST_COUNT).map(|rows| {
                let requests = rows.iter().map(|row| clients.create_request(row)).collect();
                LogPayload::Requests(RequestBatch::new(0, requests))
            });
            if sender.send((start_time.add_us(end_us), payloads.collect())).is_err() {
                return;
            }
        }
    })?;
    Ok(receiver)
}

/// The timestamp and the batches of a settlement block.
pub type Proposal = (Timestamp, Vec<ReceiptBatch>);

/// Answers each proposal with its final block.
pub fn start_validators(
    mut chain: TestChain,
) -> Result<(SyncSender<Proposal>, Receiver<LogPayload>)> {
    let (proposal_sender, proposals) = sync_channel::<Proposal>(1);
    let (block_sender, blocks) = sync_channel(1);
    thread::Builder::new().name("validators".to_owned()).spawn(move || {
        for (timestamp, batches) in proposals {
            let elapsed_us = timestamp.get_us_since(chain.header.timestamp);
            let block = chain.commit_block(elapsed_us, &[], &batches).expect("the batches settle");
            drop(block_sender.send(LogPayload::Settlement(Arc::new(block))));
        }
    })?;
    Ok((proposal_sender, blocks))
}
