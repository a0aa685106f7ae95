//! Settlement of the receipts of admitted batches.
//!
//! A receipt with its market's next sequence consumes it, whatever the outcome. Its transfers
//! apply whole or not at all, and only if `clock <= deadline <= lock_deadline` for each account.
//! A refund needs `clock > lock_deadline`, so no atom is both settled and refunded.

use bexley_types::{
    AccountId, Amount, AssetId, ChainParameters, FeeRates, Fill, LedgerTime, MAX_FILLS_PER_RECEIPT,
    Market, MarketId, Receipt, ReceiptBatch, ReceiptBody, ReceiptFailureRange, ReceiptOutcome,
    RejectionReason, Side,
};

use crate::{
    Ledger,
    account_store::{
        AccountStore,
        BalanceKind::{Available, Locked},
    },
    ledger::Globals,
    write_set::{WriteLog, WriteSet},
};

/// The receipts whose accounts are prefetched together. A longer group was no faster.
const PREFETCH_GROUP_LENGTH: usize = 6;

/// A receipt's bytes, and their decoding if they have one.
type DecodedReceipt<'a> = (&'a [u8], Option<Receipt>);

impl Ledger {
    /// Returns the receipts that did not settle, and the number of fills that did.
    pub(super) fn settle_batches(
        &mut self,
        batches: &[ReceiptBatch],
        log: &mut WriteLog,
    ) -> (Vec<ReceiptFailureRange>, u64) {
        let mut settlement = Settlement {
            parameters: &self.chain.genesis.parameters,
            globals: &mut self.globals,
            writes: WriteSet::new(&mut self.accounts, log),
            failures: Vec::new(),
            fill_count: 0,
        };
        for (batch, batch_index) in batches.iter().zip(0..) {
            settlement.settle_batch(batch, batch_index);
        }
        (settlement.failures, settlement.fill_count)
    }
}

struct Settlement<'a> {
    parameters: &'a ChainParameters,
    globals: &'a mut Globals,
    writes: WriteSet<'a>,
    failures: Vec<ReceiptFailureRange>,
    fill_count: u64,
}

