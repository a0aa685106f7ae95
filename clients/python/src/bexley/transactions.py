"""The ledger transactions of owners and issuers. Amounts are atoms."""

import copy
import re
import unicodedata
from dataclasses import dataclass, field, replace
from typing import ClassVar

from .codec import (
    U16,
    U32,
    U64,
    Bytes16,
    Bytes32,
    Bytes64,
    Framed,
    LedgerTime64,
    TaggedList,
    UnixTime64,
    UnknownVariant,
    encode_borsh,
)
from .errors import GatewayError
from .genesis import GenesisHeader
from .hashes import HashDomain, hash_bytes
from .times import DAY_US, NANOSECOND_TIMES, LedgerTime, UnixTime

FIRST_RULES_VERSION_WITH_EXPIRY = FIRST_RULES_VERSION_WITH_REFERENCE = 2
FIRST_RULES_VERSION_WITH_KEYS = 4
COMMITMENT_BYTES = 16
_KEY_LIFETIME_US = 90 * DAY_US
_MAX_LOCK_DURATION_US = 20 * 365 * DAY_US
MAX_DESTINATION_BYTES = _MAX_REFERENCE_BYTES = 128
# The characters that validators refuse.
_INVISIBLE_CHARACTER = re.compile(
    r"[\x00-\x1f\x7f-\x9f\xad\u034f\u061c\u115f\u1160\u17b4\u17b5\u180b-\u180f\u200b-\u200f"
    r"\u2028-\u202e\u2060-\u206f\u2800\u3164\ufe00-\ufe0f\ufeff\uffa0\ufff0-\ufffb"
    r"\U00013430-\U0001343f\U0001bca0-\U0001bca3\U0001d173-\U0001d17a\U000e0000-\U000e0fff]"
)


@dataclass(frozen=True)
class Withdraw:
    VARIANT_INDEX: ClassVar[int] = 0
    asset: U16
    amount: U64
    destination: str


@dataclass(frozen=True)
class Transfer:
    VARIANT_INDEX: ClassVar[int] = 1
    recipient: U32
    asset: U16
    amount: U64


@dataclass(frozen=True)
class Lock:
    """Add a duration to `Client.get_ledger_time()` for `lock_deadline`."""

    VARIANT_INDEX: ClassVar[int] = 2
    asset: U16
    amount: U64
    lock_deadline: LedgerTime64


@dataclass(frozen=True)
class SetLockDeadline:
    VARIANT_INDEX: ClassVar[int] = 3
    lock_deadline: LedgerTime64


@dataclass(frozen=True)
class KeyLimit:
    market: U16
    max_quantity_lots: U64


@dataclass(frozen=True)
class TradingKey:
    """A key that can trade but not transfer, withdraw or unlock. The operation adds or renews it.

    `expires_at` defaults to 90 days from now. `None` never expires. With `limits`, the key
    places orders only in their markets.
    """

    VARIANT_INDEX: ClassVar[int] = 4
    public_key: Bytes32
    limits: TaggedList[KeyLimit] = field(default_factory=list, kw_only=True, hash=False)
    expires_at: UnixTime64 | None = field(default_factory=lambda: UnixTime.now() + _KEY_LIFETIME_US)

    def __post_init__(self) -> None:
        # The caller may reuse its list, and a repetition sends the operation again.
        object.__setattr__(self, "limits", copy.copy(self.limits))


@dataclass(frozen=True)
class RevokeTradingKey:
    VARIANT_INDEX: ClassVar[int] = 5
    public_key: Bytes32


@dataclass(frozen=True)
class SetOwnerKey:
    """Decoded from blocks. `bexley account set-owner-key` creates one."""

    VARIANT_INDEX: ClassVar[int] = 6
    owner_key: Bytes32
    signature: Bytes64


@dataclass(frozen=True)
class WithdrawEncrypted(Framed):
    """The signed form of a `Withdraw` if the asset has an `encryption_key`."""

    VARIANT_INDEX: ClassVar[int] = 7
    asset: U16
    amount: U64
    encryption_key: Bytes32
    ciphertext: bytes
    # Set if this process has encrypted it. It is no field, so it is not encoded or compared.
    plain: ClassVar[Withdraw | None] = None

    def get_commitment(self) -> bytes:
        return self.ciphertext[-COMMITMENT_BYTES:]


