"""Idempotency keys, encrypted destinations and revocations, on a real cluster."""

import json
import warnings
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from types import SimpleNamespace

import pytest
from cluster_support import run_cluster
from harness import ACCOUNT_SEED, wait_until
from test_transactions import WITHDRAWAL, FaultyClient, get_available

import bexley
from bexley import Client, GatewayError, SigningKey, Trader, TransactionOutcomeUnknownError
from bexley.codec import encode_borsh
from bexley.destinations import (
    KeySalt,
    NonceSalt,
    _seal_destination,
    compute_commitment,
    encrypt_withdrawal,
)
from bexley.keyed_payments import derive_key
from bexley.signing import SigningDomain
from bexley.transactions import OwnerCommand, SignedOwnerCommand, Transaction

TRANSFER = bexley.Transfer(0, 0, 100)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    arguments = "--allowance-multiplier 100 --ledger-lease-ms 4000"
    with run_cluster(tmp_path_factory.mktemp("payments"), arguments) as cluster:
        cluster.issuer_key = SigningKey.read_file(cluster.directory / "keys" / "issuer.key")
        yield cluster


@pytest.fixture
def client(cluster):
    return FaultyClient(cluster.gateway_url, cluster.genesis)


@pytest.fixture
def trader(cluster, client):
    key = SigningKey.generate()
    deposit = bexley.Deposit(0, client.list_assets()[0].next_deposit_sequence, key.public_key, 1000)
    return Trader(client, client.submit_deposit(cluster.issuer_key, deposit).account, key)


def restart_trader(cluster, trader, **options):
    _seal_destination.cache_clear()
    client = Client(cluster.gateway_url, cluster.genesis, **options)
    return Trader(client, trader.account, trader._key)


def run_as_owner(cluster, trader, tmp_path, arguments):
    if not (path := tmp_path / "owner.key").exists():
        trader._key.write_file(path)
    options = f"--account {trader.account} --key {path} --json"
    return json.loads(cluster.run_command(f"account {arguments} {options}"))


def test_keys_and_destinations_match_the_vectors(vectors):
    keys = vectors["idempotency_keys"]
    assert [derive_key(keys["text"], index).hex() for index in range(2)] == keys["keys"]
    vector, chain_id = vectors["encrypted_destination"], bytes.fromhex(vectors["chain_id"])
    owner, issuer = (SigningKey(bytes.fromhex(vector[it])) for it in ("owner_seed", "issuer_seed"))
    withdrawal, account = bexley.Withdraw(1, 5, vector["destination"]), vector["account"]

    def decrypt_text(ciphertext, key=issuer, asset=1):
        text = f"encrypted:{issuer.public_key.hex()}{ciphertext}"
        return bexley.decrypt_destination(
            text, key, chain_id=chain_id, account=account, asset=asset
        )

    for case in vector["cases"]:
        kind, data = case["salt"][:2], bytes.fromhex(case["salt"][2:])
        salt = NonceSalt(int.from_bytes(data, "little")) if kind == "00" else KeySalt(data)
        commitment = compute_commitment(owner, chain_id, account, withdrawal, salt)
        assert commitment.hex() == case["commitment"]
        expected = case["operation"]["value"]["withdraw_encrypted"]["encrypted_destination"]
        own = encrypt_withdrawal(owner, chain_id, account, withdrawal, salt, issuer.public_key)
        assert len(own.ciphertext.hex()) == len(expected["ciphertext"])
        for ciphertext in (expected["ciphertext"], own.ciphertext.hex()):
            assert decrypt_text(ciphertext) == vector["destination"]
    with pytest.raises(KeyError):
        decrypt_text(ciphertext, key=owner)
    with pytest.raises(bexley.CodecError):
        decrypt_text(ciphertext, asset=2)
    invisible = replace(withdrawal, destination="a\u200b")
    forged = encrypt_withdrawal(owner, chain_id, account, invisible, salt, issuer.public_key)
    with pytest.raises(bexley.CodecError, match="invisible"):
        decrypt_text(forged.ciphertext.hex())
    for invalid_key in (bytes(32), (1).to_bytes(32, "little")):
        with pytest.raises(bexley.CodecError, match="encryption_key"):
            encrypt_withdrawal(owner, chain_id, account, withdrawal, salt, invalid_key)


