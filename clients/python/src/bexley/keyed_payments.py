"""Payments that the ledger executes once for a caller's idempotency key, from any process."""

import time
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, NamedTuple

from blake3 import blake3

from .chain_clock import is_ahead
from .codec import U32, encode_borsh
from .errors import BexleyError, GatewayError, TransactionOutcomeUnknownError
from .signing import SigningDomain, SigningKey
from .times import DAY_US, UnixTime
from .transactions import (
    FIRST_RULES_VERSION_WITH_KEYS,
    DepositOperation,
    DepositToAccount,
    KeyedCommand,
    KeyedIssuerOperation,
    KeyedOwnerOperation,
    Lock,
    SignedKeyedCommand,
    Transfer,
    Withdraw,
    WithdrawEncrypted,
    check_idempotency_key,
    compute_transaction_digest,
    get_terms,
)
from .verifier import VerifiedTransaction

if TYPE_CHECKING:
    from .ledger_client import LedgerClient

_KEY_BYTES = 16
_MAX_FAILURE_COUNT = 64
# Further unfunded attempts are not sent, so that they use no key.
_MAX_UNFUNDED_ATTEMPT_COUNT = 2
_MIN_COMMAND_LIFETIME_US = 5_000_000
_COMMAND_LIFETIME_US = 60_000_000
_KEY_RETENTION_US = DAY_US
_DRAWN_KEY_RETENTION_US = 120_000_000
# Validators refuse times that are far ahead of their chain.
_MAX_CLOCK_LEAD_US = 120_000_000

Terms = KeyedOwnerOperation | KeyedIssuerOperation


class Attempt(NamedTuple):
    """A transaction that is about to be sent. `key` is its derived key, if it has one."""

    key: bytes | None = None
    failure_count: int = 0
    # It reads whether the key is still unused.
    can_execute: Callable[[], bool] = lambda: True


# It returns whether it has waited, so that the attempt must be signed again.
AttemptHook = Callable[[Attempt], bool]


def derive_key(text: str, failure_count: int) -> bytes:
    """The ledger also records a failure, so the next attempt needs another key."""
    material = encode_borsh(failure_count, U32) + text.encode()
    return blake3(material, derive_key_context="bexley idempotency key v1").digest(_KEY_BYTES)


def execute_keyed_payment(
    client: "LedgerClient",
    signer: SigningKey,
    text: str,
    create_terms: Callable[[bytes], tuple[Terms, int | None]],
    prepare_attempt: AttemptHook | None = None,
) -> VerifiedTransaction:
    """`create_terms` takes a derived key, and returns the operation and its sequence, if any.

    It stores nothing. Every attempt with one key expires within the first one's retention, so at
    most one executes, and the next key is used only after a verified failure.
    """
    client.require_rules_version(FIRST_RULES_VERSION_WITH_KEYS, "idempotency_key")
    deadline, failure_count, prepared_key = time.monotonic() + client.timeout_s, 0, None
    # The error of this call's last submission. It is raised only if no later key has succeeded.
    own_error: GatewayError | None = None
    sent_digests: list[bytes] = []
    success_index: int | None = None
    # A failed key can be used again after its retention, so no later command may outlive that.
    retention_ends: list[UnixTime] = []
    while failure_count < _MAX_FAILURE_COUNT:
        key = derive_key(text, failure_count)
        try:
            terms, sequence = create_terms(key)
            first, ledger_time = client.find_keyed_transaction(terms, key)
            if is_ahead(ledger_time):
                client.refresh_log_clock(client.get_status())
        except BexleyError as error:
            if isinstance(own_error, TransactionOutcomeUnknownError):
                raise own_error from None
            if own_error:
                cause = BexleyError(f"it failed, but a later attempt may have succeeded: {error}")
                raise TransactionOutcomeUnknownError(sent_digests[-1], cause) from own_error
            raise
        now = min(client.get_settlement_time(), ledger_time + _MAX_CLOCK_LEAD_US)
        expires_at = min([now + _COMMAND_LIFETIME_US, *retention_ends])
        signed = _sign_command(
            client.chain_id, signer, key, terms, sequence, now + _KEY_RETENTION_US, expires_at
        )
        if first and isinstance(first.transaction, SignedKeyedCommand):
            is_equal = (
                first.digest in sent_digests
                or _is_same_deposit(terms, first, key)
                or client.compare_terms(signed, first.transaction, ignore_deadline=True)
            )
            if is_equal and not first.failure_reason:
                client.record_final_transaction(first.transaction)
                return first
            # After `retain_until`, the proof may be of an earlier use of the key, which binds no
            # new command.
            retain_until = first.transaction.command.retain_until
            is_binding = retain_until >= now + _MIN_COMMAND_LIFETIME_US
            if not first.failure_reason and retain_until >= signed.command.expires_at:
                raise _describe_conflict(text, first, is_equal)
            if first.failure_reason and is_binding and not success_index:
                if isinstance(own_error, TransactionOutcomeUnknownError):
                    # Concurrent calls share the failure of their attempt.
                    own_error = first.create_failure() if is_equal else None
                retention_ends.append(retain_until)
                failure_count += 1
                continue
        # Only a command whose nonce another transaction has used needs other bytes.
        if own_error and (own_error.reason != "sequence_used" or time.monotonic() > deadline):
            raise own_error
        # The keys before this one have not failed, so it is not free.
        if success_index:
            cause = BexleyError(f"idempotency_key {text!r} has succeeded, perhaps for it")
            raise TransactionOutcomeUnknownError(compute_transaction_digest(signed), cause)
        if prepared_key != key and (
            success_index := _find_success(client, terms, text, failure_count)
        ):
            failure_count = success_index
            continue
        if first and first.failure_reason:
            # A copy with this key would extend the failure's record by a day.
            cause = BexleyError("it failed, and its key is free once the ledger has removed that")
            if now > retain_until + client.timeout_s * 1e6 or time.monotonic() > deadline:
                raise TransactionOutcomeUnknownError(first.digest, cause)
            time.sleep(1)
            failure_count, retention_ends = 0, []
            continue
        # An earlier release may have paid with this text, so the lookup comes first.
        check_idempotency_key(text)
        if prepared_key != key:
            prepared_key = key
            can_execute = partial(_is_unused, client, terms, key)
            if failure_count >= _MAX_UNFUNDED_ATTEMPT_COUNT and (
                shortfall := _find_shortfall(client, terms)
            ):
                # Another attempt with this key may have spent the funds since its record was read.
                if can_execute():
                    raise shortfall
                continue
            if prepare_attempt and prepare_attempt(Attempt(key, failure_count, can_execute)):
                deadline = time.monotonic() + client.timeout_s
                continue
        sent_digests.append(compute_transaction_digest(signed))
        try:
            return client.submit_transaction(signed, ignore_lock_deadline=True)
        except TransactionOutcomeUnknownError as error:
            if time.monotonic() > deadline:
                raise
            own_error = error
        except GatewayError as error:
            if error.code != "transaction_failed":
                raise
            own_error = error
    message = f"idempotency_key {text!r} has failed {_MAX_FAILURE_COUNT} times; use another"
    raise GatewayError("transaction_failed", message, "invalid_argument")


