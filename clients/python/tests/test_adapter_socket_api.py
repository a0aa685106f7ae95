"""Order entry through the adapter's WebSocket API, with unmodified ccxt.pro and a raw socket."""

import hmac
import json
import time

import ccxt
import pytest
from harness import wait_until
from test_adapter_streams import receive_json, run_with_exchange
from websockets.sync.client import connect

from bexley import Side

BUY = {"side": "BUY", "type": "LIMIT", "timeInForce": "GTC", "quantity": "0.01", "price": 1}


def open_socket(adapter, query=""):
    return connect(f"ws://{adapter.address}/ws-api/v3{query}", max_queue=None)


def sign_call(adapter, call_id, method, **fields):
    common = {"apiKey": adapter.exchange.apiKey, "recvWindow": 60_000, "symbol": adapter.symbol_id}
    fields = common | {"timestamp": time.time_ns() // 10**6} | fields
    payload = "&".join(f"{name}={value}" for name, value in sorted(fields.items()))
    mac = hmac.new(adapter.exchange.secret.encode(), payload.encode(), "sha256")
    return {"id": call_id, "method": method, "params": {"signature": mac.hexdigest()} | fields}


def exchange_call(socket, call):
    socket.send(json.dumps(call))
    return receive_json(socket)


def test_ccxt_trades_beside_its_user_stream(adapter):
    symbol = adapter.symbol

    async def test(exchange):
        await exchange.watch_balance()
        adapter.place_native_order(Side.SELL, 10, 0.5)
        order = await exchange.create_order_ws(symbol, "limit", "buy", 2, 10)
        assert (order["status"], order["filled"]) == ("open", 0.5)
        assert (await exchange.fetch_order_ws(order["id"], symbol))["remaining"] == 1.5
        edited = await exchange.edit_order_ws(order["id"], symbol, "limit", "buy", 1, 9)
        assert [it["id"] for it in await exchange.fetch_open_orders_ws(symbol)] == [edited["id"]]
        # ccxt parses this answer as a futures account's, so only `info` has the balances.
        balances = (await exchange.fetch_balance_ws())["info"]["balances"]
        assert [float(it["locked"]) for it in balances if it["asset"] == "USD"] == [9]
        assert (await exchange.cancel_order_ws(edited["id"], symbol))["status"] == "canceled"
        with pytest.raises(ccxt.OrderNotFound):
            await exchange.cancel_order_ws(edited["id"], symbol)
        with pytest.raises(ccxt.InsufficientFunds):
            await exchange.create_order_ws(symbol, "limit", "buy", 1000, 9)
        await exchange.create_order_ws(symbol, "limit", "buy", 1, 8)
        assert len(await exchange.cancel_all_orders_ws(symbol)) == 1
        assert len(await exchange.fetch_orders_ws(symbol)) == 3
        assert [it["amount"] for it in await exchange.fetch_my_trades_ws(symbol)] == [0.5]

    run_with_exchange(adapter, test)


def test_pipelined_calls_execute_in_order(adapter):
    names = [f"o:{index}" for index in range(200)]
    with open_socket(adapter, "?timeUnit=MICROSECOND") as socket:
        for name in names:
            call = sign_call(adapter, name, "order.place", **BUY, newClientOrderId=name)
            socket.send(json.dumps(call))
        answers = [receive_json(socket) for _ in names]
    assert sorted((it["id"], it["status"]) for it in answers) == sorted((it, 200) for it in names)
    assert answers[0]["result"]["transactTime"] > 10**15
    names_by_id = {it["result"]["orderId"]: it["id"] for it in answers}
    adapter.place_native_order(Side.SELL, 1, 2)

    def list_trades():
        return adapter.call_signed("GET", "myTrades").json()

    wait_until(lambda: len(list_trades()) == len(names))
    assert [names_by_id[trade["orderId"]] for trade in list_trades()] == names


def test_cancel_executes_after_its_socket_closes(adapter):
    with open_socket(adapter) as socket:
        assert exchange_call(socket, sign_call(adapter, 1, "order.place", **BUY))["status"] == 200
        socket.send(json.dumps(sign_call(adapter, 2, "openOrders.cancelAll")))
    wait_until(lambda: not adapter.exchange.fetch_open_orders(adapter.symbol))


def test_invalid_call_executes_nothing(adapter):
    def sign_order(**fields):
        return sign_call(adapter, 1, "order.place", **BUY | fields)

    altered, unsigned = sign_order(), sign_order()
    altered["params"]["price"] = 2
    del unsigned["params"]["signature"]
    with open_socket(adapter) as socket:
        for call, status, code in [
            (altered, 400, -1022),
            (unsigned, 400, -1102),
            (sign_order(apiKey="other"), 401, -2015),
            (sign_order(apiKey="a\nb"), 400, -1100),
            (sign_order(timestamp=1_600_000_000_000), 400, -1021),
            (sign_order(icebergQty=1), 400, -1103),
            (sign_order(price="1&side=SELL"), 400, -1102),
            (sign_order() | {"method": "order.plac"}, 404, -1020),
            (sign_order() | {"params": []}, 401, -2014),
        ]:
            answer = exchange_call(socket, call)
            assert (answer["id"], answer["status"], answer["error"]["code"]) == (1, status, code)
    assert not adapter.exchange.fetch_orders(adapter.symbol)


def test_failed_replacement_has_both_results(adapter):
    fields = BUY | {"cancelReplaceMode": "ALLOW_FAILURE", "cancelOrigClientOrderId": "absent"}
    with open_socket(adapter) as socket:
        answer = exchange_call(socket, sign_call(adapter, 1, "order.cancelReplace", **fields))
    assert (answer["status"], answer["error"]["code"]) == (409, -2021)
    assert answer["error"]["data"]["newOrderResult"] == "SUCCESS"
