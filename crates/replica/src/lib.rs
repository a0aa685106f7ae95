//! Sans-I/O matcher and validator logic. The node process and the simulator drive the same code.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod addresses;
mod budget;
mod bundles;
mod chain;
mod clock;
mod completion;
mod config;
mod context;
mod disk_latency;
mod executor;
mod frame_decoder;
mod interface;
mod list_limits;
mod matcher;
mod message;
mod record;
mod region_monitor;
mod role;
mod round_robin;
mod settlement;
#[cfg(test)]
mod tests;
mod timers;
mod validator;
mod vote_log_proof;
mod voting_obstacle;

pub use addresses::OwnAddress;
pub use config::*;
pub use interface::*;
pub use message::*;
pub use record::*;
pub use role::{StartError, create_replica};
pub use voting_obstacle::VotingObstacle;
