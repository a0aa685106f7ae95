//! Seeded random histories, checked after every block against the model, a follower, a restored
//! snapshot, and a validator that speculates and reverts.

use std::collections::{BTreeSet, VecDeque};

use bexley_ledger::{
    BlockError, Ledger, SignatureVerifier,
    fixtures::{
        TestChain, TestConfig, create_fill, create_fills_receipt, create_move_receipt,
        create_unlock_receipt,
    },
};
use bexley_types::{
    AccountId, Amount, AssetId, Ed25519PublicKey, EpochStatus, IssuerOperation, KeyedCommand,
    KeyedOperation, LedgerTime, MarketId, OwnerOperation, Receipt, ReceiptOutcome, SettlementBlock,
    Side, TradingKey, Transaction,
    client_protocol::{AccountSelector, EpochStart},
};
use rand::{Rng, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::{model::Model, support::*};

const SEED_COUNT: u64 = 24;
/// These further seeds also have automatic locks, sub-accounts and long outages of the matchers.
const FAMILY_SEED_COUNT: u64 = 8;
const BLOCK_COUNT: usize = 200;
/// Deposits then open accounts across the end of a page of the account table.
const ACCOUNT_COUNT: u32 = 30;
const MARKET_COUNT: u16 = 12;

struct Generator {
    chain: TestChain,
    random: ChaCha8Rng,
    keyed_commands: Vec<KeyedCommand>,
    has_families: bool,
}

impl Generator {
    fn new(seed: u64) -> Self {
        let mut config = TestConfig {
            account_count: ACCOUNT_COUNT,
            market_count: MARKET_COUNT,
            available: Amount(4_000),
            locked: Amount(4_000),
            lock_deadline: LedgerTime(10 * TTL_US),
            ..create_config()
        };
        let has_families = seed >= SEED_COUNT;
        if has_families {
            config.parameters.max_clock_step_us = u64::MAX;
        }
        Self {
            has_families,
            chain: TestChain::new(create_crypto(), config),
            random: ChaCha8Rng::seed_from_u64(seed),
            keyed_commands: Vec::new(),
        }
    }

    /// Draws the fee account, one of the last eight accounts, or the next to open.
    fn draw_account(&mut self) -> AccountId {
        let count = self.chain.ledger.get_account_count();
        AccountId(if self.random.random_ratio(1, 20) {
            0
        } else {
            self.random.random_range(count - 8..=count)
        })
    }

    /// Amounts are coarse, so that balances often reach exactly zero.
    fn draw_funds(&mut self) -> (AssetId, Amount) {
        (
            AssetId(self.random.random_range(0..=MARKET_COUNT)),
            Amount(1_000 * self.random.random_range(0..5)),
        )
    }

    fn draw_operation(&mut self) -> OwnerOperation {
        let (asset, amount) = self.draw_funds();
        let lock_deadline =
            self.chain.ledger.get_clock().add_us(self.random.random_range(0..8 * TTL_US));
        let public_key = Ed25519PublicKey([self.random.random_range(1..3); 32]);
        if self.has_families && self.random.random_ratio(1, 6) {
            return match self.random.random_range(0..10) {
                index @ 0..2 => OwnerOperation::CreateSubaccount { name: index.to_string() },
                _ => OwnerOperation::EnableAutomaticLock,
            };
        }
        match self.random.random_range(0..12) {
            0 => create_withdrawal(asset, amount.0),
            1 => OwnerOperation::Transfer { recipient: self.draw_account(), asset, amount },
            2 => OwnerOperation::SetLockDeadline { lock_deadline },
            3 => OwnerOperation::AddTradingKey(TradingKey::new(public_key, None)),
            4 => OwnerOperation::RevokeTradingKey { public_key },
            5..8 => OwnerOperation::Lock { asset: QUOTE, amount, lock_deadline },
            _ => OwnerOperation::Lock { asset, amount, lock_deadline },
        }
    }

    fn draw_account_transaction(&mut self) -> Transaction {
        let (account, (asset, amount), operation) =
            (self.draw_account(), self.draw_funds(), self.draw_operation());
        if account.0 == self.chain.ledger.get_account_count() || self.random.random_ratio(1, 4) {
            let does_open = self.random.random_ratio(1, 10);
            let account = AccountId(
                account.0.min(self.chain.ledger.get_account_count() - u32::from(!does_open)),
            );
            return self.chain.create_deposit(account, asset, amount);
        }
        self.chain.create_command(account, operation)
    }

    fn draw_issuer_operation(&mut self, model: &Model) -> KeyedOperation {
        let (account, (asset, amount)) = (self.draw_account(), self.draw_funds());
        let (asset, operation) =
            match (model.open_withdrawals.first_key_value(), self.random.random_range(0..4)) {
                (Some((&(asset, payout_sequence), _)), 0) => {
                    (asset, IssuerOperation::MarkPaid { payout_sequence })
                }
                (Some((&(asset, payout_sequence), _)), 1) => {
                    (asset, IssuerOperation::Refund { payout_sequence, account, amount })
                }
                (Some((&(asset, payout_sequence), &(account, amount))), 2) => {
                    (asset, IssuerOperation::Refund { payout_sequence, account, amount })
                }
                _ => (asset, IssuerOperation::DepositToAccount { account, amount }),
            };
        KeyedOperation::Issuer { asset, operation, reference: String::new() }
    }

    /// Draws a new command, a recent one's bytes, or a recent one with new times. Keys collide, and
    /// their retentions end within a few blocks.
    fn draw_keyed_transaction(&mut self, model: &Model) -> Transaction {
        let recent = self.keyed_commands.iter().nth_back(self.random.random_range(0..12)).cloned();
        let mut command = match (recent, self.random.random_range(0..6)) {
            (Some(command), 0) => return self.chain.sign_keyed_command(command),
            (Some(command), 1) => command,
            (_, kind) => {
                let last_account = self.chain.ledger.get_account_count() - 1;
                let account = AccountId(self.draw_account().0.min(last_account));
                let operation = match kind {
                    2 => self.draw_issuer_operation(model),
                    _ => KeyedOperation::Owner { account, operation: self.draw_operation() },
                };
                self.chain.create_keyed_command(self.random.random_range(0..40), operation)
            }
        };
        command.expires_at =
            self.chain.header.timestamp.add_us(self.random.random_range(0..8 * STEP_US));
        command.retain_until = command.expires_at.add_us(self.random.random_range(0..STEP_US));
        self.keyed_commands.push(command.clone());
        self.chain.sign_keyed_command(command)
    }

    fn draw_epoch_transaction(&mut self) -> Option<Transaction> {
        let view = self.chain.ledger.get_view();
        let epoch =
            self.random.random_range(view.next_epoch.0.saturating_sub(3)..view.next_epoch.0);
        let unresolved_count = self.chain.batches.len() - view.next_batch_sequence as usize;
        let listed_count =
            self.random.random_range(unresolved_count.saturating_sub(1)..=self.chain.batches.len());
        let drain_period_us = self.random.random_range(0..3) * STEP_US;
        match self.random.random_range(0..20) {
            0..3 => Some(self.chain.create_schedule(0..self.random.random_range(4..8))),
            3..9 => view.scheduled_set.map(|_| self.chain.create_seal(listed_count)),
            9 => Some(create_closure(
                &self.chain,
                epoch,
                view.epochs[epoch as usize].status,
                drain_period_us,
            )),
            _ => None,
        }
    }

    /// The recipient is in the sender's family, or is the sender.
    fn draw_move(&mut self, sequence: u64) -> Receipt {
        let (account, ledger) = (self.draw_account(), &self.chain.ledger);
        let parent = ledger.get_families().get_root(account);
        let family = ledger.iter_subaccounts(parent).chain([parent]);
        let recipient = family.choose(&mut self.random).unwrap();
        let view = ledger.get_account_view(AccountSelector::Id(account));
        let balance = view.and_then(|view| view.balances.into_iter().choose(&mut self.random));
        create_move_receipt(
            sequence,
            (account, recipient),
            balance.map_or(QUOTE, |it| it.asset),
            500,
        )
    }

    fn draw_receipt(&mut self, earlier_receipts: &[Receipt]) -> Receipt {
        let is_move = self.has_families && self.random.random_ratio(1, 3);
        let index = if is_move { 0 } else { self.random.random_range(0..=MARKET_COUNT) };
        let market = MarketId(index.wrapping_sub(1));
        let last_receipt = earlier_receipts.iter().rfind(|receipt| receipt.market == market);
        let next_sequence = last_receipt
            .map_or(self.chain.ledger.get_next_receipt_sequence(market), |receipt| {
                receipt.sequence + 1
            });
        let sequence = next_sequence.saturating_sub(self.random.random_ratio(1, 20).into());
        if is_move {
            return self.draw_move(sequence);
        }
        if market == MarketId::UNLOCK {
            let (asset, amount) = self.draw_funds();
            return create_unlock_receipt(sequence, self.draw_account(), asset, amount.0);
        }
        let fills = (0..self.random.random_range(1..3)).map(|_| {
            let mut fill = create_fill(
                self.draw_account().0,
                self.draw_account().0,
                self.random.random_range(1..500),
                1,
            );
            fill.taker_side = if self.random.random() { Side::Buy } else { Side::Sell };
            fill
        });
        create_fills_receipt(market, sequence, FEE_RATES, fills.collect())
    }

    /// Keeps the matchers' chain as honest matchers would: it restarts with the books, and grows
    /// only in an active epoch.
    fn extend_batches(&mut self) {
        let view = self.chain.ledger.get_view();
        let consumed_count = view.next_batch_sequence as usize;
        let is_void = |batch: &bexley_types::ReceiptBatch| {
            batch.get_header().book_generation != view.book_generation
        };
        if self.chain.batches.get(consumed_count).is_some_and(is_void) {
            self.chain.batches.truncate(consumed_count);
        }
        if view.epochs.last().unwrap().status == EpochStatus::Active {
            let bodies = self.chain.batches[consumed_count..]
                .iter()
                .flat_map(|batch| batch.get_body().iter());
            let mut receipts: Vec<_> =
                bodies.map(|bytes| Receipt::decode(bytes).unwrap()).collect();
            let first_index = receipts.len();
            for _ in 0..self.random.random_range(0..12) {
                receipts.push(self.draw_receipt(&receipts));
            }
            self.chain.create_batch(&receipts[first_index..]);
        }
    }

    /// Proposes as a leader does: without the batches from the first that the ledger refuses.
    fn commit_block(&mut self, model: &Model) -> SettlementBlock {
        self.extend_batches();
        let mut transactions: Vec<_> = (0..6).map(|_| self.draw_account_transaction()).collect();
        transactions.extend((0..3).map(|_| self.draw_keyed_transaction(model)));
        transactions.extend(self.draw_epoch_transaction());
        let unresolved = &self.chain.batches
            [self.chain.ledger.get_replay_position().next_batch_sequence as usize..];
        let batch_count =
            if self.random.random_ratio(1, 3) { self.random.random_range(0..9) } else { 0 };
        let mut batches = unresolved[..unresolved.len().min(batch_count)].to_vec();
        let mut elapsed_us = self.random.random_range(0..2 * STEP_US);
        if self.has_families && self.random.random_ratio(1, 50) {
            elapsed_us = AUTOMATIC_LOCK_US - self.random.random_range(0..4 * TTL_US);
        }
        let before = encode_state(&self.chain.ledger);
        loop {
            match self.chain.commit_block(elapsed_us, &transactions, &batches) {
                Ok(block) => return block,
                Err(BlockError::InvalidBatch { index, .. }) => batches.truncate(index),
                Err(error) => panic!("unexpected {error}"),
            }
            assert!(
                encode_state(&self.chain.ledger) == before,
                "a refused block changed the state"
            );
        }
    }
}

/// Runs up to four blocks ahead of finality, and reverts and executes some of them again.
struct Speculator {
    ledger: Ledger,
    verifier: SignatureVerifier,
    /// Each speculative block with the state before it.
    pending: VecDeque<(SettlementBlock, Ledger)>,
}

impl Speculator {
    fn execute_block(&mut self, block: &SettlementBlock) {
        self.ledger.execute_proposal(&block.block, &block.payloads, &mut self.verifier).unwrap();
    }

    fn follow_block(&mut self, block: &SettlementBlock, parent: Ledger, random: &mut ChaCha8Rng) {
        self.execute_block(block);
        self.pending.push_back((block.clone(), parent));
        let finalized = &self.pending[0].1;
        assert!(encode_state(&self.ledger) == encode_state(finalized), "revert is not exact");
        assert_eq!(self.ledger.get_view(), finalized.get_view());
        for selector in
            (0..self.ledger.get_account_count()).map(|id| AccountSelector::Id(AccountId(id)))
        {
            assert_eq!(
                self.ledger.get_account_view(selector),
                finalized.get_account_view(selector)
            );
        }
        for id in (0..self.ledger.get_account_count()).map(AccountId) {
            assert_eq!(self.ledger.get_account_settings(id), finalized.get_account_settings(id));
        }
        let keyed = self.pending.iter().flat_map(|(block, _)| block.block.get_transactions());
        let ids = (keyed.filter_map(|executed| executed.transaction.get_keyed_command()))
            .map(|command| (command.get_sender(), command.idempotency_key));
        for (sender, key) in ids.chain(finalized.iter_idempotency_deadlines().map(|(id, _)| id)) {
            assert_eq!(
                self.ledger.get_idempotency_record(sender, key),
                finalized.get_idempotency_record(sender, key)
            );
        }
        let first_index = random.random_range(0..=self.pending.len());
        let reverted: Vec<_> =
            self.pending.range(first_index..).map(|(block, _)| block.clone()).collect();
        reverted.iter().for_each(|_| self.ledger.revert_block());
        reverted.iter().for_each(|block| self.execute_block(block));
        for _ in random.random_range(0..4)..self.pending.len() {
            self.ledger.finalize_block();
            self.pending.pop_front();
        }
    }
}

/// Returns the names of the outcomes and the epoch states that the history reached.
fn check_history(seed: u64) -> BTreeSet<String> {
    let mut generator = Generator::new(seed);
    let genesis = generator.chain.genesis.clone();
    let (mut follower, mut model) = (genesis.create_ledger(), Model::new(&generator.chain.ledger));
    let verifier = SignatureVerifier::new(create_crypto(), genesis.chain_id);
    let mut speculator =
        Speculator { ledger: genesis.create_ledger(), verifier, pending: VecDeque::new() };
    let mut coverage = BTreeSet::new();
    for _ in 0..BLOCK_COUNT {
        let period = generator.chain.ledger.get_lock_period();
        let block = generator.commit_block(&model);
        if period.is_some() && period != generator.chain.ledger.get_lock_period() {
            coverage.insert("EndedPeriod".to_owned());
        }
        let settled = block.iter_receipts().filter(|entry| entry.2 == ReceiptOutcome::Settled);
        coverage.extend(
            settled.filter_map(|it| it.1.body.to_move_changes()).map(|_| "Move".to_owned()),
        );
        speculator.follow_block(&block, follower.clone(), &mut generator.random);
        follower = genesis.restore_ledger(follower.into_chunks()).unwrap();
        follower.apply_finalized_block(&block).unwrap();
        assert!(
            encode_state(&follower) == encode_state(&generator.chain.ledger),
            "a restored ledger diverged"
        );
        model.apply_block(&block);
        model.assert_matches(&follower);
        for executed in block.block.get_transactions() {
            let Some(command) = executed.transaction.get_keyed_command() else { continue };
            let record =
                follower.get_idempotency_record(command.get_sender(), command.idempotency_key);
            let is_first = record.is_some_and(|it| {
                it.height == follower.get_height() && it.outcome == executed.outcome
            });
            assert_eq!(executed.is_recorded(), is_first, "{executed:?}");
            let outcome = format!("{:?}", executed.outcome);
            let names = [
                "AlreadyExecuted",
                "IdempotencyKeyConflict",
                "RefundMismatch",
                "TransactionExpired",
            ];
            coverage.extend(names.into_iter().filter(|it| outcome.contains(it)).map(String::from));
        }
        coverage.extend(list_outcomes(&block).iter().map(|outcome| format!("{outcome:?}")));
        coverage.extend(follower.get_epochs().iter().map(|view| format!("{:?}", view.status)));
    }
    let generations = follower.get_epochs().iter().filter_map(|view| match view.start {
        EpochStart::EmptyBooks { book_generation, .. } => Some(book_generation.0),
        EpochStart::Handover { .. } => None,
    });
    assert!(generations.zip(0..).all(|(actual, expected)| actual == expected));
    coverage
}

#[test]
fn random_histories_keep_every_invariant() {
    let mut coverage = BTreeSet::new();
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        coverage.extend(check_history(seed));
    }
    let expected = [
        "Active",
        "AlreadyExecuted",
        "Closed",
        "Draining",
        "Expired",
        "IdempotencyKeyConflict",
        "RefundMismatch",
        "Rejected(InsufficientLockedFunds)",
        "Rejected(LockDeadlineTooNear)",
        "Rejected(UnexpectedSequence)",
        "Rejected(UnknownAccount)",
        "Sealed",
        "Settled",
        "TransactionExpired",
    ];
    assert_eq!(Vec::from_iter(coverage), expected);
}

#[test]
fn random_histories_of_families_keep_every_invariant() {
    let coverage: BTreeSet<_> =
        (SEED_COUNT..SEED_COUNT + FAMILY_SEED_COUNT).flat_map(check_history).collect();
    assert!(["EndedPeriod", "Move"].iter().all(|name| coverage.contains(*name)), "{coverage:?}");
}
