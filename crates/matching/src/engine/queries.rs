//! Read-only views of the state after the last executed block.

use std::collections::VecDeque;

use bexley_ledger::{Ledger, ReplayPosition};
use bexley_types::{
    AccountId, Action, Amount, ClientOrderId, MarketId, ReceiptBatch, Side,
    client_protocol::{
        AccountSelector, BalanceView, LogPosition, OrderBookView, OrderView, TradingAccountView,
        TradingFundsView,
    },
};

use super::MatchingEngine;
use crate::{
    CloseReason,
    book::{OrderBooks, OrderSlot},
};

impl MatchingEngine {
    pub fn get_position(&self) -> LogPosition {
        LogPosition {
            log_height: self.log_height,
            log_time: self.risk.get_log_time(),
            settlement_height: self.risk.ledger.get_height(),
            book_generation: self.risk.template.book_generation,
        }
    }

    pub fn get_ledger(&self) -> &Ledger {
        &self.risk.ledger
    }

    /// Returns the closed batches that the embedded ledger has not consumed, oldest first.
    pub fn get_unresolved_batches(&self) -> &VecDeque<ReceiptBatch> {
        self.post_trade.batcher.get_unresolved_batches()
    }

    /// Includes the receipts of the open batch.
    pub fn get_unresolved_receipt_count(&self) -> u64 {
        self.post_trade.batcher.count_unresolved_receipts()
    }

    /// Returns the position after the last closed batch.
    pub fn get_batch_position(&self) -> ReplayPosition {
        self.post_trade.batcher.get_position()
    }

    pub fn get_trading_account(&self, account: AccountId) -> Option<TradingAccountView> {
        let view = self.risk.ledger.get_account_view(AccountSelector::Id(account))?;
        let (mut reservations, mut open_orders) = (Vec::new(), Vec::new());
        let OrderBooks { slots, held, .. } = &self.books;
        self.books.visit_account_orders(account, |slot, order| {
            let ((_, asset), atoms) = self.risk.compute_own_reservation((slots, held), slot);
            // A market's orders are consecutive, and pay in one of two assets.
            match reservations.iter_mut().rev().take(2).find(|(other, _)| *other == asset) {
                Some((_, reserved_atoms)) => *reserved_atoms += atoms,
                None => reservations.push((asset, atoms)),
            }
            if self.find_close_reason(order).is_none() {
                open_orders.push(order.to_view(self.books.get_open_status(slot)));
            }
        });
        let mut funds = Vec::with_capacity(view.balances.len());
        for group in view.balances.chunks(64) {
            group
                .iter()
                .for_each(|balance| self.risk.funds.prefetch_claim((account, balance.asset)));
            funds.extend(group.iter().map(|&BalanceView { asset, locked, .. }| {
                let pending = Amount(self.risk.funds.get_claimed_atoms((account, asset)));
                TradingFundsView { asset, locked, reserved: Amount::ZERO, pending }
            }));
        }
        for (asset, atoms) in reservations {
            if let Ok(index) = funds.binary_search_by_key(&asset, |view| view.asset) {
                funds[index].reserved.0 += atoms;
                funds[index].pending.0 -= atoms;
            }
        }
        Some(TradingAccountView {
            funds,
            open_orders,
            cancel_all_trigger_at: self.risk.find_next_trigger(account),
            fee_tier: self.risk.ledger.find_fee_tier(account),
        })
    }

    /// Returns the resting order with this ID, or else the closed or rejected one that
    /// `PostTrade::closed_orders` retained.
    pub fn get_order(&self, account: AccountId, id: ClientOrderId) -> Option<OrderView> {
        let log_time = self.risk.get_log_time();
        (self.books.find_slot(account, id).map(|slot| self.create_order_view(slot)))
            .or_else(|| self.post_trade.closed_orders.find_order(account, id, log_time))
    }

    /// Returns whether `action` is a cancel that would remove an order now.
    pub fn is_effective_cancel(&self, account: AccountId, action: &Action) -> bool {
        match *action {
            Action::Cancel { client_order_id, market } => {
                (self.books.find_slot(account, client_order_id))
                    .map(|slot| self.create_order_view(slot))
                    .is_some_and(|view| view.status.is_open() && view.order.market == market)
            }
            Action::CancelAll { market } => self.books.has_open_orders(account, market),
            Action::FenceAccount => self.books.has_open_orders(account, None),
            _ => false,
        }
    }

    pub fn get_order_book(
        &self,
        market: MarketId,
        max_level_count: usize,
    ) -> Option<OrderBookView> {
        self.risk.find_market(market).ok()?;
        // Only a book that may hold closed orders is read order by order.
        let may_hold_closed_orders = self.has_due_work() || self.books.has_closed_orders(market);
        let is_open = |order: &_| self.find_close_reason(order).is_none();
        let list_levels = |side| match may_hold_closed_orders {
            true => {
                self.books.iter_open_levels((market, side), is_open).take(max_level_count).collect()
            }
            false => self.books.iter_levels(market, side).take(max_level_count).collect(),
        };
        Some(OrderBookView {
            market,
            bids: list_levels(Side::Buy),
            asks: list_levels(Side::Sell),
            next_fill_sequence: self.post_trade.batcher.get_next_fill_sequence(market),
            reference_price_ticks: self.risk.get_reference_price(market),
        })
    }

    /// An order that awaits removal is closed, as it is in the depth and in the events.
    fn create_order_view(&self, slot: OrderSlot) -> OrderView {
        let order = self.books.get_order(slot);
        let closed_status = self.find_close_reason(order).map(CloseReason::get_status);
        order.to_view(closed_status.unwrap_or_else(|| self.books.get_open_status(slot)))
    }
}
