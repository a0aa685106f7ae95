#!/usr/bin/env python3
"""A gateway that is behind answers `before=CURSOR` for withdrawals and blocks with a page that skips items.

Trigger: gateway 1 has been partitioned for under 5 s, and the client continues gateway 0's cursor there.
--control: no partition. It needs root, unshare and nft.
"""

import time

from bexley import Withdraw
from support import IS_CONTROL, enter_network_namespace, log_message, run_scenario


def check_cluster(cluster):
    cluster.prepare_partition(1)
    trader = cluster.create_trader(0)
    for _ in range(3):
        height = trader.execute_operation(Withdraw(0, 100, "bank")).height
    cluster.read_gateway(f"/withdrawals?min_height={height}", 1)
    if not IS_CONTROL:
        cluster.partition_gateway(1)
    # Its peers keep sending until their congestion windows are full.
    time.sleep(2)
    for _ in range(5):
        height = trader.execute_operation(Withdraw(0, 100, "bank")).height
    time.sleep(0.5)
    page = cluster.read_gateway(f"/withdrawals?limit=2&min_height={height}")
    sequences = [int(item["withdrawal_sequence"]) for item in page["withdrawals"]]
    while page["next_cursor"]:
        status, page = cluster.call_gateway(f"/withdrawals?limit=2&before={page['next_cursor']}", 1)
        if status != 200:
            return False, f"gateway 1 refused the cursor with {page['code']}"
        sequences[:0] = [int(item["withdrawal_sequence"]) for item in page["withdrawals"]]
    block_page = cluster.call_gateway(f"/blocks?limit=2&before={height}", 1)[1]
    log_message(f"blocks before={height}:", [block["height"] for block in block_page.get("blocks", [])])
    return sequences != list(
        range(1, 9)
    ), f"paging to the start returned withdrawal_sequence values {sequences} of 1 to 8"


enter_network_namespace()
run_scenario(check_cluster, "--gateways 2")
