"""The signed order of a client's requests. See "Sessions" in docs/protocol.md."""

import bisect
import os
import secrets
import threading
from collections import deque
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace

from .actions import (
    Action,
    FenceAccount,
    Request,
    ScheduleSessionCancel,
    SessionHeader,
    SignedRequest,
)
from .codec import U32, encode_borsh
from .times import UnixTime

FIRST_RULES_VERSION_WITH_SESSIONS = 4
MAX_REQUEST_LIFETIME_US = 60_000_000
# With this floor, a cancel spares no order from rules version 5 on.
RESUMING_FLOOR = 1
_SESSION_ACTIONS = (FenceAccount, ScheduleSessionCancel)
# The least lifetime of a request after the clock was set back below the last sequence.
_MIN_REQUEST_LIFETIME_US = 1_000_000
# In an encoded `Request`.
_ACTION_COUNT_OFFSET, _ACTIONS_OFFSET = 56, 60


class Session:
    """Serves all of a client's accounts. It is thread-safe."""

    def __init__(self, session_id: int | None, get_log_time: Callable[[], int]) -> None:
        if session_id is not None and not 0 < session_id < 1 << 64:
            raise ValueError(f"session_id {session_id} is not from 1 to 2^64 - 1")
        # Whether the network's rules have sessions.
        self.is_active = False
        # Until a gateway has reported the version, or the matchers have refused a header.
        self.is_rules_version_unknown = True
        # The accounts whose orders rest only while the session's switch is armed.
        self.switched_accounts: set[int] = set()
        self._fixed_id, self._get_log_time = session_id, get_log_time
        self._random_ids: dict[int, int] = {}
        self._first_sequence = self._last_sequence = 0
        self._waiting_positions = deque[Position]()
        # By account and channel, the ascending sequences of the orders that await an answer.
        self._pending_orders: dict[int, dict[Hashable, list[int]]] = {}
        self._lock = threading.Lock()

    def get_id(self) -> int:
        """A forked process gets its own, or its floors would supersede its parent's orders."""
        process_id = os.getpid()
        if process_id not in self._random_ids:
            self._random_ids.setdefault(process_id, secrets.randbelow((1 << 63) - 1) + 1)
        return self._fixed_id or self._random_ids[process_id]

    def compute_expiry(self, now: UnixTime, lifetime_us: int) -> UnixTime:
        """The matchers refuse a request that expires before its sequence."""
        min_expiry = self._compute_sequence(now) + _MIN_REQUEST_LIFETIME_US
        return max(now + lifetime_us, UnixTime(min_expiry))

    def sign_request(self, request: Request, sign: Callable[[bytes], bytes]) -> SignedRequest:
        """The result gets its header at its first submission, through any `Client`. With a header
        from the time of signing, a stored cancel-all would spare every later order."""
        borsh = encode_borsh(request)
        signed = SignedRequest(request, sign(borsh))
        object.__setattr__(signed, "submission", Submission(self, sign, borsh))
        return signed

    @contextmanager
    def reserve_position(self, account: int, has_order: bool) -> Iterator["Position"]:
        """Fixes a call's order among the session's requests, before the call first waits."""
        position = Position(account, has_order)
        with self._lock:
            self._waiting_positions.append(position)
        try:
            yield position
        finally:
            with self._lock:
                if position in self._waiting_positions:
                    self._waiting_positions.remove(position)
                elif has_order:
                    self._remove_pending_order(account, position, position.sequence)

    def start_request(self, signed: SignedRequest, channel: Hashable) -> SignedRequest:
        submission = signed.submission
        assert submission
        with self._lock:
            if not submission.is_started:
                request = signed.request
                if self._needs_header(request) and (
                    header := self._create_header(request, channel, submission.position)
                ):
                    submission.add_header(request, header)
                submission.is_started = True
            sent = submission.sent or signed
            if sequence := _get_order_sequence(sent.request):
                self._add_pending_order(sent.request.account, channel, sequence)
        return sent

    def finish_request(self, request: Request, channel: Hashable) -> None:
        if sequence := _get_order_sequence(request):
            with self._lock:
                self._remove_pending_order(request.account, channel, sequence)

    def _needs_header(self, request: Request) -> bool:
        """While the rules are unknown, an order fails rather than go without a session. A cancel
        that follows no order needs none, and must also work under older rules."""
        if self.is_active or not self.is_rules_version_unknown:
            return self.is_active
        needs_session = any(isinstance(it, _SESSION_ACTIONS) for it in request.actions)
        follows_order = self._last_sequence > 0 or any(
            it.has_order for it in self._waiting_positions
        )
        return needs_session or request.has_order() or follows_order

    def _add_pending_order(self, account: int, channel: Hashable, sequence: int) -> None:
        bisect.insort(
            self._pending_orders.setdefault(account, {}).setdefault(channel, []), sequence
        )

    def _remove_pending_order(self, account: int, channel: Hashable, sequence: int) -> None:
        channels = self._pending_orders[account]
        del channels[channel][bisect.bisect_left(channels[channel], sequence)]
        if not channels[channel]:
            del channels[channel]
        if not channels:
            del self._pending_orders[account]

    def _compute_sequence(self, now: int) -> int:
        # The clock was set back. No matcher has recorded a request that is this far ahead.
        is_stepped = self._last_sequence >= now + MAX_REQUEST_LIFETIME_US
        return int(now) if is_stepped else max(int(now), self._last_sequence + 1)

    def _take_sequence(self, position: "Position | None") -> int:
        """Gives each earlier call that still waits a lower sequence first."""
        while self._waiting_positions and not (position and position.sequence):
            earlier = self._waiting_positions.popleft()
            earlier.sequence = self._advance_sequence()
            if earlier.has_order:
                self._add_pending_order(earlier.account, earlier, earlier.sequence)
        return position.sequence if position else self._advance_sequence()

    def _advance_sequence(self) -> int:
        self._last_sequence = self._compute_sequence(self._get_log_time())
        self._first_sequence = self._first_sequence or self._last_sequence
        return self._last_sequence

    def _create_header(
        self, request: Request, channel: Hashable, position: "Position | None"
    ) -> SessionHeader | None:
        """An order supersedes the unanswered ones of its own channel, which keeps their order. It
        may overtake those of other channels without a fault, and a cancel may overtake any."""
        sequence, has_order = self._take_sequence(position), request.has_order()
        if sequence > request.expires_at:
            if not has_order:
                return None  # With a lower sequence, a cancel would spare earlier orders.
            sequence = int(request.expires_at)
        channels = self._pending_orders.get(request.account, {}).items()
        oldest = [sequences[0] for key, sequences in channels if key != channel or not has_order]
        floor = min([sequence, *oldest])
        # An earlier process with this ID may have signed sequences up to 60 s ahead.
        is_resuming = sequence <= self._first_sequence + MAX_REQUEST_LIFETIME_US
        if self._fixed_id and is_resuming and not has_order:
            floor = RESUMING_FLOOR
        requires_switch = request.account in self.switched_accounts
        return SessionHeader(self.get_id(), sequence, floor, requires_switch)


