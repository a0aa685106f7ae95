//! The matching rules. A function that returns `Err` has changed nothing.

use std::cell::Cell;

use bexley_types::{
    ActionError, Fill, OrderEffect, SelfTradeMode, TimeInForce, client_protocol::OrderStatus,
};

use super::{BookListener, Order, OrderBooks, OrderSlot, Sweep, levels::Level};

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

impl OrderBooks {
    /// Matches `order`, whose quantity is above zero and whose key is not in use, and rests its
    /// remainder if its `time_in_force` allows. The caller assigns `first_fill_sequence`.
    pub fn place_order(
        &mut self,
        order: Order,
        listener: &mut impl BookListener,
    ) -> Result<OrderEffect, ActionError> {
        self.check_time_in_force(&order, listener)?;
        Ok(self.enter_order(order, listener))
    }

    /// Replaces the order in `slot` with `amended`, which [`Order::to_amended`] made from it.
    pub fn amend_order(
        &mut self,
        slot: OrderSlot,
        amended: Order,
        listener: &mut impl BookListener,
    ) -> Result<OrderEffect, ActionError> {
        let current = self.get_order(slot);
        if amended.terms.price_ticks == current.terms.price_ticks
            && amended.remaining_lots < current.remaining_lots
        {
            self.reduce_order(slot, amended, 0, listener);
            return Ok(OrderEffect { resting_lots: amended.remaining_lots, ..Default::default() });
        }
        self.check_time_in_force(&amended, listener)?;
        self.remove_order(slot, listener);
        Ok(self.enter_order(amended, listener))
    }

    /// A check that passes is paid for by the orders that then leave the book. One that fails
    /// changes nothing, so the listener limits it.
    fn check_time_in_force(
        &self,
        taker: &Order,
        listener: &mut impl BookListener,
    ) -> Result<(), ActionError> {
        let is_fok = taker.terms.time_in_force == TimeInForce::Fok;
        let crosses_as_post_only = taker.terms.time_in_force == TimeInForce::PostOnly
            && self.levels.find_maker_slot(&taker.terms).is_some();
        if !is_fok && !crosses_as_post_only {
            return Ok(());
        }
        let scan = Scan { limit: listener.get_scan_limit(taker.account), visit_count: 0.into() };
        let error = match is_fok {
            true => (!self.can_fill(taker, &scan, listener)).then_some(ActionError::FokNotFillable),
            false => (self.iter_makers(taker, &scan, listener).next())
                .map(|_| ActionError::PostOnlyWouldCross),
        };
        let visit_count = scan.visit_count.get();
        let error = (visit_count > scan.limit).then_some(ActionError::ScanLimitExceeded).or(error);
        error.map_or(Ok(()), |error| {
            listener.record_failed_scan(taker.account, visit_count);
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
        listener: &impl BookListener,
    ) -> impl Iterator<Item = &Order> {
        (self.iter_crossed_levels(taker, scan))
            .flat_map(|level| self.levels.iter_queue(level))
            .take_while(|_| scan.try_visit())
            .map(|slot| self.get_order(slot))
            .filter(|maker| self.find_closing_status(maker, listener).is_none())
    }

    fn can_fill(&self, taker: &Order, scan: &Scan, listener: &impl BookListener) -> bool {
        let skips_own_orders = taker.terms.self_trade_mode == SelfTradeMode::CancelMaker;
        let level_lots = self.iter_crossed_levels(taker, scan).map(|level| level.total_lots);
        let maker_lots = (self.iter_makers(taker, scan, listener))
            .take_while(|maker| skips_own_orders || maker.account != taker.account)
            .filter(|maker| maker.account != taker.account)
            .map(|maker| u128::from(maker.remaining_lots));
        // The level totals are an upper bound, which rejects without visiting each order.
        reaches_sum(level_lots, taker.remaining_lots)
            && reaches_sum(maker_lots, taker.remaining_lots)
    }

    fn enter_order(&mut self, mut taker: Order, listener: &mut impl BookListener) -> OrderEffect {
        let mut effect = OrderEffect::default();
        let is_cancelled = self.match_order(&mut taker, &mut effect, listener);
        let status = if taker.remaining_lots == 0 {
            OrderStatus::Filled
        } else if is_cancelled || !taker.can_rest() {
            OrderStatus::Cancelled
        } else {
            effect.resting_lots = taker.remaining_lots;
            self.insert_order(taker, listener);
            OrderStatus::Resting
        };
        listener.record_status(&taker, status);
        effect
    }

    /// Returns whether self-trade prevention or the sweep limit cancelled `taker`.
    fn match_order(
        &mut self,
        taker: &mut Order,
        effect: &mut OrderEffect,
        listener: &mut impl BookListener,
    ) -> bool {
        let (mut sweep, mut is_cancelled) = (Sweep::default(), false);
        let limit = listener.get_sweep_limit();
        while taker.remaining_lots > 0
            && !is_cancelled
            && let Some(slot) = self.levels.find_maker_slot(&taker.terms)
        {
            if sweep.fill_count == limit.fill_count || sweep.removal_count == limit.removal_count {
                is_cancelled = true;
                break;
            }
            let maker = self.get_order(slot);
            if let Some(status) = self.find_closing_status(maker, listener) {
                self.close_order(slot, status, listener);
                sweep.removal_count += 1;
            } else if maker.account != taker.account {
                effect.filled_lots += self.fill_order(slot, taker, listener);
                sweep.fill_count += 1;
            } else {
                if taker.terms.self_trade_mode != SelfTradeMode::CancelTaker {
                    self.close_order(slot, OrderStatus::Cancelled, listener);
                    sweep.removal_count += 1;
                }
                is_cancelled = taker.terms.self_trade_mode != SelfTradeMode::CancelMaker;
            }
        }
        effect.fill_count = sweep.fill_count as u32;
        listener.record_sweep(sweep);
        is_cancelled
    }

    /// Returns the filled quantity.
    fn fill_order(
        &mut self,
        maker_slot: OrderSlot,
        taker: &mut Order,
        listener: &mut impl BookListener,
    ) -> u64 {
        let mut maker = *self.get_order(maker_slot);
        let quantity_lots = maker.remaining_lots.min(taker.remaining_lots);
        maker.remaining_lots -= quantity_lots;
        taker.remaining_lots -= quantity_lots;
        let fill = Fill {
            maker_account: maker.account,
            maker_client_order_id: maker.terms.client_order_id,
            taker_account: taker.account,
            taker_client_order_id: taker.terms.client_order_id,
            taker_side: taker.terms.side,
            price_ticks: maker.terms.price_ticks,
            quantity_lots,
        };
        listener.record_fill(taker.terms.market, fill);
        if maker.remaining_lots == 0 {
            self.remove_filled_order(maker_slot, quantity_lots, listener);
            listener.record_status(&maker, OrderStatus::Filled);
        } else {
            self.reduce_order(maker_slot, maker, quantity_lots, listener);
        }
        quantity_lots
    }
}

fn reaches_sum(mut quantities: impl Iterator<Item = u128>, required_lots: u64) -> bool {
    let mut sum = 0;
    quantities.any(|quantity_lots| {
        sum += quantity_lots;
        sum >= u128::from(required_lots)
    })
}
