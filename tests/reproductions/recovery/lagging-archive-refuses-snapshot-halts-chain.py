#!/usr/bin/env python3
"""The settlement chain must resume when a quorum runs again.

Of ten validators (f = 3), the first four are archives. One archive is down for under a minute. The
three other archives then go down, and the first returns, so seven of ten run on intact disks.
With --control, the validator that returns is not an archive.
"""

import time

from support import Cluster, log_step, require_condition, run_script, wait_until

OTHER_ARCHIVE_NAMES = ["validator-0", "validator-1", "validator-2"]
NODE_NAME = "validator-3"
PROGRESS_TIMEOUT_S = 60


def run_scenario(is_control):
    with Cluster(
        *("--matchers", 4, "--validators", 10, "--gateways", 0),
        *("--archive-validators", 3 if is_control else 4, "--checkpoint-interval-ms", 2000),
    ) as cluster:
        validators = cluster.list_names("validator")
        pruning_names = validators[4:]
        cluster.start_nodes(validators)
        cluster.wait_for_voters(validators)
        cluster.stop_node(NODE_NAME)
        outage_height = cluster.get_height(pruning_names[0])

        def has_pruned(name):
            retained_count = cluster.get_metric(name, "settlement_retained_blocks")
            return cluster.get_height(name) - retained_count > outage_height + 50

        require_condition(lambda: all(map(has_pruned, pruning_names)), 90, "the validators prune")
        for name in OTHER_ARCHIVE_NAMES:
            cluster.stop_node(name)
        time.sleep(1)
        stalled_height = cluster.get_height(pruning_names[0])
        log_step(f"starting {NODE_NAME}; height={stalled_height}")
        cluster.start_node(NODE_NAME)

        def has_advanced():
            return cluster.get_height(pruning_names[0]) > stalled_height + 3

        if wait_until(has_advanced, PROGRESS_TIMEOUT_S):
            return False, "the settlement chain advances with seven of ten validators"
        return True, (
            f"no block for {PROGRESS_TIMEOUT_S} s with seven of ten validators running; "
            f"{NODE_NAME} is at height {cluster.get_height(NODE_NAME)} of {stalled_height}"
        )


if __name__ == "__main__":
    run_script(run_scenario)
