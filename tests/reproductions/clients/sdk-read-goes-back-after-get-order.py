#!/usr/bin/env python3
"""Reads `get_order` and then `get_trading_account` while one matcher is partitioned for under 5 s.

Each client reads from a random matcher, so several clients run. `--control` has no partition.
"""

import time

from sdk_support import SdkDriver, build_driver
from support import IS_CONTROL, log_message, run_test

CLIENT_COUNT = 6


def check_monotonic_reads(cluster):
    binary_path = build_driver(cluster)
    cluster.create_cluster()
    cluster.start_cluster()
    readers = [SdkDriver(cluster, binary_path, 0) for _ in range(CLIENT_COUNT)]
    violation_count = read_count = 0
    for index, matcher in enumerate(cluster.list_names("matcher")):
        order_id = index + 1
        cluster.run_command(
            "order",
            "place",
            "--account",
            0,
            "--market",
            0,
            "--side",
            "sell",
            "--price-ticks",
            100,
            "--quantity-lots",
            1,
            "--client-order-id",
            order_id,
        )
        # The buyer's home matcher is not the partitioned one.
        buyer = SdkDriver(cluster, binary_path, index + 5)
        time.sleep(1)
        if not IS_CONTROL:
            cluster.partition_node(matcher)
        buyer.execute_call("buy", order_id, 1)
        for reader in readers:
            order = reader.execute_call("get_order", order_id)["ok"]
            _, account = reader.execute_call("get_trading_account")["ok"]
            open_ids = [int(view["order"]["client_order_id"]) for view in account["open_orders"]]
            read_count += 1
            if order["status"] == "filled" and order_id in open_ids:
                violation_count += 1
                log_message(
                    f"{matcher} partitioned: get_order({order_id}) returned filled; "
                    f"the next get_trading_account lists it as resting"
                )
        cluster.clear_faults()
        time.sleep(5)
    return violation_count > 0, f"{violation_count} of {read_count} reads went back in time"


run_test(check_monotonic_reads)
