#!/usr/bin/env python3
"""A gateway's order lookup lets an unfilled ioc replace the filled order with the same client_order_id.

No fault is needed: the second ioc repeats the first one's ID, and the lookup follows the end of
result_retention_us. --control: there is no second ioc.
"""

import time

from bexley import Ioc, Side
from support import IS_CONTROL, log_message, run_scenario

CLIENT_ORDER_ID = 42


def check_cluster(cluster):
    cluster.create_trader(0).place_order(0, Side.SELL, price_ticks=1000, quantity_lots=10)
    buyer = cluster.create_trader(1)
    for _ in range(1 if IS_CONTROL else 2):
        log_message(
            buyer.place_order(
                0, Side.BUY, price_ticks=1000, quantity_lots=10, time_in_force=Ioc(), client_order_id=CLIENT_ORDER_ID
            )
        )
    states = []
    for _ in range(50):
        time.sleep(1)
        order = cluster.read_gateway(f"/accounts/1/orders/{CLIENT_ORDER_ID}")["order"]
        state = order and (order["status"], order["filled_lots"])
        if state not in states[-1:]:
            log_message("lookup (status, filled_lots):", state)
            states.append(state)
    [fill] = cluster.read_gateway("/accounts/1/fills")["fills"]
    assert (fill["status"], fill["quantity_lots"]) == ("settled", "10"), f"fill={fill}"
    return any(
        state not in (None, ("filled", "10")) for state in states
    ), f"10 lots settled; the lookups returned {states}"


run_scenario(check_cluster)
