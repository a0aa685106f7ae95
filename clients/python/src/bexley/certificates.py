"""Aggregate BLS certificates, on the pure-Python `py_ecc`.

Signatures are in G1 and keys in G2, so the ciphersuite classes of `py_ecc` do not apply. Member
keys are not checked for subgroup membership: genesis or a final block authenticates them.
"""

import functools
import hashlib
from dataclasses import dataclass
from typing import Any

from py_ecc import optimized_bls12_381 as curve
from py_ecc.bls.g2_primitives import pubkey_to_G1 as decode_g1_point
from py_ecc.bls.g2_primitives import signature_to_G2 as decode_g2_point
from py_ecc.bls.hash_to_curve import hash_to_G1

from .codec import Bytes48
from .errors import ProofError
from .genesis import Member

_SIGNATURE_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"

_decode_public_key = functools.lru_cache(maxsize=4096)(decode_g2_point)


@dataclass(frozen=True)
class AggregateCertificate:
    signers: bytes
    signature: Bytes48


def verify_certificate(
    members: list[Member], message: bytes, certificate: AggregateCertificate
) -> int:
    """Returns the signer count. Raises `ProofError` unless a quorum signed `message`."""
    member_count = len(members)
    bitmap = int.from_bytes(certificate.signers, "little")
    if len(certificate.signers) != (member_count + 7) // 8 or bitmap >> member_count:
        raise ProofError(f"the signer bitmap does not match {member_count} members")
    keys = tuple(member.bls_key for index, member in enumerate(members) if bitmap >> index & 1)
    quorum_size = member_count - (member_count - 1) // 3
    if len(keys) < quorum_size:
        raise ProofError(f"the certificate has {len(keys)} signers; the quorum is {quorum_size}")
    _verify_aggregate(keys, message, certificate.signature)
    return len(keys)


@functools.lru_cache(maxsize=1024)  # The fills of one block share their certificates.
def _verify_aggregate(keys: tuple[Any, ...], message: bytes, signature: Any) -> None:
    try:
        point = decode_g1_point(signature)
        key = functools.reduce(curve.add, map(_decode_public_key, keys), curve.Z2)
    except ValueError as error:
        raise ProofError(f"the signature or a key is not a curve point: {error}") from error
    if curve.is_inf(point) or curve.is_inf(key):
        raise ProofError("the signature or the aggregate key is the point at infinity")
    if not curve.is_inf(curve.multiply(point, curve.curve_order)):
        raise ProofError("the signature is outside the G1 subgroup")
    message_point = hash_to_G1(message, _SIGNATURE_TAG, hashlib.sha256)
    product = curve.pairing(curve.G2, curve.neg(point), final_exponentiate=False)
    product *= curve.pairing(key, message_point, final_exponentiate=False)
    if curve.final_exponentiate(product) != curve.FQ12.one():
        raise ProofError("the aggregate signature is invalid")
