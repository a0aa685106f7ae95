"""Promises about forced closures of a matcher epoch."""

from collections.abc import Iterator

from ..chain import get_content, get_header, get_last_generation, list_chain, list_proposals
from ..history import History


def check_closures(history: History) -> Iterator[str]:
    """Only a closure starts a book generation, and nothing older settles after its drain."""
    generation, drain_deadline = history.setup["ledger"]["book_generation"], None
    for block in list_chain(history, "Settlement"):
        label, content = f"block {get_header(block)['height']}", get_content(block)
        for closure in list_proposals(block, "CloseEpoch"):
            drain_deadline = content["ledger_clock"] + closure["drain_period_us"]
            if not closure["drain_period_us"] and block["payloads"]:
                yield f"{label} settles a batch after a closure with drain_period_us 0"
        if any(batch["header"]["book_generation"] != generation for batch in block["payloads"]):
            yield f"{label} settles a batch that is not of book_generation {generation}"
        if drain_deadline is not None and content["ledger_clock"] >= drain_deadline:
            generation, drain_deadline = generation + 1, None
        if content["book_generation"] != generation:
            yield f"{label} has book_generation {content['book_generation']}, expected {generation}"
            generation = content["book_generation"]


def check_outcome_unknown(history: History) -> Iterator[str]:
    """`OutcomeUnknown` is only for a request of a generation that has ended."""
    last_generation = get_last_generation(history)
    for event, result in history.list_responses("Request"):
        if result.name == "Err" and result.value.name == "OutcomeUnknown":
            request, current = (
                event["query"].value["request"],
                result.value.value["book_generation"],
            )
            is_unrecorded = current > last_generation and history.events["end"]
            if request["book_generation"] >= current or is_unrecorded:
                yield f"{event['node']} answered {result.value} to {request}"
