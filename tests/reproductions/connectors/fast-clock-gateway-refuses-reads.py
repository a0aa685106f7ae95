#!/usr/bin/env python3
"""A current gateway whose clock is 10 or 100 s fast must serve books, and give requests and transfers an outcome.

With `--control`, its clock is right.
"""

import time

from bexley import Client, GatewayError, Side, SigningKey, Trader, Transfer
from support import IS_CONTROL, enter_network_namespace, run_scenario, wait_until


def check_gateway(cluster):
    end_time_us = time.time_ns() // 1000 + 20 * 10**6

    def is_book_served():
        return cluster.call_gateway("/markets/0/book")[0] == 200

    wait_until(lambda: is_book_served() or int(cluster.read_gateway("/status")["settlement_time_us"]) > end_time_us)
    if not is_book_served():
        return True, "the gateway serves no book"
    cluster.wait_for_gateway()
    clock_error_s = abs(int(cluster.read_gateway("/status")["server_time_us"]) / 1e6 - time.time())
    trader = cluster.create_trader(1)
    trader.place_order(0, Side.BUY, price_ticks=10_000, quantity_lots=1000)
    trader.execute_operation(Transfer(2, 0, 1))
    error_code = None
    try:
        stranger = Trader(Client(cluster.gateway_urls[0], cluster.genesis), 1, SigningKey.derive_test_key(0, 0))
        stranger.place_order(0, Side.BUY, price_ticks=10_000, quantity_lots=1000)
    except GatewayError as error:
        error_code = error.code
    return error_code != "request_rejected" or clock_error_s > 5, f"{error_code=}, {clock_error_s=:.2f}"


def check_cluster(cluster):
    cluster.stop_nodes(["gateway-0"])
    for offset_s in (10, 100):
        cluster.set_clock_offset(0 if IS_CONTROL else offset_s)
        process = cluster.spawn_node("gateway-0")
        has_bug, summary = check_gateway(cluster)
        if has_bug:
            break
        process.terminate()
        process.wait()
    return has_bug, f"{offset_s=}: {summary}"


enter_network_namespace()
run_scenario(check_cluster)
