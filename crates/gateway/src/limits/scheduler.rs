//! Shares the processors among submissions, and refuses those that the gateway has no time for.
//!
//! Reading a submission is cheap, and checking its signature is not. So a submission is read at once,
//! and then needs a permit. Each pass over the runtime's run queue has a fixed number of permits,
//! which leaves time for reading, answering and the feeds. See
//! `journal/gateway-overload.md`.

use std::{
    collections::VecDeque,
    future::poll_fn,
    num::NonZeroU32,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use bexley_api::{ApiError, ApiResult, ErrorCode};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, timeout},
};

use super::RateLimit;

/// About 25 ms of signature checks.
const PERMITS_PER_WORKER: usize = 512;
/// What a connection gets before the next one is served.
const MAX_GRANT_COUNT: usize = 16;
/// An order without a permit is refused once it has waited this long, and more than `MAX_PASSING_COUNT`
/// submissions of other connections were served meanwhile. So neither its own burst nor a pause is an overload.
const MAX_ORDER_DELAY: Duration = Duration::from_millis(500);
const MAX_PASSING_COUNT: u64 = 1_024;
/// Multiplies both limits, so a cancel outlasts the orders before it on its connection.
const CANCEL_DELAY_FACTOR: u32 = 2;
/// A refusal costs several times more with its lookup.
const LOOKUP_WEIGHT_PER_WORKER: usize = 10_000;
/// In an overload, lookups take processor time from relays, so they get less.
const OVERLOAD_LOOKUP_WEIGHT: u32 = 5;
const OVERLOAD_REASON: &str = "overloaded";
const DELAY_CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub enum Priority {
    Cancel,
    Order,
}

/// When a submission was read.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub time: Instant,
    /// The value of `Scheduler::served_count` at its turn, if no other connection is served.
    served_count: u64,
}

pub struct Scheduler {
    permits_per_pass: usize,
    queues: Mutex<Queues>,
    needs_permits: Notify,
    served_count: AtomicU64,
    /// For the requests that are refused before their relay.
    lookups: RateLimit,
}

struct Queues {
    /// It is 0 while any client waits.
    free_count: usize,
    /// By `Priority`: the number of permits that each waiting client asks for.
    waiters: [VecDeque<(usize, oneshot::Sender<usize>)>; 2],
}

/// The permits of one WebSocket or HTTP call, and its positions in the queues, each by `Priority`.
/// Unused ones delay nobody, because the next pass has new permits.
#[derive(Default)]
pub struct SchedulerClient {
    permit_counts: [usize; 2],
    grants: [Option<oneshot::Receiver<usize>>; 2],
}

impl Scheduler {
    pub fn new(worker_count: usize) -> Self {
        let permits_per_pass = worker_count * PERMITS_PER_WORKER;
        let queues = Queues { free_count: permits_per_pass, waiters: Default::default() };
        let (needs_permits, served_count) = Default::default();
        let lookup_rate = NonZeroU32::new((worker_count * LOOKUP_WEIGHT_PER_WORKER) as u32);
        let lookups = RateLimit::new(lookup_rate.expect("a runtime has a worker"));
        Self { permits_per_pass, queues: Mutex::new(queues), needs_permits, served_count, lookups }
    }

    /// Must run on the runtime of the connections.
    pub async fn issue_permits(self: Arc<Self>) {
        loop {
            self.needs_permits.notified().await;
            wait_for_ready_tasks().await;
            let mut queues = self.queues.lock();
            queues.free_count = self.permits_per_pass;
            // Anyone can sign a cancel, so orders keep an eighth.
            queues.grant_permits(Priority::Cancel, self.permits_per_pass / 8);
            queues.grant_permits(Priority::Order, 0);
            queues.grant_permits(Priority::Cancel, 0);
            self.request_permits_if_low(&queues);
        }
    }

    fn request_permits_if_low(&self, queues: &Queues) {
        if queues.free_count < self.permits_per_pass / 2 {
            self.needs_permits.notify_one();
        }
    }

