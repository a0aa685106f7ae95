"""A TLS socket that one thread can read while another writes or closes it.

`websockets.sync` does that, but OpenSSL permits one call at a time on a connection. A blocked read
of an `ssl.SSLSocket` also outlasts `close`.
"""

import selectors
import ssl
import threading
import time
from collections.abc import Callable
from functools import cached_property, partial
from typing import Any, TypeVar

# A selector does not report that another thread has closed the socket.
_CLOSE_CHECK_INTERVAL_S = 0.1

_Result = TypeVar("_Result")


class _ThreadSafeSocket(ssl.SSLSocket):
    """Makes non-blocking calls under a lock, and waits for the peer without it."""

    @cached_property
    def _lock(self) -> threading.Lock:
        """The constructor's `settimeout` creates it, before a second thread has the socket."""
        return threading.Lock()

    def recv(self, buflen: int = 1024, flags: int = 0) -> bytes:
        return self._run_io(partial(super().recv, buflen, flags))

    def send(self, data: Any, flags: int = 0) -> int:
        return self._run_io(partial(super().send, data, flags))

    def settimeout(self, value: float | None) -> None:
        with self._lock:
            super().settimeout(value)

    def shutdown(self, how: int) -> None:
        with self._lock:
            super().shutdown(how)

    def close(self) -> None:
        with self._lock:
            super().close()

    def _run_io(self, call: Callable[[], _Result]) -> _Result:
        started_at = time.monotonic()
        while True:
            with self._lock:
                timeout_s = self.gettimeout()
                super().settimeout(0)
                try:
                    return call()
                except (ssl.SSLWantReadError, BlockingIOError):
                    event = selectors.EVENT_READ
                except ssl.SSLWantWriteError:
                    event = selectors.EVENT_WRITE
                finally:
                    super().settimeout(timeout_s)
            if timeout_s is not None and time.monotonic() - started_at >= timeout_s:
                raise TimeoutError(f"the TLS call did not finish within {timeout_s} s")
            with selectors.DefaultSelector() as selector:
                selector.register(self, event)
                selector.select(_CLOSE_CHECK_INTERVAL_S)


def create_tls_context() -> ssl.SSLContext:
    """Returns the default context of a client, but with thread-safe sockets."""
    context = ssl.create_default_context()
    context.sslsocket_class = _ThreadSafeSocket
    return context
