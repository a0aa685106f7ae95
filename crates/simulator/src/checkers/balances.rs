//! A model of funds that shares no logic with the ledger. It refunds eagerly, predicts each
//! outcome, and is compared with the ledger after every block.

use std::collections::{BTreeMap, BTreeSet};

use bexley_ledger::Ledger;
use bexley_types::{
    AccountId, AssetId, BlockHeight, ChainParameters, Ed25519PublicKey, ExecutedTransaction,
    FeeRates, Fill, IssuerOperation, Market, OwnerOperation, ProtocolConfig, ReceiptBody,
    ReceiptOutcome, Sender, SettlementBlock, Side, Timestamp,
    client_protocol::{AccountSelector, AccountView},
};

use super::{
    idempotency::{BlockTime, KeyModel},
    payouts::PayoutModel,
};
use crate::{
    Coverage,
    report::{CheckResult, create_violation, require},
};

pub(crate) const ASSET_COUNT: usize = 3;
const AUTOMATIC_LOCK_TTL_COUNT: u64 = 144;

/// The coverage path of an operation's success or failure.
type PathResult = Result<&'static str, &'static str>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Funds {
    pub next_nonce: u64,
    pub lock_deadline_us: u64,
    pub available: [u64; ASSET_COUNT],
    pub locked: [u64; ASSET_COUNT],
}

impl From<&AccountView> for Funds {
    fn from(view: &AccountView) -> Self {
        let (next_nonce, lock_deadline_us) = (view.next_nonce, view.lock_deadline.0);
        let mut funds = Self { next_nonce, lock_deadline_us, ..Self::default() };
        for balance in &view.balances {
            funds.available[usize::from(balance.asset.0)] = balance.available.0;
            funds.locked[usize::from(balance.asset.0)] = balance.locked.0;
        }
        funds
    }
}

pub(crate) struct BalanceModel {
    pub accounts: Vec<Funds>,
    pub next_deposit_sequences: [u64; ASSET_COUNT],
    pub clock_us: u64,
    pub keys: KeyModel,
    pub payouts: PayoutModel,
    /// Indexed by asset.
    encryption_keys: Vec<Option<Ed25519PublicKey>>,
    timestamp: Timestamp,
    parameters: ChainParameters,
    owners: BTreeMap<Ed25519PublicKey, usize>,
    /// By parent and name.
    subaccounts: BTreeMap<(AccountId, String), AccountId>,
    automatic_accounts: BTreeSet<usize>,
    automatic_deadline_us: Option<u64>,
    /// The genesis supply plus deposits and refunds, minus withdrawals.
    supplies: [u64; ASSET_COUNT],
    /// `accounts` after each block.
    history: Vec<Vec<Funds>>,
}

fn list_accounts(ledger: &Ledger) -> impl Iterator<Item = AccountView> + '_ {
    (0..).map_while(|account| ledger.get_account_view(AccountSelector::Id(AccountId(account))))
}

fn sum_balances(accounts: &[Funds]) -> [u64; ASSET_COUNT] {
    std::array::from_fn(|asset| accounts.iter().map(|f| f.available[asset] + f.locked[asset]).sum())
}

/// Returns `false`, changing nothing, if `balance` is below `atoms`.
fn debit_balance(balance: &mut u64, atoms: u64) -> bool {
    balance.checked_sub(atoms).map(|remainder| *balance = remainder).is_some()
}

impl BalanceModel {
    pub fn new(ledger: &Ledger) -> Self {
        let accounts: Vec<_> = list_accounts(ledger).map(|view| Funds::from(&view)).collect();
        Self {
            next_deposit_sequences: [0; ASSET_COUNT],
            clock_us: 0,
            keys: KeyModel::default(),
            payouts: PayoutModel::default(),
            encryption_keys: ledger.get_settings_view().encryption_keys,
            timestamp: ledger.get_timestamp(),
            parameters: *ledger.get_parameters(),
            owners: list_accounts(ledger).map(|view| view.owner_key).zip(0..).collect(),
            subaccounts: BTreeMap::new(),
            automatic_accounts: BTreeSet::new(),
            automatic_deadline_us: None,
            supplies: sum_balances(&accounts),
            history: vec![accounts.clone()],
            accounts,
        }
    }

