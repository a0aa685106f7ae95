#!/usr/bin/env python3
"""Fails a `fills:` subscription over to a gateway that is about one second behind.

`--control` leaves the second gateway current.
"""

import signal
import threading
import time

from support import IS_CONTROL, log_message, run_test

PARTITION_DURATION_S = 1.5


def receive_final_fill(subscription):
    while True:
        message = subscription.receive_message(30)
        if message.type == "fill" and message.data["status"] != "certified":
            return message.data["id"]


def check_subscription_failover(cluster):
    from bexley import GatewayError, Side

    cluster.create_cluster(gateway_count=2)
    cluster.start_cluster()
    client = cluster.create_python_client(cluster.gateway_urls)
    seller, buyer = (cluster.create_python_trader(client, account) for account in (0, 1))
    seller.place_order(0, Side.SELL, price_ticks=100, quantity_lots=10)
    subscription = client.subscribe("fills:1")
    if not IS_CONTROL:
        cluster.partition_node("gateway-1")
    buyer.place_order(0, Side.BUY, price_ticks=100, quantity_lots=1)
    log_message(f"gateway-0 delivered final fill {receive_final_fill(subscription)}")
    if IS_CONTROL:
        time.sleep(1)
    cluster.send_signal(["gateway-0"], signal.SIGKILL)
    threading.Timer(PARTITION_DURATION_S, cluster.clear_faults).start()
    cluster.spawn_command(
        "order", "place", "--account", 1, "--market", 0, "--side", "buy", "--price-ticks", 100, "--quantity-lots", 1
    )
    started_at = time.monotonic()
    try:
        fill_id = receive_final_fill(subscription)
    except GatewayError as error:
        return True, f"the subscription raised after {time.monotonic() - started_at:.2f} s: {error}"
    return fill_id != "0-0-2", f"the subscription continued on gateway-1 with fill {fill_id}"


run_test(check_subscription_failover)
