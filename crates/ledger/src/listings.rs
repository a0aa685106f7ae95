//! Assets with their supplies, and markets. An ID is an index, and no entry is ever removed.

use std::{collections::BTreeSet, sync::Arc};

use bexley_types::{
    Amount, Asset, AssetId, ErrorCode, FeeRates, MAX_SYMBOL_BYTES, Market, MarketId, MarketStatus,
    RulesVersion, TransactionError,
};
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::quality::RandomState;
use hashbrown::{HashMap, HashSet};

use crate::{
    error::{Failure, require_argument},
    paged_vector::PagedVector,
};

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct AssetRecord {
    /// Shared, so that copying a page of records allocates no symbol.
    pub asset: Arc<Asset>,
    pub supply: Amount,
    pub next_deposit_sequence: u64,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Listings {
    pub assets: PagedVector<AssetRecord, 21>,
    pub markets: Arc<Vec<Market>>,
}

impl Listings {
    pub fn get_asset(&self, asset: AssetId) -> Result<&AssetRecord, TransactionError> {
        self.assets.get(usize::from(asset.0)).ok_or(TransactionError::UnknownAsset { asset })
    }

    pub fn get_asset_mut(&mut self, asset: AssetId) -> Result<&mut AssetRecord, TransactionError> {
        self.assets.get_mut(usize::from(asset.0)).ok_or(TransactionError::UnknownAsset { asset })
    }

    pub fn get_market(&self, market: MarketId) -> Result<&Market, TransactionError> {
        self.markets.get(usize::from(market.0)).ok_or(TransactionError::UnknownMarket { market })
    }

    pub fn get_market_mut(&mut self, market: MarketId) -> Result<&mut Market, TransactionError> {
        (Arc::make_mut(&mut self.markets).get_mut(usize::from(market.0)))
            .ok_or(TransactionError::UnknownMarket { market })
    }

    pub fn has_symbol(&self, symbol: &str) -> bool {
        self.assets.iter().any(|listed| listed.asset.symbol == symbol)
    }

    /// `is_unique` tells whether no listed asset has the symbol.
    pub fn add_asset(
        &mut self,
        asset: Asset,
        is_unique: bool,
        version: RulesVersion,
    ) -> Result<AssetId, Failure> {
        let asset_count = self.assets.len();
        check_asset(&asset, asset_count, is_unique, version)?;
        let listed =
            AssetRecord { asset: Arc::new(asset), supply: Amount::ZERO, next_deposit_sequence: 0 };
        self.assets.push(listed);
        Ok(AssetId(asset_count as u16))
    }

    pub fn add_market(
        &mut self,
        market: Market,
        max_fee_rate_ppm: u32,
        version: RulesVersion,
    ) -> Result<MarketId, Failure> {
        let (market_count, limit) = (self.markets.len(), version.get_config().max_market_count);
        require_argument(market_count < limit, ErrorCode::MarketLimitReached, || {
            format!("{limit} markets are already listed")
        })?;
        self.get_asset(market.base_asset)?;
        self.get_asset(market.quote_asset)?;
        require_argument(
            market.base_asset != market.quote_asset,
            ErrorCode::IdenticalAssets,
            || format!("base_asset and quote_asset are both {}", market.base_asset),
        )?;
        for (name, value) in [
            ("base_atoms_per_lot", market.base_atoms_per_lot),
            ("quote_atoms_per_tick_lot", market.quote_atoms_per_tick_lot),
            ("max_price_ticks", market.max_price_ticks),
            ("max_quantity_lots", market.max_quantity_lots),
        ] {
            require_argument(value > 0, ErrorCode::ZeroMarketParameter, || format!("{name} is 0"))?;
        }
        check_fee_rates(market.fee_rates, max_fee_rate_ppm, version)?;
        Arc::make_mut(&mut self.markets).push(market);
        Ok(MarketId(market_count as u16))
    }

    /// Fails if an asset or a market that `earlier` lacks, or has as halted, duplicates another.
    pub fn check_duplicates(&self, earlier: &Self) -> Result<(), ErrorCode> {
        let mut symbols = HashSet::with_hasher(RandomState::default());
        if !self.assets.iter().all(|listed| symbols.insert(&listed.asset.symbol)) {
            return Err(ErrorCode::DuplicateSymbol);
        }
        // Under rules version 1, two markets could have the same assets. They may stay.
        let is_active = |market: &Market| market.status != MarketStatus::Halted;
        let mut has_new_market = HashMap::with_hasher(RandomState::default());
        for (index, market) in self.markets.iter().enumerate().filter(|it| is_active(it.1)) {
            let is_new = !earlier.markets.get(index).is_some_and(is_active);
            let previous = has_new_market.insert((market.base_asset, market.quote_asset), is_new);
            if previous.is_some_and(|was_new| was_new || is_new) {
                return Err(ErrorCode::DuplicateMarket);
            }
        }
        Ok(())
    }

    /// Applies the listing rules to decoded listings.
    pub fn check_rules(&self, max_fee_rate_ppm: u32, version: RulesVersion) -> Result<(), Failure> {
        let mut symbols = BTreeSet::new();
        for (index, AssetRecord { asset, .. }) in self.assets.iter().enumerate() {
            check_asset(asset, index, symbols.insert(&asset.symbol), version)?;
        }
        let mut listings = Self { assets: self.assets.clone(), markets: Arc::default() };
        for market in self.markets.iter() {
            listings.add_market(*market, max_fee_rate_ppm, version)?;
        }
        Ok(())
    }

    /// Returns the first of `assets` that is listed with a supply other than `get_total` of it.
    pub fn find_supply_mismatch(
        &self,
        assets: impl IntoIterator<Item = AssetId>,
        get_total: impl Fn(AssetId) -> u128,
    ) -> Option<AssetId> {
        assets.into_iter().find(|&asset| {
            self.get_asset(asset).is_ok_and(|it| u128::from(it.supply.0) != get_total(asset))
        })
    }
}

/// Checks `asset` as the one that follows `asset_count` listed assets.
fn check_asset(
    asset: &Asset,
    asset_count: usize,
    is_unique: bool,
    version: RulesVersion,
) -> Result<(), Failure> {
    let limit = version.get_config().max_asset_count;
    require_argument(asset_count < limit, ErrorCode::AssetLimitReached, || {
        format!("{limit} assets are already listed")
    })?;
    require_argument(asset.has_valid_symbol(), ErrorCode::InvalidSymbol, || {
        format!("symbol is not 1 to {MAX_SYMBOL_BYTES} ASCII capitals and digits")
    })?;
    require_argument(is_unique, ErrorCode::DuplicateSymbol, || {
        format!("symbol {} is already listed", asset.symbol)
    })
}

pub(crate) fn check_fee_rates(
    fee_rates: FeeRates,
    max_fee_rate_ppm: u32,
    version: RulesVersion,
) -> Result<(), Failure> {
    let is_valid = fee_rates.is_within_limit(max_fee_rate_ppm, version);
    require_argument(is_valid, ErrorCode::FeeRateTooHigh, || {
        let rate_ppm = fee_rates.maker_ppm.cast_unsigned().max(fee_rates.taker_ppm);
        format!("fee rate {rate_ppm} exceeds max_fee_rate_ppm {max_fee_rate_ppm}")
    })
}