    pub fn find_funds(&self, height: BlockHeight, account: AccountId) -> Option<Funds> {
        self.history.get(height.0 as usize)?.get(account.0 as usize).copied()
    }

    /// `ledger` has applied `block`.
    pub fn check_block(
        &mut self,
        block: &SettlementBlock,
        ledger: &Ledger,
        coverage: &mut Coverage,
    ) -> CheckResult {
        self.advance_clock(block.block.get_header().timestamp, coverage);
        for executed in block.block.get_transactions() {
            self.check_transaction(executed, ledger.get_protocol_config(), coverage)?;
        }
        for (batch, receipt, outcome) in block.iter_receipts() {
            let deadline_us = batch.get_header().deadline.0;
            let (expected, path) = match self.clock_us > deadline_us {
                true => (ReceiptOutcome::Expired, "ledger.receipt_expired"),
                false => (ReceiptOutcome::Settled, "ledger.receipt_settled"),
            };
            require!(
                outcome == expected,
                SettleOrRefund,
                "{receipt:?} is {outcome:?}, not {expected:?}"
            );
            coverage.record_path(path);
            if outcome == ReceiptOutcome::Settled {
                let market = ledger.get_markets().get(usize::from(receipt.market.0));
                self.settle_receipt(market, &receipt.body, coverage)?;
            }
        }
        self.renew_automatic_locks(block, coverage);
        self.history.push(self.accounts.clone());
        self.compare_with_ledger(ledger)
    }

    pub(super) fn compare_with_ledger(&self, ledger: &Ledger) -> CheckResult {
        let actual: Vec<_> = list_accounts(ledger).map(|view| Funds::from(&view)).collect();
        let (height, totals, expected) =
            (ledger.get_height(), sum_balances(&actual), &self.accounts);
        require!(
            totals == self.supplies,
            Supply,
            "after block {height}, the balances sum to {totals:?} instead of {:?}",
            self.supplies
        );
        require!(
            actual == *expected,
            SettleOrRefund,
            "after block {height}, the ledger and the model differ: {:?}",
            actual.iter().zip(expected).find(|(actual, expected)| actual != expected)
        );
        Ok(())
    }

    fn advance_clock(&mut self, timestamp: Timestamp, coverage: &mut Coverage) {
        let elapsed_us = timestamp.0 - std::mem::replace(&mut self.timestamp, timestamp).0;
        self.clock_us += elapsed_us.min(self.parameters.max_clock_step_us);
        if self
            .automatic_deadline_us
            .take_if(|it| *it < self.clock_us + self.parameters.receipt_ttl_us)
            .is_some()
        {
            self.automatic_accounts.clear();
        }
        for funds in &mut self.accounts {
            if self.clock_us > funds.lock_deadline_us && funds.locked != [0; ASSET_COUNT] {
                coverage.record_path("ledger.refund");
                let locked = std::mem::take(&mut funds.locked);
                funds.available.iter_mut().zip(locked).for_each(|(total, atoms)| *total += atoms);
            }
        }
    }

    fn renew_automatic_locks(&mut self, block: &SettlementBlock, coverage: &mut Coverage) {
        let ttl_us = self.parameters.receipt_ttl_us;
        if let Some(deadline_us) = &mut self.automatic_deadline_us
            && *deadline_us - self.clock_us <= (AUTOMATIC_LOCK_TTL_COUNT - 1) * ttl_us
            && block.payloads.iter().any(|batch| batch.get_header().deadline.0 >= self.clock_us)
        {
            coverage.record_path("ledger.automatic_lock_renewed");
            *deadline_us = self.clock_us + AUTOMATIC_LOCK_TTL_COUNT * ttl_us;
            for index in &self.automatic_accounts {
                self.accounts[*index].lock_deadline_us = *deadline_us;
            }
        }
    }

