#!/usr/bin/env python3
"""A native client's requote with one client_order_id rewrites the cancelled order, and its fill is not reported.

No fault is needed. Trigger: one request cancels order 7 and places a new order 7, which fills at once.
--control: the cancel and the place are in two requests.
"""

import json
import time
from decimal import Decimal

from bexley import Cancel, Gtc, Place, SelfTradeMode, Side
from support import IS_CONTROL, Adapter, log_message, run_scenario, wait_until
from websockets.sync.client import connect


def check_cluster(cluster):
    adapter = Adapter(cluster, 1).start_process()
    trader, counterparty = cluster.create_trader(1), cluster.create_trader(0)
    with connect(adapter.url.replace("http", "ws") + "/ws-api/v3", proxy=None) as stream:
        parameters = {"apiKey": adapter.credentials["apiKey"], "timestamp": time.time_ns() // 10**6}
        parameters["signature"] = adapter.sign_payload(
            "&".join(f"{name}={value}" for name, value in parameters.items())
        )
        stream.send(json.dumps({"id": 1, "method": "userDataStream.subscribe.signature", "params": parameters}))
        assert json.loads(stream.recv(10))["status"] == 200
        counterparty.place_order(0, Side.BUY, price_ticks=990, quantity_lots=50)
        trader.place_order(0, Side.SELL, price_ticks=1000, quantity_lots=10, client_order_id=7)
        counterparty.place_order(0, Side.BUY, price_ticks=1000, quantity_lots=6)
        time.sleep(2)
        actions = [Cancel(7, 0), Place(7, 0, Side.SELL, Gtc(), SelfTradeMode.CANCEL_MAKER, 990, 4)]
        for request_actions in [actions[:1], actions[1:]] if IS_CONTROL else [actions]:
            assert all(result.type != "error" for result in trader.submit_actions(request_actions))
        wait_until(lambda: len(cluster.read_gateway("/accounts/1/fills")["fills"]) == 2)
        reports = []
        try:
            while True:
                event = json.loads(stream.recv(4))["event"]
                reports += [event] if event["e"] == "executionReport" else []
        except TimeoutError:
            log_message("reports (x, X, q, l, z):", [tuple(report[name] for name in "xXqlz") for report in reports])
    orders = adapter.call_signed("GET", "allOrders", symbol="COIN0USD")[1]
    for trade in adapter.call_signed("GET", "myTrades", symbol="COIN0USD")[1]:
        status, order = adapter.call_signed("GET", "order", symbol="COIN0USD", orderId=trade["orderId"])
        log_message(
            f"trade qty={trade['qty']} price={trade['price']}; its order:", order if status != 200 else order["orderId"]
        )
    rows = [tuple(order[name] for name in ("status", "price", "origQty", "executedQty")) for order in orders]
    executed_lots = int(sum(Decimal(order["executedQty"]) for order in orders) * 1000)
    reported_lots = int(sum(Decimal(report["l"]) for report in reports) * 1000)
    has_bug = executed_lots != 10 or reported_lots != 10
    return (
        has_bug,
        f"10 lots settled; the stream reported {reported_lots}; allOrders (status, price, origQty, executedQty) is {rows}",
    )


run_scenario(check_cluster)
