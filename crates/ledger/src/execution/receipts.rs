//! Settlement of the receipts of admitted batches.
//!
//! A receipt with its market's next sequences consumes them, whatever the outcome. Its transfers
//! apply whole or not at all, and only if `clock <= deadline <= lock_deadline` for each account.
//! A refund needs `clock > lock_deadline`, so no atom is both settled and refunded.

use std::ops::Range;

use bexley_types::{
    AccountId, Amount, AssetId, ChainParameters, FeeRates, Fill, LedgerTime, MAX_FILLS_PER_RECEIPT,
    Market, MarketId, Receipt, ReceiptBatch, ReceiptBody, ReceiptFailureRange, ReceiptOutcome,
    RejectionReason, RulesVersion, Safeguard, Side,
};

use crate::{
    Families, Ledger, ReplayRecord,
    amount_table::BalanceKind::{Available, Locked},
    asset_sums::AssetSums,
    listings::Listings,
    write_set::{WriteLog, WriteSet},
};

/// Receipts are decoded until they have this many fills, whose cache misses then overlap.
const PREFETCH_FILL_COUNT: usize = 64;

struct DecodedReceipt<'a> {
    bytes: &'a [u8],
    /// `None` if `bytes` are malformed. Its own list of fills is empty.
    receipt: Option<Receipt>,
    /// Indexes of `ReceiptGroup::fills`.
    fill_range: Range<usize>,
}

#[derive(Default)]
struct ReceiptGroup<'a> {
    receipts: Vec<DecodedReceipt<'a>>,
    fills: Vec<Fill>,
}

impl Ledger {
    /// Returns the receipts that did not settle, and the number of fills that did.
    pub(super) fn settle_batches(
        &mut self,
        batches: &[ReceiptBatch],
        log: &mut WriteLog,
    ) -> (Vec<ReceiptFailureRange>, u64) {
        let (preexecuted_count, fill_count) = self.take_preexecuted_batches(batches.len(), log);
        let parameters = self.globals.extended.settings.get_parameters(&self.chain.genesis);
        let families = self.globals.subaccounts.get_families();
        let mut settlement = Settlement::new(
            (parameters, &self.globals.listings, families, self.globals.clock),
            self.globals.extended.rules.version,
            &mut self.globals.replay_record,
            (WriteSet::new(&mut self.accounts, log), &mut self.spare_buffers.fees),
        );
        settlement.settle_batches(batches.iter().zip(0..).skip(preexecuted_count));
        settlement.credit_fees();
        let Settlement { failures, fill_count: new_fill_count, safeguards, .. } = settlement;
        safeguards.into_iter().for_each(|(account, it)| self.record_safeguard(account, it));
        (failures, fill_count + new_fill_count)
    }
}

#[derive(Clone)]
pub(super) struct SettlementTotals {
    /// By ascending asset.
    pub fees: Vec<(AssetId, u128)>,
    pub fill_count: u64,
    pub safeguards: Vec<(AccountId, Safeguard)>,
}

pub(super) struct Settlement<'a> {
    parameters: &'a ChainParameters,
    listings: &'a Listings,
    families: &'a Families,
    clock: LedgerTime,
    rules_version: RulesVersion,
    replay_record: &'a mut ReplayRecord,
    writes: WriteSet<'a>,
    /// No receipt reads an available amount, so they are credited once per block.
    fees: &'a mut AssetSums,
    fill_count: u64,
    failures: Vec<ReceiptFailureRange>,
    /// No outcome depends on them, so they are recorded after the block's transactions.
    safeguards: Vec<(AccountId, Safeguard)>,
    /// Whether an unlock read an account without writing to it, or paid the fee account.
    has_order_dependent_unlock: bool,
}

