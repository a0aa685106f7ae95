//! The client's side of trading, without I/O. The SDK and the simulator drive the same code.
//!
//! [`Session`] gives each request its signed sequence and floor. [`ClientSession`] takes signed
//! requests to the matchers, and retries them until each has an outcome.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod backlog;
mod cancel_latency;
mod client_session;
mod conflicts;
mod congestion;
mod delay_window;
mod driver;
mod error;
mod intake;
mod link;
mod log_time;
mod options;
mod pending;
mod probes;
mod recent_ids;
mod router;
mod sequencer;
mod session;
mod steering;

pub use client_session::{ClientSession, STEP_CAPACITY, TICK_INTERVAL};
pub use driver::*;
pub use error::*;
pub use link::MAX_QUEUED_FRAME_COUNT;
pub use options::*;
pub use session::*;
