#!/usr/bin/env python3
"""A matcher on an empty data directory must restore its state and vote.

The chain once had a forced closure, and has traded and published checkpoints since. One validator
of four, the settlement archive, is down. matcher-0, which archives the order log, loses its disk.
With --control, the earlier rotation is a handover instead.
"""

from support import Cluster, HarnessError, log_step, require_condition, run_script, wait_until

NODE_NAME = "matcher-0"
SETTLEMENT_ARCHIVE_NAME = "validator-0"
RECOVERY_TIMEOUT_S = 60


def run_scenario(is_control):
    with Cluster(
        *("--matchers", 4, "--validators", 4, "--gateways", 0),
        *("--archive-validators", 1, "--checkpoint-interval-ms", 2000),
    ) as cluster:
        cluster.start_nodes()
        cluster.wait_for_voters(list(cluster.nodes))
        options = [] if is_control else ["--force"]
        log_step(f"rotation: {cluster.run_command('admin', 'rotate-matchers', *options)}")
        if not (cluster.place_order(0, "sell")[0] and cluster.place_order(1, "buy")[0]):
            raise HarnessError("the new set does not trade")
        trade_height = cluster.get_height(SETTLEMENT_ARCHIVE_NAME)

        def has_pruned(name):
            retained_count = cluster.get_metric(name, "settlement_retained_blocks")
            return cluster.get_height(name) - retained_count > trade_height + 50

        validators = cluster.list_names("validator")[1:]
        require_condition(lambda: all(map(has_pruned, validators)), 90, "the validators prune")
        cluster.stop_node(SETTLEMENT_ARCHIVE_NAME)
        cluster.stop_node(NODE_NAME)
        cluster.delete_data(NODE_NAME)
        log_step(f"starting {NODE_NAME} on an empty data directory")
        cluster.start_node(NODE_NAME)

        def has_recovered():
            return cluster.is_current(NODE_NAME) and cluster.is_voting(NODE_NAME)

        if wait_until(has_recovered, RECOVERY_TIMEOUT_S):
            return False, f"{NODE_NAME} votes again"
        height = cluster.get_health(NODE_NAME)["settlement"]["height"]
        summary = (
            f"after {RECOVERY_TIMEOUT_S} s, {NODE_NAME} does not vote, at settlement height {height} "
            f"of {cluster.get_height(validators[0])}"
        )
        cluster.start_node(SETTLEMENT_ARCHIVE_NAME)
        return True, f"{summary}; recovered with the archive: {bool(wait_until(has_recovered, 30))}"


if __name__ == "__main__":
    run_script(run_scenario)
