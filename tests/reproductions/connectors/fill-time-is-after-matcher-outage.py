#!/usr/bin/env python3
"""Fills that were acked just before a matcher outage get a time, and a candle, after the outage.

Trigger: 2 of 4 matchers pause for 6 s during continuous trading. --control: they do not pause.
"""

import signal
import threading
import time

from bexley import BexleyError, Ioc, Side
from support import IS_CONTROL, log_message, run_scenario

PAUSED_MATCHERS, PAUSE_S, PAUSE_COUNT = ["matcher-2", "matcher-3"], 6, 6


def check_cluster(cluster):
    cluster.create_trader(0).place_order(0, Side.SELL, price_ticks=100, quantity_lots=1_000_000)
    ack_times_us, stop_event = {}, threading.Event()

    def place_orders(trader):
        while not stop_event.is_set():
            try:
                order = trader.place_order(0, Side.BUY, price_ticks=100, quantity_lots=1, time_in_force=Ioc())
                ack_times_us[str(order.fill_ids[0])] = time.time_ns() // 1000
            except BexleyError as error:
                log_message(repr(error))

    threads = [
        threading.Thread(target=place_orders, args=(cluster.create_trader(account),), daemon=True)
        for account in range(1, 7)
    ]
    for thread in threads:
        thread.start()
    for _ in range(PAUSE_COUNT):
        time.sleep(2)
        if not IS_CONTROL:
            cluster.signal_nodes(PAUSED_MATCHERS, signal.SIGSTOP)
            time.sleep(PAUSE_S)
            cluster.signal_nodes(PAUSED_MATCHERS, signal.SIGCONT)
    time.sleep(2)
    stop_event.set()
    for thread in threads:
        thread.join()
    time.sleep(2)
    fills, cursor = [], "start"
    while cursor:
        page = cluster.read_gateway(f"/markets/0/trades?limit=1000&after={cursor}")
        fills, cursor = fills + page["fills"], page["next_cursor"]
    errors_s = [
        (int(fill["time_us"]) - ack_times_us[fill["id"]]) / 10**6 for fill in fills if fill["id"] in ack_times_us
    ]
    late_count = sum(error_s > 1 for error_s in errors_s)
    return (
        late_count > 0,
        f"{late_count} of {len(errors_s)} fills have a time_us over 1 s after their ack arrived; the maximum is {max(errors_s):.3f} s",
    )


run_scenario(check_cluster)
