//! An exhaustive check of one session's promises on the real engine.
//!
//! It signs every script of requests, and logs every ordered subset of each, followed by a duplicate
//! of each logged request. That covers any origin, leader, gateway and resend policy.

use std::collections::BTreeMap;

use bexley_types::*;

use crate::{harness::*, sessions::create_header};

const MAX_SCRIPT_LENGTH: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Place(u64),
    Amend(u64),
    Cancel(u64),
    CancelAll,
    Fence,
    Schedule,
}

const REQUEST_TYPES: [&[Step]; 9] = [
    &[Step::Place(1)],
    &[Step::Place(2)],
    &[Step::Amend(1)],
    &[Step::Cancel(1)],
    &[Step::Cancel(2)],
    &[Step::CancelAll],
    &[Step::CancelAll, Step::Place(1)],
    &[Step::Fence],
    &[Step::Schedule],
];

/// How the client chooses `floor`; see `docs/protocol.md`.
#[derive(Clone, Copy, Debug, PartialEq)]
enum ClientMode {
    Pipelined,
    Stateless,
}

impl Step {
    fn find_order_id(self) -> Option<u64> {
        match self {
            Self::Place(id) | Self::Amend(id) => Some(id),
            _ => None,
        }
    }

    fn covers_order(self, id: u64) -> bool {
        [Self::Cancel(id), Self::CancelAll, Self::Fence].contains(&self)
    }
}

fn has_order(steps: &[Step]) -> bool {
    steps.iter().any(|step| step.find_order_id().is_some())
}

struct Script {
    mode: ClientMode,
    steps: Vec<&'static [Step]>,
    requests: Vec<Request>,
    /// The `sequence` of request 0. The later ones count up.
    first_sequence: u64,
    /// The `trigger_at` of request 0, likewise.
    first_trigger: Timestamp,
}

impl Script {
    fn new(
        template: &Request,
        now: Timestamp,
        mode: ClientMode,
        steps: Vec<&'static [Step]>,
    ) -> Self {
        let (first_sequence, first_trigger) = (now.0 - SECOND_US, now.add_us(SECOND_US));
        let create_request = |(request_steps, index): (&&[Step], u64)| {
            let trigger_at = Some(first_trigger.add_us(index));
            let create_action = |step: &Step| match *step {
                Step::Place(id) => create_bid(id, 100, 1).to_action(),
                Step::Amend(id) => create_amend(id, 101, 1),
                Step::Cancel(id) => create_cancel(id),
                Step::CancelAll => Action::CancelAll { market: Some(MARKET) },
                Step::Fence => Action::FenceAccount,
                Step::Schedule => Action::ScheduleSessionCancel { trigger_at },
            };
            // No request has an answer while the script is being signed.
            let first_order_index = steps.iter().position(|steps| has_order(steps));
            let floor = match mode {
                ClientMode::Stateless => 0,
                _ if has_order(request_steps) => first_sequence + index,
                _ => first_sequence + first_order_index.map_or(index, |it| index.min(it as u64)),
            };
            let actions = request_steps.iter().map(create_action).collect();
            let mut request = Request { request_id: index, actions, ..template.clone() };
            request
                .set_session(SessionHeader { floor, ..create_header(1, first_sequence + index) });
            request
        };
        let requests = steps.iter().zip(0..).map(create_request).collect();
        Self { mode, steps, requests, first_sequence, first_trigger }
    }

    /// Returns whether an action was superseded. Each prefix of `order` is checked by itself, so the
    /// state needs a check only at the end.
    fn check_delivery(
        &self,
        exchange: &mut Exchange,
        order: &[usize],
    ) -> Result<bool, &'static str> {
        let requests = order.iter().chain(order).map(|index| self.requests[*index].clone());
        let (block, engine) =
            (Block::new(exchange.header.clone(), Vec::new()), &mut exchange.engine);
        let result = engine.speculate_block_requests(&block, &[create_payload(requests.collect())]);
        let (results, view) = (result.results[0].to_vec(), engine.get_sessions(ALICE).unwrap());
        engine.revert_speculation();
        let require = |condition: bool, violation| condition.then_some(()).ok_or(violation);
        require(
            results[..order.len()] == results[order.len()..],
            "a duplicate has another result",
        )?;

