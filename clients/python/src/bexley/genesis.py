"""The genesis header, which is all that a client trusts."""

from dataclasses import dataclass
from pathlib import Path
from typing import ClassVar, Self

from .codec import (
    U16,
    U32,
    U64,
    Bytes32,
    Bytes48,
    Bytes96,
    UnixTime64,
    decode_json,
    parse_unique_json,
)
from .errors import CodecError
from .hashes import HashDomain, hash_value
from .signing import PROTOCOL_VERSION


@dataclass(frozen=True)
class ChainParameters:
    receipt_ttl_us: U64
    max_clock_step_us: U64
    max_fee_rate_ppm: U32
    fee_account: U32
    receipt_batch_interval_us: U64
    max_unresolved_receipts: U64
    max_open_orders_per_account: U32
    result_retention_us: U64
    checkpoint_interval_us: U64
    checkpoint_delay_us: U64


@dataclass(frozen=True)
class GovernanceKeys:
    keys: list[Bytes32]
    threshold: U16


@dataclass(frozen=True)
class Member:
    node_key: Bytes32
    bls_key: Bytes96
    proof_of_possession: Bytes48
    peer_address: str
    client_address: str


@dataclass(frozen=True)
class MatcherSet:
    epoch: U64
    members: list[Member]


@dataclass(frozen=True)
class GenesisHeader:
    protocol_version: U16
    chain_name: str
    timestamp: UnixTime64
    parameters: ChainParameters
    governance: GovernanceKeys
    validators: list[Member]
    matchers: MatcherSet
    state_root: Bytes32
    # That of the file, which also holds the anchor. It is no field, so it is not encoded.
    directory: ClassVar[Path | None] = None

    def __post_init__(self) -> None:
        if self.protocol_version != PROTOCOL_VERSION:
            raise CodecError(f"protocol_version {self.protocol_version} is not {PROTOCOL_VERSION}")

    @classmethod
    def read_file(cls, path: str | Path) -> Self:
        """Reads `genesis.json`. Obtain that file from the operators, not from a gateway."""
        genesis = decode_json(cls, parse_unique_json(Path(path).read_text("utf-8-sig")))
        object.__setattr__(genesis, "directory", Path(path).absolute().parent)
        return genesis

    def compute_chain_id(self) -> bytes:
        return hash_value(HashDomain.GENESIS, self)
