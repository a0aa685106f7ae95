//! The stored values of the order history.

use bexley_api::{self as api, CloseReason, Int128, OrderId, Uint64, get_variant_name};
use bexley_matching as matching;
use bexley_types::{
    AccountId, ActionError, BlockHeight, BookGeneration, ClientOrderId, OrderSession, TimeInForce,
    Timestamp, Trigger,
    client_protocol::{OrderStatus, OrderView},
};
use borsh::{BorshDeserialize, BorshSerialize};

/// Beyond it, the two oldest gaps merge.
const MAX_GAP_COUNT: usize = 64;

pub type ClientKey = (AccountId, ClientOrderId);
pub type OrderKey = (AccountId, OrderId);
/// The height and the time of an order log block.
pub type Position = (BlockHeight, Timestamp);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OrderRecord {
    pub account: AccountId,
    pub order_id: OrderId,
    /// Its `status` stays open if the order closed with an unknown outcome.
    pub view: OrderView,
    pub session: Option<OrderSession>,
    /// `None` if the order filled in a gap.
    pub filled_quote: Option<u128>,
    /// Covers every fill after `missed_fills`. With neither, any fills are of unknown sequences.
    pub fills: Option<FillRange>,
    pub missed_fills: Option<MissedFills>,
    /// `None` if the order may have been placed in a gap.
    pub created_at: Option<Timestamp>,
    pub updated_at: Timestamp,
    /// Of the block that last wrote this record.
    pub height: BlockHeight,
    pub close_reason: Option<CloseReason>,
    pub rejection: Option<ActionError>,
    pub is_repeat: bool,
    /// That of its last `Untriggered` view.
    pub trigger: Option<Trigger>,
}

/// The sequences of an order's first and last fill in its market.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FillRange {
    pub first_sequence: u64,
    /// An upper bound if the last fill was in a gap.
    pub last_sequence: u64,
}

/// An order's fills from its first one on, if that was in a gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MissedFills {
    pub lots: u64,
    /// None has a greater sequence.
    pub max_sequence: u64,
}

/// Which closed order answers a lookup of a reused `client_order_id`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rank {
    Executed,
    /// It does not replace an order with fills.
    UnfilledIoc,
    /// It replaces no other rank.
    Rejected,
}

impl OrderRecord {
    pub fn get_order_key(&self) -> OrderKey {
        (self.account, self.order_id)
    }

    pub fn get_client_key(&self) -> ClientKey {
        (self.account, self.view.order.client_order_id)
    }

    pub fn get_generation(&self) -> BookGeneration {
        BookGeneration::from_log_height(BlockHeight(self.order_id.log_height))
    }

    pub fn get_rank(&self) -> Rank {
        match self.view {
            OrderView { status: OrderStatus::Rejected, .. } => Rank::Rejected,
            OrderView { order, filled_lots: 0, .. }
                if order.time_in_force == TimeInForce::Ioc && self.trigger.is_none() =>
            {
                Rank::UnfilledIoc
            }
            _ => Rank::Executed,
        }
    }

    /// Only the engine's order ID proves that no equal order took this one's `client_order_id` in a gap. Without that
    /// proof, the record continues as that of an order that may have been placed there.
    pub fn clear_origin(&mut self) {
        (self.created_at, self.fills, self.missed_fills) = (None, None, None);
        self.filled_quote.take_if(|_| self.view.filled_lots > 0);
    }

    pub fn has_unbounded_fills(&self) -> bool {
        self.view.filled_lots > 0 && self.fills.is_none() && self.missed_fills.is_none()
    }

    /// Extends `filled_quote` and `fills`, which are those of one event, by the order's `earlier_lots`.
    /// `previous` is its last record. `max_sequence` bounds the sequences of those lots.
    pub fn add_earlier_fills(
        &mut self,
        previous: Option<&Self>,
        earlier_lots: u64,
        max_sequence: Option<u64>,
    ) {
        if earlier_lots == 0 {
            return;
        }
        let complete = previous.filter(|previous| previous.view.filled_lots == earlier_lots);
        let earlier_quote = complete.and_then(|previous| previous.filled_quote);
        self.filled_quote = earlier_quote.zip(self.filled_quote).map(|(left, right)| left + right);
        if let Some(&Self { fills: Some(earlier), missed_fills, .. }) = previous {
            let earlier_end = complete.map(|_| earlier.last_sequence).or(max_sequence);
            let last_sequence = self.fills.map(|fills| fills.last_sequence).or(earlier_end);
            let last_sequence = last_sequence.unwrap_or(u64::MAX);
            self.fills = Some(FillRange { last_sequence, ..earlier });
            self.missed_fills = missed_fills;
        } else {
            let missed =
                max_sequence.map(|max_sequence| MissedFills { lots: earlier_lots, max_sequence });
            self.missed_fills = complete.and_then(|previous| previous.missed_fills).or(missed);
        }
    }

