"""Promises about requests and fills, against the matching model."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import zip_longest

from ..chain import get_header, get_last_generation, iterate_receipts, list_chain, list_final_fills
from ..codec import Struct, Variant
from ..history import History, cache_in_history
from ..log_replay import compute_final_model, create_model, replay_order_log
from ..market_model import MarketModel
from ..matching_model import MatchingModel
from ..protocol import GENERATION_SIZE, UNLOCK_MARKET

WORKLOAD_PRICE_TICKS = range(993, 1008)
RECEIPT_EFFECTS = ("UnlockIssued", "MoveIssued")


@cache_in_history
def list_receipts(history: History, market: int) -> list[Struct]:
    blocks = list_chain(history, "Settlement")
    return [receipt for block in blocks for receipt in iterate_receipts(block, [market])]


class AckComparer:
    """Compares acks with the model. Only the end of a closed generation's log may be unrecorded."""

    def __init__(self, history: History) -> None:
        self.model = compute_final_model(history)
        # A generation below this one may lack log blocks and unlock receipts.
        self.complete_generation = get_last_generation(history) + (not history.events["end"])
        self.unlocks = {
            (row["book_generation"], row["sequence"]): row["unlock"] or ()
            for row in list_receipts(history, UNLOCK_MARKET)
        }

    def is_result_correct(self, generation: int, actual: Variant, expected: Variant) -> bool:
        if expected.value.name == "AnyOf":
            return actual.name == "Err" and any(
                error in (actual.value, Variant(actual.value.name))
                for error in expected.value.value["errors"]
            )
        if actual.value.name != expected.value.name or actual.value.name not in RECEIPT_EFFECTS:
            return actual == expected
        unlock = self.unlocks.get((generation, actual.value.value["receipt_sequence"]))
        if unlock is None:
            return generation < self.complete_generation
        return bool(unlock == expected.value.value["unlock"])

    def iterate_errors(self, node: str, key: tuple[int, int], ack: Struct) -> Iterator[str]:
        expected, generation = self.model.acks.get(key), ack["log_height"] // GENERATION_SIZE
        if expected:
            pairs = zip(ack["results"], expected["results"], strict=False)
            is_correct = (
                ack["log_height"] == expected["log_height"]
                and len(ack["results"]) == len(expected["results"])
                and all(self.is_result_correct(generation, *pair) for pair in pairs)
            )
        else:
            is_unrecorded = not self.model.has_applied(ack["log_height"])
            is_correct = is_unrecorded and generation < self.complete_generation
        if not is_correct:
            yield f"{node}, (account, request_id) {key}: {ack}, expected {expected}"


def check_acks(history: History) -> Iterator[str]:
    """Every ack, a retry's too, is the result of the request's one execution in the log."""
    comparer = AckComparer(history)
    for event, result in history.list_responses("Request"):
        request = event["query"].value["request"]
        if result.name == "Ok":
            key = request["account"], request["request_id"]
            yield from comparer.iterate_errors(event["node"], key, result.value)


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
    """The chain holds exactly the fills and unlocks that the log implies, in match order.

    Of a closed generation, it holds a prefix. The others are void.
    """
    model, last_generation = compute_final_model(history), get_last_generation(history)
    accounts = {account for account, _ in model.acks}
    contents: dict[tuple[int, int], list[object]] = defaultdict(list)
    for row in list_final_fills(history):
        contents[row.book_generation, row.market].append(row.fill)
    for receipt in list_receipts(history, UNLOCK_MARKET):
        if receipt["unlock"] and receipt["unlock"][0] in accounts:
            contents[receipt["book_generation"], UNLOCK_MARKET].append(receipt["unlock"])
    for key in sorted({*contents, *model.receipt_contents}):
        pairs = zip_longest(contents[key], model.receipt_contents.get(key, []))
        for number, (actual, expected) in enumerate(pairs, 1):
            is_void = not actual and key[0] < last_generation
            is_known = history.events["end"] or (actual and expected)
            if actual != expected and is_known and not is_void:
                yield f"{key[0]}-{key[1]}-{number}: {actual}, expected {expected}"
                break


def is_book_view_correct(model: MatchingModel, query: Struct, view: Struct | None) -> bool:
    """`BookModel` has no reference price, but that stays among the prices of the orders."""
    book, reference_ticks = model.books[query["market"]], view and view["reference_price_ticks"]
    prices = (
        [book.reference_ticks] if isinstance(book, MarketModel) else [None, *WORKLOAD_PRICE_TICKS]
    )
    return reference_ticks in prices and view == {
        "reference_price_ticks": reference_ticks,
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
    model, views = create_model(history), defaultdict(list)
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