impl<'a> Settlement<'a> {
    pub fn new(
        (parameters, listings, families, clock): (
            &'a ChainParameters,
            &'a Listings,
            &'a Families,
            LedgerTime,
        ),
        rules_version: RulesVersion,
        replay_record: &'a mut ReplayRecord,
        (writes, fees): (WriteSet<'a>, &'a mut AssetSums),
    ) -> Self {
        Self {
            parameters,
            listings,
            families,
            clock,
            rules_version,
            replay_record,
            writes,
            fees,
            fill_count: 0,
            failures: Vec::new(),
            safeguards: Vec::new(),
            has_order_dependent_unlock: false,
        }
    }
}

impl Settlement<'_> {
    /// Each batch comes with its index in the block.
    pub fn settle_batches<'a>(
        &mut self,
        batches: impl IntoIterator<Item = (&'a ReceiptBatch, u32)>,
    ) {
        let mut group = ReceiptGroup::default();
        for (batch, batch_index) in batches {
            self.settle_batch(batch, batch_index, &mut group);
        }
    }

    /// Returns `None` unless the writes name every account that was read, and commute with
    /// `credit_fees`. A settled fill debits both of its accounts, because lot sizes are positive.
    pub fn into_reorderable_totals(self) -> Option<SettlementTotals> {
        let totals = SettlementTotals {
            fees: self.fees.take_written_sums(),
            fill_count: self.fill_count,
            safeguards: self.safeguards,
        };
        (self.failures.is_empty() && !self.has_order_dependent_unlock).then_some(totals)
    }

    fn settle_batch<'a>(
        &mut self,
        batch: &'a ReceiptBatch,
        batch_index: u32,
        group: &mut ReceiptGroup<'a>,
    ) {
        let (mut receipts, mut receipt_index) = (batch.get_body().iter(), 0);
        while receipt_index < batch.get_header().receipt_count {
            self.decode_group(&mut receipts, group);
            self.prefetch_amounts(group);
            for receipt in &group.receipts {
                let fills = &group.fills[receipt.fill_range.clone()];
                let outcome = (self.resolve_receipt(receipt, fills, batch.get_header().deadline))
                    .unwrap_or_else(ReceiptOutcome::Rejected);
                if outcome != ReceiptOutcome::Settled {
                    self.record_failure(batch_index, receipt_index, outcome);
                }
                receipt_index += 1;
            }
        }
    }

    /// Replaces `group` with the next receipts, and starts loading their accounts' rows.
    fn decode_group<'a>(
        &self,
        receipts: impl Iterator<Item = &'a [u8]>,
        group: &mut ReceiptGroup<'a>,
    ) {
        group.receipts.clear();
        group.fills.clear();
        for bytes in receipts.take(PREFETCH_FILL_COUNT) {
            let start = group.fills.len();
            let receipt = Receipt::decode_into(bytes, &mut group.fills);
            for fill in &group.fills[start..] {
                self.writes.get_accounts().prefetch_row(fill.maker_account);
                self.writes.get_accounts().prefetch_row(fill.taker_account);
            }
            group.receipts.push(DecodedReceipt {
                bytes,
                receipt,
                fill_range: start..group.fills.len(),
            });
            if group.fills.len() >= PREFETCH_FILL_COUNT {
                break;
            }
        }
    }

    fn prefetch_amounts(&self, group: &ReceiptGroup<'_>) {
        let (accounts, markets) = (self.writes.get_accounts(), &self.listings.markets);
        for fill in &group.fills {
            accounts.prefetch_overlay_row(fill.maker_account);
            accounts.prefetch_overlay_row(fill.taker_account);
        }
        for DecodedReceipt { receipt, fill_range, .. } in &group.receipts {
            let market =
                receipt.as_ref().and_then(|receipt| markets.get(usize::from(receipt.market.0)));
            let Some(market) = market else { continue };
            let assets = [market.base_asset, market.quote_asset];
            for fill in &group.fills[fill_range.clone()] {
                accounts.prefetch_locked_amounts(fill.maker_account, assets);
                accounts.prefetch_locked_amounts(fill.taker_account, assets);
            }
        }
    }

    fn credit_fees(&mut self) {
        let account = self.parameters.fee_account;
        for (asset, sum) in self.fees.take_written_sums() {
            let amount = Amount(sum.try_into().expect("the supply bounds the fees"));
            self.writes.credit_balance(Available, account, asset, amount);
        }
    }

    fn record_failure(&mut self, batch_index: u32, receipt_index: u32, outcome: ReceiptOutcome) {
        match self.failures.last_mut() {
            Some(range)
                if (range.batch_index, range.outcome) == (batch_index, outcome)
                    && range.first_receipt_index + range.receipt_count == receipt_index =>
            {
                range.receipt_count += 1;
            }
            _ => self.failures.push(ReceiptFailureRange {
                batch_index,
                first_receipt_index: receipt_index,
                receipt_count: 1,
                outcome,
            }),
        }
    }

    fn resolve_receipt(
        &mut self,
        DecodedReceipt { bytes, receipt, .. }: &DecodedReceipt<'_>,
        fills: &[Fill],
        deadline: LedgerTime,
    ) -> Result<ReceiptOutcome, RejectionReason> {
        let id = receipt.as_ref().map(|receipt| (receipt.market, receipt.sequence));
        let (market, sequence) =
            id.or_else(|| Receipt::decode_id(bytes)).ok_or(RejectionReason::Malformed)?;
        let receipt = receipt.as_ref().filter(|receipt| {
            is_well_formed(receipt, fills, self.listings, self.families, self.rules_version)
        });
        match receipt.map(|receipt| &receipt.body) {
            Some(&ReceiptBody::Fills { first_fill_sequence, .. }) => (self.replay_record)
                .consume_fills_receipt((market, sequence), first_fill_sequence, fills.len())?,
            _ => self.replay_record.consume_receipt(market, sequence)?,
        }
        let receipt = receipt.ok_or(RejectionReason::Malformed)?;
        if let ReceiptBody::Safeguard { account, safeguard } = receipt.body {
            self.safeguards.push((account, safeguard));
        }
        if self.clock > deadline {
            return Ok(ReceiptOutcome::Expired);
        }
        match receipt.body {
            ReceiptBody::Fills { fee_rates, .. } => {
                self.settle_fills(market, fee_rates, fills, deadline)?;
            }
            ReceiptBody::Move { account, recipient, asset, atoms } => {
                check_lock(&self.writes, account, deadline)?;
                check_lock(&self.writes, recipient, deadline)?;
                debit_locked(&mut self.writes, account, asset, Amount(atoms))?;
                self.writes.credit_balance(Locked, recipient, asset, Amount(atoms));
            }
            ReceiptBody::Unlock { account, asset, atoms } => {
                self.has_order_dependent_unlock |=
                    atoms == 0 || account == self.parameters.fee_account;
                check_lock(&self.writes, account, deadline)?;
                debit_locked(&mut self.writes, account, asset, Amount(atoms))?;
                self.writes.credit_balance(Available, account, asset, Amount(atoms));
            }
            ReceiptBody::Safeguard { .. } => {}
        }
        Ok(ReceiptOutcome::Settled)
    }

    fn settle_fills(
        &mut self,
        market: MarketId,
        fee_rates: FeeRates,
        fills: &[Fill],
        deadline: LedgerTime,
    ) -> Result<(), RejectionReason> {
        if !fee_rates.is_within_limit(self.parameters.max_fee_rate_ppm, self.rules_version) {
            return Err(RejectionReason::FeeRateTooHigh);
        }
        let market = &self.listings.markets[usize::from(market.0)];
        let [base_fee, quote_fee] = self.writes.run_atomically(|writes| {
            fills.iter().try_fold([0, 0], |[base_total, quote_total], fill| {
                let [base_fee, quote_fee] =
                    transfer_fill(writes, market, fee_rates, fill, deadline)?;
                // Each fee left a balance, so the supply bounds the totals.
                Ok([base_total + base_fee.0, quote_total + quote_fee.0])
            })
        })?;
        *self.fees.get_sum_mut(market.base_asset) += u128::from(base_fee);
        *self.fees.get_sum_mut(market.quote_asset) += u128::from(quote_fee);
        self.fill_count += fills.len() as u64;
        Ok(())
    }
}

