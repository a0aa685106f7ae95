//! Plain bookkeeping of every balance, from a first state and the outcomes in the headers.
//!
//! It checks that nothing overdraws, that a receipt settles only while its deadline and its
//! accounts' locks hold (so no atom is both settled and refunded), and finally that the ledger has
//! the same balances and that they sum to each asset's supply.

use std::collections::BTreeMap;

use bexley_ledger::Ledger;
use bexley_types::{
    AUTOMATIC_LOCK_TTL_COUNT, AccountId, AssetId, ChainParameters, ExecutedTransaction, FeeRates,
    Fill, GovernanceOperation, IssuerOperation, LedgerTime, Market, OwnerOperation, Receipt,
    ReceiptBody, ReceiptOutcome, SettlementBlock, SettlementContent, Side, Transaction,
    TransactionEffect,
    client_protocol::{AccountSelector, AccountSettingsView, AccountView},
};

use super::{Check, Violation, chain::BlockChecker, report::require};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Funds {
    Available(AssetId),
    Locked(AssetId),
}

#[derive(Clone, Default)]
struct Account {
    /// An automatic lock's is `LedgerTime::MAX`.
    lock_deadline: LedgerTime,
    has_automatic_lock: bool,
    parent: Option<AccountId>,
    /// Ascending, and without zero balances.
    balances: Vec<(Funds, u64)>,
}

impl Account {
    fn from_views(view: &AccountView, settings: &AccountSettingsView) -> Self {
        let AccountSettingsView { has_automatic_lock, parent, .. } = *settings;
        let available =
            view.balances.iter().map(|row| (Funds::Available(row.asset), row.available.0));
        let locked = view.balances.iter().map(|row| (Funds::Locked(row.asset), row.locked.0));
        let balances = available.chain(locked).filter(|(_, atoms)| *atoms > 0).collect();
        let lock_deadline = if has_automatic_lock { LedgerTime::MAX } else { view.lock_deadline };
        Self { lock_deadline, has_automatic_lock, parent, balances }
    }

    /// Returns `false`, changing nothing, if the balance would leave the range of a `u64`.
    fn try_add(&mut self, funds: Funds, change: i128) -> bool {
        let position = self.balances.binary_search_by_key(&funds, |(funds, _)| *funds);
        let balance = position.map_or(0, |index| self.balances[index].1);
        let Ok(balance) = u64::try_from(change.saturating_add(balance.into())) else {
            return false;
        };
        match (position, balance) {
            (Ok(index), 0) => drop(self.balances.remove(index)),
            (Ok(index), _) => self.balances[index].1 = balance,
            (Err(_), 0) => {}
            (Err(index), _) => self.balances.insert(index, (funds, balance)),
        }
        true
    }

    fn refund_if_expired(&mut self, clock: LedgerTime) {
        while clock > self.lock_deadline
            && let Some(&(Funds::Locked(asset), atoms)) = self.balances.last()
            && self.try_add(Funds::Available(asset), atoms.into())
        {
            self.balances.pop();
        }
    }
}

pub struct Bookkeeper {
    parameters: ChainParameters,
    clock: LedgerTime,
    /// That of every automatic lock.
    automatic_deadline: Option<LedgerTime>,
    markets: Vec<Market>,
    /// Indexed by `AccountId`.
    accounts: Vec<Account>,
    /// The first supply, plus deposits, minus withdrawals.
    supplies: BTreeMap<AssetId, i128>,
}

fn read_accounts(ledger: &Ledger) -> impl Iterator<Item = Account> {
    (0..ledger.get_account_count())
        .filter_map(|index| ledger.get_account_view(AccountSelector::Id(AccountId(index))))
        .filter_map(|view| {
            Some(Account::from_views(&view, &ledger.get_account_settings(view.account)?))
        })
}

fn read_supplies(ledger: &Ledger) -> BTreeMap<AssetId, i128> {
    let assets = ledger.get_view().assets.into_iter().zip(0..);
    assets.map(|(view, index)| (AssetId(index), view.supply.0.into())).collect()
}

impl Bookkeeper {
    pub fn new(ledger: &Ledger) -> Self {
        Self {
            parameters: *ledger.get_parameters(),
            clock: ledger.get_clock(),
            automatic_deadline: ledger.get_automatic_lock_deadline(),
            markets: ledger.get_markets().to_vec(),
            accounts: read_accounts(ledger).collect(),
            supplies: read_supplies(ledger),
        }
    }

