//! The markets under their Binance symbols, and exact conversion to and from decimals.

use std::{collections::BTreeMap, sync::Arc};

use bexley_api::{self as api, UnitSize};
use bexley_types::{Asset, Market, MarketLimits, client_protocol::LedgerView};
use bigdecimal::{BigDecimal, RoundingMode, Zero};

use crate::{
    error::{ApiError, ApiResult, Code},
    parameters::describe_malformed,
};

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
    unit_sizes: (UnitSize, UnitSize),
}

pub struct Catalog {
    pub assets: Vec<Asset>,
    /// It includes the omitted markets.
    pub market_count: usize,
    pub max_open_order_count: u32,
    pub result_retention_us: u64,
    pub listings: BTreeMap<u16, Arc<Listing>>,
    symbols: BTreeMap<String, Arc<Listing>>,
}

impl Catalog {
    /// Omits a market whose tick is not a finite decimal, or whose symbol an earlier one has.
    pub fn new(ledger: &LedgerView) -> Self {
        let mut symbols = BTreeMap::new();
        for (id, market) in (0..=u16::MAX).zip(&ledger.markets) {
            if let Some(listing) = Listing::new(id, market, ledger) {
                symbols.entry(listing.symbol.clone()).or_insert(Arc::new(listing));
            }
        }
        Self {
            assets: ledger.assets.iter().map(|view| view.asset.clone()).collect(),
            market_count: ledger.markets.len(),
            max_open_order_count: ledger.parameters.max_open_orders_per_account,
            result_retention_us: ledger.parameters.result_retention_us,
            listings: symbols.values().map(|listing| (listing.id, listing.clone())).collect(),
            symbols,
        }
    }

    pub fn find_listing(&self, symbol: &str) -> ApiResult<Arc<Listing>> {
        let listing = self.symbols.get(symbol).cloned();
        listing.ok_or_else(|| ApiError::new(Code::BadSymbol, "Invalid symbol."))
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

    pub fn parse_price(&self, text: &str) -> ApiResult<u64> {
        let max_ticks = self.market.max_price_ticks;
        parse_count(&self.unit_sizes.0, "price", text, max_ticks)?.ok_or_else(|| {
            let [step, max] = [1, max_ticks].map(|ticks| self.format_price(ticks));
            let detail = format!("price {text} is not a multiple of {step} from {step} to {max}");
            ApiError::for_filter("PRICE_FILTER", detail)
        })
    }

    pub fn parse_quantity(&self, text: &str) -> ApiResult<u64> {
        let max_lots = self.market.max_quantity_lots;
        parse_count(&self.unit_sizes.1, "quantity", text, max_lots)?.ok_or_else(|| {
            let [step, max] = [1, max_lots].map(|lots| self.format_quantity(lots));
            let detail =
                format!("quantity {text} is not a multiple of {step} from {step} to {max}");
            ApiError::for_filter("LOT_SIZE", detail)
        })
    }

    /// Returns the whole `price_ticks * quantity_lots` that the `quoteOrderQty` in `text` pays for.
    pub fn parse_quote_quantity(&self, text: &str) -> ApiResult<u128> {
        let size = UnitSize::for_atoms(self.quote.decimals);
        let atoms = parse_count(&size, "quoteOrderQty", text, u64::MAX)?.ok_or_else(|| {
            let step = format_atoms(1, &self.quote);
            ApiError::for_filter(
                "NOTIONAL",
                format!("quoteOrderQty {text} is not a positive multiple of {step}"),
            )
        })?;
        Ok((atoms / self.market.quote_atoms_per_tick_lot).into())
    }

    /// Returns the price band of the adapter's key.
    pub fn get_band_ppm(&self, is_owner_key: bool) -> Option<u32> {
        let limits = self.limits?;
        if is_owner_key { limits.owner_key_band_ppm } else { limits.trading_key_band_ppm }
    }

    pub fn format_price(&self, ticks: impl Into<i128>) -> String {
        (BigDecimal::from(ticks.into()) * &self.tick_size).to_plain_string()
    }

    pub fn format_quantity(&self, lots: impl Into<u128>) -> String {
        (BigDecimal::from(lots.into()) * &self.lot_size).to_plain_string()
    }

    /// `tick_lots` is a sum of `price_ticks * quantity_lots`.
    pub fn format_quote_amount(&self, tick_lots: u128) -> String {
        (BigDecimal::from(tick_lots) * &self.tick_size * &self.lot_size).to_plain_string()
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

/// Returns `None` for a decimal that is not a multiple of `size` from 1 to `max_count`.
fn parse_count(size: &UnitSize, name: &str, text: &str, max_count: u64) -> ApiResult<Option<u64>> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, "0"));
    let is_number = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    if !is_number(whole) || !is_number(fraction) {
        return Err(describe_malformed(name));
    }
    Ok(size.parse_count(name, text).ok().filter(|count| (1..=max_count).contains(count)))
}

pub fn format_atoms(atoms: u64, asset: &Asset) -> String {
    BigDecimal::new(atoms.into(), asset.decimals.into()).to_plain_string()
}

/// Rounds to `digit_count` fractional digits. The ratio is 0 if `denominator` is.
pub fn format_ratio(numerator: BigDecimal, denominator: BigDecimal, digit_count: i64) -> String {
    let ratio = if denominator.is_zero() { denominator } else { numerator / denominator };
    ratio.with_scale_round(digit_count, RoundingMode::HalfEven).to_plain_string()
}
