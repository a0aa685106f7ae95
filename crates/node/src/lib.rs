//! Drives a replica with sockets, disks and clocks.

mod config;
mod error;
mod genesis;
pub mod keys;

pub use config::*;
pub use error::NodeError;
pub use genesis::read_genesis;
