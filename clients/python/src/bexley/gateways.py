"""HTTP calls to one of several gateways, and the failover between them."""

import http.client
import json
import threading
import urllib.error
import urllib.request
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

from . import views
from .codec import decode_json
from .errors import GatewayError

_MAX_RESPONSE_BYTES = 32 << 20
# Short enough that a request, which expires after 10 s, can still go to another gateway.
_FAILOVER_TIMEOUT_S = 3
_FAILOVER_ERROR_CODES = frozenset({"connection_failed", "syncing", "unavailable"})

T = TypeVar("T")


class Gateways:
    """Uses one gateway until it fails, and then the next. It is thread-safe."""

    def __init__(self, urls: Sequence[str], chain_id: bytes, timeout_s: float) -> None:
        if not urls:
            raise ValueError("gateway_url is an empty list")
        for url in urls:
            if not url.startswith(("http://", "https://")):
                raise ValueError(f"gateway_url {url!r} must start with http:// or https://")
        self._urls = [url.rstrip("/") + "/v1" for url in urls]
        self._chain_id = chain_id
        self._checked_urls: set[str] = set()
        self._lock = threading.Lock()
        self.attempt_timeout_s = min(timeout_s, _FAILOVER_TIMEOUT_S) if urls[1:] else timeout_s

    def run_attempt(self, attempt: Callable[[str], T]) -> T:
        """Calls `attempt` with the current URL, and moves on if that gateway is at fault."""
        url = self._urls[0]
        try:
            self._check_chain(url)
            return attempt(url)
        except GatewayError as error:
            if error.code in _FAILOVER_ERROR_CODES or error.code == "chain_mismatch":
                self.report_failure(url)
            raise

    def report_failure(self, url: str) -> None:
        with self._lock:
            if self._urls[0] == url:
                self._urls = [*self._urls[1:], url]

    def call_path(self, path: str, body: bytes | None = None) -> Any:
        return self.run_attempt(lambda url: self._call_url(url + path, body))

    def _check_chain(self, url: str) -> None:
        if url not in self._checked_urls:
            chain_id = decode_json(views.Status, self._call_url(url + "/status", None)).chain_id
            if chain_id != self._chain_id:
                message = f"{url} has chain ID {chain_id.hex()}; expected {self._chain_id.hex()}"
                raise GatewayError("chain_mismatch", message)
            self._checked_urls.add(url)

    def _call_url(self, url: str, body: bytes | None) -> Any:
        request = urllib.request.Request(url, body, {"Content-Type": "application/json"})
        try:
            try:
                with urllib.request.urlopen(request, timeout=self.attempt_timeout_s) as response:
                    return json.loads(response.read(_MAX_RESPONSE_BYTES))
            except urllib.error.HTTPError as failure:
                with failure:
                    raise decode_error(json.loads(failure.read(_MAX_RESPONSE_BYTES))) from None
        except (OSError, ValueError, http.client.HTTPException) as error:
            raise GatewayError("connection_failed", f"{url}: {error}") from error


def get_stream_url(url: str) -> str:
    return "ws" + url.removeprefix("http") + "/stream"


def decode_error(body: Any) -> GatewayError:
    """Converts the gateway's error object. Any other body is an intermediary's failure."""
    if isinstance(body, dict) and "code" in body:
        code, message = str(body["code"]), str(body.get("message"))
        retry_after_ms = body.get("retry_after_ms")
        retry_after_s = retry_after_ms / 1000 if isinstance(retry_after_ms, int) else 0
        return GatewayError(code, message, body.get("reason"), retry_after_s)
    return GatewayError("connection_failed", f"unexpected error body {body!r}")
