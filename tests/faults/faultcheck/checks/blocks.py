"""Promises about the two chains: one block per height, and each receipt at most once."""

from collections.abc import Iterator
from itertools import pairwise

from ..chain import (
    TIERS,
    get_content,
    get_header,
    get_last_generation,
    index_blocks,
    iterate_receipts,
    list_block_copies,
    list_chain,
)
from ..codec import Struct
from ..history import History
from ..log_filter import get_payload_digest
from ..protocol import GENERATION_SIZE, compute_digest, compute_merkle_root, split_receipts


def iterate_digest_claims(history: History) -> Iterator[tuple[str, str, int, bytes]]:
    """Yield (node, subject, height, digest) for everything that identifies a block or a state."""
    for tier in TIERS:
        for node, block in list_block_copies(history, tier):
            header = get_header(block)
            yield node, tier, header["height"], compute_digest("BlockHeader", header)
            if tier == "Settlement":
                yield node, "state", header["height"], get_content(block)["state_digest"]
    for event, extract in history.list_responses("BlockExtract"):
        digest = compute_digest("BlockHeader", extract["header"])
        yield event["node"], "Settlement", extract["header"]["height"], digest
    for event, view in history.list_responses("Ledger"):
        yield event["node"], "state", view["height"], view["state_digest"]
    for event, status in history.list_responses("Status"):
        for tier, chain in (
            ("Settlement", status["settlement"]),
            ("OrderLog", status["order_log"]),
        ):
            if chain and chain["height"]:
                yield event["node"], tier, chain["height"], chain["block_digest"]


def check_agreement(history: History) -> Iterator[str]:
    """All nodes, at all times, show the same block and state at a height."""
    first_claims: dict[tuple[str, int], tuple[str, bytes]] = {}
    for node, subject, height, digest in iterate_digest_claims(history):
        first_node, first_digest = first_claims.setdefault((subject, height), (node, digest))
        if digest != first_digest:
            yield f"{subject} at height {height} differs between {first_node} and {node}"


def check_hash_chain(history: History) -> Iterator[str]:
    """Each chain is one hash chain, with no gap up to the end of the recording."""
    for tier, stream_name in (("Settlement", "Blocks"), ("OrderLog", "OrderLog")):
        headers = [get_header(block) for block in list_chain(history, tier)]
        for parent, child in pairwise(headers):
            starts_generation = child["height"] % GENERATION_SIZE == 1
            parent_digest = compute_digest("BlockHeader", parent)
            if child["parent_digest"] != parent_digest and not starts_generation:
                yield f"{tier} block {child['height']} does not extend its parent"
        heights = {header["height"] for header in headers}
        for end in history.events["end"]:
            for _, last_height in end["ranges"][stream_name]:
                if last_height not in heights:
                    yield f"{tier} has a gap below height {last_height}"


def compute_payload_digests(block: Struct, tier: str) -> list[bytes]:
    if tier == "Settlement":
        return [compute_digest("BatchHeader", batch["header"]) for batch in block["payloads"]]
    return [
        get_payload_digest(value)
        if name == "Requests"
        else compute_digest("BlockHeader", get_header(value))
        for name, value in block["payloads"]
    ]


def check_payloads(history: History) -> Iterator[str]:
    """Every copy of a block holds exactly what its header commits to."""
    for tier in TIERS:
        first_copies = index_blocks(history, tier)
        for node, block in list_block_copies(history, tier):
            header = get_header(block)
            label = f"{tier} block {header['height']} from {node}"
            digest = compute_digest("Vec<ExecutedTransaction>", block["block"]["transactions"])
            if digest != header["transactions_digest"]:
                yield f"{label} does not match its transactions_digest"
            if compute_payload_digests(block, tier) != header["payload_digests"]:
                yield f"{label} does not match its payload_digests"
            first_copy = first_copies[header["height"]]
            if tier == "OrderLog":
                continue
            if block is not first_copy and block["payloads"] == first_copy["payloads"]:
                continue
            for batch in block["payloads"]:
                receipts = split_receipts(batch["body"])
                expected = batch["header"]["receipt_count"], batch["header"]["receipts_root"]
                if (len(receipts), compute_merkle_root(receipts)) != expected:
                    yield f"{label} has a batch that does not match its receipts_root"


def check_at_most_once(history: History) -> Iterator[str]:
    """Batch, receipt and fill sequences advance by one, so nothing repeats, is lost or moves."""
    next_values = {"batch_sequence": history.setup["ledger"]["next_batch_sequence"]}
    for market in history.setup["markets"]:
        next_values[f"sequence of market {market}"] = 0
        for generation in range(get_last_generation(history) + 1):
            next_values[f"fill_sequence of {generation}-{market}"] = 1
    for block in list_chain(history, "Settlement"):
        steps = [
            ("batch_sequence", row["header"]["batch_sequence"], 1) for row in block["payloads"]
        ]
        for receipt in iterate_receipts(block, None):
            steps.append((f"sequence of market {receipt['market']}", receipt["sequence"], 1))
            if "fill_count" in receipt:
                name = f"fill_sequence of {receipt['book_generation']}-{receipt['market']}"
                steps.append((name, receipt["first_fill_sequence"], receipt["fill_count"]))
        for name, value, step in steps:
            if value != next_values.get(name, value):
                height = get_header(block)["height"]
                yield f"block {height}: {name} is {value}, expected {next_values[name]}"
            next_values[name] = value + step
