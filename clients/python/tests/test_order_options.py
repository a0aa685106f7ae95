"""Stop orders, pairs, replacements and quote amounts, through the gateway and the adapter."""

import ccxt
import pytest
from cluster_support import run_cluster
from harness import TIMEOUT_S, wait_until

from bexley import ActionError, CancelUnfilled, Ioc, Side, Trigger, TriggerDirection


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


def test_buy_with_a_stop_and_a_take_profit(cluster):
    market, client = next(cluster.unused_markets), cluster.client
    user, maker, other = (cluster.create_trader(account) for account in (market, market - 1, 0))
    maker.place_order(market, Side.SELL, price_ticks=100, quantity_lots=50)
    sweep = user.place_order(
        market, Side.BUY, price_ticks=100, quantity_lots=50, max_quote_atoms=2**40
    )
    assert sweep.filled_lots == 50
    maker.place_order(market, Side.SELL, price_ticks=100, quantity_lots=50)
    lot_atoms = sweep.filled_quote // 50
    buy = user.place_order(market, Side.BUY, price_ticks=101, max_quote_atoms=11 * lot_atoms - 1)
    assert (buy.filled_lots, buy.filled_quote) == (10, 10 * lot_atoms)

    def place_stop(trigger_ticks, **options):
        trigger = Trigger(TriggerDirection.BELOW, trigger_ticks)
        terms = {"price_ticks": 80, "quantity_lots": 10, "time_in_force": Ioc()}
        return user.place_order(market, Side.SELL, trigger=trigger, **terms, **options)

    with pytest.raises(ActionError, match="already reached"):
        place_stop(105)
    first_id = place_stop(92).client_order_id
    profit = user.place_order(
        market, Side.SELL, price_ticks=120, quantity_lots=10, oco_with=first_id
    )
    stop_id = place_stop(95, replaces=first_id, oco_with=profit.client_order_id).client_order_id
    stop = client.get_order(market, stop_id).order
    assert (stop.status, stop.oco_with) == ("untriggered", profit.client_order_id)
    assert client.get_book(market).asks == [[100, 40], [120, 10]]

    with client.subscribe(f"orders:{market}") as orders:
        orders.receive_message(TIMEOUT_S)
        other.place_order(market, Side.BUY, price_ticks=90, quantity_lots=100)
        maker.place_order(market, Side.SELL, price_ticks=90, quantity_lots=10)
        update = orders.receive_message(TIMEOUT_S).data["orders"]
    assert [it["close_reason"] for it in update if it["close_reason"]] == ["oco_cancel", "filled"]
    records = client.get_order_history(market).orders
    closes = {it.client_order_id: (it.close_reason, it.trigger) for it in records}
    assert closes[first_id] == ("replaced", Trigger(TriggerDirection.BELOW, 92))
    assert closes[stop_id] == ("filled", Trigger(TriggerDirection.BELOW, 95))


def test_cancel_of_an_unfilled_order_only(cluster):
    market = next(cluster.unused_markets)
    maker, taker = (cluster.create_trader(account) for account in (market, market - 1))
    filled_id, *unfilled_ids = (
        maker.place_order(market, Side.SELL, price_ticks=100, quantity_lots=5).client_order_id
        for _ in range(3)
    )
    taker.place_order(market, Side.BUY, price_ticks=100, quantity_lots=2)
    with pytest.raises(ActionError, match="filled 2 lots"):
        maker.submit_action(CancelUnfilled(filled_id, market))
    maker.submit_action(CancelUnfilled(unfilled_ids[0], market))
    command = f"order cancel --account {market} --market {market} --only-unfilled"
    cluster.run_command(f"{command} --client-order-id {unfilled_ids[1]}")
    wait_until(lambda: cluster.client.get_book(market).asks == [[100, 3]])


def call_json(adapter, *arguments, **options):
    return adapter.call_signed(*arguments, **options).json()


