#!/usr/bin/env python3
"""After a validator change, the old set must hold no block that both the archives and the new set lack.

The settlement archives are down while a fill settles and the validators are replaced.
Trigger: they are replaced one at a time, as in docs/validators.md.
--control: one proposal replaces all four.
"""

import re
import shutil
import time

from support import (
    IS_CONTROL,
    ManualNetwork,
    change_archives,
    create_fill,
    has_every_block,
    replace_validator,
    require_value,
    run_test,
    wait_until,
)

OLD_VALIDATORS = [f"old-{index}" for index in range(4)]
NEW_VALIDATORS = [f"new-{index}" for index in range(4)]
ARCHIVES = [f"archive-{index}" for index in range(3)]
MATCHERS = [f"matcher-{index}" for index in range(4)]
# A new node starts from a snapshot if the chain is older than 90 s.
MIN_CHAIN_AGE_S = 95


def test_replacement_during_archive_outage(network):
    network.create_network(OLD_VALIDATORS, MATCHERS, "--checkpoint-interval-ms", 2000)
    start_time = time.monotonic()
    network.start_nodes()
    require_value(wait_until(lambda: network.get_health("old-0")[0] == 200, 30), "old-0 is not ready")
    change_archives(network, OLD_VALIDATORS, ARCHIVES)
    network.stop_nodes(*ARCHIVES)
    time.sleep(2)
    create_fill(network)
    proof = network.run_command("proof", "fill", "--market", 0, "--fill-sequence", 1, "--output", "fill.json")
    fill_height = int(require_value(re.search(r"height (\d+)", proof.stdout), proof.stderr)[1])
    time.sleep(max(0, start_time + MIN_CHAIN_AGE_S - time.monotonic()))

    for name in NEW_VALIDATORS:
        network.create_node(name, "validator")
    network.start_nodes(*NEW_VALIDATORS)
    require_value(
        wait_until(lambda: all(network.get_health(name)[0] == 200 for name in NEW_VALIDATORS), 60),
        "the standbys are not ready",
    )
    if IS_CONTROL:
        network.pass_proposal(
            "schedule-validators",
            "--epoch",
            1,
            "--add",
            *[network.create_member(name, 1) for name in NEW_VALIDATORS],
            "--remove",
            *[network.nodes[name]["node_key"] for name in OLD_VALIDATORS],
        )
        require_value(
            wait_until(lambda: all(map(network.is_voting, NEW_VALIDATORS)), 60), "validator epoch 1 did not begin"
        )
        network.get_ledger()
    else:
        for epoch, (old_name, new_name) in enumerate(zip(OLD_VALIDATORS, NEW_VALIDATORS), 1):
            replace_validator(network, epoch, old_name, new_name)
    require_value(
        wait_until(lambda: all("erased a retired key" in network.read_log(name) for name in OLD_VALIDATORS), 30),
        "a retired key remains",
    )
    time.sleep(10)
    print(
        "retained blocks:",
        {name: network.get_metric(name, "settlement_retained_blocks") for name in OLD_VALIDATORS + NEW_VALIDATORS},
    )
    network.stop_nodes(*OLD_VALIDATORS)
    for name in OLD_VALIDATORS:
        shutil.rmtree(network.get_node_directory(name))

    network.start_nodes(*ARCHIVES)
    wait_until(
        lambda: all(network.get_health(name)[0] == 200 and has_every_block(network, name) for name in ARCHIVES), 40
    )
    print(
        "archives' /health and height:",
        [(network.get_health(name)[0], network.get_metric(name, "settlement_height")) for name in ARCHIVES],
    )
    audit = network.run_command("audit")
    if audit.returncode == 0:
        return False, "the archives refilled from the new validators, and the audit passes"
    first_heights = re.findall(r"history starts at height (\d+)", audit.stderr)
    archive_height = max(network.get_metric(name, "settlement_height") for name in ARCHIVES)
    return True, (
        f"the audit fails: the archives end at height {archive_height:.0f}, the validators start at "
        f"{first_heights}, and fill 0-0-1 settled at height {fill_height}"
    )


run_test(ManualNetwork, test_replacement_during_archive_outage)
