//! Validators in five regions, with the default settings and a fill every 10 ms.

use std::ops::Range;

use bexley_consensus::Topology;
use bexley_replica::{PeerMessage, Role};
use bexley_types::{
    Epoch, GovernanceOperation, MILLISECOND_US, MemberIndex, RulesVersion, SECOND_US, Tier,
    ValidatorChange,
};

use super::STEP_US;
use crate::{
    Options,
    cluster::NodeId,
    faults::Condition,
    latency::Stage,
    regions::{Region, assign_regions},
    scenario::Scenario,
    simulation::{Event, Simulation},
};

/// Virginia and Frankfurt have two rows each.
pub(super) const VALIDATOR_COUNT: usize = 36;
const MATCHERS: Range<NodeId> = VALIDATOR_COUNT..VALIDATOR_COUNT + 4;
/// Without a fault, the median is about 197 ms.
const MAX_CALM_MEDIAN_MS: u64 = 210;

pub(super) fn run_regional_script(
    configure: impl FnOnce(&mut Scenario),
    script: impl FnOnce(&mut Simulation),
) {
    run_measured_script(true, configure, script);
}

fn run_measured_script(
    five_regions: bool,
    configure: impl FnOnce(&mut Scenario),
    script: impl FnOnce(&mut Simulation),
) {
    let options = Options {
        seed: super::read_variable("BEXLEY_SCRIPT_SEED").unwrap_or(0),
        validators: Some(VALIDATOR_COUNT as u64),
        matchers: Some(MATCHERS.len() as u64),
        five_regions,
        no_faults: true,
        verbose: super::read_variable("BEXLEY_SCRIPT_VERBOSITY").unwrap_or(0),
        measure_latency: Some(3_600),
        ..Options::default()
    };
    let mut simulation = Simulation::with_scenario(&options, configure);
    tracing::subscriber::with_default(simulation.logs.clone(), || {
        simulation.start_cluster();
        simulation.advance_time(3 * SECOND_US);
        script(&mut simulation);
        simulation.scenario.healing_at_us = simulation.get_now_us();
        simulation.run_until_converged().unwrap();
    });
}

impl Simulation {
    /// Returns the median and the longest time from order to final, for the orders during `script`.
    pub(super) fn measure_script_latency_ms(&mut self, script: impl FnOnce(&mut Self)) -> [u64; 2] {
        let (start_us, observer) = (self.get_now_us(), self.list_active_members()[0]);
        self.latency.as_mut().unwrap().restart_measurement(start_us..u64::MAX, observer);
        script(self);
        // One order in two fills, and a fill that is never final must not go unnoticed.
        let fill_count = ((self.get_now_us() - start_us) / (10 * MILLISECOND_US)) as usize;
        let list_samples_us = |it: &Self| {
            let report = &it.latency.as_ref().unwrap().report;
            report.samples_us.get(&Stage::FillSentToDelivered).cloned().unwrap_or_default()
        };
        self.wait_until(|it| list_samples_us(it).len() >= fill_count);
        let mut samples_us = list_samples_us(self);
        samples_us.sort_unstable();
        let latency_ms = [samples_us.len() / 2, samples_us.len() - 1]
            .map(|index| samples_us[index] / MILLISECOND_US);
        println!("from {start_us} us: median and longest latency {latency_ms:?} ms");
        latency_ms
    }

    pub(super) fn measure_latency_ms(&mut self, duration_us: u64) -> [u64; 2] {
        self.measure_script_latency_ms(|it| it.advance_time(duration_us))
    }

    pub(super) fn list_region(&self, region: Region) -> Vec<NodeId> {
        self.list_nodes(|node| node.region == region)
    }

    pub(super) fn cut_off_nodes(&mut self, nodes: &[NodeId], duration_us: u64) {
        nodes.iter().for_each(|node| self.nodes[*node].partition_side = 1);
        self.conditions.partition_until_us = self.get_now_us() + duration_us;
        for delay_us in [duration_us / 2, duration_us] {
            self.events.schedule_after(delay_us, Event::RefreshLinks(None));
        }
    }

