//! Starts and ends call auctions. See `journal/auctions.md`.
//!
//! An auction ends at the start of a block, so no request falls between its price and its fills.
//! Before rules version 5 those can span several blocks, in which the market takes no order.

use std::{collections::BTreeMap, sync::Mutex};

use bexley_types::{
    AUCTION_BAND_PPM, AuctionStatusView, AuctionView, ExecutedTransaction, GovernanceOperation,
    MarketId, MarketStatus, PriceRange, SECOND_US, Side, Timestamp, Transaction,
};

use super::{
    MatchingEngine,
    risk::phases::{Auction, Phase},
};
use crate::book::{Clearing, MatchPolicy};

/// The search for a price visits this many orders for the cost of a fill. It is a consensus rule.
const VISITS_PER_WORK_UNIT: usize = 8;
/// The rest of a longer interval between two blocks is a stall of the log. It is a consensus rule.
const MAX_COUNTED_INTERVAL_US: u64 = SECOND_US;
/// It takes about as long as a read of a deep book.
const MAX_REPEATED_SEARCH_LENGTH: usize = 4_096;

/// The results of reads' searches, by second, market and `ends_at`. No block reads it.
#[derive(Default)]
pub(super) struct LongSearches(Mutex<BTreeMap<(u64, MarketId, Timestamp), Clearing>>);

impl Clone for LongSearches {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl MatchingEngine {
    fn iter_markets(&self) -> impl Iterator<Item = MarketId> + use<> {
        (0..self.risk.ledger.get_markets().len() as u16).map(MarketId)
    }

    fn uses_auctions(&self) -> bool {
        self.risk.ledger.has_auction_rules() || !self.risk.phases.is_empty()
    }

    /// Follows a settlement block. A guardian's pause ends without a transaction.
    pub(super) fn update_auctions(
        &mut self,
        transactions: &[ExecutedTransaction],
        previous_market_count: usize,
        had_paused_market: bool,
    ) {
        if had_paused_market
            || self.risk.ledger.has_paused_market()
            || transactions
                .iter()
                .any(|it| matches!(it.transaction, Transaction::Governance { .. }))
        {
            transactions.iter().for_each(|executed| self.apply_auction_proposal(executed));
            self.refresh_auctions(previous_market_count);
        }
    }

    /// Precedes `refresh_auctions`, which does not see a halt that the same block ended.
    fn apply_auction_proposal(&mut self, executed: &ExecutedTransaction) {
        let (Transaction::Governance { proposal, .. }, Ok(_)) =
            (&executed.transaction, &executed.outcome)
        else {
            return;
        };
        for step in proposal.operation.list_steps() {
            match step {
                _ if !self.uses_auctions() => return,
                GovernanceOperation::SetMarketStatus { market, status }
                    if status != MarketStatus::Open =>
                {
                    self.suspend_market(market);
                }
                GovernanceOperation::SetReferencePrice { market, .. }
                | GovernanceOperation::SetAuctionRules { market: Some(market), .. } => {
                    self.apply_new_rules(market)
                }
                GovernanceOperation::SetAuctionRules { market: None, .. } => {
                    self.iter_markets().for_each(|market| self.apply_new_rules(market));
                }
                _ => {}
            }
        }
    }

    /// Ends the breaker's window, and shortens an auction to the current duration from now.
    fn apply_new_rules(&mut self, market: MarketId) {
        let phase = match self.risk.phases.get_phase(market) {
            Phase::Limited { .. } => Phase::Continuous,
            Phase::Auction(auction) => {
                let ends_at = auction.ends_at.min(self.risk.compute_auction_end(market));
                Phase::Auction(Auction { ends_at, ..auction })
            }
            phase => phase,
        };
        self.risk.phases.set_phase(market, phase);
    }

    fn suspend_market(&mut self, market: MarketId) {
        let risk = &mut self.risk;
        if risk.ledger.get_auction_rules(market).is_some()
            || risk.phases.find_auction(market).is_some()
        {
            risk.phases.set_phase(market, Phase::Closed);
        }
    }

    /// Follows a change of the markets or their rules. Those from `first_new_index` on have had no book yet.
    pub(super) fn refresh_auctions(&mut self, first_new_index: usize) {
        if !self.uses_auctions() {
            return;
        }
        for market in self.iter_markets() {
            let is_new = usize::from(market.0) >= first_new_index;
            if self.risk.get_market(market).status != MarketStatus::Open {
                self.suspend_market(market);
            } else if self.risk.phases.get_phase(market) == Phase::Closed
                || (is_new && self.risk.ledger.get_auction_rules(market).is_some())
            {
                self.risk.start_auction(market, None);
            }
        }
    }

