#!/usr/bin/env python3
"""After 4 of 10 lots have filled, a total of 4 or less cancels the order (docs/trading-rules.md).

The script follows that example with a total of 0. With `--control`, the total is 1.
"""

from bexley import AmendTotal, Ioc, Side
from support import run_cluster, run_main


def run_case(is_control):
    total_lots = 1 if is_control else 0
    with run_cluster() as cluster:
        seller, buyer = cluster.create_trader(0), cluster.create_trader(1)
        seller.place_order(0, Side.SELL, price_ticks=100, quantity_lots=10, client_order_id=1)
        buyer.place_order(0, Side.BUY, price_ticks=100, quantity_lots=4)
        [result] = seller.submit_actions([AmendTotal(1, 0, 100, total_lots)])
        buyer.place_order(0, Side.BUY, price_ticks=100, quantity_lots=6, time_in_force=Ioc())
        order = cluster.client.get_order(0, 1).order
        return order.filled_lots != 4, (
            f"AmendTotal to {total_lots} lots returned {result.reason or result.type};"
            f" the order ended as {order.status} with filled_lots={order.filled_lots}"
        )


if __name__ == "__main__":
    run_main(run_case)
