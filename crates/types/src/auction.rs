//! Call auctions and circuit breakers; see `journal/auctions.md`.

use crate::{
    ErrorCode, MarketLimits, ProtocolConfig, SECOND_US, Side, Timestamp, compute_band_edge,
    wire_types,
};

pub const MAX_AUCTION_DURATION_US: u64 = 3_600 * SECOND_US;
/// No auction widens a price band beyond this, or moves a reference price by more.
pub const AUCTION_BAND_PPM: u32 = 1_000_000;

wire_types! {
    /// Only the matchers apply them.
    #[derive(Copy)]
    pub struct AuctionRules {
        /// With 0, the market has no auctions and no breaker.
        pub duration_us: u64,
        pub breaker: Option<Breaker>,
    }

    /// Starts an auction instead of a fill that is over `move_ppm` away from the reference price at the
    /// start of the current window.
    #[derive(Copy)]
    pub struct Breaker {
        pub move_ppm: u32,
        pub window_us: u64,
    }

    #[derive(Copy)]
    pub struct PriceRange {
        pub min_ticks: u64,
        pub max_ticks: u64,
    }

    /// An auction in progress, and what it would trade if it ended now.
    #[derive(Copy)]
    pub struct AuctionView {
        pub ends_at: Timestamp,
        /// `None` if no orders cross.
        pub price_ticks: Option<u64>,
        pub volume_lots: u64,
    }

    #[derive(Copy)]
    pub struct AuctionStatusView {
        pub rules: Option<AuctionRules>,
        pub auction: Option<AuctionView>,
        /// The prices at which orders can fill now. `None` in an auction, or without a breaker.
        pub breaker_prices: Option<PriceRange>,
    }
}

impl AuctionRules {
    /// A market that governance lists gets these as its own, unless governance has set a default.
    pub const FOR_NEW_MARKETS: Self = Self {
        duration_us: 60 * SECOND_US,
        breaker: Some(Breaker { move_ppm: 200_000, window_us: 60 * SECOND_US }),
    };

    pub fn check_arguments(&self) -> Result<(), ErrorCode> {
        let is_valid_breaker = |Breaker { move_ppm, window_us }| {
            self.duration_us > 0 && move_ppm > 0 && window_us >= SECOND_US
        };
        (self.duration_us <= MAX_AUCTION_DURATION_US && self.breaker.is_none_or(is_valid_breaker))
            .then_some(())
            .ok_or(ErrorCode::InvalidAuctionRules)
    }
}

/// Returns how far an auction may move a reference price: as far as it would drift in the whole seconds
/// of the auction's duration.
pub fn compute_auction_move_ppm(
    config: &ProtocolConfig,
    limits: &MarketLimits,
    rules: Option<AuctionRules>,
) -> u32 {
    if !config.limits_auctions_to_drift {
        return AUCTION_BAND_PPM;
    }
    let second_count = rules.map_or(0, |rules| rules.duration_us / SECOND_US);
    let drift_ppm = second_count.saturating_mul(limits.drift_ppm_per_second.into());
    drift_ppm.min(AUCTION_BAND_PPM.into()) as u32
}

/// Returns the band in an auction whose `compute_auction_move_ppm` is `move_ppm`.
pub fn widen_band(band_ppm: u32, move_ppm: u32) -> u32 {
    band_ppm.saturating_add(move_ppm).min(AUCTION_BAND_PPM).max(band_ppm)
}

impl PriceRange {
    pub const ALL: Self = Self { min_ticks: 0, max_ticks: u64::MAX };

    #[inline]
    pub fn contains(self, price_ticks: u64) -> bool {
        (self.min_ticks..=self.max_ticks).contains(&price_ticks)
    }

    pub fn clamp_price(self, price_ticks: u64) -> u64 {
        price_ticks.clamp(self.min_ticks, self.max_ticks)
    }

    /// Returns the prices within `band_ppm` of `price_ticks`.
    pub fn around(price_ticks: u64, band_ppm: u32) -> Self {
        let compute_edge = |side| compute_band_edge(price_ticks, band_ppm, side);
        Self { min_ticks: compute_edge(Side::Sell), max_ticks: compute_edge(Side::Buy) }
    }
}