    /// `predecessor_count` submissions of the same connection wait before this one.
    pub fn record_arrival(&self, predecessor_count: usize) -> Arrival {
        let served_count = self.served_count.load(Relaxed) + predecessor_count as u64;
        Arrival { time: Instant::now(), served_count }
    }

    /// `queued_count` is the number of submissions that `client` has, with this one.
    pub async fn wait_for_permit(
        &self,
        client: &mut SchedulerClient,
        (arrival, priority): (Arrival, Priority),
        queued_count: usize,
    ) -> ApiResult<()> {
        let index = priority as usize;
        loop {
            if client.permit_counts[index] > 0 {
                client.permit_counts[index] -= 1;
                self.served_count.fetch_add(1, Relaxed);
                return Ok(());
            }
            if let Some(grant) = &mut client.grants[index] {
                // Only a lack of permits is an overload. A blocked write delays a submission too.
                let count = match grant.try_recv() {
                    Ok(count) => count,
                    Err(_) => {
                        self.check_delay(arrival, priority)?;
                        let wait = timeout(DELAY_CHECK_INTERVAL, grant).await;
                        let Ok(count) = wait else { continue };
                        count.unwrap_or(0)
                    }
                };
                (client.permit_counts[index], client.grants[index]) = (count, None);
                continue;
            }
            let (mut queues, count) = (self.queues.lock(), queued_count.min(MAX_GRANT_COUNT));
            client.permit_counts[index] = queues.take_permits(count);
            if client.permit_counts[index] == 0 {
                let (sender, receiver) = oneshot::channel();
                queues.waiters[index].push_back((count, sender));
                client.grants[index] = Some(receiver);
            }
            self.request_permits_if_low(&queues);
        }
    }

    fn check_delay(&self, arrival: Arrival, priority: Priority) -> ApiResult<()> {
        let factor = if matches!(priority, Priority::Cancel) { CANCEL_DELAY_FACTOR } else { 1 };
        let passing_count = self.served_count.load(Relaxed).saturating_sub(arrival.served_count);
        if passing_count <= MAX_PASSING_COUNT * u64::from(factor)
            || arrival.time.elapsed() <= MAX_ORDER_DELAY * factor
        {
            return Ok(());
        }
        Err(describe_overload())
    }

    pub fn has_lookup_capacity(&self) -> bool {
        self.lookups.get_delay().is_zero()
    }

    /// Returns whether the gateway has time to look up a request that it refuses with `error`.
    pub fn admit_lookup(&self, error: &ApiError) -> bool {
        self.lookups.try_take_weight(if is_overload(error) { OVERLOAD_LOOKUP_WEIGHT } else { 1 })
    }
}

pub fn describe_overload() -> ApiError {
    let error = ApiError::new(ErrorCode::Unavailable, "the gateway is overloaded");
    ApiError { reason: Some(OVERLOAD_REASON.into()), ..error }
}

pub fn is_overload(error: &ApiError) -> bool {
    error.reason.as_deref() == Some(OVERLOAD_REASON)
}

impl Queues {
    fn take_permits(&mut self, max_count: usize) -> usize {
        let count = max_count.min(self.free_count);
        self.free_count -= count;
        count
    }

    fn grant_permits(&mut self, priority: Priority, min_free_count: usize) {
        while self.free_count > min_free_count
            && let Some((max_count, sender)) = self.waiters[priority as usize].pop_front()
        {
            let count = self.take_permits(max_count);
            self.free_count += sender.send(count).err().unwrap_or(0);
        }
    }
}

/// Moves the task to the end of its run queue. After Tokio's `yield_now`, it can run next instead.
async fn wait_for_ready_tasks() {
    let mut has_yielded = false;
    poll_fn(|context| match std::mem::replace(&mut has_yielded, true) {
        true => Poll::Ready(()),
        false => {
            context.waker().wake_by_ref();
            Poll::Pending
        }
    })
    .await;
}

