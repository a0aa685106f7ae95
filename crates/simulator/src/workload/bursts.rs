//! Bursts of fills that fill receipt batches and settlement blocks.

use bexley_types::{
    AccountId, Action, MAX_ACTIONS_PER_REQUEST, MarketId, NewOrder, Side, client_protocol::Query,
};

use crate::simulation::Simulation;

const SELLER: AccountId = AccountId(3);
const BUYER: AccountId = AccountId(4);
/// The measured orders and the probe use market 0.
const MARKET: MarketId = MarketId(1);
const FILLS_PER_PURCHASE: u64 = 256;

impl Simulation {
    #[cfg(test)]
    pub fn count_final_burst_fills(&self) -> u64 {
        self.checkers.receipts.count_fills(MARKET)
    }

    /// Sends one request of `MAX_ACTIONS_PER_REQUEST` sales of one lot, which rest until a burst.
    pub fn send_burst_sales(&mut self) {
        let actions = (0..MAX_ACTIONS_PER_REQUEST)
            .map(|_| Action::Place(self.create_order(MARKET, Side::Sell, 1_000)))
            .collect();
        let signed = self.sign_request(SELLER, actions);
        self.send_query(Query::SubmitRequest(signed));
    }

    /// Buys `fill_count` of the resting sales at once.
    pub fn send_fill_burst(&mut self, fill_count: u64) {
        let actions: Vec<_> = (0..fill_count)
            .step_by(FILLS_PER_PURCHASE as usize)
            .map(|first_index| {
                Action::Place(NewOrder {
                    quantity_lots: FILLS_PER_PURCHASE.min(fill_count - first_index),
                    ..self.create_order(MARKET, Side::Buy, 1_000)
                })
            })
            .collect();
        for actions in actions.chunks(MAX_ACTIONS_PER_REQUEST) {
            let signed = self.sign_request(BUYER, actions.to_vec());
            self.send_query(Query::SubmitRequest(signed));
        }
    }
}
