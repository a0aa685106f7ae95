//! One tier keeps its promises during and after an outage of the other.

use bexley_types::SECOND_US;

use super::{ARCHIVE, FIRST_SET, run_script};

#[test]
fn a_follower_that_restarts_without_matchers_serves_the_ledger() {
    run_script(false, |simulation| {
        simulation.advance_time(2 * SECOND_US);
        simulation.pause_nodes(&FIRST_SET, simulation.get_now_us() + 20 * SECOND_US);
        simulation.advance_time(10 * SECOND_US);
        simulation.restart_nodes(&[ARCHIVE]);
        simulation.advance_time(5 * SECOND_US);
        let readiness = simulation.get_process(ARCHIVE).replica.get_readiness();
        assert!(readiness.is_settlement_ready && !readiness.is_log_ready, "{readiness:?}");
        simulation.advance_time(5 * SECOND_US);
    });
}

#[test]
fn matchers_that_restart_without_validators_answer_reads() {
    run_script(false, |simulation| {
        simulation.advance_time(2 * SECOND_US);
        (0..4).for_each(|node| simulation.retire_node(node));
        simulation.advance_time(10 * SECOND_US);
        for node in FIRST_SET.into_iter().chain([ARCHIVE]) {
            simulation.restart_nodes(&[node]);
            simulation.advance_time(5 * SECOND_US);
            let replica = &simulation.get_process(node).replica;
            let readiness = replica.get_readiness();
            assert!(readiness.is_settlement_ready && readiness.is_log_ready, "{readiness:?}");
            assert!(replica.get_status().is_ready);
        }
        (0..4).for_each(|node| simulation.deploy_node(node));
    });
}

/// The follower misses the validators' last blocks, during an outage of `outage_us`.
fn check_follower_reaches_the_matchers_ledger(outage_us: u64) {
    run_script(false, |simulation| {
        simulation.scenario.replica.settlement.snapshot_stride = 1;
        simulation.advance_time(2 * SECOND_US);
        simulation.retire_node(ARCHIVE);
        simulation.advance_time(outage_us);
        (0..4).for_each(|node| simulation.retire_node(node));
        simulation.advance_time(10 * SECOND_US);
        let position = simulation.get_process(FIRST_SET[0]).replica.get_status().log_position;
        simulation.deploy_node(ARCHIVE);
        simulation.advance_time(SECOND_US);
        simulation.wait_until(|it| {
            let status = it.get_process(ARCHIVE).replica.get_status();
            status.is_ready && status.settlement.height >= position.unwrap().settlement_height
        });
        (0..4).for_each(|node| simulation.deploy_node(node));
    });
}

#[test]
fn a_follower_fetches_settlement_blocks_from_matchers_without_validators() {
    check_follower_reaches_the_matchers_ledger(SECOND_US);
}

#[test]
fn a_follower_fetches_a_ledger_snapshot_from_matchers_without_validators() {
    check_follower_reaches_the_matchers_ledger(100 * SECOND_US);
}
