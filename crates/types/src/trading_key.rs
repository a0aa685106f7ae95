//! A key that trades for an account, and the limits that its owner sets.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Ed25519PublicKey, ErrorCode, MarketId, Timestamp, wire_types};

pub const MAX_TRADING_KEYS_PER_ACCOUNT: usize = 16;
pub const MAX_LIMITS_PER_KEY: usize = 16;
/// Precedes `limits` in the position of the tag of `expires_at`, which is 0 or 1.
const LIMITS_TAG: u8 = 2;

/// Without `limits`, its encoding is that of rules version 1.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradingKey {
    pub public_key: Ed25519PublicKey,
    /// Compared with log time. `None` never expires.
    pub expires_at: Option<Timestamp>,
    /// The only markets in which the key places orders. An empty list permits every market.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub limits: Vec<KeyLimit>,
}

wire_types! {
    #[derive(Copy)]
    pub struct KeyLimit {
        pub market: MarketId,
        /// The largest quantity of one order.
        pub max_quantity_lots: u64,
    }
}

impl TradingKey {
    /// Returns a key without limits.
    pub fn new(public_key: Ed25519PublicKey, expires_at: Option<Timestamp>) -> Self {
        Self { public_key, expires_at, limits: Vec::new() }
    }

    /// Returns 0 for a market that the key may not trade.
    pub fn get_max_quantity_lots(&self, market: MarketId) -> u64 {
        match self.limits.iter().find(|limit| limit.market == market) {
            Some(limit) => limit.max_quantity_lots,
            None if self.limits.is_empty() => u64::MAX,
            None => 0,
        }
    }

    pub fn check_limits(&self) -> Result<(), ErrorCode> {
        let is_new_market = |(index, limit): (usize, &KeyLimit)| {
            self.limits[..index].iter().all(|earlier| earlier.market != limit.market)
        };
        (self.limits.len() <= MAX_LIMITS_PER_KEY
            && self.limits.iter().enumerate().all(is_new_market))
        .then_some(())
        .ok_or(ErrorCode::InvalidKeyLimits)
    }
}

impl BorshSerialize for TradingKey {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.public_key, writer)?;
        if !self.limits.is_empty() {
            BorshSerialize::serialize(&(LIMITS_TAG, &self.limits), writer)?;
        }
        BorshSerialize::serialize(&self.expires_at, writer)
    }
}

impl BorshDeserialize for TradingKey {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (public_key, mut tag) = <(Ed25519PublicKey, u8)>::deserialize_reader(reader)?;
        let mut limits = Vec::new();
        if tag == LIMITS_TAG {
            (limits, tag) = BorshDeserialize::deserialize_reader(reader)?;
            if limits.is_empty() {
                return Err(io::Error::other("a trading key's limits are tagged but empty"));
            }
        }
        let expires_at = match tag {
            0 => None,
            1 => Some(Timestamp::deserialize_reader(reader)?),
            _ => return Err(io::Error::other(format!("expires_at has the tag {tag}"))),
        };
        Ok(Self { public_key, expires_at, limits })
    }
}
