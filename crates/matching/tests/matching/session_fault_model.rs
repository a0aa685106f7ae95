//! An exhaustive check of the session promises under a hostile key, clock steps and restarts.
//!
//! The owner's requests get their headers from the clients' `Session`, and go to the real engine.
//! Each is acked before the next call, except that one order may be delayed past all the others.

use std::collections::BTreeSet;

use bexley_session::{Delivery, Session};
use bexley_types::*;

use crate::{harness::*, session_keys::add_trading_key, sessions::create_header};

const SCRIPT_LENGTH: u32 = 5;
const SESSION_ID: SessionId = SessionId(1);
/// A clock is this far ahead of the log, this far behind it, or right.
const CLOCK_ERROR_US: i64 = 20 * SECOND_US as i64;
const OWNER_ORDER_ID: u64 = 1;
const HOSTILE_ORDER_ID: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Place,
    Cancel(u64),
    CancelAll,
    Fence,
    Schedule,
    StepClock(i64),
    Restart,
    /// These have the owner's `session_id`, and a sequence and a floor above all of the owner's.
    HostilePlace,
    HostileDisarm,
}

const EVENTS: [Event; 11] = [
    Event::Place,
    Event::Cancel(OWNER_ORDER_ID),
    Event::Cancel(HOSTILE_ORDER_ID),
    Event::CancelAll,
    Event::Fence,
    Event::Schedule,
    Event::StepClock(CLOCK_ERROR_US),
    Event::StepClock(-CLOCK_ERROR_US),
    Event::Restart,
    Event::HostilePlace,
    Event::HostileDisarm,
];

impl Event {
    fn is_hostile(self) -> bool {
        matches!(self, Self::HostilePlace | Self::HostileDisarm)
    }

    fn covers_order(self, id: u64) -> bool {
        [Self::Cancel(id), Self::CancelAll, Self::Fence].contains(&self)
    }
}

#[derive(Clone)]
struct Call {
    event: Event,
    process_index: usize,
    request: Request,
}

/// What the owner observes of its session, which no other key may affect.
#[derive(PartialEq)]
struct OwnerView {
    superseded_flags: Vec<bool>,
    triggers: Vec<Timestamp>,
}

struct Model {
    exchange: Exchange,
    template: Request,
    hostile_key: Ed25519PublicKey,
}

impl Model {
    fn new(rules_version: RulesVersion) -> Self {
        let mut exchange = Exchange::with_config(|config| config.rules_version = rules_version);
        let hostile_key = add_trading_key(&mut exchange, 99);
        exchange.engine.set_event_recording(false);
        Self { template: exchange.create_request(ALICE, Vec::new()), exchange, hostile_key }
    }

    fn sign_calls(&self, events: &[Event]) -> Vec<Call> {
        let log_time = self.exchange.get_log_time();
        let mut session = Session::resume(SESSION_ID, Delivery::Ordered);
        let (mut calls, mut clock_error_us, mut process_index) = (Vec::new(), 0, 0);
        for (&event, index) in events.iter().zip(0..) {
            let action = match event {
                Event::Place => create_bid(OWNER_ORDER_ID, 100, 1).to_action(),
                Event::HostilePlace => create_bid(HOSTILE_ORDER_ID, 100, 1).to_action(),
                Event::Cancel(id) => create_cancel(id),
                Event::CancelAll => Action::CancelAll { market: Some(MARKET) },
                Event::Fence => Action::FenceAccount,
                Event::Schedule => Action::ScheduleSessionCancel {
                    trigger_at: Some(log_time.add_us(SECOND_US + index)),
                },
                Event::HostileDisarm => Action::ScheduleSessionCancel { trigger_at: None },
                Event::StepClock(step_us) => {
                    clock_error_us =
                        (clock_error_us + step_us).clamp(-CLOCK_ERROR_US, CLOCK_ERROR_US);
                    continue;
                }
                Event::Restart => {
                    session = Session::resume(SESSION_ID, Delivery::Ordered);
                    process_index += 1;
                    continue;
                }
            };
            let mut request =
                Request { request_id: index, actions: vec![action], ..self.template.clone() };
            if event.is_hostile() {
                let sequence = log_time.0 + 55 * SECOND_US + index;
                (request.public_key, request.expires_at) = (self.hostile_key, Timestamp(sequence));
                request.set_session(SessionHeader {
                    floor: sequence,
                    ..create_header(SESSION_ID.0, sequence)
                });
            } else {
                let now = Timestamp((log_time.0 + index).saturating_add_signed(clock_error_us));
                request.expires_at = now.add_us(30 * SECOND_US);
                let header = session.add_header(&mut request, false, now);
                session.finish_request(ALICE, header.sequence);
            }
            calls.push(Call { event, process_index, request });
        }
        calls
    }

