//! The rows of a statement: each change of an account's total of available and locked funds.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, AssetId, ExecutedTransaction, FeeRates, Fill, FillFees, FillId,
    IssuerOperation, Market, OwnerOperation, ReceiptBody, Side, Transaction, TransactionEffect,
    client_protocol::AccountView,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    Deposit,
    Withdrawal,
    /// Of a withdrawal.
    Refund,
    Transfer,
    Fill,
    Fee,
    Rebate,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BalanceChange {
    pub account: AccountId,
    pub kind: ChangeKind,
    pub asset: AssetId,
    pub atoms: i128,
    pub counterparty: Option<AccountId>,
    pub fill_id: Option<FillId>,
    pub deposit_sequence: Option<u64>,
    pub payout_sequence: Option<u64>,
    /// The issuer's reference, or a withdrawal's destination.
    pub reference: String,
}

impl BalanceChange {
    fn new(account: AccountId, kind: ChangeKind, asset: AssetId, atoms: i128) -> Self {
        Self {
            account,
            kind,
            asset,
            atoms,
            counterparty: None,
            fill_id: None,
            deposit_sequence: None,
            payout_sequence: None,
            reference: String::new(),
        }
    }

    fn for_payment(
        kind: ChangeKind,
        (payer, payee): (AccountId, AccountId),
        asset: AssetId,
        amount: Amount,
    ) -> [Self; 2] {
        [(payer, payee, -1), (payee, payer, 1)].map(|(account, other, sign)| Self {
            counterparty: Some(other),
            ..Self::new(account, kind, asset, sign * i128::from(amount.0))
        })
    }

    fn for_issuer(transaction: &Transaction, effect: TransactionEffect) -> Option<Self> {
        let (asset, operation, reference) = transaction.get_issuer_operation()?;
        let (account, kind, amount, payout_sequence) = match (operation, effect) {
            (
                IssuerOperation::Deposit { amount, .. }
                | IssuerOperation::DepositToAccount { amount, .. },
                TransactionEffect::Deposited { account },
            ) => (account, ChangeKind::Deposit, amount, None),
            (IssuerOperation::Refund { payout_sequence, account, amount }, _) => {
                (account, ChangeKind::Refund, amount, Some(payout_sequence))
            }
            _ => return None,
        };
        Some(Self {
            deposit_sequence: transaction.get_sender_sequence(),
            payout_sequence,
            reference: reference.to_owned(),
            ..Self::new(account, kind, asset, amount.0.into())
        })
    }
}

impl AccountView {
    /// Yields each asset's available plus locked atoms, unless they are 0.
    pub fn iter_totals(&self) -> impl Iterator<Item = (AssetId, i128)> {
        (self.balances.iter())
            .map(|row| (row.asset, i128::from(row.available.0) + i128::from(row.locked.0)))
            .filter(|(_, atoms)| *atoms != 0)
    }
}

impl ExecutedTransaction {
    /// Omits changes of 0 atoms.
    pub fn list_balance_changes(&self) -> Vec<BalanceChange> {
        let Ok(effect) = self.outcome else { return Vec::new() };
        let mut changes = Vec::new();
        if let Some(change) = BalanceChange::for_issuer(&self.transaction, effect) {
            changes.push(change);
        } else if let Some(withdrawal) = self.to_withdrawal() {
            let (kind, atoms) = (ChangeKind::Withdrawal, -i128::from(withdrawal.amount.0));
            changes.push(BalanceChange {
                payout_sequence: withdrawal.payout_sequence,
                reference: withdrawal.destination,
                ..BalanceChange::new(withdrawal.account, kind, withdrawal.asset, atoms)
            });
        } else if let Some((account, &OwnerOperation::Transfer { recipient, asset, amount })) =
            self.transaction.get_owner_operation()
        {
            let parties = (account, recipient);
            changes.extend(BalanceChange::for_payment(
                ChangeKind::Transfer,
                parties,
                asset,
                amount,
            ));
        }
        changes.retain(|change| change.atoms != 0);
        changes
    }
}

impl ReceiptBody {
    /// Returns the debit and the credit of a move that has settled, which count as a transfer.
    pub fn to_move_changes(&self) -> Option<[BalanceChange; 2]> {
        let Self::Move { account, recipient, asset, atoms } = *self else { return None };
        Some(BalanceChange::for_payment(
            ChangeKind::Transfer,
            (account, recipient),
            asset,
            Amount(atoms),
        ))
    }
}

impl Fill {
    /// Returns what the maker and what the taker receive before fees, unless an amount overflows.
    fn compute_proceeds(&self, market: &Market) -> Option<[(AssetId, Amount); 2]> {
        let base = (market.base_asset, market.compute_base_amount(self.quantity_lots)?);
        let quote = (
            market.quote_asset,
            market.compute_quote_amount(self.price_ticks, self.quantity_lots)?,
        );
        Some(if self.taker_side == Side::Buy { [quote, base] } else { [base, quote] })
    }

    /// Returns the asset and the atoms of the maker's and of the taker's fee. A rebate is negative.
    pub fn compute_net_fees(
        &self,
        market: &Market,
        fee_rates: FeeRates,
    ) -> Option<[(AssetId, i128); 2]> {
        let [to_maker, to_taker] = self.compute_proceeds(market)?;
        let fees = fee_rates.compute_fees(to_maker.1, to_taker.1);
        let maker_fee = match fee_rates.maker_ppm < 0 {
            true => (to_taker.0, -i128::from(fees.maker_rebate.0)),
            false => (to_maker.0, fees.maker_fee.0.into()),
        };
        Some([maker_fee, (to_taker.0, fees.taker_fee.0.into())])
    }

    /// Yields the nonzero changes of a fill that has settled: those of the base asset, and then
    /// those of the quote asset.
    pub fn iter_balance_changes(
        &self,
        fill_id: FillId,
        market: &Market,
        fee_rates: FeeRates,
        fee_account: AccountId,
    ) -> impl Iterator<Item = BalanceChange> + use<> {
        let [to_maker, to_taker] =
            self.compute_proceeds(market).expect("the amounts of a settled fill do not overflow");
        let FillFees { maker_fee, taker_fee, maker_rebate } =
            fee_rates.compute_fees(to_maker.1, to_taker.1);
        let (maker, taker) = (self.maker_account, self.taker_account);
        let mut payments = [
            (ChangeKind::Fill, (maker, taker), to_taker.0, to_taker.1),
            (ChangeKind::Fee, (taker, fee_account), to_taker.0, taker_fee),
            (ChangeKind::Rebate, (fee_account, maker), to_taker.0, maker_rebate),
            (ChangeKind::Fill, (taker, maker), to_maker.0, to_maker.1),
            (ChangeKind::Fee, (maker, fee_account), to_maker.0, maker_fee),
        ];
        payments.sort_by_key(|(_, _, asset, _)| *asset != market.base_asset);
        (payments.into_iter().filter(|(.., amount)| *amount != Amount::ZERO))
            .flat_map(|(kind, parties, asset, amount)| {
                BalanceChange::for_payment(kind, parties, asset, amount)
            })
            .map(move |change| BalanceChange { fill_id: Some(fill_id), ..change })
    }
}
