#!/usr/bin/env python3
"""An order fills, its ack is lost, and the client cannot reach the matchers for 43 s.

The client gets `Timeout` after 11 s, and calls `Trader::get_order` 9 s later, 20 s before the
default retention ends. `--control` ends the outage after 30 s.
"""

import time

from sdk_support import SdkDriver, build_driver
from support import IS_CONTROL, log_message, require, run_test

ORDER_ID = 77
LOOKUP_TIME_S = 20
OUTAGE_DURATION_S = 30 if IS_CONTROL else 43


def check_order_lookup(cluster):
    binary_path = build_driver(cluster)
    cluster.create_cluster()
    cluster.start_cluster()
    cluster.run_command(
        "order", "place", "--account", 0, "--market", 0, "--side", "sell", "--price-ticks", 100, "--quantity-lots", 100
    )
    driver = SdkDriver(cluster, binary_path, 1)
    require("ok" in driver.execute_call("buy", 1, 1), "the first order failed")
    ports = cluster.format_client_ports(cluster.list_names("matcher"))
    cluster.add_fault(f"tcp sport {ports} drop")
    signed_at = time.monotonic()

    def sleep_until(offset_s):
        time.sleep(max(0, signed_at + offset_s - time.monotonic()))

    result = driver.execute_call("buy", ORDER_ID, 5)
    log_message(f"t={time.monotonic() - signed_at:.1f} s: place_market_order returned {result}")
    require(result.get("error") == "Submit(Timeout)", f"unexpected result {result}")
    sleep_until(LOOKUP_TIME_S)
    log_message(f"t={time.monotonic() - signed_at:.1f} s: calling get_order and `order show`")
    driver.send_call("get_order", ORDER_ID)
    command = cluster.spawn_command("order", "show", "--account", 1, "--client-order-id", ORDER_ID)
    sleep_until(OUTAGE_DURATION_S)
    cluster.clear_faults()
    lookup = driver.read_result()
    log_message(f"t={time.monotonic() - signed_at:.1f} s: get_order returned {lookup}")
    log_message(f"`order show` printed {command.communicate()}")
    proof = cluster.run_json(
        "proof", "fill", "--market", 0, "--fill-sequence", 2, "--output", cluster.root_directory / "fill.json"
    )
    log_message(f"fill 2: {proof['outcome']} {proof['fill']}")
    return lookup == {"ok": None}, f"the order's fill is {proof['outcome']}; get_order returned {lookup}"


run_test(check_order_lookup)
