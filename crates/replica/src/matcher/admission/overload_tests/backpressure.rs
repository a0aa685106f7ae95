//! The model with a consumer of the order log that is slower than the load, and every matcher's `Backpressure`.

use super::*;
use crate::matcher::backpressure::{Backpressure, UPDATE_INTERVAL_US};

const LEASE_US: u64 = 10 * SECOND_US;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ConsumerKind {
    Matcher,
    Settlement,
}

/// Each block closes one batch, whose sequence is the block's height.
struct ConsumerModel {
    kind: ConsumerKind,
    /// Actions a second.
    capacity: u64,
    gap_ms: Range<u64>,
    model: Model,
    limiters: Vec<Backpressure>,
    /// Each unprocessed block's height, remaining actions and execution time.
    backlog: VecDeque<(BlockHeight, u64, MonotonicTime)>,
    /// After each step.
    backlog_works: Vec<u64>,
    max_age_us: u64,
}

impl ConsumerModel {
    fn new(kind: ConsumerKind, capacity: u64, scenario: Scenario) -> Self {
        Self {
            kind,
            capacity,
            gap_ms: 0..0,
            limiters: (0..scenario.matcher_count).map(|_| Backpressure::default()).collect(),
            model: Model::new(scenario),
            backlog: VecDeque::new(),
            backlog_works: Vec::new(),
            max_age_us: 0,
        }
    }

    fn process_backlog(&mut self) {
        let now = self.model.now;
        let is_stalled = self.gap_ms.contains(&(now.0 / MILLISECOND_US));
        let mut budget = if is_stalled { 0 } else { self.capacity * STEP_US / SECOND_US };
        while let Some((_, work, executed_at)) = self.backlog.front_mut().filter(|_| budget > 0) {
            self.max_age_us = self.max_age_us.max(now.get_us_since(*executed_at));
            let processed_work = budget.min(*work);
            (budget, *work) = (budget - processed_work, *work - processed_work);
            self.backlog.pop_front_if(|(_, work, _)| *work == 0);
        }
        self.backlog_works.push(self.backlog.iter().map(|(_, work, _)| work).sum());
    }

    fn run_step(&mut self, rate: u64) {
        let count_actions = |(_, block): &(_, Vec<Batch>)| {
            block.iter().map(|(_, requests)| requests.len() as u64).sum()
        };
        let action_counts: Vec<u64> = self.model.blocks.iter().map(count_actions).collect();
        let first_height = self.model.height.next();
        self.model.run_step(rate);
        let (now, end_height) = (self.model.now, self.model.height.next());
        for (height, action_count) in (first_height.0..end_height.0).zip(action_counts) {
            self.backlog.push_back((BlockHeight(height), action_count, now));
            for limiter in &mut self.limiters {
                limiter.record_block(now, BlockHeight(height), action_count);
                limiter.record_batch(height, 0);
            }
        }
        self.process_backlog();
        let next_height = self.backlog.front().map_or(end_height, |(height, ..)| *height);
        let (executed_height, resolved_end) = match self.kind {
            ConsumerKind::Settlement => (self.model.height, next_height.0),
            _ => (BlockHeight(next_height.0 - 1), end_height.0),
        };
        let is_executing = self.model.executions.iter().any(|execution| execution.contains(&now));
        for (limiter, (admission, _)) in self.limiters.iter_mut().zip(&mut self.model.matchers) {
            limiter.record_utilization(now, is_executing);
            if now.0.is_multiple_of(UPDATE_INTERVAL_US) {
                limiter.record_report(now, NodeKey::ZERO, executed_height, true);
                let limit = limiter.update_limit(now, resolved_end, Some(LEASE_US));
                admission.set_rate_limit(now, limit);
            }
            if admission.find_release_time(now).is_some_and(|time| time <= now) {
                admission.release_queued(now);
            }
        }
    }

    fn simulate(&mut self) -> Outcomes {
        for (duration_ms, rate) in self.model.scenario.phases.clone() {
            (0..duration_ms * MILLISECOND_US / STEP_US).for_each(|_| self.run_step(rate));
        }
        while !self.model.clients.iter().all(ClientSession::is_idle) {
            self.run_step(0);
        }
        self.model.take_outcomes()
    }
}

#[test]
fn under_a_lasting_load_a_matcher_with_half_the_speed_can_catch_up_within_three_seconds() {
    let scenario = create_scenario(20_000, &[(45_000, 15_000)]);
    let mut model = ConsumerModel::new(ConsumerKind::Matcher, 10_000, scenario);
    let outcomes = model.simulate();
    let max_work = model.backlog_works[30_000..].iter().max().unwrap();
    assert!(*max_work <= 3 * 10_000, "a backlog of {max_work}");
    let goodput = outcomes.compute_goodput(35..45);
    assert!(goodput >= 9_500, "goodput {goodput}");
    assert_eq!(outcomes.count_outcomes(|it| it.is_cancel && !it.is_acked), 0);
    let cancel_ms = outcomes.compute_p99_ms(|it| it.is_cancel);
    assert!(cancel_ms <= 200, "cancel p99 {cancel_ms} ms");
}

