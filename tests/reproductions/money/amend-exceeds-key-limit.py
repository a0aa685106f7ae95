#!/usr/bin/env python3
"""A trading key's limits bound each order (docs/trading-rules.md), for each place and amend.

A trading key whose largest order is 10 lots places 10 lots, of which 9 fill. It then raises the
order's total by 9 lots, three times. With `--control`, nothing fills before the amend.
"""

from bexley import AmendTotal, Ioc, KeyLimit, Side, SigningKey, TradingKey
from support import run_cluster, run_main

MAX_QUANTITY_LOTS = 10


def run_case(is_control):
    with run_cluster() as cluster:
        key, buyer = SigningKey.generate(), cluster.create_trader(1)
        operation = TradingKey(key.public_key, limits=[KeyLimit(0, MAX_QUANTITY_LOTS)])
        cluster.create_trader(0).execute_operation(operation)
        cluster.client.wait_for_matchers()
        seller = cluster.create_trader(0, key)
        seller.place_order(0, Side.SELL, price_ticks=100, quantity_lots=MAX_QUANTITY_LOTS, client_order_id=1)
        outcomes = []
        for total_lots in (19, 28, 37):
            if not is_control:
                buyer.place_order(0, Side.BUY, price_ticks=100, quantity_lots=9, time_in_force=Ioc())
            [result] = seller.submit_actions([AmendTotal(1, 0, 100, total_lots)])
            outcomes.append((total_lots, result.reason or "accepted"))
        order = cluster.client.get_order(0, 1).order
        return order.quantity_lots > MAX_QUANTITY_LOTS, (
            f"with max_quantity_lots={MAX_QUANTITY_LOTS}, the amends gave {outcomes}; the order has"
            f" quantity_lots={order.quantity_lots} and filled_lots={order.filled_lots}"
        )


if __name__ == "__main__":
    run_main(run_case)
