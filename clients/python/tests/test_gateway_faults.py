"""Gateways that are stale, silent or behind, and proxies that answer for them."""

import contextlib
import itertools
import json
import queue
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from types import SimpleNamespace

import pytest
from harness import TIMEOUT_S, wait_until
from mock_gateway import ACK, create_error, run_mock_gateway, run_mock_stream
from websockets.exceptions import ConnectionClosed

import bexley
from bexley import Client, GatewayError, RequestOutcomeUnknownError, SigningKey, Trader
from bexley.codec import decode_borsh, encode_borsh
from bexley.resent_orders import ResentOrders, SentRequest

KEY = SigningKey(bytes(32))
PLACE = bexley.Place(9, 0, bexley.Side.BUY, bexley.Gtc(), bexley.SelfTradeMode.CANCEL_MAKER, 1, 1)
WITHDRAWAL = bexley.Withdraw(0, 100, "bank")
STALE_STATUS = {"is_ready": False, "is_log_stale": True, "is_settlement_stale": True}


@pytest.fixture
def genesis(vector_genesis):
    return replace(vector_genesis, timestamp=0)


@pytest.fixture
def gateway(genesis):
    with run_mock_gateway(genesis) as gateway:
        gateway.routes["/rules"] = {"rules_version": 2}
        yield gateway


@pytest.fixture
def second_gateway(genesis):
    with run_mock_gateway(genesis) as gateway:
        yield gateway


@pytest.fixture
def client(gateway, genesis):
    return Client(gateway.url, genesis, TIMEOUT_S)


@pytest.fixture
def trader(client):
    return Trader(client, 0, KEY)


def create_account(owner_key):
    return {
        "account": 0,
        "owner_key": owner_key.hex(),
        "next_nonce": "3",
        "lock_deadline_us": "0",
        "balances": [],
    }


def lose_ack(gateway, client, signed):
    gateway.set_answers("/requests", create_error("internal"), create_error("request_rejected"))
    with pytest.raises(RequestOutcomeUnknownError):
        client.submit_request(signed)


@pytest.mark.parametrize(
    "answer",
    [
        {"code": 504, "message": "Gateway Timeout"},
        {"code": "GATEWAY_TIMEOUT", "reason": None, "message": "Gateway Timeout"},
        {"code": "unavailable", "message": "upstream closed"},
        {"status": "ok"},
        ACK | {"results": []},
        ACK | {"results": ACK["results"] * 2},
    ],
)
def test_answer_of_a_proxy_leaves_the_outcome_unknown(gateway, trader, answer):
    gateway.set_answers("/requests", answer, create_error("request_rejected"))
    with pytest.raises(RequestOutcomeUnknownError) as failure:
        trader.submit_action(PLACE)
    assert failure.value.client_order_ids == [9]


def test_refusal_of_a_repetition_is_not_the_outcome(gateway, client, trader):
    lose_ack(gateway, client, signed := trader.sign_actions([PLACE]))
    with pytest.raises(RequestOutcomeUnknownError):
        client.submit_request(signed)
    with pytest.raises(GatewayError) as failure:
        trader.submit_action(PLACE)
    assert failure.value.code == "request_rejected"


def test_silent_connection_to_the_only_gateway_is_followed_by_a_resend(gateway, trader):
    gateway.set_answers("/requests", None, ACK)
    assert trader.submit_action(bexley.CancelAll()).type == "cancelled"
    first, *_, last = gateway.list_calls("/requests")
    assert first == last


def test_request_leaves_a_gateway_with_a_stale_log(gateway, second_gateway, genesis):
    trader = Trader(Client([gateway.url, second_gateway.url], genesis), 0, KEY)
    gateway.routes["/requests"] = create_error("outcome_unknown")
    assert trader.submit_action(bexley.CancelAll()).type == "cancelled"


def test_missing_order_is_reported_only_after_the_expiry(gateway, client, trader):
    lose_ack(gateway, client, signed := trader.sign_actions([PLACE]))
    times = [signed.request.expires_at + offset_us for offset_us in (-5, 0, 1)]
    gateway.set_answers("/accounts/0/orders/9", *({"sequence": 5, "time_us": it} for it in times))
    assert client.get_order(0, 9).time_us == times[-1]


@pytest.mark.parametrize(("sequence", "delay_us"), [(1 << 40, 1), (5, bexley.DAY_US)])
def test_forgotten_order_is_not_reported_as_missing(gateway, client, trader, sequence, delay_us):
    lose_ack(gateway, client, signed := trader.sign_actions([PLACE]))
    lookup = {"sequence": sequence, "time_us": signed.request.expires_at + delay_us}
    gateway.routes["/accounts/0/orders/9"] = lookup
    with pytest.raises(RequestOutcomeUnknownError):
        client.get_order(0, 9)


def test_acked_order_is_not_reported_as_missing_after_a_closure(gateway, client, trader):
    client.submit_request(signed := trader.sign_actions([PLACE]))
    times = [signed.request.expires_at + delay_us for delay_us in (1, bexley.DAY_US)]
    lookups = [{"sequence": 1 << 40, "time_us": time_us} for time_us in times]
    gateway.set_answers("/accounts/0/orders/9", *lookups)
    with pytest.raises(RequestOutcomeUnknownError):
        client.get_order(0, 9)
    assert client.get_order(0, 9).order is None


def serve_order(gateway, time_us, **changes):
    terms = {"market": 0, "side": "buy", "time_in_force": "gtc", "self_trade_mode": "cancel_maker"}
    amounts = {"price_ticks": "1", "quantity_lots": "1", "filled_lots": "1", "resting_lots": "0"}
    order = {"client_order_id": "9", "status": "filled", **terms, **amounts, **changes}
    gateway.routes["/accounts/0/orders/9"] = {"sequence": 9, "time_us": time_us, "order": order}


def test_retry_of_one_order_does_not_affect_the_lookup_of_another(gateway, client, trader):
    other_order = replace(PLACE, client_order_id=8)
    lose_ack(gateway, client, trader.sign_actions([other_order]))
    lose_ack(gateway, client, signed := trader.sign_actions([other_order, PLACE]))
    serve_order(gateway, signed.request.expires_at + 1)
    assert [client.get_order(0, 9).order for _ in range(2)] == [None, None]


