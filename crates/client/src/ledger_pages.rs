//! Reads of the ledger without its whole lists. With 10,000 markets those are 1.2 MB, which a
//! confirmed read would download from each of f + 1 validators.

use bexley_types::{
    AssetId, BlockHeight,
    client_protocol::{IdRange, LedgerPage, LedgerView, Query, Response},
};

use crate::{ClientError, error::match_response};

#[derive(Clone, Copy)]
pub(crate) struct PageRead {
    pub assets: IdRange,
    pub markets: IdRange,
}

impl PageRead {
    /// The fields outside the lists.
    pub const SUMMARY: Self = Self { assets: IdRange::NONE, markets: IdRange::NONE };

    pub fn create_query(self, min_height: BlockHeight) -> Query {
        Query::GetLedgerPage { assets: self.assets, markets: self.markets, min_height }
    }

    /// A node of wire version 2 answers with the whole ledger.
    pub fn parse_page(self, response: Response) -> Result<LedgerPage, ClientError> {
        match response {
            Response::Ledger(view) => Ok(view.into_page(self.assets, self.markets)),
            response => match_response!(response, Response::LedgerPage(page) => *page),
        }
    }

    pub fn parse_view(self, response: Response) -> Result<LedgerView, ClientError> {
        Ok(self.parse_page(response)?.view)
    }

    /// For the view of one asset, which is then the only element of `assets` if it is listed.
    pub fn for_asset(asset: AssetId) -> Self {
        Self { assets: IdRange::from_id(asset.0), ..Self::SUMMARY }
    }
}
