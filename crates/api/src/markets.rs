//! Assets, markets, books, candles and tickers.

use bexley_types::{
    self as types, MarketLimits,
    client_protocol::{AssetView, LedgerView},
};

use super::{MarketStatus, Uint64, json_types};
use crate::units::UnitSize;

pub const TICKER_STEP_S: u32 = 300;
const DAY_S: u64 = 86_400;

/// Returns the start of the `day` of a `Ticker` at `time_s`.
pub fn compute_day_start_s(time_s: u64) -> u64 {
    time_s.saturating_sub(DAY_S).next_multiple_of(TICKER_STEP_S.into())
}

json_types! {
    pub struct Asset {
        pub asset: u16,
        pub symbol: String,
        /// One unit is `10^decimals` atoms.
        pub decimals: u8,
        pub issuer_key: String,
        /// Withdrawal destinations are encrypted to it. Without one, they are public.
        pub encryption_key: Option<String>,
        /// Atoms in all accounts: deposits less withdrawals.
        pub supply: Uint64,
        pub next_deposit_sequence: Uint64,
    }

    pub struct Market {
        pub market: u16,
        /// `BASE/QUOTE`. Two markets may have the same symbol.
        pub symbol: String,
        pub base_asset: u16,
        pub quote_asset: u16,
        pub base_atoms_per_lot: Uint64,
        pub quote_atoms_per_tick_lot: Uint64,
        /// Quote units per base unit for one tick; null if that has no finite decimal form.
        pub tick_size: Option<String>,
        /// Base units per lot.
        pub lot_size: String,
        pub max_price_ticks: Uint64,
        pub max_quantity_lots: Uint64,
        /// Negative for a rebate. An account's `fee_tier` can lower both rates.
        pub maker_fee_ppm: i32,
        pub taker_fee_ppm: u32,
        pub status: MarketStatus,
        /// The least value of an order, in atoms of the quote asset.
        pub min_notional: Uint64,
        /// How far past the reference price a trading key's order may be; null for no limit.
        pub trading_key_band_ppm: Option<u32>,
        /// The same for an owner key.
        pub owner_key_band_ppm: Option<u32>,
    }

    pub struct PriceBands {
        pub market: u16,
        /// The order log height.
        pub sequence: Uint64,
        /// Null until the market has a fill or close quotes. Until then it has no bands.
        pub reference_price_ticks: Option<Uint64>,
        /// Null for no limit, like `owner_key`.
        pub trading_key: Option<PriceBand>,
        pub owner_key: Option<PriceBand>,
    }

    pub struct PriceBand {
        pub min_sell_price_ticks: Uint64,
        pub max_buy_price_ticks: Uint64,
    }

    /// `[price_ticks, quantity_lots]`. In an update, a quantity of 0 removes the level.
    #[derive(Copy)]
    pub struct Level(pub [Uint64; 2]);

    pub struct BookSnapshot {
        pub market: u16,
        /// The order log height that the book includes.
        pub sequence: Uint64,
        /// In a published message of `book:MARKET:DEPTH`: no change that it adds has an earlier log time.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub first_time_us: Option<Uint64>,
        pub time_us: Uint64,
        /// Best price first, like `asks`.
        pub bids: Vec<Level>,
        pub asks: Vec<Level>,
    }

    /// The new total of each level that changed after `previous_sequence`, up to `sequence`.
    pub struct BookUpdate {
        pub market: u16,
        pub previous_sequence: Uint64,
        pub sequence: Uint64,
        /// The log time of the oldest change in the update.
        pub first_time_us: Uint64,
        /// The log time at `sequence`.
        pub time_us: Uint64,
        pub bids: Vec<Level>,
        pub asks: Vec<Level>,
    }

    /// Settled fills only.
    pub struct Candle {
        pub start_time_us: Uint64,
        pub open_ticks: Uint64,
        pub high_ticks: Uint64,
        pub low_ticks: Uint64,
        pub close_ticks: Uint64,
        /// Up to 128 bits, like `turnover_tick_lots`.
        pub volume_lots: String,
        /// The sum of `price_ticks * quantity_lots`.
        pub turnover_tick_lots: String,
        pub fill_count: Uint64,
        /// A closed candle never changes.
        pub is_closed: bool,
    }

    pub struct Ticker {
        pub market: u16,
        /// The order log height of the best prices.
        pub sequence: Uint64,
        /// The log time at `sequence`.
        pub time_us: Uint64,
        pub best_bid: Option<Level>,
        pub best_ask: Option<Level>,
        /// The last settled fill's price, however old.
        pub last_price_ticks: Option<Uint64>,
        /// The last 24 hours, in steps of five minutes; null if they have no fill.
        pub day: Option<Candle>,
    }

    pub struct OrderUnits {
        pub price_ticks: Uint64,
        pub quantity_lots: Uint64,
    }
}

