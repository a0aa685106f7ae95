"""A blocking client of one or more gateways. It verifies fills and transaction outcomes."""

import contextlib
import json
import secrets
import threading
import time
import urllib.parse
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import Future, wait
from dataclasses import replace
from pathlib import Path
from typing import Any, TypeVar

from . import views
from .actions import Action, Place, Request, SignedRequest
from .anchor import DEFAULT_MAX_ANCHOR_AGE_DAYS, AnchorFile
from .chain_clock import ChainClock, is_ahead
from .codec import UnknownVariant, decode_json, encode_borsh
from .errors import (
    BexleyError,
    CodecError,
    GatewayError,
    ProofError,
    RequestOutcomeUnknownError,
    RevocationUnconfirmedError,
    TransactionOutcomeUnknownError,
    UnknownValidatorEpochError,
)
from .gateways import FAILOVER_TIMEOUT_S, Gateways
from .genesis import GenesisHeader
from .keyed_payments import Terms, execute_keyed_payment
from .order_stream import OrderStream
from .receipts import FillId
from .repetitions import compare_terms
from .resent_orders import ResentOrders
from .schedules import CancelSchedules
from .session import (
    FIRST_RULES_VERSION_WITH_SESSIONS,
    MAX_REQUEST_LIFETIME_US,
    Session,
    get_sent_form,
    start_submission,
)
from .signing import SigningDomain, SigningKey
from .stream import RETRY_INTERVAL_S, TEMPORARY_ERROR_CODES, Subscription
from .threads import PeriodicRead, start_call
from .times import LedgerTime, UnixTime
from .transactions import (
    FIRST_RULES_VERSION_WITH_EXPIRY,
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
    compute_sequence_digest,
    compute_transaction_digest,
    get_sequence,
    get_signer_key,
    get_terms,
    is_identified_by_sequence,
    list_lookup_digests,
)
from .unresolved import OrderAttempts, UnresolvedRequests, can_execute
from .verifier import VerifiedFill, VerifiedTransaction, Verifier

# The gateway can learn of a failure before it has indexed the block.
_FAILURE_PROOF_TIMEOUT_S = 5
_AMBIGUOUS_ERROR_CODES = frozenset({"connection_failed", "internal", "outcome_unknown"})
_DEFINITE_ERROR_CODES = frozenset({"request_refused", "request_rejected"})
# After these, the book generation or the log's time may have changed.
_REFRESH_ERROR_CODES = frozenset({"outcome_unknown", "request_refused", "request_rejected"})
# A request's last attempt ends within `result_retention_us`, so that a lookup can follow.
_LAST_ATTEMPT_TIMEOUT_S = 10
# An index that is further behind its gateway has an old ledger clock.
_MAX_INDEX_LAG_BLOCKS = 100
# More lookups than this share a WebSocket.
_LOOKUP_THREAD_COUNT = 64
_RULES_READ_INTERVAL_S = 2
_ANCHOR_CHECK_INTERVAL_S = 60
# Twice a node's default `clock_tolerance_us`.
_LEASE_MARGIN_S = 4
_MAX_SIGNED_WITHDRAWAL_COUNT = 4096
_RESEND_STATUS_INTERVAL_S = 1

_Result = TypeVar("_Result")


