//! Loads the memory of a group of requests before they execute. No result depends on it.
//!
//! An action touches about 20 cache lines at random, in chains of dependent loads. A miss takes 200 to
//! 300 ns, but 10 to 20 ns among many others. So each link of each chain has a loop of its own over the
//! whole group. See `journal/engine-memory-layout.md`.

use bexley_types::{AccountId, Action, NewOrder, Request, prefetch_address, prefetch_value};

use super::MatchingEngine;
use crate::book::{BookPrefetcher, MatchEvent, Order, OrderUse};

/// A larger group's pages would no longer fit in the address translation cache.
const GROUP_ACTION_COUNT: usize = 64;

/// One block's progress.
#[derive(Default)]
pub(super) struct Prefetcher {
    /// The index of the next group's first request.
    end_index: usize,
    /// The group's actions that name an order.
    actions: Vec<(AccountId, Action)>,
    books: BookPrefetcher,
}

impl MatchingEngine {
    /// Starts loading what `check_request` and `is_effective_cancel` read for a few dozen requests.
    pub fn prefetch_checks<'a>(&self, requests: impl Iterator<Item = &'a Request> + Clone) {
        let cancelled_orders = requests.clone().flat_map(|request| {
            let cancels = request.get_actions().iter().filter(|action| action.is_cancel());
            let keys = cancels.filter_map(Action::get_order_key).take(GROUP_ACTION_COUNT);
            keys.map(|(id, market)| ((request.account, id), market))
        });
        let context = self.create_sequencer_context();
        requests.for_each(|request| self.get_sequencer().prefetch_admission(&context, request));
        cancelled_orders.clone().for_each(|(key, market)| self.books.prefetch_keys(key, market));
        cancelled_orders.for_each(|(key, _)| _ = self.books.prefetch_named_order(key));
    }

    /// Precedes the execution of `requests[index]`.
    #[inline]
    pub(super) fn prefetch_requests(
        &self,
        requests: &[&Request],
        index: usize,
        prefetcher: &mut Prefetcher,
    ) {
        if index == prefetcher.end_index {
            prefetcher.end_index += self.prefetch_group(&requests[index..], prefetcher);
        }
    }

    /// Loads the memory of the first few of `requests`, and returns their count.
    #[inline(never)]
    fn prefetch_group(&self, requests: &[&Request], prefetcher: &mut Prefetcher) -> usize {
        let mut action_count = 0;
        let is_in_group = |request: &&&Request| {
            let previous_count = action_count;
            action_count += request.get_actions().len().max(1);
            previous_count < GROUP_ACTION_COUNT
        };
        let (group, later) = requests.split_at(requests.iter().take_while(is_in_group).count());
        let ledger = &self.risk.ledger;
        let Prefetcher { actions, books, .. } = prefetcher;
        actions.clear();
        for request in group {
            let account = request.account;
            for action in request.get_actions() {
                if let Some((id, market)) = action.get_order_key() {
                    self.books.prefetch_keys((account, id), market);
                    self.risk.prefetch_market(market);
                    if !action.is_cancel() {
                        ledger.prefetch_lock(account);
                    }
                    actions.push((account, *action));
                }
            }
        }
        // Other threads wrote the requests. Their own misses are two and one groups ahead.
        for request in later.iter().skip(group.len()).take(group.len()) {
            prefetch_value(*request);
        }
        for request in later.iter().take(group.len()) {
            prefetch_address(request.actions.as_ptr());
            prefetch_value(request.actions.as_ptr().wrapping_add(1));
        }
        actions.iter().for_each(|(account, action)| self.prefetch_action(books, *account, action));
        self.books
            .finish_prefetching(books, |order, order_use| self.prefetch_order(order, order_use));
        for (account, action) in &*actions {
            if let Action::Place(NewOrder { market, .. })
            | Action::Amend { market, .. }
            | Action::AmendTotal { market, .. } = action
            {
                ledger.prefetch_locked_amounts(*account, *market);
            }
        }
        group.len()
    }

    #[inline(always)]
    fn prefetch_action(&self, books: &mut BookPrefetcher, account: AccountId, action: &Action) {
        match *action {
            Action::Place(ref terms) if self.risk.find_market(terms.market).is_ok() => {
                self.risk.prefetch_claim(account, terms);
                self.risk.ledger.prefetch_overlay_lock(account);
                if self.books.add_new_order(books, account, terms) {
                    self.post_trade.closed_orders.prefetch_key((account, terms.client_order_id.0));
                    self.post_trade.batcher.prefetch_market(terms.market);
                } else {
                    self.risk.timers.prefetch_account(account);
                }
            }
            Action::Amend { client_order_id, price_ticks, .. }
            | Action::AmendTotal { client_order_id, price_ticks, .. } => {
                let order_use = OrderUse::Amend { price_ticks };
                self.risk.ledger.prefetch_overlay_lock(account);
                self.books.add_named_order(books, (account, client_order_id), order_use);
            }
            Action::Cancel { client_order_id, .. } => {
                self.books.add_named_order(books, (account, client_order_id), OrderUse::Cancel);
            }
            _ => {}
        }
    }

    #[inline(never)]
    pub(super) fn prefetch_events(&self, events: &[MatchEvent]) {
        for event in events {
            match event {
                MatchEvent::Closed { order, .. } => self.prefetch_order(order, OrderUse::Cancel),
                MatchEvent::Filled { order, .. } => self.prefetch_order(order, OrderUse::Fill),
                _ => {}
            }
        }
    }

    #[inline(always)]
    fn prefetch_order(&self, order: &Order, order_use: OrderUse) {
        if order_use != OrderUse::Fill {
            self.risk.prefetch_claim(order.account, &order.terms);
        }
        if !matches!(order_use, OrderUse::Amend { .. }) {
            let key = (order.account, order.terms.client_order_id.0);
            self.post_trade.closed_orders.prefetch_key(key);
        }
    }
}
