"""Sessions on a real cluster, whose gateway gets the requests in an order that the test sets."""

import contextlib
import json
import multiprocessing
import pickle
import queue
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest
from cluster_support import run_cluster
from harness import ACCOUNT_SEED, TIMEOUT_S, wait_until
from mock_gateway import ACK, create_error, run_mock_gateway, run_mock_stream

import bexley
from bexley import ActionError, CancelAll, Client, GatewayError, Side, SigningKey, Trader
from bexley.actions import SignedRequest
from bexley.codec import decode_borsh


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("sessions"), "--allowance-multiplier 100") as cluster:
        yield cluster


@pytest.fixture
def market(cluster):
    return next(cluster.unused_markets)


def create_trader(cluster, account, **options):
    client = Client(cluster.gateway_url, cluster.genesis, TIMEOUT_S, **options)
    return client, Trader(client, account, SigningKey.derive_test_key(ACCOUNT_SEED, account))


def create_order(market, order_id):
    mode = bexley.SelfTradeMode.CANCEL_MAKER
    return bexley.Place(order_id, market, Side.BUY, bexley.Gtc(), mode, 10, 1)


def list_order_ids(client, account):
    return sorted(order.client_order_id for order in client.list_orders(account))


def decode_message(text):
    return decode_borsh(SignedRequest, bytes.fromhex(json.loads(text)["borsh"]))


def hold_requests(client, monkeypatch, requests):
    """Returns the bytes that a gateway has read from a stream that ended, and not yet relayed."""
    held = queue.Queue()

    def read_requests(connection):
        for text in connection:
            held.put(decode_message(text))

    with (
        monkeypatch.context() as patch,
        run_mock_stream(patch, read_requests),
        client.open_order_stream() as stream,
    ):
        futures = [stream.submit_request(signed) for signed in requests]
        sent = [held.get(timeout=TIMEOUT_S) for _ in requests]
    assert {future.exception(TIMEOUT_S).code for future in futures} == {"outcome_unknown"}
    return sent


def test_resend_keeps_the_order_if_the_old_gateway_relays_after_the_lookup(
    cluster, market, monkeypatch
):
    client, trader = create_trader(cluster, market)
    requests = [trader.sign_actions([it]) for it in (create_order(market, 1), CancelAll())]
    held, post_request = hold_requests(client, monkeypatch, requests), client._post_request

    def relay_cancel_first(signed, timeout_s):
        if signed == held[0]:
            cluster.client.submit_request(held[1])
        return post_request(signed, timeout_s)

    monkeypatch.setattr(client, "_post_request", relay_cancel_first)
    results = [client.submit_request(signed).results[0] for signed in requests]
    assert [(it.type, it.reason) for it in results] == [
        ("error", "superseded"),
        ("cancelled", None),
    ]
    assert list_order_ids(client, market) == []


@pytest.mark.parametrize("uses_other_client", [False, True])
def test_cancel_all_passes_a_held_order_and_supersedes_it(
    cluster, market, monkeypatch, uses_other_client
):
    client, trader = create_trader(cluster, market)
    [held] = hold_requests(client, monkeypatch, [trader.sign_actions([create_order(market, 1)])])
    sender = cluster.client if uses_other_client else client
    sender.submit_request(trader.sign_actions([CancelAll()]))
    assert cluster.client.submit_request(held).results[0].reason == "superseded"


def test_resends_of_a_session_need_no_lookup(cluster, market, monkeypatch):
    client, trader = create_trader(cluster, market)
    requests = [trader.sign_actions([create_order(market, order_id)]) for order_id in range(5)]
    hold_requests(client, monkeypatch, requests)
    monkeypatch.setattr(client, "_fetch_acks", lambda _: pytest.fail("a lookup was made"))
    with client.open_order_stream() as stream:
        for future in [stream.submit_request(signed) for signed in requests]:
            future.result(TIMEOUT_S)
    assert list_order_ids(client, market) == list(range(5))


def test_order_is_not_resent_after_a_cancel_without_a_header(cluster, market, monkeypatch):
    client, trader = create_trader(cluster, market)
    order = trader.sign_actions([create_order(market, 1)])
    stored_cancel = pickle.loads(pickle.dumps(trader.sign_actions([CancelAll()])))
    held = hold_requests(client, monkeypatch, [order, stored_cancel])
    assert held[1] == stored_cancel
    cluster.client.submit_request(held[1])
    with pytest.raises(bexley.RequestOutcomeUnknownError, match="not resent"):
        client.submit_request(order)


