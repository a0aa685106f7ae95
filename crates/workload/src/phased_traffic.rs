//! Generates the actions of a sequence of phases.
//!
//! It models each book, so that a cancel names a resting order and a taker order has a known fill
//! count. An account keeps to one side of a market, so it never meets its own order.

use bexley_types::{AccountId, Action, MarketId, Side, TimeInForce};
use rand::{Rng, seq::IndexedRandom};

use crate::{
    ActionSource,
    book_side::{BookSide, MAX_QUANTITY_LOTS, RestingOrder, draw_distance_ticks},
    phases::Phase,
    population::{OrderTerms, Population, compute_book_price},
};

pub struct PhasedTraffic {
    /// The current phase is the last.
    remaining_phases: Vec<Phase>,
    /// Indexed by `MarketId` and `Side`.
    books: Vec<[BookSide; 2]>,
}

impl PhasedTraffic {
    /// The last of `phases` never ends.
    pub fn new(mut phases: Vec<Phase>, market_count: u16) -> Self {
        phases.reverse();
        let books = (0..market_count).map(|_| Default::default()).collect();
        Self { remaining_phases: phases, books }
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
        let distance_ticks = draw_distance_ticks(random);
        if choice < mix.cancel_share && book.count_removable_orders() > 0 {
            let (_, RestingOrder { account, client_order_id, .. }) =
                book.remove_order(distance_ticks);
            return (account, Action::Cancel { client_order_id, market });
        }
        if choice > 1.0 - mix.taker_share && book.count_removable_orders() > fill_count {
            return create_taker(book, market, side, fill_count, population);
        }
        let distance_ticks = distance_ticks + mix.price_drop_ticks;
        let quantity_lots = random.random_range(1..=MAX_QUANTITY_LOTS);
        let price_ticks = compute_book_price(side, distance_ticks);
        let time_in_force = TimeInForce::Gtc;
        let terms = OrderTerms { market, side, time_in_force, price_ticks, quantity_lots };
        let account = population.draw_account_for_side(market, side);
        let order = population.create_order(account, terms);
        let resting =
            RestingOrder { account, client_order_id: order.client_order_id, quantity_lots };
        book.insert_order(distance_ticks, resting);
        (account, Action::Place(order))
    }
}

/// Takes the best `fill_count` orders of `book`, which is the side `maker_side`.
fn create_taker(
    book: &mut BookSide,
    market: MarketId,
    maker_side: Side,
    fill_count: usize,
    population: &mut Population,
) -> (AccountId, Action) {
    let quantity_lots = book.fill_best_orders(fill_count);
    let (side, time_in_force) = (maker_side.get_opposite(), TimeInForce::Ioc);
    let price_ticks = compute_book_price(maker_side, book.get_worst_distance_ticks());
    let terms = OrderTerms { market, side, time_in_force, price_ticks, quantity_lots };
    let account = population.draw_account_for_side(market, side);
    (account, Action::Place(population.create_order(account, terms)))
}
