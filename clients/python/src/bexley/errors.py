"""The exceptions that the package raises."""


class BexleyError(Exception):
    """The base class of the package's exceptions."""


class CodecError(BexleyError):
    """A value does not fit its type, or bytes or JSON do not decode."""


class ProofError(BexleyError):
    """A proof does not verify against the genesis header."""


class AnchorExpiredError(ProofError):
    """The stored validators may have retired since, and lost their keys."""

    def __init__(self, directory: object, age_days: float, max_age_days: float) -> None:
        super().__init__(
            f"the anchor in {directory} is {age_days:.0f} days old, and max_anchor_age_days is"
            f" {max_age_days}; get a current anchor file from the operators"
        )


class GatewayError(BexleyError):
    """A call failed. `code` is a gateway error code, or `connection_failed`.

    With the `reason` `allowance_exceeded`, `retry_after_s` is the time to wait. `details` has the
    error's values, such as `required`.
    """

    def __init__(
        self,
        code: str,
        message: str,
        reason: str | None = None,
        retry_after_s: float = 0,
        details: dict[str, str] | None = None,
    ) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.reason = reason
        self.retry_after_s = retry_after_s
        self.details = details or {}


class TransactionOutcomeUnknownError(GatewayError):
    """No verified block holds the transaction, which may still execute.

    `reason` is that of the gateway's refusal, if any. It is `sequence_used` only if the gateway
    then also denied that it has the transaction.
    """

    def __init__(self, digest: bytes, cause: BexleyError) -> None:
        reason, details = (
            (cause.reason, cause.details) if isinstance(cause, GatewayError) else (None, None)
        )
        message = f"transaction {digest.hex()} may have executed: {cause}"
        super().__init__("outcome_unknown", message, reason, details=details)
        self.digest = digest


class AmbiguousPaymentError(GatewayError):
    """The call paid nothing. It may repeat the equal payment `digest`, which succeeded in block
    `height`, or be a new one."""

    def __init__(self, digest: bytes, height: int, remedy: str) -> None:
        message = (
            f"the equal payment {digest.hex()} succeeded in block {height}, and may be this payment"
            f" or another; this call paid nothing. {remedy}"
        )
        super().__init__("ambiguous_payment", message)
        self.digest, self.height = digest, height


class RequestOutcomeUnknownError(GatewayError):
    """A request got no ack, and may have executed. Look its `client_order_ids` up."""

    def __init__(self, client_order_ids: list[int], cause: GatewayError) -> None:
        message = f"the request for client_order_ids {client_order_ids} may have executed: {cause}"
        super().__init__("outcome_unknown", message, details=cause.details)
        self.client_order_ids = client_order_ids


class LockDeadlineError(BexleyError):
    """A lock's `nonce` has locked its amount in block `height`, but for a shorter time."""

    def __init__(self, height: int, lock_deadline: int) -> None:
        super().__init__(
            f"the nonce locked this amount in block {height} with lock_deadline {lock_deadline}; "
            "do not lock again, but execute SetLockDeadline"
        )
        self.height = height


class RevocationUnconfirmedError(GatewayError):
    """The revocation is final in block `height`, but the matchers may still accept the key."""

    def __init__(self, height: int, cause: BexleyError) -> None:
        message = (
            f"the revocation is final in block {height}, but the key may still trade; repeat the"
            f" call: {cause}"
        )
        super().__init__("unavailable", message, "revocation_unconfirmed")
        self.height = height


class ActionError(BexleyError):
    """The matchers rejected an action. `reason` is stable, such as `insufficient_funds`."""

    def __init__(self, reason: str, message: str, details: dict[str, str] | None = None) -> None:
        super().__init__(f"{reason}: {message}")
        self.reason = reason
        self.details = details or {}


class PublicDestinationWarning(UserWarning):
    """A withdrawal is about to be signed with a destination that everyone can read for ever."""


class UnknownValidatorEpochError(ProofError):
    """The proof is of validators that `Verifier.add_handover` has not led to yet."""

    def __init__(self, epoch: int) -> None:
        super().__init__(f"validator epoch {epoch} is after the newest known one")
        self.epoch = epoch
