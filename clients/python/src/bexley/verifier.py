"""Offline verification of fills and transactions against a genesis header.

The step numbers are those of "Verifying proofs" in docs/protocol.md.
"""

import contextlib
import itertools
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import TypeVar

from .certificates import (
    ORDER_LOG_TIER,
    verify_certificate,
    verify_genesis_members,
    verify_signature_list,
)
from .codec import Bytes32, decode_borsh, decode_postcard, encode_borsh
from .errors import CodecError, GatewayError, ProofError
from .executed import AnyTransaction, ExecutedTransaction, Failure
from .genesis import GenesisHeader
from .hashes import HashDomain, hash_bytes, hash_value
from .headers import BatchRun, OrderLogContent, SettlementContent, SignatureList
from .proofs import (
    BatchExtract,
    Block,
    BlockExtract,
    BlockRange,
    FillProof,
    HeaderRange,
    TimeProof,
    TransactionProof,
)
from .receipts import (
    FeeRates,
    Fill,
    FillId,
    FillsBody,
    Receipt,
    ReceiptOutcome,
    Rejected,
    RejectionReason,
    Settled,
)
from .signing import PROTOCOL_VERSION, SigningDomain, create_message
from .transactions import (
    KeyedOwnerOperation,
    Lock,
    SignedDeposit,
    SignedIssuerCommand,
    SignedOwnerCommand,
    Transaction,
    compute_issuer_digest,
    compute_sequence_digest,
    get_terms,
    list_intent_digests,
)
from .validators import ValidatorHandover, ValidatorHistory, create_finalize_message

_Proof = TypeVar("_Proof")


@dataclass(frozen=True)
class VerifiedFill:
    """A final fill. It moved funds only if `is_settled`."""

    fill_id: FillId
    fill: Fill
    fee_rates: FeeRates
    outcome: ReceiptOutcome
    height: int
    epoch: int
    signer_count: int
    validator_signer_count: int
    validator_epoch: int

    @property
    def is_settled(self) -> bool:
        return self.outcome == Settled()


@dataclass(frozen=True)
class VerifiedTransaction:
    """A final transaction. `account` is set for a deposit and for a sub-account's creation, and
    `failure_reason` if it failed.

    `ledger_clock` and `timestamp` are those of its block, and `lock_deadline` is set for a lock.
    `transaction` is set if an owner or an issuer signed it.
    """

    height: int
    account: int | None
    digest: bytes
    failure_reason: str | None
    validator_epoch: int
    block_digest: bytes
    ledger_clock: int
    lock_deadline: int | None
    transaction: Transaction | None = None
    timestamp: int = 0
    failure_details: dict[str, str] = field(default_factory=dict, hash=False)

    def create_failure(self, detail: str = "") -> GatewayError:
        """Returns the error for a transaction that has a `failure_reason`."""
        message = f"{self.failure_reason} in block {self.height}{detail}"
        return GatewayError(
            "transaction_failed", message, self.failure_reason, 0, self.failure_details
        )


def _require(condition: bool, message: str) -> None:
    if not condition:
        raise ProofError(message)


def _decode_proof(schema: type[_Proof], proof_bytes: bytes) -> _Proof:
    try:
        return decode_borsh(schema, proof_bytes)
    except CodecError as error:
        raise ProofError(str(error)) from error


