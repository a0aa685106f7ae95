//! What a client remembers of its own orders, because the matchers forget closed ones.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
    iter::repeat,
    ops::RangeInclusive,
};

use bexley_types::{
    AccountId, Action, ActionResult, BookGeneration, ClientOrderId, Ed25519PublicKey, MarketId,
    Request, RequestAck, Timestamp, client_protocol::OrderView,
};
use parking_lot::Mutex;

/// 4 MiB. After a million orders, about 1 in 1,000 other IDs matches.
const FILTER_WORD_COUNT: usize = 1 << 19;
/// Beyond it, the oldest half is forgotten.
const MAX_UNRESOLVED_ORDER_COUNT: usize = 1 << 18;

/// An order, and the `expires_at` and `request_id` of a request for it.
type AttemptKey = (AccountId, ClientOrderId, Timestamp, u64);

/// A request's `book_generation` and `expires_at`.
type Expiry = (BookGeneration, Timestamp);

/// A request for one order that ended without a known outcome.
#[derive(Clone, Copy)]
pub(crate) struct RequestValidity {
    pub request_id: u64,
    pub public_key: Ed25519PublicKey,
    pub book_generation: BookGeneration,
    pub expires_at: Timestamp,
    /// The index of the order among the request's actions, or `None` if it only amends, cancels or replaces it.
    pub action_index: Option<usize>,
    /// The result of a later request for the order, in which it neither filled nor rested.
    pub retry_result: Option<ActionResult>,
}

/// A Bloom filter. It forgets no order, and the more it holds, the more other IDs it matches.
#[derive(Default)]
struct OrderFilter {
    hasher: foldhash::quality::RandomState,
    words: Vec<u64>,
    /// The orders that a lookup has since found closed without a fill. They do not match.
    unfilled_orders: BTreeSet<(AccountId, ClientOrderId)>,
}

#[derive(Default)]
struct UnansweredOrders {
    attempts: BTreeMap<AttemptKey, RequestValidity>,
    earlier_orders: BTreeMap<(AccountId, ClientOrderId), EarlierOrder>,
}

/// A closed order that a lookup excluded, because no attempt with its ID had executed.
#[derive(Clone, Copy)]
pub(crate) struct EarlierOrder {
    pub view: OrderView,
    /// After it, an equal order is likely enough to be a later one of another client.
    pub excluded_until: Timestamp,
}

#[derive(Default)]
pub(crate) struct OrderLookups {
    unanswered: Mutex<UnansweredOrders>,
    /// The orders that this client has seen fill or rest.
    executed: Mutex<OrderFilter>,
    /// The last expiry of the unanswered cancel-alls, by account and market.
    cancel_alls: Mutex<BTreeMap<(AccountId, Option<MarketId>), Expiry>>,
    /// The timestamp of the settlement block that started a generation.
    pub generation_start: Mutex<Option<(BookGeneration, Timestamp)>>,
}

fn get_attempt_range(account: AccountId, id: ClientOrderId) -> RangeInclusive<AttemptKey> {
    (account, id, Timestamp(0), 0)..=(account, id, Timestamp(u64::MAX), u64::MAX)
}

/// Returns whether the order has filled or rested.
pub(crate) fn has_effect(result: &ActionResult) -> bool {
    let effect = result.ok().and_then(|effect| effect.get_order_effect());
    effect.is_some_and(|it| it.filled_lots > 0 || it.resting_lots > 0)
}

fn places_order(action: &Action, id: ClientOrderId) -> bool {
    action.get_new_order().is_some_and(|order| order.client_order_id == id)
}

impl OrderLookups {
    pub fn record_unknown_outcome(&self, request: &Request) {
        let Request { account, request_id, public_key, book_generation, expires_at, .. } = *request;
        let attempts = &mut self.unanswered.lock().attempts;
        if attempts.len() >= MAX_UNRESOLVED_ORDER_COUNT {
            let mut times: Vec<_> = attempts.values().map(|it| it.expires_at).collect();
            let median = *times.select_nth_unstable(attempts.len() / 2).1;
            attempts.retain(|_, validity| validity.expires_at > median);
        }
        for (index, action) in request.get_actions().iter().enumerate() {
            if let Action::CancelAll { market } = *action {
                let mut cancel_alls = self.cancel_alls.lock();
                if cancel_alls.len() >= MAX_UNRESOLVED_ORDER_COUNT {
                    cancel_alls.pop_first();
                }
                let expiry = (book_generation, expires_at);
                let last_expiry = cancel_alls.entry((account, market)).or_insert(expiry);
                *last_expiry = expiry.max(*last_expiry);
            }
            for id in action.iter_order_ids() {
                let validity = attempts.entry((account, id, expires_at, request_id)).or_insert(
                    RequestValidity {
                        request_id,
                        public_key,
                        book_generation,
                        expires_at,
                        action_index: None,
                        retry_result: None,
                    },
                );
                if places_order(action, id) {
                    validity.action_index = Some(index);
                }
            }
        }
    }

