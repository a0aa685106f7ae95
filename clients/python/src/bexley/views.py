"""The gateway's answers. Each is an unverified claim."""

from dataclasses import dataclass, field, replace

from .actions import SelfTradeMode, Side, Trigger
from .codec import LedgerTime64, UnixTime64

# The bits of a log height above these are its book generation.
GENERATION_HEIGHT_BITS = 40


@dataclass(frozen=True)
class Status:
    chain_id: bytes
    is_ready: bool
    book_generation: int
    height: int
    indexed_height: int
    log_height: int
    log_settlement_height: int
    server_time_us: UnixTime64
    log_time_us: UnixTime64
    ledger_clock_us: LedgerTime64
    settlement_time_us: UnixTime64
    is_log_stale: bool
    is_settlement_stale: bool


@dataclass(frozen=True)
class Rules:
    rules_version: int
    ledger_lease_us: int | None


@dataclass(frozen=True)
class Asset:
    asset: int
    symbol: str
    decimals: int
    supply: int
    next_deposit_sequence: int
    issuer_key: bytes | None = None
    encryption_key: bytes | None = None


@dataclass(frozen=True)
class Market:
    market: int
    symbol: str
    base_asset: int
    quote_asset: int
    tick_size: str | None
    lot_size: str
    maker_fee_ppm: int
    taker_fee_ppm: int
    status: str
    min_notional: int


@dataclass(frozen=True)
class PriceBand:
    min_sell_price_ticks: int
    max_buy_price_ticks: int


@dataclass(frozen=True)
class PriceBands:
    """A kind of key with no band trades at any price."""

    reference_price_ticks: int | None
    trading_key: PriceBand | None
    owner_key: PriceBand | None


@dataclass(frozen=True)
class Auction:
    """What it would trade if it ended now. `price_ticks` is `None` if no orders cross."""

    ends_at_us: UnixTime64
    price_ticks: int | None
    volume_lots: int


@dataclass(frozen=True)
class AuctionStatus:
    """`breaker_price_ticks` are the lowest and the highest price that do not trip the breaker."""

    auction: Auction | None
    duration_us: int | None
    breaker_price_ticks: list[int] | None
    time_us: UnixTime64


@dataclass(frozen=True)
class FeeTier:
    tier: int
    maker_fee_ppm: int
    taker_fee_ppm: int


@dataclass(frozen=True)
class Book:
    """Each level is `[price_ticks, quantity_lots]`, best price first."""

    sequence: int
    bids: list[list[int]]
    asks: list[list[int]]


@dataclass(frozen=True)
class Balance:
    asset: int
    available: int
    locked: int
    reserved: int
    pending: int


@dataclass(frozen=True)
class ListedKey:
    public_key: bytes


@dataclass(frozen=True)
class Account:
    account: int
    owner_key: bytes
    next_nonce: int
    lock_deadline_us: LedgerTime64
    balances: list[Balance]
    cancel_all_time_us: UnixTime64 | None
    fee_tier: FeeTier | None
    # 0 if the gateway has no order log: `reserved`, `pending` and the scheduled cancel are unknown.
    log_height: int | None
    trading_keys: list[ListedKey] | None = None


@dataclass(frozen=True)
class Order:
    client_order_id: int
    market: int
    side: Side
    time_in_force: str
    self_trade_mode: SelfTradeMode
    price_ticks: int
    quantity_lots: int
    filled_lots: int
    resting_lots: int
    status: str
    # Only an `untriggered` order has these.
    trigger: Trigger | None = None
    oco_with: int | None = None

    @property
    def is_open(self) -> bool:
        return self.status in ("resting", "untriggered", "triggered")


@dataclass(frozen=True)
class OrderList:
    orders: list[Order]


@dataclass(frozen=True)
class OrderLookup:
    """`time_us` is the log time of the answer, and `sequence` its log height."""

    order: Order | None
    time_us: UnixTime64
    sequence: int
    # No `order` shows only that none closed after this time. A gateway of release 0.3.3 omits it.
    absent_after_us: UnixTime64 | None = None

    @property
    def book_generation(self) -> int:
        """The answer says nothing about the requests of another one."""
        return self.sequence >> GENERATION_HEIGHT_BITS


