"""The ledger lease as its users see it. The check compares the recorder's times, and no batch."""

from collections.abc import Iterator

from ..chain import get_content, get_header, get_rules_version, index_blocks
from ..codec import Struct
from ..history import History
from ..matching_model import FIRST_RULES_VERSION_WITH_LEASE, compute_lease_us
from ..protocol import SECOND_US

# A block can hold a request that was first sent just after the leader chose its timestamp.
MAX_PROPOSAL_DELAY_US = SECOND_US


def list_finality_times(history: History) -> dict[int, int]:
    """Return when the recorder first knew each settlement height to be final."""
    times: dict[int, int] = {}
    for event, block in history.list_responses("Block"):
        height, seen_us = get_header(block)["height"], int(event["time_us"])
        times[height] = min(seen_us, times.get(height, seen_us))
    for height in range(max(times, default=0) - 1, history.setup["ledger"]["height"], -1):
        times[height] = min(times.get(height, times[height + 1]), times[height + 1])
    return times


def has_executed_order(ack: Struct) -> bool:
    effects = (result.value.name for result in ack["results"] if result.name == "Ok")
    return any(name in ("Order", "UnlockIssued") for name in effects)


def check_freshness(history: History) -> Iterator[str]:
    """An order that is first sent over a lease after a block is final executes on that block."""
    max_age_us = compute_lease_us(history) + MAX_PROPOSAL_DELAY_US
    final_times, log_blocks = list_finality_times(history), index_blocks(history, "OrderLog")
    sent_times: dict[tuple[int, int], int] = {}
    for event in history.events["call"]:
        if event["query"].name == "SubmitRequest":
            request = event["query"].value["request"]
            key = request["account"], request["request_id"]
            start_us = int(event["start_us"])
            sent_times[key] = min(start_us, sent_times.get(key, start_us))
    for event, result in history.list_responses("Request"):
        if result.name != "Ok" or not has_executed_order(result.value):
            continue
        if parent := log_blocks.get(result.value["log_height"] - 1):
            request = event["query"].value["request"]
            key = request["account"], request["request_id"]
            missing_height = get_content(parent)["settlement_height"] + 1
            if get_rules_version(history, missing_height - 1) < FIRST_RULES_VERSION_WITH_LEASE:
                continue
            age_us = sent_times[key] - final_times.get(missing_height, sent_times[key])
            if age_us > max_age_us:
                yield f"request {key} executed without block {missing_height} of age {age_us} us"