@dataclass(frozen=True)
class SetCancelAfterClosure(Framed):
    """After a forced closure, the account starts with a cancel-all that is scheduled `timeout_us`
    ahead. `None` removes the setting. It needs rules version 4."""

    VARIANT_INDEX: ClassVar[int] = 8
    timeout_us: U64 | None


@dataclass(frozen=True)
class EnableAutomaticLock(Framed):
    """Locks all available funds and every later incoming payment, with a deadline that renews
    while the matchers work. `SetLockDeadline` ends that. It needs rules version 4."""

    VARIANT_INDEX: ClassVar[int] = 9


@dataclass(frozen=True)
class CreateSubaccount(Framed):
    """Opens a sub-account, or reports the one with `name`. It needs rules version 4."""

    VARIANT_INDEX: ClassVar[int] = 10
    name: str


OwnerOperation = (
    Withdraw
    | Transfer
    | Lock
    | SetLockDeadline
    | TradingKey
    | RevokeTradingKey
    | SetOwnerKey
    | WithdrawEncrypted
    | SetCancelAfterClosure
    | EnableAutomaticLock
    | CreateSubaccount
    | UnknownVariant
)


@dataclass(frozen=True)
class ExpiringOperation:
    """No block after `expires_at` executes it. It needs rules version 2."""

    VARIANT_INDEX: ClassVar[int] = 0xFF
    expires_at: UnixTime64
    operation: OwnerOperation


@dataclass(frozen=True)
class OwnerCommand:
    account: U32
    nonce: U64
    operation: OwnerOperation | ExpiringOperation

    def get_operation(self) -> OwnerOperation:
        """Returns the operation without its expiry."""
        operation = self.operation
        return operation.operation if isinstance(operation, ExpiringOperation) else operation

    def has_expired(self, now: UnixTime) -> bool:
        return isinstance(self.operation, ExpiringOperation) and self.operation.expires_at < now


@dataclass(frozen=True)
class Deposit:
    asset: U16
    deposit_sequence: U64
    owner_key: Bytes32
    amount: U64


@dataclass(frozen=True)
class SignedDeposit:
    VARIANT_INDEX: ClassVar[int] = 0
    deposit: Deposit
    issuer_key: Bytes32
    signature: Bytes64


@dataclass(frozen=True)
class SignedOwnerCommand:
    VARIANT_INDEX: ClassVar[int] = 1
    command: OwnerCommand
    owner_key: Bytes32
    signature: Bytes64


@dataclass(frozen=True)
class DepositOperation:
    VARIANT_INDEX: ClassVar[int] = 0
    owner_key: Bytes32
    amount: U64


@dataclass(frozen=True)
class MarkPaidOperation:
    VARIANT_INDEX: ClassVar[int] = 1
    payout_sequence: U64


@dataclass(frozen=True)
class RefundOperation:
    VARIANT_INDEX: ClassVar[int] = 2
    payout_sequence: U64
    account: U32
    amount: U64


@dataclass(frozen=True)
class DepositToAccount(Framed):
    """Credits `account`, whatever its owner key is by then. It needs rules version 4."""

    VARIANT_INDEX: ClassVar[int] = 3
    account: U32
    amount: U64


@dataclass(frozen=True)
class SetEncryptionKey(Framed):
    VARIANT_INDEX: ClassVar[int] = 4
    encryption_key: Bytes32 | None


IssuerOperation = (
    DepositOperation
    | MarkPaidOperation
    | RefundOperation
    | DepositToAccount
    | SetEncryptionKey
    | UnknownVariant
)


@dataclass(frozen=True)
class IssuerCommand:
    """It needs rules version 2."""

    asset: U16
    deposit_sequence: U64
    operation: IssuerOperation
    reference: str


@dataclass(frozen=True)
class SignedIssuerCommand:
    VARIANT_INDEX: ClassVar[int] = 6
    command: IssuerCommand
    issuer_key: Bytes32
    signature: Bytes64


@dataclass(frozen=True)
class KeyedOwnerOperation(Framed):
    VARIANT_INDEX: ClassVar[int] = 0
    account: U32
    operation: OwnerOperation


@dataclass(frozen=True)
class KeyedIssuerOperation(Framed):
    VARIANT_INDEX: ClassVar[int] = 1
    asset: U16
    operation: IssuerOperation
    reference: str


