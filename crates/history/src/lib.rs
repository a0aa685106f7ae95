//! An archive's old blocks and checkpoints, compressed, in a directory or an S3-compatible store.
//!
//! Invariants:
//! - A local block is deleted only after its object is written, read back, and in the durable
//!   catalog.
//! - The store is untrusted. An object's name commits to its content, and has an authentication tag
//!   that only the archive can compute.
//! - A store that is down or slow delays only reads of moved blocks, and those by a bounded time.

mod bucket;
mod catalog;
mod directory;
mod error;
mod listing;
mod mover;
mod name;
mod object;
mod reader;
mod s3;
mod scrub_state;
mod settings;
mod tiered_store;

pub use error::HistoryError;
pub use listing::StoredCheckpoint;
pub use mover::{Mover, MoverOptions, MoverStatistics};
pub use reader::{History, MAX_FRAME_AGE};
pub use settings::{HistorySettings, S3Settings};
pub use tiered_store::TieredStore;
