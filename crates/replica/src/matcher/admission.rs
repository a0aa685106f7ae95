//! Decides when this matcher's requests may enter the order log.
//!
//! Whatever is in the log's pipeline delays everything behind it, so under overload orders enter
//! only within a window that keeps the pipeline's queueing delay near `QUEUE_DELAY_TARGET_US`. The
//! others are held in arrival order. A cancel is never held. If it names a held order, that
//! order and its account's earlier ones enter first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bexley_types::{
    AccountId, Action, ClientOrderId, MILLISECOND_US, MonotonicTime, Request, SignedRequest,
};

use crate::Caller;

const QUEUE_DELAY_TARGET_US: u64 = 25 * MILLISECOND_US;
/// Twelve such windows carry 60,000 actions/s at a latency of 100 ms.
pub(super) const MIN_WINDOW_ACTION_COUNT: usize = 512;
/// The window applies from this many unanswered actions, so that ordinary jitter holds no order.
pub(super) const OVERLOAD_ACTION_COUNT: usize = 2_048;
const LATENCY_PERIOD_US: u64 = 500 * MILLISECOND_US;

pub(super) struct WaitingRequest {
    pub caller: Caller,
    pub signed: SignedRequest,
    pub received_at: MonotonicTime,
    pub released_at: MonotonicTime,
}

impl WaitingRequest {
    pub fn count_actions(&self) -> usize {
        self.signed.request.actions.len()
    }
}

/// `None` stands for an action on the whole account.
type OrderKey = (AccountId, Option<ClientOrderId>);

fn iter_order_keys(request: &Request) -> impl Iterator<Item = OrderKey> {
    request.actions.iter().map(|action| match *action {
        Action::Place(order) => (request.account, Some(order.client_order_id)),
        Action::Amend { client_order_id, .. } | Action::Cancel { client_order_id, .. } => {
            (request.account, Some(client_order_id))
        }
        _ => (request.account, None),
    })
}

/// The latency without a queue of this matcher's making: the lowest mean of any period since the
/// last one in which the matcher used about the least window.
#[derive(Default)]
struct BaseLatency {
    estimate_us: u64,
    period_ends_at: MonotonicTime,
    sample_count: usize,
    latency_sum_us: u64,
    window_sum: usize,
}

impl BaseLatency {
    fn record_sample(&mut self, now: MonotonicTime, latency_us: u64, used_window: usize) {
        self.sample_count += 1;
        self.latency_sum_us += latency_us;
        self.window_sum += used_window;
        if now >= self.period_ends_at {
            let mean_us = self.latency_sum_us / self.sample_count as u64;
            let is_minimal = self.window_sum / self.sample_count <= MIN_WINDOW_ACTION_COUNT * 9 / 8;
            let estimate_us = if is_minimal { mean_us } else { mean_us.min(self.estimate_us) };
            let period_ends_at = now.add_us(LATENCY_PERIOD_US);
            *self = Self { estimate_us, period_ends_at, ..Self::default() };
        }
    }
}

#[derive(Default)]
pub(super) struct Admission {
    /// The requests of the next batches.
    pub released: VecDeque<WaitingRequest>,
    /// By arrival sequence.
    held: BTreeMap<u64, WaitingRequest>,
    next_sequence: u64,
    held_action_count: usize,
    held_keys: BTreeSet<(OrderKey, u64)>,
    held_sequences: BTreeSet<(AccountId, u64)>,
    /// The actions that are released and have no result.
    pipeline_action_count: usize,
    base_latency: BaseLatency,
    /// The time and the action count of each recent result. Their sum is the window, so it is the
    /// throughput times the target latency.
    completions: VecDeque<(MonotonicTime, usize)>,
    completed_action_count: usize,
}

impl Admission {
    pub fn add_request(&mut self, now: MonotonicTime, waiting: WaitingRequest) {
        let request = &waiting.signed.request;
        if request.is_cancel_only() {
            self.release_named_requests(now, request);
        } else if !(self.held.is_empty() && self.has_capacity()) {
            let sequence = self.next_sequence;
            self.next_sequence += 1;
            self.held_keys.extend(iter_order_keys(request).map(|key| (key, sequence)));
            self.held_sequences.insert((request.account, sequence));
            self.held_action_count += waiting.count_actions();
            self.held.insert(sequence, waiting);
            return;
        }
        self.release_request(now, waiting);
    }

    /// Releases the account's held requests, up to the last one that `cancel` concerns.
    fn release_named_requests(&mut self, now: MonotonicTime, cancel: &Request) {
        let find_last_sequence = |key: OrderKey| match key.1 {
            Some(_) => self.held_keys.range((key, 0)..(key, u64::MAX)).next_back().map(|k| k.1),
            None => Some(u64::MAX),
        };
        let Some(last) = iter_order_keys(cancel).filter_map(find_last_sequence).max() else {
            return;
        };
        let range = (cancel.account, 0)..=(cancel.account, last);
        while let Some(&(_, sequence)) = self.held_sequences.range(range.clone()).next() {
            self.release_held(now, sequence);
        }
    }

    fn release_held(&mut self, now: MonotonicTime, sequence: u64) {
        let waiting = self.held.remove(&sequence).expect("the indexes list only held requests");
        let request = &waiting.signed.request;
        iter_order_keys(request).for_each(|key| _ = self.held_keys.remove(&(key, sequence)));
        self.held_sequences.remove(&(request.account, sequence));
        self.held_action_count -= waiting.count_actions();
        self.release_request(now, waiting);
    }

    fn has_capacity(&self) -> bool {
        self.pipeline_action_count < self.completed_action_count.max(MIN_WINDOW_ACTION_COUNT)
            || self.pipeline_action_count + self.held_action_count < OVERLOAD_ACTION_COUNT
    }

    fn release_request(&mut self, now: MonotonicTime, waiting: WaitingRequest) {
        self.pipeline_action_count += waiting.count_actions();
        self.released.push_back(WaitingRequest { released_at: now, ..waiting });
    }

    /// Adapts the window to a batch that executed `latency_us` after its release.
    pub fn record_batch(&mut self, now: MonotonicTime, latency_us: u64, action_count: usize) {
        let used_window = self.completed_action_count.min(self.pipeline_action_count);
        self.base_latency.record_sample(now, latency_us, used_window);
        let base_us = self.base_latency.estimate_us;
        self.completions.push_back((now, action_count));
        self.completed_action_count += action_count;
        let target_us = base_us + QUEUE_DELAY_TARGET_US.max(base_us / 2);
        while let Some((_, expired_count)) =
            self.completions.pop_front_if(|(at, _)| now.get_us_since(*at) > target_us)
        {
            self.completed_action_count -= expired_count;
        }
    }

    /// Takes `action_count` actions out of the pipeline, and releases the held requests that fit.
    pub fn finish_actions(&mut self, now: MonotonicTime, action_count: usize) {
        self.pipeline_action_count -= action_count;
        while self.has_capacity()
            && let Some((&sequence, _)) = self.held.first_key_value()
        {
            self.release_held(now, sequence);
        }
    }

    /// Removes the requests that are in no batch.
    pub fn take_requests(&mut self) -> VecDeque<WaitingRequest> {
        let mut requests = std::mem::take(&mut self.released);
        self.pipeline_action_count -=
            requests.iter().map(WaitingRequest::count_actions).sum::<usize>();
        requests.extend(std::mem::take(&mut self.held).into_values());
        (self.held_keys, self.held_sequences, self.held_action_count) = Default::default();
        requests
    }
}
