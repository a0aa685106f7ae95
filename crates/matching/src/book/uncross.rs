//! Finds the clearing price of an auction's crossed book, and matches it at that price.
//!
//! Both take the best bid and the best ask in turn, and treat the newer one as the taker. So the price
//! reflects no order that is closed, or that self-trade prevention would cancel.

use bexley_types::{MarketId, PriceRange, SelfTradeMode, Side};

use super::{
    MatchEvent, MatchPolicy, Order, OrderBooks, OrderSlot, TradedVolume,
    matching::find_self_trade_mode,
};
use crate::CloseReason;

/// Without `uncrosses_in_one_block`, a search ends here, with a price at which the orders so far can
/// trade. It is a consensus rule.
const MAX_SEARCH_LENGTH: usize = 1 << 19;

#[derive(Clone, Copy, Default)]
pub struct Clearing {
    /// Each of these prices trades `volume_lots`, and fills every order with a better price. `None`
    /// if nothing trades.
    pub prices: Option<PriceRange>,
    pub volume_lots: u64,
    pub visit_count: usize,
}

/// Returns which of a bid and an ask self-trade prevention cancels, or `None` if they may trade.
fn find_self_trade([bid, ask]: [&Order; 2], policy: &impl MatchPolicy) -> Option<[bool; 2]> {
    let is_bid_newer = bid.priority > ask.priority;
    let (maker, taker) = if is_bid_newer { (ask, bid) } else { (bid, ask) };
    find_self_trade_mode(maker, taker, policy).map(|mode| match mode {
        SelfTradeMode::CancelMaker => [!is_bid_newer, is_bid_newer],
        SelfTradeMode::CancelTaker => [is_bid_newer, !is_bid_newer],
        SelfTradeMode::CancelBoth => [true; 2],
    })
}

impl OrderBooks {
    pub(crate) fn is_crossed(&self, market: MarketId) -> bool {
        let [bid, ask] = [Side::Buy, Side::Sell].map(|side| self.find_best_price(market, side));
        bid.zip(ask).is_some_and(|(bid, ask)| bid >= ask)
    }

    pub(crate) fn find_clearing(&self, market: MarketId, policy: &impl MatchPolicy) -> Clearing {
        let mut sides = [Side::Buy, Side::Sell].map(|side| self.iter_slots(market, side));
        let (mut clearing, mut heads) = (Clearing::default(), [None::<Order>; 2]);
        let mut is_consumed = [true; 2];
        let is_unlimited = policy.get_protocol_config().uncrosses_in_one_block;
        while is_unlimited || clearing.visit_count < MAX_SEARCH_LENGTH {
            for index in (0..2).filter(|index| is_consumed[*index]) {
                heads[index] = sides[index].next().map(|slot| *self.get_order(slot));
                clearing.visit_count += 1;
            }
            is_consumed = heads
                .map(|head| head.is_some_and(|it| self.find_close_reason(&it, policy).is_some()));
            if is_consumed != [false; 2] {
                continue;
            }
            match &mut heads {
                [Some(bid), Some(ask)] if bid.terms.price_ticks >= ask.terms.price_ticks => {
                    is_consumed = find_self_trade([bid, ask], policy).unwrap_or_else(|| {
                        let lots = bid.remaining_lots.min(ask.remaining_lots);
                        let (min_ticks, max_ticks) = (ask.terms.price_ticks, bid.terms.price_ticks);
                        clearing.prices = Some(PriceRange { min_ticks, max_ticks });
                        clearing.volume_lots = clearing.volume_lots.saturating_add(lots);
                        bid.remaining_lots -= lots;
                        ask.remaining_lots -= lots;
                        [bid.remaining_lots == 0, ask.remaining_lots == 0]
                    });
                }
                [bid, ask] => {
                    if let Some(PriceRange { min_ticks, max_ticks }) = &mut clearing.prices {
                        *min_ticks = bid.map_or(0, |it| it.terms.price_ticks).max(*min_ticks);
                        *max_ticks =
                            ask.map_or(u64::MAX, |it| it.terms.price_ticks).min(*max_ticks);
                    }
                    break;
                }
            }
        }
        clearing
    }

    /// Fills or removes the best bid or ask of a crossed book. Returns `false`, and changes nothing, if
    /// they may trade, but not at `price_ticks`.
    pub(crate) fn uncross_orders(
        &mut self,
        market: MarketId,
        price_ticks: Option<u64>,
        policy: &impl MatchPolicy,
        events: &mut Vec<MatchEvent>,
    ) -> bool {
        let slots = [Side::Buy, Side::Sell]
            .map(|side| self.iter_slots(market, side).next().expect("the book is crossed"));
        let orders = slots.map(|slot| self.get_order(slot));
        let mut reasons = orders.map(|order| self.find_close_reason(order, policy));
        if reasons == [None; 2] {
            let is_cancelled = find_self_trade(orders, policy).unwrap_or_default();
            reasons = is_cancelled.map(|it| it.then_some(CloseReason::SelfTrade));
        }
        if reasons != [None; 2] {
            for (slot, reason) in slots.into_iter().zip(reasons) {
                reason.inspect(|reason| self.close_order(slot, *reason, events));
            }
            return true;
        }
        let Some(price_ticks) =
            price_ticks.filter(|ticks| orders.iter().all(|it| it.accepts_price(*ticks)))
        else {
            return false;
        };
        let has_stop = orders.iter().any(|order| policy.is_auction_stop(order));
        let [bid, ask] = slots;
        let slots = if orders[0].priority < orders[1].priority { [bid, ask] } else { [ask, bid] };
        for slot in slots {
            if self.get_order(slot).has_sibling {
                self.cancel_sibling(slot, policy, events);
            }
        }
        let lots = self.fill_resting_orders(slots, price_ticks, events);
        if !self.held.is_empty() && !has_stop {
            self.record_traded_volume(market, TradedVolume { price_ticks, lots }, policy);
        }
        true
    }

    /// `slots` are the maker's and the taker's. Returns the filled quantity.
    fn fill_resting_orders(
        &mut self,
        slots: [OrderSlot; 2],
        price_ticks: u64,
        events: &mut Vec<MatchEvent>,
    ) -> u64 {
        let [maker, mut taker] = slots.map(|slot| *self.get_order(slot));
        let quantity_lots = maker.remaining_lots.min(taker.remaining_lots);
        // `Filled` takes the maker's debit from its reservation, and adds the taker's.
        events.push(MatchEvent::Released { order: taker, lots: quantity_lots });
        if maker.terms.side == Side::Buy {
            let excess = maker.to_amended(maker.terms.price_ticks - price_ticks, quantity_lots);
            events.push(MatchEvent::Released { order: excess, lots: quantity_lots });
        }
        self.fill_order(slots[0], &mut taker, price_ticks, quantity_lots, events);
        let level_lots = self.store_fill(slots[1], taker);
        events.push(MatchEvent::TakerFilled { order: taker, level_lots });
        quantity_lots
    }
}
