"""One checker per promise. Each yields a message for every violation in a History."""

from collections.abc import Callable, Iterator

from ..history import History
from . import blocks, certificates, ledger, recovery, streams, trading

CHECKERS: dict[str, Callable[[History], Iterator[str]]] = {
    "agreement": blocks.check_agreement,
    "hash_chain": blocks.check_hash_chain,
    "payloads": blocks.check_payloads,
    "at_most_once": blocks.check_at_most_once,
    "finality": certificates.check_finality,
    "batch_certificates": certificates.check_batch_certificates,
    "stream_order": streams.check_stream_order,
    "extracts": streams.check_extracts,
    "receipt_outcomes": ledger.check_receipt_outcomes,
    "transactions": ledger.check_transactions,
    "balances": ledger.check_balances,
    "supply": ledger.check_supply,
    "acks": trading.check_acks,
    "expiry": trading.check_expiry,
    "fills": trading.check_fills,
    "book_views": trading.check_book_views,
    "monotonic_reads": recovery.check_monotonic_reads,
    "catch_up": recovery.check_catch_up,
    "exits": recovery.check_exits,
    "liveness": recovery.check_liveness,
}
