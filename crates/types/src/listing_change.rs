//! The elements of `GovernanceOperation::ChangeListings`.

use crate::{
    Asset, AssetTerms, FeeRates, GovernanceOperation, Market, MarketId, MarketLimits, MarketStatus,
    framing::framed_enum,
};

/// Enough for 1,000 assets with a market each. Such a proposal has about 120 kB.
pub const MAX_LISTING_CHANGE_COUNT: usize = 2_048;

framed_enum! {
    first_framed = ListAsset;
    /// Each has the effect of the `GovernanceOperation` of its name.
    pub enum ListingChange {
        ListAsset { asset: Asset, terms: Option<AssetTerms> },
        ListMarket { market: Market, reference_price_ticks: Option<u64> },
        SetFeeRates { market: MarketId, fee_rates: FeeRates },
        SetMarketLimits { market: MarketId, limits: MarketLimits },
        SetMarketStatus { market: MarketId, status: MarketStatus },
        DelistMarket { market: MarketId },
    }
}

impl ListingChange {
    pub fn to_operation(&self) -> GovernanceOperation {
        use GovernanceOperation as Operation;
        match self.clone() {
            Self::ListAsset { asset, terms: None } => Operation::ListAsset(asset),
            Self::ListAsset { asset, terms: Some(terms) } => {
                Operation::ListAssetWithTerms { asset, terms }
            }
            Self::ListMarket { market, reference_price_ticks: None } => {
                Operation::ListMarket(market)
            }
            Self::ListMarket { market, reference_price_ticks: Some(reference_price_ticks) } => {
                Operation::ListMarketWithPrice { market, reference_price_ticks }
            }
            Self::SetFeeRates { market, fee_rates } => Operation::SetFeeRates { market, fee_rates },
            Self::SetMarketLimits { market, limits } => {
                Operation::SetMarketLimits { market, limits }
            }
            Self::SetMarketStatus { market, status } => {
                Operation::SetMarketStatus { market, status }
            }
            Self::DelistMarket { market } => Operation::DelistMarket { market },
        }
    }

    /// Returns `None` for an operation that needs a proposal of its own.
    pub fn from_operation(operation: GovernanceOperation) -> Option<Self> {
        use GovernanceOperation as Operation;
        Some(match operation {
            Operation::ListAsset(asset) => Self::ListAsset { asset, terms: None },
            Operation::ListAssetWithTerms { asset, terms } => {
                Self::ListAsset { asset, terms: Some(terms) }
            }
            Operation::ListMarket(market) => {
                Self::ListMarket { market, reference_price_ticks: None }
            }
            Operation::ListMarketWithPrice { market, reference_price_ticks } => {
                Self::ListMarket { market, reference_price_ticks: Some(reference_price_ticks) }
            }
            Operation::SetFeeRates { market, fee_rates } => Self::SetFeeRates { market, fee_rates },
            Operation::SetMarketLimits { market, limits } => {
                Self::SetMarketLimits { market, limits }
            }
            Operation::SetMarketStatus { market, status } => {
                Self::SetMarketStatus { market, status }
            }
            Operation::DelistMarket { market } => Self::DelistMarket { market },
            _ => return None,
        })
    }
}