@pytest.mark.parametrize("options", [{}, {"nonce": 0}, {"idempotency_key": "a"}])
def test_only_the_issuer_reads_a_destination(cluster, client, trader, options):
    with warnings.catch_warnings(action="error"):
        verified = trader.execute_operation(bexley.Withdraw(0, 1, "IBAN-DE02"), **options)
    assert b"IBAN" not in encode_borsh(verified.transaction, Transaction)
    text = client.get_json("/withdrawals", limit=1)["withdrawals"][0]["destination"]
    scope = {"chain_id": client.chain_id, "account": trader.account, "asset": 0}
    assert bexley.decrypt_destination(text, cluster.issuer_key, **scope) == "IBAN-DE02"
    key_path = cluster.directory / "keys" / "issuer.key"
    command = f"withdrawal show {verified.digest.hex()} --decryption-key {key_path}"
    assert "IBAN-DE02" in cluster.run_command(command)


def hide_encryption_key(client, patch):
    assets = [replace(asset, encryption_key=None) for asset in client.list_assets()]
    patch.setattr(client, "find_asset", lambda asset: assets[asset])


def test_public_destination_is_announced_before_it_is_signed(client, trader, monkeypatch):
    hide_encryption_key(client, monkeypatch)
    monkeypatch.setattr(trader._key, "sign_value", lambda *_: pytest.fail("it was signed"))
    with warnings.catch_warnings(action="error"), pytest.raises(bexley.PublicDestinationWarning):
        trader.execute_operation(WITHDRAWAL)


@pytest.mark.filterwarnings("ignore::bexley.PublicDestinationWarning")
@pytest.mark.parametrize("is_first_public", [False, True])
@pytest.mark.parametrize("is_second_public", [False, True])
def test_withdrawal_that_another_process_repeats_by_nonce_pays_once(
    cluster, client, trader, monkeypatch, is_first_public, is_second_public
):
    if is_first_public:
        hide_encryption_key(client, monkeypatch)
    first, restarted = trader.execute_operation(WITHDRAWAL), restart_trader(cluster, trader)
    if is_second_public:
        hide_encryption_key(restarted._client, monkeypatch)
    signed = restarted.sign_operation(WITHDRAWAL, nonce=0)
    assert signed == restarted.sign_operation(WITHDRAWAL, nonce=0)
    assert restarted._client.find_transaction(bexley.compute_transaction_digest(signed)) == first
    assert restarted._client.submit_transaction(signed) == first
    assert restarted.execute_operation(WITHDRAWAL, nonce=0) == first
    other = restarted.sign_operation(replace(WITHDRAWAL, destination="other"), nonce=0)
    assert restarted._client.find_transaction(bexley.compute_transaction_digest(other)) is None
    assert get_available(client, trader) == 900


def test_payment_of_the_commands_is_found_by_its_nonce_and_its_key(
    cluster, client, trader, tmp_path
):
    arguments = "withdraw --asset 0 --amount 100 --destination bank --idempotency-key wire-1"
    digest = run_as_owner(cluster, trader, tmp_path, arguments)["digest"]
    assert trader.execute_operation(WITHDRAWAL, nonce=0).digest.hex() == digest
    assert trader.execute_operation(WITHDRAWAL, idempotency_key="wire-1").digest.hex() == digest
    second = trader.execute_operation(WITHDRAWAL, idempotency_key="wire-2")
    result = run_as_owner(cluster, trader, tmp_path, arguments.replace("wire-1", "wire-2"))
    assert result["digest"] == second.digest.hex()
    assert get_available(client, trader) == 800


