#!/usr/bin/env python3
"""/v1/members must not report a member as `voting` while it is cut off from every peer.

Trigger: nftables drops the peer traffic of validator-3, and leaves its client port open.
--control: no rule is added. The script runs in a new network namespace; it needs unshare, ip and nft.
"""

import json
import os
import subprocess
import sys
import time

from support import IS_CONTROL, GeneratedCluster, fetch_url, require_value, run_test, wait_until

NODE_NAME = "validator-3"
# The node runs with this group ID, by which nftables selects its sockets.
GROUP_ID = 4242


def get_member_state(cluster):
    report = json.loads(fetch_url(cluster.nodes["gateway-0"]["url"] + "/v1/members")[1])
    states = {member["node_key"]: member["state"] for member in report["validators"]} if report else {}
    return states.get(cluster.nodes[NODE_NAME]["node_key"])


def test_partitioned_member(cluster):
    cluster.initialize_cluster("--matchers", 4, "--validators", 4)
    cluster.start_nodes(*[name for name in cluster.nodes if name != NODE_NAME])
    cluster.processes.append(
        subprocess.Popen(
            [cluster.binary, "node", "--config", cluster.get_node_directory(NODE_NAME) / "config.toml"],
            group=GROUP_ID,
            stderr=subprocess.DEVNULL,
        )
    )
    require_value(wait_until(lambda: get_member_state(cluster) == "voting", 60), f"{NODE_NAME} does not vote")
    if not IS_CONTROL:
        ports = ", ".join(node["peer_address"].split(":")[1] for node in cluster.nodes.values())
        rules = f"""table inet partition {{ chain output {{
            type filter hook output priority 0;
            meta skgid {GROUP_ID} tcp dport {{ {ports} }} ct mark set 1
            meta skgid {GROUP_ID} tcp sport {{ {ports} }} ct mark set 1
            tcp dport {cluster.nodes[NODE_NAME]["peer_address"].split(":")[1]} drop
            ct mark 1 drop
        }}\n}}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    for _ in range(45):
        state = get_member_state(cluster)
        time.sleep(1)
    heights = [cluster.get_metric(name, "settlement_height") for name in (NODE_NAME, "validator-0")]
    is_cut_off = heights[0] < heights[1] - 50
    require_value(is_cut_off != IS_CONTROL, f"unexpected heights {heights}")
    message = (
        f"after 45 s {NODE_NAME} is at height {heights[0]:.0f} of {heights[1]:.0f}, with /health "
        f"{cluster.get_health(NODE_NAME)[0]} and {cluster.get_metric(NODE_NAME, 'peer_connections'):.0f} peer "
        f"connections; /v1/members says {state!r}; bexley_settlement_voting is "
        f"{cluster.get_metric(NODE_NAME, 'settlement_voting'):.0f}"
    )
    return is_cut_off and state == "voting", message


if "HAS_NETWORK_NAMESPACE" not in os.environ:
    os.environ["HAS_NETWORK_NAMESPACE"] = "1"
    if subprocess.run(["unshare", "--net", "true"]).returncode != 0:
        print("HARNESS ERROR: cannot create a network namespace")
        sys.exit(2)
    os.execvp(
        "unshare", ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv]
    )
run_test(GeneratedCluster, test_partitioned_member)
