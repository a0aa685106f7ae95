//! Fee rates, maker rebates and fee tiers.
//!
//! A rebate is a part of the same fill's taker fee, so it needs no funds of the fee account.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Amount, FEE_RATE_DENOMINATOR, RulesVersion, wire_types};

/// The limit on accounts that belong to a fee tier.
pub const MAX_TIERED_ACCOUNT_COUNT: usize = 65_536;

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct FeeRates {
    /// Negative for a rebate, from rules version 2 on.
    #[serde(serialize_with = "serialize_rate", deserialize_with = "deserialize_rate")]
    pub maker_ppm: i32,
    pub taker_ppm: u32,
}

wire_types! {
    /// A member pays the lower of these rates and the market's.
    #[derive(Copy)]
    pub struct FeeTier {
        pub tier: u8,
        pub fee_rates: FeeRates,
    }
}

/// What one fill pays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FillFees {
    /// In the asset that the maker receives.
    pub maker_fee: Amount,
    /// In the asset that the taker receives.
    pub taker_fee: Amount,
    /// The part of `taker_fee` that the maker gets instead of the fee account.
    pub maker_rebate: Amount,
}

impl FeeRates {
    /// Rules version 1 has no rebates, and reads a negative `maker_ppm` as a rate above 2^31.
    pub fn is_within_limit(self, max_fee_rate_ppm: u32, version: RulesVersion) -> bool {
        let is_maker_valid = match self.maker_ppm < 0 && version.get_config().has_maker_rebates {
            true => self.maker_ppm.unsigned_abs() <= self.taker_ppm,
            false => self.maker_ppm.cast_unsigned() <= max_fee_rate_ppm,
        };
        is_maker_valid && self.taker_ppm <= max_fee_rate_ppm
    }

    /// Takes the amounts that each side receives. Fees round up, and the rebate rounds down.
    #[inline]
    pub fn compute_fees(self, maker_received: Amount, taker_received: Amount) -> FillFees {
        let (rate_ppm, taker_fee) =
            (self.maker_ppm.unsigned_abs(), taker_received.compute_fee(self.taker_ppm));
        if self.maker_ppm >= 0 {
            let maker_fee = maker_received.compute_fee(rate_ppm);
            return FillFees { maker_fee, taker_fee, maker_rebate: Amount::ZERO };
        }
        let retained = taker_received.compute_fee(FEE_RATE_DENOMINATOR.saturating_sub(rate_ppm));
        let maker_rebate = taker_received.saturating_sub(retained).min(taker_fee);
        FillFees { maker_fee: Amount::ZERO, taker_fee, maker_rebate }
    }

    /// Returns the rates of a member of `tier` in a market with these rates.
    #[must_use]
    pub fn apply_tier(self, tier: Option<FeeTier>) -> Self {
        tier.map_or(self, |FeeTier { fee_rates, .. }| Self {
            maker_ppm: self.maker_ppm.min(fee_rates.maker_ppm),
            taker_ppm: self.taker_ppm.min(fee_rates.taker_ppm),
        })
    }

    /// Returns the rates of a fill between accounts with these own rates. The rebate stops at the
    /// taker's rate, so no pair of accounts gains by trading with each other.
    pub fn for_fill(maker: Self, Self { taker_ppm, .. }: Self) -> Self {
        Self { maker_ppm: maker.maker_ppm.max(0i32.saturating_sub_unsigned(taker_ppm)), taker_ppm }
    }
}

/// Postcard gets the two's complement, so that other rates keep the bytes of rules version 1.
fn serialize_rate<S: Serializer>(rate_ppm: &i32, serializer: S) -> Result<S::Ok, S::Error> {
    match serializer.is_human_readable() {
        true => serializer.serialize_i32(*rate_ppm),
        false => serializer.serialize_u32(rate_ppm.cast_unsigned()),
    }
}

fn deserialize_rate<'de, D: Deserializer<'de>>(input: D) -> Result<i32, D::Error> {
    match input.is_human_readable() {
        true => Deserialize::deserialize(input),
        false => Deserialize::deserialize(input).map(u32::cast_signed),
    }
}