def test_lookup_finds_the_ack_of_a_session_request(cluster, market, monkeypatch):
    client, trader = create_trader(cluster, market)
    order = trader.sign_actions([create_order(market, 1)])
    held = hold_requests(client, monkeypatch, [order, replace(trader.sign_actions([CancelAll()]))])
    acks = [cluster.client.submit_request(signed) for signed in held]
    assert client.submit_request(order) == acks[0]


def test_requests_take_their_order_from_their_submission(cluster, market):
    client, trader = create_trader(cluster, market)
    cancel = trader.sign_actions([CancelAll()])
    orders = [trader.sign_actions([create_order(market, order_id)]) for order_id in range(2)]
    assert [client.submit_request(it).results[0].resting_lots for it in orders[::-1]] == [1, 1]
    assert client.submit_request(cancel).results[0].order_count == 2


def test_concurrent_calls_and_streams_supersede_nothing(cluster, market):
    client, trader = create_trader(cluster, market)
    with client.open_order_stream() as first, client.open_order_stream() as second:

        def place_order(order_id):
            signed = trader.sign_actions([create_order(market, order_id)])
            if order_id % 3 == 2:
                return client.submit_request(signed)
            return (first, second)[order_id % 3].submit_request(signed).result(TIMEOUT_S)

        with ThreadPoolExecutor(24) as pool:
            acks = list(pool.map(place_order, range(300)))
    assert {ack.results[0].type for ack in acks} == {"order"}
    assert not client.session._pending_orders


def test_fence_supersedes_the_order_of_another_session(cluster, market, monkeypatch):
    client, trader = create_trader(cluster, market)
    trader.submit_action(create_order(market, 1))
    [held] = hold_requests(client, monkeypatch, [trader.sign_actions([create_order(market, 2)])])
    wait_until(lambda: client.get_status().log_time_us > held.request.get_session().sequence)
    assert cluster.create_trader(market).submit_action(bexley.FenceAccount()).order_count == 1
    assert cluster.client.submit_request(held).results[0].reason == "superseded"


def test_switch_cancels_only_its_session_after_a_disconnection(cluster, market, monkeypatch):
    client, trader = create_trader(cluster, market)
    cluster.create_trader(market).submit_action(create_order(market, 1))

    def fail_call(*_):
        raise GatewayError("connection_failed", "the link is down", retry_after_s=60)

    with trader.start_cancel_on_disconnect(timeout_s=4) as switch:
        trader.submit_action(create_order(market, 2))
        renewed_until = client.get_log_time() + 6_000_000
        wait_until(lambda: client.get_status().log_time_us > renewed_until)
        assert list_order_ids(client, market) == [1, 2]
        with monkeypatch.context() as patch:
            patch.setattr(switch, "_submit", fail_call)
            wait_until(lambda: list_order_ids(client, market) == [1])
            assert switch.last_error
            with pytest.raises(ActionError, match="switch_not_armed"):
                trader.submit_action(create_order(market, 3))
        wait_until(lambda: not switch.last_error)
        trader.submit_action(create_order(market, 4))
    wait_until(lambda: list_order_ids(client, market) == [1])


def test_fixed_session_owns_its_orders_after_a_restart(cluster, market):
    create_trader(cluster, market, session_id=5)[1].submit_action(create_order(market, 1))
    client, trader = create_trader(cluster, market, session_id=5)
    trader.submit_action(bexley.ScheduleSessionCancel(client.get_log_time() + 2_000_000))
    wait_until(lambda: not list_order_ids(client, market))


def test_request_status_and_history_decide_unanswered_requests(cluster, market, monkeypatch):
    client, trader = create_trader(cluster, market)
    monkeypatch.setattr("bexley.trader._REQUEST_LIFETIME_US", 4_000_000)
    executed, lost = (trader.sign_actions([create_order(market, it)]) for it in (1, 2))
    held = hold_requests(client, monkeypatch, [executed, lost])
    assert client.get_request_status(executed).status == "pending"
    ack = cluster.client.submit_request(held[0])
    assert wait_until(lambda: client.get_request_status(executed).ack) == ack
    wait_until(lambda: client.get_request_status(lost).status == "never_executed")
    old = replace(lost, request=replace(lost.request, expires_at=bexley.UnixTime(1)))
    assert client.get_request_status(old).status == "unknown"
    assert client.get_order(market, 2).order is None
    with pytest.raises(bexley.RequestOutcomeUnknownError):
        client.get_order(market, 2, placed_after_us=-1)
    trader.submit_action(CancelAll())
    [record] = client.get_order_history(market, after="start").orders
    assert (record.client_order_id, record.close_reason) == (1, "user_cancel")
    assert record.session_id == client.session.get_id()


