#!/usr/bin/env python3
"""An adapter cannot use a gateway that has deleted fills, although it has counted all of them.

Trigger: fill_retention_hours = 4, and two restarts of the cluster, each three hours later. --control: it is 0.
Account 2's adapter has counted every fill, and account 3's has missed one. Account 4's starts for the first time.
"""

import json

from bexley import Side
from support import IS_CONTROL, Adapter, run_scenario, wait_until

SYMBOL = "COIN0USD"


def wait_for_executed_quantity(adapter, order, expected):
    def get_order():
        return adapter.call_signed("GET", "order", symbol=SYMBOL, orderId=order["orderId"])[1]

    wait_until(lambda: get_order().get("executedQty") == expected)


def check_cluster(cluster):
    current, outdated, new = [Adapter(cluster, account, "--cancel-after-s 0") for account in (2, 3, 4)]
    order = current.start_process().place_order("BUY", 10, 5)
    outdated.start_process().place_order("BUY", "10.001", 1)
    outdated.kill_process()
    cluster.create_trader(0).place_order(0, Side.SELL, price_ticks=10_000, quantity_lots=2000)
    wait_for_executed_quantity(current, order, "1.000")
    # The first step retains the fills, and the second deletes them.
    current.kill_process()
    cluster.advance_clock()
    current.start_process().kill_process()
    cluster.advance_clock()
    try:
        current.start_process()
    except ChildProcessError as error:
        return True, str(error)
    new.start_process().place_order("BUY", 9, 1)
    Adapter(cluster, 0).start_process().place_order("SELL", 10, 1)
    wait_for_executed_quantity(current, order, "2.000")
    newest, whole = [current.call_signed("GET", "myTrades", symbol=SYMBOL, limit=limit) for limit in (1, 9)]
    if newest[0] != 200 or whole[0] == 200 and len(whole[1]) != 2:
        return True, f"myTrades returned {newest} and {whole}"
    try:
        outdated.start_process(timeout_s=20)
    except (ChildProcessError, TimeoutError):
        return "deleted the fills" not in outdated.log_path.read_text(), f"myTrades returned {json.dumps(whole)}"
    return not IS_CONTROL, "the adapter that missed a fill has started"


run_scenario(
    check_cluster, "", lambda cluster: cluster.set_gateway_option(0, "fill_retention_hours", 0 if IS_CONTROL else 4)
)
