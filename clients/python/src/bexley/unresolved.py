"""The requests that got no ack. A later refusal or an empty lookup does not decide them."""

import threading
from collections import OrderedDict
from dataclasses import dataclass, field, replace
from typing import TypeVar

from .actions import (
    Action,
    CancelAll,
    FenceAccount,
    Place,
    PlaceWithOptions,
    Request,
    SignedRequest,
)
from .views import ActionResult, Order, OrderLookup, RequestAck

_MAX_ENTRY_COUNT = 1 << 16
_MAX_ATTEMPT_COUNT = 64
_ALL_MARKETS = -1

# An account, with a `request_id`, a `client_order_id` or a market.
_Key = tuple[int, int]
_Value = TypeVar("_Value")


@dataclass(frozen=True)
class OrderAttempts:
    """The unresolved requests that place one order, by ascending `expires_at`."""

    requests: tuple[SignedRequest, ...] = ()
    # Whether `requests` lacks some between its first and its last.
    is_truncated: bool = False
    # By `request_id`, the result of a later request in which the order neither filled nor rested.
    retry_results: dict[int, ActionResult] = field(default_factory=dict)
    # Whether an earlier order had the same ID, or `None` if this client cannot tell.
    is_id_reused: bool | None = None
    # Set instead of `requests` once a lookup has found that none of them executed.
    earlier_order: Order | None = None
    # The log time of that lookup.
    decided_at: int = 0

    def add_request(self, signed: SignedRequest) -> "OrderAttempts":
        if signed in self.requests:
            return self
        requests = sorted((*self.requests, signed), key=lambda it: it.request.expires_at)
        if is_full := len(requests) > _MAX_ATTEMPT_COUNT:
            del requests[1]
        return replace(self, requests=tuple(requests), is_truncated=self.is_truncated or is_full)

    def apply_result(self, request: Request, result: ActionResult) -> "OrderAttempts":
        """An order that has filled or rests supersedes the attempts before its `request`."""
        request_ids = [it.request.request_id for it in self.requests]
        index = [*request_ids, request.request_id].index(request.request_id)
        earlier, later = self.requests[:index], self.requests[index + 1 :]
        if result.filled_lots or result.resting_lots:
            earlier = ()
        # A rejection does not replace the record of an accepted order.
        accepted = {key: it for key, it in self.retry_results.items() if it.type != "error"}
        results = self.retry_results | {it.request.request_id: result for it in earlier} | accepted
        is_id_reused = True if later else self.is_id_reused
        return replace(
            self, requests=earlier + later, retry_results=results, is_id_reused=is_id_reused
        )


def can_execute(request: Request, lookup: OrderLookup) -> bool:
    """Returns whether `request` can execute after `lookup`."""
    return (lookup.book_generation, lookup.time_us) <= (request.book_generation, request.expires_at)


def _list_order_keys(request: Request) -> list[_Key]:
    orders = (action for action in request.actions if isinstance(action, Place))
    return [(request.account, order.client_order_id) for order in orders]


def _list_related_ids(request: Request) -> list[int]:
    """Returns the orders that the request's new orders may cancel."""
    orders = (action for action in request.actions if isinstance(action, PlaceWithOptions))
    return [it for order in orders for it in (order.replaces, order.oco_with) if it is not None]


def _store_entry(entries: OrderedDict[_Key, _Value], key: _Key, value: _Value) -> None:
    entries[key] = value
    entries.move_to_end(key)
    if len(entries) > _MAX_ENTRY_COUNT:
        entries.popitem(last=False)


