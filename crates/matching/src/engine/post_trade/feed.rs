//! Turns the event stream into `BookEvent`s. No replicated state depends on it.

use std::collections::{BTreeMap, BTreeSet};

use bexley_types::{
    FillId, MarketId, NewOrder, Side,
    client_protocol::{OrderStatus, QueuedOrder},
};

use super::EventContext;
use crate::{
    BookEvent, CloseReason, OrderEvent, OrderEventKind, OrderId, QueueEvent,
    book::{MatchEvent, Order},
};

#[derive(Clone, Copy, Default)]
struct FillTotal {
    lots: u64,
    quote: u128,
    /// The first and the last.
    sequences: (u64, u64),
}

#[derive(Clone, Default)]
pub struct Feed {
    events: Vec<BookEvent>,
    /// The fills of the order that is being matched.
    taker_fills: FillTotal,
    /// Whether that order was held.
    is_taker_triggered: bool,
    /// The priorities of the orders that it reported as closed, and that await removal.
    closed_priorities: BTreeSet<u64>,
    /// Their lots, by market, side and price.
    closed_lots: BTreeMap<(MarketId, Side, u64), u128>,
    /// By market, of the orders that it has not reported as closed.
    checksums: Vec<u64>,
}

impl Feed {
    pub fn take_events(&mut self) -> Vec<BookEvent> {
        std::mem::take(&mut self.events)
    }

    /// `fill_sequence` completes a `Filled`, and `is_repeat` a `Rejected`.
    #[inline(never)]
    pub(super) fn apply_event(
        &mut self,
        context: &EventContext<'_>,
        event: &MatchEvent,
        fill_sequence: u64,
        is_repeat: bool,
    ) {
        let (no_fills, book_generation) = (FillTotal::default(), context.template.book_generation);
        let order_id = context.placement.to_order_id(book_generation);
        let mut open_status = OrderStatus::Resting;
        let (order, kind, fills, close_reason) = match *event {
            MatchEvent::Rejected { order, error, .. } => {
                let kind = OrderEventKind::Rejected { order_id, error, is_repeat };
                (order, kind, no_fills, Some(CloseReason::Rejected))
            }
            MatchEvent::Filled { order, fill, level_lots } => {
                let market = order.terms.market;
                let fill_id = FillId { book_generation, market, fill_sequence };
                self.events.push(BookEvent::Filled { fill_id, fill });
                self.report_level(&order, order.remaining_lots + fill.quantity_lots, level_lots);
                let quote = context.ledger.get_markets()[usize::from(market.0)]
                    .compute_quote_amount(fill.price_ticks, fill.quantity_lots)
                    .expect("admission checked the maker's amounts");
                let fills = FillTotal {
                    lots: fill.quantity_lots,
                    quote: quote.0.into(),
                    sequences: (fill_sequence, fill_sequence),
                };
                if self.taker_fills.lots == 0 {
                    self.taker_fills.sequences.0 = fill_sequence;
                }
                self.taker_fills.sequences.1 = fill_sequence;
                self.taker_fills.lots += fills.lots;
                self.taker_fills.quote += fills.quote;
                let reason = (order.remaining_lots == 0).then_some(CloseReason::Filled);
                (order, OrderEventKind::Filled, fills, reason)
            }
            MatchEvent::TakerFilled { order, level_lots } => {
                let fills = std::mem::take(&mut self.taker_fills);
                self.report_level(&order, order.remaining_lots + fills.lots, level_lots);
                let reason = (order.remaining_lots == 0).then_some(CloseReason::Filled);
                (order, OrderEventKind::Filled, fills, reason)
            }
            MatchEvent::Released { .. } => return,
            MatchEvent::Rested { order, is_amend, level_lots } => {
                self.report_level(&order, 0, level_lots);
                let (kind, fills) = self.finish_taker(is_amend, order_id);
                (order, kind, fills, None)
            }
            MatchEvent::Held { order, status } => {
                open_status = status;
                let (kind, fills) = self.finish_taker(false, order_id);
                (order, kind, fills, None)
            }
            MatchEvent::PairingChanged { order, trigger, sibling_id, .. } => {
                let is_open = !self.closed_priorities.contains(&order.priority);
                let Some(trigger) = trigger.filter(|_| is_open) else { return };
                open_status = OrderStatus::Untriggered { trigger, oco_with: sibling_id };
                (order, OrderEventKind::Amended, no_fills, None)
            }
            MatchEvent::Finished { order, is_amend, reason } => {
                let (kind, fills) = self.finish_taker(is_amend, order_id);
                (order, kind, fills, Some(reason))
            }
            MatchEvent::Reduced { order, released_lots, level_lots } => {
                self.report_level(&order, order.remaining_lots + released_lots, level_lots);
                (order, OrderEventKind::Amended, no_fills, None)
            }
            MatchEvent::Detached { order, level_lots } => {
                self.is_taker_triggered = order.is_held;
                return self.report_removal(&order, level_lots);
            }
            MatchEvent::RemovalDeferred { order, reason, level_lots } => {
                if !self.insert_closed_order(&order) {
                    return;
                }
                self.report_removal(&order, level_lots);
                (order, OrderEventKind::Closed, no_fills, Some(reason))
            }
            MatchEvent::Closed { order, reason, level_lots } => {
                if self.remove_closed_order(&order) {
                    return self.events.push(BookEvent::ClaimChanged { account: order.account });
                }
                self.report_removal(&order, level_lots);
                (order, OrderEventKind::Closed, no_fills, Some(reason))
            }
            MatchEvent::Unlocked { account, .. } => {
                return self.events.push(BookEvent::ClaimChanged { account });
            }
            MatchEvent::ScanFailed { .. } => return,
        };
        self.events.push(BookEvent::OrderChanged(OrderEvent {
            account: order.account,
            order: order.to_view(close_reason.map_or(open_status, CloseReason::get_status)),
            order_id: order.get_placement().map(|it| it.to_order_id(book_generation)),
            session: order.get_session(),
            log_time: context.template.log_time,
            kind,
            filled_lots: fills.lots,
            filled_quote: fills.quote,
            fill_sequences: fills.sequences,
            close_reason,
        }));
    }

