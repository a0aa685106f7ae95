"""Promises of docs/gateway.md, against the recorded chains and the models."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator

from ..chain import (
    FinalFill,
    get_content,
    get_header,
    get_last_generation,
    index_blocks,
    list_final_fills,
)
from ..codec import Struct, Variant
from ..history import History
from ..ledger_model import replay_ledger
from ..log_replay import create_model, replay_order_log
from ..matching_model import MatchingModel
from ..protocol import GENERATION_SIZE, Fill, compute_digest
from .recovery import READY_BLOCK_AGE_US, find_halt_end
from .trading import AckComparer

EFFECT_NAMES = {"order": "Order", "cancelled": "Cancelled", "unlock_issued": "UnlockIssued"}


def parse_fill(data: Struct) -> Fill:
    fields = data | {"taker_side": data["taker_side"] == "sell"}
    return Fill(*(int(fields[name]) for name in Fill._fields))


def is_equal_fill(data: Struct, row: FinalFill) -> bool:
    actual = data["id"], parse_fill(data), data["status"], data["height"]
    return actual == (row.get_id(), row.fill, row.status, str(row.height))


def select_fills(fills: list[FinalFill], topic: str) -> list[FinalFill]:
    kind, number = topic.split(":")
    if kind == "trades":
        return [row for row in fills if row.market == int(number)]
    return [row for row in fills if row.has_account(int(number))]


def list_fill_messages(history: History) -> list[Struct]:
    messages = history.list_messages("trades:") + history.list_messages("fills:")
    return [event for event in messages if event["body"]["type"] == "fill"]


def check_gateway_streams(history: History) -> Iterator[str]:
    """Final fills and blocks continue from a cursor on any gateway, with no gap or duplicate."""
    fills, events_by_topic = list_final_fills(history), defaultdict(list)
    for event in list_fill_messages(history):
        if event["body"]["data"]["status"] not in ("certified", "void"):
            events_by_topic[event["topic"]].append(event)
    for topic, events in events_by_topic.items():
        expected = select_fills(fills, topic)
        for event, row in zip(events, expected, strict=False):
            message = event["body"]
            if not is_equal_fill(message["data"], row) or message["cursor"] != row.get_id():
                yield f"{event['node']}, {topic}: {message}, expected {row}"
                break
        if history.events["end"] and len(events) != len(expected):
            yield f"{topic} delivered {len(events)} final fills, expected {len(expected)}"
    blocks, height = index_blocks(history, "Settlement"), history.setup["ledger"]["height"]
    for event in history.list_messages("blocks"):
        if event["body"]["type"] == "block":
            summary, expected_height = event["body"]["data"], height + 1
            height = int(summary["height"])
            if height != expected_height:
                yield f"{event['node']} streamed block {height}, expected {expected_height}"
            elif height in blocks and summary["digest"] != get_block_digest(blocks[height]):
                yield f"{event['node']} streamed a wrong digest of block {height}"


def get_block_digest(block: Struct) -> str:
    return compute_digest("BlockHeader", get_header(block)).hex()


def compute_due_time(history: History, blocks: dict[int, Struct], event: Struct) -> int:
    """Return the block timestamp below which the answer to event may omit no fill.

    The gateway has indexed up to the `indexed_height` that it reported, or has restarted and caught
    up. Either way it is at most READY_BLOCK_AGE_US behind.
    """
    times = [
        start["time_us"]
        for start in history.events["start"]
        if start["node"] == event["node"] and start["time_us"] < event["start_us"]
    ]
    if block := blocks.get(event["context"]["indexed_height"]):
        times.append(get_header(block)["timestamp"])
    return int(max(times, default=0)) - READY_BLOCK_AGE_US


def is_page_correct(event: Struct, rows: list[FinalFill], start: int, due_count: int) -> bool:
    """start is the index in rows at which the page must begin."""
    context, page, next_cursor = (
        event["context"],
        event["body"]["fills"],
        event["body"]["next_cursor"],
    )
    end = start + len(page)
    if not 0 <= start <= end <= len(rows) or not all(map(is_equal_fill, page, rows[start:end])):
        return False
    if next_cursor and len(page) != context["limit"]:
        return False
    if "after" in context:
        return bool(next_cursor == page[-1]["id"] if next_cursor else end >= due_count)
    is_recent = "before" in context or end >= due_count
    return is_recent and (next_cursor == page[0]["id"] if next_cursor else start == 0)


def check_gateway_pages(history: History) -> Iterator[str]:
    """A page is the exact range of final fills at its cursor, also during an index rebuild."""
    fills, blocks = list_final_fills(history), index_blocks(history, "Settlement")
    events = history.list_http_calls("page")
    for topic in {event["context"]["topic"] for event in events}:
        rows = select_fills(fills, topic)
        indexes = {row.get_id(): index for index, row in enumerate(rows)} | {"start": -1}
        for event in (event for event in events if event["context"]["topic"] == topic):
            context, ids = event["context"], [fill["id"] for fill in event["body"]["fills"]]
            cursors = [context[name] for name in ("after", "before") if name in context]
            if not history.events["end"] and not indexes.keys() >= {*ids, *cursors}:
                continue
            if "before" in context:
                start = indexes.get(context["before"], -1) - len(ids)
            elif "after" in context:
                start = indexes.get(context["after"], -2) + 1
            else:
                start = indexes.get(ids[0], -1) if ids else 0
            due_time = compute_due_time(history, blocks, event)
            due_count = bisect_left(
                rows, due_time, key=lambda it: max(it.timestamp, find_halt_end(history, it.height))
            )
            if not is_page_correct(event, rows, start, due_count):
                yield f"{event['node']}, {context}: {ids[:1]} to {ids[-1:]}, {due_count} are due"
    for event in history.list_http_calls("candles"):
        rows = [row for row in fills if row.market == event["context"]["market"]]
        expected = sum(row.fill.quantity_lots for row in rows if row.status == "settled")
        actual = sum(int(candle["volume_lots"]) for candle in event["body"])
        if actual != expected:
            yield f"{event['node']}, {event['context']}: volume {actual}, expected {expected}"


def iterate_fill_claims(history: History) -> Iterator[tuple[str, Struct]]:
    """Yield (node, fill) for what check_gateway_pages does not cover."""
    for event in list_fill_messages(history):
        yield event["node"], event["body"]["data"]
    for event in history.list_http_calls("fill"):
        yield event["node"], event["body"]
    for event in history.list_http_calls("page"):
        yield from ((event["node"], fill) for fill in event["body"]["certified"])


def check_gateway_statuses(history: History) -> Iterator[str]:
    """A certified fill becomes final unchanged, or void in a closure. A void fill never settles."""
    rows = {row.get_id(): row for row in list_final_fills(history)}
    last_generation, blocks = get_last_generation(history), index_blocks(history, "Settlement")
    for node, fill in iterate_fill_claims(history):
        row, is_final = rows.get(fill["id"]), fill["status"] not in ("certified", "void")
        if row and is_final:
            is_correct = is_equal_fill(fill, row)
        elif row:
            is_correct = fill["status"] == "certified" and parse_fill(fill) == row.fill
        else:
            is_void = get_generation(fill["id"]) < last_generation
            is_correct = (is_void and not is_final) or not history.events["end"]
        if not is_correct:
            yield f"{node} showed {fill}, but the chain has {row}"
    for event in history.list_http_calls("fill", 404):
        row = rows.get(event["context"]["id"])
        if row and row.timestamp < compute_due_time(history, blocks, event):
            yield f"{event['node']} did not find {row} after it reported {event['context']}"


def get_generation(fill_id: str) -> int:
    return int(fill_id.split("-")[0])


def check_gateway_void_fills(history: History) -> Iterator[str]:
    """`fill_void` and `generation_started` identify every void fill, and no other."""
    final_ids = {row.get_id() for row in list_final_fills(history)}
    last_generation = get_last_generation(history) if history.events["end"] else GENERATION_SIZE
    for event in history.list_http_calls("fill", None):
        fill_id, is_reported_void = event["context"]["id"], event["status"] == 410
        is_void = fill_id not in final_ids and get_generation(fill_id) < last_generation
        is_due = event["context"].get("is_last") and event["status"] in (200, 404)
        if (is_reported_void and not is_void) or (is_void and is_due and history.events["end"]):
            yield f"{event['node']} answered {event['body']} for {fill_id}; is_void: {is_void}"
    generations: dict[str, int] = defaultdict(lambda: history.setup["ledger"]["book_generation"])
    for event in history.list_messages("trades:") + history.list_messages("fills:"):
        message, topic = event["body"], event["topic"]
        if message["type"] == "generation_started":
            generations[topic] = max(generations[topic], message["data"]["book_generation"])
        elif message.get("cursor") and get_generation(message["cursor"]) != generations[topic]:
            yield f"{event['node']}, {message['cursor']} follows generation {generations[topic]}"
            generations[topic] = get_generation(message["cursor"])


def parse_result(result: Struct, expected: Variant | None) -> Variant:
    """Return an ActionResult in the SDK's form. An error has only its reason to compare."""
    if result["type"] != "error":
        names = result.keys() - {"type", "spared_count"}
        fields = {name: int(result[name]) for name in names}
        return Variant("Ok", Variant(EFFECT_NAMES[result["type"]], fields))
    name = result["reason"].title().replace("_", "")
    return Variant("Err", Variant(name, expected and expected.value.value))


