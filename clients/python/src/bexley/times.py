"""The two clocks. Both count microseconds, and a field of one refuses a value of the other."""

import time
from typing import Self

DAY_US = 86_400_000_000
# The years 2001 to 2128 in the unit of `time.time_ns`. As microseconds, they are never reached.
NANOSECOND_TIMES = range(10**18, 5 * 10**18)


class _Time(int):
    def __add__(self, duration_us: int) -> Self:
        total = int(self) + duration_us
        # A sum with a float stays a float, which no field accepts.
        return type(self)(total) if isinstance(total, int) else total

    __radd__ = __add__


class UnixTime(_Time):
    """Microseconds since 1970. Requests, orders and trading keys expire by it."""

    @classmethod
    def now(cls) -> Self:
        return cls(time.time_ns() // 1000)


class LedgerTime(_Time):
    """Microseconds on the ledger clock, which starts at genesis and pauses with the validators.

    Locks expire by it. `Client.get_ledger_time` returns its value.
    """
