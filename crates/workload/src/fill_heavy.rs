//! The `fill-heavy` profile.
//!
//! Every fill exhausts at least one order, so no trace has more fills than actions. This one
//! approaches that bound in any execution order: books stay shallow, every order is `gtc`, an
//! account keeps to one side of a market so that it never meets its own order, and quantities
//! vary widely so that one fill rarely exhausts two orders.

use bexley_types::{AccountId, Action, TimeInForce};
use rand::Rng;

use super::{
    ActionSource,
    population::{OrderTerms, Population, compute_book_price},
};

const MAX_QUANTITY_LOTS: u64 = 10_000;
const PRICE_LEVEL_COUNT: u64 = 10;
/// A side holds about this much of its market's order flow, so reordering rarely empties it.
const DEPTH_SECONDS: f64 = 0.005;
const MIN_DEPTH_ORDERS: f64 = 2.0;

pub struct FillHeavy {
    /// Indexed by `MarketId`.
    books: Vec<BookModel>,
}

struct BookModel {
    /// Indexed by `Side`.
    depth_lots: [u64; 2],
    target_depth_lots: u64,
}

impl FillHeavy {
    pub fn new(market_count: u16, rate: f64) -> Self {
        let weights = (1..=market_count).map(|rank| 1.0 / f64::from(rank));
        let weight_sum: f64 = weights.clone().sum();
        let create_book = |weight: f64| {
            let order_count = MIN_DEPTH_ORDERS + rate * weight / weight_sum * DEPTH_SECONDS;
            let target_depth_lots = order_count as u64 * MAX_QUANTITY_LOTS / 2;
            BookModel { depth_lots: [0; 2], target_depth_lots }
        };
        Self { books: weights.map(create_book).collect() }
    }
}

impl ActionSource for FillHeavy {
    fn create_action(&mut self, population: &mut Population) -> (AccountId, Action) {
        let (market, book_side) = (population.draw_market(), population.draw_side());
        let random = &mut population.random;
        let quantity_lots = random.random_range(1..=MAX_QUANTITY_LOTS);
        let book = &mut self.books[usize::from(market.0)];
        let depth_lots = &mut book.depth_lots[book_side as usize];
        let threshold_lots = quantity_lots + random.random_range(0..book.target_depth_lots * 2);
        let (side, distance_ticks) = if *depth_lots < threshold_lots {
            *depth_lots += quantity_lots;
            (book_side, random.random_range(1..=PRICE_LEVEL_COUNT))
        } else {
            *depth_lots -= quantity_lots;
            (book_side.get_opposite(), PRICE_LEVEL_COUNT)
        };
        let account = population.draw_account_for_side(market, side);
        let price_ticks = compute_book_price(book_side, distance_ticks);
        let time_in_force = TimeInForce::Gtc;
        let terms = OrderTerms { market, side, time_in_force, price_ticks, quantity_lots };
        (account, Action::Place(population.create_order(account, terms)))
    }
}
