"""The matching rules of docs/trading-rules.md, for one market, as a list in time order."""

from collections import Counter
from dataclasses import dataclass, replace
from typing import Generic, TypeVar

from .codec import Struct, Variant
from .protocol import Fill


@dataclass(eq=False)
class Order:
    """quantity_lots is the remaining quantity. session is the header of the placing request."""

    account: int
    client_order_id: int
    is_sell: bool
    time_in_force: str
    self_trade_mode: str
    price_ticks: int
    quantity_lots: int
    session: Struct | None = None

    def is_in_book(self) -> bool:
        return True

    def is_in_session(self, session_id: int) -> bool:
        return self.session is not None and self.session["session_id"] == session_id

    def is_spared_by(self, cancel_header: Struct | None) -> bool:
        """Return whether a later request of the cancel's session placed this order."""
        if not self.session or not cancel_header:
            return False
        is_later: bool = self.session["sequence"] > cancel_header["sequence"]
        return is_later and self.is_in_session(cancel_header["session_id"])


def create_error(name: str, fields: Struct | None = None) -> Variant:
    return Variant("Err", Variant(name, fields))


def create_cancel_effect(order_count: int) -> Variant:
    return Variant("Ok", Variant("Cancelled", {"order_count": order_count}))


BookOrder = TypeVar("BookOrder", bound=Order)


class BookModel(Generic[BookOrder]):
    """Each action returns its Result<ActionEffect, ActionError>."""

    def __init__(self) -> None:
        self.orders: list[BookOrder] = []
        self.fills: list[Fill] = []

    def find_order(self, account: int, client_order_id: int) -> BookOrder | None:
        key = account, client_order_id
        return next((row for row in self.orders if (row.account, row.client_order_id) == key), None)

    def list_crossing_orders(self, taker: BookOrder) -> list[BookOrder]:
        sign = -1 if taker.is_sell else 1
        makers = [
            order
            for order in self.orders
            if order.is_sell != taker.is_sell
            and order.is_in_book()
            and sign * (taker.price_ticks - order.price_ticks) >= 0
        ]
        return sorted(makers, key=lambda order: sign * order.price_ticks)

    def is_fillable(self, taker: BookOrder) -> bool:
        liquidity_lots = 0
        for maker in self.list_crossing_orders(taker):
            if maker.account != taker.account:
                liquidity_lots += maker.quantity_lots
            elif taker.self_trade_mode != "CancelMaker":
                break
        return liquidity_lots >= taker.quantity_lots

    def place_order(self, taker: BookOrder, replaced: BookOrder | None = None) -> Variant:
        if taker.time_in_force == "PostOnly" and self.list_crossing_orders(taker):
            return create_error("PostOnlyWouldCross")
        if taker.time_in_force == "Fok" and not self.is_fillable(taker):
            return create_error("FokNotFillable")
        if replaced:
            self.orders.remove(replaced)
        old_fill_count = len(self.fills)
        self.match_order(taker)
        if taker.time_in_force == "Ioc":
            taker.quantity_lots = 0
        self.orders = [order for order in [*self.orders, taker] if order.quantity_lots]
        return self.create_order_effect(taker, old_fill_count)

    def match_order(self, taker: BookOrder) -> None:
        for maker in self.list_crossing_orders(taker):
            if not taker.quantity_lots:
                return
            if maker.account == taker.account:
                maker.quantity_lots *= taker.self_trade_mode == "CancelTaker"
                taker.quantity_lots *= taker.self_trade_mode == "CancelMaker"
                continue
            lots = min(maker.quantity_lots, taker.quantity_lots)
            maker.quantity_lots -= lots
            taker.quantity_lots -= lots
            parties = maker.account, maker.client_order_id, taker.account, taker.client_order_id
            self.fills.append(Fill(*parties, int(taker.is_sell), maker.price_ticks, lots))

    def create_order_effect(self, order: BookOrder, old_fill_count: int) -> Variant:
        fills = self.fills[old_fill_count:]
        effect = {
            "filled_lots": sum(fill.quantity_lots for fill in fills),
            "resting_lots": order.quantity_lots,
            "first_fill_sequence": old_fill_count + 1 if fills else 0,
            "fill_count": len(fills),
        }
        return Variant("Ok", Variant("Order", effect))

    def amend_order(self, order: BookOrder, price_ticks: int, quantity_lots: int) -> Variant:
        if price_ticks == order.price_ticks and quantity_lots < order.quantity_lots:
            order.quantity_lots = quantity_lots
            return self.create_order_effect(order, len(self.fills))
        amended = replace(order, price_ticks=price_ticks, quantity_lots=quantity_lots)
        return self.place_order(amended, replaced=order)

    def cancel_all_orders(self, account: int, header: Struct | None = None) -> int:
        old_count = len(self.orders)
        self.orders = [
            row for row in self.orders if row.account != account or row.is_spared_by(header)
        ]
        return old_count - len(self.orders)

    def cancel_session_orders(self, account: int, session_id: int) -> None:
        self.orders = [
            row
            for row in self.orders
            if row.account != account or not row.is_in_session(session_id)
        ]

    def list_levels(self, *, is_sell: bool) -> list[Struct]:
        levels: Counter[int] = Counter()
        for order in self.orders:
            if order.is_sell == is_sell and order.is_in_book():
                levels[order.price_ticks] += order.quantity_lots
        prices = sorted(levels, reverse=not is_sell)
        return [{"price_ticks": price, "quantity_lots": levels[price]} for price in prices]