def _find_success(client: "LedgerClient", terms: Terms, text: str, index: int) -> int | None:
    """Returns the index of a key after `index` whose success the gateway claims. The records of
    earlier failures end first, so it can be any."""
    keys = [derive_key(text, it) for it in range(index, _MAX_FAILURE_COUNT)]
    key = client.find_later_success(terms, keys[0], keys[1:])
    return index + keys.index(key) if key else None


def _find_shortfall(client: "LedgerClient", terms: Terms) -> GatewayError | None:
    if not isinstance(terms, KeyedOwnerOperation):
        return None
    debit = terms.operation
    assert isinstance(debit, Transfer | Withdraw | WithdrawEncrypted | Lock)
    client.wait_for_next_block()
    is_automatic = client.get_account_settings(terms.account).has_automatic_lock
    available = sum(
        it.available + (it.locked if is_automatic else 0)
        for it in client.get_ledger_account(terms.account).balances
        if it.asset == debit.asset
    )
    if available < debit.amount:
        message = f"nothing was sent: {debit.amount} atoms are required, but {available} are there"
        details = {"required": str(debit.amount), "available": str(available)}
        return GatewayError("transaction_failed", message, "insufficient_funds", details=details)
    return None


def _is_unused(client: "LedgerClient", terms: Terms, key: bytes) -> bool:
    return client.find_keyed_transaction(terms, key)[0] is None


def _is_same_deposit(terms: Terms, first: VerifiedTransaction, key: bytes) -> bool:
    """`first` may name an owner key. With a chosen sequence, it has drawn no reference."""
    match terms, first.transaction and get_terms(first.transaction):
        case (
            KeyedIssuerOperation(_, DepositToAccount(account, amount), reference),
            KeyedIssuerOperation(_, DepositToAccount() | DepositOperation() as executed, other),
        ):
            has_reference = reference == (other or create_reference(key))
            return has_reference and (account, amount) == (first.account, executed.amount)
    return False


def create_reference(key: bytes) -> str:
    """Returns the reference of a deposit whose caller has given none."""
    return f"auto-{key.hex()}"


def sign_drawn_command(
    client: "LedgerClient", signer: SigningKey, key: bytes, terms: Terms, sequence: int
) -> SignedKeyedCommand:
    """`key` is random, and only tells this signer's command from equal ones with `sequence`."""
    ledger_time = client.get_status().settlement_time_us
    now = min(max(client.get_settlement_time(), ledger_time), ledger_time + _MAX_CLOCK_LEAD_US)
    expires_at, retain_until = now + _COMMAND_LIFETIME_US, now + _DRAWN_KEY_RETENTION_US
    return _sign_command(client.chain_id, signer, key, terms, sequence, retain_until, expires_at)


def _sign_command(
    chain_id: bytes,
    signer: SigningKey,
    key: bytes,
    terms: Terms,
    sequence: int | None,
    retain_until: UnixTime,
    expires_at: UnixTime,
) -> SignedKeyedCommand:
    operation, detail_digest = terms.operation, bytes(_KEY_BYTES)
    if isinstance(operation, WithdrawEncrypted):
        detail_digest = operation.get_commitment()
    command = KeyedCommand(key, expires_at, retain_until, sequence, detail_digest, terms)
    signature = signer.sign_value(SigningDomain.KEYED_COMMAND, chain_id, command)
    return SignedKeyedCommand(command, signer.public_key, signature)


def _describe_conflict(
    text: str, first: VerifiedTransaction, is_equal: bool | None
) -> GatewayError:
    if is_equal is None:
        message = f"it used idempotency_key {text!r} for this amount, and perhaps this destination"
        return TransactionOutcomeUnknownError(first.digest, BexleyError(message))
    message = f"idempotency_key {text!r} made another payment in block {first.height}"
    details = {"digest": first.digest.hex(), "height": str(first.height)}
    return GatewayError("transaction_failed", message, "idempotency_key_conflict", details=details)