    /// Restarts, pauses and cuts off up to a quarter of the validators each. Returns when the faults end.
    fn inject_overlapping_faults(&mut self) -> u64 {
        let now_us = self.get_now_us();
        let until_us = now_us + self.random.draw_integer(0..2 * SECOND_US);
        let [restarted, paused, isolated] = [(); 3].map(|()| {
            let count = self.random.draw_index(VALIDATOR_COUNT / 4 + 1);
            Vec::from_iter((0..count).map(|_| self.random.draw_index(VALIDATOR_COUNT)))
        });
        for (index, node) in self.nodes.iter_mut().enumerate() {
            node.partition_side = isolated.contains(&index).into();
        }
        self.conditions.partition_until_us = until_us;
        self.pause_nodes(&paused, until_us);
        restarted.iter().for_each(|node| self.crash_node(*node, false, now_us));
        self.events.schedule_at(until_us, Event::RefreshLinks(None));
        until_us
    }

    fn count_available_voters(&self) -> usize {
        let now_us = self.get_now_us();
        let available = self.nodes[..VALIDATOR_COUNT].iter().filter(|node| {
            (node.partition_side == 0 || now_us >= self.conditions.partition_until_us)
                && now_us >= node.paused_until_us
        });
        let processes = available.filter_map(|node| node.process.as_ref());
        processes.filter(|it| it.replica.get_status().settlement.is_voting).count()
    }

    /// The validators keep their keys.
    fn declare_true_regions(&mut self) {
        let validators = self.list_active_validators();
        let epoch = self.checkers.get_validators().get_epoch().next();
        let regions =
            self.list_declared_regions(&[validators.clone(), self.list_active_members()].concat());
        self.operator.validator_sets.push((epoch, validators));
        let change = ValidatorChange { epoch, removed: Vec::new(), added: Vec::new() };
        self.set_proposal(GovernanceOperation::for_validator_change(change, regions));
        self.wait_until(Self::submit_proposal);
        self.wait_until(|it| it.checkers.get_validators().get_epoch() == epoch);
        self.advance_time(SECOND_US);
    }

    fn add_matchers_in(&mut self, region: Region) -> Vec<NodeId> {
        let matchers = self.add_matchers();
        matchers.iter().for_each(|node| self.nodes[*node].region = region);
        matchers
    }
}

/// A lost packet stalls a link for a round trip or two.
#[test]
fn a_row_pulls_a_delayed_batch_from_its_own_region() {
    run_regional_script(
        |_| {},
        |simulation| {
            // The pacer can still be slow from the large first block.
            simulation.wait_until(|it| it.measure_latency_ms(SECOND_US)[0] < MAX_CALM_MEDIAN_MS);
            let head = simulation.checkers.ledger.create_head();
            let regions = head.get_epoch_regions(Epoch(0)).unwrap();
            let topology = Topology::with_regions(simulation.checkers.get_validators(), regions);
            let member = MemberIndex(simulation.list_region(Region::FRANKFURT)[0] as u16);
            let (row, until_us) =
                (topology.grid.get_row(member), simulation.get_now_us() + 2 * SECOND_US);
            for (relay, matcher) in row.iter().flat_map(|relay| MATCHERS.map(|it| (relay.0, it))) {
                simulation.get_link_queue(relay.into(), matcher).temporary_limit =
                    Condition { severity: 1, until_us };
            }
            let initial_count = simulation.coverage.get_count("payload_pulls_total");
            assert!(simulation.measure_latency_ms(SECOND_US)[0] < MAX_CALM_MEDIAN_MS);
            assert!(simulation.coverage.get_count("payload_pulls_total") > initial_count + 100);
        },
    );
}