def test_switch_is_armed_again_after_a_forced_closure(tmp_path):
    with run_cluster(tmp_path, "--standby-matchers 4") as cluster:
        client, trader = create_trader(cluster, 0)
        # Its next regular renewal is after the test's end.
        with trader.start_cancel_on_disconnect(timeout_s=3600):
            trader.submit_action(create_order(0, 1))
            cluster.run_command("admin rotate-matchers --force --drain-period-ms 2000")
            wait_until(lambda: client.get_status().book_generation == 1)
            wait_until(lambda: client.get_json("/accounts/0/sessions")["switches"])
            assert trader.submit_action(create_order(0, 2)).resting_lots == 1
            with pytest.raises(bexley.RequestOutcomeUnknownError):
                client.get_order(0, 1)


@pytest.fixture
def gateway(vector_genesis):
    with run_mock_gateway(vector_genesis) as gateway:
        gateway.routes["/rules"] = {"rules_version": 4}
        gateway.client = Client(gateway.url, vector_genesis)
        yield gateway


def submit_cancel(gateway, trader):
    trader.submit_action(CancelAll())
    return get_last_request(gateway)


def get_last_request(gateway):
    body = gateway.list_calls("/requests")[-1]
    return decode_borsh(SignedRequest, bytes.fromhex(body["borsh"])).request


def test_running_client_starts_a_session_after_the_activation(gateway):
    gateway.routes["/rules"] = {"rules_version": 3}
    trader = Trader(gateway.client, 0, SigningKey.generate())
    assert not submit_cancel(gateway, trader).get_session()
    with pytest.raises(GatewayError, match="FenceAccount needs rules version 4"):
        trader.submit_action(bexley.FenceAccount())
    gateway.routes["/rules"] = {"rules_version": 4}
    wait_until(lambda: submit_cancel(gateway, trader).get_session())
    refusal = {"code": "request_rejected", "reason": "unsupported_action", "message": ""}
    gateway.set_answers("/requests", refusal, ACK)
    assert submit_cancel(gateway, trader).get_session()


@pytest.mark.parametrize("step_s", [5, 30, 3600])
def test_header_stays_valid_after_the_clock_is_set_back(gateway, monkeypatch, step_s):
    trader, get_time = Trader(gateway.client, 0, SigningKey.generate()), bexley.UnixTime.now
    first = submit_cancel(gateway, trader).get_session()
    monkeypatch.setattr(bexley.UnixTime, "now", lambda: get_time() + -step_s * 1_000_000)
    request = submit_cancel(gateway, trader)
    header = request.get_session()
    assert header.floor <= header.sequence <= request.expires_at <= header.sequence + 60_000_000
    assert (header.sequence > first.sequence) == (step_s < 60)


def test_order_that_waits_for_a_status_keeps_a_lower_sequence_than_a_later_cancel(
    gateway, monkeypatch
):
    client, is_waiting, has_cancelled = gateway.client, threading.Event(), threading.Event()
    trader, select_generation = (
        Trader(client, 0, SigningKey.generate()),
        client.select_book_generation,
    )

    def delay_order(account, actions):
        if isinstance(actions[0], bexley.Place):
            is_waiting.set()
            assert has_cancelled.wait(TIMEOUT_S)
        return select_generation(account, actions)

    monkeypatch.setattr(client, "select_book_generation", delay_order)
    with ThreadPoolExecutor() as executor:
        order = executor.submit(trader.submit_action, create_order(0, 1))
        assert is_waiting.wait(TIMEOUT_S)
        cancel_header = submit_cancel(gateway, trader).get_session()
        has_cancelled.set()
        order.result()
    order_header = get_last_request(gateway).get_session()
    assert cancel_header.floor == order_header.sequence < cancel_header.sequence