#[cfg(test)]
mod tests {
    use tokio::{task::JoinSet, time::advance};

    use super::*;

    fn start_scheduler() -> Arc<Scheduler> {
        let scheduler = Arc::new(Scheduler::new(1));
        tokio::spawn(scheduler.clone().issue_permits());
        scheduler
    }

    async fn is_served(scheduler: &Scheduler, submission: (Arrival, Priority)) -> bool {
        scheduler.wait_for_permit(&mut SchedulerClient::default(), submission, 1).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_submission_is_refused_only_after_both_a_delay_and_other_submissions() {
        for (delay_ms, served_count, expected) in [
            (60_000, MAX_PASSING_COUNT, [true, true]),
            (500, 5 * MAX_PASSING_COUNT, [true, true]),
            (501, 5 * MAX_PASSING_COUNT, [false, true]),
            (60_000, MAX_PASSING_COUNT + 1, [false, true]),
            (1_001, 5 * MAX_PASSING_COUNT, [false, false]),
        ] {
            let scheduler = start_scheduler();
            let arrival = scheduler.record_arrival(4_000);
            for _ in 0..4_000 + served_count {
                assert!(
                    is_served(&scheduler, (scheduler.record_arrival(0), Priority::Order)).await
                );
            }
            advance(Duration::from_millis(delay_ms)).await;
            let mut results = Vec::new();
            for priority in [Priority::Order, Priority::Cancel] {
                scheduler.queues.lock().free_count = 0;
                results.push(is_served(&scheduler, (arrival, priority)).await);
            }
            assert_eq!(results, expected, "after {delay_ms} ms and {served_count} submissions");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_connection_is_served_at_an_ordinary_load() {
        let scheduler = start_scheduler();
        let arrival = scheduler.record_arrival(0);
        for _ in 0..3_000 {
            assert!(is_served(&scheduler, (scheduler.record_arrival(0), Priority::Order)).await);
            advance(Duration::from_millis(1)).await;
        }
        assert!(is_served(&scheduler, (arrival, Priority::Order)).await);
        assert!(is_served(&scheduler, (arrival, Priority::Cancel)).await);
    }

    #[test]
    fn a_flood_of_refusals_exhausts_the_lookups() {
        let scheduler = Scheduler::new(1);
        let error = describe_overload();
        assert!((0..2_000).all(|_| scheduler.admit_lookup(&error)));
        assert!((0..1_000_000).any(|_| !scheduler.admit_lookup(&error)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_delays_neither_cancels_nor_other_tasks() {
        let (scheduler, mut tasks) = (start_scheduler(), JoinSet::new());
        let get_served_count = || scheduler.served_count.load(Relaxed) as usize;
        // Returns the number of submissions that were served when the connection's last one was.
        let mut spawn_connection = |priority, count| {
            let (scheduler, (sender, receiver)) = (scheduler.clone(), oneshot::channel());
            tasks.spawn(async move {
                let submission = (scheduler.record_arrival(0), priority);
                let mut client = SchedulerClient::default();
                for queued_count in (1..=count).rev() {
                    scheduler.wait_for_permit(&mut client, submission, queued_count).await.unwrap();
                }
                _ = sender.send(scheduler.served_count.load(Relaxed) as usize);
            });
            receiver
        };
        (0..1_000).for_each(|_| drop(spawn_connection(Priority::Order, 100)));
        let cancel_position = spawn_connection(Priority::Cancel, 1).await.unwrap();
        assert!(cancel_position <= 2 * PERMITS_PER_WORKER, "{cancel_position}");
        let initial_count = get_served_count();
        let delay_count = spawn_connection(Priority::Order, 0).await.unwrap() - initial_count;
        assert!(delay_count <= PERMITS_PER_WORKER, "{delay_count}");
        tasks.join_all().await;
        assert_eq!(get_served_count(), 100_001);
    }
}
