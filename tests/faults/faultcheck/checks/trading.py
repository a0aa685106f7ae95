"""Promises about requests and fills, against the matching model."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import zip_longest

from ..chain import get_header, iterate_receipts, list_chain
from ..codec import Struct, Variant
from ..history import History
from ..matching_model import MatchingModel, compute_final_model, replay_order_log
from ..protocol import UNLOCK_MARKET


def list_receipts(history: History, market: int) -> list[Struct]:
    blocks = list_chain(history, "Settlement")
    return [receipt for block in blocks for receipt in iterate_receipts(block, [market])]


def resolve_unlocks(ack: Struct, unlocks: dict[int, object]) -> Struct:
    """Replace each receipt_sequence in ack by the content of that receipt."""
    results = [
        Variant("Ok", Variant("UnlockIssued", {"unlock": unlocks.get(fields["receipt_sequence"])}))
        if name == "UnlockIssued"
        else result
        for result in ack["results"]
        for name, fields in [result.value]
    ]
    return ack | {"results": results}


def check_acks(history: History) -> Iterator[str]:
    """Every ack, a retry's too, is the result of the request's one execution in the log."""
    model, is_complete = compute_final_model(history), bool(history.events["end"])
    unlocks = {row["sequence"]: row["unlock"] for row in list_receipts(history, UNLOCK_MARKET)}
    for event, result in history.list_responses("Request"):
        request = event["query"].value["request"]
        key = request["account"], request["request_id"]
        label, expected = f"{event['node']}, (account, request_id) {key}", model.acks.get(key)
        if result.name == "Ok":
            ack = resolve_unlocks(result.value, unlocks)
            is_unrecorded = ack["log_height"] > model.height or "'unlock': None" in repr(ack)
            if ack != expected and (is_complete or not is_unrecorded):
                yield f"{label}: {ack}, expected {expected}"


def check_expiry(history: History) -> Iterator[str]:
    """`Expired` is definite: it names a real log time, and the request has no retained result."""
    model = compute_final_model(history)
    log_times = {get_header(block)["timestamp"] for block in list_chain(history, "OrderLog")}
    for event, result in history.list_responses("Request"):
        if result.name == "Ok" or result.value.name != "Expired":
            continue
        request, log_time = event["query"].value["request"], result.value.value["log_time"]
        key = request["account"], request["request_id"]
        label = f"{event['node']}, (account, request_id) {key}: Expired at log_time {log_time}"
        retention_end = request["expires_at"] + model.parameters["result_retention_us"]
        if key in model.acks and log_time < retention_end:
            yield f"{label}, but log block {model.acks[key]['log_height']} executed it"
        elif log_time <= request["expires_at"]:
            yield f"{label}, which is not after expires_at {request['expires_at']}"
        elif log_time <= model.log_time and log_time not in log_times:
            yield f"{label}, which is the timestamp of no log block"


def check_fills(history: History) -> Iterator[str]:
    """The chain holds exactly the fills and unlocks that the log implies, in match order."""
    model = compute_final_model(history)
    accounts = {account for account, _ in model.acks}
    unlocks = [receipt["unlock"] for receipt in list_receipts(history, UNLOCK_MARKET)]
    comparisons: dict[str, tuple[Sequence[object], Sequence[object]]] = {}
    comparisons["unlock"] = [row for row in unlocks if row[0] in accounts], model.unlocks
    for market, book in model.books.items():
        fills = [fill for receipt in list_receipts(history, market) for fill in receipt["fills"]]
        comparisons[f"market {market}, fill"] = fills, book.fills
    for label, sequences in comparisons.items():
        for number, (actual, expected) in enumerate(zip_longest(*sequences), 1):
            if actual != expected and (history.events["end"] or (actual and expected)):
                yield f"{label} {number}: {actual}, expected {expected}"
                break


def is_book_view_correct(model: MatchingModel, query: Struct, view: Struct | None) -> bool:
    book = model.books[query["market"]]
    return view == {
        "market": query["market"],
        "bids": book.list_levels(is_sell=False),
        "asks": book.list_levels(is_sell=True),
        "next_fill_sequence": len(book.fills) + 1,
    }


def is_order_view_correct(model: MatchingModel, query: Struct, view: Struct | None) -> bool:
    key = query["account"], query["client_order_id"]
    if key not in model.order_retention_ends:
        return view is None
    orders = [book.find_order(*key) for book in model.books.values()]
    resting_lots = sum(order.quantity_lots for order in orders if order)
    if view is None:
        return not resting_lots and model.log_time >= model.order_retention_ends[key]
    return bool(view["resting_lots"] == resting_lots)


def check_book_views(history: History) -> Iterator[str]:
    """Books and order lookups equal the model, so a lookup resolves a lost ack."""
    model, views = MatchingModel(history), defaultdict(list)
    for name, field, is_correct in (
        ("OrderBook", "book", is_book_view_correct),
        ("Order", "order", is_order_view_correct),
    ):
        for event, response in history.list_responses(name):
            views[response["position"]["log_height"]].append((event, response[field], is_correct))
    for height in replay_order_log(history, model):
        for event, view, is_correct in views[height]:
            if not is_correct(model, event["query"].value, view):
                yield f"{event['node']} at log height {height} answered {event['query']}: {view}"
