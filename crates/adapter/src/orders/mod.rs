//! The account's orders as Binance clients see them.

mod database;
mod events;
mod record;
mod reports;
mod retention;
mod store;
#[cfg(test)]
mod tests;
mod tracker;

pub use events::{Execution, OrderEvent};
pub use record::*;
pub use reports::OwnFill;
pub use retention::prune_repeatedly;
pub use store::{OrderStore, Placement};
pub use tracker::{follow_account, read_new_fills};
