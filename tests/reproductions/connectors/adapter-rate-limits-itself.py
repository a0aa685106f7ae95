#!/usr/bin/env python3
"""Taker orders make the adapter exceed its gateway's read limit, and it then refuses orders with -1001.

No fault is needed. Trigger: 150 marketable orders a second with the default response type, FULL, in a
market with 70,000 earlier fills. --control: the same orders with newOrderRespType=RESULT.
"""

import collections
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from bexley import Ioc, Place, SelfTradeMode, Side
from support import IS_CONTROL, Adapter, log_message, run_scenario

ORDERS_PER_SECOND, DURATION_S = 150, 20


def check_cluster(cluster):
    cluster.create_trader(0).place_order(0, Side.SELL, price_ticks=100, quantity_lots=200_000)
    other_buyer, order_ids = cluster.create_trader(2), itertools.count(1)
    for _ in range(280):
        other_buyer.submit_actions(
            [Place(next(order_ids), 0, Side.BUY, Ioc(), SelfTradeMode.CANCEL_MAKER, 100, 1) for _ in range(250)]
        )
    adapter = Adapter(cluster, 1).start_process()
    time.sleep(2)
    parameters = {"newOrderRespType": "RESULT"} if IS_CONTROL else {}

    def send_order():
        status, body = adapter.send_order("BUY", "0.100", "0.001", timeInForce="IOC", **parameters)
        if status != 200:
            return body["code"]
        return body["status"] + ("" if IS_CONTROL or "fills" in body else " without fills")

    with ThreadPoolExecutor(200) as pool:
        futures, start_time = [], time.monotonic()
        for index in range(ORDERS_PER_SECOND * DURATION_S):
            time.sleep(max(0, start_time + index / ORDERS_PER_SECOND - time.monotonic()))
            futures.append(pool.submit(send_order))
    counts = collections.Counter(future.result() for future in futures)
    log_lines = [line for line in adapter.log_path.read_text().splitlines() if "max_weight_per_second" in line]
    log_message(f"{len(log_lines)} log lines such as:", log_lines[:1])
    return bool(log_lines) and counts[-1001] > 0 or counts["FILLED without fills"] > 0, f"answers: {dict(counts)}"


run_scenario(check_cluster, "--allowance-multiplier 1000")
