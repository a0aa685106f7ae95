#!/usr/bin/env python3
"""While settlement is stalled, cancels work; that needs only live matchers (docs/guarantees.md).

All validators are killed. The matchers are then restarted one at a time, and the gateway too.
The order log keeps advancing. A trader cancels with `bexley order cancel` and through the
gateway. With `--control`, nothing is restarted.
"""

import contextlib
import time

from bexley import BexleyError, Cancel, Side
from support import CommandError, run_cluster, run_main, wait_until


def get_log_height(cluster):
    return min(it["height"] for it in cluster.list_nodes() if it["role"] == "matcher")


def wait_for_log_progress(cluster):
    start_height = max(it["height"] for it in cluster.list_nodes() if it["role"] == "matcher")
    wait_until(lambda: get_log_height(cluster) > start_height + 5, description="log progress")


def run_case(is_control):
    with run_cluster() as cluster:
        trader = cluster.create_trader(0)
        for order_id in (1, 2):
            trader.place_order(0, Side.SELL, price_ticks=100, quantity_lots=5, client_order_id=order_id)
        node_options = " ".join(f"--node validator-{index}" for index in range(4))
        cluster.run_command(f"cluster stop --kill {node_options}")
        time.sleep(10)
        for name in [] if is_control else [*(f"matcher-{it}" for it in range(4)), "gateway-0"]:
            cluster.run_command(f"cluster stop --node {name}")
            with contextlib.suppress(CommandError):
                cluster.run_command(f"cluster start --node {name} --timeout-s 10")
            wait_for_log_progress(cluster)
        calls = {
            "bexley order cancel": lambda: cluster.run_command(
                "order cancel --account 0 --market 0 --client-order-id 1"
            ),
            "the gateway": lambda: trader.submit_action(Cancel(2, 0)).type,
        }
        failed_names, start_height = [], get_log_height(cluster)
        for name, call in calls.items():
            try:
                print(f"{name}: {call()}")
            except (BexleyError, CommandError) as error:
                print(f"{name}: {error!r}")
                failed_names.append(name)
        wait_for_log_progress(cluster)
        progress = f"all 4 matchers advanced from height {start_height} to {get_log_height(cluster)}"
        if failed_names:
            return True, f"the cancel failed through {failed_names}, while {progress}"
        return False, f"both cancels executed, and {progress}"


if __name__ == "__main__":
    run_main(run_case)
