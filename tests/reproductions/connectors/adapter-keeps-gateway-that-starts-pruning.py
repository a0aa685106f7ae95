#!/usr/bin/env python3
"""A running adapter keeps a gateway that starts to delete fills, and myTrades silently omits settled trades.

Trigger: the gateway has fill_retention_hours = 1, and an hour begins. --control: fill_retention_hours = 0.
libfaketime only skips the wait: the cluster stops, and restarts 25 s before the end of the next hour.
"""

import glob
import re
import time

from bexley import Side
from support import IS_CONTROL, Adapter, log_message, run_scenario, wait_until

get_real_time_ns = time.time_ns


def set_clock(cluster, unix_time_s):
    """Sets the clock of this script, and of the processes that it starts from now on."""
    offset_s = unix_time_s - get_real_time_ns() // 10**9
    [library, *_] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") + glob.glob(
        "/usr/lib*/faketime/libfaketimeMT.so.1"
    )
    cluster.environment |= {"LD_PRELOAD": library, "FAKETIME": f"{offset_s:+d}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    time.time_ns = lambda: get_real_time_ns() + offset_s * 10**9
    time.time = lambda: time.time_ns() / 10**9


def configure_cluster(cluster):
    path = cluster.directory / "nodes/gateway-0/config.toml"
    text, count = re.subn(
        r"(?m)^fill_retention_hours = 0", f"fill_retention_hours = {int(not IS_CONTROL)}", path.read_text()
    )
    assert count == 1, f"{path} has no fill_retention_hours"
    path.write_text(text)


def create_fill(cluster, adapter):
    cluster.create_trader(0).place_order(0, Side.SELL, price_ticks=1000, quantity_lots=5)
    assert adapter.place_order("BUY", "1.000", "0.005")["status"] == "FILLED"


def check_cluster(cluster):
    adapter = Adapter(cluster, 1).start_process()
    create_fill(cluster, adapter)
    adapter.kill_process()
    cluster.run_command("cluster stop")
    pruning_time_s = (int(time.time()) // 3600 + 2) * 3600
    set_clock(cluster, pruning_time_s - 25)
    cluster.start_nodes()
    adapter.start_process()
    create_fill(cluster, adapter)

    def list_trade_ids():
        status, body = adapter.call_signed("GET", "myTrades", symbol="COIN0USD")
        return [trade["id"] for trade in body] if status == 200 else body["code"]

    assert list_trade_ids() == [1, 2]
    wait_until(lambda: time.time() > pruning_time_s + 12)
    log_message("first_fill_height:", cluster.read_gateway("/status")["first_fill_height"])
    log_message("klines:", str(adapter.call_public("klines", symbol="COIN0USD", interval="1h"))[:400])
    trade_ids = list_trade_ids()
    return trade_ids not in (
        [1, 2],
        -1001,
    ), f"myTrades returned the IDs [1, 2] before the hour began, and {trade_ids} 12 s after"


run_scenario(check_cluster, configure_cluster=configure_cluster)
