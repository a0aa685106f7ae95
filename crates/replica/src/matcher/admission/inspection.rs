//! What admission asks the engine about a request that it cannot decide by itself.

use bexley_matching::{LARGE_ACCOUNT_ORDER_COUNT, MatchingEngine};
use bexley_types::{MILLISECOND_US, Request, RequestAck, RequestError, Timestamp};

use super::BULK_WINDOW_WORK;

/// A request with less time left may expire on its way to the log.
const MIN_SAFE_LIFETIME_US: u64 = 250 * MILLISECOND_US;

pub(crate) struct Inspection {
    /// `Ok` holds the ack of a retry.
    pub(super) verdict: Result<Option<RequestAck>, RequestError>,
    pub(super) may_expire: bool,
    /// How many orders each action would remove. Counts stop once they fill the bulk window.
    pub(super) removal_counts: Vec<usize>,
    pub(super) is_large_account: bool,
}

impl Inspection {
    pub fn new(engine: &MatchingEngine, request: &Request, now: Timestamp) -> Self {
        let verdict =
            engine.check_request(request, now).map(|()| engine.find_retained_ack(request));
        let mut remaining_count = BULK_WINDOW_WORK;
        let count_removals = |action| {
            let count =
                engine.count_cancelled_orders(request.account, action, remaining_count.max(1));
            remaining_count = remaining_count.saturating_sub(count);
            count
        };
        let actions = if verdict == Ok(None) { &request.actions[..] } else { &[] };
        let order_count = engine.count_account_orders(request.account) as usize;
        Self {
            verdict,
            may_expire: request.expires_at
                < engine.get_position().log_time.add_us(MIN_SAFE_LIFETIME_US),
            removal_counts: actions.iter().map(count_removals).collect(),
            is_large_account: order_count > LARGE_ACCOUNT_ORDER_COUNT,
        }
    }
}
