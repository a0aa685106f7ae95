#!/usr/bin/env python3
"""MARKET buys by quoteOrderQty that are sent at once are all capped at the same level, so all but the first expire unfilled.

No fault is needed. --control: each buy waits for the previous response.
--deep: one buy that needs 1,500 levels (with --control, 900).
"""

import sys
from decimal import Decimal

from bexley import Gtc, Place, SelfTradeMode, Side
from support import IS_CONTROL, Adapter, read_response, run_scenario

IS_DEEP = "--deep" in sys.argv


def check_cluster(cluster):
    seller, adapter = cluster.create_trader(0), Adapter(cluster, 1).start_process()
    # 2,000 levels of 0.001 from 400.000 on, which all are within 50 basis points of the best price.
    asks = [Place(index, 0, Side.SELL, Gtc(), SelfTradeMode.CANCEL_MAKER, 400_000 + index, 1) for index in range(2000)]
    for start in range(0, len(asks), 250):
        assert all(result.resting_lots for result in seller.submit_actions(asks[start : start + 250]))
    adapter.place_order("BUY", "1", "0.001")
    amounts = [360 if IS_CONTROL else 600] if IS_DEEP else [40] * 5
    connections, responses = [adapter.open_connection() for _ in amounts], []
    for connection, amount in zip(connections, amounts):
        connection.sendall(
            adapter.encode_call("POST", "order", symbol="COIN0USD", side="BUY", type="MARKET", quoteOrderQty=amount)
        )
        if IS_CONTROL:
            responses.append(read_response(connection)[1])
    responses = responses or [read_response(connection)[1] for connection in connections]
    results = [(response["status"], response["cummulativeQuoteQty"]) for response in responses]
    has_bug = sum(Decimal(spent) for _, spent in results) < sum(amounts) * Decimal("0.95")
    return (
        has_bug,
        f"quoteOrderQty={amounts}: {results}; {len(cluster.list_resting_orders(0))} asks remain within the slippage limit",
    )


run_scenario(check_cluster)
