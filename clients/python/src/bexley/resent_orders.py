"""Finds the resent orders that executed after their cancels.

A gateway may refuse an order so that a later cancel can pass. If the connection ends before the
refusal arrives, the resent order executes, and the resent cancel only gets its first result.
"""

import threading
from collections import OrderedDict
from collections.abc import Sequence
from dataclasses import dataclass, field

from .actions import Cancel, CancelAll, Place, Request
from .views import RequestAck

_MAX_ENTRY_COUNT = 1 << 16


@dataclass
class SentRequest:
    request: Request
    ack: RequestAck | None = None


@dataclass
class _OrderPair:
    """An order, and the first later action on its stream that would remove it."""

    order: SentRequest
    order_index: int
    cancel: SentRequest
    cancel_index: int
    replacement: Cancel
    is_id_reused: bool

    def is_reordered(self, order_ack: RequestAck, cancel_ack: RequestAck) -> bool:
        if not order_ack.results[self.order_index].resting_lots:
            return False
        if cancel_ack.log_height != order_ack.log_height:
            return cancel_ack.log_height < order_ack.log_height
        # Acks do not show the order within a block. A second cancel can only harm a reused ID.
        is_removed = (
            self.cancel.request.actions[self.cancel_index] == self.replacement
            and cancel_ack.results[self.cancel_index].type != "error"
        )
        return not (is_removed or self.is_id_reused)


@dataclass
class _Entry:
    sent: SentRequest
    pairs: list[_OrderPair] = field(default_factory=list)


def _get_key(request: Request) -> tuple[int, bytes, int]:
    return request.account, request.public_key, request.request_id


class ResentOrders:
    """Keeps the newest entries. It is thread-safe."""

    def __init__(self) -> None:
        self._entries: OrderedDict[tuple[int, bytes, int], _Entry] = OrderedDict()
        self._lock = threading.Lock()

    def add_requests(self, requests: Sequence[SentRequest]) -> None:
        """`requests` are those of an ended stream, in order, from its first unanswered one."""
        # By account and action: the position from the end, the request and the action's index.
        cancels: dict[tuple[int, Cancel | CancelAll], tuple[int, SentRequest, int]] = {}
        later_ids: set[tuple[int, int]] = set()
        with self._lock:
            for position, sent in enumerate(reversed(requests)):
                account = sent.request.account
                for index, action in reversed(list(enumerate(sent.request.actions))):
                    if isinstance(action, Cancel | CancelAll):
                        cancels[account, action] = (position, sent, index)
                    elif isinstance(action, Place):
                        replacement = Cancel(action.client_order_id, action.market)
                        kinds = (replacement, CancelAll(action.market), CancelAll())
                        matches = [cancels[account, it] for it in kinds if (account, it) in cancels]
                        is_reused = (account, action.client_order_id) in later_ids
                        later_ids.add((account, action.client_order_id))
                        if matches and not sent.ack:
                            _, cancel, cancel_index = max(matches, key=lambda match: match[0])
                            self._add_pair(
                                _OrderPair(
                                    sent, index, cancel, cancel_index, replacement, is_reused
                                )
                            )
            while len(self._entries) > _MAX_ENTRY_COUNT:
                self._entries.popitem(last=False)

    def _add_pair(self, pair: _OrderPair) -> None:
        if pair.order is pair.cancel:
            return  # One request executes atomically.
        # An earlier stream may have sent the same requests.
        order, cancel = (
            self._entries.setdefault(_get_key(sent.request), _Entry(sent))
            for sent in (pair.order, pair.cancel)
        )
        if all(
            it.order is not order.sent or it.order_index != pair.order_index for it in order.pairs
        ):
            pair.order, pair.cancel = order.sent, cancel.sent
            order.pairs.append(pair)
            cancel.pairs.append(pair)

    def record_ack(self, request: Request, ack: RequestAck) -> list[Cancel]:
        """Returns a cancel for each order that this ack shows to have outlasted its own."""
        with self._lock:
            if not (entry := self._entries.pop(_get_key(request), None)):
                return []
            entry.sent.ack = ack
            return [
                pair.replacement
                for pair in entry.pairs
                if pair.order.ack
                and pair.cancel.ack
                and pair.is_reordered(pair.order.ack, pair.cancel.ack)
            ]
