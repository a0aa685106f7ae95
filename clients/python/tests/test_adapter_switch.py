"""The adapter's dead-man's switch: what holds with the account's schedule and with a session's."""

import contextlib
import os
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from adapter_support import Adapter, run_proxy
from cluster_support import run_cluster
from harness import TIMEOUT_S, wait_until


@pytest.fixture(scope="module", params=[3, 4])
def cluster(tmp_path_factory, request):
    arguments = f"--gateways 2 --rules-version {request.param}"
    with run_cluster(tmp_path_factory.mktemp("cluster"), arguments) as cluster:
        yield cluster


def get_cancel_time(adapter):
    """Returns the trigger of the account's schedule, or else of its only session's switch."""
    client = adapter.cluster.client
    triggers_us = [client.get_account(adapter.market).cancel_all_time_us]
    if client.get_json("/rules")["rules_version"] >= 4:
        switches = client.get_json(f"/accounts/{adapter.market}/sessions")["switches"]
        triggers_us += [int(switch["trigger_at_us"]) for switch in switches]
    return next(filter(None, triggers_us), None)


def place_bid_and_wait(adapter, condition):
    """Waits for `condition`, which needs a resting bid. A stall longer than `--cancel-after-s`
    cancels the bid, as specified, so a cancelled bid is replaced. A refusal raises."""

    def place_bid():
        return adapter.exchange.create_order(adapter.symbol, "limit", "buy", 1, 10)

    def check_condition():
        if adapter.fetch_order(bids[-1])["status"] == "canceled":
            bids.append(place_bid())
        return condition()

    bids = [place_bid()]
    wait_until(check_condition)


def test_switch_is_set_only_while_quotes_rest(adapter):
    exchange, symbol = adapter.exchange, adapter.symbol
    assert get_cancel_time(adapter) is None
    order = exchange.create_order(symbol, "limit", "buy", 1, 10)
    assert wait_until(lambda: get_cancel_time(adapter)) <= time.time_ns() // 1000 + 30_000_000
    exchange.cancel_order(order["id"], symbol)
    wait_until(lambda: get_cancel_time(adapter) is None)
    order = exchange.create_order(symbol, "limit", "buy", 1, 10)
    exchange.fapiprivate_post_countdowncancelall({"countdownTime": 1000})
    wait_until(lambda: adapter.fetch_order(order)["status"] == "canceled")


def test_recovered_quotes_keep_their_switch(adapter):
    adapter.exchange.create_order(adapter.symbol, "limit", "buy", 1, 10)
    adapter.kill()
    first_time = wait_until(lambda: get_cancel_time(adapter))
    shutil.rmtree(adapter.state_directory)
    adapter.extra_arguments = "--cancel-after-s 600"
    adapter.restart()
    wait_until(lambda: (get_cancel_time(adapter) or 0) > first_time + 60_000_000)


def test_interrupted_recovery_keeps_the_switch(cluster, tmp_path):
    adapter = Adapter(cluster, tmp_path, next(cluster.unused_markets))
    adapter.extra_arguments = "--cancel-after-s 600"
    is_reading_fills, is_killed = threading.Event(), threading.Event()

    def block_fill_page(data):
        if b"/fills?limit=1000" in data:
            is_reading_fills.set()
            is_killed.wait(TIMEOUT_S)
        return data

    with adapter, run_proxy(cluster.gateway_url, block_fill_page) as proxy_url:
        adapter.exchange.create_order(adapter.symbol, "limit", "buy", 1, 10)
        adapter.kill()
        first_time = wait_until(lambda: get_cancel_time(adapter))
        shutil.rmtree(adapter.state_directory)
        adapter.gateway_url = proxy_url
        with subprocess.Popen(adapter.get_command()) as process:
            is_reading_fills.wait(TIMEOUT_S)
            process.kill()
        is_killed.set()
        assert is_reading_fills.is_set()
        adapter.gateway_url, adapter.extra_arguments = cluster.gateway_url, "--cancel-after-s 1200"
        adapter.restart()
        wait_until(lambda: (get_cancel_time(adapter) or 0) > first_time + 300_000_000)


