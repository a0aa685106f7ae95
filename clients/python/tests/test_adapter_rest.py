"""Unmodified ccxt, and raw HTTP, against the adapter's REST API."""

import os
import signal
import subprocess
import sys

import ccxt
import pytest
import requests
from adapter_support import EXAMPLE_SOURCE, check_loopback
from cluster_support import read_code_blocks
from harness import TIMEOUT_S, wait_until

from bexley import RevokeTradingKey, Side

LIMIT_BUY = "side=BUY&type=LIMIT&timeInForce=GTC"


def wait_for_close(adapter, order):
    wait_until(lambda: adapter.fetch_order(order)["status"] != "open")
    return adapter.fetch_order(order)


def test_loopback_check_refuses_default_urls():
    with pytest.raises(AssertionError, match="not on loopback"):
        check_loopback(ccxt.binance())


def test_documented_examples(cluster, tmp_path):
    [script] = read_code_blocks("adapter.md", "sh")
    (tmp_path / "bexley").symlink_to(os.environ["BEXLEY"])
    environment = cluster.environment | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    command = ["bash", "-ec", script.rstrip() + " --listen 127.0.0.1:0"]
    with subprocess.Popen(
        command, cwd=tmp_path, env=environment, stdout=subprocess.PIPE, start_new_session=True
    ) as process:
        try:
            line = next(line for line in process.stdout if line.startswith(b"Listening"))
            address = line.decode().strip().removeprefix("Listening on http://")
            assert address.startswith("127.0.0.1:")
            command = [sys.executable, "-c", EXAMPLE_SOURCE, address, "adapter/credentials.json"]
            assert subprocess.check_output(command, cwd=tmp_path, text=True) == "canceled\n"
        finally:
            os.killpg(process.pid, signal.SIGKILL)


def test_markets_time_and_balance(adapter):
    exchange = adapter.exchange
    market = exchange.load_markets()[adapter.symbol]
    assert len(exchange.markets) == 32
    assert (market["spot"], market["active"], market["quote"]) == (True, True, "USD")
    assert (market["precision"]["price"], market["precision"]["amount"]) == (0.001, 0.001)
    assert market["limits"]["price"] == {"min": 0.001, "max": 10000}
    assert exchange.milliseconds() <= exchange.fetch_time() <= exchange.milliseconds()
    exchange.create_order(adapter.symbol, "limit", "buy", 2, 25.2)
    assert exchange.fetch_balance()["USD"] == {"free": 949.6, "used": 50.4, "total": 1000}
    assert exchange.fetch_trades(adapter.symbol) == exchange.fetch_ohlcv(adapter.symbol) == []
    assert exchange.fetch_ticker(adapter.symbol)["bid"] == 25.2


def test_create_edit_fetch_list_and_cancel(adapter):
    exchange, symbol = adapter.exchange, adapter.symbol
    first = exchange.create_order(symbol, "limit", "buy", 2, 25.2, {"clientOrderId": "first"})
    assert (first["status"], first["price"], first["amount"]) == ("open", 25.2, 2)
    assert exchange.fetch_order(None, symbol, {"clientOrderId": "first"})["id"] == first["id"]
    with pytest.raises(ccxt.InvalidOrder, match="Duplicate order"):
        exchange.create_order(symbol, "limit", "buy", 1, 1, {"clientOrderId": "first"})
    second = exchange.edit_order(first["id"], symbol, "limit", "buy", 3, 25.1)
    assert exchange.fetch_order_book(symbol)["bids"] == [[25.1, 3]]
    assert [order["id"] for order in exchange.fetch_open_orders(symbol)] == [second["id"]]
    with pytest.raises(ccxt.BaseError, match="NOT_ATTEMPTED"):
        exchange.edit_order(first["id"], symbol, "limit", "buy", 1, 1)
    assert exchange.cancel_order(second["id"], symbol)["status"] == "canceled"
    for call, order_id in [(exchange.cancel_order, second["id"]), (exchange.fetch_order, "1")]:
        with pytest.raises(ccxt.OrderNotFound):
            call(order_id, symbol)
    exchange.create_order(symbol, "limit", "sell", 1, 30, {"clientOrderId": "first"})
    exchange.create_order(symbol, "limit", "sell", 1, 31, {"postOnly": True})
    assert [order["price"] for order in exchange.cancel_all_orders(symbol)] == [30, 31]
    assert [order["status"] for order in exchange.fetch_orders(symbol)] == ["canceled"] * 4
    assert [order["price"] for order in exchange.fetch_orders(symbol, limit=1)] == [31]
    assert exchange.fetch_order_book(symbol)["asks"] == exchange.fetch_open_orders(symbol) == []


