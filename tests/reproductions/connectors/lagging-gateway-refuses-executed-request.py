#!/usr/bin/env python3
"""A gateway that lags, but is not stale yet, refuses reposted bytes that executed through another gateway.

Trigger: gateway 1 is cut off just before the request executes. --control: it is not.
"""

import json
import subprocess
from urllib.parse import urlsplit

from bexley import CancelAll
from bexley.codec import encode_borsh
from support import IS_CONTROL, add_firewall_rule, enter_network_namespace, run_scenario


def post_body(cluster, index, body):
    headers = {"Content-Type": "application/json"}
    return cluster.call_gateway("/requests", index, method="POST", body=body, headers=headers)


def drop_incoming_blocks(cluster, index):
    """Drops the packets to every port of gateway `index`, except its HTTP port."""
    owner = f"pid={cluster.get_pid(f'gateway-{index}')},"
    lines = subprocess.check_output(["ss", "--tcp", "--all", "--numeric", "--processes"], text=True).splitlines()
    ports = {line.split()[3].rpartition(":")[2] for line in lines if owner in line}
    ports.remove(str(urlsplit(cluster.gateway_urls[index]).port))
    add_firewall_rule(f"tcp dport {{ {','.join(ports)} }} drop")


def check_cluster(cluster):
    signed = cluster.create_trader(1).sign_actions([CancelAll()])
    body = json.dumps({"borsh": encode_borsh(signed).hex()})
    # It overdraws the budget of submissions by 30 s.
    post_body(cluster, 1, " " * (600 << 10))
    if not IS_CONTROL:
        drop_incoming_blocks(cluster, 1)
    status, ack = post_body(cluster, 0, body)
    assert status == 200, f"the first copy got {ack}"
    answer = post_body(cluster, 1, body)[1]
    return answer != ack and answer["code"] != "outcome_unknown", f"the second copy got {answer}"


enter_network_namespace()
run_scenario(check_cluster, "--gateways 2", lambda cluster: cluster.set_gateway_option(1, "max_weight_per_second", 5))
