"""The adapter against Binance's documents. Order log blocks are slow, which exposes races."""

import json
import re
import subprocess
import time

import pytest
from adapter_support import read_response, run_proxy, send_call
from cluster_support import run_cluster
from harness import ACCOUNT_SEED, TIMEOUT_S, wait_until
from websockets.sync.client import connect

from bexley import Cancel, RevokeTradingKey, Side, SigningKey

LIMIT = "type=LIMIT&timeInForce=GTC"
BUY = f"{LIMIT}&side=BUY&quantity=1&price=1"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    arguments = "--order-log-interval-ms 20 --receipt-ttl-ms 60000"
    with run_cluster(tmp_path_factory.mktemp("cluster"), arguments) as cluster:
        yield cluster


def call_json(adapter, *arguments, **options):
    return adapter.call_signed(*arguments, **options).json()


def test_order_id_and_name_must_agree(adapter):
    [order, _] = [call_json(adapter, "POST", "order", f"{BUY}&newClientOrderId={n}") for n in "ab"]
    both = f"orderId={order['orderId']}&origClientOrderId="
    assert call_json(adapter, "GET", "order", both + "b").get("code") == -2039
    assert call_json(adapter, "DELETE", "order", both + "b").get("code") == -2011
    replacement = f"{BUY}&cancelReplaceMode=STOP_ON_FAILURE&cancelOrderId={order['orderId']}"
    query = f"{replacement}&cancelOrigClientOrderId=b"
    assert call_json(adapter, "POST", "order/cancelReplace", query).get("code") == -2022
    assert len(call_json(adapter, "GET", "openOrders")) == 2
    query = f"{replacement}&cancelOrigClientOrderId=a&newClientOrderId=a&cancelNewClientOrderId=c"
    response = call_json(adapter, "POST", "order/cancelReplace", query)
    cancel, order = response["cancelResponse"], response["newOrderResponse"]
    assert (cancel["origClientOrderId"], cancel["clientOrderId"]) == ("a", "c")
    query = f"orderId={order['orderId']}&origClientOrderId=a&newClientOrderId=d"
    assert call_json(adapter, "DELETE", "order", query)["clientOrderId"] == "d"


def buy_until_filled(adapter):
    start_time = time.monotonic()
    order = call_json(adapter, "POST", "order", BUY)
    if order["status"] != "FILLED":
        assert time.monotonic() - start_time >= 5, "the response did not wait 5 s for settlement"
        query = f"orderId={order['orderId']}"
        wait_until(lambda: call_json(adapter, "GET", "order", query).get("status") == "FILLED")


def test_proceeds_of_a_filled_order_can_be_spent(adapter):
    call_json(adapter, "POST", "order", f"{LIMIT}&side=SELL&quantity=1000&price=9000")
    adapter.place_native_order(Side.SELL, 1, 100)
    for _ in range(30):
        buy_until_filled(adapter)
        query = f"{LIMIT}&side=SELL&quantity=0.999&price=9000"
        assert call_json(adapter, "POST", "order", query).get("status") == "NEW"


def test_rejected_retry_does_not_hide_the_executed_order(adapter):
    adapter.place_native_order(Side.SELL, 600, 1)
    query = f"{LIMIT}&side=BUY&quantity=1&price=600&newClientOrderId=once"
    order = call_json(adapter, "POST", "order", query)
    assert call_json(adapter, "POST", "order", query)["code"] == -2010
    adapter.restart()
    found = call_json(adapter, "GET", "order", "origClientOrderId=once")
    assert (found.get("orderId"), found.get("status")) == (order["orderId"], "FILLED")


def test_concurrent_orders_execute_in_arrival_order(adapter):
    """A MARKET order reads the book before it is sent, so a later order would overtake it."""
    adapter.place_native_order(Side.SELL, 1, 10)
    with adapter.cluster.pause_nodes("matcher"):
        connections = []
        for call in [
            ("POST", "type=MARKET&side=BUY&quantity=1"),
            ("POST", BUY),
            ("POST", f"{LIMIT}&side=BUY&quantity=1&price=0.5&newClientOrderId=a"),
            ("DELETE", "origClientOrderId=a"),
        ]:
            connections.append(send_call(adapter, *call))
            time.sleep(0.3)
    responses = [read_response(connection) for connection in connections]
    assert [response["fills"][0]["tradeId"] for response in responses[:2]] == [1, 2]
    assert responses[3]["status"] == "CANCELED"