    /// Returns whether `view` can be a later state of this open order. Without the engine's `order_id`,
    /// that is a guess after a gap.
    pub fn is_continued_by(&self, order_id: Option<OrderId>, view: &OrderView) -> bool {
        if let Some(order_id) = order_id {
            return order_id == self.order_id;
        }
        let get_terms = |OrderView { order, .. }: &OrderView| {
            (order.market, order.side, order.time_in_force, order.self_trade_mode)
        };
        get_terms(view) == get_terms(&self.view) && view.filled_lots >= self.view.filled_lots
    }
}

/// The blocks above `after`, up to `to`, each with a bound on its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Gap {
    pub after: Position,
    pub to: Position,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// Of the last recorded block.
    pub position: Position,
    /// Ascending and disjoint.
    pub gaps: Vec<Gap>,
    /// The last block that was missed. An open order that no later one has written may have changed.
    pub missed_height: BlockHeight,
}

impl Checkpoint {
    /// Returns whether blocks between the last one and `next` were missed.
    pub fn advance_position(&mut self, next: Position) -> bool {
        let after = std::mem::replace(&mut self.position, next);
        let has_gap = after.0.next() != next.0;
        if has_gap {
            self.missed_height = BlockHeight(next.0.0 - 1);
            self.add_gap(Gap { after, to: (self.missed_height, next.1) });
        }
        has_gap
    }

    pub fn add_gap(&mut self, gap: Gap) {
        self.gaps.push(gap);
        self.gaps.sort_by_key(|gap| gap.after.0);
        let mut excess_count = self.gaps.len().saturating_sub(MAX_GAP_COUNT);
        self.gaps.dedup_by(|next, previous| {
            let is_merged = next.after.0 <= previous.to.0 || excess_count > 0;
            if is_merged {
                previous.to = previous.to.max(next.to);
                excess_count = excess_count.saturating_sub(1);
            }
            is_merged
        });
    }

    /// Returns `None` if the order may have changed in a gap.
    pub fn get_known_view(&self, record: &OrderRecord) -> Option<OrderView> {
        let is_known = match record.close_reason {
            None => record.height > self.missed_height,
            Some(_) => !record.view.status.is_open(),
        };
        is_known.then_some(record.view)
    }

    pub fn describe_order(&self, record: &OrderRecord) -> api::OrderRecord {
        let order = api::Order::from(record.view);
        api::OrderRecord {
            order_id: record.order_id,
            client_order_id: order.client_order_id,
            session_id: record.session.map(|session| Uint64(session.session_id.0)),
            market: order.market,
            side: order.side,
            time_in_force: order.time_in_force,
            expires_at_us: order.expires_at_us,
            self_trade_mode: order.self_trade_mode,
            price_ticks: order.price_ticks,
            quantity_lots: order.quantity_lots,
            filled_lots: order.filled_lots,
            resting_lots: order.resting_lots,
            status: self.get_known_view(record).map(|_| order.status),
            filled_quote: record.filled_quote.and_then(|it| it.try_into().ok()).map(Int128),
            created_us: record.created_at.map(|time| Uint64(time.0)),
            updated_us: Uint64(record.updated_at.0),
            sequence: Uint64(record.height.0),
            close_reason: record.close_reason,
            rejection_reason: record.rejection.as_ref().map(get_variant_name),
            is_repeat: record.is_repeat,
            trigger: record.trigger.map(Into::into),
            oco_with: order.oco_with,
        }
    }
}

impl From<&Gap> for api::OrderHistoryGap {
    fn from(Gap { after, to }: &Gap) -> Self {
        Self {
            after_sequence: Uint64(after.0.0),
            after_us: Uint64(after.1.0),
            to_sequence: Uint64(to.0.0),
            to_us: Uint64(to.1.0),
        }
    }
}

pub fn convert_close_reason(reason: matching::CloseReason) -> CloseReason {
    use matching::CloseReason as Source;
    match reason {
        Source::Filled => CloseReason::Filled,
        Source::UserCancel => CloseReason::UserCancel,
        Source::SelfTrade => CloseReason::SelfTrade,
        Source::ScheduledCancel => CloseReason::ScheduledCancel,
        Source::Expired => CloseReason::Expired,
        Source::LockExpired => CloseReason::LockExpired,
        Source::Halted => CloseReason::Halted,
        Source::IocRemainder => CloseReason::IocRemainder,
        Source::SweepLimit => CloseReason::SweepLimit,
        Source::Rejected => CloseReason::Rejected,
        Source::Replaced => CloseReason::Replaced,
        Source::OcoCancel => CloseReason::OcoCancel,
    }
}