/// The leader proposes the second matcher's copy, and a pull from the leader's row crosses an ocean twice.
#[test]
fn a_paused_matcher_delays_no_block_and_only_its_batches_are_hedged() {
    run_regional_script(
        |_| {},
        |simulation| {
            let count_hedges = |it: &Simulation| it.coverage.get_count("batch_hedges_total");
            let initial_count = count_hedges(simulation);
            simulation.advance_time(SECOND_US);
            assert_eq!(count_hedges(simulation), initial_count);
            simulation.measure_script_latency_ms(|it| {
                for _ in 0..10 {
                    let leaders = it.list_leaders();
                    let matcher = MATCHERS.clone().find(|it| !leaders.contains(it)).unwrap();
                    it.pause_nodes(&[matcher], it.get_now_us() + 100 * MILLISECOND_US);
                    it.advance_time(205 * MILLISECOND_US);
                }
            });
            let samples_us = &simulation.latency.as_ref().unwrap().report.samples_us;
            let max_us = samples_us[&Stage::FillProposedToFinal].iter().max().unwrap();
            assert!(*max_us < 180 * MILLISECOND_US, "max_us is {max_us}");
            assert!(count_hedges(simulation) > initial_count);
        },
    );
}

#[test]
fn a_batch_that_a_matcher_withholds_from_the_rows_is_relayed_ahead_of_its_block() {
    for five_regions in [false, true] {
        run_measured_script(
            five_regions,
            |_| {},
            |simulation| {
                let count_requests =
                    |it: &Simulation| it.coverage.get_count("batch_relay_requests_total");
                let initial_count = count_requests(simulation);
                let [calm_median_ms, calm_max_ms] = simulation.measure_latency_ms(3 * SECOND_US);
                // Of about 280 batches.
                assert!(count_requests(simulation) - initial_count <= 5);
                simulation.conditions.withholding_matcher = Some(MATCHERS.start);
                let [median_ms, max_ms] = simulation.measure_latency_ms(3 * SECOND_US);
                assert!(max_ms <= calm_max_ms + 60, "{max_ms} against {calm_max_ms} ms");
                assert!(
                    median_ms <= calm_median_ms + 10,
                    "{median_ms} against {calm_median_ms} ms"
                );
                simulation.conditions.withholding_matcher = None;
            },
        );
    }
}

/// A matcher sends no batch on a link that is down, so only its redial restores the link.
#[test]
fn a_region_that_returns_receives_batches_again() {
    const PARTITION_US: u64 = 6 * SECOND_US;
    /// The median is back to normal 4 to 5 s after the partition.
    const MAX_RECOVERY_US: u64 = 7 * SECOND_US;
    run_regional_script(
        |_| {},
        |simulation| {
            simulation.cut_off_nodes(&simulation.list_region(Region::FRANKFURT), PARTITION_US);
            let deadline_us = simulation.get_now_us() + PARTITION_US + MAX_RECOVERY_US;
            assert!(simulation.measure_latency_ms(PARTITION_US + SECOND_US)[1] < 900);
            simulation.advance_time(deadline_us - simulation.get_now_us());
            let pull_count = simulation.coverage.get_count("payload_pulls_total");
            for _ in 0..3 {
                assert!(simulation.measure_latency_ms(SECOND_US)[0] < MAX_CALM_MEDIAN_MS);
                assert_eq!(simulation.coverage.get_count("payload_pulls_total"), pull_count);
            }
        },
    );
}

#[test]
fn an_upgraded_network_declares_regions_without_new_keys() {
    run_regional_script(
        |it| it.first_rules_version = RulesVersion::V3,
        |simulation| {
            assert!(simulation.measure_latency_ms(SECOND_US)[0] > 2 * MAX_CALM_MEDIAN_MS);
            simulation.activate_newest_rules();
            simulation.declare_true_regions();
            assert!(simulation.measure_latency_ms(SECOND_US)[0] < MAX_CALM_MEDIAN_MS);
        },
    );
}

#[test]
fn false_regions_are_reported_and_cost_only_time() {
    let configure = |it: &mut Scenario| it.declared_regions = assign_regions(VALIDATOR_COUNT, 1);
    run_regional_script(configure, |simulation| {
        assert!(simulation.measure_latency_ms(2 * SECOND_US)[1] < 1_400);
        simulation.wait_until(|it| it.coverage.get_count("region_contradictions_total") > 0);
        simulation.declare_true_regions();
        assert!(simulation.measure_latency_ms(SECOND_US)[0] < MAX_CALM_MEDIAN_MS);
    });
}

