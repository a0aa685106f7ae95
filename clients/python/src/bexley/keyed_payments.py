"""Payments that the ledger executes once for a caller's idempotency key, from any process."""

import time
from collections.abc import Callable
from typing import TYPE_CHECKING, NamedTuple

from blake3 import blake3

from .codec import U32, encode_borsh
from .errors import BexleyError, GatewayError, TransactionOutcomeUnknownError
from .signing import SigningDomain, SigningKey
from .times import DAY_US, UnixTime
from .transactions import (
    FIRST_RULES_VERSION_WITH_KEYS,
    KeyedCommand,
    KeyedIssuerOperation,
    KeyedOwnerOperation,
    SignedKeyedCommand,
    WithdrawEncrypted,
)
from .verifier import VerifiedTransaction

if TYPE_CHECKING:
    from .ledger_client import LedgerClient

_KEY_BYTES = 16
_MAX_FAILURE_COUNT = 64
_COMMAND_LIFETIME_US = 60_000_000
_KEY_RETENTION_US = DAY_US
# Validators refuse times that are far ahead of their chain.
_MAX_CLOCK_LEAD_US = 120_000_000

Terms = KeyedOwnerOperation | KeyedIssuerOperation


class KeyFailure(NamedTuple):
    key: bytes
    failure: VerifiedTransaction


# It takes the key that is about to be sent, and the previous key's failure if that had equal terms.
SubmissionHook = Callable[[bytes, KeyFailure | None], None]


def derive_key(text: str, failure_count: int) -> bytes:
    """The ledger also records a failure, so the next attempt needs another key."""
    material = encode_borsh(failure_count, U32) + text.encode()
    return blake3(material, derive_key_context="bexley idempotency key v1").digest(_KEY_BYTES)


def execute_keyed_payment(
    client: "LedgerClient",
    signer: SigningKey,
    text: str,
    create_terms: Callable[[bytes], tuple[Terms, int | None]],
    prepare_submission: SubmissionHook | None = None,
) -> VerifiedTransaction:
    """`create_terms` takes a derived key, and returns the operation and its sequence, if any.

    It stores nothing. Every attempt with one key expires within the first one's retention, so at
    most one executes, and the next key is used only after a verified failure.
    """
    if not text:
        raise GatewayError("invalid_argument", "idempotency_key is empty")
    client.require_rules_version(FIRST_RULES_VERSION_WITH_KEYS, "idempotency_key")
    deadline, failure_count = time.monotonic() + client.timeout_s, 0
    unknown: TransactionOutcomeUnknownError | None = None
    # A failed key can be used again after its retention, so no later command may outlive that.
    retention_ends: list[UnixTime] = []
    previous: KeyFailure | None = None
    while failure_count < _MAX_FAILURE_COUNT:
        key = derive_key(text, failure_count)
        try:
            terms, sequence = create_terms(key)
            first, ledger_time = client.find_keyed_transaction(terms, key)
        except BexleyError as error:
            raise unknown or error from None
        now = min(client.get_settlement_time(), ledger_time + _MAX_CLOCK_LEAD_US)
        expires_at = min([now + _COMMAND_LIFETIME_US, *retention_ends])
        signed = _sign_command(client.chain_id, signer, key, terms, sequence, now, expires_at)
        if first and isinstance(first.transaction, SignedKeyedCommand):
            is_equal = client.compare_terms(signed, first.transaction, ignore_deadline=True)
            if is_equal and not first.failure_reason:
                client.record_final_transaction(first.transaction)
                return first
            # Otherwise the proof may be of an earlier use of the key, which binds no new command.
            if first.transaction.command.retain_until >= signed.command.expires_at:
                if not first.failure_reason:
                    raise _describe_conflict(text, first, is_equal)
                retention_ends.append(first.transaction.command.retain_until)
                failure_count, unknown = failure_count + 1, None
                previous = KeyFailure(key, first) if is_equal else None
                continue
        # Only a command whose nonce another transaction has used needs other bytes.
        if unknown and (unknown.reason != "sequence_used" or time.monotonic() > deadline):
            raise unknown
        if prepare_submission:
            prepare_submission(key, previous)
        try:
            return client.submit_transaction(signed, ignore_lock_deadline=True)
        except TransactionOutcomeUnknownError as error:
            if time.monotonic() > deadline:
                raise
            unknown = error
    message = f"idempotency_key {text!r} has failed {_MAX_FAILURE_COUNT} times; use another"
    raise GatewayError("transaction_failed", message, "invalid_argument")


def _sign_command(
    chain_id: bytes,
    signer: SigningKey,
    key: bytes,
    terms: Terms,
    sequence: int | None,
    now: UnixTime,
    expires_at: UnixTime,
) -> SignedKeyedCommand:
    operation, detail_digest = terms.operation, bytes(_KEY_BYTES)
    if isinstance(operation, WithdrawEncrypted):
        detail_digest = operation.get_commitment()
    retain_until = now + _KEY_RETENTION_US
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