    fn enable_automatic_lock(&mut self, index: usize) {
        let deadline_us = self.clock_us + AUTOMATIC_LOCK_TTL_COUNT * self.parameters.receipt_ttl_us;
        let funds = &mut self.accounts[index];
        funds.lock_deadline_us = *self.automatic_deadline_us.get_or_insert(deadline_us);
        let available = std::mem::take(&mut funds.available);
        funds.locked.iter_mut().zip(available).for_each(|(total, atoms)| *total += atoms);
        self.automatic_accounts.insert(index);
    }

    fn credit_payment(&mut self, index: usize, asset: usize, atoms: u64) {
        let Funds { available, locked, .. } = &mut self.accounts[index];
        let amounts = if self.automatic_accounts.contains(&index) { locked } else { available };
        amounts[asset] += atoms;
    }

    fn get_family_root(&self, account: AccountId) -> AccountId {
        self.subaccounts.iter().find(|it| *it.1 == account).map_or(account, |it| it.0.0)
    }

    fn create_subaccount(&mut self, parent: AccountId, name: &str) -> PathResult {
        let key = (parent, name.to_owned());
        if self.get_family_root(parent) != parent {
            return Err("ledger.nested_subaccount");
        } else if !self.subaccounts.contains_key(&key) {
            self.subaccounts.insert(key, AccountId(self.accounts.len() as u32));
            self.accounts.push(Funds::default());
            self.enable_automatic_lock(self.accounts.len() - 1);
        }
        Ok("ledger.subaccount")
    }

    fn check_transaction(
        &mut self,
        ExecutedTransaction { transaction, outcome }: &ExecutedTransaction,
        config: &ProtocolConfig,
        coverage: &mut Coverage,
    ) -> CheckResult {
        let Some((sender, _)) = transaction.get_signer() else { return Ok(()) };
        let height = BlockHeight(self.history.len() as u64);
        let now = BlockTime { height, timestamp: self.timestamp, clock_us: self.clock_us };
        let keyed = transaction.get_keyed_command().map(|command| (command, outcome));
        if let Some(keyed) = keyed
            && self.keys.check_refusal(keyed, now, coverage)?
        {
            return Ok(());
        }
        let next_sequence = match sender {
            Sender::Issuer(asset) => &mut self.next_deposit_sequences[usize::from(asset.0)],
            Sender::Guardian => {
                coverage.record_path(if outcome.is_ok() {
                    "ledger.pause"
                } else {
                    "ledger.pause_failed"
                });
                return Ok(());
            }
            Sender::Account(account) => &mut self.accounts[account.0 as usize].next_nonce,
        };
        if let Some(sequence) = transaction.get_sender_sequence() {
            if *next_sequence != sequence {
                require!(
                    outcome.is_err(),
                    AtMostOnce,
                    "{transaction:?} executes at sequence {next_sequence}"
                );
                return Ok(());
            }
            *next_sequence += 1;
        }
        if let Some(keyed) = keyed {
            coverage.record_path("ledger.keyed_command");
            self.keys.record_execution(keyed, now);
        }
        let path = match (transaction.get_owner_operation(), transaction.get_issuer_operation()) {
            (Some((account, operation)), _) => self.apply_command(account, operation, config),
            (_, Some((asset, operation, _))) => self.apply_issuer_operation(asset, operation),
            _ => unreachable!("a transaction with a signer has an operation"),
        };
        coverage.record_path(path.unwrap_or_else(|failure_path| failure_path));
        require!(
            path.is_ok() == outcome.is_ok(),
            SettleOrRefund,
            "{transaction:?} gets {outcome:?}"
        );
        Ok(())
    }

