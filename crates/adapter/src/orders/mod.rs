//! The account's orders as Binance clients see them.

mod catch_up;
mod database;
mod error;
mod events;
mod fills;
mod placements;
mod record;
mod reports;
mod retention;
mod store;
#[cfg(test)]
mod tests;
mod tracker;

pub use error::{StoreError, StoreResult};
pub use events::{Execution, OrderEvent};
pub use fills::{FillReader, wait_for_fills};
pub use record::*;
pub use reports::OwnFill;
pub use retention::{prune_repeatedly, sync_repeatedly};
pub use store::{OrderStore, Placement, Recovery};
pub use tracker::follow_account;
