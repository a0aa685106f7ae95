"""One market under docs/trading-rules.md, written from that page without the engine's code.

It omits funds, families and the limits on work, which its workload does not reach.
"""

import math
from collections import Counter, deque
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import count
from typing import Any

SECOND_US = PPM = 1_000_000
# A side or a trigger direction is a sign: 1 for a buy and for `above`, -1 for a sell and `below`.
SIGNS = (1, -1)


class RejectionError(Exception):
    """Its argument is the name of the ActionError."""


@dataclass(eq=False)
class Order:
    account: int
    client_order_id: int
    side: int
    price_ticks: int
    lots: int
    time_in_force: str
    self_trade_mode: str
    is_owner_key: bool
    expires_at: int | None = None
    direction: int = 0
    trigger_ticks: int = 0
    status: str = "New"
    priority: int = 0
    counted_lots: int = 0
    filled_lots: int = 0
    partner: "Order | None" = None
    is_stop: bool = False


def compute_edge(price_ticks: int, sign: int, ppm: int) -> int:
    if sign > 0:
        return price_ticks * (PPM + ppm) // PPM
    return -(-price_ticks * PPM // (PPM + ppm))


def move_price(price_ticks: int, target_ticks: int, ppm: int, min_tick_count: int) -> int:
    sign = 1 if target_ticks > price_ticks else -1
    distance = max(abs(compute_edge(price_ticks, sign, ppm) - price_ticks), min_tick_count)
    return price_ticks + sign * min(distance, abs(target_ticks - price_ticks))


def is_reached(stop: Order, price_ticks: int) -> bool:
    return stop.direction * (price_ticks - stop.trigger_ticks) >= 0


class Market:
    def __init__(self, reference_ticks: int) -> None:
        self.reference_ticks = reference_ticks
        self.bands_ppm: dict[bool, int | None] = {False: 100_000, True: None}  # By is_owner_key.
        self.drift_ppm = 5_000
        self.duration_us = self.window_us = 0
        self.move_ppm: int | None = None
        self.window: tuple[int, int, int] | None = None  # The lowest and highest price, the end.
        self.ends_at: int | None = None
        self.tripping_ticks: int | None = None
        self.orders: dict[tuple[int, int], Order] = {}
        self.fills: list[tuple[int, ...]] = []
        self.volumes: dict[int, deque[list[int]]] = {sign: deque() for sign in SIGNS}
        self.pulling_sides: set[int] = set()
        self.quoted_directions: set[int] = set()
        self.retries_triggered = False
        self.time = 0
        self.priorities = count()
        self.event_counts: Counter[str] = Counter()

    def set_limits(self, limits: dict[str, int]) -> None:
        self.bands_ppm = {False: limits["trading_key_band_ppm"], True: limits["owner_key_band_ppm"]}
        self.drift_ppm = limits["drift_ppm_per_second"]

    def set_auction_rules(self, rules: dict[str, Any]) -> None:
        self.duration_us, self.window = rules["duration_us"], None
        self.move_ppm, self.window_us = rules["breaker"]["move_ppm"], rules["breaker"]["window_us"]

    def list_orders(self, status: str) -> list[Order]:
        return [order for order in self.orders.values() if order.status == status]

    def list_book(self, side: int) -> list[Order]:
        orders = [order for order in self.list_orders("Resting") if order.side == side]
        return sorted(orders, key=lambda order: (-side * order.price_ticks, order.priority))

    def list_stops(self, direction: int) -> list[Order]:
        stops = [stop for stop in self.list_orders("Untriggered") if stop.direction == direction]
        return sorted(stops, key=lambda stop: (direction * stop.trigger_ticks, stop.priority))

    def get_quote(self, side: int) -> int | None:
        return next((order.price_ticks for order in self.list_book(side)), None)

    def get_auction_drift(self) -> int:
        return min(PPM, self.drift_ppm * (self.duration_us // SECOND_US))

    def is_in_band(self, side: int, price_ticks: int, is_owner_key: bool) -> bool:
        if (ppm := self.bands_ppm[is_owner_key]) is None:
            return True
        if self.ends_at is not None:
            ppm = min(PPM, ppm + self.get_auction_drift())
        return side * price_ticks <= side * compute_edge(self.reference_ticks, side, ppm)

    def create_window(self, *prices: int) -> tuple[int, int, int] | None:
        if self.move_ppm is None:
            return None
        lowest = compute_edge(min(prices), -1, self.move_ppm)
        return lowest, compute_edge(max(prices), 1, self.move_ppm), self.time + self.window_us

    def is_permitted(self, price_ticks: int) -> bool:
        window = self.window or self.create_window(self.reference_ticks)
        return window is None or window[0] <= price_ticks <= window[1]

    def start_auction(self, tripping_ticks: int | None) -> None:
        self.ends_at, self.window = self.time + self.duration_us, None
        self.tripping_ticks = tripping_ticks

    def store_order(self, order: Order, status: str) -> None:
        order.status, order.priority = status, next(self.priorities)
        self.orders[order.account, order.client_order_id] = order

    def close_order(self, order: Order) -> None:
        order.status = "Closed"
        self.orders.pop((order.account, order.client_order_id), None)
        if order.partner:
            order.partner.partner = order.partner = None

    def cancel_partner(self, order: Order) -> None:
        if order.partner:
            self.event_counts["partner_cancelled"] += 1
            self.close_order(order.partner)

    def match_pair(self, maker: Order, taker: Order, price_ticks: int) -> None:
        if maker.account == taker.account:
            if taker.self_trade_mode != "CancelTaker":
                self.close_order(maker)
            if taker.self_trade_mode != "CancelMaker":
                self.close_order(taker)
            return
        lots = min(maker.lots, taker.lots)
        identities = maker.account, maker.client_order_id, taker.account, taker.client_order_id
        self.fills.append((*identities, int(taker.side < 0), price_ticks, lots))
        for order in (maker, taker):
            order.lots -= lots
            order.filled_lots += lots
            self.cancel_partner(order)
            if not order.lots:
                self.close_order(order)
        if not (maker.is_stop or taker.is_stop):
            for direction, volumes in self.volumes.items():
                is_counted = any(is_reached(it, price_ticks) for it in self.list_stops(direction))
                if volumes and volumes[-1][:2] == [self.time, price_ticks]:
                    volumes[-1][2] += lots * is_counted
                else:
                    volumes.append([self.time, price_ticks, lots * is_counted])

    def list_makers(self, taker: Order) -> Iterator[Order]:
        for maker in self.list_book(-taker.side):
            if taker.side * maker.price_ticks <= taker.side * taker.price_ticks:
                yield maker

    def check_fok(self, order: Order) -> None:
        lots = 0
        for maker in self.list_makers(order):
            is_own = maker.account == order.account
            if is_own and order.self_trade_mode != "CancelMaker":
                break
            if not is_own and not self.is_permitted(maker.price_ticks):
                break
            lots += 0 if is_own else maker.lots
        if lots < order.lots:
            raise RejectionError("FokNotFillable")

    def execute_order(self, order: Order) -> None:
        side, is_owner_key = order.side, order.is_owner_key
        is_cap_in_band = self.is_in_band(side, order.price_ticks, is_owner_key)
        for maker in self.list_makers(order):
            if self.ends_at or not self.is_in_band(side, maker.price_ticks, is_owner_key):
                break
            if maker.account != order.account and not self.is_permitted(maker.price_ticks):
                self.event_counts["fill_tripped"] += 1
                self.start_auction(maker.price_ticks)
                break
            self.match_pair(maker, order, maker.price_ticks)
            if order.status == "Closed":
                return
        is_ioc = order.time_in_force == "Ioc"
        if order.is_stop and (not is_cap_in_band or (is_ioc and self.ends_at)):
            self.store_order(order, "Triggered")
        elif is_ioc:
            if not self.ends_at and side * order.price_ticks > side * self.reference_ticks:
                self.pulling_sides.add(side)
            self.close_order(order)
        else:
            order.is_stop &= self.ends_at is not None
            self.store_order(order, "Resting")

    def get_order(self, account: int, client_order_id: int) -> Order:
        if (account, client_order_id) not in self.orders:
            raise RejectionError("OrderNotResting")
        return self.orders[account, client_order_id]

    def check_order(self, order: Order) -> None:
        if self.ends_at and order.time_in_force in ("Ioc", "Fok"):
            raise RejectionError("MarketInAuction")
        if not self.is_in_band(order.side, order.price_ticks, order.is_owner_key):
            raise RejectionError("OutsidePriceBand")
        if order.time_in_force == "PostOnly" and any(self.list_makers(order)):
            raise RejectionError("PostOnlyWouldCross")
        if order.time_in_force == "Fok":
            self.check_fok(order)

    def check_trigger(self, stop: Order) -> None:
        prices = [self.reference_ticks, *filter(None, map(self.get_quote, SIGNS))]
        waiting_prices = [price for _, price, lots in self.volumes[stop.direction] if lots]
        if all(is_reached(stop, it) for it in prices) or any(
            is_reached(stop, it) for it in waiting_prices
        ):
            raise RejectionError("TriggerAlreadyReached")

    def place_order(self, order: Order, oco_with: int | None, replaces: int | None) -> None:
        if order.expires_at is not None and order.expires_at <= self.time:
            raise RejectionError("TimeInPast")
        replaced = self.get_order(order.account, replaces) if replaces else None
        partner = self.get_order(order.account, oco_with) if oco_with else None
        if partner:
            has_trigger = order.direction or partner.status == "Untriggered"
            if (
                partner.partner not in (None, replaced)
                or partner.status == "Triggered"
                or not has_trigger
            ):
                raise RejectionError("InvalidOcoOrder")
        (self.check_trigger if order.direction else self.check_order)(order)
        if replaced:
            self.close_order(replaced)
        if partner:
            order.partner, partner.partner = partner, order
        if order.direction:
            self.store_order(order, "Untriggered")
        else:
            self.execute_order(order)

    def amend_order(self, order: Order, price_ticks: int, lots: int, is_owner_key: bool) -> Order:
        if order.partner or order.status != "Resting":
            raise RejectionError("OrderNotAmendable")
        if price_ticks == order.price_ticks and lots < order.lots:
            order.lots = lots
            return order
        changes = {"price_ticks": price_ticks, "lots": lots, "is_owner_key": is_owner_key}
        amended = Order(**vars(order) | changes | {"is_stop": False})
        self.check_order(amended)
        self.close_order(order)
        self.execute_order(amended)
        return amended

    def start_block(self, time: int, is_behind: bool) -> None:
        previous_time, self.time = self.time, time
        for order in list(self.orders.values()):
            if order.expires_at is not None and order.expires_at < time:
                self.close_order(order)
        if self.window and time >= self.window[2]:
            self.window = None
        if self.ends_at:
            elapsed_us = time - previous_time
            self.ends_at += elapsed_us - (0 if is_behind else min(elapsed_us, SECOND_US))
        has_step = time // SECOND_US > previous_time // SECOND_US
        if has_step:
            if not self.ends_at:
                self.run_step(is_behind)
            self.pulling_sides, self.retries_triggered = set(), True
            stops = self.list_orders("Untriggered")
            self.quoted_directions |= {
                it.direction for it in stops if is_reached(it, self.reference_ticks)
            }
        if self.ends_at and time >= self.ends_at and not is_behind:
            self.end_auction()

    def run_step(self, is_behind: bool) -> None:
        if not self.window:
            self.window = self.create_window(self.reference_ticks)
        if not self.is_permitted(self.reference_ticks):
            self.event_counts["reference_tripped"] += 1
            self.start_auction(self.reference_ticks)
            return
        targets = []
        for side in SIGNS:
            if quote := self.get_quote(side):
                self.volumes[-side].append([0, quote, 0])
                if side * quote > side * self.reference_ticks:
                    targets.append(quote)
        if not targets:
            for stop in self.list_orders("Triggered"):
                if not self.is_in_band(stop.side, stop.price_ticks, stop.is_owner_key):
                    self.pulling_sides.add(stop.side)
            for side in self.pulling_sides:
                quote = self.get_quote(-side)
                if quote and not all(self.is_in_band(side, quote, it) for it in self.bands_ppm):
                    self.event_counts["gap_pulled"] += 1
                    targets.append(quote)
        if len(targets) == 1 and not is_behind:
            self.reference_ticks = move_price(self.reference_ticks, targets[0], self.drift_ppm, 1)

    def uncross_book(self, price_ticks: int) -> list[Order]:
        """Returns the orders that have traded."""
        traded_orders = []
        while (self.get_quote(1) or 0) >= (self.get_quote(-1) or math.inf):
            pair = [self.list_book(side)[0] for side in SIGNS]
            maker, taker = sorted(pair, key=lambda order: order.priority)
            traded_orders += pair * (maker.account != taker.account)
            self.match_pair(maker, taker, price_ticks)
        return traded_orders

    def clamp_to_quotes(self, price_ticks: int) -> int:
        price_ticks = max(price_ticks, self.get_quote(1) or price_ticks)
        return min(price_ticks, self.get_quote(-1) or price_ticks)

    def find_auction_price(self) -> int | None:
        """The price is within every traded order's limit, and between the quotes that remain."""
        trial = Market(self.reference_ticks)
        trial.orders = {key: replace(it, partner=None) for key, it in self.orders.items()}
        traded_orders = trial.uncross_book(0)
        price_ticks = trial.clamp_to_quotes(self.reference_ticks)
        for order in traded_orders:
            price_ticks = (min if order.side > 0 else max)(price_ticks, order.price_ticks)
        return price_ticks if traded_orders else None

    def end_auction(self) -> None:
        auction_ticks = self.find_auction_price()
        self.uncross_book(auction_ticks or 0)
        self.event_counts["auction_traded" if auction_ticks else "auction_empty"] += 1
        if not auction_ticks:
            auction_ticks = self.clamp_to_quotes(self.tripping_ticks or self.reference_ticks)
        for order in self.list_orders("Resting"):
            order.is_stop = False
        self.ends_at, self.retries_triggered, old_ticks = None, True, self.reference_ticks
        self.reference_ticks = move_price(old_ticks, auction_ticks, self.get_auction_drift(), 0)
        if self.reference_ticks != auction_ticks:
            bounded_ticks = move_price(old_ticks, auction_ticks, PPM, 0)
            self.window = self.create_window(self.reference_ticks, bounded_ticks)

    def find_triggered_stop(self, side: int) -> Order | None:
        if self.ends_at or not self.retries_triggered:
            return None
        quote = self.get_quote(-side)
        stops = [
            stop
            for stop in self.list_orders("Triggered")
            if stop.side == side
            and any(
                it and self.is_in_band(side, it, stop.is_owner_key)
                for it in (stop.price_ticks, quote)
            )
        ]
        return min(stops, key=lambda stop: (side * stop.price_ticks, stop.priority), default=None)

    def find_completed_stop(self, direction: int) -> Order | None:
        volumes = self.volumes[direction]
        while volumes:
            _, price_ticks, lots = volumes[0]
            reached = []
            for stop in self.list_stops(direction):
                if is_reached(stop, price_ticks):
                    reached.append(stop)
                else:
                    stop.counted_lots = 0
            for stop in reached:
                if stop.lots - stop.counted_lots <= lots:
                    volumes[0][2] -= stop.lots - stop.counted_lots
                    return stop
            if reached:
                min(reached, key=lambda stop: stop.lots - stop.counted_lots).counted_lots += lots
            volumes.popleft()
        return None

    def find_quoted_stop(self, direction: int) -> Order | None:
        quote = self.get_quote(direction)
        if self.ends_at or direction not in self.quoted_directions or not quote:
            return None
        for stop in self.list_stops(direction):
            if is_reached(stop, quote) and is_reached(stop, self.reference_ticks):
                return stop
        return None

    def fire_stops(self) -> None:
        finders = self.find_triggered_stop, self.find_completed_stop, self.find_quoted_stop
        conditions = deque((find_stop, sign) for find_stop in finders for sign in SIGNS)
        while conditions:
            find_stop, sign = conditions.popleft()
            if stop := find_stop(sign):
                conditions.append((find_stop, sign))
                self.event_counts[find_stop.__name__] += 1
                self.cancel_partner(stop)
                stop.is_stop = True
                if self.ends_at:
                    self.store_order(stop, "Triggered")
                else:
                    self.execute_order(stop)
        self.quoted_directions, self.retries_triggered = set(), False
