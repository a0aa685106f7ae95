"""Promises of docs/adapter.md: settled fills only, each once, and each order at most once."""

from collections import defaultdict
from collections.abc import Iterator
from decimal import Decimal
from itertools import accumulate

from ..chain import FinalFill, list_final_fills
from ..codec import Struct
from ..history import History
from ..log_replay import compute_final_model
from ..protocol import GENERATION_SIZE, SECOND_US
from ..workload import BASE_ATOMS_PER_LOT, QUOTE_ATOMS_PER_TICK_LOT

CLOCK_TOLERANCE_US = 2 * SECOND_US
OPEN_STATUSES = ("NEW", "PARTIALLY_FILLED", "PENDING_CANCEL")
UNKNOWN_OUTCOME_CODES = (-1007, -1000)


def get_account(history: History) -> int:
    return next((int(event["account"]) for event in history.events["adapter"]), -1)


def get_trade_id(row: FinalFill) -> int:
    return row.book_generation * GENERATION_SIZE + row.fill_sequence


def get_order_id(row: FinalFill, account: int) -> int:
    fill = row.fill
    return (
        fill.maker_client_order_id if fill.maker_account == account else fill.taker_client_order_id
    )


def list_settled_fills(history: History) -> list[FinalFill]:
    market = history.setup["markets"][0]
    return [
        row for row in list_final_fills(history) if (row.market, row.status) == (market, "settled")
    ]


def list_reports(history: History) -> list[tuple[Struct, Struct]]:
    """Return each message of the user stream that is an executionReport, with that report."""
    pairs = [
        (row, row["body"].get("event", {})) for row in history.list_messages("adapter reports")
    ]
    return [(event, report) for event, report in pairs if report.get("e") == "executionReport"]


def iterate_trade_lists(history: History) -> Iterator[tuple[bool, list[Struct]]]:
    """Yield (is of the account only, trades) for each page and each stream connection."""
    for name in ("adapter trades", "adapter final trades"):
        for event in history.list_http_calls(name):
            yield True, [trade | {"time_us": event["time_us"]} for trade in event["body"]]
    streams = defaultdict(list)
    for event in history.list_messages("adapter trades"):
        body = event["body"]
        trade = {"id": body["t"], "price": body["p"], "qty": body["q"], "time_us": event["time_us"]}
        streams[False, event["stream_id"]].append(trade)
    for event, report in list_reports(history):
        if report["x"] == "TRADE":
            trade = {"id": report["t"], "price": report["L"], "qty": report["l"]}
            trade |= {"orderId": report["i"], "time_us": event["time_us"]}
            streams[True, event["stream_id"]].append(trade)
    yield from ((is_own, trades) for (is_own, _), trades in streams.items())


def is_trade_correct(trade: Struct, row: FinalFill, account: int) -> bool:
    price = Decimal(row.fill.price_ticks * QUOTE_ATOMS_PER_TICK_LOT) / BASE_ATOMS_PER_LOT
    expected = get_trade_id(row), price, Decimal(row.fill.quantity_lots * BASE_ATOMS_PER_LOT)
    return (
        (trade["id"], Decimal(trade["price"]), Decimal(trade["qty"])) == expected
        and trade.get("orderId") in (None, get_order_id(row, account))
        and row.timestamp <= trade["time_us"] + CLOCK_TOLERANCE_US
    )


def check_adapter_trades(history: History) -> Iterator[str]:
    """Each page and stream is a gapless range of fills that had settled, and none is lost."""
    account, fills = get_account(history), list_settled_fills(history)
    rows = {False: fills, True: [row for row in fills if row.has_account(account)]}
    indexes = {key: {get_trade_id(row): at for at, row in enumerate(rows[key])} for key in rows}
    for is_own, trades in iterate_trade_lists(history):
        start = indexes[is_own].get(trades[0]["id"], len(fills)) if trades else 0
        for index, trade in enumerate(trades, start):
            row = rows[is_own][index] if index < len(rows[is_own]) else None
            if (row or history.events["end"]) and not (
                row and is_trade_correct(trade, row, account)
            ):
                yield f"trade {trade}, expected {row}"
                break
    reported_ids = [report["t"] for _, report in list_reports(history) if report["x"] == "TRADE"]
    if len(set(reported_ids)) != len(reported_ids):
        yield "an executionReport repeats a trade of an earlier connection"
    final_count = sum(len(row["body"]) for row in history.list_http_calls("adapter final trades"))
    if history.events["end"] and final_count != len(rows[True]):
        yield f"myTrades has {final_count} trades, expected {len(rows[True])}"


def iterate_order_views(history: History) -> Iterator[Struct]:
    for name in ("adapter place", "adapter order", "adapter final order"):
        for event in history.list_http_calls(name):
            if "executedQty" in event["body"]:
                is_last = name == "adapter final order"
                yield event["body"] | {"time_us": event["time_us"], "is_last": is_last}
    for event, report in list_reports(history):
        view = {"orderId": report["i"], "status": report["X"], "executedQty": report["z"]}
        yield view | {"time_us": event["time_us"], "is_last": False}


def check_adapter_quantities(history: History) -> Iterator[str]:
    """`executedQty` counts only fills that had settled, and all of them in a closed order."""
    account, fills_by_order = get_account(history), defaultdict(list)
    for row in list_settled_fills(history):
        if row.has_account(account):
            fills_by_order[get_order_id(row, account)].append(row)
    for view in iterate_order_views(history) if history.events["end"] else ():
        rows = fills_by_order[view["orderId"]]
        totals = list(accumulate((row.fill.quantity_lots for row in rows), initial=0))
        due_count = sum(row.timestamp <= view["time_us"] + CLOCK_TOLERANCE_US for row in rows)
        is_complete = view["is_last"] or view["status"] not in OPEN_STATUSES
        allowed_totals = totals[len(rows) * is_complete : due_count + 1]
        if Decimal(view["executedQty"]) / BASE_ATOMS_PER_LOT not in allowed_totals:
            yield f"order {view}, expected a lot count in {allowed_totals}"


def list_executed_order_ids(history: History) -> list[int]:
    """Return the client_order_id of each of the adapter's place actions that reached a book."""
    return [
        order["client_order_id"]
        for account, order, result in compute_final_model(history).placements
        if (account, result.name) == (get_account(history), "Ok")
    ]


def check_adapter_orders(history: History) -> Iterator[str]:
    """Each order executes at most once and stays known. A refused one never executes."""
    if not history.events["end"]:
        return
    order_ids = {
        event["context"]["origClientOrderId"]: event["body"]["orderId"]
        for event in history.list_http_calls("adapter final order")
    }
    executed_ids = list_executed_order_ids(history)
    if len(set(executed_ids)) != len(executed_ids):
        yield "two place actions have the same client_order_id"
    for event in history.list_http_calls("adapter place", None):
        name, body = event["context"]["newClientOrderId"], event["body"]
        if event["status"] == 200 and order_ids.get(name) != body["orderId"]:
            yield f"{name} was confirmed as {body['orderId']}, and is now {order_ids.get(name)}"
        is_refused = body and body.get("code") not in (None, *UNKNOWN_OUTCOME_CODES)
        if is_refused and order_ids.get(name) in executed_ids:
            yield f"{name} was refused with {body}, but executed"
    for order_id in set(executed_ids) - set(order_ids.values()):
        yield f"order {order_id} executed, but no clientOrderId resolves to it"
