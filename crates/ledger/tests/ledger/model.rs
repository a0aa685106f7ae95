//! A reference model of balances. It follows finalized blocks, takes their outcomes as claims, and
//! refunds eagerly, so it shares no logic with the ledger's lazy refund or its tables.

use std::collections::{BTreeMap, BTreeSet};

use bexley_ledger::Ledger;
use bexley_types::{
    AccountId, Amount, AssetId, ExecutedTransaction, IdempotencyKey, IssuerOperation, LedgerTime,
    Market, MarketId, OwnerOperation, Receipt, ReceiptBody, ReceiptOutcome, Sender,
    SettlementBlock, Side, Timestamp, TransactionEffect, Withdrawal,
    client_protocol::{AccountSelector, AccountView},
};

use crate::support::*;

#[derive(Clone, Debug, Default, PartialEq)]
struct Account {
    available: BTreeMap<AssetId, i128>,
    locked: BTreeMap<AssetId, i128>,
    lock_deadline: LedgerTime,
    has_automatic_lock: bool,
    parent: Option<AccountId>,
}

impl From<AccountView> for Account {
    fn from(view: AccountView) -> Self {
        let mut account = Self { lock_deadline: view.lock_deadline, ..Self::default() };
        for balance in view.balances {
            add_atoms(&mut account.available, balance.asset, balance.available.0.into());
            add_atoms(&mut account.locked, balance.asset, balance.locked.0.into());
        }
        account
    }
}

fn add_atoms(amounts: &mut BTreeMap<AssetId, i128>, asset: AssetId, change: i128) {
    *amounts.entry(asset).or_default() += change;
    assert!(amounts[&asset] >= 0, "asset {asset} is overdrawn");
    amounts.retain(|_, amount| *amount != 0);
}

fn list_accounts(ledger: &Ledger) -> BTreeMap<AccountId, Account> {
    let views = (0..).map_while(|id| ledger.get_account_view(AccountSelector::Id(AccountId(id))));
    let create_entry = |view: AccountView| {
        let (id, settings) = (view.account, ledger.get_account_settings(view.account).unwrap());
        let (has_automatic_lock, parent) = (settings.has_automatic_lock, settings.parent);
        (id, Account { has_automatic_lock, parent, ..view.into() })
    };
    views.map(create_entry).collect()
}

#[derive(Clone, Default)]
pub struct Model {
    accounts: BTreeMap<AccountId, Account>,
    markets: Vec<Market>,
    settled_ids: BTreeSet<(MarketId, u64)>,
    clock: LedgerTime,
    automatic_deadline: Option<LedgerTime>,
    retained_keys: BTreeMap<(Sender, IdempotencyKey), Timestamp>,
    pub open_withdrawals: BTreeMap<(AssetId, u64), (AccountId, Amount)>,
}

impl Model {
    pub fn new(ledger: &Ledger) -> Self {
        let (accounts, markets) = (list_accounts(ledger), ledger.get_markets().to_vec());
        Self { accounts, markets, clock: ledger.get_clock(), ..Self::default() }
    }

    pub fn apply_block(&mut self, block: &SettlementBlock) {
        self.clock = block.block.get_header().as_settlement().unwrap().ledger_clock;
        if self.automatic_deadline.take_if(|it| *it < self.clock.add_us(TTL_US)).is_some() {
            self.accounts.values_mut().for_each(|account| account.has_automatic_lock = false);
        }
        for account in
            self.accounts.values_mut().filter(|account| self.clock > account.lock_deadline)
        {
            for (asset, amount) in std::mem::take(&mut account.locked) {
                add_atoms(&mut account.available, asset, amount);
            }
        }
        for entry in block.block.get_transactions() {
            self.apply_transaction(entry, block.block.get_header().timestamp);
        }
        for (batch, receipt, outcome) in block.iter_receipts() {
            if outcome == ReceiptOutcome::Settled {
                self.apply_receipt(&receipt, batch.get_header().deadline);
            }
        }
        if let Some(deadline) = &mut self.automatic_deadline
            && deadline.get_us_since(self.clock) <= AUTOMATIC_LOCK_US - TTL_US
            && block.payloads.iter().any(|batch| batch.get_header().deadline >= self.clock)
        {
            *deadline = self.clock.add_us(AUTOMATIC_LOCK_US);
            for account in self.accounts.values_mut().filter(|it| it.has_automatic_lock) {
                account.lock_deadline = *deadline;
            }
        }
    }

