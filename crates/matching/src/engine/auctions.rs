//! Starts and ends call auctions. See `journal/auctions.md`.
//!
//! An auction ends at the start of a block, so no request falls between its price and its fills. If
//! those span several blocks, the market takes no order meanwhile.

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

/// A fill or a removal costs 1. It is a consensus rule, like the next.
const MAX_UNCROSS_WORK_PER_BLOCK: usize = 32_768;
/// The search for a price visits this many orders for the same cost.
const VISITS_PER_WORK_UNIT: usize = 8;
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
        for market in self.iter_markets().filter(|market| self.books.has_orders(*market)) {
            let phase = self.risk.compute_phase(market);
            match (phase, self.risk.get_reference_price(market)) {
                (Phase::Limited { prices, .. }, Some(ticks)) if !prices.contains(ticks) => {
                    self.risk.start_auction(market, None);
                }
                _ => self.risk.phases.set_phase(market, phase),
            }
        }
    }

    /// Like any order, an uncross waits while settlement is behind.
    #[inline]
    pub(super) fn get_uncross_time(&self) -> Option<Timestamp> {
        let (ends_at, _) = self.risk.phases.get_first_deadline()?;
        (Some(ends_at.max(self.risk.get_log_time())) <= self.get_backlog_time()).then_some(ends_at)
    }

    pub(super) fn end_due_auctions(&mut self) {
        let mut budget = MAX_UNCROSS_WORK_PER_BLOCK;
        while budget > 0
            && self.get_uncross_time().is_some_and(|time| time <= self.risk.get_log_time())
        {
            let (_, market) = self.risk.phases.get_first_deadline().expect("an auction is due");
            budget = budget.saturating_sub(self.advance_uncross(market));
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

    /// Without a fill, the new reference price is the breach's or the old one, within the quotes.
    fn finish_auction(&mut self, market: MarketId, auction: Auction) {
        let find_best_price = |side| self.risk.find_best_price(&self.books, market, side);
        let quotes = PriceRange {
            min_ticks: find_best_price(Side::Buy).unwrap_or(0),
            max_ticks: find_best_price(Side::Sell).unwrap_or(u64::MAX),
        };
        let unfilled_ticks = auction.breach_ticks.or(self.risk.get_reference_price(market));
        if let Some(price_ticks) =
            auction.price_ticks.or(unfilled_ticks.map(|it| quotes.clamp_price(it)))
        {
            let reachable = (self.risk.get_firm_price(market))
                .map_or(PriceRange::ALL, |ticks| PriceRange::around(ticks, AUCTION_BAND_PPM));
            self.risk.reference_prices.set_firm_price(market, reachable.clamp_price(price_ticks));
        }
        self.risk.phases.set_phase(market, Phase::Continuous);
    }

    /// Anyone can ask for it, so a long search runs only once in each second of log time.
    fn find_auction_view(&self, market: MarketId) -> Option<AuctionView> {
        let Auction { ends_at, price_ticks, .. } = self.risk.phases.find_auction(market)?;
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
