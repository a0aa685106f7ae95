//! Loads the memory of a group of requests before they execute. No result depends on it.
//!
//! An action touches about 20 cache lines at random, in dependency chains of up to four. A miss takes
//! 200 to 300 ns, but 15 ns among many others. A prefetch holds up later instructions while its address
//! is translated, so each link of each chain has a short loop of its own over the whole group. See
//! `journal/execution-thread.md`.

use bexley_types::{AccountId, Action, NewOrder, Request, prefetch_address};

use super::{MatchingEngine, risk::funds::get_paid_asset};
use crate::book::{MakerSearch, OrderHint, OrderSlot};

/// A larger group's pages would no longer fit in the address translation cache.
const GROUP_ACTION_COUNT: usize = 48;

/// One block's progress, and lists of the current group.
#[derive(Default)]
pub(super) struct Prefetcher {
    /// The index of the next group's first request.
    end_index: usize,
    /// The new orders, with their accounts.
    placed: Vec<(AccountId, NewOrder)>,
    /// The orders that will probably be inserted into a price level.
    resting: Vec<OrderHint>,
    /// The orders that amends and cancels name, or that will probably fill on entry.
    closing: Vec<OrderHint>,
    /// The resting orders that will probably change.
    slots: Vec<OrderSlot>,
    makers: MakerSearch,
}

impl MatchingEngine {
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
        group.iter().for_each(|request| prefetch_address(request.actions.as_ptr()));
        group.iter().for_each(|request| ledger.prefetch_account(request.account));
        for request in group {
            self.retained_results.prefetch_key((request.account, request.request_id));
        }
        for request in later.iter().take(GROUP_ACTION_COUNT) {
            prefetch_address(&request.actions);
            prefetch_address(&request.public_key);
            prefetch_address(&request.account);
        }
        group.iter().for_each(|request| self.risk.sessions.prefetch_request(request));
        self.classify_actions(group, prefetcher);
        self.prefetch_actions(prefetcher);
        group.len()
    }

    fn classify_actions(&self, group: &[&Request], prefetcher: &mut Prefetcher) {
        let Prefetcher { placed, resting, closing, makers, .. } = prefetcher;
        placed.clear();
        resting.clear();
        closing.clear();
        for &&Request { account, ref actions, .. } in group {
            for action in actions {
                let Some(hint) = OrderHint::from_action(account, action) else { continue };
                match action {
                    _ if self.risk.find_market(hint.market).is_err() => {}
                    Action::Place(terms) => {
                        placed.push((account, *terms));
                        match self.books.add_taker(makers, terms) {
                            true => closing.push(hint),
                            false => resting.push(hint),
                        }
                    }
                    Action::Cancel { .. } => closing.push(hint),
                    _ => [&mut *resting, closing].into_iter().for_each(|list| list.push(hint)),
                }
            }
        }
    }

    fn prefetch_actions(&self, prefetcher: &mut Prefetcher) {
        let Prefetcher { placed, resting, closing, slots, makers, .. } = prefetcher;
        let (books, risk) = (&self.books, &self.risk);
        closing.iter().chain(&*resting).for_each(|hint| books.prefetch_id(hint.key));
        closing.iter().for_each(|hint| books.prefetch_summary(hint.key.0));
        closing.iter().for_each(|hint| self.prefetch_record(*hint));
        resting.iter().for_each(|hint| books.prefetch_insertion_indexes(*hint));
        resting.iter().for_each(|hint| risk.timers.prefetch_account(hint.key.0));
        placed.iter().for_each(|(account, terms)| self.prefetch_claim(*account, terms));
        placed.iter().for_each(|(account, _)| risk.ledger.prefetch_overlay_lock(*account));

        slots.clear();
        slots.extend(closing.iter().filter_map(|hint| books.find_probable_slot(*hint)));
        slots.iter().for_each(|slot| books.prefetch_slot(*slot));
        resting.iter().for_each(|hint| books.prefetch_insertion_lists(*hint));
        let named_count = slots.len();
        books.list_probable_makers(makers, slots);
        for (account, terms) in &*placed {
            risk.ledger.prefetch_locked_amounts(*account, terms.market);
        }

        resting.iter().for_each(|hint| books.prefetch_queue_end(*hint));
        slots.iter().for_each(|slot| books.prefetch_neighbors(*slot));
        let orders = slots.iter().map(|slot| books.get_order(*slot));
        orders.clone().for_each(|order| books.prefetch_list(order.account, order.terms.market));
        orders
            .clone()
            .take(named_count)
            .for_each(|order| self.prefetch_claim(order.account, &order.terms));
        for maker in orders.skip(named_count) {
            books.prefetch_id(maker.get_key());
            self.post_trade
                .closed_orders
                .prefetch_key((maker.account, maker.terms.client_order_id.0));
        }
    }

    fn prefetch_record(&self, OrderHint { key: (account, id), .. }: OrderHint) {
        self.post_trade.closed_orders.prefetch_key((account, id.0));
    }

    /// Starts loading what `OrderBooks::index_order` reads first.
    pub(super) fn prefetch_indexing(&self, account: AccountId, terms: NewOrder) {
        if let Some(hint) = OrderHint::from_action(account, &Action::Place(terms)) {
            self.books.prefetch_id(hint.key);
            self.books.prefetch_insertion_indexes(hint);
        }
        self.risk.timers.prefetch_account(account);
        self.prefetch_claim(account, &terms);
    }

    #[inline]
    fn prefetch_claim(&self, account: AccountId, terms: &NewOrder) {
        if let Ok(market) = self.risk.find_market(terms.market) {
            self.risk.funds.prefetch_claim((account, get_paid_asset(market, terms.side)));
        }
    }
}