@pytest.mark.parametrize("result", [{"type": "error"}, {"type": "order", "filled_lots": "0"}])
def test_request_without_an_effect_is_not_reported_as_filled(gateway, client, trader, result):
    signed = trader.sign_actions([replace(PLACE, client_order_id=8), PLACE])
    lose_ack(gateway, client, signed)
    serve_order(gateway, signed.request.expires_at + 1)
    gateway.routes["/requests"] = ACK | {"results": [{"type": "order", "filled_lots": "1"}, result]}
    with pytest.raises(RequestOutcomeUnknownError, match="an earlier order"):
        client.get_order(0, 9)


def test_late_lookup_reports_an_order_with_a_generated_id(gateway, client, trader, monkeypatch):
    monkeypatch.setattr("secrets.randbits", lambda _: 9)
    gateway.set_answers("/requests", create_error("internal"), create_error("request_rejected"))
    with pytest.raises(RequestOutcomeUnknownError):
        trader.place_order(0, bexley.Side.BUY, price_ticks=1, quantity_lots=1)
    serve_order(gateway, client.get_log_time() + bexley.DAY_US)
    assert client.get_order(0, 9).order
    gateway.routes["/requests"] = ACK
    trader.submit_action(PLACE)
    lose_ack(gateway, client, trader.sign_actions([PLACE]))
    with pytest.raises(RequestOutcomeUnknownError, match="result_retention_us"):
        client.get_order(0, 9)


def test_late_lookup_excludes_the_earlier_order_of_another_client(gateway, genesis, client, trader):
    Trader(Client(gateway.url, genesis), 0, KEY).submit_action(PLACE)
    lose_ack(gateway, client, signed := trader.sign_actions([PLACE]))
    time_us = signed.request.expires_at + genesis.parameters.result_retention_us
    serve_order(gateway, time_us)
    with pytest.raises(RequestOutcomeUnknownError, match="result_retention_us"):
        client.get_order(0, 9)
    serve_order(gateway, time_us, status="resting")
    assert client.get_order(0, 9).order


def test_late_lookup_reports_the_order_of_a_retained_retry(gateway, client, trader, monkeypatch):
    lose_ack(gateway, client, trader.sign_actions([PLACE]))
    time_us = client.get_log_time() + bexley.DAY_US
    monkeypatch.setattr(client, "get_log_time", lambda: time_us)
    lose_ack(gateway, client, retry := trader.sign_actions([PLACE]))
    serve_order(gateway, retry.request.expires_at + 1)
    gateway.routes["/requests"] = ACK | {"results": [{"type": "order", "filled_lots": "1"}]}
    assert client.get_order(0, 9).order


@pytest.mark.parametrize("has_executed", [False, True])
@pytest.mark.parametrize("is_generated", [False, True])
def test_lookup_after_a_retry_that_self_trade_prevention_cancelled(
    gateway, client, trader, is_generated, has_executed
):
    lose_ack(gateway, client, signed := trader.sign_actions([PLACE]))
    if is_generated:
        client.unresolved_requests.mark_unique_id(0, 9)
    gateway.routes["/requests"] = ACK | {"results": [{"type": "order", "filled_lots": "0"}]}
    trader.submit_action(PLACE)
    serve_order(gateway, signed.request.expires_at + 1, status="cancelled", filled_lots="0")
    if has_executed:
        gateway.routes["/requests"] = ACK | {"results": [{"type": "order", "resting_lots": "1"}]}
        with pytest.raises(RequestOutcomeUnknownError):
            client.get_order(0, 9)
    else:
        gateway.routes["/requests"] = create_error("request_rejected")
        assert client.get_order(0, 9).order.status == "cancelled"


@pytest.mark.parametrize("is_acked", [False, True])
def test_rejected_retry_does_not_decide_a_forgotten_attempt(gateway, client, trader, is_acked):
    lose_ack(gateway, client, signed := trader.sign_actions([PLACE]))
    if is_acked:
        gateway.routes["/requests"] = ACK | {"results": [{"type": "error"}]}
        trader.submit_actions([PLACE])
    else:
        lose_ack(gateway, client, trader.sign_actions([PLACE]))
    time_us = signed.request.expires_at + bexley.DAY_US
    serve_order(gateway, time_us, status="rejected", filled_lots="0")
    with pytest.raises(RequestOutcomeUnknownError, match="result_retention_us"):
        client.get_order(0, 9)


@pytest.mark.parametrize("action", [bexley.AmendTotal(9, 0, 2, 2), bexley.Cancel(9, 0)])
def test_lookup_waits_for_an_unanswered_change_of_the_order(gateway, client, trader, action):
    lose_ack(gateway, client, signed := trader.sign_actions([action]))
    expires_at, path = signed.request.expires_at, "/accounts/0/orders/9"
    serve_order(gateway, expires_at, status="resting")
    lookup = gateway.routes[path]
    gateway.set_answers(path, lookup, lookup | {"time_us": expires_at + 1}, lookup)
    assert client.get_order(0, 9).time_us > expires_at
    gateway.routes["/requests"] = ACK
    client.submit_request(signed)
    assert client.get_order(0, 9).time_us == expires_at


@pytest.mark.parametrize("market", [None, 0, 1])
def test_lookup_waits_for_an_unanswered_cancel_all(gateway, client, trader, market):
    lose_ack(gateway, client, signed := trader.sign_actions([bexley.CancelAll(market)]))
    expires_at, path = signed.request.expires_at, "/accounts/0/orders/9"
    serve_order(gateway, expires_at, status="resting")
    lookup = gateway.routes[path]
    gateway.set_answers(path, lookup, lookup | {"time_us": expires_at + 1})
    assert (client.get_order(0, 9).time_us == expires_at) == (market == 1)
    # A cancel-all fills nothing, so its retention does not affect an absence.
    gateway.routes[path] = {"sequence": 5, "time_us": expires_at + bexley.DAY_US}
    assert client.get_order(0, 9).order is None
    gateway.routes |= {path: lookup, "/requests": ACK}
    client.submit_request(signed)
    assert client.get_order(0, 9).time_us == expires_at


