#!/usr/bin/env python3
"""After a burst of orders, the adapter's cancel executes before an order whose call arrived earlier.

The account rests an ask, then sends a LIMIT_MAKER bid at that price, and then cancels the ask. In arrival order, the bid
would cross and is rejected. No fault is needed. --control: no burst precedes the bid.
"""

import resource

from support import IS_CONTROL, Adapter, log_message, read_response, run_scenario

BURST_COUNT = 0 if IS_CONTROL else 2000


def check_cluster(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    adapter = Adapter(cluster, 0).start_process()
    connections = [adapter.open_connection() for _ in range(BURST_COUNT + 1)]
    trial_count = reorder_count = 0
    for index in range(10):
        ask = adapter.place_order("SELL", "10", "1")
        calls = [adapter.encode_order("BUY", "9", "0.001", newOrderRespType="ACK") for _ in range(BURST_COUNT)]
        bid = {
            "symbol": "COIN0USD",
            "side": "BUY",
            "type": "LIMIT_MAKER",
            "price": "10",
            "quantity": "1",
            "newClientOrderId": f"bid-{index}",
        }
        calls.append(adapter.encode_call("POST", "order", **bid))
        for connection, call in zip(connections, calls):
            connection.sendall(call)
        # Code -1007 proves that the adapter has stored the bid, so its call has arrived before the cancel is sent.
        codes = (
            adapter.call_signed("GET", "order", symbol="COIN0USD", origClientOrderId=f"bid-{index}")[1].get("code")
            for _ in range(200)
        )
        has_arrived = -1007 in codes
        cancel_status, _ = adapter.call_signed("DELETE", "order", symbol="COIN0USD", orderId=ask["orderId"])
        bid_status, bid_body = [read_response(connection) for connection in connections][-1]
        log_message(f"has_arrived={has_arrived} cancel_status={cancel_status} bid={bid_body}")
        trial_count += has_arrived
        reorder_count += has_arrived and bid_status == cancel_status == 200
        adapter.call_signed("DELETE", "openOrders", symbol="COIN0USD")
    assert trial_count, "no trial proved the arrival order"
    return reorder_count > 0, f"the cancel executed before the earlier bid in {reorder_count} of {trial_count} trials"


run_scenario(check_cluster)
