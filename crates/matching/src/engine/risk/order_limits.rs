//! The minimum notional, the price bands and a trading key's limits; see `journal/price-bands.md`.
//!
//! A band surrounds the market's reference price. No fill moves that price, so a trade between two
//! accounts cannot. It follows the book by one limited step a second, and an order at the band's
//! edge is enough to pull it, so a band delays a real price move but never stops it. From rules
//! version 4 that order may be an unfilled `ioc`, while the best opposite price is outside the band.

use std::{collections::BTreeSet, sync::Arc};

use bexley_ledger::KeyRole;
use bexley_types::{
    ActionError, Ed25519PublicKey, ExecutedTransaction, GovernanceOperation, MarketId,
    MarketLimits, MarketStatus, NewOrder, SECOND_US, Side, Timestamp, Transaction,
    compute_band_edge, widen_band,
};
use borsh::{BorshDeserialize, BorshSerialize};

use super::PreTradeRisk;
use crate::book::{Order, OrderBooks};

/// The key that signed a request.
#[derive(Clone, Copy)]
pub struct RequestKey<'a> {
    pub role: KeyRole,
    pub public_key: &'a Ed25519PublicKey,
}

/// Anyone can make a market's first fill, so close quotes replace its price for this long.
const PROVISIONAL_DURATION_US: u64 = 60 * SECOND_US;
/// Without `skips_all_closed_orders`, a side that starts with this many closed orders has no best price
/// until they are removed. It is a consensus rule.
const MAX_PRICE_SCAN_COUNT: usize = 256;
const PREFETCH_MARKET_COUNT: usize = 32;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Reference {
    price_ticks: u64,
    provisional_until: Timestamp,
}

/// Indexed by `MarketId`. It is empty under rules version 1.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct ReferencePrices(Arc<Vec<Option<Reference>>>);

/// The markets and sides of the current second's `ioc` orders that were priced past the reference
/// price and left a remainder.
pub type UnfilledSides = BTreeSet<(MarketId, Side)>;

impl ReferencePrices {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    fn find_reference(&self, market: MarketId) -> Option<Reference> {
        *self.0.get(usize::from(market.0))?
    }

    fn set_price(&mut self, market: MarketId, price_ticks: u64, provisional_until: Timestamp) {
        let (prices, index) = (Arc::make_mut(&mut self.0), usize::from(market.0));
        prices.resize(prices.len().max(index + 1), None);
        prices[index] = Some(Reference { price_ticks, provisional_until });
    }

    pub fn set_firm_price(&mut self, market: MarketId, price_ticks: u64) {
        self.set_price(market, price_ticks, Timestamp(0));
    }

    pub fn apply_transaction(&mut self, executed: &ExecutedTransaction) {
        if let (Transaction::Governance { proposal, .. }, Ok(_)) =
            (&executed.transaction, &executed.outcome)
            && let GovernanceOperation::SetReferencePrice { market, price_ticks } =
                proposal.operation
        {
            self.set_firm_price(market, price_ticks);
        }
    }
}

impl PreTradeRisk {
    /// Until the book moves it, it is the price that governance stated.
    #[inline]
    fn find_reference(&self, market: MarketId) -> Option<Reference> {
        self.reference_prices.find_reference(market).or_else(|| {
            let price_ticks = self.ledger.get_stated_price(market)?;
            Some(Reference { price_ticks, provisional_until: Timestamp(0) })
        })
    }

    pub fn get_reference_price(&self, market: MarketId) -> Option<u64> {
        self.find_reference(market).map(|reference| reference.price_ticks)
    }

    /// Returns the reference price, unless it is provisional.
    pub fn get_firm_price(&self, market: MarketId) -> Option<u64> {
        let reference = self.find_reference(market)?;
        (reference.provisional_until <= self.get_log_time()).then_some(reference.price_ticks)
    }

    /// The first fill gives a market its reference price, unless it has one.
    #[inline(always)]
    pub fn seed_reference_price(&mut self, market: MarketId, price_ticks: u64) {
        if self.reference_prices.find_reference(market).is_none() {
            self.seed_unstated_price(market, price_ticks);
        }
    }

    #[cold]
    fn seed_unstated_price(&mut self, market: MarketId, price_ticks: u64) {
        if self.ledger.get_protocol_config().has_order_limits
            && self.ledger.get_stated_price(market).is_none()
        {
            let provisional_until = self.get_log_time().add_us(PROVISIONAL_DURATION_US);
            self.reference_prices.set_price(market, price_ticks, provisional_until);
        }
    }

