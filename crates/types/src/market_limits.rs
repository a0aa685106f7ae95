//! A market's minimum notional and price bands; see `journal/price-bands.md`.

use crate::{Amount, FEE_RATE_DENOMINATOR, Side, wire_types};

wire_types! {
    /// The matchers apply them to new orders from rules version 2 on. The ledger never does, so no
    /// change can make a certified fill fail.
    #[derive(Copy)]
    pub struct MarketLimits {
        /// The least value of an order at its limit price, in atoms of the quote asset.
        pub min_notional: Amount,
        /// How far past the reference price a trading key's order may be. `None` is no limit.
        pub trading_key_band_ppm: Option<u32>,
        /// The same for an owner key.
        pub owner_key_band_ppm: Option<u32>,
        /// How far the reference price follows the book in a second. It is at least one tick.
        pub drift_ppm_per_second: u32,
    }
}

impl MarketLimits {
    pub const DEFAULT_BAND_PPM: u32 = 100_000;
    /// An owner key can transfer the funds anyway, so it has no band.
    pub const DEFAULT: Self = Self {
        min_notional: Amount::ZERO,
        trading_key_band_ppm: Some(Self::DEFAULT_BAND_PPM),
        owner_key_band_ppm: None,
        drift_ppm_per_second: 5_000,
    };
}

/// Returns the highest price of a buy, `reference_ticks * (1 + band)`, or the lowest of a sell,
/// `reference_ticks / (1 + band)`. It is at least one tick away, and at least 1.
pub fn compute_band_edge(reference_ticks: u64, band_ppm: u32, side: Side) -> u64 {
    let (reference, denominator) = (u128::from(reference_ticks), u128::from(FEE_RATE_DENOMINATOR));
    let factor = denominator + u128::from(band_ppm);
    let edge_ticks = match side {
        Side::Buy => (reference * factor / denominator).max(reference + 1),
        Side::Sell => (reference * denominator).div_ceil(factor).min(reference.saturating_sub(1)),
    };
    u64::try_from(edge_ticks).unwrap_or(u64::MAX).max(1)
}
