#!/usr/bin/env python3
"""After `set-archives` and a change of the validators, old fills must stay provable.

Trigger: the genesis validators stop, once they are neither validators nor listed archives.
--control: they keep running as followers.
"""

import shutil
import time

from support import (
    IS_CONTROL,
    ManualNetwork,
    change_archives,
    create_fill,
    fetch_url,
    replace_validator,
    require_value,
    run_test,
    wait_until,
)

OLD_VALIDATORS = [f"old-{index}" for index in range(4)]
NEW_VALIDATORS = [f"new-{index}" for index in range(4)]
ARCHIVES = [f"archive-{index}" for index in range(3)]
MATCHERS = [f"matcher-{index}" for index in range(4)]
PROOF_COMMAND = ["proof", "fill", "--market", 0, "--fill-sequence", 1, "--output"]


def start_gateway(network):
    """Follows docs/gateway.md, "Operating one", and returns the gateway's URL."""
    network.create_node("gateway", "matcher")
    http_address = network.allocate_address()

    def format_archives(names):
        entries = (
            f'{{ node_key = "{network.nodes[name]["node_key"]}", address = "{network.nodes[name]["peer_address"]}" }}'
            for name in names
        )
        return f"archives = [{', '.join(entries)}]"

    network.edit_config(
        "gateway",
        lambda text: (
            text.replace('role = "matcher"', 'role = "gateway"')
            .replace("archives = []", format_archives(ARCHIVES), 1)
            .replace("archives = []", format_archives(MATCHERS[:3]), 1)
            + f'\n[gateway]\nhttp_address = "{http_address}"\n'
        ),
    )
    network.start_nodes("gateway")
    return f"http://{http_address}"


def test_old_fill_after_archive_change(network):
    network.create_network(OLD_VALIDATORS, MATCHERS, "--checkpoint-interval-ms", 2000)
    network.start_nodes()
    require_value(wait_until(lambda: network.is_voting("matcher-0", "order_log"), 30), "matcher-0 does not vote")
    withdrawal = create_fill(network)
    network.run_json(*PROOF_COMMAND, "before.json")

    change_archives(network, OLD_VALIDATORS, ARCHIVES)
    url = start_gateway(network)
    for epoch, (old_name, new_name) in enumerate(zip(OLD_VALIDATORS, NEW_VALIDATORS), 1):
        replace_validator(network, epoch, old_name, new_name)
    time.sleep(10)
    if not IS_CONTROL:
        network.stop_nodes(*OLD_VALIDATORS)

    # docs/gateway.md, "To rebuild it"
    network.stop_nodes("gateway")
    shutil.rmtree(network.get_node_directory("gateway") / "data/index-v2")
    network.start_nodes("gateway")
    audit = network.run_command("audit", "--genesis", "genesis.json")
    require_value(audit.returncode == 0, f"the archives lack history: {audit.stdout} {audit.stderr}")
    print("audit: passed, so the listed archives serve every block")
    processes = {
        "proof fill": network.spawn_command(*PROOF_COMMAND, "after.json"),
        "withdrawal refund": network.spawn_command(
            "withdrawal", "refund", withdrawal["digest"], "--height", withdrawal["height"], "--issuer-key", "issuer.key"
        ),
    }
    failures = []
    if not wait_until(lambda: fetch_url(f"{url}/v1/fills/0-0-1/proof")[0] == 200, 45):
        failures.append("a gateway index rebuild")
    print("gateway /v1/fills/0-0-1:", str(fetch_url(f"{url}/v1/fills/0-0-1"))[:200])
    for name, process in processes.items():
        wait_until(lambda: process.poll() is not None, 30)
        process.kill()
        print(f"{name}: {process.communicate()[0].strip()[:300]} (exit status {process.returncode})")
        if process.returncode != 0:
            failures.append(name)
    if failures:
        return True, f"with three healthy listed archives, these cannot read old blocks: {failures}"
    return False, "proof fill, withdrawal refund and a gateway index rebuild read the old blocks"


run_test(ManualNetwork, test_old_fill_after_archive_change)
