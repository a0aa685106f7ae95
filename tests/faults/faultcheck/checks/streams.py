"""Promises about subscriptions."""

from collections.abc import Iterator

from ..chain import get_header, get_last_generation, index_blocks, list_chain
from ..codec import Struct
from ..history import History
from ..protocol import select_receipts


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
    expected = [receipt for _, receipt in select_receipts(batch["body"], market)]
    extracted = [proven["receipt"] for proven in extract["receipts"]]
    return (extract["header"], extracted) == (batch["header"], expected)


def check_extracts(history: History) -> Iterator[str]:
    """A market stream omits nothing, and a certified receipt reaches a block or is void."""
    blocks, market = index_blocks(history, "Settlement"), history.setup["markets"][0]
    for event, extract in history.list_responses("BlockExtract"):
        if block := blocks.get(extract["header"]["height"]):
            pairs = zip(extract["batches"], block["payloads"], strict=False)
            is_equal = all(is_extract_of(*pair, market) for pair in pairs)
            if not is_equal or len(extract["batches"]) != len(block["payloads"]):
                yield f"{event['node']} sent a wrong extract of block {extract['header']['height']}"
    batches = {
        (batch["header"]["book_generation"], batch["header"]["batch_sequence"]): batch
        for block in list_chain(history, "Settlement")
        for batch in block["payloads"]
    }
    last_generation = get_last_generation(history)
    for event, certified in history.list_responses("CertifiedExtract"):
        header = certified["batch"]["header"]
        label = f"batch {header['batch_sequence']}, certified according to {event['node']},"
        if batch := batches.get((header["book_generation"], header["batch_sequence"])):
            if not is_extract_of(certified["batch"], batch, market):
                yield f"{label} changed in its block"
        elif history.events["end"] and header["book_generation"] >= last_generation:
            yield f"{label} is in no block"


def check_archives(history: History) -> Iterator[str]:
    """An archive serves every block, whatever happened to its disk or its committee."""
    for read in history.events["archive"]:
        responses = history.list_responses("Block" if read["name"] == "Blocks" else "OrderLogBlock")
        missing_heights = set(range(read["first_height"], read["last_height"] + 1)) - {
            get_header(block)["height"]
            for event, block in responses
            if event["node"] == read["node"] and event["time_us"] >= read["time_us"]
        }
        if missing_heights:
            yield f"{read['node']} did not serve {read['name']} height {min(missing_heights)}"
