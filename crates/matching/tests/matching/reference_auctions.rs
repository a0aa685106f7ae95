//! The reference matcher's auctions and breakers. It tries every price to find the clearing one.

use bexley_types::*;

use crate::reference::{Mutation, Reference};

#[derive(Clone, Copy, Default, PartialEq)]
pub struct ReferencePhase {
    /// The breaker's lowest and highest center, and the end of its window.
    pub window: Option<([u64; 2], Timestamp)>,
    pub auction_end: Option<Timestamp>,
    breach_ticks: Option<u64>,
    awaits_reopening: bool,
}

impl Reference {
    pub fn get_phase(&mut self, market: MarketId) -> &mut ReferencePhase {
        &mut self.phases[usize::from(market.0)]
    }

    fn get_price(&self, market: MarketId) -> Option<u64> {
        self.prices[usize::from(market.0)].price_ticks
    }

    pub fn is_continuous(&self, market: MarketId) -> bool {
        let phase = self.phases[usize::from(market.0)];
        phase.auction_end.is_none() && !phase.awaits_reopening
    }

    pub fn is_trading(&self, market: MarketId) -> bool {
        self.is_continuous(market) && self.check_terms(market, 1, 1, false).is_ok()
    }

    /// Returns the lowest and the highest price that the breaker permits.
    pub fn find_breaker_prices(&self, market: MarketId) -> Option<[u64; 2]> {
        let move_ppm = self.ledger.get_auction_rules(market)?.breaker?.move_ppm;
        let window = self.phases[usize::from(market.0)].window.filter(|it| it.1 > self.log_time);
        let [low, high] = window.map(|it| it.0).or(self.get_price(market).map(|it| [it; 2]))?;
        Some(
            [(low, Side::Sell), (high, Side::Buy)]
                .map(|(ticks, side)| compute_band_edge(ticks, move_ppm, side)),
        )
    }

    pub fn start_auction(&mut self, market: MarketId, breach_ticks: Option<u64>) {
        for order in self.orders.iter_mut().filter(|order| order.terms.market == market) {
            order.is_auction_stop = false;
        }
        let duration_us = self.ledger.get_auction_rules(market).map_or(0, |it| it.duration_us);
        let auction_end = Some(self.log_time.add_us(duration_us));
        *self.get_phase(market) =
            ReferencePhase { auction_end, breach_ticks, ..Default::default() };
    }

    pub fn apply_rules(&mut self, market: MarketId) {
        let duration_us = self.ledger.get_auction_rules(market).map_or(0, |it| it.duration_us);
        let (latest_end, phase) = (self.log_time.add_us(duration_us), self.get_phase(market));
        (phase.window, phase.auction_end) = (None, phase.auction_end.map(|it| it.min(latest_end)));
    }

    /// Precedes each second's step of the reference price.
    pub fn advance_breaker(&mut self, market: MarketId) {
        let Some([min_ticks, max_ticks]) =
            self.find_breaker_prices(market).filter(|_| self.is_continuous(market))
        else {
            return;
        };
        let window_us = self.ledger.get_auction_rules(market).unwrap().breaker.unwrap().window_us;
        let (price_ticks, log_time) = (self.get_price(market).unwrap(), self.log_time);
        let window = &mut self.get_phase(market).window;
        *window = window
            .filter(|it| it.1 > log_time)
            .or(Some(([price_ticks; 2], log_time.add_us(window_us))));
        if price_ticks < min_ticks || price_ticks > max_ticks {
            self.start_auction(market, None);
        }
    }

    /// Follows a settlement block, which changes a market's status at most once.
    pub fn follow_status(&mut self, market: MarketId) {
        let (phase, has_rules) =
            (*self.get_phase(market), self.ledger.get_auction_rules(market).is_some());
        if self.find_market(market).unwrap().status == MarketStatus::Open {
            if phase.awaits_reopening {
                self.start_auction(market, None);
            }
        } else if has_rules || phase.auction_end.is_some() {
            *self.get_phase(market) =
                ReferencePhase { awaits_reopening: true, ..Default::default() };
        }
    }

    pub fn check_auction(&self, terms: &NewOrder) -> Result<(), ActionError> {
        let is_immediate = matches!(terms.time_in_force, TimeInForce::Ioc | TimeInForce::Fok);
        match self.phases[usize::from(terms.market.0)].auction_end {
            Some(ends_at) if is_immediate => {
                Err(ActionError::MarketInAuction { market: terms.market, ends_at })
            }
            _ => Ok(()),
        }
    }

