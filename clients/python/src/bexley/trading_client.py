"""The part of `Client` that submits requests."""

import contextlib
import time
from collections.abc import Sequence
from concurrent.futures import Future, wait
from dataclasses import replace

from . import views
from .actions import Action, Request, SignedRequest
from .base_client import BaseClient
from .codec import decode_json, encode_borsh
from .errors import (
    BexleyError,
    CodecError,
    GatewayError,
    RequestOutcomeUnknownError,
)
from .gateways import FAILOVER_TIMEOUT_S
from .order_stream import OrderStream
from .resent_orders import ResentOrders
from .schedules import CancelSchedules
from .session import (
    Position,
    get_sent_form,
    start_submission,
)
from .signing import SigningDomain
from .stream import RETRY_INTERVAL_S, TEMPORARY_ERROR_CODES
from .threads import start_call
from .times import UnixTime
from .unresolved import UnresolvedRequests

_AMBIGUOUS_ERROR_CODES = frozenset({"connection_failed", "internal", "outcome_unknown"})
DEFINITE_ERROR_CODES = frozenset({"request_refused", "request_rejected"})
# After these, the book generation or the log's time may have changed.
_REFRESH_ERROR_CODES = frozenset({"outcome_unknown", "request_refused", "request_rejected"})
# A request's last attempt ends within `result_retention_us`, so that a lookup can follow.
LAST_ATTEMPT_TIMEOUT_S = 10
# More lookups than this share a WebSocket.
_LOOKUP_THREAD_COUNT = 64
_RESEND_STATUS_INTERVAL_S = 1