    /// Returns each call's result, the IDs of the resting orders, and the owner's view.
    fn execute_calls(&mut self, calls: &[Call]) -> (Vec<ActionResult>, BTreeSet<u64>, OwnerView) {
        let payload = create_payload(calls.iter().map(|call| call.request.clone()).collect());
        let (block, engine) =
            (Block::new(self.exchange.header.clone(), Vec::new()), &mut self.exchange.engine);
        let acks = engine.speculate_block_requests(&block, &[payload]).results[0].to_vec();
        let view = engine.get_sessions(ALICE).unwrap();
        engine.revert_speculation();
        let results = Vec::from_iter(acks.into_iter().map(|ack| ack.unwrap().results[0]));
        let superseded_flags = (calls.iter().zip(&results))
            .filter(|(call, _)| !call.event.is_hostile())
            .map(|(_, result)| matches!(result, Err(ActionError::Superseded { .. })))
            .collect();
        let triggers = view.switches.iter().map(|switch| switch.trigger_at).collect();
        let resting_ids = view.orders.iter().map(|order| order.client_order_id.0).collect();
        (results, resting_ids, OwnerView { superseded_flags, triggers })
    }

    fn check_script(&mut self, events: &[Event]) -> Result<(), &'static str> {
        let require = |condition: bool, violation| condition.then_some(()).ok_or(violation);
        let calls = self.sign_calls(events);
        let (results, resting_ids, owner_view) = self.execute_calls(&calls);
        let mut expected_ids = BTreeSet::new();
        for (Call { event, request, .. }, result) in calls.iter().zip(results) {
            expected_ids.retain(|id| !event.covers_order(*id));
            let order = request.actions[0].get_new_order().filter(|_| result.is_ok());
            expected_ids.extend(order.map(|order| order.client_order_id.0));
        }
        require(resting_ids == expected_ids, "an acked order survives a later cancel")?;

        if calls.iter().any(|call| call.event.is_hostile()) {
            let own_calls =
                Vec::from_iter(calls.iter().filter(|it| !it.event.is_hostile()).cloned());
            let is_unaffected = owner_view == self.execute_calls(&own_calls).2;
            require(is_unaffected, "another key changes the owner's session")?;
        }

        // Between processes only the sequences order the calls, so clients take them from the log.
        let is_clock_monotonic = !events.contains(&Event::StepClock(-CLOCK_ERROR_US));
        for (index, order) in calls.iter().enumerate().filter(|(_, it)| it.event == Event::Place) {
            let is_covering = |call: &Call| {
                call.event.covers_order(OWNER_ORDER_ID)
                    && (is_clock_monotonic || call.process_index == order.process_index)
            };
            if calls[index + 1..].iter().any(is_covering) {
                let mut delayed_calls = calls.clone();
                delayed_calls[index..].rotate_left(1);
                let result = self.execute_calls(&delayed_calls).0.pop();
                let is_superseded = matches!(result, Some(Err(ActionError::Superseded { .. })));
                require(is_superseded, "an order executes after a later cancel")?;
            }
        }
        Ok(())
    }
}

/// Returns the first script of `events` that breaks a promise. A shorter one is padded with restarts.
fn find_violation(
    rules_version: RulesVersion,
    events: &[Event],
) -> Option<(&'static str, Vec<Event>)> {
    let mut model = Model::new(rules_version);
    (0..events.len().pow(SCRIPT_LENGTH)).find_map(|number| {
        let get_event = |index| events[number / events.len().pow(index) % events.len()];
        let script = Vec::from_iter((0..SCRIPT_LENGTH).map(get_event));
        model.check_script(&script).err().map(|violation| (violation, script))
    })
}

#[test]
fn no_key_clock_step_or_restart_breaks_a_promise() {
    assert_eq!(find_violation(RulesVersion::NEWEST, &EVENTS), None);
}

#[test]
fn the_model_finds_each_defect_of_rules_version_4() {
    use Event::*;
    for (events, expected) in [
        (&[HostilePlace, Fence][..], "an acked order survives a later cancel"),
        (&[Schedule, HostileDisarm], "another key changes the owner's session"),
        (
            &[Place, StepClock(-CLOCK_ERROR_US), Restart, CancelAll],
            "an acked order survives a later cancel",
        ),
    ] {
        let violation = find_violation(RulesVersion::V4, events).map(|(violation, _)| violation);
        assert_eq!(violation, Some(expected), "{events:?}");
    }
}
