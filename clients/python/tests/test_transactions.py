"""Transaction outcomes with a gateway that lies or loses replies."""

import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest
from cluster_support import run_cluster
from harness import ACCOUNT_SEED, wait_until

import bexley
from bexley import Client, GatewayError, SigningKey, Trader, TransactionOutcomeUnknownError
from bexley.codec import decode_borsh, encode_borsh
from bexley.proofs import TransactionProof
from bexley.transactions import compute_transaction_digest

WITHDRAWAL = bexley.Withdraw(0, 100, "bank")


class FaultyClient(Client):
    """Passes each call under `/transactions` through `intercept(path, body, call)`."""

    intercept = None

    def _call(self, path, borsh=None, timeout_s=None):
        if self.intercept and path.startswith("/transactions"):
            return self.intercept(path, borsh, super()._call)
        return super()._call(path, borsh, timeout_s)


@pytest.fixture
def client(cluster):
    return FaultyClient(cluster.gateway_url, cluster.genesis)


@pytest.fixture
def trader(cluster, client):
    key = SigningKey.generate()
    issuer_key = SigningKey.read_file(cluster.directory / "keys" / "issuer.key")
    deposit = bexley.Deposit(0, client.list_assets()[0].next_deposit_sequence, key.public_key, 1000)
    result = client.submit_deposit(issuer_key, deposit)
    assert client.submit_deposit(issuer_key, deposit) == result
    return Trader(client, result.account, key)


def get_available(client, trader):
    return client.get_account(trader.account).balances[0].available


def test_invented_success_is_unknown(client, trader):
    earlier = trader.execute_operation(WITHDRAWAL)
    proof = client.get_json(f"/transactions/{earlier.digest.hex()}")
    client.intercept = lambda path, body, call: {"height": earlier.height} if body else proof
    with pytest.raises(TransactionOutcomeUnknownError, match="did not execute") as failure:
        trader.execute_operation(WITHDRAWAL)
    client.intercept = None
    assert client.find_transaction(failure.value.digest) is None
    assert client.find_transaction(earlier.digest) == earlier
    assert get_available(client, trader) == 900


def test_invented_failure_is_overruled(client, trader):
    def report_failure(path, body, call):
        answer = call(path, body)
        if body:
            raise GatewayError("transaction_failed", "invented", "insufficient_funds")
        return answer

    client.intercept = report_failure
    assert trader.execute_operation(WITHDRAWAL).failure_reason is None
    assert get_available(client, trader) == 900


@pytest.mark.parametrize("field", ["header", "transactions"])
def test_repetition_after_a_tampered_proof_pays_once(client, trader, field):
    def tamper(path, body, call):
        answer = call(path, body)
        if not body:
            proof = decode_borsh(TransactionProof, bytes.fromhex(answer["proof"]))
            forged = replace(proof, header=replace(proof.header, timestamp=0))
            if field == "transactions":
                forged = replace(proof, transactions=proof.transactions * 2)
            answer["proof"] = encode_borsh(forged).hex()
        return answer

    client.intercept = tamper
    with pytest.raises(TransactionOutcomeUnknownError):
        trader.execute_operation(WITHDRAWAL)
    client.intercept = None
    for expected_available in (900, 800):
        trader.execute_operation(WITHDRAWAL)
        assert get_available(client, trader) == expected_available


def test_failure_comes_from_a_block(client, trader):
    with pytest.raises(GatewayError, match="in block") as failure:
        trader.execute_operation(bexley.Withdraw(0, 1001, "bank"))
    assert (failure.value.code, failure.value.reason) == (
        "transaction_failed",
        "insufficient_funds",
    )
    assert failure.value.details == {"required": "1001", "available": "1000"}


