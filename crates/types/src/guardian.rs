//! The guardian: one key that can make markets cancel-only for a limited time, and nothing else.

use crate::{
    ChainId, Ed25519PublicKey, ErrorCode, MarketId, SECOND_US, SigningDomain, SigningMessage,
    Timestamp, wire_types,
};

pub const MIN_PAUSE_US: u64 = SECOND_US;
/// A guardian's budget refills in this time.
pub const PAUSE_BUDGET_PERIOD_US: u64 = 86_400 * SECOND_US;
pub const MAX_PAUSE_US: u64 = PAUSE_BUDGET_PERIOD_US / 2;
/// The limit on the markets that one command names.
pub const MAX_PAUSED_MARKET_COUNT: usize = 2_048;

wire_types! {
    #[derive(Copy)]
    pub struct Guardian {
        pub public_key: Ed25519PublicKey,
        /// Its budget: the longest time during which any market is paused.
        pub max_pause_us: u64,
    }

    pub struct PauseCommand {
        /// Must equal the ledger's `next_guardian_nonce`.
        pub nonce: u64,
        /// The latest timestamp of a block that can execute it. `None` never expires.
        pub expires_at: Option<Timestamp>,
        /// `None` selects every market. One that is neither open nor paused stays as it is.
        pub markets: Option<Vec<MarketId>>,
        /// On the ledger clock. The budget can shorten it.
        pub duration_us: u64,
    }
}

pub fn check_pause_duration(duration_us: u64) -> Result<(), ErrorCode> {
    let is_valid = (MIN_PAUSE_US..=MAX_PAUSE_US).contains(&duration_us);
    is_valid.then_some(()).ok_or(ErrorCode::InvalidPauseDuration)
}

impl PauseCommand {
    pub fn create_signing_message(&self, chain_id: &ChainId) -> SigningMessage {
        SigningMessage::new(SigningDomain::PauseCommand, chain_id, self)
    }

    pub fn check_arguments(&self) -> Result<(), ErrorCode> {
        match &self.markets {
            Some(markets) if !(1..=MAX_PAUSED_MARKET_COUNT).contains(&markets.len()) => {
                Err(ErrorCode::InvalidPausedMarketCount)
            }
            _ => check_pause_duration(self.duration_us),
        }
    }
}