    /// Matches the crossed orders at `price_ticks`, and returns the terms of those that filled.
    fn uncross_book(&mut self, market: MarketId, price_ticks: u64) -> Vec<NewOrder> {
        let mut filled = Vec::new();
        let find_best = |reference: &Self, side: Side| {
            let price_ticks = if side == Side::Buy { 0 } else { 1 << 62 };
            let any_order = crate::harness::create_bid(0, price_ticks, 1);
            reference.find_maker(&NewOrder { market, side: side.get_opposite(), ..any_order })
        };
        while let Some((bid, ask)) = find_best(self, Side::Buy).zip(find_best(self, Side::Sell))
            && self.orders[bid].terms.price_ticks >= self.orders[ask].terms.price_ticks
        {
            let (maker_index, taker_index) = (bid.min(ask), bid.max(ask));
            let (maker, mut taker) =
                (self.orders[maker_index].clone(), self.orders[taker_index].clone());
            if self.has_same_owner(maker.account, taker.account) {
                let mode = if maker.account == taker.account {
                    taker.terms.self_trade_mode
                } else if taker.is_auction_stop {
                    SelfTradeMode::CancelMaker
                } else {
                    SelfTradeMode::CancelTaker
                };
                if mode != SelfTradeMode::CancelMaker {
                    self.orders.remove(taker_index);
                }
                if mode != SelfTradeMode::CancelTaker {
                    self.orders.remove(maker_index);
                }
                continue;
            }
            filled.extend([maker.terms, taker.terms]);
            self.fill_order(maker_index, &mut taker, price_ticks, &mut OrderEffect::default());
            self.cancel_sibling(&taker);
            let index = self.orders.iter().position(|it| {
                (it.account, it.terms.client_order_id)
                    == (taker.account, taker.terms.client_order_id)
            });
            self.orders[index.unwrap()] = taker;
            self.orders.retain(|order| order.terms.quantity_lots > 0);
        }
        filled
    }

    /// Returns the price and the volume that an uncross would have now.
    pub fn find_clearing(&self, market: MarketId) -> (Option<u64>, u64) {
        let mut trial = self.clone();
        trial.fills.clear();
        let filled = trial.uncross_book(market, 1);
        let is_better = |side, ticks: u64, limit_ticks: u64| {
            if side == Side::Buy { limit_ticks > ticks } else { limit_ticks < ticks }
        };
        let is_clearing = |ticks: &u64| {
            filled
                .iter()
                .all(|it| it.price_ticks == *ticks || is_better(it.side, *ticks, it.price_ticks))
                && [Side::Buy, Side::Sell].into_iter().all(|side| {
                    trial
                        .list_levels(market, side)
                        .iter()
                        .all(|it| !is_better(side, *ticks, it.price_ticks))
                })
        };
        let prices: Vec<u64> =
            (40..60).filter(|_| !filled.is_empty()).filter(is_clearing).collect();
        let target_ticks = (self
            .get_price(market)
            .filter(|_| self.mutation != Some(Mutation::AuctionIgnoresReference)))
        .or(prices.first().zip(prices.last()).map(|(first, last)| (first + last) / 2));
        let price_ticks =
            prices.into_iter().min_by_key(|ticks| ticks.abs_diff(target_ticks.unwrap()));
        (price_ticks, trial.fills.values().flatten().map(|fill| fill.quantity_lots).sum())
    }

    pub fn end_auctions(&mut self) {
        for market in (0..self.phases.len() as u16).map(MarketId) {
            let phase = *self.get_phase(market);
            if phase.auction_end.is_none_or(|time| time > self.log_time) {
                continue;
            }
            let (price_ticks, _) = self.find_clearing(market);
            self.uncross_book(market, price_ticks.unwrap_or(0));
            let [bid, ask] = [Side::Buy, Side::Sell]
                .map(|side| Some(self.list_levels(market, side).first()?.price_ticks));
            let unfilled_ticks = (phase.breach_ticks.or(self.get_price(market)))
                .map(|ticks| ticks.clamp(bid.unwrap_or(0), ask.unwrap_or(u64::MAX)));
            *self.get_phase(market) = ReferencePhase::default();
            price_ticks.or(unfilled_ticks).inspect(|ticks| self.follow_price(market, *ticks));
            self.schedule_retries(market);
        }
    }

    /// Its prices are never a factor of two apart.
    fn follow_price(&mut self, market: MarketId, price_ticks: u64) {
        let (rules, index) = (self.ledger.get_auction_rules(market), usize::from(market.0));
        let drift_ppm = self.ledger.get_market_limits(market).unwrap().drift_ppm_per_second;
        let move_ppm = drift_ppm * rules.map_or(0, |it| it.duration_us / SECOND_US) as u32;
        let reference_ticks = match self.prices[index].get_firm_price(self.log_time) {
            None => price_ticks,
            Some(ticks) if move_ppm == 0 => ticks,
            Some(ticks) => {
                let [min, max] =
                    [Side::Sell, Side::Buy].map(|it| compute_band_edge(ticks, move_ppm, it));
                price_ticks.clamp(min, max)
            }
        };
        self.prices[index].set_stated_price(reference_ticks);
        if let Some(breaker) =
            rules.and_then(|it| it.breaker).filter(|_| reference_ticks != price_ticks)
        {
            let centers = [reference_ticks.min(price_ticks), reference_ticks.max(price_ticks)];
            self.phases[index].window = Some((centers, self.log_time.add_us(breaker.window_us)));
        }
    }
}
