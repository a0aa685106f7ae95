//! WebSocket feeds.
//!
//! A feed first stores an item in its history, and then publishes it. A connection first
//! subscribes, then reads the history, and skips each published item that the history covered.
//! So a subscription has no gap and no duplicate. Publishing never waits for a connection.

mod aggregated_trades;
mod balances;
mod book_orders;
mod book_side;
mod books;
mod connection;
mod fill_publisher;
mod fills;
mod hub;
mod item;
mod market_statuses;
mod order_log;
mod orders;
mod phases;
mod replay;
mod settlement;
mod socket;
mod staleness;
mod submissions;
mod threads;
mod throughput;

use std::sync::atomic::AtomicBool;

use bexley_types::BlockHeight;
pub use connection::{
    MAX_SUBSCRIPTION_COUNT, PING_INTERVAL, describe_subscription_limit, serve_connection,
};
pub use hub::MAX_LAG;
pub use item::Item;
use parking_lot::Mutex;
pub use replay::{REPLAY_PAGE_WEIGHT, read_replay_page};
pub use socket::{MAX_CLIENT_MESSAGE_BYTES, Socket};
pub use staleness::end_stale_subscriptions;
pub use threads::FeedThreads;
use tokio::sync::watch;

#[derive(Default)]
pub struct Feeds {
    hub: hub::Hub,
    pub books: Mutex<books::Books>,
    /// The log height of `books`; `None` while they are not readable.
    pub book_height: watch::Sender<Option<BlockHeight>>,
    orders: Mutex<orders::RecentOrders>,
    lock_deadlines: Mutex<balances::LockDeadlines>,
    pub market_statuses: Mutex<market_statuses::StatusCopy>,
    due_trades: Mutex<phases::PhaseQueue<(bexley_api::Topic, Item)>>,
    pub fills: fills::FillFeed,
    /// The index lacks a block that the follower has had for five seconds.
    pub is_index_stalled: AtomicBool,
    /// The follower's order log has not advanced for five seconds of this process.
    pub is_log_stalled: AtomicBool,
    /// The order log's settlement height, if it has included none of the follower's later blocks for
    /// five seconds. It describes the last check, so compare it with the current height.
    pub stalled_log_ledger_height: Mutex<Option<BlockHeight>>,
    pub lag_flags: Mutex<crate::readiness::LagFlags>,
    pub throughput: Mutex<throughput::Throughput>,
}
