"""HTTP calls to one of several gateways, and the failover between them."""

import http.client
import json
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Sequence
from concurrent.futures import wait
from dataclasses import replace
from typing import Any, TypeVar

from . import views
from .codec import decode_json
from .errors import CodecError, GatewayError
from .height_cursors import convert_height_cursor
from .sockets import create_opener
from .threads import start_call

# Above the orders of an account with 1,000,000 of them.
MAX_RESPONSE_BYTES = 512 << 20
# Short enough that a request, which expires after 10 s, can still be sent again.
FAILOVER_TIMEOUT_S = 3
# A gateway that hangs delays a comparison of the book generations by this much.
_COMPARISON_TIMEOUT_S = 0.25
# No proof covers a reported book generation, so a false one must not outlive its gateway for long.
_GENERATION_LIFETIME_S = 60
# An order stream samples one log height a second.
_MAX_UNANSWERED_HEIGHT_COUNT = FAILOVER_TIMEOUT_S + 1
_FAILOVER_ERROR_CODES = frozenset(
    {
        "chain_mismatch",
        "connection_failed",
        "history_gap",
        "internal",
        "outcome_unknown",
        "syncing",
        "unavailable",
        "unknown_cursor",
    }
)
# A proxy's error can have a `code` too, and says nothing about the outcome.
_ERROR_FIELDS = frozenset({"code", "message", "reason"})
_ERROR_CODES = (
    "body_too_large",
    "fill_pruned",
    "fill_void",
    "history_gap",
    "internal",
    "invalid_argument",
    "method_not_allowed",
    "not_found",
    "outcome_unknown",
    "rate_limited",
    "request_refused",
    "request_rejected",
    "syncing",
    "too_many_subscriptions",
    "transaction_failed",
    "unavailable",
    "unknown_cursor",
)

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
        self._chain_id, self._opener = chain_id, create_opener()
        self._checked_urls: set[str] = set()
        self._lock = threading.Lock()
        self.gateway_count = len(urls)
        # By URL, the `book_generation` of its last status, and the monotonic time of that.
        self._generations: dict[str, tuple[int, float]] = {}
        self.attempt_timeout_s = min(timeout_s, FAILOVER_TIMEOUT_S) if urls[1:] else timeout_s

    def get_book_generation(self) -> int:
        """Returns the highest that a gateway reports. One with a lower one follows a closed log."""
        min_time, reports = time.monotonic() - _GENERATION_LIFETIME_S, self._generations.copy()
        return max((it for it, read_at in reports.values() if read_at > min_time), default=0)

    def run_attempt(self, attempt: Callable[[str], T], timeout_s: float | None = None) -> T:
        """Calls `attempt` with the current URL, and moves on if that gateway is at fault."""
        url = self._urls[0]
        try:
            if url not in self._checked_urls:
                self._check_chain(url, timeout_s)
            return attempt(url)
        except GatewayError as error:
            self.report_error(url, error)
            raise

    def report_error(self, url: str, error: GatewayError) -> None:
        if error.code in _FAILOVER_ERROR_CODES:
            self.report_failure(url)

    def report_failure(self, url: str) -> None:
        with self._lock:
            if self._urls[0] == url:
                self._urls = [*self._urls[1:], url]

    def call_path(
        self, path: str, body: bytes | None = None, timeout_s: float | None = None
    ) -> Any:
        """`timeout_s` can only shorten `attempt_timeout_s`."""
        return self.run_attempt(lambda url: self._call_url(url + path, body, timeout_s), timeout_s)

    def convert_cursor(self, url: str, topic: str, cursor: str | None) -> str | None:
        """Returns a replacement for a `cursor` that `url` has refused as unknown, if one exists."""
        return convert_height_cursor(lambda it: self._call_url(url + it, None, None), topic, cursor)

    def select_gateway(
        self, timeout_s: float | None = None, needs_ledger: bool = True
    ) -> views.Status:
        """Moves to the first gateway that is ready, or else to the least stale one that answers.

        Returns its status. A stale gateway answers `/status` without an error.
        Without `needs_ledger`, a current order log suffices.
        """
        statuses: dict[str, views.Status] = {}
        errors: list[GatewayError] = []
        for url in self._urls:
            try:
                statuses[url] = self._read_compared_status(url, timeout_s)
            except GatewayError as error:
                if error.code == "chain_mismatch" and not (statuses or self._checked_urls):
                    raise
                errors.append(error)
            else:
                if statuses[url].is_ready or not (needs_ledger or statuses[url].is_log_stale):
                    break
        if not statuses:
            raise min(errors, key=lambda error: error.code == "chain_mismatch")
        url = max(statuses, key=lambda url: _rank_status(statuses[url]))
        with self._lock:
            index = self._urls.index(url)
            self._urls = self._urls[index:] + self._urls[:index]
        return statuses[url]

    def leave_failed_gateway(self, url: str, unanswered_heights: set[int] | None) -> bool:
        """Moves to another gateway with a current order log, if that of `url` is stale, or keeps
        growing while a request has no answer. Adds the log height to `unanswered_heights`."""
        if len(self._urls) == 1:
            return False
        try:
            status = self._read_compared_status(url, None)
            if unanswered_heights is not None:
                unanswered_heights.add(status.log_height)
            if len(unanswered_heights or ()) > _MAX_UNANSWERED_HEIGHT_COUNT:
                self.report_failure(url)
            elif not status.is_log_stale:
                return False
            return not self.select_gateway().is_log_stale and self._urls[0] != url
        except (CodecError, GatewayError):
            return False

    def _read_compared_status(self, url: str, timeout_s: float | None) -> views.Status:
        """Only the settlement chain shows a forced closure. A gateway that is cut off from it with
        the old matchers has an order log that still grows, so the other gateways are asked too."""
        status = self._read_status(url, timeout_s)
        if status.is_settlement_stale and not status.is_log_stale:
            others = [other for other in self._urls if other != url]
            wait([start_call(self._read_status, it, None) for it in others], _COMPARISON_TIMEOUT_S)
        # A gateway without an order log yet has the log time 0.
        if status.book_generation < self.get_book_generation() or not status.log_time_us:
            return replace(status, is_ready=False, is_log_stale=True)
        return status

    def _check_chain(self, url: str, timeout_s: float | None) -> None:
        self._read_status(url, timeout_s)

    def _read_status(self, url: str, timeout_s: float | None) -> views.Status:
        try:
            status = decode_json(views.Status, self._fetch_status(url, timeout_s))
        except CodecError as error:
            raise GatewayError("connection_failed", f"{url}/status: {error}") from error
        if status.chain_id != self._chain_id:
            message = f"{url} has chain ID {status.chain_id.hex()}; expected {self._chain_id.hex()}"
            raise GatewayError("chain_mismatch", message)
        self._checked_urls.add(url)
        self._generations[url] = status.book_generation, time.monotonic()
        return status

    def _fetch_status(self, url: str, timeout_s: float | None) -> Any:
        try:
            return self._call_url(url + "/status", None, timeout_s)
        except GatewayError as error:
            # Otherwise a wrong base path would make every account or topic absent.
            if error.code == "not_found":
                raise GatewayError("chain_mismatch", f"no gateway or relay is at {url}") from error
            raise

    def _call_url(self, url: str, body: bytes | None, timeout_s: float | None) -> Any:
        request = urllib.request.Request(url, body, {"Content-Type": "application/json"})
        timeout_s = min(timeout_s or self.attempt_timeout_s, self.attempt_timeout_s)
        try:
            try:
                with self._opener.open(request, timeout=timeout_s) as response:
                    return _read_json(response)
            except urllib.error.HTTPError as failure:
                with failure:
                    raise decode_error(_read_json(failure)) from None
        except (OSError, ValueError, http.client.HTTPException) as error:
            raise GatewayError("connection_failed", f"{url}: {error}") from error


