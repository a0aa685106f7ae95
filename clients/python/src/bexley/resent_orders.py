"""Decides which requests of an ended stream may be sent again.

A gateway may refuse a request and relay a later one. A refusal records nothing, so if the
connection ends before it arrives, the resent request would execute after the later one.
"""

import threading
import time
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from .actions import Place, Request
from .errors import GatewayError
from .views import RequestAck

_MAX_ENTRY_COUNT = 1 << 16
# A gateway keeps relaying after a stream ends, and refuses an order 250 ms after its cancel.
_LOOKUP_DELAY_S = 1
_LOOKUP_LIFETIME_S = 1
_LOOKUP_BATCH_SIZE = 64


@dataclass
class SentRequest:
    request: Request
    ack: RequestAck | None = None
    sent_at: float = field(default_factory=time.monotonic)


@dataclass
class _AccountRequests:
    """One account's requests on one stream, in order."""

    requests: list[SentRequest] = field(default_factory=list)
    # The index of the last request that has executed or was resent.
    min_resend_index: int = 0
    lookup_at: float = field(default_factory=lambda: time.monotonic() + _LOOKUP_DELAY_S)
    lookup_expires_at: float = 0

    def look_up_acks(self, fetch_acks: Callable[[list[Request]], None]) -> None:
        """Stops at the first batch without an ack, so that the resends precede their expiry. A
        batch also has the next requests other than orders, which may have passed refused ones."""
        for start in range(0, len(self.requests), _LOOKUP_BATCH_SIZE):
            end = start + _LOOKUP_BATCH_SIZE
            others = [
                sent
                for sent in self.requests[end:]
                if not all(isinstance(action, Place) for action in sent.request.actions)
            ]
            batch = self.requests[start:end] + others[:_LOOKUP_BATCH_SIZE]
            fetch_acks([sent.request for sent in batch if not sent.ack])
            if not any(sent.ack for sent in self.requests[start:]):
                return


def _get_key(request: Request) -> tuple[int, bytes, int]:
    return request.account, request.public_key, request.request_id


class ResentOrders:
    """Keeps the newest entries. It is thread-safe."""

    def __init__(self) -> None:
        # By request, its index in each stream that sent it.
        self._entries: OrderedDict[tuple[int, bytes, int], list[tuple[_AccountRequests, int]]]
        self._entries = OrderedDict()
        self._lock = threading.Lock()

    def add_requests(self, requests: Sequence[SentRequest]) -> None:
        """`requests` are those of an ended stream, in order, from its first unanswered one."""
        groups: dict[int, _AccountRequests] = defaultdict(_AccountRequests)
        with self._lock:
            # The resends on this stream are no longer pending, so lookups decide them again.
            entries = (
                it for sent in requests for it in self._entries.get(_get_key(sent.request), [])
            )
            for group in {id(group): group for group, _ in entries}.values():
                acked_indexes = (index for index, sent in enumerate(group.requests) if sent.ack)
                group.min_resend_index, group.lookup_expires_at = max(acked_indexes, default=0), 0
            for sent in requests:
                group = groups[sent.request.account]
                index = len(group.requests)
                group.requests.append(sent)
                if sent.ack:
                    group.min_resend_index = index
                self._entries.setdefault(_get_key(sent.request), []).append((group, index))
            while len(self._entries) > _MAX_ENTRY_COUNT:
                self._entries.popitem(last=False)

    def record_ack(self, request: Request, ack: RequestAck) -> None:
        with self._lock:
            for group, index in self._entries.get(_get_key(request), []):
                group.requests[index].ack = ack
                group.min_resend_index = max(group.min_resend_index, index)

    def check_resend(
        self, request: Request, fetch_acks: Callable[[list[Request]], None]
    ) -> RequestAck | None:
        """Returns the first ack, or `None` if `request` may be sent. Otherwise it raises.

        `fetch_acks` calls `record_ack` for each of its requests that has executed.
        """
        with self._lock:
            entries = list(self._entries.get(_get_key(request), []))
        for group, index in entries:
            is_decided = group.requests[index].ack or index == len(group.requests) - 1
            if not is_decided and time.monotonic() >= group.lookup_expires_at:
                time.sleep(max(group.lookup_at - time.monotonic(), 0))
                group.look_up_acks(fetch_acks)
                group.lookup_expires_at = time.monotonic() + _LOOKUP_LIFETIME_S
        with self._lock:
            for group, index in entries:
                if ack := group.requests[index].ack:
                    return ack
            if any(index < group.min_resend_index for group, index in entries):
                message = "it was not resent, since it would follow a later request of its stream"
                raise GatewayError("request_refused", message)
            for group, index in entries:
                group.min_resend_index = index
        return None
