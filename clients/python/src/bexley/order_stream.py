"""Order entry over one WebSocket, without waiting for each ack."""

import contextlib
import itertools
import json
import selectors
import socket
import threading
import time
from collections import OrderedDict
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, Self

from websockets.exceptions import WebSocketException

from .actions import Request, SignedRequest
from .codec import decode_json, encode_borsh
from .errors import CodecError, GatewayError
from .gateways import decode_error
from .resent_orders import SentRequest
from .session import get_sent_form, start_submission
from .stream import connect_stream
from .views import RequestAck

_ID_COUNT = 1 << 32
_PING_ID = -1
_PINGS_PER_TIMEOUT = 3
_STATUS_INTERVAL_S = 1
_SEND_CHECK_INTERVAL_S = 0.25


class OrderStream:
    """The gateway relays requests in the order of `submit_request`. It is thread-safe."""

    def __init__(
        self,
        url: str,
        timeout_s: float,
        check_resend: Callable[[SignedRequest], RequestAck | None] = lambda _: None,
        on_ack: Callable[[Request, RequestAck], None] = lambda *_: None,
        on_error: Callable[[SignedRequest, GatewayError], GatewayError] = lambda _, error: error,
        on_end: Callable[[list[SentRequest]], None] = lambda _: None,
        should_fail_over: Callable[[set[int] | None], bool] = lambda _: False,
    ) -> None:
        """`on_error` returns the exception for the request's future, also if `on_ack` raises one.

        A request is not sent if `check_resend` returns its ack or raises its exception.
        `on_end` gets the requests from the first unresolved one, before their futures fail.
        """
        try:
            self._connection = connect_stream(url, timeout_s)
            self._write_selector = selectors.DefaultSelector()
            self._write_selector.register(self._connection.socket, selectors.EVENT_WRITE)
        except (OSError, ValueError, WebSocketException) as error:
            raise GatewayError("connection_failed", f"{url}: {error}") from error
        self._on_ack, self._on_error, self._on_end = on_ack, on_error, on_end
        self._check_resend = check_resend
        self._ids = itertools.count()
        self._pending: dict[int, tuple[SignedRequest, Future[RequestAck]]] = {}
        # The requests from the oldest that is pending, or unexpired with an unknown outcome.
        self._sent: OrderedDict[int, SentRequest] = OrderedDict()
        # The log heights seen since an answer of the matchers became due, or `None` if none is.
        self._unanswered_heights: set[int] | None = None
        # By message ID, the monotonic time at which each unfinished send or ping started.
        self._send_starts: dict[int, float] = {}
        self._has_ended = threading.Event()
        self._lock, self._send_lock = threading.Lock(), threading.Lock()
        # The requests must be sent in the order of their sequences.
        self._submit_lock = threading.Lock()
        threading.Thread(target=self._receive_answers, daemon=True).start()
        threading.Thread(target=self._monitor_gateway, args=[should_fail_over], daemon=True).start()
        threading.Thread(target=self._monitor_sends, args=[timeout_s], daemon=True).start()
        threading.Thread(target=self._send_pings, args=[timeout_s], daemon=True).start()

    def submit_request(self, signed: SignedRequest) -> Future[RequestAck]:
        """The future raises `GatewayError`, with `outcome_unknown` if the connection ends first."""
        future = Future[RequestAck]()
        future.set_running_or_notify_cancel()  # A request that is sent cannot be withdrawn.
        try:
            if not self._has_ended.is_set() and (ack := self._check_resend(get_sent_form(signed))):
                future.set_result(ack)
        except GatewayError as error:
            future.set_exception(error)
        if future.done():
            return future
        with self._submit_lock:
            sent, finish_submission = start_submission(signed, channel=self)
            future.add_done_callback(lambda _: finish_submission())
            try:
                is_sent = self._send_request(sent, future)
            except (CodecError, GatewayError):
                finish_submission()
                raise
        if not is_sent:
            self.close()  # The receiving thread then fails every pending future.
        return future

    def _send_request(self, signed: SignedRequest, future: Future[RequestAck]) -> bool:
        borsh = encode_borsh(signed).hex()
        with self._lock:
            if self._has_ended.is_set():
                raise GatewayError("connection_failed", "the order stream is closed")
            message_id = next(self._ids) % _ID_COUNT
            self._pending[message_id] = (signed, future)
            self._sent[message_id] = SentRequest(signed.request)
        # The gateway retries other requests while the matchers refuse them.
        if not signed.request.has_order():
            self._expect_answer()
        self._send_starts[message_id] = time.monotonic()
        try:
            self._send_message(json.dumps({"op": "submit", "id": message_id, "borsh": borsh}))
        except (OSError, WebSocketException):
            return False
        finally:
            del self._send_starts[message_id]
        return True

    def close(self) -> None:
        self._connection.close()

    def _send_message(self, text: str) -> None:
        """A blocked `send` would stop the library's receiving thread too, and a gateway reads
        nothing while its own write blocks. So it first waits for space in the socket's buffer."""
        with self._send_lock:
            # The selector never reports a closed socket, and a callback delays `_has_ended`.
            while self._connection.socket.fileno() >= 0 and not self._has_ended.is_set():
                if self._write_selector.select(_SEND_CHECK_INTERVAL_S):
                    break
            self._connection.send(text)

    def _expect_answer(self) -> None:
        if self._unanswered_heights is None:
            self._unanswered_heights = set()

    def _monitor_gateway(self, should_fail_over: Callable[[set[int] | None], bool]) -> None:
        """A stale gateway answers pings, and holds each request until it expires."""
        while not self._has_ended.wait(_STATUS_INTERVAL_S):
            if should_fail_over(self._unanswered_heights if self._pending else None):
                self.close()

    def _send_pings(self, timeout_s: float) -> None:
        """`_monitor_sends` times each out. The library's keepalive is slower, and can block."""
        while not self._has_ended.wait(timeout_s / _PINGS_PER_TIMEOUT):
            self._send_starts[_PING_ID] = time.monotonic()
            with contextlib.suppress(OSError, WebSocketException):
                self._connection.ping().wait(timeout_s + 2 * _SEND_CHECK_INTERVAL_S)
            del self._send_starts[_PING_ID]

    def _monitor_sends(self, timeout_s: float) -> None:
        """A send to a full socket buffer holds the lock that the pings and `close` need."""
        while not self._has_ended.is_set() or self._send_starts:
            time.sleep(_SEND_CHECK_INTERVAL_S)
            now = time.monotonic()
            if now - min(self._send_starts.copy().values(), default=now) > timeout_s:
                with contextlib.suppress(OSError):
                    self._connection.socket.shutdown(socket.SHUT_RDWR)

    def _receive_answers(self) -> None:
        cause = "it was closed"
        try:
            for text in self._connection:
                self._resolve_future(json.loads(text))
        except (CodecError, KeyError, OSError, TypeError, ValueError, WebSocketException) as error:
            cause = repr(error)
        finally:
            with self._lock:
                self._on_end(list(self._sent.values()))
                self._has_ended.set()
            self.close()
            while self._pending:
                message = f"the order stream ended before the answer: {cause}"
                signed, future = self._pending.popitem()[1]
                failure = GatewayError("connection_failed", message)
                future.set_exception(self._on_error(signed, failure))
            with self._send_lock:
                self._write_selector.close()

    def _resolve_future(self, message: dict[str, Any]) -> None:
        sent, (signed, future) = self._sent[message["id"]], self._pending[message["id"]]
        try:
            if message["type"] != "ack":
                raise decode_error(message["data"])
            ack = decode_json(RequestAck, message["data"])
            self._on_ack(signed.request, ack)
        except GatewayError as error:
            if error.code == "request_refused" and error.reason is None:  # No matcher answered.
                self._expect_answer()
            else:
                self._unanswered_heights = None
            failure = self._on_error(signed, error)
            sent.is_unresolved = failure.code == "outcome_unknown"
            self._remove_pending(message["id"])
            future.set_exception(failure)
        else:
            sent.ack, self._unanswered_heights = ack, None
            self._remove_pending(message["id"])
            future.set_result(ack)

    def _remove_pending(self, message_id: int) -> None:
        with self._lock:
            del self._pending[message_id]
            while self._sent:
                oldest_id, oldest = next(iter(self._sent.items()))
                if oldest_id in self._pending or oldest.may_be_resent():
                    break
                del self._sent[oldest_id]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
