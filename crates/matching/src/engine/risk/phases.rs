//! Whether each market trades continuously or is in an auction, and its breaker's prices.

use std::sync::Arc;

use bexley_types::{ActionError, MarketId, PriceRange, TimeInForce, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdSet;

use super::PreTradeRisk;
use crate::book::Order;

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    /// If it has a breaker, its window starts at the current reference price.
    #[default]
    Continuous,
    /// Continuous, within a window of its breaker.
    Limited {
        prices: PriceRange,
        until: Timestamp,
    },
    /// The market is not open, and reopens with an auction. Its book may be crossed.
    Closed,
    Auction(Auction),
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Auction {
    pub ends_at: Timestamp,
    /// The price that tripped the breaker.
    pub breach_ticks: Option<u64>,
    /// The clearing price, while the fills span several blocks.
    pub price_ticks: Option<u64>,
}

/// A savepoint clones it in constant time.
#[derive(Clone, Default)]
pub struct Phases {
    /// By market. A market past its end is `Continuous`.
    phases: Arc<Vec<Phase>>,
    /// The `ends_at` of each auction.
    deadlines: OrdSet<(Timestamp, MarketId)>,
}

impl Phase {
    pub fn get_fill_prices(self) -> Option<PriceRange> {
        match self {
            Self::Continuous => Some(PriceRange::ALL),
            Self::Limited { prices, .. } => Some(prices),
            Self::Closed | Self::Auction(_) => None,
        }
    }
}

impl Phases {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.phases.is_empty()
    }

    #[inline]
    pub fn get_phase(&self, market: MarketId) -> Phase {
        self.phases.get(usize::from(market.0)).copied().unwrap_or_default()
    }

    #[inline]
    pub fn find_auction(&self, market: MarketId) -> Option<Auction> {
        if let Phase::Auction(auction) = self.get_phase(market) { Some(auction) } else { None }
    }

    pub fn set_phase(&mut self, market: MarketId, phase: Phase) {
        if phase == self.get_phase(market) {
            return;
        }
        if let Some(previous) = self.find_auction(market) {
            self.deadlines.remove(&(previous.ends_at, market));
        }
        if let Phase::Auction(auction) = phase {
            self.deadlines.insert((auction.ends_at, market));
        }
        let (phases, index) = (Arc::make_mut(&mut self.phases), usize::from(market.0));
        phases.resize(phases.len().max(index + 1), Phase::Continuous);
        phases[index] = phase;
    }

    #[inline]
    pub fn get_first_deadline(&self) -> Option<(Timestamp, MarketId)> {
        self.deadlines.get_min().copied()
    }

    pub fn iter_deadlines(&self) -> impl Iterator<Item = (Timestamp, MarketId)> {
        self.deadlines.iter().copied()
    }

    pub fn capture_phases(&self) -> impl Iterator<Item = (MarketId, Phase)> + use<> {
        let phases = (0..u16::MAX).map(MarketId).zip(self.phases.iter().copied());
        Vec::from_iter(phases.filter(|(_, phase)| *phase != Phase::Continuous)).into_iter()
    }
}

impl PreTradeRisk {
    /// Returns the stored phase, with a new window if the breaker's has ended.
    pub fn compute_phase(&self, market: MarketId) -> Phase {
        let start_window = || {
            let breaker = self.ledger.get_auction_rules(market)?.breaker?;
            let prices = PriceRange::around(self.get_reference_price(market)?, breaker.move_ppm);
            Some(Phase::Limited { prices, until: self.get_log_time().add_us(breaker.window_us) })
        };
        match self.phases.get_phase(market) {
            Phase::Continuous => start_window().unwrap_or_default(),
            Phase::Limited { until, .. } if until <= self.get_log_time() => {
                start_window().unwrap_or_default()
            }
            phase => phase,
        }
    }

    /// A market that has lost its rules uncrosses in the next block.
    pub fn compute_auction_end(&self, market: MarketId) -> Timestamp {
        let duration_us =
            self.ledger.get_auction_rules(market).map_or(0, |rules| rules.duration_us);
        self.get_log_time().add_us(duration_us)
    }

    pub fn start_auction(&mut self, market: MarketId, breach_ticks: Option<u64>) {
        let ends_at = self.compute_auction_end(market);
        self.phases.set_phase(
            market,
            Phase::Auction(Auction { ends_at, breach_ticks, price_ticks: None }),
        );
    }

    /// An auction takes only orders that can wait for it, and none once it has ended.
    #[inline]
    pub fn check_auction(&self, order: &Order) -> Result<(), ActionError> {
        let market = order.terms.market;
        let Some(Auction { ends_at, .. }) = self.phases.find_auction(market) else { return Ok(()) };
        let is_immediate = matches!(order.terms.time_in_force, TimeInForce::Ioc | TimeInForce::Fok);
        match order.is_held || (!is_immediate && self.get_log_time() < ends_at) {
            true => Ok(()),
            false => Err(ActionError::MarketInAuction { market, ends_at }),
        }
    }
}
