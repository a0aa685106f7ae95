#!/usr/bin/env python3
"""If the adapter reads a fill before its order's first update, another client's filled order ends as EXPIRED with 0.

Trigger: the gateway's WebSocket messages reach the adapter 1.5 s later than its REST answers.
--control: the same proxy without the delay.
"""

import asyncio
import contextlib
import threading
import time
from urllib.parse import urlsplit

from bexley import Side
from support import IS_CONTROL, Adapter, log_message, run_scenario

STREAM_DELAY_S = 0 if IS_CONTROL else 1.5


def start_proxy(gateway_url):
    """Returns the URL of a proxy that delays the gateway's WebSocket bytes by STREAM_DELAY_S."""

    async def copy_bytes(reader, writer, delay_s):
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                loop.call_later(delay_s, writer.write, data)
        loop.call_later(delay_s, writer.close)

    async def serve_connection(reader, writer):
        request_line = await reader.readline()
        gateway_reader, gateway_writer = await asyncio.open_connection("127.0.0.1", urlsplit(gateway_url).port)
        gateway_writer.write(request_line)
        delay_s = STREAM_DELAY_S if b"/v1/stream" in request_line else 0
        await asyncio.gather(copy_bytes(reader, gateway_writer, 0), copy_bytes(gateway_reader, writer, delay_s))

    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(asyncio.start_server(serve_connection, "127.0.0.1", 0))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"


def check_cluster(cluster):
    adapter = Adapter(cluster, 1, gateway_urls=[start_proxy(cluster.gateway_urls[0])]).start_process()
    cluster.create_trader(1).place_order(0, Side.BUY, price_ticks=1000, quantity_lots=10)
    cluster.create_trader(0).place_order(0, Side.SELL, price_ticks=1000, quantity_lots=10)
    time.sleep(10)
    adapter.kill_process()
    adapter.start_process()
    [trade] = adapter.call_signed("GET", "myTrades", symbol="COIN0USD")[1]
    status, body = adapter.call_signed("GET", "order", symbol="COIN0USD", orderId=trade["orderId"])
    log_message(f"trade qty={trade['qty']}; GET of its orderId:", status, body.get("status", body))
    rows = [
        (order["status"], order["executedQty"])
        for order in adapter.call_signed("GET", "allOrders", symbol="COIN0USD")[1]
    ]
    return rows != [("FILLED", "0.010")], f"all 0.010 settled; allOrders (status, executedQty) is {rows}"


run_scenario(check_cluster)
