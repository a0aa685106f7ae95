"""Decides which requests of an ended stream may be sent again.

A gateway may refuse a request and relay a later one. A refusal records nothing, so if the
connection ends before it arrives, the resent request would execute after the later one.
"""

import threading
import time
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field

from .actions import Request
from .errors import GatewayError
from .views import RequestAck

_MAX_ENTRY_COUNT = 1 << 16
# A gateway keeps relaying after a stream ends, and refuses an order 250 ms after its cancel.
_LOOKUP_DELAY_S = 1
_LOOKUP_LIFETIME_S = 1


@dataclass
class SentRequest:
    request: Request
    ack: RequestAck | None = None
    sent_at: float = field(default_factory=time.monotonic)


@dataclass
class _EndedStream:
    """One lookup covers all its accounts, so that the resends precede their expiry."""

    requests: Sequence[SentRequest]
    lookup_at: float = field(default_factory=lambda: time.monotonic() + _LOOKUP_DELAY_S)
    lookup_expires_at: float = 0
    accounts_without_key: Collection[int] = ()
    # Threads that resend concurrently share one lookup.
    lookup_lock: threading.Lock = field(default_factory=threading.Lock)


@dataclass
class _AccountRequests:
    """One account's requests on one stream, in order."""

    stream: _EndedStream
    requests: list[SentRequest] = field(default_factory=list)
    # The index of the last request that has executed or was resent.
    min_resend_index: int = 0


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
        stream = _EndedStream(requests)
        groups: dict[int, _AccountRequests] = defaultdict(lambda: _AccountRequests(stream))
        with self._lock:
            # The resends on this stream are no longer pending, so lookups decide them again.
            entries = (
                it for sent in requests for it in self._entries.get(_get_key(sent.request), [])
            )
            for group in {id(group): group for group, _ in entries}.values():
                acked_indexes = (index for index, sent in enumerate(group.requests) if sent.ack)
                group.min_resend_index = max(acked_indexes, default=0)
                group.stream.lookup_expires_at = 0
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
        self, request: Request, fetch_acks: Callable[[list[Request]], Collection[int]]
    ) -> RequestAck | None:
        """Returns the first ack, or `None` if `request` may be sent. Otherwise it raises.

        `fetch_acks` calls `record_ack` for each of its requests that has executed. It returns
        the accounts of those that it cannot look up.
        """
        with self._lock:
            entries = list(self._entries.get(_get_key(request), []))
        for group, index in entries:
            if group.requests[index].ack or index == len(group.requests) - 1:
                continue
            stream = group.stream
            with stream.lookup_lock:
                if time.monotonic() >= stream.lookup_expires_at:
                    time.sleep(max(stream.lookup_at - time.monotonic(), 0))
                    unanswered = [sent.request for sent in stream.requests if not sent.ack]
                    started_at = time.monotonic()
                    stream.accounts_without_key = fetch_acks(unanswered)
                    # The resends can take as long as their lookups did.
                    lifetime_s = _LOOKUP_LIFETIME_S + time.monotonic() - started_at
                    stream.lookup_expires_at = time.monotonic() + lifetime_s
            if request.account in stream.accounts_without_key:
                message = (
                    "it was not resent, since no Trader of this Client has the key for a lookup"
                )
                raise GatewayError("request_refused", message)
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