@pytest.mark.parametrize("action", [PLACE, bexley.Cancel(9, 0), bexley.CancelAll(), None])
def test_read_includes_the_request_that_a_lookup_has_decided(gateway, client, trader, action):
    if action:
        lose_ack(gateway, client, trader.sign_actions([action]))
    serve_order(gateway, client.get_log_time() + bexley.DAY_US, status="resting")
    assert all(client.get_order(0, 9).order for _ in range(2))
    parameters = gateway.list_calls("/accounts/0/orders/9")[-1]
    assert parameters["min_log_height"] == ("9" if action else "0")


def test_decided_attempt_does_not_affect_a_later_one(gateway, client, trader, monkeypatch):
    trader.submit_action(PLACE)
    for _ in range(2):
        lose_ack(gateway, client, signed := trader.sign_actions([PLACE]))
        for delay_us in (1, 2):
            serve_order(gateway, signed.request.expires_at + delay_us)
            assert client.get_order(0, 9).order is None
        # By now, another client may have placed an equal order.
        serve_order(gateway, time_us := signed.request.expires_at + bexley.DAY_US)
        with pytest.raises(RequestOutcomeUnknownError, match="did not execute"):
            client.get_order(0, 9)
        monkeypatch.setattr(client, "get_log_time", lambda time_us=time_us: time_us)


@pytest.mark.parametrize("is_acked", [False, True])
def test_request_during_a_lookup_is_not_excluded(gateway, client, trader, is_acked):
    lose_ack(gateway, client, signed := trader.sign_actions([PLACE]))
    serve_order(gateway, signed.request.expires_at + 1)
    assert client.get_order(0, 9).order is None
    retry, path = trader.sign_actions([PLACE]), "/accounts/0/orders/9"
    serve_order(gateway, retry.request.expires_at + 1)
    lookup = gateway.routes[path]

    def answer_after_retry(_):
        gateway.routes[path] = lookup
        if not is_acked:
            lose_ack(gateway, client, retry)
        gateway.routes["/requests"] = ACK | {"results": [{"type": "order", "filled_lots": "1"}]}
        if is_acked:
            client.submit_request(retry)
        return lookup

    gateway.routes[path] = answer_after_retry
    assert all(client.get_order(0, 9).order for _ in range(2))


@pytest.mark.parametrize(("sequence", "delay_us"), [(1 << 40, 1), (5, bexley.DAY_US)])
def test_order_with_a_forgotten_amend_is_not_reported_as_missing(
    gateway, client, trader, sequence, delay_us
):
    lose_ack(gateway, client, signed := trader.sign_actions([bexley.AmendTotal(9, 0, 2, 2)]))
    expires_at, path = signed.request.expires_at, "/accounts/0/orders/9"
    late_lookup = {"sequence": sequence, "time_us": expires_at + delay_us}
    gateway.set_answers(path, late_lookup, {"sequence": 5, "time_us": expires_at + 1}, late_lookup)
    with pytest.raises(RequestOutcomeUnknownError):
        client.get_order(0, 9)
    # A lookup within the retention decides the amend.
    assert [client.get_order(0, 9).order for _ in range(2)] == [None, None]


def test_late_ack_does_not_decide_a_later_attempt(gateway, client, trader):
    first = trader.sign_actions([PLACE])
    later_request = replace(first.request, request_id=1, expires_at=first.request.expires_at + 1)
    for signed in (first, replace(first, request=later_request)):
        lose_ack(gateway, client, signed)
    gateway.routes["/requests"] = ACK | {"results": [{"type": "order", "filled_lots": "1"}]}
    client.submit_request(first)
    gateway.routes["/requests"] = create_error("request_rejected")
    serve_order(gateway, later_request.expires_at + 1)
    assert client.get_order(0, 9).order is None


@pytest.mark.parametrize("result_type", [None, "error", "order"])
def test_order_is_not_excluded_after_an_unanswered_amend(gateway, client, trader, result_type):
    lose_ack(gateway, client, amend := trader.sign_actions([bexley.AmendTotal(9, 0, 2, 2)]))
    lose_ack(gateway, client, requote := trader.sign_actions([bexley.Cancel(9, 0), PLACE]))
    executed = [encode_borsh(amend).hex()] if result_type else []
    ack, has_effect = ACK | {"results": [{"type": result_type}]}, result_type == "order"
    gateway.routes["/requests"] = lambda body: (
        ack if body["borsh"] in executed else create_error("request_rejected")
    )
    serve_order(gateway, requote.request.expires_at + 1)
    with pytest.raises(RequestOutcomeUnknownError) if has_effect else contextlib.nullcontext():
        assert client.get_order(0, 9).order is None


def test_owner_command_waits_for_no_ack(gateway, trader):
    trader.submit_action(bexley.CancelAll())
    gateway.routes["/accounts/0"] = create_account(KEY.public_key)
    assert trader.sign_operation(WITHDRAWAL).command.nonce == 3
    assert "min_log_height" not in gateway.list_calls("/accounts/0")[0]


def test_lagging_gateway_does_not_refuse_the_new_owner_key(gateway, trader):
    gateway.set_answers("/accounts/0", create_account(bytes(32)), create_account(KEY.public_key))
    assert trader.sign_operation(WITHDRAWAL).command.nonce == 3


def test_stale_gateway_does_not_fail_a_command_that_may_have_executed(gateway, client, trader):
    operation = bexley.Withdraw(0, 100, "bank\n")
    gateway.routes["/accounts/0"] = create_account(KEY.public_key)
    gateway.status = STALE_STATUS
    with pytest.raises(bexley.TransactionOutcomeUnknownError, match="control character"):
        client.submit_transaction(trader.sign_operation(operation, nonce=3))
    with pytest.raises(GatewayError, match=r"^transaction_failed: destination"):
        trader.execute_operation(operation)
    gateway.status = {}
    with pytest.raises(GatewayError, match=r"^transaction_failed: destination"):
        trader.execute_operation(operation, nonce=3)
    assert gateway.list_calls("/accounts/0")[-1]["min_height"] == "5"


