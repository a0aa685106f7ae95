#!/usr/bin/env python3
"""Reads above the read budget close the same address's order-entry WebSocket at its next keep-alive ping.

No fault is needed. --control: the reads stay within the budget.
"""

import collections
import threading
import time

from bexley import Client, GatewayError, Ioc, Place, SelfTradeMode, Side, SigningKey, Trader
from support import ACCOUNT_SEED, IS_CONTROL, run_scenario


def check_cluster(cluster):
    client = Client(cluster.gateway_urls, cluster.genesis)
    trader = Trader(client, 0, SigningKey.derive_test_key(ACCOUNT_SEED, 0))
    read_counts, stop_event = collections.Counter(), threading.Event()

    def read_blocks():
        while not stop_event.wait(0.1 if IS_CONTROL else 0.005):
            read_counts[cluster.call_gateway("/blocks/1")[0]] += 1

    for _ in range(3):
        threading.Thread(target=read_blocks, daemon=True).start()
    start_time = time.monotonic()
    with client.open_order_stream() as stream:
        try:
            for order_id in range(300):
                action = Place(order_id, 0, Side.BUY, Ioc(), SelfTradeMode.CANCEL_MAKER, 10, 1)
                stream.submit_request(trader.sign_actions([action])).result()
                time.sleep(0.02)
        except GatewayError as error:
            close_reason = stream._connection.close_reason
            assert close_reason == "rate_limited", f"close_reason={close_reason} error={error}"
            return (
                True,
                f"order {order_id} failed after {time.monotonic() - start_time:.1f} s: {error}; close_reason={close_reason}; reads: {dict(read_counts)}",
            )
        finally:
            stop_event.set()
    return False, f"300 acks; reads: {dict(read_counts)}"


run_scenario(check_cluster, "--gateways 2")
