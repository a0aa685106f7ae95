//! The minimum notional, the price bands and a trading key's limits; see `journal/price-bands.md`.
//!
//! A band surrounds the market's reference price. No fill moves that price, so a trade between two
//! accounts cannot. It follows the book by one limited step a second, and an order at the band's
//! edge is enough to pull it, so a band delays a real price move but never stops it.

use std::sync::Arc;

use bexley_ledger::KeyRole;
use bexley_types::{
    ActionError, Ed25519PublicKey, ExecutedTransaction, GovernanceOperation, MarketId,
    MarketLimits, NewOrder, RulesVersion, SECOND_US, Side, Timestamp, Transaction,
    compute_band_edge,
};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{Clearing, MatchingEngine};
use crate::book::Order;

/// The key that signed a request.
#[derive(Clone, Copy)]
pub(super) struct RequestKey<'a> {
    pub role: KeyRole,
    pub public_key: &'a Ed25519PublicKey,
}

/// In ticks, indexed by `MarketId`. It is empty under rules version 1.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct ReferencePrices(Arc<Vec<Option<u64>>>);

impl ReferencePrices {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn get_price(&self, market: MarketId) -> Option<u64> {
        *self.0.get(usize::from(market.0))?
    }

    fn set_price(&mut self, market: MarketId, price_ticks: u64) {
        let (prices, index) = (Arc::make_mut(&mut self.0), usize::from(market.0));
        prices.resize(prices.len().max(index + 1), None);
        prices[index] = Some(price_ticks);
    }

    pub fn apply_transaction(&mut self, executed: &ExecutedTransaction) {
        if let (Transaction::Governance { proposal, .. }, Ok(_)) =
            (&executed.transaction, &executed.outcome)
            && let GovernanceOperation::SetReferencePrice { market, price_ticks } =
                proposal.operation
        {
            self.set_price(market, price_ticks);
        }
    }
}

impl Clearing {
    /// The first fill gives a market its reference price, unless it has one.
    #[inline]
    pub(super) fn seed_reference_price(&mut self, market: MarketId, price_ticks: u64) {
        if self.reference_prices.get_price(market).is_none()
            && self.ledger.get_rules_version() >= RulesVersion::V2
        {
            self.reference_prices.set_price(market, price_ticks);
        }
    }

    /// `order` is within its market's maximum price and quantity. `is_reduction` exempts an amend
    /// that only lowers the quantity from the band and the key's limits, as a cancel is.
    pub(super) fn check_order_limits(
        &self,
        key: RequestKey<'_>,
        order: &Order,
        is_reduction: bool,
    ) -> Result<(), ActionError> {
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
            _ if is_reduction => None,
            KeyRole::Owner => limits.owner_key_band_ppm,
            KeyRole::Trading => {
                let max_quantity_lots = (self.ledger)
                    .find_trading_key(order.account, key.public_key)
                    .map_or(0, |key| key.get_max_quantity_lots(market));
                if order.remaining_lots > max_quantity_lots {
                    return Err(ActionError::KeyLimitExceeded { market, max_quantity_lots });
                }
                limits.trading_key_band_ppm
            }
        };
        if let Some(band_ppm) = band_ppm
            && let Some(reference_ticks) = self.reference_prices.get_price(market)
        {
            let edge_ticks = compute_band_edge(reference_ticks, band_ppm, side);
            let is_outside = match side {
                Side::Buy => price_ticks > edge_ticks,
                Side::Sell => price_ticks < edge_ticks,
            };
            if is_outside {
                return Err(ActionError::OutsidePriceBand { edge_ticks });
            }
        }
        Ok(())
    }
}

impl MatchingEngine {
    /// Takes one step if log time has entered a new second since `previous_time`.
    pub(super) fn advance_reference_prices(&mut self, previous_time: Timestamp) {
        if previous_time.0 / SECOND_US == self.clearing.get_log_time().0 / SECOND_US {
            return;
        }
        for market in (0..self.clearing.ledger.get_markets().len() as u16).map(MarketId) {
            let Some(limits) = self.clearing.ledger.get_market_limits(market) else { return };
            let best_prices = [Side::Buy, Side::Sell]
                .map(|side| Some(self.books.iter_levels(market, side).next()?.price_ticks));
            let prices = &mut self.clearing.reference_prices;
            if let Some(next_ticks) = find_next_price(prices.get_price(market), best_prices, limits)
            {
                prices.set_price(market, next_ticks);
            }
        }
    }
}

/// Returns `None` if the reference price stays as it is.
fn find_next_price(
    reference_ticks: Option<u64>,
    [bid, ask]: [Option<u64>; 2],
    limits: &MarketLimits,
) -> Option<u64> {
    let Some(reference_ticks) = reference_ticks else {
        // Quotes that are further apart than the band say nothing about the price.
        let (bid, ask) = bid.zip(ask)?;
        let band_ppm = limits.trading_key_band_ppm.unwrap_or(MarketLimits::DEFAULT_BAND_PPM);
        return (ask <= compute_band_edge(bid, band_ppm, Side::Buy)).then(|| bid.midpoint(ask));
    };
    let compute_step = |side| compute_band_edge(reference_ticks, limits.drift_ppm_per_second, side);
    match (bid, ask) {
        (Some(bid), _) if bid > reference_ticks => Some(bid.min(compute_step(Side::Buy))),
        (_, Some(ask)) if ask < reference_ticks => Some(ask.max(compute_step(Side::Sell))),
        _ => None,
    }
}
