"""The adapter's session under rules version 4, and across their activation."""

import shutil
import time

import ccxt
import pytest
from adapter_support import Adapter, StallMonitor
from cluster_support import run_cluster
from harness import wait_until

from bexley import Client, Gtc, Place, ScheduleCancelAll, SelfTradeMode, Side, Trader, UnixTime
from bexley.actions import Request, SessionHeader, SignedRequest
from bexley.signing import SigningDomain


def list_bid_prices(adapter):
    return [ticks // 1000 for ticks, _ in adapter.cluster.client.get_book(adapter.market).bids]


def wait_for_bids(adapter, expected_prices):
    """Fails at once if an expected bid leaves the book."""

    def has_only_expected():
        prices = list_bid_prices(adapter)
        assert set(prices) >= set(expected_prices)
        return prices == expected_prices

    wait_until(has_only_expected)


def place_bid(adapter, price):
    adapter.exchange.create_order(adapter.symbol, "limit", "buy", 1, price)
    wait_until(lambda: price in list_bid_prices(adapter))


def place_owners_bid(adapter, price):
    adapter.owner.place_order(adapter.market, Side.BUY, price_ticks=price * 1000, quantity_lots=1)
    wait_until(lambda: price in list_bid_prices(adapter))


def get_account_trigger(adapter):
    return adapter.cluster.client.get_account(adapter.market).cancel_all_time_us


def wait_for_log_time(cluster, duration_s):
    end_us = cluster.client.get_status().log_time_us + duration_s * 10**6
    wait_until(lambda: cluster.client.get_status().log_time_us > end_us)


def restart_with_timeout(adapter, timeout_s):
    adapter.extra_arguments = f"--cancel-after-s {timeout_s}"
    adapter.restart()


def test_switch_leaves_the_order_of_another_client(adapter):
    restart_with_timeout(adapter, 10)
    place_owners_bid(adapter, 9)
    place_bid(adapter, 10)
    adapter.kill()
    wait_for_bids(adapter, [9])


def test_another_client_cannot_disarm_the_switch_and_keeps_its_schedule(adapter):
    restart_with_timeout(adapter, 10)
    trigger_us = time.time_ns() // 1000 + 3600 * 10**6
    adapter.owner.submit_action(ScheduleCancelAll(trigger_us))
    place_bid(adapter, 10)
    adapter.kill()
    assert get_account_trigger(adapter) == trigger_us
    adapter.owner.submit_action(ScheduleCancelAll(None))
    wait_for_bids(adapter, [])


def test_two_adapters_with_one_key_have_separate_switches(cluster, adapter, tmp_path_factory):
    other = Adapter(cluster, tmp_path_factory.mktemp("other"), adapter.market)
    other.key_file, other.extra_arguments = adapter.key_file, "--cancel-after-s 10"
    with other:
        place_bid(other, 10)
        place_bid(adapter, 9)
    wait_for_bids(adapter, [9])


@pytest.mark.parametrize("countdown_ms", [1, 1000])
def test_countdown_cancels_only_the_adapters_orders(adapter, countdown_ms):
    """The shorter countdown ends on its way to the matchers."""
    restart_with_timeout(adapter, 0)
    place_owners_bid(adapter, 9)
    place_bid(adapter, 10)
    parameters = {"symbol": adapter.symbol_id, "countdownTime": countdown_ms}
    response = adapter.exchange.fapiprivate_post_countdowncancelall(parameters)
    assert response["symbol"] == adapter.symbol_id
    wait_for_bids(adapter, [9])


def test_countdown_of_a_symbol_spares_the_others_unless_the_adapter_is_down(cluster, adapter):
    restart_with_timeout(adapter, 0)
    other_market = next(cluster.unused_markets)
    other_symbol = f"COIN{other_market}/USD"
    set_countdown = adapter.exchange.fapiprivate_post_countdowncancelall

    def is_other_symbol_spared():
        place_bid(adapter, 10)
        adapter.exchange.create_order(other_symbol, "limit", "buy", 1, 10)
        wait_until(lambda: cluster.client.get_book(other_market).bids)
        monitor = StallMonitor(adapter)
        set_countdown({"symbol": other_symbol.replace("/", ""), "countdownTime": 4000})
        monitor.wait_until(lambda: not cluster.client.get_book(other_market).bids)
        monitor.wait_for_log_time(2)
        prices = list_bid_prices(adapter)
        assert prices == [10] or (prices == [] and monitor.has_stalled()), monitor
        return prices

    wait_until(is_other_symbol_spared, 300)
    set_countdown({"symbol": other_symbol.replace("/", ""), "countdownTime": 20_000})
    adapter.kill()
    wait_for_bids(adapter, [])


def test_no_order_enters_between_a_symbols_early_cancel_and_its_countdowns_end(cluster, adapter):
    restart_with_timeout(adapter, 0)
    other_market = next(cluster.unused_markets)
    other_symbol = f"COIN{other_market}/USD"
    place_bid(adapter, 10)
    adapter.exchange.create_order(other_symbol, "limit", "buy", 1, 10)
    wait_until(lambda: cluster.client.get_book(other_market).bids)
    start_s = time.monotonic()
    countdown = {"symbol": other_symbol.replace("/", ""), "countdownTime": 4000}
    adapter.exchange.fapiprivate_post_countdowncancelall(countdown)
    wait_until(lambda: not cluster.client.get_book(other_market).bids)

    def is_order_accepted():
        try:
            return adapter.exchange.create_order(other_symbol, "limit", "buy", 1, 9)
        except ccxt.BaseError as error:
            if "countdown is ending" not in str(error):
                raise
            return False

    wait_until(is_order_accepted)
    assert time.monotonic() - start_s > 3.8


def test_matchers_refuse_an_order_without_the_switch(cluster, adapter):
    """A command in the adapter's session removes the switch, as a forced closure does."""
    restart_with_timeout(adapter, 3600)
    place_bid(adapter, 9)
    [switch] = cluster.client.get_json(f"/accounts/{adapter.market}/sessions")["switches"]
    selector = f"--account {adapter.market} --session-id {switch['session_id']}"
    selector += f" --key {adapter.key_file}"
    cluster.run_command(f"order schedule-session-cancel {selector} --after-s 0")
    query = "side=BUY&type=LIMIT&timeInForce=GTC&quantity=1&price=10"
    assert adapter.call_signed("POST", "order", query).json().get("code") == -1008
    place_bid(adapter, 10)


def test_orders_work_and_have_a_switch_after_an_unanswered_countdown(cluster, adapter):
    restart_with_timeout(adapter, 0)
    place_bid(adapter, 9)
    set_countdown = adapter.exchange.fapiprivate_post_countdowncancelall
    set_countdown({"countdownTime": 3_600_000})
    with cluster.pause_nodes("matcher"), pytest.raises(ccxt.BaseError, match=r"-100[78]"):
        set_countdown({"countdownTime": 7_200_000, "recvWindow": 1000})
    query = "side=BUY&type=LIMIT&timeInForce=GTC&quantity=1&price=10"
    wait_until(lambda: adapter.call_signed("POST", "order", query).ok)
    assert len(cluster.client.get_json(f"/accounts/{adapter.market}/sessions")["switches"]) == 1


def test_session_outlives_its_state_directory(cluster, adapter):
    restart_with_timeout(adapter, 10)
    place_bid(adapter, 10)
    adapter.kill()
    shutil.rmtree(adapter.state_directory)
    adapter.restart()
    wait_for_log_time(cluster, 12)
    assert list_bid_prices(adapter) == [10]
    adapter.kill()
    wait_for_bids(adapter, [])


def list_session_ids(cluster, adapter):
    orders = cluster.client.get_json(f"/accounts/{adapter.market}/sessions")["orders"]
    return [order["session_id"] for order in orders]


def test_second_adapter_with_the_same_key_host_and_path_has_its_own_switch(cluster, adapter):
    """The first adapter's directory must leave the path, so a client renews its switch instead."""
    place_bid(adapter, 10)
    [session_id] = list_session_ids(cluster, adapter)
    adapter.kill()
    shutil.rmtree(adapter.state_directory)
    client = Client(cluster.gateway_url, cluster.genesis, session_id=int(session_id))
    with Trader(client, adapter.market, adapter.key).start_cancel_on_disconnect(timeout_s=20):
        adapter.restart()
        place_bid(adapter, 9)
        assert len(set(list_session_ids(cluster, adapter))) == 2


@pytest.mark.parametrize("path", ["order", "openOrders"])
def test_cancels_supersede_a_stop_in_transit(cluster, adapter, path):
    query = "side=BUY&type=STOP_LOSS_LIMIT&timeInForce=GTC&quantity=1&price=12&stopPrice=11"
    assert adapter.call_signed("POST", "order", f"{query}&newClientOrderId=stop").ok
    [stop] = wait_until(
        lambda: cluster.client.get_json(f"/accounts/{adapter.market}/sessions")["orders"]
    )
    assert adapter.call_signed("DELETE", path, "origClientOrderId=stop" * (path == "order")).ok

    sequence = int(stop["sequence"]) + 1
    terms = (adapter.market, Side.BUY, Gtc(), SelfTradeMode.CANCEL_MAKER, 1000, 1000)
    actions = [
        Place(int(stop["client_order_id"]), *terms),
        SessionHeader(int(stop["session_id"]), sequence, 0, False),
    ]
    key, expires_at = adapter.key, UnixTime(sequence + 60_000_000)
    request = Request(0, adapter.market, key.public_key, 1, expires_at, actions)
    signature = key.sign_value(SigningDomain.REQUEST, cluster.client.chain_id, request)
    [result] = cluster.client.submit_request(SignedRequest(request, signature)).results
    assert result.reason == "superseded"


@pytest.mark.parametrize("has_old_order", [True, False])
def test_orders_keep_a_switch_across_the_activation(tmp_path, has_old_order):
    with run_cluster(tmp_path, "--rules-version 3") as cluster:
        adapter = Adapter(cluster, tmp_path, 10)
        adapter.extra_arguments = "--cancel-after-s 10"
        with adapter:
            old_order = adapter.exchange.create_order(adapter.symbol, "limit", "buy", 1, 8)
            cluster.execute_proposal("activate-rules")
            wait_until(lambda: cluster.client.get_json("/rules")["rules_version"] >= 4)
            wait_for_log_time(cluster, 12)
            place_bid(adapter, 10)
            assert list_bid_prices(adapter) == [10, 8]
            if not has_old_order:
                adapter.exchange.cancel_order(old_order["id"], adapter.symbol)
                wait_until(lambda: get_account_trigger(adapter) is None)
                place_owners_bid(adapter, 9)
        wait_for_bids(adapter, [] if has_old_order else [9])