    fn enable_automatic_lock(&mut self, account: AccountId) {
        let account = self.accounts.get_mut(&account).unwrap();
        let deadline = self.automatic_deadline.get_or_insert(self.clock.add_us(AUTOMATIC_LOCK_US));
        (account.lock_deadline, account.has_automatic_lock) = (*deadline, true);
        for (asset, amount) in std::mem::take(&mut account.available) {
            add_atoms(&mut account.locked, asset, amount);
        }
    }

    fn credit_payment(&mut self, account: AccountId, asset: AssetId, amount: Amount) {
        let account = self.accounts.entry(account).or_default();
        let amounts =
            if account.has_automatic_lock { &mut account.locked } else { &mut account.available };
        add_atoms(amounts, asset, amount.0.into());
    }

    fn apply_transaction(&mut self, entry: &ExecutedTransaction, timestamp: Timestamp) {
        if let Some(command) = entry.transaction.get_keyed_command() {
            let id = (command.get_sender(), command.idempotency_key);
            let is_retained = self.retained_keys.get(&id).is_some_and(|it| timestamp <= *it);
            assert!(!(is_retained && entry.is_recorded()), "a key executed twice");
            // A command that is reported as a repetition must never execute either.
            let is_repetition =
                entry.outcome.as_ref().is_err_and(|it| it.get_first_height().is_some());
            if entry.is_recorded() || is_repetition {
                let until = if is_repetition { command.expires_at } else { command.retain_until };
                let retained_until = self.retained_keys.entry(id).or_default();
                *retained_until = until.max(*retained_until);
            }
        }
        let Ok(effect) = entry.outcome else { return };
        if let Some((account, operation)) = entry.transaction.get_owner_operation() {
            self.apply_command(account, operation);
            if let TransactionEffect::SubaccountCreated { account: id } = effect
                && !self.accounts.contains_key(&id)
            {
                self.accounts.insert(id, Account { parent: Some(account), ..Account::default() });
                self.enable_automatic_lock(id);
            }
        }
        if let Some(Withdrawal {
            account, asset, amount, payout_sequence: Some(sequence), ..
        }) = entry.to_withdrawal()
        {
            self.open_withdrawals.insert((asset, sequence), (account, amount));
        }
        let Some((asset, operation, _)) = entry.transaction.get_issuer_operation() else { return };
        match (operation, effect) {
            (IssuerOperation::Deposit { amount, .. }, TransactionEffect::Deposited { account })
            | (IssuerOperation::DepositToAccount { account, amount }, _) => {
                self.credit_payment(account, asset, amount);
            }
            (IssuerOperation::Refund { payout_sequence, .. }, _) => {
                let (account, amount) =
                    self.open_withdrawals.remove(&(asset, payout_sequence)).unwrap();
                self.credit_payment(account, asset, amount);
            }
            (IssuerOperation::MarkPaid { payout_sequence }, _) => {
                self.open_withdrawals.remove(&(asset, payout_sequence)).unwrap();
            }
            _ => {}
        }
    }

    fn add_available(&mut self, account: AccountId, asset: AssetId, change: i128) {
        add_atoms(&mut self.accounts.entry(account).or_default().available, asset, change);
    }

    fn add_locked(
        &mut self,
        account: AccountId,
        asset: AssetId,
        change: i128,
        deadline: LedgerTime,
    ) {
        let account = self.accounts.get_mut(&account).unwrap();
        assert!(
            self.clock <= deadline && deadline <= account.lock_deadline,
            "a deadline has passed"
        );
        add_atoms(&mut account.locked, asset, change);
    }

    fn set_deadline(&mut self, account: AccountId, deadline: LedgerTime) {
        self.accounts.get_mut(&account).unwrap().lock_deadline =
            deadline.max(self.clock.add_us(TTL_US));
    }

