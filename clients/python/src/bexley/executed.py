"""A block's transactions with their outcomes, as far as it takes to decode them.

The variants of rules versions 1 to 3 have no length prefix, so finding a transaction in a block
needs the layout of each. Later ones are framed, and may be unknown.
"""

from dataclasses import dataclass, make_dataclass
from typing import Any, ClassVar, Union, get_args

from .certificates import AggregateCertificate
from .codec import U8, U16, U32, U64, Bytes32, Bytes64, Framed, UnknownVariant, to_snake_case
from .genesis import MatcherSet
from .transactions import KeyedIssuerOperation, KeyedOwnerOperation, Transaction, get_terms
from .validators import HandoverProof, ValidatorChange


def _define_struct(name: str, *field_types: Any, is_framed: bool = False, **namespace: int) -> Any:
    fields = [(f"field_{index}", field_type) for index, field_type in enumerate(field_types)]
    bases = (Framed,) if is_framed else ()
    return make_dataclass(name, fields, bases=bases, namespace=namespace, frozen=True)


def _define_variants(first_framed_index: int = 0xFF, /, **layouts: list[Any]) -> list[Any]:
    """Takes each variant's field types, in the order of docs/protocol.md."""
    return [
        _define_struct(
            name, *field_types, is_framed=index >= first_framed_index, VARIANT_INDEX=index
        )
        for index, (name, field_types) in enumerate(layouts.items())
    ]


def _define_union(variants: list[Any]) -> Any:
    return Union[*variants, UnknownVariant]


_ERROR_CODE_NAMES = """
    InvalidPublicKey AccountLimitReached DestinationTooLong UnknownTradingKey TradingKeyLimitReached
    DrainPeriodTooLong AssetLimitReached InvalidSymbol DuplicateSymbol MarketLimitReached
    IdenticalAssets ZeroMarketParameter FeeRateTooHigh UnexpectedEpoch ReusedBlsKey EpochNotActive
    EpochNotSealed ScheduleMismatch SealMismatch InvalidExpectedStatus EpochOfEarlierGeneration
    RulesNotActive RulesDowngrade UnsupportedRules TransactionExpired EmptyDestination ZeroAmount
    LockDeadlineTooLate DuplicateMarket MaxSupplyRequired InvalidAssetTerms MaxSupplyExceeded
    UnprintableDestination MultiplierTooHigh AllowanceLimitReached InvalidValidatorChange
    InvalidValidatorSet UnexpectedReport UnexpectedHandover InvalidGovernors ZeroLimit
    MarketDelisted OwnerKeyInUse InvalidArchives InvalidKeyLimits InvalidReferencePrice
    UnknownFeeTier TieredAccountLimitReached InvalidReference UnknownWithdrawal WithdrawalResolved
    ResolvedRunLimitReached SequenceRequired InvalidRetention IdempotencyKeyLimitReached
    RefundMismatch OpenWithdrawalLimitReached EncryptionKeyMismatch InvalidCiphertext InvalidLease
    ZeroTimeout ClosureCancelLimitReached InvalidRegions InvalidListingChangeCount
    TooManyAvailableAssets InvalidSubaccountName SubaccountLimitReached ParentAccountRequired
    InvalidPauseDuration InvalidPausedMarketCount PauseBudgetExhausted PauseTooFrequent
    InvalidAuctionRules NoMarketToPause
"""
_ERROR_CODES = _define_variants(52, **{name: [] for name in _ERROR_CODE_NAMES.split()})
# These errors and codes consume no sequence and no idempotency key.
_REFUSALS = frozenset(
    {
        "already_executed",
        "idempotency_key_conflict",
        "idempotency_key_limit_reached",
        "invalid_retention",
        "sequence_ahead",
        "sequence_required",
        "sequence_used",
        "transaction_expired",
        "unauthorized",
    }
)
_DETAIL_NAMES = {
    "insufficient_funds": ["required", "available"],
    "invalid_argument": ["reason"],
    "unknown_account": ["account"],
    "unknown_asset": ["asset"],
    "unknown_market": ["market"],
}
_ASSET = [str, U8, Bytes32]
_FEE_RATES = [U32, U32]
_MARKET = [U16, U16, U64, U64, U64, U64, *_FEE_RATES, U8]
_ARCHIVE = _define_struct("ArchiveNode", Bytes32, str, str)
_OPERATIONS = _define_variants(
    ListAsset=_ASSET,
    ListMarket=_MARKET,
    SetFeeRates=[U16, *_FEE_RATES],
    SetMarketStatus=[U16, U8],
    ScheduleMatchers=[MatcherSet],
    CloseEpoch=[U64, U8, U64],
    ActivateRules=[U16, U64],
    ListAssetWithTerms=[*_ASSET, U64, U8],
    SetAllowance=[U32 | None, U32],
    ScheduleValidators=[ValidatorChange],
    SetGovernors=[list[Bytes32], U16],
    SetIssuer=[U16, Bytes32 | None],
    SetFeeAccount=[U32],
    SetLimits=[U32, U64],
    DelistMarket=[U16],
    SetArchives=[U8, list[_ARCHIVE]],  # type: ignore[valid-type]
    SetMarketLimits=[U16, U64, U32 | None, U32 | None, U32],
    SetReferencePrice=[U16, U64],
    SetFeeTier=[U8, *_FEE_RATES],
    AssignFeeTier=[U8 | None, list[U32]],
    ListMarketWithPrice=[*_MARKET, U64],
)
_EXPIRING_OPERATION = _define_struct(
    "ExpiringOperation", U64, _define_union(_OPERATIONS), VARIANT_INDEX=0xFF
)
_APPROVAL = _define_struct("Approval", Bytes32, Bytes64)
_GOVERNANCE = _define_struct(
    "Governance",
    U64,
    _define_union([*_OPERATIONS, _EXPIRING_OPERATION]),
    list[_APPROVAL],  # type: ignore[valid-type]
    VARIANT_INDEX=2,
)
_SEAL_FIELDS = [U64, Bytes32, U64, Bytes32, list[Bytes32], U64, Bytes32, AggregateCertificate]
_SEAL = _define_struct("Seal", *_SEAL_FIELDS, VARIANT_INDEX=3)
_READINESS = _define_struct("Readiness", Bytes32, U64, U64, Bytes64, VARIANT_INDEX=4)
_HANDOVER = _define_struct("Handover", HandoverProof, VARIANT_INDEX=5)
_EFFECTS = _define_variants(
    5,
    Applied=[],
    Deposited=[U32],
    AssetListed=[U16],
    MarketListed=[U16],
    Withdrawn=[U64],
    SubaccountCreated=[U32],
)
_ACCOUNT_EFFECTS = (_EFFECTS[1], _EFFECTS[5])
_ERRORS = _define_variants(
    13,
    InvalidSignature=[],
    Unauthorized=[],
    SequenceUsed=[U64],
    SequenceAhead=[U64],
    UnknownAccount=[U32],
    UnknownAsset=[U16],
    UnknownMarket=[U16],
    InsufficientFunds=[U64, U64],
    SupplyOverflow=[],
    InvalidArgument=[str],
    EpochConflict=[str],
    Rejected=[_define_union(_ERROR_CODES)],
    AllowanceExceeded=[U64],
    AlreadyExecuted=[U64],
    IdempotencyKeyConflict=[U64],
)

