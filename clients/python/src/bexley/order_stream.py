"""Order entry over one WebSocket, without waiting for each ack."""

import itertools
import json
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, Self

from websockets.exceptions import WebSocketException

from .actions import Request, SignedRequest
from .codec import decode_json, encode_borsh
from .errors import CodecError, GatewayError
from .gateways import decode_error
from .stream import connect_stream
from .views import RequestAck

_ID_COUNT = 1 << 32


class OrderStream:
    """The gateway relays requests in the order of `submit_request`. It is thread-safe."""

    def __init__(
        self,
        url: str,
        timeout_s: float,
        on_ack: Callable[[Request, RequestAck], None],
        on_error: Callable[[Request, GatewayError], GatewayError],
    ) -> None:
        """`on_error` returns the exception for the request's future."""
        try:
            self._connection = connect_stream(url, timeout_s)
        except (OSError, WebSocketException) as error:
            raise GatewayError("connection_failed", f"{url}: {error}") from error
        self._on_ack, self._on_error = on_ack, on_error
        self._ids = itertools.count()
        self._pending: dict[int, tuple[Request, Future[RequestAck]]] = {}
        self._is_open = True
        self._lock = threading.Lock()
        threading.Thread(target=self._receive_answers, daemon=True).start()

    def submit_request(self, signed: SignedRequest) -> Future[RequestAck]:
        """The future raises `GatewayError`, with `outcome_unknown` if the connection ends first."""
        borsh, future = encode_borsh(signed).hex(), Future[RequestAck]()
        future.set_running_or_notify_cancel()  # A request that is sent cannot be withdrawn.
        with self._lock:
            if not self._is_open:
                raise GatewayError("connection_failed", "the order stream is closed")
            message_id = next(self._ids) % _ID_COUNT
            self._pending[message_id] = (signed.request, future)
        try:
            self._connection.send(json.dumps({"op": "submit", "id": message_id, "borsh": borsh}))
        except (OSError, WebSocketException):
            self.close()  # The receiving thread then fails every pending future.
        return future

    def close(self) -> None:
        self._connection.close()

    def _receive_answers(self) -> None:
        cause = "it was closed"
        try:
            for text in self._connection:
                self._resolve_future(json.loads(text))
        except (CodecError, KeyError, OSError, TypeError, ValueError, WebSocketException) as error:
            cause = repr(error)
        finally:
            with self._lock:
                self._is_open = False
            self.close()
            while self._pending:
                message = f"the order stream ended before the answer: {cause}"
                request, future = self._pending.popitem()[1]
                failure = GatewayError("connection_failed", message)
                future.set_exception(self._on_error(request, failure))

    def _resolve_future(self, message: dict[str, Any]) -> None:
        if message["type"] == "ack":
            ack = decode_json(RequestAck, message["data"])
            request, future = self._pending.pop(message["id"])
            self._on_ack(request, ack)
            future.set_result(ack)
        else:
            error = decode_error(message["data"])
            request, future = self._pending.pop(message["id"])
            future.set_exception(self._on_error(request, error))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
