"""The validators of every epoch, as a chain of handovers from the genesis header."""

from dataclasses import dataclass

from .certificates import SETTLEMENT_TIER, verify_certificate
from .codec import U64, Bytes32, encode_borsh
from .errors import ProofError, UnknownValidatorEpochError
from .genesis import GenesisHeader, MatcherSet, Member
from .hashes import HashDomain, hash_value
from .headers import (
    AggregateSignature,
    BlockHeader,
    EpochEndContent,
    FinalityProof,
    Finalize,
    Vote,
    VoteCertificate,
)
from .signing import SigningDomain, create_message


@dataclass(frozen=True)
class ValidatorChange:
    epoch: U64
    removed: list[Bytes32]
    added: list[Member]

    def apply_to(self, members: list[Member]) -> list[Member]:
        """New members take the indexes of removed ones, and the last members fill the rest."""
        indexes = {member.node_key: index for index, member in enumerate(members)}
        vacancies = sorted({indexes[key] for key in self.removed if key in indexes})
        result = list(members)
        for member in self.added:
            if member.node_key in indexes:
                result[indexes[member.node_key]] = member
            elif vacancies:
                result[vacancies.pop(0)] = member
            else:
                result.append(member)
        for index in reversed(vacancies):
            result[index] = result[-1]
            result.pop()
        return result


@dataclass(frozen=True)
class HandoverProof:
    header: BlockHeader
    certificate: VoteCertificate


@dataclass(frozen=True)
class ValidatorHandover:
    change: ValidatorChange
    proof: HandoverProof


def create_finalize_message(
    chain_id: bytes, tier: bytes, header: BlockHeader, proof: FinalityProof
) -> bytes:
    """Returns what a quorum must have signed, or raises `ProofError` for another block's proof."""
    digest = hash_value(HashDomain.BLOCK, header)
    for descendant in proof.descendants:
        if descendant.parent_digest != digest:
            raise ProofError(f"block {descendant.height} is not a descendant")
        digest = hash_value(HashDomain.BLOCK, descendant)
    certificate = proof.certificate
    vote = certificate.vote
    if not isinstance(vote, Finalize) or vote.digest != digest:
        raise ProofError(f"the certificate does not finalize block digest {digest.hex()}")
    if certificate.epoch != header.epoch:
        role = "validator" if tier == SETTLEMENT_TIER else "matcher"
        raise ProofError(f"the certificate is not of {role} epoch {header.epoch}")
    payload = tier + encode_borsh(certificate.epoch, U64) + encode_borsh(vote, Vote)
    return create_message(SigningDomain.VOTE, chain_id, payload)


class ValidatorHistory:
    def __init__(self, genesis: GenesisHeader) -> None:
        self._chain_id = genesis.compute_chain_id()
        self._sets = [genesis.validators]
        self._ends: list[EpochEndContent] = []
        self.handovers: list[ValidatorHandover] = []
        # The blocks that the handovers name, which retired keys therefore cannot replace.
        self.handover_digests: set[bytes] = set()

    def get_epoch(self) -> int:
        """Returns the newest known epoch."""
        return len(self._ends)

    def find_last_clock(self, epoch: int) -> int | None:
        """Returns the ledger clock at which `epoch` ended, or `None` if it has not."""
        return self._ends[epoch].ledger_clock if epoch < len(self._ends) else None

    def add_handover(self, handover: ValidatorHandover) -> None:
        """Raises `ProofError` unless `handover` ends the newest epoch."""
        header, epoch = handover.proof.header, self.get_epoch()
        if header.epoch != epoch or not isinstance(header.content, EpochEndContent):
            raise ProofError(f"the handover does not end validator epoch {epoch}")
        self._verify_signers(header, FinalityProof([], handover.proof.certificate))
        members = handover.change.apply_to(self._sets[-1])
        digest = hash_value(HashDomain.MATCHER_SET, MatcherSet(epoch + 1, members))
        if digest != header.content.next_set_digest:
            raise ProofError("the handover's change gives another set than the header names")
        self.handovers.append(handover)
        self.handover_digests |= {hash_value(HashDomain.BLOCK, header), header.parent_digest}
        self._sets.append(members)
        self._ends.append(header.content)

    def verify_finality(self, header: BlockHeader, proof: FinalityProof) -> int:
        """Returns the count of validators that signed. Retired keys cannot extend the chain."""
        epoch, height, content = header.epoch, header.height, header.content
        if epoch > self.get_epoch():
            raise UnknownValidatorEpochError(epoch)
        if (
            (epoch > 0 and height <= self._ends[epoch - 1].last_height)
            or (epoch < self.get_epoch() and height > self._ends[epoch].last_height)
            or (isinstance(content, EpochEndContent) and height != content.last_height)
        ):
            raise ProofError(f"block {height} is outside the heights of validator epoch {epoch}")
        return self._verify_signers(header, proof)

    def _verify_signers(self, header: BlockHeader, proof: FinalityProof) -> int:
        message = create_finalize_message(self._chain_id, SETTLEMENT_TIER, header, proof)
        certificate = proof.certificate
        if not isinstance(certificate.signature, AggregateSignature):
            raise ProofError("the finality certificate is not an aggregate")
        members = self._sets[header.epoch]
        return verify_certificate(members, message, certificate.signature.certificate)