#[test]
fn a_slow_matcher_delays_no_order_of_a_ten_second_burst() {
    let scenario = create_scenario(20_000, &[(2_000, 6_000), (10_000, 15_000), (10_000, 6_000)]);
    let outcomes = ConsumerModel::new(ConsumerKind::Matcher, 10_000, scenario).simulate();
    assert_eq!(outcomes.count_outcomes(|it| !it.is_acked), 0);
    let ack_ms = outcomes.compute_p99_ms(|_| true);
    assert!(ack_ms <= 300, "ack p99 {ack_ms} ms");
}

#[test]
fn a_matcher_that_catches_up_after_a_pause_causes_no_refusal() {
    let scenario = create_scenario(20_000, &[(20_000, 14_000)]);
    let model = ConsumerModel::new(ConsumerKind::Matcher, 20_000, scenario);
    let outcomes = ConsumerModel { gap_ms: 2_000..8_000, ..model }.simulate();
    assert_eq!(outcomes.count_outcomes(|it| !it.is_acked), 0);
    let ack_ms = outcomes.compute_p99_ms(|_| true);
    assert!(ack_ms <= 300, "ack p99 {ack_ms} ms");
}

#[test]
fn a_matcher_of_any_claimed_speed_leaves_over_a_third_of_the_capacity() {
    for (capacity, min_goodput) in [(0, 11_000), (4_000, 11_000), (7_000, 7_000), (8_000, 7_000)] {
        let scenario = create_scenario(20_000, &[(25_000, 12_000)]);
        let outcomes = ConsumerModel::new(ConsumerKind::Matcher, capacity, scenario).simulate();
        for second in 1..25 {
            let goodput = outcomes.compute_goodput(second..second + 1);
            assert!(goodput >= min_goodput, "goodput {goodput} in second {second} at {capacity}/s");
        }
    }
}

#[test]
fn an_ignored_slow_matcher_causes_no_refusal() {
    let scenario = create_scenario(20_000, &[(25_000, 14_000)]);
    let mut model = ConsumerModel::new(ConsumerKind::Matcher, 10_000, scenario);
    model.limiters.fill_with(|| Backpressure::new(1));
    assert_eq!(model.simulate().count_outcomes(|it| !it.is_acked), 0);
    assert!(model.backlog_works.iter().any(|work| *work > 8 * 10_000));
}

#[test]
fn settlement_with_a_part_of_the_needed_capacity_never_loses_the_lease() {
    for capacity in [2_000, 5_000] {
        let scenario = create_scenario(20_000, &[(2_000, 1_000), (30_000, 8_000)]);
        let mut model = ConsumerModel::new(ConsumerKind::Settlement, capacity, scenario);
        let outcomes = model.simulate();
        assert!(model.max_age_us < LEASE_US, "an age of {} us at {capacity}/s", model.max_age_us);
        for second in 2..32 {
            let goodput = outcomes.compute_goodput(second..second + 1);
            assert!(goodput >= capacity / 3, "goodput {goodput} of {capacity} in second {second}");
        }
    }
}

#[test]
fn a_burst_or_a_gap_in_settlement_causes_no_refusal() {
    let crash = [(3_000, 4_000), (10_000, 10_000), (3_000, 4_000)];
    let sweep = [(3_000, 4_000), (1_000, 30_000), (8_000, 4_000)];
    for (phases, gap_ms, max_ack_ms) in [
        (&crash[..], 3_000..4_500, 100),
        (&sweep[..], 0..0, 100),
        (&[(12_000, 4_000)][..], 3_000..8_000, 1_500),
        // A rotation that holds the batches for most of the lease.
        (&[(30_000, 6_500)][..], 3_000..11_000, 300),
    ] {
        let model =
            ConsumerModel::new(ConsumerKind::Settlement, 9_000, create_scenario(80_000, phases));
        let outcomes = ConsumerModel { gap_ms, ..model }.simulate();
        assert_eq!(outcomes.count_outcomes(|it| !it.is_acked), 0, "{phases:?}");
        let ack_ms = outcomes.compute_p99_ms(|_| true);
        assert!(ack_ms <= max_ack_ms, "ack p99 {ack_ms} ms with {phases:?}");
    }
}

#[test]
fn no_throttled_order_enters_the_log_once_settlement_is_backlogged() {
    let scenario = create_scenario(20_000, &[]);
    let mut model = ConsumerModel::new(ConsumerKind::Settlement, 2_000, scenario);
    (0..9 * SECOND_US / STEP_US).for_each(|_| model.run_step(8_000));
    let now = model.model.now;
    for (admission, _) in &mut model.model.matchers {
        assert!(admission.is_throttled(now));
        admission.set_settlement_backlog(true);
        assert!(!admission.has_queue() && !admission.answered.is_empty());
    }
}
