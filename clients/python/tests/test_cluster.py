"""The package against a real cluster. These tests use markets 0 to 9."""

import os
import socket
import subprocess
import sys
import time
from dataclasses import replace

import pytest
from cluster_support import read_code_blocks
from harness import TIMEOUT_S

import bexley
from bexley import ActionError, Client, FillId, GatewayError, ProofError, Side, SigningKey, Trader


def create_fill(cluster, market):
    cluster.create_trader(market).place_order(market, Side.SELL, price_ticks=100, quantity_lots=2)
    buyer = cluster.create_trader(market - 1)
    [fill_id] = buyer.place_order(market, Side.BUY, price_ticks=100, quantity_lots=2).fill_ids
    return fill_id


def receive_settled_id(subscription):
    while (fill := subscription.receive_message(TIMEOUT_S).data)["status"] != "settled":
        assert fill["status"] == "certified"
    return FillId.parse(fill["id"])


def test_documented_example(cluster):
    example = read_code_blocks("python.md", "python")[0]
    command = [sys.executable, "-c", example, cluster.gateway_url]
    output = subprocess.check_output(command, cwd=cluster.directory, text=True, timeout=TIMEOUT_S)
    assert "2 lots at 100 ticks settled in block" in output


def test_documented_quoting_bot(cluster, tmp_path):
    [source], [script] = (read_code_blocks("quoting-bot.md", it) for it in ("python", "sh"))
    (tmp_path / "bot.py").write_text(source)
    (tmp_path / "bexley").symlink_to(cluster.binary)
    path = f"{tmp_path}:{os.path.dirname(sys.executable)}:{os.environ['PATH']}"
    command = ["timeout", str(TIMEOUT_S), "bash", "-ec", script]
    subprocess.check_call(command, cwd=tmp_path, env=cluster.environment | {"PATH": path})
    assert "position -4, middle 1002, errors []" in (tmp_path / "bot.log").read_text()
    assert cluster.client.list_orders(2) == []


def test_documented_payment(cluster):
    example = read_code_blocks("python.md", "python")[1]
    trader = cluster.create_trader(7)
    before = cluster.client.get_account(7).balances[0].available
    for _ in range(2):
        exec(example, {"trader": trader})
    assert cluster.client.get_account(7).balances[0].available == before - 100


def test_silent_first_address_does_not_block_the_client(cluster, monkeypatch):
    port, resolve_name = int(cluster.gateway_url.rpartition(":")[2]), socket.getaddrinfo
    # The kernel drops each SYN while the accept queue is full.
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as silent,
        socket.create_connection(silent.getsockname()),
    ):
        ports = [silent.getsockname()[1], port]
        entries = [resolve_name("127.0.0.1", it, type=socket.SOCK_STREAM)[0] for it in ports]
        monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: list(entries))
        started_at = time.monotonic()
        client = Client(cluster.gateway_url, cluster.genesis, timeout_s=20)
        monkeypatch.setattr("bexley.sockets._preferred_addresses", {})
        with client.subscribe("blocks") as subscription:
            subscription.receive_message(TIMEOUT_S)
        assert time.monotonic() - started_at < 20


def test_order_life_cycle(cluster):
    client, trader = cluster.client, cluster.create_trader(2)
    order_id = trader.place_order(2, Side.BUY, price_ticks=50, quantity_lots=9).client_order_id
    trader.submit_action(bexley.Amend(order_id, 2, price_ticks=50, quantity_lots=6))
    assert trader.amend_order(2, order_id, price_ticks=51, total_quantity_lots=4).resting_lots == 4
    assert client.get_book(2).bids == [[51, 4]]
    assert [order.resting_lots for order in client.list_orders(2)] == [4]
    assert client.get_account(2).balances[0].reserved == 51 * 4
    with pytest.raises(ActionError, match="post_only_would_cross"):
        trader.place_order(
            2, Side.SELL, price_ticks=51, quantity_lots=1, time_in_force=bexley.PostOnly()
        )
    actions = [bexley.Cancel(order_id, 2), bexley.CancelAll(), bexley.ScheduleCancelAll(None)]
    results = trader.submit_actions([*actions, bexley.Unlock(0, 5), bexley.Cancel(order_id, 2)])
    expected_types = ["cancelled", "cancelled", "cancel_scheduled", "unlock_issued", "error"]
    assert [result.type for result in results] == expected_types
    assert client.get_order(2, order_id).order.status == "cancelled"


