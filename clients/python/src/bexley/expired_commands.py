"""No block states that a command has expired, so only the blocks that could hold it prove that."""

import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import TYPE_CHECKING

from .errors import ProofError
from .hashes import HashDomain, hash_value
from .proofs import Block
from .times import UnixTime
from .transactions import SignedOwnerCommand, Transaction, compute_sequence_digest

if TYPE_CHECKING:
    from .ledger_client import LedgerClient


@dataclass
class NonceSearch:
    """No block before `height` has used the nonce of `signed`."""

    signed: SignedOwnerCommand
    height: int
    parent_digest: bytes | None = None

    @classmethod
    def start_search(cls, client: "LedgerClient", signed: SignedOwnerCommand) -> "NonceSearch":
        """A nonce is used no earlier than its predecessor."""
        if signed.command.nonce == 0:
            return cls(signed, 1)
        command = replace(signed.command, nonce=signed.command.nonce - 1)
        predecessor = client.find_nonce_user(replace(signed, command=command))
        return cls(signed, predecessor.height if predecessor else 1)

    def prove_unused(
        self, fetch_blocks: Callable[[int], list[Block]], min_epoch: int, timeout_s: float
    ) -> bool:
        """Returns whether the nonce is unused in a block after the expiry, which is of `min_epoch`
        or later, since retired keys can sign any block. The next call resumes after a timeout."""
        deadline, digest = time.monotonic() + timeout_s, compute_sequence_digest(self.signed)
        while time.monotonic() < deadline:
            for block in fetch_blocks(self.height):
                header = block.header
                if self.parent_digest not in (None, header.parent_digest):
                    raise ProofError(f"block {header.height} does not follow its predecessor")
                if any(
                    isinstance(it.transaction, Transaction)
                    and compute_sequence_digest(it.transaction) == digest
                    and it.has_consumed_sequence()
                    for it in block.transactions
                ):
                    return False
                if (
                    self.signed.command.has_expired(UnixTime(header.timestamp))
                    and header.epoch >= min_epoch
                ):
                    return True
                self.height = header.height + 1
                self.parent_digest = hash_value(HashDomain.BLOCK, header)
        return False
