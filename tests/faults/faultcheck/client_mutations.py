"""The mutations for the checkers of sessions and of the shipped clients."""

from .chain import index_blocks
from .checks.programs import list_calls
from .checks.sessions import iterate_late_orders
from .codec import Struct
from .history import History
from .mutations import Change, expect_violation


def find_confirmed_call(history: History, name: str) -> Struct:
    return next(event for event in list_calls(history, name) if "error" not in event["result"])


@expect_violation("session_order")
def execute_order_after_cancel(history: History) -> Change:
    order, _ = next(iterate_late_orders(history))
    return order.event["answer"], {"results": [{"type": "order"}]}


@expect_violation("session_answers")
def supersede_cancel(history: History) -> Change:
    answers = (event["body"]["data"] for event in history.events["session answer"])
    ack = next(
        row for row in answers if "results" in row and row["results"][0]["type"] == "cancelled"
    )
    return ack, {"results": [{"type": "error", "reason": "superseded"}]}


@expect_violation("session_answers")
def miscount_spared_orders(history: History) -> Change:
    answers = (event["body"]["data"] for event in history.events["session answer"])
    results = (row["results"][0] for row in answers if "results" in row)
    result = next(row for row in results if row["type"] == "cancelled")
    return result, {"spared_count": result.get("spared_count", 0) + 1}


@expect_violation("program_payments")
def pay_twice(history: History) -> Change:
    height = int(find_confirmed_call(history, "transfer")["result"]["height"])
    blocks = index_blocks(history, "Settlement")
    return blocks[height + 1]["block"], {"transactions": blocks[height]["block"]["transactions"]}


@expect_violation("program_payments")
def report_executed_payment_as_failed(history: History) -> Change:
    result = {"error": "", "code": "transaction_failed"}
    return find_confirmed_call(history, "withdraw"), {"result": result}


@expect_violation("program_orders")
def confirm_unexecuted_order(history: History) -> Change:
    return find_confirmed_call(history, "place")["call"], {"client_order_id": 0}
