#!/usr/bin/env python3
"""myTrades for one symbol fails permanently once the account has over 200,000 later fills in other markets.

No fault is needed. --control: the account has 20,000 later fills instead.
"""

import itertools
import time

from bexley import Ioc, Place, SelfTradeMode, Side
from support import IS_CONTROL, Adapter, log_message, run_scenario, wait_until

LATER_FILL_COUNT = 20_000 if IS_CONTROL else 205_000


def check_cluster(cluster):
    adapter = Adapter(cluster, 1).start_process()
    seller = cluster.create_trader(0)
    seller.place_order(0, Side.SELL, price_ticks=100, quantity_lots=5)
    order = adapter.place_order("BUY", "0.100", "0.005")
    [trade] = adapter.call_signed("GET", "myTrades", symbol="COIN0USD")[1]
    quote_id = adapter.place_order("BUY", "0.100", f"{LATER_FILL_COUNT / 1000:.3f}", symbol="COIN1USD")["orderId"]
    order_ids = itertools.count(1)
    for _ in range(LATER_FILL_COUNT // 250):
        seller.submit_actions(
            [Place(next(order_ids), 1, Side.SELL, Ioc(), SelfTradeMode.CANCEL_MAKER, 100, 1) for _ in range(250)]
        )
    wait_until(
        lambda: adapter.call_signed("GET", "order", symbol="COIN1USD", orderId=quote_id)[1].get("status") == "FILLED",
        120,
    )
    log_message(f"the account has 1 fill in COIN0USD and {LATER_FILL_COUNT} later ones in COIN1USD")
    queries = {
        "no bounds": {},
        "orderId": {"orderId": order["orderId"]},
        "fromId": {"fromId": trade["id"]},
        "2 ms period": {"startTime": trade["time"] - 1, "endTime": trade["time"] + 1},
    }
    results = {}
    for name, parameters in queries.items():
        time.sleep(1)
        status, body = adapter.call_signed("GET", "myTrades", symbol="COIN0USD", **parameters)
        log_message(name, status, body)
        results[name] = "correct" if body == [trade] else body if status == 200 else body["code"]
    return set(map(str, results.values())) != {"correct"}, f"myTrades of COIN0USD: {results}"


run_scenario(check_cluster, "--allowance-multiplier 1000")
