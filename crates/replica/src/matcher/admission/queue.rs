//! The requests that wait for room in the pipeline.
//!
//! A flow is one account's requests on one connection, and keeps their order. Flows are ranked by
//! lane, then by how far they are above their allowance, and then by their oldest request. The first
//! flow is served, and the last is refused. A request that names an account falsely is on another
//! connection, so it cannot lower the rank of the account's own flow.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bexley_types::{ClientOrderId, MonotonicTime, Request};

use super::{FlowKey, Lane, WaitingRequest, meter::UsageMeter};

/// A lane, a level and an arrival sequence.
type Rank = (Lane, u32, u64);

#[derive(Default)]
struct Flow {
    /// With their arrival sequences.
    requests: VecDeque<(u64, WaitingRequest)>,
    work: usize,
}

#[derive(Default)]
pub(super) struct FairQueue {
    /// No flow is empty.
    flows: BTreeMap<FlowKey, (Rank, Flow)>,
    ranking: BTreeMap<Rank, FlowKey>,
    /// The order that each action names, with its request's sequence.
    named_orders: BTreeSet<(FlowKey, ClientOrderId, u64)>,
    next_sequence: u64,
    normal_work: usize,
    excess_work: usize,
}

fn iter_order_ids(request: &Request) -> impl Iterator<Item = ClientOrderId> {
    request.actions.iter().filter_map(|action| action.get_order_key()).map(|(id, _)| id)
}

impl FairQueue {
    pub fn get_lane_work(&self, lane: Lane) -> usize {
        if lane == Lane::Normal { self.normal_work } else { self.excess_work }
    }

    pub fn get_flow_work(&self, key: FlowKey) -> usize {
        self.flows.get(&key).map_or(0, |(_, flow)| flow.work)
    }

    pub fn get_oldest(&self, key: FlowKey) -> Option<&WaitingRequest> {
        self.flows.get(&key)?.1.requests.front().map(|(_, waiting)| waiting)
    }

    /// Applies `update` to a flow, and ranks it again.
    fn update_flow<T>(
        &mut self,
        meter: &UsageMeter,
        key: FlowKey,
        update: impl FnOnce(&mut Flow) -> T,
    ) -> T {
        let mut flow = self.flows.remove(&key).map_or_else(Flow::default, |(rank, flow)| {
            self.ranking.remove(&rank);
            *self.get_lane_work_mut(rank.0) -= flow.work;
            flow
        });
        let output = update(&mut flow);
        if let Some(&(sequence, _)) = flow.requests.front() {
            let standing = meter.get_standing(key.account);
            let rank =
                (standing.select_lane(flow.work), standing.compute_level(flow.work), sequence);
            *self.get_lane_work_mut(rank.0) += flow.work;
            self.ranking.insert(rank, key);
            self.flows.insert(key, (rank, flow));
        }
        output
    }

    fn get_lane_work_mut(&mut self, lane: Lane) -> &mut usize {
        if lane == Lane::Normal { &mut self.normal_work } else { &mut self.excess_work }
    }

    pub fn push_request(&mut self, meter: &UsageMeter, waiting: WaitingRequest) {
        let (key, sequence) = (waiting.get_flow_key(), self.next_sequence);
        self.next_sequence += 1;
        self.named_orders
            .extend(iter_order_ids(&waiting.signed.request).map(|id| (key, id, sequence)));
        self.update_flow(meter, key, |flow| {
            flow.work += waiting.estimate_work();
            flow.requests.push_back((sequence, waiting));
        });
    }

    fn remove_request(
        &mut self,
        meter: &UsageMeter,
        key: FlowKey,
        pop: impl FnOnce(&mut VecDeque<(u64, WaitingRequest)>) -> Option<(u64, WaitingRequest)>,
    ) -> Option<WaitingRequest> {
        let (sequence, waiting) = self.update_flow(meter, key, |flow| {
            pop(&mut flow.requests).inspect(|(_, waiting)| flow.work -= waiting.estimate_work())
        })?;
        for id in iter_order_ids(&waiting.signed.request) {
            self.named_orders.remove(&(key, id, sequence));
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
        let (_, &key) =
            self.ranking.range((lane, 0, 0)..=(lane, u32::MAX, u64::MAX)).next_back()?;
        self.remove_request(meter, key, VecDeque::pop_back)
    }

    /// Returns the sequence of the last request in its flow that `cancel` must not pass.
    pub fn find_last_predecessor(&self, cancel: &WaitingRequest) -> Option<u64> {
        let (key, request) = (cancel.get_flow_key(), &cancel.signed.request);
        let (_, flow) = self.flows.get(&key).filter(|_| !cancel.is_unordered_cancel())?;
        if !cancel.predecessor_ids.is_empty()
            || iter_order_ids(request).count() < cancel.count_actions()
        {
            return flow.requests.back().map(|(sequence, _)| *sequence);
        }
        let find_sequence =
            |id| self.named_orders.range((key, id, 0)..=(key, id, u64::MAX)).next_back();
        iter_order_ids(request).filter_map(find_sequence).map(|(.., sequence)| *sequence).max()
    }

    /// Ranks every flow again, because deficits drain. Returns each with its lane and oldest arrival.
    pub fn refresh_flows(&mut self, meter: &UsageMeter) -> Vec<(FlowKey, Lane, MonotonicTime)> {
        let has_stale_rank = |(key, ((lane, level, _), flow)): &(&FlowKey, &(Rank, Flow))| {
            let standing = meter.get_standing(key.account);
            (standing.select_lane(flow.work), standing.compute_level(flow.work)) != (*lane, *level)
        };
        let stale_keys: Vec<_> =
            self.flows.iter().filter(has_stale_rank).map(|(key, _)| *key).collect();
        stale_keys.into_iter().for_each(|key| self.update_flow(meter, key, |_| ()));
        (self.flows.iter())
            .map(|(key, (rank, flow))| (*key, rank.0, flow.requests[0].1.received_at))
            .collect()
    }

    pub fn into_requests(self) -> impl Iterator<Item = WaitingRequest> {
        self.flows.into_values().flat_map(|(_, flow)| flow.requests).map(|(_, waiting)| waiting)
    }
}