def test_times_in_microseconds(adapter):
    adapter.place_native_order(Side.SELL, 1, 1)
    start_us, symbol = time.time_ns() // 1000, f"symbol={adapter.symbol_id}"
    options = {"timestamp": start_us, "window": "59999.999", "unit": "microsecond"}
    stream = f"ws://{adapter.address}/ws/{adapter.symbol_id.lower()}@trade?timeUnit=MICROSECOND"
    with connect(stream) as trades:
        order = call_json(adapter, "POST", "order", BUY, **options)
        event = json.loads(trades.recv(TIMEOUT_S))
    [trade] = call_json(adapter, "GET", "myTrades", **options)
    server_us = adapter.call_public("time", "MICROSECOND")["serverTime"]
    assert start_us < order["transactTime"] < trade["time"] == event["T"] < event["E"] < server_us
    [found] = call_json(adapter, "GET", "allOrders", f"startTime={start_us}", **options)
    assert (found["time"], found["updateTime"]) == (order["transactTime"], trade["time"])
    time_us, time_ms = trade["time"], trade["time"] // 1000
    for bounds, expected_times in [
        (f"startTime={time_us}&endTime={time_us}", [time_ms]),
        (f"startTime={time_ms}&endTime={time_ms}", [time_ms]),
        (f"startTime={time_us + 1}", []),
        (f"endTime={time_us - 1}", []),
    ]:
        trades = adapter.call_public(f"aggTrades?{symbol}&{bounds}")
        assert [trade["T"] for trade in trades] == expected_times
        assert len(call_json(adapter, "GET", "myTrades", bounds)) == len(expected_times)
    second_us = time_us // 10**6 * 10**6
    path = f"klines?{symbol}&interval=1s&startTime={second_us}&limit=1"
    [kline] = wait_until(lambda: adapter.call_public(path, "MICROSECOND"))
    assert (kline[0], kline[6]) == (second_us, second_us + 999_999)
    assert adapter.call_public(f"ticker/24hr?{symbol}", "MICROSECOND")["closeTime"] > start_us
    with connect(f"ws://{adapter.address}/ws-api/v3?timeUnit=MICROSECOND") as api:
        api.send(json.dumps({"id": 1, "method": "time"}))
        assert json.loads(api.recv(TIMEOUT_S))["result"]["serverTime"] > server_us


def test_times_say_when_an_order_changed(adapter):
    order = call_json(adapter, "POST", "order", BUY)
    adapter.kill()
    adapter.owner.submit_action(Cancel(order["orderId"], adapter.market))
    restart_ms = adapter.exchange.milliseconds()
    adapter.restart()
    found = call_json(adapter, "GET", "order", f"orderId={order['orderId']}")
    assert found["status"] == "CANCELED"
    assert order["transactTime"] == found["time"] < found["updateTime"] <= restart_ms
    update_time = call_json(adapter, "GET", "account")["updateTime"]
    time.sleep(0.5)
    assert call_json(adapter, "GET", "account")["updateTime"] == update_time <= restart_ms


def test_query_parameter_replaces_body_parameter(adapter):
    assert call_json(adapter, "POST", "order", BUY, "price=2").get("price") == "1.000"


def test_other_clients_orders_have_safe_ascending_ids(adapter):
    for price_ticks, native_id in [(1000, 2**64 - 1), (3000, 5)]:
        terms = {"price_ticks": price_ticks, "quantity_lots": 1000, "client_order_id": native_id}
        adapter.owner.place_order(adapter.market, Side.BUY, **terms)
        wait_until(
            lambda name=f"native-{native_id}": name in adapter.call_signed("GET", "openOrders").text
        )
        call_json(adapter, "POST", "order", f"{LIMIT}&side=BUY&quantity=1&price=2")
    orders, next_id = [], 0
    while page := call_json(adapter, "GET", "allOrders", f"orderId={next_id}&limit=1"):
        orders, next_id = orders + page, page[0]["orderId"] + 1
    assert [order["price"] for order in orders] == ["1.000", "2.000", "3.000", "2.000"]
    assert next_id < 2**53
    adapter.place_native_order(Side.SELL, 3, 1)
    [trade] = wait_until(lambda: call_json(adapter, "GET", "myTrades"))
    assert trade["orderId"] == orders[2]["orderId"]
    assert call_json(adapter, "GET", "myTrades", f"orderId={trade['orderId']}") == [trade]
    cancel = call_json(adapter, "DELETE", "order", f"orderId={orders[0]['orderId']}")
    assert cancel["status"] == "CANCELED"


