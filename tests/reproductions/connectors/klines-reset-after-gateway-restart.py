#!/usr/bin/env python3
"""After a gateway restart while settlement lags, klines is [] and the kline stream emits klines of 1970.

Trigger: the gateway restarts while a fill awaits settlement, in a partition between the two tiers.
--control: the same partition without the gateway's restart. It needs root, unshare and nft.
"""

import contextlib
import json
import time

from bexley import Side
from support import (
    IS_CONTROL,
    Adapter,
    enter_network_namespace,
    log_message,
    remove_firewall_rules,
    run_scenario,
    wait_until,
)
from websockets.exceptions import WebSocketException
from websockets.sync.client import connect


def check_cluster(cluster):
    cluster.prepare_tier_partition()
    adapter = Adapter(cluster, 2).start_process()
    seller, buyer = cluster.create_trader(0), cluster.create_trader(1)
    seller.place_order(0, Side.SELL, price_ticks=1000, quantity_lots=100)
    for _ in range(3):
        buyer.place_order(0, Side.BUY, price_ticks=1000, quantity_lots=1)
        time.sleep(1)
    time.sleep(3)

    def list_klines():
        return adapter.call_public("klines", symbol="COIN0USD", interval="1s")

    closed_klines = list_klines()[1][:3]
    assert sum(kline[8] for kline in closed_klines) >= 2, f"closed_klines={closed_klines}"
    cluster.partition_tiers()
    time.sleep(3)
    [fill_id] = buyer.place_order(0, Side.BUY, price_ticks=1000, quantity_lots=1).fill_ids
    time.sleep(2)
    assert cluster.read_gateway(f"/fills/{fill_id}")["status"] == "certified"
    if not IS_CONTROL:
        cluster.stop_nodes(["gateway-0"])
        cluster.spawn_node("gateway-0")
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: list_klines()[0] == 200 and adapter.call_signed("GET", "openOrders")[0] == 200, 20)
    time.sleep(1)
    status, klines = list_klines()
    gateway_status = cluster.read_gateway("/status")
    log_message({name: gateway_status[name] for name in ("is_ready", "candles_closed_before_us")})
    log_message("klines:", status, str(klines)[:200])
    false_klines = []
    with (
        contextlib.suppress(TimeoutError, WebSocketException),
        connect(adapter.url.replace("http", "ws") + "/ws/coin0usd@kline_1s", proxy=None) as stream,
    ):
        time.sleep(1.5)
        remove_firewall_rules()
        deadline = time.monotonic() + 25
        while True:
            kline = json.loads(stream.recv(max(0, deadline - time.monotonic())))["k"]
            false_klines += [kline] if kline["t"] < closed_klines[0][0] else []
    log_message("first stream kline before the first trade:", false_klines[:1])
    has_bug = (status == 200 and klines[:3] != closed_klines) or false_klines
    return (
        has_bug,
        f"klines returned status={status} with {len(klines)} items; the stream sent {len(false_klines)} klines from before the market's first trade",
    )


enter_network_namespace()
run_scenario(check_cluster)
