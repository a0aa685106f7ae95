//! The replica thread's queue of inputs from other threads.
//!
//! Only the first input after the thread decides to sleep wakes it. Completions are never behind
//! queries. The query router bounds the queries, and the replica's own requests bound the
//! completions.

use std::collections::VecDeque;

use bexley_replica::Input;
use parking_lot::Mutex;

use crate::NodeError;

/// Bounds the time between two reads of the peer sockets to a few hundred microseconds.
const MAX_QUERY_COST_PER_GROUP: usize = 256;

pub(crate) struct Inbox {
    state: Mutex<InboxState>,
    wake_replica: Box<dyn Fn() + Send + Sync>,
}

#[derive(Default)]
struct InboxState {
    completions: Vec<Input>,
    /// The input for each call of a client, with its cost.
    queries: VecDeque<(Input, usize)>,
    stop_request: Option<Result<(), NodeError>>,
    is_sleeping: bool,
}

impl Inbox {
    pub fn new(wake_replica: impl Fn() + Send + Sync + 'static) -> Self {
        Self { state: Mutex::default(), wake_replica: Box::new(wake_replica) }
    }

    pub fn push_completion(&self, input: Input) {
        self.update_state(|state| state.completions.push(input));
    }

    /// Leaves a sleeping thread asleep.
    pub fn hold_completion(&self, input: Input) {
        self.state.lock().completions.push(input);
    }

    pub fn push_queries(&self, queries: Vec<(Input, usize)>) {
        if !queries.is_empty() {
            self.update_state(|state| state.queries.extend(queries));
        }
    }

    /// The first request determines the node's outcome.
    pub fn request_stop(&self, outcome: Result<(), NodeError>) {
        self.update_state(|state| _ = state.stop_request.get_or_insert(outcome));
    }

    fn update_state(&self, update: impl FnOnce(&mut InboxState)) {
        let mut state = self.state.lock();
        update(&mut state);
        let was_sleeping = std::mem::take(&mut state.is_sleeping);
        drop(state);
        if was_sleeping {
            (self.wake_replica)();
        }
    }

    /// Returns whether the inbox is empty. If so, the next input wakes the replica thread.
    pub fn prepare_sleep(&self) -> bool {
        let mut state = self.state.lock();
        state.is_sleeping = state.completions.is_empty()
            && state.queries.is_empty()
            && state.stop_request.is_none();
        state.is_sleeping
    }

    /// Moves every completion into `inputs`, and returns any stop request.
    pub fn take_completions(&self, inputs: &mut Vec<Input>) -> Option<Result<(), NodeError>> {
        let mut state = self.state.lock();
        state.is_sleeping = false;
        inputs.append(&mut state.completions);
        state.stop_request.take()
    }

    /// Moves a bounded group of the oldest queries into `inputs`.
    pub fn take_queries(&self, inputs: &mut Vec<Input>) {
        let mut state = self.state.lock();
        let mut group_cost = 0;
        while group_cost < MAX_QUERY_COST_PER_GROUP
            && let Some((input, cost)) = state.queries.pop_front()
        {
            group_cost += cost;
            inputs.push(input);
        }
    }
}
