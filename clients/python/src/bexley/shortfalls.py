"""An account with an automatic lock keeps its funds locked, so its payment unlocks what it lacks.

That follows the payment's verified failure, so the repetition of a payment that has succeeded
unlocks nothing. An interrupted call can leave funds available, and loses none.
"""

from collections.abc import Callable

from . import views
from .actions import Unlock
from .client import Client
from .errors import BexleyError, GatewayError
from .transactions import Transfer, Withdraw
from .verifier import VerifiedTransaction

# Concurrent payments can spend each other's unlocked funds.
_MAX_UNLOCK_COUNT = 8


def execute_with_unlocks(
    client: Client,
    account: int,
    payment: Transfer | Withdraw,
    execute_payment: Callable[[], VerifiedTransaction],
    submit_unlock: Callable[[Unlock], views.ActionResult],
) -> VerifiedTransaction:
    """If an unlock fails, it raises the payment's failure, with that of the unlock as its cause."""
    for _ in range(_MAX_UNLOCK_COUNT):
        try:
            return execute_payment()
        except GatewayError as error:
            if (error.code, error.reason) != ("transaction_failed", "insufficient_funds"):
                raise
            try:
                is_automatic = client.get_account_settings(account).has_automatic_lock
                if is_automatic:
                    # The funds may have arrived in the block of the failure.
                    client.wait_for_matchers()
                    amount = payment.amount - int(error.details["available"])
                    result = submit_unlock(Unlock(payment.asset, amount))
                    assert result.receipt_sequence is not None
                    client.wait_for_unlock_receipt(result.receipt_sequence)
            except BexleyError as cause:
                raise error from cause
            if not is_automatic:
                raise
    return execute_payment()