@pytest.mark.parametrize("has_sequence", [False, True])
def test_deposit_of_the_commands_is_found_by_its_sequence(cluster, client, trader, has_sequence):
    sequence = client.list_assets()[0].next_deposit_sequence
    options = f"--account {trader.account} --asset 0 --amount 7 --reference wire --json"
    options += f" --deposit-sequence {sequence}" * has_sequence
    digest = json.loads(cluster.run_command(f"account deposit {options}"))["digest"]
    deposit = bexley.Deposit(0, sequence, trader._key.public_key, 7)
    signed = client.sign_deposit(cluster.issuer_key, deposit, "wire")
    assert client.submit_transaction(signed).digest.hex() == digest
    assert post_transaction(client, signed) is None
    for owner_key in [client.get_ledger_account(0).owner_key, SigningKey.generate().public_key]:
        other = replace(deposit, owner_key=owner_key)
        with pytest.raises(TransactionOutcomeUnknownError) as failure:
            client.submit_transaction(client.sign_deposit(cluster.issuer_key, other, "wire"))
        assert failure.value.reason == "sequence_used"


def test_deposit_to_an_account_is_found_for_its_replaced_key(cluster, client, trader, tmp_path):
    sequence = client.list_assets()[0].next_deposit_sequence
    options = f"--account {trader.account} --asset 0 --amount 7 --deposit-sequence {sequence}"
    digest = json.loads(cluster.run_command(f"account deposit {options} --json"))["digest"]
    SigningKey.generate().write_file(tmp_path / "new.key")
    trader._key.write_file(tmp_path / "old.key")
    keys = f"--key {tmp_path / 'old.key'} --new-key {tmp_path / 'new.key'}"
    cluster.run_command(f"account set-owner-key {keys}")
    client.wait_for_next_block()
    deposit = bexley.Deposit(0, sequence, trader._key.public_key, 7)
    assert post_transaction(client, client.sign_deposit(cluster.issuer_key, deposit, "")) is None
    with pytest.raises(bexley.AmbiguousPaymentError, match=digest):
        client.submit_deposit(cluster.issuer_key, deposit)


def test_key_is_found_whether_its_deposit_named_the_account_or_the_owner(cluster, client, trader):
    options = f"--owner {trader._key.public_key.hex()} --asset 0 --amount 7 --idempotency-key owner"
    digest = json.loads(cluster.run_command(f"account deposit {options} --json"))["digest"]
    arguments = cluster.issuer_key, 0, trader.account, 7
    assert client.deposit_to_account(*arguments, idempotency_key="owner").digest.hex() == digest


def post_transaction(client, signed):
    """Returns the gateway's error, on which the client of release 0.3.3 relies."""
    try:
        client._call("/transactions", encode_borsh(signed, Transaction))
    except GatewayError as error:
        return error.reason or error.code


def test_gateway_reports_no_repetition_in_an_older_form_as_another_payment(
    cluster, client, trader, tmp_path
):
    for arguments in ("transfer --recipient 0", "withdraw --destination bank", "lock"):
        run_as_owner(cluster, trader, tmp_path, f"{arguments} --asset 0 --amount 100")
    client.wait_for_next_block()
    deadline = client.get_ledger_account(trader.account).lock_deadline_us + 1
    operations = [TRANSFER, WITHDRAWAL, bexley.Lock(0, 100, deadline)]

    def post_operation(nonce, operation):
        command = OwnerCommand(trader.account, nonce, operation)
        signature = trader._key.sign_value(SigningDomain.OWNER_COMMAND, client.chain_id, command)
        signed = SignedOwnerCommand(command, trader._key.public_key, signature)
        return post_transaction(client, signed)

    for nonce, expected in enumerate([None, "outcome_unknown", "outcome_unknown"]):
        assert post_operation(nonce, operations[nonce]) == expected
        assert post_operation(nonce, replace(operations[nonce], amount=99)) == "sequence_used"
    assert trader.execute_operation(operations[2], nonce=2).lock_deadline == deadline - 1


