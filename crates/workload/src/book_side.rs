//! One side of a book as the generator expects it, if the actions execute in the trace's order.

use std::collections::BTreeMap;

use bexley_types::{AccountId, ClientOrderId};
use rand::Rng;

const MAX_DISTANCE_TICKS: u64 = 2_000;
pub const MAX_QUANTITY_LOTS: u64 = 100;
/// Cancels and takers leave this many orders on a side, so that reordering rarely empties it.
const MIN_DEPTH_ORDERS: usize = 4;

#[derive(Default)]
pub struct BookSide {
    /// Keyed by the distance from the mid price and the arrival index, so in match order.
    orders: BTreeMap<(u64, u64), RestingOrder>,
    arrival_count: u64,
}

#[derive(Clone, Copy)]
pub struct RestingOrder {
    pub account: AccountId,
    pub client_order_id: ClientOrderId,
    pub quantity_lots: u64,
}

impl BookSide {
    /// The count of orders that cancels and takers may remove.
    pub fn count_removable_orders(&self) -> usize {
        self.orders.len().saturating_sub(MIN_DEPTH_ORDERS)
    }

    pub fn insert_order(&mut self, distance_ticks: u64, order: RestingOrder) {
        self.arrival_count += 1;
        self.orders.insert((distance_ticks, self.arrival_count), order);
    }

    /// Removes the first order that is at least `offset_ticks` behind the best one, or else the
    /// last. Returns it with its distance from the mid price.
    pub fn remove_order(&mut self, offset_ticks: u64) -> (u64, RestingOrder) {
        let &(best_distance_ticks, _) = self.orders.keys().next().expect("the side is not empty");
        let entry = self.orders.range((best_distance_ticks + offset_ticks, 0)..).next();
        let key = *entry.or_else(|| self.orders.last_key_value()).expect("the side is not empty").0;
        (key.0, self.orders.remove(&key).expect("it was found"))
    }

    /// Removes the best `order_count` orders, and returns their quantity.
    pub fn fill_best_orders(&mut self, order_count: usize) -> u64 {
        let orders = std::iter::from_fn(|| self.orders.pop_first()).take(order_count);
        orders.map(|(_, order)| order.quantity_lots).sum()
    }

    /// Fills half of the best order, rounded up, and returns the filled quantity and the count of
    /// orders that this removes.
    pub fn fill_half_of_best_order(&mut self) -> (u64, usize) {
        let order = self.orders.values_mut().next().expect("the side is not empty");
        if order.quantity_lots == 1 {
            return (self.fill_best_orders(1), 1);
        }
        let quantity_lots = order.quantity_lots.div_ceil(2);
        order.quantity_lots -= quantity_lots;
        (quantity_lots, 0)
    }

    pub fn get_worst_distance_ticks(&self) -> u64 {
        self.orders.keys().next_back().expect("the side is not empty").0
    }
}

/// The distance from the mid price is log-uniform, so the best levels hold the most orders.
pub fn draw_distance_ticks(random: &mut impl Rng) -> u64 {
    (MAX_DISTANCE_TICKS as f64).powf(random.random()) as u64
}
