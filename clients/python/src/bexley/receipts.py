"""Receipts, their outcomes and their batch headers."""

from dataclasses import dataclass
from enum import IntEnum
from typing import ClassVar, Self

from .actions import Side
from .codec import I32, U16, U32, U64, Bytes32
from .errors import CodecError


@dataclass(frozen=True)
class FeeRates:
    """A negative `maker_ppm` is a rebate."""

    maker_ppm: I32
    taker_ppm: U32


@dataclass(frozen=True)
class Fill:
    maker_account: U32
    maker_client_order_id: U64
    taker_account: U32
    taker_client_order_id: U64
    taker_side: Side
    price_ticks: U64
    quantity_lots: U64


@dataclass(frozen=True)
class FillsBody:
    VARIANT_INDEX: ClassVar[int] = 0
    first_fill_sequence: U64
    fee_rates: FeeRates
    fills: list[Fill]


@dataclass(frozen=True)
class UnlockBody:
    VARIANT_INDEX: ClassVar[int] = 1
    account: U32
    asset: U16
    atoms: U64


@dataclass(frozen=True)
class MoveBody:
    VARIANT_INDEX: ClassVar[int] = 2
    account: U32
    recipient: U32
    asset: U16
    atoms: U64


@dataclass(frozen=True)
class Receipt:
    market: U16
    sequence: U64
    body: FillsBody | UnlockBody | MoveBody


class RejectionReason(IntEnum):
    MALFORMED = 0
    UNKNOWN_MARKET = 1
    UNEXPECTED_SEQUENCE = 2
    UNKNOWN_ACCOUNT = 3
    FEE_RATE_TOO_HIGH = 4
    OVERFLOW = 5
    LOCK_DEADLINE_TOO_NEAR = 6
    INSUFFICIENT_LOCKED_FUNDS = 7


@dataclass(frozen=True)
class Settled:
    """The receipt moved funds."""

    VARIANT_INDEX: ClassVar[int] = 0


@dataclass(frozen=True)
class Expired:
    """The receipt's deadline passed before a block held it."""

    VARIANT_INDEX: ClassVar[int] = 1


@dataclass(frozen=True)
class Rejected:
    VARIANT_INDEX: ClassVar[int] = 2
    reason: RejectionReason


ReceiptOutcome = Settled | Expired | Rejected


@dataclass(frozen=True)
class BatchHeader:
    chain_id: Bytes32
    epoch: U64
    book_generation: U32
    batch_sequence: U64
    parent_digest: Bytes32
    deadline: U64
    receipt_count: U32
    receipts_root: Bytes32
    log_block_digest: Bytes32
    log_time: U64


@dataclass(frozen=True)
class FillId:
    book_generation: U32
    market: U16
    fill_sequence: U64

    @classmethod
    def parse(cls, text: str) -> Self:
        """Parses the gateway's `GENERATION-MARKET-SEQUENCE` form."""
        try:
            book_generation, market, fill_sequence = map(int, text.split("-"))
        except ValueError as error:
            raise CodecError(f"fill ID {text!r} is not GENERATION-MARKET-SEQUENCE") from error
        return cls(book_generation, market, fill_sequence)

    def __str__(self) -> str:
        return f"{self.book_generation}-{self.market}-{self.fill_sequence}"
