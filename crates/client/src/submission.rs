//! Runs a `ClientSession` on Tokio. One task owns every pending request and one timer, so a request
//! costs no task and no timer.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bexley_session::{
    AttemptEvent, ClientSession, Clocks, Driver, LinkTag, MAX_QUEUED_FRAME_COUNT, RefusalReason,
    RequestOutcome, STEP_CAPACITY, Submission, SubmitError, TICK_INTERVAL,
};
use bexley_types::{
    BlockHeight, BookGeneration, MAX_ACTIONS_PER_REQUEST, MAX_MATCHER_COUNT, Member, MonotonicTime,
    Request, RequestError, SignedRequest, Timestamp, client_protocol::ClientFrame,
};
use tokio::{sync::mpsc, time::Instant};
use tokio_util::sync::CancellationToken;

use crate::{
    channel::{ChannelEvent, FrameChannel},
    directory::Directory,
    session_support::SessionSupport,
    signing::get_wall_time,
};

type OutcomeCallback = Box<dyn FnOnce(RequestOutcome) + Send>;

struct Caller {
    on_outcome: OutcomeCallback,
    /// Cancelled once the source of a relayed request no longer waits for the outcome.
    cancellation_token: Option<CancellationToken>,
}

#[derive(Clone, Copy)]
struct MonotonicClock {
    started_at: Instant,
}

impl MonotonicClock {
    fn get_time(self) -> MonotonicTime {
        MonotonicTime(0) + self.started_at.elapsed()
    }
}

#[derive(Clone)]
pub(crate) struct SubmissionQueue {
    /// Bounded by `free_slot_count`.
    sender: mpsc::UnboundedSender<Submission<Caller>>,
    clock: MonotonicClock,
    free_slot_count: Arc<AtomicUsize>,
    /// Only cancels can take the last slots, this many.
    cancel_slot_count: usize,
    pub session_support: Arc<SessionSupport>,
}

impl SubmissionQueue {
    /// Only the task of a queue without a `parent` follows the ledger. A child keeps it running.
    pub fn start(
        directory: Arc<Directory>,
        session_support: Arc<SessionSupport>,
        parent: Option<Self>,
    ) -> Self {
        let (sender, submissions) = mpsc::unbounded_channel();
        let order_slot_count = directory.options.max_pending_request_count;
        let slot_count = order_slot_count.saturating_mul(2);
        let free_slot_count = Arc::new(AtomicUsize::new(slot_count));
        let clock = MonotonicClock { started_at: Instant::now() };
        let (slots, support) = (free_slot_count.clone(), session_support.clone());
        tokio::spawn(async move {
            let (event_sender, events) = mpsc::channel(STEP_CAPACITY);
            let driver = TokioDriver {
                directory: &directory,
                session_support: &support,
                free_slot_count: &slots,
                event_sender,
                channels: std::array::from_fn(|_| None),
            };
            let follow_network = async {
                tokio::join!(directory.follow_ledger(), support.follow_activation(&directory));
            };
            tokio::select! {
                () = run_session(driver, clock, submissions, events) => {}
                () = follow_network, if parent.is_none() => {}
            }
        });
        let cancel_slot_count = slot_count - order_slot_count;
        Self { sender, clock, free_slot_count, cancel_slot_count, session_support }
    }

    pub fn enqueue(
        &self,
        request: SignedRequest,
        source_id: Option<u64>,
        cancellation_token: Option<CancellationToken>,
        on_outcome: OutcomeCallback,
    ) {
        if let Err((on_outcome, error)) =
            self.try_enqueue(request, source_id, cancellation_token, on_outcome)
        {
            on_outcome(Err(error));
        }
    }

    /// Returns `on_outcome` with its argument if the request is not queued.
    pub fn try_enqueue(
        &self,
        request: SignedRequest,
        source_id: Option<u64>,
        cancellation_token: Option<CancellationToken>,
        on_outcome: OutcomeCallback,
    ) -> Result<(), (OutcomeCallback, SubmitError)> {
        let action_count = request.request.get_actions().len();
        if !(1..=MAX_ACTIONS_PER_REQUEST).contains(&action_count) {
            let action_count = action_count.try_into().unwrap_or(u32::MAX);
            let error = RequestError::InvalidActionCount { action_count };
            return Err((on_outcome, SubmitError::Rejected(error)));
        }
        let reserved_count =
            if request.request.is_cancel_only() { 0 } else { self.cancel_slot_count };
        let take_slot = |free_count: usize| (free_count > reserved_count).then(|| free_count - 1);
        if self.free_slot_count.fetch_update(Relaxed, Relaxed, take_slot).is_err() {
            return Err((on_outcome, SubmitError::Refused(RefusalReason::QueueFull)));
        }
        let (caller, queued_at) =
            (Caller { on_outcome, cancellation_token }, self.clock.get_time());
        // It fails once the runtime has shut down.
        self.sender.send(Submission { request, source_id, caller, queued_at }).map_err(|error| {
            (error.0.caller.on_outcome, SubmitError::Refused(RefusalReason::NoMatcherAvailable))
        })
    }
}

struct TokioDriver<'a> {
    directory: &'a Directory,
    session_support: &'a SessionSupport,
    free_slot_count: &'a AtomicUsize,
    event_sender: mpsc::Sender<ChannelEvent<LinkTag>>,
    /// By link index.
    channels: [Option<FrameChannel>; MAX_MATCHER_COUNT],
}

