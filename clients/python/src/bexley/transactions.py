"""The ledger transactions of owners and issuers. Amounts are atoms."""

from dataclasses import dataclass
from typing import ClassVar

from .codec import U16, U32, U64, Bytes32, Bytes64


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
    """`lock_deadline` is in microseconds on the ledger clock."""

    VARIANT_INDEX: ClassVar[int] = 2
    asset: U16
    amount: U64
    lock_deadline: U64


@dataclass(frozen=True)
class SetLockDeadline:
    VARIANT_INDEX: ClassVar[int] = 3
    lock_deadline: U64


@dataclass(frozen=True)
class TradingKey:
    """A key that can trade but not move funds. As an operation, it adds the key."""

    VARIANT_INDEX: ClassVar[int] = 4
    public_key: Bytes32
    expires_at: U64 | None = None


@dataclass(frozen=True)
class RevokeTradingKey:
    VARIANT_INDEX: ClassVar[int] = 5
    public_key: Bytes32


OwnerOperation = Withdraw | Transfer | Lock | SetLockDeadline | TradingKey | RevokeTradingKey


@dataclass(frozen=True)
class OwnerCommand:
    account: U32
    nonce: U64
    operation: OwnerOperation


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


Transaction = SignedDeposit | SignedOwnerCommand
