"""The part of `Client` that submits transactions and verifies their outcomes."""

import contextlib
import secrets
import threading
import time
from collections.abc import Callable, Collection, Sequence
from dataclasses import replace
from typing import ClassVar
from urllib.parse import urlencode

from . import views
from .base_client import BaseClient
from .codec import UnknownVariant, decode_json, encode_borsh
from .errors import (
    AmbiguousPaymentError,
    BexleyError,
    GatewayError,
    ProofError,
    RevocationUnconfirmedError,
    TransactionOutcomeUnknownError,
)
from .expired_commands import NonceSearch
from .keyed_payments import Terms, create_reference, execute_keyed_payment, sign_drawn_command
from .proofs import Block
from .repetitions import compare_terms
from .signing import SigningDomain, SigningKey
from .stream import RETRY_INTERVAL_S
from .times import UnixTime
from .transactions import (
    FIRST_RULES_VERSION_WITH_KEYS,
    FIRST_RULES_VERSION_WITH_REFERENCE,
    Deposit,
    DepositOperation,
    DepositToAccount,
    IssuerCommand,
    KeyedIssuerOperation,
    KeyedOwnerOperation,
    OwnerOperation,
    RevokeTradingKey,
    SetOwnerKey,
    SignedDeposit,
    SignedIssuerCommand,
    SignedKeyedCommand,
    SignedOwnerCommand,
    Transaction,
    check_operation,
    check_reference,
    compute_replaced_key_digest,
    compute_sequence_digest,
    compute_transaction_digest,
    get_sequence,
    get_signer_key,
    get_terms,
    is_identified_by_sequence,
    list_lookup_digests,
)
from .verifier import VerifiedTransaction

# The gateway can learn of a failure before it has indexed the block.
_FAILURE_PROOF_TIMEOUT_S = 5
# Twice a node's default `clock_tolerance_us`.
_LEASE_MARGIN_S = 4
_MAX_SIGNED_WITHDRAWAL_COUNT = 4096
_MAX_DEPOSIT_COUNT = 4096
_UNLOCK_MARKET = 0xFFFF


def _create_asset_query(asset: int) -> dict[str, int]:
    return {"limit": 1, "after": asset - 1} if asset > 0 else {"limit": 1}


def _select_asset(page: object, asset: int) -> views.Asset | None:
    return next((it for it in decode_json(list[views.Asset], page) if it.asset == asset), None)