        // By order ID, the index of the request that placed it.
        let mut expected_orders = BTreeMap::new();
        let (mut max_order_index, mut has_superseded) = (0, false);
        for (position, (&index, result)) in order.iter().zip(results).enumerate() {
            let later_indexes = || order[..position].iter().filter(|other| **other > index);
            let has_later = |is_match: &dyn Fn(Step) -> bool| {
                later_indexes().flat_map(|other| self.steps[*other]).any(|step| is_match(*step))
            };
            for (&step, result) in self.steps[index].iter().zip(result.unwrap().results) {
                let is_superseded = matches!(result, Err(ActionError::Superseded { .. }));
                has_superseded |= is_superseded;
                if let Some(id) = step.find_order_id() {
                    let is_covered = has_later(&|step| step.covers_order(id));
                    let is_overtaken = self.mode == ClientMode::Pipelined
                        && has_later(&|step| step.find_order_id().is_some());
                    require(!is_covered || is_superseded, "an order follows its cancel")?;
                    require(!is_superseded || is_covered || is_overtaken, "a needless Superseded")?;
                    if result.is_ok() {
                        let is_in_order =
                            self.mode == ClientMode::Stateless || index >= max_order_index;
                        require(is_in_order, "orders execute out of sequence")?;
                        max_order_index = index;
                        let placed_index = *expected_orders.entry(id).or_insert(index);
                        require(placed_index <= index, "an amend changes a newer order")?;
                    }
                } else if step == Step::Schedule {
                    let is_replaced = has_later(&|step| step == Step::Schedule);
                    require(is_superseded == is_replaced, "a schedule has the wrong result")?;
                } else {
                    require(!is_superseded, "a cancel is superseded")?;
                    expected_orders.retain(|id, placed| !step.covers_order(*id) || *placed > index);
                    let has_spared = expected_orders.keys().any(|id| step.covers_order(*id));
                    let is_plain_success = matches!(result, Ok(ActionEffect::Cancelled { .. }));
                    require(!(has_spared && is_plain_success), "a cancel hides a spared order")?;
                }
            }
        }
        let orders = (view.orders.iter()).map(|order| {
            (order.client_order_id.0, (order.session.sequence - self.first_sequence) as usize)
        });
        require(expected_orders == orders.collect(), "a cancel removes the wrong orders")?;
        let newest_schedule =
            order.iter().filter(|index| self.steps[**index] == [Step::Schedule]).max();
        let expected = newest_schedule.map(|index| self.first_trigger.add_us(*index as u64));
        let trigger_at = view.switches.first().map(|switch| switch.trigger_at);
        require(trigger_at == expected, "the newest schedule is not in force")?;
        Ok(has_superseded)
    }

    /// Checks each extension of `order`, and returns the counts of all and of those that supersede.
    fn check_extensions(&self, exchange: &mut Exchange, order: &mut Vec<usize>) -> (u64, u64) {
        let (mut delivery_count, mut superseding_count) = (0, 0);
        for index in 0..self.steps.len() {
            if order.contains(&index) {
                continue;
            }
            order.push(index);
            let has_superseded = self.check_delivery(exchange, order).unwrap_or_else(|violation| {
                panic!("{violation}: {:?} signs {:?}, logged as {order:?}", self.mode, self.steps)
            });
            let counts = self.check_extensions(exchange, order);
            delivery_count += 1 + counts.0;
            superseding_count += u64::from(has_superseded) + counts.1;
            order.pop();
        }
        (delivery_count, superseding_count)
    }
}

/// A shorter script is a prefix of one of these, so the subsets cover it.
fn check_scripts(mode: ClientMode) {
    let mut exchange = Exchange::new();
    exchange.engine.set_event_recording(false);
    let (template, now) = (exchange.create_request(ALICE, Vec::new()), exchange.get_log_time());
    let (type_count, mut totals) = (REQUEST_TYPES.len(), (0, 0));
    for number in 0..type_count.pow(MAX_SCRIPT_LENGTH as u32) {
        let get_type = |index| REQUEST_TYPES[number / type_count.pow(index as u32) % type_count];
        let script =
            Script::new(&template, now, mode, (0..MAX_SCRIPT_LENGTH).map(get_type).collect());
        let counts = script.check_extensions(&mut exchange, &mut Vec::new());
        totals = (totals.0 + counts.0, totals.1 + counts.1);
    }
    println!("{mode:?}: {} deliveries, of which {} supersede an action", totals.0, totals.1);
    assert!((1..totals.0).contains(&totals.1));
}

#[test]
fn every_delivery_keeps_the_promises_of_a_pipelining_client() {
    check_scripts(ClientMode::Pipelined);
}

#[test]
fn every_delivery_keeps_the_promises_of_a_stateless_client() {
    check_scripts(ClientMode::Stateless);
}
