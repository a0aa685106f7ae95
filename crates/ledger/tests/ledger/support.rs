//! Helpers that the test modules share.

use bexley_crypto::{FakeCrypto, SharedCrypto};
pub use bexley_ledger::fixtures::set_first_fill_sequence;
use bexley_ledger::{
    BatchError, BlockError, Ledger,
    fixtures::{TestChain, TestConfig, create_fill, create_fills_receipt},
};
use bexley_types::{
    AccountId, Amount, AssetId, BlockHeight, ChainParameters, Epoch, EpochStatus, FeeRates, Fill,
    GovernanceOperation, IssuerCommand, IssuerOperation, LedgerTime, MarketId, OwnerOperation,
    Receipt, ReceiptBatch, ReceiptOutcome, RulesActivation, RulesVersion, SettlementBlock,
    Transaction, TransactionEffect, TransactionError, TransactionOutcome,
};

pub const STEP_US: u64 = 10;
pub const TTL_US: u64 = 5 * STEP_US;
pub const AUTOMATIC_LOCK_US: u64 = 144 * TTL_US;
pub const FUNDS: u64 = 1_000_000_000;
pub const FEE_ACCOUNT: AccountId = AccountId(0);
pub const BUYER: AccountId = AccountId(1);
pub const SELLER: AccountId = AccountId(2);
pub const QUOTE: AssetId = AssetId(0);
pub const BASE: AssetId = AssetId(1);
pub const FEE_RATES: FeeRates = FeeRates { maker_ppm: 1_000, taker_ppm: 2_000 };
pub const APPLIED: TransactionOutcome = Ok(TransactionEffect::Applied);

/// Every account has `FUNDS` available and `FUNDS` locked in each of three assets.
pub fn create_config() -> TestConfig {
    let parameters = ChainParameters {
        receipt_ttl_us: TTL_US,
        max_clock_step_us: STEP_US,
        ..Default::default()
    };
    TestConfig { parameters, lock_deadline: LedgerTime(100 * TTL_US), ..TestConfig::default() }
}

pub fn create_crypto() -> SharedCrypto {
    FakeCrypto::new_shared()
}

pub fn create_chain() -> TestChain {
    TestChain::new(create_crypto(), create_config())
}

pub fn create_chain_with_rules(rules_version: RulesVersion) -> TestChain {
    TestChain::new(create_crypto(), TestConfig { rules_version, ..create_config() })
}

/// The next block executes under `version`.
#[track_caller]
pub fn activate_rules(chain: &mut TestChain, version: RulesVersion) {
    let activation = RulesActivation { version, height: BlockHeight(0) };
    assert_eq!(run_proposal(chain, GovernanceOperation::ActivateRules(activation)), APPLIED);
}

pub fn create_issuer_command(
    chain: &TestChain,
    asset: AssetId,
    operation: IssuerOperation,
) -> Transaction {
    let deposit_sequence = chain.ledger.get_view().assets[asset.0 as usize].next_deposit_sequence;
    let reference = String::new();
    chain.genesis.sign_issuer_command(IssuerCommand {
        asset,
        deposit_sequence,
        operation,
        reference,
    })
}

pub fn create_receipt(sequence: u64, fills: &[Fill]) -> Receipt {
    create_fills_receipt(MarketId(0), sequence, FEE_RATES, fills.to_vec())
}

/// `BUYER` pays 100,000 quote atoms for 10,000 base atoms of `SELLER`.
pub fn create_trade(sequence: u64) -> Receipt {
    create_receipt(sequence, &[create_fill(BUYER.0, SELLER.0, 10_000, 10)])
}

/// Appends batches of one trade each, for a chain in which every batch is such a batch.
pub fn create_trade_batches(chain: &mut TestChain, batch_count: usize) -> Vec<ReceiptBatch> {
    (0..batch_count)
        .map(|_| chain.create_batch(&[create_trade(chain.batches.len() as u64)]))
        .collect()
}

