//! The account's orders as Binance clients see them.

mod record;
mod reports;
mod store;
#[cfg(test)]
mod tests;
mod tracker;

pub use record::*;
pub use reports::OwnFill;
pub use store::{Execution, OrderEvent, OrderStore};
pub use tracker::follow_account;