def test_used_sequence_is_no_reason_without_a_negative_lookup(gateway, client, trader):
    signed = trader.sign_operation(WITHDRAWAL, nonce=0)
    [digest] = bexley.transactions.list_lookup_digests(signed)
    gateway.routes["/transactions"] = create_error("transaction_failed", "sequence_used")
    gateway.routes[f"/transactions/{digest.hex()}"] = create_error("internal")
    with pytest.raises(bexley.TransactionOutcomeUnknownError) as failure:
        client.submit_transaction(signed)
    assert failure.value.reason is None


@pytest.mark.parametrize("is_log_stale", [False, True])
def test_ledger_time_is_that_of_a_current_gateway(gateway, second_gateway, genesis, is_log_stale):
    client = Client([gateway.url, second_gateway.url], genesis)
    gateway.status = STALE_STATUS | {"ledger_clock_us": "1"}
    second_gateway.status = {"is_ready": not is_log_stale, "is_log_stale": is_log_stale}
    assert client.get_ledger_time() == 1000


@pytest.mark.parametrize("status", [STALE_STATUS, {"is_ready": False, "height": "9000"}])
def test_old_ledger_time_is_refused(gateway, genesis, status):
    client, gateway.status = Client(gateway.url, genesis, timeout_s=2), status
    with pytest.raises(GatewayError, match="no gateway has a current ledger"):
        client.get_ledger_time()


def test_order_stream_failure_refreshes_the_generation(gateway, client, trader, monkeypatch):
    def refuse_requests(connection):
        for text in connection:
            answer = {"id": json.loads(text)["id"], "data": create_error("outcome_unknown")}
            connection.send(json.dumps({"type": "error", **answer}))

    gateway.status = {"book_generation": 1}
    with run_mock_stream(monkeypatch, refuse_requests), client.open_order_stream() as stream:
        error = stream.submit_request(trader.sign_actions([PLACE])).exception(TIMEOUT_S)
    assert trader.sign_actions([PLACE]).request.book_generation == 1
    assert error.client_order_ids == [9]


@pytest.mark.parametrize("is_renewed", [False, True])
def test_status_read_does_not_hide_a_discarded_schedule(gateway, client, trader, is_renewed):
    schedule = bexley.ScheduleCancelAll(bexley.UnixTime.now() + bexley.DAY_US)
    trader.submit_action(schedule)

    def answer_request(body):
        signed = decode_borsh(bexley.actions.SignedRequest, bytes.fromhex(body["borsh"]))
        return ACK if signed.request.book_generation == 1 else create_error("outcome_unknown")

    gateway.status, gateway.routes["/requests"] = {"book_generation": 1}, answer_request
    Trader(client, 1, KEY).submit_action(PLACE)
    trader.submit_action(bexley.CancelAll())
    if is_renewed:
        trader.submit_action(schedule)
    else:
        with pytest.raises(RequestOutcomeUnknownError):
            trader.submit_action(PLACE)
    trader.submit_action(PLACE)


def test_order_stream_ends_on_a_stale_gateway(gateway, second_gateway, genesis, monkeypatch):
    client = Client([gateway.url, second_gateway.url], genesis, TIMEOUT_S)
    trader = Trader(client, 0, KEY)
    with run_mock_stream(monkeypatch, list), client.open_order_stream() as stream:
        gateway.status = second_gateway.status = STALE_STATUS
        future = stream.submit_request(trader.sign_actions([PLACE]))
        wait_until(lambda: len(second_gateway.list_calls("/status")) >= 2)
        assert not future.done()
        second_gateway.status = {}
        assert future.exception(TIMEOUT_S).client_order_ids == [9]
        with pytest.raises(GatewayError, match="the order stream is closed"):
            stream.submit_request(trader.sign_actions([PLACE]))


def test_order_stream_ends_if_the_log_grows_without_an_answer_to_a_cancel(
    gateway, second_gateway, genesis, monkeypatch
):
    client = Client([gateway.url, second_gateway.url], genesis, TIMEOUT_S)
    trader, heights = Trader(client, 0, KEY), itertools.count(1)

    def advance_log():
        gateway.status = {"log_height": next(heights)}
        return future.done()

    with run_mock_stream(monkeypatch, list), client.open_order_stream() as stream:
        future = stream.submit_request(trader.sign_actions([bexley.CancelAll()]))
        call_count = len(gateway.list_calls("/status"))
        wait_until(lambda: len(gateway.list_calls("/status")) > call_count + 6)
        assert not future.done()
        wait_until(advance_log)
    trader.submit_action(bexley.CancelAll())
    assert not gateway.list_calls("/requests")


def test_order_stream_receives_while_its_send_buffer_is_full(gateway, trader, monkeypatch):
    signed, request_count = trader.sign_actions([PLACE] * 256), 1_500
    borsh, futures = encode_borsh(signed), []
    monkeypatch.setattr("bexley.order_stream.encode_borsh", lambda _: borsh)

    def answer_before_reading(connection):
        sent_count = 0
        while not sent_count or sent_count < len(futures):
            sent_count = len(futures)
            time.sleep(0.5)
        # Like a gateway, it reads nothing more until the client has taken the first answer.
        for index, message in enumerate(connection):
            answer = json.dumps({"type": "ack", "id": json.loads(message)["id"], "data": ACK})
            connection.send(answer if index else answer.ljust(32 << 20))

    with (
        run_mock_stream(monkeypatch, answer_before_reading),
        bexley.OrderStream(gateway.url, 30) as stream,
    ):
        for _ in range(request_count):
            futures.append(stream.submit_request(signed))
        assert all(future.result(TIMEOUT_S) for future in futures)


def test_callback_can_submit_after_the_order_stream_has_lost_its_connection(
    gateway, trader, monkeypatch
):
    signed, has_callback, later = trader.sign_actions([PLACE]), threading.Event(), queue.Queue()

    def answer_and_close(connection):
        message_id = json.loads(connection.recv())["id"]
        has_callback.wait(TIMEOUT_S)
        connection.send(json.dumps({"type": "ack", "id": message_id, "data": ACK}))

    def submit_again(_):
        wait_until(lambda: stream._connection.socket.fileno() < 0)
        later.put(stream.submit_request(signed))

    with (
        run_mock_stream(monkeypatch, answer_and_close),
        bexley.OrderStream(gateway.url, 30) as stream,
    ):
        stream.submit_request(signed).add_done_callback(submit_again)
        has_callback.set()
        assert later.get(timeout=TIMEOUT_S).exception(TIMEOUT_S).code == "connection_failed"


