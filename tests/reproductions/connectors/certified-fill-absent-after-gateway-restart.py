#!/usr/bin/env python3
"""A restarted gateway answers not_found for a certified fill, and omits it from `certified`; it then settles.

Trigger: the gateway restarts while the fill awaits settlement, in a partition between the two tiers.
--control: the same partition without the gateway's restart. It needs root, unshare and nft.
"""

import time

from bexley import Side
from support import IS_CONTROL, enter_network_namespace, log_message, remove_firewall_rules, run_scenario, wait_until


def check_cluster(cluster):
    cluster.prepare_tier_partition()
    cluster.create_trader(0).place_order(0, Side.SELL, price_ticks=1000, quantity_lots=100)
    cluster.partition_tiers()
    time.sleep(3)
    [fill_id] = cluster.create_trader(1).place_order(0, Side.BUY, price_ticks=1000, quantity_lots=1).fill_ids
    time.sleep(2)
    assert cluster.read_gateway(f"/fills/{fill_id}")["status"] == "certified"
    if not IS_CONTROL:
        cluster.stop_nodes(["gateway-0"])
        cluster.spawn_node("gateway-0")
    cluster.wait_for_gateway()
    time.sleep(8)
    status, lookup = cluster.call_gateway(f"/fills/{fill_id}")
    page_status, page = cluster.call_gateway("/accounts/1/fills")
    log_message("the account's newest page:", page_status, str(page)[:150])
    remove_firewall_rules()
    wait_until(lambda: cluster.call_gateway(f"/fills/{fill_id}")[1].get("status") == "settled")
    has_bug = status == 404 or (page_status == 200 and not page["certified"])
    return (
        has_bug,
        f"the ready gateway answered {status} {lookup.get('status', lookup.get('code'))} for fill {fill_id} and listed {len(page.get('certified', []))} certified fill(s); the fill settled later",
    )


enter_network_namespace()
run_scenario(check_cluster)