    pub fn record_view(&self, key: (AccountId, ClientOrderId), view: &OrderView) {
        let mut executed = self.executed.lock();
        if view.filled_lots > 0 || view.status.is_open() {
            return executed.insert_order(key);
        }
        if executed.unfilled_orders.len() >= MAX_UNRESOLVED_ORDER_COUNT {
            executed.unfilled_orders.pop_first();
        }
        executed.unfilled_orders.insert(key);
    }

    pub fn may_have_filled(&self, key: (AccountId, ClientOrderId)) -> bool {
        self.executed.lock().may_contain_order(key)
    }

    /// An order that has filled or rests supersedes the attempts with its ID before `request`.
    pub fn record_ack(&self, request: &Request, ack: &RequestAck) {
        for (action, result) in request.get_actions().iter().zip(&ack.results) {
            if has_effect(result)
                && let Some((id, _)) = action.get_order_key()
            {
                self.executed.lock().insert_order((request.account, id));
            }
        }
        let UnansweredOrders { attempts, earlier_orders } = &mut *self.unanswered.lock();
        if attempts.is_empty() && earlier_orders.is_empty() {
            return;
        }
        let pairs = request.get_actions().iter().zip(&ack.results);
        for (id, (action, result)) in
            pairs.flat_map(|pair| pair.0.iter_order_ids().zip(repeat(pair)))
        {
            let range = get_attempt_range(request.account, id);
            if !places_order(action, id) {
                let is_acked =
                    |_: &_, it: &mut RequestValidity| it.request_id == request.request_id;
                attempts.extract_if(range, is_acked).for_each(drop);
                continue;
            }
            earlier_orders.remove(&(request.account, id));
            let key = (request.account, id, request.expires_at, request.request_id);
            let range = if attempts.contains_key(&key) { *range.start()..=key } else { range };
            let removed = attempts.extract_if(range, |_, attempt| {
                // A rejection does not replace the record of an accepted order.
                attempt.retry_result = attempt.retry_result.filter(Result::is_ok).or(Some(*result));
                has_effect(result) || attempt.request_id == request.request_id
            });
            removed.for_each(drop);
        }
    }

    /// Returns the attempts of an order by ascending `expires_at`, and its excluded earlier order.
    pub fn list_attempts(
        &self,
        (account, id): (AccountId, ClientOrderId),
    ) -> (Vec<RequestValidity>, Option<EarlierOrder>) {
        let UnansweredOrders { attempts, earlier_orders } = &*self.unanswered.lock();
        let attempts = attempts.range(get_attempt_range(account, id)).map(|(_, it)| *it);
        (attempts.collect(), earlier_orders.get(&(account, id)).copied())
    }

    /// Returns the last expiry of the account's unanswered cancel-alls that cover `market`.
    pub fn find_cancel_all_expiry(&self, account: AccountId, market: MarketId) -> Option<Expiry> {
        let cancel_alls = self.cancel_alls.lock();
        [None, Some(market)].iter().filter_map(|it| cancel_alls.get(&(account, *it))).max().copied()
    }

    /// Replaces the `decided` attempts by `earlier_order`, which the next lookup would also find.
    pub fn record_decision(
        &self,
        (account, id): (AccountId, ClientOrderId),
        decided: &[RequestValidity],
        earlier_order: Option<EarlierOrder>,
    ) {
        let UnansweredOrders { attempts, earlier_orders } = &mut *self.unanswered.lock();
        let remove =
            |it: &RequestValidity| attempts.remove(&(account, id, it.expires_at, it.request_id));
        // An ack during the lookup may have superseded them, or placed an equal order.
        let is_current = decided.iter().filter_map(remove).filter(|it| it.retry_result.is_none());
        match (is_current.count(), earlier_order) {
            (0, Some(_)) => {}
            (_, Some(order)) => {
                if earlier_orders.len() >= MAX_UNRESOLVED_ORDER_COUNT {
                    earlier_orders.pop_first();
                }
                earlier_orders.insert((account, id), order);
            }
            (_, None) => _ = earlier_orders.remove(&(account, id)),
        }
    }
}

impl OrderFilter {
    /// Returns the index of a word, and up to four of its bits.
    fn locate_order(&self, key: (AccountId, ClientOrderId)) -> (usize, u64) {
        let hash = self.hasher.hash_one(key);
        let mask = (0..4).fold(0, |mask, index| mask | 1 << (hash >> (6 * index) & 63));
        ((hash >> 32) as usize % FILTER_WORD_COUNT, mask)
    }

    fn insert_order(&mut self, key: (AccountId, ClientOrderId)) {
        if self.words.is_empty() {
            self.words = vec![0; FILTER_WORD_COUNT];
        }
        let (index, mask) = self.locate_order(key);
        self.words[index] |= mask;
        self.unfilled_orders.remove(&key);
    }

    fn may_contain_order(&self, key: (AccountId, ClientOrderId)) -> bool {
        let (index, mask) = self.locate_order(key);
        self.words.get(index).is_some_and(|word| word & mask == mask)
            && !self.unfilled_orders.contains(&key)
    }
}
