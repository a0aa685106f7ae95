#!/usr/bin/env python3
"""The adapter's countdownCancelAll must fire after a forced rotation, also with `--cancel-after-s 0`.

The rotation ends during the countdown. The client then places an order, and renews nothing. With `--control`, the
rotation is an ordinary one.
"""

import time

from support import IS_CONTROL, Adapter, run_scenario, wait_until

COUNTDOWN_S = 40


def check_cluster(cluster):
    adapter = Adapter(cluster, 0, "--cancel-after-s 0").start_process()
    answer = adapter.call_signed("POST", "/fapi/v1/countdownCancelAll", countdownTime=COUNTDOWN_S * 1000)
    trigger_time = time.monotonic() + COUNTDOWN_S
    assert answer[0] == 200, f"the countdown failed: answer={answer}"
    cluster.run_command("admin rotate-matchers" + ("" if IS_CONTROL else " --force --drain-period-ms 2000"))
    wait_until(lambda: adapter.send_order("BUY", "1.000", "0.100")[0] == 200, interval_s=0.5)
    assert time.monotonic() < trigger_time - 5, "the rotation ended within 5 s of trigger_time"
    time.sleep(trigger_time + 8 - time.monotonic())
    order_count = len(cluster.list_resting_orders(0))
    return order_count > 0, f"{order_count} order(s) rest 8 s after the unrenewed countdown ended"


run_scenario(check_cluster)
