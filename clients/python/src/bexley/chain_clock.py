"""The times from which sequences, triggers and expiries are computed."""

import time
from dataclasses import dataclass, field, replace

from .times import UnixTime

# A smaller difference between two clocks leaves a request most of its lifetime.
_TOLERANCE_US = 2_000_000
_REFRESH_INTERVAL_S = 5


def is_ahead(chain_time: int) -> bool:
    return chain_time > UnixTime.now() + _TOLERANCE_US


@dataclass(frozen=True)
class ClaimedTime:
    """The time in a gateway's status. It needs no proof, because it only lowers the local one."""

    time_us: int
    # The monotonic time before the status was requested, so that no latency makes it too low.
    requested_at: float

    def estimate_time(self) -> UnixTime:
        return UnixTime(self.time_us + (time.monotonic() - self.requested_at) * 1e6)


@dataclass(frozen=True)
class ChainClock:
    """Each time is that of a verified header, or 0. The local clock applies unless it is lower, or
    for the order log, unless it is far above `claimed_time`."""

    log_time: int = 0
    settlement_time: int = 0
    claimed_time: ClaimedTime | None = None
    read_at: float = field(default_factory=lambda: time.monotonic())

    def get_log_time(self) -> UnixTime:
        now = UnixTime.now()
        estimate = self.claimed_time.estimate_time() if self.claimed_time else now
        local_time = estimate if now > estimate + _TOLERANCE_US else now
        return max(local_time, self._advance_time(self.log_time))

    def get_settlement_time(self) -> UnixTime:
        return max(UnixTime.now(), self._advance_time(self.settlement_time))

    def is_outdated(self) -> bool:
        if time.monotonic() - self.read_at <= _REFRESH_INTERVAL_S:
            return False
        error_us = self.claimed_time.estimate_time() - UnixTime.now() if self.claimed_time else 0
        return bool(self.log_time or self.settlement_time) or abs(error_us) > _TOLERANCE_US

    def postpone_refresh(self) -> "ChainClock":
        """Returns a clock with the same times that is not outdated."""
        return replace(
            self,
            log_time=self.log_time and self._advance_time(self.log_time),
            settlement_time=self.settlement_time and self._advance_time(self.settlement_time),
            read_at=time.monotonic(),
        )

    def _advance_time(self, chain_time: int) -> UnixTime:
        """A chain that is ahead of the true time advances at half speed."""
        return UnixTime(chain_time + (time.monotonic() - self.read_at) * 1e6 / 2)