AnyTransaction: Any = _define_union(
    [*get_args(Transaction), _GOVERNANCE, _SEAL, _READINESS, _HANDOVER]
)
_Effect: Any = _define_union(_EFFECTS)
_Error: Any = _define_union(_ERRORS)


@dataclass(frozen=True)
class Failure:
    VARIANT_INDEX: ClassVar[int] = 0
    error: _Error

    def get_reason(self) -> str:
        """Returns the protocol's name of the error, such as `insufficient_funds`."""
        return to_snake_case(type(self.error).__name__)

    def get_details(self) -> dict[str, str]:
        """Returns the error's fields as a gateway names them."""
        if self.get_reason() == "rejected":
            return {"code": to_snake_case(type(self.error.field_0).__name__)}
        names = _DETAIL_NAMES.get(self.get_reason(), [])
        return dict(zip(names, map(str, vars(self.error).values()), strict=False))


@dataclass(frozen=True)
class Success:
    VARIANT_INDEX: ClassVar[int] = 1
    effect: _Effect


@dataclass(frozen=True)
class ExecutedTransaction:
    transaction: AnyTransaction
    outcome: Failure | Success

    def has_consumed_sequence(self) -> bool:
        """Also covers an idempotency key. A leader can include a copy too early or again. Such a
        copy decides nothing, and neither does an error of a later release, which may be one."""
        if isinstance(self.outcome, Success):
            return True
        reason, error = self.outcome.get_reason(), self.outcome.error
        terms = get_terms(self.transaction) if isinstance(self.transaction, Transaction) else None
        if reason == "unknown_account" and isinstance(terms, KeyedOwnerOperation):
            return bool(error.field_0 != terms.account)
        if reason == "unknown_asset":
            return not isinstance(terms, KeyedIssuerOperation)
        name = self.outcome.get_details().get("code", reason)
        return name not in _REFUSALS and name != to_snake_case(UnknownVariant.__name__)

    def get_account(self) -> int | None:
        """Returns the account that a deposit credited, or the sub-account that was created."""
        if isinstance(self.outcome, Success) and isinstance(self.outcome.effect, _ACCOUNT_EFFECTS):
            return int(self.outcome.effect.field_0)
        return None
