"""Quorum certificates and proofs of possession. BLS signatures are in G1, and keys in G2."""

import contextlib
import functools
import operator
import secrets
from dataclasses import dataclass
from typing import TypeVar

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from py_arkworks_bls12381 import GT, G1Point, G2Point, Scalar

from .codec import U16, U64, Bytes48, encode_borsh
from .errors import ProofError
from .genesis import GenesisHeader, Member
from .hashes import HashDomain, hash_bytes
from .signing import SigningDomain, create_message

SETTLEMENT_TIER = b"\0"
ORDER_LOG_TIER = b"\1"
_SIGNATURE_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
_POSSESSION_TAG = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
_MIN_COMMITTEE_SIZE = 4

_Point = TypeVar("_Point", G1Point, G2Point)


@dataclass(frozen=True)
class AggregateCertificate:
    signers: bytes
    signature: Bytes48


def verify_certificate(
    members: list[Member], message: bytes, certificate: AggregateCertificate
) -> int:
    """Returns the signer count. Raises `ProofError` unless a quorum signed `message`."""
    keys = [member.bls_key for member in _list_signers(members, certificate.signers)]
    _check_quorum(members, len(keys))
    signature = _decode_point(G1Point, certificate.signature)
    key = functools.reduce(operator.add, map(_decode_key, keys))
    if key == G2Point.identity():
        raise ProofError("the aggregate key is the point at infinity")
    message_point = G1Point.hash_to_curve(message, _SIGNATURE_TAG)
    if not GT.pairing_check([-signature, message_point], [G2Point(), key]):
        raise ProofError("the aggregate signature is invalid")
    return len(keys)


def verify_signature_list(
    members: list[Member], message: bytes, signers: bytes, signatures: list[bytes]
) -> int:
    """Like `verify_certificate`, for the matchers' Ed25519 votes."""
    valid_count = 0
    for member, signature in zip(_list_signers(members, signers), signatures, strict=False):
        with contextlib.suppress(InvalidSignature):
            Ed25519PublicKey.from_public_bytes(member.node_key).verify(signature, message)
            valid_count += 1
    _check_quorum(members, valid_count)
    return valid_count


def _list_signers(members: list[Member], signers: bytes) -> list[Member]:
    bitmap = int.from_bytes(signers, "little")
    if len(signers) != (len(members) + 7) // 8 or bitmap >> len(members):
        raise ProofError(f"the signer bitmap does not match {len(members)} members")
    return [member for index, member in enumerate(members) if bitmap >> index & 1]


def _check_quorum(members: list[Member], signer_count: int) -> None:
    quorum_size = len(members) - (len(members) - 1) // 3
    if signer_count < quorum_size:
        raise ProofError(f"the certificate has {signer_count} signers; the quorum is {quorum_size}")


def verify_genesis_members(genesis: GenesisHeader) -> None:
    """Raises `ProofError` unless each member proves possession of a distinct BLS key.

    Otherwise one member could choose a key that cancels the others, and sign for all.
    """
    name = encode_borsh(0, U16) + encode_borsh(genesis.chain_name)
    registration_id = hash_bytes(HashDomain.GENESIS, name)
    for role, tier, members in [
        ("validator", SETTLEMENT_TIER, genesis.validators),
        ("matcher", ORDER_LOG_TIER, genesis.matchers.members),
    ]:
        if len({member.bls_key for member in members}) < max(len(members), _MIN_COMMITTEE_SIZE):
            raise ProofError(f"the genesis has under 4 {role}s, or repeats a {role}'s bls_key")
        if not _verify_possession(registration_id, tier, tuple(members)):
            raise ProofError(f"a genesis {role} has an invalid bls_key or proof_of_possession")


@functools.lru_cache(maxsize=16)
def _verify_possession(registration_id: bytes, tier: bytes, members: tuple[Member, ...]) -> bool:
    """Checks all proofs in one product. Random weights keep their errors from cancelling."""
    message_points, proof_sum = [], G1Point.identity()
    for member in members:
        payload = tier + encode_borsh(0, U64) + member.node_key + member.bls_key
        message = create_message(SigningDomain.PROOF_OF_POSSESSION, registration_id, payload)
        weight = Scalar(secrets.randbits(128) + 1)
        message_points.append(G1Point.hash_to_curve(message, _POSSESSION_TAG) * weight)
        proof_sum += _decode_point(G1Point, member.proof_of_possession) * weight
    keys = [_decode_key(member.bls_key) for member in members]
    return GT.pairing_check([-proof_sum, *message_points], [G2Point(), *keys])


@functools.lru_cache(maxsize=4096)
def _decode_key(data: bytes) -> G2Point:
    return _decode_point(G2Point, data)


def _decode_point(group: type[_Point], data: bytes) -> _Point:
    try:
        point = group.from_compressed_bytes_unchecked(data)
    except ValueError as error:
        raise ProofError(f"a signature or a key is not a curve point: {error}") from error
    if point == group.identity():
        raise ProofError("a signature or a key is the point at infinity")
    if not point.is_in_subgroup():
        raise ProofError("a signature or a key is outside its subgroup")
    return point
