"""The nodes' views of funds, stops, auctions, sessions, families and pauses, against the models."""

from collections import defaultdict
from collections.abc import Callable, Iterator

from ..chain import index_blocks
from ..codec import Struct, Variant
from ..feature_model import FeatureModel
from ..history import History
from ..log_replay import compute_final_model, replay_order_log
from ..protocol import GENERATION_SIZE
from ..session_model import SESSION_ID_COUNT
from .ledger import iterate_views
from .trading import AckComparer

Comparison = Callable[[FeatureModel], Iterator[tuple[object, object]]]


def compare_at_heights(
    history: History, comparisons: list[tuple[int, str, Comparison]]
) -> Iterator[str]:
    """Run each comparison, which yields (actual, expected), on the model at its log height."""
    by_height = defaultdict(list)
    for height, label, compare in comparisons:
        by_height[height].append((label, compare))
    if not by_height or not history.setup["feature_markets"]:
        return
    model = FeatureModel(history)
    for height in replay_order_log(history, model):
        for label, compare in by_height[height]:
            for actual, expected in compare(model):
                if actual != expected:
                    yield f"{label} at log height {height}: {actual}, expected {expected}"


def compare_log_views(
    history: History,
    name: str,
    compare: Callable[[FeatureModel, Struct, Struct], Iterator[tuple[object, object]]],
) -> Iterator[str]:
    def bind_view(query: Struct, view: Struct) -> Comparison:
        return lambda model: compare(model, query, view)

    comparisons = [
        (
            view["position"]["log_height"],
            f"{event['node']}, {event['query']}",
            bind_view(event["query"].value, view),
        )
        for event, view in history.list_responses(name)
    ]
    return compare_at_heights(history, comparisons)


def compare_trading_account(
    model: FeatureModel, query: Struct, response: Struct
) -> Iterator[tuple[object, object]]:
    account, view = query["account"], response["account"]
    if not model.get_account(account):
        return
    funds = [row for row in view["funds"] if row["locked"] or row["reserved"] or row["pending"]]
    yield funds, model.list_funds(account)
    yield view["cancel_all_trigger_at"], model.find_cancel_trigger(account)
    actual = {
        row["order"]["client_order_id"]: (
            row["status"].name,
            row["filled_lots"],
            row["resting_lots"],
            (row["status"].value or {}).get("oco_with"),
        )
        for row in view["open_orders"]
    }
    expected = {}
    for market in model.markets.values():
        for order in (order for order in market.orders if order.account == account):
            partner = market.get_partner(order) if order.state == "Untriggered" else None
            amounts = order.filled_lots, order.quantity_lots
            expected[order.client_order_id] = (
                order.state,
                *amounts,
                partner.client_order_id if partner else None,
            )
    yield actual, expected


def compare_sessions(
    model: FeatureModel, query: Struct, response: Struct
) -> Iterator[tuple[object, object]]:
    account, view = query["account"], response["sessions"]
    if not model.get_account(account):
        return
    switches = sorted(
        (session_id % SESSION_ID_COUNT, session.trigger_at)
        for (owner, session_id), session in model.sessions.items()
        if owner == account and session.trigger_at
    )
    yield sorted((row["session_id"], row["trigger_at"]) for row in view["switches"]), switches
    yield (
        {*view["suspended_keys"]},
        {key for owner, key in model.suspended_keys if owner == account},
    )
    orders = {
        order.client_order_id: order.session["sequence"]
        for market in model.markets.values()
        for order in market.orders
        if order.account == account and order.session
    }
    yield {row["client_order_id"]: row["session"]["sequence"] for row in view["orders"]}, orders


def compare_auction(
    model: FeatureModel, query: Struct, response: Struct
) -> Iterator[tuple[object, object]]:
    market, status = model.markets[query["market"]], response["status"]
    if not status:
        return
    yield status["auction"], market.create_auction_view()
    if prices := status["breaker_prices"]:
        yield range(prices["min_ticks"], prices["max_ticks"] + 1), market.get_breaker_range()


def check_trading_views(history: History) -> Iterator[str]:
    """Reserved and pending funds, open orders and stops equal the model."""
    return compare_log_views(history, "TradingAccount", compare_trading_account)


