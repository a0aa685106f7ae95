//! Assets and markets.

use crate::{Amount, AssetId, Ed25519PublicKey, FeeRates, wire_types};

/// The highest `ProtocolConfig::max_asset_count`. No asset has the ID `u16::MAX`.
pub const MAX_ASSET_COUNT: usize = u16::MAX as usize;
/// The highest `ProtocolConfig::max_market_count`. The ID `u16::MAX` is `MarketId::UNLOCK`.
pub const MAX_MARKET_COUNT: usize = u16::MAX as usize;
pub const MAX_SYMBOL_BYTES: usize = 16;
/// With 9 decimals, 2^64 - 1 atoms are 18 billion units. With 18, they are 18 units.
pub const MAX_DECIMALS_WITHOUT_TERMS: u8 = 9;

wire_types! {
    pub struct Asset {
        /// 1 to `MAX_SYMBOL_BYTES` ASCII capitals and digits, unique among assets.
        pub symbol: String,
        /// One unit is `10^decimals` atoms. Only displays use it.
        pub decimals: u8,
        /// Signs deposits.
        pub issuer_key: Ed25519PublicKey,
    }

    /// What a listing states about an asset, from rules version 2 on.
    #[derive(Copy)]
    pub struct AssetTerms {
        /// A deposit that would raise the supply above this fails.
        pub max_supply: Amount,
        /// The asset's decimals outside the ledger, at least `Asset::decimals`. The issuer converts.
        pub external_decimals: u8,
    }

    #[derive(Copy)]
    pub enum MarketStatus {
        Open,
        /// Only cancels execute.
        CancelOnly,
        /// The book is emptied, and no order is accepted.
        Halted,
    }

    /// Only `fee_rates` and `status` change after listing.
    #[derive(Copy)]
    pub struct Market {
        pub base_asset: AssetId,
        pub quote_asset: AssetId,
        pub base_atoms_per_lot: u64,
        pub quote_atoms_per_tick_lot: u64,
        pub max_price_ticks: u64,
        pub max_quantity_lots: u64,
        pub fee_rates: FeeRates,
        pub status: MarketStatus,
    }
}

impl Asset {
    pub fn has_valid_symbol(&self) -> bool {
        (1..=MAX_SYMBOL_BYTES).contains(&self.symbol.len())
            && self.symbol.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit())
    }
}

impl Market {
    /// A halted market can be replaced, for example by one with another tick size.
    pub fn duplicates(&self, listed: &Self) -> bool {
        (self.base_asset, self.quote_asset) == (listed.base_asset, listed.quote_asset)
            && listed.status != MarketStatus::Halted
    }

    /// Returns `None` on overflow.
    #[inline]
    pub fn compute_base_amount(&self, quantity_lots: u64) -> Option<Amount> {
        quantity_lots.checked_mul(self.base_atoms_per_lot).map(Amount)
    }

    /// Returns `None` on overflow.
    #[inline]
    pub fn compute_quote_amount(&self, price_ticks: u64, quantity_lots: u64) -> Option<Amount> {
        let tick_lots = price_ticks.checked_mul(quantity_lots)?;
        tick_lots.checked_mul(self.quote_atoms_per_tick_lot).map(Amount)
    }
}
