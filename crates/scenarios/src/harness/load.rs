//! An endless open-loop order flow with Zipf markets and accounts, and almost one fill per order.
//!
//! Unlike a trace, it needs only the default funding of a generated cluster, where account
//! `row * market_count + m` holds the base assets of markets `m` and `m + 1`. The lower half of the
//! rows and the last market are left to the scenario's probes.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use bexley_client::{Client, SubmitError, Trader, get_wall_time};
use bexley_crypto::{CryptoProvider, NativeCrypto, derive_test_seed};
use bexley_types::{
    AccountId, Action, ClientOrderId, MarketId, NewOrder, RequestAck, SECOND_US, SelfTradeMode,
    Side, SignedRequest, TimeInForce, Timestamp,
};
use rand::Rng;
use rand_distr::Zipf;

use crate::history::OrderLog;

pub const PRICE_TICKS: u64 = 100;
/// One sell order of this many lots is followed by as many buy orders of one lot.
const SELL_LOTS: u64 = 19;
/// Signing takes a fifth of a core at this rate.
const ORDERS_PER_SECOND_PER_THREAD: u64 = 6_000;
/// Near the protocol's limit, so that the SDK retries a request across any planned outage.
const REQUEST_LIFETIME: Duration = Duration::from_secs(55);

/// Sends orders for test accounts, and records each outcome.
#[derive(Clone)]
pub struct OrderSender {
    pub client: Client,
    pub account_seed: u64,
    /// The accounts from 0 whose locks outlast the scenario.
    pub account_count: u32,
    pub market_count: u16,
    /// The time of `client_order_id` 0.
    pub origin: Timestamp,
    pub log: Arc<Mutex<OrderLog>>,
}

pub fn create_order(id: u64, market: MarketId, side: Side, quantity_lots: u64) -> NewOrder {
    NewOrder {
        client_order_id: ClientOrderId(id),
        market,
        side,
        time_in_force: TimeInForce::Gtc,
        self_trade_mode: SelfTradeMode::default(),
        price_ticks: PRICE_TICKS,
        quantity_lots,
    }
}

impl OrderSender {
    /// The count of account rows of the load, and of the probes.
    pub fn count_rows(&self) -> u32 {
        self.account_count / u32::from(self.market_count) / 2
    }

    pub fn create_trader(&self, account: AccountId) -> Trader {
        let signer =
            NativeCrypto.create_ed25519_signer(&derive_test_seed(self.account_seed, account));
        Trader::new(self.client.clone(), account, signer).with_request_lifetime(REQUEST_LIFETIME)
    }

    /// `signed` holds one `Action::Place`.
    pub fn send_order(
        &self,
        signed: SignedRequest,
        on_outcome: impl FnOnce(Result<RequestAck, SubmitError>) + Send + 'static,
    ) {
        let [Action::Place(order)] = signed.request.actions[..] else {
            panic!("the request is not one order: {:?}", signed.request.actions);
        };
        let record_outcome = self.record_order(signed.request.account, order);
        self.client.enqueue_request(signed, move |outcome| {
            record_outcome(&outcome);
            on_outcome(outcome);
        });
    }

    /// Returns the function that records the order's outcome.
    fn record_order(
        &self,
        account: AccountId,
        order: NewOrder,
    ) -> impl FnOnce(&Result<RequestAck, SubmitError>) + use<> {
        let log = self.log.clone();
        log.lock().expect("no holder panics").record_order(account, &order);
        move |outcome| {
            log.lock().expect("no holder panics").record_outcome(account, &order, outcome)
        }
    }

    /// Sends the orders with `order_indexes`, at `order_rate` indexes a second from `start`.
    fn send_flow(
        &self,
        (start, order_rate): (Timestamp, u64),
        order_indexes: impl Iterator<Item = u64>,
        is_stopped: &AtomicBool,
    ) {
        let (market_count, row_count) = (u32::from(self.market_count), self.count_rows());
        let create_zipf = |count: u32| Zipf::new(count.into(), 1.0).expect("count is at least 1");
        let (markets, rows): (Zipf<f64>, Zipf<f64>) =
            (create_zipf(market_count - 1), create_zipf(row_count));
        let (mut random, mut traders) = (rand::rng(), HashMap::new());
        let mut order_counts = vec![0u64; market_count as usize];
        for index in order_indexes.take_while(|_| !is_stopped.load(Relaxed)) {
            let scheduled_at = start.add_us(index * SECOND_US / order_rate);
            let market = random.sample(markets) as u32 - 1;
            let is_sell = order_counts[market as usize].is_multiple_of(SELL_LOTS + 1);
            order_counts[market as usize] += 1;
            let (side, lots) = if is_sell { (Side::Sell, SELL_LOTS) } else { (Side::Buy, 1) };
            let column = if is_sell { market } else { (market + market_count - 1) % market_count };
            let row = row_count + random.sample(rows) as u32 - 1;
            let account = AccountId(row * market_count + column);
            let order_id = scheduled_at.get_us_since(self.origin);
            let order = create_order(order_id, MarketId(market as u16), side, lots);
            let trader = traders.entry(account).or_insert_with(|| self.create_trader(account));
            thread::sleep(Duration::from_micros(scheduled_at.get_us_since(get_wall_time())));
            let record_outcome = self.record_order(account, order);
            trader.enqueue_actions(vec![Action::Place(order)], |outcome| record_outcome(&outcome));
        }
    }
}

/// Dropping it stops the flow.
pub struct Load {
    is_stopped: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Load {
    pub fn start(sender: &OrderSender, fills_per_second: u64) -> Self {
        let order_rate = (fills_per_second * (SELL_LOTS + 1)).div_ceil(SELL_LOTS);
        let thread_count = order_rate.div_ceil(ORDERS_PER_SECOND_PER_THREAD);
        let schedule = (get_wall_time(), order_rate);
        let is_stopped = Arc::new(AtomicBool::new(false));
        let spawn_thread = |first_index| {
            let (sender, is_stopped) = (sender.clone(), is_stopped.clone());
            let order_indexes = (first_index..).step_by(thread_count as usize);
            thread::spawn(move || sender.send_flow(schedule, order_indexes, &is_stopped))
        };
        Self { threads: (0..thread_count).map(spawn_thread).collect(), is_stopped }
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.is_stopped.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| thread.join().expect("the flow does not panic"));
    }
}