def test_withdrawal_of_a_replaced_owner_key_is_not_reported_as_another_payment(
    cluster, client, trader, tmp_path
):
    trader.execute_operation(WITHDRAWAL, nonce=0)
    trader.execute_operation(WITHDRAWAL, idempotency_key="a")
    (key := SigningKey.generate()).write_file(tmp_path / "new.key")
    run_as_owner(cluster, trader, tmp_path, f"set-owner-key --new-key {tmp_path}/new.key")
    for options in ({"nonce": 0}, {"idempotency_key": "a"}):
        with pytest.raises(TransactionOutcomeUnknownError) as failure:
            Trader(client, trader.account, key).execute_operation(WITHDRAWAL, **options)
        assert failure.value.reason is None


def test_withdrawal_without_a_commitment_is_not_reported_as_another_payment(
    cluster, trader, monkeypatch
):
    with monkeypatch.context() as patch:
        patch.setattr("bexley.destinations.compute_commitment", lambda *_: bytes(16))
        trader.execute_operation(WITHDRAWAL, idempotency_key="a")
    with pytest.raises(TransactionOutcomeUnknownError, match="perhaps this destination"):
        restart_trader(cluster, trader).execute_operation(WITHDRAWAL, idempotency_key="a")


def test_call_recognizes_its_own_withdrawal_without_a_commitment(client, trader, monkeypatch):
    def lose_outcome(transaction, **options):
        digest = submit_transaction(transaction, **options).digest
        # The loss must not use up the call's timeout, whatever the time of the submission.
        monkeypatch.setattr("bexley.keyed_payments.time", SimpleNamespace(monotonic=lambda: 0))
        digests.append(digest)
        raise TransactionOutcomeUnknownError(digest, GatewayError("internal", "no proof was read"))

    submit_transaction, digests = client.submit_transaction, []
    monkeypatch.setattr("bexley.destinations.compute_commitment", lambda *_: bytes(16))
    monkeypatch.setattr(client, "submit_transaction", lose_outcome)
    result = trader.execute_operation(WITHDRAWAL, idempotency_key="a")
    assert digests == [result.digest]


@pytest.mark.parametrize("is_relayed", [False, True])
@pytest.mark.parametrize("kind", ["transfer", "withdrawal", "lock"])
def test_key_pays_once_after_a_lost_answer_and_a_restart(cluster, client, trader, kind, is_relayed):
    def create_operation():
        lock = bexley.Lock(0, 100, client.get_ledger_time() + bexley.DAY_US)
        return {"transfer": TRANSFER, "withdrawal": WITHDRAWAL, "lock": lock}[kind]

    def lose_answer(path, body, call):
        if body:
            sent.append(body)
            if is_relayed:
                call(path, body)
        raise GatewayError("internal", "the answer was lost")

    client.intercept, sent = lose_answer, []
    with pytest.raises(TransactionOutcomeUnknownError):
        trader.execute_operation(create_operation(), idempotency_key="a")
    client.intercept = None
    first = restart_trader(cluster, trader).execute_operation(
        create_operation(), idempotency_key="a"
    )
    # The first attempt arrives late, and its bytes get the outcome of the second.
    late = bexley.codec.decode_borsh(bexley.transactions.SignedKeyedCommand, sent[0][5:])
    assert client.submit_transaction(late, ignore_lock_deadline=True) == first
    assert trader.execute_operation(create_operation(), idempotency_key="a") == first
    assert get_available(client, trader) == 900


