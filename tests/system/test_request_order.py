"""No order executes after a later cancel-all, and no other key delays an owner's cancel."""

import contextlib
import json
import shutil
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest
from harness import derive_owner_key, list_names, require, wait_until
from harness.firewall import get_port, respawn_nodes
from websockets.sync.client import connect

from bexley import (
    CancelAll,
    Client,
    Gtc,
    Place,
    RevokeTradingKey,
    SelfTradeMode,
    Side,
    SigningKey,
    Trader,
    TradingKey,
    UnixTime,
)
from bexley.actions import SignedRequest
from bexley.codec import encode_borsh
from bexley.signing import SigningDomain

MATCHERS, VALIDATORS = list_names("matcher"), list_names("validator")
SMALL_ORDER = Place(9, 0, Side.BUY, Gtc(), SelfTradeMode.CANCEL_MAKER, 100, 1)
LARGE_ORDER = Place(5, 0, Side.BUY, Gtc(), SelfTradeMode.CANCEL_MAKER, 10000, 1000)
BACKLOG_ARGUMENTS = "--gateways 2 --receipt-ttl-ms 20000"
# The matchers refuse orders once the validators have been paused this long.
BACKLOG_DELAY_S = 13
GATEWAY_GROUP_ID = 60000


def sign_request(cluster, request, key, expires_at):
    request = replace(request, public_key=key.public_key, expires_at=expires_at)
    chain_id = cluster.genesis.compute_chain_id()
    return SignedRequest(request, key.sign_value(SigningDomain.REQUEST, chain_id, request))


def sign_action(cluster, trader, action, key=None, extra_lifetime_s=45):
    request = trader.sign_actions([action]).request
    expires_at = request.expires_at + extra_lifetime_s * 10**6
    return sign_request(cluster, request, key or derive_owner_key(trader.account), expires_at)


def resend_and_cancel(client, trader, order):
    with client.open_order_stream() as stream:
        resend = stream.submit_request(order)
        stream.submit_request(trader.sign_actions([CancelAll()])).result(10)
        print("the resend's error:", resend.exception(10))


def check_nothing_rests(cluster, duration_s):
    """The first gateway's retry has `duration_s` to execute."""
    time.sleep(duration_s)
    assert cluster.list_resting_orders(0) == []


def test_order_of_a_closed_stream_stays_behind_a_cancel_after_a_stall(start_cluster):
    """All nodes stall while matcher 0 has the order. The other matchers resume first."""
    cluster = start_cluster("--gateways 2")
    client = cluster.create_client()
    trader = cluster.create_trader(0, client)
    trader.submit_action(CancelAll())
    time.sleep(1)
    order = trader.sign_actions([SMALL_ORDER])
    with client.open_order_stream() as stream:
        cluster.signal_nodes(VALIDATORS + MATCHERS, signal.SIGSTOP)
        stream.submit_request(order)
        time.sleep(0.2)
    time.sleep(3)
    cluster.signal_nodes(MATCHERS[1:], signal.SIGCONT)
    time.sleep(1)
    resend_and_cancel(cluster.create_client(1), trader, order)
    cluster.signal_nodes(VALIDATORS, signal.SIGCONT)
    check_nothing_rests(cluster, 7)


def test_order_that_a_hung_matcher_holds_stays_behind_a_cancel(start_cluster):
    cluster = start_cluster(BACKLOG_ARGUMENTS)
    client = cluster.create_client()
    trader = cluster.create_trader(0, client)
    trader.submit_action(CancelAll())
    with cluster.pause_nodes("validator"):
        time.sleep(BACKLOG_DELAY_S)
        order = sign_action(cluster, trader, LARGE_ORDER)
        with client.open_order_stream() as stream:
            cluster.signal_nodes(["matcher-0"], signal.SIGSTOP)
            stream.submit_request(order)
            time.sleep(1)
        time.sleep(1.5)
        resend_and_cancel(cluster.create_client(1), trader, order)
        # The backlog must outlast the first gateway's next retry, which records a failed order.
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: cluster.call_gateway("/accounts/0/orders/5")[1].get("order"), 15)
    check_nothing_rests(cluster, 9)