def test_order_stream_ends_if_its_gateway_stops_reading(gateway, genesis, monkeypatch):
    client = Client(gateway.url, genesis, timeout_s=3)
    signed, has_failed = Trader(client, 0, KEY).sign_actions([PLACE]), threading.Event()
    # One message exceeds the socket buffers.
    monkeypatch.setattr("bexley.order_stream.encode_borsh", lambda _: bytes(32 << 20))

    def stop_reading(connection):
        with connection.protocol_mutex:
            has_stopped.set()
            wait_results.append(has_failed.wait(TIMEOUT_S))

    has_stopped, wait_results = threading.Event(), []
    with run_mock_stream(monkeypatch, stop_reading), client.open_order_stream() as stream:
        assert has_stopped.wait(TIMEOUT_S)
        assert stream.submit_request(signed).exception(TIMEOUT_S).code == "outcome_unknown"
        assert not wait_results, "the send ended only when the gateway read again"
        has_failed.set()


@pytest.mark.parametrize("is_buffer_full", [False, True])
def test_order_stream_ends_within_two_timeouts_of_a_hang(
    gateway, genesis, monkeypatch, is_buffer_full
):
    timeout_s, has_stopped, has_ended = 6, threading.Event(), threading.Event()
    client = Client(gateway.url, genesis, timeout_s)
    signed = Trader(client, 0, KEY).sign_actions([PLACE])

    def stop_reading(connection):
        with connection.protocol_mutex:
            has_stopped.set()
            has_ended.wait(4 * timeout_s)

    with run_mock_stream(monkeypatch, stop_reading), client.open_order_stream() as stream:
        assert has_stopped.wait(TIMEOUT_S)
        stream.submit_request(signed).add_done_callback(lambda _: has_ended.set())
        deadline = time.monotonic() + 2 * timeout_s
        while not has_ended.wait(0.05):
            assert time.monotonic() < deadline
            if is_buffer_full:
                with contextlib.suppress(OSError):
                    stream._connection.socket.send(bytes(1 << 20), socket.MSG_DONTWAIT)


class MockOrderLog:
    """Executes each `request_id` at most once, and no expired copy of a request."""

    def __init__(self, requests):
        self.requests, self.executed_indexes = [signed.request for signed in requests], []

    def answer_request(self, body):
        request = decode_borsh(bexley.actions.SignedRequest, bytes.fromhex(body["borsh"])).request
        index = [it.request_id for it in self.requests].index(request.request_id)
        if index not in self.executed_indexes:
            if request != self.requests[index] and request.expires_at < bexley.UnixTime.now():
                return create_error("request_rejected", "expired")
            self.executed_indexes.append(index)
        log_height = str(self.executed_indexes.index(index) + 1)
        return {"log_height": log_height, "results": [{"type": "order", "resting_lots": "1"}]}

    def send_acks(self, connection, messages=None):
        for message in map(json.loads, messages or connection):
            data = self.answer_request(message)
            message_type = "error" if "code" in data else "ack"
            connection.send(json.dumps({"type": message_type, "id": message["id"], "data": data}))


def lose_answers(gateway, client, trader, monkeypatch, order_count=1):
    """Returns the requests whose stream ended, and the order log behind `gateway`."""
    actions = [PLACE] * order_count + [bexley.AmendTotal(9, 0, 2, 2), bexley.CancelAll()]
    requests = [trader.sign_actions([action]) for action in actions]
    with run_mock_stream(monkeypatch, list), client.open_order_stream() as stream:
        futures = [stream.submit_request(signed) for signed in requests]
    assert all(future.exception(TIMEOUT_S) for future in futures)
    log = MockOrderLog(requests)
    gateway.routes["/requests"] = log.answer_request
    return requests, log


@pytest.mark.parametrize(
    ("executed_indexes", "expected_indexes"),
    [([], [0, 1, 2]), ([0], [0, 1, 2]), ([1], [1, 2]), ([2], [2]), ([0, 2], [0, 2])],
)
@pytest.mark.parametrize("uses_stream", [False, True])
def test_resent_request_does_not_execute_after_a_later_one(
    gateway, client, trader, monkeypatch, executed_indexes, expected_indexes, uses_stream
):
    requests, log = lose_answers(gateway, client, trader, monkeypatch)
    log.executed_indexes += executed_indexes
    acked_indexes = []
    with run_mock_stream(monkeypatch, log.send_acks), client.open_order_stream() as stream:
        for index, signed in enumerate(requests):
            with contextlib.suppress(RequestOutcomeUnknownError):
                if uses_stream:
                    stream.submit_request(signed).result(TIMEOUT_S)
                else:
                    client.submit_request(signed)
                acked_indexes.append(index)
    assert log.executed_indexes == acked_indexes == expected_indexes


def test_requests_are_resent_after_a_second_lost_stream(gateway, client, trader, monkeypatch):
    requests, log = lose_answers(gateway, client, trader, monkeypatch)
    with run_mock_stream(monkeypatch, list), client.open_order_stream() as stream:
        futures = [stream.submit_request(signed) for signed in requests]
    assert all(future.exception(TIMEOUT_S) for future in futures)
    for signed in requests:
        client.submit_request(signed)
    assert log.executed_indexes == [0, 1, 2]