def test_concurrent_payments_execute_once_for_each_key(cluster, client, trader):
    traders = [trader, restart_trader(cluster, trader)]

    def pay_transfer(index):
        payer = traders[index % 2]
        return payer.execute_operation(replace(TRANSFER, amount=1), idempotency_key=str(index // 2))

    with ThreadPoolExecutor(8) as pool:
        results = list(pool.map(pay_transfer, range(16)))
    assert results[::2] == results[1::2]
    assert get_available(client, trader) == 992


def test_key_refuses_other_terms_and_survives_a_failure(cluster, client, trader):
    withdrawal = replace(WITHDRAWAL, amount=1500)
    with pytest.raises(GatewayError, match="insufficient_funds"):
        trader.execute_operation(withdrawal, idempotency_key="a")
    key = f"credit-{trader.account}"
    deposits = [
        client.deposit_to_account(cluster.issuer_key, 0, trader.account, 600, idempotency_key=key)
        for _ in range(2)
    ]
    assert deposits[0] == deposits[1]
    assert deposits[0].account == trader.account
    first = trader.execute_operation(withdrawal, idempotency_key="a")
    assert trader.execute_operation(withdrawal, idempotency_key="a") == first
    for other in (replace(withdrawal, destination="other"), WITHDRAWAL, TRANSFER):
        with pytest.raises(GatewayError) as failure:
            trader.execute_operation(other, idempotency_key="a")
        assert failure.value.reason == "idempotency_key_conflict"
    assert get_available(client, trader) == 100


def test_false_record_does_not_free_or_confirm_a_key(client, trader, monkeypatch):
    with pytest.raises(GatewayError, match="insufficient_funds"):
        trader.execute_operation(replace(TRANSFER, amount=1001), idempotency_key="failed")
    trader.execute_operation(TRANSFER, idempotency_key="paid")
    get_json = client.get_json
    for text in ("failed", "paid"):
        record = get_json(f"/accounts/{trader.account}/payments/{derive_key(text, 0).hex()}")
        monkeypatch.setattr(client, "get_json", lambda _, record=record: record)
        with pytest.raises(TransactionOutcomeUnknownError, match="no proof shows"):
            trader.execute_operation(TRANSFER, idempotency_key="other")


def test_failure_from_before_the_retention_does_not_free_a_used_key(client, trader, monkeypatch):
    paid = trader.execute_operation(TRANSFER, idempotency_key="a")
    hour_ago = bexley.UnixTime.now() - 3_600_000_000
    command = replace(paid.transaction.command, retain_until=hour_ago)
    old_transaction = replace(paid.transaction, command=command)
    old_failure = replace(paid, transaction=old_transaction, failure_reason="insufficient_funds")
    find_keyed_transaction = client.find_keyed_transaction

    def show_old_failure(terms, key):
        if key == derive_key("a", 0):
            return old_failure, hour_ago - 3_600_000_000
        return find_keyed_transaction(terms, key)

    monkeypatch.setattr(client, "find_keyed_transaction", show_old_failure)
    with pytest.raises(TransactionOutcomeUnknownError):
        trader.execute_operation(TRANSFER, idempotency_key="a")
    assert get_available(client, trader) == 900


def pay_under_later_key(client, trader, monkeypatch, index):
    """Leaves the ledger as it is once it has removed `index` earlier failures."""
    with monkeypatch.context() as patch:
        patch.setattr("bexley.keyed_payments.derive_key", lambda it, i: derive_key(it, i + index))
        return trader.execute_operation(TRANSFER, idempotency_key="a")


@pytest.mark.parametrize("index", [1, 3, 4, 63])
@pytest.mark.parametrize("is_gateway_outdated", [False, True])
def test_success_is_found_after_its_earlier_failures_are_removed(
    client, trader, monkeypatch, index, is_gateway_outdated
):
    first = pay_under_later_key(client, trader, monkeypatch, index)
    if is_gateway_outdated:
        get_json = client.get_json

        def refuse_later_keys(path, **query):
            if "later_keys" in query:
                raise GatewayError("invalid_argument", "it takes no query parameter")
            return get_json(path, **query)

        monkeypatch.setattr(client, "get_json", refuse_later_keys)
    assert trader.execute_operation(TRANSFER, idempotency_key="a") == first


def test_failure_in_its_last_minute_leaves_its_key_free(client, trader, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("bexley.keyed_payments._COMMAND_LIFETIME_US", 55_000_000)
        patch.setattr("bexley.keyed_payments._KEY_RETENTION_US", 55_000_000)
        with pytest.raises(GatewayError, match="insufficient_funds"):
            trader.execute_operation(replace(TRANSFER, amount=1001), idempotency_key="a")
    first = trader.execute_operation(TRANSFER, idempotency_key="a")
    assert trader.execute_operation(TRANSFER, idempotency_key="a") == first


def test_unfunded_repetitions_use_no_further_keys(trader):
    for _ in range(4):
        with pytest.raises(GatewayError) as failure:
            trader.execute_operation(replace(TRANSFER, amount=1001), idempotency_key="a")
        assert failure.value.reason == "insufficient_funds"
    verified = trader.execute_operation(TRANSFER, idempotency_key="a")
    assert verified.transaction.command.idempotency_key == derive_key("a", 2)


def test_refused_repetition_that_outlives_its_key_is_not_reported_as_executed(client, trader):
    first = trader.execute_operation(TRANSFER, idempotency_key="a").transaction
    late = replace(first, command=replace(first.command, expires_at=first.command.retain_until + 1))

    def refuse_transaction(path, body, call):
        if body:
            raise GatewayError("transaction_failed", "the signer is frozen", "unauthorized")
        return call(path, body)

    client.intercept = refuse_transaction
    with pytest.raises(TransactionOutcomeUnknownError):
        client.submit_transaction(late)


def test_one_of_two_simultaneous_equal_deposits_is_ambiguous(cluster, client, trader):
    sequence = client.list_assets()[0].next_deposit_sequence
    deposit = bexley.Deposit(0, sequence, trader._key.public_key, 5)

    def deposit_first(path, body, call):
        client.intercept = None
        cluster.create_client().submit_deposit(cluster.issuer_key, deposit)
        return call(path, body)

    client.intercept = deposit_first
    with pytest.raises(bexley.AmbiguousPaymentError):
        client.submit_deposit(cluster.issuer_key, deposit)


def test_key_that_pays_before_the_check_of_funds_has_not_failed(client, trader, monkeypatch):
    for _ in range(2):
        with pytest.raises(GatewayError, match="insufficient_funds"):
            trader.execute_operation(replace(TRANSFER, amount=1001), idempotency_key="a")
    transfer, repetitions = replace(TRANSFER, amount=1000), []

    def repeat_before_check():
        monkeypatch.undo()
        repetitions.append(trader.execute_operation(transfer, idempotency_key="a"))

    monkeypatch.setattr(client, "wait_for_next_block", repeat_before_check)
    assert [trader.execute_operation(transfer, idempotency_key="a")] == repetitions


def test_keyed_lock_with_a_longer_duration_fails_every_time(client, trader):
    lock = bexley.Lock(0, 100, client.get_ledger_time() + bexley.DAY_US)
    trader.execute_operation(lock, idempotency_key="a")
    longer = replace(lock, lock_deadline=lock.lock_deadline + bexley.DAY_US)
    for _ in range(2):
        with pytest.raises(bexley.LockDeadlineError):
            trader.execute_operation(longer, idempotency_key="a")
    assert get_available(client, trader) == 900


def test_closure_setting_is_stored(client, trader):
    trader.execute_operation(bexley.SetCancelAfterClosure(5_000_000))
    path = f"/accounts/{trader.account}/settings"
    assert client.get_json(path)["cancel_after_closure_us"] == "5000000"


def add_trading_key(client, trader):
    key = SigningKey.generate()
    trader.execute_operation(bexley.TradingKey(key.public_key))
    client.wait_for_matchers()
    return Trader(client, trader.account, key), bexley.RevokeTradingKey(key.public_key)


def is_refused(trader):
    try:
        trader.submit_action(bexley.CancelAll())
    except GatewayError as error:
        return error.reason == "unauthorized_key"
    return False


def test_revocation_stops_the_key_without_validators(cluster, client, trader):
    bot, revocation = add_trading_key(client, trader)
    with ThreadPoolExecutor(1) as pool:
        with cluster.pause_nodes("validator"):
            result = pool.submit(trader.execute_operation, revocation)
            wait_until(lambda: is_refused(bot))
        result.result()
    trader.execute_operation(bexley.TradingKey(revocation.public_key))
    client.wait_for_matchers()
    assert not is_refused(bot)


def test_late_suspension_spares_a_key_that_was_added_again(client, trader, monkeypatch):
    bot, revocation = add_trading_key(client, trader)
    suspensions = []
    monkeypatch.setattr("bexley.trader.start_call", lambda *call: suspensions.append(call))
    trader.execute_operation(revocation)
    trader.execute_operation(bexley.TradingKey(revocation.public_key))
    client.wait_for_matchers()
    [(suspend_key, *arguments)] = suspensions
    suspend_key(*arguments)
    assert not is_refused(bot)


def test_revocation_succeeds_only_after_the_lease_of_silent_matchers(cluster, client, trader):
    _, revocation = add_trading_key(client, trader)
    with cluster.pause_nodes("matcher"):
        client.timeout_s = 2
        with pytest.raises(bexley.RevocationUnconfirmedError) as failure:
            trader.execute_operation(revocation)
        client.timeout_s = 30
        verified = trader.execute_operation(revocation)
        assert bexley.UnixTime.now() > verified.timestamp + 8_000_000
    assert verified.height == failure.value.height
    wait_until(lambda: client.get_status().is_ready)


def test_rules_version_3_has_no_keys_no_encryption_and_no_lease(tmp_path):
    with run_cluster(tmp_path, "--rules-version 3") as cluster:
        client = Client(cluster.gateway_url, cluster.genesis)
        trader = Trader(client, 1, SigningKey.derive_test_key(ACCOUNT_SEED, 1))
        with pytest.raises(GatewayError, match="idempotency_key needs rules version 4"):
            trader.execute_operation(TRANSFER, idempotency_key="a")
        bot, revocation = add_trading_key(client, trader)
        bot.submit_actions([bexley.Unlock(0, 1), bexley.CancelAll()])
        trader.submit_action(bexley.Unlock(0, 100))
        wait_until(lambda: get_available(client, trader) >= 100)
        with pytest.warns(bexley.PublicDestinationWarning):
            trader.execute_operation(WITHDRAWAL)
        # The gateway follows the chain through the matchers, so it must catch up before they pause.
        get_available(client, trader)
        client.timeout_s = 3
        with cluster.pause_nodes("matcher"), pytest.raises(bexley.RevocationUnconfirmedError):
            trader.execute_operation(revocation)
        client.timeout_s = 30
        trader.execute_operation(revocation)
        assert is_refused(bot)


def test_stored_command_that_expired_unsent_has_failed(client, trader, monkeypatch):
    monkeypatch.setattr(bexley.trader, "_COMMAND_LIFETIME_US", -3_600_000_000)
    monkeypatch.setattr(bexley.ledger_client, "_FAILURE_PROOF_TIMEOUT_S", 0.1)
    signed = trader.sign_operation(bexley.Transfer(0, 0, 1))
    with pytest.raises(GatewayError, match="expires_at has passed") as failure:
        client.submit_transaction(signed)
    assert failure.value.code == "transaction_failed"


def test_expired_command_fails_only_if_the_blocks_lack_it(client, trader, monkeypatch):
    monkeypatch.setattr(bexley.ledger_client, "_FAILURE_PROOF_TIMEOUT_S", 0.1)
    trader.execute_operation(TRANSFER)
    executed = trader.sign_operation(TRANSFER)
    monkeypatch.setattr(bexley.trader, "_COMMAND_LIFETIME_US", -3_600_000_000)
    displaced = trader.sign_operation(replace(TRANSFER, amount=1))
    height = client.submit_transaction(executed).height
    unsent = trader.sign_operation(TRANSFER)
    for signed in (displaced, unsent):
        with pytest.raises(GatewayError, match="expired without executing"):
            client.submit_transaction(signed)

    def hide_transactions(path, body, call):
        raise GatewayError("transaction_failed" if body else "not_found", "invented")

    client.intercept = hide_transactions
    expiry = client._fetch_blocks(height)[0].header.timestamp
    monkeypatch.setattr(OwnerCommand, "has_expired", lambda _, now: now > expiry)
    wait_until(lambda: client.get_status().settlement_time_us > expiry)
    with pytest.raises(TransactionOutcomeUnknownError):
        client.submit_transaction(executed)
