"""The adapter under calls that overlap, and under other clients' changes."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_support import run_cluster
from harness import ACCOUNT_SEED, TIMEOUT_S, wait_until
from websockets.sync.client import connect

from bexley import CancelAll, Gtc, Place, SelfTradeMode, Side, SigningKey, Trader, TradingKey

BUY = "side=BUY&type=LIMIT&timeInForce=GTC&price=10&quantity=5&newClientOrderId="


@pytest.fixture
def cluster(tmp_path, request):
    with run_cluster(tmp_path, getattr(request, "param", "")) as cluster:
        yield cluster


def call_json(adapter, method, path, query=""):
    return adapter.call_signed(method, path, query).json()


def has_backlog(cluster):
    status = cluster.client.get_json("/status")
    return int(status["log_time_us"]) - int(status["settlement_time_us"]) > 12_000_000


def test_pending_amend_holds_its_name(cluster, adapter):
    order_id = call_json(adapter, "POST", "order", f"{BUY}old")["orderId"]
    with cluster.pause_nodes("matcher"):
        query = f"orderId={order_id}&newClientOrderId=new&newQty=3"
        assert call_json(adapter, "PUT", "order/amend/keepPriority", query)["code"] == -1007
        response = call_json(adapter, "DELETE", "order", "origClientOrderId=new")
        assert response["code"] in (-1007, -1008)


def test_order_that_was_raised_unobserved_shows_its_quantity(cluster, adapter):
    def find_closed_order():
        order = call_json(adapter, "GET", "order", f"orderId={order_id}")
        return order.get("status") in ("FILLED", "CANCELED", "EXPIRED") and order

    order_id, market = call_json(adapter, "POST", "order", f"{BUY}a")["orderId"], adapter.market
    selector = f"--account {market} --market {market} --client-order-id {order_id}"
    cluster.run_command("cluster stop --node gateway-0")
    cluster.run_command(f"order amend {selector} --price-ticks 10000 --total-quantity-lots 20000")
    cluster.run_command(
        f"order place --account {market - 1} --market {market} --side sell"
        " --price-ticks 10000 --quantity-lots 8000"
    )
    cluster.run_command(f"order cancel {selector}")
    cluster.run_command("cluster start --node gateway-0")
    order = wait_until(find_closed_order)
    assert (order["status"], order["origQty"], order["executedQty"]) == (
        "CANCELED",
        "20.000",
        "8.000",
    )


@pytest.mark.parametrize("cluster", ["--receipt-ttl-ms 20000"], indirect=True)
def test_quote_order_does_not_block_a_cancel_in_a_backlog(cluster, adapter):
    def is_unanswered():
        return call_json(adapter, "GET", "order", "origClientOrderId=refused")["code"] == -1007

    adapter.extra_arguments = "--cancel-after-s 0"
    adapter.restart()
    adapter.place_native_order(Side.SELL, 10.1, 100)
    with cluster.pause_nodes("validator"), ThreadPoolExecutor() as executor:
        wait_until(lambda: has_backlog(cluster))
        refused = executor.submit(call_json, adapter, "POST", "order", f"{BUY}refused")
        wait_until(is_unanswered)
        query = "side=SELL&type=MARKET&quoteOrderQty=20"
        market_order = executor.submit(call_json, adapter, "POST", "order", query)
        while not market_order.done():
            call_json(adapter, "DELETE", "order", "origClientOrderId=absent")
        assert "a cancel waits" in market_order.result()["msg"]
        assert refused.result()["code"] == -1008


@pytest.mark.parametrize("cluster", ["--receipt-ttl-ms 20000"], indirect=True)
def test_order_of_another_key_does_not_block_a_cancel_in_a_backlog(cluster):
    client, owner, key = cluster.client, cluster.create_trader(10), SigningKey.generate()
    owner.execute_operation(TradingKey(key.public_key))
    client.wait_for_matchers()
    trader = Trader(client, 10, key)
    trader.place_order(10, Side.BUY, price_ticks=10000, quantity_lots=5000)
    with cluster.pause_nodes("validator"), client.open_order_stream() as stream:
        wait_until(lambda: has_backlog(cluster))
        order = Place(2, 10, Side.BUY, Gtc(), SelfTradeMode.CANCEL_MAKER, 10000, 5000)
        stream.submit_request(trader.sign_actions([order]))
        stream.submit_request(owner.sign_actions([CancelAll()])).result()
        assert client.list_orders(10) == []


@pytest.mark.parametrize("cluster", ["--receipt-ttl-ms 20000"], indirect=True)
@pytest.mark.parametrize("has_trading_key", [False, True])
def test_unlisted_key_does_not_block_a_cancel_in_a_backlog(cluster, has_trading_key):
    client, owner = cluster.client, cluster.create_trader(10)
    unlisted_trader, first_trader = Trader(client, 10, SigningKey.generate()), owner
    if has_trading_key:
        first_trader = Trader(client, 10, key := SigningKey.generate())
        owner.execute_operation(TradingKey(key.public_key))
        client.wait_for_matchers()
    owner.place_order(10, Side.BUY, price_ticks=10000, quantity_lots=5000)
    with cluster.pause_nodes("validator"), client.open_order_stream() as stream:
        wait_until(lambda: has_backlog(cluster))
        cancel = owner.sign_actions([CancelAll()])
        order = Place(2, 10, Side.BUY, Gtc(), SelfTradeMode.CANCEL_MAKER, 10000, 5000)
        for trader in (first_trader, unlisted_trader, unlisted_trader):
            stream.submit_request(trader.sign_actions([order]))
        assert stream.submit_request(cancel).exception(TIMEOUT_S) is None


@pytest.mark.parametrize("cluster", ["--receipt-ttl-ms 20000"], indirect=True)
def test_repeated_request_of_another_key_does_not_block_a_cancel_in_a_backlog(cluster):
    client, owner, key = cluster.client, cluster.create_trader(10), SigningKey.generate()
    owner.execute_operation(TradingKey(key.public_key))
    client.wait_for_matchers()
    owner.place_order(10, Side.BUY, price_ticks=10000, quantity_lots=5000)
    with cluster.pause_nodes("validator"), client.open_order_stream() as stream:
        wait_until(lambda: has_backlog(cluster))
        ack = client.submit_request(executed := owner.sign_actions([CancelAll(9)]))
        order = Place(2, 10, Side.BUY, Gtc(), SelfTradeMode.CANCEL_MAKER, 10000, 5000)
        stream.submit_request(Trader(client, 10, key).sign_actions([order]))
        repetitions = [stream.submit_request(executed) for _ in range(2)]
        stream.submit_request(owner.sign_actions([CancelAll()])).result(TIMEOUT_S)
        assert [future.result(TIMEOUT_S) for future in repetitions] == [ack, ack]
        assert client.list_orders(10) == []


def test_delayed_renewal_keeps_a_later_deadline_of_the_owner(cluster, adapter, tmp_path):
    def wait_for_ledger_clock(duration_s):
        end_us = cluster.client.get_status().ledger_clock_us + duration_s * 10**6
        wait_until(lambda: cluster.client.get_status().ledger_clock_us >= end_us)

    SigningKey.derive_test_key(ACCOUNT_SEED, adapter.market).write_file(tmp_path / "owner.key")
    adapter.extra_arguments = f"--owner-key {tmp_path}/owner.key"
    adapter.restart()
    command = f"account set-lock-deadline --account {adapter.market} --duration-s"
    with cluster.pause_nodes("matcher-0"), cluster.pause_nodes("matcher-1"):
        # The log lags by more than the 5 s that a renewal accepts, and then a renewal starts.
        wait_for_ledger_clock(6)
        cluster.run_command(f"{command} 1000")
        wait_for_ledger_clock(14)
        cluster.run_command(f"{command} 1000000")
    wait_for_ledger_clock(10)
    deadline_us = cluster.client.get_ledger_account(adapter.market).lock_deadline_us
    assert deadline_us - cluster.client.get_status().ledger_clock_us > 900_000 * 10**6


def test_trade_ids_ascend_after_a_market_is_reopened(cluster, adapter):
    def execute_trade(market):
        adapter.call_public("exchangeInfo")
        adapter.counterparty.place_order(market, Side.SELL, price_ticks=10000, quantity_lots=5000)
        return call_json(adapter, "POST", "order", f"{BUY}a")["fills"][0]["tradeId"]

    markets = cluster.client.get_json("/markets")
    market, new_market = markets[adapter.market], len(markets)
    trade_ids = [execute_trade(adapter.market)]
    cluster.execute_proposal(f"set-market-status --market {adapter.market} --status halted")
    cluster.execute_proposal("set-auction-rules --duration-ms 0")
    cluster.execute_proposal(
        f"list-market --base-asset {adapter.market + 1} --quote-asset 0"
        f" --base-atoms-per-lot {market['base_atoms_per_lot']}"
        f" --quote-atoms-per-tick-lot {market['quote_atoms_per_tick_lot']}"
        " --max-price-ticks 1000000 --max-quantity-lots 1000000 --maker-ppm 200 --taker-ppm 500"
    )
    trade_ids.append(execute_trade(new_market))
    cluster.execute_proposal(f"set-market-status --market {new_market} --status halted")
    cluster.execute_proposal(f"set-market-status --market {adapter.market} --status open")
    adapter.call_public("exchangeInfo")
    with connect(f"ws://{adapter.address}/ws/{adapter.symbol_id.lower()}@trade") as socket:
        trade_ids.append(execute_trade(adapter.market))
        assert json.loads(socket.recv(TIMEOUT_S))["t"] == trade_ids[2]
    assert trade_ids == [1, 2**48 + 1, 2**49 + 2]

    adapter.restart()
    for query, expected_ids in [
        (f"fromId={trade_ids[1] + 1}", trade_ids[2:]),
        (f"fromId={trade_ids[2] + 1}", []),
        ("fromId=2&limit=1", trade_ids[1:2]),
        ("limit=1", trade_ids[2:]),
        ("limit=9", trade_ids),
    ]:
        own_trades = call_json(adapter, "GET", "myTrades", query)
        trades = adapter.call_public(f"historicalTrades?symbol={adapter.symbol_id}&{query}")
        assert [it["id"] for it in own_trades] == [it["id"] for it in trades] == expected_ids
