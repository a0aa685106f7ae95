//! Values that JSON carries as strings.

use std::{fmt, num::ParseIntError, str::FromStr};

use bexley_types::{self as types, BookGeneration, MarketId};
use serde_with::{DeserializeFromStr, SerializeDisplay};
use utoipa::ToSchema;

/// An unsigned 64-bit integer in decimal. JSON numbers lose precision above 2^53.
#[derive(Clone, Copy, Debug, Default, DeserializeFromStr, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9]{1,20}$")]
pub struct Uint64(pub u64);

/// The feeds encode millions a second, for which `Display` is slow.
impl serde::Serialize for Uint64 {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(itoa::Buffer::new().format(self.0))
    }
}

impl fmt::Display for Uint64 {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for Uint64 {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

/// A signed integer in decimal.
#[derive(Clone, Copy, Debug, SerializeDisplay, DeserializeFromStr, ToSchema)]
#[schema(value_type = String, pattern = "^-?[0-9]{1,39}$")]
pub struct Int128(pub i128);

impl fmt::Display for Int128 {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for Int128 {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

super::json_types! {
    /// Microseconds on the ledger clock, which starts at 0 in the genesis block and pauses while
    /// the chain is halted. It is not a Unix time.
    #[derive(Copy)]
    pub struct LedgerTime(pub Uint64);
}

impl From<types::LedgerTime> for LedgerTime {
    fn from(time: types::LedgerTime) -> Self {
        Self(Uint64(time.0))
    }
}

/// `GENERATION-MARKET-SEQUENCE`. It is the same in every stream, query and proof.
#[derive(Clone, Copy, Debug, SerializeDisplay, DeserializeFromStr, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9]+-[0-9]+-[0-9]+$")]
pub struct FillId(pub types::FillId);

impl fmt::Display for FillId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let types::FillId { book_generation, market, fill_sequence } = self.0;
        write!(formatter, "{book_generation}-{market}-{fill_sequence}")
    }
}

impl FromStr for FillId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_id = || {
            let mut parts = text.splitn(3, '-');
            Some(types::FillId {
                book_generation: BookGeneration(parts.next()?.parse().ok()?),
                market: MarketId(parts.next()?.parse().ok()?),
                fill_sequence: parts.next()?.parse().ok()?,
            })
        };
        let describe_error = || format!("fill ID {text:?} is not GENERATION-MARKET-SEQUENCE");
        parse_id().map(Self).ok_or_else(describe_error)
    }
}

/// Defines a JSON enum with the same unit variants as a protocol enum.
macro_rules! mirror_enums {
    ($($name:ident($source:ty) { $($variant:ident),* })*) => {$(
        super::json_types! { #[derive(Copy)] pub enum $name { $($variant),* } }

        impl From<$source> for $name {
            fn from(value: $source) -> Self {
                type Source = $source;
                match value { $(Source::$variant { .. } => Self::$variant),* }
            }
        }
    )*};
}

mirror_enums! {
    Side(types::Side) { Buy, Sell }
    TimeInForce(types::TimeInForce) { Gtc, GoodTillTime, Ioc, Fok, PostOnly }
    SelfTradeMode(types::SelfTradeMode) { CancelMaker, CancelTaker, CancelBoth }
    OrderStatus(types::client_protocol::OrderStatus) { Resting, Filled, Cancelled, Expired, Rejected, Untriggered, Triggered }
    TriggerDirection(types::TriggerDirection) { Above, Below }
    WithdrawalStatus(types::WithdrawalStatus) { Pending, Paid, Refunded, MismatchedRefund, Untracked }
    ChangeKind(types::ChangeKind) { Deposit, Withdrawal, Refund, Transfer, Fill, Fee, Rebate }
    EpochStatus(types::EpochStatus) { Active, Sealed, Draining, Closed }
}

super::json_types! {
    /// An `auction` takes only orders that can rest, and its book may be crossed.
    #[derive(Copy)]
    pub enum MarketStatus {
        Open,
        CancelOnly,
        Halted,
        Auction,
    }
}

impl MarketStatus {
    pub fn new(status: types::MarketStatus, has_auction: bool) -> Self {
        match status {
            types::MarketStatus::Open if has_auction => Self::Auction,
            types::MarketStatus::Open => Self::Open,
            types::MarketStatus::CancelOnly => Self::CancelOnly,
            types::MarketStatus::Halted => Self::Halted,
        }
    }
}