@pytest.mark.parametrize("is_resent", [False, True])
def test_request_with_an_unknown_outcome_does_not_follow_a_later_one(
    gateway, client, trader, monkeypatch, is_resent
):
    order, cancel = trader.sign_actions([PLACE]), trader.sign_actions([bexley.CancelAll()])
    if is_resent:
        with run_mock_stream(monkeypatch, list), client.open_order_stream() as stream:
            future = stream.submit_request(order)
        assert future.exception(TIMEOUT_S)

    def refuse_order(connection):
        error = create_error("rate_limited" if is_resent else "outcome_unknown")
        for answer, message in zip([("error", error), ("ack", ACK)], connection, strict=False):
            message_id = json.loads(message)["id"]
            connection.send(json.dumps({"type": answer[0], "id": message_id, "data": answer[1]}))
        list(connection)

    with run_mock_stream(monkeypatch, refuse_order), client.open_order_stream() as stream:
        error = stream.submit_request(order).exception(TIMEOUT_S)
        assert isinstance(error, RequestOutcomeUnknownError)
        stream.submit_request(cancel).result(TIMEOUT_S)
    assert stream._has_ended.wait(TIMEOUT_S)
    gateway.routes["/requests"] = MockOrderLog([order, cancel]).answer_request
    with pytest.raises(RequestOutcomeUnknownError, match="not resent"):
        client.submit_request(order)


def test_resends_of_many_accounts_share_one_lookup_stream(gateway, client, monkeypatch):
    monkeypatch.setattr("bexley.resent_orders._LOOKUP_LIFETIME_S", TIMEOUT_S)
    traders = [Trader(client, account, KEY) for account in range(10)]
    requests = [trader.sign_actions([PLACE]) for trader in traders * 10]
    with run_mock_stream(monkeypatch, list), client.open_order_stream() as stream:
        futures = [stream.submit_request(signed) for signed in requests]
    assert all(future.exception(TIMEOUT_S) for future in futures)
    log, lookup_counts = MockOrderLog(requests), []
    gateway.routes["/requests"] = log.answer_request

    def answer_lookups(connection):
        # A client that waits for an answer between two lookups gets none.
        messages = list(itertools.islice(connection, len(requests)))
        lookup_counts.append(len(messages))
        log.send_acks(connection, messages)
        for message in connection:
            lookup_counts[-1] += 1
            log.send_acks(connection, [message])

    with run_mock_stream(monkeypatch, answer_lookups), ThreadPoolExecutor(4) as pool:
        list(pool.map(client.submit_request, requests[:10]))
    assert (lookup_counts, len(gateway.list_calls("/requests"))) == ([100], 10)


@pytest.mark.parametrize(
    ("order_count", "executed_indexes"), [(20, [13, 21]), (200, [130]), (200, [130, 201])]
)
def test_resend_finds_an_execution_after_many_refused_orders(
    gateway, client, trader, monkeypatch, order_count, executed_indexes
):
    requests, log = lose_answers(gateway, client, trader, monkeypatch, order_count)
    log.executed_indexes += executed_indexes
    with (
        run_mock_stream(monkeypatch, log.send_acks),
        pytest.raises(RequestOutcomeUnknownError, match="not resent"),
    ):
        client.submit_request(requests[0])
    assert client.submit_request(requests[executed_indexes[0]]).log_height == 1


def test_resend_waits_for_no_hung_gateway_in_a_validator_outage(
    gateway, second_gateway, genesis, monkeypatch
):
    client = Client([second_gateway.url, gateway.url], genesis, TIMEOUT_S)
    # The end of the stream moves the client to `gateway`.
    requests, _ = lose_answers(gateway, client, Trader(client, 0, KEY), monkeypatch)
    second_gateway.routes["/status"] = lambda _: None
    # A resend that waits for that gateway now takes longer than its lifetime.
    monkeypatch.setattr("bexley.trading_client.FAILOVER_TIMEOUT_S", TIMEOUT_S)
    client._gateways.attempt_timeout_s = TIMEOUT_S
    gateway.status = {"is_ready": False, "is_settlement_stale": True}
    client.submit_request(requests[0])
    assert bexley.UnixTime.now() < requests[0].request.expires_at


@pytest.mark.parametrize("rules_version", [3, 4])
@pytest.mark.parametrize("uses_stream", [False, True])
def test_resend_takes_no_ack_from_a_closed_log(
    gateway, second_gateway, genesis, monkeypatch, rules_version, uses_stream
):
    second_gateway.routes["/rules"] = {"rules_version": rules_version}
    client = Client([second_gateway.url, gateway.url], genesis, TIMEOUT_S)
    trader = Trader(client, 0, KEY)
    requests, log = lose_answers(gateway, client, trader, monkeypatch)
    log.executed_indexes += [0, 1, 2]
    # `gateway` is cut off with the old matchers, whose log still grows.
    gateway.status = {"is_ready": False, "is_settlement_stale": True}
    second_gateway.status = {"book_generation": 1}
    second_gateway.routes["/requests"] = create_error("outcome_unknown")
    with run_mock_stream(monkeypatch, log.send_acks), client.open_order_stream() as stream:
        for signed in requests:
            submit = stream.submit_request if uses_stream else client.submit_request
            with pytest.raises(RequestOutcomeUnknownError):
                submit(signed).result(TIMEOUT_S)
    assert trader.sign_actions([PLACE]).request.book_generation == 1


@pytest.mark.parametrize("is_silent", [False, True])
def test_false_generation_ends_with_its_report(
    gateway, second_gateway, genesis, monkeypatch, is_silent
):
    gateway.status = {"book_generation": 99}
    client = Client([gateway.url, second_gateway.url], genesis, TIMEOUT_S)
    assert client.get_book_generation() == 99
    gateway.status = {}
    if is_silent:
        gateway.routes["/status"] = create_error("internal")
        get_monotonic_time = time.monotonic
        monkeypatch.setattr(time, "monotonic", lambda: get_monotonic_time() + 61)
    assert client.get_status().is_ready
    assert client.get_book_generation() == 0
    Trader(client, 0, KEY).submit_action(bexley.CancelAll())


def test_resend_waits_for_the_log_of_a_starting_gateway(gateway, client, trader, monkeypatch):
    requests, log = lose_answers(gateway, client, trader, monkeypatch)
    status = gateway.create_status()
    gateway.set_answers("/status", status | {"log_time_us": "0", "is_ready": False}, status)
    for signed in requests:
        client.submit_request(signed)
    assert log.executed_indexes == [0, 1, 2]


def test_resend_works_after_the_main_thread_has_returned(gateway, client, trader, monkeypatch):
    requests, log = lose_answers(gateway, client, trader, monkeypatch)
    # The interpreter sets it before it joins the program's other threads.
    monkeypatch.setattr("concurrent.futures.thread._shutdown", True)
    for signed in requests:
        client.submit_request(signed)
    assert log.executed_indexes == [0, 1, 2]