impl Driver for TokioDriver<'_> {
    type Caller = Caller;

    fn open_connection(&mut self, tag: LinkTag, matcher: &Member) {
        let (endpoint, chain_id) =
            (self.directory.locate_node(matcher.into()), self.directory.chain_id);
        let events = self.event_sender.clone();
        self.channels[tag.link_index] =
            Some(FrameChannel::open(endpoint, chain_id, MAX_QUEUED_FRAME_COUNT, tag, events));
    }

    fn close_connection(&mut self, link_index: usize) {
        self.channels[link_index] = None;
    }

    /// Drops `frame` if the connection is closed or its queue is full. The connection's error, or
    /// a timeout, then suspends the link.
    fn send_frame(&mut self, link_index: usize, frame: ClientFrame) {
        if let Some(channel) = &self.channels[link_index] {
            channel.outgoing.try_send(frame).ok();
        }
    }

    fn report_outcome(&mut self, caller: Caller, request: &Request, outcome: RequestOutcome) {
        let Directory { options, log_height, order_lookups, .. } = self.directory;
        match &outcome {
            Ok(ack) => {
                if options.requires_ack_quorum {
                    log_height.raise_to(ack.log_height);
                }
                order_lookups.record_ack(request, ack);
            }
            Err(SubmitError::Timeout | SubmitError::OutcomeUnknown { .. }) => {
                order_lookups.record_unknown_outcome(request);
            }
            Err(_) => {}
        }
        self.free_slot_count.fetch_add(1, Relaxed);
        (caller.on_outcome)(outcome);
    }

    fn get_book_generation(&self) -> BookGeneration {
        self.directory.get_cached_ledger().book_generation
    }

    fn has_sessions(&self) -> bool {
        self.session_support.is_active()
    }

    fn is_cancelled(&self, caller: &Caller) -> bool {
        caller.cancellation_token.as_ref().is_some_and(CancellationToken::is_cancelled)
    }

    fn request_ledger_refresh(&mut self) {
        self.directory.refresh_signal.notify_one();
    }

    fn report_attempt(&mut self, event: AttemptEvent<'_>) {
        self.directory.options.attempt_observer.iter().for_each(|observe| observe(event));
    }

    fn report_ack_height(&mut self, link_index: usize, height: BlockHeight) {
        let Directory { options, acked_heights, log_height, .. } = self.directory;
        if !options.requires_ack_quorum {
            acked_heights.record_ack(link_index, height, log_height.get());
        }
    }

    fn report_log_time(&mut self, log_time: Timestamp) {
        self.directory.report_log_time(log_time);
    }
}

/// Returns once `submissions` is closed and every request has its outcome.
async fn run_session(
    driver: TokioDriver<'_>,
    clock: MonotonicClock,
    mut submissions: mpsc::UnboundedReceiver<Submission<Caller>>,
    mut events: mpsc::Receiver<ChannelEvent<LinkTag>>,
) {
    let directory = driver.directory;
    let mut sets = directory.matcher_set.subscribe();
    let options = directory.options.to_submission_options();
    let mut session =
        ClientSession::new(driver, options, directory.get_matcher_set(), clock.get_time());
    let mut ticks = tokio::time::interval(TICK_INTERVAL);
    let (mut new_submissions, mut new_events, mut is_open) = (Vec::new(), Vec::new(), true);
    let mut coalescing = pin!(tokio::time::sleep(Duration::ZERO));
    let mut is_coalescing = false;
    while is_open || !session.is_idle() {
        let mut is_step_due = false;
        tokio::select! {
            _ = events.recv_many(&mut new_events, STEP_CAPACITY) => {
                let frames = new_events.drain(..).map(|(tag, event)| {
                    (tag, event.inspect_err(|error| tracing::debug!(%error, "matcher link closed")).ok())
                });
                session.handle_frames(frames, clock.get_time());
            }
            // The session takes the whole channel, so that it sees the cancels at its end.
            count = submissions.recv_many(&mut new_submissions, usize::MAX),
                if is_open && !is_coalescing =>
            {
                is_open = count > 0;
                session.add_submissions(new_submissions.drain(..));
                new_submissions.shrink_to(STEP_CAPACITY);
                is_step_due = true;
            }
            () = tokio::task::coop::consume_budget(), if session.has_submissions() => is_step_due = true,
            () = &mut coalescing, if is_coalescing => is_coalescing = false,
            Ok(()) = sets.changed() => {
                session.replace_matchers(directory.get_matcher_set(), clock.get_time());
            }
            _ = ticks.tick() => {
                let now = clock.get_time();
                session.handle_tick(now);
                // With 100,000 pending requests a tick outlasts the interval. Were the next one due
                // at once, this loop would starve `follow_ledger` and miss a new matcher set.
                ticks.reset_after(TICK_INTERVAL.max(clock.get_time() - now));
            }
        }
        if is_step_due {
            let log_time = directory.log_clock.get_time();
            let wall_time = get_wall_time().min(log_time);
            session.start_submissions(Clocks { now: clock.get_time(), wall_time, log_time });
            if let Some(interval) = session.get_write_interval() {
                is_coalescing = true;
                coalescing.as_mut().reset(Instant::now() + interval);
            }
        }
    }
}