    /// Follows an `ioc` order that dropped its remainder.
    pub fn record_unfilled_order(&mut self, terms: &NewOrder) {
        if self.ledger.get_protocol_config().follows_unfilled_orders
            && (self.get_reference_price(terms.market)).is_some_and(|reference_ticks| {
                is_past_price(terms.side, terms.price_ticks, reference_ticks)
            })
        {
            self.unfilled_sides.insert((terms.market, terms.side));
        }
    }

    /// `order` is within its market's maximum price and quantity.
    #[inline(always)]
    pub fn check_order_limits(
        &self,
        key: RequestKey<'_>,
        order: &Order,
    ) -> Result<(), ActionError> {
        // The default limits do not bind an owner key.
        if key.role == KeyRole::Owner && self.ledger.has_only_default_limits() {
            return Ok(());
        }
        self.check_each_limit(key, order)
    }

    #[inline(never)]
    fn check_each_limit(&self, key: RequestKey<'_>, order: &Order) -> Result<(), ActionError> {
        let NewOrder { market, side, price_ticks, quantity_lots, .. } = order.terms;
        let Some(limits) = self.ledger.get_market_limits(market) else { return Ok(()) };
        let min_notional = limits.min_notional;
        if min_notional.0 > 0
            && (self.get_market(market).compute_quote_amount(price_ticks, quantity_lots))
                .is_some_and(|notional| notional < min_notional)
        {
            return Err(ActionError::BelowMinNotional { min_notional });
        }
        let band_ppm = match key.role {
            KeyRole::Owner => limits.owner_key_band_ppm,
            KeyRole::Trading => {
                let max_quantity_lots = (self.ledger)
                    .find_trading_key(order.account, key.public_key)
                    .map_or(0, |key| key.get_max_quantity_lots(market));
                let limits_total = self.ledger.get_protocol_config().limits_order_total;
                let order_lots = if limits_total { quantity_lots } else { order.remaining_lots };
                if order_lots > max_quantity_lots {
                    return Err(ActionError::KeyLimitExceeded { market, max_quantity_lots });
                }
                limits.trading_key_band_ppm
            }
        };
        // A held order meets the band when it fires.
        if let Some(band_ppm) = band_ppm.filter(|_| !order.is_held)
            && let Some(reference_ticks) = self.get_reference_price(market)
        {
            let band_ppm = (self.phases.find_auction(market))
                .map_or(band_ppm, |_| widen_band(band_ppm, self.compute_auction_move_ppm(market)));
            let edge_ticks = compute_band_edge(reference_ticks, band_ppm, side);
            if is_past_price(side, price_ticks, edge_ticks) {
                return Err(ActionError::OutsidePriceBand { edge_ticks });
            }
        }
        Ok(())
    }

    /// Returns the price of `terms`, or the edge of the key's band if the price is outside it.
    pub fn clamp_to_band(&self, terms: &NewOrder, is_owner_key: bool) -> u64 {
        let NewOrder { market, side, price_ticks, .. } = *terms;
        let band_ppm = self.ledger.get_market_limits(market).and_then(|limits| {
            if is_owner_key { limits.owner_key_band_ppm } else { limits.trading_key_band_ppm }
        });
        (band_ppm.zip(self.get_reference_price(market)))
            .map(|(band_ppm, reference_ticks)| compute_band_edge(reference_ticks, band_ppm, side))
            .filter(|edge_ticks| is_past_price(side, price_ticks, *edge_ticks))
            .unwrap_or(price_ticks)
    }

    /// From rules version 3, it ignores the orders that await removal. It visits each of those in front,
    /// so a caller that runs more than once a second removes them first.
    pub fn find_best_price(&self, books: &OrderBooks, market: MarketId, side: Side) -> Option<u64> {
        let config = self.ledger.get_protocol_config();
        if !config.isolates_closed_orders {
            return books.find_best_price(market, side);
        }
        if self.get_market(market).status == MarketStatus::Halted {
            return None;
        }
        let max_count =
            if config.skips_all_closed_orders { usize::MAX } else { MAX_PRICE_SCAN_COUNT };
        (books.iter_slots(market, side).take(max_count))
            .map(|slot| books.get_order(slot))
            .find(|order| books.find_close_reason(order, self).is_none())
            .map(|order| order.terms.price_ticks)
    }

    /// Returns whether `market` is open, and in no auction.
    pub fn is_trading(&self, market: MarketId) -> bool {
        self.get_market(market).status == MarketStatus::Open
            && self.phases.find_auction(market).is_none()
    }