    fn apply_issuer_operation(&mut self, asset: AssetId, operation: IssuerOperation) -> PathResult {
        let (index, amount, path) = match operation {
            IssuerOperation::DepositToAccount { account, amount } => {
                (account.0 as usize, amount, "ledger.deposit")
            }
            IssuerOperation::Deposit { owner_key, amount } => {
                let index = *self.owners.entry(owner_key).or_insert_with(|| {
                    self.accounts.push(Funds::default());
                    self.accounts.len() - 1
                });
                (index, amount, "ledger.deposit")
            }
            IssuerOperation::Refund { payout_sequence, account, amount } => {
                self.payouts.resolve_withdrawal(asset, payout_sequence, Some((account, amount)))?;
                (account.0 as usize, amount, "ledger.withdrawal_refunded")
            }
            IssuerOperation::MarkPaid { payout_sequence } => {
                self.payouts.resolve_withdrawal(asset, payout_sequence, None)?;
                return Ok("ledger.withdrawal_paid");
            }
            IssuerOperation::SetEncryptionKey { encryption_key } => {
                self.encryption_keys[usize::from(asset.0)] = encryption_key;
                return Ok("ledger.encryption_key_set");
            }
        };
        self.credit_payment(index, usize::from(asset.0), amount.0);
        self.supplies[usize::from(asset.0)] += amount.0;
        Ok(path)
    }

    fn apply_command(
        &mut self,
        account: AccountId,
        operation: &OwnerOperation,
        config: &ProtocolConfig,
    ) -> PathResult {
        let min_deadline_us = self.clock_us + self.parameters.receipt_ttl_us;
        let funds = &mut self.accounts[account.0 as usize];
        let mut debit_available = |asset: AssetId, atoms| {
            let asset = usize::from(asset.0);
            debit_balance(&mut funds.available[asset], atoms)
                .then_some(asset)
                .ok_or("ledger.insufficient_funds")
        };
        Ok(match *operation {
            OwnerOperation::WithdrawEncrypted { asset, ref encrypted_destination, .. }
                if self.encryption_keys[usize::from(asset.0)]
                    != Some(encrypted_destination.encryption_key) =>
            {
                return Err("ledger.encryption_key_mismatch");
            }
            OwnerOperation::Withdraw { asset, amount, .. }
            | OwnerOperation::WithdrawEncrypted { asset, amount, .. } => {
                self.supplies[debit_available(asset, amount.0)?] -= amount.0;
                self.payouts.add_withdrawal(asset, (account, amount), config);
                match operation {
                    OwnerOperation::Withdraw { .. } => "ledger.withdrawal",
                    _ => "ledger.encrypted_withdrawal",
                }
            }
            OwnerOperation::Transfer { recipient, asset, amount } => {
                let asset = debit_available(asset, amount.0)?;
                self.credit_payment(recipient.0 as usize, asset, amount.0);
                "ledger.transfer"
            }
            OwnerOperation::Lock { asset, amount, lock_deadline } => {
                let asset = debit_available(asset, amount.0)?;
                funds.locked[asset] += amount.0;
                if !self.automatic_accounts.contains(&(account.0 as usize)) {
                    funds.lock_deadline_us =
                        funds.lock_deadline_us.max(lock_deadline.0).max(min_deadline_us);
                }
                "ledger.lock"
            }
            OwnerOperation::SetLockDeadline { lock_deadline } => {
                funds.lock_deadline_us = lock_deadline.0.max(min_deadline_us);
                self.automatic_accounts.remove(&(account.0 as usize));
                "ledger.lock_deadline_set"
            }
            OwnerOperation::AddTradingKey(_) | OwnerOperation::RevokeTradingKey { .. } => {
                "ledger.trading_key"
            }
            OwnerOperation::SetCancelAfterClosure { .. } => "ledger.cancel_after_closure",
            OwnerOperation::SetOwnerKey { .. } => unreachable!("no client changes its owner key"),
            OwnerOperation::EnableAutomaticLock => {
                self.enable_automatic_lock(account.0 as usize);
                "ledger.automatic_lock"
            }
            OwnerOperation::CreateSubaccount { ref name } => {
                self.create_subaccount(account, name)?
            }
        })
    }