def test_unsafe_arguments_are_not_sent(client, trader):
    client.intercept = lambda *_: pytest.fail("the transaction was sent")
    for operation, message in [
        (bexley.Withdraw(0, 1, " "), "destination is empty"),
        (bexley.Withdraw(0, 1, "\u200b"), "invisible"),
        (bexley.Withdraw(0, 1, "a\ufe0f"), "invisible"),
        (bexley.Lock(0, 1, time.time_ns() // 1000), "does not count from 1970"),
        (bexley.SetLockDeadline(time.time_ns() // 1000), "does not count from 1970"),
        (bexley.TradingKey(bytes(32), int(time.time()) + 60), "in the past"),
        (bexley.TradingKey(bytes(32), time.time_ns()), "in nanoseconds"),
    ]:
        with pytest.raises(GatewayError, match=message):
            trader.execute_operation(operation)
    for reference in ["\ufeffwire", "wire\r", "é" * 65]:
        with pytest.raises(GatewayError, match="reference"):
            client.sign_deposit(
                bexley.SigningKey.generate(), bexley.Deposit(0, 0, bytes(32), 1), reference
            )
    client.intercept = None
    deadline = client.get_ledger_time() + bexley.DAY_US
    trader.execute_operation(bexley.Lock(0, 1, deadline))
    assert client.get_account(trader.account).lock_deadline_us == deadline


def test_concurrent_equal_operations_each_pay(client, trader):
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(trader.execute_operation, [WITHDRAWAL] * 3))
    assert get_available(client, trader) == 700


def test_false_ledger_clock_cannot_lengthen_a_lock(cluster, client, monkeypatch):
    status = client.get_status()
    false_clock = status.ledger_clock_us + 3650 * bexley.DAY_US
    monkeypatch.setattr(client, "get_status", lambda: replace(status, ledger_clock_us=false_clock))
    assert client.get_ledger_time() <= bexley.UnixTime.now() - cluster.genesis.timestamp


def test_unknown_outcome_names_the_generated_order_id(client, monkeypatch):
    market = 9
    trader = Trader(client, market, SigningKey.derive_test_key(ACCOUNT_SEED, market))
    call = client._call

    def lose_ack(path, borsh=None, timeout_s=None):
        answer = call(path, borsh, timeout_s)
        if borsh:
            raise GatewayError("outcome_unknown", "the ack was lost", retry_after_s=60)
        return answer

    monkeypatch.setattr(client, "_call", lose_ack)
    with pytest.raises(bexley.RequestOutcomeUnknownError) as failure:
        trader.place_order(
            market, bexley.Side.BUY, price_ticks=1, quantity_lots=7, time_in_force=bexley.Ioc()
        )
    [order_id] = failure.value.client_order_ids
    assert wait_until(lambda: client.get_order(market, order_id).order).quantity_lots == 7


@pytest.mark.parametrize("is_id_reused", [False, True])
def test_lookup_reports_the_order_of_an_earlier_unanswered_attempt(
    client, monkeypatch, is_id_reused
):
    market, order_id = 9, 15 + is_id_reused
    trader = Trader(client, market, SigningKey.derive_test_key(ACCOUNT_SEED, market))
    terms = {"price_ticks": 1, "time_in_force": bexley.Ioc(), "client_order_id": order_id}
    if is_id_reused:
        trader.place_order(market, bexley.Side.BUY, quantity_lots=3, **terms)
    post_request, deliveries = client._post_request, [not is_id_reused, False]

    def lose_answer(signed, _):
        if deliveries.pop(0):
            post_request(signed, None)
        raise GatewayError("connection_failed", "the answer is lost", retry_after_s=60)

    with monkeypatch.context() as patch:
        patch.setattr(client, "_post_request", lose_answer)
        while deliveries:
            with pytest.raises(bexley.RequestOutcomeUnknownError):
                trader.place_order(market, bexley.Side.BUY, quantity_lots=7, **terms)
    order = client.get_order(market, order_id).order
    assert (order and order.quantity_lots) == (None if is_id_reused else 7)


def test_absence_is_unknown_after_the_retention_of_an_earlier_attempt(client, monkeypatch):
    market, order_id = 9, 25
    trader = Trader(client, market, SigningKey.derive_test_key(ACCOUNT_SEED, market))
    mode = bexley.SelfTradeMode.CANCEL_MAKER
    place = bexley.Place(order_id, market, bexley.Side.BUY, bexley.Ioc(), mode, 1, 1)
    for age_us in (3_600_000_000, 0):
        signed = trader.sign_actions([place])
        request = replace(signed.request, expires_at=client.get_log_time() - age_us)
        client.unresolved_requests.add_request(replace(signed, request=request))
    get_json = client.get_json
    # The first has no order history, and the second's starts after the earlier attempt.
    for start_time in (None, client.get_log_time() - 120_000_000):
        changes = {"absent_after_us": start_time}
        with monkeypatch.context() as patch:
            patch.setattr(client, "get_json", lambda *a, it=changes, **k: get_json(*a, **k) | it)
            with pytest.raises(bexley.RequestOutcomeUnknownError, match="result_retention_us"):
                client.get_order(market, order_id)
    # This gateway's history is complete.
    assert client.get_order(market, order_id).order is None


@pytest.mark.parametrize("is_delivered", [False, True])
def test_lookup_of_a_reused_order_id_describes_the_new_request(client, monkeypatch, is_delivered):
    market, order_id = 9, 5 + is_delivered
    trader = Trader(client, market, SigningKey.derive_test_key(ACCOUNT_SEED, market))
    terms = {"price_ticks": 1, "time_in_force": bexley.Ioc(), "client_order_id": order_id}
    trader.place_order(market, bexley.Side.BUY, quantity_lots=3, **terms)
    call, delayed = client._call, []

    def delay_request(path, borsh=None, timeout_s=None):
        if borsh:
            delayed.append(borsh)
            raise GatewayError("connection_failed", "the request is delayed", retry_after_s=60)
        answer = call(path, borsh, timeout_s)
        if "/orders/" in path:
            monkeypatch.setattr(client, "_call", call)
            if is_delivered:
                call("/requests", delayed[0])
        return answer

    monkeypatch.setattr(client, "_call", delay_request)
    with pytest.raises(bexley.RequestOutcomeUnknownError):
        trader.place_order(market, bexley.Side.BUY, quantity_lots=7, **terms)
    order = client.get_order(market, order_id).order
    assert (order and order.quantity_lots) == (7 if is_delivered else None)


@pytest.mark.parametrize("is_relayed", [False, True])
def test_repetition_after_the_expiry_pays_once(cluster, client, trader, monkeypatch, is_relayed):
    digest = execute_without_answer(client, trader, is_relayed)
    if is_relayed:
        observer = Client(cluster.gateway_url, cluster.genesis)
        wait_until(lambda: observer.peek_transaction(digest))
    monkeypatch.setattr(bexley.transactions.OwnerCommand, "has_expired", lambda *_: True)
    assert (trader.execute_operation(WITHDRAWAL).digest == digest) == is_relayed
    assert get_available(client, trader) == 900


def test_expired_command_does_not_execute(client, trader, monkeypatch):
    monkeypatch.setattr(bexley.trader, "_COMMAND_LIFETIME_US", -bexley.DAY_US)
    with pytest.raises(GatewayError, match="expires_at has passed"):
        trader.execute_operation(WITHDRAWAL)
    assert client.get_account(trader.account).next_nonce == 0


def test_old_nonce_from_the_gateway_does_not_replay_an_earlier_payment(client, trader, monkeypatch):
    account = client.get_account(trader.account)
    earlier = trader.execute_operation(WITHDRAWAL)
    monkeypatch.setattr(client, "get_ledger_account", lambda _: account)
    assert compute_transaction_digest(trader.sign_operation(WITHDRAWAL)) != earlier.digest


def test_repetition_by_nonce_reports_the_payment_that_executed(client, trader):
    first = trader.execute_operation(WITHDRAWAL)
    assert trader.execute_operation(WITHDRAWAL, nonce=0) == first
    assert get_available(client, trader) == 900


@pytest.mark.parametrize("create_value", [bexley.ScheduleCancelAll, bexley.GoodTillTime])
def test_time_in_nanoseconds_is_refused(create_value):
    with pytest.raises(bexley.CodecError, match="in nanoseconds"):
        create_value(time.time_ns())


def test_only_a_verified_block_moves_the_time_of_an_expiry(client, monkeypatch):
    status, now = client.get_status(), bexley.UnixTime.now()
    false_status = replace(status, log_time_us=now + bexley.DAY_US)
    client.refresh_log_clock(false_status)
    assert client.get_log_time() <= bexley.UnixTime.now()
    # Both chains are now a day ahead of this machine.
    monkeypatch.setattr(bexley.UnixTime, "now", lambda: now + -bexley.DAY_US)
    client.refresh_log_clock(status)
    assert status.log_time_us <= client.get_log_time() < now + bexley.DAY_US // 24


def test_clock_that_is_behind_is_corrected_again(client, monkeypatch):
    get_time, get_monotonic_time = bexley.UnixTime.now, time.monotonic
    monkeypatch.setattr(bexley.UnixTime, "now", lambda: get_time() + -bexley.DAY_US)
    client.refresh_log_clock(first := client.get_status())
    status = wait_until(lambda: (it := client.get_status()).height > first.height + 5 and it)
    assert client.get_ledger_time() >= first.ledger_clock_us
    monkeypatch.setattr(time, "monotonic", lambda: get_monotonic_time() + 3600)
    assert status.log_time_us <= client.get_log_time() <= get_time()


def execute_without_answer(client, trader, is_relayed, operation=WITHDRAWAL):
    """Returns the digest of `operation`, whose outcome is unknown."""

    def lose_answer(path, body, call):
        if is_relayed and body:
            call(path, body)
        raise GatewayError("internal", "the answer was lost")

    client.intercept = lose_answer
    with pytest.raises(TransactionOutcomeUnknownError) as failure:
        trader.execute_operation(operation)
    client.intercept = None
    return failure.value.digest


def test_revocation_reports_its_success_after_two_unknown_outcomes(client, trader):
    key = SigningKey.generate().public_key
    trader.execute_operation(bexley.TradingKey(key))
    revocation = bexley.RevokeTradingKey(key)
    digest = execute_without_answer(client, trader, True, revocation)
    wait_until(lambda: client.get_account(trader.account).next_nonce == 2)
    trader.execute_operation(WITHDRAWAL)

    def hide_other_outcomes(path, body, call):
        if body or digest.hex() in path:
            return call(path, body)
        raise GatewayError("internal", "the answer was lost")

    client.intercept = hide_other_outcomes
    with pytest.raises(TransactionOutcomeUnknownError) as failure:
        trader.execute_operation(revocation)
    assert failure.value.digest != digest
    client.intercept = None
    assert trader.execute_operation(revocation).digest == digest


def test_repeated_lock_does_not_undo_a_later_deadline(client, trader):
    lock = bexley.Lock(0, 100, client.get_ledger_time() + bexley.DAY_US)
    digest = execute_without_answer(client, trader, is_relayed=True, operation=lock)
    wait_until(lambda: client.peek_transaction(digest))
    trader.execute_operation(bexley.SetLockDeadline(0))
    deadline = client.get_account(trader.account).lock_deadline_us
    for _ in range(2):
        with pytest.raises(bexley.LockDeadlineError):
            trader.execute_operation(
                replace(lock, lock_deadline=lock.lock_deadline + bexley.DAY_US)
            )
    assert client.get_account(trader.account).lock_deadline_us == deadline
    assert get_available(client, trader) == 900


def test_wrong_key_fails_before_anything_is_sent(client, trader):
    client.intercept = lambda *_: pytest.fail("the transaction was sent")
    key, sequence = SigningKey.generate(), client.list_assets()[0].next_deposit_sequence
    stranger = Trader(client, trader.account, key)
    for call in [
        lambda: client.submit_deposit(key, bexley.Deposit(0, sequence, key.public_key, 5)),
        lambda: client.deposit_to_account(key, 0, trader.account, 5, idempotency_key="a"),
        lambda: stranger.execute_operation(WITHDRAWAL),
        lambda: stranger.execute_operation(WITHDRAWAL, nonce=0),
        lambda: stranger.execute_operation(WITHDRAWAL, idempotency_key="a"),
    ]:
        with pytest.raises(GatewayError) as failure:
            call()
        assert (failure.value.code, failure.value.reason) == ("transaction_failed", "unauthorized")


def test_successor_of_a_lost_nonce_does_not_claim_another_payment(cluster, client, trader):
    execute_without_answer(client, trader, is_relayed=False)
    other = Trader(Client(cluster.gateway_url, cluster.genesis), trader.account, trader._key)
    for _ in range(2):
        other.execute_operation(WITHDRAWAL)
    with pytest.raises(TransactionOutcomeUnknownError) as failure:
        trader.execute_operation(WITHDRAWAL, nonce=1)
    # The caller may have stored that nonce for this payment, so nothing may advise paying again.
    assert failure.value.reason is None
    assert client.find_transaction(failure.value.digest)
    trader.execute_operation(WITHDRAWAL, nonce=2)
    assert get_available(client, trader) == 700


def test_repetition_with_a_nonce_ignores_a_changed_claim_about_a_lost_nonce(
    cluster, client, trader, monkeypatch
):
    old_account = client.get_ledger_account(trader.account)
    execute_without_answer(client, trader, is_relayed=False)
    other = Trader(Client(cluster.gateway_url, cluster.genesis), trader.account, trader._key)
    other.execute_operation(WITHDRAWAL)
    with monkeypatch.context() as patch:
        patch.setattr(client, "get_ledger_account", lambda _: old_account)
        first = trader.execute_operation(WITHDRAWAL, nonce=1)
    assert trader.execute_operation(WITHDRAWAL, nonce=1).digest == first.digest
    assert get_available(client, trader) == 800


def test_lagging_index_does_not_remove_an_executed_payment(client, trader):
    digest = execute_without_answer(client, trader, is_relayed=True)

    def deny_first_payment(path, body, call):
        if digest.hex() in path:
            raise GatewayError("not_found", "the index lacks the block")
        return call(path, body)

    client.intercept = deny_first_payment
    trader.execute_operation(WITHDRAWAL, nonce=1)
    client.intercept = None
    assert trader.execute_operation(WITHDRAWAL).digest == digest
    assert get_available(client, trader) == 800


def test_check_for_an_equal_payment_leaves_it_pending_in_its_trader(cluster, client, trader):
    execute_without_answer(client, trader, is_relayed=False)
    other = Trader(Client(cluster.gateway_url, cluster.genesis), trader.account, trader._key)
    other.execute_operation(WITHDRAWAL)
    wait_until(lambda: client.get_ledger_account(trader.account).next_nonce == 1)
    second = Trader(client, trader.account, trader._key)
    digest = execute_without_answer(client, second, is_relayed=True)
    with pytest.raises(TransactionOutcomeUnknownError):
        trader.execute_operation(WITHDRAWAL, nonce=1)
    assert second.execute_operation(WITHDRAWAL).digest == digest


@pytest.mark.parametrize("nonce", [0, None])
def test_executed_command_is_found_although_it_could_no_longer_be_sent(
    client, trader, monkeypatch, nonce
):
    expires_at = client.get_log_time() + bexley.DAY_US
    signed = trader.sign_operation(
        bexley.TradingKey(SigningKey.generate().public_key, expires_at), nonce
    )
    first = client.submit_transaction(signed)
    monkeypatch.setattr(client, "get_log_time", lambda: expires_at + 1)
    assert client.submit_transaction(signed).height == first.height


def test_old_nonce_and_rules_version_do_not_replay_a_payment(client, trader, monkeypatch):
    account, get_json = client.get_account(trader.account), client.get_json
    earlier = trader.execute_operation(WITHDRAWAL)

    def get_false_json(path, **parameters):
        return {"rules_version": 1} if path == "/rules" else get_json(path, **parameters)

    monkeypatch.setattr(client, "get_ledger_account", lambda _: account)
    monkeypatch.setattr(client, "get_json", get_false_json)
    assert trader.execute_operation(WITHDRAWAL).height > earlier.height
    assert trader.sign_operation(WITHDRAWAL).command.operation.expires_at > bexley.UnixTime.now()


def test_lagging_gateway_does_not_lower_the_deposit_sequence(client, trader, monkeypatch):
    expected, assets = client.list_assets()[0].next_deposit_sequence, client.get_json("/assets")
    assets[0]["next_deposit_sequence"] = 0
    monkeypatch.setattr(client, "get_json", lambda _: assets)
    assert client.list_assets()[0].next_deposit_sequence == expected > 0


@pytest.mark.parametrize("reference", ["", None])
def test_lookup_records_the_deposit_sequence(cluster, client, trader, monkeypatch, reference):
    issuer_key = SigningKey.read_file(cluster.directory / "keys" / "issuer.key")
    stale_assets = client.get_json("/assets")
    sequence = client.list_assets()[0].next_deposit_sequence
    deposit = bexley.Deposit(0, sequence, trader._key.public_key, 5)
    verified = client.submit_transaction(client.sign_deposit(issuer_key, deposit, reference))
    restarted = Client(cluster.gateway_url, cluster.genesis)
    assert restarted.find_transaction(verified.digest) == verified
    monkeypatch.setattr(restarted, "get_json", lambda _: stale_assets)
    assert restarted.list_assets()[0].next_deposit_sequence == sequence + 1


def test_lookup_records_the_nonce(cluster, client, trader, monkeypatch):
    stale_account = client.get_account(trader.account)
    restarted = Client(cluster.gateway_url, cluster.genesis)
    assert restarted.find_transaction(trader.execute_operation(WITHDRAWAL).digest)
    monkeypatch.setattr(restarted, "get_ledger_account", lambda _: stale_account)
    signed = Trader(restarted, trader.account, trader._key).sign_operation(WITHDRAWAL)
    assert signed.command.nonce == 1


def test_false_rules_version_removes_no_expiry_or_reference(cluster, trader, monkeypatch):
    deceived = Client(cluster.gateway_url, cluster.genesis)
    monkeypatch.setattr(deceived, "get_rules_version", lambda: 1)
    with pytest.raises(GatewayError, match="nothing was signed"):
        Trader(deceived, trader.account, trader._key).sign_operation(WITHDRAWAL)
    deposit = bexley.Deposit(0, 0, trader._key.public_key, 5)
    with pytest.raises(GatewayError, match="nothing was signed"):
        deceived.sign_deposit(SigningKey.generate(), deposit)


def test_rules_version_1_needs_min_rules_version(tmp_path):
    with run_cluster(tmp_path, "--rules-version 1") as cluster:
        operation = bexley.TradingKey(SigningKey.generate().public_key)
        with pytest.raises(GatewayError, match="min_rules_version=1"):
            cluster.create_trader(0).execute_operation(operation)
        cluster.create_trader(0).submit_action(bexley.CancelAll())
        client = Client(cluster.gateway_url, cluster.genesis, min_rules_version=1)
        key = SigningKey.generate()
        issuer_key = SigningKey.read_file(cluster.directory / "keys" / "issuer.key")
        sequence = client.list_assets()[0].next_deposit_sequence
        deposit = client.sign_deposit(issuer_key, bexley.Deposit(0, sequence, key.public_key, 1000))
        trader = Trader(client, client.submit_transaction(deposit).account, key)
        trader.execute_operation(WITHDRAWAL)
        assert get_available(client, trader) == 900


def test_lock_that_is_repeated_by_nonce_ignores_its_deadline(cluster, client, trader):
    deadline = client.get_ledger_time() + bexley.DAY_US
    first = trader.execute_operation(bexley.Lock(0, 100, deadline))
    restarted = Trader(Client(cluster.gateway_url, cluster.genesis), trader.account, trader._key)
    assert restarted.execute_operation(bexley.Lock(0, 100, deadline + 1), nonce=0) == first


def test_new_client_takes_no_earlier_proof_for_a_new_payment(cluster, client, trader, monkeypatch):
    account = client.get_account(trader.account)
    trader.execute_operation(WITHDRAWAL)
    deceived = Client(cluster.gateway_url, cluster.genesis, min_rules_version=1)
    monkeypatch.setattr(deceived, "get_ledger_account", lambda _: account)
    monkeypatch.setattr(deceived, "get_rules_version", lambda: 1)
    with pytest.raises(GatewayError, match="used nonce 0"):
        Trader(deceived, trader.account, trader._key).execute_operation(WITHDRAWAL)


def test_deposit_that_another_key_repeats_gets_its_first_outcome(cluster, client, trader):
    issuer_key = SigningKey.read_file(cluster.directory / "keys" / "issuer.key")
    sequence = client.list_assets()[0].next_deposit_sequence
    deposit = bexley.Deposit(0, sequence, trader._key.public_key, 5)
    first = client.submit_deposit(issuer_key, deposit)
    restarted = Client(cluster.gateway_url, cluster.genesis)
    with pytest.raises(bexley.AmbiguousPaymentError) as failure:
        restarted.submit_deposit(SigningKey.generate(), deposit)
    assert failure.value.digest == first.digest
    signed = restarted.sign_deposit(SigningKey.generate(), deposit, reference="")
    assert restarted.submit_transaction(signed) == first


def test_equal_deposits_of_one_sequence_do_not_merge(cluster, client, trader):
    issuer_key = SigningKey.read_file(cluster.directory / "keys" / "issuer.key")
    sequence = client.list_assets()[0].next_deposit_sequence
    deposit = bexley.Deposit(0, sequence, trader._key.public_key, 5)
    first, second = (client.sign_deposit(issuer_key, deposit) for _ in range(2))
    assert client.submit_transaction(first) == client.submit_transaction(first)
    with pytest.raises(TransactionOutcomeUnknownError) as failure:
        client.submit_transaction(second)
    assert failure.value.reason == "sequence_used"
    assert get_available(client, trader) == 1005


@pytest.mark.parametrize("is_relayed", [False, True])
def test_explicit_nonce_leaves_an_equal_payment_pending(cluster, client, trader, is_relayed):
    first = trader.execute_operation(WITHDRAWAL, nonce=0)
    digest = execute_without_answer(client, trader, is_relayed)
    assert trader.execute_operation(WITHDRAWAL, nonce=0) == first
    if is_relayed:
        observer = Client(cluster.gateway_url, cluster.genesis)
        wait_until(lambda: observer.peek_transaction(digest))
        trader.execute_operation(WITHDRAWAL, nonce=2)
    assert trader.execute_operation(WITHDRAWAL).digest == digest
    assert get_available(client, trader) == (700 if is_relayed else 800)


def test_submitted_lock_is_not_confirmed_by_one_with_another_deadline(client, trader):
    deadline = client.get_ledger_time() + bexley.DAY_US
    trader.execute_operation(bexley.Lock(0, 100, deadline))
    with pytest.raises(TransactionOutcomeUnknownError):
        client.submit_transaction(trader.sign_operation(bexley.Lock(0, 100, deadline + 1), nonce=0))


def test_repetition_accepts_the_epoch_of_its_first_submission(client, trader, monkeypatch):
    digest = execute_without_answer(client, trader, is_relayed=True)
    monkeypatch.setattr(client._verifier, "get_validator_epoch", lambda: 1)
    assert trader.execute_operation(WITHDRAWAL).digest == digest


def test_lock_that_is_repeated_by_nonce_needs_its_duration(client, trader, monkeypatch):
    lock = bexley.Lock(0, 100, client.get_ledger_time() + bexley.DAY_US)
    first = trader.execute_operation(lock, nonce=0)
    later_lock = replace(lock, lock_deadline=lock.lock_deadline + bexley.DAY_US)
    with pytest.raises(bexley.BexleyError, match="do not lock again"):
        trader.execute_operation(later_lock, nonce=0)
    with monkeypatch.context() as patch:
        status = replace(client.get_status(), ledger_clock_us=lock.lock_deadline)
        patch.setattr(client, "get_status", lambda: status)
        assert trader.execute_operation(later_lock, nonce=0) == first
    trader.execute_operation(bexley.SetLockDeadline(later_lock.lock_deadline))
    assert trader.execute_operation(later_lock, nonce=0) == first


def test_resent_lock_gets_the_later_deadline_and_locks_once(client, trader, monkeypatch):
    lock = bexley.Lock(0, 100, client.get_ledger_time() + bexley.DAY_US)
    digest = execute_without_answer(client, trader, is_relayed=True, operation=lock)
    later_lock = replace(lock, lock_deadline=lock.lock_deadline + bexley.DAY_US)

    def fail_read(_):
        raise GatewayError("internal", "the answer was lost")

    with monkeypatch.context() as patch:
        patch.setattr(client, "get_ledger_account", fail_read)
        with pytest.raises(TransactionOutcomeUnknownError):
            trader.execute_operation(later_lock)
    assert trader.execute_operation(later_lock).digest == digest
    assert client.get_account(trader.account).lock_deadline_us == later_lock.lock_deadline
    assert get_available(client, trader) == 900


def get_account_state(client, trader):
    account = client.get_json(f"/accounts/{trader.account}", min_height=client._min_height)
    return account["lock_deadline_us"], account["trading_keys"]


def test_repeated_operation_restores_its_overwritten_state(cluster, client, trader):
    other_client = Client(cluster.gateway_url, cluster.genesis)
    other_trader = Trader(other_client, trader.account, trader._key)
    add = bexley.TradingKey(SigningKey.generate().public_key)
    revoke = bexley.RevokeTradingKey(add.public_key)
    deadline = client.get_ledger_time() + bexley.DAY_US
    deadlines = (bexley.SetLockDeadline(deadline), bexley.SetLockDeadline(deadline + 1))
    trader.execute_operation(add)
    for operation, overwrite in [(revoke, add), (add, revoke), deadlines]:
        digest = execute_without_answer(client, trader, is_relayed=True, operation=operation)
        wait_until(lambda digest=digest: other_client.find_transaction(digest))
        expected_state = get_account_state(other_client, trader)
        overwrite_height = other_trader.execute_operation(overwrite).height
        assert trader.execute_operation(operation).height > overwrite_height
        assert get_account_state(client, trader) == expected_state


@pytest.mark.parametrize("payment_count", [0, 1])
def test_repeated_revocation_of_an_absent_key_gets_its_first_outcome(
    cluster, client, trader, payment_count
):
    add = bexley.TradingKey(SigningKey.generate().public_key)
    revoke = bexley.RevokeTradingKey(add.public_key)
    trader.execute_operation(add)
    digest = execute_without_answer(client, trader, is_relayed=True, operation=revoke)
    observer = Client(cluster.gateway_url, cluster.genesis)
    wait_until(lambda: observer.find_transaction(digest))
    for _ in range(payment_count):
        trader.execute_operation(WITHDRAWAL)
    assert trader.execute_operation(revoke).digest == digest


def test_repeated_revocation_ignores_a_failure_from_before_the_key_was_added(
    cluster, client, trader
):
    add = bexley.TradingKey(SigningKey.generate().public_key)
    revoke = bexley.RevokeTradingKey(add.public_key)
    digest = execute_without_answer(client, trader, is_relayed=True, operation=revoke)
    observer = Client(cluster.gateway_url, cluster.genesis)
    wait_until(lambda: observer.find_transaction(digest))
    trader.execute_operation(add)
    trader.execute_operation(revoke)
    assert get_account_state(client, trader)[1] == []


def test_repeated_revocation_executes_after_its_nonce_was_lost(client, trader):
    add = bexley.TradingKey(SigningKey.generate().public_key)
    revoke = bexley.RevokeTradingKey(add.public_key)
    execute_without_answer(client, trader, is_relayed=False, operation=revoke)
    trader.execute_operation(add)
    trader.execute_operation(revoke)
    assert get_account_state(client, trader)[1] == []


def test_repeated_key_executes_after_its_nonce_was_lost(client, trader):
    add = bexley.TradingKey(SigningKey.generate().public_key)
    execute_without_answer(client, trader, is_relayed=False, operation=add)
    trader.execute_operation(WITHDRAWAL)
    trader.execute_operation(add)
    assert len(get_account_state(client, trader)[1]) == 1


def test_key_that_is_repeated_by_nonce_needs_its_lifetime(cluster, client, trader, monkeypatch):
    public_key = SigningKey.generate().public_key
    first = trader.execute_operation(bexley.TradingKey(public_key), nonce=0)
    restarted = Trader(Client(cluster.gateway_url, cluster.genesis), trader.account, trader._key)
    get_time = bexley.UnixTime.now
    monkeypatch.setattr(bexley.UnixTime, "now", lambda: get_time() + 2 * bexley.DAY_US)
    assert restarted.execute_operation(bexley.TradingKey(public_key), nonce=0) == first
    for day_count in (1, 100):
        key = bexley.TradingKey(public_key, bexley.UnixTime.now() + day_count * bexley.DAY_US)
        with pytest.raises(GatewayError, match="transaction_failed: nonce 0 added this key"):
            restarted.execute_operation(key, nonce=0)


@pytest.mark.parametrize("day_count", [1, 90])
def test_repeated_key_resends_the_pending_command(client, trader, day_count):
    key = bexley.TradingKey(SigningKey.generate().public_key)
    digest = execute_without_answer(client, trader, is_relayed=False, operation=key)
    later_key = replace(key, expires_at=bexley.UnixTime.now() + day_count * bexley.DAY_US)
    assert (trader.execute_operation(later_key).digest == digest) == (day_count == 90)
    [stored_key] = get_account_state(client, trader)[1]
    assert int(stored_key["expires_at_us"]) == min(key.expires_at, later_key.expires_at)


def test_equal_payments_differ_at_an_equal_clock_reading(client, trader, monkeypatch):
    now = client.get_settlement_time()
    monkeypatch.setattr(client, "get_settlement_time", lambda: now)
    assert len({trader.sign_operation(WITHDRAWAL) for _ in range(3)}) > 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both clients sign the same bytes")
def test_equal_payments_do_not_merge_under_rules_version_1(cluster, client, trader, monkeypatch):
    account, digests = client.get_account(trader.account), set()
    for _ in range(2):
        # Both clients read the nonce before either payment is final.
        payer_client = Client(cluster.gateway_url, cluster.genesis, min_rules_version=1)
        monkeypatch.setattr(payer_client, "get_ledger_account", lambda _: account)
        monkeypatch.setattr(payer_client, "get_rules_version", lambda: 1)
        signed = Trader(payer_client, trader.account, trader._key).sign_operation(WITHDRAWAL)
        digests.add(compute_transaction_digest(signed))
    assert len(digests) == 2
