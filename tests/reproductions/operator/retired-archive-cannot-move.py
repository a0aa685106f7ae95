#!/usr/bin/env python3
"""An archive must be able to change its address without governance (docs/operations.md, "Move a node").

The three default order log archives leave the matcher set in the first of three rotations, and
continue as followers (docs/governance.md, "Rotate the matchers", step 5).
Trigger: they then move to other ports, one at a time. --control: they restart on the same ports.
--one-rotation: they move after the first rotation. Nodes then take their records, but clients do not.
"""

import re
import sys
import time

from support import IS_CONTROL, ManualNetwork, create_fill, require_value, run_test, wait_until

VALIDATORS = [f"validator-{index}" for index in range(4)]
OLD_MATCHERS = [f"old-{index}" for index in range(4)]
NEW_MATCHERS = [f"new-{index}" for index in range(4)]
ARCHIVES = OLD_MATCHERS[:3]


def change_addresses(network, name):
    for port in ("peer", "client"):
        address = network.allocate_address()
        replacement = f'{port}_listen_address = "{address}"\npublic_{port}_address = "{address}"'
        network.edit_config(name, lambda text: re.sub(f"(?m)^{port}_listen_address = .*", replacement, text))


def test_move_of_retired_archives(network):
    network.create_network(VALIDATORS, OLD_MATCHERS, "--checkpoint-interval-ms", 2000)
    for name in NEW_MATCHERS:
        network.create_node(name, "matcher")
    network.start_nodes()
    require_value(wait_until(lambda: network.is_voting("old-0", "order_log"), 30), "old-0 does not vote")
    create_fill(network)
    for epoch in (1,) if "--one-rotation" in sys.argv else (1, 2, 3):
        network.pass_proposal(
            "schedule-matchers",
            "--epoch",
            epoch,
            "--members",
            *[network.create_member(name, epoch) for name in NEW_MATCHERS],
        )
        require_value(
            wait_until(
                lambda: all(
                    network.get_metric(name, "matcher_epoch") == epoch and network.get_metric(name, "accepts_requests")
                    for name in NEW_MATCHERS
                ),
                60,
            ),
            f"matcher epoch {epoch} did not begin",
        )
    network.stop_nodes("old-3")
    for name in ARCHIVES:
        network.stop_nodes(name)
        if not IS_CONTROL:
            change_addresses(network, name)
        network.start_nodes(name)
        require_value(wait_until(lambda: network.get_health(name)[0] == 200, 30), f"{name} is not ready")
    # A rolling restart closes the links that the archives dialed at their start.
    for name in NEW_MATCHERS:
        network.stop_nodes(name)
        network.start_nodes(name)
        require_value(wait_until(lambda: network.is_voting(name, "order_log"), 30), f"{name} does not vote")
    time.sleep(30)

    print("archives' /health:", [network.get_health(name)[0] for name in ARCHIVES])
    announcement_count = network.read_log("new-0").count("a node announces its addresses")
    blocked_names = [name for name in NEW_MATCHERS if network.get_metric(name, "pruning_blocked")]
    audit = network.run_command("audit", "--rematch")
    print("audit --rematch:", (audit.stdout + audit.stderr).strip()[-400:])
    message = (
        f"{announcement_count} address announcements; pruning is blocked on {blocked_names}; "
        f"audit --rematch exited {audit.returncode}"
    )
    return bool(blocked_names or audit.returncode), message


run_test(ManualNetwork, test_move_of_retired_archives)