#[test]
fn a_matcher_rotation_and_a_validator_change_keep_the_latency() {
    run_regional_script(
        |_| {},
        |simulation| {
            let matchers = simulation.add_matchers_in(Region::default());
            simulation.activate_members(&matchers);
            simulation.advance_time(SECOND_US);
            let [median_ms, longest_ms] = simulation
                .measure_script_latency_ms(|it| it.replace_members(&Vec::from_iter(10..20)));
            assert!(median_ms < MAX_CALM_MEDIAN_MS && longest_ms < 900);
        },
    );
}

/// The order log's archive survives.
#[test]
fn standby_matchers_in_frankfurt_take_over_after_virginia_is_lost() {
    run_regional_script(
        |_| {},
        |simulation| {
            let lost = simulation.list_nodes(|node| {
                node.region == Region::default() && node.role == Role::Validator
            });
            lost.iter().for_each(|node| simulation.retire_node(*node));
            simulation.destroy_nodes(&Vec::from_iter(MATCHERS));
            simulation.close_active_epoch();
            let matchers = simulation.add_matchers_in(Region::FRANKFURT);
            simulation.activate_members(&matchers);
            simulation.advance_time(3 * SECOND_US);
            assert!(simulation.measure_latency_ms(SECOND_US)[0] < 400);
            let proposer = simulation.checkers.chains.get_tip(Tier::Settlement).proposer;
            assert_eq!(simulation.nodes[usize::from(proposer.0)].region, Region::FRANKFURT);
            lost.iter().for_each(|node| simulation.deploy_node(*node));
        },
    );
}

/// The other regions' votes replace those of a row whose link stalls.
#[test]
fn a_lost_packet_costs_less_than_its_retransmission() {
    run_regional_script(
        |_| {},
        |simulation| {
            simulation.conditions.packet_loss_ppm = Some(1_000);
            assert!(simulation.measure_latency_ms(3 * SECOND_US)[1] < 400);
        },
    );
}

/// As in the fault test's `mix_faults`, a voting quorum exists for only a third of the time.
#[test]
fn finality_resumes_whenever_overlapping_faults_leave_a_quorum() {
    const ROUND_COUNT: usize = 8;
    const MAX_STALL_US: u64 = 5 * SECOND_US;
    run_regional_script(
        |_| {},
        |simulation| {
            simulation.conditions.packet_loss_ppm = Some(0);
            let get_height = |it: &Simulation| it.checkers.chains.get_tip(Tier::Settlement).height;
            let quorum_size = simulation.checkers.get_validators().get_quorum_size();
            let (mut stall_us, mut max_stall_us) = (0, 0);
            for round_index in 0..=ROUND_COUNT {
                let until_us = match round_index {
                    ROUND_COUNT => simulation.get_now_us() + MAX_STALL_US + 3 * SECOND_US,
                    _ => simulation.inject_overlapping_faults(),
                };
                let healed_height = (round_index == ROUND_COUNT).then(|| get_height(simulation));
                while simulation.get_now_us() <= until_us
                    && healed_height.is_none_or(|height| height == get_height(simulation))
                {
                    let height = get_height(simulation);
                    simulation.advance_time(STEP_US);
                    let is_stalled = height == get_height(simulation)
                        && simulation.count_available_voters() >= quorum_size;
                    stall_us = if is_stalled { stall_us + STEP_US } else { 0 };
                    max_stall_us = max_stall_us.max(stall_us);
                }
                assert_ne!(healed_height, Some(get_height(simulation)));
            }
            println!("max_stall_us is {max_stall_us}");
            assert!(max_stall_us < MAX_STALL_US);
        },
    );
}

/// No near leader can pull that batch either, as if it had just returned from a partition.
#[test]
fn a_leader_that_lacks_a_batch_ends_its_term_and_loses_no_view() {
    run_regional_script(
        |_| {},
        |simulation| {
            simulation.conditions.near_validator_filter = Some(|message| {
                matches!(message, PeerMessage::ReceiptBatch(delivery)
                    if delivery.certified.batch.get_header().batch_sequence % 128 == 0)
            });
            assert!(simulation.measure_latency_ms(2 * SECOND_US)[1] < 1_500);
            assert_eq!(simulation.coverage.get_count("omitting_blocks_refused_total"), 0);
            simulation.conditions.near_validator_filter = None;
        },
    );
}
