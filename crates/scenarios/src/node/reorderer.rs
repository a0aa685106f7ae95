//! Makes a matcher withhold, reorder and duplicate its clients' requests, and ignore their predecessors.

use std::collections::BTreeMap;

use bexley_replica::{Caller, Input, Output};
use bexley_types::{
    MILLISECOND_US, MonotonicTime, RequestError, SignedRequest, client_protocol::Response,
};

/// The driver drops a response to a caller that it does not know.
const NO_CALLER: Caller = Caller { connection_id: u64::MAX, call_id: u64::MAX };
/// Below the time after which a client leaves its matcher.
const MAX_DELAY_US: u64 = 100 * MILLISECOND_US;
pub const MAX_COPY_DELAY_US: u64 = 2_000 * MILLISECOND_US;

#[derive(Default)]
pub struct Reorderer {
    /// By release time and a random tie-breaker.
    held: BTreeMap<(MonotonicTime, u64), (Caller, SignedRequest)>,
}

impl Reorderer {
    /// One request in 20 gets a false refusal. Half of those, and a fifth of the others, are also
    /// relayed much later.
    pub fn hold_request(
        &mut self,
        now: MonotonicTime,
        (caller, signed): (Caller, SignedRequest),
        outputs: &mut Vec<Output>,
    ) {
        let is_refused = rand::random_ratio(1, 20);
        let mut schedule_release = |caller, max_delay_us| {
            let key = (now.add_us(rand::random_range(0..max_delay_us)), rand::random());
            self.held.insert(key, (caller, signed.clone()));
        };
        if rand::random_ratio(1, if is_refused { 2 } else { 5 }) {
            schedule_release(NO_CALLER, MAX_COPY_DELAY_US);
        }
        if is_refused {
            let response = Response::Request(Err(RequestError::PredecessorMissing));
            outputs.push(Output::Respond { caller, response });
        } else {
            schedule_release(caller, MAX_DELAY_US);
        }
    }

    pub fn get_deadline(&self) -> MonotonicTime {
        self.held.keys().next().map_or(MonotonicTime::MAX, |(time, _)| *time)
    }

    pub fn take_due_request(&mut self, now: MonotonicTime) -> Option<Input> {
        let (caller, signed) = self.held.first_entry().filter(|it| it.key().0 <= now)?.remove();
        Some(Input::RequestReceived { caller, signed, predecessor_ids: Vec::new() })
    }
}
