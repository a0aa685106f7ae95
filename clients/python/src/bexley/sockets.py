"""Connects to a host name whose first addresses may be silent, as in RFC 8305.

The standard library does that only for `asyncio`. Its blocking call waits a timeout for each.
"""

import http.client
import socket
import urllib.request
from concurrent.futures import FIRST_COMPLETED, Future, wait
from typing import Any

from .threads import start_call

_ATTEMPT_DELAY_S = 0.25
# By host and port, the address of the last connection. Each HTTP call opens a new one.
_preferred_addresses: dict[tuple[str, int], Any] = {}


def connect_socket(address: tuple[str, int], timeout_s: float, _: object = None) -> socket.socket:
    """Replaces `socket.create_connection`, without its source address."""
    remaining = socket.getaddrinfo(*address, type=socket.SOCK_STREAM)
    if len(remaining) == 1:
        return _connect_address(remaining[0], timeout_s)
    remaining.sort(key=lambda entry: entry != _preferred_addresses.get(address))
    attempts: dict[Future[socket.socket], Any] = {}
    error: BaseException = OSError(f"{address} has no address")
    while remaining or attempts:
        if remaining:
            entry = remaining.pop(0)
            attempts[start_call(_connect_address, entry, timeout_s)] = entry
        for attempt in wait(attempts, _ATTEMPT_DELAY_S if remaining else None, FIRST_COMPLETED)[0]:
            entry = attempts.pop(attempt)
            if failure := attempt.exception():
                error = failure
                continue
            _preferred_addresses[address] = entry
            for other in attempts:
                other.add_done_callback(_close_socket)
            return attempt.result()
    raise error


def create_opener() -> urllib.request.OpenerDirector:
    return urllib.request.build_opener(_HttpHandler, _HttpsHandler)


def _connect_address(entry: Any, timeout_s: float) -> socket.socket:
    family, kind, protocol, _, socket_address = entry
    connection = socket.socket(family, kind, protocol)
    try:
        connection.settimeout(timeout_s)
        connection.connect(socket_address)
    except OSError:
        connection.close()
        raise
    return connection


def _close_socket(attempt: Future[socket.socket]) -> None:
    if not attempt.exception():
        attempt.result().close()


class _RacingHandler(urllib.request.AbstractHTTPHandler):
    def do_open(self, http_class: Any, req: Any, **options: Any) -> http.client.HTTPResponse:
        def create_connection(*arguments: Any, **keywords: Any) -> Any:
            connection = http_class(*arguments, **keywords)
            connection._create_connection = connect_socket
            return connection

        return super().do_open(create_connection, req, **options)


class _HttpHandler(_RacingHandler, urllib.request.HTTPHandler):
    pass


class _HttpsHandler(_RacingHandler, urllib.request.HTTPSHandler):
    pass
