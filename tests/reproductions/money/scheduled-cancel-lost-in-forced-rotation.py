#!/usr/bin/env python3
"""With `SetCancelAfterClosure`, an order after a forced closure has a scheduled cancel (docs/trading-rules.md).

The owner sets that timeout and schedules a cancel-all. Governance rotates the matchers by force, and
another program of the account places an order. With `--control`, the rotation is an ordinary one.
"""

from support import run_cluster, run_main, wait_until

# isort: split
from bexley import ScheduleCancelAll, SetCancelAfterClosure, UnixTime

TRIGGER_DELAY_US = 25_000_000


def run_case(is_control):
    with run_cluster() as cluster:
        client, trader = cluster.client, cluster.create_trader(0)
        trader.execute_operation(SetCancelAfterClosure(TRIGGER_DELAY_US))
        trader.submit_action(ScheduleCancelAll(UnixTime.now() + TRIGGER_DELAY_US))
        options = "" if is_control else "--force --drain-period-ms 0"
        cluster.run_command(f"admin rotate-matchers {options}")
        ack = cluster.run_json_command(
            "order place --account 0 --market 0 --side sell --price-ticks 100 --quantity-lots 5 --client-order-id 1"
        )
        latest_trigger_at = UnixTime.now() + TRIGGER_DELAY_US
        assert int(ack["resting_lots"]) == 5, ack
        wait_until(lambda: client.get_status().log_time_us > latest_trigger_at)
        status = client.get_order(0, 1).order.status
        return status != "cancelled", f"one timeout after its ack, the order has status {status}"


if __name__ == "__main__":
    run_main(run_case)