    /// Precedes the reference prices' step. A price that has drifted past a breaker trips it too.
    pub(super) fn advance_breakers(&mut self) {
        if !self.uses_auctions() {
            return;
        }
        let includes_empty = self.risk.ledger.get_protocol_config().starts_windows_in_empty_markets;
        for market in self.iter_markets().filter(|it| includes_empty || self.books.has_orders(*it))
        {
            let phase = self.risk.compute_phase(market);
            match (phase, self.risk.get_reference_price(market)) {
                (Phase::Limited { prices, .. }, Some(ticks)) if !prices.contains(ticks) => {
                    self.risk.start_auction(market, None);
                }
                _ => self.risk.phases.set_phase(market, phase),
            }
        }
    }

    /// Starts a block, `elapsed_us` after the previous one. The auctions' time is that in which orders
    /// could enter.
    pub(super) fn pause_auctions(&mut self, elapsed_us: u64, refuses_orders: bool) {
        if self.has_pausing_auction() {
            let max_counted_us = if refuses_orders { 0 } else { MAX_COUNTED_INTERVAL_US };
            self.risk.phases.paused_us += elapsed_us.saturating_sub(max_counted_us);
        }
    }

    fn has_pausing_auction(&self) -> bool {
        self.risk.phases.get_first_deadline().is_some()
            && self.risk.ledger.get_protocol_config().pauses_auctions_in_backlog
    }

    /// Returns when a block would end an auction, or is needed to show that the log has not stalled.
    pub(super) fn get_auction_due_time(&self) -> Option<Timestamp> {
        let block_time = self.risk.get_log_time().add_us(MAX_COUNTED_INTERVAL_US / 2);
        let is_needed = self.has_pausing_auction() && Some(block_time) <= self.get_backlog_time();
        self.get_uncross_time().into_iter().chain(is_needed.then_some(block_time)).min()
    }

    /// Like any order, an uncross waits while settlement is behind.
    #[inline]
    fn get_uncross_time(&self) -> Option<Timestamp> {
        let (ends_at, _) = self.risk.phases.get_first_deadline()?;
        (Some(ends_at.max(self.risk.get_log_time())) <= self.get_backlog_time()).then_some(ends_at)
    }

    pub(super) fn end_due_auctions(&mut self) {
        let mut budget = self.risk.work_limits.max_uncross_work;
        let is_atomic = self.risk.ledger.get_protocol_config().uncrosses_in_one_block;
        while budget > 0
            && self.get_uncross_time().is_some_and(|time| time <= self.risk.get_log_time())
        {
            let (_, market) = self.risk.phases.get_first_deadline().expect("an auction is due");
            budget = budget.saturating_sub(self.advance_uncross(market));
            while is_atomic && self.risk.phases.find_auction(market).is_some() {
                budget = budget.saturating_sub(self.advance_uncross(market));
            }
        }
    }

    /// Takes one step, and returns its cost.
    fn advance_uncross(&mut self, market: MarketId) -> usize {
        let auction = self.risk.phases.find_auction(market).expect("it has a deadline");
        if !self.books.is_crossed(market) {
            self.finish_auction(market, auction);
            return 1;
        }
        if self.books.uncross_orders(market, auction.price_ticks, &self.risk, &mut self.events) {
            self.process_events();
            return 1;
        }
        let clearing = self.books.find_clearing(market, &self.risk);
        let price_ticks = self.select_price(market, clearing);
        self.risk.phases.set_phase(market, Phase::Auction(Auction { price_ticks, ..auction }));
        // The first fill is in the same block as the search, so that no cancel can make it repeat.
        self.books.uncross_orders(market, price_ticks, &self.risk, &mut self.events);
        self.process_events();
        1 + clearing.visit_count / VISITS_PER_WORK_UNIT
    }

    fn select_price(&self, market: MarketId, Clearing { prices, .. }: Clearing) -> Option<u64> {
        let (prices, reference_ticks) = (prices?, self.risk.get_reference_price(market));
        Some(
            prices.clamp_price(
                reference_ticks.unwrap_or(prices.min_ticks.midpoint(prices.max_ticks)),
            ),
        )
    }

