#!/usr/bin/env python3
"""Without a validator quorum, traders resolve a request by looking its order up (docs/operations.md).

Two of four validators are killed, and the matchers are restarted one at a time. A trader places an
order, and looks it up. The ledger lease outlasts the outage, because the order would otherwise be
refused. With `--control`, the matchers are not restarted.
"""

import time

from support import CommandError, run_cluster, run_main


def run_case(is_control):
    with run_cluster("--accounts 8 --markets 2 --ledger-lease-ms 300000") as cluster:
        cluster.run_command("cluster stop --kill --node validator-2 --node validator-3")
        time.sleep(10)
        for index in range(0 if is_control else 4):
            cluster.run_command(f"cluster stop --node matcher-{index}")
            cluster.run_command(f"cluster start --node matcher-{index}")
            time.sleep(2)
        ack = cluster.run_command(
            "order place --account 0 --market 0 --side sell --price-ticks 100 --quantity-lots 5 --client-order-id 1"
        )
        try:
            cluster.run_command("order show --account 0 --client-order-id 1")
        except CommandError as error:
            return True, f"the order executed ({ack.strip()}), but its lookup failed: {error}".strip()
        return False, "the order executed, and the lookup found it"


if __name__ == "__main__":
    run_main(run_case)
