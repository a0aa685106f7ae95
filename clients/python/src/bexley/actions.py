"""Trading requests and their actions."""

from collections.abc import Iterable
from dataclasses import dataclass
from enum import IntEnum
from typing import TYPE_CHECKING, Any, ClassVar

from .codec import U16, U32, U64, Bytes32, Bytes64, Framed, UnixTime64
from .errors import CodecError
from .times import NANOSECOND_TIMES

if TYPE_CHECKING:
    from .session import Submission


def _refuse_nanoseconds(name: str, time: int | None) -> None:
    if isinstance(time, int) and int(time) in NANOSECOND_TIMES:
        raise CodecError(f"{name} {time} is in nanoseconds; it is a UnixTime in microseconds")


class Side(IntEnum):
    BUY = 0
    SELL = 1


class SelfTradeMode(IntEnum):
    CANCEL_MAKER = 0
    CANCEL_TAKER = 1
    CANCEL_BOTH = 2


@dataclass(frozen=True)
class Gtc:
    """Rests until it is filled or cancelled."""

    VARIANT_INDEX: ClassVar[int] = 0


@dataclass(frozen=True)
class GoodTillTime:
    """Rests until log time passes `expires_at`."""

    VARIANT_INDEX: ClassVar[int] = 1
    expires_at: UnixTime64

    def __post_init__(self) -> None:
        _refuse_nanoseconds("expires_at", self.expires_at)


@dataclass(frozen=True)
class Ioc:
    """Drops its remainder. A market order is an `Ioc` whose price is its cap."""

    VARIANT_INDEX: ClassVar[int] = 2


@dataclass(frozen=True)
class Fok:
    """Executes in full or is rejected."""

    VARIANT_INDEX: ClassVar[int] = 3


@dataclass(frozen=True)
class PostOnly:
    """Is rejected if it would cross the book."""

    VARIANT_INDEX: ClassVar[int] = 4


TimeInForce = Gtc | GoodTillTime | Ioc | Fok | PostOnly


@dataclass(frozen=True)
class Place:
    VARIANT_INDEX: ClassVar[int] = 0
    client_order_id: U64
    market: U16
    side: Side
    time_in_force: TimeInForce
    self_trade_mode: SelfTradeMode
    price_ticks: U64
    quantity_lots: U64


@dataclass(frozen=True)
class Amend:
    """`quantity_lots` is the new remaining quantity. To reduce an order, use `AmendTotal`."""

    VARIANT_INDEX: ClassVar[int] = 1
    client_order_id: U64
    market: U16
    price_ticks: U64
    quantity_lots: U64


@dataclass(frozen=True)
class Cancel:
    VARIANT_INDEX: ClassVar[int] = 2
    client_order_id: U64
    market: U16


@dataclass(frozen=True)
class CancelAll:
    """A `market` of `None` selects every market."""

    VARIANT_INDEX: ClassVar[int] = 3
    market: U16 | None = None


@dataclass(frozen=True)
class ScheduleCancelAll:
    """Replaces the scheduled cancel-all. A `trigger_at` of `None` removes it."""

    VARIANT_INDEX: ClassVar[int] = 4
    trigger_at: UnixTime64 | None

    def __post_init__(self) -> None:
        _refuse_nanoseconds("trigger_at", self.trigger_at)


@dataclass(frozen=True)
class Unlock:
    """Releases unreserved locked funds. It needs the owner key."""

    VARIANT_INDEX: ClassVar[int] = 5
    asset: U16
    amount: U64


@dataclass(frozen=True)
class AmendTotal:
    """Sets the most that the order fills in all, and cancels it if it has filled that much."""

    VARIANT_INDEX: ClassVar[int] = 6
    client_order_id: U64
    market: U16
    price_ticks: U64
    total_quantity_lots: U64


@dataclass(frozen=True)
class SessionHeader(Framed):
    """The last element of a request's actions. The client adds it, and it gets no result."""

    VARIANT_INDEX: ClassVar[int] = 7
    session_id: U64
    sequence: U64
    floor: U64
    requires_switch: bool


