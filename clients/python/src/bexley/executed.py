"""A block's transactions with their outcomes, as far as it takes to decode them.

Transactions have no length prefix, so finding one in a block needs the layout of every kind.
"""

from dataclasses import dataclass, make_dataclass
from typing import Any, ClassVar, Union, get_args

from .certificates import AggregateCertificate
from .codec import U8, U16, U32, U64, Bytes32, Bytes64, to_snake_case
from .genesis import MatcherSet
from .transactions import SignedDeposit, SignedIssuerCommand, SignedOwnerCommand, Transaction
from .validators import HandoverProof, ValidatorChange


def _define_struct(name: str, *field_types: Any, **namespace: int) -> Any:
    fields = [(f"field_{index}", field_type) for index, field_type in enumerate(field_types)]
    return make_dataclass(name, fields, namespace=namespace, frozen=True)


def _define_variants(**layouts: list[Any]) -> list[Any]:
    """Takes each variant's field types, in the order of docs/protocol.md."""
    return [
        _define_struct(name, *field_types, VARIANT_INDEX=index)
        for index, (name, field_types) in enumerate(layouts.items())
    ]


def _define_union(variants: list[Any]) -> Any:
    return Union[*variants]


_TRANSACTION_EXPIRED_CODE = 24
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
    Applied=[], Deposited=[U32], AssetListed=[U16], MarketListed=[U16], Withdrawn=[U64]
)
_DEPOSITED = _EFFECTS[1]
_ERRORS = _define_variants(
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
    Rejected=[U8],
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


@dataclass(frozen=True)
class Success:
    VARIANT_INDEX: ClassVar[int] = 1
    effect: _Effect


@dataclass(frozen=True)
class ExecutedTransaction:
    transaction: AnyTransaction
    outcome: Failure | Success

    def has_consumed_sequence(self) -> bool:
        """A leader can include a copy too early or again. Such a copy decides nothing."""
        if isinstance(self.outcome, Success):
            return True
        reason, transaction = self.outcome.get_reason(), self.transaction
        if reason == "unknown_account" and isinstance(transaction, SignedOwnerCommand):
            return bool(self.outcome.error.field_0 != transaction.command.account)
        if reason == "rejected":
            return bool(self.outcome.error.field_0 != _TRANSACTION_EXPIRED_CODE)
        if reason == "unknown_asset":
            return not isinstance(transaction, (SignedDeposit, SignedIssuerCommand))
        return reason not in ("unauthorized", "sequence_used", "sequence_ahead")

    def get_credited_account(self) -> int | None:
        if isinstance(self.outcome, Success) and isinstance(self.outcome.effect, _DEPOSITED):
            return int(self.outcome.effect.field_0)
        return None
