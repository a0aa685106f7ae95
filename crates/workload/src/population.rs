//! The accounts, markets and random source that every profile draws from.

use bexley_types::{
    AccountId, ClientOrderId, MarketId, NewOrder, SelfTradeMode, Side, TimeInForce,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;

/// Every market's orders are priced around this.
pub const MID_PRICE_TICKS: u64 = 100_000;
/// A prime above every account count, so that multiplying by it permutes the ranks.
const RANK_MULTIPLIER: u128 = (1 << 61) - 1;

pub struct Population {
    pub random: ChaCha8Rng,
    pub account_count: u32,
    pub market_count: u16,
    account_ranks: Zipf<f64>,
    market_ranks: Zipf<f64>,
    /// Indexed by `AccountId`.
    order_counts: Vec<u64>,
}

/// A new order without its ID.
pub struct OrderTerms {
    pub market: MarketId,
    pub side: Side,
    pub time_in_force: TimeInForce,
    pub price_ticks: u64,
    pub quantity_lots: u64,
}

impl Population {
    pub fn new(seed: u64, account_count: u32, market_count: u16) -> Self {
        let create_zipf = |count: f64| Zipf::new(count, 1.0).expect("count is at least 1");
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            account_count,
            market_count,
            account_ranks: create_zipf(account_count.into()),
            market_ranks: create_zipf(market_count.into()),
            order_counts: vec![0; account_count as usize],
        }
    }

    /// Rank 0 is the busiest.
    pub fn draw_account_rank(&mut self) -> u32 {
        (self.random.sample(self.account_ranks) as u32 - 1).min(self.account_count - 1)
    }

    /// Returns an account that trades only on `side` of `market`.
    pub fn draw_account_for_side(&mut self, market: MarketId, side: Side) -> AccountId {
        self.draw_account_from_rank(0, market, side)
    }

    /// Like `draw_account_for_side`, among the accounts whose rank is at least `min_rank`.
    pub fn draw_account_from_rank(
        &mut self,
        min_rank: u32,
        market: MarketId,
        side: Side,
    ) -> AccountId {
        let rank_parity = (u32::from(market.0) + u32::from(side == Side::Buy)) % 2;
        let rank = std::iter::repeat_with(|| self.draw_account_rank())
            .find(|&rank| rank >= min_rank && rank % 2 == rank_parity)
            .expect("the iterator is infinite");
        self.get_account(rank)
    }

    /// Market 0 is the busiest.
    pub fn draw_market(&mut self) -> MarketId {
        MarketId((self.random.sample(self.market_ranks) as u16 - 1).min(self.market_count - 1))
    }

    /// Returns market 0 with probability `busiest_share`, unless it is the only one.
    pub fn draw_skewed_market(&mut self, busiest_share: f64) -> MarketId {
        match self.market_count {
            1 => MarketId(0),
            _ => self.draw_skewed_rank(busiest_share, Self::draw_market),
        }
    }

    /// Returns rank 0 with probability `busiest_share`, and otherwise another rank from `draw`.
    pub fn draw_skewed_rank<T: Default + PartialEq>(
        &mut self,
        busiest_share: f64,
        draw: fn(&mut Self) -> T,
    ) -> T {
        if self.random.random_bool(busiest_share) {
            return T::default();
        }
        std::iter::repeat_with(|| draw(self))
            .find(|rank| *rank != T::default())
            .expect("the iterator is infinite")
    }

    pub fn draw_side(&mut self) -> Side {
        if self.random.random() { Side::Buy } else { Side::Sell }
    }

    /// Scatters the ranks, so that busy accounts are not neighbors in memory.
    pub fn get_account(&self, rank: u32) -> AccountId {
        let product = (u128::from(rank) + 1) * RANK_MULTIPLIER;
        AccountId((product % u128::from(self.account_count)) as u32)
    }

    pub fn create_order(&mut self, account: AccountId, terms: OrderTerms) -> NewOrder {
        let order_count = &mut self.order_counts[account.0 as usize];
        *order_count += 1;
        NewOrder {
            client_order_id: ClientOrderId(*order_count),
            market: terms.market,
            side: terms.side,
            time_in_force: terms.time_in_force,
            self_trade_mode: SelfTradeMode::default(),
            price_ticks: terms.price_ticks,
            quantity_lots: terms.quantity_lots,
        }
    }
}

/// Returns the price on `side` of the book that is `distance_ticks` from the mid price.
pub fn compute_book_price(side: Side, distance_ticks: u64) -> u64 {
    match side {
        Side::Buy => MID_PRICE_TICKS - distance_ticks,
        Side::Sell => MID_PRICE_TICKS + distance_ticks,
    }
}
