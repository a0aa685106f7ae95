//! Limits the submissions that execute nothing: refusals and replays, which cost no allowance.
//!
//! Each adds to its address's backlog. Their answers are then delayed, which slows a client that
//! waits for them and delays no other call, so a gateway's users do not suffer for each other. If the
//! backlog still grows, the node stops reading the connections that added to it, and new ones.
//!
//! A connection sends a whole burst before its first answer pauses it. So while an address has sent many
//! invalid signatures, each of its connections may have only one pending request more than it has had acks.

use std::{collections::HashMap, net::IpAddr, sync::Arc, time::Duration};

use bexley_types::{
    BlockHeight, RequestError, TransactionError,
    client_protocol::{CallError, Response},
};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::Notify,
    time::{Instant, sleep_until, timeout},
};

use super::Outbox;

/// Per address, in single-action requests. A gateway's users have less than this in flight, so with
/// answers that take `MAX_ANSWER_DELAY` they cannot get its connection paused.
const COST_PER_SECOND: u32 = 16_384;
/// It covers the retries after a failover.
const FREE_BACKLOG: Duration = Duration::from_millis(250);
/// From the call's arrival. It is below the SDK's timeout, after which it would leave this node.
const MAX_ANSWER_DELAY: Duration = Duration::from_secs(1);
const PAUSE_BACKLOG: Duration = Duration::from_secs(2);
const MAX_BACKLOG: Duration = Duration::from_secs(10);
/// An invalid signature makes its whole group of checks cost four times as much.
const INVALID_SIGNATURE_COST: usize = 1_024;

#[derive(Default)]
pub(super) struct AddressBacklogs {
    total: Mutex<BacklogTable>,
    /// Counts only the requests with an invalid signature.
    invalid_requests: Mutex<BacklogTable>,
}

/// The time at which each address's backlog is empty.
#[derive(Default)]
struct BacklogTable {
    drained_at: HashMap<IpAddr, Instant>,
    length_after_cleanup: usize,
}

impl BacklogTable {
    fn add_cost(&mut self, source: IpAddr, cost: usize, now: Instant) -> Duration {
        if self.drained_at.len() > 2 * self.length_after_cleanup {
            self.drained_at.retain(|_, drained_at| *drained_at > now);
            self.length_after_cleanup = self.drained_at.len();
        }
        let drained_at = self.drained_at.entry(source).or_insert(now);
        let added = Duration::from_secs(cost as u64) / COST_PER_SECOND;
        let backlog = (drained_at.saturating_duration_since(now) + added).min(MAX_BACKLOG);
        *drained_at = now + backlog;
        backlog
    }
}

#[derive(Default)]
struct RequestCounts {
    pending: usize,
    /// The acks of executed requests, less the invalid signatures.
    credit: usize,
    last_invalid_signature_at: Option<Instant>,
}

#[derive(Clone, Copy)]
pub(super) enum RequestOutcome {
    Executed,
    InvalidSignature,
    Other,
}

impl RequestOutcome {
    /// `is_wasted` tells a replay from an execution.
    pub(super) fn new(response: &Response, is_wasted: bool) -> Self {
        match response {
            Response::Request(Ok(_)) if !is_wasted => Self::Executed,
            Response::Request(Err(RequestError::InvalidSignature)) => Self::InvalidSignature,
            _ => Self::Other,
        }
    }
}

/// One connection's part of the limit.
pub(crate) struct Throttle {
    backlogs: Arc<AddressBacklogs>,
    pub source: IpAddr,
    paused_until: Mutex<Instant>,
    requests: Mutex<RequestCounts>,
    request_answered: Notify,
    runtime: Handle,
}

impl Throttle {
    /// A new connection starts with its address's pause, so reconnecting evades nothing.
    pub(super) fn new(backlogs: Arc<AddressBacklogs>, source: IpAddr) -> Self {
        let (paused_until, runtime) = (Mutex::new(Instant::now()), Handle::current());
        let (requests, request_answered) = Default::default();
        let throttle = Self { backlogs, source, paused_until, requests, request_answered, runtime };
        throttle.add_cost(0);
        throttle
    }

    /// Returns the delay of the answer.
    fn add_cost(&self, cost: usize) -> Duration {
        let now = Instant::now();
        let backlog = self.backlogs.total.lock().add_cost(self.source, cost, now);
        *self.paused_until.lock() = now + backlog.saturating_sub(PAUSE_BACKLOG);
        backlog.saturating_sub(FREE_BACKLOG).min(MAX_ANSWER_DELAY)
    }

    pub(super) fn is_paused(&self) -> bool {
        *self.paused_until.lock() > Instant::now()
    }

    pub(super) async fn wait_until_readable(&self) {
        let paused_until = *self.paused_until.lock();
        if paused_until > Instant::now() {
            sleep_until(paused_until).await;
        }
    }

