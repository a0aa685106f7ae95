"""The accounts' scheduled cancels, which a forced closure discards with the books."""

import threading
from collections.abc import Sequence

from .actions import Action, Place, Request, ScheduleCancelAll


class CancelSchedules:
    """Makes an order fail until a failure has reported the closure. It is thread-safe."""

    def __init__(self) -> None:
        # By account, the `book_generation` and `trigger_at` of the last signed schedule.
        self._schedules: dict[int, tuple[int, int]] = {}
        self._lock = threading.Lock()

    def select_generation(
        self, account: int, actions: Sequence[Action], generation: int, log_time: int
    ) -> int:
        """Returns `generation`, or for an order that of the account's unexpired schedule."""
        with self._lock:
            for action in actions:
                if isinstance(action, ScheduleCancelAll):
                    self._schedules[account] = (generation, action.trigger_at or 0)
            schedule_generation, trigger_at = self._schedules.get(account, (generation, 0))
        has_order = any(isinstance(action, Place) for action in actions)
        return schedule_generation if has_order and trigger_at > log_time else generation

    def record_failure(self, request: Request, generation: int) -> None:
        """Removes the account's schedule if it and `request` are from before `generation`."""
        with self._lock:
            schedule = self._schedules.get(request.account)
            if schedule and schedule[0] <= request.book_generation < generation:
                del self._schedules[request.account]
