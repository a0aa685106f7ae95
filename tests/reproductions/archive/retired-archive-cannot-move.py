#!/usr/bin/env python3
"""A default archive that has left the committee cannot change its address.

Steps: rotations replace the matchers. The three order log archives continue as followers, as
docs/governance.md asks. They then follow docs/operations.md, "Move a node".
--control rotates onto the same nodes, so that the archives stay members.
Expected: the other nodes keep pruning, and `audit --rematch` finds the archives.
"""

import json
import time

from support import Cluster, HarnessError, find_free_port, log_message, poll_condition, run_test

ARCHIVES = [f"matcher-{index}" for index in range(3)]
PRUNING_NODES = [f"matcher-{index}" for index in range(3, 8)] + ["gateway-0"]


def move_node(cluster, name):
    cluster.stop_nodes(name)
    manifest_path = cluster.directory / "cluster.json"
    manifest = json.loads(manifest_path.read_text())
    entry = next(node for node in manifest["nodes"] if node["name"] == name)
    for kind in ["peer", "client"]:
        old_address, new_address = entry[f"{kind}_address"], f"127.0.0.1:{find_free_port()}"
        entry[f"{kind}_address"] = new_address
        cluster.edit_config(
            name,
            lambda text: text.replace(
                f'{kind}_listen_address = "{old_address}"', f'{kind}_listen_address = "{new_address}"'
            ),
        )
    manifest_path.write_text(json.dumps(manifest))
    cluster.start_nodes(name)


def test_move(workspace, arguments):
    cluster = Cluster(workspace, "--matchers 4 --standby-matchers 4 --checkpoint-interval-ms 2000")
    cluster.start_nodes()
    cluster.create_fills(2)
    members = "".join(f" --members matcher-{index}" for index in (range(4) if arguments.control else range(4, 8)))
    for _ in range(arguments.rotation_count):
        cluster.call_json(f"admin rotate-matchers{members}")
    cluster.create_fills(2)
    time.sleep(8)
    if cluster.run_audit(f"--rematch {cluster.genesis_option}")[0] != 0:
        raise HarnessError("the audit fails before the move")
    for name in ARCHIVES:
        move_node(cluster, name)
        time.sleep(3)
    time.sleep(20)

    def describe_failures():
        blocked_nodes = [name for name in PRUNING_NODES if cluster.get_metric(name, "pruning_blocked")]
        _, report = cluster.run_audit(f"--rematch {cluster.genesis_option}")
        failures = [violation["message"].split(":")[0] for violation in report["violations"][:1]]
        return failures + ([f"pruning_blocked=1 on {blocked_nodes}"] if blocked_nodes else [])

    poll_condition(lambda: not describe_failures(), 40, interval_s=3)
    announcement_count = cluster.read_log("matcher-4").count("a node announces its addresses")
    log_message(f"matcher-4 logged {announcement_count} address records")
    failures = describe_failures()
    return bool(failures), "; ".join(failures) or "pruning continues, and the audit finds the archives"


run_test(test_move, __doc__, lambda parser: parser.add_argument("--rotation-count", type=int, default=3))
