"""An account with an automatic lock keeps its funds locked, so its payment unlocks what it lacks.

That follows the payment's verified failure, so the repetition of a payment that has succeeded
unlocks nothing. A failed idempotency key determines the unlock's `request_id`, and a concurrent
repetition completes that unlock before it uses the next key. So each failure unlocks once. An
interrupted call can leave funds available, and loses none.
"""

import contextlib
from collections.abc import Callable

from . import views
from .actions import Unlock
from .client import Client
from .errors import BexleyError, GatewayError
from .keyed_payments import KeyFailure, SubmissionHook
from .transactions import Transfer, Withdraw
from .verifier import VerifiedTransaction

# Concurrent payments can spend each other's unlocked funds.
_MAX_UNLOCK_COUNT = 8
# The matchers remember an executed `request_id` for at least 60 s.
_MAX_FAILURE_AGE_US = 30_000_000


def execute_with_unlocks(
    client: Client,
    account: int,
    payment: Transfer | Withdraw,
    execute_payment: Callable[[SubmissionHook], VerifiedTransaction],
    submit_unlock: Callable[[Unlock, int | None], views.ActionResult],
) -> VerifiedTransaction:
    """If an unlock fails, it raises the payment's failure, with that of the unlock as its cause.
    `submit_unlock` takes a `request_id`, or `None` for a random one."""
    submitted_key: bytes | None = None

    def unlock_shortfall(key: bytes | None, details: dict[str, str]) -> bool:
        if not client.get_account_settings(account).has_automatic_lock:
            return False
        # The funds may have arrived in the block of the failure.
        client.wait_for_matchers()
        unlock = Unlock(payment.asset, payment.amount - int(details["available"]))
        result = submit_unlock(unlock, int.from_bytes(key[:8], "little") if key else None)
        assert result.receipt_sequence is not None
        client.wait_for_unlock_receipt(result.receipt_sequence)
        return True

    def prepare_submission(key: bytes, previous: KeyFailure | None) -> None:
        nonlocal submitted_key
        if (
            previous
            and previous.key != unlocked_key
            and previous.failure.failure_reason == "insufficient_funds"
            and previous.failure.timestamp + _MAX_FAILURE_AGE_US >= client.get_settlement_time()
        ):
            with contextlib.suppress(BexleyError):
                unlock_shortfall(previous.key, previous.failure.failure_details or {})
        submitted_key = key

    for _ in range(_MAX_UNLOCK_COUNT):
        unlocked_key = submitted_key
        try:
            return execute_payment(prepare_submission)
        except GatewayError as error:
            if (error.code, error.reason) != ("transaction_failed", "insufficient_funds"):
                raise
            try:
                is_automatic = unlock_shortfall(submitted_key, error.details)
            except BexleyError as cause:
                raise error from cause
            if not is_automatic:
                raise
    return execute_payment(prepare_submission)