pub fn list_outcomes(block: &SettlementBlock) -> Vec<ReceiptOutcome> {
    let content = block.block.get_header().as_settlement().unwrap();
    (block.payloads.iter().zip(0..))
        .flat_map(|(batch, batch_index)| {
            (0..batch.get_header().receipt_count)
                .map(move |index| content.get_receipt_outcome(batch_index, index))
        })
        .collect()
}

pub fn settle_receipts(chain: &mut TestChain, receipts: &[Receipt]) -> Vec<ReceiptOutcome> {
    let batch = chain.create_batch(receipts);
    list_outcomes(&chain.commit_block(0, &[], &[batch]).unwrap())
}

#[track_caller]
pub fn assert_batches_settle(chain: &mut TestChain, batches: &[ReceiptBatch]) {
    let outcomes = list_outcomes(&chain.commit_block(0, &[], batches).unwrap());
    assert_eq!(outcomes, vec![ReceiptOutcome::Settled; batches.len()]);
}

#[track_caller]
pub fn assert_batch_refused(chain: &mut TestChain, batch: &ReceiptBatch, error: BatchError) {
    let before = encode_state(&chain.ledger);
    let result = chain.commit_block(0, &[], std::slice::from_ref(batch));
    assert_eq!(result.err(), Some(BlockError::InvalidBatch { index: 0, error }));
    assert!(encode_state(&chain.ledger) == before, "a refused block changed the state");
}

/// Returns `(available, locked)`.
pub fn get_atoms(chain: &TestChain, account: AccountId, asset: AssetId) -> (u64, u64) {
    let balance = chain.get_balance(account, asset);
    (balance.available.0, balance.locked.0)
}

pub fn run_command(
    chain: &mut TestChain,
    account: AccountId,
    operation: OwnerOperation,
) -> TransactionOutcome {
    chain.commit_transaction(chain.create_command(account, operation))
}

pub fn run_proposal(chain: &mut TestChain, operation: GovernanceOperation) -> TransactionOutcome {
    chain.commit_transaction(chain.create_proposal(operation))
}

pub fn create_withdrawal(asset: AssetId, atoms: u64) -> OwnerOperation {
    OwnerOperation::Withdraw { asset, amount: Amount(atoms), destination: "bank".to_owned() }
}

pub fn create_closure(
    chain: &TestChain,
    epoch: u64,
    expected_status: EpochStatus,
    drain_period_us: u64,
) -> Transaction {
    chain.create_proposal(GovernanceOperation::CloseEpoch {
        epoch: Epoch(epoch),
        expected_status,
        drain_period_us,
    })
}

#[track_caller]
pub fn schedule_matchers(chain: &mut TestChain, node_indexes: std::ops::Range<u64>) {
    let schedule = chain.create_schedule(node_indexes);
    assert_eq!(chain.commit_transaction(schedule), APPLIED);
}

/// Schedules four nodes, and seals the last epoch with its last `listed_count` batches.
#[track_caller]
pub fn rotate_matchers(chain: &mut TestChain, listed_count: usize) {
    schedule_matchers(chain, 0..4);
    assert_eq!(chain.commit_transaction(chain.create_seal(listed_count)), APPLIED);
}

pub fn list_statuses(chain: &TestChain) -> Vec<EpochStatus> {
    chain.ledger.get_epochs().iter().map(|view| view.status).collect()
}

pub fn encode_state(ledger: &Ledger) -> Vec<Vec<u8>> {
    ledger.clone().into_chunks().collect()
}

/// Asserts a failure with a code whose message contains `expected_text`.
#[track_caller]
pub fn assert_reason(outcome: TransactionOutcome, expected_text: &str) {
    let Err(TransactionError::Rejected { code }) = &outcome else {
        panic!("expected an error about {expected_text:?}, got {outcome:?}");
    };
    assert!(code.to_string().contains(expected_text), "{code:?} lacks {expected_text:?}");
}
