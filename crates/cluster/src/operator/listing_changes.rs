//! Finds the change of a `ChangeListings` that names something unlisted or listed already. The
//! ledger's error would not say which it is.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use bexley_types::{
    ErrorCode, ListingChange, Market, MarketId, MarketStatus, client_protocol::LedgerView,
};

pub(super) fn check_listing_changes(changes: &[ListingChange], ledger: &LedgerView) -> Result<()> {
    let mut symbols: HashSet<_> = ledger.assets.iter().map(|it| it.asset.symbol.as_str()).collect();
    let mut markets = ledger.markets.clone();
    for (change, number) in changes.iter().zip(1..) {
        apply_change(change, &mut symbols, &mut markets)
            .with_context(|| format!("change {number} is invalid"))?;
    }
    let is_active = |market: &Market| market.status != MarketStatus::Halted;
    for (index, market) in markets.iter().enumerate() {
        if is_active(market) && !ledger.markets.get(index).is_some_and(is_active) {
            let count = markets.iter().filter(|other| market.duplicates(other)).count();
            ensure!(count == 1, "market {index}: {}", ErrorCode::DuplicateMarket);
        }
    }
    Ok(())
}

fn apply_change<'a>(
    change: &'a ListingChange,
    symbols: &mut HashSet<&'a str>,
    markets: &mut Vec<Market>,
) -> Result<()> {
    match *change {
        ListingChange::ListAsset { ref asset, .. } => {
            ensure!(symbols.insert(&asset.symbol), "symbol {} is already listed", asset.symbol);
        }
        ListingChange::ListMarket { market, .. } => {
            let asset = market.base_asset.max(market.quote_asset);
            ensure!(usize::from(asset.0) < symbols.len(), "asset {asset} is not listed");
            markets.push(market);
        }
        ListingChange::SetFeeRates { market, .. }
        | ListingChange::SetMarketLimits { market, .. } => {
            find_market(markets, market)?;
        }
        ListingChange::SetMarketStatus { market, status } => {
            find_market(markets, market)?.status = status
        }
        ListingChange::DelistMarket { market } => {
            find_market(markets, market)?.status = MarketStatus::Halted
        }
    }
    Ok(())
}

fn find_market(markets: &mut [Market], market: MarketId) -> Result<&mut Market> {
    markets.get_mut(usize::from(market.0)).with_context(|| format!("market {market} is not listed"))
}
