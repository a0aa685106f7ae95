#!/usr/bin/env python3
"""The adapter answers "Order does not exist" for an order that rests in the new book generation.

Trigger: the ack is lost, and the adapter's first gateway still follows the force-closed matchers.
--control: it catches up.
"""

import contextlib
import re
import signal
import time

from support import (
    IS_CONTROL,
    Adapter,
    add_firewall_rule,
    enter_network_namespace,
    remove_firewall_rules,
    run_scenario,
    wait_until,
)

NEW_MATCHERS = [f"matcher-{index}" for index in range(4, 8)]
PARTITIONS = {
    61000: [*(f"matcher-{index}" for index in range(4)), "gateway-0"],
    62000: [*(f"validator-{index}" for index in range(4)), *NEW_MATCHERS, "gateway-1"],
}


def partition_nodes(cluster):
    cluster.run_command("cluster stop")
    processes = {name: cluster.spawn_node(name, group_id) for group_id, names in PARTITIONS.items() for name in names}
    cluster.wait_for_gateway()
    for group_id, other_names in zip(PARTITIONS, reversed(PARTITIONS.values()), strict=True):
        configs = "".join((cluster.directory / f"nodes/{name}/config.toml").read_text() for name in other_names)
        ports = ",".join(re.findall(r'listen_address = "127.0.0.1:(\d+)', configs))
        add_firewall_rule(f"meta skgid {group_id} tcp dport {{ {ports} }} drop")
    return processes


def check_cluster(cluster):
    processes = partition_nodes(cluster)
    wait_until(lambda: cluster.read_gateway("/status")["is_settlement_stale"])
    cluster.run_command("admin rotate-matchers --force --drain-period-ms 2000")
    cluster.wait_for_gateway(1)
    assert cluster.read_gateway("/status")["book_generation"] == 0, "gateway 0 has learned of the closure"
    adapter = Adapter(cluster, 2, "--cancel-after-s 0", cluster.gateway_urls).start_process()
    adapter.place_order("BUY", 9, 1)
    for name in NEW_MATCHERS[:3]:
        processes[name].send_signal(signal.SIGSTOP)
    with contextlib.suppress(TimeoutError):
        adapter.send_order("BUY", 10, 1, newClientOrderId="lost", timeout_s=3)
    adapter.kill_process()
    for name in NEW_MATCHERS[:3]:
        processes[name].send_signal(signal.SIGCONT)
    wait_until(lambda: len(cluster.list_resting_orders(2, 1)) == 2)
    if IS_CONTROL:
        remove_firewall_rules()
        cluster.wait_for_gateway()
    adapter.start_process()
    # The request expires after 10 s.
    time.sleep(15)

    def get_order():
        return adapter.call_signed("GET", "order", symbol="COIN0USD", origClientOrderId="lost")[1]

    answer = get_order()
    if answer.get("code") == -2013:
        return True, f"the adapter answered {answer}"
    if not IS_CONTROL:
        remove_firewall_rules()
    wait_until(lambda: get_order().get("status") == "NEW")
    return False, f"the adapter answered {answer}, and then NEW"


enter_network_namespace()
run_scenario(check_cluster, "--gateways 2 --standby-matchers 4")
