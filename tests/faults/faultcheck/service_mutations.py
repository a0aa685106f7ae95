"""The mutations of the gateway's and the adapter's answers."""

from collections.abc import Callable
from decimal import Decimal

from .chain import index_blocks
from .checks.gateway import list_fill_messages
from .codec import Struct
from .history import History
from .mutations import Change, expect_violation
from .protocol import GENERATION_SIZE


def find_call(history: History, name: str, predicate: Callable[[Struct], object] = bool) -> Struct:
    """Return the last successful call of that name whose event satisfies predicate."""
    return next(filter(predicate, reversed(history.list_http_calls(name))))


def find_fill_message(history: History, status: str) -> Struct:
    return next(
        row for row in list_fill_messages(history) if row["body"]["data"]["status"] == status
    )


def remove_message(history: History, event: Struct) -> Change:
    return history.events, {
        "message": [row for row in history.events["message"] if row is not event]
    }


def find_full_page(history: History) -> Struct:
    """Return the answer of the final scan, which holds the earliest fills."""
    return find_call(history, "page", lambda row: row["context"].get("after") == "start")


@expect_violation("gateway_streams")
def skip_fill_at_resume(history: History) -> Change:
    return remove_message(history, find_fill_message(history, "settled"))


@expect_violation("gateway_streams")
def repeat_block_at_resume(history: History) -> Change:
    event = next(row for row in history.list_messages("blocks") if row["body"]["type"] == "block")
    return history.events, {"message": [*history.events["message"], event]}


@expect_violation("gateway_pages")
def lose_fill_in_rebuild(history: History) -> Change:
    page = find_full_page(history)["body"]
    return page, {"fills": page["fills"][1:]}


@expect_violation("gateway_pages")
def answer_from_partial_index(history: History) -> Change:
    page = find_full_page(history)["body"]
    return page, {"fills": page["fills"][:1], "next_cursor": None}


@expect_violation("gateway_pages")
def count_failed_fill_in_candle(history: History) -> Change:
    candle = find_call(history, "candles")["body"][0]
    return candle, {"volume_lots": int(candle["volume_lots"]) + 1}


@expect_violation("gateway_statuses")
def report_settled_fill_as_void(history: History) -> Change:
    return find_fill_message(history, "settled")["body"]["data"], {"status": "void"}


@expect_violation("gateway_statuses")
def report_unsettled_fill_as_settled(history: History) -> Change:
    fill = find_fill_message(history, "settled")["body"]["data"]
    return fill, {"id": f"0-{fill['market']}-{GENERATION_SIZE - 1}"}


@expect_violation("gateway_statuses")
def deny_indexed_fill(history: History) -> Change:
    fill_id = find_fill_message(history, "settled")["body"]["data"]["id"]
    event = find_call(history, "fill")
    return event, {"status": 404, "context": event["context"] | {"id": fill_id}}


@expect_violation("gateway_void_fills")
def answer_void_for_final_fill(history: History) -> Change:
    return find_call(history, "fill", lambda row: row["body"]["height"]), {"status": 410}


@expect_violation("gateway_void_fills")
def omit_generation_started(history: History) -> Change:
    events = [
        row for row in history.events["message"] if row["body"].get("type") != "generation_started"
    ]
    return history.events, {"message": events}


@expect_violation("gateway_requests")
def refuse_executed_request(history: History) -> Change:
    return find_call(history, "request"), {"status": 503, "body": {"code": "request_refused"}}


@expect_violation("gateway_requests")
def change_ack(history: History) -> Change:
    return find_call(history, "request")["body"], {"results": []}


@expect_violation("gateway_books")
def skip_book_update(history: History) -> Change:
    events = history.list_messages("book:")
    triples = zip(events, events[1:], events[2:], strict=False)
    rows = next(
        rows for rows in triples if all(row["body"]["type"] == "book_update" for row in rows)
    )
    return remove_message(history, rows[1])


@expect_violation("gateway_books")
def keep_removed_level(history: History) -> Change:
    return find_call(history, "book")["body"], {"bids": [["1", "1"]]}


@expect_violation("gateway_balances")
def lose_balances(history: History) -> Change:
    return find_call(history, "account")["body"], {"balances": []}


@expect_violation("gateway_balances")
def change_log_settlement_height(history: History) -> Change:
    log_blocks = index_blocks(history, "OrderLog")
    event = find_call(history, "account", lambda row: int(row["body"]["log_height"]) in log_blocks)
    return event["body"], {"log_settlement_height": "-1"}


@expect_violation("adapter_trades")
def report_trade_twice(history: History) -> Change:
    event = find_call(history, "adapter trades", lambda row: row["body"])
    return event, {"body": event["body"][:1] + event["body"]}


@expect_violation("adapter_trades")
def lose_last_trade(history: History) -> Change:
    event = find_call(history, "adapter final trades", lambda row: row["body"])
    return event, {"body": event["body"][:-1]}


@expect_violation("adapter_trades")
def report_trade_before_settlement(history: History) -> Change:
    return history.list_messages("adapter trades")[-1], {"time_us": history.setup["time_us"]}


def find_filled_order(history: History) -> Struct:
    event = find_call(history, "adapter final order", lambda row: row["body"]["status"] == "FILLED")
    order: Struct = event["body"]
    return order


@expect_violation("adapter_quantities")
def count_fills_twice(history: History) -> Change:
    order = find_filled_order(history)
    return order, {"executedQty": 2 * Decimal(order["executedQty"])}


@expect_violation("adapter_quantities")
def close_order_before_settlement(history: History) -> Change:
    return find_filled_order(history), {"executedQty": "0"}


@expect_violation("adapter_orders")
def forget_order_at_restart(history: History) -> Change:
    return find_filled_order(history), {"orderId": 0}


@expect_violation("adapter_orders")
def refuse_executed_order(history: History) -> Change:
    name = find_filled_order(history)["clientOrderId"]
    events = history.list_http_calls("adapter place", None)
    event = next(row for row in events if row["context"]["newClientOrderId"] == name)
    return event, {"status": 503, "body": {"code": -1008}}
