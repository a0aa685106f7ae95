//! A ledger that pre-executes genuine and forged batches, compared with one that does not.

use bexley_ledger::{
    BlockError, BlockInput, Ledger, SignatureVerifier,
    fixtures::{
        TestChain, TestConfig, assemble_batch, create_fill, create_move_receipt,
        create_unlock_receipt,
    },
};
use bexley_types::{
    AccountId, Amount, AssetId, BlockHeight, EpochStatus, GovernanceOperation, IssuerOperation,
    KeyedOperation, LedgerTime, Market, MarketId, OwnerOperation, Receipt, ReceiptBatch,
    RulesActivation, RulesVersion, SettlementBlock, Transaction, client_protocol::AccountSelector,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const ACCOUNT_COUNT: u32 = 12;
/// This seed and the later ones have automatic locks and sub-accounts.
const FIRST_FAMILY_SEED: u64 = 100;

struct Differential {
    /// Never pre-executes.
    chain: TestChain,
    ledger: Ledger,
    verifier: SignatureVerifier,
    random: ChaCha8Rng,
    /// The next receipt sequences of market 0 and of unlocks.
    next_sequences: [u64; 2],
    /// The blocks after which batches stayed pre-executed, although they held transactions.
    carried_count: usize,
    /// The same, although their epoch was draining.
    draining_count: usize,
    has_families: bool,
}

impl Differential {
    fn new(seed: u64) -> Self {
        let has_families = seed >= FIRST_FAMILY_SEED;
        let config = TestConfig {
            rules_version: RulesVersion(if has_families { 4 } else { 1 + (seed % 4) as u16 }),
            account_count: ACCOUNT_COUNT,
            locked: Amount(20_000),
            lock_deadline: LedgerTime(3 * TTL_US),
            ..create_config()
        };
        let chain = TestChain::new(create_crypto(), config);
        Self {
            ledger: chain.genesis.create_ledger(),
            verifier: SignatureVerifier::new(create_crypto(), chain.genesis.chain_id),
            random: ChaCha8Rng::seed_from_u64(seed),
            next_sequences: [0; 2],
            carried_count: 0,
            draining_count: 0,
            has_families,
            chain,
        }
    }

    fn get_final_version(&self) -> RulesVersion {
        RulesVersion(self.chain.genesis.config.rules_version.0.next_multiple_of(2))
    }

    fn draw_account(&mut self) -> AccountId {
        AccountId(self.random.random_range(0..self.chain.ledger.get_account_count()))
    }

    fn draw_receipt(&mut self) -> Receipt {
        let is_unlock = self.random.random_ratio(1, 3);
        let sequence = self.next_sequences[usize::from(is_unlock)];
        self.next_sequences[usize::from(is_unlock)] += 1;
        if is_unlock {
            let atoms = 1_000 * self.random.random_range(0..3);
            if self.has_families && self.random.random() {
                let account = self.draw_account();
                if let Some(parent) = self.chain.ledger.get_families().get_parent(account) {
                    return create_move_receipt(sequence, (parent, account), QUOTE, atoms);
                }
                return create_unlock_receipt(sequence, account, QUOTE, atoms);
            }
            return create_unlock_receipt(sequence, self.draw_account(), QUOTE, atoms);
        }
        // Rarely, the maker is the next account to open.
        let maker = self.draw_account().0 + u32::from(self.random.random_ratio(1, 4));
        let price_ticks = self.random.random_range(1..5_000);
        create_receipt(sequence, &[create_fill(maker, self.draw_account().0, price_ticks, 1)])
    }

    fn draw_transaction(&mut self) -> Transaction {
        let (account, asset) = (self.draw_account(), AssetId(self.random.random_range(0..2)));
        let (amount, clock) = (Amount(5_000), self.chain.ledger.get_clock());
        let lock_deadline = clock.add_us(self.random.random_range(0..20 * TTL_US));
        let has_keys = self.chain.ledger.get_protocol_config().has_idempotency_keys;
        let operation = match self.random.random_range(0..40) {
            0 => {
                let market = self.chain.ledger.get_markets()[0];
                let market = Market { base_asset: AssetId(2), quote_asset: BASE, ..market };
                return self.chain.create_proposal(GovernanceOperation::ListMarket(market));
            }
            1 => {
                let account = AccountId(self.chain.ledger.get_account_count());
                return self.chain.create_deposit(account, asset, amount);
            }
            2..5 if has_keys => {
                let operation = IssuerOperation::DepositToAccount { account, amount };
                return self.sign_keyed(KeyedOperation::Issuer {
                    asset,
                    operation,
                    reference: String::new(),
                });
            }
            2..8 => return self.chain.create_deposit(account, asset, amount),
            8..14 => OwnerOperation::Transfer { recipient: self.draw_account(), asset, amount },
            14..16 => create_withdrawal(asset, amount.0),
            16..20 => OwnerOperation::SetLockDeadline { lock_deadline: clock },
            20..30 if self.has_families => OwnerOperation::EnableAutomaticLock,
            30..34 if self.has_families => {
                OwnerOperation::CreateSubaccount { name: "a".to_owned() }
            }
            _ => OwnerOperation::Lock { asset, amount, lock_deadline },
        };
        if has_keys && self.random.random() {
            return self.sign_keyed(KeyedOperation::Owner { account, operation });
        }
        self.chain.create_command(account, operation)
    }

    fn sign_keyed(&mut self, operation: KeyedOperation) -> Transaction {
        let command = self.chain.create_keyed_command(self.random.random(), operation);
        self.chain.sign_keyed_command(command)
    }

    /// Some deadlines are beyond what a matcher would choose, so that a transaction can undercut them.
    fn append_batch(&mut self) {
        let receipts: Vec<_> =
            (0..self.random.random_range(1..3)).map(|_| self.draw_receipt().encode()).collect();
        let mut header = self.chain.create_batch_header();
        header.deadline =
            self.chain.ledger.get_clock().add_us(self.random.random_range(0..2 * TTL_US));
        self.chain.batches.push(assemble_batch(header, receipts));
    }

    fn preexecute_batches(&mut self) {
        for _ in 0..self.random.random_range(0..6) {
            let sequence = self.ledger.get_preexecuted_position().next_batch_sequence;
            let Some(mut batch) = self.chain.batches.get(sequence as usize).cloned() else {
                return;
            };
            if self.random.random_ratio(1, 20) {
                let receipts = batch.get_body().iter().skip(1).map(<[u8]>::to_vec);
                batch = assemble_batch(*batch.get_header(), receipts);
            }
            self.ledger.preexecute_batch(&batch);
        }
    }

    /// It fails after its transactions have run.
    fn execute_invalid_block(&mut self, transactions: &[Transaction], batches: &[ReceiptBatch]) {
        let timestamp = self.chain.header.timestamp;
        let input = BlockInput { timestamp, transactions, batch_runs: &[], batches };
        let result = self.ledger.execute_block(input, &mut self.verifier);
        assert!(matches!(
            result,
            Err(BlockError::InvalidBatchRuns | BlockError::InvalidBatch { .. })
        ));
    }

    /// The ledger requires the content and the outcomes that `block` states.
    fn execute_block(&mut self, block: &SettlementBlock) -> u64 {
        self.ledger.execute_proposal(&block.block, &block.payloads, &mut self.verifier).unwrap()
    }

    fn assert_finalized_state(&self, expected: &Ledger) {
        assert!(encode_state(&self.ledger) == encode_state(expected), "the snapshots differ");
        for id in 0..=expected.get_account_count() {
            let selector = AccountSelector::Id(AccountId(id));
            assert_eq!(self.ledger.get_account_view(selector), expected.get_account_view(selector));
        }
    }

    /// Activates the next even rules version later, closes the active epoch, or starts the next one.
    fn draw_governance(&mut self) -> Option<Transaction> {
        let (height, epochs) = (self.chain.ledger.get_height().0, self.chain.ledger.get_epochs());
        let drain_period_us = self.random.random_range(0..4) * STEP_US;
        match epochs.last().unwrap().status {
            _ if height == 0 => {
                let activation =
                    RulesActivation { version: self.get_final_version(), height: BlockHeight(10) };
                Some(self.chain.create_proposal(GovernanceOperation::ActivateRules(activation)))
            }
            EpochStatus::Active if self.random.random_ratio(1, 25) => {
                let epoch = epochs.len() as u64 - 1;
                Some(create_closure(&self.chain, epoch, EpochStatus::Active, drain_period_us))
            }
            EpochStatus::Closed if self.chain.ledger.get_scheduled_set().is_none() => {
                Some(self.chain.create_schedule(0..4))
            }
            _ => None,
        }
    }

    /// A new book generation restarts the matchers' chain from the ledger.
    fn extend_batches(&mut self) {
        let ledger = &self.chain.ledger;
        if ledger.get_epochs().last().unwrap().status != EpochStatus::Active {
            return;
        }
        let generation = ledger.get_book_generation();
        if self.chain.batches.last().is_some_and(|it| it.get_header().book_generation != generation)
        {
            self.chain.batches.truncate(ledger.get_replay_position().next_batch_sequence as usize);
            self.next_sequences =
                [MarketId(0), MarketId::UNLOCK].map(|id| ledger.get_next_receipt_sequence(id));
        }
        (0..self.random.random_range(0..4)).for_each(|_| self.append_batch());
    }

    fn check_block(&mut self) {
        self.extend_batches();
        self.preexecute_batches();
        let parent = self.chain.ledger.clone();
        let mut transactions: Vec<_> =
            (0..self.random.random_range(0..3)).map(|_| self.draw_transaction()).collect();
        transactions.splice(..0, self.draw_governance());
        let first_index = parent.get_replay_position().next_batch_sequence as usize;
        let end_index = self.random.random_range(first_index..=self.chain.batches.len());
        let mut batches = self.chain.batches[first_index..end_index].to_vec();
        if !batches.is_empty() && self.random.random_ratio(1, 20) {
            self.execute_invalid_block(&transactions, &batches);
        }
        let elapsed_us = self.random.random_range(0..=STEP_US);
        let block = loop {
            match self.chain.commit_block(elapsed_us, &transactions, &batches) {
                Err(BlockError::InvalidBatch { index, .. }) => batches.truncate(index),
                result => break result.unwrap(),
            }
        };
        let fill_count = self.execute_block(&block);
        assert_eq!(fill_count, parent.clone().apply_finalized_block(&block).unwrap());
        let is_carried =
            self.ledger.get_preexecuted_position() != self.ledger.get_replay_position();
        self.carried_count += usize::from(is_carried && !transactions.is_empty());
        let is_draining = list_statuses(&self.chain).last() == Some(&EpochStatus::Draining);
        self.draining_count += usize::from(is_carried && is_draining);
        self.preexecute_batches();
        self.assert_finalized_state(&parent);
        if self.random.random_ratio(1, 10) {
            self.ledger.revert_block();
            self.preexecute_batches();
            self.ledger.apply_finalized_block(&block).unwrap();
        } else {
            self.ledger.finalize_block();
        }
        self.assert_finalized_state(&self.chain.ledger);
    }
}

#[test]
fn preexecution_changes_no_result_view_or_snapshot() {
    let (mut carried_count, mut draining_count) = (0, 0);
    for seed in 0..FIRST_FAMILY_SEED + 30 {
        println!("seed {seed}");
        let mut differential = Differential::new(seed);
        (0..80).for_each(|_| differential.check_block());
        assert_eq!(differential.ledger.get_rules_version(), differential.get_final_version());
        carried_count += differential.carried_count;
        draining_count += differential.draining_count;
    }
    assert!(carried_count > 200 && draining_count > 10, "{carried_count}, {draining_count}");
}

#[test]
fn preexecutes_only_the_next_batch_and_at_most_64() {
    let mut chain = create_chain();
    let batches = create_trade_batches(&mut chain, 70);
    assert!(!chain.ledger.preexecute_batch(&batches[1]));
    assert_eq!(batches.iter().filter(|batch| chain.ledger.preexecute_batch(batch)).count(), 64);
    assert_batches_settle(&mut chain, &batches[..3]);
    assert_eq!(chain.ledger.get_preexecuted_position().next_batch_sequence, 64);
    assert_batches_settle(&mut chain, &batches[3..]);
}

#[test]
fn a_preexecuted_batch_still_needs_its_certificate() {
    let mut chain = create_chain();
    let batches = create_trade_batches(&mut chain, 2);
    let before = encode_state(&chain.ledger);
    assert!(chain.ledger.preexecute_batch(&batches[0]));
    let (timestamp, batch_runs) = (chain.header.timestamp, &chain.create_runs(&batches[1..]));
    let input = BlockInput { timestamp, transactions: &[], batch_runs, batches: &batches[..1] };
    let result = chain.ledger.execute_block(input, &mut chain.verifier);
    assert!(matches!(result, Err(BlockError::InvalidCertificate { .. })), "{result:?}");
    assert!(encode_state(&chain.ledger) == before, "a refused block changed the state");
}

#[test]
fn a_transaction_reverts_a_preexecuted_batch_only_if_they_share_an_amount() {
    let (asset, amount, lock_deadline) = (QUOTE, Amount(1), LedgerTime(0));
    for (operation, expected_count) in [
        (OwnerOperation::Transfer { recipient: SELLER, asset, amount }, 1),
        (create_withdrawal(asset, 1), 1),
        (OwnerOperation::Lock { asset: AssetId(2), amount, lock_deadline }, 1),
        (OwnerOperation::Lock { asset, amount, lock_deadline }, 0),
        (OwnerOperation::SetLockDeadline { lock_deadline }, 0),
    ] {
        let mut chain = create_chain();
        let batches = create_trade_batches(&mut chain, 1);
        assert!(chain.ledger.preexecute_batch(&batches[0]));
        assert_eq!(
            chain.commit_transaction(chain.create_command(BUYER, operation.clone())).err(),
            None
        );
        let batch_count = chain.ledger.get_preexecuted_position().next_batch_sequence;
        assert_eq!(batch_count, expected_count, "{operation:?}");
    }
}

#[test]
fn a_deposit_to_an_owner_key_of_the_same_block_reverts_that_accounts_unlock() {
    let (mut chain, new_account) = (create_chain(), AccountId(99));
    let batch = chain.create_batch(&[create_unlock_receipt(0, BUYER, QUOTE, 1)]);
    let mut ledger = chain.ledger.clone();
    assert!(ledger.preexecute_batch(&batch));
    let signer = chain.genesis.create_owner(new_account);
    let message = bexley_types::create_owner_key_message(&chain.genesis.chain_id, BUYER, 0);
    let (owner_key, signature) = (signer.get_public_key(), signer.sign_message(&message));
    let transactions = [
        chain.create_command(BUYER, OwnerOperation::SetOwnerKey { owner_key, signature }),
        chain.create_deposit(new_account, QUOTE, Amount(5)),
    ];
    let block = chain.commit_block(1, &transactions, &[batch]).unwrap();
    let deposited = bexley_types::TransactionEffect::Deposited { account: BUYER };
    assert_eq!(block.block.get_transactions()[1].outcome, Ok(deposited));
    ledger.apply_finalized_block(&block).unwrap();
}
