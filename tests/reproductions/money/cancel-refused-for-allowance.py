#!/usr/bin/env python3
"""A request that holds only cancels, and removes a resting order, is accepted at any debt.

The promise is in docs/limits.md. A maker above its allowance cancels its three quotes in one
request, but two of them have just filled. Other accounts send unlocks within their own burst
allowances. With `--control`, they send nothing.
"""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from bexley import Cancel, GatewayError, Side, Unlock
from support import run_cluster, run_main

ACCOUNT_COUNT = 400
FLOOD_THREAD_COUNT = 32
UNLOCKS = [Unlock(0, 1)] * 256


def run_case(is_control):
    with run_cluster(f"--accounts {ACCOUNT_COUNT} --markets 2") as cluster:
        maker, terms = cluster.create_trader(0), {"price_ticks": 100, "quantity_lots": 1}
        for order_id in (1, 2, 3):
            maker.place_order(0, Side.SELL, client_order_id=order_id, **terms)
        cluster.create_trader(1).place_order(0, Side.BUY, price_ticks=100, quantity_lots=2)
        for _ in range(3):
            maker.submit_actions(UNLOCKS)
        is_finished = threading.Event()

        def submit_unlocks(account):
            if not is_finished.is_set():
                with contextlib.suppress(GatewayError):
                    cluster.create_trader(account).submit_actions(UNLOCKS[:64])

        with ThreadPoolExecutor(FLOOD_THREAD_COUNT) as executor:
            executor.map(submit_unlocks, [] if is_control else 3 * list(range(2, ACCOUNT_COUNT)))
            time.sleep(3)
            started_at, errors = time.monotonic(), []
            while time.monotonic() < started_at + 20:
                try:
                    maker.submit_actions([Cancel(order_id, 0) for order_id in (1, 2, 3)])
                    break
                except GatewayError as error:
                    errors.append(error)
            duration_s = time.monotonic() - started_at
            status = cluster.client.get_order(0, 3).order.status
            is_finished.set()
        return bool(errors), (
            f"after {duration_s:.0f} s the last quote is {status}; {len(errors)} cancel requests failed {errors[-1:]}"
        )


if __name__ == "__main__":
    run_main(run_case)
