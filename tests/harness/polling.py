"""Waits for conditions, and calls servers on loopback."""

import contextlib
import http.client
import json
import time
from collections.abc import Callable
from typing import Any, TypeVar
from urllib.parse import urlsplit

TIMEOUT_S = 120
T = TypeVar("T")


class HarnessError(Exception):
    """A precondition has failed, so the result says nothing about the behavior under test."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise HarnessError(message)


def wait_until(
    get_value: Callable[[], T | None], timeout_s: float = TIMEOUT_S, interval_s: float = 0.05
) -> T:
    """Returns the first truthy result of `get_value`, or raises TimeoutError."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after timeout_s={timeout_s}")
        time.sleep(interval_s)
    return value


def call_http(
    url: str,
    method: str = "GET",
    body: str | None = None,
    headers: dict[str, str] | None = None,
    timeout_s: float = 30,
) -> tuple[int, Any]:
    """Returns the HTTP status and the body, which is decoded if it is JSON."""
    parts = urlsplit(url)
    require(parts.hostname == "127.0.0.1", f"url={url} is not on loopback")
    with contextlib.closing(http.client.HTTPConnection(parts.netloc, timeout=timeout_s)) as client:
        client.request(method, url.partition(parts.netloc)[2], body, headers or {})
        response = client.getresponse()
        text = response.read().decode()
    try:
        return response.status, json.loads(text)
    except ValueError:
        return response.status, text


def poll_http(url: str, headers: dict[str, str] | None = None) -> tuple[int | None, Any]:
    """Like `call_http`, but the status is None while the server does not answer."""
    try:
        return call_http(url, headers=headers, timeout_s=5)
    except (OSError, http.client.HTTPException):
        return None, ""
