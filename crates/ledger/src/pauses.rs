//! The guardian and its pauses. See `journal/guardian.md`.
//!
//! A paused market's stored status is `CancelOnly`, so no reader needs to know of pauses. The budget
//! pays for the time during which any market is paused, however many are.

use std::{collections::BTreeMap, sync::Arc};

use bexley_types::{
    BlockHeight, ErrorCode, Guardian, LedgerTime, MarketId, MarketStatus, PAUSE_BUDGET_PERIOD_US,
    PauseCommand,
    client_protocol::{IdRange, MarketControlsView},
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{error::Failure, listings::Listings};

/// A reopening disturbs a market too, so a full budget pays for only this many separate pauses.
const MAX_PAUSE_COUNT: u64 = 16;

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pauses {
    pub guardian: Option<Guardian>,
    pub next_nonce: u64,
    last_command_height: BlockHeight,
    /// The budget is full from then on.
    refilled_at: LedgerTime,
    /// The budget has paid for the time up to this.
    paid_until: LedgerTime,
    /// The time after which each paused market reopens.
    ends: Arc<BTreeMap<MarketId, LedgerTime>>,
    /// No pause ends earlier.
    first_end: LedgerTime,
}

/// Returns `value * numerator / denominator`, rounded down. `value` is at most `denominator`.
fn scale_value(value: u64, numerator: u64, denominator: u64) -> u64 {
    (u128::from(value) * u128::from(numerator) / u128::from(denominator)) as u64
}

impl Pauses {
    pub fn create_view(&self, height: BlockHeight, markets: IdRange) -> MarketControlsView {
        let ends = self.ends.range(MarketId(markets.first)..).map(|(market, end)| (*market, *end));
        MarketControlsView {
            height,
            guardian: self.guardian,
            next_guardian_nonce: self.next_nonce,
            pauses: ends.take_while(|(market, _)| markets.contains_id(market.0)).collect(),
        }
    }

    pub fn has_paused_market(&self) -> bool {
        !self.ends.is_empty()
    }

    pub fn is_well_formed(&self, listings: &Listings) -> bool {
        let is_paused = |market: &MarketId| {
            listings.get_market(*market).is_ok_and(|it| it.status == MarketStatus::CancelOnly)
        };
        self.guardian.is_none_or(|it| it.max_pause_us > 0) && self.ends.keys().all(is_paused)
    }

    pub fn set_guardian(&mut self, guardian: Option<Guardian>, listings: &mut Listings) {
        let previous = std::mem::replace(&mut self.guardian, guardian);
        self.refilled_at = LedgerTime(0);
        if previous.map(|it| it.public_key) != guardian.map(|it| it.public_key) {
            self.paid_until = LedgerTime(0);
            self.reopen_markets(LedgerTime::MAX, listings);
        }
    }

    /// Governance has set the market's status, which the end of a pause must not change.
    pub fn forget_market(&mut self, market: MarketId) {
        if self.ends.contains_key(&market) {
            Arc::make_mut(&mut self.ends).remove(&market);
        }
    }

    /// Ends the pauses that have passed at `clock`.
    pub fn reopen_markets(&mut self, clock: LedgerTime, listings: &mut Listings) {
        if self.ends.is_empty() || clock <= self.first_end {
            return;
        }
        let ends = Arc::make_mut(&mut self.ends);
        for (market, _) in ends.extract_if(.., |_, end| *end < clock) {
            listings.get_market_mut(market).expect("it is listed").status = MarketStatus::Open;
        }
        self.first_end = ends.values().copied().min().unwrap_or_default();
    }

    /// Returns the end of the pause. The guardian has signed `command`, whose nonce this consumes.
    pub fn run_command(
        &mut self,
        command: &PauseCommand,
        (height, clock): (BlockHeight, LedgerTime),
        listings: &mut Listings,
    ) -> Result<LedgerTime, Failure> {
        self.next_nonce += 1;
        // A command can visit every market.
        if std::mem::replace(&mut self.last_command_height, height) == height {
            return Err(ErrorCode::PauseTooFrequent.into());
        }
        command.check_arguments()?;
        let all_markets = || (0..listings.markets.len() as u16).map(MarketId).collect();
        let markets = command.markets.clone().unwrap_or_else(all_markets);
        markets.iter().try_for_each(|market| listings.get_market(*market).map(drop))?;
        let is_open =
            |market| listings.get_market(market).is_ok_and(|it| it.status == MarketStatus::Open);
        if !markets.iter().any(|market| is_open(*market) || self.ends.contains_key(market)) {
            return Err(ErrorCode::NoMarketToPause.into());
        }
        let end = self.charge_budget(clock, clock.add_us(command.duration_us))?;
        self.first_end = if self.ends.is_empty() { end } else { self.first_end.min(end) };
        let ends = Arc::make_mut(&mut self.ends);
        for market in markets {
            let listing = listings.get_market_mut(market)?;
            if listing.status == MarketStatus::Open {
                listing.status = MarketStatus::CancelOnly;
                ends.insert(market, end);
            }
            ends.entry(market).and_modify(|earlier| *earlier = end.max(*earlier));
        }
        Ok(end)
    }

    /// Returns the latest time up to `requested_end` that the budget pays for.
    fn charge_budget(
        &mut self,
        clock: LedgerTime,
        requested_end: LedgerTime,
    ) -> Result<LedgerTime, ErrorCode> {
        const PERIOD_US: u64 = PAUSE_BUDGET_PERIOD_US;
        const MIN_COST_US: u64 = PERIOD_US / MAX_PAUSE_COUNT;
        let max_pause_us = self.guardian.expect("it has signed").max_pause_us;
        // The budget and the cost are measured by the time that they take to refill.
        let budget_us = PERIOD_US.saturating_sub(self.refilled_at.get_us_since(clock));
        let start = self.paid_until.max(clock);
        if requested_end > start && budget_us >= MIN_COST_US {
            let added_us = (requested_end.get_us_since(start)).min(scale_value(
                budget_us,
                max_pause_us,
                PERIOD_US,
            ));
            let cost_us = scale_value(added_us, PERIOD_US, max_pause_us).max(MIN_COST_US);
            (self.paid_until, self.refilled_at) =
                (start.add_us(added_us), self.refilled_at.max(clock).add_us(cost_us));
        }
        Some(requested_end.min(self.paid_until))
            .filter(|end| *end > clock)
            .ok_or(ErrorCode::PauseBudgetExhausted)
    }
}
