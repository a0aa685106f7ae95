"""An account with an automatic lock keeps its funds locked, so a payment first unlocks its amount.

A payment leaves available funds to the concurrent payment that has unlocked them, and takes only
idle ones. Its ledger key and the owner key determine the unlock's `request_id`, so repetitions
share one unlock, and no trading key can take that ID.
"""

import time
from collections.abc import Callable
from dataclasses import dataclass

from . import views
from .actions import Unlock
from .client import Client
from .codec import decode_json
from .destinations import KeySalt, compute_commitment
from .errors import BexleyError, GatewayError
from .keyed_payments import Attempt, AttemptHook
from .signing import SigningKey
from .transactions import Transfer, Withdraw
from .verifier import VerifiedTransaction

# Other clients, such as those of release 0.4.0, can spend the funds that a payment has unlocked.
_MAX_UNLOCK_COUNT = 8
# Available funds are idle if this many further samples are equal.
_IDLE_SAMPLE_COUNT = 10
_SAMPLE_INTERVAL_S = 0.2


@dataclass
class FundedPayment:
    """One call. `submit_unlock` takes a `request_id`, or `None` for a random one."""

    client: Client
    account: int
    owner_key: SigningKey
    payment: Transfer | Withdraw
    submit_unlock: Callable[[Unlock, int | None], views.ActionResult]
    _is_retry: bool = False
    _has_sent: bool = False
    # Why the funds that the payment lacks could not be unlocked.
    _unlock_error: BexleyError | None = None

    def execute_with_unlocks(
        self, execute_payment: Callable[[AttemptHook], VerifiedTransaction]
    ) -> VerifiedTransaction:
        """If an unlock fails, it raises the payment's failure, with the unlock's as its cause."""
        for _ in range(_MAX_UNLOCK_COUNT):
            try:
                return execute_payment(self._unlock_funds)
            except GatewayError as error:
                if (error.code, error.reason) != ("transaction_failed", "insufficient_funds"):
                    raise
                if self._unlock_error:
                    raise error from self._unlock_error
                try:
                    settings = self.client.get_account_settings(self.account)
                except BexleyError as cause:
                    raise error from cause
                if not settings.has_automatic_lock:
                    raise
                if self._is_retry and not self._has_sent:
                    raise
            self._is_retry, self._has_sent = True, False
        return execute_payment(self._unlock_funds)

    def _unlock_funds(self, attempt: Attempt) -> bool:
        """Returns whether the lock is automatic, so that time may have passed."""
        client, is_usable, self._has_sent = self.client, False, True
        try:
            if not self._is_retry:
                body = client.get_json(f"/accounts/{self.account}/settings")
                if not decode_json(views.AccountSettings, body).has_automatic_lock:
                    return False
            available = self._read_available()
            # The available funds of a later attempt may be those that an earlier one has unlocked.
            is_usable = self._is_retry or attempt.failure_count > 0 or self._is_idle(available)
            amount = self.payment.amount - (available if is_usable else 0)
            if amount > 0 and attempt.can_execute():
                # The funds may have arrived in the newest block.
                client.wait_for_matchers()
                unlock = Unlock(self.payment.asset, amount)
                result = self.submit_unlock(unlock, self._derive_request_id(attempt.key))
                if result.receipt_sequence is None:
                    raise BexleyError(f"the unlock's request_id has the result {result.type}")
                client.wait_for_unlock_receipt(result.receipt_sequence)
        except BexleyError as error:
            self._unlock_error = error if is_usable else None
        return True

    def _read_available(self) -> int:
        balances = self.client.get_ledger_account(self.account).balances
        return sum(it.available for it in balances if it.asset == self.payment.asset)

    def _is_idle(self, available: int) -> bool:
        """A concurrent payment spends the funds that it has unlocked within these samples."""
        for _ in range(_IDLE_SAMPLE_COUNT if available else 0):
            time.sleep(_SAMPLE_INTERVAL_S)
            if self._read_available() != available:
                return False
        return True

    def _derive_request_id(self, key: bytes | None) -> int | None:
        if key is None:
            return None
        # No withdrawal has an empty destination, so no block shows this commitment.
        withdrawal, chain_id = Withdraw(self.payment.asset, 0, ""), self.client.chain_id
        digest = compute_commitment(
            self.owner_key, chain_id, self.account, withdrawal, KeySalt(key)
        )
        return int.from_bytes(digest[:8], "little")