    fn apply_command(&mut self, account: AccountId, operation: &OwnerOperation) {
        match *operation {
            OwnerOperation::Withdraw { asset, amount, .. }
            | OwnerOperation::WithdrawEncrypted { asset, amount, .. } => {
                self.add_available(account, asset, -i128::from(amount.0))
            }
            OwnerOperation::Transfer { recipient, asset, amount } => {
                self.add_available(account, asset, -i128::from(amount.0));
                self.credit_payment(recipient, asset, amount);
            }
            OwnerOperation::Lock { asset, amount, lock_deadline } => {
                if !self.accounts[&account].has_automatic_lock {
                    self.set_deadline(
                        account,
                        lock_deadline.max(self.accounts[&account].lock_deadline),
                    );
                }
                self.add_available(account, asset, -i128::from(amount.0));
                self.add_locked(account, asset, amount.0.into(), self.clock);
            }
            OwnerOperation::SetLockDeadline { lock_deadline } => {
                self.accounts.get_mut(&account).unwrap().has_automatic_lock = false;
                self.set_deadline(account, lock_deadline)
            }
            OwnerOperation::EnableAutomaticLock => self.enable_automatic_lock(account),
            OwnerOperation::AddTradingKey(_)
            | OwnerOperation::RevokeTradingKey { .. }
            | OwnerOperation::SetOwnerKey { .. }
            | OwnerOperation::SetCancelAfterClosure { .. }
            | OwnerOperation::CreateSubaccount { .. } => {}
        }
    }

    fn apply_receipt(&mut self, receipt: &Receipt, deadline: LedgerTime) {
        assert!(
            self.settled_ids.insert((receipt.market, receipt.sequence)),
            "a receipt settled twice"
        );
        let (rates, fills) = match &receipt.body {
            ReceiptBody::Fills { fee_rates, fills, .. } => (fee_rates, fills),
            ReceiptBody::Safeguard { .. } => return,
            &ReceiptBody::Move { account, recipient, asset, atoms } => {
                let [left, right] =
                    [account, recipient].map(|id| self.accounts[&id].parent.unwrap_or(id));
                assert_eq!(left, right, "funds left their family");
                self.add_locked(account, asset, -i128::from(atoms), deadline);
                return self.add_locked(recipient, asset, atoms.into(), deadline);
            }
            &ReceiptBody::Unlock { account, asset, atoms } => {
                self.add_locked(account, asset, -i128::from(atoms), deadline);
                return self.add_available(account, asset, atoms.into());
            }
        };
        let market = self.markets[usize::from(receipt.market.0)];
        for fill in fills {
            let (maker, taker) = (
                (fill.maker_account, u32::try_from(rates.maker_ppm).unwrap()),
                (fill.taker_account, rates.taker_ppm),
            );
            let (buyer, seller) =
                if fill.taker_side == Side::Buy { (taker, maker) } else { (maker, taker) };
            let base = fill.quantity_lots * market.base_atoms_per_lot;
            let quote = fill.quantity_lots * fill.price_ticks * market.quote_atoms_per_tick_lot;
            for (payer, payee, asset, atoms) in [
                (seller, buyer, market.base_asset, base),
                (buyer, seller, market.quote_asset, quote),
            ] {
                let fee = (i128::from(atoms) * i128::from(payee.1) + 999_999) / 1_000_000;
                self.add_locked(payer.0, asset, -i128::from(atoms), deadline);
                self.add_locked(payee.0, asset, i128::from(atoms) - fee, deadline);
                self.add_available(FEE_ACCOUNT, asset, fee);
            }
        }
    }

    pub fn assert_matches(&self, ledger: &Ledger) {
        assert!(list_accounts(ledger) == self.accounts, "the ledger differs from the model");
        for (listed, asset) in ledger.get_view().assets.iter().zip((0..).map(AssetId)) {
            let tables =
                self.accounts.values().flat_map(|account| [&account.available, &account.locked]);
            let total: i128 = tables.filter_map(|amounts| amounts.get(&asset)).sum();
            assert_eq!(
                total,
                listed.supply.0.into(),
                "the supply of asset {asset} is not conserved"
            );
        }
    }
}

fn commit_trade() -> (Model, bexley_ledger::fixtures::TestChain, SettlementBlock) {
    let mut chain = create_chain();
    let (model, batches) = (Model::new(&chain.ledger), create_trade_batches(&mut chain, 1));
    let block = chain.commit_block(0, &[], &batches).unwrap();
    (model, chain, block)
}

#[test]
#[should_panic(expected = "differs from the model")]
fn detects_an_unexplained_balance_change() {
    let (model, chain, _) = commit_trade();
    model.assert_matches(&chain.ledger);
}

#[test]
#[should_panic(expected = "settled twice")]
fn detects_a_repeated_settlement() {
    let (mut model, _, block) = commit_trade();
    model.apply_block(&block);
    model.apply_block(&block);
}

#[test]
#[should_panic(expected = "a deadline has passed")]
fn detects_a_settlement_after_the_deadline() {
    let (mut model, ..) = commit_trade();
    model.clock = LedgerTime(1);
    model.apply_receipt(&create_trade(0), LedgerTime(0));
}