class Verifier:
    def __init__(self, genesis: GenesisHeader) -> None:
        """Raises `ProofError` if a member of `genesis` lacks a valid proof of possession."""
        verify_genesis_members(genesis)
        self._validators = ValidatorHistory(genesis)
        self._receipt_ttl_us = genesis.parameters.receipt_ttl_us
        self.chain_id = genesis.compute_chain_id()

    def get_validator_epoch(self) -> int:
        """Returns the newest epoch whose validators are known."""
        return self._validators.get_epoch()

    def list_handovers(self) -> list[bytes]:
        """Returns the arguments of `add_handover` so far."""
        return [encode_borsh(handover) for handover in self._validators.handovers]

    def add_handover(self, handover_bytes: bytes) -> None:
        """Verifies the Borsh `ValidatorHandover` that ends that epoch, or raises `ProofError`."""
        try:
            self._validators.add_handover(decode_borsh(ValidatorHandover, handover_bytes))
        except CodecError as error:
            raise ProofError(str(error)) from error

    def verify_fill_proof(self, proof_bytes: bytes) -> VerifiedFill:
        """Verifies a Borsh `FillProof`, or raises `ProofError`. Check the result's `fill_id`."""
        proof = _decode_proof(FillProof, proof_bytes)
        version, block, matchers = proof.protocol_version, proof.block, proof.matcher_set
        _require(version == PROTOCOL_VERSION, f"protocol_version {version} is unsupported")
        content = block.header.content
        if not isinstance(content, SettlementContent):
            raise ProofError("the header is not a settlement block's")
        # The pairings come last, because they take nearly all of the time.
        runs = self._assign_runs(block, content.batch_runs)
        for batch in block.batches:
            _verify_receipt_paths(batch)
        batch_index, fill, fee_rates, outcome = _find_fill(block, content, proof.fill_id)
        run, last_digest = runs[batch_index]
        _require(
            run.epoch == matchers.epoch
            and run.matcher_set_digest == hash_value(HashDomain.MATCHER_SET, matchers),
            f"matcher_set is not the set of epoch {run.epoch}",
        )
        validator_signer_count = self._validators.verify_finality(block.header, block.proof)
        last_clock = self._validators.find_last_clock(block.header.epoch)
        deadline = block.batches[batch_index].header.deadline
        _require(
            last_clock is None or deadline <= last_clock + self._receipt_ttl_us,
            f"the receipt is newer than the end of validator epoch {block.header.epoch}",
        )
        payload = run.matcher_set_digest + last_digest
        message = create_message(SigningDomain.BATCH, self.chain_id, payload)
        return VerifiedFill(
            fill_id=proof.fill_id,
            fill=fill,
            fee_rates=fee_rates,
            outcome=outcome,
            height=block.header.height,
            epoch=run.epoch,
            signer_count=verify_certificate(matchers.members, message, run.certificate),
            validator_signer_count=validator_signer_count,
            validator_epoch=block.header.epoch,
        )

    def verify_time_proof(self, proof_bytes: bytes) -> tuple[int, int]:
        """Returns the times of the order log and the settlement chain, with 0 for an unproven one.

        Raises `ProofError` if the settlement header is not final.
        """
        proof = _decode_proof(TimeProof, proof_bytes)
        header, log_time = proof.settlement.header, 0
        self._validators.verify_finality(header, proof.settlement.proof)
        if header.epoch < self.get_validator_epoch():
            return 0, 0  # Retired keys can sign any timestamp.
        # The headers disagree during a rotation of the matchers, which must not stop a withdrawal.
        with contextlib.suppress(ProofError):
            log_time = self._verify_log_time(proof)
        return log_time, header.timestamp

    def _verify_log_time(self, proof: TimeProof) -> int:
        content, matchers, tip = proof.settlement.header.content, proof.matcher_set, proof.order_log
        encoded_digests = encode_borsh(proof.matcher_set_digests, list[Bytes32])
        _require(
            isinstance(content, SettlementContent)
            and content.matcher_sets_digest
            == hash_bytes(HashDomain.MATCHER_SET_LIST, encoded_digests)
            and proof.matcher_set_digests[-1:] == [hash_value(HashDomain.MATCHER_SET, matchers)],
            "matcher_set is not the newest set of matcher_sets_digest",
        )
        if not (
            tip
            and tip.header.epoch == matchers.epoch
            and isinstance(tip.header.content, OrderLogContent)
            and isinstance(votes := tip.proof.certificate.signature, SignatureList)
        ):
            raise ProofError(f"the proof has no order log header of epoch {matchers.epoch}")
        message = create_finalize_message(self.chain_id, ORDER_LOG_TIER, tip.header, tip.proof)
        verify_signature_list(matchers.members, message, votes.signers, votes.signatures)
        return tip.header.timestamp

    def verify_descendants(
        self, transaction: VerifiedTransaction, min_epoch: int, fetch_range: Callable[[int], bytes]
    ) -> None:
        """Raises `ProofError` unless parent digests link the transaction's block to a handover, or
        to a block of `min_epoch` or later. `fetch_range` takes the first height of a range."""
        height, digest = transaction.height, transaction.block_digest
        while digest not in self._validators.handover_digests:
            page = _decode_proof(HeaderRange, fetch_range(height + 1))
            _require(bool(page.headers), f"the range from height {height + 1} is empty")
            for header in page.headers:
                is_child = (header.height, header.parent_digest) == (height + 1, digest)
                _require(is_child, f"block {header.height} does not follow block {height}")
                height, digest = header.height, hash_value(HashDomain.BLOCK, header)
                if digest in self._validators.handover_digests:
                    return
            # It also limits a forged range to the heights of its epoch.
            self._validators.verify_finality(header, page.proof)
            if header.epoch >= min_epoch:
                return

    def verify_block_range(self, height: int, range_bytes: bytes) -> list[Block]:
        """Verifies the answer of `/v1/blocks/{height}/proof`, or raises `ProofError`."""
        page = _decode_proof(BlockRange, range_bytes)
        headers = [block.header for block in page.blocks]
        _require(
            bool(headers) and headers[0].height == height, f"the range does not start at {height}"
        )
        for parent, child in itertools.pairwise(headers):
            is_child = child.parent_digest == hash_value(HashDomain.BLOCK, parent)
            _require(is_child, f"block {child.height} does not follow block {parent.height}")
        for block in page.blocks:
            _verify_transaction_list(block)
        self._validators.verify_finality(headers[-1], page.proof)
        return page.blocks

    def verify_transaction_proof(self, digest: bytes, proof_bytes: bytes) -> VerifiedTransaction:
        """Verifies the `proof` of `/v1/transactions/{digest}`, or raises `ProofError`."""
        block = _decode_proof(TransactionProof, proof_bytes)
        _verify_transaction_list(block)
        if not isinstance(content := block.header.content, SettlementContent):
            raise ProofError("the header is not a settlement block's")
        self._validators.verify_finality(block.header, block.proof)
        for executed in block.transactions:
            encoded, outcome = encode_borsh(executed.transaction, AnyTransaction), executed.outcome
            executed_digest = hash_bytes(HashDomain.TRANSACTION, encoded)
            digests, lock_deadline = [executed_digest], None
            if isinstance(executed.transaction, SignedOwnerCommand):
                digests += list_intent_digests(executed.transaction.command)
            elif isinstance(executed.transaction, SignedDeposit | SignedIssuerCommand):
                digests.append(compute_issuer_digest(executed.transaction))
            if isinstance(executed.transaction, Transaction):
                digests += filter(None, [compute_sequence_digest(executed.transaction)])
                terms = get_terms(executed.transaction)
                if isinstance(terms, KeyedOwnerOperation) and isinstance(terms.operation, Lock):
                    lock_deadline = terms.operation.lock_deadline
            if digest in digests and executed.has_consumed_sequence():
                reason = outcome.get_reason() if isinstance(outcome, Failure) else None
                account = executed.get_account()
                return VerifiedTransaction(
                    block.header.height,
                    account,
                    executed_digest,
                    reason,
                    block.header.epoch,
                    hash_value(HashDomain.BLOCK, block.header),
                    content.ledger_clock,
                    lock_deadline,
                    executed.transaction if isinstance(executed.transaction, Transaction) else None,
                    block.header.timestamp,
                    outcome.get_details() if isinstance(outcome, Failure) else {},
                )
        raise ProofError(f"block {block.header.height} did not execute transaction {digest.hex()}")

    def _assign_runs(
        self, block: BlockExtract, runs: list[BatchRun]
    ) -> list[tuple[BatchRun, bytes]]:
        """Steps 2 and 3. Returns each batch's run, and the digest of that run's last batch."""
        headers = [batch.header for batch in block.batches]
        digests = [hash_value(HashDomain.BATCH, header) for header in headers]
        _require(digests == block.header.payload_digests, "the batches differ from payload_digests")
        counts = [run.batch_count for run in runs]
        _require(all(counts) and sum(counts) == len(headers), "batch_runs do not split the batches")
        assignments: list[tuple[BatchRun, bytes]] = []
        for run in runs:
            start, end = len(assignments), len(assignments) + run.batch_count
            for index, header in enumerate(headers[start:end], start):
                _require(header.chain_id == self.chain_id, f"batch {index} has another chain_id")
                _require(header.epoch == run.epoch, f"batch {index} is not of epoch {run.epoch}")
                is_linked = index == start or (
                    header.parent_digest == digests[index - 1]
                    and header.batch_sequence == headers[index - 1].batch_sequence + 1
                )
                _require(is_linked, f"batch {index} does not follow batch {index - 1}")
            assignments += [(run, digests[end - 1])] * run.batch_count
        return assignments


