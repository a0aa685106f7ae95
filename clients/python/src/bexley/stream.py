"""A WebSocket subscription that resumes from its cursor after a disconnection."""

import json
import math
import socket
import time
import urllib.request
from dataclasses import dataclass
from typing import Any, Self
from urllib.parse import urlsplit

from websockets.exceptions import ConnectionClosed, WebSocketException
from websockets.frames import CloseCode
from websockets.sync.client import ClientConnection, connect

from .codec import decode_json
from .errors import CodecError, GatewayError
from .gateways import MAX_RESPONSE_BYTES, Gateways, decode_error, get_stream_url
from .sockets import connect_socket
from .tls import create_tls_context

RETRY_INTERVAL_S = 0.1
TEMPORARY_ERROR_CODES = frozenset(
    {"connection_failed", "rate_limited", "syncing", "unavailable", "unknown_cursor"}
)
_MAX_PING_INTERVAL_S = 20
_CLOSE_TIMEOUT_S = 1


@dataclass(frozen=True)
class Message:
    """`type` and `data` are the gateway's, such as `fill` and its JSON object."""

    type: str
    cursor: str | None
    data: Any


def connect_stream(url: str, timeout_s: float) -> ClientConnection:
    """A gateway that hangs sends nothing, like a quiet topic, so pings detect it."""
    stream_url = get_stream_url(url)
    return connect(
        stream_url,
        sock=_connect_directly(stream_url, timeout_s),
        ssl=create_tls_context() if stream_url.startswith("wss:") else None,
        max_size=MAX_RESPONSE_BYTES,
        compression=None,
        open_timeout=timeout_s,
        ping_interval=min(timeout_s, _MAX_PING_INTERVAL_S),
        ping_timeout=timeout_s,
        close_timeout=_CLOSE_TIMEOUT_S,
    ).__enter__()


def _connect_directly(stream_url: str, timeout_s: float) -> socket.socket | None:
    """Returns `None` if the environment names a proxy, to which `websockets` then connects."""
    url = urlsplit(stream_url)
    if urllib.request.getproxies() and not urllib.request.proxy_bypass(url.netloc):
        return None
    port = url.port or (443 if url.scheme == "wss" else 80)
    connection = connect_socket((url.hostname or "", port), timeout_s)
    connection.settimeout(None)
    return connection


class Subscription:
    """An iterator of one topic's messages. It is subscribed when the constructor returns."""

    def __init__(self, gateways: Gateways, topic: str, after: str | None, timeout_s: float) -> None:
        self.cursor = after
        self._gateways, self._topic, self._timeout_s = gateways, topic, timeout_s
        self._url = ""
        self._connection: ClientConnection | None = None
        self._connect()

    def receive_message(self, timeout_s: float | None = None) -> Message:
        """Raises `TimeoutError` after `timeout_s`, and `GatewayError` if it cannot reconnect."""
        deadline = math.inf if timeout_s is None else time.monotonic() + timeout_s
        while True:
            connection = self._connection or self._connect(deadline)
            remaining_s = None if timeout_s is None else max(deadline - time.monotonic(), 0)
            try:
                return self._read_message(connection, remaining_s)
            except GatewayError as error:
                self.close()
                if error.code not in TEMPORARY_ERROR_CODES:
                    raise
                self._gateways.report_failure(self._url)
                if time.monotonic() > deadline:
                    raise TimeoutError(f"no message within timeout_s={timeout_s}") from error
            time.sleep(RETRY_INTERVAL_S)

    def close(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = None

    def _connect(self, receive_deadline: float = math.inf) -> ClientConnection:
        deadline, pruned_urls = time.monotonic() + self._timeout_s, set()
        while True:
            try:
                return self._gateways.run_attempt(self._subscribe)
            except GatewayError as error:
                self.close()
                is_temporary = error.code in TEMPORARY_ERROR_CODES
                if error.code == "fill_pruned":  # Another gateway may retain more.
                    pruned_urls.add(self._url)
                    is_temporary = len(pruned_urls) < self._gateways.gateway_count
                    self._gateways.report_failure(self._url)
                if not is_temporary or time.monotonic() > deadline:
                    raise
                if time.monotonic() > receive_deadline:
                    raise TimeoutError(f"no connection within timeout_s: {error}") from error
            time.sleep(RETRY_INTERVAL_S)

    def _subscribe(self, url: str) -> ClientConnection:
        self._url = url
        try:
            return self._subscribe_after(url, self.cursor)
        except GatewayError as error:
            if error.code != "unknown_cursor":
                raise
            self.close()
            cursor = self._gateways.convert_cursor(url, self._topic, self.cursor)
            if cursor is None:
                raise
        return self._subscribe_after(url, cursor)

    def _subscribe_after(self, url: str, cursor: str | None) -> ClientConnection:
        request = {"op": "subscribe", "topic": self._topic, "after": cursor}
        try:
            self._connection = connect_stream(url, self._gateways.attempt_timeout_s)
            self._connection.send(json.dumps(request))
            self._read_message(self._connection, self._gateways.attempt_timeout_s)
        except (OSError, WebSocketException) as error:
            raise GatewayError("connection_failed", f"{self._url}: {error}") from error
        return self._connection

    def _read_message(self, connection: ClientConnection, timeout_s: float | None) -> Message:
        try:
            message = decode_json(Message, json.loads(connection.recv(timeout_s)))
        except (ValueError, WebSocketException) as error:
            close_frame = error.sent if isinstance(error, ConnectionClosed) else None
            if close_frame and close_frame.code == CloseCode.MESSAGE_TOO_BIG:
                self.close()
                detail = f"a message of {self._topic} exceeds {MAX_RESPONSE_BYTES} bytes"
                raise CodecError(detail) from error
            raise GatewayError("connection_failed", f"{self._url}: {error}") from error
        if message.type == "error":
            raise decode_error(message.data)
        self.cursor = message.cursor or self.cursor
        return message

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Message:
        return self.receive_message()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
