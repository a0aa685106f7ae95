//! The schedule under failed requests, forced rotations and other clients. The timeout is 40.

use bexley_types::BookGeneration;

use super::schedule::{Renewal::*, *};
use crate::orders::tests::create_account;

fn create_input(now_us: u64) -> RenewalInput {
    let (deadline_us, book_generation) = (Some(now_us + 40), BookGeneration(0));
    RenewalInput { now_us, timeout_us: 40, deadline_us, book_generation, is_synced: true }
}

fn observe_trigger(schedule: &mut Schedule, time_us: u64, trigger_us: Option<u64>) {
    let mut account = create_account(1, time_us, 0);
    account.cancel_all_time_us = trigger_us.map(bexley_api::Uint64);
    schedule.apply_account(&account);
}

/// The adapter's deadline is 40, and the countdown's 20.
fn create_schedule() -> Schedule {
    let mut schedule = Schedule::default();
    assert_eq!(schedule.plan_renewal(&create_input(0)), Submit { trigger_us: Some(40) });
    assert_eq!(schedule.start_countdown(Some(20), 5).1, Some(20));
    schedule.confirm_countdown();
    assert_eq!(schedule.plan_renewal(&create_input(1)), NotDue);
    schedule
}

#[test]
fn new_generation_gets_the_countdown() {
    let input = RenewalInput { book_generation: BookGeneration(1), ..create_input(1) };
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
    let (previous, _) = schedule.start_countdown(None, 15);
    assert_eq!(schedule.plan_renewal(&create_input(12)), Blocked);
    schedule.revert_countdown(previous);
    assert_eq!(schedule.plan_renewal(&create_input(13)), Submit { trigger_us: Some(20) });
}

#[test]
fn unanswered_countdown_is_resolved_from_the_account_after_a_restart() {
    for held_us in [20, 30] {
        let mut schedule = create_schedule();
        schedule.start_countdown(Some(30), 5);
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
        let index = schedule.start_request(BookGeneration(0), None);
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
        let index = schedule.start_request(generation, Some(trigger_us));
        assert!(schedule.get_acked_trigger_us(generation) <= expected_us);
        schedule.finish_request(index, acked_height);
        assert_eq!(schedule.get_acked_trigger_us(generation), expected_us);
    }
    assert_eq!(schedule.get_acked_trigger_us(BookGeneration(1)), None);
    observe_trigger(&mut schedule, 1, None);
    assert_eq!(schedule.get_acked_trigger_us(generation), None);
}

#[test]
fn ack_proves_no_trigger_after_a_later_removal() {
    let (mut schedule, generation) = (Schedule::default(), BookGeneration(0));
    let indexes = [Some(40), None, Some(41)].map(|it| schedule.start_request(generation, it));
    for (index, expected_us) in indexes.into_iter().zip([None, None, Some(41)]) {
        schedule.finish_request(index, Some(1));
        assert_eq!(schedule.get_acked_trigger_us(generation), expected_us);
    }
}

#[test]
fn elapsed_trigger_is_replaced_before_the_next_renewal() {
    let (mut schedule, generation) = (Schedule::default(), BookGeneration(0));
    schedule.plan_renewal(&create_input(0));
    let index = schedule.start_request(generation, Some(40));
    schedule.finish_request(index, Some(1));
    observe_trigger(&mut schedule, 1, Some(3));
    assert_eq!(schedule.plan_renewal(&create_input(2)), NotDue);
    assert_eq!(schedule.plan_renewal(&create_input(3)), Submit { trigger_us: Some(43) });
}
