"""The Binance adapter under pruning, wrong clocks, forced rotations and power loss."""

import contextlib
import functools
import json
import shutil
import subprocess
import time

import pytest
from harness import list_names, require, wait_until
from harness.adapter import SYMBOL, Adapter
from harness.firewall import respawn_nodes
from harness.loop_disk import LoopDisk
from websockets.sync.client import connect

from bexley import LedgerTime, SetLockDeadline, Side


def restart_three_hours_later(cluster):
    cluster.stop_nodes()
    cluster.set_clock_offset(cluster.clock_offset_s + 3 * 3600)
    cluster.start()


def create_fill(cluster, price_ticks):
    for account, side in [(2, Side.BUY), (0, Side.SELL)]:
        trader = cluster.create_trader(account, cluster.create_client())
        trader.place_order(0, side, price_ticks=price_ticks, quantity_lots=1000)


def list_fills(cluster):
    return cluster.read_gateway("/markets/0/trades")["fills"]


def wait_for_candles(cluster, time_ms):
    wait_until(
        lambda: int(cluster.read_gateway("/status")["candles_closed_before_us"]) > time_ms * 1000
    )


def read_public(adapter, path, symbol=SYMBOL, **parameters):
    status, body = adapter.call_public(path, symbol=symbol, **parameters)
    assert status == 200, body
    return body


