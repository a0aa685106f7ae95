//! Decides when this matcher's requests may enter the order log.
//!
//! Whatever is in the log's pipeline delays everything behind it, so under overload orders enter
//! only within a window that keeps the pipeline's queueing delay near `QUEUE_DELAY_TARGET_US`. The
//! others are held in arrival order. A cancel overtakes held requests, except those that it names.

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};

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
    held: VecDeque<WaitingRequest>,
    held_action_count: usize,
    held_key_counts: BTreeMap<OrderKey, usize>,
    /// The actions that are released and have no result.
    pipeline_action_count: usize,
    base_latency: BaseLatency,
    /// The time and the action count of each recent result. Their sum is the window, so it is the
    /// throughput times the target latency.
    completions: VecDeque<(MonotonicTime, usize)>,
    completed_action_count: usize,
}

impl Admission {
    pub fn add_request(&mut self, waiting: WaitingRequest) {
        let request = &waiting.signed.request;
        let may_pass = match request.is_cancel_only() {
            true => !iter_order_keys(request).any(|key| self.is_key_held(key)),
            false => self.held.is_empty() && self.has_room(),
        };
        if may_pass {
            return self.release_request(waiting);
        }
        iter_order_keys(request).for_each(|key| *self.held_key_counts.entry(key).or_default() += 1);
        self.held_action_count += waiting.count_actions();
        self.held.push_back(waiting);
    }

    fn is_key_held(&self, key: OrderKey) -> bool {
        let mut later_keys = self.held_key_counts.range(key..).map(|(held, _)| *held);
        later_keys.next().is_some_and(|held| held == key || (held.0, None) == key)
    }

    fn has_room(&self) -> bool {
        self.pipeline_action_count < self.completed_action_count.max(MIN_WINDOW_ACTION_COUNT)
            || self.pipeline_action_count + self.held_action_count < OVERLOAD_ACTION_COUNT
    }

    fn release_request(&mut self, waiting: WaitingRequest) {
        self.pipeline_action_count += waiting.count_actions();
        self.released.push_back(waiting);
    }

    /// Adapts the window to a batch that executed `latency_us` after its creation.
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

    /// Takes `action_count` actions out of the pipeline, and releases held requests in their stead.
    pub fn finish_actions(&mut self, action_count: usize) {
        self.pipeline_action_count -= action_count;
        while self.has_room()
            && let Some(waiting) = self.held.pop_front()
        {
            for key in iter_order_keys(&waiting.signed.request) {
                if let Entry::Occupied(mut count) = self.held_key_counts.entry(key) {
                    *count.get_mut() -= 1;
                    if *count.get() == 0 {
                        count.remove();
                    }
                }
            }
            self.held_action_count -= waiting.count_actions();
            self.release_request(waiting);
        }
    }

    /// Removes the requests that are in no batch.
    pub fn take_requests(&mut self) -> VecDeque<WaitingRequest> {
        let mut requests = std::mem::take(&mut self.released);
        self.pipeline_action_count -=
            requests.iter().map(WaitingRequest::count_actions).sum::<usize>();
        requests.append(&mut self.held);
        self.held_key_counts.clear();
        self.held_action_count = 0;
        requests
    }
}
