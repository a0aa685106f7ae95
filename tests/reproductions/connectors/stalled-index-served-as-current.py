#!/usr/bin/env python3
"""While its disk stalls, a gateway serves old history as current, and is_ready stays true.

Trigger: writes to the file system of gateway 1's data directory stall (fsfreeze). --control: they do not.
It needs root, for a loop mount.
"""

import shutil
import subprocess
import time

from bexley import Side
from support import IS_CONTROL, log_message, run_scenario


def check_cluster(cluster):
    image_path = cluster.root_directory / "disk.img"
    mount_point = cluster.directory / "nodes/gateway-1/data"
    cluster.stop_nodes(["gateway-1"])
    shutil.rmtree(mount_point)
    mount_point.mkdir()
    subprocess.check_call(["truncate", "--size", "2G", image_path])
    subprocess.check_call(["mkfs.ext4", "-q", image_path])
    subprocess.check_call(["mount", "-o", "loop", image_path, mount_point])
    cluster.mount_points.append(mount_point)
    cluster.restart_nodes(["gateway-1"])
    cluster.wait_for_gateway(1)
    seller, buyer = cluster.create_trader(0), cluster.create_trader(1)
    seller.place_order(0, Side.SELL, price_ticks=1000, quantity_lots=10_000)
    if not IS_CONTROL:
        subprocess.check_call(["fsfreeze", "--freeze", mount_point])
    try:
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            [fill_id] = buyer.place_order(0, Side.BUY, price_ticks=1000, quantity_lots=1).fill_ids
            time.sleep(0.02)
        time.sleep(7)
        gateway_status = cluster.call_gateway("/status", 1)[1]
        log_message(
            {
                name: gateway_status[name]
                for name in ("is_ready", "is_log_stale", "is_settlement_stale", "height", "indexed_height")
            }
        )
        assert cluster.read_gateway(f"/fills/{fill_id}")["status"] == "settled"
        _, lookup = cluster.call_gateway(f"/fills/{fill_id}", 1)
        page_status, page = cluster.call_gateway("/accounts/1/fills?limit=1", 1)
    finally:
        if not IS_CONTROL:
            subprocess.check_call(["fsfreeze", "--unfreeze", mount_point])
    newest_id = page["fills"][-1]["id"] if page_status == 200 else page["code"]
    has_bug = page_status == 200 and newest_id != str(fill_id)
    return (
        has_bug,
        f"7 s after fill {fill_id} settled: is_ready={gateway_status['is_ready']}, the newest final fill is {newest_id}, and its lookup returns {lookup.get('status', lookup.get('code'))}",
    )


run_scenario(check_cluster, "--gateways 2")
