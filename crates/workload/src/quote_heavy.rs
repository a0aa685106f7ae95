//! The `quote-heavy` profile. The generator does not match, so a few cancels and amends name an
//! order that has already filled, as on a real venue.

use bexley_types::{AccountId, Action, ClientOrderId, MarketId, Side, TimeInForce};
use rand::Rng;

use super::{
    ActionSource,
    population::{OrderTerms, Population, compute_book_price},
};

const MAX_RESTING_ORDER_COUNT: usize = 2_000_000;
const BUSIEST_MARKET_SHARE: f64 = 0.7;
const BUSIEST_ACCOUNT_SHARE: f64 = 0.1;
/// A taker has the makers' size distribution and about 2 fills, which gives 0.03 per order.
const TAKER_SHARE: f64 = 0.014;
/// The share of cancels among cancels and amends while the books grow. They then gain one order
/// per 3 actions, and are full after 100 s at 60,000 actions/s.
const CANCEL_SHARE: f64 = 0.3;
/// Half of the cancels and amends choose among this many of the newest orders.
const RECENT_ORDER_COUNT: usize = 10_000;
const MAX_DISTANCE_TICKS: u64 = 2_000;
const MAX_QUANTITY_LOTS: u64 = 100;

#[derive(Default)]
pub struct QuoteHeavy {
    /// Approximately oldest first.
    quotes: Vec<Quote>,
}

struct Quote {
    account: AccountId,
    client_order_id: ClientOrderId,
    market: MarketId,
    side: Side,
    price_ticks: u64,
    quantity_lots: u64,
}

impl ActionSource for QuoteHeavy {
    fn create_action(&mut self, population: &mut Population) -> (AccountId, Action) {
        let (random, quote_count) = (&mut population.random, self.quotes.len());
        if quote_count == 0 || random.random() {
            return self.create_place(population);
        }
        let first_index =
            if random.random() { quote_count.saturating_sub(RECENT_ORDER_COUNT) } else { 0 };
        let index = random.random_range(first_index..quote_count);
        if quote_count >= MAX_RESTING_ORDER_COUNT || random.random_bool(CANCEL_SHARE) {
            let Quote { account, client_order_id, market, .. } = self.quotes.swap_remove(index);
            return (account, Action::Cancel { client_order_id, market });
        }
        let quote = &mut self.quotes[index];
        if quote.quantity_lots > 1 && random.random_bool(0.2) {
            quote.quantity_lots = random.random_range(1..quote.quantity_lots);
        } else {
            quote.price_ticks = draw_quote_price(random, quote.side);
            quote.quantity_lots = random.random_range(1..=MAX_QUANTITY_LOTS);
        }
        let Quote { account, client_order_id, market, price_ticks, quantity_lots, .. } = *quote;
        (account, Action::Amend { client_order_id, market, price_ticks, quantity_lots })
    }
}

impl QuoteHeavy {
    fn create_place(&mut self, population: &mut Population) -> (AccountId, Action) {
        let rank =
            population.draw_skewed_rank(BUSIEST_ACCOUNT_SHARE, Population::draw_account_rank);
        let account = population.get_account(rank);
        let market = population.draw_skewed_market(BUSIEST_MARKET_SHARE);
        let side = population.draw_side();
        let random = &mut population.random;
        let quantity_lots = random.random_range(1..=MAX_QUANTITY_LOTS);
        let (time_in_force, price_ticks) = if random.random_bool(TAKER_SHARE) {
            (TimeInForce::Ioc, compute_book_price(side.get_opposite(), MAX_DISTANCE_TICKS))
        } else if random.random() {
            (TimeInForce::PostOnly, draw_quote_price(random, side))
        } else {
            (TimeInForce::Gtc, draw_quote_price(random, side))
        };
        let terms = OrderTerms { market, side, time_in_force, price_ticks, quantity_lots };
        let order = population.create_order(account, terms);
        if time_in_force != TimeInForce::Ioc {
            let client_order_id = order.client_order_id;
            let quote =
                Quote { account, client_order_id, market, side, price_ticks, quantity_lots };
            self.quotes.push(quote);
        }
        (account, Action::Place(order))
    }
}

/// The distance from the mid price is log-uniform, so the best levels hold the most orders.
fn draw_quote_price(random: &mut impl Rng, side: Side) -> u64 {
    compute_book_price(side, (MAX_DISTANCE_TICKS as f64).powf(random.random()) as u64)
}