@dataclass(eq=False)
class Position:
    """A call's index among its session's requests."""

    account: int
    has_order: bool
    # 0 until this call or a later one signs.
    sequence: int = 0


@dataclass
class Submission:
    """Links a result of `Trader.sign_actions` to the bytes that every attempt sends."""

    session: Session
    sign: Callable[[bytes], bytes]
    # That of the request without a header.
    borsh: bytes
    # Set if the call that signed it also submits it.
    position: Position | None = None
    is_started: bool = False
    # `None` if the request is sent without a header.
    sent: SignedRequest | None = None

    def add_header(self, request: Request, header: SessionHeader) -> None:
        """Reuses the encoded actions, since encoding 100 takes far longer than a signature."""
        actions = [*request.actions, header]
        borsh = b"".join(
            [
                self.borsh[:_ACTION_COUNT_OFFSET],
                encode_borsh(len(actions), U32),
                self.borsh[_ACTIONS_OFFSET:],
                encode_borsh(header, Action),
            ]
        )
        self.sent = SignedRequest(replace(request, actions=actions), self.sign(borsh))


def get_sent_form(signed: SignedRequest) -> SignedRequest:
    return (signed.submission and signed.submission.sent) or signed


def start_submission(
    signed: SignedRequest, channel: Hashable
) -> tuple[SignedRequest, Callable[[], None]]:
    """Returns the request to send, and a function to call at its outcome, also an unknown one.

    The requests of one `channel` must be sent in the order of these calls.
    """
    if not signed.submission:
        return signed, lambda: None
    session = signed.submission.session
    sent = session.start_request(signed, channel)
    return sent, lambda: session.finish_request(sent.request, channel)


def _get_order_sequence(request: Request) -> int | None:
    header = request.get_session()
    return header.sequence if header and request.has_order() else None
