//! The requests that wait for room in the pipeline.
//!
//! A flow is one account's requests on one connection, and keeps their order. Flows are ranked by
//! lane, then by how far they are above their allowance, and then by their oldest request. The first
//! flow is served, and the last is refused, or the longest if all are of one level. A request that names an account falsely is on another
//! connection, so it cannot lower the rank of the account's own flow.

use std::collections::{BTreeMap, BTreeSet, VecDeque, hash_map::Entry};

use bexley_types::{ClientOrderId, MonotonicTime, Request};
use foldhash::HashMap;

use super::{FlowKey, Lane, WaitingRequest, meter::UsageMeter};

/// A lane, a level and an arrival sequence.
type Rank = (Lane, u32, u64);
/// Nearly all flows rank below this, by arrival alone.
const SECOND_LEVEL: Rank = (Lane::Normal, 1, 0);

#[derive(Default)]
struct Flow {
    /// With their arrival sequences.
    requests: VecDeque<(u64, WaitingRequest)>,
    work: usize,
    /// How many of `requests` have a session.
    session_count: usize,
    rank: Option<Rank>,
}

#[derive(Default)]
pub(super) struct FairQueue {
    /// No flow is empty. Iterate through `ranking`, whose order is deterministic.
    flows: HashMap<FlowKey, Flow>,
    ranking: BTreeMap<Rank, FlowKey>,
    /// The order that each action without a session names, with its request's sequence.
    named_orders: BTreeSet<(FlowKey, ClientOrderId, u64)>,
    /// The longest flow, as of its last push or a longer flow's.
    longest_key: Option<FlowKey>,
    next_sequence: u64,
    /// By `Lane`.
    lane_work: [usize; 2],
}

fn iter_order_ids(request: &Request) -> impl Iterator<Item = ClientOrderId> {
    request.actions.iter().flat_map(|action| action.iter_order_ids())
}

impl FairQueue {
    pub fn get_lane_work(&self, lane: Lane) -> usize {
        self.lane_work[lane as usize]
    }

    pub fn get_flow_work(&self, key: FlowKey) -> usize {
        self.flows.get(&key).map_or(0, |flow| flow.work)
    }

    pub fn get_oldest(&self, key: FlowKey) -> Option<&WaitingRequest> {
        self.flows.get(&key)?.requests.front().map(|(_, waiting)| waiting)
    }

