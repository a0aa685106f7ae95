#!/usr/bin/env python3
"""`admin rotate-validators` may report success only if its own change is in force.

Its change is stuck, because both joining validators are down.
Trigger: the governors replace it (docs/validators.md, "Replace a change that is stuck").
--control: the joining validators start instead.
"""

import json

from support import IS_CONTROL, GeneratedCluster, fetch_url, require_value, run_test, wait_until


def list_members(cluster):
    """Returns the names of the current validators, by the gateway."""
    text = fetch_url(cluster.nodes["gateway-0"]["url"] + "/v1/validators")[1]
    return [name for name, node in cluster.nodes.items() if node["node_key"] in text]


def test_replaced_change(cluster):
    cluster.initialize_cluster("--matchers", 4, "--validators", 4, "--standby-validators", 3)
    cluster.start_nodes()
    cluster.stop_nodes("validator-4", "validator-5")
    command = cluster.spawn_command(
        "--json",
        "admin",
        "rotate-validators",
        "--timeout-s",
        60,
        "--add",
        "validator-4,validator-5",
        "--remove",
        "validator-0,validator-1",
    )
    require_value(wait_until(lambda: cluster.get_ledger()["scheduled_validators"], 30), "the change was not scheduled")
    if IS_CONTROL:
        cluster.start_nodes("validator-4", "validator-5")
    else:
        cluster.pass_proposal(
            "schedule-validators",
            "--epoch",
            1,
            "--add",
            cluster.create_member("validator-6", 1),
            "--remove",
            cluster.nodes["validator-3"]["node_key"],
        )
    output = command.communicate(timeout=120)[0]
    require_value(
        wait_until(lambda: cluster.get_metric("gateway-0", "validator_epoch") == 1, 30),
        "validator epoch 1 did not begin",
    )
    members = list_members(cluster)
    if command.returncode != 0:
        require_value(not IS_CONTROL, f"rotate-validators failed: {output}")
        return False, f"rotate-validators failed: {' '.join(output.split())}"
    report = json.loads(output[output.index("{") :])
    is_true = set(report["added"]) <= set(members) and not set(report["removed"]) & set(members)
    return not is_true, f"rotate-validators exited 0 with {report}; the validators are {members}"


run_test(GeneratedCluster, test_replaced_change)
