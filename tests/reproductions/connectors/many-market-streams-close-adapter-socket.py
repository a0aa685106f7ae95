#!/usr/bin/env python3
"""The adapter closes a socket whose subscriptions exceed its budget of reads at the gateway.

Trigger: 200 streams, with max_weight_per_second = 200. --control: it is 100,000.
"""

import json

from support import IS_CONTROL, Adapter, run_scenario
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect

MARKET_COUNT = 100


def check_cluster(cluster):
    adapter = Adapter(cluster, 1).start_process()
    names = [f"coin{market}usd@{kind}" for market in range(MARKET_COUNT) for kind in ["depth", "trade"]]
    with connect(f"{adapter.url.replace('http', 'ws')}/stream", proxy=None) as socket:
        socket.send(json.dumps({"id": 1, "method": "SUBSCRIBE", "params": names}))
        try:
            answer = json.loads(socket.recv(120))
        except ConnectionClosed as error:
            answer = error
    return answer != {"id": 1, "result": None}, f"the answer is {answer}"


run_scenario(
    check_cluster,
    f"--markets {MARKET_COUNT}",
    lambda cluster: cluster.set_gateway_option(0, "max_weight_per_second", 100_000 if IS_CONTROL else 200),
)
