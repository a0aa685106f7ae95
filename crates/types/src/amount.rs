//! Asset quantities and fee arithmetic.

use std::{fmt, num::ParseIntError, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

/// Implements Serde through `Display` and `FromStr`.
macro_rules! serialize_as_string {
    ($name:ident) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                <String as serde::Deserialize>::deserialize(input)?
                    .parse()
                    .map_err(serde::de::Error::custom)
            }
        }
    };
}
pub(crate) use serialize_as_string;

/// Fee rates are in parts per million.
pub const FEE_RATE_DENOMINATOR: u32 = 1_000_000;

/// An asset quantity in atoms. It has no `Add` or `Sub`, so callers handle overflow.
/// In JSON it is a decimal string, because JSON numbers lose precision above 2^53.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Amount(pub u64);

impl Amount {
    pub const ZERO: Self = Self(0);

    #[must_use]
    #[inline]
    pub fn checked_add(self, addend: Self) -> Option<Self> {
        self.0.checked_add(addend.0).map(Self)
    }

    #[must_use]
    #[inline]
    pub fn checked_sub(self, subtrahend: Self) -> Option<Self> {
        self.0.checked_sub(subtrahend.0).map(Self)
    }

    #[must_use]
    #[inline]
    pub fn saturating_sub(self, subtrahend: Self) -> Self {
        Self(self.0.saturating_sub(subtrahend.0))
    }

    /// Returns the fee on a received amount: rounded up, and never above `self`.
    #[must_use]
    #[inline]
    pub fn compute_fee(self, rate_ppm: u32) -> Self {
        let denominator = u64::from(FEE_RATE_DENOMINATOR);
        let rate = u64::from(rate_ppm).min(denominator);
        Self(self.0 / denominator * rate + (self.0 % denominator * rate).div_ceil(denominator))
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for Amount {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

serialize_as_string!(Amount);
