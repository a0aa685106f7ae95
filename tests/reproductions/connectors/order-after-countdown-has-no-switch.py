#!/usr/bin/env python3
"""An order placed just after a countdown has fired has no dead-man's switch, and rests forever.

Trigger: the order is placed 50 ms after a countdownCancelAll ends, and the adapter is then killed.
--control: the order is placed 3 s after the countdown ends.
"""

import time

from support import IS_CONTROL, Adapter, log_message, run_scenario

CANCEL_AFTER_S = 5
ACCOUNTS = range(4)


def check_cluster(cluster):
    for account in ACCOUNTS:
        adapter = Adapter(cluster, account, f"--cancel-after-s {CANCEL_AFTER_S}").start_process()
        adapter.place_order("BUY", "1.000", "0.100")
        # The durations differ, so that they end in different phases of the adapter's 1 s poll.
        duration_ms = 1000 + 250 * account
        trigger_time = time.monotonic() + duration_ms / 1000
        answer = adapter.call_signed("POST", "/fapi/v1/countdownCancelAll", countdownTime=duration_ms)
        assert answer[0] == 200, f"the countdown failed: answer={answer}"
        time.sleep(max(0, trigger_time - time.monotonic()) + (3 if IS_CONTROL else 0.05))
        order = adapter.place_order("BUY", "1.000", "0.200")
        adapter.kill_process()
        log_message(f"account={account}: order status={order['status']}; the adapter is killed")
    time.sleep(4 * CANCEL_AFTER_S)
    order_counts = [len(cluster.list_resting_orders(account)) for account in ACCOUNTS]
    return (
        any(order_counts),
        f"resting orders per account, {4 * CANCEL_AFTER_S} s after the kill with --cancel-after-s {CANCEL_AFTER_S}: {order_counts}",
    )


run_scenario(check_cluster)
