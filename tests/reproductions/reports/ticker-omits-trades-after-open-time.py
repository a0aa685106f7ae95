#!/usr/bin/env python3
"""ticker/24hr must count every trade from its own openTime to its closeTime. Needs libfaketime.

One trade is 270 s after a multiple of five minutes, and the ticker is read 23 h 55 min 35 s later.
libfaketime only skips the wait: the stopped cluster restarts with a later clock.
With --control, the ticker is read five minutes earlier.
"""

import glob
import time

from support import IS_CONTROL, SYMBOL, Adapter, run_scenario, wait_until

STEP_S, DAY_S = 300, 86400


def restart_cluster(cluster, unix_time_s):
    [library_path, *_] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") + glob.glob(
        "/usr/lib*/faketime/libfaketimeMT.so.1"
    )
    cluster.run_command("cluster stop")
    offset_s = int(unix_time_s - time.time())
    cluster.environment |= {
        "LD_PRELOAD": library_path,
        "FAKETIME": f"{offset_s:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    cluster.start_nodes()


def check_cluster(cluster):
    step_start_s = (int(time.time()) // STEP_S + 1) * STEP_S
    restart_cluster(cluster, step_start_s + 270)
    cluster.settle_fill(15000, 5000)
    restart_cluster(cluster, step_start_s + DAY_S + 5 - (STEP_S if IS_CONTROL else 0))
    cluster.settle_fill(20000, 500)
    adapter = Adapter(cluster, 3)
    wait_until(lambda: adapter.read_endpoint("ticker/price", symbol=SYMBOL)["price"] == "20.000")
    ticker = adapter.read_endpoint("ticker/24hr", symbol=SYMBOL)
    trades = adapter.read_endpoint(
        "aggTrades", symbol=SYMBOL, startTime=ticker["openTime"], endTime=ticker["closeTime"]
    )
    statistics = {name: ticker[name] for name in ("count", "lowPrice", "volume", "priceChangePercent")}
    summary = (
        f"trades from openTime to closeTime: {[(trade['p'], trade['q']) for trade in trades]}; ticker: {statistics}"
    )
    return ticker["count"] != len(trades), summary


run_scenario(check_cluster)
