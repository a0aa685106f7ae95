//! A book by order, and its checksum.

use crate::{AccountId, ClientOrderId, wire_types};

/// The most orders that `Query::GetBookOrders` returns. They fit `MAX_SERVER_FRAME_BYTES`.
pub const MAX_BOOK_ORDER_COUNT: usize = 500_000;

wire_types! {
    /// Each side has its best price first.
    #[derive(Default)]
    pub struct BookOrdersView {
        pub bids: Vec<BookLevelOrders>,
        pub asks: Vec<BookLevelOrders>,
    }

    pub struct BookLevelOrders {
        pub price_ticks: u64,
        /// In match order.
        pub orders: Vec<QueuedOrder>,
    }

    #[derive(Copy)]
    pub struct QueuedOrder {
        /// Unique in a book generation. It ascends within a level.
        pub priority: u64,
        pub account: AccountId,
        pub client_order_id: ClientOrderId,
        pub lots: u64,
    }
}

impl QueuedOrder {
    /// A book's checksum is the wrapping sum of these terms. Each factor is odd, so a change of any one
    /// value below 2^63 changes the sum.
    #[inline]
    pub fn compute_checksum_term(&self, price_ticks: u64) -> u64 {
        let factors = [self.priority, price_ticks, self.lots].map(|value| value << 1 | 1);
        if self.lots == 0 { 0 } else { factors.into_iter().fold(1, u64::wrapping_mul) }
    }
}

pub fn compute_book_checksum<'a>(levels: impl Iterator<Item = &'a BookLevelOrders>) -> u64 {
    levels
        .flat_map(|level| level.orders.iter().map(|it| it.compute_checksum_term(level.price_ticks)))
        .fold(0, u64::wrapping_add)
}
