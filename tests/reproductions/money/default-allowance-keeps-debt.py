#!/usr/bin/env python3
"""A new multiplier clears an account's debt (docs/limits.md).

An account exceeds its allowance, and governance raises the default multiplier to 1,000.
With `--control`, governance raises that account's own multiplier instead.
"""

import time

from bexley import GatewayError, Side, Unlock
from support import run_cluster, run_main


def run_case(is_control):
    with run_cluster() as cluster:
        trader = cluster.create_trader(0)
        for _ in range(3):
            trader.submit_actions([Unlock(0, 1)] * 256)
        account_option = "--account 0" if is_control else ""
        cluster.execute_proposal(f"set-allowance --multiplier 1000 {account_option}")
        time.sleep(3)
        try:
            trader.place_order(0, Side.SELL, price_ticks=100, quantity_lots=1)
        except GatewayError as error:
            assert error.reason == "allowance_exceeded", error
            return True, f"after set-allowance, an order got {error!r}"
        return False, "after set-allowance, an order was accepted"


if __name__ == "__main__":
    run_main(run_case)
