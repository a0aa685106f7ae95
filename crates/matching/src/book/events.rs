//! The engine's event stream: the only input of post-trade processing.
//!
//! An order-level feed can follow it too. `Rested` appends an order to its level's queue, `Filled`
//! and `Reduced` lower its quantity in place, and `Detached` and `Closed` remove it.

use bexley_types::{
    AccountId, ActionError, AssetId, ClientOrderId, Fill, Trigger, client_protocol::OrderStatus,
};

use super::Order;
use crate::CloseReason;

/// Each `order` has its state after the event, but one that leaves the book keeps the
/// `remaining_lots` that it had there. `level_lots` is the total of its price level afterwards, with
/// the closed orders that await removal, or 0 for a held order, which is in no level.
#[derive(Clone, Copy, Debug)]
pub enum MatchEvent {
    /// With `is_duplicate`, a resting order has its key.
    Rejected { order: Order, error: ActionError, is_duplicate: bool },
    /// `order` is the maker. It left the book if it has no `remaining_lots`.
    Filled { order: Order, fill: Fill, level_lots: u128 },
    /// In an auction, it follows `Filled`. The taker was resting too.
    TakerFilled { order: Order, level_lots: u128 },
    /// An auction's fill no longer needs the reservation of `lots` at the order's price.
    Released { order: Order, lots: u64 },
    /// Follows the fills of a placed or amended order that has a remainder in the book.
    Rested { order: Order, is_amend: bool, level_lots: u128 },
    /// An order waits for its trigger, or after its fills, for the price band.
    Held { order: Order, status: OrderStatus },
    /// An open order gained a sibling, whose own event follows, or lost one.
    PairingChanged {
        order: Order,
        trigger: Option<Trigger>,
        /// `None` if it lost it.
        sibling_id: Option<ClientOrderId>,
        sibling_price_ticks: u64,
        sibling_lots: u64,
    },
    /// Follows the fills of a placed or amended order that does not rest.
    Finished { order: Order, is_amend: bool, reason: CloseReason },
    /// An amend lowered the quantity by `released_lots`, and kept the priority.
    Reduced { order: Order, released_lots: u64, level_lots: u128 },
    /// An amend took the order out of its level, or a held order fired. `Rested`, `Held` or
    /// `Finished` follows.
    Detached { order: Order, level_lots: u128 },
    /// The order can no longer match, and stays in its level until its `Closed`. It changes no
    /// replicated state, so only an engine that records feed events emits it.
    RemovalDeferred { order: Order, reason: CloseReason, level_lots: u128 },
    /// After a `RemovalDeferred`, only the status of `reason` is exact.
    Closed { order: Order, reason: CloseReason, level_lots: u128 },
    /// A `fok` or `post_only` check visited `visit_count` levels and orders, and failed. A late
    /// cancel-all's search counts as one.
    ScanFailed { account: AccountId, visit_count: usize },
    /// With `recipient`, the funds move there and stay locked.
    Unlocked { account: AccountId, recipient: Option<AccountId>, asset: AssetId, atoms: u64 },
}
