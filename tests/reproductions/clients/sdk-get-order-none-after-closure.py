#!/usr/bin/env python3
"""An order's fill settles and its ack is lost. A forced rotation precedes `Trader::get_order`.

`--control` rotates without `--force`.
"""

import time

from sdk_support import SdkDriver, build_driver
from support import IS_CONTROL, log_message, require, run_test

ORDER_ID = 77
RETENTION_END_S = 40


def check_order_lookup(cluster):
    binary_path = build_driver(cluster)
    cluster.create_cluster(gateway_count=1)
    cluster.start_cluster()
    cluster.run_command(
        "order", "place", "--account", 0, "--market", 0, "--side", "sell", "--price-ticks", 100, "--quantity-lots", 100
    )
    driver = SdkDriver(cluster, binary_path, 1)
    require("ok" in driver.execute_call("buy", 1, 1), "the first order failed")
    cluster.add_fault(f"tcp sport {cluster.format_client_ports(cluster.list_names('matcher'))} drop")
    signed_at = time.monotonic()
    result = driver.execute_call("buy", ORDER_ID, 5)
    require(result.get("error") == "Submit(Timeout)", f"unexpected result {result}")
    cluster.clear_faults()
    cluster.run_command("admin", "rotate-matchers", *([] if IS_CONTROL else ["--force"]))
    lookup = driver.execute_call("get_order", ORDER_ID)
    elapsed_s = time.monotonic() - signed_at
    require(elapsed_s < RETENTION_END_S, f"the lookup ended after the retention, at {elapsed_s} s")
    log_message(f"Python get_order: {cluster.create_python_client().get_order(1, ORDER_ID)}")
    proof = cluster.run_json(
        "proof",
        "fill",
        "--market",
        0,
        "--fill-sequence",
        2,
        "--book-generation",
        0,
        "--output",
        cluster.root_directory / "fill.json",
    )
    require(proof["fill"]["taker_client_order_id"] == ORDER_ID, f"unexpected fill {proof}")
    return lookup == {"ok": None}, (
        f"the order's fill is {proof['outcome']}; {elapsed_s:.0f} s after signing, get_order returned {lookup}"
    )


run_test(check_order_lookup)
