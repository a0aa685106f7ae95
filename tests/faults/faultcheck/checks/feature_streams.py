"""What `FeatureStreams` got from gateways and relays, against the models."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import partial
from itertools import groupby, pairwise

from ..chain import list_final_fills
from ..codec import Struct
from ..feature_model import FeatureModel
from ..history import History
from ..ledger_model import replay_ledger
from ..log_replay import compute_final_model
from ..protocol import GENERATION_SIZE
from .features import Comparison, compare_at_heights
from .gateway import parse_levels

Pairs = Iterator[tuple[object, object]]
QUEUE_FIELDS = ("is_sell", "price_ticks", "account", "client_order_id", "lots")
BALANCE_FIELDS = ("available", "locked", "reserved", "pending")
OPEN_STATUSES = ("resting", "untriggered", "triggered")
STATUS_NAMES = {"Open": "open", "CancelOnly": "cancel_only", "Halted": "halted"}


def group_messages(history: History, prefix: str) -> dict[str, list[Struct]]:
    """Return the messages with data, by topic."""
    groups = defaultdict(list)
    for event in history.list_messages(f"feature {prefix}"):
        if event["body"]["type"] not in ("subscribed", "error"):
            groups[event["topic"]].append(event)
    return groups


def get_sequence(event: Struct) -> int:
    return int(event["body"]["data"]["sequence"])


def create_comparison(event: Struct, compare: Comparison) -> tuple[int, str, Comparison]:
    return get_sequence(event), f"{event['node']}, {event['topic']}", compare


def compare_queues(market_id: int, actual: list[tuple[int, ...]], model: FeatureModel) -> Pairs:
    market = model.markets[market_id]
    orders = market.list_side(is_sell=False) + market.list_side(is_sell=True)
    expected = [
        (row.is_sell, row.price_ticks, row.account, row.client_order_id, row.quantity_lots)
        for row in orders
    ]
    yield actual, expected


def apply_queue_message(orders: dict[int, Struct], message: Struct) -> Iterator[str]:
    """Update orders, which are by priority, and yield each change that does not apply."""
    data = message["data"]
    changes = data.get("changes", [])
    if message["type"] == "book_orders_snapshot":
        orders.clear()
        changes = [
            order | {"type": "add", "side": side, "price_ticks": level["price_ticks"]}
            for side, levels in (("buy", data["bids"]), ("sell", data["asks"]))
            for level in levels
            for order in level["orders"]
        ]
    for change in changes:
        priority = int(change["priority"])
        if (priority in orders) == (change["type"] == "add"):
            yield f"{change} does not apply"
        elif change["type"] == "add":
            fields = change | {"is_sell": change["side"] == "sell"}
            orders[priority] = {name: int(fields[name]) for name in QUEUE_FIELDS}
        elif change["type"] == "reduce":
            orders[priority]["lots"] = int(change["lots"])
        else:
            del orders[priority]
    checksum = sum(
        (2 * priority + 1) * (2 * row["price_ticks"] + 1) * (2 * row["lots"] + 1)
        for priority, row in orders.items()
    )
    if checksum % 2**64 != int(data["checksum"]):
        yield f"checksum {data['checksum']}, expected {checksum % 2**64}"


def check_order_feed(history: History) -> Iterator[str]:
    """After each message and until the next update, the queues equal the model's, in its order."""
    comparisons = []
    for topic, events in group_messages(history, "book_orders:").items():
        orders: dict[int, Struct] = {}
        for event, following in pairwise([*events, None]):
            assert event
            for error in apply_queue_message(orders, event["body"]):
                yield f"{event['node']}, {topic} at log height {get_sequence(event)}: {error}"
            rows = [tuple(orders[priority].values()) for priority in sorted(orders)]
            rows.sort(key=lambda row: (row[0], row[1] if row[0] else -row[1]))
            compare = partial(compare_queues, int(topic.split(":")[1]), rows)
            height, label, _ = create_comparison(event, compare)
            comparisons.append((height, label, compare))
            if following and following["body"]["type"] == "book_orders_update":
                comparisons.append((get_sequence(following) - 1, f"{label}, unchanged", compare))
    yield from compare_at_heights(history, [*comparisons])