def test_order_has_a_session_while_the_gateway_cannot_read_the_rules(gateway):
    gateway.routes["/rules"] = create_error("unavailable")
    trader = Trader(gateway.client, 0, SigningKey.generate())
    assert not submit_cancel(gateway, trader).get_session()
    for action in [create_order(0, 1), CancelAll(), bexley.FenceAccount()]:
        trader.submit_action(action)
        assert get_last_request(gateway).get_session()
    gateway.set_answers("/requests", create_error("request_rejected", "unsupported_action"), ACK)
    with pytest.raises(GatewayError):
        trader.submit_action(create_order(0, 2))
    assert not submit_cancel(gateway, trader).get_session()


def test_log_time_ignores_a_fast_local_clock(gateway, monkeypatch):
    get_time = bexley.UnixTime.now
    trader = Trader(gateway.client, 0, SigningKey.generate())
    gateway.routes["/status"] = gateway.create_status()
    monkeypatch.setattr(bexley.UnixTime, "now", lambda: get_time() + 3_600_000_000)
    assert gateway.client.get_log_time() < get_time() + 1_800_000_000
    assert submit_cancel(gateway, trader).get_session().sequence < get_time() + 1_800_000_000


def test_fixed_session_cancels_an_order_of_a_process_whose_clock_was_fast(cluster, market):
    client, trader = create_trader(cluster, market, session_id=77)
    client.session._last_sequence = int(client.get_log_time()) + 20_000_000
    trader.submit_action(create_order(market, 1))
    _, restarted_trader = create_trader(cluster, market, session_id=77)
    assert restarted_trader.submit_action(CancelAll()).order_count == 1


@pytest.mark.parametrize("rules_version", [4, 5])
def test_cancel_commands_remove_an_order_with_a_higher_sequence(tmp_path, rules_version):
    """Its sequence stands for another key's, or for that of a clock that was fast."""
    with run_cluster(tmp_path, f"--rules-version {rules_version}") as cluster:
        client, trader = create_trader(cluster, 0, session_id=77)
        client.session._last_sequence = int(client.get_log_time()) + 50_000_000
        for command in ["cancel --market 0 --client-order-id 1", "cancel-all", "fence"]:
            trader.submit_action(create_order(0, 1))
            cluster.run_command(f"order {command} --account 0 --session-id 77")
            with pytest.raises(ActionError, match="order_not_resting"):
                trader.submit_action(bexley.Cancel(1, 0))


def test_trading_key_cannot_remove_the_owners_scheduled_cancel(cluster, market):
    (client, owner), key = create_trader(cluster, market), SigningKey.generate()
    owner.execute_operation(bexley.TradingKey(key.public_key))
    client.wait_for_matchers()
    owner.submit_action(bexley.ScheduleCancelAll(client.get_log_time() + bexley.DAY_US))
    Trader(client, market, key).submit_actions([bexley.ScheduleCancelAll(None)])
    assert client.get_account(market).cancel_all_time_us


def test_revocation_ends_the_keys_scheduled_cancel(cluster, market):
    (client, owner), key = create_trader(cluster, market), SigningKey.generate()
    owner.execute_operation(bexley.TradingKey(key.public_key))
    client.wait_for_matchers()
    schedule = bexley.ScheduleCancelAll(client.get_log_time() + bexley.DAY_US)
    Trader(client, market, key).submit_action(schedule)
    owner.execute_operation(bexley.RevokeTradingKey(key.public_key))
    owner.submit_action(CancelAll(None))
    assert not client.get_account(market).cancel_all_time_us


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both clocks are within 2 s")
def test_restart_after_a_small_clock_step_signs_above_the_earlier_process(gateway, monkeypatch):
    key, now, sequences = SigningKey.generate(), bexley.UnixTime.now(), []
    for local_time in [now + 1_500_000, now]:
        monkeypatch.setattr(bexley.UnixTime, "now", lambda time=local_time: time)
        gateway.status = dict.fromkeys(["server_time_us", "log_time_us"], str(now))
        trader = Trader(Client(gateway.url, gateway.client._genesis, session_id=77), 0, key)
        sequences.append(submit_cancel(gateway, trader).get_session().sequence)
    assert sequences[0] < sequences[1]


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_process_has_its_own_session(gateway):
    session, context = gateway.client.session, multiprocessing.get_context("fork")
    parent_id, child_ids = session.get_id(), context.SimpleQueue()
    with contextlib.closing(context.Process(target=lambda: child_ids.put(session.get_id()))) as it:
        it.start()
        it.join()
    assert child_ids.get() != parent_id == session.get_id()
