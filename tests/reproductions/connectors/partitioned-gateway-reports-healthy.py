#!/usr/bin/env python3
"""A gateway that is cut off from the validators reports itself ready, although it can relay no transaction.

Trigger: it still fetches settlement blocks from the matchers.
"""

import re
import time

from support import add_firewall_rule, enter_network_namespace, remove_firewall_rules, run_scenario, wait_until


def check_cluster(cluster):
    cluster.prepare_partition(0)
    configs = "".join(path.read_text() for path in cluster.directory.glob("nodes/validator-*/config.toml"))
    ports = ",".join(re.findall(r'listen_address = "127.0.0.1:(\d+)', configs))
    add_firewall_rule(f"meta skgid 60000 tcp dport {{ {ports} }} drop")
    wait_until(lambda: cluster.read_gateway("/status")["is_settlement_stale"])
    end_time_us = time.time_ns() // 1000 + 15 * 10**6

    is_served = False

    def has_ended():
        nonlocal is_served
        status = cluster.read_gateway("/status")
        is_served = status["is_ready"] or cluster.call_gateway("/accounts/0")[0] == 200
        return is_served or int(status["settlement_time_us"]) > end_time_us

    wait_until(has_ended, timeout_s=180, interval_s=0.01)
    remove_firewall_rules()
    cluster.wait_for_gateway()
    return is_served, f"the partitioned gateway was ready or served an account: {is_served}"


enter_network_namespace()
run_scenario(check_cluster)
