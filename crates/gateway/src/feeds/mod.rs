//! WebSocket feeds.
//!
//! A feed first stores an item in its history, and then publishes it. A connection first
//! subscribes, then reads the history, and skips each published item that the history covered.
//! So a subscription has no gap and no duplicate. Publishing never waits for a connection.

mod books;
mod connection;
mod fill_publisher;
mod fills;
mod hub;
mod item;
mod order_log;
mod orders;
mod replay;
mod settlement;
mod threads;
mod throughput;

pub use connection::serve_connection;
use parking_lot::Mutex;
pub use threads::FeedThreads;

#[derive(Default)]
pub struct Feeds {
    hub: hub::Hub,
    books: Mutex<books::BookHistory>,
    pub orders: Mutex<orders::OrderHistory>,
    pub fills: fills::FillFeed,
    pub throughput: Mutex<throughput::Throughput>,
}
