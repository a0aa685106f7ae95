//! Replaces some of a profile's actions with cancels, to measure them beside a flood of orders.

use std::collections::VecDeque;

use bexley_types::{AccountId, Action};
use rand::Rng;

use super::{ActionSource, population::Population};

pub struct WithCancels {
    pub source: Box<dyn ActionSource + Send>,
    pub cancel_percent: u8,
    /// Each cancel names the order that was placed this many orders earlier.
    pub delay_order_count: usize,
    pub recent_cancels: VecDeque<(AccountId, Action)>,
}

impl ActionSource for WithCancels {
    fn advance_to(&mut self, time_seconds: f64) -> f64 {
        self.source.advance_to(time_seconds)
    }

    fn create_action(&mut self, population: &mut Population) -> (AccountId, Action) {
        if self.recent_cancels.len() > self.delay_order_count
            && let Some(cancel) = self.recent_cancels.pop_front()
            && population.random.random_ratio(self.cancel_percent.into(), 100)
        {
            return cancel;
        }
        let (account, action) = self.source.create_action(population);
        if let Action::Place(order) = action {
            let (client_order_id, market) = (order.client_order_id, order.market);
            self.recent_cancels.push_back((account, Action::Cancel { client_order_id, market }));
        }
        (account, action)
    }
}