class LedgerClient(BaseClient):
    # By digest, the pending transactions of this process's traders, each with the success that a
    # lookup has returned. That lookup can use any client.
    pending_digests: ClassVar[dict[bytes, VerifiedTransaction | None]] = {}
    _pending_lock = threading.Lock()

    def __init__(self) -> None:
        self._next_sequences: dict[int, int] = {}
        self._next_nonces: dict[int, int] = {}
        # The validator epoch at each transaction's first submission. Older keys are not trusted.
        self._first_epochs: dict[bytes, int] = {}
        # By digest, the monotonic time at which an unconfirmed revocation was known to be final.
        self._revocation_times: dict[bytes, float] = {}
        # By digest, the newest withdrawals that were signed with a chosen nonce.
        self._signed_withdrawals: dict[bytes, SignedOwnerCommand] = {}
        # The height at the first call of `submit_deposit`, and its drawn key, for recent deposits.
        self._deposit_calls: dict[Deposit, tuple[int, bytes | None]] = {}
        # By digest, the unfinished searches for expired commands.
        self._nonce_searches: dict[bytes, NonceSearch] = {}

    def find_asset(self, asset: int) -> views.Asset | None:
        """Reads one asset, or returns `None` if it is not listed."""
        return _select_asset(self.get_json("/assets", **_create_asset_query(asset)), asset)

    def list_assets(self) -> list[views.Asset]:
        """No `next_deposit_sequence` is one that this client's deposits have used."""
        assets = decode_json(list[views.Asset], self.get_json("/assets"))
        for index, asset in enumerate(assets):
            sequence = max(asset.next_deposit_sequence, self._next_sequences.get(index, 0))
            assets[index] = replace(asset, next_deposit_sequence=sequence)
        return assets

    def has_rules_version(self, version: int) -> bool:
        """Raises `transaction_failed` unless a gateway has reported `min_rules_version`."""
        reported_version = self.get_rules_version()
        if reported_version < self._min_rules_version:
            message = (
                f"nothing was signed, because the gateway reports rules version {reported_version};"
                f" if the operators confirm that, pass min_rules_version={reported_version}"
            )
            raise GatewayError("transaction_failed", message, "rejected")
        return reported_version >= version

    def get_min_nonce(self, account: int) -> int:
        """Returns the nonce after those that this client's verified commands have used."""
        return self._next_nonces.get(account, 0)

    def record_final_transaction(self, transaction: Transaction) -> None:
        """Records that a verified block has used the transaction's nonce or `deposit_sequence`."""
        terms, sequence = get_terms(transaction), get_sequence(transaction)
        if sequence is not None and not isinstance(terms, UnknownVariant):
            if isinstance(terms, KeyedOwnerOperation):
                counters, key = self._next_nonces, terms.account
            else:
                counters, key = self._next_sequences, terms.asset
            with self._counter_lock:
                counters[key] = max(counters.get(key, 0), sequence + 1)

    def _record_reported_outcome(self, verified: VerifiedTransaction, digest: bytes) -> None:
        """`verified` is returned to the caller, as the outcome of the transaction `digest`."""
        if verified.transaction:
            self.record_final_transaction(verified.transaction)
        with self._pending_lock:
            for known in filter(self.pending_digests.__contains__, (digest, verified.digest)):
                self.pending_digests[known] = None if verified.failure_reason else verified

    def set_pending(self, transaction: Transaction, is_pending: bool) -> None:
        """For a `Trader`. Either value forgets the success that a lookup has returned."""
        digest = compute_transaction_digest(transaction)
        with self._pending_lock:
            self.pending_digests[digest] = None
            if not is_pending:
                del self.pending_digests[digest]

    def get_ledger_account(self, account: int) -> views.Account:
        """Waits for no ack, so it works without matchers. Only the ledger's fields are current."""
        return self._read_ledger_account(account, 0)

    def get_account_settings(self, account: int) -> views.AccountSettings:
        """Returns the defaults before rules version 4."""
        if self.get_rules_version() < FIRST_RULES_VERSION_WITH_KEYS:
            return views.AccountSettings()
        # The settings have no `min_height`, so this read waits for the client's earlier writes.
        self.get_ledger_account(account)
        return decode_json(views.AccountSettings, self.get_json(f"/accounts/{account}/settings"))

    def wait_for_unlock_receipt(
        self, receipt_sequence: int, book_generation: int | None = None
    ) -> views.FinalReceipt:
        """Waits until the receipt of an `Unlock` or a `MoveLocked` is final and the matchers have
        it, by the gateway's word. After the error `unavailable`, it may still settle.

        A sequence from an ack has its `book_generation`. After a forced closure, a plain `int`
        needs that argument.
        """
        if book_generation is None and isinstance(receipt_sequence, views.ReceiptSequence):
            book_generation = receipt_sequence.book_generation
        deadline = time.monotonic() + self.timeout_s
        # A height at which `book_generation` has ended.
        end_height: int | None = None

        def find_receipt() -> views.FinalReceipt | None:
            nonlocal end_height
            status = self._read_status()
            if book_generation is None and status.book_generation > 0:
                raise ValueError(f"receipt_sequence {receipt_sequence} needs its book_generation")
            generation = book_generation or 0
            if end_height is None and status.book_generation > generation:
                end_height = status.height
            receipt = self._find_unlock_receipt(receipt_sequence)
            if receipt is not None and receipt.book_generation < generation:
                raise ValueError(f"book_generation {generation} has no receipt {receipt_sequence}")
            if receipt is not None and receipt.book_generation > generation:
                return views.FinalReceipt("void", receipt.height, generation)
            if receipt is None and end_height is not None and status.indexed_height >= end_height:
                return views.FinalReceipt("void", end_height, generation)
            return receipt

        while (receipt := self._retry_call(find_receipt)) is None:
            if time.monotonic() > deadline:
                raise GatewayError("unavailable", f"receipt {receipt_sequence} is not final yet")
            time.sleep(RETRY_INTERVAL_S)
        height = receipt.height
        if receipt.status != "void":
            self._wait_for_status(
                lambda status: status.log_settlement_height >= height,
                f"an order log that has reached settlement height {height}",
            )
        return receipt

    def _find_unlock_receipt(self, sequence: int) -> views.FinalReceipt | None:
        """Makes one attempt, so that the gateway of the last status answers."""
        try:
            body = self._call(f"/receipts/{_UNLOCK_MARKET}/{sequence}", None, self.timeout_s)
        except GatewayError as error:
            if error.code != "not_found":
                raise
            return None
        return decode_json(views.FinalReceipt, body)

    def submit_transaction(
        self, transaction: Transaction, *, ignore_lock_deadline: bool = False
    ) -> VerifiedTransaction:
        """Returns once a verified block holds the transaction, which executes at most once.

        With `ignore_lock_deadline`, it may be a repetition of a lock with another deadline, or of
        a `TradingKey` with another `expires_at`. A revocation returns once the key cannot trade.
        """
        digest, refusal = compute_transaction_digest(transaction), None
        if isinstance(transaction, SignedOwnerCommand):
            command = transaction.command
            try:
                self.check_operation(command.get_operation())
            except GatewayError as error:
                # With a used nonce, it may have executed earlier, or under rules version 1.
                status = self.get_status()
                account = self._read_ledger_account(command.account, status.height)
                if command.nonce >= max(account.next_nonce, self.get_min_nonce(command.account)):
                    if status.is_settlement_stale:
                        raise TransactionOutcomeUnknownError(digest, error) from error
                    raise
                refusal = GatewayError("transaction_failed", str(error), "sequence_used")
        if digest not in self._first_epochs:
            self._check_signer(transaction)
        known_epoch = self._first_epochs.setdefault(digest, self._verifier.get_validator_epoch())
        try:
            if not refusal:
                self._call_with_retries(
                    "/transactions", borsh=encode_borsh(transaction, Transaction)
                )
        except GatewayError as error:
            refusal = error
        timeout_s = min(self.timeout_s, _FAILURE_PROOF_TIMEOUT_S) if refusal else self.timeout_s
        try:
            verified = self._retry_call(
                lambda: self._fetch_equal_outcome(transaction, ignore_lock_deadline),
                ["not_found"],
                timeout_s,
            )
        except BexleyError as error:
            # Unless the lookup is negative, the transaction itself may have used the sequence.
            is_absent = isinstance(error, GatewayError) and error.code == "not_found"
            if refusal and refusal.reason == "sequence_used" and not is_absent:
                refusal = None
            if refusal and isinstance(transaction, SignedOwnerCommand):
                self._check_not_expired(transaction, refusal, known_epoch)
            raise TransactionOutcomeUnknownError(digest, refusal or error) from error
        if verified.validator_epoch < known_epoch:
            self._confirm_retired_block(digest, verified, known_epoch)
        match transaction, verified.transaction:
            # No block has extended the key's record, so these bytes can execute after its end.
            case SignedKeyedCommand(own), SignedKeyedCommand(first) if (
                refusal and own.expires_at > first.retain_until
            ):
                raise TransactionOutcomeUnknownError(digest, refusal)
        match get_terms(transaction), verified.failure_reason:
            case KeyedOwnerOperation(_, RevokeTradingKey() | SetOwnerKey()), None:
                self._wait_for_revocation(verified)
        self._record_reported_outcome(verified, digest)
        self._first_epochs.pop(digest, None)
        if verified.failure_reason:
            raise verified.create_failure(f" ({refusal})" if refusal else "")
        return verified

    def find_nonce_user(self, signed: SignedOwnerCommand) -> VerifiedTransaction | None:
        """Returns the transaction that has used the nonce. `None` is the gateway's claim."""
        digest = compute_sequence_digest(signed) or b""
        own_digest = compute_transaction_digest(signed)
        return self._peek_outcome(own_digest, lambda: self._fetch_outcome([digest]))

    def _check_not_expired(
        self, signed: SignedOwnerCommand, refusal: GatewayError, min_epoch: int
    ) -> None:
        """Raises `transaction_failed` if verified blocks show that `signed` expired unexecuted."""
        digest, command = compute_transaction_digest(signed), signed.command
        try:
            if not command.has_expired(self.get_status().settlement_time_us):
                return
            if user := self.find_nonce_user(signed):
                # Another process may have repeated it by its nonce.
                other = user.transaction
                has_failed = other and self.compare_terms(signed, other, True) is False
            else:
                if digest not in self._nonce_searches:
                    self._nonce_searches[digest] = NonceSearch.start_search(self, signed)
                search = self._nonce_searches[digest]
                has_failed = search.prove_unused(self._fetch_blocks, min_epoch, self.timeout_s)
        except BexleyError:
            return
        if has_failed:
            self._nonce_searches.pop(digest, None)
            self._first_epochs.pop(digest, None)
            message = f"the transaction expired without executing ({refusal})"
            details = {"code": "transaction_expired"}
            raise GatewayError("transaction_failed", message, "rejected", 0, details)

    def _fetch_blocks(self, height: int) -> list[Block]:
        body = self._call_with_retries(f"/blocks/{height}/proof", ["not_found"])
        range_bytes = decode_json(views.Encoded, body).borsh
        return self._run_verifier(lambda: self._verifier.verify_block_range(height, range_bytes))

    def _check_signer(self, transaction: Transaction) -> None:
        """Validators refuse a wrong key without a block, so after sending it nothing would prove
        the failure. `Trader.sign_operation` has checked the key of a command that expires."""
        terms, sequence = get_terms(transaction), get_sequence(transaction)
        is_checked = isinstance(transaction, SignedOwnerCommand) and not (
            is_identified_by_sequence(transaction)
        )
        if is_checked or isinstance(terms, UnknownVariant):
            return

        def is_unauthorized() -> bool:
            """With a used sequence or key, it may repeat a transaction of an earlier signer."""
            if isinstance(terms, KeyedOwnerOperation):
                account = decode_json(views.Account, self._call(f"/accounts/{terms.account}"))
                key: bytes | None = account.owner_key
                next_sequence = max(account.next_nonce, self.get_min_nonce(terms.account))
            else:
                page = self._call("/assets?" + urlencode(_create_asset_query(terms.asset)))
                asset = _select_asset(page, terms.asset)
                if asset is None:
                    return True
                key = asset.issuer_key
                next_sequence = max(
                    asset.next_deposit_sequence,
                    self._next_sequences.get(terms.asset, 0),
                )
            if key == get_signer_key(transaction):
                return False
            if isinstance(transaction, SignedKeyedCommand):
                idempotency_key = transaction.command.idempotency_key
                if self.find_keyed_transaction(terms, idempotency_key)[0]:
                    return False
            # A later sequence may follow a change of the key that is still in transit.
            return sequence in (None, next_sequence)

        try:
            if not is_unauthorized():
                return
            # The gateway may lack the block that made it the sender's key.
            self.wait_for_next_block()
            if not is_unauthorized():
                return
        except BexleyError:
            return  # The validators decide.
        sender = (
            f"owner key of account {terms.account}"
            if isinstance(terms, KeyedOwnerOperation)
            else f"issuer key of asset {terms.asset}"
        )
        message = f"nothing was sent, because the key is not the {sender}"
        raise GatewayError("transaction_failed", message, "unauthorized")

    def _wait_for_revocation(self, verified: VerifiedTransaction) -> None:
        """Waits until the order log has its block, or the lease of any older ledger has ended."""
        final_at = self._revocation_times.setdefault(verified.digest, time.monotonic())

        def is_effective(status: views.Status) -> bool:
            if status.log_settlement_height >= verified.height:
                return True
            self._rules_read.start_if_due()
            lease_us = min(self._max_lease_us, self._genesis.parameters.receipt_ttl_us // 2)
            return lease_us > 0 and time.monotonic() > final_at + lease_us / 1e6 + _LEASE_MARGIN_S

        try:
            self._wait_for_status(is_effective, "an order log that includes that block")
        except BexleyError as error:
            raise RevocationUnconfirmedError(verified.height, error) from error
        self._revocation_times.pop(verified.digest, None)

    def compare_terms(
        self, own: Transaction, executed: Transaction, ignore_deadline: bool
    ) -> bool | None:
        """Returns whether both make the same payment, or `None` if only their signers can tell."""
        match get_terms(own), get_terms(executed):
            case (
                KeyedIssuerOperation(_, DepositOperation()) as by_owner,
                KeyedIssuerOperation(asset, DepositToAccount(account, amount), reference),
            ) | (
                KeyedIssuerOperation(asset, DepositToAccount(account, amount), reference),
                KeyedIssuerOperation(_, DepositOperation()) as by_owner,
            ):
                operation = DepositOperation(self.get_ledger_account(account).owner_key, amount)
                is_equal = by_owner == KeyedIssuerOperation(asset, operation, reference)
                # A deposit to an owner key credits the parent.
                return is_equal and self.get_account_settings(account).parent is None
        key = self.trader_keys.get(get_signer_key(own))
        return compare_terms(own, executed, key, self.chain_id, ignore_deadline)

    def find_keyed_transaction(
        self, terms: Terms, idempotency_key: bytes
    ) -> tuple[VerifiedTransaction | None, UnixTime]:
        """Returns the first transaction of the sender of `terms` with that key, and the time of the
        ledger that was read. `None` is the gateway's claim."""
        sender = _get_sender_path(terms)
        body = self.get_json(f"{sender}/payments/{idempotency_key.hex()}")
        lookup = decode_json(views.PaymentLookup, body)
        if not lookup.payment:
            return None, lookup.time_us
        digest = lookup.payment.digest
        verified = self._peek_outcome(digest, lambda: self._fetch_outcome([digest]), ["not_found"])
        if not (
            verified
            and isinstance(first := verified.transaction, SignedKeyedCommand)
            and first.command.idempotency_key == idempotency_key
            and not isinstance(first.command.operation, UnknownVariant)
            and _get_sender_path(first.command.operation) == sender
        ):
            message = f"no proof shows that transaction {digest.hex()} has the idempotency key"
            raise TransactionOutcomeUnknownError(digest, ProofError(message))
        return verified, lookup.time_us

    def find_later_success(self, terms: Terms, key: bytes, later_keys: list[bytes]) -> bytes | None:
        """Returns the first of `later_keys` whose success the gateway claims."""

        def read_lookup(key: bytes, **query: str) -> views.PaymentLookup:
            body = self.get_json(f"{_get_sender_path(terms)}/payments/{key.hex()}", **query)
            return decode_json(views.PaymentLookup, body)

        def has_succeeded(key: bytes) -> bool:
            payment = read_lookup(key).payment
            return payment is not None and not payment.failure_reason

        try:
            lookup = read_lookup(key, later_keys=",".join(map(bytes.hex, later_keys)))
        except GatewayError as error:
            # A gateway of release 0.4.0 refuses `later_keys`.
            if error.code != "invalid_argument":
                raise
            return next(filter(has_succeeded, later_keys), None)
        return next((it for it in later_keys if it.hex() in (lookup.succeeded_keys or [])), None)

    def record_signed_withdrawal(self, signed: SignedOwnerCommand) -> None:
        """Another process signs other bytes for it, which `find_transaction` must find too."""
        with self._counter_lock:
            self._signed_withdrawals[compute_transaction_digest(signed)] = signed
            if len(self._signed_withdrawals) > _MAX_SIGNED_WITHDRAWAL_COUNT:
                del self._signed_withdrawals[next(iter(self._signed_withdrawals))]

    def check_operation(self, operation: OwnerOperation) -> None:
        """Raises the error `transaction_failed` for an operation that must not be sent."""
        check_operation(operation, self._genesis, self.get_log_time())

    def is_superseded(self, command: SignedOwnerCommand) -> bool:
        """Resends `command`, and returns whether the gateway claims that another transaction has
        used its nonce. The command stays pending in its `Trader`."""
        try:
            self._call_with_retries("/transactions", borsh=encode_borsh(command, Transaction))
        except GatewayError as error:
            if error.code != "transaction_failed":
                raise
            return error.reason == "sequence_used"
        return False

    def find_transaction(self, digest: bytes) -> VerifiedTransaction | None:
        """`None` is the gateway's claim, and the transaction can still execute after it.

        Once it has returned a `Trader`'s pending payment as a success, an equal call is ambiguous.
        """
        verified = self.peek_transaction(digest)
        if verified:
            self._record_reported_outcome(verified, digest)
        return verified

    def peek_transaction(self, digest: bytes) -> VerifiedTransaction | None:
        """Like `find_transaction`, but a `Trader`'s next equal call stays a repetition."""
        if signed := self._signed_withdrawals.get(digest):
            return self.peek_equal_transaction(signed)
        return self._peek_outcome(digest, lambda: self._fetch_outcome([digest]))

    def peek_equal_transaction(self, transaction: Transaction) -> VerifiedTransaction | None:
        """Also finds another attempt at the same payment, whatever its deadline."""
        digest = compute_transaction_digest(transaction)
        return self._peek_outcome(digest, lambda: self._fetch_equal_outcome(transaction, True))

    def _peek_outcome(
        self,
        digest: bytes,
        fetch_outcome: Callable[[], VerifiedTransaction],
        extra_codes: Collection[str] = (),
    ) -> VerifiedTransaction | None:
        known_epoch = self._first_epochs.get(digest, self._verifier.get_validator_epoch())
        try:
            verified = self._retry_call(fetch_outcome, extra_codes)
        except GatewayError as error:
            if error.code == "not_found":
                return None
            raise
        if verified.validator_epoch < known_epoch:
            self._confirm_retired_block(digest, verified, known_epoch)
        return verified

    def deposit_to_account(
        self,
        issuer_key: SigningKey,
        asset: int,
        account: int,
        amount: int,
        *,
        idempotency_key: str,
        reference: str | None = None,
    ) -> VerifiedTransaction:
        """Credits `account` once for `idempotency_key`. It needs no `deposit_sequence`, so calls
        can be concurrent. `reference` is public. It needs rules version 4."""
        check_reference(reference or "")
        if amount == 0:
            raise GatewayError("transaction_failed", "amount is 0", "invalid_argument")

        def create_terms(key: bytes) -> tuple[Terms, None]:
            operation = DepositToAccount(account, amount)
            return KeyedIssuerOperation(asset, operation, reference or create_reference(key)), None

        return execute_keyed_payment(self, issuer_key, idempotency_key, create_terms)

    def submit_deposit(self, issuer_key: SigningKey, deposit: Deposit) -> VerifiedTransaction:
        """An equal call on this client is a repetition. If another process has used the
        `deposit_sequence` for an equal deposit, it raises `AmbiguousPaymentError`."""
        if not (first_call := self._deposit_calls.get(deposit)):
            height = max(self.get_status().height, self._min_height)
            has_keys = self.get_rules_version() >= FIRST_RULES_VERSION_WITH_KEYS
            first_call = height, secrets.token_bytes(16) if has_keys else None
            with self._counter_lock:
                first_call = self._deposit_calls.setdefault(deposit, first_call)
                if len(self._deposit_calls) > _MAX_DEPOSIT_COUNT:
                    del self._deposit_calls[next(iter(self._deposit_calls))]
        (height, key), plain = first_call, self.sign_deposit(issuer_key, deposit, reference="")
        if key:
            verified = self._submit_drawn_deposit(issuer_key, deposit, plain, key)
            first = verified.transaction
            is_own = isinstance(first, SignedKeyedCommand) and first.command.idempotency_key == key
        else:
            verified = self.submit_transaction(plain)
            is_own = verified.height > height
        if not is_own:
            remedy = (
                "If it is another, use the next deposit_sequence. The reference of sign_deposit or"
                " the idempotency_key of deposit_to_account tells equal deposits apart"
            )
            raise AmbiguousPaymentError(verified.digest, verified.height, remedy)
        return verified

    def _submit_drawn_deposit(
        self, issuer_key: SigningKey, deposit: Deposit, plain: Transaction, key: bytes
    ) -> VerifiedTransaction:
        """Returns the success of any deposit that equals `plain`. Only this client's has `key`."""
        terms = KeyedIssuerOperation(
            deposit.asset, DepositOperation(deposit.owner_key, deposit.amount), ""
        )
        try:
            asset = self.find_asset(deposit.asset)
            is_used = asset and deposit.deposit_sequence < asset.next_deposit_sequence
            verified = self.peek_equal_transaction(plain) if is_used else None
            signed = sign_drawn_command(self, issuer_key, key, terms, deposit.deposit_sequence)
        except BexleyError as error:
            digest = compute_transaction_digest(plain)
            raise TransactionOutcomeUnknownError(digest, error) from error
        if not verified:
            try:
                return self.submit_transaction(signed)
            except TransactionOutcomeUnknownError:
                with contextlib.suppress(BexleyError):
                    verified = self.peek_equal_transaction(plain)
                if not verified:
                    raise
        self._record_reported_outcome(verified, verified.digest)
        if verified.failure_reason:
            raise verified.create_failure()
        return verified

    def sign_deposit(
        self, issuer_key: SigningKey, deposit: Deposit, reference: str | None = None
    ) -> Transaction:
        """`reference` is the payment's public ID, and defaults to a random one. So an equal deposit
        of another process that has read the same `deposit_sequence` is another transaction."""
        if reference is None and self.has_rules_version(FIRST_RULES_VERSION_WITH_REFERENCE):
            reference = f"auto-{secrets.token_hex(16)}"
        if not reference:
            signature = issuer_key.sign_value(SigningDomain.DEPOSIT, self.chain_id, deposit)
            return SignedDeposit(deposit, issuer_key.public_key, signature)
        check_reference(reference)
        operation = DepositOperation(deposit.owner_key, deposit.amount)
        command = IssuerCommand(deposit.asset, deposit.deposit_sequence, operation, reference)
        signature = issuer_key.sign_value(SigningDomain.ISSUER_COMMAND, self.chain_id, command)
        return SignedIssuerCommand(command, issuer_key.public_key, signature)

    def _read_ledger_account(self, account: int, min_height: int) -> views.Account:
        body = self.get_json(f"/accounts/{account}", min_height=max(min_height, self._min_height))
        return decode_json(views.Account, body)

    def _fetch_equal_outcome(
        self, transaction: Transaction, ignore_deadline: bool
    ) -> VerifiedTransaction:
        """Returns the outcome of `transaction`, or of another attempt at the same payment."""
        try:
            return self._fetch_outcome(list_lookup_digests(transaction, ignore_deadline))
        except GatewayError as error:
            if error.code != "not_found":
                raise
            first, terms = None, get_terms(transaction)
            if isinstance(transaction, SignedKeyedCommand):
                if not isinstance(terms, UnknownVariant):
                    key = transaction.command.idempotency_key
                    first = self.find_keyed_transaction(terms, key)[0]
                # The failure of another attempt may be from before the key's retention ended.
                if first and first.failure_reason:
                    raise
            elif is_identified_by_sequence(transaction):
                first = self._fetch_outcome([compute_sequence_digest(transaction) or b""])
            if not (first and first.transaction):
                raise
            is_equal = self.compare_terms(transaction, first.transaction, ignore_deadline)
            if is_equal is None:
                message = f"transaction {first.digest.hex()} withdrew this amount, perhaps for it"
                raise GatewayError("outcome_unknown", message) from None
            if not (is_equal or self._names_replaced_key(transaction, first)):
                raise
            return first

    def _names_replaced_key(self, deposit: Transaction, first: VerifiedTransaction) -> bool:
        """Returns whether `first` is `deposit`, to an account whose owner key has changed since."""
        match get_terms(deposit), first.transaction and get_terms(first.transaction):
            case (
                KeyedIssuerOperation(asset, DepositOperation(owner_key, amount), reference),
                KeyedIssuerOperation(_, DepositToAccount(account)) as executed,
            ) if executed == KeyedIssuerOperation(
                asset, DepositToAccount(account, amount), reference
            ):
                digest = compute_replaced_key_digest(account, owner_key)
                body = self._call(f"/transactions/{digest.hex()}")
                return decode_json(views.TransactionHeight, body).height >= first.height
        return False

    def _fetch_outcome(self, digests: Sequence[bytes]) -> VerifiedTransaction:
        """Returns the verified outcome for the first of `digests` that the gateway has indexed."""
        digest, *other_digests = digests
        try:
            body = self._call(f"/transactions/{digest.hex()}")
        except GatewayError as error:
            if error.code == "not_found" and other_digests:
                return self._fetch_outcome(other_digests)
            raise
        proof = decode_json(views.TransactionLookup, body).proof
        verified = self._run_verifier(
            lambda: self._verifier.verify_transaction_proof(digest, proof)
        )
        self._min_height = max(self._min_height, verified.height)
        return verified

    def _confirm_retired_block(
        self, digest: bytes, verified: VerifiedTransaction, min_epoch: int
    ) -> None:
        """Retired keys can sign any block, so their certificate alone proves no outcome."""

        def fetch_range(height: int) -> bytes:
            body = self._call_with_retries(f"/headers/{height}/proof", ["not_found"])
            return decode_json(views.Encoded, body).borsh

        try:
            self._run_verifier(
                lambda: self._verifier.verify_descendants(verified, min_epoch, fetch_range)
            )
        except BexleyError as error:
            epoch = verified.validator_epoch
            message = f"the proof is of validator epoch {epoch}, which had ended, and {error}"
            raise TransactionOutcomeUnknownError(digest, ProofError(message)) from error


def _get_sender_path(terms: Terms) -> str:
    return (
        f"/accounts/{terms.account}"
        if isinstance(terms, KeyedOwnerOperation)
        else f"/assets/{terms.asset}"
    )
