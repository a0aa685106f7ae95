"""Cuts a gateway's follower off from the matchers. The gateway still relays requests to them."""

import re

from support import add_firewall_rule

GATEWAY_GROUP_ID = 60000


def drop_follower_packets(cluster, role):
    """Drops the packets of gateway 0, after prepare_partition, to the peer ports of the nodes with `role`."""
    configs = "".join(path.read_text() for path in cluster.directory.glob(f"nodes/{role}-*/config.toml"))
    ports = ",".join(re.findall(r'peer_listen_address = "127.0.0.1:(\d+)', configs))
    add_firewall_rule(f"meta skgid {GATEWAY_GROUP_ID} tcp dport {{ {ports} }} drop")