def _verify_transaction_list(block: Block | TransactionProof) -> None:
    encoded_list = encode_borsh(block.transactions, list[ExecutedTransaction])
    _require(
        hash_bytes(HashDomain.TRANSACTION_LIST, encoded_list) == block.header.transactions_digest,
        "the transactions differ from transactions_digest",
    )


def _verify_receipt_paths(batch: BatchExtract) -> None:
    """Step 4."""
    indexes = [proven.path.leaf_index for proven in batch.receipts]
    is_ascending = all(left < right for left, right in itertools.pairwise(indexes))
    _require(is_ascending, "the receipts' leaf_index does not ascend")
    for proven in batch.receipts:
        _require(
            proven.path.compute_root(proven.receipt) == batch.header.receipts_root,
            f"receipt {proven.path.leaf_index} does not lead to receipts_root",
        )


def _find_outcome(content: SettlementContent, batch_index: int, leaf_index: int) -> ReceiptOutcome:
    """Step 5."""
    for failure in content.receipt_failures:
        offset = leaf_index - failure.first_receipt_index
        if failure.batch_index == batch_index and 0 <= offset < failure.receipt_count:
            return failure.outcome
    return Settled()


def _decode_receipts(batch: BatchExtract) -> Iterator[tuple[int, Receipt]]:
    """Yields each receipt that decodes, after its `leaf_index`."""
    for proven in batch.receipts:
        try:
            yield proven.path.leaf_index, decode_postcard(Receipt, proven.receipt)
        except CodecError:
            continue


def _find_fill(
    block: BlockExtract, content: SettlementContent, fill_id: FillId
) -> tuple[int, Fill, FeeRates, ReceiptOutcome]:
    """Step 6. The first item of the result is the batch's index."""
    for batch_index, batch in enumerate(block.batches):
        for leaf_index, receipt in _decode_receipts(batch):
            outcome, body = _find_outcome(content, batch_index, leaf_index), receipt.body
            if (
                outcome != Rejected(RejectionReason.UNEXPECTED_SEQUENCE)
                and batch.header.book_generation == fill_id.book_generation
                and receipt.market == fill_id.market
                and isinstance(body, FillsBody)
                and 0
                <= (index := fill_id.fill_sequence - body.first_fill_sequence)
                < len(body.fills)
            ):
                return batch_index, body.fills[index], body.fee_rates, outcome
    raise ProofError(f"no receipt holds fill {fill_id}")
