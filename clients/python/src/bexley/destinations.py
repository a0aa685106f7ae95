"""Encrypts a withdrawal's destination to its issuer, as docs/protocol.md specifies."""

import functools
from dataclasses import dataclass
from typing import ClassVar

from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PublicKey

from .codec import U16, U32, U64, Bytes16, encode_borsh
from .errors import CodecError
from .signing import SigningDomain, SigningKey
from .transactions import (
    COMMITMENT_BYTES,
    MAX_DESTINATION_BYTES,
    Withdraw,
    WithdrawEncrypted,
    describe_invalid_destination,
)

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_128_GCM)
_FIELD_PRIME = 2**255 - 19
_PUBLIC_KEY_BYTES = 32
_ENCRYPTED_PREFIX = "encrypted:"


@dataclass(frozen=True)
class NonceSalt:
    VARIANT_INDEX: ClassVar[int] = 0
    nonce: U64


@dataclass(frozen=True)
class KeySalt:
    VARIANT_INDEX: ClassVar[int] = 1
    idempotency_key: Bytes16


# It identifies one withdrawal, so that two with equal destinations cannot be linked.
Salt = NonceSalt | KeySalt


@dataclass(frozen=True)
class _SecretPayload:
    account: U32
    asset: U16
    salt: Salt
    destination: str


def compute_commitment(
    owner_key: SigningKey, chain_id: bytes, account: int, withdrawal: Withdraw, salt: Salt
) -> bytes:
    """It makes a repetition recognizable, but nobody without `owner_key` can test a guess."""
    payload = _SecretPayload(account, withdrawal.asset, salt, withdrawal.destination)
    secret = owner_key.sign_value(SigningDomain.DESTINATION_SECRET, chain_id, payload)
    context = "bexley destination commitment v1"
    return blake3(secret, derive_key_context=context).digest(COMMITMENT_BYTES)


def encrypt_withdrawal(
    owner_key: SigningKey,
    chain_id: bytes,
    account: int,
    withdrawal: Withdraw,
    salt: Salt,
    encryption_key: bytes,
) -> WithdrawEncrypted:
    """The destination must be valid."""
    commitment = compute_commitment(owner_key, chain_id, account, withdrawal, salt)
    info = _create_info(chain_id, account, withdrawal.asset)
    ciphertext = _seal_destination(withdrawal.destination, encryption_key, info, commitment)
    encrypted = WithdrawEncrypted(withdrawal.asset, withdrawal.amount, encryption_key, ciphertext)
    object.__setattr__(encrypted, "plain", withdrawal)
    return encrypted


def decrypt_destination(
    destination: str, key: SigningKey, *, chain_id: bytes, account: int, asset: int
) -> str:
    """Returns a withdrawal's `destination` as its owner wrote it, whether or not it is encrypted.

    Raises `KeyError` if it is encrypted to another key than `key`. After `CodecError`, it holds no
    valid destination: refund the withdrawal.
    """
    if len(destination.encode()) <= MAX_DESTINATION_BYTES:
        return destination
    try:
        data = bytes.fromhex(destination.removeprefix(_ENCRYPTED_PREFIX))
        if (encryption_key := data[:_PUBLIC_KEY_BYTES]) != key.public_key:
            raise KeyError(f"the destination is encrypted to the key {encryption_key.hex()}")
        sealed = data[_PUBLIC_KEY_BYTES:-COMMITMENT_BYTES]
        info = _create_info(chain_id, account, asset)
        plaintext = _SUITE.decrypt(sealed, key.derive_x25519_key(), info)
        text = plaintext[1 : 1 + plaintext[0]].decode()
    except (IndexError, InvalidTag, ValueError) as error:
        raise CodecError(f"the destination does not decrypt: {error!r}") from error
    if problem := describe_invalid_destination(text):
        raise CodecError(f"the decrypted {problem}")
    if plaintext != _pad_destination(text):
        raise CodecError("the decrypted destination has a wrong length or padding")
    return text


@functools.lru_cache(maxsize=4096)
def _seal_destination(text: str, encryption_key: bytes, info: bytes, commitment: bytes) -> bytes:
    """The ephemeral key is random. With the cache, a process repeats a withdrawal's bytes."""
    y = int.from_bytes(encryption_key, "little") % (1 << 255)
    try:
        u = (1 + y) * pow(1 - y, -1, _FIELD_PRIME) % _FIELD_PRIME
        recipient = X25519PublicKey.from_public_bytes(u.to_bytes(_PUBLIC_KEY_BYTES, "little"))
        return _SUITE.encrypt(_pad_destination(text), recipient, info) + commitment
    except ValueError as error:
        raise CodecError(f"encryption_key {encryption_key.hex()} is invalid: {error}") from error


def _pad_destination(text: str) -> bytes:
    return bytes([len(text.encode())]) + text.encode().ljust(MAX_DESTINATION_BYTES, b"\0")


def _create_info(chain_id: bytes, account: int, asset: int) -> bytes:
    return b"bexley-destination" + chain_id + encode_borsh(account, U32) + encode_borsh(asset, U16)
