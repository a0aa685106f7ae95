"""Decides which requests of an ended stream may be sent again.

A gateway may refuse a request and relay a later one. A refusal records nothing, so if the
connection ends before it arrives, the resent request would execute after the later one. The
matchers prevent that among the requests of one session, so those are only paced.
"""

import threading
import time
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field

from .actions import Request
from .errors import GatewayError
from .times import UnixTime
from .views import RequestAck

_MAX_ENTRY_COUNT = 1 << 16
_MAX_REQUEST_LIFETIME_S = 60
# A gateway keeps relaying after a stream ends, and refuses an order 250 ms after its cancel.
_LOOKUP_DELAY_S = 1
_LOOKUP_LIFETIME_S = 1
# A gateway's default `max_weight_per_second`. The resends leave half of its burst to new requests.
_RESEND_WEIGHT_PER_SECOND = 2_000
_RESEND_BURST_S = 0.5
_ACTIONS_PER_WEIGHT = 48


@dataclass
class SentRequest:
    request: Request
    ack: RequestAck | None = None
    sent_at: float = field(default_factory=time.monotonic)
    # Whether its answer was an error that leaves its outcome unknown.
    is_unresolved: bool = False

    def may_be_resent(self) -> bool:
        """`sent_at` bounds the time while the order log's clock is ahead of the local one."""
        is_recent = time.monotonic() - self.sent_at < _MAX_REQUEST_LIFETIME_S
        return self.is_unresolved and is_recent and UnixTime.now() <= self.request.expires_at


@dataclass
class _EndedStream:
    """One lookup covers all its accounts, so that the resends precede their expiry."""

    requests: Sequence[SentRequest]
    lookup_at: float = field(default_factory=lambda: time.monotonic() + _LOOKUP_DELAY_S)
    lookup_expires_at: float = 0
    accounts_without_key: Collection[int] = ()
    # Threads that resend concurrently share one lookup.
    lookup_lock: threading.Lock = field(default_factory=threading.Lock)
    # The last lookup's error, and the log time at which it failed.
    lookup_failure: tuple[GatewayError, int] | None = None
    # The time from the first resent request's `sent_at` to its resend.
    resend_offset_s: float | None = None
    # When the gateway's rate limit will have recovered from the resends so far.
    budget_full_at: float = 0

    def refresh_lookup(
        self,
        request: Request,
        fetch_acks: Callable[[list[Request]], Collection[int]],
        get_log_time: Callable[[], int],
    ) -> None:
        """A failed lookup is repeated at once only for a request that had not expired by then."""
        with self.lookup_lock:
            if time.monotonic() < self.lookup_expires_at:
                if not self.lookup_failure:
                    return
                error, failed_at = self.lookup_failure
                if request.expires_at < failed_at:
                    raise GatewayError(error.code, f"it was not resent: {error}", error.reason)
            time.sleep(max(self.lookup_at - time.monotonic(), 0))
            unanswered = [sent.request for sent in self.requests if not sent.ack]
            started_at = time.monotonic()
            try:
                self.accounts_without_key, self.lookup_failure = fetch_acks(unanswered), None
            except GatewayError as error:
                self.lookup_failure = error, get_log_time()
                self.lookup_expires_at = time.monotonic() + _LOOKUP_LIFETIME_S
                raise
            # The resends can take as long as their lookups did.
            lifetime_s = _LOOKUP_LIFETIME_S + time.monotonic() - started_at
            self.lookup_expires_at = time.monotonic() + lifetime_s

    def compute_resend_delay(self, sent: SentRequest) -> float:
        """A program that sent faster than the default rate limit resends at that first pace."""
        if self.resend_offset_s is None:
            return 0
        due_at = min(self.budget_full_at - _RESEND_BURST_S, sent.sent_at + self.resend_offset_s)
        return max(due_at - time.monotonic(), 0)

    def record_resend(self, sent: SentRequest) -> None:
        now, weight = time.monotonic(), 1 + len(sent.request.actions) // _ACTIONS_PER_WEIGHT
        if self.resend_offset_s is None:
            self.resend_offset_s = now - sent.sent_at
        self.budget_full_at = max(self.budget_full_at, now) + weight / _RESEND_WEIGHT_PER_SECOND


@dataclass
class _AccountRequests:
    """One account's requests on one stream, in order."""

    stream: _EndedStream
    requests: list[SentRequest] = field(default_factory=list)
    # The index of the last request that has executed or was resent.
    min_resend_index: int = 0
    # Whether all of them have a header of one session.
    is_one_session: bool = False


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
            for group in groups.values():
                headers = [sent.request.get_session() for sent in group.requests]
                session_ids = {header and header.session_id for header in headers}
                group.is_one_session = len(session_ids) == 1 and None not in session_ids
            while len(self._entries) > _MAX_ENTRY_COUNT:
                self._entries.popitem(last=False)

    def record_ack(self, request: Request, ack: RequestAck) -> None:
        with self._lock:
            for group, index in self._entries.get(_get_key(request), []):
                group.requests[index].ack = ack
                group.min_resend_index = max(group.min_resend_index, index)

    def find_ack(self, request: Request) -> RequestAck | None:
        with self._lock:
            entries = self._entries.get(_get_key(request), [])
            return next(filter(None, (group.requests[index].ack for group, index in entries)), None)

    def check_resend(
        self,
        request: Request,
        fetch_acks: Callable[[list[Request]], Collection[int]],
        get_log_time: Callable[[], int],
    ) -> RequestAck | None:
        """Returns the first ack, or `None` if `request` may be sent. Otherwise it raises.

        `fetch_acks` calls `record_ack` for each of its requests that has executed. It returns
        the accounts of those that it cannot look up.
        """
        with self._lock:
            entries = list(self._entries.get(_get_key(request), []))
        for group, index in entries:
            is_sent = group.is_one_session or index >= group.min_resend_index
            if is_sent and not group.requests[index].ack:
                time.sleep(group.stream.compute_resend_delay(group.requests[index]))
        unordered = [(group, index) for group, index in entries if not group.is_one_session]
        for group, index in unordered:
            if group.requests[index].ack or index == len(group.requests) - 1:
                continue
            stream = group.stream
            stream.refresh_lookup(request, fetch_acks, get_log_time)
            if request.account in stream.accounts_without_key:
                message = (
                    "it was not resent, since no Trader of this Client has the key for a lookup"
                )
                raise GatewayError("request_refused", message)
        with self._lock:
            for group, index in entries:
                if ack := group.requests[index].ack:
                    return ack
            if any(index < group.min_resend_index for group, index in unordered):
                message = "it was not resent, since it would follow a later request of its stream"
                raise GatewayError("request_refused", message)
            for group, index in entries:
                group.min_resend_index = index
                group.stream.record_resend(group.requests[index])
        return None
