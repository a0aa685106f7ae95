//! The schedule under failed requests, forced rotations and other clients. The timeout is 40.

use bexley_types::{Action, BookGeneration, Timestamp};

use super::schedule::{Renewal::*, *};

const ACCOUNT: Target =
    Target { book_generation: BookGeneration(0), has_session: false, has_account: true };
const BOTH: Target = Target { has_session: true, ..ACCOUNT };
const SESSION: Target = Target { has_account: false, ..BOTH };

fn create_input(now_us: u64) -> RenewalInput {
    let deadline_us = Some(now_us + 40);
    RenewalInput { now_us, timeout_us: 40, deadline_us, target: ACCOUNT, is_synced: true }
}

fn observe_trigger(schedule: &mut Schedule, time_us: u64, trigger_us: Option<u64>) {
    schedule.apply_observation(&Observation { log_height: 1, time_us, held_us: Some(trigger_us) });
}

/// The adapter's deadline is 40, and the countdown's 20.
fn create_schedule() -> Schedule {
    let mut schedule = Schedule::default();
    assert_eq!(schedule.plan_renewal(&create_input(0)), Submit { trigger_us: Some(40) });
    assert_eq!(schedule.start_countdown(String::new(), Some(20), 5).1, Some(20));
    schedule.confirm_countdown();
    assert_eq!(schedule.plan_renewal(&create_input(1)), NotDue);
    schedule
}

#[test]
fn new_generation_gets_the_countdown() {
    let input = RenewalInput {
        target: Target { book_generation: BookGeneration(1), ..ACCOUNT },
        ..create_input(1)
    };
    assert_eq!(create_schedule().plan_renewal(&input), Submit { trigger_us: Some(20) });
}

#[test]
fn order_waits_until_the_log_has_passed_the_countdown() {
    let mut schedule = create_schedule();
    observe_trigger(&mut schedule, 20, Some(20));
    assert_eq!(schedule.plan_renewal(&create_input(21)), Blocked);
    observe_trigger(&mut schedule, 21, None);
    assert_eq!(schedule.plan_renewal(&create_input(21)), Submit { trigger_us: Some(61) });
}

#[test]
fn refused_countdown_is_never_sent_again() {
    let mut schedule = create_schedule();
    let (previous, _) = schedule.start_countdown(String::new(), None, 15);
    assert_eq!(schedule.plan_renewal(&create_input(12)), Blocked);
    schedule.revert_countdown(previous);
    assert_eq!(schedule.plan_renewal(&create_input(13)), Submit { trigger_us: Some(20) });
}

#[test]
fn unanswered_countdown_is_resolved_from_the_account_after_a_restart() {
    for held_us in [20, 30] {
        let mut schedule = create_schedule();
        schedule.start_countdown(String::new(), Some(30), 5);
        let mut schedule: Schedule = serde_json::from_value(serde_json::json!(schedule)).unwrap();
        observe_trigger(&mut schedule, 5, Some(20));
        assert_eq!(schedule.plan_renewal(&create_input(6)), Blocked);
        observe_trigger(&mut schedule, 6, Some(held_us));
        assert_eq!(schedule.plan_renewal(&create_input(7)), Submit { trigger_us: Some(held_us) });
    }
}

#[test]
fn schedule_that_another_client_removed_or_postponed_is_restored() {
    let restored = Submit { trigger_us: Some(20) };
    for (held_us, expected) in [(None, restored), (Some(25), restored), (Some(15), NotDue)] {
        let mut schedule = create_schedule();
        observe_trigger(&mut schedule, 1, held_us);
        assert_eq!(schedule.plan_renewal(&create_input(2)), expected);
    }
}

#[test]
fn failed_removal_is_repeated() {
    let (mut schedule, input) = (Schedule::default(), create_input(0));
    schedule.plan_renewal(&input);
    for acked_height in [None, Some(1)] {
        let renewal = schedule.plan_renewal(&RenewalInput { deadline_us: None, ..input });
        assert_eq!(renewal, Submit { trigger_us: None });
        let index = schedule.start_request(ACCOUNT, None).0;
        schedule.finish_request(index, acked_height);
    }
    assert_eq!(schedule.plan_renewal(&RenewalInput { deadline_us: None, ..input }), NotDue);
}

