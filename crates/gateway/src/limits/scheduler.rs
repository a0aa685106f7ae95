//! Shares the processors among submissions, and refuses those that the gateway has no time for.
//!
//! Reading a submission is cheap, and checking its signature is not. So a submission is read at once,
//! and then needs a permit. Each pass over the runtime's run queue has a fixed number of permits,
//! which leaves time for the reads, the answers and the connections to the matchers. See
//! `journal/gateway-overload.md`.

use std::{
    collections::VecDeque,
    future::poll_fn,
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

/// About 25 ms of signature checks.
const PERMITS_PER_WORKER: usize = 512;
/// What a connection gets before the next one is served.
const MAX_GRANT_COUNT: usize = 16;
/// By `Priority`: how long a submission waits for its permit in an overload.
const MAX_DELAYS: [Duration; 2] = [Duration::from_secs(2), Duration::from_millis(500)];
/// A connection's limit on unanswered requests. A submission is refused only after more than this
/// many were served while it waited, so neither one connection's burst nor a pause is an overload.
pub const MAX_PENDING_COUNT: usize = 4_096;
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
    served_count: u64,
}

pub struct Scheduler {
    permits_per_pass: usize,
    queues: Mutex<Queues>,
    needs_permits: Notify,
    served_count: AtomicU64,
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
        Self { permits_per_pass, queues: Mutex::new(queues), needs_permits, served_count }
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

    pub fn record_arrival(&self) -> Arrival {
        Arrival { time: Instant::now(), served_count: self.served_count.load(Relaxed) }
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
            self.check_delay(arrival, MAX_DELAYS[index])?;
            if client.permit_counts[index] > 0 {
                client.permit_counts[index] -= 1;
                self.served_count.fetch_add(1, Relaxed);
                return Ok(());
            }
            if let Some(grant) = &mut client.grants[index] {
                if let Ok(count) = timeout(DELAY_CHECK_INTERVAL, grant).await {
                    (client.permit_counts[index], client.grants[index]) =
                        (count.unwrap_or(0), None);
                }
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

    fn check_delay(&self, arrival: Arrival, max_delay: Duration) -> ApiResult<()> {
        let served_count = self.served_count.load(Relaxed) - arrival.served_count;
        if served_count <= MAX_PENDING_COUNT as u64 || arrival.time.elapsed() <= max_delay {
            return Ok(());
        }
        let error = ApiError::new(ErrorCode::Unavailable, "the gateway is overloaded");
        Err(ApiError { reason: Some("overloaded".into()), ..error })
    }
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
