"""The verified validator handovers that are kept beside `genesis.json` between runs."""

import json
import os
import secrets
import warnings
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .codec import decode_json, encode_borsh, parse_unique_json
from .errors import AnchorExpiredError, CodecError, ProofError
from .times import DAY_US, UnixTime
from .validators import ValidatorHandover
from .verifier import Verifier

DEFAULT_MAX_ANCHOR_AGE_DAYS = 30
RENEWAL_INTERVAL_S = 3600


@dataclass(frozen=True)
class _Anchor:
    handovers: list[bytes] = field(default_factory=list)
    # When the last validators were known to be current. Release 0.3.3 stored no such time.
    verified_at: int | None = None


class AnchorFile:
    """Also reads the commands' file, but cannot write its address records."""

    def __init__(self, directory: Path, verifier: Verifier, max_age_days: float) -> None:
        """Adds the stored handovers to `verifier`. Raises `ProofError` for an invalid or expired
        file, since retired keys would otherwise be trusted."""
        commands_path = directory / f"anchor-{verifier.chain_id.hex()[:8]}.json"
        self._path, self._verifier = commands_path.with_suffix(".python.json"), verifier
        anchors = {path: self._load_anchor(path) for path in (commands_path, self._path)}
        epoch = verifier.get_validator_epoch()
        times = [it.verified_at for it in anchors.values() if epoch and len(it.handovers) == epoch]
        # The age of a file without a time counts from now.
        now = UnixTime.now()
        self._verified_at = max((now if it is None else it for it in times), default=now)
        if (age_days := (now - self._verified_at) / DAY_US) > max_age_days:
            raise AnchorExpiredError(directory, age_days, max_age_days)
        self._has_handovers = epoch > 0
        if None in times:
            self.store_anchor()

    def is_renewal_due(self) -> bool:
        is_old = UnixTime.now() - self._verified_at >= RENEWAL_INTERVAL_S * 1_000_000
        return is_old and self._verifier.get_validator_epoch() > 0

    def store_anchor(self, block_time: int = 0) -> None:
        """`block_time` is that of a block of the newest validators. Call it only after the first
        handover, so that genesis does not expire. A failure only causes a warning."""
        now = UnixTime.now()
        # A client that has started from genesis has trusted it until now.
        verified_at = max(self._verified_at, min(block_time, now)) if self._has_handovers else now
        self._verified_at, self._has_handovers = verified_at, True
        handovers = self._verifier.list_handovers()
        temporary_path = self._path.with_suffix(f".{secrets.token_hex(8)}.tmp")
        try:
            stored = _read_anchor(self._path)
            stored_rank = len(stored.handovers), stored.verified_at or 0
            if (len(handovers), self._verified_at) <= stored_rank:
                return
            content = {
                "handovers": [it.hex() for it in handovers],
                "verified_at": self._verified_at,
            }
            with temporary_path.open("x") as file:
                try:
                    json.dump(content, file)
                    file.flush()
                    os.fsync(file.fileno())
                    temporary_path.replace(self._path)
                finally:
                    temporary_path.unlink(missing_ok=True)
        except (CodecError, OSError) as error:
            warnings.warn(f"anchor file {self._path} is not stored: {error}", stacklevel=2)

    def _load_anchor(self, path: Path) -> _Anchor:
        try:
            anchor = _read_anchor(path)
            for handover in anchor.handovers[self._verifier.get_validator_epoch() :]:
                self._verifier.add_handover(handover)
        except (CodecError, ProofError) as error:
            raise ProofError(f"anchor file {path} is invalid: {error}") from error
        return anchor


def _read_anchor(path: Path) -> _Anchor:
    try:
        content = parse_unique_json(path.read_bytes())
        handovers = list(map(_encode_handover, content["handovers"]))
        return _Anchor(handovers, int(content["verified_at"]) if "verified_at" in content else None)
    except FileNotFoundError:
        return _Anchor()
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
