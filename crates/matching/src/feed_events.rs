//! What the engine reports to market data feeds and order histories.
//!
//! Every engine that executes a block reports the same events, whichever snapshot it started from.

use bexley_types::{
    AccountId, ActionError, BlockHeight, BookGeneration, Fill, FillId, MarketId, OrderSession,
    Side, Timestamp,
    client_protocol::{OrderStatus, OrderView, QueuedOrder},
};

/// One change to the books. An order leaves them in the block from which it can no longer match,
/// even if the engine defers its removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BookEvent {
    /// `quantity_lots` is the level's new total; 0 removes the level.
    LevelChanged {
        market: MarketId,
        side: Side,
        price_ticks: u64,
        quantity_lots: u64,
        queue: QueueEvent,
    },
    OrderChanged(OrderEvent),
    /// The account's reserved or pending funds changed without an `OrderChanged`.
    ClaimChanged {
        account: AccountId,
    },
    /// It precedes the `OrderChanged` of its maker and of its taker.
    Filled {
        fill_id: FillId,
        fill: Fill,
    },
}

/// The change of one order that changed a price level.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueueEvent {
    /// Its `lots` are 0 if it left the level.
    pub order: QueuedOrder,
    /// 0 if it joined the end of the level.
    pub previous_lots: u64,
    /// `compute_book_checksum` of the market afterwards.
    pub checksum: u64,
}

/// Identifies one executed `Place` action, and orders them as the log does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OrderId {
    pub book_generation: BookGeneration,
    pub log_height: BlockHeight,
    /// The number of the block's earlier `Place` actions, rejected ones included.
    pub index: u32,
}

/// What one action or timer did to one order.
///
/// An event that is no placement belongs to the account's open order with that `client_order_id`.
/// Each order has exactly one event with a `close_reason`, which precedes any reuse of that ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OrderEvent {
    pub account: AccountId,
    /// The state after the event.
    pub order: OrderView,
    /// `None` if the order was placed before rules version 4.
    pub order_id: Option<OrderId>,
    /// `None` if the request that placed the order had no session header.
    pub session: Option<OrderSession>,
    pub log_time: Timestamp,
    pub kind: OrderEventKind,
    /// What this event filled.
    pub filled_lots: u64,
    /// The value of `filled_lots` in atoms of the quote asset, before fees.
    pub filled_quote: u128,
    /// Those of the first and the last fill of `filled_lots`, if that is above 0.
    pub fill_sequences: (u64, u64),
    /// `None` while the order rests.
    pub close_reason: Option<CloseReason>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OrderEventKind {
    /// The order was accepted and matched.
    Placed { order_id: OrderId },
    /// With `is_repeat`, `get_order` still returns an earlier order with the same `client_order_id`.
    Rejected { order_id: OrderId, error: ActionError, is_repeat: bool },
    /// The order got a new price or quantity, and was matched if it lost its priority. Or it is
    /// untriggered, and its `oco_with` changed.
    Amended,
    /// A held order fired, and was matched.
    Triggered,
    /// The resting order was the maker of one fill, or in an auction its taker.
    Filled,
    /// The resting order closed without a fill.
    Closed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CloseReason {
    Filled,
    /// A `Cancel`, a `CancelAll`, a `FenceAccount`, or an `AmendTotal` that left no remainder.
    UserCancel,
    SelfTrade,
    /// The account's scheduled cancel, or the switch of the order's session.
    ScheduledCancel,
    /// Its `expires_at` passed.
    Expired,
    /// Its account's `lock_deadline` came too near.
    LockExpired,
    /// Its market was halted or delisted.
    Halted,
    IocRemainder,
    /// It reached the limit on one block's fills or removals, and lost its remainder.
    SweepLimit,
    Rejected,
    /// An order named it in `replaces`.
    Replaced,
    /// The other order of its one-cancels-other pair filled or fired.
    OcoCancel,
}

impl OrderEvent {
    /// Returns whether this is a rejection that left an earlier order with its ID in place.
    pub fn is_rejected_repeat(&self) -> bool {
        matches!(self.kind, OrderEventKind::Rejected { is_repeat: true, .. })
    }
}

impl CloseReason {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Filled => "filled",
            Self::UserCancel => "user_cancel",
            Self::SelfTrade => "self_trade",
            Self::ScheduledCancel => "scheduled_cancel",
            Self::Expired => "expired",
            Self::LockExpired => "lock_expired",
            Self::Halted => "halted",
            Self::IocRemainder => "ioc_remainder",
            Self::SweepLimit => "sweep_limit",
            Self::Rejected => "rejected",
            Self::Replaced => "replaced",
            Self::OcoCancel => "oco_cancel",
        }
    }

    pub fn get_status(self) -> OrderStatus {
        match self {
            Self::Filled => OrderStatus::Filled,
            Self::Expired | Self::LockExpired => OrderStatus::Expired,
            Self::Rejected => OrderStatus::Rejected,
            Self::UserCancel
            | Self::SelfTrade
            | Self::ScheduledCancel
            | Self::Halted
            | Self::IocRemainder
            | Self::SweepLimit
            | Self::Replaced
            | Self::OcoCancel => OrderStatus::Cancelled,
        }
    }
}
