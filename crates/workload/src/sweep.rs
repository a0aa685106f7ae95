//! One order with many fills. Its makers arrive evenly during the first half of the time before
//! it, in a market that no other order uses, so the fill count is exact.

use bexley_types::{Action, MarketId, Side, TimeInForce};

use super::population::{MID_PRICE_TICKS, OrderTerms, Population};
use crate::trace::TraceRow;

const MAKERS_PER_PRICE_LEVEL: u32 = 40;

pub struct Sweep {
    taker_time_us: u64,
    fill_count: u32,
    /// The makers have the indexes below `fill_count`, and the taker has `fill_count`.
    next_order_index: u32,
}

impl Sweep {
    pub fn new(taker_time_us: u64, fill_count: u32) -> Self {
        Self { taker_time_us, fill_count, next_order_index: 0 }
    }

    /// Returns the next row if its time is at most `until_us`.
    pub fn take_due_row(&mut self, until_us: u64, population: &mut Population) -> Option<TraceRow> {
        let index = self.next_order_index;
        let (time_us, rank, side, time_in_force, quantity_lots) = if index < self.fill_count {
            let interval_us = self.taker_time_us as f64 / 2.0 / f64::from(self.fill_count);
            let rank = 1 + index % (population.account_count - 1);
            ((interval_us * f64::from(index)) as u64, rank, Side::Sell, TimeInForce::Gtc, 1)
        } else {
            (self.taker_time_us, 0, Side::Buy, TimeInForce::Ioc, self.fill_count.into())
        };
        if index > self.fill_count || time_us > until_us {
            return None;
        }
        self.next_order_index += 1;
        let (account, market) = (population.get_account(rank), MarketId(population.market_count));
        let price_ticks = MID_PRICE_TICKS + u64::from(index / MAKERS_PER_PRICE_LEVEL);
        let terms = OrderTerms { market, side, time_in_force, price_ticks, quantity_lots };
        let action = Action::Place(population.create_order(account, terms));
        Some(TraceRow { time_us, account, action })
    }
}