    /// Counts a pending request. Returns whether it must `wait_for_request_capacity` before its submission.
    pub(super) fn add_request(&self) -> bool {
        self.requests.lock().pending += 1;
        self.find_request_delay().is_some()
    }

    /// Returns how long the newest request waits, unless an earlier one is answered.
    fn find_request_delay(&self) -> Option<Duration> {
        let RequestCounts { pending, credit, .. } = *self.requests.lock();
        if pending <= credit + 1 {
            return None;
        }
        let backlog =
            self.backlogs.invalid_requests.lock().add_cost(self.source, 0, Instant::now());
        (backlog > PAUSE_BACKLOG).then(|| backlog - PAUSE_BACKLOG)
    }

    pub(super) async fn wait_for_request_capacity(&self) {
        while let Some(delay) = self.find_request_delay() {
            _ = timeout(delay, self.request_answered.notified()).await;
        }
        // Any other charge would delay each request of a neighbor by the flood's whole pause.
        let invalid_at = self.requests.lock().last_invalid_signature_at;
        if invalid_at.is_some_and(|time| time.elapsed() < MAX_BACKLOG) {
            self.wait_until_readable().await;
        }
    }

    /// Ends a pending request. It follows any charge, so that a waiting request sees the pause.
    pub(super) fn finish_request(&self, outcome: RequestOutcome) {
        let mut counts = self.requests.lock();
        counts.pending -= 1;
        match outcome {
            RequestOutcome::Executed => counts.credit += 1,
            RequestOutcome::InvalidSignature => {
                counts.last_invalid_signature_at = Some(Instant::now());
                counts.credit = counts.credit.saturating_sub(1);
                let mut table = self.backlogs.invalid_requests.lock();
                table.add_cost(self.source, INVALID_SIGNATURE_COST, Instant::now());
            }
            RequestOutcome::Other => {}
        }
        self.request_answered.notify_one();
    }

    /// Charges `cost` for a call that executed nothing, and answers it now or later.
    pub(super) fn send_charged_response(
        &self,
        outbox: &Arc<Outbox>,
        (call_id, received_at): (u64, Instant),
        cost: usize,
        response: Response,
    ) {
        let answer_at = received_at + self.add_cost(cost);
        if answer_at <= Instant::now() {
            return outbox.push_response(call_id, &response);
        }
        let outbox = Arc::clone(outbox);
        self.runtime.spawn(async move {
            sleep_until(answer_at).await;
            outbox.push_response(call_id, &response);
        });
    }
}

/// Returns what a submission of `cost` adds to the backlog, if it executed nothing and its sender is
/// the cause. An ack up to `acked_height`, the highest before the call arrived, is of a replay.
pub(super) fn find_wasted_cost(
    response: &Response,
    is_request: bool,
    cost: usize,
    acked_height: Option<BlockHeight>,
) -> Option<usize> {
    use Response::{Error, Request, Transaction};
    let is_wasted = match response {
        Request(Err(RequestError::InvalidSignature))
        | Transaction { height: None, outcome: Err(TransactionError::InvalidSignature) } => {
            return Some(cost + INVALID_SIGNATURE_COST);
        }
        Request(Ok(ack)) => Some(ack.log_height) <= acked_height,
        Request(Err(RequestError::AllowanceExceeded { .. })) => true,
        Request(Err(error)) => !error.is_retryable(),
        Transaction { height: None, .. } => true,
        Error(CallError::Overloaded) => !is_request,
        _ => false,
    };
    is_wasted.then_some(cost)
}

#[cfg(test)]
mod tests {
    use bexley_types::RequestAck;

    use super::*;

    fn create_throttle(backlogs: &Arc<AddressBacklogs>, last_octet: u8) -> Throttle {
        Throttle::new(backlogs.clone(), [127, 0, 0, last_octet].into())
    }

