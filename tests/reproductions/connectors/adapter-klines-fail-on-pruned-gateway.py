#!/usr/bin/env python3
"""On a gateway that has deleted fills, klines and avgPrice fail, although the candles remain.

Trigger: fill_retention_hours = 4, and two restarts of the cluster, each three hours later. --control: it is 0.
"""

from bexley import Side
from support import IS_CONTROL, Adapter, run_scenario, wait_until

SYMBOL = "COIN0USD"


def check_cluster(cluster):
    for account, side in [(2, Side.BUY), (0, Side.SELL)]:
        cluster.create_trader(account).place_order(0, side, price_ticks=10_000, quantity_lots=1000)
    [fill] = wait_until(lambda: cluster.read_gateway("/markets/0/trades")["fills"])
    time_ms = int(fill["time_us"]) // 1000
    for _ in range(2):
        cluster.advance_clock()
    wait_until(lambda: IS_CONTROL or not cluster.read_gateway("/markets/0/trades")["fills"])
    wait_until(lambda: int(cluster.read_gateway("/status")["candles_closed_before_us"]) > (time_ms + 3_600_000) * 1000)
    adapter = Adapter(cluster, 4).start_process()
    answers = [
        adapter.call_public("klines", symbol=SYMBOL, interval="1m", limit=5),
        adapter.call_public("klines", symbol=SYMBOL, interval="1s", limit=2, startTime=0),
        adapter.call_public("avgPrice", symbol=SYMBOL),
        adapter.call_public("klines", symbol="COIN1USD", interval="1m"),
    ]
    if any(status != 200 for status, _ in answers):
        return True, f"the answers are {answers}"
    newest, oldest, average, untraded = (body for _, body in answers)
    is_correct = (
        [(float(kline[4]), kline[8]) for kline in newest] == [(10, 0)] * 5
        and [(kline[0] // 1000 - time_ms // 1000, kline[8]) for kline in oldest] == [(0, 1), (1, 0)]
        and (float(average["price"]), average["closeTime"] // 1000) == (10, time_ms // 1000)
        and untraded == []
    )
    return not is_correct, f"the answers are {answers}"


run_scenario(
    check_cluster, "", lambda cluster: cluster.set_gateway_option(0, "fill_retention_hours", 0 if IS_CONTROL else 4)
)
