#!/usr/bin/env python3
"""An amend that executes after its client has timed out loses its newClientOrderId.

Trigger: the matchers pause for 1.5 s, and the client's HTTP timeout is 0.5 s. --control: the client waits.
"""

import contextlib
import signal
import threading
import time

from support import IS_CONTROL, Adapter, run_scenario

PAUSED_MATCHERS = [f"matcher-{index}" for index in range(4)]


def check_cluster(cluster):
    adapter = Adapter(cluster, 0).start_process()
    order_id = adapter.place_order("BUY", "1.000", "0.100", newClientOrderId="old")["orderId"]
    cluster.signal_nodes(PAUSED_MATCHERS, signal.SIGSTOP)
    threading.Timer(1.5, cluster.signal_nodes, (PAUSED_MATCHERS, signal.SIGCONT)).start()
    with contextlib.suppress(TimeoutError):
        parameters = {"symbol": "COIN0USD", "origClientOrderId": "old", "newClientOrderId": "new", "newQty": "0.010"}
        adapter.call_signed("PUT", "order/amend/keepPriority", timeout_s=30 if IS_CONTROL else 0.5, **parameters)
    time.sleep(12)
    order = adapter.call_signed("GET", "order", symbol="COIN0USD", orderId=order_id)[1]
    assert order["origQty"] == "0.010", f"the amend did not execute: order={order}"
    status, body = adapter.call_signed("DELETE", "order", symbol="COIN0USD", origClientOrderId="new")
    order_count = len(cluster.list_resting_orders(0))
    return (
        status != 200,
        f"the amend executed; a cancel by its newClientOrderId returned {body.get('status', body)}; {order_count} order(s) rest",
    )


run_scenario(check_cluster)
