//! Values that follow from one fill.

use bexley_api::{Fill, FillId, FillStatus};
use bexley_types::{BookGeneration, MarketId};

const FILL_SEQUENCE_BITS: u32 = 40;

/// Unique and ascending in a market, across book generations.
pub fn get_trade_id(fill: &Fill) -> u64 {
    encode_fill_id(fill.id)
}

pub fn encode_fill_id(FillId(id): FillId) -> u64 {
    u64::from(id.book_generation.0) << FILL_SEQUENCE_BITS | id.fill_sequence
}

pub fn get_fill_id(market: u16, trade_id: u64) -> FillId {
    FillId(bexley_types::FillId {
        book_generation: BookGeneration((trade_id >> FILL_SEQUENCE_BITS) as u32),
        market: MarketId(market),
        fill_sequence: trade_id % (1 << FILL_SEQUENCE_BITS),
    })
}

pub fn is_settled(fill: &Fill) -> bool {
    matches!(fill.status, FillStatus::Settled)
}

/// Returns the `client_order_id` of the side of `account`. The matchers never fill an account against itself.
pub fn get_native_id(fill: &Fill, account: u32) -> u64 {
    match fill.maker_account == account {
        true => fill.maker_client_order_id.0,
        false => fill.taker_client_order_id.0,
    }
}