def test_adapter_stops_survive_the_adapter_and_fire(cluster, adapter):
    adapter.extra_arguments = "--cancel-after-s 2"
    adapter.restart()
    exchange, symbol = adapter.exchange, adapter.symbol
    adapter.place_native_order(Side.SELL, 10, 1)
    exchange.create_order(symbol, "limit", "buy", 1, 10)
    with pytest.raises(ccxt.OrderImmediatelyFillable):
        exchange.create_order(symbol, "market", "sell", 1, params={"stopLossPrice": 11})
    stop = exchange.create_order(symbol, "market", "sell", 1, params={"stopLossPrice": 9.5})
    missed = exchange.create_order(symbol, "limit", "sell", 1, 9.45, {"stopLossPrice": 9.5})
    profit = exchange.create_order(symbol, "limit", "sell", 1, 12, {"takeProfitPrice": 12})
    exchange.create_order(symbol, "limit", "buy", 1, 1)
    info = adapter.fetch_order(stop)["info"]
    assert (info["type"], info["stopPrice"], info["isWorking"]) == ("STOP_LOSS", "9.500", False)
    adapter.kill()
    wait_until(lambda: len(cluster.client.list_orders(adapter.market)) == 3)
    buyer = cluster.create_trader(0)
    buyer.place_order(adapter.market, Side.BUY, price_ticks=9400, quantity_lots=10_000)
    adapter.place_native_order(Side.SELL, 9.4, 2)
    adapter.address = "127.0.0.1:0"
    adapter.__enter__()
    wait_until(lambda: adapter.fetch_order(stop)["status"] == "closed")
    orders = [adapter.fetch_order(it)["info"] for it in (stop, missed, profit)]
    expected = [("FILLED", True), ("NEW", True), ("NEW", False)]
    assert [(it["status"], it["isWorking"]) for it in orders] == expected


def test_adapter_order_list(adapter):
    def create_list(name, above_price):
        legs = (
            f"aboveType=LIMIT_MAKER&abovePrice={above_price}&belowType=STOP_LOSS&belowStopPrice=8"
        )
        query = f"side=SELL&quantity=1&listClientOrderId={name}&{legs}"
        return call_json(adapter, "POST", "orderList/oco", query)

    def list_statuses(order_list):
        queries = (f"orderId={order['orderId']}" for order in order_list["orders"])
        return [call_json(adapter, "GET", "order", query)["status"] for query in queries]

    adapter.place_native_order(Side.BUY, 10, 1)
    assert create_list("inverted", 7)["code"] == -2010
    assert "immediately match" in create_list("crossing", 9)["msg"]
    first, second, third = (create_list(name, 12 + index) for index, name in enumerate("abc"))
    assert [it["type"] for it in first["orderReports"]] == ["STOP_LOSS", "LIMIT_MAKER"]
    assert create_list("a", 12)["msg"] == "Duplicate order sent."
    cancel = call_json(adapter, "DELETE", "orderList", "listClientOrderId=b")
    assert [it["status"] for it in cancel["orderReports"]] == ["CANCELED"] * 2
    call_json(adapter, "DELETE", "order", f"orderId={third['orders'][1]['orderId']}")
    wait_until(lambda: list_statuses(third) == list_statuses(second) == ["CANCELED"] * 2)
    adapter.restart()
    [open_list] = call_json(adapter, "GET", "openOrderList", symbol=False)
    assert (open_list["listClientOrderId"], open_list["orders"]) == ("a", first["orders"])
    adapter.place_native_order(Side.BUY, 12, 1)
    wait_until(lambda: list_statuses(first) == ["EXPIRED", "FILLED"])
    query = f"orderListId={first['orderListId']}"
    assert (
        call_json(adapter, "GET", "orderList", query, symbol=False)["listOrderStatus"] == "ALL_DONE"
    )
    assert call_json(adapter, "GET", "myTrades")[0]["orderListId"] == first["orderListId"]


def test_adapter_replacement_is_atomic_and_cancels_if_the_order_fails(cluster, adapter):
    def replace_order(order, terms):
        query = f"cancelReplaceMode=STOP_ON_FAILURE&cancelOrderId={order['orderId']}"
        return call_json(adapter, "POST", "order/cancelReplace", f"{query}&{buy}&price={terms}")

    buy = "type=LIMIT_MAKER&side=BUY&quantity=1"
    adapter.place_native_order(Side.SELL, 10, 1)
    first = call_json(adapter, "POST", "order", f"{buy}&price=8")
    response = replace_order(first, 9)
    assert response["cancelResponse"]["status"] == "CANCELED"
    page = cluster.client.get_order_history(adapter.market, client_order_id=first["orderId"])
    assert page.orders[0].close_reason == "replaced"
    assert replace_order(first, 9)["data"]["newOrderResult"] == "NOT_ATTEMPTED"
    data = replace_order(response["newOrderResponse"], 10)["data"]
    assert (data["cancelResult"], data["newOrderResult"]) == ("SUCCESS", "FAILURE")
    assert cluster.client.list_orders(adapter.market) == []
