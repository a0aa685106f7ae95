#!/usr/bin/env python3
"""Kills `order schedule-cancel-all --renew` after a forced rotation, before its next renewal.

`--control` rotates without `--force`.
"""

import time

from support import IS_CONTROL, require, run_test

AFTER_S = 60


def check_scheduled_cancel(cluster):
    cluster.create_cluster()
    cluster.start_cluster()
    process = cluster.spawn_command("order", "schedule-cancel-all", "--account", 0, "--after-s", AFTER_S, "--renew")
    require(process.stdout.readline(), "schedule-cancel-all failed")
    cluster.run_command("admin", "rotate-matchers", *([] if IS_CONTROL else ["--force"]))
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
        1,
    )
    time.sleep(5)
    require(process.poll() is None, "schedule-cancel-all exited")
    process.kill()
    time.sleep(AFTER_S + 10)
    status = cluster.run_json("order", "show", "--account", 0, "--client-order-id", 1)["status"]
    return status == "resting", f"{AFTER_S + 10} s after the kill (--after-s {AFTER_S}), the order is {status}"


run_test(check_scheduled_cancel)
