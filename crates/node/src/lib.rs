//! Drives a replica with sockets, disks and clocks.
//!
//! | Threads | Work |
//! |---|---|
//! | `replica` | The replica and the peer sockets |
//! | `client` | Client connections, subscriptions, metrics and signals |
//! | `critical`, `read`, `background` | The replica's jobs; started on demand |

mod clients;
mod config;
mod context;
mod disk_space;
mod driver;
mod error;
mod feeds;
mod genesis;
mod handle;
mod history;
mod key_source;
pub mod keys;
mod logging;
mod metrics;
mod options;
mod process;
mod scheduling;
mod start;
mod status;

pub use clients::{ConnectionLimit, ConnectionPermit};
pub use config::*;
pub use error::NodeError;
pub use genesis::{read_genesis, verify_genesis_snapshot};
pub use handle::{ListenAddresses, NodeHandle};
pub use logging::init_logging;
pub use metrics::{create_probe_router, read_resident_bytes};
pub use options::NodeOptions;
pub use scheduling::{restore_time_slice, shorten_time_slice};
pub use start::start_node;
pub use status::Staleness;
