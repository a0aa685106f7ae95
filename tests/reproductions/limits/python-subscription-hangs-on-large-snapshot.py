#!/usr/bin/env python3
"""Subscribes to `orders:0` with 110,000 resting orders (20,000 with `--control`).

`receive_message(timeout_s)` must return the snapshot or raise an error.
"""

import queue
import threading
from concurrent.futures import ThreadPoolExecutor

from bexley.actions import Gtc, Place, SelfTradeMode, Side
from support import run_cluster, run_main

ACTIONS_PER_REQUEST = 250
RECEIVE_TIMEOUT_S = 10
HANG_TIMEOUT_S = 45


def place_orders(trader, request_index):
    first_order_id = 1 + request_index * ACTIONS_PER_REQUEST
    actions = [
        Place(order_id, 0, Side.SELL, Gtc(), SelfTradeMode.CANCEL_MAKER, 10_000, 1)
        for order_id in range(first_order_id, first_order_id + ACTIONS_PER_REQUEST)
    ]
    results = trader.submit_actions(actions)
    assert all(result.resting_lots == 1 for result in results), results[-1]


def receive_snapshot(subscription, outcomes):
    try:
        message = subscription.receive_message(timeout_s=RECEIVE_TIMEOUT_S)
        outcomes.put(f"returned {message.type} with {len(message.data['orders'])} orders")
    except Exception as error:
        outcomes.put(f"raised {error!r}")
    subscription.close()


def run_case(is_control):
    order_count = 20_000 if is_control else 110_000
    with run_cluster(
        "--accounts 8 --markets 2 --allowance-multiplier 100000 --max-open-orders-per-account 200000"
    ) as cluster:
        trader = cluster.create_trader(0)
        with ThreadPoolExecutor(4) as pool:
            request_indexes = range(order_count // ACTIONS_PER_REQUEST)
            list(pool.map(lambda index: place_orders(trader, index), request_indexes))
        assert len(cluster.client.list_orders(0)) == order_count
        outcomes = queue.Queue()
        arguments = (cluster.client.subscribe("orders:0"), outcomes)
        threading.Thread(target=receive_snapshot, args=arguments, daemon=True).start()
        call = f"with order_count={order_count}, receive_message(timeout_s={RECEIVE_TIMEOUT_S})"
        try:
            return False, f"{call} {outcomes.get(timeout=HANG_TIMEOUT_S)}"
        except queue.Empty:
            return True, f"{call} neither returned nor raised in {HANG_TIMEOUT_S} s"


run_main(run_case)
