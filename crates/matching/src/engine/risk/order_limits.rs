//! The minimum notional, the price bands and a trading key's limits; see `journal/price-bands.md`.
//!
//! A band surrounds the market's reference price. No fill moves that price, so a trade between two
//! accounts cannot. It follows the book by one limited step a second, and an order at the band's
//! edge is enough to pull it, so a band delays a real price move but never stops it.

use std::sync::Arc;

use bexley_ledger::KeyRole;
use bexley_types::{
    ActionError, Ed25519PublicKey, ExecutedTransaction, GovernanceOperation, MarketId,
    MarketLimits, MarketStatus, NewOrder, SECOND_US, Side, Timestamp, Transaction,
    compute_band_edge,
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
/// A side that starts with this many closed orders has no best price until they are removed. It is a
/// consensus rule.
const MAX_PRICE_SCAN_COUNT: usize = 256;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Reference {
    price_ticks: u64,
    provisional_until: Timestamp,
}

/// Indexed by `MarketId`. It is empty under rules version 1.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct ReferencePrices(Arc<Vec<Option<Reference>>>);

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

    pub fn apply_transaction(&mut self, executed: &ExecutedTransaction) {
        if let (Transaction::Governance { proposal, .. }, Ok(_)) =
            (&executed.transaction, &executed.outcome)
            && let GovernanceOperation::SetReferencePrice { market, price_ticks } =
                proposal.operation
        {
            self.set_price(market, price_ticks, Timestamp(0));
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
        if let Some(band_ppm) = band_ppm
            && let Some(reference_ticks) = self.get_reference_price(market)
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

    /// From rules version 3, it ignores the orders that await removal.
    fn find_best_price(&self, books: &OrderBooks, market: MarketId, side: Side) -> Option<u64> {
        let counts_closed_orders = !self.ledger.get_protocol_config().isolates_closed_orders;
        let is_halted = self.get_market(market).status == MarketStatus::Halted;
        let is_open = |order| !is_halted && books.find_close_reason(order, self).is_none();
        (books.iter_slots(market, side).take(MAX_PRICE_SCAN_COUNT))
            .map(|slot| books.get_order(slot))
            .find(|order| counts_closed_orders || is_open(order))
            .map(|order| order.terms.price_ticks)
    }

    /// Takes one step if log time has entered a new second since `previous_time`.
    pub fn advance_reference_prices(&mut self, books: &OrderBooks, previous_time: Timestamp) {
        if previous_time.0 / SECOND_US == self.get_log_time().0 / SECOND_US {
            return;
        }
        for market in (0..self.ledger.get_markets().len() as u16).map(MarketId) {
            let Some(limits) = self.ledger.get_market_limits(market) else { return };
            let best_prices =
                [Side::Buy, Side::Sell].map(|side| self.find_best_price(books, market, side));
            let (reference, log_time) = (self.find_reference(market), self.get_log_time());
            let provisional_until = reference
                .map_or(log_time.add_us(PROVISIONAL_DURATION_US), |it| it.provisional_until);
            let next_ticks = find_quoted_price(best_prices, limits)
                .filter(|_| log_time < provisional_until)
                .or_else(|| find_next_price(reference?.price_ticks, best_prices, limits));
            if let Some(next_ticks) = next_ticks {
                self.reference_prices.set_price(market, next_ticks, provisional_until);
            }
        }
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
