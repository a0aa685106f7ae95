"""The verified validator handovers that are kept beside `genesis.json` between runs."""

import json
import os
import secrets
import warnings
from pathlib import Path
from typing import Any

from .codec import decode_json, encode_borsh, parse_unique_json
from .errors import CodecError, ProofError
from .validators import ValidatorHandover
from .verifier import Verifier


class AnchorFile:
    """Also reads the commands' file, but cannot write its address records."""

    def __init__(self, directory: Path, chain_id: bytes) -> None:
        self._commands_path = directory / f"anchor-{chain_id.hex()[:8]}.json"
        self._path = self._commands_path.with_suffix(".python.json")

    def load_handovers(self, verifier: Verifier) -> None:
        """Raises `ProofError` for an invalid file, without which retired keys would be trusted."""
        for path in (self._commands_path, self._path):
            try:
                for handover in _read_handovers(path)[verifier.get_validator_epoch() :]:
                    verifier.add_handover(handover)
            except (CodecError, ProofError) as error:
                raise ProofError(f"anchor file {path} is invalid: {error}") from error

    def store_handovers(self, handovers: list[bytes]) -> None:
        """Does nothing unless the file has fewer. A failure only causes a warning."""
        temporary_path = self._path.with_suffix(f".{secrets.token_hex(8)}.tmp")
        try:
            if len(handovers) <= len(_read_handovers(self._path)):
                return
            with temporary_path.open("x") as file:
                try:
                    json.dump({"handovers": [handover.hex() for handover in handovers]}, file)
                    file.flush()
                    os.fsync(file.fileno())
                    temporary_path.replace(self._path)
                finally:
                    temporary_path.unlink(missing_ok=True)
        except (CodecError, OSError) as error:
            warnings.warn(f"anchor file {self._path} is not stored: {error}", stacklevel=2)


def _read_handovers(path: Path) -> list[bytes]:
    try:
        return list(map(_encode_handover, parse_unique_json(path.read_bytes())["handovers"]))
    except FileNotFoundError:
        return []
    except (KeyError, TypeError, ValueError) as error:
        raise CodecError(repr(error)) from error


def _encode_handover(value: Any) -> bytes:
    """Converts either file's form to Borsh."""
    if isinstance(value, str):
        return bytes.fromhex(value)
    header, certificate = value["proof"]["header"], value["proof"]["certificate"]
    content = header["content"]["settlement"]
    header["content"] = {"epoch_end_content": content | content["epoch_end"]}
    certificate["signature"] = {"aggregate_signature": certificate["signature"]["aggregate"]}
    return encode_borsh(decode_json(ValidatorHandover, value))
