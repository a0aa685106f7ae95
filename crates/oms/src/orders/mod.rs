//! The account's orders and their database.

mod database;
mod error;
mod events;
mod lookups;
mod placements;
mod record;
mod retention;
mod store;
#[cfg(test)]
mod tests;

pub use error::{StoreError, StoreResult};
pub use events::{Execution, OrderEvent};
pub use record::*;
pub(crate) use retention::{prune_repeatedly, sync_repeatedly};
pub use store::OrderStore;
pub(crate) use store::{FillOrigin, ListMembership, Placement, Recovery};
