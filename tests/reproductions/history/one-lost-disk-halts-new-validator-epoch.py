#!/usr/bin/env python3
"""The settlement chain must continue if only one of four validators lacks its vote log at any time.

1. validator-3 loses its disk, restarts empty, and votes again. --control: it restarts with its disk.
2. Governance replaces validator-0 by validator-4 while validator-3 restarts, with its disk intact.
3. validator-1 loses its disk before validator-3 is back.
4. Every node runs again.
"""

from support import IS_CONTROL, Cluster, log_step, require_value, run_scenario, wait_until

PROGRESS_TIMEOUT_S = 75


def lose_disk_after_change(root):
    cluster = Cluster(root, validators=(4, 1), gateway_count=0)
    members = [f"validator-{index}" for index in range(1, 5)]
    cluster.start_nodes()
    require_value(cluster.wait_for_voters(cluster.list_names("validator")[:4]), "the validators do not vote")
    cluster.kill_nodes(["validator-3"])
    if not IS_CONTROL:
        cluster.delete_data("validator-3")
    cluster.start_nodes(["validator-3"])
    require_value(cluster.wait_for_voters(["validator-3"]), "validator-3 does not recover")
    log_step("validator-3 has recovered and votes")
    cluster.kill_nodes(["validator-3"])
    cluster.run_command("admin", "rotate-validators", "--add", "validator-4", "--remove", "validator-0")
    log_step("validator epoch 1 has finalized a block")
    cluster.kill_nodes(["validator-1"])
    cluster.delete_data("validator-1")
    height = cluster.get_statuses()["validator-2"]["height"]
    cluster.start_nodes(["validator-1", "validator-3"])
    has_progress = wait_until(lambda: cluster.get_statuses()["validator-2"]["height"] > height + 10, PROGRESS_TIMEOUT_S)
    statuses = cluster.get_statuses()
    states = {name: (statuses[name]["height"], statuses[name]["is_voting"]) for name in members}
    outcome = "the chain continues" if has_progress else f"no block for {PROGRESS_TIMEOUT_S} s"
    return not has_progress, f"{outcome} with every node up and three intact vote logs; (height, is_voting): {states}"


run_scenario(lose_disk_after_change)
