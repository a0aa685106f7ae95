"""The times from which expiries are computed."""

import time
from dataclasses import dataclass, field

from .times import UnixTime

# A smaller lead of a chain's time leaves a request most of its lifetime.
_MIN_LEAD_US = 2_000_000
_REFRESH_INTERVAL_S = 5


def is_ahead(chain_time: int) -> bool:
    return chain_time > UnixTime.now() + _MIN_LEAD_US


@dataclass(frozen=True)
class ChainClock:
    """Each time is that of a verified header, or 0. The local clock applies unless it is lower."""

    log_time: int = 0
    settlement_time: int = 0
    read_at: float = field(default_factory=lambda: time.monotonic())

    def get_log_time(self) -> UnixTime:
        return self._advance_time(self.log_time)

    def get_settlement_time(self) -> UnixTime:
        return self._advance_time(self.settlement_time)

    def is_outdated(self) -> bool:
        is_old = time.monotonic() - self.read_at > _REFRESH_INTERVAL_S
        return is_old and bool(self.log_time or self.settlement_time)

    def postpone_refresh(self) -> "ChainClock":
        """Returns a clock with the same times that is not outdated."""
        elapsed_us = round((time.monotonic() - self.read_at) * 1e6)
        times = (self.log_time, self.settlement_time)
        return ChainClock(*(chain_time and chain_time + elapsed_us // 2 for chain_time in times))

    def _advance_time(self, chain_time: int) -> UnixTime:
        """A chain that is ahead of the true time advances at half speed."""
        elapsed_us = (time.monotonic() - self.read_at) * 1e6
        return max(UnixTime.now(), UnixTime(chain_time + elapsed_us / 2))