def test_trades_candles_ticker_and_fees(adapter):
    exchange, symbol, base = adapter.exchange, adapter.symbol, f"COIN{adapter.market}"
    for price in (10, 10.05, 11):
        adapter.place_native_order(Side.SELL, price, 1)
    buy = exchange.create_order(symbol, "market", "buy", 3)
    assert [trade["price"] for trade in buy["trades"]] == [10, 10.05]  # 11 exceeds the cap.
    assert (buy["status"], buy["filled"], buy["cost"]) == ("expired", 2, 20.05)
    sell = exchange.create_order(symbol, "limit", "sell", 1, 10.5)
    adapter.place_native_order(Side.BUY, 10.5, 1)
    assert wait_for_close(adapter, sell)["status"] == "closed"

    own_trades = exchange.fetch_my_trades(symbol)
    assert [(t["order"], t["side"], t["takerOrMaker"], t["fee"]) for t in own_trades] == [
        *[(buy["id"], "buy", "taker", {"currency": base, "cost": 0.0005})] * 2,
        (sell["id"], "sell", "maker", {"currency": "USD", "cost": 0.0021}),
    ]
    assert exchange.fetch_order_trades(buy["id"], symbol) == own_trades[:2]
    balances = exchange.fetch_balance()["free"]
    assert (balances["USD"], balances[base]) == (990.4479, 1000.999)
    trades = exchange.fetch_trades(symbol)
    assert [(t["id"], t["side"]) for t in trades] == [(t["id"], "buy") for t in own_trades]
    ticker = exchange.fetch_ticker(symbol)
    assert [ticker[key] for key in ("open", "last", "ask", "baseVolume")] == [10, 10.5, 11, 3]
    assert (ticker["percentage"], ticker["quoteVolume"], ticker["vwap"]) == (5, 30.55, 10.18333333)
    assert exchange.fetch_tickers()[symbol]["high"] == 10.5
    wait_until(lambda: [row[5] for row in exchange.fetch_ohlcv(symbol, "1s")[-1:]] == [0])
    for candles in (exchange.fetch_ohlcv(symbol, "1s"), exchange.fetch_ohlcv(symbol, "1h", 0)):
        assert (candles[0][1], candles[-1][4], sum(row[5] for row in candles)) == (10, 10.5, 3)
    assert exchange.fetch_ohlcv(symbol, "1s", limit=1)[0][1:] == [10.5] * 4 + [0]


def test_trade_history_by_id_and_time(adapter):
    exchange, query = adapter.exchange, {"symbol": adapter.symbol_id}
    for fill_count in (1, 4, 120, 1):  # The fills of one order share a timestamp.
        for _ in range(fill_count):
            adapter.place_native_order(Side.SELL, 1, 0.001)
        order = exchange.create_order(adapter.symbol, "limit", "buy", fill_count / 1000, 1)
        assert wait_for_close(adapter, order)["status"] == "closed"
    for list_trades, id_key, time_key in [
        (exchange.public_get_aggtrades, "a", "T"),
        (exchange.private_get_mytrades, "id", "time"),
    ]:
        times = {int(trade[id_key]): int(trade[time_key]) for trade in list_trades(query)}
        assert list(times) == list(range(1, 127))
        cases = [({"fromId": id_, "limit": 1}, [id_]) for id_ in (1, 2, 3, 64, 126)]
        cases += [({"fromId": 127}, []), ({"limit": 2}, [125, 126])]
        for time in {value + offset for value in times.values() for offset in (-1, 0, 1)}:
            cases.append(({"startTime": time}, [id_ for id_ in times if times[id_] >= time]))
            earlier_ids = [id_ for id_ in times if times[id_] <= time]
            cases.append(({"endTime": time, "limit": 3}, earlier_ids[-3:]))
            cases.append(({"startTime": 1, "endTime": time}, earlier_ids))
        for bounds, expected_ids in cases:
            assert [int(trade[id_key]) for trade in list_trades(query | bounds)] == expected_ids