def test_retry_executes_once(cluster):
    order = bexley.Place(1, 3, Side.BUY, bexley.Gtc(), bexley.SelfTradeMode.CANCEL_MAKER, 10, 1)
    signed = cluster.create_trader(3).sign_actions([order])
    assert cluster.client.submit_request(signed) == cluster.client.submit_request(signed)
    assert cluster.client.get_book(3).bids == [[10, 1]]
    with pytest.raises(GatewayError) as failure:
        cluster.client.submit_request(replace(signed, request=replace(signed.request, account=4)))
    assert failure.value.code == "request_rejected"


def test_new_account_trades_with_trading_key(cluster):
    client, owner_key, trading_key = cluster.client, SigningKey.generate(), SigningKey.generate()
    issuer_key = SigningKey.read_file(cluster.directory / "keys" / "issuer.key")
    sequence = client.list_assets()[0].next_deposit_sequence
    deposit = bexley.Deposit(0, sequence, owner_key.public_key, 1000)
    account = client.submit_deposit(issuer_key, deposit).account
    owner = Trader(client, account, owner_key)
    owner.execute_operation(bexley.Withdraw(0, 100, "bank"))
    owner.execute_operation(bexley.Transfer(4, 0, 200))
    owner.execute_operation(bexley.TradingKey(trading_key.public_key))
    owner.execute_operation(bexley.SetLockDeadline(10**12))
    owner.execute_operation(bexley.Lock(0, 300, 10**12))
    client.wait_for_matchers()
    trader = Trader(client, account, trading_key)
    assert trader.place_order(4, Side.BUY, price_ticks=10, quantity_lots=3).resting_lots == 3
    [balance] = client.get_account(account).balances
    assert (balance.available, balance.locked, balance.reserved) == (400, 300, 30)
    with pytest.raises(GatewayError, match="transaction_failed"):
        trader.execute_operation(bexley.Withdraw(0, 1, "bank"))
    owner.execute_operation(bexley.RevokeTradingKey(trading_key.public_key))
    client.wait_for_matchers()
    with pytest.raises(GatewayError) as failure:
        trader.submit_action(bexley.CancelAll())
    assert failure.value.reason == "unauthorized_key"


def test_stream_resumes_after_gateway_restart(cluster):
    with cluster.client.subscribe("trades:6") as subscription:
        for _ in range(2):  # The first restart precedes every message.
            cluster.restart_gateway()
            fill_id = create_fill(cluster, 6)
            cluster.client.get_fill_proof(fill_id)
            assert receive_settled_id(subscription) == fill_id
    with pytest.raises(GatewayError, match="invalid_argument"):
        cluster.client.subscribe("unknown")


def test_block_stream_is_consecutive(cluster):
    with cluster.client.subscribe("blocks") as subscription:
        start = int(subscription.cursor)
        heights = [int(subscription.receive_message(TIMEOUT_S).data["height"]) for _ in range(3)]
    assert heights == [start + 1, start + 2, start + 3]


def test_proof_of_another_fill_is_refused(cluster, monkeypatch):
    fill_id = create_fill(cluster, 8)
    proof = cluster.client.get_fill_proof(fill_id)
    assert cluster.client.get_verified_fill(fill_id).fill.maker_account == 8
    monkeypatch.setattr(cluster.client, "get_fill_proof", lambda _: proof)
    with pytest.raises(ProofError, match="expected 0-8-2"):
        cluster.client.get_verified_fill(replace(fill_id, fill_sequence=2))


def test_gateway_of_another_chain_is_refused(cluster, vector_genesis):
    with pytest.raises(GatewayError, match="chain_mismatch"):
        Client(cluster.gateway_url, vector_genesis)
    with pytest.raises(GatewayError, match="chain_mismatch: no gateway"):
        Client(cluster.gateway_url + "/v1", vector_genesis)
