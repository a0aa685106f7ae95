//! Limits the submissions that execute nothing: refusals and replays, which cost no allowance.
//!
//! Each adds to its address's backlog. Their answers are then delayed, which slows a client that
//! waits for them and delays no other call, so a gateway's users do not suffer for each other. If the
//! backlog still grows, the node stops reading the connections that added to it, and new ones.

use std::{collections::HashMap, net::IpAddr, sync::Arc, time::Duration};

use bexley_types::{
    BlockHeight, RequestError, TransactionError,
    client_protocol::{CallError, Response},
};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    time::{Instant, sleep_until},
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

/// The time at which each address's backlog is empty.
#[derive(Default)]
pub(super) struct AddressBacklogs(Mutex<BacklogTable>);

#[derive(Default)]
struct BacklogTable {
    drained_at: HashMap<IpAddr, Instant>,
    length_after_cleanup: usize,
}

impl AddressBacklogs {
    fn add_cost(&self, source: IpAddr, cost: usize, now: Instant) -> Duration {
        let mut table = self.0.lock();
        if table.drained_at.len() > 2 * table.length_after_cleanup {
            table.drained_at.retain(|_, drained_at| *drained_at > now);
            table.length_after_cleanup = table.drained_at.len();
        }
        let drained_at = table.drained_at.entry(source).or_insert(now);
        let added = Duration::from_secs(cost as u64) / COST_PER_SECOND;
        let backlog = (drained_at.saturating_duration_since(now) + added).min(MAX_BACKLOG);
        *drained_at = now + backlog;
        backlog
    }
}

/// One connection's part of the limit.
pub(crate) struct Throttle {
    backlogs: Arc<AddressBacklogs>,
    pub source: IpAddr,
    paused_until: Mutex<Instant>,
    runtime: Handle,
}

impl Throttle {
    /// A new connection starts with its address's pause, so reconnecting evades nothing.
    pub(super) fn new(backlogs: Arc<AddressBacklogs>, source: IpAddr) -> Self {
        let (paused_until, runtime) = (Mutex::new(Instant::now()), Handle::current());
        let throttle = Self { backlogs, source, paused_until, runtime };
        throttle.add_cost(0);
        throttle
    }

    /// Returns the delay of the answer.
    fn add_cost(&self, cost: usize) -> Duration {
        let now = Instant::now();
        let backlog = self.backlogs.add_cost(self.source, cost, now);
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
        Transaction { height: None, .. } | Error(CallError::Overloaded) => true,
        _ => false,
    };
    is_wasted.then_some(cost)
}

#[cfg(test)]
mod tests {
    use bexley_types::RequestAck;
    use tokio::time::timeout;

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
        let outbox = Arc::new(Outbox::new(Arc::default()));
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

    /// A known issue: see `journal/open-connections-evade-signature-limit.md`.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "exceeds the limit of one address")]
    async fn many_connections_of_one_address_share_its_limit() {
        const BURST_COST: usize = 256 * INVALID_SIGNATURE_COST;
        let backlogs = Arc::default();
        let connections = [1; 100].map(|octet| create_throttle(&backlogs, octet));
        let readable = connections.iter().filter(|throttle| !throttle.is_paused());
        let burst_count = readable.inspect(|throttle| _ = throttle.add_cost(BURST_COST)).count();
        assert!(burst_count < 10, "burst_count {burst_count} exceeds the limit of one address");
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
            assert_eq!(find_wasted_cost(&response, 3, Some(BlockHeight(7))), expected);
        }
    }
}
