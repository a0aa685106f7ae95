//! Keyed commands in the transaction pool.

use bexley_crypto::FakeCrypto;
use bexley_ledger::{
    Ledger,
    fixtures::{TestChain, TestConfig},
};
use bexley_types::{client_protocol::*, *};

use super::{Submission, Submitter, transaction_pool::TransactionPool};
use crate::{Caller, tests::START};

struct Harness {
    chain: TestChain,
    /// The pool's ledger, which can have speculative blocks.
    ledger: Ledger,
    pool: TransactionPool,
    call_count: u64,
}

impl Harness {
    fn new() -> Self {
        let chain = TestChain::new(FakeCrypto::new_shared(), TestConfig::default());
        Self { ledger: chain.ledger.clone(), chain, pool: TransactionPool::new(), call_count: 0 }
    }

    fn create_transfer(&self, account: u32, key: u64) -> KeyedCommand {
        let (recipient, asset, amount) = (AccountId(0), AssetId(0), Amount(1));
        let operation = OwnerOperation::Transfer { recipient, asset, amount };
        let account = AccountId(account);
        self.chain.create_keyed_command(key, KeyedOperation::Owner { account, operation })
    }

    fn add_command(&mut self, command: KeyedCommand) -> Result<(), Response> {
        self.add_transaction(self.chain.genesis.sign_keyed_command(command))
    }

    fn add_transaction(&mut self, transaction: Transaction) -> Result<(), Response> {
        self.call_count += 1;
        let submission = Submission {
            transaction,
            submitter: Submitter::Client { connection_id: 0 },
            caller: Some(Caller { connection_id: 0, call_id: self.call_count }),
            forwarding: super::Forwarding::UntilResolved,
        };
        let state = (&self.ledger, &mut self.chain.verifier);
        self.pool.admit_transaction(START.add_us(self.call_count), state, &submission)
    }

    /// The block stays speculative in `ledger`.
    fn propose_block(&mut self) -> Block {
        let transactions = self.pool.select_transactions(&self.ledger);
        let block = self.chain.commit_block(1, &transactions, &[]).unwrap().block;
        self.ledger.execute_proposal(&block, &[], &mut self.chain.verifier).unwrap();
        block
    }

    fn finalize_block(&mut self, block: &Block) -> Vec<Response> {
        self.ledger.finalize_block();
        let responses = self.pool.resolve_transactions(block, &self.ledger, 0);
        responses.into_iter().map(|(_, response)| response).collect()
    }
}

fn create_refusal(error: TransactionError) -> Response {
    Response::Transaction { height: None, outcome: Err(error) }
}

#[test]
fn proposes_one_copy_of_a_key_and_answers_the_others_once_it_is_final() {
    let mut harness = Harness::new();
    let command = harness.create_transfer(1, 7);
    let create_copy = |delay_us| KeyedCommand {
        retain_until: command.retain_until.add_us(delay_us),
        ..command.clone()
    };
    assert_eq!([0, 1].map(|it| harness.add_command(create_copy(it))), [Ok(()), Ok(())]);
    let block = harness.propose_block();
    assert_eq!(block.get_transactions().len(), 1);
    assert_eq!(harness.add_command(create_copy(2)), Ok(()), "the block may be reverted");
    assert_eq!(harness.pool.select_transactions(&harness.ledger), []);

    let height = BlockHeight(1);
    let first =
        Response::Transaction { height: Some(height), outcome: Ok(TransactionEffect::Applied) };
    let repeated = create_refusal(TransactionError::AlreadyExecuted { height });
    assert_eq!(harness.finalize_block(&block), [first, repeated.clone(), repeated.clone()]);
    assert_eq!(harness.add_command(create_copy(3)), Err(repeated));
    assert!(harness.pool.is_empty());
}

#[test]
fn another_signer_cannot_occupy_a_nonce_by_naming_a_used_key() {
    let mut harness = Harness::new();
    harness.add_command(harness.create_transfer(1, 7)).unwrap();
    harness.propose_block();
    let command = KeyedCommand { sequence: Some(0), ..harness.create_transfer(1, 7) };
    let genesis = &harness.chain.genesis;
    let signature = genesis.issuer.sign_message(&command.create_signing_message(&genesis.chain_id));
    let foreign =
        Transaction::Keyed { command, signer_key: genesis.issuer.get_public_key(), signature };
    assert_eq!(harness.add_transaction(foreign), Err(Response::Error(CallError::Overloaded)));
}

#[test]
fn a_busy_sender_is_bounded_keeps_its_order_of_arrival_and_delays_no_other() {
    let mut harness = Harness::new();
    let create_deposit = |harness: &Harness, key| {
        let operation =
            IssuerOperation::DepositToAccount { account: AccountId(0), amount: Amount(1) };
        let operation =
            KeyedOperation::Issuer { asset: AssetId(0), operation, reference: String::new() };
        harness.chain.create_keyed_command(key, operation)
    };
    let keys = (0..3_000).rev();
    let accepted: Vec<_> =
        keys.filter(|key| harness.add_command(create_deposit(&harness, *key)).is_ok()).collect();
    assert_eq!(accepted.len(), 2_048);
    harness.add_command(harness.create_transfer(1, 5_000)).unwrap();
    let block = harness.propose_block();
    let actual = block.get_transactions().iter().map(|executed| {
        u128::from_be_bytes(executed.transaction.get_keyed_command().unwrap().idempotency_key.0)
            as u64
    });
    assert!(actual.eq([5_000].into_iter().chain(accepted[..1_023].iter().copied())));
    assert_eq!(harness.finalize_block(&block).len(), 1_024);
    assert_eq!(harness.add_command(create_deposit(&harness, 0)), Ok(()));
}

#[test]
fn pending_and_final_commands_use_the_allowance() {
    let mut harness = Harness::new();
    let count_accepted = |harness: &mut Harness, keys: std::ops::Range<u64>| {
        keys.take_while(|key| harness.add_command(harness.create_transfer(1, *key)).is_ok()).count()
    };
    assert_eq!(count_accepted(&mut harness, 0..1_000), 601);
    let block = harness.propose_block();
    assert!(!harness.finalize_block(&block).is_empty());
    assert_eq!(count_accepted(&mut harness, 1_000..2_000), 0);
}
