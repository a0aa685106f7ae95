//! The `peak` and `cascade` profiles: the same sustained traffic, with different intervals at up to
//! twice the rate.
//!
//! The generator models each book, so that cancels and amends name resting orders and a taker order
//! has a known fill count. No account meets its own order: the market makers never take, and every
//! other account keeps to one side of a market.

use std::ops::Range;

use anyhow::{Result, ensure};
use bexley_types::{AccountId, Action, MarketId, Side, TimeInForce};
use rand::Rng;

use crate::{
    ActionSource, GenerateArguments,
    book_side::{BookSide, MAX_QUANTITY_LOTS, RestingOrder, draw_distance_ticks},
    population::{OrderTerms, Population, compute_book_price},
};

const PEAK_RATE_FACTOR: f64 = 2.0;
const PEAK_BUSIEST_MARKET_SHARE: f64 = 2.0 / 3.0;
/// The accounts of the first ranks.
pub const MARKET_MAKER_COUNT: u32 = 8;
/// The market makers' share of the orders that rest.
const MARKET_MAKER_SHARE: f64 = 0.5;
/// Cancels and amends together, as a share of the actions.
const MODIFICATION_SHARE: f64 = 0.4;
/// The busiest markets, which fall together.
const CASCADE_MARKET_COUNT: f64 = 162.0;
/// The falling markets' share of the actions at the cascade's highest rate.
const CASCADE_ACTION_SHARE: f64 = 0.8;
/// New bids end 10% below the mid price.
const CASCADE_PRICE_DROP_TICKS: f64 = 10_000.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PeakKind {
    /// Twice the rate throughout, mostly in market 0.
    SingleMarket,
    /// Selling spreads from market 0 to the next busiest, while the rate rises and falls.
    Cascade,
}

/// An action that is not a cancel, an amend or a taker order places a resting order.
#[derive(Clone, Copy)]
struct ActionMix {
    /// At most `MODIFICATION_SHARE`; amends are the remainder.
    cancel_share: f64,
    taker_share: f64,
    /// A taker order has from 1 to this many fills, of which the last is partial.
    max_taker_fill_count: usize,
    /// The share of the actions that apply to the bids.
    bid_share: f64,
    /// New and amended bids are this much further below the mid price.
    price_drop_ticks: u64,
}

/// One fill per 3 actions. The books gain about one order per 5 actions.
const GROWING_MIX: ActionMix = ActionMix {
    cancel_share: 0.05,
    taker_share: 1.0 / 6.0,
    max_taker_fill_count: 3,
    bid_share: 0.5,
    price_drop_ticks: 0,
};
/// Alternates with `GROWING_MIX` to hold the count of resting orders.
const SHRINKING_MIX: ActionMix = ActionMix { cancel_share: MODIFICATION_SHARE, ..GROWING_MIX };
/// 0.45 fills per action. The books lose about one order per 10 actions.
const FALLING_MIX: ActionMix = ActionMix {
    cancel_share: 0.25,
    taker_share: 0.15,
    max_taker_fill_count: 5,
    bid_share: 0.85,
    price_drop_ticks: 0,
};

pub struct PeakTraffic {
    kind: PeakKind,
    peak_interval_seconds: Range<f64>,
    /// From 0 to 1 during the peak, and `None` outside it.
    peak_progress: Option<f64>,
    /// Indexed by `MarketId` and `Side`.
    books: Vec<[BookSide; 2]>,
    resting_order_count: usize,
    target_resting_order_count: usize,
}

impl PeakTraffic {
    pub fn new(kind: PeakKind, arguments: &GenerateArguments, market_count: u16) -> Result<Self> {
        let GenerateArguments { seconds, peak_seconds, accounts, .. } = *arguments;
        ensure!(
            peak_seconds <= seconds,
            "--peak-seconds {peak_seconds} is above --seconds {seconds}"
        );
        let min_account_count = MARKET_MAKER_COUNT + 2;
        ensure!(
            accounts >= min_account_count,
            "--accounts {accounts} is below this profile's minimum of {min_account_count}"
        );
        // Most of the sustained traffic comes first, so that the books are full at the peak.
        let start_seconds = (f64::from(seconds - peak_seconds) * 2.0 / 3.0).floor();
        Ok(Self {
            kind,
            peak_interval_seconds: start_seconds..start_seconds + f64::from(peak_seconds),
            peak_progress: None,
            books: (0..market_count).map(|_| Default::default()).collect(),
            resting_order_count: 0,
            target_resting_order_count: arguments.resting_orders as usize,
        })
    }

