"""Cancel-on-disconnect: a dead-man's switch for one session's orders in one account."""

import threading
import time
from collections.abc import Callable
from typing import Self

from .actions import Action, ScheduleSessionCancel
from .client import Client
from .errors import BexleyError

_RENEWALS_PER_TIMEOUT = 4
_CHECK_INTERVAL_S = 0.25


class SessionSwitch:
    """It is armed when the constructor returns. `last_error` is set while renewals fail."""

    def __init__(
        self, client: Client, account: int, submit: Callable[[Action], object], timeout_s: float
    ) -> None:
        if timeout_s < _RENEWALS_PER_TIMEOUT * _CHECK_INTERVAL_S:
            raise ValueError(f"timeout_s {timeout_s} is below 1")
        if account in client.session.switched_accounts:
            raise ValueError(f"this Client already renews a switch for account {account}")
        self.last_error: BexleyError | None = None
        self._client, self._account, self._submit = client, account, submit
        self._timeout_s = timeout_s
        self._is_closed = threading.Event()
        self._renew_switch()
        client.session.switched_accounts.add(account)
        self._thread = threading.Thread(target=self._run_renewals, daemon=True)
        self._thread.start()

    def close(self) -> None:
        """Stops the renewals, so the switch fires within `timeout_s`."""
        if not self._is_closed.is_set():
            self._is_closed.set()
            self._thread.join()
            self._client.session.switched_accounts.discard(self._account)

    def _renew_switch(self) -> None:
        started_at, generation = time.monotonic(), self._client.get_book_generation()
        trigger_at = self._client.get_log_time() + round(self._timeout_s * 1e6)
        self._submit(ScheduleSessionCancel(trigger_at))
        self._generation = generation
        self._renew_at = started_at + self._timeout_s / _RENEWALS_PER_TIMEOUT

    def _run_renewals(self) -> None:
        while not self._is_closed.wait(_CHECK_INTERVAL_S):
            # A forced closure discards the switch.
            is_discarded = self._client.get_book_generation() != self._generation
            if is_discarded or time.monotonic() >= self._renew_at:
                try:
                    self._renew_switch()
                    self.last_error = None
                except BexleyError as error:
                    self.last_error = error

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
