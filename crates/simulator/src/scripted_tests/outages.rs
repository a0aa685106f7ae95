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
