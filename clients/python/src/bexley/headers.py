"""Block headers and finality certificates."""

from dataclasses import dataclass
from typing import ClassVar

from .certificates import AggregateCertificate
from .codec import U8, U16, U32, U64, Bytes32, Bytes64
from .receipts import ReceiptOutcome


@dataclass(frozen=True)
class Checkpoint:
    height: U64
    root: Bytes32


@dataclass(frozen=True)
class CheckpointState:
    published: Checkpoint | None
    started_height: U64
    started_at: U64


@dataclass(frozen=True)
class BatchRun:
    epoch: U64
    matcher_set_digest: Bytes32
    batch_count: U32
    certificate: AggregateCertificate


@dataclass(frozen=True)
class ReceiptFailureRange:
    batch_index: U32
    first_receipt_index: U32
    receipt_count: U32
    outcome: ReceiptOutcome


@dataclass(frozen=True)
class SettlementContent:
    VARIANT_INDEX: ClassVar[int] = 0
    batch_runs: list[BatchRun]
    receipt_failures: list[ReceiptFailureRange]
    ledger_clock: U64
    state_digest: Bytes32
    matcher_epoch: U64
    matcher_sets_digest: Bytes32
    book_generation: U32


@dataclass(frozen=True)
class EpochEndContent(SettlementContent):
    """That of the last block of a validator epoch, and of its empty descendants."""

    VARIANT_INDEX: ClassVar[int] = 2
    last_height: U64
    next_set_digest: Bytes32


@dataclass(frozen=True)
class OrderLogContent:
    VARIANT_INDEX: ClassVar[int] = 1
    settlement_height: U64
    ends_epoch: U8


@dataclass(frozen=True)
class BlockHeader:
    epoch: U64
    view: U64
    height: U64
    parent_view: U64
    parent_digest: Bytes32
    proposer: U16
    timestamp: U64
    consensus_data: bytes
    checkpoints: CheckpointState
    payload_digests: list[Bytes32]
    transactions_digest: Bytes32
    content: SettlementContent | OrderLogContent | EpochEndContent


@dataclass(frozen=True)
class Notarize:
    VARIANT_INDEX: ClassVar[int] = 0
    view: U64
    height: U64
    digest: Bytes32


@dataclass(frozen=True)
class Nullify:
    VARIANT_INDEX: ClassVar[int] = 1
    view: U64


@dataclass(frozen=True)
class Finalize:
    VARIANT_INDEX: ClassVar[int] = 2
    view: U64
    height: U64
    digest: Bytes32


Vote = Notarize | Nullify | Finalize


@dataclass(frozen=True)
class AggregateSignature:
    VARIANT_INDEX: ClassVar[int] = 0
    certificate: AggregateCertificate


@dataclass(frozen=True)
class SignatureList:
    VARIANT_INDEX: ClassVar[int] = 1
    signers: bytes
    signatures: list[Bytes64]


@dataclass(frozen=True)
class VoteCertificate:
    epoch: U64
    vote: Vote
    signature: AggregateSignature | SignatureList


@dataclass(frozen=True)
class FinalityProof:
    descendants: list[BlockHeader]
    certificate: VoteCertificate
