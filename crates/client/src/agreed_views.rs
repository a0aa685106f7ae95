//! Ledger and book views that no f nodes can falsify.

use std::time::Duration;

use bexley_types::{
    Amount, BlockHeight, Digest, FillId, LedgerTime, MarketId, Tier, Timestamp,
    client_protocol::{LedgerView, OrderBookView, Query, Response},
};
use tokio::time::sleep;

use crate::{
    Client, ClientError, error::match_response, evidence::check_min_height, queries::LogRead,
};

/// Clears the fields that can change in each block, on which nodes at different heights disagree.
fn clear_volatile_fields(mut view: LedgerView) -> LedgerView {
    for asset in &mut view.assets {
        (asset.supply, asset.next_deposit_sequence) = (Amount(0), 0);
    }
    if let Some(schedule) = &mut view.scheduled_validators {
        schedule.ready_count = 0;
    }
    LedgerView {
        height: BlockHeight(0),
        timestamp: Timestamp(0),
        ledger_clock: LedgerTime(0),
        state_digest: Digest::ZERO,
        account_count: 0,
        next_batch_sequence: 0,
        ..view
    }
}

/// Returns a value that lies between two honest ones, if at most `fault_limit` of `values` are false.
fn find_bounded_value<T: Copy + Ord>(values: &mut [T], fault_limit: usize) -> Option<T> {
    values.sort_unstable();
    let value = values[values.len().checked_sub(fault_limit + 1)?];
    (values[fault_limit] <= value).then_some(value)
}

impl Client {
    /// Like [`Self::get_ledger`], but f + 1 validators agree on every field that governance, a
    /// rotation or an upgrade sets. Supplies, counters and `state_digest` remain one node's claim.
    pub async fn get_governance_ledger(&self) -> Result<LedgerView, ClientError> {
        self.get_ledger().await?;
        let min_height = self.directory.settlement_height.get();
        self.read_agreed_ledger(Tier::Settlement, min_height).await
    }

    /// Like [`Self::get_governance_ledger`], but takes the view of f + 1 matchers if the validators
    /// take over `silence_timeout`.
    pub async fn get_agreed_ledger(&self) -> Result<LedgerView, ClientError> {
        self.get_ledger().await?;
        let (options, min_height) =
            (&self.directory.options, self.directory.settlement_height.get());
        let read_from_matchers = |delay: Duration, min_height| async move {
            sleep(delay).await;
            self.read_agreed_ledger(Tier::OrderLog, min_height).await
        };
        tokio::select! {
            result = self.read_agreed_ledger(Tier::Settlement, min_height) => result,
            Ok(view) = read_from_matchers(options.silence_timeout, min_height) => Ok(view),
            // The last block before an outage of the validators may have reached only one node.
            Ok(view) = read_from_matchers(options.attempt_timeout, BlockHeight(0)) => Ok(view),
        }
    }

    /// Also adopts the view's committees, and replaces its times by those of a verified header.
    pub(crate) async fn read_agreed_ledger(
        &self,
        tier: Tier,
        min_height: BlockHeight,
    ) -> Result<LedgerView, ClientError> {
        let parse = |response| {
            let view = match_response!(response, Response::Ledger(view) => *view)?;
            check_min_height(view.height, min_height)?;
            Ok((clear_volatile_fields(view.clone()), view))
        };
        let query = Query::GetLedger { min_height };
        let answers = self.directory.read_confirmed(tier, query, parse, |a, b| a.0 == b.0).await?;
        let views = answers.into_iter().map(|(_, view)| view);
        let view = views.min_by_key(|view| view.height).expect("f + 1 is at least 1");
        self.directory.settlement_height.raise_to(view.height);
        self.directory.follow_epochs(&view).await?;
        let LedgerView { timestamp, ledger_clock, .. } = *self.directory.get_cached_ledger();
        Ok(LedgerView { timestamp, ledger_clock, ..view })
    }

    /// Like [`Self::get_order_book`], but f + 1 matchers agree on the book. They rarely do if it
    /// changes faster than their latencies differ.
    pub async fn get_agreed_order_book(
        &self,
        market: MarketId,
        max_level_count: u32,
    ) -> LogRead<OrderBookView> {
        let min_log_height = self.directory.log_height.get();
        let query = Query::GetOrderBook { market, max_level_count, min_log_height };
        let parse = |response| self.parse_book(response, min_log_height);
        let answers = self.directory.read_confirmed(Tier::OrderLog, query, parse, |a, b| {
            (a.0.book_generation, &a.1) == (b.0.book_generation, &b.1)
        });
        let lowest = answers.await?.into_iter().min_by_key(|(position, _)| position.log_height);
        let (position, book) = lowest.expect("f + 1 is at least 1");
        self.directory.log_height.raise_to(position.log_height);
        Ok((position, book))
    }

    /// Returns an ID that was the next fill of `market` during this call, according to honest
    /// matchers, or `None` if it has no book.
    pub async fn get_next_fill_id(&self, market: MarketId) -> Result<Option<FillId>, ClientError> {
        let min_log_height = self.directory.log_height.get();
        let query = Query::GetOrderBook { market, max_level_count: 0, min_log_height };
        let parse = |response| {
            let (position, book) = self.parse_book(response, min_log_height)?;
            let book_generation = position.book_generation;
            Ok(book.map(|it| FillId {
                book_generation,
                market,
                fill_sequence: it.next_fill_sequence,
            }))
        };
        let decide = |ids: &mut Vec<_>, fault_limit| find_bounded_value(ids, fault_limit);
        self.directory.read_until_decided(Tier::OrderLog, query, parse, decide).await
    }

    fn parse_book(&self, response: Response, min_height: BlockHeight) -> LogRead<OrderBookView> {
        let (position, book) =
            match_response!(response, Response::OrderBook { position, book } => (position, book))?;
        self.check_log_position(&position, min_height)?;
        Ok((position, book.map(|book| *book)))
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_bounded_value_has_more_than_f_values_on_each_side() {
        for (values, expected) in [
            (&[5][..], None),
            (&[5, 9], None),
            (&[5, 5], Some(5)),
            (&[900, 5, 6], Some(6)),
            (&[0, 6, 5], Some(5)),
        ] {
            assert_eq!(super::find_bounded_value(&mut values.to_vec(), 1), expected);
        }
    }
}
