#!/usr/bin/env python3
"""Orders that the closed matcher set acks at a forced rotation stay NEW in the adapter, and cannot be cancelled.

Trigger: the matchers are partitioned from the validators and the standbys, and governance replaces them by
force while clients place orders. It is a race, so the script makes up to MAX_ROTATION_COUNT rotations.
--control: the clients stop placing orders before each rotation. It needs root, unshare and nft.
"""

import re
import threading
import time

from support import (
    IS_CONTROL,
    Adapter,
    add_firewall_rule,
    enter_network_namespace,
    log_message,
    remove_firewall_rules,
    run_scenario,
    wait_until,
)

NODES_BY_GROUP_ID = {
    61000: [f"matcher-{index}" for index in range(4)],
    61001: [f"matcher-{index}" for index in range(4, 8)],
    62000: [f"validator-{index}" for index in range(4)],
}
MAX_ROTATION_COUNT, OBSERVATION_S = 10, 45


def list_ports(cluster, group_id):
    configs = "".join(
        (cluster.directory / "nodes" / name / "config.toml").read_text() for name in NODES_BY_GROUP_ID[group_id]
    )
    return ",".join(re.findall(r'listen_address = "127.0.0.1:(\d+)', configs))


def list_phantom_ids(cluster, adapter):
    """Returns the orderId of each of the adapter's open orders that does not rest."""
    _, open_orders = wait_until(lambda: (answer := adapter.call_signed("GET", "openOrders"))[0] == 200 and answer)
    resting_ids = {int(order["client_order_id"]) for order in cluster.list_resting_orders(adapter.account)}
    return [order["orderId"] for order in open_orders if order["orderId"] not in resting_ids]


def rotate_under_load(cluster, adapters, active_group_id):
    stop_event = threading.Event()

    def place_orders(adapter):
        while not stop_event.wait(0.1):
            adapter.send_order("BUY", "1.000", "0.001", recvWindow=3000)

    threads = [threading.Thread(target=place_orders, args=(adapter,), daemon=True) for adapter in adapters]
    for thread in threads:
        thread.start()
    for other_group_id in NODES_BY_GROUP_ID.keys() - {active_group_id}:
        for source, destination in [(active_group_id, other_group_id), (other_group_id, active_group_id)]:
            add_firewall_rule(f"meta skgid {source} tcp dport {{ {list_ports(cluster, destination)} }} drop")
    time.sleep(0.5)
    if IS_CONTROL:
        stop_event.set()
    log_message(cluster.run_command("admin rotate-matchers --force").strip())
    time.sleep(1.5)
    stop_event.set()
    for thread in threads:
        thread.join()
    remove_firewall_rules()


def check_cluster(cluster):
    cluster.stop_nodes([name for names in NODES_BY_GROUP_ID.values() for name in names])
    for group_id, names in NODES_BY_GROUP_ID.items():
        for name in names:
            cluster.spawn_node(name, group_id)
    time.sleep(3)
    cluster.wait_for_gateway()
    adapters = [Adapter(cluster, account).start_process() for account in range(8)]
    for rotation_index in range(MAX_ROTATION_COUNT):
        rotate_under_load(cluster, adapters, 61000 + rotation_index % 2)
        time.sleep(5)
        if any(list_phantom_ids(cluster, adapter) for adapter in adapters):
            time.sleep(OBSERVATION_S)
            break
    phantom_counts = []
    for adapter in adapters:
        phantom_ids = list_phantom_ids(cluster, adapter)
        phantom_counts.append(len(phantom_ids))
        for order_id in phantom_ids[:1]:
            answers = [
                adapter.call_signed(method, "order", symbol="COIN0USD", orderId=order_id)[1]
                for method in ("DELETE", "GET")
            ]
            log_message(
                f"account={adapter.account}: DELETE returns {answers[0]}; GET then returns {answers[1]['status']}"
            )
    return any(
        phantom_counts
    ), f"open orders per adapter that are in no book, after {rotation_index + 1} rotation(s): {phantom_counts}"


enter_network_namespace()
run_scenario(check_cluster, "--standby-matchers 4")
