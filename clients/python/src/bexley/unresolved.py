"""The requests that got no ack. A later refusal or an empty lookup does not decide them."""

import threading
from collections import OrderedDict

from .actions import Place, Request, SignedRequest

_MAX_ENTRY_COUNT = 1 << 16


def _list_keys(request: Request) -> list[tuple[str, int, int]]:
    order_ids = [it.client_order_id for it in request.actions if isinstance(it, Place)]
    order_keys = [("order", request.account, order_id) for order_id in order_ids]
    return [("request", request.account, request.request_id), *order_keys]


class UnresolvedRequests:
    """Keeps the newest entries. It is thread-safe."""

    def __init__(self) -> None:
        self._requests: OrderedDict[tuple[str, int, int], SignedRequest] = OrderedDict()
        self._lock = threading.Lock()

    def __contains__(self, request: Request) -> bool:
        return ("request", request.account, request.request_id) in self._requests

    def add_request(self, signed: SignedRequest) -> None:
        with self._lock:
            for key in _list_keys(signed.request):
                if (previous := self._requests.get(key, signed)) != signed:
                    attempts = map(self.find_first_attempt, (previous, signed))
                    first = min(attempts, key=lambda it: it.request.expires_at)
                    self._requests["other_attempt", key[1], signed.request.request_id] = first
                self._requests[key] = signed
                self._requests.move_to_end(key)
            while len(self._requests) > _MAX_ENTRY_COUNT:
                self._requests.popitem(last=False)

    def remove_request(self, request: Request) -> None:
        """Also removes an earlier request's entries for the same orders."""
        with self._lock:
            for key in _list_keys(request) if self._requests else []:
                self._requests.pop(key, None)

    def find_by_order(self, account: int, client_order_id: int) -> SignedRequest | None:
        return self._requests.get(("order", account, client_order_id))

    def mark_unique_id(self, account: int, client_order_id: int) -> None:
        """Records that no earlier order had `client_order_id`, if its request is unresolved."""
        with self._lock:
            if signed := self.find_by_order(account, client_order_id):
                self._requests["unique_id", account, signed.request.request_id] = signed

    def has_unique_id(self, request: Request) -> bool:
        return ("unique_id", request.account, request.request_id) in self._requests

    def has_other_attempt(self, request: Request) -> bool:
        """Returns whether another unresolved request may have placed one of its orders."""
        return ("other_attempt", request.account, request.request_id) in self._requests

    def find_first_attempt(self, signed: SignedRequest) -> SignedRequest:
        """Returns the unresolved request for one of its orders that expires first."""
        key = ("other_attempt", signed.request.account, signed.request.request_id)
        return self._requests.get(key, signed)

    def remove_order(self, account: int, client_order_id: int) -> None:
        with self._lock:
            self._requests.pop(("order", account, client_order_id), None)
