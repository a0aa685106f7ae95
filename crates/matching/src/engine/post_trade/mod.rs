//! The third stage: turns the event stream into receipts, order records, usage and feed events.
//!
//! It reads no book, reservation or timer. Only the `Batcher`'s counters affect later actions, as
//! the sequences in their results and as settlement's capacity.

pub mod batcher;
mod closed_orders;
mod feed;
mod open_batch;
mod usage;

use batcher::Batcher;
use bexley_ledger::Ledger;
use bexley_types::{BatchHeader, Fill, MarketId, Timestamp, client_protocol::OrderStatus};
use closed_orders::ClosedOrder;
pub use closed_orders::ClosedOrders;
pub use feed::Feed;
pub use usage::PayloadUsage;

use super::risk::funds::compute_fill_debits;
use crate::book::{MatchEvent, Order, Placement};

/// What consecutive events have in common.
pub struct EventContext<'a> {
    pub ledger: &'a Ledger,
    pub template: &'a BatchHeader,
    /// The `expires_at` of the request that caused the events, or 0.
    pub request_expires_at: Timestamp,
    /// That of the action that caused the events, if it is a `Place`.
    pub placement: Placement,
}

#[derive(Clone)]
pub struct PostTrade {
    pub batcher: Batcher,
    pub closed_orders: ClosedOrders,
    /// `None` while recording is off.
    pub feed: Option<Feed>,
    pub block_fill_count: u64,
    /// Empty between payloads.
    pub usage: PayloadUsage,
}

impl PostTrade {
    pub fn new(ledger: &Ledger) -> Self {
        Self {
            batcher: Batcher::new(ledger),
            closed_orders: ClosedOrders::default(),
            feed: None,
            block_fill_count: 0,
            usage: PayloadUsage::default(),
        }
    }

    #[inline]
    pub fn apply_event(&mut self, context: &EventContext<'_>, event: &MatchEvent) {
        let (mut fill_sequence, mut is_repeat) = (0, false);
        match event {
            MatchEvent::Rejected { order, is_duplicate, .. } => {
                is_repeat = *is_duplicate
                    || !self.record_closed_order(context, order, OrderStatus::Rejected);
            }
            MatchEvent::Filled { order, fill, .. } => {
                fill_sequence = self.record_fill(context, order.terms.market, fill);
                if order.remaining_lots == 0 {
                    self.record_closed_order(context, order, OrderStatus::Filled);
                }
            }
            MatchEvent::TakerFilled { order, .. } => {
                if order.remaining_lots == 0 {
                    self.record_closed_order(context, order, OrderStatus::Filled);
                }
            }
            MatchEvent::Finished { order, reason, .. }
            | MatchEvent::Closed { order, reason, .. } => {
                self.record_closed_order(context, order, reason.get_status());
            }
            &MatchEvent::ScanFailed { account, visit_count } => {
                self.usage.record_failed_scan(account, visit_count);
            }
            &MatchEvent::Unlocked { account, recipient, asset, atoms } => {
                let batch_rules = (context.template, context.ledger.get_rules_version());
                self.batcher.append_unlock(batch_rules, (account, asset), recipient, atoms);
            }
            MatchEvent::Rested { .. }
            | MatchEvent::Held { .. }
            | MatchEvent::Released { .. }
            | MatchEvent::PairingChanged { .. }
            | MatchEvent::Reduced { .. }
            | MatchEvent::Detached { .. }
            | MatchEvent::RemovalDeferred { .. } => {}
        }
        if let Some(feed) = &mut self.feed {
            feed.apply_event(context, event, fill_sequence, is_repeat);
        }
    }

    /// Returns the fill's sequence.
    fn record_fill(&mut self, context: &EventContext<'_>, market: MarketId, fill: &Fill) -> u64 {
        let EventContext { ledger, template, .. } = *context;
        let listing = &ledger.get_markets()[usize::from(market.0)];
        let fee_rates = ledger.select_fill_rates(listing.fee_rates, fill);
        self.block_fill_count += 1;
        self.usage.record_fill(ledger, listing, fee_rates, fill);
        let debits = compute_fill_debits(listing, fill).expect("admission checked both orders");
        let batch_rules = (template, ledger.get_rules_version());
        self.batcher.append_fill(batch_rules, market, fee_rates, fill, debits)
    }

    /// With a feed, it returns `false` if the record keeps an earlier order with the same key instead.
    #[inline]
    fn record_closed_order(
        &mut self,
        context: &EventContext<'_>,
        order: &Order,
        status: OrderStatus,
    ) -> bool {
        // The record outlives the results of the requests that placed and closed the order.
        let expires_at = order.request_expires_at.max(context.request_expires_at);
        let retention_us = context.ledger.get_parameters().result_retention_us;
        let retain_until = expires_at.max(context.template.log_time).add_us(retention_us);
        let did_nothing =
            status == OrderStatus::Rejected || (!order.can_rest() && order.get_filled_lots() == 0);
        self.closed_orders.add_order(ClosedOrder {
            account: order.account,
            view: order.to_view(status),
            retain_until,
            may_be_repeat: did_nothing
                && context.ledger.get_protocol_config().keeps_original_closed_order,
        })
    }
}
