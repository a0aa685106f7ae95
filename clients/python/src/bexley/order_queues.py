"""A market's book by order, from the topic `book_orders:MARKET`."""

from dataclasses import dataclass
from typing import Any

from .errors import BexleyError
from .stream import Message

_CHECKSUM_MODULUS = 1 << 64


@dataclass
class QueuedOrder:
    side: str
    price_ticks: int
    priority: int
    account: int
    client_order_id: int
    lots: int

    def compute_checksum_term(self) -> int:
        return (2 * self.priority + 1) * (2 * self.price_ticks + 1) * (2 * self.lots + 1)


class OrderQueues:
    """Pass every message of the subscription to `apply_message`."""

    def __init__(self) -> None:
        self.sequence = 0
        #: By side and price, the orders by priority, in match order.
        self.queues: dict[tuple[str, int], dict[int, QueuedOrder]] = {}
        self._orders: dict[int, QueuedOrder] = {}
        self._priorities: dict[tuple[int, int], int] = {}
        self._checksum = 0

    def apply_message(self, message: Message) -> None:
        """Raises `BexleyError` if the checksum differs. Subscribe again then."""
        data = message.data
        if message.type == "book_orders_snapshot":
            self.queues, self._orders, self._priorities, self._checksum = {}, {}, {}, 0
            for side, levels in [("buy", data["bids"]), ("sell", data["asks"])]:
                for level in levels:
                    for fields in level["orders"]:
                        self._add_order(side, int(level["price_ticks"]), fields)
        else:
            for change in data["changes"]:
                if change["type"] == "add":
                    self._add_order(change["side"], int(change["price_ticks"]), change)
                else:
                    self._reduce_order(int(change["priority"]), int(change.get("lots", 0)))
        self.sequence = int(data["sequence"])
        if self._checksum % _CHECKSUM_MODULUS != int(data["checksum"]):
            raise BexleyError(f"the book's checksum differs at sequence {self.sequence}")

    def count_lots_ahead(self, account: int, client_order_id: int) -> int | None:
        """Returns the lots that fill first at the order's price, or `None` if it does not rest."""
        priority = self._priorities.get((account, client_order_id))
        if priority is None:
            return None
        order = self._orders[priority]
        queue = self.queues[order.side, order.price_ticks]
        return sum(other.lots for other in queue.values() if other.priority < priority)

    def _add_order(self, side: str, price_ticks: int, fields: dict[str, Any]) -> None:
        names = ["priority", "account", "client_order_id", "lots"]
        order = QueuedOrder(side, price_ticks, *(int(fields[name]) for name in names))
        self.queues.setdefault((side, price_ticks), {})[order.priority] = order
        self._orders[order.priority] = order
        self._priorities[order.account, order.client_order_id] = order.priority
        self._checksum += order.compute_checksum_term()

    def _reduce_order(self, priority: int, lots: int) -> None:
        order = self._orders.get(priority)
        if order is None:
            raise BexleyError(f"the book has no order with priority {priority}")
        self._checksum -= order.compute_checksum_term()
        order.lots = lots
        if lots:
            self._checksum += order.compute_checksum_term()
            return
        level = (order.side, order.price_ticks)
        del self._orders[priority], self.queues[level][priority]
        del self._priorities[order.account, order.client_order_id]
        if not self.queues[level]:
            del self.queues[level]