def test_switch_counts_from_the_last_answer_of_the_gateway(cluster, tmp_path):
    adapter = Adapter(cluster, tmp_path, next(cluster.unused_markets))
    adapter.gateway_url, adapter.extra_arguments = cluster.gateway_urls[1], "--cancel-after-s 8"
    with adapter:
        place_bid_and_wait(adapter, lambda: get_cancel_time(adapter))
        with cluster.pause_nodes("gateway-1"):
            # Renewals until the call timeout would reach 14 s at least.
            limit_us = time.time_ns() // 1000 + 12_000_000
            while time_us := get_cancel_time(adapter):
                assert time_us < limit_us
                time.sleep(0.1)


@pytest.mark.parametrize("victim", ["adapter", "gateway", "command"])
def test_quotes_are_cancelled_after_a_failure(cluster, tmp_path, victim):
    adapter = Adapter(cluster, tmp_path, next(cluster.unused_markets))
    adapter.gateway_url = cluster.gateway_urls[1]
    adapter.extra_arguments = f"--cancel-after-s {0 if victim == 'command' else 4}"
    with adapter:
        place_bid_and_wait(adapter, lambda: cluster.client.list_orders(adapter.market))
        if victim == "adapter":
            adapter.kill()
        elif victim == "command":
            arguments = f"order schedule-cancel-all --account {adapter.market} --after-s 4 --renew"
            command = [os.environ["BEXLEY"], *arguments.split()]
            with subprocess.Popen(command, env=cluster.environment) as process:
                first_time = wait_until(lambda: get_cancel_time(adapter))
                wait_until(lambda: (get_cancel_time(adapter) or 0) > first_time)
                process.kill()
        with cluster.pause_nodes("gateway-1") if victim == "gateway" else contextlib.nullcontext():
            wait_until(lambda: cluster.client.list_orders(adapter.market) == [])


def test_countdown_renews_the_switch(cluster, adapter):
    """Overlapping countdowns leave no time for a separate renewal."""

    def renew_countdown():
        adapter.exchange.fapiprivate_post_countdowncancelall({"countdownTime": 7_200_000})
        return get_cancel_time(adapter)

    adapter.extra_arguments = "--cancel-after-s 3600"
    adapter.restart()
    adapter.exchange.create_order(adapter.symbol, "limit", "buy", 1, 10)
    first_trigger_us = wait_until(renew_countdown)
    wait_until(lambda: renew_countdown() > first_trigger_us)


def test_order_does_not_outlive_the_request_for_its_switch(cluster, adapter):
    """The first order's request for a switch expires after 10 s, and later orders after that."""
    query = "side=BUY&type=LIMIT&timeInForce=GTC&quantity=1&price=9"
    adapter.exchange.create_order(adapter.symbol, "limit", "buy", 1, 9, {"timeInForce": "IOC"})
    with (
        ThreadPoolExecutor(25) as executor,
        cluster.pause_nodes("matcher-2"),
        cluster.pause_nodes("matcher-3"),
    ):
        resume_time = time.monotonic() + 10.3
        for _ in range(25):
            executor.submit(adapter.call_signed, "POST", "order", query)
            time.sleep(0.15)
        time.sleep(max(0, resume_time - 1.5 - time.monotonic()))
        adapter.kill()
        last_expiry_us = time.time_ns() // 1000 + 10_000_000
        time.sleep(1.5)
    wait_until(lambda: cluster.client.get_status().log_time_us > last_expiry_us)
    # In this order, a switch that fires between the reads does not fail the test.
    trigger_us = get_cancel_time(adapter)
    assert trigger_us is not None or cluster.client.get_book(adapter.market).bids == []
