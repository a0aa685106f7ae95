#!/usr/bin/env python3
"""A confirmed countdownCancelAll never fires after a forced rotation, with --cancel-after-s 0.

Trigger: a forced rotation during the countdown; the client then places an order and stops renewing.
--control: an ordinary rotation.
"""

import time

from support import IS_CONTROL, Adapter, log_message, run_scenario, wait_until

COUNTDOWN_S = 40


def check_cluster(cluster):
    adapter = Adapter(cluster, 0, "--cancel-after-s 0").start_process()
    answer = adapter.call_signed("POST", "/fapi/v1/countdownCancelAll", countdownTime=COUNTDOWN_S * 1000)
    trigger_time = time.monotonic() + COUNTDOWN_S
    assert answer[0] == 200, f"the countdown failed: answer={answer}"
    cluster.run_command("admin rotate-matchers" + ("" if IS_CONTROL else " --force"))
    wait_until(lambda: adapter.send_order("BUY", "1.000", "0.100")[0] == 200, interval_s=0.5)
    assert time.monotonic() < trigger_time - 5, "the rotation took too long"
    log_message("the order rests; cancel_all_time_us:", cluster.read_gateway("/accounts/0")["cancel_all_time_us"])
    time.sleep(trigger_time + 8 - time.monotonic())
    order_count = len(cluster.list_resting_orders(0))
    return order_count > 0, f"{order_count} order(s) rest 8 s after the unrenewed countdown ended"


run_scenario(check_cluster)