def test_exchange_info_and_ticker_parameters(adapter):
    symbol = f"symbol={adapter.symbol_id}"
    [market] = adapter.call_public(f"exchangeInfo?{symbol}")["symbols"]
    filters = {entry["filterType"]: entry for entry in market["filters"]}
    assert filters["NOTIONAL"]["minNotional"] == "0.000001"
    assert filters["MARKET_LOT_SIZE"]["stepSize"] == "0.001"
    for query, expected_count in [
        ("permissions=SPOT&showPermissionSets=false&symbolStatus=TRADING", 32),
        ('permissions=["MARGIN","SPOT"]', 32),
        ("permissions=MARGIN", 0),
        ("symbolStatus=HALT", 0),
    ]:
        assert len(adapter.call_public(f"exchangeInfo?{query}")["symbols"]) == expected_count
    ticker = adapter.call_public(f"ticker/24hr?{symbol}&type=MINI")
    assert "lastPrice" in ticker
    assert "bidPrice" not in ticker
    for path, expected_code in [
        (f"ticker/24hr?{symbol}&type=TINY", -1139),
        (f'ticker/price?{symbol}&symbols=["COIN0USD"]', -1128),
        ('ticker/price?symbols=["COIN0USD","COIN0USD"]', -1151),
    ]:
        assert adapter.call_public(path)["code"] == expected_code


def test_can_trade_follows_the_key(adapter):
    assert call_json(adapter, "GET", "account")["canTrade"]
    adapter.owner.execute_operation(RevokeTradingKey(adapter.key.public_key))
    wait_until(lambda: not call_json(adapter, "GET", "account")["canTrade"])


def test_can_trade_follows_the_lock_which_the_owner_key_renews(adapter, tmp_path):
    adapter.cluster.run_command(
        f"account set-lock-deadline --account {adapter.market} --duration-s 1"
    )
    wait_until(lambda: not call_json(adapter, "GET", "account")["canTrade"])
    wait_until(lambda: "set-lock-deadline" in adapter.call_signed("POST", "order", BUY).text)
    adapter.kill()
    adapter.extra_arguments = f"--owner-key {adapter.key_file}"
    result = subprocess.run(adapter.get_command(), capture_output=True, timeout=TIMEOUT_S)
    assert f"the owner key of account {adapter.market} is".encode() in result.stderr
    SigningKey.derive_test_key(ACCOUNT_SEED, adapter.market).write_file(tmp_path / "owner.key")
    adapter.extra_arguments = f"--owner-key {tmp_path}/owner.key"
    adapter.restart()
    wait_until(lambda: call_json(adapter, "GET", "account")["canTrade"])
    wait_until(lambda: adapter.call_signed("POST", "order", BUY).ok)


def test_false_gateway_cannot_lengthen_a_renewal(adapter, tmp_path):
    def swap_clocks(data):
        return re.sub(rb"(server_time_us)(.*)(ledger_clock_us)", rb"\3\2\1", data)

    def get_lock_duration_s():
        output = adapter.cluster.run_command(f"account show --account {adapter.market} --json")
        return json.loads(output)["estimated_lock_expiry"] / 10**6 - time.time()

    command = f"account set-lock-deadline --account {adapter.market} --duration-s 600"
    adapter.cluster.run_command(command)
    SigningKey.derive_test_key(ACCOUNT_SEED, adapter.market).write_file(tmp_path / "owner.key")
    adapter.extra_arguments = f"--owner-key {tmp_path}/owner.key"
    with run_proxy(adapter.gateway_url, swap_clocks) as adapter.gateway_url:
        adapter.restart()
        wait_until(lambda: get_lock_duration_s() > 1800)
    assert get_lock_duration_s() < 3700