    /// `ledger` has executed the same blocks.
    pub fn compare_balances(mut self, ledger: &Ledger) -> Result<(), Violation> {
        let mut totals = BTreeMap::new();
        let mut ledger_accounts = read_accounts(ledger);
        for (index, account) in self.accounts.iter_mut().enumerate() {
            account.refund_if_expired(self.clock);
            let (actual, expected) =
                (ledger_accounts.next().unwrap_or_default().balances, &account.balances);
            require!(
                actual == *expected,
                Balances,
                "account {index} has {actual:?}, not {expected:?}"
            );
            for (Funds::Available(asset) | Funds::Locked(asset), atoms) in actual {
                *totals.entry(asset).or_insert(0) += i128::from(atoms);
            }
        }
        for (asset, supply) in read_supplies(ledger) {
            let [total, expected] =
                [&totals, &self.supplies].map(|map| *map.get(&asset).unwrap_or(&0));
            require!(
                total == expected && supply == expected,
                Supply,
                "asset {asset} has supply {supply} and balances of {total}; expected {expected}"
            );
        }
        Ok(())
    }

    fn get_account(&mut self, id: AccountId) -> Result<&mut Account, Violation> {
        let account = (self.accounts.get_mut(id.0 as usize)).ok_or_else(|| {
            Violation::new(Check::Balances, format!("account {id} does not exist"))
        })?;
        account.refund_if_expired(self.clock);
        Ok(account)
    }

    fn add_funds(&mut self, id: AccountId, funds: Funds, change: i128) -> Result<(), Violation> {
        let is_in_range = self.get_account(id)?.try_add(funds, change);
        require!(is_in_range, Balances, "account {id} cannot change {funds:?} by {change}");
        Ok(())
    }

    fn move_funds(
        &mut self,
        source: (AccountId, Funds),
        target: (AccountId, Funds),
        atoms: i128,
    ) -> Result<(), Violation> {
        self.add_funds(source.0, source.1, -atoms)?;
        self.add_funds(target.0, target.1, atoms)
    }

    fn change_supply(
        &mut self,
        id: AccountId,
        asset: AssetId,
        change: i128,
    ) -> Result<(), Violation> {
        *self.supplies.entry(asset).or_default() += change;
        let funds = if change > 0 {
            self.select_credited_funds(id, asset)?
        } else {
            Funds::Available(asset)
        };
        self.add_funds(id, funds, change)
    }

    fn select_credited_funds(&mut self, id: AccountId, asset: AssetId) -> Result<Funds, Violation> {
        let is_automatic = self.get_account(id)?.has_automatic_lock;
        Ok(if is_automatic { Funds::Locked(asset) } else { Funds::Available(asset) })
    }

    fn compute_renewed_deadline(&self) -> LedgerTime {
        self.clock.add_us(self.parameters.receipt_ttl_us.saturating_mul(AUTOMATIC_LOCK_TTL_COUNT))
    }

    fn enable_automatic_lock(&mut self, id: AccountId) -> Result<(), Violation> {
        self.automatic_deadline.get_or_insert(self.compute_renewed_deadline());
        let account = self.get_account(id)?;
        (account.lock_deadline, account.has_automatic_lock) = (LedgerTime::MAX, true);
        for (funds, atoms) in account.balances.clone() {
            if let Funds::Available(asset) = funds {
                self.move_funds((id, funds), (id, Funds::Locked(asset)), atoms.into())?;
            }
        }
        Ok(())
    }

    fn end_lapsed_locks(&mut self) {
        let min_deadline = self.clock.add_us(self.parameters.receipt_ttl_us);
        if let Some(deadline) = self.automatic_deadline.take_if(|it| *it < min_deadline) {
            for account in self.accounts.iter_mut().filter(|it| it.has_automatic_lock) {
                (account.lock_deadline, account.has_automatic_lock) = (deadline, false);
            }
        }
    }

    fn renew_automatic_locks(&mut self, block: &SettlementBlock) {
        let (renewed, step_us) = (self.compute_renewed_deadline(), self.parameters.receipt_ttl_us);
        if self.automatic_deadline.is_some_and(|deadline| deadline.add_us(step_us) <= renewed)
            && block.payloads.iter().any(|batch| batch.get_header().deadline >= self.clock)
        {
            self.automatic_deadline = Some(renewed);
        }
    }

