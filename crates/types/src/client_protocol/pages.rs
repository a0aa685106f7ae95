//! Parts of the ledger's lists, so that a read costs what it names and not what is listed.

use std::ops::Range;

use super::LedgerView;
use crate::{Digest, HashDomain, hash_value, wire_types};

wire_types! {
    /// Up to `count` consecutive IDs of assets or markets.
    #[derive(Copy)]
    pub struct IdRange {
        pub first: u16,
        pub count: u16,
    }

    pub struct LedgerPage {
        /// `assets` has those of the requested range, from its first. So have `markets`,
        /// `market_limits` and `delisted_markets` for the range of markets.
        pub view: LedgerView,
        /// These three cover the whole lists.
        pub asset_count: u16,
        pub market_count: u16,
        pub listings_digest: Digest,
    }
}

impl IdRange {
    pub const NONE: Self = Self { first: 0, count: 0 };
    pub const ALL: Self = Self { first: 0, count: u16::MAX };

    pub fn from_id(id: u16) -> Self {
        Self { first: id, count: 1 }
    }

    pub fn contains_id(self, id: u16) -> bool {
        id.checked_sub(self.first).is_some_and(|offset| offset < self.count)
    }

    /// Returns the range's indexes in a list with `length` elements.
    pub fn clamp_to_length(self, length: usize) -> Range<usize> {
        let first = usize::from(self.first);
        first.min(length)..(first + usize::from(self.count)).min(length)
    }

    pub fn select_elements<T: Clone>(self, list: &[T]) -> Vec<T> {
        list[self.clamp_to_length(list.len())].to_vec()
    }
}

impl LedgerView {
    /// Covers all of the four lists of a whole view that only governance changes.
    pub fn compute_listings_digest(&self) -> Digest {
        let assets =
            Vec::from_iter(self.assets.iter().map(|it| (&it.asset, it.terms, it.is_frozen)));
        let markets = (&self.markets, &self.market_limits, &self.delisted_markets);
        hash_value(HashDomain::Listings, &(assets, markets))
    }

    /// `self` has the whole lists.
    pub fn into_page(mut self, assets: IdRange, markets: IdRange) -> LedgerPage {
        let (asset_count, market_count) = (self.assets.len() as u16, self.markets.len() as u16);
        let listings_digest = self.compute_listings_digest();
        self.assets = assets.select_elements(&self.assets);
        self.markets = markets.select_elements(&self.markets);
        self.market_limits = markets.select_elements(&self.market_limits);
        self.delisted_markets.retain(|market| markets.contains_id(market.0));
        LedgerPage { view: self, asset_count, market_count, listings_digest }
    }
}