@dataclass(frozen=True)
class KeyedCommand:
    """The ledger executes one command for each sender and `idempotency_key`."""

    idempotency_key: Bytes16
    expires_at: UnixTime64
    retain_until: UnixTime64
    sequence: U64 | None
    detail_digest: Bytes16
    operation: KeyedOwnerOperation | KeyedIssuerOperation | UnknownVariant


@dataclass(frozen=True)
class SignedKeyedCommand(Framed):
    VARIANT_INDEX: ClassVar[int] = 7
    command: KeyedCommand
    signer_key: Bytes32
    signature: Bytes64


Transaction = SignedDeposit | SignedOwnerCommand | SignedIssuerCommand | SignedKeyedCommand


def get_terms(
    transaction: Transaction,
) -> KeyedOwnerOperation | KeyedIssuerOperation | UnknownVariant:
    """Returns the sender, the operation and the reference, whatever the transaction's form."""
    match transaction:
        case SignedOwnerCommand(command):
            return KeyedOwnerOperation(command.account, command.get_operation())
        case SignedDeposit(Deposit(asset, _, owner_key, amount)):
            return KeyedIssuerOperation(asset, DepositOperation(owner_key, amount), "")
        case SignedIssuerCommand(IssuerCommand(asset, _, operation, reference)):
            return KeyedIssuerOperation(asset, operation, reference)
    assert isinstance(transaction, SignedKeyedCommand)
    return transaction.command.operation


def get_sequence(transaction: Transaction) -> int | None:
    """Returns the nonce or the `deposit_sequence`."""
    if isinstance(transaction, SignedDeposit):
        return transaction.deposit.deposit_sequence
    if isinstance(transaction, SignedIssuerCommand):
        return transaction.command.deposit_sequence
    command = transaction.command
    return command.nonce if isinstance(command, OwnerCommand) else command.sequence


def get_signer_key(transaction: Transaction) -> bytes:
    if isinstance(transaction, SignedOwnerCommand):
        return transaction.owner_key
    if isinstance(transaction, SignedKeyedCommand):
        return transaction.signer_key
    return transaction.issuer_key


def get_plain_operation(operation: OwnerOperation) -> OwnerOperation:
    return (operation.plain or operation) if isinstance(operation, WithdrawEncrypted) else operation


def compute_sequence_digest(transaction: Transaction) -> bytes | None:
    """Returns the digest that identifies the sender's nonce or `deposit_sequence`."""
    match get_terms(transaction), get_sequence(transaction):
        case KeyedOwnerOperation(account), int(sequence):
            sender = b"\0" + encode_borsh(account, U32)
        case KeyedIssuerOperation(asset), int(sequence):
            sender = b"\1" + encode_borsh(asset, U16)
        case _:
            return None
    return hash_bytes(HashDomain.TRANSACTION, b"\xfc" + sender + encode_borsh(sequence, U64))


def compute_replaced_key_digest(account: int, owner_key: bytes) -> bytes:
    """Returns the digest that identifies the `SetOwnerKey` which replaced `owner_key`."""
    return hash_bytes(HashDomain.TRANSACTION, b"\xfb" + encode_borsh(account, U32) + owner_key)


def is_identified_by_sequence(transaction: Transaction) -> bool:
    """Returns whether any transaction with its sequence and its terms is a repetition of it."""
    if isinstance(transaction, SignedOwnerCommand):
        return not isinstance(transaction.command.operation, ExpiringOperation)
    return not isinstance(transaction, SignedKeyedCommand)


def compute_transaction_digest(transaction: Transaction) -> bytes:
    return hash_bytes(HashDomain.TRANSACTION, encode_borsh(transaction, Transaction))


def remove_deadline(operation: OwnerOperation) -> OwnerOperation:
    """A caller computes a new `lock_deadline`, or a key's `expires_at`, for each attempt."""
    if isinstance(operation, Lock):
        return replace(operation, lock_deadline=LedgerTime(0))
    if isinstance(operation, TradingKey) and operation.expires_at is not None:
        return replace(operation, expires_at=UnixTime(0))
    return operation


def list_intent_digests(command: OwnerCommand) -> list[bytes]:
    """Returns the digests that identify a command whatever its expiry and deadline."""
    operation = command.get_operation()
    return [
        hash_bytes(HashDomain.TRANSACTION, b"\xff" + encode_borsh(replace(command, operation=key)))
        for key in dict.fromkeys([remove_deadline(operation), operation])
    ]


