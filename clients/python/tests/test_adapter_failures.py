"""The adapter while it, its gateway or the chain fails. Each test has its own cluster."""

import contextlib
import hmac
import json
import re
import resource
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

import ccxt
import pytest
import requests
from adapter_support import run_proxy
from cluster_support import run_cluster
from harness import TIMEOUT_S, wait_until
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect

from bexley import Cancel, Side

TWO_VALIDATORS = "--node validator-0 --node validator-1"
ALL_VALIDATORS = f"{TWO_VALIDATORS} --node validator-2 --node validator-3"


@pytest.fixture
def cluster(tmp_path, request):
    with run_cluster(tmp_path, f"--standby-matchers 4 {getattr(request, 'param', '')}") as cluster:
        yield cluster


def wait_for_order(adapter, order, status, filled):
    def has_state():
        response = adapter.call_signed("GET", "order", f"orderId={order['id']}").json()
        return (response.get("status"), response.get("executedQty")) == (status, filled)

    wait_until(has_state)


def test_fill_is_not_reported_until_it_settles(cluster, adapter):
    exchange, symbol = adapter.exchange, adapter.symbol
    adapter.place_native_order(Side.SELL, 10, 1)
    cluster.run_command(f"cluster stop {TWO_VALIDATORS}")
    order = exchange.create_order(symbol, "limit", "buy", 3, 10)
    assert cluster.client.get_order(adapter.market, int(order["id"])).order.filled_lots == 1000
    assert (order["status"], order["filled"], order["trades"]) == ("open", 0, [])
    assert exchange.cancel_order(order["id"], symbol)["info"]["status"] == "PENDING_CANCEL"
    assert exchange.fetch_my_trades(symbol) == exchange.fetch_trades(symbol) == []
    assert adapter.fetch_order(order)["status"] == "open"
    assert exchange.fetch_balance()["USD"] == {"free": 990, "used": 10, "total": 1000}
    cluster.run_command(f"cluster start {TWO_VALIDATORS}")
    wait_for_order(adapter, order, "CANCELED", "1.000")
    assert len(exchange.fetch_my_trades(symbol)) == 1


def test_restart_counts_each_fill_once(cluster, adapter):
    order = adapter.exchange.create_order(adapter.symbol, "limit", "buy", 5, 10)
    adapter.place_native_order(Side.SELL, 10, 1)
    wait_for_order(adapter, order, "PARTIALLY_FILLED", "1.000")
    adapter.kill()
    cluster.client.get_fill_proof(adapter.place_native_order(Side.SELL, 10, 2).fill_ids[0])
    adapter.restart()
    restored = adapter.fetch_order(order)
    assert (restored["clientOrderId"], restored["filled"]) == (order["clientOrderId"], 3)
    adapter.kill()
    shutil.rmtree(adapter.state_directory)
    adapter.restart()
    [restored] = adapter.exchange.fetch_open_orders(adapter.symbol)
    assert (restored["clientOrderId"], restored["filled"]) == (f"native-{order['id']}", 3)


def test_only_cancels_work_without_gateway(cluster, adapter):
    exchange, symbol = adapter.exchange, adapter.symbol
    order = exchange.create_order(symbol, "limit", "buy", 1, 10)
    cluster.run_command("cluster stop --node gateway-0")
    wait_until(lambda: adapter.call_signed("GET", "openOrders").status_code == 503)
    with pytest.raises(ccxt.OperationFailed, match="-1001"):
        exchange.create_order(symbol, "limit", "buy", 1, 10)
    exchange.cancel_order(order["id"], symbol)
    cluster.run_command("cluster start --node gateway-0")
    wait_for_order(adapter, order, "CANCELED", "0.000")


