#!/usr/bin/env python3
"""The /ws-api/v3 user data stream stays open and silent while the adapter has no gateway.

Trigger: the only gateway is stopped, and the account's order then fills and settles.
--control: the gateway keeps running.
"""

import json
import time

from bexley import Side
from support import IS_CONTROL, Adapter, log_message, run_scenario, wait_until
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect

OBSERVATION_S = 25


def check_cluster(cluster):
    adapter = Adapter(cluster, 1).start_process()
    with connect(adapter.url.replace("http", "ws") + "/ws-api/v3", proxy=None) as stream:
        parameters = {"apiKey": adapter.credentials["apiKey"], "timestamp": time.time_ns() // 10**6}
        parameters["signature"] = adapter.sign_payload(
            "&".join(f"{name}={value}" for name, value in parameters.items())
        )
        stream.send(json.dumps({"id": 1, "method": "userDataStream.subscribe.signature", "params": parameters}))
        assert json.loads(stream.recv(10))["status"] == 200
        adapter.place_order("BUY", "1.000", "0.100")
        if not IS_CONTROL:
            cluster.stop_nodes(["gateway-0"])
        cluster.create_trader(0, 1).place_order(0, Side.SELL, price_ticks=1000, quantity_lots=100)
        wait_until(lambda: cluster.read_gateway("/accounts/1/fills", 1)["fills"])
        log_message("the fill has settled; GET openOrders returns", adapter.call_signed("GET", "openOrders"))
        deadline = time.monotonic() + OBSERVATION_S
        try:
            while True:
                event = json.loads(stream.recv(max(0, deadline - time.monotonic()))).get("event", {})
                if event.get("x") == "TRADE" or event.get("e") == "eventStreamTerminated":
                    return False, f"the stream reported {event['e']}"
        except ConnectionClosed:
            return False, "the stream was closed"
        except TimeoutError:
            stream.send(json.dumps({"id": 2, "method": "ping"}))
            return (
                True,
                f"{OBSERVATION_S} s after the fill settled, the stream has not reported it and is open (ping: {stream.recv(5)})",
            )


run_scenario(check_cluster, "--gateways 2")
