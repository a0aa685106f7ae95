//! The markets under their symbols, and their prices and amounts as exact decimals.

use std::{collections::BTreeMap, sync::Arc};

use bexley_api::{self as api, UnitSize};
use bexley_types::{
    ActionError, Asset, BlockHeight, Market, MarketId, MarketLimits, MarketStatus, RulesVersion,
    client_protocol::LedgerView,
};
use bigdecimal::{BigDecimal, RoundingMode, Zero};

use crate::error::{OrderError, OrderResult};

/// A zero amount of any asset.
pub const ZERO: &str = "0.00000000";
/// The fractional digits of an amount whose step has none.
const WHOLE_NUMBER_SCALE: i64 = 8;

pub struct Listing {
    pub id: u16,
    pub symbol: String,
    pub market: Market,
    /// `None` under rules version 1.
    pub limits: Option<MarketLimits>,
    pub base: Asset,
    pub quote: Asset,
    tick_size: BigDecimal,
    lot_size: BigDecimal,
    /// The tick size and the lot size, as parsers.
    pub unit_sizes: (UnitSize, UnitSize),
}

/// The markets of one symbol. Governance changes a tick or a lot by halting one and listing another.
struct Pair {
    /// The market of new orders and of market data.
    current: Arc<Listing>,
    /// By ascending ID. Queries of orders and trades cover all of them.
    listings: Vec<Arc<Listing>>,
}

pub struct Catalog {
    height: BlockHeight,
    pub assets: Vec<Asset>,
    /// It includes the omitted markets.
    pub market_count: usize,
    pub max_open_order_count: u32,
    pub result_retention_us: u64,
    pub rules_version: RulesVersion,
    /// It includes the markets that have lost their symbol to another market of the pair.
    pub listings: BTreeMap<u16, Arc<Listing>>,
    symbols: BTreeMap<String, Pair>,
}

impl Catalog {
    pub fn has_order_options(&self) -> bool {
        self.rules_version >= RulesVersion::V4
    }

    /// Omits a market whose tick is not a finite decimal, or whose symbol is that of other assets.
    pub fn new(ledger: &LedgerView) -> Self {
        let get_assets = |market: &Market| (market.base_asset, market.quote_asset);
        let mut symbols = BTreeMap::<String, Pair>::new();
        for (id, market) in (0..=u16::MAX).zip(&ledger.markets) {
            let Some(listing) = Listing::new(id, market, ledger) else { continue };
            let Some(pair) = symbols.get_mut(&listing.symbol) else {
                let current = Arc::new(listing);
                symbols.insert(
                    current.symbol.clone(),
                    Pair { listings: vec![current.clone()], current },
                );
                continue;
            };
            if get_assets(&pair.current.market) != get_assets(market) {
                continue;
            }
            let listing = Arc::new(listing);
            let is_delisted = ledger.delisted_markets.contains(&MarketId(id));
            if pair.current.market.status == MarketStatus::Halted && !is_delisted {
                pair.current = listing.clone();
            }
            pair.listings.push(listing);
        }
        let listings = symbols.values().flat_map(|pair| &pair.listings);
        Self {
            height: ledger.height,
            assets: ledger.assets.iter().map(|view| view.asset.clone()).collect(),
            market_count: ledger.markets.len(),
            max_open_order_count: ledger.parameters.max_open_orders_per_account,
            result_retention_us: ledger.parameters.result_retention_us,
            rules_version: ledger.rules_version,
            listings: listings.map(|listing| (listing.id, listing.clone())).collect(),
            symbols,
        }
    }

    /// Returns the market of each symbol, by ascending ID.
    pub fn list_current_listings(&self) -> Vec<Arc<Listing>> {
        let mut listings = Vec::from_iter(self.symbols.values().map(|pair| pair.current.clone()));
        listings.sort_by_key(|listing| listing.id);
        listings
    }

    /// One node can understate a view's height, so the counts, which never fall, decide first.
    pub fn is_older_than(&self, other: &Self) -> bool {
        let get_version = |it: &Self| (it.market_count, it.assets.len(), it.height);
        get_version(self) < get_version(other)
    }

    /// Whether a symbol of `previous` now names another market.
    pub fn has_moved_symbol(&self, previous: &Self) -> bool {
        previous.symbols.iter().any(|(symbol, pair)| {
            self.symbols.get(symbol).is_some_and(|it| it.current.id != pair.current.id)
        })
    }

    pub fn find_listing(&self, symbol: &str) -> OrderResult<Arc<Listing>> {
        Ok(self.find_pair(symbol)?.current.clone())
    }

    /// Returns every market that `symbol` has named or may name, by ascending ID.
    pub fn find_pair_listings(&self, symbol: &str) -> OrderResult<Vec<Arc<Listing>>> {
        Ok(self.find_pair(symbol)?.listings.clone())
    }