    async fn measure_pause(throttle: &Throttle) -> Duration {
        let start_time = Instant::now();
        throttle.wait_until_readable().await;
        start_time.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn delays_answers_only_beyond_the_free_backlog() {
        let throttle = create_throttle(&Arc::default(), 1);
        let outbox = Arc::new(Outbox::new(Arc::default(), 3));
        for (cost, expected_ms) in [(4_096, 0), (8_192, 500), (20_000, 1_000)] {
            let (start_time, response) = (Instant::now(), Response::BatchAccepted);
            throttle.send_charged_response(&outbox, (1, start_time), cost, response);
            timeout(MAX_BACKLOG, outbox.take_frames()).await.unwrap();
            assert_eq!(start_time.elapsed().as_millis(), expected_ms);
            assert_eq!(measure_pause(&throttle).await, Duration::ZERO);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn pauses_the_cause_and_its_reconnections_but_no_other_connection() {
        let backlogs = Arc::default();
        let [flooder, neighbor] = [1, 1].map(|octet| create_throttle(&backlogs, octet));
        flooder.add_cost(5 * COST_PER_SECOND as usize);
        let [reconnected, stranger] = [1, 2].map(|octet| create_throttle(&backlogs, octet));
        let [flooder, reconnected, neighbor, stranger] =
            [&flooder, &reconnected, &neighbor, &stranger].map(measure_pause);
        let (pause, none) = (Duration::from_secs(3), Duration::ZERO);
        assert_eq!(
            tokio::join!(flooder, reconnected, neighbor, stranger),
            (pause, pause, none, none)
        );
    }

    /// Submits up to 256 requests without waiting, answers them, and returns their count.
    fn submit_burst(throttle: &Throttle, outcome: RequestOutcome) -> usize {
        let submitted_count = (0..256).take_while(|_| !throttle.add_request()).count();
        (0..submitted_count).for_each(|_| throttle.finish_request(outcome));
        if submitted_count < 256 {
            throttle.finish_request(RequestOutcome::Other);
        }
        submitted_count
    }

    #[tokio::test(start_paused = true)]
    async fn many_connections_of_one_address_share_its_limit() {
        let backlogs = Arc::default();
        let connections = [1; 100].map(|octet| create_throttle(&backlogs, octet));
        let counts = connections.map(|it| submit_burst(&it, RequestOutcome::InvalidSignature));
        assert_eq!((counts[0], &counts[1..]), (256, &[1; 99][..]));
        assert_eq!(submit_burst(&create_throttle(&backlogs, 2), RequestOutcome::Other), 256);
    }

    #[tokio::test(start_paused = true)]
    async fn acks_raise_a_connections_limit_until_its_address_recovers() {
        use RequestOutcome::{Executed, InvalidSignature, Other};
        let backlogs = Arc::default();
        let [flooder, neighbor] = [1, 1].map(|octet| create_throttle(&backlogs, octet));
        submit_burst(&flooder, InvalidSignature);
        let outcomes = [Other, Executed, Executed, Executed, InvalidSignature, Other];
        assert_eq!(outcomes.map(|it| submit_burst(&neighbor, it)), [1, 1, 2, 4, 8, 1]);
        assert_eq!([(); 2].map(|()| neighbor.add_request()), [false, true]);
        let start_time = Instant::now();
        neighbor.wait_for_request_capacity().await;
        assert_eq!(start_time.elapsed(), MAX_BACKLOG - PAUSE_BACKLOG);
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_invalid_signature_pauses_the_requests_that_are_already_read() {
        let pause = MAX_BACKLOG - PAUSE_BACKLOG;
        for (outcome, expected) in
            [(RequestOutcome::Other, Duration::ZERO), (RequestOutcome::InvalidSignature, pause)]
        {
            let backlogs = Arc::default();
            let [flooder, throttle] = [1, 1].map(|octet| create_throttle(&backlogs, octet));
            submit_burst(&flooder, RequestOutcome::InvalidSignature);
            flooder.add_cost(256 * INVALID_SIGNATURE_COST);
            assert_eq!([(); 2].map(|()| throttle.add_request()), [false, true]);
            throttle.add_cost(1);
            throttle.finish_request(outcome);
            let start_time = Instant::now();
            throttle.wait_for_request_capacity().await;
            assert_eq!(start_time.elapsed(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_old_invalid_signature_pauses_no_request_in_a_neighbors_flood() {
        let backlogs = Arc::default();
        let [flooder, throttle] = [1, 1].map(|octet| create_throttle(&backlogs, octet));
        throttle.add_request();
        throttle.finish_request(RequestOutcome::InvalidSignature);
        tokio::time::sleep(MAX_BACKLOG).await;
        submit_burst(&flooder, RequestOutcome::InvalidSignature);
        flooder.add_cost(256 * INVALID_SIGNATURE_COST);
        assert_eq!([(); 2].map(|()| throttle.add_request()), [false, true]);
        throttle.add_cost(1);
        throttle.finish_request(RequestOutcome::Other);
        let start_time = Instant::now();
        throttle.wait_for_request_capacity().await;
        assert_eq!(start_time.elapsed(), Duration::ZERO);
    }

    #[test]
    fn charges_replays_and_refusals_but_not_an_overloaded_matcher() {
        let create_ack =
            |height| Ok(RequestAck { log_height: BlockHeight(height), results: vec![] });
        for (result, expected) in [
            (create_ack(8), None),
            (create_ack(7), Some(3)),
            (Err(RequestError::Overloaded), None),
            (Err(RequestError::AllowanceExceeded { retry_after_us: 1 }), Some(3)),
            (Err(RequestError::InvalidSignature), Some(1_027)),
        ] {
            let response = Response::Request(result);
            assert_eq!(find_wasted_cost(&response, true, 3, Some(BlockHeight(7))), expected);
        }
    }

    #[test]
    fn charges_a_refused_read_but_not_an_order_that_awaits_the_ledger() {
        let response = Response::Error(CallError::Overloaded);
        let costs =
            [false, true].map(|is_request| find_wasted_cost(&response, is_request, 3, None));
        assert_eq!(costs, [Some(3), None]);
    }
}