@dataclass(frozen=True)
class ScheduleSessionCancel(Framed):
    """Like `ScheduleCancelAll`, for the orders of this `Client`. It needs rules version 4."""

    VARIANT_INDEX: ClassVar[int] = 8
    trigger_at: UnixTime64 | None

    def __post_init__(self) -> None:
        _refuse_nanoseconds("trigger_at", self.trigger_at)


@dataclass(frozen=True)
class FenceAccount(Framed):
    """A `CancelAll` that also supersedes every session's earlier orders that are still in transit.
    It needs rules version 4."""

    VARIANT_INDEX: ClassVar[int] = 9


@dataclass(frozen=True)
class SuspendKey(Framed):
    """Makes the matchers refuse a trading key until a command with a nonce of at least `next_nonce`
    adds it again. It needs the owner key and rules version 4."""

    VARIANT_INDEX: ClassVar[int] = 10
    public_key: Bytes32
    next_nonce: U64


class TriggerDirection(IntEnum):
    ABOVE = 0
    BELOW = 1


@dataclass(frozen=True)
class Trigger:
    """A sell's stop-loss is `BELOW`, and its take-profit `ABOVE`. Both include `price_ticks`."""

    direction: TriggerDirection
    price_ticks: U64


@dataclass(frozen=True)
class PlaceWithOptions(Place, Framed):
    """It needs rules version 4. `oco_with` and `replaces` name an open order of the same market and
    side. `max_quote_atoms` needs an `Ioc`, whose `quantity_lots` may then be `2**64 - 1`."""

    VARIANT_INDEX: ClassVar[int] = 12
    trigger: Trigger | None = None
    oco_with: U64 | None = None
    replaces: U64 | None = None
    max_quote_atoms: U64 | None = None


@dataclass(frozen=True)
class MoveLocked(Framed):
    """Moves unreserved locked funds to another account of the family. It needs the owner key and
    rules version 4."""

    VARIANT_INDEX: ClassVar[int] = 11
    recipient: U32
    asset: U16
    amount: U64


@dataclass(frozen=True)
class CancelUnfilled(Framed):
    """Cancels an order that has no fill. It counts as an amend, and needs rules version 4."""

    VARIANT_INDEX: ClassVar[int] = 13
    client_order_id: U64
    market: U16


Action = (
    Place
    | Amend
    | Cancel
    | CancelAll
    | ScheduleCancelAll
    | Unlock
    | AmendTotal
    | SessionHeader
    | ScheduleSessionCancel
    | FenceAccount
    | SuspendKey
    | PlaceWithOptions
    | MoveLocked
    | CancelUnfilled
)


@dataclass(frozen=True)
class Request:
    book_generation: U32
    account: U32
    public_key: Bytes32
    request_id: U64
    expires_at: UnixTime64
    actions: list[Action]

    def get_session(self) -> SessionHeader | None:
        last = self.actions[-1] if self.actions else None
        return last if isinstance(last, SessionHeader) else None

    def get_actions(self) -> list[Action]:
        """Returns those that get a result, which excludes the session header."""
        return self.actions[:-1] if self.get_session() else self.actions

    def has_order(self) -> bool:
        """Returns whether it places, amends or unlocks. Any other counts as a cancel."""
        return has_order(self.actions)

    def list_client_order_ids(self) -> list[int]:
        order_actions = (Place, Amend, AmendTotal, Cancel, CancelUnfilled)
        return [it.client_order_id for it in self.actions if isinstance(it, order_actions)]


@dataclass(frozen=True)
class SignedRequest:
    request: Request
    signature: Bytes64

    if TYPE_CHECKING:
        submission: ClassVar[Submission | None]
    # Set by `Session.sign_request`. It is no field, so it is not encoded or compared.
    submission = None

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy or a pickle holds no key, and is sent as it is."""
        return SignedRequest, (self.request, self.signature)


def has_order(actions: Iterable[object]) -> bool:
    """Returns whether a session's floor can supersede one of `actions`."""
    return any(isinstance(it, (Place, Amend, AmendTotal, CancelUnfilled, Unlock)) for it in actions)