class TradingClient(BaseClient):
    def __init__(self) -> None:
        # By account and book generation, the greatest `expires_at` of the acked requests.
        self._acked_expiries: dict[int, dict[int, int]] = {}
        self.unresolved_requests = UnresolvedRequests()
        self._resent_orders = ResentOrders()
        self._schedules = CancelSchedules()
        self._resend_status_due_at = 0.0

    def get_book_generation(self) -> int:
        """Returns the generation to sign for. It is read again after a request has failed."""
        self._refresh_if_due()
        return max(self._book_generation, self._gateways.get_book_generation())

    def select_book_generation(self, account: int, actions: Sequence[Action]) -> int:
        """Like `get_book_generation`, but no order passes a forced closure that has discarded the
        account's scheduled cancel, until one of the account's requests has failed."""
        self._anchor_renewal.start_if_due()
        if not self.session.is_active:
            self._rules_read.start_if_due()
        generation, log_time = self.get_book_generation(), self.get_log_time()
        return self._schedules.select_generation(account, actions, generation, log_time)

    def open_order_stream(self) -> OrderStream:
        """Opens a connection that submits requests without waiting for each ack."""
        timeout_s = self._gateways.attempt_timeout_s

        def open_stream(url: str) -> OrderStream:
            def record_error(signed: SignedRequest, error: GatewayError) -> GatewayError:
                self._gateways.report_error(url, error)
                return self._record_request_error(signed, error)

            return OrderStream(
                url,
                timeout_s,
                self._check_resend,
                self._record_ack,
                record_error,
                self._resent_orders.add_requests,
                lambda heights: self._gateways.leave_failed_gateway(url, heights),
            )

        return self._retry_call(lambda: self._gateways.run_attempt(open_stream))

    def submit_request(self, signed: SignedRequest) -> views.RequestAck:
        """Sends the same bytes until they get an answer or expire, so they execute at most once."""
        if first_ack := self._check_resend(get_sent_form(signed)):
            return first_ack
        # Concurrent HTTP calls may overtake each other, so each is its own channel.
        sent, finish_submission = start_submission(signed, channel=object())
        try:
            return self._retry_request(sent)
        finally:
            finish_submission()

    def submit_reserved_request(
        self, signed: SignedRequest, position: Position
    ) -> views.RequestAck:
        """Submits a new result of `Trader.sign_actions`, at a `position` of its session."""
        assert signed.submission
        signed.submission.position = position
        return self.submit_request(signed)

    def _retry_request(self, signed: SignedRequest) -> views.RequestAck:
        request = signed.request
        while True:
            is_last = (
                self._clock.get_log_time() + FAILOVER_TIMEOUT_S * 1_000_000 > request.expires_at
            )
            try:
                ack = self._post_request(
                    signed, LAST_ATTEMPT_TIMEOUT_S if is_last else FAILOVER_TIMEOUT_S
                )
                self._record_ack(request, ack)
            except GatewayError as error:
                failure = self._record_request_error(signed, error)
                is_temporary = error.code in TEMPORARY_ERROR_CODES | _AMBIGUOUS_ERROR_CODES
                # A matcher can lag behind the activation of sessions.
                if error.reason == "unsupported_action" and request.get_session():
                    is_temporary = self.session.is_active
                # Both a gateway with a stale order log and a forced closure cause this code.
                if error.code == "outcome_unknown":
                    is_temporary = self.get_book_generation() <= request.book_generation
                    self._schedules.record_failure(request, self._book_generation)
                retry_at = self._clock.get_log_time() + round(error.retry_after_s * 1e6)
                if retry_at > request.expires_at or not is_temporary:
                    if failure is error:
                        raise
                    raise failure from error
                time.sleep(max(RETRY_INTERVAL_S, error.retry_after_s))
            else:
                return ack

    def _post_request(self, signed: SignedRequest, timeout_s: float) -> views.RequestAck:
        borsh = encode_borsh(signed)
        try:
            ack = decode_json(views.RequestAck, self._call("/requests", borsh, timeout_s))
        except CodecError as error:
            raise GatewayError("connection_failed", f"the answer is no ack: {error}") from error
        if len(ack.results) != (action_count := len(signed.request.get_actions())):
            message = f"the ack has {len(ack.results)} results for {action_count} actions"
            raise GatewayError("connection_failed", message)
        return ack

    def _record_ack(self, request: Request, ack: views.RequestAck) -> None:
        """Refuses the ack of a closed log, whose orders are gone and whose fills may be void."""
        if request.book_generation < self._gateways.get_book_generation():
            message = f"the ack is of book_generation {request.book_generation}, which has ended"
            raise GatewayError("outcome_unknown", message)
        with self._counter_lock:
            self._min_log_height = max(self._min_log_height, ack.log_height)
            expiries = self._acked_expiries.setdefault(request.account, {})
            generation = request.book_generation
            expiries[generation] = max(expiries.get(generation, 0), request.expires_at)
        self.unresolved_requests.record_ack(request, ack)
        self._resent_orders.record_ack(request, ack)

    def _check_resend(self, signed: SignedRequest) -> views.RequestAck | None:
        """Like `ResentOrders.check_resend`, but retries the lookups until `signed` expires."""

        def fetch_acks(requests: list[Request]) -> set[int]:
            lifetime_s = (signed.request.expires_at - self._clock.get_log_time()) / 1e6
            timeout_s = max(lifetime_s, RETRY_INTERVAL_S)
            self._retry_call(lambda: self._fetch_acks(requests), _AMBIGUOUS_ERROR_CODES, timeout_s)
            return {request.account for request in requests}

        if signed.request in self.unresolved_requests and self._gateways.gateway_count > 1:
            self._compare_generations()
        try:
            return self._resent_orders.check_resend(
                signed.request, fetch_acks, lambda: self._clock.get_log_time()
            )
        except GatewayError as error:
            if ack := self._resent_orders.find_ack(signed.request):
                return ack
            raise self._record_request_error(signed, error) from None

    def _compare_generations(self) -> None:
        """The failure that causes a resend may be the partition that caused a forced closure."""
        if time.monotonic() >= self._resend_status_due_at:
            with contextlib.suppress(BexleyError):
                self._read_status(FAILOVER_TIMEOUT_S, needs_ledger=False)
            self._resend_status_due_at = time.monotonic() + _RESEND_STATUS_INTERVAL_S

    def _fetch_acks(self, requests: list[Request]) -> None:
        """Records the acks of those that have executed. It leaves in `requests` only those whose
        lookup failed, or whose key is not in `trader_keys`."""
        status = self._read_status(FAILOVER_TIMEOUT_S, needs_ledger=False)
        if status.is_log_stale:
            raise GatewayError("unavailable", "no gateway has a current order log", "stale")
        min_expiry = status.log_time_us - self._genesis.parameters.result_retention_us
        retained = [
            request
            for request in requests
            if request.book_generation >= status.book_generation and request.expires_at > min_expiry
        ]
        originals = [request for request in retained if request.public_key in self.trader_keys]
        futures = self._submit_copies(originals, status.log_time_us)
        requests[:] = [it for it in retained if it.public_key not in self.trader_keys]
        failure = None
        for request, future in zip(originals, futures, strict=True):
            try:
                self._record_ack(request, future.result())
            except GatewayError as error:
                if error.code not in DEFINITE_ERROR_CODES:
                    requests.append(request)
                    failure = error
        if failure:
            raise failure

    def _submit_copies(
        self, requests: list[Request], log_time: int
    ) -> list[Future[views.RequestAck]]:
        """Sends expired copies, which cannot execute, but get the ack of their `request_id`."""

        def sign_copy(request: Request) -> SignedRequest:
            # A session header is invalid with an expiry before its sequence.
            expires_at = UnixTime(min(request.expires_at, log_time - 1))
            copy = replace(request, expires_at=expires_at, actions=request.get_actions())
            key = self.trader_keys[request.public_key]
            return SignedRequest(copy, key.sign_value(SigningDomain.REQUEST, self.chain_id, copy))

        def submit_on_stream(url: str) -> list[Future[views.RequestAck]]:
            with OrderStream(url, FAILOVER_TIMEOUT_S) as stream:
                futures = [stream.submit_request(sign_copy(request)) for request in requests]
                wait(futures, FAILOVER_TIMEOUT_S)
            return futures

        if len(requests) > _LOOKUP_THREAD_COUNT:
            return self._gateways.run_attempt(submit_on_stream)
        return [
            start_call(self._post_request, sign_copy(it), FAILOVER_TIMEOUT_S) for it in requests
        ]

    def _record_request_error(self, signed: SignedRequest, error: GatewayError) -> GatewayError:
        """Returns the exception for the caller. A refusal describes only one attempt."""
        request = signed.request
        if error.reason == "unsupported_action":
            self.session.is_rules_version_unknown = False
        if error.code in _REFRESH_ERROR_CODES:
            self._is_refresh_due = True
            self._schedules.record_failure(request, self._book_generation)
        if error.code in _AMBIGUOUS_ERROR_CODES:
            self.unresolved_requests.add_request(signed)
        # Another request's lookup may have found its ack.
        if request in self.unresolved_requests or self._resent_orders.find_ack(request):
            return RequestOutcomeUnknownError(request.list_client_order_ids(), error)
        return error
