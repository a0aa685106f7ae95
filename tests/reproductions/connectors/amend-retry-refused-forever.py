#!/usr/bin/env python3
"""An amend that never executed blocks every retry with "would change no state", also after a restart.

Trigger: the HTTP client times out (closes its connection) while the matchers have no quorum.
--control: the client waits for the adapter's error instead.
"""

import time

from support import IS_CONTROL, Adapter, log_message, run_scenario, wait_until

STOPPED_MATCHERS = ["matcher-2", "matcher-3"]


def check_cluster(cluster):
    adapter = Adapter(cluster, 0, "--cancel-after-s 0").start_process()
    order_id = adapter.place_order("BUY", "1.000", "0.100")["orderId"]
    selector = {"symbol": "COIN0USD", "orderId": order_id}

    def amend_order(**options):
        return adapter.call_signed("PUT", "order/amend/keepPriority", newQty="0.010", **selector, **options)

    cluster.stop_nodes(STOPPED_MATCHERS)
    try:
        log_message("first amend:", amend_order(recvWindow=3000, timeout_s=30 if IS_CONTROL else 1))
    except TimeoutError:
        log_message("first amend: the client closed its connection after 1 s")
    time.sleep(6)
    cluster.restart_nodes(STOPPED_MATCHERS)
    cluster.wait_for_gateway()
    wait_until(lambda: adapter.call_signed("GET", "order", **selector)[0] == 200)
    [order] = cluster.list_resting_orders(0)
    assert order["quantity_lots"] == "100", f"the first amend executed: order={order}"
    answers = [amend_order()]
    log_message("retry:", answers[0])
    if answers[0][0] != 200:
        adapter.kill_process()
        adapter.start_process()
        answers.append(amend_order())
        log_message("retry after an adapter restart:", answers[1])
    [order] = cluster.list_resting_orders(0)
    codes = [body.get("code", status) for status, body in answers]
    return (
        -2038 in codes,
        f"retries of newQty=10 lots returned {codes}; the order rests with quantity_lots={order['quantity_lots']}",
    )


run_scenario(check_cluster)