    fn draw_market_and_mix(&self, population: &mut Population) -> (MarketId, ActionMix) {
        let is_growing = self.resting_order_count < self.target_resting_order_count;
        let mix = if is_growing { GROWING_MIX } else { SHRINKING_MIX };
        match (self.kind, self.peak_progress) {
            (PeakKind::SingleMarket, Some(_)) => {
                (population.draw_skewed_market(PEAK_BUSIEST_MARKET_SHARE), mix)
            }
            (PeakKind::Cascade, Some(progress)) => {
                // The last market starts to fall when the rate reaches its maximum.
                let falling_count = CASCADE_MARKET_COUNT.powf((3.0 * progress).min(1.0));
                let is_falling = |market: &MarketId| f64::from(market.0) < falling_count;
                let action_share = CASCADE_ACTION_SHARE * compute_cascade_intensity(progress);
                let has_falling_market = population.random.random_bool(action_share);
                let market = std::iter::repeat_with(|| population.draw_market())
                    .find(|market| !has_falling_market || is_falling(market))
                    .expect("the iterator is infinite");
                let price_drop_ticks = (CASCADE_PRICE_DROP_TICKS * progress) as u64;
                let falling_mix = ActionMix { price_drop_ticks, ..FALLING_MIX };
                (market, if is_falling(&market) { falling_mix } else { mix })
            }
            (_, None) => (population.draw_market(), mix),
        }
    }
}

impl ActionSource for PeakTraffic {
    fn advance_to(&mut self, time_seconds: f64) -> f64 {
        let Range { start, end } = self.peak_interval_seconds;
        self.peak_progress =
            (start..end).contains(&time_seconds).then(|| (time_seconds - start) / (end - start));
        let intensity = self.peak_progress.map_or(0.0, |progress| match self.kind {
            PeakKind::SingleMarket => 1.0,
            PeakKind::Cascade => compute_cascade_intensity(progress),
        });
        1.0 + (PEAK_RATE_FACTOR - 1.0) * intensity
    }

    fn create_action(&mut self, population: &mut Population) -> (AccountId, Action) {
        let (market, mix) = self.draw_market_and_mix(population);
        let random = &mut population.random;
        let (side, price_drop_ticks) = match random.random_bool(mix.bid_share) {
            true => (Side::Buy, mix.price_drop_ticks),
            false => (Side::Sell, 0),
        };
        let book = &mut self.books[usize::from(market.0)][side as usize];
        let (choice, fill_count): (f64, usize) =
            (random.random(), random.random_range(1..=mix.max_taker_fill_count));
        let distance_ticks = draw_distance_ticks(random) + price_drop_ticks;
        if choice < MODIFICATION_SHARE && book.count_removable_orders() > 0 {
            let (old_distance_ticks, order) = book.remove_order(draw_distance_ticks(random));
            let RestingOrder { account, client_order_id, quantity_lots } = order;
            if choice < mix.cancel_share {
                self.resting_order_count -= 1;
                return (account, Action::Cancel { client_order_id, market });
            }
            // An amend to the same price would keep the order's priority.
            let distance_ticks = distance_ticks + u64::from(distance_ticks == old_distance_ticks);
            book.insert_order(distance_ticks, order);
            let price_ticks = compute_book_price(side, distance_ticks);
            return (
                account,
                Action::Amend { client_order_id, market, price_ticks, quantity_lots },
            );
        }
        if choice > 1.0 - mix.taker_share && book.count_removable_orders() > fill_count {
            let full_lots = book.fill_best_orders(fill_count - 1);
            let (partial_lots, removed_count) = book.fill_half_of_best_order();
            self.resting_order_count -= fill_count - 1 + removed_count;
            let terms = OrderTerms {
                market,
                side: side.get_opposite(),
                time_in_force: TimeInForce::Ioc,
                price_ticks: compute_book_price(side, book.get_worst_distance_ticks()),
                quantity_lots: full_lots + partial_lots,
            };
            let account = draw_trader(population, market, terms.side);
            return (account, Action::Place(population.create_order(account, terms)));
        }
        let quantity_lots = random.random_range(1..=MAX_QUANTITY_LOTS);
        let (account, time_in_force) = if random.random_bool(MARKET_MAKER_SHARE) {
            let rank = random.random_range(0..MARKET_MAKER_COUNT);
            (population.get_account(rank), TimeInForce::PostOnly)
        } else {
            (draw_trader(population, market, side), TimeInForce::Gtc)
        };
        let price_ticks = compute_book_price(side, distance_ticks);
        let terms = OrderTerms { market, side, time_in_force, price_ticks, quantity_lots };
        let order = population.create_order(account, terms);
        let client_order_id = order.client_order_id;
        book.insert_order(distance_ticks, RestingOrder { account, client_order_id, quantity_lots });
        self.resting_order_count += 1;
        (account, Action::Place(order))
    }
}

/// Rises from 0 to 1 in the first third of the cascade, and falls to 0 in the last.
fn compute_cascade_intensity(progress: f64) -> f64 {
    (3.0 * progress.min(1.0 - progress)).min(1.0)
}

/// Returns an account that is not a market maker, and trades only on `side` of `market`.
fn draw_trader(population: &mut Population, market: MarketId, side: Side) -> AccountId {
    population.draw_account_from_rank(MARKET_MAKER_COUNT, market, side)
}
