//! Order management for one account: it stores each order, sends it in sequence behind a dead-man's
//! switch, and follows it to its last settled fill.
//!
//! It knows no client protocol. A front end, such as the Binance adapter, parses its calls into
//! [`trading`]'s requests, and formats the records and the [`OrderError`]s that result.
//!
//! Requests go to the matchers through the SDK. Order changes and fills come from a gateway, which
//! cannot sign anything. No record counts a fill before it has settled and its proceeds can be spent.

pub mod balances;
mod cancel_switch;
pub mod catalog;
mod error;
pub mod fill_fields;
pub mod gateway;
pub mod history;
mod lock;
mod manager;
pub mod orders;
mod sequencer;
mod session_id;
mod start;
mod submitter;
pub mod time;
mod tls;
mod tracker;
pub mod trading;

pub use cancel_switch::set_countdown;
pub use error::{OrderError, OrderResult, StartError};
pub use lock::{RENEWAL_ADVICE, can_trade};
pub use manager::{OrderManager, SharedManager};
pub use sequencer::Slot;
pub use start::{AccountKeys, ManagerOptions};
pub use tracker::wait_for_fills;
