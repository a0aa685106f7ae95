#!/usr/bin/env python3
"""While both chains are ahead of the gateway's clock, closed klines and avgPrice omit settled fills.

Trigger: the matchers and the validators restart three hours ahead. --control: the gateway and the adapter do too.
"""

import os

from bexley import Side
from support import IS_CONTROL, Adapter, run_scenario, wait_until

SYMBOL = "COIN0USD"


def check_cluster(cluster):
    cluster.advance_clock()
    if not IS_CONTROL:
        cluster.environment = {**cluster.environment, "LD_PRELOAD": os.environ.get("LD_PRELOAD", "")}
        cluster.stop_nodes(["gateway-0"])
        cluster.restart_nodes(["gateway-0"])
        cluster.wait_for_gateway()
    for price_ticks in [10_000, 10_200]:
        for account, side in [(2, Side.BUY), (0, Side.SELL)]:
            cluster.create_trader(account).place_order(0, side, price_ticks=price_ticks, quantity_lots=1000)
    fills = wait_until(lambda: len(page := cluster.read_gateway("/markets/0/trades")["fills"]) == 2 and page)
    times_ms = [int(fill["time_us"]) // 1000 for fill in fills]
    wait_until(lambda: int(cluster.read_gateway("/status")["candles_closed_before_us"]) > (max(times_ms) + 1000) * 1000)
    adapter = Adapter(cluster, 4).start_process()
    _, klines = adapter.call_public("klines", symbol=SYMBOL, interval="1s", startTime=min(times_ms) - 1000)
    _, average = adapter.call_public("avgPrice", symbol=SYMBOL)
    actual = (sum(kline[8] for kline in klines), float(average["price"]))
    return actual != (2, 10.1), f"the fill count and the average price are {actual}"


run_scenario(check_cluster)
