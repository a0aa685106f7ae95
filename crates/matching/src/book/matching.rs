//! The matching rules. A function that returns `Err` has changed nothing.

use std::cell::Cell;

use bexley_types::{ActionError, Fill, OrderEffect, SelfTradeMode, TimeInForce};

use super::{
    MatchEvent, MatchPolicy, Order, OrderBooks, OrderSlot, Sweep, TradedVolume, levels::Level,
};
use crate::CloseReason;

/// Counts the levels and orders that one check visits.
struct Scan {
    limit: usize,
    visit_count: Cell<usize>,
}

impl Scan {
    fn try_visit(&self) -> bool {
        self.visit_count.set(self.visit_count.get() + 1);
        self.visit_count.get() <= self.limit
    }
}

/// Returns how self-trade prevention separates the two orders, or `None` if they may trade. Only a stop
/// may cancel the order of another account in its family.
#[inline(always)]
pub(super) fn find_self_trade_mode(
    maker: &Order,
    taker: &Order,
    policy: &impl MatchPolicy,
) -> Option<SelfTradeMode> {
    policy.is_same_family(maker.account, taker.account).then(|| {
        if maker.account == taker.account {
            taker.terms.self_trade_mode
        } else if policy.get_protocol_config().protects_stops_from_family
            && (taker.is_held || policy.is_auction_stop(taker))
        {
            SelfTradeMode::CancelMaker
        } else {
            SelfTradeMode::CancelTaker
        }
    })
}

impl OrderBooks {
    /// Matches `order`, whose quantity is above zero and whose key is not in use, and rests its
    /// remainder if its `time_in_force` allows. The caller assigns `first_fill_sequence`.
    pub fn place_order(
        &mut self,
        order: Order,
        policy: &mut impl MatchPolicy,
        events: &mut Vec<MatchEvent>,
    ) -> Result<OrderEffect, ActionError> {
        self.check_time_in_force(&order, policy, events)?;
        Ok(self.enter_order(order, false, policy, events))
    }

    /// Replaces the order in `slot` with `amended`, which [`Order::to_amended`] made from it.
    pub fn amend_order(
        &mut self,
        slot: OrderSlot,
        amended: Order,
        policy: &mut impl MatchPolicy,
        events: &mut Vec<MatchEvent>,
    ) -> Result<OrderEffect, ActionError> {
        let current = self.get_order(slot);
        if amended.terms.price_ticks == current.terms.price_ticks
            && amended.remaining_lots < current.remaining_lots
        {
            let released_lots = current.remaining_lots - amended.remaining_lots;
            let level_lots = self.reduce_order(slot, amended);
            events.push(MatchEvent::Reduced { order: amended, released_lots, level_lots });
            return Ok(OrderEffect { resting_lots: amended.remaining_lots, ..Default::default() });
        }
        self.check_time_in_force(&amended, policy, events)?;
        let (order, level_lots) = self.remove_order(slot);
        events.push(MatchEvent::Detached { order, level_lots });
        Ok(self.enter_order(amended, true, policy, events))
    }

    /// A check that passes is paid for by the orders that then leave the book. One that fails
    /// changes nothing, so the policy limits it.
    pub(super) fn check_time_in_force(
        &self,
        taker: &Order,
        policy: &impl MatchPolicy,
        events: &mut Vec<MatchEvent>,
    ) -> Result<(), ActionError> {
        let is_fok = taker.terms.time_in_force == TimeInForce::Fok;
        let crosses_as_post_only = taker.terms.time_in_force == TimeInForce::PostOnly
            && self.levels.find_maker_slot(&taker.terms).is_some();
        if !is_fok && !crosses_as_post_only {
            return Ok(());
        }
        let scan = Scan { limit: policy.get_scan_limit(taker.account), visit_count: 0.into() };
        let error = match is_fok {
            true => (!self.can_fill(taker, &scan, policy)).then_some(ActionError::FokNotFillable),
            false => (self.iter_makers(taker, &scan, policy).next())
                .map(|_| ActionError::PostOnlyWouldCross),
        };
        let visit_count = scan.visit_count.get();
        let error = (visit_count > scan.limit).then_some(ActionError::ScanLimitExceeded).or(error);
        error.map_or(Ok(()), |error| {
            events.push(MatchEvent::ScanFailed { account: taker.account, visit_count });
            Err(error)
        })
    }