class Client:
    """Reads wait for this client's earlier writes, and retry temporary errors for `timeout_s`."""

    def __init__(
        self,
        gateway_url: str | Sequence[str],
        genesis: GenesisHeader,
        timeout_s: float = 30,
        anchor_directory: str | Path | None = None,
        *,
        min_rules_version: int = FIRST_RULES_VERSION_WITH_EXPIRY,
        session_id: int | None = None,
        max_anchor_age_days: float = DEFAULT_MAX_ANCHOR_AGE_DAYS,
    ) -> None:
        """With a list of URLs, calls and subscriptions move to the next when one fails.

        `anchor_directory` defaults to that of the file from which `genesis` was read.
        `min_rules_version` is one that the chain is known to have. No proof shows the version, and
        a gateway that understates it would obtain transactions without an expiry or a reference,
        or requests without a session. `session_id` defaults to a random one.
        """
        self.timeout_s = timeout_s
        self._min_height = self._min_log_height = 0
        self._next_sequences: dict[int, int] = {}
        self._next_nonces: dict[int, int] = {}
        self._rules_version, self._min_rules_version = 1, min_rules_version
        # The validator epoch at each transaction's first submission. Older keys are not trusted.
        self._first_epochs: dict[bytes, int] = {}
        # By digest, the monotonic time at which an unconfirmed revocation was known to be final.
        self._revocation_times: dict[bytes, float] = {}
        # The longest that any gateway has reported, since the matchers may lack a reduction.
        self._max_lease_us = 0
        # By digest, the newest withdrawals that were signed with a chosen nonce.
        self._signed_withdrawals: dict[bytes, SignedOwnerCommand] = {}
        self._counter_lock = threading.Lock()
        # The transactions of this client's traders whose outcome no call has returned.
        self.pending_digests: set[bytes] = set()
        self._genesis, self._verifier = genesis, Verifier(genesis)
        self._handover_lock = threading.Lock()
        self._clock = ChainClock()
        self._book_generation = 0
        self._is_refresh_due = False
        self._refresh_lock = threading.Lock()
        # By account and book generation, the greatest `expires_at` of the acked requests.
        self._acked_expiries: dict[int, dict[int, int]] = {}
        self.unresolved_requests = UnresolvedRequests()
        self._resent_orders = ResentOrders()
        self._schedules = CancelSchedules()
        self.session = Session(session_id, lambda: self._clock.get_log_time())
        self.session.is_active = min_rules_version >= FIRST_RULES_VERSION_WITH_SESSIONS
        self._rules_read = PeriodicRead(
            lambda: self._record_rules(self._call("/rules", None, FAILOVER_TIMEOUT_S)),
            _RULES_READ_INTERVAL_S,
        )
        self._resend_status_due_at = 0.0
        # By public key. They sign only the expired copies that look up a request's ack, and the
        # commitments that identify an encrypted destination.
        self.trader_keys: dict[bytes, SigningKey] = {}
        self.chain_id = self._verifier.chain_id
        directory = anchor_directory or genesis.directory
        self._anchor = (
            AnchorFile(Path(directory), self._verifier, max_anchor_age_days) if directory else None
        )
        self._anchor_renewal = PeriodicRead(self._renew_anchor, _ANCHOR_CHECK_INTERVAL_S)
        urls = [gateway_url] if isinstance(gateway_url, str) else gateway_url
        self._gateways = Gateways(urls, self.chain_id, timeout_s)
        self.get_status()
        self._anchor_renewal.run_now()

    def get_json(self, path: str, **parameters: int | str) -> Any:
        """Returns the JSON of any `GET` under `/v1`, such as `/markets/0/candles`."""
        return self._call_with_retries(path + "?" + urllib.parse.urlencode(parameters))

    def get_status(self) -> views.Status:
        """Moves to a gateway that is ready. Without one, it returns the least stale status."""
        return self._retry_call(self._read_status)

    def get_book_generation(self) -> int:
        """Returns the generation to sign for. It is read again after a request has failed."""
        self._refresh_if_due()
        return max(self._book_generation, self._gateways.get_book_generation())

    def select_book_generation(self, account: int, actions: Sequence[Action]) -> int:
        """Like `get_book_generation`, but no order passes a forced closure that has discarded the
        account's scheduled cancel, until one of the account's requests has failed."""
        self._anchor_renewal.start_if_due()
        if not self.session.is_active:
            self._rules_read.start_if_due()
        generation, log_time = self.get_book_generation(), self.get_log_time()
        return self._schedules.select_generation(account, actions, generation, log_time)

    def get_log_time(self) -> UnixTime:
        """Returns the time from which to compute an expiry: the local one, unless the order log
        is ahead of that."""
        self._refresh_if_due()
        return self._clock.get_log_time()

    def get_settlement_time(self) -> UnixTime:
        """Like `get_log_time`, for the chain on which a transaction expires."""
        self._refresh_if_due()
        return self._clock.get_settlement_time()

    def refresh_log_clock(self, status: views.Status) -> None:
        """Needs a proof, or a false gateway could obtain requests that are valid much later."""
        self._retry_call(lambda: self._read_clock(status))

    def get_ledger_time(self) -> LedgerTime:
        """Returns the ledger clock, from which a lock deadline is computed."""
        status = self._wait_for_status(_has_current_ledger, "a current ledger")
        self.refresh_log_clock(status)
        # It is at most the time since genesis, so a false gateway cannot lock funds for years.
        max_time = max(self._clock.get_settlement_time() - self._genesis.timestamp, 0)
        return min(status.ledger_clock_us, LedgerTime(max_time))

    def list_assets(self) -> list[views.Asset]:
        """No `next_deposit_sequence` is one that this client's deposits have used."""
        assets = decode_json(list[views.Asset], self.get_json("/assets"))
        for index, asset in enumerate(assets):
            sequence = max(asset.next_deposit_sequence, self._next_sequences.get(index, 0))
            assets[index] = replace(asset, next_deposit_sequence=sequence)
        return assets

    def get_rules_version(self) -> int:
        """Returns the highest version that a gateway has reported, since none is ever undone."""
        self._record_rules(self.get_json("/rules"))
        return self._rules_version

    def detect_sessions(self) -> None:
        """Makes one attempt, since a cancel must be possible while no ledger is current."""
        if not self.session.is_active:
            self._rules_read.run_now()

    def require_rules_version(self, version: int, feature: str) -> None:
        if self._rules_version < version and (reported := self.get_rules_version()) < version:
            message = f"{feature} needs rules version {version}; the chain has {reported}"
            raise GatewayError("invalid_argument", message, "rules_not_active")

    def _record_rules(self, body: Any) -> None:
        rules = decode_json(views.Rules, body)
        with self._counter_lock:
            self._rules_version = max(self._rules_version, rules.rules_version)
            self._max_lease_us = max(self._max_lease_us, rules.ledger_lease_us or 0)
        if rules.rules_version >= FIRST_RULES_VERSION_WITH_SESSIONS:
            self.session.is_active = True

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
        self.pending_digests.discard(compute_transaction_digest(transaction))

    def list_markets(self) -> list[views.Market]:
        return decode_json(list[views.Market], self.get_json("/markets"))

    def get_book(self, market: int, depth: int = 100) -> views.Book:
        return decode_json(views.Book, self._read(f"/markets/{market}/book", depth=depth))

    def get_price_bands(self, market: int) -> views.PriceBands:
        return decode_json(views.PriceBands, self.get_json(f"/markets/{market}/price-bands"))

    def get_account(self, account: int) -> views.Account:
        """Raises `syncing` if no gateway has this client's last ack."""

        def read_account() -> views.Account:
            body = self._read(f"/accounts/{account}", min_height=self._min_height)
            return decode_json(views.Account, body)

        view = read_account()
        if view.log_height == 0 and not self.get_status().is_log_stale:
            view = read_account()
        return view

    def get_ledger_account(self, account: int) -> views.Account:
        """Waits for no ack, so it works without matchers. Only the ledger's fields are current."""
        return self._read_ledger_account(account, 0)

    def list_orders(self, account: int) -> list[views.Order]:
        return decode_json(views.OrderList, self._read(f"/accounts/{account}/orders")).orders

    def get_order_history(self, account: int, **parameters: int | str) -> views.OrderHistoryPage:
        """`parameters` are the gateway's: `after`, `before`, `updated_after`, `client_order_id`
        and `limit`. An order that is missing in one of the page's `gaps` is unknown, not absent."""
        body = self._read(f"/accounts/{account}/order-history", **parameters)
        return decode_json(views.OrderHistoryPage, body)

    def get_request_status(self, signed: SignedRequest) -> views.RequestLookup:
        """Sends nothing to the matchers. Only `never_executed` permits signing it again."""
        request = signed.request
        body = self.get_json(
            f"/accounts/{request.account}/requests/{request.request_id}",
            book_generation=request.book_generation,
            expires_at_us=request.expires_at,
        )
        lookup = decode_json(views.RequestLookup, body)
        with self._counter_lock:
            self._min_log_height = max(self._min_log_height, lookup.sequence)
        return lookup

    def get_order(
        self, account: int, client_order_id: int, *, placed_after_us: int | None = None
    ) -> views.OrderLookup:
        """If this client's request for the order got no ack, this can wait until that has expired,
        and returns no earlier closed order with the same ID. `RequestOutcomeUnknownError` means
        that the matchers may have forgotten the order, or show an earlier one instead.

        With `placed_after_us`, it also raises that unless the gateway's records reach back so far.
        """
        deadline, unresolved = time.monotonic() + self.timeout_s, self.unresolved_requests
        while True:
            attempts = unresolved.find_by_order(account, client_order_id)
            body = self._read(f"/accounts/{account}/orders/{client_order_id}")
            lookup = decode_json(views.OrderLookup, body)
            changes = unresolved.list_changes(account, client_order_id)
            if not lookup.order:
                for signed in changes:
                    self._check_retention(signed.request, lookup)
            if not attempts:
                self._check_generation(account, client_order_id, lookup)
            if not lookup.order:
                self._check_absence(account, client_order_id, lookup, placed_after_us)
            resolved = self._resolve_lookup(attempts, lookup) if attempts else lookup
            is_resting = lookup.order and lookup.order.status == "resting"
            excluded = lookup if resolved and lookup.order and not resolved.order else None
            has_live_change = any(can_execute(it.request, lookup) for it in changes)
            may_change = has_live_change and (is_resting or excluded)
            cancels = lookup.order and unresolved.list_cancel_alls(account, lookup.order.market)
            may_cancel = is_resting and any(can_execute(it.request, lookup) for it in cancels or [])
            if resolved and not (may_change or may_cancel):
                if attempts or changes or cancels:
                    # It replaces their acks, so later reads must include it.
                    with self._counter_lock:
                        self._min_log_height = max(self._min_log_height, lookup.sequence)
                if excluded and attempts and attempts.requests:
                    self._check_unchanged(changes, attempts, lookup)
                if not attempts or unresolved.record_decision(
                    account, client_order_id, attempts, excluded
                ):
                    unresolved.remove_expired_changes(account, client_order_id, lookup)
                    return resolved
            if time.monotonic() > deadline:
                message = "the order log has not reached the request's expires_at"
                cause = GatewayError("unavailable", message)
                raise RequestOutcomeUnknownError([client_order_id], cause)
            time.sleep(RETRY_INTERVAL_S)

    def subscribe(self, topic: str, after: str | None = None) -> Subscription:
        """Subscribes to a topic such as `book:0`, after the cursor `after`."""
        cursor = after or self._get_newest_cursor(topic)
        return Subscription(self._gateways, topic, cursor, self.timeout_s)

    def open_order_stream(self) -> OrderStream:
        """Opens a connection that submits requests without waiting for each ack."""
        timeout_s = self._gateways.attempt_timeout_s

        def open_stream(url: str) -> OrderStream:
            def record_error(signed: SignedRequest, error: GatewayError) -> GatewayError:
                self._gateways.report_error(url, error)
                return self._record_request_error(signed, error)

            return OrderStream(
                url,
                timeout_s,
                self._check_resend,
                self._record_ack,
                record_error,
                self._resent_orders.add_requests,
                lambda heights: self._gateways.leave_failed_gateway(url, heights),
            )

        return self._retry_call(lambda: self._gateways.run_attempt(open_stream))

    def wait_for_matchers(self) -> None:
        """Waits until the order log includes this client's transactions, such as a lock."""
        self._wait_for_status(
            lambda status: status.log_settlement_height >= self._min_height,
            f"an order log that has reached settlement height {self._min_height}",
        )

    def wait_for_next_block(self) -> None:
        """Makes later reads include every transaction that was final before the call."""
        first = self.get_status()
        min_time = max(first.server_time_us, first.settlement_time_us + 1)
        self._wait_for_status(
            lambda status: status.settlement_time_us >= min_time,
            f"a settlement block with a timestamp of at least {min_time}",
        )

    def get_fill_proof(self, fill_id: FillId) -> bytes:
        """Waits until the fill is final, and returns its Borsh proof without verifying it."""
        body = self._call_with_retries(f"/fills/{fill_id}/proof", ["not_found"])
        return decode_json(views.Encoded, body).borsh

    def get_verified_fill(self, fill_id: FillId) -> VerifiedFill:
        """Waits until the fill is final, and verifies its proof against the genesis header."""
        proof = self.get_fill_proof(fill_id)
        verified = self._run_verifier(lambda: self._verifier.verify_fill_proof(proof))
        if verified.fill_id != fill_id:
            raise ProofError(f"the proof is of fill {verified.fill_id}; expected {fill_id}")
        return verified

    def submit_request(self, signed: SignedRequest) -> views.RequestAck:
        """Sends the same bytes until they get an answer or expire, so they execute at most once."""
        if first_ack := self._check_resend(get_sent_form(signed)):
            return first_ack
        # Concurrent HTTP calls may overtake each other, so each is its own channel.
        sent, finish_submission = start_submission(signed, channel=object())
        try:
            return self._retry_request(sent)
        finally:
            finish_submission()

    def _retry_request(self, signed: SignedRequest) -> views.RequestAck:
        request = signed.request
        while True:
            is_last = (
                self._clock.get_log_time() + FAILOVER_TIMEOUT_S * 1_000_000 > request.expires_at
            )
            try:
                ack = self._post_request(
                    signed, _LAST_ATTEMPT_TIMEOUT_S if is_last else FAILOVER_TIMEOUT_S
                )
                self._record_ack(request, ack)
            except GatewayError as error:
                failure = self._record_request_error(signed, error)
                is_temporary = error.code in TEMPORARY_ERROR_CODES | _AMBIGUOUS_ERROR_CODES
                # A matcher can lag behind the activation of sessions.
                if error.reason == "unsupported_action" and request.get_session():
                    is_temporary = True
                # Both a gateway with a stale order log and a forced closure cause this code.
                if error.code == "outcome_unknown":
                    is_temporary = self.get_book_generation() <= request.book_generation
                    self._schedules.record_failure(request, self._book_generation)
                retry_at = self._clock.get_log_time() + round(error.retry_after_s * 1e6)
                if retry_at > request.expires_at or not is_temporary:
                    if failure is error:
                        raise
                    raise failure from error
                time.sleep(max(RETRY_INTERVAL_S, error.retry_after_s))
            else:
                return ack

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
            raise TransactionOutcomeUnknownError(digest, refusal or error) from error
        if verified.validator_epoch < known_epoch:
            self._confirm_retired_block(digest, verified, known_epoch)
        match get_terms(transaction), verified.failure_reason:
            case KeyedOwnerOperation(_, RevokeTradingKey() | SetOwnerKey()), None:
                self._wait_for_revocation(verified)
        self.record_final_transaction(verified.transaction or transaction)
        self.pending_digests.discard(digest)
        self._first_epochs.pop(digest, None)
        if reason := verified.failure_reason:
            detail = f" ({refusal})" if refusal else ""
            message = f"{reason} in block {verified.height}{detail}"
            raise GatewayError("transaction_failed", message, reason, 0, verified.failure_details)
        return verified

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
                assets = decode_json(list[views.Asset], self._call("/assets"))
                if terms.asset >= len(assets):
                    return True
                key = assets[terms.asset].issuer_key
                next_sequence = max(
                    assets[terms.asset].next_deposit_sequence,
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
        """`None` is the gateway's claim, and the transaction can still execute after it."""
        verified = self.peek_transaction(digest)
        if verified and verified.transaction:
            self.record_final_transaction(verified.transaction)
        return verified

    def peek_transaction(self, digest: bytes) -> VerifiedTransaction | None:
        """Like `find_transaction`, but the transaction stays pending in its `Trader`."""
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
            return KeyedIssuerOperation(asset, operation, reference or f"auto-{key.hex()}"), None

        return execute_keyed_payment(self, issuer_key, idempotency_key, create_terms)

    def submit_deposit(self, issuer_key: SigningKey, deposit: Deposit) -> VerifiedTransaction:
        """`deposit_sequence` identifies the payment, so every equal call is a repetition."""
        return self.submit_transaction(self.sign_deposit(issuer_key, deposit, reference=""))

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

    def _read_status(
        self, timeout_s: float | None = None, needs_ledger: bool = True
    ) -> views.Status:
        status = self._gateways.select_gateway(timeout_s, needs_ledger)
        acked_generation = self._min_log_height >> views.GENERATION_HEIGHT_BITS
        self._book_generation = max(status.book_generation, acked_generation)
        return status

    def _wait_for_status(
        self, is_expected: Callable[[views.Status], bool], description: str
    ) -> views.Status:
        deadline = time.monotonic() + self.timeout_s
        while not is_expected(status := self.get_status()):
            if time.monotonic() > deadline:
                raise GatewayError("unavailable", f"no gateway has {description}")
            time.sleep(RETRY_INTERVAL_S)
        return status

    def _read_clock(self, status: views.Status, timeout_s: float | None = None) -> None:
        times = (0, 0)
        if is_ahead(max(status.log_time_us, status.settlement_time_us)):
            try:
                proof = decode_json(views.Encoded, self._call("/time/proof", None, timeout_s)).borsh
                times = self._run_verifier(lambda: self._verifier.verify_time_proof(proof))
            except GatewayError as error:
                if error.code != "not_found":
                    raise
        self._clock = ChainClock(*times)

    def _refresh_if_due(self) -> None:
        """After a failure it keeps the last values, which may still serve for a cancel."""
        with self._refresh_lock:
            if self._is_refresh_due or self._clock.is_outdated():
                self._is_refresh_due = False
                try:
                    self._read_clock(self._read_status(FAILOVER_TIMEOUT_S), FAILOVER_TIMEOUT_S)
                except BexleyError:
                    self._clock = self._clock.postpone_refresh()

    def _post_request(self, signed: SignedRequest, timeout_s: float) -> views.RequestAck:
        borsh = encode_borsh(signed)
        try:
            ack = decode_json(views.RequestAck, self._call("/requests", borsh, timeout_s))
        except CodecError as error:
            raise GatewayError("connection_failed", f"the answer is no ack: {error}") from error
        if len(ack.results) != (action_count := len(signed.request.get_actions())):
            message = f"the ack has {len(ack.results)} results for {action_count} actions"
            raise GatewayError("connection_failed", message)
        return ack

    def _record_ack(self, request: Request, ack: views.RequestAck) -> None:
        """Refuses the ack of a closed log, whose orders are gone and whose fills may be void."""
        if request.book_generation < self._gateways.get_book_generation():
            message = f"the ack is of book_generation {request.book_generation}, which has ended"
            raise GatewayError("outcome_unknown", message)
        with self._counter_lock:
            self._min_log_height = max(self._min_log_height, ack.log_height)
            expiries = self._acked_expiries.setdefault(request.account, {})
            generation = request.book_generation
            expiries[generation] = max(expiries.get(generation, 0), request.expires_at)
        self.unresolved_requests.record_ack(request, ack)
        self._resent_orders.record_ack(request, ack)

    def _check_resend(self, signed: SignedRequest) -> views.RequestAck | None:
        """Like `ResentOrders.check_resend`, but retries the lookups until `signed` expires."""

        def fetch_acks(requests: list[Request]) -> set[int]:
            lifetime_s = (signed.request.expires_at - self._clock.get_log_time()) / 1e6
            timeout_s = max(lifetime_s, RETRY_INTERVAL_S)
            self._retry_call(lambda: self._fetch_acks(requests), _AMBIGUOUS_ERROR_CODES, timeout_s)
            return {request.account for request in requests}

        if signed.request in self.unresolved_requests and self._gateways.gateway_count > 1:
            self._compare_generations()
        try:
            return self._resent_orders.check_resend(
                signed.request, fetch_acks, lambda: self._clock.get_log_time()
            )
        except GatewayError as error:
            if ack := self._resent_orders.find_ack(signed.request):
                return ack
            raise self._record_request_error(signed, error) from None

    def _compare_generations(self) -> None:
        """The failure that causes a resend may be the partition that caused a forced closure."""
        if time.monotonic() >= self._resend_status_due_at:
            with contextlib.suppress(BexleyError):
                self._read_status(FAILOVER_TIMEOUT_S, needs_ledger=False)
            self._resend_status_due_at = time.monotonic() + _RESEND_STATUS_INTERVAL_S

    def _fetch_acks(self, requests: list[Request]) -> None:
        """Records the acks of those that have executed. It leaves in `requests` only those whose
        lookup failed, or whose key is not in `trader_keys`."""
        status = self._read_status(FAILOVER_TIMEOUT_S, needs_ledger=False)
        if status.is_log_stale:
            raise GatewayError("unavailable", "no gateway has a current order log", "stale")
        min_expiry = status.log_time_us - self._genesis.parameters.result_retention_us
        retained = [
            request
            for request in requests
            if request.book_generation >= status.book_generation and request.expires_at > min_expiry
        ]
        originals = [request for request in retained if request.public_key in self.trader_keys]
        futures = self._submit_copies(originals, status.log_time_us)
        requests[:] = [it for it in retained if it.public_key not in self.trader_keys]
        failure = None
        for request, future in zip(originals, futures, strict=True):
            try:
                self._record_ack(request, future.result())
            except GatewayError as error:
                if error.code not in _DEFINITE_ERROR_CODES:
                    requests.append(request)
                    failure = error
        if failure:
            raise failure

    def _submit_copies(
        self, requests: list[Request], log_time: int
    ) -> list[Future[views.RequestAck]]:
        """Sends expired copies, which cannot execute, but get the ack of their `request_id`."""

        def sign_copy(request: Request) -> SignedRequest:
            # A session header is invalid with an expiry before its sequence.
            expires_at = UnixTime(min(request.expires_at, log_time - 1))
            copy = replace(request, expires_at=expires_at, actions=request.get_actions())
            key = self.trader_keys[request.public_key]
            return SignedRequest(copy, key.sign_value(SigningDomain.REQUEST, self.chain_id, copy))

        def submit_on_stream(url: str) -> list[Future[views.RequestAck]]:
            with OrderStream(url, FAILOVER_TIMEOUT_S) as stream:
                futures = [stream.submit_request(sign_copy(request)) for request in requests]
                wait(futures, FAILOVER_TIMEOUT_S)
            return futures

        if len(requests) > _LOOKUP_THREAD_COUNT:
            return self._gateways.run_attempt(submit_on_stream)
        return [
            start_call(self._post_request, sign_copy(it), FAILOVER_TIMEOUT_S) for it in requests
        ]

    def _record_request_error(self, signed: SignedRequest, error: GatewayError) -> GatewayError:
        """Returns the exception for the caller. A refusal describes only one attempt."""
        request = signed.request
        if error.code in _REFRESH_ERROR_CODES:
            self._is_refresh_due = True
            self._schedules.record_failure(request, self._book_generation)
        if error.code in _AMBIGUOUS_ERROR_CODES:
            self.unresolved_requests.add_request(signed)
        # Another request's lookup may have found its ack.
        if request in self.unresolved_requests or self._resent_orders.find_ack(request):
            return RequestOutcomeUnknownError(request.list_client_order_ids(), error)
        return error

    def _check_generation(self, account: int, order_id: int, lookup: views.OrderLookup) -> None:
        """A forced closure discards the orders whose retention has not ended."""
        min_expiry = lookup.time_us - self._genesis.parameters.result_retention_us
        for generation, expires_at in self._acked_expiries.get(account, {}).copy().items():
            if not lookup.order and generation < lookup.book_generation and expires_at > min_expiry:
                cause = GatewayError("not_found", f"book_generation {generation} has ended")
                raise RequestOutcomeUnknownError([order_id], cause)

    def _check_absence(
        self, account: int, order_id: int, lookup: views.OrderLookup, placed_after_us: int | None
    ) -> None:
        """Raises if the order may be missing only because the gateway's records start too late."""
        start_time = lookup.absent_after_us
        if start_time is None:
            # A gateway of release 0.3.3 has no history, and its manual defines no order as absent.
            start_time = lookup.time_us + -self._genesis.parameters.result_retention_us
            is_forgotten = False
        else:
            is_forgotten = self.unresolved_requests.has_acked_order(
                account, order_id
            ) and not self.unresolved_requests.find_by_order(account, order_id)
        if is_forgotten or (placed_after_us is not None and placed_after_us < start_time):
            message = f"the gateway has no record of an order that closed before {start_time}"
            raise RequestOutcomeUnknownError([order_id], GatewayError("not_found", message))

    def _resolve_lookup(
        self, attempts: OrderAttempts, lookup: views.OrderLookup
    ) -> views.OrderLookup | None:
        """Returns `None` while one of `attempts` can still execute."""
        order, requests = lookup.order, [signed.request for signed in attempts.requests]
        if not requests:
            if not order or order != attempts.earlier_order:
                return lookup
            if lookup.time_us < attempts.decided_at + self._genesis.parameters.result_retention_us:
                return replace(lookup, order=None)
            message = f"it did not execute, and this is an earlier or an equal later order: {order}"
            cause = GatewayError("not_found", message)
            raise RequestOutcomeUnknownError([order.client_order_id], cause)
        has_retry = len(requests) > 1 or attempts.retry_results
        if order and attempts.is_id_reused is False and not has_retry:
            return lookup
        is_pending = any(can_execute(request, lookup) for request in requests)
        first = min(requests, key=lambda request: request.book_generation)
        if not order:
            self._check_retention(first, lookup)
        elif order.status == "resting":
            if attempts.retry_results or self._describe_forgotten_request(first, lookup):
                return lookup
        elif not is_pending and self._is_earlier_order(order, attempts, lookup):
            return replace(lookup, order=None)
        return None if is_pending else lookup

    def _describe_forgotten_request(
        self, request: Request, lookup: views.OrderLookup
    ) -> str | None:
        """Returns why the matchers no longer have the result of `request`, or `None` if they do."""
        retention_end = request.expires_at + self._genesis.parameters.result_retention_us
        if lookup.book_generation > request.book_generation:
            return f"book_generation {request.book_generation} has ended"
        earliest_time = request.expires_at - MAX_REQUEST_LIFETIME_US
        start_time = None if lookup.order else lookup.absent_after_us
        if start_time is not None and start_time < earliest_time:
            return None  # The gateway's history would have its order.
        if lookup.time_us >= retention_end:
            return f"result_retention_us ended at {retention_end}"
        return None

    def _check_retention(self, request: Request, lookup: views.OrderLookup) -> None:
        if reason := self._describe_forgotten_request(request, lookup):
            message = f"{reason}, so only the account's fills can show it"
            if lookup.order:
                message += f"; the ID's last order may be another request's: {lookup.order}"
            cause = GatewayError("not_found", message)
            raise RequestOutcomeUnknownError(request.list_client_order_ids(), cause)

    def _is_earlier_order(
        self, closed: views.Order, attempts: OrderAttempts, lookup: views.OrderLookup
    ) -> bool:
        """Returns whether no request in `attempts` has executed. It raises unless `closed` is the
        order of the last one that filled or rested, or of any if none did."""
        if attempts.is_id_reused is False and closed.filled_lots:
            return False
        cause = GatewayError("not_found", f"the lookup may show an earlier order: {closed}")
        mismatch = RequestOutcomeUnknownError([closed.client_order_id], cause)
        # A retry that did nothing can replace the record of an attempt that filled.
        has_executed = is_ineffective = False
        for signed in reversed(attempts.requests):
            if retry_result := attempts.retry_results.get(signed.request.request_id):
                has_executed = True
                is_ineffective = is_ineffective or _may_have_placed(retry_result, closed)
            # No earlier order had the ID, and no retry accounts for `closed`.
            is_first = attempts.is_id_reused is False and signed is attempts.requests[0]
            if is_first and not (is_ineffective or attempts.is_truncated):
                return False
            self._check_retention(signed.request, lookup)
            for result in reversed(self._fetch_order_results(signed, closed.client_order_id)):
                is_match = _may_have_placed(result, closed)
                if result.filled_lots or result.resting_lots:
                    if is_ineffective or not is_match:
                        raise mismatch
                    return False
                has_executed, is_ineffective = True, is_ineffective or is_match
        if attempts.is_truncated or (has_executed and not is_ineffective):
            raise mismatch
        return not has_executed

    def _check_unchanged(
        self, changes: list[SignedRequest], absent: OrderAttempts, lookup: views.OrderLookup
    ) -> None:
        """Raises if one of the expired `changes` may have closed the order of `lookup`."""
        for signed in (it for it in changes if it not in absent.requests):
            self._check_retention(signed.request, lookup)
            ack = self._fetch_retained_ack(signed)
            if ack and any(result.type != "error" for result in ack.results):
                message = f"an amend or cancel executed, but no order was placed: {lookup.order}"
                cause = GatewayError("not_found", message)
                raise RequestOutcomeUnknownError(signed.request.list_client_order_ids(), cause)

    def _fetch_retained_ack(self, expired: SignedRequest) -> views.RequestAck | None:
        """A resend of an expired request executes nothing, and gets its retained ack."""
        try:
            return self._retry_call(lambda: self._post_request(expired, _LAST_ATTEMPT_TIMEOUT_S))
        except GatewayError as error:
            if error.code in _DEFINITE_ERROR_CODES:
                return None
            order_ids = expired.request.list_client_order_ids()
            raise RequestOutcomeUnknownError(order_ids, error) from error

    def _fetch_order_results(
        self, expired: SignedRequest, order_id: int
    ) -> list[views.ActionResult]:
        if not (ack := self._fetch_retained_ack(expired)):
            return []
        return [
            result
            for action, result in zip(expired.request.actions, ack.results, strict=False)
            if isinstance(action, Place) and action.client_order_id == order_id
        ]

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
            if not is_equal:
                raise
            return first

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

    def _run_verifier(self, verify: Callable[[], _Result]) -> _Result:
        """Follows the validators to the proof's epoch, if that is new."""
        try:
            return verify()
        except UnknownValidatorEpochError as error:
            with self._handover_lock:
                while (epoch := self._verifier.get_validator_epoch()) < error.epoch:
                    body = self.get_json(f"/validators/handovers/{epoch}")
                    if not (page := decode_json(list[views.Encoded], body)):
                        raise
                    for handover in page:
                        self._verifier.add_handover(handover.borsh)
                if self._anchor:
                    self._anchor.store_anchor()
        return verify()

    def _renew_anchor(self) -> None:
        """Only a block of the newest validators shows that they have not retired."""
        if self._anchor and self._anchor.is_renewal_due():
            body = self._call("/time/proof", None, FAILOVER_TIMEOUT_S)
            proof = decode_json(views.Encoded, body).borsh
            _, block_time = self._run_verifier(lambda: self._verifier.verify_time_proof(proof))
            with self._handover_lock:
                self._anchor.store_anchor(block_time)

    def _get_newest_cursor(self, topic: str) -> str | None:
        """Without a cursor, a disconnection before the first message would leave a gap."""
        match topic.split(":"):
            case ["blocks"]:
                return str(self.get_status().indexed_height)
            case ["trades", market]:
                page = self.get_json(f"/markets/{market}/trades", limit=1)
            case ["fills", account]:
                page = self.get_json(f"/accounts/{account}/fills", limit=1)
            case _:
                return None  # The other topics start with a snapshot.
        fills = decode_json(views.FillPage, page).fills
        return fills[-1].id if fills else "start"

    def _read(self, path: str, **parameters: int | str) -> Any:
        return self.get_json(path, min_log_height=self._min_log_height, **parameters)

    def _call_with_retries(
        self,
        path: str,
        extra_codes: Collection[str] = (),
        timeout_s: float | None = None,
        borsh: bytes | None = None,
    ) -> Any:
        return self._retry_call(lambda: self._call(path, borsh), extra_codes, timeout_s)

    def _retry_call(
        self,
        call: Callable[[], _Result],
        extra_codes: Collection[str] = (),
        timeout_s: float | None = None,
    ) -> _Result:
        deadline = time.monotonic() + (timeout_s or self.timeout_s)
        while True:
            try:
                return call()
            except GatewayError as error:
                is_temporary = error.code in TEMPORARY_ERROR_CODES or error.code in extra_codes
                if not is_temporary or time.monotonic() > deadline:
                    raise
            time.sleep(RETRY_INTERVAL_S)

    def _call(self, path: str, borsh: bytes | None = None, timeout_s: float | None = None) -> Any:
        self._anchor_renewal.start_if_due()
        body = None if borsh is None else json.dumps({"borsh": borsh.hex()}).encode()
        return self._gateways.call_path(path, body, timeout_s)


def _get_sender_path(terms: Terms) -> str:
    return (
        f"/accounts/{terms.account}"
        if isinstance(terms, KeyedOwnerOperation)
        else f"/assets/{terms.asset}"
    )


def _may_have_placed(result: views.ActionResult, closed: views.Order) -> bool:
    """A rejection or an unfilled `ioc` does not replace the record of an earlier order."""
    if result.type == "error":
        return closed.status == "rejected"
    return bool(result.resting_lots) or (result.filled_lots or 0) == closed.filled_lots


def _has_current_ledger(status: views.Status) -> bool:
    """If a current order log has no later settlement block, the ledger clock is paused."""
    is_paused = not status.is_log_stale and status.log_settlement_height <= status.height
    is_indexed = status.height - status.indexed_height <= _MAX_INDEX_LAG_BLOCKS
    return is_indexed and (is_paused or not status.is_settlement_stale)