def test_time_in_force_and_rejections(adapter):
    exchange, symbol = adapter.exchange, adapter.symbol
    adapter.place_native_order(Side.SELL, 10, 1)
    with pytest.raises(ccxt.OrderImmediatelyFillable):
        exchange.create_order(symbol, "limit", "buy", 1, 10, {"postOnly": True})
    with pytest.raises(ccxt.InsufficientFunds):
        exchange.create_order(symbol, "limit", "buy", 1000, 9)
    for time_in_force, expected_filled in [("FOK", 0), ("IOC", 1)]:
        order = exchange.create_order(symbol, "limit", "buy", 2, 10, {"timeInForce": time_in_force})
        order = wait_for_close(adapter, order)
        assert (order["status"], order["filled"]) == ("expired", expected_filled)
    resting = exchange.create_order(symbol, "limit", "buy", 1, 5)
    with pytest.raises(ccxt.BaseError, match="-2021"):
        exchange.edit_order(resting["id"], symbol, "limit", "buy", 1000, 9)
    assert len(exchange.fetch_orders(symbol)) == 3
    adapter.owner.execute_operation(RevokeTradingKey(adapter.key.public_key))
    adapter.cluster.client.wait_for_matchers()
    response = adapter.call_signed("POST", "order", f"{LIMIT_BUY}&quantity=1&price=1")
    assert (response.status_code, response.json()["code"]) == (401, -2015)


def test_equal_decimals_are_the_same_price(adapter):
    for price in ("25.2", "25.20", "025.200000000000000000"):
        response = adapter.call_signed("POST", "order", LIMIT_BUY, f"quantity=1&price={price}")
        assert response.json()["price"] == "25.200"
    wait_until(lambda: adapter.cluster.client.get_book(adapter.market).bids == [[25200, 3000]])
    response = adapter.call_signed("POST", "order", f"{LIMIT_BUY}&quantity=1&price=25.2001")
    assert response.json() == {
        "code": -1013,
        "msg": "Filter failure: PRICE_FILTER (price 25.2001 is not a multiple of 0.001"
        " from 0.001 to 10000.000)",
    }


def test_invalid_calls_change_nothing(adapter):
    valid = f"{LIMIT_BUY}&quantity=1&price=1"
    for query, options, expected_code in [
        (valid, {"secret": "wrong"}, -1022),
        (valid, {"api_key": "wrong"}, -2015),
        (valid, {"age_ms": 61_000}, -1021),
        (valid, {"age_ms": -600_000}, -1021),
        (f"{valid}&price=2", {}, -1101),
        (valid, {"unit": "SECOND"}, -1194),
        (valid, {"window": "60000.001"}, -1102),
        ("side=BUY&type=MARKET&quantity=1&price=1", {}, -1106),
        (valid, {"body": "a" * 20_000}, -1101),
        (f"{valid}&icebergQty=2", {}, -1103),
        (f"{valid}&stopPrice=2", {}, -1106),
        (valid.replace("LIMIT", "STOP_LOSS_LIMIT"), {}, -1102),
        (f"{valid}&newClientOrderId={'a' * 37}", {}, -1100),
        (valid.replace("BUY", "HOLD"), {}, -1117),
        (valid.replace("LIMIT", "TRAILING"), {}, -1116),
        (valid.replace("GTC", "GTX"), {}, -1115),
        (f"{LIMIT_BUY}&quantity=1", {}, -1102),
        *[(f"{LIMIT_BUY}&quantity=1&price={text}", {}, -1102) for text in ("-1", "1e3", ".", "")],
        *[(f"{LIMIT_BUY}&price=1&quantity={text}", {}, -1013) for text in (0, 0.0001, 10**30)],
        ("side=BUY&type=MARKET&quantity=1", {}, -1112),
        ("side=BUY&type=MARKET&quoteOrderQty=1", {}, -1112),
        ("side=BUY&type=MARKET&quoteOrderQty=1&quantity=1", {}, -1106),
        (f"{valid}&quoteOrderQty=1", {}, -1106),
    ]:
        response = adapter.call_signed("POST", "order", query, **options)
        assert (response.status_code // 100, response.json()["code"]) == (4, expected_code), query
    for path, expected_code in [
        ("account", -2014),
        ("depth?symbol=NONE", -1121),
        (f"klines?symbol={adapter.symbol_id}&interval=7m", -1120),
        ("allOrderList", -1020),
    ]:
        response = requests.get(f"http://{adapter.address}/api/v3/{path}", timeout=TIMEOUT_S)
        assert response.json()["code"] == expected_code
    assert adapter.call_signed("POST", "order/test", valid).json() == {}
    assert adapter.exchange.fetch_orders(adapter.symbol) == []
    assert adapter.cluster.client.get_book(adapter.market).bids == []


def test_credentials_file_must_be_private(adapter):
    assert adapter.credentials_file.stat().st_mode & 0o777 == 0o600
    adapter.kill()
    adapter.credentials_file.chmod(0o644)
    result = subprocess.run(
        adapter.get_command(), capture_output=True, text=True, timeout=TIMEOUT_S
    )
    assert result.returncode == 1
    assert "mode is 0644; expected 0600" in result.stderr
