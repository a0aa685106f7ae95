//! Ledger and book views that no f nodes can falsify.

use std::time::Duration;

use bexley_types::{
    Amount, BlockHeight, Digest, FillId, LedgerTime, MarketId, Side, Tier, Timestamp,
    client_protocol::{
        IdRange, LedgerPage, LedgerView, OrderBookView, PriceLevelView, Query, Response,
    },
};
use tokio::time::sleep;

use crate::{
    Client, ClientError, error::match_response, evidence::check_min_height, ledger_pages::PageRead,
    queries::LogRead,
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

fn select_median<T: Ord>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.swap_remove(values.len() / 2)
}

/// Returns the levels whose total quantity up to each price is the median of those of `sides`.
fn compute_median_levels(side: Side, sides: &[&[PriceLevelView]]) -> Vec<PriceLevelView> {
    let indexed_sides = sides.iter().enumerate();
    let mut entries =
        Vec::from_iter(indexed_sides.flat_map(|(index, it)| it.iter().map(move |it| (*it, index))));
    entries.sort_unstable_by_key(|(level, _)| level.price_ticks);
    if side == Side::Buy {
        entries.reverse();
    }
    let (mut totals, mut previous_lots, mut levels) = (vec![0_u64; sides.len()], 0, Vec::new());
    for group in entries.chunk_by(|left, right| left.0.price_ticks == right.0.price_ticks) {
        for (level, index) in group {
            totals[*index] = totals[*index].saturating_add(level.quantity_lots);
        }
        let total_lots = select_median(totals.iter().copied());
        let quantity_lots = total_lots - std::mem::replace(&mut previous_lots, total_lots);
        if quantity_lots > 0 {
            levels.push(PriceLevelView { price_ticks: group[0].0.price_ticks, quantity_lots });
        }
    }
    levels
}

/// Returns `None` unless most of `books` exist.
fn compute_median_book(
    market: MarketId,
    books: &[Option<OrderBookView>],
    max_level_count: usize,
) -> Option<OrderBookView> {
    let iter_books = || books.iter().map(Option::as_ref);
    let compute_levels = |side, get_levels: fn(&OrderBookView) -> &[PriceLevelView]| {
        let sides = Vec::from_iter(iter_books().map(|it| it.map_or(&[][..], get_levels)));
        compute_median_levels(side, &sides).into_iter().take(max_level_count).collect()
    };
    Some(OrderBookView {
        market,
        next_fill_sequence: select_median(iter_books().map(|it| Some(it?.next_fill_sequence)))?,
        reference_price_ticks: select_median(iter_books().map(|it| it?.reference_price_ticks)),
        bids: compute_levels(Side::Buy, |book| &book.bids),
        asks: compute_levels(Side::Sell, |book| &book.asks),
    })
}

impl Client {
    /// Like [`Self::get_ledger`], but f + 1 validators agree on every field that governance, a
    /// rotation or an upgrade sets. Supplies, counters and `state_digest` remain one node's claim.
    pub async fn get_governance_ledger(&self) -> Result<LedgerView, ClientError> {
        let claimed = self.get_ledger().await?;
        let min_height = self.directory.settlement_height.get();
        self.read_agreed_ledger(&claimed, Tier::Settlement, min_height).await
    }

    /// Like [`Self::get_governance_ledger`], but takes the view of f + 1 matchers if the validators
    /// take over `silence_timeout`.
    pub async fn get_agreed_ledger(&self) -> Result<LedgerView, ClientError> {
        let claimed = &self.get_ledger().await?;
        let (options, min_height) =
            (&self.directory.options, self.directory.settlement_height.get());
        let read_from_matchers = |delay: Duration, min_height| async move {
            sleep(delay).await;
            self.read_agreed_ledger(claimed, Tier::OrderLog, min_height).await
        };
        tokio::select! {
            result = self.read_agreed_ledger(claimed, Tier::Settlement, min_height) => result,
            Ok(view) = read_from_matchers(options.silence_timeout, min_height) => Ok(view),
            // The last block before an outage of the validators may have reached only one node.
            Ok(view) = read_from_matchers(options.attempt_timeout, BlockHeight(0)) => Ok(view),
        }
    }

    /// Like [`Self::get_governance_ledger`], with only a part of the assets and of the markets.
    pub async fn get_ledger_page(
        &self,
        assets: IdRange,
        markets: IdRange,
    ) -> Result<LedgerPage, ClientError> {
        let min_height = self.directory.settlement_height.get();
        self.read_agreed_page(Tier::Settlement, min_height, PageRead { assets, markets }).await
    }

