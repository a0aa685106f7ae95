"""Promises about subscriptions."""

from collections.abc import Iterator

from ..chain import get_header, index_blocks, list_chain
from ..codec import Struct
from ..history import History
from ..protocol import iterate_varints, split_receipts


def check_stream_order(history: History) -> Iterator[str]:
    """A block stream delivers every height from from_height, once and in order."""
    next_heights = {
        stream["stream_id"]: stream["subscription"].value.get("from_height")
        for stream in history.events["stream"]
    }
    for item in history.events["item"]:
        (name, value), expected = item["response"], next_heights[item["stream_id"]]
        if name != "Error" and expected:
            height = (value["header"] if name == "BlockExtract" else get_header(value))["height"]
            if height != expected:
                yield f"{item['node']} streamed height {height}, expected {expected}"
            next_heights[item["stream_id"]] = height + 1


def is_extract_of(extract: Struct, batch: Struct, market: int) -> bool:
    receipts = split_receipts(batch["body"])
    expected = [receipt for receipt in receipts if next(iterate_varints(receipt)) == market]
    extracted = [proven["receipt"] for proven in extract["receipts"]]
    return (extract["header"], extracted) == (batch["header"], expected)


def check_extracts(history: History) -> Iterator[str]:
    """A market stream omits nothing, and every receipt shown as certified reaches a block."""
    blocks, market = index_blocks(history, "Settlement"), history.setup["markets"][0]
    for event, extract in history.list_responses("BlockExtract"):
        if block := blocks.get(extract["header"]["height"]):
            pairs = zip(extract["batches"], block["payloads"], strict=False)
            is_equal = all(is_extract_of(*pair, market) for pair in pairs)
            if not is_equal or len(extract["batches"]) != len(block["payloads"]):
                yield f"{event['node']} sent a wrong extract of block {extract['header']['height']}"
    batches = {
        batch["header"]["batch_sequence"]: batch
        for block in list_chain(history, "Settlement")
        for batch in block["payloads"]
    }
    for event, certified in history.list_responses("CertifiedExtract"):
        sequence = certified["batch"]["header"]["batch_sequence"]
        if sequence not in batches and history.events["end"]:
            yield f"batch {sequence}, certified according to {event['node']}, is in no block"
        elif sequence in batches and not is_extract_of(
            certified["batch"], batches[sequence], market
        ):
            yield f"batch {sequence}, certified according to {event['node']}, changed in its block"