def test_errors_keep_their_details(gateway, trader):
    details = {"required": "5", "spendable": "2"}
    gateway.routes["/requests"] = ACK | {"results": [{"type": "error", "details": details}]}
    with pytest.raises(bexley.ActionError) as rejection:
        trader.submit_action(PLACE)
    gateway.routes["/requests"] = create_error("request_rejected") | {"details": details}
    with pytest.raises(GatewayError) as refusal:
        trader.submit_action(PLACE)
    assert rejection.value.details == refusal.value.details == details


def test_lookup_tells_an_absent_order_from_an_unknown_one(gateway, client, trader):
    now, path = client.get_log_time(), "/accounts/0/orders/9"
    gateway.routes[path] = {"sequence": 9, "time_us": now, "absent_after_us": now - 100}
    assert client.get_order(0, 9).absent_after_us == now - 100
    assert client.get_order(0, 9, placed_after_us=now - 100).order is None
    with pytest.raises(RequestOutcomeUnknownError, match="no record"):
        client.get_order(0, 9, placed_after_us=now - 101)
    gateway.routes["/requests"] = ACK | {"results": [{"type": "order", "filled_lots": "1"}]}
    trader.submit_action(PLACE)
    with pytest.raises(RequestOutcomeUnknownError, match="no record"):
        client.get_order(0, 9)


def test_history_decides_an_unanswered_order_after_its_retention(gateway, client, trader):
    lose_ack(gateway, client, signed := trader.sign_actions([PLACE]))
    expires_at, path = signed.request.expires_at, "/accounts/0/orders/9"
    lookup = {"sequence": 9, "time_us": expires_at + bexley.DAY_US}
    gateway.routes[path] = lookup | {"absent_after_us": expires_at - 1}
    with pytest.raises(RequestOutcomeUnknownError):
        client.get_order(0, 9)
    gateway.routes[path] = lookup | {"absent_after_us": expires_at - bexley.DAY_US}
    assert client.get_order(0, 9).order is None


def test_resend_gets_its_ack_although_another_lookup_fails(gateway, client, trader, monkeypatch):
    requests, log = lose_answers(gateway, client, trader, monkeypatch)
    log.executed_indexes.append(0)

    def answer_request(body):
        answer = log.answer_request(body)
        return create_error("invalid_argument") if "code" in answer else answer

    gateway.routes["/requests"] = answer_request
    assert client.submit_request(requests[0]).log_height == 1


def test_expired_resends_share_a_failed_lookup(gateway, client, trader, monkeypatch):
    monkeypatch.setattr("bexley.resent_orders._LOOKUP_LIFETIME_S", TIMEOUT_S)
    requests, _ = lose_answers(gateway, client, trader, monkeypatch, order_count=8)
    failed_at, lookup_count = requests[7].request.expires_at + 1, 0

    def fail_lookup(_):
        nonlocal lookup_count
        lookup_count += 1
        raise GatewayError("connection_failed", "the gateway hangs")

    def resend_request(signed):
        with pytest.raises(GatewayError, match="the gateway hangs"):
            client._resent_orders.check_resend(signed.request, fail_lookup, lambda: failed_at)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(resend_request, requests[:8]))
    assert lookup_count == 1
    # A request that had not expired by then repeats the lookup.
    live_request = replace(requests[8].request, expires_at=failed_at)
    assert client._resent_orders.check_resend(live_request, lambda _: (), lambda: 0) is None


@pytest.mark.parametrize(("original_rate", "expected_s"), [(1_500, 2.5), (6_000, 1)])
def test_resends_keep_to_the_default_rate_limit_or_their_first_pace(
    trader, monkeypatch, original_rate, expected_s
):
    clock = SimpleNamespace(now=0.0)
    clock.monotonic = lambda: clock.now
    clock.sleep = lambda duration_s: setattr(clock, "now", clock.now + duration_s)
    monkeypatch.setattr("bexley.resent_orders.time", clock)
    monkeypatch.setattr("bexley.resent_orders._LOOKUP_DELAY_S", 0)
    template, resent_orders = trader.sign_actions([PLACE]).request, ResentOrders()
    requests = [replace(template, request_id=index) for index in range(6_000)]
    resent_orders.add_requests(
        [SentRequest(it, sent_at=it.request_id / original_rate) for it in requests]
    )
    for request in requests:
        assert resent_orders.check_resend(request, lambda _: (), lambda: 0) is None
    assert clock.now == pytest.approx(expected_s, abs=0.01)


def test_request_is_not_resent_without_a_key_for_the_lookup(gateway, client, trader, monkeypatch):
    requests, _ = lose_answers(gateway, client, trader, monkeypatch)
    client.trader_keys.clear()
    with pytest.raises(RequestOutcomeUnknownError, match="has the key for a lookup"):
        client.submit_request(requests[0])


def test_resend_waits_for_a_cancel_that_the_old_gateway_delays(
    gateway, client, trader, monkeypatch
):
    cancel_at = time.monotonic() + 0.9
    requests, log = lose_answers(gateway, client, trader, monkeypatch)

    def answer_request(body):
        if time.monotonic() >= cancel_at:
            log.executed_indexes = [2]
        return log.answer_request(body)

    gateway.routes["/requests"] = answer_request
    with pytest.raises(RequestOutcomeUnknownError, match="not resent"):
        client.submit_request(requests[0])


def create_stream_handler(get_messages):
    def send_messages(connection):
        with contextlib.suppress(ConnectionClosed):
            connection.recv()
            for message_type, data in get_messages():
                connection.send(json.dumps({"type": message_type, "data": data}))

    return send_messages


def test_subscription_waits_for_a_gateway_that_lacks_its_cursor(client, monkeypatch):
    answers = [[("error", create_error("unknown_cursor"))], [("subscribed", None), ("fill", 1)]]
    with (
        run_mock_stream(monkeypatch, create_stream_handler(lambda: answers.pop(0))),
        client.subscribe("fills:0", after="0-0-1") as subscription,
    ):
        assert subscription.receive_message(TIMEOUT_S).type == "fill"