def test_klines_and_average_price_survive_deleted_fills(start_cluster):
    cluster = start_cluster(fill_retention_hours=4)
    create_fill(cluster, 10_000)
    [fill] = wait_until(lambda: list_fills(cluster))
    time_ms = int(fill["time_us"]) // 1000
    for _ in range(2):
        restart_three_hours_later(cluster)
    wait_until(lambda: not list_fills(cluster))
    wait_for_candles(cluster, time_ms + 3_600_000)
    adapter = Adapter(cluster, 4).start_process()

    newest = read_public(adapter, "klines", interval="1m", limit=5)
    assert [(float(kline[4]), kline[8]) for kline in newest] == [(10, 0)] * 5
    oldest = read_public(adapter, "klines", interval="1s", limit=2, startTime=0)
    assert [(it[0] // 1000 - time_ms // 1000, it[8]) for it in oldest] == [(0, 1), (1, 0)]
    average = read_public(adapter, "avgPrice")
    assert (float(average["price"]), average["closeTime"] // 1000) == (10, time_ms // 1000)
    assert read_public(adapter, "klines", symbol="COIN1USD", interval="1m") == []


def test_uses_a_pruned_gateway_unless_it_has_missed_a_deleted_fill(start_cluster):
    cluster = start_cluster(fill_retention_hours=4)
    current, outdated, new = [Adapter(cluster, it, "--cancel-after-s 0") for it in (2, 3, 4)]
    order_id = current.start_process().place_order("BUY", 10, 5)["orderId"]

    def wait_for_executed_quantity(expected):
        wait_until(lambda: current.get_order(orderId=order_id)[1].get("executedQty") == expected)

    outdated.start_process().place_order("BUY", "10.001", 1)
    outdated.kill_process()
    cluster.create_trader(0).place_order(0, Side.SELL, price_ticks=10_000, quantity_lots=2000)
    wait_for_executed_quantity("1.000")
    # The first step retains the fills, and the second deletes them.
    for _ in range(2):
        current.kill_process()
        restart_three_hours_later(cluster)
        current.start_process()

    new.start_process().place_order("BUY", 9, 1)
    Adapter(cluster, 0).start_process().place_order("SELL", 10, 1)
    wait_for_executed_quantity("2.000")
    assert current.call_signed("GET", "myTrades", symbol=SYMBOL, limit=1)[0] == 200
    status, trades = current.call_signed("GET", "myTrades", symbol=SYMBOL, limit=9)
    assert status != 200 or len(trades) == 2
    with pytest.raises((ChildProcessError, TimeoutError)):
        outdated.start_process(timeout_s=20)
    assert "deleted the fills" in outdated.log_path.read_text()


def test_closed_klines_have_every_fill_while_the_chains_are_ahead(start_cluster):
    cluster = start_cluster()
    restart_three_hours_later(cluster)
    cluster.set_clock_offset(0)
    cluster.restart_gateway()
    for price_ticks in [10_000, 10_200]:
        create_fill(cluster, price_ticks)
    fills = wait_until(lambda: len(page := list_fills(cluster)) == 2 and page)
    times_ms = [int(fill["time_us"]) // 1000 for fill in fills]
    wait_for_candles(cluster, max(times_ms) + 1000)
    adapter = Adapter(cluster, 4).start_process()

    klines = read_public(adapter, "klines", interval="1s", startTime=min(times_ms) - 1000)
    assert sum(kline[8] for kline in klines) == 2
    assert float(read_public(adapter, "avgPrice")["price"]) == 10.1


@pytest.mark.slow
def test_gateway_of_a_closed_generation_does_not_deny_an_order(start_cluster, firewall):
    """The ack is lost, and the adapter's first gateway still follows the closed matchers."""
    cluster = start_cluster("--gateways 2 --standby-matchers 4")
    new_matchers = list_names("matcher", 8)[4:]
    groups = {
        61000: [*list_names("matcher"), "gateway-0"],
        62000: [*list_names("validator"), *new_matchers, "gateway-1"],
    }
    respawn_nodes(cluster, groups)
    firewall.partition_nodes(cluster, groups)
    wait_until(lambda: cluster.read_gateway("/status")["is_settlement_stale"])
    cluster.run_command("admin rotate-matchers --force --drain-period-ms 2000")
    cluster.wait_for_gateway(1)
    require(cluster.read_gateway("/status")["book_generation"] == 0, "gateway 0 saw the closure")
    adapter = Adapter(cluster, 2, "--cancel-after-s 0")
    adapter.gateway_urls = cluster.gateway_urls
    adapter.start_process().place_order("BUY", 9, 1)
    with cluster.pause_nodes(*new_matchers[:3]):
        with contextlib.suppress(TimeoutError):
            adapter.send_order("BUY", 10, 1, newClientOrderId="lost", timeout_s=3)
        adapter.kill_process()
    wait_until(lambda: len(cluster.list_resting_orders(2, 1)) == 2)
    adapter.start_process()
    time.sleep(15)  # The request expires after 10 s.

    assert adapter.get_order(origClientOrderId="lost")[1].get("code") != -2013
    firewall.remove_rules()
    wait_until(lambda: adapter.get_order(origClientOrderId="lost")[1].get("status") == "NEW")


@pytest.mark.slow
def test_countdown_fires_after_a_forced_rotation(start_cluster):
    cluster, countdown_s = start_cluster(), 40
    adapter = Adapter(cluster, 0, "--cancel-after-s 0").start_process()
    path = "/fapi/v1/countdownCancelAll"
    answer = adapter.call_signed("POST", path, countdownTime=countdown_s * 1000)
    trigger_time = time.monotonic() + countdown_s
    require(answer[0] == 200, f"the countdown failed: answer={answer}")
    cluster.run_command("admin rotate-matchers --force --drain-period-ms 2000")
    wait_until(lambda: adapter.send_order("BUY", "1.000", "0.100")[0] == 200, interval_s=0.5)
    require(time.monotonic() < trigger_time - 5, "the rotation ended within 5 s of trigger_time")
    time.sleep(trigger_time + 8 - time.monotonic())
    assert cluster.list_resting_orders(0) == []


@pytest.mark.slow
def test_renews_no_lock_while_the_tiers_are_partitioned(start_cluster, firewall):
    cluster = start_cluster("--markets 2 --receipt-ttl-ms 10000")
    groups = {61000: list_names("matcher"), 62000: list_names("validator")}
    respawn_nodes(cluster, groups)
    client = cluster.create_client()

    def wait_for_ledger_clock(duration_s):
        end_us = client.get_status().ledger_clock_us + duration_s * 10**6
        wait_until(lambda: client.get_status().ledger_clock_us >= end_us)

    Adapter(cluster, 1).start_process()
    firewall.partition_nodes(cluster, groups)
    wait_for_ledger_clock(20)
    cluster.create_trader(1, client).execute_operation(SetLockDeadline(LedgerTime(0)))
    wait_for_ledger_clock(14)
    assert client.get_ledger_account(1).lock_deadline_us <= client.get_status().ledger_clock_us


def list_stream_names(market_count, *kinds):
    return [f"coin{market}usd@{kind}" for market in range(market_count) for kind in kinds]


@contextlib.contextmanager
def open_streams(cluster, *subscriptions, ping_interval_s=None):
    """Yields a socket that has sent each subscription, with its index as the ID."""
    url = f"{Adapter(cluster, 1).start_process().url.replace('http', 'ws')}/stream"
    with connect(url, proxy=None, ping_interval=ping_interval_s, max_queue=None) as socket:
        for index, names in enumerate(subscriptions):
            socket.send(json.dumps({"id": index, "method": "SUBSCRIBE", "params": names}))
        yield socket


def test_subscription_above_the_gateways_budget_succeeds(start_cluster):
    cluster = start_cluster("--markets 100", max_weight_per_second=200)
    with open_streams(
        cluster, list_stream_names(100, "depth", "trade"), ping_interval_s=20
    ) as socket:
        assert json.loads(socket.recv(120)) == {"id": 0, "result": None}


def test_tickers_continue_during_a_subscription_of_over_8_s(start_cluster):
    cluster = start_cluster("--markets 300", max_weight_per_second=200)
    names = list_stream_names(300, "depth", "trade")
    with open_streams(cluster, list_stream_names(5, "ticker"), names[:100], names[100:]) as socket:
        while json.loads(socket.recv(120)).get("id") != 2:
            pass
        end_time = time.monotonic() + 4
        while time.monotonic() < end_time:
            assert socket.recv(20)


def test_order_id_of_another_client_survives_a_power_loss(start_cluster, tmp_path):
    cluster = start_cluster()
    adapter, trader = Adapter(cluster, 2), cluster.create_trader(2)

    def find_order_id(native_id):
        return adapter.get_order(origClientOrderId=f"native-{native_id}")[1].get("orderId")

    with LoopDisk(tmp_path) as disk:
        adapter.state_directory = disk.mount_point / "adapter"
        adapter.start_process()
        for native_id in range(1, 6):
            terms = {"price_ticks": 10_000, "quantity_lots": 100, "client_order_id": native_id}
            trader.place_order(0, Side.BUY, **terms)
            order_id = wait_until(functools.partial(find_order_id, native_id), interval_s=0.001)
            adapter.kill_process()
            disk.simulate_power_loss()
            adapter.start_process()
            assert find_order_id(native_id) == order_id
        adapter.kill_process()


@contextlib.contextmanager
def mount_image(image_path):
    mount_point = image_path.with_suffix("")
    mount_point.mkdir()
    subprocess.check_call(["mount", "-o", "loop", image_path, mount_point])
    try:
        yield mount_point
    finally:
        subprocess.call(["umount", "--lazy", mount_point])


@pytest.mark.slow
def test_acked_order_survives_a_power_loss(start_cluster, tmp_path):
    """The adapter returns after its switch has cancelled the order, the matchers have forgotten
    it, and the gateway has lost its order history."""
    cluster = start_cluster()
    image_path, copy_path = tmp_path / "before.img", tmp_path / "after.img"
    subprocess.check_call(["truncate", "--size", "200M", image_path])
    subprocess.check_call(["mkfs.ext4", "-q", image_path])
    adapter = Adapter(cluster, 0, "--cancel-after-s 10")
    with mount_image(image_path) as mount_point:
        adapter.state_directory = mount_point / "adapter"
        adapter.start_process()
        subprocess.check_call(["sync", "--file-system", mount_point])
        order_id = adapter.place_order("BUY", "1.000", "0.100", newClientOrderId="first")["orderId"]
        time.sleep(2)  # The power fails this long after the ack.
        adapter.kill_process()
        # The image holds only the writes that reached the block device.
        subprocess.check_call(["cp", "--sparse=always", image_path, copy_path])

    def is_forgotten():
        """A restart replays the blocks since the last snapshot, so one may not suffice."""
        cluster.stop_nodes("gateway-0")
        [history_directory] = cluster.directory.glob("**/order-history-v*")
        shutil.rmtree(history_directory)
        cluster.start_nodes("gateway-0")
        cluster.wait_for_gateway()
        return cluster.read_gateway(f"/accounts/0/orders/{order_id}")["order"] is None

    wait_until(is_forgotten, 300, interval_s=10)
    with mount_image(copy_path) as mount_point:
        adapter.state_directory = mount_point / "adapter"
        adapter.start_process()
        time.sleep(3)  # A wrong conclusion of the tracker would take this long.
        status, body = adapter.get_order(origClientOrderId="first")
    assert status == 200, body