    fn debit_locked(&mut self, account: AccountId, asset: AssetId, atoms: u64) -> CheckResult {
        let funds = &mut self.accounts[account.0 as usize];
        require!(
            debit_balance(&mut funds.locked[usize::from(asset.0)], atoms),
            SettleOrRefund,
            "a receipt takes {atoms} locked atoms of asset {asset} from {funds:?}"
        );
        Ok(())
    }

    fn settle_receipt(
        &mut self,
        market: Option<&Market>,
        body: &ReceiptBody,
        coverage: &mut Coverage,
    ) -> CheckResult {
        match *body {
            ReceiptBody::Safeguard { .. } => Ok(()),
            ReceiptBody::Unlock { account, asset, atoms } => {
                coverage.record_path("ledger.unlock");
                self.accounts[account.0 as usize].available[usize::from(asset.0)] += atoms;
                self.debit_locked(account, asset, atoms)
            }
            ReceiptBody::Move { account, recipient, asset, atoms } => {
                coverage.record_path("ledger.move");
                require!(
                    self.get_family_root(account) == self.get_family_root(recipient),
                    SettleOrRefund,
                    "{body:?} leaves its family"
                );
                self.accounts[recipient.0 as usize].locked[usize::from(asset.0)] += atoms;
                self.debit_locked(account, asset, atoms)
            }
            ReceiptBody::Fills { fee_rates, ref fills, .. } => {
                let market =
                    market.ok_or_else(|| create_violation!(SettleOrRefund, "unknown market"))?;
                if fee_rates.maker_ppm < 0 {
                    coverage.record_path("ledger.rebate");
                }
                fills.iter().try_for_each(|fill| self.settle_fill(market, fee_rates, fill))
            }
        }
    }

    fn settle_fill(&mut self, market: &Market, rates: FeeRates, fill: &Fill) -> CheckResult {
        require!(
            self.get_family_root(fill.maker_account) != self.get_family_root(fill.taker_account),
            SettleOrRefund,
            "{fill:?} is within one family"
        );
        let base = (market.base_asset, fill.quantity_lots * market.base_atoms_per_lot);
        let quote_atoms = fill.quantity_lots * fill.price_ticks * market.quote_atoms_per_tick_lot;
        let quote = (market.quote_asset, quote_atoms);
        let (to_taker, to_maker) =
            if fill.taker_side == Side::Buy { (base, quote) } else { (quote, base) };
        let maker_ppm = rates.maker_ppm.max(0).unsigned_abs();
        for (payer, payee, (asset, atoms), rate_ppm) in [
            (fill.maker_account, fill.taker_account, to_taker, rates.taker_ppm),
            (fill.taker_account, fill.maker_account, to_maker, maker_ppm),
        ] {
            self.debit_locked(payer, asset, atoms)?;
            let (asset, fee) =
                (usize::from(asset.0), (atoms * u64::from(rate_ppm)).div_ceil(1_000_000));
            self.accounts[payee.0 as usize].locked[asset] += atoms - fee;
            self.accounts[self.parameters.fee_account.0 as usize].available[asset] += fee;
        }
        let rebate = to_taker.1 * u64::from(rates.maker_ppm.min(0).unsigned_abs()) / 1_000_000;
        let asset = usize::from(to_taker.0.0);
        self.accounts[self.parameters.fee_account.0 as usize].available[asset] -= rebate;
        self.accounts[fill.maker_account.0 as usize].locked[asset] += rebate;
        Ok(())
    }
}
