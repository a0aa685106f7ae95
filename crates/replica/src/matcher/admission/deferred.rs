//! The requests that wait for an inspection.
//!
//! Only their own flows wait behind them. One task of inspections runs at a time, and it is short,
//! because a final block waits for it. Connections take turns of equal work in it.

use std::collections::{BTreeMap, VecDeque};

use bexley_types::{Action, Request};

use super::{FlowKey, Inspection, WaitingRequest};
use crate::round_robin::RoundRobinQueue;

/// About 25 MiB with the copies to inspect. The node also limits the count of pending requests.
const MAX_ACTION_COUNT: usize = 262_144;
/// A task looks up this many orders, in 0.2 to 0.5 ms.
const MAX_TASK_LOOKUP_COUNT: usize = 4_096;
/// A turn takes one full request, or as many small ones.
const LOOKUPS_PER_TURN: usize = 256;
const LOOKUPS_PER_REQUEST: usize = 1;
const LOOKUPS_PER_CANCEL_ALL: usize = 256;

/// A request, with the ID of its inspection if it has asked for one.
type Entry = (WaitingRequest, Option<u64>);

#[derive(Default)]
pub(in crate::matcher) struct DeferredRequests {
    /// No queue is empty.
    flows: BTreeMap<FlowKey, VecDeque<Entry>>,
    action_count: usize,
    connection_action_counts: BTreeMap<u64, usize>,
    inspections: Inspections,
}

#[derive(Default)]
struct Inspections {
    /// By connection.
    unstarted: RoundRobinQueue<u64, (u64, Request)>,
    is_task_running: bool,
    finished: BTreeMap<u64, Inspection>,
    next_id: u64,
    /// The requests of lower IDs have been answered.
    first_live_id: u64,
}

impl Inspections {
    fn add_request(&mut self, waiting: &WaitingRequest) -> u64 {
        let request = waiting.signed.request.clone();
        self.unstarted.push_back(waiting.caller.connection_id, (self.next_id, request));
        self.next_id += 1;
        self.next_id - 1
    }
}

fn count_lookups(request: &Request) -> usize {
    let is_cancel_all =
        |action: &&Action| matches!(action, Action::CancelAll { .. } | Action::FenceAccount);
    let cancel_all_count = request.actions.iter().filter(is_cancel_all).count();
    LOOKUPS_PER_REQUEST
        + request.get_actions().len()
        + LOOKUPS_PER_CANCEL_ALL * cancel_all_count.min(1)
}

impl DeferredRequests {
    pub fn has_predecessor(&self, waiting: &WaitingRequest) -> bool {
        self.flows.contains_key(&waiting.get_flow_key())
    }

    /// A connection may hold twice the free room, so those that hold the most leave some.
    pub fn is_full_for(&self, waiting: &WaitingRequest) -> bool {
        let held_count = self.connection_action_counts.get(&waiting.caller.connection_id);
        held_count.copied().unwrap_or(0) >= 2 * MAX_ACTION_COUNT.saturating_sub(self.action_count)
    }

    pub fn push_request(&mut self, waiting: WaitingRequest, needs_inspection: bool) {
        let inspection_id = needs_inspection.then(|| self.inspections.add_request(&waiting));
        self.action_count += waiting.count_actions();
        *self.connection_action_counts.entry(waiting.caller.connection_id).or_default() +=
            waiting.count_actions();
        self.flows.entry(waiting.get_flow_key()).or_default().push_back((waiting, inspection_id));
    }

    /// Returns the requests of the next task, which `finish_task` must follow.
    pub fn start_task(&mut self) -> Option<Vec<(u64, Request)>> {
        let Inspections { unstarted, is_task_running, .. } = &mut self.inspections;
        if unstarted.is_empty() || std::mem::replace(is_task_running, true) {
            return None;
        }
        let (mut requests, mut lookup_count) = (Vec::new(), 0);
        while lookup_count < MAX_TASK_LOOKUP_COUNT && !unstarted.is_empty() {
            let turn_end = lookup_count + LOOKUPS_PER_TURN;
            unstarted.take_turn(|queue| {
                while let Some((id, request)) = queue.pop_front_if(|_| lookup_count < turn_end) {
                    lookup_count += count_lookups(&request);
                    requests.push((id, request));
                }
            });
        }
        Some(requests)
    }

    pub fn finish_task(&mut self, results: Vec<(u64, Inspection)>) {
        let Inspections { is_task_running, finished, first_live_id, .. } = &mut self.inspections;
        *is_task_running = false;
        finished.extend(results.into_iter().filter(|(id, _)| id >= first_live_id));
    }

    /// Passes each flow's requests to `decide_request` in order, until it returns one undecided.
    /// That one is inspected.
    pub fn retry_requests(
        &mut self,
        mut decide_request: impl FnMut(WaitingRequest) -> Option<WaitingRequest>,
    ) {
        let Self { flows, action_count, connection_action_counts, inspections } = self;
        flows.retain(|key, entries| {
            while let Some((mut waiting, inspection_id)) = entries
                .pop_front_if(|(_, id)| id.is_none_or(|id| inspections.finished.contains_key(&id)))
            {
                if let Some(id) = inspection_id {
                    waiting.inspection = inspections.finished.remove(&id).map(Box::new);
                }
                let decided_count = waiting.count_actions();
                if let Some(undecided) = decide_request(waiting) {
                    let id = inspections.add_request(&undecided);
                    entries.push_front((undecided, Some(id)));
                    break;
                }
                *action_count -= decided_count;
                *connection_action_counts.entry(key.connection_id).or_default() -= decided_count;
            }
            !entries.is_empty()
        });
        connection_action_counts.retain(|_, count| *count > 0);
    }

    pub fn take_requests(&mut self) -> impl Iterator<Item = WaitingRequest> + use<> {
        let Inspections { unstarted, finished, next_id, first_live_id, .. } = &mut self.inspections;
        (*unstarted, *finished, self.action_count) = Default::default();
        self.connection_action_counts.clear();
        *first_live_id = *next_id;
        std::mem::take(&mut self.flows).into_values().flatten().map(|(waiting, _)| waiting)
    }
}
