//! Computes the locked funds and the open-order limit with which no action of a trace is rejected
//! for funds or for its order count, in any execution order. Both are upper bounds: they assume
//! that every order fills, that no proceeds are spent, and that no order leaves the book.
//! It also computes the allowances under which no action waits.

use std::{collections::HashMap, path::Path};

use anyhow::{Context, Result, ensure};
use bexley_terminal::progress::create_progress_bar;
use bexley_types::{
    ALLOWED_WORK_PER_SECOND, AccountId, Action, Amount, AssetId, MAX_ALLOWANCE_MULTIPLIER, Market,
    MarketId, SECOND_US, Side, TimeInForce,
};

use super::{TraceReader, TraceRow};

#[derive(Debug, Default, PartialEq, Eq)]
pub struct TraceFunding {
    /// The amounts to lock, ascending by account and then by asset. Each asset's sum fits a `u64`.
    pub locked_amounts: Vec<(AccountId, AssetId, Amount)>,
    pub max_open_orders_per_account: u32,
    /// Twice what each account needs in its busiest second, if that is above 1. Ascending by account.
    pub allowance_multipliers: Vec<(AccountId, u32)>,
    /// The last row's `time_us`.
    pub duration_us: u64,
}

/// `markets` is indexed by `MarketId`; their price and quantity limits are raised to the trace's
/// maxima. A row that no cluster with these accounts and markets can admit is an error.
pub fn compute_trace_funding(
    path: &Path,
    account_count: u32,
    markets: &mut [Market],
) -> Result<TraceFunding> {
    let mut reader = TraceReader::open(path)?;
    let progress = create_progress_bar("Reading the trace", reader.get_byte_count());
    let mut totals = FundingTotals {
        markets,
        amounts: HashMap::new(),
        supplies: vec![0; usize::from(u16::MAX) + 1],
        resting_order_counts: vec![0; account_count as usize],
        work_rates: vec![WorkRate::default(); account_count as usize],
    };
    let (mut duration_us, mut row_count) = (0, 0u64);
    while let Some(row) = reader.read_row()? {
        totals.add_row(&row).with_context(|| reader.describe_position())?;
        (duration_us, row_count) = (row.time_us, row_count + 1);
        if row_count.is_multiple_of(1 << 16) {
            progress.set_position(reader.get_byte_offset());
        }
    }
    progress.finish_and_clear();
    let mut locked_amounts: Vec<_> = (totals.amounts.into_iter())
        .map(|((account, asset), atoms)| (account, asset, Amount(atoms)))
        .collect();
    locked_amounts.sort_unstable();
    // One more than can rest, so that an account at its maximum can still send an `ioc`.
    let max_resting_count = totals.resting_order_counts.into_iter().max().unwrap_or(0);
    let max_open_orders_per_account = max_resting_count.saturating_add(1);
    let allowance_multipliers = ((0..).map(AccountId).zip(totals.work_rates))
        .map(|(account, rate)| (account, rate.compute_multiplier()))
        .filter(|(_, multiplier)| *multiplier > 1)
        .collect();
    Ok(TraceFunding {
        locked_amounts,
        max_open_orders_per_account,
        allowance_multipliers,
        duration_us,
    })
}

/// One account's work in the current second of the trace, and in its busiest one.
#[derive(Clone, Copy, Default)]
struct WorkRate {
    second: u64,
    work: u32,
    peak_work: u32,
}

impl WorkRate {
    fn add_work(&mut self, time_us: u64, work: u32) {
        if std::mem::replace(&mut self.second, time_us / SECOND_US) != self.second {
            self.work = 0;
        }
        self.work = self.work.saturating_add(work);
        self.peak_work = self.peak_work.max(self.work);
    }

    fn compute_multiplier(self) -> u32 {
        let multiplier = (2 * u64::from(self.peak_work)).div_ceil(ALLOWED_WORK_PER_SECOND);
        multiplier.min(MAX_ALLOWANCE_MULTIPLIER.into()) as u32
    }
}

struct FundingTotals<'a> {
    markets: &'a mut [Market],
    amounts: HashMap<(AccountId, AssetId), u64>,
    /// Indexed by `AssetId`.
    supplies: Vec<u64>,
    /// Indexed by `AccountId`.
    resting_order_counts: Vec<u32>,
    /// Indexed by `AccountId`.
    work_rates: Vec<WorkRate>,
}

fn find_market(markets: &mut [Market], id: MarketId) -> Result<&mut Market> {
    let market_count = markets.len();
    (markets.get_mut(usize::from(id.0)))
        .with_context(|| format!("market {id} is not below the market count {market_count}"))
}

impl FundingTotals<'_> {
    fn add_row(&mut self, &TraceRow { time_us, account, action, .. }: &TraceRow) -> Result<()> {
        let account_count = self.resting_order_counts.len();
        ensure!(
            (account.0 as usize) < account_count,
            "account {account} is not below the account count {account_count}"
        );
        self.work_rates[account.0 as usize].add_work(time_us, action.estimate_work());
        match action {
            Action::Place(order) => {
                if !matches!(order.time_in_force, TimeInForce::Ioc | TimeInForce::Fok) {
                    let order_count = &mut self.resting_order_counts[account.0 as usize];
                    *order_count = order_count.saturating_add(1);
                }
                let size = (order.price_ticks, order.quantity_lots);
                self.add_order(account, order.market, order.side, size)
            }
            // An amend names no side, and remembering each order's side would take gigabytes.
            Action::Amend { market, price_ticks, quantity_lots, .. } => {
                self.add_order(account, market, Side::Buy, (price_ticks, quantity_lots))?;
                self.add_order(account, market, Side::Sell, (price_ticks, quantity_lots))
            }
            Action::Cancel { market, .. } | Action::CancelAll { market: Some(market) } => {
                find_market(self.markets, market).map(drop)
            }
            _ => Ok(()),
        }
    }

    fn add_order(
        &mut self,
        account: AccountId,
        market_id: MarketId,
        side: Side,
        (price_ticks, quantity_lots): (u64, u64),
    ) -> Result<()> {
        ensure!(
            price_ticks > 0 && quantity_lots > 0,
            "price_ticks {price_ticks} and quantity_lots {quantity_lots} must both be at least 1"
        );
        let market = find_market(self.markets, market_id)?;
        market.max_price_ticks = market.max_price_ticks.max(price_ticks);
        market.max_quantity_lots = market.max_quantity_lots.max(quantity_lots);
        let (asset, amount) = match side {
            Side::Buy => {
                (market.quote_asset, market.compute_quote_amount(price_ticks, quantity_lots))
            }
            Side::Sell => (market.base_asset, market.compute_base_amount(quantity_lots)),
        };
        let supply = &mut self.supplies[usize::from(asset.0)];
        let amount = (amount.filter(|amount| supply.checked_add(amount.0).is_some()))
            .with_context(|| {
                format!("the orders need more than 2^64 - 1 atoms of asset {asset}")
            })?;
        *supply += amount.0;
        *self.amounts.entry((account, asset)).or_default() += amount.0;
        Ok(())
    }
}
