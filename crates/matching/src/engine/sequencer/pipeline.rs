//! Runs the `Sequencer` beside the books for one block, with the results of sequential execution.
//!
//! A group of requests is admitted, executed by the engine, and recorded, each step in log order. The
//! worker thread admits ahead and records behind. The engine's thread takes any step that it needs and
//! that the worker has not begun, so it never waits for that thread to wake, and a small block needs none.
//!
//! Admission depends on earlier execution in three ways, and waits for it in each:
//! - A request follows the recording of the block's earlier requests with its ID.
//! - A request follows the execution of each earlier `SuspendKey`.
//! - While a switch is due, a request follows the execution of the previous one.
//!
//! See `journal/sequencer-thread.md`.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bexley_types::{Action, ActionResult, RequestBatch, SignedRequest, prefetch_value};

use super::{Admission, Sequencer, SequencerContext, get_key_prefix, get_record_key};
use crate::{
    collections::ShardedTable,
    engine::sessions::{Sessions, Switches},
    parallel::{WorkerThread, lock_mutex},
};

/// Bounds the step for which the engine's thread can wait to about 50 µs, with one action in each.
const MAX_GROUP_REQUEST_COUNT: usize = 256;
const PREFETCH_REQUEST_COUNT: usize = 64;
/// Fewer requests take less time than waking the worker does.
const MIN_OFFLOADED_REQUEST_COUNT: usize = 256;

/// Consecutive requests of one batch.
pub struct RequestGroup {
    batch: RequestBatch,
    start_index: usize,
    /// One per request. The engine may replace `New` with `Refused`, for a request without a session.
    pub admissions: Vec<Admission>,
    /// For each action of the `New` requests that have a session.
    pub superseded_flags: Vec<bool>,
    /// The engine's output: the results of all acks, concatenated.
    pub results: Vec<ActionResult>,
}

impl RequestGroup {
    fn get_requests(&self) -> &[SignedRequest] {
        &self.batch.get_requests()[self.start_index..][..self.admissions.len()]
    }
}

struct Stage {
    sequencer: Box<Sequencer>,
    context: SequencerContext,
    /// Those that are not admitted whole. None is empty.
    batches: VecDeque<RequestBatch>,
    /// In the first of `batches`.
    next_index: usize,
    admitted_count: u32,
    recorded_count: u32,
    /// By the hash of a request's key, `admitted_count` after the last such request.
    admitted_keys: ShardedTable<u32, 1>,
    /// Whether an admitted request may have outdated `context.suspended_keys`.
    has_stale_suspensions: bool,
}

impl Stage {
    /// Returns `None` if no request is left, or the next one must wait. With `due_switches`, it admits
    /// only one, and every earlier request has executed.
    fn admit_group(&mut self, mut due_switches: Option<&mut Switches>) -> Option<RequestGroup> {
        let (batch, start_index) = (self.batches.front()?.clone(), self.next_index);
        let max_count = if due_switches.is_some() { 1 } else { MAX_GROUP_REQUEST_COUNT };
        let requests = &batch.get_requests()[start_index..];
        let requests = &requests[..requests.len().min(max_count)];
        let mut admissions = Vec::with_capacity(requests.len());
        let mut superseded_flags = Vec::with_capacity(requests.len());
        let (log_time, mut prefetched_count) = (self.context.log_time, 0);
        let config = self.context.rules_version.get_config();
        for (index, SignedRequest { request, .. }) in requests.iter().enumerate() {
            if self.has_stale_suspensions || !self.claim_key(&requests[index]) {
                break;
            }
            if index == prefetched_count {
                // A short first group bounds the work that a run of waiting requests wastes.
                prefetched_count += if index == 0 { 2 } else { PREFETCH_REQUEST_COUNT };
                self.prefetch_requests(&requests[index..prefetched_count.min(requests.len())]);
            }
            let mut admission = self.sequencer.admit_request(&self.context, request, log_time);
            if let Admission::New { position, .. } = &mut admission {
                let sessions = &mut self.sequencer.sessions;
                // The request could otherwise revive the orders of a due switch.
                if let Some(switches) = &mut due_switches {
                    while let Some(key) = switches.find_due_switch_of(request.account, log_time) {
                        sessions.fire_switch(switches, key, log_time);
                    }
                }
                *position =
                    sessions.sequence_request(request, (log_time, config), &mut superseded_flags);
                self.has_stale_suspensions =
                    request.actions.iter().any(|it| matches!(it, Action::SuspendKey { .. }));
                if self.has_stale_suspensions {
                    // The action would otherwise copy the whole map.
                    self.context.suspended_keys = Default::default();
                }
            }
            admissions.push(admission);
        }
        self.next_index += admissions.len();
        if self.next_index == batch.get_requests().len() {
            (_, self.next_index) = (self.batches.pop_front(), 0);
        }
        let (has_requests, results) = (!admissions.is_empty(), Vec::new());
        has_requests.then_some(RequestGroup {
            batch,
            start_index,
            admissions,
            superseded_flags,
            results,
        })
    }

