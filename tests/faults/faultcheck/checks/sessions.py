"""Promises about the order of a session's requests, however they are resent."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from ..chain import get_header, list_chain
from ..codec import Struct, Variant
from ..history import History
from ..log_filter import decode_requests
from ..session_model import is_covered
from .gateway import iterate_ack_errors
from .trading import AckComparer


class Execution(NamedTuple):
    """An acked request. index is that of its first copy in the log block."""

    log_height: int
    index_in_block: int
    event: Struct
    action: Variant


def list_executions(history: History) -> list[Execution]:
    """Return the acked requests of the resending sessions, in the order of the log."""
    copies: dict[tuple[int, int, int], tuple[int, Variant]] = {}
    for block in list_chain(history, "OrderLog"):
        payloads = [payload for name, payload in block["payloads"] if name == "Requests"]
        requests = (request for payload in payloads for request in decode_requests(payload))
        for index, request in enumerate(requests):
            key = get_header(block)["height"], request["account"], request["request_id"]
            copies.setdefault(key, (index, request["actions"][0]))
    executions = []
    for event in history.events["session request"]:
        log_height = int((event["answer"] or {}).get("log_height", 0))
        if copy := copies.get((log_height, event["account"], event["request_id"])):
            executions.append(Execution(log_height, copy[0], event, copy[1]))
    return sorted(executions, key=lambda row: row[:2])


def iterate_late_orders(history: History) -> Iterator[tuple[Execution, Execution]]:
    """Yield each order that the log holds after a later cancel that covers it, with that cancel."""
    newest_cancels: dict[int, dict[int | None, Execution]] = defaultdict(dict)
    for row in list_executions(history):
        cancels, sequence = newest_cancels[row.event["session_id"]], row.event["sequence"]
        later = [cancel for cancel in cancels.values() if cancel.event["sequence"] > sequence]
        if row.action.name == "Place":
            covering = (other for other in later if is_covered(row.action.value, other.action))
            if cancel := next(covering, None):
                yield row, cancel
        elif all(cancel.action != row.action for cancel in later):
            cancels[row.action.value["market"]] = row


def check_session_order(history: History) -> Iterator[str]:
    """No order executes after a later cancel-all of its session.

    This uses no model: only the client's own order, its acks and the positions in the log.
    """
    for order, cancel in iterate_late_orders(history):
        if order.event["answer"]["results"][0].get("reason") != "superseded":
            yield f"{order.event} executed after {cancel.event}"


def check_session_answers(history: History) -> Iterator[str]:
    """Every copy's ack equals the model, and nothing executes after `request_refused`."""
    comparer = AckComparer(history)
    for event in history.events["session answer"]:
        key, data = (event["account"], event["body"].get("id")), event["body"]["data"]
        if event["body"]["type"] == "ack":
            yield from iterate_ack_errors(comparer, event["node"], key, data)
        elif data["code"] == "request_refused" and key in comparer.model.acks:
            yield f"{event['node']} answered {data} to {key}, which executed"