    /// Takes the lists from `claimed` if f + 1 members confirm their digest. That omits supplies and
    /// deposit sequences, so `claimed` must have been read during the current call.
    pub(crate) async fn read_agreed_ledger(
        &self,
        claimed: &LedgerView,
        tier: Tier,
        min_height: BlockHeight,
    ) -> Result<LedgerView, ClientError> {
        let page = self.read_agreed_page(tier, min_height, PageRead::SUMMARY).await?;
        if claimed.compute_listings_digest() != page.listings_digest {
            let read = PageRead { assets: IdRange::ALL, markets: IdRange::ALL };
            return Ok(self.read_agreed_page(tier, min_height, read).await?.view);
        }
        let LedgerView { assets, markets, market_limits, delisted_markets, .. } = claimed.clone();
        Ok(LedgerView { assets, markets, market_limits, delisted_markets, ..page.view })
    }

    /// Also adopts the view's committees, and replaces its times by those of a verified header.
    async fn read_agreed_page(
        &self,
        tier: Tier,
        min_height: BlockHeight,
        read: PageRead,
    ) -> Result<LedgerPage, ClientError> {
        let parse = |response| {
            let page = read.parse_page(response)?;
            check_min_height(page.view.height, min_height)?;
            Ok((LedgerPage { view: clear_volatile_fields(page.view.clone()), ..page }, page.view))
        };
        let query = read.create_query(min_height);
        let answers = self.directory.read_confirmed(tier, query, parse, |a, b| a.0 == b.0).await?;
        let lowest = answers.into_iter().min_by_key(|(_, view)| view.height);
        let (page, view) = lowest.expect("f + 1 is at least 1");
        self.directory.settlement_height.raise_to(view.height);
        self.directory.follow_epochs(&view).await?;
        let LedgerView { timestamp, ledger_clock, .. } = *self.directory.get_cached_ledger();
        Ok(LedgerPage { view: LedgerView { timestamp, ledger_clock, ..view }, ..page })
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

    /// Returns the book that f + 1 matchers agree on, or else the median of 2f + 1. Its depth at each
    /// price then lies between those of two honest matchers. It includes this client's acked requests.
    pub async fn get_median_order_book(
        &self,
        market: MarketId,
        max_level_count: u32,
    ) -> Result<Option<OrderBookView>, ClientError> {
        let min_log_height = self.get_order_book(market, 0).await?.0.log_height;
        let query = Query::GetOrderBook { market, max_level_count, min_log_height };
        let parse = |response| Ok(self.parse_book(response, min_log_height)?.1);
        let decide = |books: &mut Vec<_>, fault_limit: usize| {
            if books.iter().filter(|it| Some(*it) == books.last()).count() > fault_limit {
                return books.pop();
            }
            (books.len() > 2 * fault_limit)
                .then(|| compute_median_book(market, books, max_level_count as usize))
        };
        self.directory.read_until_decided(Tier::OrderLog, query, parse, decide).await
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
    use super::*;

    #[test]
    fn the_median_depth_lies_between_those_of_two_honest_books() {
        let create_levels = |levels: &[(u64, u64)]| {
            let create_level =
                |&(price_ticks, quantity_lots)| PriceLevelView { price_ticks, quantity_lots };
            Vec::from_iter(levels.iter().map(create_level))
        };
        let honest = [create_levels(&[(10, 4), (9, 4)]), create_levels(&[(9, 3), (8, 7)])];
        for (side, false_levels, expected) in [
            (Side::Buy, &[][..], &[(9, 3), (8, 5)][..]),
            (Side::Buy, &[(1, u64::MAX), (99, u64::MAX)], &[(10, 4), (9, 4), (8, 2)]),
            (Side::Sell, &[(1, 99)], &[(8, 7), (9, 3)]),
        ] {
            let sides = [&honest[0][..], &honest[1], &create_levels(false_levels)];
            assert_eq!(compute_median_levels(side, &sides), create_levels(expected));
        }
    }

    #[test]
    fn a_bounded_value_has_more_than_f_values_on_each_side() {
        for (values, expected) in [
            (&[5][..], None),
            (&[5, 9], None),
            (&[5, 5], Some(5)),
            (&[900, 5, 6], Some(6)),
            (&[0, 6, 5], Some(5)),
        ] {
            assert_eq!(find_bounded_value(&mut values.to_vec(), 1), expected);
        }
    }
}
