//! An account's order history, its sessions, and the status of its requests.

use std::{fmt, str::FromStr};

use bexley_types::{
    self as types,
    client_protocol::{LogPosition, SessionsView},
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use super::{
    Int128, OrderStatus, RequestAck, SelfTradeMode, Side, TimeInForce, Trigger, Uint64, json_types,
};

/// `LOG_HEIGHT-INDEX`: the order log block that executed the order, and the number of that block's
/// earlier orders. An `INDEX` from 2^31 on marks an order of a rules version before 4 that this gateway first saw
/// after a gap.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    SerializeDisplay,
    DeserializeFromStr,
)]
pub struct OrderId {
    pub log_height: u64,
    pub index: u32,
}

impl fmt::Display for OrderId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.log_height, self.index)
    }
}

impl FromStr for OrderId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_parts = |(height, index): (&str, &str)| {
            Some(Self { log_height: height.parse().ok()?, index: index.parse().ok()? })
        };
        (text.split_once('-').and_then(parse_parts))
            .ok_or_else(|| format!("order ID {text:?} is not LOG_HEIGHT-INDEX"))
    }
}

json_types! {
    // Gateways store the index of each variant.
    #[derive(Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
    pub enum CloseReason {
        Filled,
        UserCancel,
        SelfTrade,
        ScheduledCancel,
        Expired,
        LockExpired,
        Halted,
        IocRemainder,
        SweepLimit,
        Rejected,
        ForcedClosure,
        Unknown,
        Replaced,
        OcoCancel,
    }

    pub struct OrderRecord {
        /// `LOG_HEIGHT-INDEX`. It ascends in the order of execution, and is equal on every gateway
        /// unless `created_us` is null.
        #[schema(value_type = String, pattern = "^[0-9]+-[0-9]+$")]
        pub order_id: OrderId,
        pub client_order_id: Uint64,
        /// Null if the request had no session header.
        pub session_id: Option<Uint64>,
        pub market: u16,
        pub side: Side,
        pub time_in_force: TimeInForce,
        /// Set for `good_till_time`.
        pub expires_at_us: Option<Uint64>,
        pub self_trade_mode: SelfTradeMode,
        pub price_ticks: Uint64,
        /// The filled plus the remaining quantity, as of the last place or amend.
        pub quantity_lots: Uint64,
        /// Matched, whether or not it has settled, without the fills that a forced closure has voided.
        /// If `status` is null, more may have filled.
        pub filled_lots: Uint64,
        pub resting_lots: Uint64,
        /// Null if the order rested before a gap, and its outcome is unknown, or if a forced closure
        /// has voided a fill of it. The gateway is still looking for it while `close_reason` is null.
        pub status: Option<OrderStatus>,
        /// The value of `filled_lots` in atoms of the quote asset, before fees. Null if the order
        /// may have filled in a gap.
        pub filled_quote: Option<Int128>,
        /// Null if the order may have been placed in a gap. Before rules version 4, `order_id` can then
        /// be that of an earlier order with its `client_order_id`.
        pub created_us: Option<Uint64>,
        pub updated_us: Uint64,
        /// The order log height of the record's last change.
        pub sequence: Uint64,
        pub close_reason: Option<CloseReason>,
        /// The `reason` of a rejected order's error.
        pub rejection_reason: Option<String>,
        /// It was rejected because another order had its `client_order_id`.
        pub is_repeat: bool,
        /// Present if the gateway saw the order while it was `untriggered`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub trigger: Option<Trigger>,
        /// The other order of its one-cancels-other pair. Only an `untriggered` order shows it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub oco_with: Option<Uint64>,
    }

    /// The order log blocks above `after_sequence`, up to `to_sequence`, which the history lacks.
    pub struct OrderHistoryGap {
        pub after_sequence: Uint64,
        pub after_us: Uint64,
        pub to_sequence: Uint64,
        pub to_us: Uint64,
    }

    pub struct OrderHistoryPage {
        pub account: u32,
        /// The order log height.
        pub sequence: Uint64,
        pub time_us: Uint64,
        pub orders: Vec<OrderRecord>,
        /// Pass it as the same parameter for the next page. Null on the last page.
        pub next_cursor: Option<String>,
        /// Ascending. An order that closed in one of them may be missing.
        pub gaps: Vec<OrderHistoryGap>,
    }

    pub struct SessionOrder {
        pub client_order_id: Uint64,
        pub session_id: Uint64,
        /// From the session header of the request that placed it.
        pub sequence: Uint64,
    }

    pub struct SessionSwitch {
        pub session_id: Uint64,
        pub trigger_at_us: Uint64,
    }

    pub struct SessionList {
        /// The order log height.
        pub sequence: Uint64,
        pub time_us: Uint64,
        /// The resting orders that a session placed.
        pub orders: Vec<SessionOrder>,
        pub switches: Vec<SessionSwitch>,
        pub suspended_keys: Vec<String>,
    }

    /// Only `never_executed` permits signing the request again.
    #[derive(Copy, PartialEq, Eq)]
    pub enum RequestStatus {
        Executed,
        Pending,
        NeverExecuted,
        Unknown,
    }

    pub struct RequestLookup {
        /// The order log height.
        pub sequence: Uint64,
        pub time_us: Uint64,
        pub status: RequestStatus,
        /// Set for `executed`.
        pub ack: Option<RequestAck>,
    }
}

impl SessionList {
    pub fn new(position: LogPosition, view: Option<SessionsView>) -> Self {
        let (orders, switches, keys) =
            view.map(|it| (it.orders, it.switches, it.suspended_keys)).unwrap_or_default();
        let orders = orders.into_iter().map(|order| SessionOrder {
            client_order_id: Uint64(order.client_order_id.0),
            session_id: Uint64(order.session.session_id.0),
            sequence: Uint64(order.session.sequence),
        });
        let switches = switches.into_iter().map(|switch| SessionSwitch {
            session_id: Uint64(switch.session_id.0),
            trigger_at_us: Uint64(switch.trigger_at.0),
        });
        Self {
            sequence: Uint64(position.log_height.0),
            time_us: Uint64(position.log_time.0),
            orders: orders.collect(),
            switches: switches.collect(),
            suspended_keys: keys.iter().map(ToString::to_string).collect(),
        }
    }
}

impl RequestLookup {
    pub fn new(position: LogPosition, status: types::RequestStatus) -> Self {
        let (status, ack) = match status {
            types::RequestStatus::Executed(ack) => (RequestStatus::Executed, Some(ack.into())),
            types::RequestStatus::Pending => (RequestStatus::Pending, None),
            types::RequestStatus::NeverExecuted => (RequestStatus::NeverExecuted, None),
            types::RequestStatus::Unknown => (RequestStatus::Unknown, None),
        };
        let (sequence, time_us) = (Uint64(position.log_height.0), Uint64(position.log_time.0));
        Self { sequence, time_us, status, ack }
    }
}
