"""Replays the workload's requests in the order of the recorded log, by docs/trading-rules.md."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import Any

from .book_model import BookModel, Order, create_cancel_effect, create_error
from .chain import get_content, get_header, get_rules_version, list_chain
from .codec import Struct, Variant
from .history import History
from .ledger_model import replay_ledger
from .log_filter import decode_requests
from .protocol import GENERATION_SIZE, SECOND_US, UNLOCK_MARKET, compute_digest
from .session_model import (
    SCHEDULE_ACTIONS,
    SESSION_ID_COUNT,
    SessionModel,
    get_placed_order,
    split_header,
)

MAX_REQUEST_LIFETIME_US = 60 * SECOND_US
CANCEL_ACTIONS = ("Cancel", "CancelAll", "FenceAccount", "SuspendKey", *SCHEDULE_ACTIONS)
FIRST_RULES_VERSION_WITH_LEASE = FIRST_RULES_VERSION_WITH_SESSIONS = 4
FIRST_RULES_VERSION_WITH_BOUND_SESSIONS = FIRST_RULES_VERSION_WITH_BOUND_SCHEDULES = 5
DEFAULT_LEASE_US = 10 * SECOND_US
RULES_VERSION_WITH_LEDGER_AGE = 3
MAX_AGE_WINDOW_US = 5_000_000


def compute_lease_us(history: History) -> int:
    return int(min(DEFAULT_LEASE_US, history.genesis["parameters"]["receipt_ttl_us"] // 2))


class MatchingModel:
    """The state after log block `height`.

    `acks` is by (account, request_id). `receipt_contents` holds the fills or unlocks of each
    (book_generation, market), and `log_ends` each generation's last applied height. `placements`
    holds the account, order and result of each place action.
    """

    def __init__(self, history: History) -> None:
        self.parameters = history.genesis["parameters"]
        self.books: dict[int, BookModel[Any]] = {
            market: BookModel() for market in history.setup["markets"]
        }
        self.acks: dict[tuple[int, int], Struct] = {}
        # By request, the orders that its cancel-all left. Only a gateway's ack has that count.
        self.spared_counts: dict[tuple[int, int], int] = {}
        self.unlocks: list[tuple[int, ...]] = []
        self.order_retention_ends: dict[tuple[int, int], int] = {}
        # By account and signing key. Any key replaces the entry of None.
        self.cancel_triggers: dict[tuple[int, bytes | None], int] = {}
        self.signer_key = b""
        self.sessions: dict[tuple[int, int], SessionModel] = defaultdict(SessionModel)
        self.fences: Counter[int] = Counter()
        self.placements: list[tuple[int, Struct, Variant]] = []
        self.height = self.log_time = self.settlement_height = 0
        self.ledger_states: dict[int, Struct] = {}
        self.receipt_contents: dict[tuple[int, int], Sequence[object]] = {}
        self.log_ends: dict[int, int] = {}
        self.book_generation = -1
        self.lease_us = compute_lease_us(history)
        self.first_generation = history.setup["ledger"]["book_generation"]
        # The log time of this generation's newest batch that has come back, if one is recorded.
        self.renewed_at: int | None = None
        self.ledger_age: tuple[int, int, int] | None = None
        for ledger in replay_ledger(history):
            self.ledger_states[ledger.height] = {
                "rules_version": get_rules_version(history, ledger.height),
                "clock": ledger.clock,
                "timestamp": ledger.timestamp,
                "deadlines": {key: row.lock_deadline for key, row in ledger.accounts.items()},
                "triggers": {
                    (account, key): trigger_at
                    for account, row in ledger.accounts.items()
                    for key, trigger_at in row.cancel_triggers.items()
                    if trigger_at
                },
            }
        # (settlement height, deadline, log time) of each batch, by the log block that closed it.
        self.closed_batches = defaultdict(list)
        for block in list_chain(history, "Settlement"):
            for header in (batch["header"] for batch in block["payloads"]):
                batch = get_header(block)["height"], header["deadline"], header["log_time"]
                self.closed_batches[header["log_block_digest"]].append(batch)
        self.unresolved_batches: list[tuple[int, int, int]] = []

    def apply_block(self, block: Struct) -> None:
        header = get_header(block)
        self.height, self.log_time = header["height"], header["timestamp"]
        # The requests execute before the block's own settlement blocks.
        embedded_count = sum(name == "Settlement" for name, _ in block["payloads"])
        self.settlement_height = get_content(block)["settlement_height"] - embedded_count
        if self.height // GENERATION_SIZE != self.book_generation:
            self.start_generation(self.height // GENERATION_SIZE)
        self.log_ends[self.book_generation] = self.height
        batches = (
            self.unresolved_batches + self.closed_batches[compute_digest("BlockHeader", header)]
        )
        self.unresolved_batches = [batch for batch in batches if batch[0] > self.settlement_height]
        settled_times = (time for height, _, time in batches if height <= self.settlement_height)
        self.renewed_at = max(settled_times, default=self.renewed_at)
        self.fire_cancel_triggers()
        for name, payload in block["payloads"]:
            if name == "Requests":
                for request in decode_requests(payload):
                    self.apply_request(request)
        for height in range(self.settlement_height, self.settlement_height + embedded_count):
            self.update_ledger_age(height)

    def update_ledger_age(self, parent_height: int) -> None:
        """Applies the embedded settlement block after `parent_height`, as rules version 3 does."""
        if parent_height not in self.ledger_states:  # The record starts after genesis.
            return
        if self.ledger_states[parent_height + 1]["rules_version"] != RULES_VERSION_WITH_LEDGER_AGE:
            return
        now, parent_time = self.log_time, self.ledger_states[parent_height]["timestamp"]
        time = self.ledger_states[parent_height + 1]["timestamp"]
        initial_age = min(parent_time, now), parent_time, now
        current_at, start_time, started_at = self.ledger_age or initial_age
        current_at = min(current_at + time - parent_time, now)
        period_us = min(self.parameters["receipt_ttl_us"] // 4, MAX_AGE_WINDOW_US)
        if now // period_us != started_at // period_us:
            if now - started_at > period_us // 2:
                speed_percent = (time - start_time) * 100 // (now - started_at)
                if 150 <= speed_percent <= 250:
                    current_at = now
                elif 33 <= speed_percent <= 300:
                    current_at = max(current_at, min(time, now))
            start_time, started_at = time, now
        self.ledger_age = current_at, start_time, started_at

    def fire_cancel_triggers(self) -> None:
        for (account, signer_key), trigger_at in list(self.cancel_triggers.items()):
            if trigger_at < self.log_time:
                del self.cancel_triggers[account, signer_key]
                for book in self.books.values():
                    book.cancel_all_orders(account)
        for key, session in self.sessions.items():
            if session.trigger_at is not None and session.trigger_at < self.log_time:
                session.fire_switch()
                for book in self.books.values():
                    book.cancel_session_orders(*key)

    def schedule_session_cancel(self, session: SessionModel, trigger_at: int | None) -> Variant:
        if trigger_at is not None and trigger_at <= self.log_time:
            return create_error("TimeInPast")
        session.trigger_at = trigger_at
        return Variant("Ok", Variant("CancelScheduled"))

    def is_owner_signed(self, account: int) -> bool:
        """Only the accounts of `FeatureModel` have trading keys."""
        return True

    def find_cancel_trigger(self, account: int) -> int | None:
        triggers = (at for key, at in self.cancel_triggers.items() if key[0] == account)
        return min(triggers, default=None)

    def schedule_cancel(self, account: int, trigger_at: int | None) -> Variant:
        if trigger_at is not None and trigger_at <= self.log_time:
            return create_error("TimeInPast")
        rules_version = self.get_ledger_state()["rules_version"]
        is_bound = rules_version >= FIRST_RULES_VERSION_WITH_BOUND_SCHEDULES
        signer_key = self.signer_key if is_bound else None
        for key in [key for key in self.cancel_triggers if key[0] == account]:
            if key[1] in (None, signer_key) or self.is_owner_signed(account):
                del self.cancel_triggers[key]
        if trigger_at is not None:
            self.cancel_triggers[account, signer_key] = trigger_at
        return Variant("Ok", Variant("CancelScheduled"))

    def has_applied(self, log_height: int) -> bool:
        return log_height <= self.log_ends.get(log_height // GENERATION_SIZE, 0)

    def start_generation(self, book_generation: int) -> None:
        self.book_generation, self.unresolved_batches = book_generation, []
        self.renewed_at = self.ledger_age = None
        self.sessions.clear()
        self.fences.clear()
        self.books = {market: BookModel() for market in self.books}
        self.unlocks, self.order_retention_ends, self.cancel_triggers = [], {}, {}
        triggers = self.ledger_states.get(self.settlement_height, {}).get("triggers", {})
        self.cancel_triggers |= {key: at for key, at in triggers.items() if at >= self.log_time}
        self.receipt_contents[book_generation, UNLOCK_MARKET] = self.unlocks
        for market, book in self.books.items():
            self.receipt_contents[book_generation, market] = book.fills

    def is_settlement_behind(self) -> bool:
        ledger, limit_us = self.get_ledger_state(), self.parameters["receipt_ttl_us"] // 2
        return self.is_ledger_too_old() or any(
            deadline - ledger["clock"] <= limit_us for _, deadline, _ in self.unresolved_batches
        )

    def is_ledger_too_old(self) -> bool:
        """This predicts acks from the manual's rule. `check_freshness` judges that rule."""
        if self.get_ledger_state()["rules_version"] < FIRST_RULES_VERSION_WITH_LEASE:
            timestamp = self.get_ledger_state()["timestamp"]
            age_us = self.log_time - (self.ledger_age[0] if self.ledger_age else timestamp)
            return bool(age_us > self.parameters["receipt_ttl_us"] // 2)
        if self.renewed_at is None:  # The first generation's last renewal precedes the record.
            return bool(self.book_generation > self.first_generation)
        return self.log_time > self.renewed_at + self.lease_us

    def get_ledger_state(self) -> Struct:
        return self.ledger_states[self.settlement_height]

    def apply_request(self, request: Struct) -> None:
        account, (actions, header) = request["account"], split_header(request)
        key, self.signer_key = (account, request["request_id"]), request["public_key"]
        lifetime_us = request["expires_at"] - self.log_time
        if key in self.acks or not 0 <= lifetime_us <= MAX_REQUEST_LIFETIME_US:
            return
        if request["book_generation"] != self.book_generation:
            return
        rules_version = self.get_ledger_state()["rules_version"]
        if header and rules_version < FIRST_RULES_VERSION_WITH_SESSIONS:
            return
        is_behind = self.is_settlement_behind()
        has_cancel = any(action.name in CANCEL_ACTIONS for action in actions)
        if is_behind and not has_cancel and rules_version < 2:
            return
        results = []
        if header and rules_version >= FIRST_RULES_VERSION_WITH_BOUND_SESSIONS:
            header = self.bind_session(account, header, request["public_key"])
        if header:
            self.sessions[account, header["session_id"]].apply_header(header)
        for action in actions:
            is_refused = is_behind and action.name not in CANCEL_ACTIONS
            order = get_placed_order(action)
            if order:
                retention_end = request["expires_at"] + self.parameters["result_retention_us"]
                order_key = request["account"], order["client_order_id"]
                self.order_retention_ends[order_key] = 0 if is_refused else retention_end
            if header and (error := self.find_session_error(account, header, action)):
                results.append(error)
            elif is_refused:
                results.append(create_error("SettlementBacklog"))
            else:
                results.append(self.apply_action(account, action, header))
            if order:
                self.placements.append((account, order, results[-1]))
            is_bound = rules_version >= FIRST_RULES_VERSION_WITH_BOUND_SESSIONS
            if is_bound and action.name in ("CancelAll", "FenceAccount"):
                market = action.value["market"] if action.name == "CancelAll" else None
                self.spared_counts[key] = self.count_orders(account, market)
        self.acks[key] = {"log_height": self.height, "results": results}

    def count_orders(self, account: int, market: int | None) -> int:
        books = [book for key, book in self.books.items() if market in (None, key)]
        return sum(order.account == account for book in books for order in book.orders)

    def bind_session(self, account: int, header: Struct, key: bytes) -> Struct:
        """Return header with an ID that only key has. The first key keeps the unbound one."""
        session_id = header["session_id"]
        while self.sessions[account, session_id].signer_key not in (None, key):
            session_id += SESSION_ID_COUNT
        self.sessions[account, session_id].signer_key = key
        return header | {"session_id": session_id}

    def find_session_error(self, account: int, header: Struct, action: Variant) -> Variant | None:
        session = self.sessions[account, header["session_id"]]
        if not session.admit_action(header["sequence"], action, self.fences[account]):
            return create_error("Superseded", {"floor": session.floor})
        order = get_placed_order(action)
        is_stop = action.name == "PlaceWithOptions" and action.value["options"]["trigger"]
        can_rest = is_stop or (order and order["time_in_force"].name not in ("Ioc", "Fok"))
        if can_rest and header["requires_switch"] and session.trigger_at is None:
            return create_error("SwitchNotArmed")
        return None

    def apply_action(self, account: int, action: Variant, header: Struct | None) -> Variant:
        name, fields = action
        if header and name == "ScheduleSessionCancel":
            session = self.sessions[account, header["session_id"]]
            return self.schedule_session_cancel(session, fields["trigger_at"])
        if header and name == "FenceAccount":
            self.fences[account] = max(self.fences[account], min(header["sequence"], self.log_time))
            name, fields = "CancelAll", {"market": None}
        if name == "Unlock":
            self.unlocks.append((account, fields["asset"], fields["amount"]))
            return Variant("Ok", Variant("UnlockIssued", {"unlock": self.unlocks[-1]}))
        if name == "ScheduleCancelAll":
            return self.schedule_cancel(account, fields["trigger_at"])
        if name == "CancelAll":
            markets = list(self.books) if fields["market"] is None else [fields["market"]]
            counts = [self.books[market].cancel_all_orders(account, header) for market in markets]
            return create_cancel_effect(sum(counts))
        book = self.books[fields["market"]]
        if name == "Place":
            return self.place_order(book, account, fields, header)
        order = book.find_order(account, fields["client_order_id"])
        if not order or (name == "Cancel" and order.is_spared_by(header)):
            return create_error("OrderNotResting", {"client_order_id": fields["client_order_id"]})
        if name == "Amend":
            return book.amend_order(order, fields["price_ticks"], fields["quantity_lots"])
        book.orders.remove(order)
        return create_cancel_effect(1)

    def place_order(
        self, book: BookModel[Order], account: int, fields: Struct, header: Struct | None
    ) -> Variant:
        ledger = self.get_ledger_state()
        if ledger["deadlines"][account] < ledger["clock"] + self.parameters["receipt_ttl_us"]:
            return create_error("LockDeadlineTooNear")
        order = Order(
            account,
            fields["client_order_id"],
            fields["side"].name == "Sell",
            fields["time_in_force"].name,
            fields["self_trade_mode"].name,
            fields["price_ticks"],
            fields["quantity_lots"],
            header,
        )
        return book.place_order(order)
