#!/usr/bin/env python3
"""After a power loss, the adapter says that an acked order does not exist.

Trigger: the adapter's machine loses power 2 s after the ack. It returns after its switch has cancelled the order, the
matchers have forgotten it, and the gateway has lost its order history. --control: the disk keeps the unsynced writes.
"""

import shutil
import subprocess
import time

from support import IS_CONTROL, Adapter, run_scenario, wait_until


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
    adapter = Adapter(cluster, 0, "--cancel-after-s 10", state_directory=mount_point / "adapter").start_process()
    subprocess.check_call(["sync", "--file-system", mount_point])
    order_id = adapter.place_order("BUY", "1.000", "0.100", newClientOrderId="first")["orderId"]
    time.sleep(2)
    adapter.kill_process()
    if IS_CONTROL:
        subprocess.check_call(["sync", "--file-system", mount_point])
    # The image holds only the writes that reached the block device.
    subprocess.check_call(["cp", "--sparse=always", image_path, copy_path])

    def is_forgotten():
        """A restart replays the blocks since the last snapshot, so one may not suffice."""
        time.sleep(10)
        cluster.stop_nodes(["gateway-0"])
        [history_directory] = cluster.root_directory.glob("**/order-history-v*")
        shutil.rmtree(history_directory)
        cluster.restart_nodes(["gateway-0"])
        cluster.wait_for_gateway()
        return cluster.read_gateway(f"/accounts/0/orders/{order_id}")["order"] is None

    wait_until(is_forgotten, 300)
    adapter.state_directory = mount_image(cluster, copy_path) / "adapter"
    adapter.start_process()
    time.sleep(3)
    status, body = adapter.call_signed("GET", "order", symbol="COIN0USD", origClientOrderId="first")
    return status != 200, f"GET order returned {body.get('status', body)}"


run_scenario(check_cluster)