def test_forced_rotation_expires_orders_and_keeps_history(cluster, adapter):
    exchange, symbol = adapter.exchange, adapter.symbol
    order = exchange.create_order(symbol, "limit", "buy", 3, 10)
    adapter.place_native_order(Side.SELL, 10, 1)
    wait_for_order(adapter, order, "PARTIALLY_FILLED", "1.000")
    cluster.run_command("cluster stop --node matcher-0 --node matcher-1")
    query = "side=BUY&type=LIMIT&timeInForce=GTC&quantity=1&price=9&newClientOrderId=stalled"
    error_code = adapter.call_signed("POST", "order", query).json()["code"]
    assert error_code in (-1001, -1007, -1008)
    cluster.run_command("admin rotate-matchers --force --drain-period-ms 2000")
    wait_for_order(adapter, order, "EXPIRED", "1.000")

    def get_stalled_order():
        response = adapter.call_signed("GET", "order", "origClientOrderId=stalled").json()
        return response.get("code"), response.get("status"), response.get("executedQty")

    # After -1007, the order may have executed in the closed generation. Otherwise it has not.
    expected = (None, "EXPIRED", "0.000") if error_code == -1007 else (-2013, None, None)
    wait_until(lambda: get_stalled_order() == expected)
    adapter.counterparty = cluster.create_trader(adapter.market - 1)
    adapter.place_native_order(Side.SELL, 10, 1)
    wait_for_order(adapter, exchange.create_order(symbol, "limit", "buy", 1, 10), "FILLED", "1.000")
    trade_ids = [1, 2**40 + 1]
    for first_id, expected_ids in [(1, trade_ids), (2, trade_ids[1:]), (2**40 + 2, [])]:
        trades = exchange.fetch_my_trades(symbol, params={"fromId": first_id})
        assert [int(trade["id"]) for trade in trades] == expected_ids


def hide_order_history(data):
    """Makes a gateway answer as a release without an order history does."""
    return data.replace(b"/order-history?", b"/missing-route?")


@pytest.mark.parametrize("has_history", [True, False])
def test_order_that_closed_unobserved_is_not_reported_as_absent(cluster, adapter, has_history):
    adapter.kill()
    adapter.owner.place_order(adapter.market, Side.BUY, price_ticks=10_000, quantity_lots=2000)
    cluster.client.get_fill_proof(adapter.place_native_order(Side.SELL, 10, 1).fill_ids[0])
    cluster.run_command("admin rotate-matchers --force --drain-period-ms 2000")
    wait_until(lambda: cluster.client.get_status().log_height >= 2**40)
    rewrite = bytes if has_history else hide_order_history
    with run_proxy(cluster.gateway_url, rewrite) as adapter.gateway_url:
        adapter.restart()
        [trade] = adapter.call_signed("GET", "myTrades").json()
        query = f"orderId={trade['orderId']}"
        if has_history:
            wait_for_order(adapter, {"id": trade["orderId"]}, "EXPIRED", "1.000")
        else:
            assert adapter.call_signed("GET", "order", query).json()["code"] == -2026
        assert adapter.call_signed("GET", "myTrades", query).json() == [trade]
        assert adapter.call_signed("GET", "order", "orderId=1").json()["code"] == -2013


@pytest.mark.parametrize("has_directory", [True, False])
def test_orders_with_one_id_from_while_no_adapter_ran_stay_apart(cluster, adapter, has_directory):
    def list_orders():
        orders = adapter.call_signed("GET", "allOrders").json()
        return [(it["status"], it["origQty"], it["executedQty"]) for it in orders]

    own_order = adapter.exchange.create_order(adapter.symbol, "limit", "buy", 1, 9)
    adapter.exchange.cancel_order(own_order["id"], adapter.symbol)
    adapter.kill()
    for lots, sold_amount in [(1000, 1), (3000, 2), (4000, 0), (5000, 3)]:
        terms = {"price_ticks": 10_000, "quantity_lots": lots, "client_order_id": 7}
        adapter.owner.place_order(adapter.market, Side.BUY, **terms)
        if sold_amount:
            fill_id = adapter.place_native_order(Side.SELL, 10, sold_amount).fill_ids[0]
            cluster.client.get_fill_proof(fill_id)
        if lots in (3000, 4000):
            adapter.owner.submit_action(Cancel(7, adapter.market))
    cluster.restart_gateway()
    if not has_directory:
        shutil.rmtree(adapter.state_directory)
    adapter.restart()
    assert list_orders() == [
        ("CANCELED", "1.000", "0.000"),
        ("FILLED", "1.000", "1.000"),
        ("CANCELED", "3.000", "2.000"),
        ("CANCELED", "4.000", "0.000"),
        ("PARTIALLY_FILLED", "5.000", "3.000"),
    ]
    assert adapter.fetch_order(own_order)["id"] == own_order["id"]
    assert len({trade["orderId"] for trade in adapter.call_signed("GET", "myTrades").json()}) == 3


@pytest.mark.parametrize("cluster", ["--reference-price-ticks 10000"], indirect=True)
def test_lost_directory_denies_no_order_list(adapter):
    def get_list():
        return adapter.call_signed(
            "GET", "orderList", f"orderListId={list_id}", symbol=False
        ).json()

    def lose_directory():
        adapter.kill()
        shutil.rmtree(adapter.state_directory)
        adapter.restart()

    terms = "aboveType=LIMIT_MAKER&abovePrice=10.2&belowType=STOP_LOSS&belowStopPrice=9.8"
    created = adapter.call_signed("POST", "orderList/oco", f"side=SELL&quantity=1&{terms}").json()
    list_id, limit_id = created["orderListId"], created["orders"][1]["orderId"]
    lose_directory()
    assert [order["orderId"] for order in get_list()["orders"]] == [list_id, limit_id]
    assert adapter.call_signed("DELETE", "order", f"orderId={limit_id}").ok
    wait_until(lambda: get_list()["listOrderStatus"] == "ALL_DONE")
    lose_directory()
    assert get_list()["code"] == -2026


