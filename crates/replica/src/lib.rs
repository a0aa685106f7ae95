//! Sans-I/O matcher and validator logic.

mod config;
mod interface;

pub use config::*;
pub use interface::*;