    /// Without a fill, the auction's price is the breach's or the reference price, within the quotes.
    fn finish_auction(&mut self, market: MarketId, auction: Auction) {
        let find_unfilled_price = || {
            let find_best_price = |side| self.risk.find_best_price(&self.books, market, side);
            let quotes = PriceRange {
                min_ticks: find_best_price(Side::Buy).unwrap_or(0),
                max_ticks: find_best_price(Side::Sell).unwrap_or(u64::MAX),
            };
            let price_ticks = auction.breach_ticks.or(self.risk.get_reference_price(market))?;
            Some(quotes.clamp_price(price_ticks))
        };
        let price_ticks = auction.price_ticks.or_else(find_unfilled_price);
        self.risk.phases.set_phase(market, Phase::Continuous);
        price_ticks.inspect(|price_ticks| self.follow_auction_price(market, *price_ticks));
        if self.risk.ledger.get_protocol_config().triggers_stops_without_trading {
            self.schedule_retries(market);
        }
    }

    /// If the reference price may not reach `price_ticks`, the breaker's next window spans both.
    fn follow_auction_price(&mut self, market: MarketId, price_ticks: u64) {
        let risk = &mut self.risk;
        let previous_ticks = risk.get_firm_price(market);
        let limit_move = |move_ppm| match previous_ticks {
            Some(ticks) if move_ppm == 0 => ticks,
            Some(ticks) => PriceRange::around(ticks, move_ppm).clamp_price(price_ticks),
            None => price_ticks,
        };
        let [reference_ticks, breaker_ticks] =
            [risk.compute_auction_move_ppm(market), AUCTION_BAND_PPM].map(limit_move);
        risk.reference_prices.set_firm_price(market, reference_ticks);
        if breaker_ticks != reference_ticks
            && let Some(breaker) = risk.ledger.get_auction_rules(market).and_then(|it| it.breaker)
        {
            let [first, second] =
                [reference_ticks, breaker_ticks].map(|it| PriceRange::around(it, breaker.move_ppm));
            let prices = PriceRange {
                min_ticks: first.min_ticks.min(second.min_ticks),
                max_ticks: first.max_ticks.max(second.max_ticks),
            };
            let until = risk.get_log_time().add_us(breaker.window_us);
            risk.phases.set_phase(market, Phase::Limited { prices, until });
        }
    }

    /// Anyone can ask for it, so a long search runs only once in each second of log time.
    fn find_auction_view(&self, market: MarketId) -> Option<AuctionView> {
        let auction @ Auction { ends_at, price_ticks, .. } =
            self.risk.phases.find_auction(market)?;
        let mut searches = self.long_searches.0.lock().expect("a search does not panic");
        let key = (self.risk.get_log_time().0 / SECOND_US, market, ends_at);
        *searches = searches.split_off(&(key.0, MarketId(0), Timestamp(0)));
        let clearing = searches
            .get(&key)
            .copied()
            .unwrap_or_else(|| self.books.find_clearing(market, &self.risk));
        if clearing.visit_count > MAX_REPEATED_SEARCH_LENGTH {
            searches.insert(key, clearing);
        }
        let price_ticks = price_ticks.or(self.select_price(market, clearing));
        let ends_at = self.risk.phases.get_end_time(auction);
        Some(AuctionView { ends_at, price_ticks, volume_lots: clearing.volume_lots })
    }

    /// Returns `None` if the market is not listed.
    pub fn get_auction_status(&self, market: MarketId) -> Option<AuctionStatusView> {
        self.risk.find_market(market).ok()?;
        Some(AuctionStatusView {
            rules: self.risk.ledger.get_auction_rules(market),
            auction: self.find_auction_view(market),
            breaker_prices: self.risk.find_fill_prices(market).filter(|it| *it != PriceRange::ALL),
        })
    }

    /// Without `includes_prices`, it searches no book, and each view has only its `ends_at`.
    pub(super) fn list_auctions(&self, includes_prices: bool) -> Vec<(MarketId, AuctionView)> {
        let create_view = |(ends_at, market)| {
            let view = includes_prices.then(|| self.find_auction_view(market)).flatten();
            (market, view.unwrap_or(AuctionView { ends_at, price_ticks: None, volume_lots: 0 }))
        };
        self.risk.phases.iter_deadlines().map(create_view).collect()
    }
}