def test_snapshot_hides_no_order_that_closed_since_the_cursor(cluster, adapter):
    def remove_cursor(frame):
        """Closes an order, and makes the subscription start with a snapshot, as a late one does."""
        if list(frame[:2]) != [0x81, 0x80 + len(frame) - 6]:
            return frame
        text = bytes(byte ^ frame[2 + index % 4] for index, byte in enumerate(frame[6:]))
        text, count = re.subn(rb'(?<="after":)"\d+"', lambda it: b"null".ljust(len(it[0])), text)
        if not count:
            return frame
        terms = {"price_ticks": 10_000, "quantity_lots": 1000, "client_order_id": 7}
        adapter.owner.place_order(adapter.market, Side.BUY, **terms)
        adapter.owner.submit_action(Cancel(7, adapter.market))
        url = f"{cluster.gateway_url}/v1/accounts/{adapter.market}/order-history"
        wait_until(lambda: '"cancelled"' in requests.get(url, timeout=TIMEOUT_S).text)
        return frame[:2] + bytes(4) + text

    wait_until(lambda: cluster.client.get_status().log_height >= 10)  # "null" fits in its cursor.
    with run_proxy(cluster.gateway_url, remove_cursor) as adapter.gateway_url:
        adapter.restart()
        orders = adapter.call_signed("GET", "allOrders").json()
    assert [(it["clientOrderId"], it["status"]) for it in orders] == [("native-7", "CANCELED")]


def test_fill_page_of_a_lagging_gateway_does_not_close_an_order(cluster, adapter):
    """As behind a load balancer, the fill pages are older than the other answers."""
    order = adapter.exchange.create_order(adapter.symbol, "limit", "buy", 3, 10)
    adapter.kill()
    url = f"{cluster.gateway_url}/v1/accounts/{adapter.market}/fills?after=start"
    stale_page, is_current = requests.get(url, timeout=TIMEOUT_S).content, threading.Event()
    cluster.client.get_fill_proof(adapter.place_native_order(Side.SELL, 10, 1).fill_ids[0])
    cluster.run_command("admin rotate-matchers --force --drain-period-ms 2000")
    wait_until(lambda: cluster.client.get_status().log_height >= 2**40)

    def replace_pages(data):
        if is_current.is_set():
            return data
        return re.sub(rb'\{"fills":.*', lambda page: stale_page.ljust(len(page[0])), data)

    with run_proxy(cluster.gateway_url, replace_pages) as adapter.gateway_url:
        adapter.restart()
        assert adapter.fetch_order(order)["info"]["status"] == "NEW"
        is_current.set()
        wait_for_order(adapter, order, "EXPIRED", "1.000")


def amend_after_unseen_change(cluster, adapter, total_quantity_lots):
    """Another client amends an order of 3 at 10 to the price 9, and the adapter then to 2."""
    is_amended = threading.Event()

    def delay_price_change(data):
        if b"orders_update" in data and b'"price_ticks":"9000"' in data:
            is_amended.wait(TIMEOUT_S)
        return data

    with run_proxy(cluster.gateway_url, delay_price_change) as adapter.gateway_url:
        adapter.restart()
        order_id = int(adapter.exchange.create_order(adapter.symbol, "limit", "buy", 3, 10)["id"])
        adapter.owner.amend_order(
            adapter.market, order_id, price_ticks=9000, total_quantity_lots=total_quantity_lots
        )
        response = adapter.call_signed(
            "PUT", "order/amend/keepPriority", f"orderId={order_id}&newQty=2"
        )
        is_amended.set()
    return response


NEEDS_RULES_3 = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="AmendTotal must name a price"
)


@pytest.mark.parametrize(
    "cluster", ["", pytest.param("--rules-version 2", marks=NEEDS_RULES_3)], indirect=True
)
def test_amend_keeps_a_price_that_another_client_has_just_set(cluster, adapter):
    response = amend_after_unseen_change(cluster, adapter, total_quantity_lots=3000)
    response.raise_for_status()
    wait_until(lambda: cluster.client.get_status().log_height >= response.json()["executionId"])
    assert cluster.client.get_book(adapter.market).bids == [[9000, 2000]]


