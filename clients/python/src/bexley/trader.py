"""Signs and submits the requests and owner commands of one account."""

import contextlib
import secrets
import threading
import time
import warnings
from dataclasses import dataclass, replace
from functools import partial

from . import views
from .actions import (
    Action,
    AmendTotal,
    FenceAccount,
    Gtc,
    Ioc,
    MoveLocked,
    Place,
    PlaceWithOptions,
    Request,
    ScheduleSessionCancel,
    SelfTradeMode,
    Side,
    SignedRequest,
    SuspendKey,
    TimeInForce,
    Trigger,
    Unlock,
    has_order,
)
from .client import Client
from .destinations import KeySalt, NonceSalt, Salt, encrypt_withdrawal
from .errors import (
    ActionError,
    AmbiguousPaymentError,
    BexleyError,
    GatewayError,
    LockDeadlineError,
    PublicDestinationWarning,
    TransactionOutcomeUnknownError,
)
from .keyed_payments import Attempt, AttemptHook, Terms, execute_keyed_payment
from .receipts import FillId
from .session import FIRST_RULES_VERSION_WITH_SESSIONS
from .session_switch import SessionSwitch
from .shortfalls import FundedPayment
from .signing import SigningDomain, SigningKey
from .threads import start_call
from .transactions import (
    FIRST_RULES_VERSION_WITH_EXPIRY,
    FIRST_RULES_VERSION_WITH_KEYS,
    CreateSubaccount,
    EnableAutomaticLock,
    ExpiringOperation,
    KeyedOwnerOperation,
    Lock,
    OwnerCommand,
    OwnerOperation,
    RevokeTradingKey,
    SetCancelAfterClosure,
    SetLockDeadline,
    SignedOwnerCommand,
    TradingKey,
    Transfer,
    Withdraw,
    compute_transaction_digest,
    describe_invalid_destination,
    is_identified_by_sequence,
    remove_deadline,
)
from .verifier import VerifiedTransaction

_REQUEST_LIFETIME_US = 10_000_000
_COMMAND_LIFETIME_US = 3_600_000_000
# A repeated lock accepts a deadline that is this much earlier than its own.
_LOCK_DEADLINE_TOLERANCE_US = 10_000_000
# A repeated key may expire earlier by this fraction of its lifetime, which an outage consumed.
_KEY_LIFETIME_TOLERANCE = 0.01
# A random part of the expiry keeps two payments apart that have an equal operation and nonce.
_EXPIRY_JITTER_US = 1_000_000
# After this time without an equal call, another process may have looked a pending payment up, so
# the next one is a repetition only if the payment has not succeeded yet.
_MAX_RETRY_INTERVAL_S = 300
# How a block reports the revocation of an absent key, under rules version 1 and later ones.
_UNKNOWN_TRADING_KEY_REASONS = ("invalid_argument", "rejected")
_VERSION_4_OPERATIONS = (SetCancelAfterClosure, EnableAutomaticLock, CreateSubaccount)
_STATE_CHANGES = (SetLockDeadline, TradingKey, RevokeTradingKey, *_VERSION_4_OPERATIONS)


@dataclass(frozen=True)
class PlacedOrder:
    """The ack of an order. Its fills are matched, but not yet final."""

    client_order_id: int
    resting_lots: int
    filled_lots: int
    fill_ids: list[FillId]
    # Only an order with options has these: the fills' quote atoms, and what `replaces` had filled.
    filled_quote: int | None = None
    replaced_filled_lots: int | None = None


