"""What a client's countdown does to stops and lists, without a gateway, and after a restart."""

import shutil
import time

import pytest
from adapter_support import StallMonitor, run_proxy
from harness import wait_until

from bexley import SigningKey, TradingKey

STOP = {"type": "STOP_LOSS_LIMIT", "stopPrice": 11, "timeInForce": "GTC"}
LIST_QUERY = (
    "side=SELL&quantity=1&aboveType=LIMIT_MAKER&abovePrice=12"
    "&belowType=STOP_LOSS_LIMIT&belowStopPrice=8&belowPrice=8&belowTimeInForce=GTC"
)


def place_order(adapter, market, **options):
    order = {"symbol": f"COIN{market}USD", "side": "BUY", "quantity": 1, "price": 10}
    adapter.exchange.private_post_order(order | {"type": "LIMIT", "timeInForce": "GTC"} | options)


def set_countdown(adapter, market, duration_ms):
    symbol = {} if market is None else {"symbol": f"COIN{market}USD"}
    adapter.exchange.fapiprivate_post_countdowncancelall(symbol | {"countdownTime": duration_ms})


def list_markets(adapter):
    return sorted(order.market for order in adapter.cluster.client.list_orders(adapter.market))


def wait_for_log_time(cluster, duration_s):
    end_us = cluster.client.get_status().log_time_us + duration_s * 10**6
    wait_until(lambda: cluster.client.get_status().log_time_us > end_us)


@pytest.mark.parametrize("has_symbol", [False, True])
@pytest.mark.parametrize("is_countdown_first", [False, True])
def test_matchers_cancel_stops_and_lists_at_a_countdowns_end(
    adapter, has_symbol, is_countdown_first
):
    market = adapter.market if has_symbol else None
    if is_countdown_first:
        set_countdown(adapter, market, 8000)
    place_order(adapter, adapter.market, **STOP)
    assert adapter.call_signed("POST", "orderList/oco", LIST_QUERY).ok
    wait_until(lambda: len(list_markets(adapter)) == 3)
    if not is_countdown_first:
        set_countdown(adapter, market, 3000)
    adapter.kill()
    wait_until(lambda: not list_markets(adapter))


def test_removed_countdown_spares_a_stop(cluster, adapter):
    place_order(adapter, adapter.market, **STOP)
    set_countdown(adapter, None, 5000)
    adapter.restart()
    set_countdown(adapter, None, 0)
    adapter.kill()
    wait_for_log_time(cluster, 6)
    assert list_markets(adapter) == [adapter.market]


def test_replacement_of_a_lost_directory_applies_its_own_countdowns_to_stops(cluster, adapter):
    place_order(adapter, adapter.market)
    place_order(adapter, adapter.market, **STOP)
    set_countdown(adapter, None, 3_600_000)
    adapter.kill()
    shutil.rmtree(adapter.state_directory)
    adapter.restart()
    # The lost countdown must not remove the stop, so only the quote's switch stays.
    path = f"/accounts/{adapter.market}/sessions"
    wait_until(lambda: len(cluster.client.get_json(path)["switches"]) == 1)
    assert len(list_markets(adapter)) == 2
    set_countdown(adapter, None, 3000)
    adapter.kill()
    wait_until(lambda: not list_markets(adapter))


def test_countdown_cancels_the_quotes_of_an_earlier_key(cluster, adapter):
    adapter.extra_arguments = "--cancel-after-s 0"
    adapter.restart()
    place_order(adapter, adapter.market)
    key, adapter.key_file = SigningKey.generate(), adapter.key_file.with_name("second.key")
    key.write_file(adapter.key_file)
    adapter.owner.execute_operation(TradingKey(key.public_key))
    cluster.client.wait_for_matchers()
    adapter.restart()
    assert list_markets(adapter) == [adapter.market]
    set_countdown(adapter, None, 1000)
    wait_until(lambda: not list_markets(adapter))


@pytest.mark.parametrize("is_down", [False, True])
def test_countdown_of_a_symbol_never_cancels_the_stop_of_another(cluster, adapter, is_down):
    other_market = next(cluster.unused_markets)
    place_order(adapter, adapter.market, **STOP)
    set_countdown(adapter, adapter.market, 6000)
    place_order(adapter, other_market, **STOP)
    if is_down:
        adapter.kill()
    wait_for_log_time(cluster, 7)
    if is_down:
        assert other_market in list_markets(adapter)
        adapter.restart()
    wait_until(lambda: list_markets(adapter) == [other_market])
    place_order(adapter, adapter.market, **STOP)
    wait_for_log_time(cluster, 1)
    assert list_markets(adapter) == [adapter.market, other_market]


def test_countdown_of_a_symbol_spares_the_others_without_a_gateway(cluster, adapter):
    is_refusing, other_market = False, next(cluster.unused_markets)

    def refuse_calls(data):
        return data.replace(b"GET /v1/", b"GET /v0/") if is_refusing else data

    def is_other_symbol_spared():
        nonlocal is_refusing
        is_refusing = False
        adapter.restart()
        for market in (adapter.market, other_market):
            place_order(adapter, market)
        set_countdown(adapter, adapter.market, 10_000)
        is_refusing, monitor = True, StallMonitor(adapter)
        monitor.wait_until(lambda: adapter.call_signed("GET", "openOrders").status_code == 503)
        monitor.wait_until(lambda: adapter.market not in list_markets(adapter))
        monitor.wait_for_log_time(2)
        markets = list_markets(adapter)
        assert markets == [other_market] or (markets == [] and monitor.has_stalled()), monitor
        return markets

    with run_proxy(cluster.gateway_url, refuse_calls) as adapter.gateway_url:
        adapter.extra_arguments = "--cancel-after-s 120"
        wait_until(is_other_symbol_spared, 300)
        adapter.kill()


def test_restart_keeps_the_lead_of_a_short_countdown(cluster, adapter):
    for market in (adapter.market, next(cluster.unused_markets)):
        place_order(adapter, market)
    started_us = time.time_ns() // 1000
    set_countdown(adapter, adapter.market, 2000)
    adapter.restart()

    def list_closed_orders():
        history = cluster.client.get_json(f"/accounts/{adapter.market}/order-history")["orders"]
        return [it for it in history if it["market"] == adapter.market and it["close_reason"]]

    [order] = wait_until(list_closed_orders)
    assert int(order["updated_us"]) - started_us > 1_400_000
