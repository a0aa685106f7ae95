//! Runs a query of trades in every market of a pair.

use std::sync::Arc;

use bexley_api::Fill;

use super::{TradeQuery, limit_items};
use crate::{catalog::Listing, error::OrderResult, manager::OrderManager, orders::OrderRecord};

pub struct PairTrade<'a> {
    /// The ID that clients see.
    pub id: u64,
    pub fill: Fill,
    pub listing: &'a Listing,
}

impl TradeQuery {
    /// Runs the query in each market of a pair, or only for the fills of `record`. Its
    /// `first_trade_id` is one that clients see.
    pub async fn list_pair_fills<'a>(
        self,
        manager: &OrderManager,
        listings: &'a [Arc<Listing>],
        record: Option<&OrderRecord>,
    ) -> OrderResult<Vec<PairTrade<'a>>> {
        let gateway = &manager.gateway;
        // Such an order may have had fills before the first one that the adapter has read.
        if record.is_some_and(|record| record.terms.is_none()) {
            gateway.check_retention().await?;
        }
        let runs = manager.run_cache.read_runs(gateway, listings, None).await?;
        let ((queries, are_ascending), mut trades) = (runs.split_query(self), Vec::new());
        for query in queries {
            if are_ascending && trades.len() >= self.limit {
                break;
            }
            let listing = listings.iter().find(|listing| listing.id == query.market);
            let listing = listing.expect("the runs are those of listings");
            let query = match record {
                Some(record) => query.select_order(record).filter(|_| record.key.0 == listing.id),
                None => Some(query),
            };
            let Some(query) = query else { continue };
            // The newest fill's lookup covers the others.
            for fill in query.list_fills(gateway).await?.into_iter().rev() {
                let id = manager.resolve_trade_id(listing, &fill).await?;
                trades.push(PairTrade { id, fill, listing });
            }
        }
        trades.sort_by_key(|trade| trade.id);
        let is_forward = record.is_some() || self.is_forward();
        Ok(limit_items(trades, self.limit, is_forward))
    }
}
