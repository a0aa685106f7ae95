//! Simplex consensus, vote aggregation and recovery, without I/O.
//!
//! One [`Consensus`] serves one committee for one epoch. Safety rests on [`VotingRules`], on the
//! choice of a block's parent, on syncing each vote before it is sent, and on verifying each
//! certificate and recovery answer. Leader selection, routes and timeouts affect only
//! liveness. `docs/consensus.md` describes the protocol.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod certificate_queue;
mod certificate_verifier;
mod context;
mod grid;
mod instance;
mod interface;
mod message;
mod peers;
mod recovery;
mod regions;
mod routing;
mod simplex;
mod synchronizer;
mod topology;

pub use grid::Grid;
pub use instance::Consensus;
pub use interface::*;
pub use message::*;
pub use regions::{RegionIndex, Regions};
pub use simplex::{
    LeaderSchedule, MemberState, VoteKind, VotingRules, compute_proposal_limit, count_failed_views,
    find_lookahead, find_retained_region, is_continued_term, release_region, release_term,
};
pub use topology::{Topology, WIDE_AREA_LOOKAHEAD};