impl Settlement<'_> {
    fn settle_batch(&mut self, batch: &ReceiptBatch, batch_index: u32) {
        let mut receipts =
            batch.get_body().iter().map(|bytes| (bytes, Receipt::decode(bytes).ok()));
        let mut group: Vec<DecodedReceipt<'_>> = Vec::with_capacity(PREFETCH_GROUP_LENGTH);
        for first_index in (0..batch.get_header().receipt_count).step_by(PREFETCH_GROUP_LENGTH) {
            group.extend(receipts.by_ref().take(PREFETCH_GROUP_LENGTH));
            self.prefetch_group(&group, |accounts, account, _| accounts.prefetch_lock(account));
            self.prefetch_group(&group, AccountStore::prefetch_locked_amounts);
            for (receipt, receipt_index) in group.drain(..).zip(first_index..) {
                let outcome = (self.resolve_receipt(receipt, batch.get_header().deadline))
                    .unwrap_or_else(ReceiptOutcome::Rejected);
                if outcome != ReceiptOutcome::Settled {
                    self.record_failure(batch_index, receipt_index, outcome);
                }
            }
        }
    }

    /// Passes each account to `prefetch`, with the higher of its market's two assets.
    fn prefetch_group(
        &self,
        group: &[DecodedReceipt<'_>],
        prefetch: impl Fn(&AccountStore, AccountId, AssetId),
    ) {
        for receipt in group.iter().flat_map(|(_, receipt)| receipt) {
            let market = self.globals.listings.markets.get(usize::from(receipt.market.0));
            let asset =
                market.map_or(AssetId(0), |market| market.base_asset.max(market.quote_asset));
            for (_, fill) in receipt.iter_fills() {
                prefetch(self.writes.get_accounts(), fill.maker_account, asset);
                prefetch(self.writes.get_accounts(), fill.taker_account, asset);
            }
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
        (bytes, receipt): DecodedReceipt<'_>,
        deadline: LedgerTime,
    ) -> Result<ReceiptOutcome, RejectionReason> {
        let id = receipt.as_ref().map(|receipt| (receipt.market, receipt.sequence));
        let (market, sequence) =
            id.or_else(|| Receipt::decode_id(bytes)).ok_or(RejectionReason::Malformed)?;
        self.globals.replay_record.consume_receipt(market, sequence)?;
        let receipt = (receipt.filter(|receipt| is_well_formed(receipt, self.globals)))
            .ok_or(RejectionReason::Malformed)?;
        if self.globals.clock > deadline {
            return Ok(ReceiptOutcome::Expired);
        }
        match receipt.body {
            ReceiptBody::Fills { fee_rates, fills, .. } => {
                self.settle_fills(market, fee_rates, &fills, deadline)?;
            }
            ReceiptBody::Unlock { account, asset, atoms } => {
                check_lock(&self.writes, account, deadline)?;
                debit_locked(&mut self.writes, account, asset, Amount(atoms))?;
                self.writes.credit_balance(Available, account, asset, Amount(atoms));
            }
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
        if fee_rates.maker_ppm.max(fee_rates.taker_ppm) > self.parameters.max_fee_rate_ppm {
            return Err(RejectionReason::FeeRateTooHigh);
        }
        let market = &self.globals.listings.markets[usize::from(market.0)];
        let fee_account = self.parameters.fee_account;
        self.writes.run_atomically(|writes| {
            let mut fee_totals = [(market.base_asset, 0), (market.quote_asset, 0)];
            for fill in fills {
                let fees = transfer_fill(writes, market, fee_rates, fill, deadline)?;
                // Each fee left a balance, so the supply bounds the totals.
                fee_totals.iter_mut().zip(fees).for_each(|((_, total), fee)| *total += fee.0);
            }
            for (asset, total) in fee_totals {
                writes.credit_balance(Available, fee_account, asset, Amount(total));
            }
            Ok(())
        })?;
        self.fill_count += fills.len() as u64;
        Ok(())
    }
}

fn is_well_formed(receipt: &Receipt, globals: &Globals) -> bool {
    match &receipt.body {
        ReceiptBody::Fills { fills, .. } => {
            receipt.market != MarketId::UNLOCK
                && (1..=MAX_FILLS_PER_RECEIPT).contains(&fills.len())
                && fills.iter().all(|fill| fill.price_ticks > 0 && fill.quantity_lots > 0)
        }
        ReceiptBody::Unlock { asset, .. } => {
            receipt.market == MarketId::UNLOCK && globals.listings.get_asset(*asset).is_ok()
        }
    }
}

/// Moves both legs, and returns the fees withheld from the base leg and from the quote leg.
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
    let maker = (fill.maker_account, fee_rates.maker_ppm);
    let taker = (fill.taker_account, fee_rates.taker_ppm);
    let ((buyer, buyer_rate_ppm), (seller, seller_rate_ppm)) = match fill.taker_side {
        Side::Buy => (taker, maker),
        Side::Sell => (maker, taker),
    };
    let (base_fee, quote_fee) =
        (base.compute_fee(buyer_rate_ppm), quote.compute_fee(seller_rate_ppm));
    debit_locked(writes, seller, market.base_asset, base)?;
    debit_locked(writes, buyer, market.quote_asset, quote)?;
    writes.credit_balance(Locked, buyer, market.base_asset, base.saturating_sub(base_fee));
    writes.credit_balance(Locked, seller, market.quote_asset, quote.saturating_sub(quote_fee));
    Ok([base_fee, quote_fee])
}

fn check_lock(
    writes: &WriteSet<'_>,
    account: AccountId,
    deadline: LedgerTime,
) -> Result<(), RejectionReason> {
    let lock = writes.get_accounts().get_lock(account).ok_or(RejectionReason::UnknownAccount)?;
    if deadline > lock.deadline { Err(RejectionReason::LockDeadlineTooNear) } else { Ok(()) }
}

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