    fn iter_crossed_levels(&self, taker: &Order, scan: &Scan) -> impl Iterator<Item = &Level> {
        (self.levels.iter_levels(taker.terms.market, taker.terms.side.get_opposite()))
            .take_while(|level| taker.accepts_price(level.price_ticks) && scan.try_visit())
    }

    /// Yields the resting orders that `taker` crosses and that may still match, in match order.
    fn iter_makers(
        &self,
        taker: &Order,
        scan: &Scan,
        policy: &impl MatchPolicy,
    ) -> impl Iterator<Item = &Order> {
        (self.iter_crossed_levels(taker, scan))
            .flat_map(|level| self.levels.iter_queue(level))
            .take_while(|_| scan.try_visit())
            .map(|slot| self.get_order(slot))
            .filter(|maker| self.find_close_reason(maker, policy).is_none())
    }

    fn can_fill(&self, taker: &Order, scan: &Scan, policy: &impl MatchPolicy) -> bool {
        let fill_prices = policy.find_fill_prices(taker.terms.market);
        let level_lots = self.iter_crossed_levels(taker, scan).map(|level| level.total_lots);
        let maker_lots = (self.iter_makers(taker, scan, policy))
            .take_while(|maker| {
                find_self_trade_mode(maker, taker, policy)
                    .is_none_or(|it| it == SelfTradeMode::CancelMaker)
            })
            .filter(|maker| maker.account != taker.account)
            .take_while(|maker| fill_prices.is_some_and(|it| it.contains(maker.terms.price_ticks)))
            .map(|maker| u128::from(maker.remaining_lots));
        // The level totals are an upper bound, which rejects without visiting each order.
        reaches_sum(level_lots, taker.remaining_lots)
            && reaches_sum(maker_lots, taker.remaining_lots)
    }

    fn enter_order(
        &mut self,
        mut order: Order,
        is_amend: bool,
        policy: &mut impl MatchPolicy,
        events: &mut Vec<MatchEvent>,
    ) -> OrderEffect {
        let mut effect = OrderEffect::default();
        let reason = self.match_order(&mut order, None, &mut effect, policy, events);
        effect.resting_lots = self.finish_order(order, reason, is_amend, events);
        effect
    }

    /// Follows `match_order`, which returned `reason`. Returns the quantity that rests.
    #[inline(always)]
    pub(super) fn finish_order(
        &mut self,
        mut order: Order,
        reason: Option<CloseReason>,
        is_amend: bool,
        events: &mut Vec<MatchEvent>,
    ) -> u64 {
        if let Some(reason) = reason.or((!order.can_rest()).then_some(CloseReason::IocRemainder)) {
            events.push(MatchEvent::Finished { order, is_amend, reason });
            return 0;
        }
        let level_lots = self.insert_order(&mut order);
        events.push(MatchEvent::Rested { order, is_amend, level_lots });
        order.remaining_lots
    }