def iterate_ack_errors(
    comparer: AckComparer, node: str, key: tuple[int, int], body: Struct
) -> Iterator[str]:
    """Compare a gateway's ack of a request with one action."""
    expected = comparer.model.acks.get(key)
    first_result = expected["results"][0] if expected else None
    results = [parse_result(result, first_result) for result in body["results"]]
    ack = {"log_height": int(body["log_height"]), "results": results}
    yield from comparer.iterate_errors(node, key, ack)
    spared_count = body["results"][0].get("spared_count", 0)
    expected_count = comparer.model.spared_counts.get(key, 0)
    if expected and spared_count != expected_count:
        yield f"{node}, (account, request_id) {key}: {spared_count=}, expected {expected_count}"


def check_gateway_requests(history: History) -> Iterator[str]:
    """An ack equals the model, and a request that was refused or rejected never executes."""
    comparer = AckComparer(history)
    for event in history.list_http_calls("request", None):
        key, body = (event["context"]["account"], event["context"]["request_id"]), event["body"]
        expected = comparer.model.acks.get(key)
        if event["status"] == 200:
            yield from iterate_ack_errors(comparer, event["node"], key, body)
        elif expected and body and body["code"] not in ("outcome_unknown", "internal"):
            yield f"{event['node']} answered {body} to {key}, which executed: {expected}"