fn is_well_formed(
    receipt: &Receipt,
    fills: &[Fill],
    listings: &Listings,
    families: &Families,
    rules_version: RulesVersion,
) -> bool {
    match &receipt.body {
        ReceiptBody::Fills { .. } => {
            receipt.market != MarketId::UNLOCK
                && (1..=MAX_FILLS_PER_RECEIPT).contains(&fills.len())
                && fills.iter().all(|fill| fill.price_ticks > 0 && fill.quantity_lots > 0)
        }
        // No family exists under rules without `has_subaccounts`.
        &ReceiptBody::Move { account, recipient, asset, atoms } => {
            receipt.market == MarketId::UNLOCK
                && listings.get_asset(asset).is_ok()
                && atoms > 0
                && account != recipient
                && families.is_same_family(account, recipient)
        }
        ReceiptBody::Unlock { asset, .. } => {
            receipt.market == MarketId::UNLOCK && listings.get_asset(*asset).is_ok()
        }
        ReceiptBody::Safeguard { .. } => {
            receipt.market == MarketId::UNLOCK && rules_version.get_config().records_safeguards
        }
    }
}

/// Moves both legs, and returns the fee account's part of the base leg and of the quote leg.
fn transfer_fill(
    writes: &mut WriteSet<'_>,
    market: &Market,
    fee_rates: FeeRates,
    fill: &Fill,
    deadline: LedgerTime,
) -> Result<[Amount; 2], RejectionReason> {
    check_lock(writes, fill.maker_account, deadline)?;
    check_lock(writes, fill.taker_account, deadline)?;
    let (base, quote) = (market.compute_base_amount(fill.quantity_lots))
        .zip(market.compute_quote_amount(fill.price_ticks, fill.quantity_lots))
        .ok_or(RejectionReason::Overflow)?;
    let (maker_received, taker_received) = match fill.taker_side {
        Side::Buy => (quote, base),
        Side::Sell => (base, quote),
    };
    let fees = fee_rates.compute_fees(maker_received, taker_received);
    let maker = (fill.maker_account, fees.maker_fee);
    let taker = (fill.taker_account, fees.taker_fee);
    let ((buyer, mut base_fee), (seller, mut quote_fee)) = match fill.taker_side {
        Side::Buy => (taker, maker),
        Side::Sell => (maker, taker),
    };
    debit_locked(writes, seller, market.base_asset, base)?;
    debit_locked(writes, buyer, market.quote_asset, quote)?;
    writes.credit_balance(Locked, buyer, market.base_asset, base.saturating_sub(base_fee));
    writes.credit_balance(Locked, seller, market.quote_asset, quote.saturating_sub(quote_fee));
    if fees.maker_rebate != Amount::ZERO {
        let (asset, taker_fee) = match fill.taker_side {
            Side::Buy => (market.base_asset, &mut base_fee),
            Side::Sell => (market.quote_asset, &mut quote_fee),
        };
        taker_fee.0 -= fees.maker_rebate.0;
        writes.credit_balance(Locked, fill.maker_account, asset, fees.maker_rebate);
    }
    Ok([base_fee, quote_fee])
}

#[inline(always)]
fn check_lock(
    writes: &WriteSet<'_>,
    account: AccountId,
    deadline: LedgerTime,
) -> Result<(), RejectionReason> {
    let lock = writes.get_accounts().get_lock(account).ok_or(RejectionReason::UnknownAccount)?;
    if deadline > lock.deadline { Err(RejectionReason::LockDeadlineTooNear) } else { Ok(()) }
}

#[inline(always)]
fn debit_locked(
    writes: &mut WriteSet<'_>,
    account: AccountId,
    asset: AssetId,
    amount: Amount,
) -> Result<(), RejectionReason> {
    writes
        .debit_balance(Locked, account, asset, amount)
        .ok_or(RejectionReason::InsufficientLockedFunds)
}
