"""Sign, trade, stream and verify proofs on a Bexley exchange."""

from .actions import (
    Action,
    Amend,
    Cancel,
    CancelAll,
    Fok,
    GoodTillTime,
    Gtc,
    Ioc,
    Place,
    PostOnly,
    ScheduleCancelAll,
    SelfTradeMode,
    Side,
    Unlock,
)
from .client import Client
from .errors import ActionError, BexleyError, CodecError, GatewayError, ProofError
from .genesis import GenesisHeader
from .receipts import Fill, FillId
from .signing import SigningKey
from .stream import Message, Subscription
from .trader import PlacedOrder, Trader
from .transactions import (
    Deposit,
    Lock,
    RevokeTradingKey,
    SetLockDeadline,
    TradingKey,
    Transfer,
    Withdraw,
)
from .verifier import VerifiedFill, Verifier

__all__ = [
    "Action",
    "ActionError",
    "Amend",
    "BexleyError",
    "Cancel",
    "CancelAll",
    "Client",
    "CodecError",
    "Deposit",
    "Fill",
    "FillId",
    "Fok",
    "GatewayError",
    "GenesisHeader",
    "GoodTillTime",
    "Gtc",
    "Ioc",
    "Lock",
    "Message",
    "Place",
    "PlacedOrder",
    "PostOnly",
    "ProofError",
    "RevokeTradingKey",
    "ScheduleCancelAll",
    "SelfTradeMode",
    "SetLockDeadline",
    "Side",
    "SigningKey",
    "Subscription",
    "Trader",
    "TradingKey",
    "Transfer",
    "Unlock",
    "VerifiedFill",
    "Verifier",
    "Withdraw",
]