def parse_levels(data: Struct) -> dict[tuple[bool, int], int]:
    sides = (False, data["bids"]), (True, data["asks"])
    return {(is_sell, int(price)): int(lots) for is_sell, rows in sides for price, lots in rows}


def iterate_states(history: History, topic_prefix: str) -> Iterator[tuple[Struct, Struct | None]]:
    """Yield each message of a `book` or `orders` topic with the client's state after it.

    The state is None if the message does not apply to the previous one.
    """
    state: dict[object, int] = {}
    sequence = -1
    for event in history.list_messages(topic_prefix):
        kind, data = event["body"]["type"], event["body"].get("data")
        if kind.endswith("_snapshot"):
            state = {}
        elif not kind.endswith("_update"):
            continue
        elif not int(data.get("previous_sequence", 0)) <= sequence < int(data["sequence"]):
            yield event, None
        sequence = int(data["sequence"])
        if "orders" in data:
            state |= {
                int(row["client_order_id"]): int(row["resting_lots"]) for row in data["orders"]
            }
        else:
            state.update(parse_levels(data).items())
        state = {key: lots for key, lots in state.items() if lots}
        yield event, data | {"state": state.copy()}


def compute_model_state(model: MatchingModel, data: Struct) -> Counter[object]:
    state: Counter[object] = Counter()
    for market, book in model.books.items():
        for order in book.orders:
            if market == data.get("market"):
                state[order.is_sell, order.price_ticks] += order.quantity_lots
            elif order.account == data.get("account"):
                state[order.client_order_id] = order.quantity_lots
    return state


def check_gateway_books(history: History) -> Iterator[str]:
    """Books and resting orders equal the model, from REST or after each stream update."""
    views = defaultdict(list)
    for event in history.list_http_calls("book"):
        view = event["body"] | {"state": parse_levels(event["body"])}
        views[int(view["sequence"])].append((event["node"], view))
        if int(view["sequence"]) < event["context"]["min_log_height"]:
            yield f"{event['node']} answered {event['context']} at log height {view['sequence']}"
    for event, view in [*iterate_states(history, "book:"), *iterate_states(history, "orders:")]:
        if view:
            views[int(view["sequence"])].append((event["node"], view))
        else:
            yield f"{event['node']} sent an update that does not apply: {event['body']}"
    model = create_model(history)
    for height in replay_order_log(history, model):
        for node, view in views[height]:
            if view["state"] != (expected := dict(compute_model_state(model, view))):
                yield f"{node} at log height {height}: {view['state']}, expected {expected}"


def check_gateway_balances(history: History) -> Iterator[str]:
    """`available` is the model's at `height`, and `locked` the matchers' at `log_height`."""
    amounts = {
        (model.height, account_id, name): dict(+getattr(account, name))
        for model in replay_ledger(history)
        for account_id, account in model.accounts.items()
        for name in ("available", "locked")
    }
    log_blocks = index_blocks(history, "OrderLog")
    for event in history.list_http_calls("account"):
        view = event["body"]
        heights = {"available": int(view["height"])}
        if log_block := log_blocks.get(int(view["log_height"])):
            heights["locked"] = get_content(log_block)["settlement_height"]
            if int(view["log_settlement_height"]) != heights["locked"]:
                yield f"{event['node']}: {view}, expected log_settlement_height {heights['locked']}"
        if heights["available"] < event["context"]["min_height"]:
            yield f"{event['node']} answered {event['context']} at height {view['height']}"
        for name, height in heights.items():
            actual = {row["asset"]: int(row[name]) for row in view["balances"] if int(row[name])}
            if actual != (expected := amounts.get((height, view["account"], name), actual)):
                yield f"{event['node']}: {view}, expected {name} {expected}"