    /// Returns `false` if an admitted request that may have the same key is not recorded.
    #[inline]
    fn claim_key(&mut self, signed: &SignedRequest) -> bool {
        let hash = self.admitted_keys.hash_key(get_record_key(&signed.request));
        let count = self.admitted_keys.find_or_insert(hash, |_| true, 0, |_| true);
        let is_free = *count <= self.recorded_count;
        if is_free {
            self.admitted_count += 1;
            *count = self.admitted_count;
        }
        is_free
    }

    #[inline(never)]
    fn prefetch_requests(&self, requests: &[SignedRequest]) {
        let requests = requests.iter().map(|signed| &signed.request);
        for request in requests.clone() {
            prefetch_value(request.actions.as_ptr().cast::<[Action; 2]>());
            self.sequencer.prefetch_admission(&self.context, request);
        }
        self.sequencer
            .sessions
            .prefetch_requests(requests, self.context.rules_version.get_config());
    }

    fn record_group(&mut self, group: &RequestGroup) {
        let (sequencer, context) = (&mut *self.sequencer, &self.context);
        let mut results = &group.results[..];
        let chunks = group.get_requests().chunks(PREFETCH_REQUEST_COUNT);
        for (requests, admissions) in chunks.zip(group.admissions.chunks(PREFETCH_REQUEST_COUNT)) {
            let requests = requests.iter().map(|signed| &signed.request);
            requests.clone().for_each(|it| sequencer.results.prefetch_key(get_record_key(it)));
            for (request, admission) in requests.zip(admissions) {
                let (origin, result_count) = match admission {
                    Admission::Refused(_) => (None, 0),
                    Admission::Retry(ack) => (None, ack.results.len()),
                    Admission::LaterRetry(key_prefix, ack) => {
                        (Some((*key_prefix, ack.log_height)), ack.results.len())
                    }
                    Admission::New { .. } => (
                        Some((get_key_prefix(request), context.log_height)),
                        request.get_actions().len(),
                    ),
                };
                let own_results = results.split_off(..result_count).expect("each ack has results");
                if let Some(origin) = origin {
                    sequencer.retain_result(context, request, origin, own_results);
                }
            }
        }
        self.recorded_count += group.admissions.len() as u32;
    }
}

struct Shared {
    /// `None` after the block.
    stage: Mutex<Option<Stage>>,
    /// Only the holder of `stage` adds to the first queue, or takes from the second.
    admitted: Mutex<VecDeque<RequestGroup>>,
    executed: Mutex<VecDeque<RequestGroup>>,
    /// Set while the engine's thread needs `stage`. A mutex alone would let the worker keep it.
    is_stage_awaited: AtomicBool,
}

impl Shared {
    /// Returns whether there was a group.
    fn record_next_group(&self, stage: &mut Stage) -> bool {
        let group = lock_mutex(&self.executed).pop_front();
        group.inspect(|group| stage.record_group(group)).is_some()
    }