class Relays(Gateways):
    """Servers of the streams only."""

    def convert_cursor(self, url: str, topic: str, cursor: str | None) -> str | None:
        return None

    def _check_chain(self, url: str, timeout_s: float | None) -> None:
        status = self._fetch_status(url, timeout_s)
        chain_id = status.get("chain_id") if isinstance(status, dict) else None
        if chain_id is None:
            raise GatewayError("unavailable", f"{url} has not reached a gateway")
        if chain_id != self._chain_id.hex():
            message = f"{url} has chain ID {chain_id}; expected {self._chain_id.hex()}"
            raise GatewayError("chain_mismatch", message)


def _rank_status(status: views.Status) -> tuple[int, ...]:
    current_chain_count = 2 - status.is_log_stale - status.is_settlement_stale
    heights = status.indexed_height, status.log_height
    return status.is_ready, status.book_generation, current_chain_count, *heights


def _read_json(response: Any) -> Any:
    content = bytearray()
    while chunk := response.read(1 << 20):
        content += chunk
        if len(content) > MAX_RESPONSE_BYTES:
            raise CodecError(f"the answer of {response.url} exceeds {MAX_RESPONSE_BYTES} bytes")
    return json.loads(content)


def get_stream_url(url: str) -> str:
    return "ws" + url.removeprefix("http") + "/stream"


def decode_error(body: Any) -> GatewayError:
    """Converts the gateway's error object. Any other body is an intermediary's failure."""
    if isinstance(body, dict) and body.keys() >= _ERROR_FIELDS and body["code"] in _ERROR_CODES:
        code, message = str(body["code"]), str(body.get("message"))
        retry_after_ms = body.get("retry_after_ms")
        retry_after_s = retry_after_ms / 1000 if isinstance(retry_after_ms, int) else 0
        details = body.get("details") if isinstance(body.get("details"), dict) else None
        return GatewayError(code, message, body.get("reason"), retry_after_s, details)
    return GatewayError("connection_failed", f"unexpected error body {body!r}")
