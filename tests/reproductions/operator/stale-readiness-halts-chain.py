#!/usr/bin/env python3
"""A validator epoch may end only once enough of the scheduled set is ready.

A change waits for two joining validators that have not started yet.
Trigger: meanwhile two staying validators replace their disks, one after the other. Each votes again
before the next step. Then the joining validators start.
--control: the two staying validators only restart.
--stopped-joiners: all four validators are replaced, and no disk is lost. Two joining validators run
and stop again before the third starts, so at most two of the new set ever run at once.
"""

import shutil
import sys
import time

from support import IS_CONTROL, GeneratedCluster, require_value, run_test, wait_until

VALIDATORS = [f"validator-{index}" for index in range(8)]
HAS_STOPPED_JOINERS = "--stopped-joiners" in sys.argv


def get_height(cluster):
    return max(cluster.get_metric(name, "settlement_height") or 0 for name in VALIDATORS if name in cluster.nodes)


def schedule_change(cluster, added_names, removed_names):
    cluster.pass_proposal(
        "schedule-validators",
        "--epoch",
        1,
        "--add",
        *[cluster.create_member(name, 1) for name in added_names],
        "--remove",
        *[cluster.nodes[name]["node_key"] for name in removed_names],
    )
    time.sleep(5)
    print("schedule:", require_value(cluster.get_ledger()["scheduled_validators"], "no change is pending"))


def test_stale_reports(cluster):
    cluster.initialize_cluster(
        "--matchers", 4, "--validators", 4, "--gateways", 0, "--standby-validators", 4 if HAS_STOPPED_JOINERS else 2
    )
    cluster.start_nodes()
    if HAS_STOPPED_JOINERS:
        cluster.stop_nodes(*VALIDATORS[6:])
        schedule_change(cluster, VALIDATORS[4:], VALIDATORS[:4])
        if not IS_CONTROL:
            cluster.stop_nodes(*VALIDATORS[4:6])
        time.sleep(30)
        cluster.start_nodes(VALIDATORS[6])
    else:
        cluster.stop_nodes(*VALIDATORS[4:6])
        schedule_change(cluster, VALIDATORS[4:6], VALIDATORS[:2])
        for name in VALIDATORS[2:4]:
            # docs/operations.md, "Lost disk"
            cluster.stop_nodes(name)
            if not IS_CONTROL:
                shutil.rmtree(cluster.get_node_directory(name) / "data")
            cluster.start_nodes(name)
            require_value(wait_until(lambda: cluster.is_voting(name), 60), f"{name} did not recover")
            time.sleep(5)
        cluster.start_nodes(*VALIDATORS[4:6])

    wait_until(lambda: cluster.get_metric("validator-0", "validator_epoch") == 1, 30)
    height = get_height(cluster)
    if wait_until(lambda: get_height(cluster) > height + 10, 60):
        return False, "the settlement chain continues"
    running_names = [name for name in VALIDATORS if name in cluster.nodes and cluster.get_health(name)[0]]
    return True, (
        f"no block for 60 s after epoch 0 ended at height {height:.0f}; running: {running_names}; "
        f"voting: {[name for name in running_names if cluster.is_voting(name)]}"
    )


run_test(GeneratedCluster, test_stale_reports)
