#!/usr/bin/env python3
"""Validators must keep pruning after a forced closure, also if nobody trades.

With --control, the new set makes one fill.
"""

from support import Cluster, HarnessError, run_script, wait_until

NODE_NAME = "validator-3"
PRUNING_TIMEOUT_S = 30


def run_scenario(is_control):
    with Cluster(
        *("--matchers", 4, "--validators", 4, "--gateways", 0),
        *("--archive-validators", 1, "--checkpoint-interval-ms", 2000),
    ) as cluster:
        cluster.start_nodes()
        cluster.wait_for_voters(list(cluster.nodes))
        cluster.run_command("admin", "rotate-matchers", "--force", "--drain-period-ms=2000")
        if is_control and not (cluster.place_order(0, "sell")[0] and cluster.place_order(1, "buy")[0]):
            raise HarnessError("the new set does not trade")
        closure_height = cluster.get_height(NODE_NAME)

        def has_pruned():
            retained_count = cluster.get_metric(NODE_NAME, "settlement_retained_blocks")
            return cluster.get_height(NODE_NAME) - retained_count > closure_height + 30

        if wait_until(has_pruned, PRUNING_TIMEOUT_S):
            return False, f"{NODE_NAME} prunes again"
        return True, f"after {PRUNING_TIMEOUT_S} s, {NODE_NAME} has pruned no block since the closure"


if __name__ == "__main__":
    run_script(run_scenario)