class Trader:
    """`key` is the account's owner key, or a trading key, which can only trade."""

    def __init__(self, client: Client, account: int, key: SigningKey) -> None:
        self.account = account
        self._client, self._key = client, key
        client.refresh_log_clock(client.get_status())
        client.detect_sessions()
        self._pending_commands: dict[OwnerOperation, list[SignedOwnerCommand]] = {}
        # The monotonic time of each pending operation's last submission or equal call.
        self._submission_times: dict[OwnerOperation, float] = {}
        # The nonces that were passed for a pending operation, and were signed without an expiry.
        self._other_nonces: dict[OwnerOperation, set[int]] = {}
        # The success of each revocation whose second execution has no outcome yet.
        self._first_revocations: dict[OwnerOperation, VerifiedTransaction] = {}
        self._operation_lock = threading.Lock()
        client.trader_keys[key.public_key] = key

    def sign_actions(self, actions: list[Action]) -> SignedRequest:
        """Signs 1 to 256 actions, with a random `request_id` and an expiry in 10 s.

        Its first submission adds the session header, and each later one sends the same bytes.
        """
        return self._sign_actions(list(actions), None)

    def _sign_actions(self, actions: list[Action], request_id: int | None) -> SignedRequest:
        """The request keeps `actions`, so it must be a copy of the caller's list."""
        client, session = self._client, self._client.session
        if not (session.is_active or session.is_rules_version_unknown):
            for action in actions:
                if isinstance(
                    action,
                    (ScheduleSessionCancel, FenceAccount, SuspendKey, PlaceWithOptions, MoveLocked),
                ):
                    feature = type(action).__name__
                    client.require_rules_version(FIRST_RULES_VERSION_WITH_SESSIONS, feature)
        request = Request(
            book_generation=client.select_book_generation(self.account, actions),
            account=self.account,
            public_key=self._key.public_key,
            request_id=secrets.randbits(64) if request_id is None else request_id,
            expires_at=session.compute_expiry(client.get_log_time(), _REQUEST_LIFETIME_US),
            actions=actions,
        )
        return session.sign_request(request, self._sign_request)

    def _sign_request(self, borsh: bytes) -> bytes:
        return self._key.sign_borsh(SigningDomain.REQUEST, self._client.chain_id, borsh)

    def start_cancel_on_disconnect(self, timeout_s: float = 10) -> SessionSwitch:
        """Has this `Client`'s orders in the account cancelled `timeout_s` after its last contact.

        While the switch is not armed, an order that can rest fails with `switch_not_armed`.
        """
        return SessionSwitch(self._client, self.account, self.submit_action, timeout_s)

    def submit_actions(self, actions: list[Action]) -> list[views.ActionResult]:
        """Returns one result per action. A rejected action has the `type` `error`."""
        return self._submit_actions(list(actions), None)[1].results

    def submit_action(self, action: Action) -> views.ActionResult:
        """Raises `ActionError` if the matchers reject the action."""
        return self._submit_single_action(action)[1]

    def _submit_actions(
        self, actions: list[Action], request_id: int | None
    ) -> tuple[Request, views.RequestAck]:
        # Signing may wait for a status, and a later cancel must not get the lower sequence.
        with self._client.session.reserve_position(self.account, has_order(actions)) as position:
            signed = self._sign_actions(actions, request_id)
            return signed.request, self._client.submit_reserved_request(signed, position)

    def _submit_single_action(
        self, action: Action, request_id: int | None = None
    ) -> tuple[Request, views.ActionResult]:
        request, ack = self._submit_actions([action], request_id)
        [result] = ack.results
        if result.type == "error":
            raise ActionError(str(result.reason), str(result.message), result.details)
        return request, result

    def place_order(
        self,
        market: int,
        side: Side,
        *,
        price_ticks: int,
        quantity_lots: int | None = None,
        time_in_force: TimeInForce | None = None,
        self_trade_mode: SelfTradeMode = SelfTradeMode.CANCEL_MAKER,
        client_order_id: int | None = None,
        trigger: Trigger | None = None,
        oco_with: int | None = None,
        replaces: int | None = None,
        max_quote_atoms: int | None = None,
    ) -> PlacedOrder:
        """`client_order_id` defaults to a random value, and `time_in_force` to `Gtc`. With
        `max_quote_atoms`, that default is `Ioc`, and `quantity_lots` is an optional upper bound."""
        if quantity_lots is None and max_quote_atoms is None:
            raise TypeError("place_order needs quantity_lots or max_quote_atoms")
        order_id = secrets.randbits(63) if client_order_id is None else client_order_id
        time_in_force = time_in_force or (Gtc() if max_quote_atoms is None else Ioc())
        lots = 2**64 - 1 if quantity_lots is None else quantity_lots
        terms = (order_id, market, side, time_in_force, self_trade_mode, price_ticks, lots)
        options = (trigger, oco_with, replaces, max_quote_atoms)
        has_options = any(option is not None for option in options)
        order = PlaceWithOptions(*terms, *options) if has_options else Place(*terms)
        try:
            return self._submit_order_action(order)
        finally:
            if client_order_id is None:
                self._client.unresolved_requests.mark_unique_id(self.account, order_id)

    def amend_order(
        self, market: int, client_order_id: int, *, price_ticks: int, total_quantity_lots: int
    ) -> PlacedOrder:
        """Sets the most that the order fills in all, and cancels it if it has filled that much."""
        action = AmendTotal(client_order_id, market, price_ticks, total_quantity_lots)
        return self._submit_order_action(action)

    def _submit_order_action(self, action: Place | AmendTotal) -> PlacedOrder:
        request, result = self._submit_single_action(action)
        generation = request.book_generation
        first_sequence = result.first_fill_sequence or 0
        sequences = range(first_sequence, first_sequence + (result.fill_count or 0))
        fill_ids = [FillId(generation, action.market, sequence) for sequence in sequences]
        resting_lots, filled_lots = result.resting_lots or 0, result.filled_lots or 0
        return PlacedOrder(
            action.client_order_id,
            resting_lots,
            filled_lots,
            fill_ids,
            result.filled_quote,
            result.replaced_filled_lots,
        )

    def execute_operation(
        self,
        operation: OwnerOperation,
        nonce: int | None = None,
        *,
        idempotency_key: str | None = None,
    ) -> VerifiedTransaction:
        """Needs the owner key. `nonce` defaults to the account's next.

        After an unknown outcome, the same operation without `nonce` resends the same transaction.
        It raises `AmbiguousPaymentError` if a lookup in this process has returned that payment's
        success, or if the payment has succeeded and the last equal call was over 5 minutes ago.
        One that sets state then executes again, if a later command may have overwritten it.
        A payment with an `idempotency_key` executes once in 24 hours, whichever process repeats it.
        Under an automatic lock, a payment without `nonce` unlocks the funds that it lacks.
        """
        execute = partial(self._dispatch_operation, operation, nonce, idempotency_key)
        if nonce is None and isinstance(operation, (Transfer, Withdraw)):
            payment = FundedPayment(
                self._client, self.account, self._key, operation, self._submit_unlock
            )
            return payment.execute_with_unlocks(execute)
        return execute(None)

    def _submit_unlock(self, unlock: Unlock, request_id: int | None) -> views.ActionResult:
        return self._submit_single_action(unlock, request_id)[1]

    def enable_automatic_lock(self) -> VerifiedTransaction:
        """Executes `EnableAutomaticLock`, and waits until orders can spend the funds."""
        verified = self.execute_operation(EnableAutomaticLock())
        self._client.wait_for_matchers()
        return verified

    def create_subaccount(self, name: str) -> "Trader":
        """Returns the trader of the sub-account with `name`, which it opens if there is none."""
        account = self.execute_operation(CreateSubaccount(name)).account
        assert account is not None
        self._client.wait_for_matchers()
        return Trader(self._client, account, self._key)

    def move_locked_funds(self, recipient: int, asset: int, amount: int) -> int:
        """Returns the receipt's sequence, for `Client.wait_for_unlock_receipt`."""
        sequence = self.submit_action(MoveLocked(recipient, asset, amount)).receipt_sequence
        assert sequence is not None
        return sequence

    def _dispatch_operation(
        self,
        operation: OwnerOperation,
        nonce: int | None,
        idempotency_key: str | None,
        prepare_attempt: AttemptHook | None,
    ) -> VerifiedTransaction:
        if idempotency_key is not None:
            return self._execute_keyed_operation(operation, nonce, idempotency_key, prepare_attempt)
        if isinstance(operation, _VERSION_4_OPERATIONS):
            feature = type(operation).__name__
            self._client.require_rules_version(FIRST_RULES_VERSION_WITH_KEYS, feature)
        has_returned = threading.Event()
        if isinstance(operation, RevokeTradingKey) and self._client.session.is_active:
            # It needs no validator, so it waits neither for the ledger nor for other operations.
            start_call(self._suspend_key, operation.public_key, nonce, has_returned)
        try:
            return self._execute_with_nonce(operation, nonce, prepare_attempt)
        finally:
            has_returned.set()

    def _execute_with_nonce(
        self, operation: OwnerOperation, nonce: int | None, prepare_attempt: AttemptHook | None
    ) -> VerifiedTransaction:
        # Two threads that read the same nonce could not both pay.
        with self._operation_lock:
            attempts = self._pending_commands.get(remove_deadline(operation), [])
            if nonce is None and isinstance(operation, _STATE_CHANGES) and attempts:
                return self._repeat_state_change(operation, attempts[0].command.nonce)
            self._first_revocations.pop(operation, None)
            if nonce is None:
                self._check_unreported(remove_deadline(operation), attempts)
                if attempts and self._is_nonce_taken(attempts):
                    self._remove_attempts(remove_deadline(operation))
            verified = self._execute_locked_operation(operation, nonce, prepare_attempt)
            if (
                isinstance(operation, Lock)
                and verified.lock_deadline is not None
                and operation.lock_deadline > verified.lock_deadline + _LOCK_DEADLINE_TOLERANCE_US
            ):
                if nonce is None:
                    self._extend_resent_lock(operation, verified, attempts)
                elif not self._has_lock_duration(operation, verified):
                    raise LockDeadlineError(verified.height, verified.lock_deadline)
            if not self._has_key_lifetime(operation, verified):
                message = (
                    f"nonce {nonce} added this key in block {verified.height} with another"
                    " expires_at; execute it without a nonce to change that"
                )
                raise GatewayError("transaction_failed", message, "sequence_used")
            return verified

    def forget_payment(self, digest: bytes) -> None:
        """Makes the next equal operation a new payment, although that with `digest` may execute."""
        with self._operation_lock:
            for key, attempts in list(self._pending_commands.items()):
                if digest in map(compute_transaction_digest, attempts):
                    self._remove_attempts(key)

    def _check_unreported(self, key: OwnerOperation, attempts: list[SignedOwnerCommand]) -> None:
        """One success must not be reported as two payments, and a repetition must not pay again."""
        now = time.monotonic()
        is_late = now - self._submission_times.get(key, now) > _MAX_RETRY_INTERVAL_S
        for digest in map(compute_transaction_digest, attempts):
            if is_late and isinstance(key, (Transfer, Withdraw, Lock)):
                try:
                    self._client.find_transaction(digest)
                except BexleyError as error:
                    raise TransactionOutcomeUnknownError(digest, error) from error
            if success := self._client.pending_digests.get(digest):
                remedy = (
                    f"For a new payment, first call forget_payment with digest {digest.hex()}, or"
                    " use an idempotency_key"
                )
                raise AmbiguousPaymentError(digest, success.height, remedy)
        if attempts:
            # This call can fail before its resend, as in an outage.
            self._submission_times[key] = now

    def _is_nonce_taken(self, attempts: list[SignedOwnerCommand]) -> bool:
        """Returns whether a verified block shows that another transaction has used their nonce.
        Without an expiry, an equal one is the same payment."""
        if not isinstance(attempts[0].command.operation, ExpiringOperation):
            return False
        try:
            user = self._client.find_nonce_user(attempts[0])
        except BexleyError:
            return False
        if not (user and user.transaction) or user.transaction in attempts:
            return False
        # The caller may have repeated the payment with this nonce, as after a restart.
        if is_identified_by_sequence(user.transaction) and (
            self._client.compare_terms(attempts[0], user.transaction, True) is not False
        ):
            return False
        self._client.record_final_transaction(user.transaction)
        return True

    def _execute_keyed_operation(
        self,
        operation: OwnerOperation,
        nonce: int | None,
        text: str,
        prepare_attempt: AttemptHook | None,
    ) -> VerifiedTransaction:
        if nonce is not None or not isinstance(operation, (Transfer, Withdraw, Lock)):
            message = "idempotency_key needs a Transfer, a Withdraw or a Lock, and no nonce"
            raise GatewayError("invalid_argument", message)
        self._client.check_operation(operation)

        def create_terms(key: bytes) -> tuple[Terms, int | None]:
            terms = KeyedOwnerOperation(
                self.account, self._encrypt_destination(operation, KeySalt(key))
            )
            if not isinstance(operation, Lock):
                return terms, None
            next_nonce = self._client.get_ledger_account(self.account).next_nonce
            return terms, max(next_nonce, self._client.get_min_nonce(self.account))

        # Only a lock needs a nonce, so other payments are concurrent.
        with self._operation_lock if isinstance(operation, Lock) else contextlib.nullcontext():
            verified = execute_keyed_payment(
                self._client, self._key, text, create_terms, prepare_attempt
            )
        if isinstance(operation, Lock) and not self._has_lock_duration(operation, verified):
            raise LockDeadlineError(verified.height, verified.lock_deadline or 0)
        return verified

    def _suspend_key(
        self, public_key: bytes, nonce: int | None, has_returned: threading.Event
    ) -> None:
        """A failure is harmless, since the revocation itself waits for the matchers."""
        account = self._client.get_ledger_account(self.account)
        is_listed = views.ListedKey(public_key) in (account.trading_keys or [])
        # After a late read, or with a used `nonce`, the key may have been added again since.
        if is_listed and nonce in (None, account.next_nonce) and not has_returned.is_set():
            self.submit_action(SuspendKey(public_key, account.next_nonce))

    def _encrypt_destination(self, operation: OwnerOperation, salt: Salt) -> OwnerOperation:
        """An invalid destination stays as it is, so that `Client.check_operation` refuses it."""
        if not isinstance(operation, Withdraw) or describe_invalid_destination(
            operation.destination
        ):
            return operation
        client, asset = self._client, None
        if client.get_rules_version() >= FIRST_RULES_VERSION_WITH_KEYS:
            asset = client.find_asset(operation.asset)
        if asset and (key := asset.encryption_key):
            return encrypt_withdrawal(
                self._key, client.chain_id, self.account, operation, salt, key
            )
        message = (
            f"asset {operation.asset} has no encryption key, so the destination will be public"
            " for ever"
        )
        warnings.warn(message, PublicDestinationWarning, stacklevel=2)
        return operation

    def _has_key_lifetime(self, requested: OwnerOperation, verified: VerifiedTransaction) -> bool:
        """Returns `False` if the key of `verified` has a later expiry or a shorter lifetime."""
        if not isinstance(verified.transaction, SignedOwnerCommand):
            return True
        match requested, verified.transaction.command.get_operation():
            case TradingKey(_, int(requested_expiry)), TradingKey(_, int(executed_expiry)):
                now = max(self._client.get_settlement_time(), verified.timestamp)
                min_lifetime_us = (requested_expiry - now) * (1 - _KEY_LIFETIME_TOLERANCE)
                min_expiry = min(verified.timestamp + min_lifetime_us, requested_expiry)
                return min_expiry <= executed_expiry <= requested_expiry
        return True

    def _repeat_state_change(self, operation: OwnerOperation, nonce: int) -> VerifiedTransaction:
        """Resends the pending command with `nonce`, and signs another if that one is outdated."""
        try:
            first = self._execute_locked_operation(operation, None)
        except GatewayError as error:
            if error.code != "transaction_failed" and error.reason != "sequence_used":
                raise
            self._remove_attempts(remove_deadline(operation))
        else:
            if self._has_key_lifetime(operation, first) and self._is_last_nonce(nonce):
                return first
            if isinstance(operation, RevokeTradingKey):
                self._first_revocations[operation] = first
        try:
            return self._execute_locked_operation(operation, None)
        except GatewayError as error:
            if (
                operation in self._first_revocations
                and error.code == "transaction_failed"
                and error.reason in _UNKNOWN_TRADING_KEY_REASONS
            ):
                return self._first_revocations.pop(operation)
            raise

    def _is_last_nonce(self, nonce: int) -> bool:
        """Returns whether the gateway confirms that the account has used no later nonce."""
        try:
            self._client.wait_for_next_block()
            next_nonce = self._client.get_ledger_account(self.account).next_nonce
        except BexleyError:
            return False
        return max(next_nonce, self._client.get_min_nonce(self.account)) <= nonce + 1

    def _has_lock_duration(self, lock: Lock, verified: VerifiedTransaction) -> bool:
        """Compares durations, because a repetition computes its deadline from a later clock."""
        if lock.lock_deadline <= (verified.lock_deadline or 0) + _LOCK_DEADLINE_TOLERANCE_US:
            return True
        elapsed_us = max(self._client.get_status().ledger_clock_us - verified.ledger_clock, 0)
        min_deadline = lock.lock_deadline - elapsed_us - _LOCK_DEADLINE_TOLERANCE_US
        if min_deadline <= (verified.lock_deadline or 0):
            return True
        account = self._client.get_ledger_account(self.account)
        return min_deadline <= account.lock_deadline_us or self._has_automatic_lock()

    def _has_automatic_lock(self) -> bool:
        return self._client.get_account_settings(self.account).has_automatic_lock

    def _extend_resent_lock(
        self, lock: Lock, verified: VerifiedTransaction, attempts: list[SignedOwnerCommand]
    ) -> None:
        """Signs only the nonce after the lock's, so it cannot undo a deadline that was set since.
        After a failure, `attempts` are pending again, so that a repetition locks nothing."""
        client, nonce = self._client, attempts[0].command.nonce + 1
        try:
            account = client.get_ledger_account(self.account)
            min_deadline = lock.lock_deadline - _LOCK_DEADLINE_TOLERANCE_US
            if account.lock_deadline_us >= min_deadline or self._has_automatic_lock():
                return
            is_next = max(account.next_nonce, client.get_min_nonce(self.account)) == nonce
            if not is_next or account.lock_deadline_us < client.get_ledger_time():
                raise LockDeadlineError(verified.height, verified.lock_deadline or 0)
            extension = self._add_expiry(SetLockDeadline(lock.lock_deadline))
            client.submit_transaction(self._sign_command(nonce, extension))
        except BexleyError as error:
            self._pending_commands[remove_deadline(lock)] = attempts
            self._mark_pending(remove_deadline(lock), attempts)
            if isinstance(error, LockDeadlineError):
                raise
            cause = BexleyError(f"its lock_deadline is not raised yet: {error}")
            raise TransactionOutcomeUnknownError(verified.digest, cause) from error

    def _mark_pending(self, key: OwnerOperation, attempts: list[SignedOwnerCommand]) -> None:
        self._submission_times[key] = time.monotonic()
        for signed in attempts:
            self._client.set_pending(signed, True)

    def _execute_locked_operation(
        self,
        operation: OwnerOperation,
        nonce: int | None,
        prepare_attempt: AttemptHook | None = None,
    ) -> VerifiedTransaction:
        key = remove_deadline(operation)
        attempts = self._pending_commands.get(key, [])
        is_new_payment = not attempts and nonce is None
        if is_new_payment:
            self._client.check_operation(operation)
        if not attempts:
            signed = self.sign_operation(operation, nonce)
            if prepare_attempt and prepare_attempt(Attempt()):
                signed = self.sign_operation(operation, nonce)
            attempts = self._pending_commands[key] = [signed]
        elif nonce is not None and nonce != attempts[0].command.nonce:
            other_nonces = self._other_nonces.setdefault(key, set())
            if (
                nonce < attempts[0].command.nonce
                or nonce in other_nonces
                or not self._is_nonce_lost(attempts)
            ):
                # It is another payment than the pending one, which stays pending.
                other_nonces.add(nonce)
                signed = self._sign_command(nonce, operation)
                return self._client.submit_transaction(signed, ignore_lock_deadline=True)
            # Without an expiry, another process's equal payment would count as this one.
            has_expiry = isinstance(attempts[0].command.operation, ExpiringOperation)
            signed = self._sign_command(
                nonce, self._add_expiry(operation) if has_expiry else operation
            )
            self._remove_attempts(key)
            attempts = self._pending_commands[key] = [signed]
            self._other_nonces[key] = other_nonces
        command = self._select_command(operation, attempts)
        self._mark_pending(key, attempts)
        try:
            verified = self._client.submit_transaction(
                command, ignore_lock_deadline=not is_new_payment
            )
        except GatewayError as error:
            if error.code == "transaction_failed":
                self._remove_attempts(key)
            elif nonce is not None and error.reason == "sequence_used":
                self._check_no_equal_command(nonce, operation)
            raise
        self._remove_attempts(key)
        if is_new_payment and verified.digest not in map(compute_transaction_digest, attempts):
            # A gateway that understates the nonce and the rules version has an earlier proof.
            message = f"transaction {verified.digest.hex()} used nonce {command.command.nonce}"
            raise GatewayError("transaction_failed", message, "sequence_used")
        return verified

    def _check_no_equal_command(self, nonce: int, operation: OwnerOperation) -> None:
        """An equal command with a passed `nonce` may be the caller's, from another process."""
        signed = self._sign_command(nonce, operation)
        try:
            verified = self._client.peek_equal_transaction(signed)
        except BexleyError as error:
            digest = compute_transaction_digest(signed)
            raise TransactionOutcomeUnknownError(digest, error) from error
        if verified:
            cause = BexleyError(f"it is equal, and used nonce {nonce} in block {verified.height}")
            raise TransactionOutcomeUnknownError(verified.digest, cause)

    def _is_nonce_lost(self, attempts: list[SignedOwnerCommand]) -> bool:
        """Returns whether the gateway claims that another transaction has used their nonce."""
        if self._client.get_ledger_account(self.account).next_nonce <= attempts[0].command.nonce:
            return False
        # A negative lookup does not suffice: its index may lack the block that used the nonce.
        return all(map(self._client.is_superseded, attempts))

    def _remove_attempts(self, key: OwnerOperation) -> None:
        self._other_nonces.pop(key, None)
        self._submission_times.pop(key, None)
        for signed in self._pending_commands.pop(key, []):
            self._client.set_pending(signed, False)

    def _select_command(
        self, operation: OwnerOperation, attempts: list[SignedOwnerCommand]
    ) -> SignedOwnerCommand:
        """Replaces an expired attempt. All have one nonce, so at most one of them executes."""
        newest = attempts[-1].command
        is_expired = newest.has_expired(self._client.get_settlement_time())
        if is_expired or len(attempts) > 1:
            for signed in attempts:
                if self._client.peek_transaction(compute_transaction_digest(signed)):
                    return signed
        if is_expired:
            attempts.append(self._sign_command(newest.nonce, self._add_expiry(operation)))
        return attempts[-1]

    def sign_operation(
        self, operation: OwnerOperation, nonce: int | None = None
    ) -> SignedOwnerCommand:
        """Sends nothing, so a caller can store the result before `Client.submit_transaction`.

        It expires after an hour. With `nonce` it never does, and each call signs the same payment.
        """
        if nonce is not None:
            signed = self._sign_command(nonce, operation)
            if isinstance(operation, Withdraw):
                self._client.record_signed_withdrawal(signed)
            return signed
        account = self._client.get_ledger_account(self.account)
        if account.owner_key != self._key.public_key:
            # The gateway may lack the block that made this key the owner key.
            self._client.wait_for_next_block()
            account = self._client.get_ledger_account(self.account)
        if account.owner_key != self._key.public_key:
            message = f"the key is not the owner key of account {self.account}"
            raise GatewayError("transaction_failed", message, "unauthorized")
        nonce = max(account.next_nonce, self._client.get_min_nonce(self.account))
        return self._sign_command(nonce, self._add_expiry(operation))

    def _add_expiry(self, operation: OwnerOperation) -> OwnerOperation | ExpiringOperation:
        if not self._client.has_rules_version(FIRST_RULES_VERSION_WITH_EXPIRY):
            return operation
        self._client.refresh_log_clock(self._client.get_status())
        lifetime_us = _COMMAND_LIFETIME_US + secrets.randbelow(_EXPIRY_JITTER_US)
        expires_at = self._client.get_settlement_time() + lifetime_us
        return ExpiringOperation(expires_at, operation)

    def _sign_command(
        self, nonce: int, operation: OwnerOperation | ExpiringOperation
    ) -> SignedOwnerCommand:
        if isinstance(operation, ExpiringOperation):
            encrypted = self._encrypt_destination(operation.operation, NonceSalt(nonce))
            operation = replace(operation, operation=encrypted)
        else:
            operation = self._encrypt_destination(operation, NonceSalt(nonce))
        command = OwnerCommand(self.account, nonce, operation)
        signature = self._key.sign_value(
            SigningDomain.OWNER_COMMAND, self._client.chain_id, command
        )
        return SignedOwnerCommand(command, self._key.public_key, signature)