def test_amend_does_not_raise_a_quantity_that_another_client_has_just_lowered(cluster, adapter):
    response = amend_after_unseen_change(cluster, adapter, total_quantity_lots=1000)
    assert response.json().get("code") == -2038
    assert cluster.client.get_book(adapter.market).bids == [[9000, 1000]]


def test_order_does_not_execute_after_its_receive_window(cluster, adapter):
    query = "side=BUY&type=LIMIT&timeInForce=GTC&quantity=1&price=9&newClientOrderId=late"
    with ThreadPoolExecutor() as executor, cluster.pause_nodes("matcher"):
        call = executor.submit(adapter.call_signed, "POST", "order", query, window=500)
        time.sleep(3)
    assert call.result().json().get("code") in (-1007, -1021)
    lookup = "origClientOrderId=late"
    wait_until(lambda: adapter.call_signed("GET", "order", lookup).json().get("code") == -2013)
    assert cluster.client.get_book(adapter.market).bids == []


@pytest.mark.parametrize("role", ["matcher", "gateway"])
def test_old_data_is_refused(cluster, adapter, role):
    adapter.place_native_order(Side.SELL, 10, 1)
    symbol = f"symbol={adapter.symbol_id}"
    with (
        connect(f"ws://{adapter.address}/ws/{adapter.symbol_id.lower()}@depth") as socket,
        cluster.pause_nodes(role),
    ):
        with pytest.raises(ConnectionClosed):
            list(iter(lambda: socket.recv(TIMEOUT_S / 3), None))
        for path in ("depth", "ticker/24hr", "ticker/bookTicker"):
            assert adapter.call_public(f"{path}?{symbol}").get("code") == -1001
        wait_until(lambda: adapter.call_signed("GET", "account").json().get("code") == -1001)
    wait_until(lambda: "asks" in adapter.call_public(f"depth?{symbol}"))


def test_ended_kline_never_changes(cluster, adapter):
    path = f"klines?symbol={adapter.symbol_id}&interval=1s"
    adapter.place_native_order(Side.SELL, 10, 2)
    order = adapter.exchange.create_order(adapter.symbol, "limit", "buy", 1, 10)
    wait_for_order(adapter, order, "FILLED", "1.000")
    with cluster.pause_nodes("validator"):
        time.sleep(1)
        order = adapter.exchange.create_order(adapter.symbol, "limit", "buy", 1, 10)
        time_ms = adapter.exchange.milliseconds()
        ended_klines = [kline for kline in adapter.call_public(path) if kline[6] < time_ms]
    wait_for_order(adapter, order, "FILLED", "1.000")
    wait_until(lambda: sum(kline[8] for kline in adapter.call_public(path)) == 2)
    assert adapter.call_public(path)[: len(ended_klines)] == ended_klines


def test_start_waits_for_a_syncing_gateway(cluster, adapter):
    refusal_count = 0

    def refuse_first_reads(data):
        """A read of an unreached height gets `syncing`."""
        nonlocal refusal_count
        path = f"GET /v1/accounts/{adapter.market}"
        if refusal_count == 2 or not data.startswith(f"{path} ".encode()):
            return data
        refusal_count += 1
        return data.replace(path.encode(), f"{path}?min_log_height={2**39}".encode())

    with run_proxy(cluster.gateway_url, refuse_first_reads) as adapter.gateway_url:
        adapter.restart()
        assert refusal_count == 2
        assert adapter.exchange.create_order(adapter.symbol, "limit", "buy", 1, 10)["id"]


def test_gateway_reaches_the_matchers_ledger_without_validators(cluster):
    def has_reached_matchers():
        status = cluster.client.get_status()
        return status.log_time_us > stop_time_us and status.height >= status.log_settlement_height

    cluster.run_command("cluster stop --node gateway-0")
    cluster.run_command("account unlock --account 0 --asset 0 --amount 1")
    cluster.run_command(f"cluster stop {ALL_VALIDATORS}")
    stop_time_us = time.time_ns() // 1000
    cluster.run_command("cluster start --node gateway-0")
    wait_until(has_reached_matchers)


