#!/usr/bin/env python3
"""A SUBSCRIBE that waits over 8 s for the read budget closes a socket that also has ticker streams.

Trigger: 5 ticker streams precede 600 others on one socket, with max_weight_per_second = 200.
--control: the ticker streams use a second socket.
"""

import json
import time

from support import IS_CONTROL, Adapter, run_scenario
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect

MARKET_COUNT = 300


def check_cluster(cluster):
    adapter = Adapter(cluster, 1).start_process()
    url, options = (
        f"{adapter.url.replace('http', 'ws')}/stream",
        {"proxy": None, "ping_interval": None, "max_queue": None},
    )
    tickers = [f"coin{market}usd@ticker" for market in range(5)]
    names = [f"coin{market}usd@{kind}" for market in range(MARKET_COUNT) for kind in ["depth", "trade"]]
    calls = [tickers, names[:100], names[100:]]
    start_time = time.monotonic()
    with connect(url, **options) as socket, connect(url, **options) as second_socket:
        ticker_socket = second_socket if IS_CONTROL else socket
        for index, parameters in enumerate(calls):
            call = json.dumps({"id": index, "method": "SUBSCRIBE", "params": parameters})
            (socket if index else ticker_socket).send(call)
        try:
            while json.loads(socket.recv(120)).get("id") != len(calls) - 1:
                pass
            duration_s, end_time = time.monotonic() - start_time, time.monotonic() + 4
            while time.monotonic() < end_time:
                ticker_socket.recv(20)
        except ConnectionClosed:
            return True, f"the socket closed after {time.monotonic() - start_time:.1f} s"
    return False, f"the subscription took {duration_s:.1f} s, and the tickers continue"


run_scenario(
    check_cluster,
    f"--markets {MARKET_COUNT}",
    lambda cluster: cluster.set_gateway_option(0, "max_weight_per_second", 200),
)
