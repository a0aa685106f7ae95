//! Simplex consensus, vote aggregation and recovery, without I/O.
//!
//! One [`Consensus`] serves one committee for one epoch. Safety rests on [`VotingRules`], on the
//! choice of a block's parent and on syncing each vote before it is sent. Leader selection,
//! routing and timeouts affect only liveness. `docs/consensus.md` describes the protocol.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod certificate_queue;
mod chain;
mod grid;
mod instance;
mod interface;
mod leaders;
mod message;
mod peers;
mod proposals;
mod relay_table;
mod rules;
mod timeouts;
mod view_durations;
mod vote_pool;

pub use grid::Grid;
pub use instance::Consensus;
pub use interface::*;
pub use message::*;
pub use rules::{MemberState, VoteKind, VotingRules};
