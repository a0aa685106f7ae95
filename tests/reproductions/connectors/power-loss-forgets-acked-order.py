#!/usr/bin/env python3
"""After a power loss, the adapter says that an acked order does not exist.

The adapter's machine loses power 2 s after the ack, and returns after the dead-man's switch has cancelled
the order and the gateway has forgotten it (other accounts make 540,000 order changes: 5 to 9 s of peak load).
--control: the adapter is killed at the same moment, but its disk keeps the unsynced writes.
It needs root, for a loop mount.
"""

import itertools
import subprocess
import time

from bexley import CancelAll, Gtc, Place, SelfTradeMode, Side
from support import IS_CONTROL, Adapter, log_message, run_scenario, wait_until


def mount_image(cluster, image_path):
    mount_point = image_path.with_suffix("")
    mount_point.mkdir()
    subprocess.check_call(["mount", "-o", "loop", image_path, mount_point])
    cluster.mount_points.append(mount_point)
    return mount_point


def check_cluster(cluster):
    image_path, copy_path = cluster.root_directory / "before.img", cluster.root_directory / "after.img"
    subprocess.check_call(["truncate", "--size", "200M", image_path])
    subprocess.check_call(["mkfs.ext4", "-q", image_path])
    mount_point = mount_image(cluster, image_path)
    adapter = Adapter(cluster, 0, state_directory=mount_point / "adapter").start_process()
    subprocess.check_call(["sync", "--file-system", mount_point])
    order = adapter.place_order("BUY", "1.000", "0.100", newClientOrderId="first")
    log_message(f"acked: orderId={order['orderId']} status={order['status']}")
    time.sleep(2)
    adapter.kill_process()
    if IS_CONTROL:
        subprocess.check_call(["sync", "--file-system", mount_point])
    # The image holds only the writes that reached the block device.
    subprocess.check_call(["cp", "--sparse=always", image_path, copy_path])
    wait_until(lambda: not cluster.list_resting_orders(0))
    log_message("the dead-man's switch has cancelled the order")
    trader, order_ids = cluster.create_trader(5), itertools.count(1)
    for _ in range(1080):
        actions = [Place(next(order_ids), 1, Side.BUY, Gtc(), SelfTradeMode.CANCEL_MAKER, 100, 1) for _ in range(250)]
        trader.submit_actions([*actions, CancelAll()])
    wait_until(lambda: cluster.read_gateway(f"/accounts/0/orders/{order['orderId']}")["order"] is None, 120)
    log_message("the gateway has forgotten the order")
    adapter.state_directory = mount_image(cluster, copy_path) / "adapter"
    adapter.start_process()
    time.sleep(3)
    status, body = adapter.call_signed("GET", "order", symbol="COIN0USD", origClientOrderId="first")
    log_message("by orderId:", adapter.call_signed("GET", "order", symbol="COIN0USD", orderId=order["orderId"]))
    order_count = len(adapter.call_signed("GET", "allOrders", symbol="COIN0USD")[1])
    return status != 200, f"GET order returned {body.get('status', body)}; allOrders lists {order_count} order(s)"


run_scenario(check_cluster, "--allowance-multiplier 1000")
