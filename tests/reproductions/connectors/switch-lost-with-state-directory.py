#!/usr/bin/env python3
"""An adapter that has recovered resting orders without its state directory removes their dead-man's switch.

Trigger: the state directory is lost; the new adapter recovers the resting order, places and cancels
another one, and is killed. --control: the state directory is kept.
"""

import shutil
import time

from support import IS_CONTROL, Adapter, log_message, run_scenario

CANCEL_AFTER_S = 10


def check_cluster(cluster):
    adapter = Adapter(cluster, 0, f"--cancel-after-s {CANCEL_AFTER_S}").start_process()
    order_id = adapter.place_order("BUY", "1.000", "0.100")["orderId"]
    adapter.kill_process()
    if not IS_CONTROL:
        shutil.rmtree(adapter.state_directory)
    adapter.start_process()
    other_id = adapter.place_order("BUY", "0.900", "0.100")["orderId"]
    assert adapter.call_signed("DELETE", "order", symbol="COIN0USD", orderId=other_id)[0] == 200
    time.sleep(1)
    open_ids = [order["orderId"] for order in adapter.call_signed("GET", "openOrders")[1]]
    assert open_ids == [order_id], f"open_ids={open_ids}; expected order_id={order_id}"
    log_message("cancel_all_time_us:", cluster.read_gateway("/accounts/0")["cancel_all_time_us"])
    adapter.kill_process()
    time.sleep(2.5 * CANCEL_AFTER_S)
    order_count = len(cluster.list_resting_orders(0))
    return (
        order_count > 0,
        f"{order_count} order(s) rest {2.5 * CANCEL_AFTER_S} s after the kill with --cancel-after-s {CANCEL_AFTER_S}",
    )


run_scenario(check_cluster)