    /// Applies `update` to a flow, and ranks it again.
    fn update_flow<T>(
        &mut self,
        meter: &UsageMeter,
        key: FlowKey,
        update: impl FnOnce(&mut Flow) -> T,
    ) -> T {
        let mut entry = match self.flows.entry(key) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(entry) => entry.insert_entry(Flow::default()),
        };
        let flow = entry.get_mut();
        if let Some((lane, ..)) = flow.rank {
            self.lane_work[lane as usize] -= flow.work;
        }
        let output = update(flow);
        let rank = flow.requests.front().map(|&(sequence, _)| {
            let standing = meter.get_standing(key.account);
            (standing.select_lane(flow.work), standing.compute_level(flow.work), sequence)
        });
        if rank != flow.rank {
            flow.rank.inspect(|old_rank| _ = self.ranking.remove(old_rank));
            self.ranking.extend(rank.map(|rank| (rank, key)));
            flow.rank = rank;
        }
        match rank {
            Some((lane, ..)) => self.lane_work[lane as usize] += flow.work,
            None => _ = entry.remove(),
        }
        output
    }

    pub fn push_request(&mut self, meter: &UsageMeter, waiting: WaitingRequest) {
        let (key, sequence) = (waiting.get_flow_key(), self.next_sequence);
        self.next_sequence += 1;
        let request = &waiting.signed.request;
        let has_session = request.get_session().is_some();
        if !has_session {
            self.named_orders.extend(iter_order_ids(request).map(|id| (key, id, sequence)));
        }
        self.update_flow(meter, key, |flow| {
            flow.session_count += usize::from(has_session);
            flow.work += waiting.estimate_work();
            flow.requests.push_back((sequence, waiting));
        });
        if self.longest_key.is_none_or(|it| self.get_flow_work(it) < self.get_flow_work(key)) {
            self.longest_key = Some(key);
        }
    }

    fn remove_request(
        &mut self,
        meter: &UsageMeter,
        key: FlowKey,
        pop: impl FnOnce(&mut VecDeque<(u64, WaitingRequest)>) -> Option<(u64, WaitingRequest)>,
    ) -> Option<WaitingRequest> {
        let (sequence, waiting) = self.update_flow(meter, key, |flow| {
            pop(&mut flow.requests).inspect(|(_, waiting)| {
                flow.work -= waiting.estimate_work();
                flow.session_count -= usize::from(waiting.signed.request.get_session().is_some());
            })
        })?;
        if waiting.signed.request.get_session().is_none() {
            for id in iter_order_ids(&waiting.signed.request) {
                self.named_orders.remove(&(key, id, sequence));
            }
        }
        Some(waiting)
    }

    /// Returns the first flow and its lane. Its account may have been charged since it was ranked.
    pub fn find_first_flow(&mut self, meter: &UsageMeter) -> Option<(Lane, FlowKey)> {
        loop {
            let (&(lane, ..), &key) = self.ranking.first_key_value()?;
            let standing = meter.get_standing(key.account);
            if lane == Lane::Excess || standing.select_lane(self.get_flow_work(key)) == lane {
                return Some((lane, key));
            }
            self.update_flow(meter, key, |_| ());
        }
    }

    /// Removes the flow's oldest request, if its sequence is at most `max_sequence`.
    pub fn pop_oldest(
        &mut self,
        meter: &UsageMeter,
        key: FlowKey,
        max_sequence: u64,
    ) -> Option<WaitingRequest> {
        self.remove_request(meter, key, |requests| {
            requests.pop_front_if(|(sequence, _)| *sequence <= max_sequence)
        })
    }

    /// Removes the newest request of the last flow in `lane`.
    pub fn pop_last(&mut self, meter: &UsageMeter, lane: Lane) -> Option<WaitingRequest> {
        let (&(_, level, _), &last_key) =
            self.ranking.range((lane, 0, 0)..=(lane, u32::MAX, u64::MAX)).next_back()?;
        // The last flow of a level is the newest, so a maker would otherwise displace every newcomer.
        let is_longer = |key: &FlowKey| {
            self.flows.get(key).is_some_and(|flow| {
                flow.rank.is_some_and(|rank| (rank.0, rank.1) == (lane, level))
                    && flow.work > self.get_flow_work(last_key)
            })
        };
        let key = self.longest_key.filter(is_longer).unwrap_or(last_key);
        self.remove_request(meter, key, VecDeque::pop_back)
    }

    /// Returns the sequence of the last request in its flow that `cancel` must not pass.
    pub fn find_last_predecessor(&self, cancel: &WaitingRequest) -> Option<u64> {
        let (key, request) = (cancel.get_flow_key(), &cancel.signed.request);
        let flow = self.flows.get(&key).filter(|_| !cancel.is_unordered_cancel())?;
        if !cancel.predecessor_ids.is_empty()
            || flow.session_count > 0
            || iter_order_ids(request).count() < cancel.count_actions()
        {
            return flow.requests.back().map(|(sequence, _)| *sequence);
        }
        let find_sequence =
            |id| self.named_orders.range((key, id, 0)..=(key, id, u64::MAX)).next_back();
        iter_order_ids(request).filter_map(find_sequence).map(|(.., sequence)| *sequence).max()
    }

    /// Ranks the flows above the first level again, because deficits drain.
    pub fn refresh_ranks(&mut self, meter: &UsageMeter) {
        let keys: Vec<_> = self.ranking.range(SECOND_LEVEL..).map(|(_, key)| *key).collect();
        keys.into_iter().for_each(|key| self.update_flow(meter, key, |_| ()));
    }

    /// Returns the flows whose oldest request's arrival `is_overdue`, with their lanes.
    pub fn list_overdue_flows(
        &self,
        is_overdue: impl Fn(MonotonicTime) -> bool,
    ) -> Vec<(FlowKey, Lane)> {
        let is_overdue =
            |(_, key): &(&Rank, &FlowKey)| is_overdue(self.flows[key].requests[0].1.received_at);
        (self.ranking.range(..SECOND_LEVEL).take_while(is_overdue))
            .chain(self.ranking.range(SECOND_LEVEL..).filter(is_overdue))
            .map(|(rank, key)| (*key, rank.0))
            .collect()
    }

    pub fn into_requests(mut self) -> impl Iterator<Item = WaitingRequest> {
        let flows = self.ranking.into_values().filter_map(move |key| self.flows.remove(&key));
        flows.flat_map(|flow| flow.requests).map(|(_, waiting)| waiting)
    }
}
