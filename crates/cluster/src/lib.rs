//! Generates, starts, inspects and stops a cluster of node processes.
//!
//! One directory holds every key of a generated cluster, so it is for tests and benchmarks.

pub mod accounts;
mod anchor;
pub mod capacity;
mod command;
pub mod heap;
pub mod hosts;
mod init;
pub mod initial_data;
pub mod keys;
mod layout;
mod lifecycle;
pub mod manifest;
pub mod node;
pub mod operator;
mod options;
mod ports;
mod process;
mod readiness;
pub mod relays;
mod status;

pub use anchor::AnchorFile;
pub use command::{ClusterCommand, ClusterDirectory};
pub use init::init_cluster;
pub use lifecycle::{NodeFilter, start_cluster, stop_cluster};
pub use manifest::{Cluster, ClusterManifest, NodeEntry};
pub use options::InitOptions;
pub use ports::{PortReservation, reserve_ports};
pub use process::{Launcher, NodeProcess, Signal, read_log_tail};
pub use readiness::has_loaded_state;
pub use status::{ClusterStatus, NodeReport, NodeState, get_cluster_status, query_statuses};

pub const DIRECTORY_VARIABLE: &str = "BEXLEY_DIRECTORY";
