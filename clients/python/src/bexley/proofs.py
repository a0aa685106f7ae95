"""Block headers, finality certificates and proofs."""

from dataclasses import dataclass
from typing import ClassVar

from .certificates import AggregateCertificate
from .codec import U8, U16, U32, U64, Bytes32, Bytes64
from .executed import ExecutedTransaction
from .genesis import MatcherSet
from .hashes import MerklePath
from .receipts import BatchHeader, FillId, ReceiptOutcome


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
    content: SettlementContent | OrderLogContent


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


@dataclass(frozen=True)
class ProvenReceipt:
    receipt: bytes
    path: MerklePath


@dataclass(frozen=True)
class BatchExtract:
    header: BatchHeader
    receipts: list[ProvenReceipt]


@dataclass(frozen=True)
class BlockExtract:
    header: BlockHeader
    proof: FinalityProof
    batches: list[BatchExtract]


@dataclass(frozen=True)
class FillProof:
    protocol_version: U16
    fill_id: FillId
    block: BlockExtract
    matcher_set: MatcherSet


@dataclass(frozen=True)
class TransactionProof:
    header: BlockHeader
    transactions: list[ExecutedTransaction]
    proof: FinalityProof