    fn find_pair(&self, symbol: &str) -> OrderResult<&Pair> {
        self.symbols.get(symbol).ok_or(OrderError::UnknownSymbol)
    }
}

impl Listing {
    fn new(id: u16, market: &Market, ledger: &LedgerView) -> Option<Self> {
        let base = ledger.assets.get(usize::from(market.base_asset.0))?.asset.clone();
        let quote = ledger.assets.get(usize::from(market.quote_asset.0))?.asset.clone();
        if market.base_atoms_per_lot == 0 || market.quote_atoms_per_tick_lot == 0 {
            return None;
        }
        let unit_sizes = UnitSize::for_market(market, &ledger.assets);
        Some(Self {
            id,
            symbol: format!("{}{}", base.symbol, quote.symbol),
            market: *market,
            limits: ledger.market_limits.get(usize::from(id)).copied(),
            base,
            quote,
            tick_size: unit_sizes.0.format_decimal()?.parse().ok()?,
            lot_size: unit_sizes.1.format_decimal()?.parse().ok()?,
            unit_sizes,
        })
    }

    /// Returns the least `price_ticks * quantity_lots` of an order.
    pub fn get_min_tick_lots(&self) -> u128 {
        let min_notional = self.limits.map_or(0, |limits| limits.min_notional.0);
        min_notional.div_ceil(self.market.quote_atoms_per_tick_lot).into()
    }

    pub fn check_notional(&self, price_ticks: u64, quantity_lots: u64) -> OrderResult<()> {
        let tick_lots = u128::from(price_ticks) * u128::from(quantity_lots);
        match self.limits.filter(|_| tick_lots < self.get_min_tick_lots()) {
            Some(MarketLimits { min_notional, .. }) => {
                Err(ActionError::BelowMinNotional { min_notional }.into())
            }
            None => Ok(()),
        }
    }

    /// Returns the fractional digits that suffice for every price and every quote amount. Bots format
    /// both to it, and a tick can be finer than an atom of the quote asset.
    pub fn get_quote_precision(&self) -> usize {
        self.tick_size.fractional_digit_count().max(self.quote.decimals.into()) as usize
    }

    /// Returns the price band of the adapter's key.
    pub fn get_band_ppm(&self, is_owner_key: bool) -> Option<u32> {
        let limits = self.limits?;
        if is_owner_key { limits.owner_key_band_ppm } else { limits.trading_key_band_ppm }
    }

    pub fn format_price(&self, ticks: impl Into<i128>) -> String {
        format_decimal(BigDecimal::from(ticks.into()) * &self.tick_size)
    }

    pub fn format_quantity(&self, lots: impl Into<u128>) -> String {
        format_decimal(BigDecimal::from(lots.into()) * &self.lot_size)
    }

    /// `tick_lots` is a sum of `price_ticks * quantity_lots`.
    pub fn format_quote_amount(&self, tick_lots: u128) -> String {
        format_decimal(BigDecimal::from(tick_lots) * &self.tick_size * &self.lot_size)
    }

    pub fn format_average_price(&self, tick_lots: u128, lots: u128) -> String {
        let digit_count = self.tick_size.fractional_digit_count().max(8);
        format_ratio(BigDecimal::from(tick_lots) * &self.tick_size, lots.into(), digit_count)
    }

    pub fn format_levels(&self, levels: &[api::Level]) -> Vec<[String; 2]> {
        levels.iter().map(|level| self.format_level(*level)).collect()
    }

    pub fn format_level(&self, api::Level([price, quantity]): api::Level) -> [String; 2] {
        [self.format_price(price.0), self.format_quantity(quantity.0)]
    }
}

/// The result has a decimal point, because bots split at it and strip the trailing zeros.
fn format_decimal(value: BigDecimal) -> String {
    match value.fractional_digit_count() {
        1.. => value.to_plain_string(),
        _ => value.with_scale(WHOLE_NUMBER_SCALE).to_plain_string(),
    }
}

pub fn format_atoms(atoms: u64, asset: &Asset) -> String {
    format_decimal(BigDecimal::new(atoms.into(), asset.decimals.into()))
}

/// Rounds to `digit_count` fractional digits. The ratio is 0 if `denominator` is.
pub fn format_ratio(numerator: BigDecimal, denominator: BigDecimal, digit_count: i64) -> String {
    let ratio = if denominator.is_zero() { denominator } else { numerator / denominator };
    ratio.with_scale_round(digit_count, RoundingMode::HalfEven).to_plain_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decimal_has_a_point_and_no_exponent() {
        for (text, expected) in
            [("1e3", "1000.00000000"), ("0", ZERO), ("1e-9", "0.000000001"), ("-1.50", "-1.50")]
        {
            assert_eq!(format_decimal(text.parse().unwrap()), expected);
        }
    }
}
