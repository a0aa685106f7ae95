//! Submits signed requests. One task owns every pending request and one timer, so a request costs
//! no task and no timer.

mod backlog;
mod conflicts;
mod congestion;
mod dispatcher;
mod link;
mod log_time;
mod pending;
mod probes;
mod recent_ids;
mod router;
mod sequencer;
mod steering;

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bexley_types::{MAX_ACTIONS_PER_REQUEST, RequestAck, RequestError, SignedRequest};
use tokio::{sync::mpsc, time::Instant};
use tokio_util::sync::CancellationToken;

use self::dispatcher::Dispatcher;
use crate::{RefusalReason, SubmitError, directory::Directory};

/// The resolution of every timeout and retry delay.
const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// The limit on queued responses, and on the items that one step takes from each queue.
const STEP_CAPACITY: usize = 4_096;
/// While the matchers are busy, submissions are taken at most this often. That adds up to 4% to the
/// latency, and saves most packets and wake-ups.
const COALESCING_DELAY: Duration = Duration::from_millis(1);

type RequestOutcome = Result<RequestAck, SubmitError>;
type OutcomeCallback = Box<dyn FnOnce(RequestOutcome) + Send>;
/// The second and third fields are the `source_id` and the `withdrawal` of a relayed request.
type Submission = (SignedRequest, Option<u64>, Option<CancellationToken>, OutcomeCallback);

#[derive(Clone)]
pub(crate) struct SubmissionQueue {
    /// Bounded by `free_slot_count`.
    sender: mpsc::UnboundedSender<(Submission, Instant)>,
    free_slot_count: Arc<AtomicUsize>,
    /// Only cancels can take the last slots, this many.
    cancel_slot_count: usize,
}

impl SubmissionQueue {
    /// Only the task of a queue without a `parent` follows the ledger. A child keeps it running.
    pub fn start(directory: Arc<Directory>, parent: Option<Self>) -> Self {
        let (sender, submissions) = mpsc::unbounded_channel();
        let order_slot_count = directory.options.max_pending_request_count;
        let slot_count = order_slot_count.saturating_mul(2);
        let free_slot_count = Arc::new(slot_count.into());
        let slots = Arc::clone(&free_slot_count);
        tokio::spawn(async move {
            tokio::select! {
                () = run_dispatcher(&directory, submissions, &slots) => {}
                () = directory.follow_ledger(), if parent.is_none() => {}
            }
        });
        Self { sender, free_slot_count, cancel_slot_count: slot_count - order_slot_count }
    }

    pub fn enqueue(
        &self,
        request: SignedRequest,
        source_id: Option<u64>,
        withdrawal: Option<CancellationToken>,
        on_outcome: OutcomeCallback,
    ) {
        let action_count = request.request.actions.len();
        if !(1..=MAX_ACTIONS_PER_REQUEST).contains(&action_count) {
            let action_count = action_count.try_into().unwrap_or(u32::MAX);
            let error = RequestError::InvalidActionCount { action_count };
            return on_outcome(Err(SubmitError::Rejected(error)));
        }
        let reserved_count =
            if request.request.is_cancel_only() { 0 } else { self.cancel_slot_count };
        let take_slot = |free_count: usize| (free_count > reserved_count).then(|| free_count - 1);
        if self.free_slot_count.fetch_update(Relaxed, Relaxed, take_slot).is_err() {
            return on_outcome(Err(SubmitError::Refused(RefusalReason::QueueFull)));
        }
        if let Err(mpsc::error::SendError(((.., on_outcome), _))) =
            self.sender.send(((request, source_id, withdrawal, on_outcome), Instant::now()))
        {
            // The runtime has shut down.
            on_outcome(Err(SubmitError::Refused(RefusalReason::NoMatcherAvailable)));
        }
    }
}

/// Returns once `submissions` is closed and every request has its outcome.
async fn run_dispatcher(
    directory: &Directory,
    mut submissions: mpsc::UnboundedReceiver<(Submission, Instant)>,
    free_slot_count: &AtomicUsize,
) {
    let (event_sender, mut events) = mpsc::channel(STEP_CAPACITY);
    let mut sets = directory.matcher_set.subscribe();
    let mut dispatcher = Dispatcher::new(directory, event_sender, free_slot_count);
    let mut ticks = tokio::time::interval(TICK_INTERVAL);
    let (mut new_submissions, mut new_events, mut is_open) = (Vec::new(), Vec::new(), true);
    let mut coalescing = pin!(tokio::time::sleep(Duration::ZERO));
    let mut is_coalescing = false;
    while is_open || !dispatcher.is_idle() {
        tokio::select! {
            _ = events.recv_many(&mut new_events, STEP_CAPACITY) => {
                dispatcher.handle_events(new_events.drain(..), Instant::now());
            }
            count = submissions.recv_many(&mut new_submissions, STEP_CAPACITY),
                if is_open && !is_coalescing =>
            {
                is_open = count > 0;
                let is_drained = count < STEP_CAPACITY;
                dispatcher.add_requests(new_submissions.drain(..), is_drained, Instant::now());
                if is_drained && dispatcher.are_matchers_busy() {
                    is_coalescing = true;
                    coalescing.as_mut().reset(Instant::now() + COALESCING_DELAY);
                }
            }
            () = &mut coalescing, if is_coalescing => is_coalescing = false,
            Ok(()) = sets.changed() => dispatcher.replace_links(Instant::now()),
            _ = ticks.tick() => {
                let now = Instant::now();
                dispatcher.handle_tick(now);
                // With 100,000 pending requests a tick outlasts the interval. Were the next one due
                // at once, this loop would starve `follow_ledger` and miss a new matcher set.
                ticks.reset_after(TICK_INTERVAL.max(now.elapsed()));
            }
        }
    }
}
