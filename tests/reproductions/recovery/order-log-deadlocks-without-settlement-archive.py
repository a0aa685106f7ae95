#!/usr/bin/env python3
"""The order log must resume when its quorum returns.

Two of four matchers are down while the validators prune. One validator of four, the settlement
archive, then goes down, and the two matchers return. With --control, the archive keeps running.
"""

import time

from support import Cluster, log_step, require_condition, run_script, wait_until

STOPPED_NAMES = ["matcher-2", "matcher-3"]
SETTLEMENT_ARCHIVE_NAME = "validator-0"
PROGRESS_TIMEOUT_S = 60


def run_scenario(is_control):
    with Cluster(
        *("--matchers", 4, "--validators", 4, "--gateways", 0),
        *("--archive-validators", 1, "--checkpoint-interval-ms", 2000),
    ) as cluster:
        cluster.start_nodes()
        cluster.wait_for_voters(list(cluster.nodes))
        for name in STOPPED_NAMES:
            cluster.stop_node(name)
        time.sleep(1)
        outage_height = cluster.get_height(SETTLEMENT_ARCHIVE_NAME)

        def has_pruned(name):
            retained_count = cluster.get_metric(name, "settlement_retained_blocks")
            return cluster.get_height(name) - retained_count > outage_height + 50

        validators = cluster.list_names("validator")[1:]
        require_condition(lambda: all(map(has_pruned, validators)), 90, "the validators prune")
        if not is_control:
            cluster.stop_node(SETTLEMENT_ARCHIVE_NAME)
        stalled_height = cluster.get_height("matcher-0")
        log_step(f"starting {STOPPED_NAMES}; log_height={stalled_height}")
        cluster.start_nodes(STOPPED_NAMES)

        def has_advanced():
            return cluster.get_height("matcher-0") > stalled_height + 5

        if wait_until(has_advanced, PROGRESS_TIMEOUT_S):
            return False, "the order log advances"
        voter_count = sum(map(cluster.is_voting, cluster.list_names("matcher")))
        log_step(f"matcher-0: {cluster.read_log('matcher-0').splitlines()[-1]}")
        log_step(f"cancel-all: {cluster.try_command('order', 'cancel-all', '--account', 0)}")
        return True, (
            f"no order log block for {PROGRESS_TIMEOUT_S} s with {voter_count} of 4 matchers voting; "
            f"settlement is current: {cluster.is_current(validators[0])}"
        )


if __name__ == "__main__":
    run_script(run_scenario)
