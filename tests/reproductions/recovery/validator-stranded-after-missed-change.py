#!/usr/bin/env python3
"""A validator that was down during a validator change must vote again.

validator-3 is down while governance replaces the three other validators, which are also the
archives, as docs/validators.md and docs/governance.md describe. The retired nodes stop.
validator-3, which is still a member, then starts on its intact disk.
With --lost-disk, it runs during the change and loses its disk afterwards.
With --control, one retired node keeps running.
"""

import re
import subprocess
import sys
import time

from support import Cluster, get_binary, log_step, run_script, wait_until

NODE_NAME = "validator-3"
RETIRED_NAMES = ["validator-0", "validator-1", "validator-2"]
NEW_NAMES = ["validator-4", "validator-5", "validator-6"]
RECOVERY_TIMEOUT_S = 60


def run_offline_command(*arguments):
    subprocess.run([get_binary(), *map(str, arguments)], stdout=subprocess.DEVNULL, check=True)


def configure_only_genesis_archives(cluster):
    """`cluster init` also lists the standbys, which a real network cannot know in advance."""
    for name in cluster.nodes:
        path = cluster.get_node_directory(name) / "config.toml"
        text = path.read_text()
        for new_name in NEW_NAMES:
            node_key = cluster.nodes[new_name]["node_key"]
            pattern = rf'\[\[settlement\.archives\]\][^\[]*"{node_key}"[^\[]*?\naddress = .*\n'
            text = re.sub(pattern, "", text)
        path.write_text(text)


def set_settlement_archives(cluster, names):
    record_paths = [cluster.root_directory / f"{name}.json" for name in names]
    for name, record_path in zip(names, record_paths):
        node, config_path = cluster.nodes[name], cluster.get_node_directory(name) / "config.toml"
        run_offline_command(
            *("admin", "create-member", "--config", config_path, "--epoch", 1),
            *("--peer-address", node["peer_address"], "--client-address", node["client_address"]),
            *("--output", record_path),
        )
    proposal_path = cluster.root_directory / "archives.json"
    cluster.run_command(
        *("governance", "propose", "set-archives", "--chain", "settlement"),
        *("--members", *record_paths, "--output", proposal_path),
    )
    approval_paths = []
    for key_path in sorted((cluster.directory / "keys").glob("governance*.key")):
        approval_paths.append(cluster.root_directory / f"{key_path.stem}.json")
        cluster.run_command("governance", "sign", proposal_path, "--key", key_path, "--output", approval_paths[-1])
    cluster.run_command("governance", "submit", proposal_path, "--approvals", *approval_paths)


def run_scenario(is_control):
    loses_disk = "--lost-disk" in sys.argv
    with Cluster(
        *("--matchers", 4, "--validators", 4, "--standby-validators", 3, "--gateways", 0),
        *("--archive-validators", 3),
    ) as cluster:
        configure_only_genesis_archives(cluster)
        cluster.start_nodes()
        cluster.wait_for_voters([*RETIRED_NAMES, NODE_NAME])
        time.sleep(2)
        if not loses_disk:
            cluster.stop_node(NODE_NAME)
        log_step(f"validator change: {cluster.run_command('admin', 'rotate-validators')}")
        set_settlement_archives(cluster, NEW_NAMES)
        time.sleep(2)
        for name in RETIRED_NAMES[1:] if is_control else RETIRED_NAMES:
            cluster.stop_node(name)
        if loses_disk:
            cluster.stop_node(NODE_NAME)
            cluster.delete_data(NODE_NAME)
        cluster.wait_for_voters(NEW_NAMES)

        log_step(f"starting {NODE_NAME}")
        cluster.start_node(NODE_NAME)
        has_recovered = wait_until(
            lambda: cluster.is_current(NODE_NAME) and cluster.is_voting(NODE_NAME), RECOVERY_TIMEOUT_S
        )
        return not has_recovered, (
            f"{NODE_NAME} has is_voting={cluster.is_voting(NODE_NAME)} and "
            f"height={cluster.get_height(NODE_NAME)} of {cluster.get_height(NEW_NAMES[0])}, "
            f"with peer_connections={cluster.get_metric(NODE_NAME, 'peer_connections')}"
        )


if __name__ == "__main__":
    run_script(run_scenario)
