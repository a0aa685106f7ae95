//! `bexley admin`: sets up a network whose keys never leave their machines, and rotates the
//! matchers of a generated cluster.

mod command;
mod genesis;
mod node_keys;
mod parameters;
mod rotation;

pub use command::AdminCommand;
pub use genesis::GenesisDraft;
pub use node_keys::{NodeKeys, get_tier};
pub use parameters::ParameterOptions;
pub use rotation::{
    RotationOptions, RotationReport, create_matcher_set, execute_governance, rotate_matchers,
    wait_for_epoch,
};
