"""Valid and tampered fill proofs."""

import copy
from dataclasses import replace

import pytest
from py_arkworks_bls12381 import G2Point, Scalar

from bexley import Fill, FillId, ProofError, Verifier
from bexley.codec import decode_borsh, decode_json, encode_borsh
from bexley.headers import Notarize
from bexley.proofs import FillProof
from bexley.receipts import Rejected, RejectionReason, Settled

FINALITY = "block.proof.certificate.signature.certificate"
RECEIPT = "block.batches.0.receipts.0"
RUN = "block.header.content.batch_runs.0"


def read_proof(vectors, index):
    return bytes.fromhex(vectors["fill_proofs"][index]["proof"]["borsh"])


def replace_field(value, path, update):
    """Returns a copy of `value` with `update` applied to the field at the dotted `path`."""
    if not path:
        return update(value) if callable(update) else update
    name, _, remainder = path.partition(".")
    if isinstance(value, list):
        items = copy.copy(value)
        items[int(name)] = replace_field(items[int(name)], remainder, update)
        return items
    return replace(value, **{name: replace_field(getattr(value, name), remainder, update)})


@pytest.mark.parametrize(
    ("index", "outcome"),
    [(0, Settled()), (1, Rejected(RejectionReason.INSUFFICIENT_LOCKED_FUNDS))],
)
def test_valid_proof(vectors, vector_genesis, index, outcome):
    expected = vectors["fill_proofs"][index]["expected"]
    verified = Verifier(vector_genesis).verify_fill_proof(read_proof(vectors, index))
    assert verified.fill == decode_json(Fill, expected["fill"])
    assert verified.fill_id == decode_json(FillId, expected["fill_id"])
    assert (verified.outcome, verified.is_settled) == (outcome, index == 0)
    for name in ("height", "epoch", "signer_count", "validator_signer_count"):
        assert getattr(verified, name) == expected[name]


@pytest.mark.parametrize(
    ("path", "update", "message"),
    [
        ("protocol_version", 2, "protocol_version"),
        ("fill_id.fill_sequence", 3, "no receipt"),
        ("fill_id.market", 1, "no receipt"),
        ("fill_id.book_generation", 1, "no receipt"),
        (f"{RECEIPT}.receipt", lambda data: data[:-1] + b"\1", "receipts_root"),
        (f"{RECEIPT}.path.leaf_index", 0, "receipts_root"),
        (f"{RECEIPT}.path.leaf_index", 3, "leaf_count"),
        (f"{RECEIPT}.path.leaf_count", 4, "receipts_root"),
        (f"{RECEIPT}.path.siblings", lambda siblings: siblings[:1], "lacks a sibling"),
        (f"{RECEIPT}.path.siblings", lambda siblings: siblings * 2, "unused siblings"),
        ("block.batches.0.receipts", lambda receipts: receipts * 2, "ascend"),
        ("block.batches", lambda batches: batches[:1], "payload_digests"),
        ("block.batches.1.header.deadline", 1, "payload_digests"),
        (f"{RUN}.batch_count", 1, "batch_runs"),
        (f"{RUN}.epoch", 1, "not of epoch"),
        ("block.header.content.receipt_failures", [], "not a descendant"),
        ("block.proof.descendants", [], "does not finalize"),
        ("block.proof.certificate.vote", lambda vote: Notarize(**vars(vote)), "does not finalize"),
        ("block.proof.certificate.vote.view", 9, "signature is invalid"),
        ("block.proof.certificate.epoch", 1, "not of validator epoch 0"),
        (f"{FINALITY}.signers", b"\x03", "quorum is 3"),
        (f"{FINALITY}.signers", b"\x13", "bitmap"),
        (f"{FINALITY}.signers", b"\x07\x00", "bitmap"),
        (f"{FINALITY}.signers", b"\x0b", "signature is invalid"),
        (f"{FINALITY}.signature", b"\xc0" + bytes(47), "infinity"),
        (f"{FINALITY}.signature", bytes(48), "not a curve point"),
        (f"{FINALITY}.signature", b"\x80" + bytes(46) + b"\x04", "subgroup"),
        ("matcher_set.epoch", 1, "matcher_set"),
        ("matcher_set.members", lambda members: members[::-1], "matcher_set"),
    ],
)
def test_tampered_proof_is_refused(vectors, vector_genesis, path, update, message):
    proof = replace_field(decode_borsh(FillProof, read_proof(vectors, 1)), path, update)
    with pytest.raises(ProofError, match=message):
        Verifier(vector_genesis).verify_fill_proof(encode_borsh(proof))


def test_proof_of_another_chain_is_refused(vectors, vector_genesis):
    with pytest.raises(ProofError, match="chain_id"):
        Verifier(replace(vector_genesis, timestamp=1)).verify_fill_proof(read_proof(vectors, 0))


def test_truncated_or_extended_proof_is_refused(vectors, vector_genesis):
    proof, verifier = read_proof(vectors, 0), Verifier(vector_genesis)
    for data in [proof + b"\0", *(proof[:size] for size in range(0, len(proof), 7))]:
        with pytest.raises(ProofError):
            verifier.verify_fill_proof(data)


@pytest.mark.parametrize("members_path", ["validators", "matchers.members"])
def test_genesis_with_a_cancelling_key_is_refused(vector_genesis, members_path):
    def replace_last_key(members):
        others = [G2Point.from_compressed_bytes(member.bls_key) for member in members[:-1]]
        key = G2Point() * Scalar(7) - sum(others, G2Point.identity())
        return [*members[:-1], replace(members[-1], bls_key=key.to_compressed_bytes())]

    with pytest.raises(ProofError, match="proof_of_possession"):
        Verifier(replace_field(vector_genesis, members_path, replace_last_key))


def test_genesis_with_cancelling_proofs_or_a_repeated_key_is_refused(vector_genesis):
    first, second, *others = vector_genesis.validators
    swapped = [
        replace(first, proof_of_possession=second.proof_of_possession),
        replace(second, proof_of_possession=first.proof_of_possession),
    ]
    for members, message in [(swapped, "proof_of_possession"), ([first, first], "repeats")]:
        with pytest.raises(ProofError, match=message):
            Verifier(replace(vector_genesis, validators=members + others))
