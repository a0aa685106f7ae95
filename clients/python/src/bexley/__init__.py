"""Sign, trade, stream and verify proofs on a Bexley exchange."""

from .actions import (
    Action,
    Amend,
    AmendTotal,
    Cancel,
    CancelAll,
    FenceAccount,
    Fok,
    GoodTillTime,
    Gtc,
    Ioc,
    Place,
    PostOnly,
    ScheduleCancelAll,
    ScheduleSessionCancel,
    SelfTradeMode,
    Side,
    SuspendKey,
    Unlock,
)
from .client import Client
from .errors import (
    ActionError,
    BexleyError,
    CodecError,
    GatewayError,
    LockDeadlineError,
    ProofError,
    RequestOutcomeUnknownError,
    TransactionOutcomeUnknownError,
)
from .genesis import GenesisHeader
from .order_stream import OrderStream
from .receipts import Fill, FillId
from .session_switch import SessionSwitch
from .signing import SigningKey
from .stream import Message, Subscription
from .times import DAY_US, LedgerTime, UnixTime
from .trader import PlacedOrder, Trader
from .transactions import (
    Deposit,
    KeyLimit,
    Lock,
    RevokeTradingKey,
    SetLockDeadline,
    TradingKey,
    Transfer,
    Withdraw,
    compute_transaction_digest,
)
from .verifier import VerifiedFill, VerifiedTransaction, Verifier

__all__ = [
    "DAY_US",
    "Action",
    "ActionError",
    "Amend",
    "AmendTotal",
    "BexleyError",
    "Cancel",
    "CancelAll",
    "Client",
    "CodecError",
    "Deposit",
    "FenceAccount",
    "Fill",
    "FillId",
    "Fok",
    "GatewayError",
    "GenesisHeader",
    "GoodTillTime",
    "Gtc",
    "Ioc",
    "KeyLimit",
    "LedgerTime",
    "Lock",
    "LockDeadlineError",
    "Message",
    "OrderStream",
    "Place",
    "PlacedOrder",
    "PostOnly",
    "ProofError",
    "RequestOutcomeUnknownError",
    "RevokeTradingKey",
    "ScheduleCancelAll",
    "ScheduleSessionCancel",
    "SelfTradeMode",
    "SessionSwitch",
    "SetLockDeadline",
    "Side",
    "SigningKey",
    "Subscription",
    "SuspendKey",
    "Trader",
    "TradingKey",
    "TransactionOutcomeUnknownError",
    "Transfer",
    "UnixTime",
    "Unlock",
    "VerifiedFill",
    "VerifiedTransaction",
    "Verifier",
    "Withdraw",
    "compute_transaction_digest",
]
