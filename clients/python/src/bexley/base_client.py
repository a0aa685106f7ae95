"""What a `Client`'s parts share: gateway calls, clocks, rules and the verifier."""

import json
import threading
import time
import urllib.parse
from collections.abc import Callable, Collection, Sequence
from pathlib import Path
from typing import Any, TypeVar

from . import views
from .anchor import AnchorFile
from .chain_clock import ChainClock, ClaimedTime, is_ahead
from .codec import decode_json
from .errors import (
    BexleyError,
    GatewayError,
    UnknownValidatorEpochError,
)
from .gateways import FAILOVER_TIMEOUT_S, Gateways
from .genesis import GenesisHeader
from .session import (
    FIRST_RULES_VERSION_WITH_SESSIONS,
    Session,
)
from .signing import SigningKey
from .stream import RETRY_INTERVAL_S, TEMPORARY_ERROR_CODES
from .threads import PeriodicRead
from .times import LedgerTime, UnixTime
from .verifier import Verifier

# An index that is further behind its gateway has an old ledger clock.
_MAX_INDEX_LAG_BLOCKS = 100
_RULES_READ_INTERVAL_S = 2
_ANCHOR_CHECK_INTERVAL_S = 60

_Result = TypeVar("_Result")


class BaseClient:
    def __init__(
        self,
        gateway_url: str | Sequence[str],
        genesis: GenesisHeader,
        timeout_s: float,
        anchor_directory: str | Path | None,
        min_rules_version: int,
        session_id: int | None,
        max_anchor_age_days: float,
    ) -> None:
        self.timeout_s = timeout_s
        self._min_height = self._min_log_height = 0
        self._rules_version, self._min_rules_version = 1, min_rules_version
        # The longest that any gateway has reported, since the matchers may lack a reduction.
        self._max_lease_us = 0
        self._counter_lock = threading.Lock()
        self._genesis, self._verifier = genesis, Verifier(genesis)
        self._handover_lock = threading.Lock()
        self._clock = ChainClock()
        self._claimed_time: ClaimedTime | None = None
        self._book_generation = 0
        self._is_refresh_due = False
        self._refresh_lock = threading.Lock()
        self.session = Session(session_id, lambda: self._clock.get_log_time())
        self.session.is_active = min_rules_version >= FIRST_RULES_VERSION_WITH_SESSIONS
        self._rules_read = PeriodicRead(
            lambda: self._record_rules(self._call("/rules", None, FAILOVER_TIMEOUT_S)),
            _RULES_READ_INTERVAL_S,
        )
        # By public key. They sign only the expired copies that look up a request's ack, and the
        # commitments that identify an encrypted destination.
        self.trader_keys: dict[bytes, SigningKey] = {}
        self.chain_id = self._verifier.chain_id
        directory = anchor_directory or genesis.directory
        self._anchor = (
            AnchorFile(Path(directory), self._verifier, max_anchor_age_days) if directory else None
        )
        self._anchor_renewal = PeriodicRead(self._renew_anchor, _ANCHOR_CHECK_INTERVAL_S)
        urls = [gateway_url] if isinstance(gateway_url, str) else gateway_url
        self._gateways = Gateways(urls, self.chain_id, timeout_s)

    def get_json(self, path: str, **parameters: int | str) -> Any:
        """Returns the JSON of any `GET` under `/v1`, such as `/markets/0/candles`."""
        return self._call_with_retries(path + "?" + urllib.parse.urlencode(parameters))

    def get_status(self) -> views.Status:
        """Moves to a gateway that is ready. Without one, it returns the least stale status."""
        return self._retry_call(self._read_status)

    def get_log_time(self) -> UnixTime:
        """Returns the time from which to compute an expiry: the local one, unless the order log
        is ahead of that, or over 2 s behind."""
        self._refresh_if_due()
        return self._clock.get_log_time()

    def get_settlement_time(self) -> UnixTime:
        """Like `get_log_time`, for the chain on which a transaction expires."""
        self._refresh_if_due()
        return self._clock.get_settlement_time()

    def refresh_log_clock(self, status: views.Status) -> None:
        """Needs a proof, or a false gateway could obtain requests that are valid much later."""
        self._retry_call(lambda: self._read_clock(status))

    def get_ledger_time(self) -> LedgerTime:
        """Returns the ledger clock, from which a lock deadline is computed."""
        status = self._wait_for_status(_has_current_ledger, "a current ledger")
        self.refresh_log_clock(status)
        # It is at most the time since genesis, so a false gateway cannot lock funds for years.
        max_time = max(self._clock.get_settlement_time() - self._genesis.timestamp, 0)
        return min(status.ledger_clock_us, LedgerTime(max_time))

    def get_rules_version(self) -> int:
        """Returns the highest version that a gateway has reported, since none is ever undone."""
        self._record_rules(self.get_json("/rules"))
        return self._rules_version

    def detect_sessions(self) -> None:
        """Makes one attempt, since a cancel must be possible while no ledger is current."""
        if not self.session.is_active:
            self._rules_read.run_now()

    def require_rules_version(self, version: int, feature: str) -> None:
        if self._rules_version < version and (reported := self.get_rules_version()) < version:
            message = f"{feature} needs rules version {version}; the chain has {reported}"
            raise GatewayError("invalid_argument", message, "rules_not_active")

    def _record_rules(self, body: Any) -> None:
        rules = decode_json(views.Rules, body)
        with self._counter_lock:
            self._rules_version = max(self._rules_version, rules.rules_version)
            self._max_lease_us = max(self._max_lease_us, rules.ledger_lease_us or 0)
        if rules.rules_version >= FIRST_RULES_VERSION_WITH_SESSIONS:
            self.session.is_active = True
        self.session.is_rules_version_unknown = False

    def wait_for_matchers(self) -> None:
        """Waits until the order log includes this client's transactions, such as a lock."""
        self._wait_for_status(
            lambda status: status.log_settlement_height >= self._min_height,
            f"an order log that has reached settlement height {self._min_height}",
        )

    def wait_for_next_block(self) -> None:
        """Makes later reads include every transaction that was final before the call."""
        first = self.get_status()
        min_time = max(first.server_time_us, first.settlement_time_us + 1)
        self._wait_for_status(
            lambda status: status.settlement_time_us >= min_time,
            f"a settlement block with a timestamp of at least {min_time}",
        )

    def _read_status(
        self, timeout_s: float | None = None, needs_ledger: bool = True
    ) -> views.Status:
        requested_at = time.monotonic()
        status = self._gateways.select_gateway(timeout_s, needs_ledger)
        claimed_us = max(status.server_time_us, status.log_time_us)
        self._claimed_time = ClaimedTime(claimed_us, requested_at)
        acked_generation = self._min_log_height >> views.GENERATION_HEIGHT_BITS
        self._book_generation = max(status.book_generation, acked_generation)
        return status

    def _wait_for_status(
        self, is_expected: Callable[[views.Status], bool], description: str
    ) -> views.Status:
        deadline = time.monotonic() + self.timeout_s
        while not is_expected(status := self.get_status()):
            if time.monotonic() > deadline:
                raise GatewayError("unavailable", f"no gateway has {description}")
            time.sleep(RETRY_INTERVAL_S)
        return status

    def _read_clock(self, status: views.Status, timeout_s: float | None = None) -> None:
        times = (0, 0)
        if is_ahead(max(status.log_time_us, status.settlement_time_us)):
            try:
                proof = decode_json(views.Encoded, self._call("/time/proof", None, timeout_s)).borsh
                times = self._run_verifier(lambda: self._verifier.verify_time_proof(proof))
            except GatewayError as error:
                if error.code != "not_found":
                    raise
        self._clock = ChainClock(*times, self._claimed_time)

    def _refresh_if_due(self) -> None:
        """After a failure it keeps the last values, which may still serve for a cancel."""
        with self._refresh_lock:
            if self._is_refresh_due or self._clock.is_outdated():
                self._is_refresh_due = False
                try:
                    self._read_clock(self._read_status(FAILOVER_TIMEOUT_S), FAILOVER_TIMEOUT_S)
                except BexleyError:
                    self._clock = self._clock.postpone_refresh()

    def _run_verifier(self, verify: Callable[[], _Result]) -> _Result:
        """Follows the validators to the proof's epoch, if that is new."""
        try:
            return verify()
        except UnknownValidatorEpochError as error:
            with self._handover_lock:
                while (epoch := self._verifier.get_validator_epoch()) < error.epoch:
                    body = self.get_json(f"/validators/handovers/{epoch}")
                    if not (page := decode_json(list[views.Encoded], body)):
                        raise
                    for handover in page:
                        self._verifier.add_handover(handover.borsh)
                if self._anchor:
                    self._anchor.store_anchor()
        return verify()

    def _renew_anchor(self) -> None:
        """Only a block of the newest validators shows that they have not retired."""
        if self._anchor and self._anchor.is_renewal_due():
            body = self._call("/time/proof", None, FAILOVER_TIMEOUT_S)
            proof = decode_json(views.Encoded, body).borsh
            _, block_time = self._run_verifier(lambda: self._verifier.verify_time_proof(proof))
            with self._handover_lock:
                self._anchor.store_anchor(block_time)

    def _read(self, path: str, **parameters: int | str) -> Any:
        return self.get_json(path, min_log_height=self._min_log_height, **parameters)

    def _call_with_retries(
        self,
        path: str,
        extra_codes: Collection[str] = (),
        timeout_s: float | None = None,
        borsh: bytes | None = None,
    ) -> Any:
        return self._retry_call(lambda: self._call(path, borsh), extra_codes, timeout_s)

    def _retry_call(
        self,
        call: Callable[[], _Result],
        extra_codes: Collection[str] = (),
        timeout_s: float | None = None,
    ) -> _Result:
        deadline = time.monotonic() + (timeout_s or self.timeout_s)
        while True:
            try:
                return call()
            except GatewayError as error:
                is_temporary = error.code in TEMPORARY_ERROR_CODES or error.code in extra_codes
                if not is_temporary or time.monotonic() > deadline:
                    raise
            time.sleep(RETRY_INTERVAL_S)

    def _call(self, path: str, borsh: bytes | None = None, timeout_s: float | None = None) -> Any:
        self._anchor_renewal.start_if_due()
        body = None if borsh is None else json.dumps({"borsh": borsh.hex()}).encode()
        return self._gateways.call_path(path, body, timeout_s)


def _has_current_ledger(status: views.Status) -> bool:
    """If a current order log has no later settlement block, the ledger clock is paused."""
    is_paused = not status.is_log_stale and status.log_settlement_height <= status.height
    is_indexed = status.height - status.indexed_height <= _MAX_INDEX_LAG_BLOCKS
    return is_indexed and (is_paused or not status.is_settlement_stale)
