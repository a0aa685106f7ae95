"""One checker per promise. Each yields a message for every violation in a History."""

from collections.abc import Callable, Iterator

from ..history import History
from . import (
    adapter,
    allowances,
    blocks,
    certificates,
    closures,
    freshness,
    gateway,
    governance,
    ledger,
    programs,
    recovery,
    sessions,
    streams,
    trading,
)

CHECKERS: dict[str, Callable[[History], Iterator[str]]] = {
    "agreement": blocks.check_agreement,
    "hash_chain": blocks.check_hash_chain,
    "payloads": blocks.check_payloads,
    "at_most_once": blocks.check_at_most_once,
    "finality": certificates.check_finality,
    "batch_certificates": certificates.check_batch_certificates,
    "validator_epochs": governance.check_validator_epochs,
    "rules_versions": governance.check_rules_versions,
    "stream_order": streams.check_stream_order,
    "extracts": streams.check_extracts,
    "archives": streams.check_archives,
    "receipt_outcomes": ledger.check_receipt_outcomes,
    "transactions": ledger.check_transactions,
    "balances": ledger.check_balances,
    "supply": ledger.check_supply,
    "acks": trading.check_acks,
    "expiry": trading.check_expiry,
    "fills": trading.check_fills,
    "book_views": trading.check_book_views,
    "freshness": freshness.check_freshness,
    "session_order": sessions.check_session_order,
    "session_answers": sessions.check_session_answers,
    "program_payments": programs.check_program_payments,
    "program_orders": programs.check_program_orders,
    "allowances": allowances.check_allowances,
    "closures": closures.check_closures,
    "outcome_unknown": closures.check_outcome_unknown,
    "gateway_streams": gateway.check_gateway_streams,
    "gateway_pages": gateway.check_gateway_pages,
    "gateway_statuses": gateway.check_gateway_statuses,
    "gateway_void_fills": gateway.check_gateway_void_fills,
    "gateway_requests": gateway.check_gateway_requests,
    "gateway_books": gateway.check_gateway_books,
    "gateway_balances": gateway.check_gateway_balances,
    "adapter_trades": adapter.check_adapter_trades,
    "adapter_quantities": adapter.check_adapter_quantities,
    "adapter_orders": adapter.check_adapter_orders,
    "monotonic_reads": recovery.check_monotonic_reads,
    "catch_up": recovery.check_catch_up,
    "exits": recovery.check_exits,
    "liveness": recovery.check_liveness,
}
GOVERNANCE_CHECKERS = ("finality", "validator_epochs", "rules_versions")
SESSION_CHECKERS = ("session_order", "session_answers")
PROGRAM_CHECKERS = ("program_payments", "program_orders")