    /// The worker's job.
    fn run_steps(&self) {
        while !self.is_stage_awaited.load(Relaxed)
            && let Some(stage) = &mut *lock_mutex(&self.stage)
        {
            match stage.admit_group(None) {
                Some(group) => lock_mutex(&self.admitted).push_back(group),
                None if self.record_next_group(stage) => {}
                None => return,
            }
        }
    }

    fn access_stage<T>(&self, access: impl FnOnce(&mut Option<Stage>) -> T) -> T {
        self.is_stage_awaited.store(true, Relaxed);
        let result = access(&mut lock_mutex(&self.stage));
        self.is_stage_awaited.store(false, Relaxed);
        result
    }
}

pub struct Pipeline {
    shared: Arc<Shared>,
    /// The requests that `take_group` has not returned.
    remaining_count: usize,
    /// The requests that have become the worker's to admit or to record since it was last woken.
    unannounced_count: usize,
}

impl Pipeline {
    pub fn new(
        sequencer: Box<Sequencer>,
        context: SequencerContext,
        batches: impl Iterator<Item = RequestBatch>,
    ) -> Self {
        let batches: VecDeque<_> = batches.filter(|it| !it.get_requests().is_empty()).collect();
        let remaining_count = batches.iter().map(|batch| batch.get_requests().len()).sum();
        let mut admitted_keys = ShardedTable::default();
        admitted_keys.reserve(remaining_count);
        let stage = Stage {
            sequencer,
            context,
            batches,
            next_index: 0,
            admitted_count: 0,
            recorded_count: 0,
            admitted_keys,
            has_stale_suspensions: false,
        };
        let (admitted, executed, is_stage_awaited) = Default::default();
        let shared =
            Shared { stage: Mutex::new(Some(stage)), admitted, executed, is_stage_awaited };
        Self { shared: Arc::new(shared), remaining_count, unannounced_count: remaining_count }
    }

    /// Returns the next group. A request is left, and `submit_group` has got every earlier group.
    pub fn take_group(
        &mut self,
        sessions: &mut Sessions,
        worker: &mut WorkerThread,
    ) -> RequestGroup {
        let shared = &self.shared;
        let pop_group = || lock_mutex(&shared.admitted).pop_front();
        let mut has_due_switch = false;
        let group = pop_group().unwrap_or_else(|| {
            shared.access_stage(|stage| {
                let stage = stage.as_mut().expect("the block is in progress");
                pop_group().unwrap_or_else(|| {
                    if std::mem::take(&mut stage.has_stale_suspensions) {
                        stage.context.suspended_keys = sessions.suspensions.get_suspended_keys();
                    }
                    // No action makes a switch due, so none is once the worker has been woken.
                    let switches = &mut sessions.switches;
                    has_due_switch = switches.find_due_switch(stage.context.log_time).is_some();
                    loop {
                        match stage.admit_group(has_due_switch.then_some(switches)) {
                            Some(group) => break group,
                            None => assert!(shared.record_next_group(stage), "a request is left"),
                        }
                    }
                })
            })
        });
        self.remaining_count -= group.admissions.len();
        if !has_due_switch
            && self.remaining_count.min(self.unannounced_count) >= MIN_OFFLOADED_REQUEST_COUNT
        {
            let shared = shared.clone();
            worker.submit_job(move || shared.run_steps());
            self.unannounced_count = 0;
        }
        group
    }

    /// `group` has its `results`.
    pub fn submit_group(&mut self, group: RequestGroup) {
        self.unannounced_count += group.admissions.len();
        lock_mutex(&self.shared.executed).push_back(group);
    }

    /// Records the remaining groups. Every request has executed.
    pub fn finish_block(self) -> Box<Sequencer> {
        let mut stage = self.shared.access_stage(Option::take).expect("the block is in progress");
        while self.shared.record_next_group(&mut stage) {}
        stage.sequencer
    }
}
