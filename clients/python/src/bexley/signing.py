"""Signed messages and Ed25519 keys."""

import hashlib
import os
from enum import IntEnum
from pathlib import Path
from typing import Self

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from .codec import U16, U32, U64, Bytes32, encode_borsh

PROTOCOL_VERSION = 1


class SigningDomain(IntEnum):
    REQUEST = 0
    OWNER_COMMAND = 1
    DEPOSIT = 2
    BATCH = 4
    VOTE = 6
    PROOF_OF_POSSESSION = 9
    ISSUER_COMMAND = 12
    KEYED_COMMAND = 20
    DESTINATION_SECRET = 21


def create_message(domain: SigningDomain, chain_id: bytes, payload: bytes) -> bytes:
    """Returns the bytes that a signature covers. `payload` is Borsh."""
    prefix = b"\0bexley" + encode_borsh(PROTOCOL_VERSION, U16) + bytes([domain])
    return prefix + encode_borsh(chain_id, Bytes32) + payload


class SigningKey:
    """An Ed25519 owner, trading or issuer key."""

    def __init__(self, seed: bytes) -> None:
        self._private_key = Ed25519PrivateKey.from_private_bytes(seed)
        self.public_key: bytes = self._private_key.public_key().public_bytes_raw()

    @classmethod
    def generate(cls) -> Self:
        return cls(os.urandom(32))

    @classmethod
    def read_file(cls, path: str | Path) -> Self:
        """Reads a file from `bexley key create`. Refuses one that other users can access."""
        mode = Path(path).stat().st_mode & 0o777
        if os.name == "posix" and mode & 0o077:
            raise PermissionError(f"key file {path} has mode {mode:04o}; expected 0600")
        return cls(bytes.fromhex(Path(path).read_text("utf-8-sig")))

    @classmethod
    def derive_test_key(cls, account_seed: int, account: int) -> Self:
        """Returns the owner key of a generated cluster's test account."""
        material = encode_borsh(account_seed, U64) + encode_borsh(account, U32)
        return cls(blake3(material, derive_key_context="bexley generated test account v1").digest())

    def write_file(self, path: str | Path) -> None:
        """Creates a key file with mode 0600. Raises `FileExistsError` instead of overwriting."""
        with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
            file.write(self._private_key.private_bytes_raw().hex() + "\n")
            file.flush()
            os.fsync(file.fileno())

    def derive_x25519_key(self) -> X25519PrivateKey:
        """Returns the same scalar as a key that decrypts destinations."""
        digest = hashlib.sha512(self._private_key.private_bytes_raw()).digest()
        return X25519PrivateKey.from_private_bytes(digest[:32])

    def sign_value(self, domain: SigningDomain, chain_id: bytes, value: object) -> bytes:
        return self.sign_borsh(domain, chain_id, encode_borsh(value))

    def sign_borsh(self, domain: SigningDomain, chain_id: bytes, payload: bytes) -> bytes:
        return self._private_key.sign(create_message(domain, chain_id, payload))
