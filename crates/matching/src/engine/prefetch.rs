//! A software pipeline that loads a request's memory while earlier requests execute.
//!
//! An action touches about 15 cache lines at random, in dependency chains of up to three. Each
//! stage loads one link of every chain, for a request's first action. No result depends on it.

use bexley_types::{AccountId, Action, NewOrder, Request};

use super::{MatchingEngine, funds::get_paid_asset};
use crate::book::{Order, OrderHint, OrderSlot};

/// For each stage, the number of requests that it takes at once, and how far ahead they start.
/// The first two take groups, so that their own misses (page pointers, address translations)
/// overlap. The last two read the books, which each request changes.
const STAGES: [(usize, usize); 4] = [(8, 14), (8, 6), (1, 4), (1, 2)];
/// Bounds the work for an order that is then rejected, and keeps the loaded lines in the cache.
const MAX_MAKER_COUNT: usize = 16;

impl MatchingEngine {
    /// Precedes the execution of `requests[index]`.
    pub(super) fn advance_prefetch_pipeline(&self, requests: &[&Request], index: usize) {
        for (stage, (group_length, lookahead)) in STAGES.into_iter().enumerate() {
            if index.is_multiple_of(group_length) {
                let start = if index == 0 { 0 } else { index + lookahead };
                for request in requests.iter().take(index + lookahead + group_length).skip(start) {
                    self.run_prefetch_stage(stage, request);
                }
            }
        }
    }

    #[inline(always)]
    fn run_prefetch_stage(&self, stage: usize, request: &Request) {
        let account = request.account;
        if stage == 0 {
            bexley_types::prefetch_address(request.actions.as_ptr());
            self.clearing.ledger.prefetch_account(account);
            return self.retained_results.prefetch_key((account, request.request_id));
        }
        let Some(action) = request.actions.first() else { return };
        let Some(hint) = OrderHint::from_action(account, action) else { return };
        match stage {
            1 => self.prefetch_indexes(hint, action),
            2 => self.prefetch_orders(hint, action),
            _ => self.prefetch_neighbors(hint, action),
        }
    }

    pub(super) fn prefetch_indexes(&self, hint: OrderHint, action: &Action) {
        let (account, id) = hint.key;
        self.books.prefetch_indexes(hint);
        self.clearing.closed_orders.prefetch_key((account, id.0));
        if !action.is_cancel() {
            self.clearing.ledger.prefetch_locked_amounts(account, hint.market);
        }
        if let Action::Place(terms) = action {
            self.prefetch_claims(account, terms);
        }
    }

    fn prefetch_orders(&self, hint: OrderHint, action: &Action) {
        self.books.prefetch_order(hint);
        match self.find_first_maker(action) {
            Some(slot) => self.books.prefetch_slot(slot),
            None if matches!(action, Action::Place(_)) => {
                self.clearing.timers.prefetch_account(hint.key.0)
            }
            None => {}
        }
    }

    fn prefetch_neighbors(&self, hint: OrderHint, action: &Action) {
        if let Some(order) = self.books.prefetch_neighbors(hint) {
            self.prefetch_claims(order.account, &order.terms);
        }
        if let (Action::Place(taker), Some(_)) = (action, self.find_first_maker(action)) {
            for maker in self.books.iter_probable_makers(*taker).take(MAX_MAKER_COUNT) {
                let Order { account, terms, .. } = *maker;
                let cancel =
                    Action::Cancel { client_order_id: terms.client_order_id, market: terms.market };
                OrderHint::from_action(account, &cancel)
                    .inspect(|hint| self.prefetch_indexes(*hint, &cancel));
                self.prefetch_claims(account, &terms);
            }
        }
    }

    fn find_first_maker(&self, action: &Action) -> Option<OrderSlot> {
        let Action::Place(terms) = action else { return None };
        self.find_market(terms.market).ok()?;
        self.books.find_maker_slot(terms)
    }

    fn prefetch_claims(&self, account: AccountId, terms: &NewOrder) {
        if let Ok(market) = self.find_market(terms.market) {
            self.clearing.funds.prefetch_claims((account, get_paid_asset(market, terms.side)));
        }
    }
}
