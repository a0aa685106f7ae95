//! `bexley admin`: sets up a network whose keys never leave their machines, and rotates the
//! matchers of a generated cluster.

mod command;

pub use command::AdminCommand;
