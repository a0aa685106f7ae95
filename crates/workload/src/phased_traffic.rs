//! Generates the actions of a sequence of phases.
//!
//! It models each book, so that a cancel names a resting order and a taker order has a known fill
//! count. An account keeps to one side of a market, so it never meets its own order.

use std::collections::BTreeMap;

use bexley_types::{AccountId, Action, ClientOrderId, MarketId, Side, TimeInForce};
use rand::{Rng, seq::IndexedRandom};

use crate::{
    ActionSource,
    phases::Phase,
    population::{OrderTerms, Population, compute_book_price},
};

const MAX_DISTANCE_TICKS: u64 = 2_000;
const MAX_QUANTITY_LOTS: u64 = 100;
/// Cancels and takers leave this many orders on a side, so that reordering rarely empties it.
const MIN_DEPTH_ORDERS: usize = 4;

pub struct PhasedTraffic {
    /// The current phase is the last.
    remaining_phases: Vec<Phase>,
    /// Indexed by `MarketId` and `Side`.
    books: Vec<[BookSide; 2]>,
    order_count: u64,
}

/// Keyed by the distance from the mid price and the arrival index, so in match order.
type BookSide = BTreeMap<(u64, u64), RestingOrder>;

struct RestingOrder {
    account: AccountId,
    client_order_id: ClientOrderId,
    quantity_lots: u64,
}

impl PhasedTraffic {
    /// The last of `phases` never ends.
    pub fn new(mut phases: Vec<Phase>, market_count: u16) -> Self {
        phases.reverse();
        let books = (0..market_count).map(|_| Default::default()).collect();
        Self { remaining_phases: phases, books, order_count: 0 }
    }

    fn get_phase(&self) -> Phase {
        *self.remaining_phases.last().expect("the last phase never ends")
    }
}

impl ActionSource for PhasedTraffic {
    fn advance_to(&mut self, time_seconds: f64) -> f64 {
        while self.remaining_phases.pop_if(|phase| phase.end_seconds <= time_seconds).is_some() {}
        self.get_phase().rate_factor
    }

    fn create_action(&mut self, population: &mut Population) -> (AccountId, Action) {
        let mix = self.get_phase().mix;
        let market = match mix.markets {
            Some(markets) => *markets.choose(&mut population.random).expect("there are markets"),
            None => population.draw_market(),
        };
        let random = &mut population.random;
        let side = if random.random_bool(mix.bid_share) { Side::Buy } else { Side::Sell };
        let book = &mut self.books[usize::from(market.0)][side as usize];
        let (choice, fill_count): (f64, usize) =
            (random.random(), random.random_range(1..=mix.max_taker_fill_count));
        // The distance is log-uniform, so the best levels hold the most orders.
        let distance_ticks = (MAX_DISTANCE_TICKS as f64).powf(random.random()) as u64;
        if choice < mix.cancel_share && book.len() > MIN_DEPTH_ORDERS {
            return create_cancel(book, market, distance_ticks);
        }
        if choice > 1.0 - mix.taker_share && book.len() > MIN_DEPTH_ORDERS + fill_count {
            return create_taker(book, market, side, fill_count, population);
        }
        let distance_ticks = distance_ticks + mix.price_drop_ticks;
        let quantity_lots = random.random_range(1..=MAX_QUANTITY_LOTS);
        let price_ticks = compute_book_price(side, distance_ticks);
        let time_in_force = TimeInForce::Gtc;
        let terms = OrderTerms { market, side, time_in_force, price_ticks, quantity_lots };
        let account = population.draw_account_for_side(market, side);
        let order = population.create_order(account, terms);
        self.order_count += 1;
        let resting =
            RestingOrder { account, client_order_id: order.client_order_id, quantity_lots };
        book.insert((distance_ticks, self.order_count), resting);
        (account, Action::Place(order))
    }
}

/// Cancels the first order that is at least `offset_ticks` behind the best one, or else the last.
fn create_cancel(book: &mut BookSide, market: MarketId, offset_ticks: u64) -> (AccountId, Action) {
    let &(best_distance_ticks, _) = book.keys().next().expect("the side is not empty");
    let entry = book.range((best_distance_ticks + offset_ticks, 0)..).next();
    let key = *entry.or_else(|| book.last_key_value()).expect("the side is not empty").0;
    let RestingOrder { account, client_order_id, .. } = book.remove(&key).expect("it was found");
    (account, Action::Cancel { client_order_id, market })
}

/// Takes the best `fill_count` orders of `book`, which is the side `maker_side`.
fn create_taker(
    book: &mut BookSide,
    market: MarketId,
    maker_side: Side,
    fill_count: usize,
    population: &mut Population,
) -> (AccountId, Action) {
    let makers = std::iter::from_fn(|| book.pop_first()).take(fill_count);
    let quantity_lots = makers.map(|(_, order)| order.quantity_lots).sum();
    let &(worst_distance_ticks, _) = book.keys().next_back().expect("some orders remain");
    let (side, time_in_force) = (maker_side.get_opposite(), TimeInForce::Ioc);
    let price_ticks = compute_book_price(maker_side, worst_distance_ticks);
    let terms = OrderTerms { market, side, time_in_force, price_ticks, quantity_lots };
    let account = population.draw_account_for_side(market, side);
    (account, Action::Place(population.create_order(account, terms)))
}
