#!/usr/bin/env python3
"""After its only gateway hangs, the adapter keeps renewing the dead-man's switch for 8 to 9 s.

Trigger: the gateway gets SIGSTOP. --control: it gets SIGKILL.
"""

import signal
import time

from support import IS_CONTROL, Adapter, run_scenario, wait_until

CANCEL_AFTER_S = 3


def check_cluster(cluster):
    adapter = Adapter(cluster, 0, f"--cancel-after-s {CANCEL_AFTER_S}").start_process()
    adapter.place_order("BUY", "1.000", "0.100")
    wait_until(lambda: cluster.list_resting_orders(0, 1))
    cluster.signal_nodes(["gateway-0"], signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    start_time = time.monotonic()
    wait_until(lambda: not cluster.list_resting_orders(0, 1))
    delay_s = time.monotonic() - start_time
    return (
        delay_s > CANCEL_AFTER_S + 2,
        f"with --cancel-after-s {CANCEL_AFTER_S}, the order was cancelled {delay_s:.1f} s after the gateway failed",
    )


run_scenario(check_cluster, "--gateways 2")
