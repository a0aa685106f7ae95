//! Turns a market order into an `ioc` with a price cap and a quantity.

use bexley_types::{
    MarketId, MarketLimits, Side,
    client_protocol::{OrderBookView, PriceLevelView},
    compute_band_edge,
};

use crate::{
    catalog::Listing,
    error::{OrderError, OrderResult},
    manager::OrderManager,
    orders::{OrderSide, OrderTerms},
};

const BASIS_POINTS_PER_UNIT: u128 = 10_000;
/// An order by its quote amount that needs more levels is sized at the slippage cap.
const MAX_LEVEL_COUNT: u32 = 1_000;

/// Sets the price of `terms`, and with `quote_tick_lots` its quantity.
pub async fn resolve_market_order(
    manager: &OrderManager,
    listing: &Listing,
    terms: &mut OrderTerms,
    quote_tick_lots: Option<u128>,
) -> OrderResult<()> {
    terms.has_quote_limit = quote_tick_lots.is_some() && has_quote_limit(manager, terms.side);
    let level_count =
        if quote_tick_lots.is_some() && !terms.has_quote_limit { MAX_LEVEL_COUNT } else { 1 };
    let book = manager.client.get_median_order_book(MarketId(listing.id), level_count).await?;
    let book = book.ok_or(OrderError::EmptyBook)?;
    let (side, levels) = match terms.side {
        OrderSide::Buy => (Side::Buy, &book.asks),
        OrderSide::Sell => (Side::Sell, &book.bids),
    };
    let best_ticks = levels.first().ok_or(OrderError::EmptyBook)?.price_ticks;
    let slippage =
        u128::from(best_ticks) * u128::from(manager.max_slippage_bps) / BASIS_POINTS_PER_UNIT;
    let slippage_ticks = u64::try_from(slippage).unwrap_or(u64::MAX);
    // A best price past the band stays the cap, so that the matchers name the band as the cause.
    let edge_ticks = find_band_edge(manager, listing, &book, side);
    terms.price_ticks = match side {
        Side::Buy => (best_ticks.saturating_add(slippage_ticks)).min(
            edge_ticks.unwrap_or(u64::MAX).min(listing.market.max_price_ticks).max(best_ticks),
        ),
        Side::Sell => {
            best_ticks.saturating_sub(slippage_ticks).max(edge_ticks.unwrap_or(1).min(best_ticks))
        }
    };
    let cap_ticks = terms.price_ticks;
    if let Some(tick_lots) = quote_tick_lots {
        (terms.price_ticks, terms.quantity_lots) = match terms.has_quote_limit {
            true => (cap_ticks, (tick_lots / u128::from(best_ticks)) as u64),
            false => size_order(side, levels, cap_ticks, tick_lots),
        };
        if !(1..=listing.market.max_quantity_lots).contains(&terms.quantity_lots) {
            let quantity = listing.format_quantity(terms.quantity_lots);
            return Err(OrderError::InvalidQuoteAmount { quantity });
        }
    }
    // The matchers value an order at its cap, but the minimum notional applies at the market price.
    let lots = u128::from(terms.quantity_lots);
    let min_ticks = u64::try_from(listing.get_min_tick_lots().div_ceil(lots)).unwrap_or(u64::MAX);
    let max_ticks = match (side, quote_tick_lots) {
        (Side::Buy, Some(tick_lots)) => (tick_lots / lots).min(cap_ticks.into()) as u64,
        _ => best_ticks,
    };
    listing.check_notional(max_ticks, terms.quantity_lots)?;
    terms.price_ticks = terms.price_ticks.max(min_ticks);
    Ok(())
}

/// Returns whether the matchers limit an order by its quote amount. They would ask a sell for the funds
/// that the amount is worth at its cap, so a sell is sized from the book.
pub fn has_quote_limit(manager: &OrderManager, side: OrderSide) -> bool {
    side == OrderSide::Buy && manager.get_catalog().has_order_options()
}

/// Returns the price of a `STOP_LOSS` or `TAKE_PROFIT`: the default band's edge around its trigger.
pub fn compute_stop_cap(listing: &Listing, side: OrderSide, stop_price_ticks: u64) -> u64 {
    let side = if side == OrderSide::Buy { Side::Buy } else { Side::Sell };
    compute_band_edge(stop_price_ticks, MarketLimits::DEFAULT_BAND_PPM, side)
        .min(listing.market.max_price_ticks)
}

/// Returns the edge of the price band of the adapter's key.
pub fn find_band_edge(
    manager: &OrderManager,
    listing: &Listing,
    book: &OrderBookView,
    side: Side,
) -> Option<u64> {
    let band_ppm = listing.get_band_ppm(manager.is_owner_key)?;
    Some(compute_band_edge(book.reference_price_ticks?, band_ppm, side))
}

pub fn is_within_cap(side: Side, price_ticks: u64, cap_ticks: u64) -> bool {
    match side {
        Side::Buy => price_ticks <= cap_ticks,
        Side::Sell => price_ticks >= cap_ticks,
    }
}

/// Returns the cap and the lots of an order worth `tick_lots`. A buy is sized at its cap, which is
/// the last level that it needs, so it cannot spend more however the book changes.
fn size_order(
    side: Side,
    levels: &[PriceLevelView],
    cap_ticks: u64,
    tick_lots: u128,
) -> (u64, u64) {
    let is_reachable = |level: &&PriceLevelView| is_within_cap(side, level.price_ticks, cap_ticks);
    let (mut last_ticks, mut lots, mut remainder) = (cap_ticks, 0, tick_lots);
    for (count, level) in (1..).zip(levels.iter().take_while(is_reachable)) {
        let price_ticks = u128::from(level.price_ticks);
        if remainder < price_ticks {
            break;
        }
        let level_lots = (remainder / price_ticks).min(level.quantity_lots.into());
        (last_ticks, lots) = (level.price_ticks, lots + level_lots);
        remainder -= level_lots * price_ticks;
        if level_lots < u128::from(level.quantity_lots) {
            break;
        } else if count == MAX_LEVEL_COUNT && remainder >= price_ticks {
            last_ticks = cap_ticks;
        }
    }
    let (price_ticks, lots) = match side {
        Side::Buy => (last_ticks, tick_lots / u128::from(last_ticks)),
        // What the book cannot take expires.
        Side::Sell => (cap_ticks, lots + remainder / u128::from(last_ticks)),
    };
    (price_ticks, u64::try_from(lots).unwrap_or(u64::MAX))
}
