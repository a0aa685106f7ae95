//! From rules version 3, cancels the orders that a halt left in a reopened market in constant time,
//! and removes them later.
//!
//! Priorities only grow, so those orders are at the front of their price levels. They never match.

use std::collections::BTreeMap;

use bexley_types::{
    AccountId, ExecutedTransaction, GovernanceOperation, MarketId, MarketStatus, Timestamp,
    Transaction, client_protocol::OrderStatus,
};
use borsh::{BorshDeserialize, BorshSerialize};

use super::MatchingEngine;
use crate::{
    CloseReason,
    book::{Order, OrderBooks},
};

pub type HaltCancels = BTreeMap<MarketId, HaltCancel>;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct HaltCancel {
    first_open_priority: u64,
    /// No level with a lower price has a closed order.
    min_price_ticks: u64,
}

impl HaltCancel {
    pub fn contains_order(&self, order: &Order) -> bool {
        order.priority < self.first_open_priority
    }
}

fn defer_halted_orders(books: &mut OrderBooks, scope: (AccountId, Option<MarketId>)) {
    books.retain_closed_statuses(scope, OrderStatus::Cancelled);
    books.mark_orders_closed(scope, OrderStatus::Cancelled, Timestamp(0));
}

impl MatchingEngine {
    /// Follows a settlement block. Only a proposal changes a market's status.
    pub(super) fn apply_halts(&mut self, transactions: &[ExecutedTransaction]) {
        if transactions.iter().any(|it| matches!(it.transaction, Transaction::Governance { .. })) {
            transactions.iter().for_each(|executed| self.record_halt(executed));
            self.refresh_halted_markets();
        }
        self.halted_markets.retain(|market| self.books.has_orders(*market));
    }

    pub(super) fn refresh_halted_markets(&mut self) {
        let halted_markets = ((0..u16::MAX).map(MarketId).zip(self.risk.ledger.get_markets()))
            .filter_map(|(id, market)| (market.status == MarketStatus::Halted).then_some(id))
            .filter(|market| self.books.has_orders(*market))
            .collect();
        for market in std::mem::replace(&mut self.halted_markets, halted_markets) {
            if self.risk.get_market(market).status != MarketStatus::Halted {
                self.end_halt(market);
            }
        }
    }

    /// Precedes `refresh_halted_markets`, which does not see a halt that the same block ended.
    fn record_halt(&mut self, executed: &ExecutedTransaction) {
        if let (Transaction::Governance { proposal, .. }, Ok(_)) =
            (&executed.transaction, &executed.outcome)
            && self.risk.ledger.get_protocol_config().closes_orders_on_every_halt
        {
            for step in proposal.operation.list_steps() {
                if let GovernanceOperation::SetMarketStatus {
                    market,
                    status: MarketStatus::Halted,
                } = step
                {
                    self.halted_markets.push(market);
                }
            }
        }
    }

    /// No order survives a halt, however short.
    fn end_halt(&mut self, market: MarketId) {
        if !self.risk.ledger.get_protocol_config().closes_orders_on_every_halt {
            self.close_market_orders(market, usize::MAX);
        } else if self.books.has_orders(market) {
            let first_open_priority = self.books.slots.get_next_priority();
            let cancel = HaltCancel { first_open_priority, min_price_ticks: 0 };
            self.risk.halt_cancels.insert(market, cancel);
        }
    }

    /// Moves the account's orders of each `HaltCancel` to a deferred cancel of its own, from which its actions
    /// can remove them. It precedes each new order, so all of a list's orders are closed, or it has moved.
    #[inline]
    pub(super) fn adopt_halted_orders(&mut self, account: AccountId) {
        if !self.risk.halt_cancels.is_empty() {
            self.move_halted_orders(account);
        }
    }

    /// It visits the reopened markets or the account's, whichever are fewer.
    #[cold]
    fn move_halted_orders(&mut self, account: AccountId) {
        let (books, cancels) = (&mut self.books, &self.risk.halt_cancels);
        let markets: Vec<_> = match (books.count_account_orders(account) as usize) < cancels.len() {
            true => books.iter_account_markets(account).collect(),
            false => cancels.keys().copied().collect(),
        };
        for (&market, cancel) in markets.iter().filter_map(|it| cancels.get_key_value(it)) {
            let scope = (account, Some(market));
            let newest_slot = books.iter_account_slots(account, Some(market)).next();
            if newest_slot.is_some_and(|slot| cancel.contains_order(books.get_order(slot))) {
                defer_halted_orders(books, scope);
            }
        }
    }

    /// Like `adopt_halted_orders`, for the markets that are still halted.
    pub(super) fn adopt_orders_of_halted_markets(&mut self, account: AccountId) {
        if self.halted_markets.is_empty()
            || !self.risk.ledger.get_protocol_config().frees_all_closed_orders
        {
            return;
        }
        let markets =
            match (self.books.count_account_orders(account) as usize) < self.halted_markets.len() {
                true => self.books.iter_account_markets(account).collect(),
                false => self.halted_markets.clone(),
            };
        for market in markets {
            if self.risk.get_market(market).status == MarketStatus::Halted
                && self.books.has_open_orders(account, Some(market))
            {
                defer_halted_orders(&mut self.books, (account, Some(market)));
            }
        }
    }

    /// Removes one closed order, skips one level that has none, or ends the deferred cancel.
    pub(super) fn advance_halt_cancel(&mut self, market: MarketId) {
        let cancel = self.risk.halt_cancels.get_mut(&market).expect("the market has one");
        let mut slots = self.books.iter_lowest_slots(market, cancel.min_price_ticks).peekable();
        let slot = slots.peek().copied();
        let mut slots = slots.chain(self.books.held.iter_market_slots(market).next());
        if let Some(slot) = slots.find(|slot| cancel.contains_order(self.books.get_order(*slot))) {
            return self.books.close_order(slot, CloseReason::Halted, &mut self.events);
        }
        match slot.and_then(|slot| self.books.get_order(slot).terms.price_ticks.checked_add(1)) {
            Some(price_ticks) => cancel.min_price_ticks = price_ticks,
            None => _ = self.risk.halt_cancels.remove(&market),
        }
    }
}
