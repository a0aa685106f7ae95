//! Whether each market trades continuously or is in an auction, and its breaker's prices.

use std::sync::Arc;

use bexley_types::{
    ActionError, MarketId, PriceRange, TimeInForce, Timestamp, compute_auction_move_ppm,
};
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
    /// In the time of `Phases::to_auction_time`.
    pub ends_at: Timestamp,
    /// The price that tripped the breaker.
    pub breach_ticks: Option<u64>,
    /// The clearing price, while the fills span several blocks.
    pub price_ticks: Option<u64>,
    /// The priority of the stop that tripped the breaker. A snapshot has their list.
    #[borsh(skip)]
    pub stop_priority: Option<u64>,
}

/// A savepoint clones it in constant time.
#[derive(Clone, Default)]
pub struct Phases {
    /// By market. A market past its end is `Continuous`.
    phases: Arc<Vec<Phase>>,
    /// The `ends_at` of each auction.
    deadlines: OrdSet<(Timestamp, MarketId)>,
    /// The log time in which auctions have stood still. One sum delays any number of them.
    pub paused_us: u64,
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

    fn to_auction_time(&self, log_time: Timestamp) -> Timestamp {
        Timestamp(log_time.0.saturating_sub(self.paused_us))
    }

    /// Returns the log time at which `auction` ends, unless it stands still meanwhile.
    pub fn get_end_time(&self, auction: Auction) -> Timestamp {
        auction.ends_at.add_us(self.paused_us)
    }

    /// It is a log time, as are those of `iter_deadlines`.
    #[inline]
    pub fn get_first_deadline(&self) -> Option<(Timestamp, MarketId)> {
        self.deadlines.get_min().map(|(time, market)| (time.add_us(self.paused_us), *market))
    }

    pub fn iter_deadlines(&self) -> impl Iterator<Item = (Timestamp, MarketId)> {
        self.deadlines.iter().map(|(time, market)| (time.add_us(self.paused_us), *market))
    }

    /// Returns `false`, and changes nothing, if `market` is in no auction.
    pub fn set_auction_stop(&mut self, market: MarketId, priority: u64) -> bool {
        let Some(auction) = self.find_auction(market) else { return false };
        self.set_phase(
            market,
            Phase::Auction(Auction { stop_priority: Some(priority), ..auction }),
        );
        true
    }

    pub fn capture_auction_stops(&self) -> Vec<(MarketId, u64)> {
        let find_stop = |(_, market)| Some((market, self.find_auction(market)?.stop_priority?));
        self.iter_deadlines().filter_map(find_stop).collect()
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

    /// A market that has lost its rules uncrosses in the next block. Returns an `Auction::ends_at`.
    pub fn compute_auction_end(&self, market: MarketId) -> Timestamp {
        let duration_us =
            self.ledger.get_auction_rules(market).map_or(0, |rules| rules.duration_us);
        self.phases.to_auction_time(self.get_log_time()).add_us(duration_us)
    }

    /// Returns how far an auction of `market` may move its reference price.
    pub fn compute_auction_move_ppm(&self, market: MarketId) -> u32 {
        let (config, rules) =
            (self.ledger.get_protocol_config(), self.ledger.get_auction_rules(market));
        (self.ledger.get_market_limits(market))
            .map_or(0, |limits| compute_auction_move_ppm(config, limits, rules))
    }

    pub fn start_auction(&mut self, market: MarketId, breach_ticks: Option<u64>) {
        let ends_at = self.compute_auction_end(market);
        self.phases.set_phase(
            market,
            Phase::Auction(Auction {
                ends_at,
                breach_ticks,
                price_ticks: None,
                stop_priority: None,
            }),
        );
    }

    /// An auction takes only orders that can wait for it, and none once it has ended.
    #[inline]
    pub fn check_auction(&self, order: &Order) -> Result<(), ActionError> {
        let market = order.terms.market;
        let Some(auction) = self.phases.find_auction(market) else { return Ok(()) };
        let ends_at = self.phases.get_end_time(auction);
        let is_collecting = self.get_log_time() < ends_at
            || (self.ledger.get_protocol_config().uncrosses_in_one_block
                && auction.price_ticks.is_none());
        let is_immediate = matches!(order.terms.time_in_force, TimeInForce::Ioc | TimeInForce::Fok);
        match order.is_held || (!is_immediate && is_collecting) {
            true => Ok(()),
            false => Err(ActionError::MarketInAuction { market, ends_at }),
        }
    }
}