def start_load_balancer(route):
    """Forwards each new connection to `route.url`, and returns its own URL."""
    listener = socket.create_server(("127.0.0.1", 0))

    def copy_bytes(source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                destination.sendall(data)
            if destination is not route.half_open_socket:
                destination.shutdown(socket.SHUT_WR)

    def accept_connections():
        while True:
            downstream = listener.accept()[0]
            upstream = socket.create_connection(("127.0.0.1", urlsplit(route.url).port))
            route.sockets += [downstream, upstream]
            for pair in [(downstream, upstream), (upstream, downstream)]:
                threading.Thread(target=copy_bytes, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.parametrize("is_half_open", [False, True])
def test_old_gateway_does_not_place_a_resent_order(start_cluster, is_half_open):
    """With `is_half_open`, the first gateway does not see the end of its connection."""
    cluster = start_cluster(BACKLOG_ARGUMENTS)
    route = SimpleNamespace(url=cluster.gateway_urls[0], sockets=[], half_open_socket=None)
    client = Client(start_load_balancer(route), cluster.genesis)
    trader = cluster.create_trader(0, client)
    trader.submit_action(CancelAll())
    with cluster.pause_nodes("validator"):
        time.sleep(BACKLOG_DELAY_S)
        route.sockets = []
        stream, order = client.open_order_stream(), trader.sign_actions([SMALL_ORDER])
        first_attempt = stream.submit_request(order)
        time.sleep(0.3)
        route.url = cluster.gateway_urls[1]
        downstream, upstream = route.sockets[:2]
        route.half_open_socket = upstream if is_half_open else None
        downstream.shutdown(socket.SHUT_RDWR)
        print("the first attempt's error:", first_attempt.exception(10))
        time.sleep(1)
        resend_and_cancel(client, trader, order)
    check_nothing_rests(cluster, 9)


def test_order_at_the_expiry_limit_stays_behind_its_cancel(start_cluster, firewall):
    """Matcher 0's clock is ahead, so it admits an order that the next block finds too far. Its
    answers are lost."""
    cluster = start_cluster()
    cluster.stop_nodes("matcher-0")
    cluster.set_clock_offset(0.3)
    cluster.start_nodes("matcher-0")
    client, port = cluster.create_client(), get_port(cluster.nodes["matcher-0"]["client_address"])
    trader = cluster.create_trader(0, cluster.create_client())
    for index in range(5):
        time.sleep(4)  # The gateway returns to matcher 0 meanwhile.
        request = trader.sign_actions([replace(SMALL_ORDER, client_order_id=index)]).request
        cancel = trader.sign_actions([CancelAll()])
        with client.open_order_stream() as stream:
            firewall.drop_packets(f"tcp sport {port}")
            order = sign_request(cluster, request, derive_owner_key(0), UnixTime.now() + 60_200_000)
            futures = [stream.submit_request(signed) for signed in (order, cancel)]
            print("the errors:", [future.exception(70) for future in futures])
            firewall.remove_rules()
        assert not client.list_orders(0)


def check_key_invalidation(cluster, is_revoked):
    """A trading key becomes invalid while a paused matcher holds its order, and a replay of an
    owner's request waits behind that."""
    client = cluster.create_client()
    traders = [cluster.create_trader(account, cluster.create_client()) for account in range(4)]
    for matcher in MATCHERS:
        key, expires_at, requests = SigningKey.generate(), UnixTime.now() + 10 * 10**6, []
        for trader in traders:
            trader.execute_operation(TradingKey(key.public_key, None if is_revoked else expires_at))
            order = sign_action(cluster, trader, LARGE_ORDER)
            client.submit_request(order)
            requests += [sign_action(cluster, trader, LARGE_ORDER, key), order]
        revocation = RevokeTradingKey(key.public_key)
        revocations = [trader.sign_operation(revocation) for trader in traders if is_revoked]
        with client.open_order_stream() as stream, ThreadPoolExecutor() as pool:
            if not is_revoked:
                # The key expires before the 500 ms after which the gateway leaves a silent matcher.
                time.sleep(max(expires_at - UnixTime.now() - 250_000, 0) / 10**6)
            cluster.signal_nodes([matcher], signal.SIGSTOP)
            futures = [stream.submit_request(signed) for signed in requests]
            list(pool.map(client.submit_transaction, revocations))
            for future in futures:
                future.exception(timeout=90)
        for trader in traders:
            trader.submit_action(CancelAll())
        cluster.signal_nodes([matcher], signal.SIGCONT)


@pytest.mark.slow
@pytest.mark.parametrize("is_revoked", [False, True])
def test_key_that_ends_in_a_failover_blocks_no_cancel(start_cluster, is_revoked):
    check_key_invalidation(start_cluster(), is_revoked)


@pytest.mark.slow
def test_revoked_key_blocks_no_cancel_at_a_stale_gateway(start_cluster, firewall):
    cluster = start_cluster()
    respawn_nodes(cluster, {GATEWAY_GROUP_ID: ["gateway-0"]})
    matchers = [name for name, node in cluster.nodes.items() if node["role"] == "matcher"]
    firewall.block_nodes(GATEWAY_GROUP_ID, cluster, matchers, ("peer_address",))
    wait_until(lambda: cluster.read_gateway("/status")["is_log_stale"])
    check_key_invalidation(cluster, is_revoked=True)


@pytest.mark.slow
def test_replayed_request_does_not_block_the_owner_key(start_cluster):
    """In a failover, an order with an unauthorized key precedes the replay on one WebSocket."""
    cluster = start_cluster()
    traders = [cluster.create_trader(account, cluster.create_client()) for account in range(8)]

    def encode_action(trader, action, key=None):
        return encode_borsh(sign_action(cluster, trader, action, key, extra_lifetime_s=40)).hex()

    def post_request(borsh):
        return cluster.call_gateway("/requests", body=json.dumps({"borsh": borsh}))

    for matcher in MATCHERS:
        requests = []
        for trader in traders:
            order = encode_action(trader, LARGE_ORDER)
            require(post_request(order)[0] == 200, "the owner's order failed")
            requests += [encode_action(trader, LARGE_ORDER, SigningKey.generate()), order]
        url = cluster.gateway_url.replace("http", "ws") + "/v1/stream"
        with connect(url) as stream:
            cluster.signal_nodes([matcher], signal.SIGSTOP)
            for index, borsh in enumerate(requests):
                stream.send(json.dumps({"op": "submit", "id": index, "borsh": borsh}))
            for _ in requests:
                stream.recv(timeout=90)
        answers = [post_request(encode_action(trader, CancelAll())) for trader in traders]
        assert [body for status, body in answers if status != 200] == []
        cluster.signal_nodes([matcher], signal.SIGCONT)


def test_syncing_gateway_does_not_hold_a_cancel_behind_another_key(start_cluster, firewall):
    """The gateway starts empty and reaches no peer, so it cannot check the keys."""
    cluster = start_cluster(BACKLOG_ARGUMENTS)
    owner, key = cluster.create_trader(0, cluster.create_client(1)), SigningKey.generate()
    owner.execute_operation(TradingKey(key.public_key))
    trader = Trader(cluster.create_client(1), 0, key)
    owner.place_order(0, Side.BUY, price_ticks=100, quantity_lots=1)
    cluster.stop_nodes("gateway-0")
    shutil.rmtree(cluster.get_node_directory("gateway-0") / "data")
    peers = [name for name, node in cluster.nodes.items() if node["role"] != "gateway"]
    firewall.block_nodes(GATEWAY_GROUP_ID, cluster, peers, ("peer_address",))
    cluster.spawn_node("gateway-0", group=GATEWAY_GROUP_ID)
    time.sleep(3)  # Its relay connects meanwhile.
    cluster.signal_nodes(VALIDATORS, signal.SIGSTOP)
    time.sleep(BACKLOG_DELAY_S)
    with cluster.create_client().open_order_stream() as stream:
        stream.submit_request(trader.sign_actions([SMALL_ORDER]))
        assert stream.submit_request(owner.sign_actions([CancelAll()])).exception(60) is None
