"""A gateway tells the truth about itself while it is behind, cut off or has a wrong clock."""

import contextlib
import json
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from harness import list_names, require, wait_until
from harness.firewall import get_port, respawn_nodes
from harness.polling import poll_http

from bexley import CancelAll, GatewayError, Side, SigningKey, Trader, Transfer
from bexley.codec import encode_borsh

GATEWAY = "gateway-0"


def test_serves_and_relays_with_a_fast_clock(start_cluster):
    cluster = start_cluster()
    cluster.stop_nodes(GATEWAY)
    for offset_s in (10, 100):
        cluster.set_clock_offset(offset_s)
        process = cluster.spawn_node(GATEWAY)
        check_gateway_serves(cluster, end_time_us=time.time_ns() // 1000 + 20 * 10**6)
        process.terminate()
        process.wait()


def check_gateway_serves(cluster, end_time_us):
    def is_book_served():
        return cluster.call_gateway("/markets/0/book")[0] == 200

    def has_time_ended():
        return int(cluster.read_gateway("/status")["settlement_time_us"]) > end_time_us

    wait_until(lambda: has_time_ended() or is_book_served())
    assert is_book_served()
    cluster.wait_for_gateway()
    assert abs(int(cluster.read_gateway("/status")["server_time_us"]) / 1e6 - time.time()) <= 5
    trader = cluster.create_trader(1, cluster.create_client())
    trader.place_order(0, Side.BUY, price_ticks=10_000, quantity_lots=1000)
    trader.execute_operation(Transfer(2, 0, 1))
    stranger = Trader(cluster.create_client(), 1, SigningKey.generate())
    with pytest.raises(GatewayError) as error:
        stranger.place_order(0, Side.BUY, price_ticks=10_000, quantity_lots=1000)
    assert error.value.code == "request_rejected"


def test_does_not_refuse_an_executed_request_while_it_lags(init_cluster, firewall):
    """Gateway 1 is cut off just before the request executes through gateway 0."""
    cluster = init_cluster("--gateways 2")
    cluster.set_option("gateway-1", "max_weight_per_second", 5)
    cluster.start()
    signed = cluster.create_trader(1).sign_actions([CancelAll()])
    body = json.dumps({"borsh": encode_borsh(signed).hex()})
    # It overdraws the budget of submissions by 30 s.
    cluster.call_gateway("/requests", 1, " " * (600 << 10))
    sockets = subprocess.check_output(["ss", "-tanp"], text=True).splitlines()
    owner = f"pid={cluster.get_pid('gateway-1')},"
    ports = {get_port(line.split()[3]) for line in sockets if owner in line}
    ports.remove(get_port(cluster.gateway_urls[1]))
    firewall.drop_packets(f"tcp dport {{ {','.join(ports)} }}")
    status, ack = cluster.call_gateway("/requests", 0, body)
    require(status == 200, f"the first attempt got {ack}")

    answer = cluster.call_gateway("/requests", 1, body)[1]
    assert answer == ack or answer["code"] == "outcome_unknown"


def test_is_not_ready_while_cut_off_from_the_validators(start_cluster, firewall):
    """It still fetches settlement blocks from the matchers, but can relay no transaction."""
    cluster, group_id = start_cluster(), 60000
    respawn_nodes(cluster, {group_id: [GATEWAY]})
    firewall.block_nodes(group_id, cluster, list_names("validator"))
    wait_until(lambda: cluster.read_gateway("/status")["is_settlement_stale"])
    end_time_us = time.time_ns() // 1000 + 15 * 10**6

    def check_until_end():
        status = cluster.read_gateway("/status")
        assert not status["is_ready"]
        assert cluster.call_gateway("/accounts/0")[0] != 200
        return int(status["settlement_time_us"]) > end_time_us

    wait_until(check_until_end, timeout_s=180, interval_s=0.01)
    firewall.remove_rules()
    cluster.wait_for_gateway()


def test_is_never_ready_after_a_restart_without_validators(start_cluster, firewall):
    cluster, group_id = start_cluster(), 60000
    firewall.block_nodes(group_id, cluster, list_names("validator"))

    def has_caught_up():
        status = poll_http(f"{cluster.gateway_urls[0]}/v1/status")[1]
        assert not (isinstance(status, dict) and status.get("is_ready"))
        health = cluster.get_health(GATEWAY)
        assert not health.get("is_ready")
        return health.get("unready_causes") == ["settlement_stale"]

    cluster.stop_nodes(GATEWAY)
    for _ in range(4):
        with cluster.spawn_node(GATEWAY, group=group_id) as process:
            try:
                wait_until(has_caught_up, interval_s=0.01)
            finally:
                process.terminate()
    firewall.remove_rules()
    cluster.start_nodes(GATEWAY)
    cluster.wait_for_gateway()


def test_is_not_healthy_while_it_rebuilds_its_index(start_cluster):
    """The settlement archive is down, which keeps the rebuild in progress."""
    cluster = start_cluster("--archive-validators 1 --checkpoint-interval-ms 2000")

    def has_pruned(name):
        retained_count = cluster.get_metric(name, "settlement_retained_blocks")
        return 0 < retained_count < cluster.get_metric(name, "settlement_height") - 40

    wait_until(lambda: all(map(has_pruned, cluster.nodes.keys() - {"validator-0"})), 90)
    cluster.stop_nodes(GATEWAY, "validator-0")
    shutil.rmtree(cluster.get_node_directory(GATEWAY) / "data")
    cluster.start_nodes(GATEWAY)
    time.sleep(20)  # Both chains catch up meanwhile, so that only the index is missing.

    health_status = cluster.call_metrics_server(GATEWAY, "/health")[0]
    is_ready = cluster.read_gateway("/status")["is_ready"]
    assert health_status == 503 or (health_status == 200 and is_ready)


def test_lists_the_largest_number_of_assets(start_cluster):
    cluster = start_cluster("--markets 65534")
    cluster.wait_for_gateway()
    assert len(cluster.read_gateway("/assets")) == 65_535


@contextlib.contextmanager
def throttle_follower(pid):
    """Stops the thread that commits blocks for 1 s in each iteration of its loop. A block needs
    several iterations, so it is late at any machine speed. The other threads still answer calls."""
    # Later threads can exit during the search, and have this name until they have set their own.
    tasks = Path(f"/proc/{pid}/task").iterdir()
    thread_id = next(task.name for task in tasks if (task / "comm").read_text() == "replica\n")
    calls = "/^epoll_p?wait"
    options = f"-qq -o /dev/null -p {thread_id} -e trace={calls} -e inject={calls}:delay_exit=1s"
    with subprocess.Popen(["strace", *options.split()]) as tracer:
        try:
            yield
        finally:
            tracer.terminate()


def test_reports_that_it_lacks_the_processor_time_to_follow(start_cluster):
    cluster, cause = start_cluster(), "order_log_behind"

    def is_reported():
        health = cluster.get_health(GATEWAY)
        print(f"{time.monotonic():.1f} s: {health}")
        if cause not in health.get("unready_causes", []) or health["is_ready"]:
            return False
        metrics = cluster.call_metrics_server(GATEWAY, "/metrics")[1]
        return f'bexley_unready{{cause="{cause}"}} 1' in metrics

    with throttle_follower(cluster.get_pid(GATEWAY)):
        wait_until(is_reported, 90, interval_s=0.1)
    wait_until(lambda: cluster.is_current(GATEWAY), 60)
    assert cause in cluster.read_log(GATEWAY)
