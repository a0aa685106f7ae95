"""The order options, price bands and auctions of docs/trading-rules.md, for one market."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from copy import deepcopy
from dataclasses import dataclass, replace
from functools import partial

from .book_model import BookModel, Order
from .codec import Struct
from .protocol import SECOND_US, Fill

PPM = 1_000_000
STOP_SEARCH_COUNT = 16
FIRST_RULES_VERSION_WITH_EXACT_STOPS = 5
DIRECTIONS = ("Above", "Below")
LISTING_RULES = {
    "duration_us": 60 * SECOND_US,
    "breaker": {"move_ppm": 200_000, "window_us": 60 * SECOND_US},
}


@dataclass(eq=False)
class FeatureOrder(Order):
    """`state` is the name of an open OrderStatus. `family` is the parent account."""

    family: int = 0
    log_height: int = 0
    band_ppm: int | None = None
    expires_at: int | None = None
    filled_lots: int = 0
    state: str = "Resting"
    trigger: Struct | None = None
    counted_lots: int = 0
    is_auction_stop: bool = False
    partner: "FeatureOrder | None" = None
    max_value: int | None = None  # In ticks times lots.

    def is_in_book(self) -> bool:
        return self.state == "Resting"

    def get_trigger_rank(self) -> int:
        """Return a key by which the stops of one direction ascend in firing order."""
        assert self.trigger
        sign = 1 if self.trigger["direction"].name == "Above" else -1
        return int(sign * self.trigger["price_ticks"])


def is_reached(trigger: Struct, price_ticks: int) -> bool:
    sign = 1 if trigger["direction"].name == "Above" else -1
    return bool(sign * (price_ticks - trigger["price_ticks"]) >= 0)


def get_price_range(center_ticks: int, distance_ppm: int) -> range:
    factor_ppm = PPM + distance_ppm
    return range(-(-center_ticks * PPM // factor_ppm), center_ticks * factor_ppm // PPM + 1)


def clamp_price(price_ticks: int, low: int | None, high: int | None) -> int:
    return min(max(price_ticks, low or 0), high or 2**64)


class MarketModel(BookModel[FeatureOrder]):
    """The state within the log block of `log_time`. `counts` shows which rules have applied."""

    def __init__(self, counts: Counter[str]) -> None:
        super().__init__()
        self.counts = counts
        self.status = "Halted"
        self.rules: Struct = LISTING_RULES
        self.limits: Struct = {"drift_ppm_per_second": 5000, "trading_key_band_ppm": 100_000}
        self.log_time = self.reference_ticks = 0
        self.auction_ends_at: int | None = None
        self.tripping_ticks: int | None = None
        self.rules_version = 0
        # The prices around which the breaker's window lies. Version 4's model never ends one.
        self.window_centers: list[int] = [0]
        self.window_ends_at = 0
        self.pulling_sides: set[bool] = set()
        self.retrying_sides: list[bool] = []
        self.checked_directions: list[str] = []
        # (price_ticks, lots) by direction. An entry without lots only restarts counts.
        self.uncounted_volumes: dict[str, list[tuple[int, int]]] = defaultdict(list)

    def has_old_rules(self) -> bool:
        return self.rules_version < FIRST_RULES_VERSION_WITH_EXACT_STOPS

    def apply_change(self, name: str, value: object) -> None:
        """Apply one of `ControlModel.changes`."""
        if name == "stated_price_ticks":
            assert isinstance(value, int)
            self.reference_ticks, self.window_centers, self.window_ends_at = value, [value], 0
        elif name == "status":
            self.set_status(str(value))
        else:
            setattr(self, name, value)
            self.window_ends_at *= name != "rules"
            if self.auction_ends_at:
                ends_at = self.log_time + self.rules["duration_us"]
                self.auction_ends_at = min(self.auction_ends_at, ends_at)

    def set_status(self, status: str) -> None:
        if status == "Halted":
            self.orders = []
        if status == "Open" and self.status != "Open":
            self.start_auction(None)
        self.status = status

    def start_auction(self, tripping_ticks: int | None) -> None:
        if self.rules["duration_us"]:
            self.auction_ends_at = self.log_time + self.rules["duration_us"]
            self.tripping_ticks, self.window_ends_at = tripping_ticks, 0
            for order in self.orders:
                order.is_auction_stop = False
            self.counts["auction by a breaker" if tripping_ticks else "auction at an opening"] += 1

    def is_in_auction(self) -> bool:
        return self.status == "Open" and bool(self.auction_ends_at)

    def is_trading(self) -> bool:
        return self.status == "Open" and not self.auction_ends_at

    def list_side(self, *, is_sell: bool) -> list[FeatureOrder]:
        orders = (row for row in self.orders if row.is_in_book() and row.is_sell == is_sell)
        return sorted(orders, key=lambda row: row.price_ticks * (1 if is_sell else -1))

    def get_best_price(self, *, is_sell: bool) -> int | None:
        return next((order.price_ticks for order in self.list_side(is_sell=is_sell)), None)

    def compute_auction_drift_ppm(self) -> int:
        second_count = self.rules["duration_us"] // SECOND_US
        drift_ppm = second_count * self.limits["drift_ppm_per_second"]
        return PPM if self.has_old_rules() else int(min(drift_ppm, PPM))

    def get_band_edge(self, band_ppm: int | None, *, is_sell: bool) -> int:
        if band_ppm is None:
            return 0 if is_sell else 2**64
        if self.auction_ends_at:
            band_ppm = max(band_ppm, min(band_ppm + self.compute_auction_drift_ppm(), PPM))
        return get_price_range(self.reference_ticks, band_ppm)[0 if is_sell else -1]

    def limit_price(self, order: FeatureOrder) -> int:
        edge_ticks = self.get_band_edge(order.band_ppm, is_sell=order.is_sell)
        return (max if order.is_sell else min)(order.price_ticks, edge_ticks)

    def get_breaker_range(self) -> range:
        if not (breaker := self.rules["breaker"]):
            return range(2**64)
        has_window = self.has_old_rules() or self.log_time < self.window_ends_at
        centers = self.window_centers if has_window else [self.reference_ticks]
        low, high = (get_price_range(pick(centers), breaker["move_ppm"]) for pick in (min, max))
        return range(low.start, high.stop)

    def start_window(self, centers: list[int]) -> None:
        if breaker := self.rules["breaker"]:
            self.window_centers, self.window_ends_at = centers, self.log_time + breaker["window_us"]

    def is_fillable(self, taker: FeatureOrder) -> bool:
        liquidity_lots = 0
        for maker in self.list_crossing_orders(taker):
            if maker.account == taker.account and taker.self_trade_mode == "CancelMaker":
                continue
            if maker.family == taker.family or maker.price_ticks not in self.get_breaker_range():
                break
            liquidity_lots += maker.quantity_lots
        return liquidity_lots >= taker.quantity_lots

    def prevent_self_trade(self, maker: FeatureOrder, taker: FeatureOrder) -> None:
        is_stop = taker.trigger and (taker.is_auction_stop or not self.auction_ends_at)
        family_mode = "CancelMaker" if is_stop and not self.has_old_rules() else "CancelTaker"
        mode = taker.self_trade_mode if maker.account == taker.account else family_mode
        maker.quantity_lots *= mode == "CancelTaker"
        taker.quantity_lots *= mode == "CancelMaker"
        self.counts["self-trade" if maker.account == taker.account else "family self-trade"] += 1

    def get_partner(self, order: FeatureOrder) -> FeatureOrder | None:
        partner = order.partner
        return partner if partner in self.orders and partner.quantity_lots else None

    def cancel_partner(self, order: FeatureOrder) -> None:
        if partner := self.get_partner(order):
            partner.quantity_lots = 0
            self.counts["cancel by a pair"] += 1

    def add_fill(self, maker: FeatureOrder, taker: FeatureOrder, price: int, lots: int) -> None:
        for order in (maker, taker):
            order.quantity_lots -= lots
            order.filled_lots += lots
            self.cancel_partner(order)
        parties = maker.account, maker.client_order_id, taker.account, taker.client_order_id
        self.fills.append(Fill(*parties, int(taker.is_sell), price, lots))

    def match_order(self, taker: FeatureOrder) -> None:
        """Match a request's order, or a stop that has fired."""
        for maker in self.list_crossing_orders(replace(taker, price_ticks=self.limit_price(taker))):
            lots = min(maker.quantity_lots, taker.quantity_lots)
            if taker.max_value is not None:
                lots = min(lots, taker.max_value // maker.price_ticks)
            if not maker.quantity_lots:
                continue
            if not lots:
                return
            if maker.family == taker.family:
                self.prevent_self_trade(maker, taker)
                continue
            if maker.price_ticks not in self.get_breaker_range():
                self.start_auction(maker.price_ticks)
                return
            self.add_fill(maker, taker, maker.price_ticks, lots)
            if taker.max_value is not None:
                taker.max_value -= lots * maker.price_ticks
            if not taker.trigger:
                self.queue_fill(self.fills[-1])
            if maker.quantity_lots:
                return

    def enter_order(self, order: FeatureOrder) -> None:
        """Match order if the market trades, and then rest or drop its remainder."""
        was_trading = self.is_trading()
        is_limited = self.limit_price(order) != order.price_ticks
        if was_trading:
            self.match_order(order)
        has_tripped = was_trading and not self.is_trading()
        order.is_auction_stop = bool(order.trigger) and has_tripped and not self.has_old_rules()
        is_interrupted = order.time_in_force == "Ioc" and not self.is_trading()
        must_wait = order.trigger and (is_limited or is_interrupted or not was_trading)
        order.state = "Triggered" if must_wait else "Resting"
        if order.time_in_force == "Ioc" and order.quantity_lots and not must_wait:
            self.pull_reference(order)
            order.quantity_lots = 0
        self.orders = [row for row in [*self.orders, order] if row.quantity_lots]

    def pull_reference(self, order: FeatureOrder) -> None:
        sign = -1 if order.is_sell else 1
        makers = self.list_crossing_orders(replace(order, price_ticks=self.limit_price(order)))
        has_liquidity = any(maker.quantity_lots for maker in makers)
        if sign * (order.price_ticks - self.reference_ticks) > 0 and not has_liquidity:
            self.pulling_sides.add(order.is_sell)

    def list_stops(self, direction: str) -> list[FeatureOrder]:
        stops = (
            order
            for order in self.orders
            if order.state == "Untriggered" and order.quantity_lots
            if order.trigger and order.trigger["direction"].name == direction
        )
        return sorted(stops, key=FeatureOrder.get_trigger_rank)

    def list_reached_stops(self, direction: str, price_ticks: int) -> list[FeatureOrder]:
        stops = self.list_stops(direction)[: STOP_SEARCH_COUNT if self.has_old_rules() else None]
        return [stop for stop in stops if is_reached(stop.trigger or {}, price_ticks)]

    def queue_volume(self, direction: str, price_ticks: int, lots: int) -> None:
        queue = self.uncounted_volumes[direction]
        lots *= bool(self.list_reached_stops(direction, price_ticks))
        if queue and queue[-1][0] == price_ticks:
            lots += queue.pop()[1]
        queue.append((price_ticks, lots))

    def queue_fill(self, fill: Fill) -> None:
        for direction in DIRECTIONS:
            self.queue_volume(direction, fill.price_ticks, fill.quantity_lots)

    def iterate_completed_stops(self, direction: str) -> Iterator[FeatureOrder]:
        """Count the queued volume, and yield each stop that it completes."""
        while queue := self.uncounted_volumes[direction]:
            price_ticks, lots = queue.pop(0)
            for stop in self.list_stops(direction):
                stop.counted_lots *= is_reached(stop.trigger or {}, price_ticks)
            while lots and (stops := self.list_reached_stops(direction, price_ticks)):
                needed_lots = [max(row.quantity_lots - row.counted_lots, lots) for row in stops]
                stop = stops[needed_lots.index(min(needed_lots))]
                counted_lots = min(lots, stop.quantity_lots - stop.counted_lots)
                stop.counted_lots += counted_lots
                lots -= counted_lots
                if stop.counted_lots == stop.quantity_lots:
                    yield stop

    def find_quoted_stop(self, direction: str) -> FeatureOrder | None:
        """Return the first stop that the reference price and the quotes have reached."""
        quote_ticks = self.get_best_price(is_sell=direction == "Below")
        stops = self.list_reached_stops(direction, quote_ticks) if quote_ticks else []
        return next(
            (row for row in stops if is_reached(row.trigger or {}, self.reference_ticks)), None
        )

    def is_already_reached(self, trigger: Struct) -> bool:
        quotes = (self.get_best_price(is_sell=is_sell) for is_sell in (False, True))
        prices = [self.reference_ticks, *filter(None, quotes)]
        volumes = self.uncounted_volumes[trigger["direction"].name]
        return all(is_reached(trigger, price) for price in prices) or any(
            is_reached(trigger, price) for price, lots in volumes if lots
        )

    def find_retrying_stop(self, *, is_sell: bool) -> FeatureOrder | None:
        """Return the first triggered stop that can try again. A band admits one that can trade."""
        stops = [
            row
            for row in self.orders
            if row.state == "Triggered" and row.is_sell == is_sell
            if (limit_ticks := self.limit_price(row)) == row.price_ticks
            or self.list_crossing_orders(replace(row, price_ticks=limit_ticks))
        ]
        return min(stops, key=lambda row: row.price_ticks * (-1 if is_sell else 1), default=None)

    def fire_stops(self) -> None:
        """The queues take turns. A stop that rests can move the quotes to the next trigger."""
        queues: list[tuple[str, Callable[[], FeatureOrder | None]]] = []
        for is_sell in self.retrying_sides:
            queues.append(("a retry", partial(self.find_retrying_stop, is_sell=is_sell)))
        for direction in DIRECTIONS:
            queues.append(("volume", partial(next, self.iterate_completed_stops(direction), None)))
        for direction in self.checked_directions:
            queues.append(("the reference price", partial(self.find_quoted_stop, direction)))
        while queues:
            cause, take_stop = queue = queues.pop(0)
            is_active = self.is_trading() or (cause == "volume" and not self.has_old_rules())
            if is_active and (stop := take_stop()):
                self.counts[f"stop fired by {cause}"] += 1
                self.cancel_partner(stop)
                self.orders.remove(stop)
                self.enter_order(stop)
                queues.append(queue)

    def schedule_retries(self) -> None:
        sides = {row.is_sell for row in self.orders if row.state == "Triggered"}
        self.retrying_sides = sorted(sides.union(self.retrying_sides))

    def find_drift_target(self) -> int:
        bid, ask = self.get_best_price(is_sell=False), self.get_best_price(is_sell=True)
        sides = self.pulling_sides | {
            row.is_sell
            for row in self.orders
            if row.state == "Triggered"
            if self.has_old_rules() or self.limit_price(row) != row.price_ticks
        }
        targets = []
        for is_sell in sides:
            edge_ticks = self.get_band_edge(self.limits["trading_key_band_ppm"], is_sell=is_sell)
            quote_ticks, sign = (bid, -1) if is_sell else (ask, 1)
            if quote_ticks and sign * (quote_ticks - edge_ticks) > 0:
                targets.append(quote_ticks)
        price_ticks = clamp_price(self.reference_ticks, bid, ask)
        is_pulled = len(targets) == 1 and price_ticks == self.reference_ticks
        return targets[0] if is_pulled else price_ticks

    def drift_reference(self, *, is_settlement_behind: bool) -> None:
        """A step out of the breaker's range trips it in the next second."""
        if not self.has_old_rules() and self.log_time >= self.window_ends_at:
            self.start_window([self.reference_ticks])
        if self.reference_ticks not in self.get_breaker_range():
            self.start_auction(self.reference_ticks)
            return
        if not self.has_old_rules() and (is_settlement_behind or not self.is_trading()):
            return
        price_ticks = self.reference_ticks
        prices = get_price_range(price_ticks, self.limits["drift_ppm_per_second"])
        low, high = min(prices[0], price_ticks - 1), max(prices[-1], price_ticks + 1)
        self.reference_ticks = clamp_price(self.find_drift_target(), low, high)

    def pair_crossed_orders(self) -> list[tuple[FeatureOrder, FeatureOrder, int]]:
        """Execute the crossed orders at no price yet, and return each maker, taker and quantity."""
        bids, asks, pairs = self.list_side(is_sell=False), self.list_side(is_sell=True), []
        while bids and asks and bids[0].price_ticks >= asks[0].price_ticks:
            maker, taker = sorted((bids[0], asks[0]), key=self.orders.index)
            if maker.family == taker.family:
                self.prevent_self_trade(maker, taker)
            else:
                pairs.append((maker, taker, min(maker.quantity_lots, taker.quantity_lots)))
                self.add_fill(maker, taker, 0, pairs[-1][2])
            bids, asks = ([row for row in side if row.quantity_lots] for side in (bids, asks))
        self.orders = [order for order in self.orders if order.quantity_lots]
        return pairs

    def end_auction(self) -> int:
        """Return the auction's price."""
        old_count, pairs = len(self.fills), self.pair_crossed_orders()
        price_ticks = (not pairs and self.tripping_ticks) or self.reference_ticks
        bid, ask = self.get_best_price(is_sell=False), self.get_best_price(is_sell=True)
        price_ticks = clamp_price(price_ticks, bid, ask)
        if pairs:
            price_ticks = clamp_price(
                price_ticks, *sorted(row.price_ticks for row in pairs[-1][:2])
            )
        for index, (maker, taker, _) in enumerate(pairs, old_count):
            self.fills[index] = self.fills[index]._replace(price_ticks=price_ticks)
            if not any(row.is_auction_stop and row.trigger for row in (maker, taker)):
                self.queue_fill(self.fills[index])
            self.counts["auction fill"] += 1
        self.auction_ends_at = None
        self.follow_auction_price(price_ticks)
        return price_ticks

    def follow_auction_price(self, price_ticks: int) -> None:
        if self.has_old_rules():
            self.reference_ticks, self.window_centers = price_ticks, [price_ticks]
            return
        ranges = (
            get_price_range(self.reference_ticks, distance_ppm)
            for distance_ppm in (self.compute_auction_drift_ppm(), PPM)
        )
        centers = [clamp_price(price_ticks, prices[0], prices[-1]) for prices in ranges]
        self.reference_ticks = centers[0]
        if centers[0] != centers[1]:
            self.start_window(centers)
        self.schedule_retries()

    def create_auction_view(self) -> Struct | None:
        """End a copy of the auction, to find its indicative price and volume."""
        if not self.is_in_auction():
            return None
        market = MarketModel(Counter())
        market.orders, market.reference_ticks = deepcopy(self.orders), self.reference_ticks
        market.rules_version, market.auction_ends_at = self.rules_version, self.auction_ends_at
        clearing_ticks = market.end_auction()
        volume_lots = sum(fill.quantity_lots for fill in market.fills)
        price_ticks = clearing_ticks if volume_lots else None
        return {
            "ends_at": self.auction_ends_at,
            "price_ticks": price_ticks,
            "volume_lots": volume_lots,
        }

    def start_second(self, *, is_settlement_behind: bool) -> None:
        if self.is_trading() or not self.rules["duration_us"]:
            self.drift_reference(is_settlement_behind=is_settlement_behind)
        self.pulling_sides.clear()
        self.schedule_retries()
        self.checked_directions = [
            key for key in DIRECTIONS if self.list_reached_stops(key, self.reference_ticks)
        ]
        for direction in DIRECTIONS if self.is_trading() or self.has_old_rules() else ():
            if quote_ticks := self.get_best_price(is_sell=direction == "Above"):
                self.queue_volume(direction, quote_ticks, 0)

    def start_block(self, log_time: int, *, is_settlement_behind: bool) -> None:
        is_new_second = log_time // SECOND_US > self.log_time // SECOND_US
        if self.auction_ends_at and not self.has_old_rules():
            max_counted_us = 0 if is_settlement_behind else SECOND_US
            self.auction_ends_at += max(0, log_time - self.log_time - max_counted_us)
        self.log_time = log_time
        self.orders = [row for row in self.orders if (row.expires_at or log_time) >= log_time]
        if is_new_second:
            self.start_second(is_settlement_behind=is_settlement_behind)
        is_due = self.is_in_auction() and log_time >= (self.auction_ends_at or 0)
        if is_due and not is_settlement_behind:
            self.end_auction()

    def end_block(self, *, is_settlement_behind: bool) -> None:
        if not is_settlement_behind:
            self.fire_stops()
        if not is_settlement_behind or self.status != "Open":
            self.uncounted_volumes.clear()
            self.checked_directions, self.retrying_sides = [], []

    def compute_reserved(self, account: int, *, is_sell: bool) -> int:
        """Return lots for the sells, and ticks times lots for the buys."""
        amounts = {
            order: order.quantity_lots * (1 if is_sell else order.price_ticks)
            for order in self.orders
            if order.account == account and order.is_sell == is_sell
        }
        shared = (
            min(amount, amounts.get(row.partner or row, 0))
            for row, amount in amounts.items()
            if row.partner
        )
        return sum(amounts.values()) - sum(shared) // 2
