//! The gauge behind the alert on spare voters.

use bexley_types::SECOND_US;

use super::{FIRST_SET, run_script};
use crate::simulation::Simulation;

#[test]
fn a_connected_matcher_that_does_not_execute_is_no_spare_voter() {
    let [observer, .., paused] = FIRST_SET;
    run_script(false, |simulation| {
        let count_spares = |it: &mut Simulation| it.get_process(observer).spare_matcher_count;
        simulation.advance_time(2 * SECOND_US);
        assert_eq!(count_spares(simulation), 1);
        simulation.pause_nodes(&[paused], simulation.get_now_us() + 3 * SECOND_US);
        simulation.advance_time(2 * SECOND_US);
        assert_eq!(count_spares(simulation), 0);
        simulation.wait_until(|it| count_spares(it) == 1);
    });
}
