#!/usr/bin/env python3
"""One damaged sector in the adapter's journal silently deletes every later order, filled ones too.

Trigger: one 4 KiB sector in the first half of the journal reads as zeros. Each trial damages another
sector of a fresh copy. --control: no sector is damaged.
"""

import shutil
import subprocess

from bexley import Side
from support import IS_CONTROL, Adapter, log_message, run_scenario

ORDER_COUNT, SECTOR_BYTES = 40, 4096
SECTOR_INDEXES = range(2, 8)


def check_cluster(cluster):
    cluster.create_trader(0).place_order(0, Side.SELL, price_ticks=1000, quantity_lots=ORDER_COUNT)
    adapter = Adapter(cluster, 1).start_process()
    for index in range(ORDER_COUNT):
        assert adapter.place_order("BUY", "1.000", "0.001", newClientOrderId=f"order-{index}")["status"] == "FILLED"
    adapter.kill_process()
    original_directory, adapter.state_directory = adapter.state_directory, cluster.root_directory / "copy"
    results = []
    for sector_index in SECTOR_INDEXES:
        shutil.rmtree(adapter.state_directory, ignore_errors=True)
        subprocess.check_call(["cp", "--archive", "--sparse=always", original_directory, adapter.state_directory])
        if not IS_CONTROL:
            with open(min(adapter.state_directory.glob("orders/*.jnl")), "r+b") as journal:
                journal.seek(sector_index * SECTOR_BYTES)
                journal.write(bytes(SECTOR_BYTES))
        adapter.log_path.write_text("")
        try:
            adapter.start_process()
        except ChildProcessError:
            results.append("refused to start")
            continue
        answers = [
            adapter.call_signed("GET", "order", symbol="COIN0USD", origClientOrderId=f"order-{index}")[1]
            for index in range(ORDER_COUNT)
        ]
        results.append(sum(answer.get("code") == -2013 for answer in answers))
        log_message(f"sector_index={sector_index}: log={adapter.log_path.read_text()!r}")
        adapter.kill_process()
    return any(
        result not in (0, "refused to start") for result in results
    ), f"FILLED orders, of {ORDER_COUNT}, that get -2013 in each trial: {results}"


run_scenario(check_cluster)