def compare_depth(data: Struct, model: FeatureModel) -> Pairs:
    expected = {
        (is_sell, level["price_ticks"]): level["quantity_lots"]
        for is_sell in (False, True)
        for level in model.markets[data["market"]].list_levels(is_sell=is_sell)[:5]
    }
    yield parse_levels(data), expected


def compare_balances(data: Struct, model: FeatureModel) -> Pairs:
    yield int(data["settlement_height"]), model.settlement_height
    if state := model.get_account(data["account"]):
        actual = {
            (row["asset"], name): int(row[name])
            for row in data["balances"]
            for name in BALANCE_FIELDS
        }
        expected = {(asset, "available"): amount for asset, amount in state["available"].items()}
        for row in model.list_funds(data["account"]):
            expected |= {(row["asset"], name): row[name] for name in BALANCE_FIELDS[1:]}
        yield +Counter(actual), +Counter(expected)


def compare_statuses(statuses: dict[int, str], model: FeatureModel) -> Pairs:
    for market_id, market in model.markets.items():
        expected = "auction" if market.is_in_auction() else STATUS_NAMES[market.status]
        yield (market_id, statuses.get(market_id)), (market_id, expected)


def compare_open_orders(account: int, actual: dict[int, object], model: FeatureModel) -> Pairs:
    expected = {
        order.client_order_id: (order.state.lower(), order.filled_lots, order.quantity_lots)
        for market in model.markets.values()
        for order in market.orders
        if order.account == account
    }
    yield actual, expected


def check_snapshot_streams(history: History) -> Iterator[str]:
    """Each snapshot of balances or of the best levels equals the model."""
    comparisons = [
        create_comparison(event, partial(compare, event["body"]["data"]))
        for prefix, compare in (("balances:", compare_balances), ("book:", compare_depth))
        for events in group_messages(history, prefix).values()
        for event in events
    ]
    return compare_at_heights(history, comparisons)


def check_status_stream(history: History) -> Iterator[str]:
    """After each message, the client's statuses of the markets equal the model."""
    comparisons, statuses = [], dict[int, str]()
    for event in group_messages(history, "markets")["feature markets"]:
        statuses = {} if event["body"]["type"] == "markets_snapshot" else statuses
        statuses = statuses | {
            row["market"]: row["status"] for row in event["body"]["data"]["markets"]
        }
        comparisons.append(create_comparison(event, partial(compare_statuses, statuses)))
    return compare_at_heights(history, comparisons)


def check_order_streams(history: History) -> Iterator[str]:
    """After each message, and across resumptions, the client's open orders equal the model."""
    comparisons = []
    for events in group_messages(history, "orders:").values():
        orders: dict[int, object] = {}
        for event in events:
            data = event["body"]["data"]
            orders = {} if event["body"]["type"] == "orders_snapshot" else orders.copy()
            for row in data["orders"]:
                orders.pop(int(row["client_order_id"]), None)
                if row["status"] in OPEN_STATUSES:
                    state = row["status"], int(row["filled_lots"]), int(row["resting_lots"])
                    orders[int(row["client_order_id"])] = state
            compare = partial(compare_open_orders, data["account"], orders)
            comparisons.append(create_comparison(event, compare))
    return compare_at_heights(history, comparisons)


