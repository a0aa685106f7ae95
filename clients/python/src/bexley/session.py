"""The signed order of a client's requests. See "Sessions" in docs/protocol.md."""

import bisect
import os
import secrets
import threading
from collections.abc import Callable, Hashable
from dataclasses import dataclass, replace

from .actions import Action, Request, SessionHeader, SignedRequest
from .codec import U32, encode_borsh
from .times import UnixTime

FIRST_RULES_VERSION_WITH_SESSIONS = 4
MAX_REQUEST_LIFETIME_US = 60_000_000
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
        # The accounts whose orders rest only while the session's switch is armed.
        self.switched_accounts: set[int] = set()
        self._fixed_id, self._get_log_time = session_id, get_log_time
        self._random_ids: dict[int, int] = {}
        self._last_sequence = 0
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

    def start_request(self, signed: SignedRequest, channel: Hashable) -> SignedRequest:
        submission = signed.submission
        assert submission
        with self._lock:
            if not submission.is_started:
                if self.is_active and (header := self._create_header(signed.request, channel)):
                    submission.add_header(signed.request, header)
                submission.is_started = True
            sent = submission.sent or signed
            if sequence := _get_order_sequence(sent.request):
                channels = self._pending_orders.setdefault(sent.request.account, {})
                bisect.insort(channels.setdefault(channel, []), sequence)
        return sent

    def finish_request(self, request: Request, channel: Hashable) -> None:
        if sequence := _get_order_sequence(request):
            with self._lock:
                channels = self._pending_orders[request.account]
                del channels[channel][bisect.bisect_left(channels[channel], sequence)]
                if not channels[channel]:
                    del channels[channel]
                if not channels:
                    del self._pending_orders[request.account]

    def _compute_sequence(self, now: int) -> int:
        # The clock was set back. No matcher has recorded a request that is this far ahead.
        is_stepped = self._last_sequence >= now + MAX_REQUEST_LIFETIME_US
        return int(now) if is_stepped else max(int(now), self._last_sequence + 1)

    def _create_header(self, request: Request, channel: Hashable) -> SessionHeader | None:
        """An order supersedes the unanswered ones of its own channel, which keeps their order. It
        may overtake those of other channels without a fault, and a cancel may overtake any."""
        self._last_sequence = sequence = self._compute_sequence(self._get_log_time())
        has_order = request.has_order()
        if sequence > request.expires_at:
            if not has_order:
                return None  # With a lower sequence, a cancel would spare earlier orders.
            sequence = int(request.expires_at)
        channels = self._pending_orders.get(request.account, {}).items()
        oldest = [sequences[0] for key, sequences in channels if key != channel or not has_order]
        requires_switch = request.account in self.switched_accounts
        return SessionHeader(self.get_id(), sequence, min([sequence, *oldest]), requires_switch)


@dataclass
class Submission:
    """Links a result of `Trader.sign_actions` to the bytes that every attempt sends."""

    session: Session
    sign: Callable[[bytes], bytes]
    # That of the request without a header.
    borsh: bytes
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
