"""The mutations of a history with `FeatureWorkload`."""

from collections.abc import Callable

from .chain import iterate_effects, list_chain
from .codec import Struct, Variant
from .history import History
from .mutations import FEATURE_MUTATIONS, Change, Mutation, find_response
from .service_mutations import find_call, remove_message


def expect_feature_violation(checker_name: str) -> Callable[[Mutation], None]:
    return lambda mutation: FEATURE_MUTATIONS.append((checker_name, mutation))


def find_message(
    history: History, kind: str, predicate: Callable[[Struct], object] = bool
) -> Struct:
    """Return the middle one of the messages of kind whose data satisfies predicate."""
    events = [
        event
        for event in history.list_messages("feature ")
        if event["body"]["type"] == kind and predicate(event["body"]["data"])
    ]
    return events[len(events) // 2]


def find_result(history: History, name: str) -> tuple[Struct, int]:
    """Return an ack with a result of the variant name, and that result's index."""

    def list_names(result: Variant) -> list[str]:
        return [row.value.name for row in result.value["results"]] if result.name == "Ok" else []

    _, result = find_response(history, "Request", lambda row: name in list_names(row))
    return result.value, list_names(result).index(name)


def replace_result(history: History, name: str, result: Variant) -> Change:
    ack, index = find_result(history, name)
    return ack, {"results": [*ack["results"][:index], result, *ack["results"][index + 1 :]]}


def list_stops(response: Struct) -> list[Struct]:
    orders = (response["account"] or {}).get("open_orders", [])
    return [order for order in orders if order["status"].name == "Untriggered"]


@expect_feature_violation("acks")
def move_funds_out_of_family(history: History) -> Change:
    effect = Variant("MoveIssued", {"receipt_sequence": 0})
    return replace_result(history, "RecipientNotInFamily", Variant("Ok", effect))


@expect_feature_violation("acks")
def reject_for_another_reason(history: History) -> Change:
    return replace_result(history, "InsufficientFunds", Variant("Err", Variant("InvalidAmount")))


@expect_feature_violation("acks")
def overstate_quote_amount(history: History) -> Change:
    ack, index = find_result(history, "OrderWithOptions")
    effect = ack["results"][index].value.value
    return effect, {"filled_quote": effect["filled_quote"] + 1}


@expect_feature_violation("transactions")
def pause_for_too_long(history: History) -> Change:
    blocks = list_chain(history, "Settlement")
    pause = next(row for block in blocks for row in iterate_effects(block, "Pause"))
    return pause["command"], {"duration_us": 1}


@expect_feature_violation("trading_views")
def lose_stop(history: History) -> Change:
    return find_response(history, "TradingAccount", list_stops)[1]["account"], {"open_orders": []}


@expect_feature_violation("trading_views")
def reserve_both_orders_of_pair(history: History) -> Change:
    funds = find_response(history, "TradingAccount", list_stops)[1]["account"]["funds"][0]
    return funds, {"reserved": funds["reserved"] + 1}


@expect_feature_violation("session_views")
def lose_switch(history: History) -> Change:
    _, response = find_response(history, "Sessions", lambda row: row["sessions"]["switches"])
    return response["sessions"], {"switches": []}


@expect_feature_violation("auction_views")
def end_auction_early(history: History) -> Change:
    _, response = find_response(history, "AuctionStatus", lambda row: row["status"]["auction"])
    return response["status"], {"auction": None}


@expect_feature_violation("request_statuses")
def deny_executed_request(history: History) -> Change:
    _, response = find_response(
        history, "RequestStatus", lambda row: row["status"].name == "Executed"
    )
    return response, {"status": Variant("NeverExecuted")}


@expect_feature_violation("account_settings")
def lose_automatic_lock(history: History) -> Change:
    settings = find_response(history, "AccountSettings")[1]["settings"]
    return settings, {"has_automatic_lock": not settings["has_automatic_lock"]}


@expect_feature_violation("market_controls")
def hide_pause(history: History) -> Change:
    return find_response(history, "MarketControls", lambda row: row["pauses"])[1], {"pauses": []}


@expect_feature_violation("repetitions")
def repeat_key_that_never_executed(history: History) -> Change:
    _, response = find_response(
        history, "Transaction", lambda row: row["outcome"].value.name == "AlreadyExecuted"
    )
    fields = response["outcome"].value.value
    return fields, {"height": fields["height"] - 1}


@expect_feature_violation("order_feed")
def skip_queue_update(history: History) -> Change:
    return remove_message(
        history, find_message(history, "book_orders_update", lambda data: len(data["changes"]) == 1)
    )


@expect_feature_violation("order_feed")
def name_another_maker(history: History) -> Change:
    event = find_message(history, "book_orders_snapshot", lambda data: data["bids"])
    order = event["body"]["data"]["bids"][0]["orders"][0]
    return order, {"account": order["account"] + 1}


@expect_feature_violation("snapshot_streams")
def stream_old_balance(history: History) -> Change:
    balance = find_message(history, "balances_snapshot")["body"]["data"]["balances"][0]
    return balance, {"pending": int(balance["pending"]) + 1}


@expect_feature_violation("status_stream")
def stream_wrong_status(history: History) -> Change:
    market = history.setup["feature_markets"][0]
    event = find_message(
        history, "markets_update", lambda data: data["markets"][0]["market"] == market
    )
    return event["body"]["data"]["markets"][0], {"status": "auction"}


@expect_feature_violation("order_streams")
def skip_new_order(history: History) -> Change:
    event = find_message(
        history, "orders_update", lambda data: data["orders"][-1]["status"] == "untriggered"
    )
    return event["body"]["data"], {"orders": []}


@expect_feature_violation("aggregated_trades")
def skip_block_of_trades(history: History) -> Change:
    return remove_message(history, find_message(history, "aggregated_trades"))


@expect_feature_violation("order_history")
def list_order_twice(history: History) -> Change:
    page = find_call(history, "order scan", lambda row: row["body"]["orders"])["body"]
    return page, {"orders": page["orders"] * 2}


@expect_feature_violation("order_history")
def count_void_fill(history: History) -> Change:
    record = find_call(history, "order scan", lambda row: row["body"]["orders"])["body"]["orders"][
        0
    ]
    return record, {"status": None, "filled_lots": int(record["filled_lots"]) + 21}


@expect_feature_violation("statements")
def omit_statement_row(history: History) -> Change:
    page = find_call(history, "statement", lambda row: row["body"]["rows"])["body"]
    return page, {"rows": page["rows"][1:]}
