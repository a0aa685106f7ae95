"""The part of `Client` that finds orders, and decides the requests that got no ack."""

import time
from dataclasses import replace

from . import views
from .actions import Place, Request, SignedRequest
from .codec import decode_json
from .errors import (
    GatewayError,
    RequestOutcomeUnknownError,
)
from .session import (
    MAX_REQUEST_LIFETIME_US,
)
from .stream import RETRY_INTERVAL_S
from .trading_client import DEFINITE_ERROR_CODES, LAST_ATTEMPT_TIMEOUT_S, TradingClient
from .unresolved import OrderAttempts, can_execute


class OrderLookupClient(TradingClient):
    def get_order_history(self, account: int, **parameters: int | str) -> views.OrderHistoryPage:
        """`parameters` are the gateway's: `after`, `before`, `updated_after`, `skip_gaps`,
        `client_order_id` and `limit`. An order that is missing in one of the page's `gaps` is
        unknown, not absent. After the error `history_gap`, the next call asks the next gateway."""
        body = self._read(f"/accounts/{account}/order-history", **parameters)
        return decode_json(views.OrderHistoryPage, body)

    def get_request_status(self, signed: SignedRequest) -> views.RequestLookup:
        """Sends nothing to the matchers. Only `never_executed` permits signing it again."""
        request = signed.request
        body = self.get_json(
            f"/accounts/{request.account}/requests/{request.request_id}",
            book_generation=request.book_generation,
            expires_at_us=request.expires_at,
        )
        lookup = decode_json(views.RequestLookup, body)
        with self._counter_lock:
            self._min_log_height = max(self._min_log_height, lookup.sequence)
        return lookup

    def get_order(
        self, account: int, client_order_id: int, *, placed_after_us: int | None = None
    ) -> views.OrderLookup:
        """If this client's request for the order got no ack, this can wait until that has expired,
        and returns no earlier closed order with the same ID. `RequestOutcomeUnknownError` means
        that the matchers may have forgotten the order, or show an earlier one instead.

        With `placed_after_us`, it also raises that unless the gateway's records reach back so far.
        """
        deadline, unresolved = time.monotonic() + self.timeout_s, self.unresolved_requests
        while True:
            attempts = unresolved.find_by_order(account, client_order_id)
            body = self._read(f"/accounts/{account}/orders/{client_order_id}")
            lookup = decode_json(views.OrderLookup, body)
            changes = unresolved.list_changes(account, client_order_id)
            if not lookup.order:
                for signed in changes:
                    self._check_retention(signed.request, lookup)
            if not attempts:
                self._check_generation(account, client_order_id, lookup)
            if not lookup.order:
                self._check_absence(account, client_order_id, lookup, placed_after_us)
            resolved = self._resolve_lookup(attempts, lookup) if attempts else lookup
            is_open = lookup.order and lookup.order.is_open
            excluded = lookup if resolved and lookup.order and not resolved.order else None
            has_live_change = any(can_execute(it.request, lookup) for it in changes)
            may_change = has_live_change and (is_open or excluded)
            cancels = lookup.order and unresolved.list_cancel_alls(account, lookup.order.market)
            may_cancel = is_open and any(can_execute(it.request, lookup) for it in cancels or [])
            if resolved and not (may_change or may_cancel):
                if attempts or changes or cancels:
                    # It replaces their acks, so later reads must include it.
                    with self._counter_lock:
                        self._min_log_height = max(self._min_log_height, lookup.sequence)
                if excluded and attempts and attempts.requests:
                    self._check_unchanged(changes, attempts, lookup)
                if not attempts or unresolved.record_decision(
                    account, client_order_id, attempts, excluded
                ):
                    unresolved.remove_expired_changes(account, client_order_id, lookup)
                    return resolved
            if time.monotonic() > deadline:
                message = "the order log has not reached the request's expires_at"
                cause = GatewayError("unavailable", message)
                raise RequestOutcomeUnknownError([client_order_id], cause)
            time.sleep(RETRY_INTERVAL_S)

    def _check_generation(self, account: int, order_id: int, lookup: views.OrderLookup) -> None:
        """A forced closure discards the orders whose retention has not ended."""
        min_expiry = lookup.time_us - self._genesis.parameters.result_retention_us
        for generation, expires_at in self._acked_expiries.get(account, {}).copy().items():
            if not lookup.order and generation < lookup.book_generation and expires_at > min_expiry:
                cause = GatewayError("not_found", f"book_generation {generation} has ended")
                raise RequestOutcomeUnknownError([order_id], cause)

    def _check_absence(
        self, account: int, order_id: int, lookup: views.OrderLookup, placed_after_us: int | None
    ) -> None:
        """Raises if the order may be missing only because the gateway's records start too late."""
        start_time = lookup.absent_after_us
        if start_time is None:
            # A gateway of release 0.3.3 has no history, and its manual defines no order as absent.
            start_time = lookup.time_us + -self._genesis.parameters.result_retention_us
            is_forgotten = False
        else:
            is_forgotten = self.unresolved_requests.has_acked_order(
                account, order_id
            ) and not self.unresolved_requests.find_by_order(account, order_id)
        if is_forgotten or (placed_after_us is not None and placed_after_us < start_time):
            message = f"the gateway has no record of an order that closed before {start_time}"
            raise RequestOutcomeUnknownError([order_id], GatewayError("not_found", message))

    def _resolve_lookup(
        self, attempts: OrderAttempts, lookup: views.OrderLookup
    ) -> views.OrderLookup | None:
        """Returns `None` while one of `attempts` can still execute."""
        order, requests = lookup.order, [signed.request for signed in attempts.requests]
        if not requests:
            if not order or order != attempts.earlier_order:
                return lookup
            if lookup.time_us < attempts.decided_at + self._genesis.parameters.result_retention_us:
                return replace(lookup, order=None)
            message = f"it did not execute, and this is an earlier or an equal later order: {order}"
            cause = GatewayError("not_found", message)
            raise RequestOutcomeUnknownError([order.client_order_id], cause)
        has_retry = len(requests) > 1 or attempts.retry_results
        if order and attempts.is_id_reused is False and not has_retry:
            return lookup
        is_pending = any(can_execute(request, lookup) for request in requests)
        first = min(requests, key=lambda request: request.book_generation)
        if not order:
            self._check_retention(first, lookup)
        elif order.is_open:
            if attempts.retry_results or self._describe_forgotten_request(first, lookup):
                return lookup
        elif not is_pending and self._is_earlier_order(order, attempts, lookup):
            return replace(lookup, order=None)
        return None if is_pending else lookup

    def _describe_forgotten_request(
        self, request: Request, lookup: views.OrderLookup
    ) -> str | None:
        """Returns why the matchers no longer have the result of `request`, or `None` if they do."""
        retention_end = request.expires_at + self._genesis.parameters.result_retention_us
        if lookup.book_generation > request.book_generation:
            return f"book_generation {request.book_generation} has ended"
        earliest_time = request.expires_at - MAX_REQUEST_LIFETIME_US
        start_time = None if lookup.order else lookup.absent_after_us
        if start_time is not None and start_time < earliest_time:
            return None  # The gateway's history would have its order.
        if lookup.time_us >= retention_end:
            return f"result_retention_us ended at {retention_end}"
        return None

    def _check_retention(self, request: Request, lookup: views.OrderLookup) -> None:
        if reason := self._describe_forgotten_request(request, lookup):
            message = f"{reason}, so only the account's fills can show it"
            if lookup.order:
                message += f"; the ID's last order may be another request's: {lookup.order}"
            cause = GatewayError("not_found", message)
            raise RequestOutcomeUnknownError(request.list_client_order_ids(), cause)

    def _is_earlier_order(
        self, closed: views.Order, attempts: OrderAttempts, lookup: views.OrderLookup
    ) -> bool:
        """Returns whether no request in `attempts` has executed. It raises unless `closed` is the
        order of the last one that filled or rested, or of any if none did."""
        if attempts.is_id_reused is False and closed.filled_lots:
            return False
        cause = GatewayError("not_found", f"the lookup may show an earlier order: {closed}")
        mismatch = RequestOutcomeUnknownError([closed.client_order_id], cause)
        # A retry that did nothing can replace the record of an attempt that filled.
        has_executed = is_ineffective = False
        for signed in reversed(attempts.requests):
            if retry_result := attempts.retry_results.get(signed.request.request_id):
                has_executed = True
                is_ineffective = is_ineffective or _may_have_placed(retry_result, closed)
            # No earlier order had the ID, and no retry accounts for `closed`.
            is_first = attempts.is_id_reused is False and signed is attempts.requests[0]
            if is_first and not (is_ineffective or attempts.is_truncated):
                return False
            self._check_retention(signed.request, lookup)
            for result in reversed(self._fetch_order_results(signed, closed.client_order_id)):
                is_match = _may_have_placed(result, closed)
                if result.filled_lots or result.resting_lots:
                    if is_ineffective or not is_match:
                        raise mismatch
                    return False
                has_executed, is_ineffective = True, is_ineffective or is_match
        if attempts.is_truncated or (has_executed and not is_ineffective):
            raise mismatch
        return not has_executed

    def _check_unchanged(
        self, changes: list[SignedRequest], absent: OrderAttempts, lookup: views.OrderLookup
    ) -> None:
        """Raises if one of the expired `changes` may have closed the order of `lookup`."""
        for signed in (it for it in changes if it not in absent.requests):
            self._check_retention(signed.request, lookup)
            ack = self._fetch_retained_ack(signed)
            if ack and any(result.type != "error" for result in ack.results):
                message = f"an amend or cancel executed, but no order was placed: {lookup.order}"
                cause = GatewayError("not_found", message)
                raise RequestOutcomeUnknownError(signed.request.list_client_order_ids(), cause)

    def _fetch_retained_ack(self, expired: SignedRequest) -> views.RequestAck | None:
        """A resend of an expired request executes nothing, and gets its retained ack."""
        try:
            return self._retry_call(lambda: self._post_request(expired, LAST_ATTEMPT_TIMEOUT_S))
        except GatewayError as error:
            if error.code in DEFINITE_ERROR_CODES:
                return None
            order_ids = expired.request.list_client_order_ids()
            raise RequestOutcomeUnknownError(order_ids, error) from error

    def _fetch_order_results(
        self, expired: SignedRequest, order_id: int
    ) -> list[views.ActionResult]:
        if not (ack := self._fetch_retained_ack(expired)):
            return []
        return [
            result
            for action, result in zip(expired.request.actions, ack.results, strict=False)
            if isinstance(action, Place) and action.client_order_id == order_id
        ]


def _may_have_placed(result: views.ActionResult, closed: views.Order) -> bool:
    """A rejection or an unfilled `ioc` does not replace the record of an earlier order."""
    if result.type == "error":
        return closed.status == "rejected"
    return bool(result.resting_lots) or (result.filled_lots or 0) == closed.filled_lots