#[test]
fn only_an_ack_of_the_generation_proves_a_trigger() {
    let (mut schedule, generation) = (Schedule::default(), BookGeneration(0));
    for (trigger_us, acked_height, expected_us) in
        [(40, None, None), (41, Some(1), Some(41)), (51, None, Some(41)), (30, None, Some(30))]
    {
        let index = schedule.start_request(ACCOUNT, Some(trigger_us)).0;
        assert!(schedule.get_acked_trigger_us(generation, false) <= expected_us);
        schedule.finish_request(index, acked_height);
        assert_eq!(schedule.get_acked_trigger_us(generation, false), expected_us);
    }
    assert_eq!(schedule.get_acked_trigger_us(BookGeneration(1), false), None);
    observe_trigger(&mut schedule, 1, None);
    assert_eq!(schedule.get_acked_trigger_us(generation, false), None);
}

#[test]
fn ack_proves_no_trigger_after_a_later_removal() {
    let (mut schedule, generation) = (Schedule::default(), BookGeneration(0));
    let indexes = [Some(40), None, Some(41)].map(|it| schedule.start_request(ACCOUNT, it).0);
    for (index, expected_us) in indexes.into_iter().zip([None, None, Some(41)]) {
        schedule.finish_request(index, Some(1));
        assert_eq!(schedule.get_acked_trigger_us(generation, false), expected_us);
    }
}

#[test]
fn elapsed_trigger_is_replaced_before_the_next_renewal() {
    let mut schedule = Schedule::default();
    schedule.plan_renewal(&create_input(0));
    let index = schedule.start_request(ACCOUNT, Some(40)).0;
    schedule.finish_request(index, Some(1));
    observe_trigger(&mut schedule, 1, Some(3));
    assert_eq!(schedule.plan_renewal(&create_input(2)), NotDue);
    assert_eq!(schedule.plan_renewal(&create_input(3)), Submit { trigger_us: Some(43) });
}

#[test]
fn account_keeps_the_trigger_until_its_orders_are_gone_and_is_then_left_alone() {
    let mut schedule = Schedule::restore(None);
    let trigger_at = Some(Timestamp(40));
    let session = Action::ScheduleSessionCancel { trigger_at };
    let [account, removal] =
        [trigger_at, None].map(|it| Action::ScheduleCancelAll { trigger_at: it });
    for (target, acked_height, expected_actions, expected_coverage) in [
        (ACCOUNT, Some(1), vec![account], [true, false]),
        (BOTH, Some(2), vec![session, account], [true, true]),
        (SESSION, None, vec![session, removal], [false, true]),
        (SESSION, Some(3), vec![session, removal], [false, true]),
    ] {
        let renewal = schedule.plan_renewal(&RenewalInput { target, ..create_input(0) });
        assert_eq!(renewal, Submit { trigger_us: Some(40) });
        let (index, actions) = schedule.start_request(target, Some(40));
        schedule.finish_request(index, acked_height);
        let coverage = [false, true].map(|has_session| {
            schedule.get_acked_trigger_us(BookGeneration(0), has_session).is_some()
        });
        assert_eq!((actions, coverage), (expected_actions, expected_coverage));
    }
    let mut schedule =
        Schedule::restore(serde_json::from_value(serde_json::json!(schedule)).unwrap());
    assert_eq!(schedule.start_request(SESSION, Some(40)).1, [session]);
}

#[test]
fn only_an_armed_schedule_of_an_earlier_release_is_removed_from_the_account() {
    for (deadline_us, expected_count) in [(Some(40), 2), (None, 1)] {
        let stored =
            serde_json::json!({ "adapter_deadline_us": deadline_us, "client_deadline_us": null });
        let mut schedule = Schedule::restore(serde_json::from_value(stored).unwrap());
        assert_eq!(schedule.start_request(SESSION, Some(50)).1.len(), expected_count);
    }
}

#[test]
fn each_named_countdown_ends_by_itself() {
    let mut schedule = create_schedule();
    for (name, end_us, expected_us) in [("a", Some(10), 10), ("b", Some(30), 10), ("a", None, 20)] {
        assert_eq!(schedule.start_countdown(name.into(), end_us, 5).1, Some(expected_us));
        schedule.confirm_countdown();
    }
    schedule.apply_observation(&Observation { log_height: 1, time_us: 21, held_us: None });
    assert_eq!(schedule.plan_renewal(&create_input(21)), Submit { trigger_us: Some(30) });
}
