//! What an operator does to a network: genesis, node keys, governance proposals and rotations.

mod genesis;
mod node_keys;
mod parameters;
mod proposal;
mod rotation;

pub use genesis::{GenesisDraft, verify_genesis_files};
pub use node_keys::{NodeKeys, get_tier};
pub use parameters::ParameterOptions;
pub use proposal::{ProposalFile, check_matcher_set};
pub use rotation::{
    RotationOptions, RotationReport, create_matcher_set, execute_governance, rotate_matchers,
    wait_for_epoch,
};
