#!/usr/bin/env python3
"""With an anchor of validator epoch 1, no command may accept a later block of epoch 0.

Every validator gets a new key. Copies of the machines from before that change then run at the same
addresses, and extend epoch 0 with a withdrawal that the real chain lacks.
--control: the real machines run instead.
"""

import json
import shutil
import time

from support import IS_CONTROL, ManualNetwork, create_fill, require_value, run_test, wait_until

VALIDATORS = [f"validator-{index}" for index in range(4)]
MATCHERS = [f"matcher-{index}" for index in range(4)]


def start_network(network):
    network.start_nodes()
    require_value(
        wait_until(lambda: all(network.get_health(name)[0] == 200 for name in network.nodes), 60),
        "the nodes are not ready",
    )


def test_audit_with_later_anchor(network):
    root = network.root
    network.create_network(VALIDATORS, MATCHERS)
    start_network(network)
    create_fill(network)
    network.stop_nodes()
    for name in network.nodes:
        shutil.copytree(root / name, root / "copies" / name)
    start_network(network)
    network.pass_proposal(
        "schedule-validators", "--epoch", 1, "--add", *[network.create_member(name, 1) for name in VALIDATORS]
    )
    require_value(wait_until(lambda: network.get_ledger()["validator_epoch"] == 1, 30), "epoch 1 did not begin")
    network.get_ledger()
    anchor = json.loads(next(root.glob("anchor-*.json")).read_text())
    last_height = int(anchor["handovers"][0]["proof"]["header"]["height"])
    print(f"the anchor proves that validator epoch 0 ends by height {last_height}")
    network.stop_nodes()
    if not IS_CONTROL:
        for name in network.nodes:
            shutil.rmtree(root / name)
            shutil.move(root / "copies" / name, root / name)
    start_network(network)
    require_value(
        wait_until(lambda: network.get_metric("validator-0", "settlement_height") > last_height + 10, 60),
        "the chain does not advance",
    )
    # This genesis file has no anchor beside it.
    withdrawal = network.run_json(
        "account",
        "withdraw",
        "--asset",
        0,
        "--amount",
        777777,
        "--destination",
        "second-payout",
        "--key",
        "buy.key",
        "--genesis",
        "validator-0/genesis.json",
    )
    print(f"the withdrawal is at height {withdrawal['height']}")
    time.sleep(1)

    ledger = network.spawn_command("ledger")
    audit = network.spawn_command("audit")
    export = network.spawn_command("export", "withdrawals", "--output", "withdrawals.csv")
    statement = network.spawn_command("export", "statement", "--account", 2, "--output", "statement.csv")
    for process in (ledger, audit, export, statement):
        output = process.communicate(timeout=120)[0]
        print(f"{process.args[1:3]} exited {process.returncode}: {' '.join(output.split())[:330]}")
    path = root / "withdrawals.csv"
    is_exported = path.exists() and "second-payout" in path.read_text()
    if IS_CONTROL:
        require_value(is_exported and audit.returncode == 0, "the real chain is refused")
        return False, "audit and export accept the real chain"
    message = (
        f"with an anchor that ends epoch 0 by height {last_height}, on a chain that retired keys "
        f"extended: audit exited {audit.returncode}, export statement exited {statement.returncode}, "
        f"and export withdrawals {'lists' if is_exported else 'omits'} the withdrawal at height "
        f"{withdrawal['height']}"
    )
    return is_exported or audit.returncode == 0 or statement.returncode == 0, message


run_test(ManualNetwork, test_audit_with_later_anchor)