def check_session_views(history: History) -> Iterator[str]:
    """Switches, suspended keys and the sessions of orders equal the model."""
    return compare_log_views(history, "Sessions", compare_sessions)


def check_auction_views(history: History) -> Iterator[str]:
    """An auction's end, indicative price and volume, and the breaker's prices equal the model."""
    return compare_log_views(history, "AuctionStatus", compare_auction)


def check_request_statuses(history: History) -> Iterator[str]:
    """`Executed` has the first result, `NeverExecuted` is definite, and `Unknown` has a cause."""
    responses = history.list_responses("RequestStatus")
    if not responses:
        return
    model, comparer = compute_final_model(history), AckComparer(history)
    for event, response in responses:
        request, position = event["query"].value["request"], response["position"]
        (name, ack), key = response["status"], (request["account"], request["request_id"])
        height = model.acks.get(key, {}).get("log_height")
        age_us = position["log_time"] - request["expires_at"]
        is_discarded = request["book_generation"] != position["log_height"] // GENERATION_SIZE
        is_correct = {
            "Executed": True,
            "Pending": age_us <= 0 and (height is None or height > position["log_height"]),
            "NeverExecuted": age_us > 0 and height is None,
            "Unknown": is_discarded or age_us >= model.parameters["result_retention_us"],
        }[name]
        if name == "Executed":
            yield from comparer.iterate_errors(event["node"], key, ack)
        elif not is_correct:
            yield f"{event['node']}, {request}: {name} at {position}, and its height is {height}"


def check_account_settings(history: History) -> Iterator[str]:
    """Automatic locks, families and trading keys equal the ledger model."""
    if not history.setup["feature_markets"]:
        return
    for model, event, response in iterate_views(history, "AccountSettings"):
        account_id, expected = event["query"].value["account"], None
        if account := model.accounts.get(account_id):
            parent = account_id if account.parent is None else account.parent
            members = [(key, row) for key, row in model.accounts.items() if row.parent == parent]
            expected = {
                "cancel_after_closure_us": account.cancel_after_closure_us,
                "has_automatic_lock": account.has_automatic_lock,
                "parent": account.parent,
                "subaccounts": [{"account": key, "name": row.name} for key, row in members],
            }
        if response["settings"] != expected:
            yield f"{event['node']}, account {account_id}: {response}, expected {expected}"
    for model, event, response in iterate_views(history, "Account"):
        if (view := response["account"]) and (account := model.accounts.get(view["account"])):
            keys = {key["public_key"] for key in view["trading_keys"]}
            if (view["owner_key"], keys) != (account.owner_key, account.trading_keys):
                yield f"{event['node']}: {response}, expected {account}"


def check_market_controls(history: History) -> Iterator[str]:
    """Only governance and the guardian's pauses change a status, and each pause ends on time."""
    markets = history.setup["feature_markets"]
    if not markets:
        return
    for model, event, view in iterate_views(history, "MarketControls"):
        controls = model.controls
        actual = {row["market"]: row["ends_at"] for row in view["pauses"]}, view["guardian"]
        if actual != (controls.pause_ends, controls.guardian):
            yield f"{event['node']}: {view}, expected {controls.pause_ends}, {controls.guardian}"
    for model, event, view in iterate_views(history, "Ledger"):
        for market in (market for market in markets if market < len(view["markets"])):
            status, expected = view["markets"][market]["status"], model.controls.statuses[market]
            if status != Variant(expected):
                label = f"{event['node']}, market {market} at height {model.height}"
                yield f"{label}: {status}, expected {expected}"


def check_repetitions(history: History) -> Iterator[str]:
    """`AlreadyExecuted` names the block that executed the idempotency key."""
    blocks = index_blocks(history, "Settlement")
    for event, response in history.list_responses("Transaction"):
        name, fields = response["outcome"].value
        if name == "AlreadyExecuted" and (block := blocks.get(fields["height"])):
            key = event["query"].value.value["command"]["idempotency_key"]
            if not any(
                row["transaction"].name == "Keyed"
                and row["transaction"].value["command"]["idempotency_key"] == key
                and row["outcome"].value.name != name
                for row in block["block"]["transactions"]
            ):
                yield f"{event['node']}: {response}, but that block lacks the key {key.hex()}"
