#!/usr/bin/env python3
"""An acked scheduled cancel-all fires once log time passes `trigger_at` (docs/trading-rules.md).

A trader schedules a cancel-all, governance rotates the matchers by force, and the trader places
an order before `trigger_at`. With `--control`, the rotation is an ordinary one.
"""

import time

from bexley import ScheduleCancelAll, UnixTime
from support import run_cluster, run_main, wait_until

TRIGGER_DELAY_US = 25_000_000
MARGIN_US = 5_000_000


def run_case(is_control):
    with run_cluster() as cluster:
        client, trigger_at = cluster.client, UnixTime.now() + TRIGGER_DELAY_US
        print(cluster.create_trader(0).submit_action(ScheduleCancelAll(trigger_at)).type)
        options = "" if is_control else "--force --drain-period-ms 0"
        print(cluster.run_command(f"admin rotate-matchers {options}").strip())
        time.sleep(1)
        cluster.run_command(
            "order place --account 0 --market 0 --side sell --price-ticks 100 --quantity-lots 5 --client-order-id 1"
        )
        assert UnixTime.now() < trigger_at, "the order was placed after trigger_at"
        wait_until(lambda: client.get_status().log_time_us > trigger_at + MARGIN_US)
        status = client.get_order(0, 1).order.status
        return status != "cancelled", f"5 s after trigger_at the order has status {status}"


if __name__ == "__main__":
    run_main(run_case)
