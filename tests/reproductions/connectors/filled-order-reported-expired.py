#!/usr/bin/env python3
"""The adapter answers EXPIRED with executedQty 0 for an order that filled in full and settles.

Trigger: the gateway receives the cluster's traffic DELAY_S late (far below the 5 s of "stale"), and the
account sells an asset that it has just bought. --control: the same proxy and calls, without the delay.
It needs root, unshare and nft.
"""

import asyncio
import contextlib
import os
import socket
import threading
import time

from bexley import Side
from support import (
    IS_CONTROL,
    Adapter,
    enter_network_namespace,
    log_message,
    run_firewall_script,
    run_scenario,
    wait_until,
)

DELAY_S = 0 if IS_CONTROL else float(os.environ.get("DELAY_S", 0.8))
MARKETS = range(3, 15)
SO_ORIGINAL_DST = 80


def start_delay_proxy(get_delay_s):
    """Returns the port of a transparent proxy that delays the bytes from each server by get_delay_s()."""

    async def copy_bytes(reader, writer, is_delayed):
        queue = asyncio.Queue()

        async def write_queue():
            with contextlib.suppress(OSError):
                while (item := await queue.get())[1]:
                    await asyncio.sleep(item[0] - time.monotonic())
                    writer.write(item[1])
                    await writer.drain()
            writer.close()

        task = asyncio.create_task(write_queue())
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                queue.put_nowait((time.monotonic() + is_delayed * get_delay_s(), data))
        queue.put_nowait((0, b""))
        await task

    async def serve_connection(reader, writer):
        address = writer.get_extra_info("socket").getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16)
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", int.from_bytes(address[2:4], "big"))
        await asyncio.gather(copy_bytes(reader, server_writer, False), copy_bytes(server_reader, writer, True))

    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(asyncio.start_server(serve_connection, "127.0.0.1", 0))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return server.sockets[0].getsockname()[1]


def check_cluster(cluster):
    delay_s = 0
    port = start_delay_proxy(lambda: delay_s)
    run_firewall_script(
        f"table ip delay {{\nchain output {{\ntype nat hook output priority -100;\nmeta skgid 60000 meta l4proto tcp redirect to :{port}\n}}\n}}\n"
    )
    cluster.prepare_partition(0)
    for market in MARKETS:
        maker = cluster.create_trader(market)
        maker.place_order(market, Side.SELL, price_ticks=1001, quantity_lots=1000)
        maker.place_order(market, Side.BUY, price_ticks=999, quantity_lots=1000)
    adapter = Adapter(cluster, 0).start_process()
    delay_s, answers = DELAY_S, []
    for market in MARKETS:
        symbol = f"COIN{market}USD"
        adapter.place_order("BUY", "1.001", "0.100", symbol, timeInForce="IOC", newOrderRespType="ACK")
        # The sell gets -2010 (insufficient balance) until the buy has settled.
        _, answer = wait_until(
            lambda: (
                (result := adapter.send_order("SELL", "0.999", "0.040", symbol, timeInForce="IOC"))[0] == 200 and result
            )
        )
        answers.append(answer)
        assert cluster.read_gateway("/status")["is_ready"]
        time.sleep(1.5 + market / 12)
    wrong_count = 0
    for answer in answers:
        order = adapter.call_signed("GET", "order", symbol=answer["symbol"], orderId=answer["orderId"])[1]
        log_message(
            f"{answer['symbol']}: POST {answer['status']} {answer['executedQty']}; later GET {order['status']} {order['executedQty']}"
        )
        wrong_count += answer["status"] == "EXPIRED" and order["executedQty"] != answer["executedQty"]
    return (
        wrong_count > 0,
        f"{wrong_count} of {len(answers)} sells were answered EXPIRED with executedQty 0, and then settled in full (gateway delay {DELAY_S} s)",
    )


enter_network_namespace()
run_scenario(check_cluster, "--markets 16")
