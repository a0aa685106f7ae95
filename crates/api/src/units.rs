//! Exact conversion between decimal prices and quantities, and ticks and lots.

use bexley_types::{Market, client_protocol::AssetView};
use bigdecimal::{BigDecimal, ToPrimitive, Zero};

use crate::error::{ApiError, ApiResult};

const MAX_DECIMAL_BYTES: usize = 64;

/// The size of a tick or a lot, as `numerator / denominator` whole units.
pub struct UnitSize {
    numerator: BigDecimal,
    denominator: BigDecimal,
}

impl UnitSize {
    /// Returns the tick size and the lot size.
    pub fn for_market(market: &Market, assets: &[AssetView]) -> (Self, Self) {
        let to_units = |atoms: u64, asset: u16| {
            BigDecimal::new(atoms.into(), assets[usize::from(asset)].asset.decimals.into())
        };
        let lot_units = to_units(market.base_atoms_per_lot, market.base_asset.0);
        let tick_lot_units = to_units(market.quote_atoms_per_tick_lot, market.quote_asset.0);
        let tick_size = Self { numerator: tick_lot_units, denominator: lot_units.clone() };
        (tick_size, Self { numerator: lot_units, denominator: 1.into() })
    }

    /// Returns the size of one atom of an asset with `decimals`.
    pub fn for_atoms(decimals: u8) -> Self {
        Self { numerator: BigDecimal::new(1.into(), decimals.into()), denominator: 1.into() }
    }

    /// Returns `None` if the size has no finite decimal form.
    pub fn format_decimal(&self) -> Option<String> {
        let size = &self.numerator / &self.denominator;
        (&size * &self.denominator == self.numerator).then(|| size.normalized().to_plain_string())
    }

    /// Returns the size of `count` ticks or lots, rounded to 30 digits.
    pub fn format_multiple(&self, count: u64) -> String {
        let size = &self.numerator * BigDecimal::from(count) / &self.denominator;
        size.with_prec(30).normalized().to_plain_string()
    }

    /// Returns how many ticks or lots `text` is. It never rounds.
    pub fn parse_count(&self, parameter_name: &str, text: &str) -> ApiResult<u64> {
        let is_plain = text.len() <= MAX_DECIMAL_BYTES
            && text.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
        let value = is_plain.then(|| text.parse::<BigDecimal>().ok()).flatten();
        let count = value.map(|value| value * &self.denominator).and_then(|scaled| {
            (&scaled % &self.numerator).is_zero().then(|| (scaled / &self.numerator).to_u64())?
        });
        count.ok_or_else(|| {
            ApiError::for_argument(format!(
                "{parameter_name} {text:?} is not a decimal multiple of {}/{} below 2^64",
                self.numerator, self.denominator
            ))
        })
    }
}
