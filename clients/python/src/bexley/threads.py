"""Daemon threads. Unlike an executor, they still start after the main thread has returned."""

import contextlib
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

from .errors import BexleyError

T = TypeVar("T")


def start_call(function: Callable[..., T], *arguments: object) -> Future[T]:
    future = Future[T]()

    def run_function() -> None:
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


class PeriodicRead:
    """A read that no call needs at once. After a failure, the next one repeats it."""

    def __init__(self, read: Callable[[], object], interval_s: float) -> None:
        self._read, self._interval_s = read, interval_s
        self._due_at = time.monotonic() + interval_s

    def run_now(self) -> None:
        self._due_at = time.monotonic() + self._interval_s
        with contextlib.suppress(BexleyError):
            self._read()

    def start_if_due(self) -> None:
        if time.monotonic() >= self._due_at:
            self._due_at = time.monotonic() + self._interval_s
            start_call(self._read)
