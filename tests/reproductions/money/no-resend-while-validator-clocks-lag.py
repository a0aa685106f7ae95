#!/usr/bin/env python3
"""An outage of the validators voids no fill, and wrong clocks expire none (docs/guarantees.md).

The validators are killed, 40 fills are certified, and the matchers are killed too. After an outage
of `OUTAGE_S`, the matchers start, and then the validators, whose clocks continue from the start of
the outage. With `--control`, the validators' clocks are correct. It needs libfaketime.
"""

import glob
import time
from collections import Counter

from bexley import Client, Side
from support import run_cluster, run_main, wait_until

RECEIPT_TTL_S = 30
OUTAGE_S = 45
FILL_COUNT = 40


def select_nodes(role):
    return " ".join(f"--node {role}-{index}" for index in range(4))


def run_case(is_control):
    [library_path, *_] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    with run_cluster(f"--accounts 8 --markets 2 --receipt-ttl-ms {RECEIPT_TTL_S}000") as cluster:
        seller, buyer = cluster.create_trader(0), cluster.create_trader(1)
        seller.place_order(0, Side.SELL, price_ticks=100, quantity_lots=FILL_COUNT)
        cluster.run_command(f"cluster stop --kill {select_nodes('validator')}")
        stopped_at, fill_ids = time.monotonic(), []
        for _ in range(FILL_COUNT):
            fill_ids += buyer.place_order(0, Side.BUY, price_ticks=100, quantity_lots=1).fill_ids
        time.sleep(1)
        assert cluster.client.get_json(f"/fills/{fill_ids[-1]}")["status"] == "certified"
        cluster.run_command(f"cluster stop --kill {select_nodes('matcher')}")
        time.sleep(OUTAGE_S)
        cluster.run_command(f"cluster start {select_nodes('matcher')}")
        client = Client(cluster.gateway_url, cluster.genesis, 90)
        wait_until(lambda: not client.get_json("/status")["is_log_stale"])
        environment, lag_s = cluster.environment, int(time.monotonic() - stopped_at)
        cluster.environment = environment | {
            "LD_PRELOAD": library_path,
            "FAKETIME": "+0" if is_control else f"-{lag_s}",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
        cluster.run_command(f"cluster start {select_nodes('validator')}")
        cluster.environment, started_at, before = environment, time.monotonic(), client.get_status()
        outcomes = Counter(type(client.get_verified_fill(it).outcome).__name__ for it in fill_ids)
        after = client.get_status()
        return set(outcomes) != {"Settled"}, (
            f"verified outcomes {dict(outcomes)}, {time.monotonic() - started_at:.0f} s after all"
            f" nodes were up; meanwhile the validators made {after.height - before.height} blocks,"
            f" and the matchers {after.log_height - before.log_height}"
        )


if __name__ == "__main__":
    run_main(run_case)
