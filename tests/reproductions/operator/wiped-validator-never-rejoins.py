#!/usr/bin/env python3
"""A validator that lost its disk must vote again while a quorum of the others votes.

The archives and the validators of genesis are replaced by the documented steps.
Trigger: the replaced nodes are stopped before one current validator loses its disk.
--control: they keep running.
"""

import shutil

from support import IS_CONTROL, ManualNetwork, change_archives, replace_validator, require_value, run_test, wait_until

OLD_VALIDATORS = [f"old-{index}" for index in range(4)]
NEW_VALIDATORS = [f"new-{index}" for index in range(4)]
ARCHIVES = [f"archive-{index}" for index in range(3)]
MATCHERS = [f"matcher-{index}" for index in range(4)]


def test_lost_disk_after_replacement(network):
    network.create_network(OLD_VALIDATORS, MATCHERS, "--checkpoint-interval-ms", 2000)
    network.start_nodes()
    require_value(wait_until(lambda: network.get_health("old-0")[0] == 200, 30), "old-0 is not ready")
    change_archives(network, OLD_VALIDATORS, ARCHIVES)
    for epoch, (old_name, new_name) in enumerate(zip(OLD_VALIDATORS, NEW_VALIDATORS), 1):
        replace_validator(network, epoch, old_name, new_name)
    if not IS_CONTROL:
        network.stop_nodes(*OLD_VALIDATORS)

    # docs/operations.md, "Lost disk"
    names = ["new-0", "matcher-3", "archive-0"]
    network.stop_nodes(*names)
    for name in names:
        shutil.rmtree(network.get_node_directory(name) / "data")
    network.start_nodes(*names)
    is_voting = wait_until(lambda: network.is_voting("new-0"), 90)
    print("heights:", {name: network.get_metric(name, "settlement_height") for name in names + ["new-1"]})
    if is_voting:
        return False, "new-0 restored its state and votes"
    return True, (
        f"after 90 s new-0 is at height {network.get_metric('new-0', 'settlement_height'):.0f} and does "
        f"not vote, with {network.get_metric('new-0', 'peer_connections'):.0f} open peer connections"
    )


run_test(ManualNetwork, test_lost_disk_after_replacement)