def compute_issuer_digest(transaction: SignedDeposit | SignedIssuerCommand) -> bytes:
    """Returns the digest that identifies an issuer's command whatever its signer."""
    if isinstance(transaction, SignedDeposit):
        deposit = transaction.deposit
        operation = DepositOperation(deposit.owner_key, deposit.amount)
        command = IssuerCommand(deposit.asset, deposit.deposit_sequence, operation, "")
    else:
        command = transaction.command
    return hash_bytes(HashDomain.TRANSACTION, b"\xfe" + encode_borsh(command))


def list_lookup_digests(
    transaction: Transaction, ignore_lock_deadline: bool = False
) -> list[bytes]:
    """A command without an expiry has also executed if one has that differs only in its times."""
    match transaction:
        case SignedOwnerCommand(command) if not isinstance(command.operation, ExpiringOperation):
            if isinstance(operation := command.operation, WithdrawEncrypted) and operation.plain:
                # An earlier attempt may precede the asset's encryption key.
                plain_command = replace(command, operation=operation.plain)
                return list_intent_digests(command) + list_intent_digests(plain_command)
            digests = list_intent_digests(command)
            return digests if ignore_lock_deadline else digests[-1:]
        case SignedDeposit() | SignedIssuerCommand():
            return [compute_transaction_digest(transaction), compute_issuer_digest(transaction)]
    return [compute_transaction_digest(transaction)]


def check_reference(reference: str) -> None:
    """Raises the error `transaction_failed` for a reference that validators refuse."""
    if _INVISIBLE_CHARACTER.search(reference) or len(reference.encode()) > _MAX_REFERENCE_BYTES:
        message = (
            f"reference {reference!a} exceeds {_MAX_REFERENCE_BYTES} bytes, or has a control"
            " character or an invisible one"
        )
        raise GatewayError("transaction_failed", message, "invalid_argument")


def check_idempotency_key(text: str) -> None:
    """Refuses a `text` that looks like another key, such as one that ends with a line break."""
    if not text or _INVISIBLE_CHARACTER.search(text) or text != text.strip():
        message = (
            f"idempotency_key {text!a} is empty, has an invisible character, or starts or ends"
            " with whitespace"
        )
        raise GatewayError("invalid_argument", message)


def describe_invalid_destination(destination: str) -> str | None:
    if not destination.strip():
        return "destination is empty, so the issuer could not pay the withdrawal"
    if _INVISIBLE_CHARACTER.search(destination) or any(
        unicodedata.category(character) == "Cf" for character in destination
    ):
        return "destination has a control character or an invisible one"
    if len(destination.encode()) > MAX_DESTINATION_BYTES:
        return f"destination exceeds {MAX_DESTINATION_BYTES} bytes"
    return None


def check_operation(
    operation: OwnerOperation | ExpiringOperation, genesis: GenesisHeader, now: UnixTime
) -> None:
    """Raises the error `transaction_failed` for an operation that must not be sent."""
    # The ledger clock is at most the time since genesis.
    max_deadline = max(now - genesis.timestamp, 0) + _MAX_LOCK_DURATION_US
    match operation:
        case ExpiringOperation(_, inner_operation):
            return check_operation(inner_operation, genesis, now)
        case Withdraw(_, _, destination) if problem := describe_invalid_destination(destination):
            message = problem
        case SetCancelAfterClosure(0):
            message = "timeout_us is 0; None removes the setting"
        case CreateSubaccount(name) if not re.fullmatch("[a-z0-9_-]{1,32}", name):
            message = f"name {name!a} is not 1 to 32 of the characters a-z, 0-9, - and _"
        case Withdraw(amount=0) | WithdrawEncrypted(amount=0) | Transfer(amount=0):
            message = "amount is 0"
        case Lock(_, _, deadline) | SetLockDeadline(deadline) if deadline > max_deadline:
            message = (
                f"lock_deadline {deadline} is over 20 years ahead; it is a LedgerTime, which does"
                " not count from 1970, so add a duration to Client.get_ledger_time()"
            )
        case TradingKey(_, int(expires_at)) if expires_at < now:
            message = f"expires_at {expires_at} is in the past; it is a UnixTime in microseconds"
        case TradingKey(_, int(expires_at)) if int(expires_at) in NANOSECOND_TIMES:
            message = f"expires_at {expires_at} is in nanoseconds; it is a UnixTime in microseconds"
        case _:
            return
    raise GatewayError("transaction_failed", message, "invalid_argument")
