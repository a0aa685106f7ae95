"""Proofs of fills and transactions."""

from dataclasses import dataclass

from .codec import U16, Bytes32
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
class Block:
    header: BlockHeader
    transactions: list[ExecutedTransaction]


@dataclass(frozen=True)
class BlockRange:
    """`proof` is that of the last block."""

    blocks: list[Block]
    proof: FinalityProof


@dataclass(frozen=True)
class FinalHeader:
    header: BlockHeader
    proof: FinalityProof


@dataclass(frozen=True)
class TimeProof:
    settlement: FinalHeader
    matcher_set_digests: list[Bytes32]
    matcher_set: MatcherSet
    order_log: FinalHeader | None


@dataclass(frozen=True)
class HeaderRange:
    """`proof` is that of the last header."""

    headers: list[BlockHeader]
    proof: FinalityProof
