"""Proofs of fills and transactions."""

from dataclasses import dataclass

from .codec import U16, U32
from .executed import ExecutedTransaction
from .genesis import MatcherSet
from .hashes import MerklePath
from .headers import BlockHeader, FinalityProof
from .receipts import BatchHeader, FillId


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


@dataclass(frozen=True)
class CheckpointHeader:
    header: BlockHeader
    path: MerklePath


@dataclass(frozen=True)
class BalanceProof:
    protocol_version: U16
    account: U32
    header: BlockHeader
    proof: FinalityProof
    chunk: bytes
    path: MerklePath
    checkpoint_header: CheckpointHeader | None
