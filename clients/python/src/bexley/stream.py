"""A WebSocket subscription that resumes from its cursor after a disconnection."""

import json
import time
from dataclasses import dataclass
from typing import Any, Self

from websockets.exceptions import WebSocketException
from websockets.sync.client import ClientConnection, connect

from .codec import decode_json
from .errors import GatewayError

RETRY_INTERVAL_S = 0.1
TEMPORARY_ERROR_CODES = frozenset({"connection_failed", "rate_limited", "syncing", "unavailable"})
_MAX_MESSAGE_BYTES = 16 << 20


@dataclass(frozen=True)
class Message:
    """`type` and `data` are the gateway's, such as `fill` and its JSON object."""

    type: str
    cursor: str | None
    data: Any


class Subscription:
    """An iterator of one topic's messages. It is subscribed when the constructor returns."""

    def __init__(self, url: str, topic: str, after: str | None, timeout_s: float) -> None:
        self.cursor = after
        self._url, self._topic, self._timeout_s = url, topic, timeout_s
        self._connection: ClientConnection | None = None
        self._connect()

    def receive_message(self, timeout_s: float | None = None) -> Message:
        """Raises `TimeoutError` after `timeout_s`, and `GatewayError` if it cannot reconnect."""
        while True:
            try:
                return self._read_message(self._connection or self._connect(), timeout_s)
            except GatewayError as error:
                was_connected = self._connection is not None
                self.close()
                if not was_connected or error.code not in TEMPORARY_ERROR_CODES:
                    raise

    def close(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = None

    def _connect(self) -> ClientConnection:
        deadline = time.monotonic() + self._timeout_s
        while True:
            try:
                return self._subscribe()
            except GatewayError as error:
                self.close()
                if error.code not in TEMPORARY_ERROR_CODES or time.monotonic() > deadline:
                    raise
            time.sleep(RETRY_INTERVAL_S)

    def _subscribe(self) -> ClientConnection:
        request = {"op": "subscribe", "topic": self._topic, "after": self.cursor}
        try:
            self._connection = connect(self._url, max_size=_MAX_MESSAGE_BYTES).__enter__()
            self._connection.send(json.dumps(request))
            self._read_message(self._connection, self._timeout_s)
        except (OSError, WebSocketException) as error:
            raise GatewayError("connection_failed", f"{self._url}: {error}") from error
        return self._connection

    def _read_message(self, connection: ClientConnection, timeout_s: float | None) -> Message:
        try:
            message = decode_json(Message, json.loads(connection.recv(timeout_s)))
        except (ValueError, WebSocketException) as error:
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


def decode_error(body: Any) -> GatewayError:
    """Converts the gateway's error object. Any other body is an intermediary's failure."""
    if isinstance(body, dict) and "code" in body:
        code, message = str(body["code"]), str(body.get("message"))
        retry_after_ms = body.get("retry_after_ms")
        retry_after_s = retry_after_ms / 1000 if isinstance(retry_after_ms, int) else 0
        return GatewayError(code, message, body.get("reason"), retry_after_s)
    return GatewayError("connection_failed", f"unexpected error body {body!r}")