impl Asset {
    pub fn new(
        asset: u16,
        view: &AssetView,
        encryption_key: Option<types::Ed25519PublicKey>,
    ) -> Self {
        Self {
            asset,
            symbol: view.asset.symbol.clone(),
            decimals: view.asset.decimals,
            issuer_key: view.asset.issuer_key.to_string(),
            encryption_key: encryption_key.map(|key| key.to_string()),
            supply: Uint64(view.supply.0),
            next_deposit_sequence: Uint64(view.next_deposit_sequence),
        }
    }
}

impl Market {
    pub fn new(
        market: u16,
        listing: &types::Market,
        ledger: &LedgerView,
        has_auction: bool,
    ) -> Self {
        let (assets, limits) = (&ledger.assets, ledger.market_limits.get(usize::from(market)));
        let (base_asset, quote_asset) = (listing.base_asset.0, listing.quote_asset.0);
        let get_symbol = |asset| &assets[usize::from(asset)].asset.symbol;
        let (tick_size, lot_size) = UnitSize::for_market(listing, assets);
        Self {
            market,
            symbol: format!("{}/{}", get_symbol(base_asset), get_symbol(quote_asset)),
            base_asset,
            quote_asset,
            base_atoms_per_lot: Uint64(listing.base_atoms_per_lot),
            quote_atoms_per_tick_lot: Uint64(listing.quote_atoms_per_tick_lot),
            tick_size: tick_size.format_decimal(),
            lot_size: lot_size.format_decimal().expect("a lot is a whole number of atoms"),
            max_price_ticks: Uint64(listing.max_price_ticks),
            max_quantity_lots: Uint64(listing.max_quantity_lots),
            maker_fee_ppm: listing.fee_rates.maker_ppm,
            taker_fee_ppm: listing.fee_rates.taker_ppm,
            status: MarketStatus::new(listing.status, has_auction),
            min_notional: Uint64(limits.map_or(0, |limits| limits.min_notional.0)),
            trading_key_band_ppm: limits.and_then(|limits| limits.trading_key_band_ppm),
            owner_key_band_ppm: limits.and_then(|limits| limits.owner_key_band_ppm),
        }
    }
}

impl PriceBands {
    /// `auction_move_ppm` is 0 outside an auction.
    pub fn new(
        market: u16,
        sequence: u64,
        reference_ticks: Option<u64>,
        limits: Option<&MarketLimits>,
        auction_move_ppm: u32,
    ) -> Self {
        let create_band = |band_ppm: Option<u32>| {
            let (reference_ticks, band_ppm) = reference_ticks.zip(band_ppm)?;
            let band_ppm = types::widen_band(band_ppm, auction_move_ppm);
            let get_edge = |side| Uint64(types::compute_band_edge(reference_ticks, band_ppm, side));
            Some(PriceBand {
                min_sell_price_ticks: get_edge(types::Side::Sell),
                max_buy_price_ticks: get_edge(types::Side::Buy),
            })
        };
        Self {
            market,
            sequence: Uint64(sequence),
            reference_price_ticks: reference_ticks.map(Uint64),
            trading_key: limits.and_then(|limits| create_band(limits.trading_key_band_ppm)),
            owner_key: limits.and_then(|limits| create_band(limits.owner_key_band_ppm)),
        }
    }
}

impl Level {
    pub fn new(price_ticks: u64, quantity_lots: u64) -> Self {
        Self([Uint64(price_ticks), Uint64(quantity_lots)])
    }
}