    fn get_root(&mut self, id: AccountId) -> Result<AccountId, Violation> {
        Ok(self.get_account(id)?.parent.unwrap_or(id))
    }

    fn apply_transaction(&mut self, executed: &ExecutedTransaction) -> Result<(), Violation> {
        let Ok(effect) = executed.outcome else { return Ok(()) };
        if let Some((account, operation)) = executed.transaction.get_owner_operation() {
            if let TransactionEffect::SubaccountCreated { account: id } = effect
                && id.0 as usize == self.accounts.len()
            {
                self.accounts.push(Account { parent: Some(account), ..Account::default() });
                self.enable_automatic_lock(id)?;
            }
            return self.apply_operation(account, operation);
        }
        if let Some((asset, operation, _)) = executed.transaction.get_issuer_operation() {
            return self.apply_issuer_operation(asset, operation, effect);
        }
        if let Transaction::Governance { proposal, .. } = &executed.transaction {
            for step in proposal.operation.list_steps() {
                match step {
                    GovernanceOperation::ListMarket(market)
                    | GovernanceOperation::ListMarketWithPrice { market, .. } => {
                        self.markets.push(market)
                    }
                    GovernanceOperation::SetFeeAccount { account } => {
                        self.parameters.fee_account = account
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn apply_issuer_operation(
        &mut self,
        asset: AssetId,
        operation: IssuerOperation,
        effect: TransactionEffect,
    ) -> Result<(), Violation> {
        match (operation, effect) {
            (IssuerOperation::Deposit { amount, .. }, TransactionEffect::Deposited { account }) => {
                if account.0 as usize == self.accounts.len() {
                    self.accounts.push(Account::default());
                }
                self.change_supply(account, asset, amount.0.into())
            }
            (
                IssuerOperation::Refund { account, amount, .. }
                | IssuerOperation::DepositToAccount { account, amount },
                _,
            ) => self.change_supply(account, asset, amount.0.into()),
            _ => Ok(()),
        }
    }

    fn apply_operation(
        &mut self,
        id: AccountId,
        operation: &OwnerOperation,
    ) -> Result<(), Violation> {
        let min_deadline = self.clock.add_us(self.parameters.receipt_ttl_us);
        match *operation {
            OwnerOperation::Withdraw { asset, amount, .. }
            | OwnerOperation::WithdrawEncrypted { asset, amount, .. } => {
                self.change_supply(id, asset, -i128::from(amount.0))
            }
            OwnerOperation::Transfer { recipient, asset, amount } => {
                let target = (recipient, self.select_credited_funds(recipient, asset)?);
                self.move_funds((id, Funds::Available(asset)), target, amount.0.into())
            }
            OwnerOperation::Lock { asset, amount, lock_deadline } => {
                let account = self.get_account(id)?;
                account.lock_deadline = account.lock_deadline.max(lock_deadline).max(min_deadline);
                self.move_funds(
                    (id, Funds::Available(asset)),
                    (id, Funds::Locked(asset)),
                    amount.0.into(),
                )
            }
            OwnerOperation::SetLockDeadline { lock_deadline } => {
                let account = self.get_account(id)?;
                (account.lock_deadline, account.has_automatic_lock) =
                    (lock_deadline.max(min_deadline), false);
                Ok(())
            }
            OwnerOperation::EnableAutomaticLock => self.enable_automatic_lock(id),
            OwnerOperation::AddTradingKey(_)
            | OwnerOperation::RevokeTradingKey { .. }
            | OwnerOperation::SetOwnerKey { .. }
            | OwnerOperation::SetCancelAfterClosure { .. }
            | OwnerOperation::CreateSubaccount { .. } => Ok(()),
        }
    }

    fn require_lock(&mut self, id: AccountId, deadline: LedgerTime) -> Result<(), Violation> {
        let (clock, automatic_deadline) = (self.clock, self.automatic_deadline);
        let account = self.get_account(id)?;
        let lock_deadline = automatic_deadline
            .filter(|_| account.has_automatic_lock)
            .unwrap_or(account.lock_deadline);
        require!(
            clock <= deadline && deadline <= lock_deadline,
            Balances,
            "account {id} settles at clock {clock}, with deadline {deadline} and lock_deadline {lock_deadline}"
        );
        Ok(())
    }

    fn settle_receipt(&mut self, receipt: &Receipt, deadline: LedgerTime) -> Result<(), Violation> {
        match receipt.body {
            ReceiptBody::Safeguard { .. } => Ok(()),
            ReceiptBody::Unlock { account, asset, atoms } => {
                self.require_lock(account, deadline)?;
                self.move_funds(
                    (account, Funds::Locked(asset)),
                    (account, Funds::Available(asset)),
                    atoms.into(),
                )
            }
            ReceiptBody::Move { account, recipient, asset, atoms } => {
                self.require_lock(account, deadline)?;
                self.require_lock(recipient, deadline)?;
                let is_in_family = self.get_root(account)? == self.get_root(recipient)?;
                require!(
                    is_in_family,
                    Balances,
                    "a move from {account} to {recipient} leaves its family"
                );
                let funds = Funds::Locked(asset);
                self.move_funds((account, funds), (recipient, funds), atoms.into())
            }
            ReceiptBody::Fills { fee_rates, .. } => {
                let market = *self.markets.get(usize::from(receipt.market.0)).ok_or_else(|| {
                    Violation::new(
                        Check::Balances,
                        format!("market {} is not listed", receipt.market),
                    )
                })?;
                receipt
                    .iter_fills()
                    .try_for_each(|(_, fill)| self.settle_fill(&market, fee_rates, fill, deadline))
            }
        }
    }

    fn settle_fill(
        &mut self,
        market: &Market,
        rates: FeeRates,
        fill: &Fill,
        deadline: LedgerTime,
    ) -> Result<(), Violation> {
        self.require_lock(fill.maker_account, deadline)?;
        self.require_lock(fill.taker_account, deadline)?;
        let (maker_ppm, taker_ppm) = (i128::from(rates.maker_ppm), i128::from(rates.taker_ppm));
        require!(maker_ppm + taker_ppm >= 0, Balances, "{rates:?} pay out more than they collect");
        let (maker, taker) = ((fill.maker_account, maker_ppm), (fill.taker_account, taker_ppm));
        let (buyer, seller) =
            if fill.taker_side == Side::Buy { (taker, maker) } else { (maker, taker) };
        let lots = i128::from(fill.quantity_lots);
        let base_atoms = lots.saturating_mul(market.base_atoms_per_lot.into());
        let tick_lots = lots.saturating_mul(fill.price_ticks.into());
        let quote_atoms = tick_lots.saturating_mul(market.quote_atoms_per_tick_lot.into());
        let legs = [
            (seller, buyer, market.base_asset, base_atoms),
            (buyer, seller, market.quote_asset, quote_atoms),
        ];
        for ((payer, payer_rate_ppm), (payee, fee_rate_ppm), asset, atoms) in legs {
            self.move_funds((payer, Funds::Locked(asset)), (payee, Funds::Locked(asset)), atoms)?;
            let fee = (atoms * fee_rate_ppm.max(0) + 999_999) / 1_000_000;
            let fee_funds = (self.parameters.fee_account, Funds::Available(asset));
            self.move_funds((payee, Funds::Locked(asset)), fee_funds, fee.min(atoms))?;
            if payer_rate_ppm < 0 {
                let rebate = (atoms * -payer_rate_ppm / 1_000_000).min(atoms);
                self.move_funds(fee_funds, (payer, Funds::Locked(asset)), rebate)?;
            }
        }
        Ok(())
    }
}

impl BlockChecker for Bookkeeper {
    fn check_block(
        &mut self,
        block: &SettlementBlock,
        content: &SettlementContent,
    ) -> Result<(), Violation> {
        self.clock = content.ledger_clock;
        self.end_lapsed_locks();
        block
            .block
            .get_transactions()
            .iter()
            .try_for_each(|entry| self.apply_transaction(entry))?;
        for (batch, receipt, outcome) in block.iter_receipts() {
            let deadline = batch.get_header().deadline;
            match outcome {
                ReceiptOutcome::Settled => self.settle_receipt(&receipt, deadline)?,
                ReceiptOutcome::Expired => require!(
                    self.clock > deadline,
                    Balances,
                    "a receipt expires before its deadline {deadline}"
                ),
                ReceiptOutcome::Rejected(_) => {}
            }
        }
        self.renew_automatic_locks(block);
        Ok(())
    }
}
