//! Signed transactions and certified receipts, through the ledger.
//!
//! A follower that skips the signature checks, and never sees an invalid block, must stay equal.
#![no_main]

use std::sync::LazyLock;

use bexley_fuzz::{decode_items, exchange::*, join_items, signing::sign_transaction};
use bexley_ledger::{Ledger, fixtures::*};
use bexley_types::*;
use borsh::{BorshDeserialize, BorshSerialize};

static GENESIS: LazyLock<TestGenesis> = LazyLock::new(|| create_genesis(4));

#[derive(BorshSerialize, BorshDeserialize)]
enum LedgerStep {
    AddTransaction(Box<Transaction>),
    /// The rest of the item is the receipt.
    AddReceipt,
    CloseBatch {
        epoch: u8,
        deadline: LedgerTime,
    },
    /// Takes the added transactions, and at most `batch_count` unresolved batches.
    CommitBlock {
        elapsed_us: u64,
        batch_count: u8,
    },
}

fn commit_block(
    (chain, follower): (&mut TestChain, &mut Ledger),
    elapsed_us: u64,
    transactions: &[Transaction],
    batch_count: usize,
) {
    let first_index = chain.ledger.get_replay_position().next_batch_sequence as usize;
    let batches: Vec<_> = chain.batches[first_index..].iter().take(batch_count).cloned().collect();
    if let Ok(block) = chain.commit_block(elapsed_us, transactions, &batches) {
        follower.apply_finalized_block(&block).unwrap();
    }
}

fn sign_any_transaction(chain: &TestChain, transaction: Transaction) -> Transaction {
    match transaction {
        Transaction::Seal { seal, .. } => {
            chain.matchers[&Epoch(seal.epoch.0 % 3)].sign_seal(&GENESIS.chain_id, seal)
        }
        other => sign_transaction(&GENESIS, other),
    }
}

fn run_input(input: &[u8]) {
    let mut chain = TestChain::from_genesis(GENESIS.clone());
    chain.matchers.extend([1, 2].map(|n| (Epoch(n), GENESIS.create_matchers(Epoch(n), 0..4))));
    let (mut follower, mut transactions) = (chain.ledger.clone(), Vec::new());
    let mut body = BatchBody::default();
    for (step, rest) in decode_items(input) {
        match step {
            LedgerStep::AddTransaction(entry) => {
                transactions.push(sign_any_transaction(&chain, *entry))
            }
            LedgerStep::AddReceipt => _ = body.try_append(rest),
            LedgerStep::CloseBatch { epoch, deadline } => {
                let epoch = Epoch(u64::from(epoch % 3));
                let header = BatchHeader { epoch, deadline, ..chain.create_batch_header() };
                chain.batches.push(ReceiptBatch::new(header, std::mem::take(&mut body)));
            }
            LedgerStep::CommitBlock { elapsed_us, batch_count } => {
                let transactions = std::mem::take(&mut transactions);
                commit_block(
                    (&mut chain, &mut follower),
                    elapsed_us,
                    &transactions,
                    batch_count.into(),
                );
            }
        }
    }
    assert!(follower.into_chunks().eq(chain.ledger.clone().into_chunks()));
    check_ledger(&GENESIS, chain.ledger);
}

fn create_seeds() -> Vec<Vec<u8>> {
    let mut chain = TestChain::from_genesis(GENESIS.clone());
    let add = |entry: Transaction| encode_value(&LedgerStep::AddTransaction(entry.into()));
    let commit =
        |batch_count| encode_value(&LedgerStep::CommitBlock { elapsed_us: 9, batch_count });
    let fills = vec![create_fill(1, 2, 1_000, 3), create_fill(2, 3, 999, 4)];
    let receipts = [
        create_fills_receipt(MarketId(0), 0, GENESIS.config.market.fee_rates, fills),
        create_unlock_receipt(0, AccountId(1), AssetId(0), 5),
    ];
    let deadline = chain.create_batch(&receipts).get_header().deadline;
    let receipts = receipts.map(|r| [encode_value(&LedgerStep::AddReceipt), r.encode()].concat());
    let batch = [&receipts[..], &[encode_value(&LedgerStep::CloseBatch { epoch: 0, deadline })]];
    let (epoch, expected_status) = (Epoch(0), EpochStatus::Active);
    let closure = GovernanceOperation::CloseEpoch { epoch, expected_status, drain_period_us: 15 };
    let histories = [
        list_transactions(&GENESIS).into_iter().map(add).collect(),
        vec![add(chain.create_schedule(0..4)), commit(0), add(chain.create_seal(1)), commit(0)],
        vec![add(chain.create_proposal(closure)), commit(0)],
        Vec::new(),
    ];
    histories.map(|steps| join_items([batch.concat(), steps, vec![commit(1); 2]].concat())).into()
}

bexley_fuzz::define_target!(run_input, create_seeds);