    /// Takes one step in each market with an order, unless an auction may have crossed it. Without `has_closed_orders`, every resting order
    /// can match, so it reads none.
    pub fn advance_reference_prices(&mut self, books: &OrderBooks, has_closed_orders: bool) {
        let unfilled_sides = std::mem::take(&mut self.unfilled_sides);
        let markets = (0..self.ledger.get_markets().len() as u16).map(MarketId);
        let needs_trading = self.ledger.get_protocol_config().pauses_reference_prices;
        let markets: Vec<_> = markets
            .filter(|it| {
                books.has_orders(*it) && self.phases.get_phase(*it).get_fill_prices().is_some()
            })
            .filter(|it| !needs_trading || self.is_trading(*it))
            .collect();
        for (index, &market) in markets.iter().enumerate() {
            if has_closed_orders && index.is_multiple_of(PREFETCH_MARKET_COUNT) {
                let end_index = markets.len().min(index + PREFETCH_MARKET_COUNT);
                books.prefetch_best_orders(&markets[index..end_index]);
            }
            let Some(limits) = self.ledger.get_market_limits(market) else { return };
            let best_prices = [Side::Buy, Side::Sell].map(|side| match has_closed_orders {
                true => self.find_best_price(books, market, side),
                false => books.find_best_price(market, side),
            });
            let (reference, log_time) = (self.find_reference(market), self.get_log_time());
            let provisional_until = reference
                .map_or(log_time.add_us(PROVISIONAL_DURATION_US), |it| it.provisional_until);
            let next_ticks = find_quoted_price(best_prices, limits)
                .filter(|_| log_time < provisional_until)
                .or_else(|| find_next_price(reference?.price_ticks, best_prices, limits))
                .or_else(|| {
                    let is_unfilled = |side| unfilled_sides.contains(&(market, side));
                    find_gap_price(reference?.price_ticks, best_prices, limits, is_unfilled)
                });
            if let Some(next_ticks) = next_ticks {
                self.reference_prices.set_price(market, next_ticks, provisional_until);
            }
        }
    }
}

/// Returns whether `price_ticks` is more aggressive than `bound_ticks` for an order on `side`.
fn is_past_price(side: Side, price_ticks: u64, bound_ticks: u64) -> bool {
    match side {
        Side::Buy => price_ticks > bound_ticks,
        Side::Sell => price_ticks < bound_ticks,
    }
}

/// Quotes that are further apart than the band say nothing about the price.
fn find_quoted_price([bid, ask]: [Option<u64>; 2], limits: &MarketLimits) -> Option<u64> {
    let (bid, ask) = bid.zip(ask)?;
    let band_ppm = limits.trading_key_band_ppm.unwrap_or(MarketLimits::DEFAULT_BAND_PPM);
    (ask <= compute_band_edge(bid, band_ppm, Side::Buy)).then(|| bid.midpoint(ask))
}

/// Returns `None` if the reference price stays as it is.
fn find_next_price(
    reference_ticks: u64,
    [bid, ask]: [Option<u64>; 2],
    limits: &MarketLimits,
) -> Option<u64> {
    let compute_step = |side| compute_band_edge(reference_ticks, limits.drift_ppm_per_second, side);
    match (bid, ask) {
        (Some(bid), _) if bid > reference_ticks => Some(bid.min(compute_step(Side::Buy))),
        (_, Some(ask)) if ask < reference_ticks => Some(ask.max(compute_step(Side::Sell))),
        _ => None,
    }
}

/// Returns one step toward a best price that the narrowest band kept unfilled orders from reaching.
/// One opposite order inside the band therefore stops it, and so do such orders on both sides.
fn find_gap_price(
    reference_ticks: u64,
    [bid, ask]: [Option<u64>; 2],
    limits: &MarketLimits,
    is_unfilled: impl Fn(Side) -> bool,
) -> Option<u64> {
    let band_ppm =
        limits.trading_key_band_ppm.into_iter().chain(limits.owner_key_band_ppm).min()?;
    let is_blocked = |side, maker_ticks: Option<u64>| {
        let is_outside =
            |ticks| is_past_price(side, ticks, compute_band_edge(reference_ticks, band_ppm, side));
        is_unfilled(side) && maker_ticks.is_some_and(is_outside)
    };
    let compute_step = |side| compute_band_edge(reference_ticks, limits.drift_ppm_per_second, side);
    match (is_blocked(Side::Buy, ask), is_blocked(Side::Sell, bid)) {
        (true, false) => Some(compute_step(Side::Buy).min(ask?)),
        (false, true) => Some(compute_step(Side::Sell).max(bid?)),
        _ => None,
    }
}
