#!/usr/bin/env python3
"""In a settlement backlog, one matcher hangs while it has an order. The order's stream is closed, and the gateway sees that.

The client resends the order through another gateway, and then sends a cancel-all. --control: no matcher hangs.
"""

import contextlib
import signal
import time

from bexley import CancelAll, Client, SigningKey
from key_invalidation import sign_order
from support import ACCOUNT_SEED, IS_CONTROL, log_message, run_scenario, wait_until

VALIDATORS = [f"validator-{index}" for index in range(4)]


def check_cluster(cluster):
    trader = cluster.create_trader(0)
    trader.submit_action(CancelAll())
    cluster.signal_nodes(VALIDATORS, signal.SIGSTOP)
    time.sleep(13)
    order = sign_order(cluster, trader, SigningKey.derive_test_key(ACCOUNT_SEED, 0))
    with trader._client.open_order_stream() as stream:
        if not IS_CONTROL:
            cluster.signal_nodes(["matcher-0"], signal.SIGSTOP)
        stream.submit_request(order)
        time.sleep(1)
    time.sleep(1.5)
    with Client(cluster.gateway_urls[1], cluster.genesis).open_order_stream() as stream:
        resend = stream.submit_request(order)
        cancel_ack = stream.submit_request(trader.sign_actions([CancelAll()])).result(10)
        log_message(f"the cancel-all has an ack at height {cancel_ack.log_height}; the resend:", resend.exception(10))
    # The backlog must outlast the first gateway's next retry, which records the order as failed.
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: cluster.call_gateway("/accounts/0/orders/5")[1].get("order"), timeout_s=15)
    cluster.signal_nodes(VALIDATORS, signal.SIGCONT)
    time.sleep(9)
    orders = cluster.list_resting_orders(0)
    return orders, f"orders that rest after the cancel-all: {[it['client_order_id'] for it in orders]}"


run_scenario(check_cluster, "--gateways 2 --receipt-ttl-ms 20000")
