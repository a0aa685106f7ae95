//! Reports the work that each account caused and the fees that it paid, for its allowance.
//!
//! It is an output only: no state and no result depends on it.

use bexley_ledger::Ledger;
use bexley_types::{
    AccountId, Action, ActionEffect, ActionResult, FeeRates, Fill, Market, Request,
};

/// Searching this many levels or orders takes about as long as executing one action.
const VISITS_PER_WORK_UNIT: usize = 16;
/// The work that a fee of one whole unit of the quote asset pays for.
const WORK_PER_FEE_UNIT: f64 = 100_000.0;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PayloadUsage {
    /// The work of the requests that executed.
    pub charges: Vec<(AccountId, u32)>,
    /// The work that the payload's fills paid for.
    pub credits: Vec<(AccountId, u32)>,
    /// The actions of retries and of refused requests. Anyone can replay a request, so its account
    /// is not charged for them.
    pub unexecuted_action_count: usize,
}

impl PayloadUsage {
    pub(crate) fn with_capacity(request_count: usize) -> Self {
        Self { charges: Vec::with_capacity(request_count), ..Self::default() }
    }

    /// Placing an order pays for its removal, so a cancel that removes one is free.
    pub(crate) fn record_request(&mut self, request: &Request, results: &[ActionResult]) {
        let compute_work = |(action, result): (&Action, &ActionResult)| match result {
            Ok(
                ActionEffect::Cancelled { order_count: 1.. }
                | ActionEffect::CancelledOlder { order_count: 1.., .. },
            ) => 0,
            _ => action.estimate_work(),
        };
        let work = request.actions.iter().zip(results).map(compute_work).sum();
        self.charges.push((request.account, work));
    }

    pub(super) fn record_failed_scan(&mut self, account: AccountId, visit_count: usize) {
        if visit_count >= VISITS_PER_WORK_UNIT {
            let work = u32::try_from(visit_count / VISITS_PER_WORK_UNIT).unwrap_or(u32::MAX);
            self.charges.push((account, work));
        }
    }

    /// A fee is valued in the quote asset, before its rounding, so a tiny fill pays for nothing.
    pub(super) fn record_fill(
        &mut self,
        ledger: &Ledger,
        market: &Market,
        rates: FeeRates,
        fill: &Fill,
    ) {
        let decimals = ledger.get_asset_decimals(market.quote_asset);
        let quote_atoms = fill.price_ticks as f64
            * fill.quantity_lots as f64
            * market.quote_atoms_per_tick_lot as f64;
        let work_per_ppm = quote_atoms * WORK_PER_FEE_UNIT / 10f64.powi(i32::from(decimals) + 6);
        // Only what the fee account keeps pays for work, so a rebate counts against the taker's fee.
        let maker_ppm = f64::from(rates.maker_ppm);
        let taker_ppm = f64::from(rates.taker_ppm.cast_signed() + rates.maker_ppm.min(0));
        for (account, fee_ppm) in [(fill.maker_account, maker_ppm), (fill.taker_account, taker_ppm)]
        {
            if let work @ 1.. = (work_per_ppm * fee_ppm) as u32 {
                self.credits.push((account, work));
            }
        }
    }
}