    fn finish_taker(&mut self, is_amend: bool, order_id: OrderId) -> (OrderEventKind, FillTotal) {
        let kind = match is_amend {
            _ if std::mem::take(&mut self.is_taker_triggered) => OrderEventKind::Triggered,
            true => OrderEventKind::Amended,
            false => OrderEventKind::Placed { order_id },
        };
        (kind, std::mem::take(&mut self.taker_fills))
    }

    fn report_removal(&mut self, order: &Order, level_lots: u128) {
        self.report_level(&Order { remaining_lots: 0, ..*order }, order.remaining_lots, level_lots);
    }

    /// `order` had `previous_lots` in its level.
    fn report_level(&mut self, order: &Order, previous_lots: u64, level_lots: u128) {
        if order.is_held {
            return;
        }
        let NewOrder { market, side, price_ticks, .. } = order.terms;
        let open_lots =
            level_lots - self.closed_lots.get(&(market, side, price_ticks)).unwrap_or(&0);
        let quantity_lots = u64::try_from(open_lots).unwrap_or(u64::MAX);
        let checksum = self.update_checksum(order, previous_lots);
        let queue = QueueEvent { order: order.to_queued(), previous_lots, checksum };
        self.events.push(BookEvent::LevelChanged {
            market,
            side,
            price_ticks,
            quantity_lots,
            queue,
        });
    }

    /// Returns the market's new checksum.
    pub fn update_checksum(&mut self, order: &Order, previous_lots: u64) -> u64 {
        let (index, queued) = (usize::from(order.terms.market.0), order.to_queued());
        let [previous_term, term] = [QueuedOrder { lots: previous_lots, ..queued }, queued]
            .map(|it| it.compute_checksum_term(order.terms.price_ticks));
        self.checksums.resize(self.checksums.len().max(index + 1), 0);
        let checksum = &mut self.checksums[index];
        *checksum = checksum.wrapping_add(term).wrapping_sub(previous_term);
        *checksum
    }

    /// Treats a resting order as already reported closed. Returns `false` if it did so before.
    pub fn insert_closed_order(&mut self, order: &Order) -> bool {
        let is_new = self.closed_priorities.insert(order.priority);
        if is_new && !order.is_held {
            let key = (order.terms.market, order.terms.side, order.terms.price_ticks);
            *self.closed_lots.entry(key).or_default() += u128::from(order.remaining_lots);
        }
        is_new
    }

    /// Returns whether the order was reported closed.
    fn remove_closed_order(&mut self, order: &Order) -> bool {
        let is_reported = self.closed_priorities.remove(&order.priority);
        if is_reported && !order.is_held {
            let key = (order.terms.market, order.terms.side, order.terms.price_ticks);
            let lots = self.closed_lots.get_mut(&key).expect("insert_closed_order added its lots");
            *lots -= u128::from(order.remaining_lots);
            if *lots == 0 {
                self.closed_lots.remove(&key);
            }
        }
        is_reported
    }
}