class UnresolvedRequests:
    """Keeps the newest entries. It is thread-safe."""

    def __init__(self) -> None:
        self._requests: OrderedDict[_Key, None] = OrderedDict()
        self._orders: OrderedDict[_Key, OrderAttempts] = OrderedDict()
        # The requests that amend or cancel an order.
        self._order_changes: OrderedDict[_Key, OrderAttempts] = OrderedDict()
        self._cancel_alls: OrderedDict[_Key, OrderAttempts] = OrderedDict()
        self._acked_orders: OrderedDict[_Key, bool] = OrderedDict()
        self._accepted_orders: OrderedDict[_Key, None] = OrderedDict()
        self._lock = threading.Lock()

    def __contains__(self, request: Request) -> bool:
        return (request.account, request.request_id) in self._requests

    def add_request(self, signed: SignedRequest) -> None:
        with self._lock:
            _store_entry(self._requests, (signed.request.account, signed.request.request_id), None)
            for key in _list_order_keys(signed.request):
                initial = OrderAttempts(is_id_reused=self._acked_orders.get(key))
                _store_entry(self._orders, key, self._orders.get(key, initial).add_request(signed))
            actions: list[Action] = [
                it for it in signed.request.actions if not isinstance(it, Place)
            ]
            order_ids = replace(signed.request, actions=actions).list_client_order_ids()
            for order_id in order_ids + _list_related_ids(signed.request):
                key = (signed.request.account, order_id)
                changes = self._order_changes.get(key, OrderAttempts())
                _store_entry(self._order_changes, key, changes.add_request(signed))
            cancel_alls = [CancelAll() if isinstance(it, FenceAccount) else it for it in actions]
            for market in (it.market for it in cancel_alls if isinstance(it, CancelAll)):
                key = (signed.request.account, _ALL_MARKETS if market is None else market)
                cancels = self._cancel_alls.get(key, OrderAttempts())
                _store_entry(self._cancel_alls, key, cancels.add_request(signed))

    def record_ack(self, request: Request, ack: RequestAck) -> None:
        with self._lock:
            self._requests.pop((request.account, request.request_id), None)
            for action, result in zip(request.actions, ack.results, strict=False):
                if not isinstance(action, Place):
                    continue
                key = (request.account, action.client_order_id)
                _store_entry(self._acked_orders, key, True)
                if result.filled_lots or result.resting_lots:
                    _store_entry(self._accepted_orders, key, None)
                attempts = self._orders.pop(key, None)
                if attempts and (attempts := attempts.apply_result(request, result)).requests:
                    self._orders[key] = attempts

    def has_acked_order(self, account: int, client_order_id: int) -> bool:
        """Returns whether the matchers have filled or rested this client's order with this ID."""
        return (account, client_order_id) in self._accepted_orders

    def find_by_order(self, account: int, client_order_id: int) -> OrderAttempts | None:
        with self._lock:
            return self._orders.get((account, client_order_id))

    def mark_unique_id(self, account: int, client_order_id: int) -> None:
        """Records that no earlier order had `client_order_id`, if its request is unresolved."""
        with self._lock:
            if attempts := self._orders.get((account, client_order_id)):
                self._orders[account, client_order_id] = replace(attempts, is_id_reused=False)

    def record_decision(
        self,
        account: int,
        client_order_id: int,
        decided: OrderAttempts,
        excluded: OrderLookup | None,
    ) -> bool:
        """Replaces `decided` by the order of `excluded`, which the next lookup would also find.
        Returns `False`, changing nothing, if the entry has changed since `find_by_order`."""
        key = (account, client_order_id)
        with self._lock:
            if self._orders.get(key) != decided:
                return False
            if not (excluded and excluded.order):
                del self._orders[key]
            elif decided.requests:
                self._orders[key] = OrderAttempts(
                    is_id_reused=True, earlier_order=excluded.order, decided_at=excluded.time_us
                )
            return True

    def list_changes(self, account: int, client_order_id: int) -> list[SignedRequest]:
        """Returns the unresolved requests that amend or cancel the order."""
        changes = self._order_changes.get((account, client_order_id), OrderAttempts())
        return [signed for signed in changes.requests if signed.request in self]

    def list_cancel_alls(self, account: int, market: int) -> list[SignedRequest]:
        """Returns the unresolved requests that cancel all of the account's orders in `market`."""
        return [
            signed
            for key in ((account, _ALL_MARKETS), (account, market))
            for signed in self._cancel_alls.get(key, OrderAttempts()).requests
            if signed.request in self
        ]

    def remove_expired_changes(
        self, account: int, client_order_id: int, lookup: OrderLookup
    ) -> None:
        """Call it with a lookup that the caller gets, which decides those changes."""
        key = (account, client_order_id)
        with self._lock:
            changes = self._order_changes.pop(key, OrderAttempts())
            if live := tuple(it for it in changes.requests if can_execute(it.request, lookup)):
                self._order_changes[key] = replace(changes, requests=live)
