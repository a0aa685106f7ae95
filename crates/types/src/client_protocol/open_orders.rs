//! The open orders of all accounts, with which a gateway completes its order history after a gap.

use super::{LogPosition, OrderPlacementView, OrderView};
use crate::{AccountId, OrderSession, wire_types};

wire_types! {
    /// Every open order of consecutive accounts.
    pub struct OpenOrdersPage {
        pub position: LogPosition,
        pub orders: Vec<OpenOrderView>,
        /// `None` on the last page.
        pub next_account: Option<AccountId>,
    }

    #[derive(Copy)]
    pub struct OpenOrderView {
        pub account: AccountId,
        pub order: OrderView,
        /// `None` if it was placed before rules version 4.
        pub placement: Option<OrderPlacementView>,
        pub session: Option<OrderSession>,
        /// Of its market. Each of its fills has a lower one.
        pub next_fill_sequence: u64,
    }
}
