//! The simulator's bandwidth limits and bursts.

use bexley_types::{GovernanceOperation, MAX_ACTIONS_PER_REQUEST, MILLISECOND_US, SECOND_US};

use super::regions::run_regional_script;
use crate::{cluster::Bottleneck, regions::Region, simulation::Simulation};

impl Simulation {
    /// Places the resting orders for `send_fill_burst(fill_count)`. It takes 2 s, and 1 s more for
    /// each 50,000. About 45,000 fills make a full block.
    pub(super) fn prepare_fill_burst(&mut self, fill_count: u64) {
        for operation in [
            GovernanceOperation::SetAllowance { account: None, multiplier: 1_000 },
            GovernanceOperation::SetLimits {
                max_open_orders_per_account: 1_000_000,
                max_unresolved_receipts: self.scenario.parameters.max_unresolved_receipts,
            },
        ] {
            self.set_proposal(operation);
            self.wait_until(Self::submit_proposal);
        }
        self.advance_time(SECOND_US / 2);
        for _ in 0..fill_count.div_ceil(MAX_ACTIONS_PER_REQUEST as u64) {
            self.send_burst_sales();
            self.advance_time(5 * MILLISECOND_US);
        }
        self.advance_time(SECOND_US / 5);
    }
}

#[test]
fn a_burst_queues_at_a_limited_uplink_and_settles() {
    const UPLINK: Bottleneck = Bottleneck::RegionUplink(Region::VIRGINIA);
    const FILL_COUNT: u64 = 20_000;
    run_regional_script(
        |_| {},
        |simulation| {
            simulation.prepare_fill_burst(FILL_COUNT);
            simulation.set_bandwidth(UPLINK, Some(2_000_000));
            simulation.send_fill_burst(FILL_COUNT);
            simulation.wait_until(|it| it.bottlenecks[&UPLINK].queued_bytes > 1_000_000);
            assert!(simulation.count_final_burst_fills() < FILL_COUNT);
            simulation.set_bandwidth(UPLINK, None);
            simulation.wait_until(|it| it.count_final_burst_fills() == FILL_COUNT);
            assert!(simulation.measure_finality_gap_ms(SECOND_US) < 1_000);
        },
    );
}

#[derive(Debug, Default)]
struct BurstOutcome {
    /// The longest time in which none of the burst's fills became final.
    max_gap_ms: u64,
    max_queued_bytes: u64,
    offered_bytes: u64,
}

/// Sends 50,000 fills in `part_count` parts, 25 ms apart, and waits until all are final. One copy for each
/// distant group, with the other traffic meanwhile, takes about 5.5 MB.
fn run_limited_burst(bytes_per_second: u64, is_fifo: bool, part_count: u64) -> BurstOutcome {
    const UPLINK: Bottleneck = Bottleneck::RegionUplink(Region::VIRGINIA);
    const FILL_COUNT: u64 = 50_000;
    const STEP_MS: u64 = 25;
    let mut outcome = BurstOutcome::default();
    let script = |simulation: &mut Simulation| {
        simulation.prepare_fill_burst(FILL_COUNT);
        simulation.set_bandwidth(UPLINK, Some(bytes_per_second));
        simulation.bottlenecks.get_mut(&UPLINK).unwrap().is_fifo = is_fifo;
        let (mut final_count, mut gap_ms) = (0, 0);
        for step_index in 0..10_000 / STEP_MS {
            if step_index < part_count {
                simulation.send_fill_burst(FILL_COUNT / part_count);
            }
            simulation.advance_time(STEP_MS * MILLISECOND_US);
            gap_ms += STEP_MS;
            let queue = &simulation.bottlenecks[&UPLINK];
            outcome = BurstOutcome {
                max_gap_ms: outcome.max_gap_ms.max(gap_ms),
                max_queued_bytes: outcome.max_queued_bytes.max(queue.queued_bytes),
                offered_bytes: queue.offered_bytes,
            };
            if simulation.count_final_burst_fills() > final_count {
                (final_count, gap_ms) = (simulation.count_final_burst_fills(), 0);
            }
            if final_count == FILL_COUNT {
                return;
            }
        }
        panic!("{final_count} fills were final after 10 s: {outcome:?}");
    };
    run_regional_script(|_| {}, script);
    println!("{outcome:?}");
    outcome
}

#[test]
fn a_burst_waits_at_the_matchers_and_not_in_the_queue_that_votes_share() {
    for part_count in [1, 40] {
        let outcome = run_limited_burst(2_000_000, true, part_count);
        assert!(outcome.max_gap_ms <= 700, "{part_count} parts: {outcome:?}");
        assert!(outcome.max_queued_bytes < 1_000_000, "{part_count} parts: {outcome:?}");
    }
}

/// Probes pass such a queue, so the window admits the whole burst, and proposals overtake its batches.
#[test]
fn voters_do_not_multiply_the_batches_that_wait_in_a_fair_queue() {
    let outcome = run_limited_burst(12_000_000, false, 1);
    assert!(outcome.offered_bytes < 15_000_000, "{outcome:?}");
}

/// An expected failure: see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "the gap is too long")]
fn fills_keep_settling_during_a_burst_in_a_fair_queue() {
    let outcome = run_limited_burst(2_000_000, false, 1);
    assert!(outcome.max_gap_ms <= 700, "the gap is too long: {outcome:?}");
}