def test_subscription_starts_at_the_current_cursor_and_tries_each_gateway_that_may_retain_it(
    gateway, genesis, monkeypatch
):
    gateway.routes["/stream/page"] = {"cursor": "current"}
    cursors = []

    def refuse_cursor(connection):
        cursors.append(json.loads(connection.recv())["after"])
        connection.send(json.dumps({"type": "error", "data": create_error("fill_pruned")}))

    with (
        run_mock_gateway(genesis) as other,
        run_mock_stream(monkeypatch, refuse_cursor),
        pytest.raises(bexley.GatewayError) as caught,
    ):
        Client([gateway.url, other.url], genesis, TIMEOUT_S).subscribe("fills:0")
    assert (caught.value.code, cursors) == ("fill_pruned", ["current"] * 2)


HEIGHT_CURSOR = "4294967295-0-7"


@pytest.mark.parametrize(
    ("fill_heights", "first_fill_height", "indexed_height", "expected"),
    [
        ([6, 7, 8, 9, 9], 1, 9, "0-0-2"),
        ([8], 8, 9, "start"),
        ([9], 9, 9, "fill_pruned"),
        ([6], 1, 6, "unknown_cursor"),
    ],
)
def test_subscription_converts_a_height_cursor_for_a_gateway_of_release_0_4_0(
    gateway, genesis, monkeypatch, fill_heights, first_fill_height, indexed_height, expected
):
    fills = [{"id": f"0-0-{n}", "height": str(it)} for n, it in enumerate(fill_heights, 1)]
    path, older_fills = "/accounts/0/fills?limit=1000", fills[:-2]
    heights = {"first_fill_height": str(first_fill_height), "indexed_height": str(indexed_height)}
    pages = {
        path: {"fills": fills[-2:], "next_cursor": fills[-2]["id"] if older_fills else None},
        f"{path}&before=0-0-4": {"fills": older_fills, "next_cursor": None},
    }
    call_url, results = bexley.gateways.Gateways._call_url, []

    def read_url(self, url, *arguments):
        page = pages.get(url.partition("/v1")[2])
        return page or call_url(self, url, *arguments) | heights

    def refuse_height_cursor(connection):
        cursor = json.loads(connection.recv())["after"]
        if cursor == HEIGHT_CURSOR:
            connection.send(json.dumps({"type": "error", "data": create_error("unknown_cursor")}))
        else:
            results.append(cursor)
            connection.send(json.dumps({"type": "subscribed", "cursor": None, "data": None}))

    monkeypatch.setattr(bexley.gateways.Gateways, "_call_url", read_url)
    timeout_s = 2 if expected == "unknown_cursor" else TIMEOUT_S
    with run_mock_stream(monkeypatch, refuse_height_cursor):
        try:
            with Client(gateway.url, genesis, timeout_s).subscribe("fills:0", HEIGHT_CURSOR) as it:
                assert it.cursor == HEIGHT_CURSOR
        except bexley.GatewayError as error:
            results.append(error.code)
    assert results == [expected]


def test_large_snapshot_arrives_or_is_refused(client, monkeypatch):
    handler = create_stream_handler(lambda: [("subscribed", None), ("snapshot", "x" * (17 << 20))])
    with run_mock_stream(monkeypatch, handler):
        with client.subscribe("orders:0") as subscription:
            assert subscription.receive_message(TIMEOUT_S).type == "snapshot"
        monkeypatch.setattr("bexley.stream.MAX_RESPONSE_BYTES", 1 << 20)
        with pytest.raises(bexley.CodecError), client.subscribe("orders:0") as subscription:
            subscription.receive_message(TIMEOUT_S)


def test_reconnections_count_toward_the_timeout(client, monkeypatch):
    counter = itertools.count()

    def get_messages():
        return [("subscribed", None)] + [("snapshot", 1)] * (next(counter) > 100)

    with (
        run_mock_stream(monkeypatch, create_stream_handler(get_messages)),
        client.subscribe("orders:0") as subscription,
        pytest.raises(TimeoutError),
    ):
        subscription.receive_message(timeout_s=0.5)


def test_large_answer_is_read_whole(gateway, client):
    gateway.routes["/large"] = ["x" * (33 << 20)]
    assert client.get_json("/large") == gateway.routes["/large"]


def test_files_may_start_with_a_byte_order_mark(tmp_path, vectors, vector_genesis):
    key_path, genesis_path = tmp_path / "owner.key", tmp_path / "genesis.json"
    KEY.write_file(key_path)
    key_path.write_text(key_path.read_text(), "utf-8-sig")
    genesis_path.write_text(json.dumps(vectors["genesis"]["value"]), "utf-8-sig")
    assert SigningKey.read_file(key_path).public_key == KEY.public_key
    assert bexley.GenesisHeader.read_file(genesis_path) == vector_genesis


def test_genesis_with_a_duplicate_field_is_refused(tmp_path, vectors):
    path, text = tmp_path / "genesis.json", json.dumps(vectors["genesis"]["value"])
    path.write_text(text.replace('"threshold":', '"threshold": 9, "threshold":'))
    with pytest.raises(bexley.CodecError, match="duplicate field 'threshold'"):
        bexley.GenesisHeader.read_file(path)


@pytest.mark.parametrize("suffix", ["json", "python.json"])
def test_anchor_with_a_duplicate_field_is_refused(tmp_path, gateway, genesis, suffix):
    path = tmp_path / f"anchor-{gateway.chain_id[:8]}.{suffix}"
    path.write_text('{"handovers": ["00"], "handovers": []}')
    with pytest.raises(bexley.ProofError, match="duplicate field 'handovers'"):
        Client(gateway.url, genesis, anchor_directory=tmp_path)


def test_account_read_leaves_a_gateway_without_an_order_log(gateway, second_gateway, genesis):
    client = Client([gateway.url, second_gateway.url], genesis, TIMEOUT_S)
    account = create_account(KEY.public_key)
    gateway.routes["/accounts/0"] = account | {"log_height": "0"}
    gateway.status |= STALE_STATUS
    second_gateway.routes["/accounts/0"] = account | {"log_height": ACK["log_height"]}
    assert client.get_account(0).log_height == int(ACK["log_height"])