@dataclass(frozen=True)
class ActionResult:
    """`type` determines which fields are set: see `ActionResult` in `/openapi.json`."""

    type: str
    filled_lots: int | None
    resting_lots: int | None
    first_fill_sequence: int | None
    fill_count: int | None
    order_count: int | None
    receipt_sequence: int | None
    reason: str | None
    message: str | None
    details: dict[str, str] = field(default_factory=dict, hash=False)
    filled_quote: int | None = None
    replaced_filled_lots: int | None = None
    # Set if a late cancel-all or fence left orders of later requests of its session open.
    spared_count: int | None = None


@dataclass(frozen=True)
class Subaccount:
    account: int
    name: str


@dataclass(frozen=True)
class AccountSettings:
    """`subaccounts` are those of the account's family, and `parent` is set for a sub-account."""

    cancel_after_closure_us: int | None = None
    has_automatic_lock: bool = False
    parent: int | None = None
    subaccounts: list[Subaccount] = field(default_factory=list, hash=False)


@dataclass(frozen=True)
class FinalReceipt:
    """It moved funds only if `status` is `settled`. A forced closure makes it `void`."""

    status: str
    height: int
    book_generation: int


class ReceiptSequence(int):
    """A `receipt_sequence` from an ack. The next `book_generation` can reuse its value."""

    book_generation: int


@dataclass(frozen=True)
class RequestAck:
    log_height: int
    results: list[ActionResult]

    def __post_init__(self) -> None:
        for index, result in enumerate(self.results):
            if result.receipt_sequence is not None:
                sequence = ReceiptSequence(result.receipt_sequence)
                sequence.book_generation = self.log_height >> GENERATION_HEIGHT_BITS
                self.results[index] = replace(result, receipt_sequence=sequence)


@dataclass(frozen=True)
class RequestLookup:
    """`status` is `executed`, with the `ack`, or `pending`, `never_executed` or `unknown`."""

    status: str
    ack: RequestAck | None
    time_us: UnixTime64
    sequence: int


@dataclass(frozen=True)
class OrderRecord:
    """`None` means unknown for `status`, `filled_quote` and `created_us`."""

    order_id: str
    client_order_id: int
    session_id: int | None
    market: int
    side: Side
    time_in_force: str
    expires_at_us: UnixTime64 | None
    self_trade_mode: SelfTradeMode
    price_ticks: int
    quantity_lots: int
    filled_lots: int
    resting_lots: int
    status: str | None
    filled_quote: int | None
    created_us: UnixTime64 | None
    updated_us: UnixTime64
    sequence: int
    close_reason: str | None
    rejection_reason: str | None
    is_repeat: bool
    trigger: Trigger | None = None
    oco_with: int | None = None


@dataclass(frozen=True)
class OrderHistoryGap:
    """A period that the gateway has not recorded. An order that closed in it may be missing."""

    after_sequence: int
    after_us: UnixTime64
    to_sequence: int
    to_us: UnixTime64


@dataclass(frozen=True)
class OrderHistoryPage:
    orders: list[OrderRecord]
    next_cursor: str | None
    gaps: list[OrderHistoryGap]
    time_us: UnixTime64
    sequence: int


@dataclass(frozen=True)
class Encoded:
    borsh: bytes


@dataclass(frozen=True)
class TransactionLookup:
    proof: bytes


@dataclass(frozen=True)
class TransactionHeight:
    height: int


@dataclass(frozen=True)
class Payment:
    digest: bytes
    failure_reason: str | None = None


@dataclass(frozen=True)
class PaymentLookup:
    payment: Payment | None
    time_us: UnixTime64
    succeeded_keys: list[str] | None = None


@dataclass(frozen=True)
class StreamPage:
    cursor: str