    /// Returns why matching closed `taker`, or `None` if its remainder may rest. Once the rest
    /// of `max_tick_lots` is less than the price, the order counts as filled.
    #[inline(always)]
    pub(super) fn match_order(
        &mut self,
        taker: &mut Order,
        mut max_tick_lots: Option<u64>,
        effect: &mut OrderEffect,
        policy: &mut impl MatchPolicy,
        events: &mut Vec<MatchEvent>,
    ) -> Option<CloseReason> {
        let mut slot = self.levels.find_maker_slot(&taker.terms)?;
        let fill_prices = policy.find_fill_prices(taker.terms.market)?;
        let (mut sweep, limit) = (Sweep::default(), policy.get_sweep_limit());
        let reason = loop {
            if sweep.fill_count == limit.fill_count || sweep.removal_count == limit.removal_count {
                break Some(CloseReason::SweepLimit);
            }
            let maker = self.get_order(slot);
            if let Some(reason) = self.find_close_reason(maker, policy) {
                self.close_order(slot, reason, events);
                sweep.removal_count += 1;
            } else if let Some(mode) = find_self_trade_mode(maker, taker, policy) {
                if mode != SelfTradeMode::CancelTaker {
                    self.close_order(slot, CloseReason::SelfTrade, events);
                    sweep.removal_count += 1;
                }
                if mode != SelfTradeMode::CancelMaker {
                    break Some(CloseReason::SelfTrade);
                }
            } else {
                let price_ticks = maker.terms.price_ticks;
                let max_lots = max_tick_lots.map_or(u64::MAX, |tick_lots| tick_lots / price_ticks);
                if max_lots > 0 {
                    if !fill_prices.contains(price_ticks) {
                        policy.trip_breaker(taker.terms.market, price_ticks);
                        break None;
                    }
                    if maker.has_sibling {
                        self.cancel_sibling(slot, policy, events);
                    }
                    let lots = self.fill_order(slot, taker, price_ticks, max_lots, events);
                    if !self.held.is_empty() && !taker.is_held {
                        let volume = TradedVolume { price_ticks, lots };
                        self.record_traded_volume(taker.terms.market, volume, policy);
                    }
                    max_tick_lots = max_tick_lots.map(|tick_lots| tick_lots - lots * price_ticks);
                    effect.filled_lots += lots;
                    sweep.fill_count += 1;
                }
                if max_tick_lots.is_some_and(|tick_lots| tick_lots < price_ticks) {
                    if effect.filled_lots == 0 {
                        break Some(CloseReason::IocRemainder);
                    }
                    *taker = taker.to_amended(taker.terms.price_ticks, 0);
                }
                if taker.remaining_lots == 0 {
                    break Some(CloseReason::Filled);
                }
            }
            let Some(next_slot) = self.levels.find_maker_slot(&taker.terms) else { break None };
            slot = next_slot;
        };
        effect.fill_count = sweep.fill_count as u32;
        policy.record_sweep(sweep);
        reason
    }

    /// Returns the filled quantity.
    #[inline(always)]
    pub(super) fn fill_order(
        &mut self,
        maker_slot: OrderSlot,
        taker: &mut Order,
        price_ticks: u64,
        max_lots: u64,
        events: &mut Vec<MatchEvent>,
    ) -> u64 {
        let mut maker = *self.get_order(maker_slot);
        let quantity_lots = maker.remaining_lots.min(taker.remaining_lots).min(max_lots);
        maker.remaining_lots -= quantity_lots;
        taker.remaining_lots -= quantity_lots;
        let fill = Fill {
            maker_account: maker.account,
            maker_client_order_id: maker.terms.client_order_id,
            taker_account: taker.account,
            taker_client_order_id: taker.terms.client_order_id,
            taker_side: taker.terms.side,
            price_ticks,
            quantity_lots,
        };
        let level_lots = self.store_fill(maker_slot, maker);
        events.push(MatchEvent::Filled { order: maker, fill, level_lots });
        quantity_lots
    }

    /// `order` is the one in `slot` after a fill. Returns its level's new total.
    #[inline(always)]
    pub(super) fn store_fill(&mut self, slot: OrderSlot, order: Order) -> u128 {
        match order.remaining_lots {
            0 => self.remove_order(slot).1,
            _ => self.reduce_order(slot, order),
        }
    }
}

fn reaches_sum(mut quantities: impl Iterator<Item = u128>, required_lots: u64) -> bool {
    let mut sum = 0;
    quantities.any(|quantity_lots| {
        sum += quantity_lots;
        sum >= u128::from(required_lots)
    })
}
