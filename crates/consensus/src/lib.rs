//! Simplex consensus, vote aggregation and recovery.

mod grid;
mod interface;
mod message;

pub use grid::Grid;
pub use interface::*;
pub use message::*;