def test_cancels_work_while_the_start_waits_for_a_gateway(cluster, adapter):
    def refuse_reads(data):
        path = f"GET /v1/accounts/{adapter.market}"
        return data.replace(f"{path} ".encode(), f"{path}?min_log_height={2**39} ".encode())

    def is_serving():
        with contextlib.suppress(requests.ConnectionError):
            return adapter.call_public("time")

    def count_orders():
        return len(cluster.client.list_orders(adapter.market))

    adapter.extra_arguments = "--cancel-after-s 0"
    adapter.restart()
    orders = [adapter.exchange.create_order(adapter.symbol, "limit", "buy", 1, 10) for _ in "ab"]
    legs = "aboveType=LIMIT_MAKER&abovePrice=12&belowType=STOP_LOSS_LIMIT&belowStopPrice=8"
    query = f"side=SELL&quantity=1&listClientOrderId=a&{legs}&belowPrice=8&belowTimeInForce=GTC"
    assert adapter.call_signed("POST", "orderList/oco", query).ok
    adapter.kill()
    cluster.run_command(f"cluster stop {ALL_VALIDATORS}")
    with run_proxy(cluster.gateway_url, refuse_reads) as adapter.gateway_url:
        adapter.process = subprocess.Popen(adapter.get_command(), stdout=subprocess.PIPE)
        wait_until(is_serving)
        exchange = adapter.create_exchange(ccxt.binance)
        with pytest.raises(ccxt.OperationFailed, match="-1001"):
            exchange.create_order(adapter.symbol, "limit", "buy", 1, 10)
        assert adapter.call_signed("DELETE", "order", "orderId=1").json()["code"] == -1001
        assert adapter.call_signed("DELETE", "orderList", "orderListId=1").json()["code"] == -1001
        assert adapter.call_signed("DELETE", "orderList", "listClientOrderId=a").ok
        exchange.cancel_order(orders[0]["id"], adapter.symbol)
        wait_until(lambda: count_orders() == 1)
        exchange.cancel_all_orders(adapter.symbol)
        wait_until(lambda: count_orders() == 0)
        adapter.kill()


def test_settlement_halt_does_not_fire_the_switch(cluster, adapter):
    adapter.extra_arguments = "--cancel-after-s 15"
    adapter.restart()
    order = adapter.exchange.create_order(adapter.symbol, "limit", "buy", 1, 10)
    with cluster.pause_nodes("validator"):
        # The chain is stale after about 6 s, and an unrenewed switch fires 15 s later.
        end_us = cluster.client.get_status().log_time_us + 23_000_000
        wait_until(lambda: cluster.client.get_status().log_time_us > end_us)
        wait_for_order(adapter, order, "NEW", "0.000")


def test_user_stream_is_closed_without_a_gateway(cluster, adapter):
    def subscribe_events(socket):
        parameters = {"apiKey": adapter.exchange.apiKey, "timestamp": time.time_ns() // 10**6}
        payload = urlencode(parameters).encode()
        signature = hmac.new(adapter.exchange.secret.encode(), payload, "sha256").hexdigest()
        method = "userDataStream.subscribe.signature"
        socket.send(json.dumps({"method": method, "params": parameters | {"signature": signature}}))
        return json.loads(socket.recv(TIMEOUT_S))["status"]

    url = f"ws://{adapter.address}/ws-api/v3"
    with connect(url) as socket:
        assert subscribe_events(socket) == 200
        cluster.run_command("cluster stop --node gateway-0")
        with pytest.raises(ConnectionClosed):
            list(iter(lambda: socket.recv(TIMEOUT_S / 3), None))
    with connect(url) as socket:
        assert subscribe_events(socket) == 503
        with pytest.raises(ConnectionClosed):
            socket.recv(TIMEOUT_S / 3)


def test_failed_write_exits_with_status_74(adapter):
    resource.prlimit(adapter.process.pid, resource.RLIMIT_FSIZE, (1, 1))
    with pytest.raises(ccxt.BaseError):
        adapter.exchange.create_order(adapter.symbol, "limit", "buy", 1, 10)
    assert adapter.process.wait(TIMEOUT_S) == 74


def test_other_clients_fill_is_counted_after_its_delayed_order_update(cluster, adapter):
    has_fill = threading.Event()

    def delay_updates(data):
        if b'"next_cursor"' in data and b'"settled"' in data:
            has_fill.set()
        elif b"orders_update" in data:
            has_fill.wait(TIMEOUT_S)
            time.sleep(0.2)
        return data

    with run_proxy(cluster.gateway_url, delay_updates) as adapter.gateway_url:
        adapter.restart()
        adapter.owner.place_order(adapter.market, Side.BUY, price_ticks=10_000, quantity_lots=1000)
        adapter.place_native_order(Side.SELL, 10, 1)

        def list_closed_orders():
            orders = adapter.exchange.fetch_orders(adapter.symbol)
            return [(it["status"], it["filled"]) for it in orders if it["status"] != "open"]

        assert wait_until(list_closed_orders) == [("closed", 1)]
