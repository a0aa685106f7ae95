#!/usr/bin/env python3
"""A quorum of validators with intact vote logs must finalize blocks.

validator-3 once lost its disk, followed the runbook, and has voted since. Later it is down while
validator-0 gets a new key. Then validator-1 fails and validator-3 returns, so one of four is down.
With --control, validator-3 never lost its disk.
"""

import time

from support import Cluster, log_step, run_script, wait_until

PROGRESS_TIMEOUT_S = 60


def run_scenario(is_control):
    with Cluster("--matchers", 4, "--validators", 4, "--gateways", 0) as cluster:
        cluster.start_nodes()
        cluster.wait_for_voters(list(cluster.nodes))
        cluster.stop_node("validator-3")
        if not is_control:
            cluster.delete_data("validator-3")
        cluster.start_node("validator-3")
        cluster.wait_for_voters(["validator-3"])
        log_step("validator-3 has recovered and votes")
        time.sleep(6)

        cluster.stop_node("validator-3")
        change = cluster.run_command("admin", "rotate-validators", "--add", "validator-0")
        log_step(f"validator change while validator-3 is down: {change}")
        time.sleep(3)
        cluster.stop_node("validator-1")
        time.sleep(1)
        stalled_height = cluster.get_height("validator-0")
        cluster.start_node("validator-3")
        log_step(f"validator-1 is down and validator-3 runs; height={stalled_height}")

        def has_advanced():
            return cluster.get_height("validator-0") > stalled_height + 3

        if wait_until(has_advanced, PROGRESS_TIMEOUT_S):
            return False, "the settlement chain advances with three of four validators"
        status = cluster.get_chain_status("validator-3")
        cluster.start_node("validator-1")
        has_resumed = bool(wait_until(has_advanced, 40))
        return True, (
            f"no block for {PROGRESS_TIMEOUT_S} s with three of four validators running; validator-3 "
            f"had height={status.get('height')} is_voting={status.get('is_voting')}; "
            f"resumed with the fourth: {has_resumed}"
        )


if __name__ == "__main__":
    run_script(run_scenario)
