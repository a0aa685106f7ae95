//! A software pipeline that loads a request's memory while earlier requests execute.
//!
//! An action touches about 15 cache lines at random, in dependency chains of up to three. Each
//! stage loads one link of every chain, for a request's first action. No result depends on it.

use bexley_types::{AccountId, Action, ClientOrderId, MarketId, NewOrder, Request, SignedRequest};

use super::{MatchingEngine, funds::get_paid_asset};

/// The number of requests between consecutive stages, which covers a DRAM access.
const STAGE_DISTANCE: usize = 2;
const STAGE_COUNT: usize = 4;

impl MatchingEngine {
    /// Runs the stages that `advance_prefetch_pipeline` would have run before index 0.
    pub(super) fn start_prefetch_pipeline(&self, requests: &[SignedRequest]) {
        for stage in 0..STAGE_COUNT {
            for signed in requests.iter().take(get_lookahead(stage)) {
                self.run_prefetch_stage(stage, &signed.request);
            }
        }
    }

    /// Precedes the execution of `requests[index]`.
    pub(super) fn advance_prefetch_pipeline(&self, requests: &[SignedRequest], index: usize) {
        for stage in 0..STAGE_COUNT {
            if let Some(signed) = requests.get(index + get_lookahead(stage)) {
                self.run_prefetch_stage(stage, &signed.request);
            }
        }
    }

    #[inline(always)]
    fn run_prefetch_stage(&self, stage: usize, request: &Request) {
        match stage {
            0 => self.prefetch_account(request),
            1 => self.prefetch_indexes(request),
            2 => self.prefetch_order(request),
            _ => self.prefetch_neighbors(request),
        }
    }

    fn prefetch_account(&self, request: &Request) {
        bexley_types::prefetch_address(request.actions.as_ptr());
        self.clearing.ledger.prefetch_account(request.account);
        self.clearing.timers.prefetch_account(request.account);
        self.retained_results.prefetch_key((request.account, request.request_id));
    }

    fn prefetch_indexes(&self, request: &Request) {
        let Some(((account, id), market)) = find_first_order(request) else { return };
        self.books.prefetch_indexes((account, id), market);
        self.clearing.closed_orders.prefetch_key((account, id.0));
        if !request.actions[0].is_cancel() {
            self.clearing.ledger.prefetch_locked_amounts(account);
        }
        if let Action::Place(terms) = &request.actions[0] {
            self.prefetch_claims(account, terms);
        }
    }

    fn prefetch_order(&self, request: &Request) {
        if let Some((key, market)) = find_first_order(request) {
            self.books.prefetch_order(key, market);
        }
    }

    fn prefetch_neighbors(&self, request: &Request) {
        if let Some((key, _)) = find_first_order(request)
            && let Some(order) = self.books.prefetch_neighbors(key)
        {
            self.prefetch_claims(order.account, &order.terms);
        }
    }

    pub(super) fn prefetch_claims(&self, account: AccountId, terms: &NewOrder) {
        if let Ok(market) = self.find_market(terms.market) {
            self.clearing.funds.prefetch_claims((account, get_paid_asset(market, terms.side)));
        }
    }
}

fn get_lookahead(stage: usize) -> usize {
    (STAGE_COUNT - stage) * STAGE_DISTANCE
}

fn find_first_order(request: &Request) -> Option<((AccountId, ClientOrderId), MarketId)> {
    match *request.actions.first()? {
        Action::Place(NewOrder { client_order_id, market, .. })
        | Action::Amend { client_order_id, market, .. }
        | Action::Cancel { client_order_id, market } => {
            Some(((request.account, client_order_id), market))
        }
        _ => None,
    }
}
