"""The hashes, signatures and receipts of docs/protocol.md."""

from collections.abc import Iterator
from functools import cache
from itertools import count
from typing import Any, NamedTuple

from blake3 import blake3
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey
from py_arkworks_bls12381 import GT, G1Point, G2Point

from .codec import Struct, encode_value

SECOND_US = 1_000_000
UNLOCK_MARKET = 65_535
SAFEGUARD_VARIANT = 3
GENERATION_SIZE = 2**40  # The log heights, and the adapter's trade IDs, of one book generation.
REQUEST_BATCH_DOMAIN = 5
SIGNATURE_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
DIGEST_DOMAINS = {
    "GenesisHeader": 2,
    "BlockHeader": 3,
    "BatchHeader": 4,
    "Transaction": 6,
    "Vec<ExecutedTransaction>": 7,
    "MatcherSet": 8,
    "EpochSeal": 9,
}
SIGNATURE_DOMAINS = {
    "Request": 0,
    "OwnerCommand": 1,
    "Deposit": 2,
    "GovernanceProposal": 3,
    "KeyedCommand": 20,
    "PauseCommand": 25,
}
BATCH_DOMAIN = 4
SEAL_DOMAIN = 5
VOTE_DOMAIN = 6


class Fill(NamedTuple):
    """One fill. taker_side is 0 for a buy."""

    maker_account: int
    maker_client_order_id: int
    taker_account: int
    taker_client_order_id: int
    taker_side: int
    price_ticks: int
    quantity_lots: int


def compute_hash(domain: int, data: bytes) -> bytes:
    return blake3(bytes([domain]) + data).digest()


def compute_digest(type_name: str, value: Any) -> bytes:
    return compute_hash(DIGEST_DOMAINS[type_name], encode_value(type_name, value))


def compute_merkle_root(leaves: list[bytes]) -> bytes:
    level = [compute_hash(0, leaf) for leaf in leaves] or [bytes(32)]
    while len(level) > 1:
        pairs = [level[index : index + 2] for index in range(0, len(level), 2)]
        level = [compute_hash(1, b"".join(pair)) if pair[1:] else pair[0] for pair in pairs]
    return compute_hash(11, encode_value("u32", len(leaves)) + level[0])


def create_message(domain: int, chain_id: bytes, payload: bytes) -> bytes:
    return b"\0bexley\1\0" + bytes([domain]) + chain_id + payload


def get_fault_limit(member_count: int) -> int:
    return (member_count - 1) // 3


def list_quorum(members: list[Struct], bitmap: bytes) -> list[Struct]:
    """Return the members that bitmap selects, or none unless they are a well-formed quorum."""
    bits, size = int.from_bytes(bitmap, "little"), len(members)
    if len(bitmap) != (size + 7) // 8 or bits >> size:
        return []
    signers = [member for index, member in enumerate(members) if bits >> index & 1]
    return signers if len(signers) >= size - get_fault_limit(size) else []


@cache
def decode_bls_key(key: bytes) -> G2Point:
    return G2Point.from_compressed_bytes(key)


@cache
def verify_bls_signature(keys: tuple[bytes, ...], message: bytes, signature: bytes) -> bool:
    try:
        point = G1Point.from_compressed_bytes(signature)
    except ValueError:
        return False
    key_sum = sum(map(decode_bls_key, keys), G2Point.identity())
    hashed = G1Point.hash_to_curve(message, SIGNATURE_TAG)
    is_finite = point != G1Point.identity()
    return is_finite and GT.pairing_check([-point, hashed], [G2Point(), key_sum])


def verify_aggregate(members: list[Struct], message: bytes, certificate: Struct) -> bool:
    keys = tuple(member["bls_key"] for member in list_quorum(members, certificate["signers"]))
    return bool(keys) and verify_bls_signature(keys, message, certificate["signature"])


@cache
def verify_ed25519_signature(key: bytes, message: bytes, signature: bytes) -> bool:
    try:
        VerifyKey(key).verify(message, signature)
    except BadSignatureError:
        return False
    return True


def verify_signature_list(members: list[Struct], message: bytes, certificate: Struct) -> bool:
    signers = list_quorum(members, certificate["signers"])
    signatures = certificate["signatures"]
    return 0 < len(signers) == len(signatures) and all(
        verify_ed25519_signature(member["node_key"], message, signature)
        for member, signature in zip(signers, signatures, strict=True)
    )


def split_receipts(body: bytes) -> list[bytes]:
    receipts, offset = [], 0
    while offset < len(body):
        end = offset + 2 + int.from_bytes(body[offset : offset + 2], "little")
        receipts.append(body[offset + 2 : end])
        offset = end
    return receipts


@cache
def select_receipts(body: bytes, market: int) -> list[tuple[int, bytes]]:
    """Return the receipts of market, each with its index in the batch."""
    prefix = encode_varint(market)
    return [row for row in enumerate(split_receipts(body)) if row[1].startswith(prefix)]


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def iterate_varints(data: bytes) -> Iterator[int]:
    value, shifts = 0, count(0, 7)
    for byte in data:
        value |= (byte & 127) << next(shifts)
        if byte < 128:
            yield value
            value, shifts = 0, count(0, 7)


def decode_receipt(data: bytes, *, includes_fills: bool) -> Struct:
    values = iterate_varints(data)
    market, sequence, variant = next(values), next(values), next(values)
    receipt: Struct = {"market": market, "sequence": sequence, "fills": [], "unlock": None}
    if variant == SAFEGUARD_VARIANT:
        account, safeguard_variant = next(values), next(values)
        if not safeguard_variant:
            return receipt | {"schedule": (account, None, next(values))}
        start = sum(len(encode_varint(value)) for value in (market, sequence, account)) + 2
        name = "suspension" if safeguard_variant == 1 else "schedule"
        nonce_or_trigger = next(iterate_varints(data[start + 32 :]))
        return receipt | {name: (account, data[start : start + 32], nonce_or_trigger)}
    if variant:  # A move has its recipient after its account.
        return receipt | {"unlock": tuple(values)}
    for name in ("first_fill_sequence", "maker_ppm", "taker_ppm", "fill_count"):
        receipt[name] = next(values)
    if includes_fills:
        receipt["fills"] = [Fill(*row) for row in zip(*[values] * len(Fill._fields), strict=True)]
    return receipt
