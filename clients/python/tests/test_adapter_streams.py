"""Unmodified ccxt.pro, and raw WebSockets, against the adapter's streams."""

import asyncio
import json
import random

import ccxt.pro
import pytest
from harness import TIMEOUT_S, wait_until
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect

from bexley import Amend, Side


def run_with_exchange(adapter, test):
    async def run_test():
        async with adapter.create_exchange(ccxt.pro.binance) as exchange:
            await asyncio.wait_for(test(exchange), TIMEOUT_S)

    asyncio.run(run_test())


def receive_json(socket):
    return json.loads(socket.recv(TIMEOUT_S))


def test_watch_order_book(adapter):
    generator = random.Random(1)

    def place_orders():
        for _ in range(100):
            side, price = generator.choice(list(Side)), generator.randint(95, 105) / 10
            adapter.place_native_order(side, price, generator.randint(1, 9) / 100)
        order_id = adapter.place_native_order(Side.BUY, 1, 5).client_order_id
        adapter.counterparty.submit_action(Amend(order_id, adapter.market, 1000, 3000))

    async def test(exchange):
        placement = asyncio.create_task(asyncio.to_thread(place_orders))
        book = await exchange.watch_order_book(adapter.symbol)
        while [1, 3] not in book["bids"]:
            book = await exchange.watch_order_book(adapter.symbol)
        await placement
        expected = await exchange.fetch_order_book(adapter.symbol)
        assert (list(book["bids"]), list(book["asks"])) == (expected["bids"], expected["asks"])

    run_with_exchange(adapter, test)


def test_watch_trades(adapter):
    async def test(exchange):
        watch = asyncio.create_task(exchange.watch_trades(adapter.symbol))
        while not watch.done():  # ccxt does not report when it has subscribed.
            await asyncio.to_thread(adapter.place_native_order, Side.BUY, 10, 0.01)
            await exchange.create_order(adapter.symbol, "limit", "sell", 0.01, 10)
        trade = watch.result()[0]
        assert (trade["price"], trade["amount"], trade["side"]) == (10, 0.01, "sell")
        polled_trades = await exchange.fetch_trades(adapter.symbol)
        assert (trade["id"], trade["timestamp"]) in [
            (t["id"], t["timestamp"]) for t in polled_trades
        ]

    run_with_exchange(adapter, test)


def test_watch_orders_and_balance(adapter):
    symbol = adapter.symbol

    async def watch_order_after(exchange, action):
        [order], _ = await asyncio.gather(exchange.watch_orders(symbol), action)
        return order

    async def test(exchange):
        assert (await exchange.watch_balance())["USD"]["free"] == 1000
        action = exchange.create_order(symbol, "limit", "buy", 2, 10, {"clientOrderId": "a"})
        order = await watch_order_after(exchange, action)
        assert (order["status"], order["clientOrderId"], order["filled"]) == ("open", "a", 0)
        action = asyncio.to_thread(adapter.place_native_order, Side.SELL, 10, 0.5)
        order = await watch_order_after(exchange, action)
        assert (order["status"], order["filled"], order["cost"]) == ("open", 0.5, 5)
        assert order["fee"] == {"currency": f"COIN{adapter.market}", "cost": 0.0001}
        order = await watch_order_after(exchange, exchange.cancel_order(order["id"], symbol))
        assert (order["status"], order["clientOrderId"], order["filled"]) == ("canceled", "a", 0.5)
        while exchange.balance["spot"]["USD"]["free"] != 995:
            await exchange.watch_balance()

    run_with_exchange(adapter, test)


def test_user_stream_needs_valid_signature(adapter):
    parameters = adapter.create_exchange(ccxt.pro.binance).sign_params({}) | {"recvWindow": 60_000}
    call = {"id": 1, "method": "userDataStream.subscribe.signature", "params": parameters}
    with connect(f"ws://{adapter.address}/ws-api/v3") as socket:
        socket.send(json.dumps(call))
        assert receive_json(socket)["error"]["code"] == -1022
        adapter.exchange.create_order(adapter.symbol, "limit", "buy", 1, 1)
        socket.send(json.dumps({"id": 2, "method": "ping"}))
        assert receive_json(socket) == {"id": 2, "status": 200, "result": {}}
        socket.send("{")
        assert receive_json(socket)["error"]["code"] == -1135


def test_combined_stream_closes_instead_of_skipping(adapter):
    name = f"{adapter.symbol_id.lower()}@depth"
    with connect(f"ws://{adapter.address}/stream?streams={name}") as socket:
        socket.send("{")
        message = "Invalid JSON: EOF while parsing an object at line 1 column 1"
        assert receive_json(socket)["error"] == {"code": 3, "msg": message}
        socket.send(json.dumps({"method": "SUBSCRIBE", "params": ["none@depth"], "id": 1}))
        assert receive_json(socket)["error"]["code"] == 2
        socket.send(json.dumps({"method": "LIST_SUBSCRIPTIONS", "id": 2}))
        assert receive_json(socket) == {"id": 2, "result": [name]}
        messages = []
        for price in (1, 2):
            adapter.place_native_order(Side.BUY, price, 1)
            messages.append(receive_json(socket))
        assert (messages[1]["stream"], messages[1]["data"]["b"]) == (name, [["2.000", "1.000"]])
        assert messages[1]["data"]["U"] == messages[0]["data"]["u"] + 1
        adapter.cluster.restart_gateway()
        with pytest.raises(ConnectionClosed):
            receive_json(socket)


def test_partial_depth_equals_the_best_levels(adapter):
    depths = {"depth5": 5, "depth10@100ms": 10, "depth20": 20}
    names = {f"{adapter.symbol_id.lower()}@{kind}": depth for kind, depth in depths.items()}
    first_name, *later_names = names
    for price in range(1, 23):
        adapter.place_native_order(Side.BUY, price, 0.1)
    with connect(f"ws://{adapter.address}/stream?streams={first_name}") as socket:
        events = {}

        def receive_current_levels():
            book = adapter.call_public(f"depth?symbol={adapter.symbol_id}")
            expected = {name: (book["bids"][:depth], book["asks"]) for name, depth in names.items()}
            while {name: (it["bids"], it["asks"]) for name, it in events.items()} != expected:
                if "stream" in (message := receive_json(socket)):
                    events[message["stream"]] = message["data"]

        socket.send(json.dumps({"method": "SUBSCRIBE", "params": later_names, "id": 1}))
        wait_until(lambda: len(adapter.exchange.fetch_order_book(adapter.symbol)["bids"]) == 22)
        receive_current_levels()
        first_id = events[first_name]["lastUpdateId"]
        adapter.exchange.create_order(adapter.symbol, "limit", "sell", 0.15, 22)
        receive_current_levels()
        assert events[first_name].keys() == {"lastUpdateId", "bids", "asks"}
        assert events[first_name]["lastUpdateId"] > first_id
        assert events[first_name]["asks"] == [["22.000", "0.050"]]
        invalid_name = first_name.replace("depth5", "depth7")
        socket.send(json.dumps({"method": "SUBSCRIBE", "params": [invalid_name], "id": 2}))
        while (message := receive_json(socket)).get("id") != 2:
            pass
        assert message["error"]["code"] == 2
