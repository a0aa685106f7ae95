"""The settlement chain and the order log, as the history shows them."""

from collections.abc import Container, Iterator
from itertools import count, takewhile

from .codec import Struct
from .history import History
from .protocol import decode_receipt, iterate_varints, split_receipts

TIERS = {"Settlement": "Block", "OrderLog": "OrderLogBlock"}


def get_header(block: Struct) -> Struct:
    header: Struct = block["block"]["header"]
    return header


def get_content(block: Struct) -> Struct:
    content: Struct = get_header(block)["content"].value
    return content


def list_block_copies(history: History, tier: str) -> list[tuple[str, Struct]]:
    """Return each distinct copy of a block of tier, with a node that served it."""
    responses = history.list_responses(TIERS[tier])
    copies = list({id(block): (event["node"], block) for event, block in responses}.values())
    if tier == "Settlement":
        for node, log_block in list_block_copies(history, "OrderLog"):
            copies += [(node, value) for name, value in log_block["payloads"] if name == tier]
    return copies


def index_blocks(history: History, tier: str) -> dict[int, Struct]:
    """Return the first copy at each height."""
    copies = reversed(list_block_copies(history, tier))
    return {get_header(block)["height"]: block for _, block in copies}


def list_chain(history: History, tier: str) -> list[Struct]:
    """Return the blocks from the start of the recording up to the first missing height."""
    blocks = index_blocks(history, tier)
    first_height = history.setup["ledger"]["height"] + 1
    if tier == "OrderLog":
        first_height = min(blocks, default=0)
    return [blocks[height] for height in takewhile(blocks.__contains__, count(first_height))]


def iterate_receipts(block: Struct, markets: Container[int] | None) -> Iterator[Struct]:
    """Yield the receipts of markets with their fills, or, for None, all without their fills."""
    failures = get_content(block)["receipt_failures"]
    for batch_index, batch in enumerate(block["payloads"]):
        outcomes = {
            failure["first_receipt_index"] + offset: failure["outcome"].name
            for failure in failures
            if failure["batch_index"] == batch_index
            for offset in range(failure["receipt_count"])
        }
        for index, data in enumerate(split_receipts(batch["body"])):
            if markets is None or next(iterate_varints(data)) in markets:
                receipt = decode_receipt(data, includes_fills=markets is not None)
                receipt["outcome"] = outcomes.get(index, "Settled")
                receipt["deadline"] = batch["header"]["deadline"]
                yield receipt


def iterate_effects(block: Struct, transaction_name: str) -> Iterator[Struct]:
    """Yield the fields of the block's successful transactions of one variant."""
    for executed in block["block"]["transactions"]:
        if executed["transaction"].name == transaction_name and executed["outcome"].name == "Ok":
            yield executed["transaction"].value