def check_aggregated_trades(history: History) -> Iterator[str]:
    """Each block with settled fills has one message, in order, which sums them."""
    for topic, events in group_messages(history, "aggregated_trades:").items():
        market = int(topic.split(":")[1])
        fills = [
            row
            for row in list_final_fills(history)
            if (row.market, row.status) == (market, "settled")
        ]
        blocks = groupby(fills, key=lambda row: row.height)
        for event, (height, rows) in zip(events, blocks, strict=False):
            data, expected = event["body"]["data"], Counter[tuple[bool, int]]()
            for row in rows:
                expected[bool(row.fill.taker_side), row.fill.price_ticks] += row.fill.quantity_lots
            actual = parse_levels({"bids": data["buys"], "asks": data["sells"]})
            if (int(data["height"]), actual) != (height, expected):
                yield f"{event['node']}, {topic}: {data}, expected {expected} at height {height}"
                break


def iterate_record_errors(model: FeatureModel, account: int, record: Struct) -> Iterator[str]:
    """Judge only a closed order, because the model is at the end of the log."""
    order = model.orders.get((account, int(record["client_order_id"])))
    if record["status"] in (None, *OPEN_STATUSES):
        return
    if not model.has_applied(int(record["sequence"])):
        return
    actual = record["status"] != "rejected", int(record["filled_lots"])
    expected = bool(order), order.filled_lots if order else 0
    if actual != expected and record["close_reason"] != "forced_closure":
        yield f"{record}, expected {order}"


def iterate_void_errors(history: History) -> Iterator[str]:
    """In the last scan, no order counts a void fill."""
    final_lots: Counter[tuple[int, int]] = Counter()
    for row in list_final_fills(history):
        for key in (row.fill[:2], row.fill[2:4]):
            final_lots[key] += row.fill.quantity_lots
    for event in history.list_http_calls("order scan"):
        for record in event["body"]["orders"]:
            key = event["body"]["account"], int(record["client_order_id"])
            if int(record["filled_lots"]) > final_lots[key]:
                yield f"{event['node']}: {record}, but {final_lots[key]} lots are final"


def check_order_history(history: History) -> Iterator[str]:
    """Closed orders have the model's fills, and each order outside a gap has one record."""
    if not history.setup["feature_markets"]:
        return
    model, pages = compute_final_model(history), history.list_http_calls("order scan")
    assert isinstance(model, FeatureModel)
    for event in pages + history.list_http_calls("order history"):
        for record in event["body"]["orders"]:
            for error in iterate_record_errors(model, event["body"]["account"], record):
                yield f"{event['node']}: {error}"
    yield from iterate_void_errors(history)
    for (node, account), events in groupby(
        pages, lambda row: (row["node"], row["body"]["account"])
    ):
        bodies = [event["body"] for event in events]
        counts = Counter(int(row["client_order_id"]) for body in bodies for row in body["orders"])
        gaps = [(int(row["after_sequence"]), int(row["to_sequence"])) for row in bodies[-1]["gaps"]]
        for (owner, order_id), order in model.orders.items():
            is_hidden = any(start < order.log_height <= end for start, end in gaps)
            is_due = not is_hidden and order.log_height <= int(bodies[0]["sequence"])
            if owner == account and not is_due <= counts[order_id] <= 1:
                generation = order.log_height // GENERATION_SIZE
                yield f"{node} has {counts[order_id]} records of {order}, generation {generation}"


def check_statements(history: History) -> Iterator[str]:
    """Each page's rows lead from the model's totals at its opening to those at its closing."""
    views = defaultdict(list)
    for event in history.list_http_calls("statement"):
        page = event["body"]
        opening, closing = (
            Counter({row["asset"]: int(row["balance"]) for row in page[name]["balances"]})
            for name in ("opening", "closing")
        )
        for row in page["rows"]:
            opening[row["asset"]] += int(row["amount"])
        if opening != closing:
            yield f"{event['node']}: the rows lead to {opening}, and not to {page['closing']}"
        views[int(page["closing"]["height"])].append((event["node"], page["account"], closing))
    for model in replay_ledger(history) if views else []:
        for node, account_id, closing in views[model.height]:
            account = model.accounts.get(account_id)
            expected = account.available + account.locked if account else Counter()
            if closing != expected:
                yield f"{node}, account {account_id} at {model.height}: {closing}, not {expected}"
