"""Domain-separated BLAKE3 digests and Merkle paths."""

from dataclasses import dataclass
from enum import IntEnum

from blake3 import blake3

from .codec import U32, Bytes32, encode_borsh
from .errors import ProofError


class HashDomain(IntEnum):
    MERKLE_LEAF = 0
    MERKLE_NODE = 1
    GENESIS = 2
    BLOCK = 3
    BATCH = 4
    TRANSACTION = 6
    TRANSACTION_LIST = 7
    MATCHER_SET = 8
    MERKLE_ROOT = 11
    MATCHER_SET_LIST = 12


def hash_bytes(domain: HashDomain, data: bytes) -> bytes:
    return blake3(bytes([domain]) + data).digest()


def hash_value(domain: HashDomain, value: object) -> bytes:
    return hash_bytes(domain, encode_borsh(value))


@dataclass(frozen=True)
class MerklePath:
    leaf_index: U32
    leaf_count: U32
    siblings: list[Bytes32]

    def compute_root(self, leaf: bytes) -> bytes:
        """Raises `ProofError` if the path's shape does not match `leaf_index` and `leaf_count`."""
        index, width, siblings = self.leaf_index, self.leaf_count, self.siblings[::-1]
        if index >= width:
            raise ProofError(f"leaf_index {index} is not below leaf_count {width}")
        node = hash_bytes(HashDomain.MERKLE_LEAF, leaf)
        while width > 1:
            if index ^ 1 < width:
                if not siblings:
                    raise ProofError(f"the path of leaf_index {self.leaf_index} lacks a sibling")
                pair = siblings.pop() + node if index % 2 else node + siblings.pop()
                node = hash_bytes(HashDomain.MERKLE_NODE, pair)
            index, width = index // 2, (width + 1) // 2
        if siblings:
            raise ProofError(f"the path of leaf_index {self.leaf_index} has unused siblings")
        return hash_bytes(HashDomain.MERKLE_ROOT, encode_borsh(self.leaf_count, U32) + node)
