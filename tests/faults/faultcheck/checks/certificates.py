"""Promises about signatures: blocks are final, and receipts are certified by their epoch's set."""

from collections.abc import Iterator
from itertools import islice

from ..chain import (
    TIERS,
    collect_validator_sets,
    get_content,
    get_header,
    iterate_effects,
    list_block_copies,
    list_chain,
    list_proposals,
    list_schedules,
)
from ..codec import Struct, Variant, encode_value
from ..history import History
from ..protocol import (
    BATCH_DOMAIN,
    SEAL_DOMAIN,
    VOTE_DOMAIN,
    compute_digest,
    create_message,
    verify_aggregate,
    verify_signature_list,
)


def collect_matcher_sets(history: History) -> dict[int, Struct]:
    """Return the sets at the start of the recording, and those that governance scheduled since."""
    ledger = history.setup["ledger"]
    sets = [epoch["matcher_set"] for epoch in ledger["epochs"]]
    sets += [history.genesis["matchers"], ledger["scheduled_set"]]
    for block in list_chain(history, "Settlement"):
        sets += list_schedules(block, "ScheduleMatchers", "set")
    return {matcher_set["epoch"]: matcher_set for matcher_set in sets if matcher_set}


def verify_finality(history: History, tier: str, block: Struct, members: list[Struct]) -> bool:
    header, certificate = get_header(block), block["proof"]["certificate"]
    digest = compute_digest("BlockHeader", header)
    for descendant in block["proof"]["descendants"]:
        if descendant["parent_digest"] != digest:
            return False
        digest = compute_digest("BlockHeader", descendant)
    vote, signature = certificate["vote"], certificate["signature"]
    if vote.name != "Finalize" or vote.value["digest"] != digest:
        return False
    payload = encode_value("Tier", Variant(tier)) + encode_value("Epoch", header["epoch"])
    message = create_message(VOTE_DOMAIN, history.chain_id, payload + encode_value("Vote", vote))
    verify_signature = verify_aggregate if tier == "Settlement" else verify_signature_list
    return verify_signature(members, message, signature.value)


def check_finality(history: History) -> Iterator[str]:
    """Every block that a node served has a valid finality certificate."""
    committees = {
        "Settlement": collect_validator_sets(history),
        "OrderLog": {epoch: row["members"] for epoch, row in collect_matcher_sets(history).items()},
    }
    for tier in TIERS:
        for node, block in list_block_copies(history, tier):
            header = get_header(block)
            if not verify_finality(history, tier, block, committees[tier].get(header["epoch"], [])):
                yield f"{tier} block {header['height']} from {node} has an invalid finality proof"


def verify_matcher_certificate(
    history: History, matcher_set: Struct | None, domain: int, digest: bytes, certificate: Struct
) -> bool:
    if not matcher_set:
        return False
    payload = compute_digest("MatcherSet", matcher_set) + digest
    message = create_message(domain, history.chain_id, payload)
    return verify_aggregate(matcher_set["members"], message, certificate)


def is_closed(history: History, epoch: int) -> bool:
    """Return whether governance closed epoch. The `closures` checker covers the timing."""
    blocks = list_chain(history, "Settlement")
    return any(
        row["epoch"] == epoch for block in blocks for row in list_proposals(block, "CloseEpoch")
    )


def check_batch_certificates(history: History) -> Iterator[str]:
    """Each batch is certified by its epoch's set. That epoch is active, or its seal lists it."""
    sets, sealed_digests, parent_digest = collect_matcher_sets(history), set(), None
    active_epoch = history.setup["ledger"]["epochs"][-1]["matcher_set"]["epoch"]
    for block in list_chain(history, "Settlement"):
        label = f"block {get_header(block)['height']}"
        for fields in iterate_effects(block, "Seal"):
            digest, certificate = compute_digest("EpochSeal", fields["seal"]), fields["certificate"]
            matcher_set = sets.get(active_epoch)
            if not verify_matcher_certificate(
                history, matcher_set, SEAL_DOMAIN, digest, certificate
            ):
                yield f"{label}: the seal is not certified by epoch {active_epoch}"
            sealed_digests.update(fields["seal"]["unresolved_digests"])
            active_epoch += 1
        headers = (batch["header"] for batch in block["payloads"])
        for run in get_content(block)["batch_runs"]:
            epoch, digest = run["epoch"], b""
            for header in islice(headers, run["batch_count"]):
                digest = compute_digest("BatchHeader", header)
                expected = history.chain_id, epoch, parent_digest or header["parent_digest"]
                if (header["chain_id"], header["epoch"], header["parent_digest"]) != expected:
                    yield f"{label}: batch {header['batch_sequence']} breaks the header chain"
                if epoch != active_epoch and digest not in sealed_digests:
                    yield f"{label}: batch {header['batch_sequence']} is of stale epoch {epoch}"
                parent_digest = digest
            matcher_set, certificate = sets.get(epoch), run["certificate"]
            if not verify_matcher_certificate(
                history, matcher_set, BATCH_DOMAIN, digest, certificate
            ):
                yield f"{label}: a run has no valid certificate of epoch {epoch}"
        if next(headers, None):
            yield f"{label}: a batch is in no certified run"
        if active_epoch < get_content(block)["matcher_epoch"] and is_closed(history, active_epoch):
            active_epoch += 1
