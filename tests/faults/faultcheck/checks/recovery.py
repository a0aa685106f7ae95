"""Promises about nodes that fail and return."""

from bisect import bisect_left
from collections.abc import Iterator

from ..chain import TIERS, get_header, index_blocks
from ..codec import Struct
from ..history import History, cache_in_history
from ..protocol import SECOND_US

READY_BLOCK_AGE_US = 7 * SECOND_US
HALT_US = 2 * SECOND_US


@cache_in_history
def list_finality_times(history: History) -> list[tuple[int, int]]:
    """Return each new record of the nodes' settlement heights, with the time of its response."""
    heights = [
        (event["time_us"], status["settlement"]["height"])
        for event, status in history.list_responses("Status")
    ]
    heights += [
        (event["time_us"], get_header(block)["height"])
        for event, block in history.list_responses("Block")
    ]
    records = [(0, 0)]
    for time_us, height in sorted(heights):
        if height > records[-1][0]:
            records.append((height, time_us))
    return records


def find_halt_end(history: History, height: int) -> int:
    """Return HALT_US before any node showed a settlement block of at least height, or 0.

    A node may serve a halted chain's last state. Without a halt, this precedes the timestamp of the
    block before height, and so excuses nothing.
    """
    records = list_finality_times(history)
    index = bisect_left(records, (height, 0))
    return records[index][1] - HALT_US if index < len(records) else 0


def iterate_reads(history: History) -> Iterator[tuple[Struct, str, int, int]]:
    """Yield (call, tier, answered height, least height requested) for each view."""
    for name in ("Ledger", "Account"):
        for event, view in history.list_responses(name):
            yield event, "Settlement", view["height"], event["query"].value["min_height"]
    for name in ("TradingAccount", "Order", "OrderBook"):
        for event, view in history.list_responses(name):
            height = view["position"]["log_height"]
            yield event, "OrderLog", height, event["query"].value["min_log_height"]


def check_monotonic_reads(history: History) -> Iterator[str]:
    """No view is older than the height that the client passed."""
    for event, tier, height, min_height in iterate_reads(history):
        if height < min_height:
            yield f"{event['node']} answered at {tier} height {height}, below {min_height}"


def check_catch_up(history: History) -> Iterator[str]:
    """A started node shows no state more than 7 s older than its start, whatever its disk held."""
    blocks = {tier: index_blocks(history, tier) for tier in TIERS}
    starts: dict[str, list[int]] = {}
    for start in history.events["start"]:
        if start["time_us"] > history.setup["time_us"]:
            starts.setdefault(start["node"], []).append(start["time_us"])
    for event, tier, height, _ in iterate_reads(history):
        times = [time for time in starts.get(event["node"], []) if time < event["start_us"]]
        # A height before the recording is no newer than the first recorded block.
        block = blocks[tier].get(height)
        if not block and blocks[tier] and height < min(blocks[tier]):
            block = blocks[tier][min(blocks[tier])]
        if not times or not block:
            continue
        halt_end = find_halt_end(history, height + 1) if tier == "Settlement" else 0
        if max(get_header(block)["timestamp"], halt_end) < times[-1] - READY_BLOCK_AGE_US:
            yield f"{event['node']}, started at {times[-1]}, answered at old {tier} height {height}"


def check_exits(history: History) -> Iterator[str]:
    """No node exits by itself. SIGTERM gives status 0, and a full disk 74."""
    for event in history.events["exit"]:
        if event["status"] != event["expected_status"]:
            status, expected = event["status"], event["expected_status"]
            yield f"{event['node']} exited with status {status}, expected {expected}"


def check_liveness(history: History) -> Iterator[str]:
    """The cluster trades with f faulty members per tier, and every node recovers after healing."""
    for event in history.events["wait"]:
        if event["pending"]:
            yield f"{event['name']}: {event['pending']} after {event['elapsed_s']} s"
    if not history.events["end"]:
        yield "the recording did not finish"
