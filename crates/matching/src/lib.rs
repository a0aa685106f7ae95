//! The matching state machine: order books, reservations, the retry record and receipt batches.
//!
//! [`MatchingEngine`] is a pure function of the order log. Hash tables use a per-process key, but
//! no result depends on their layout. `docs/trading-rules.md` states the rules for traders.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod book;
mod collections;
mod encoding;
mod engine;
mod feed_events;
mod parallel;

pub use engine::{
    AdmissionRule, EngineRestorer, LogBlockResult, MatchingEngine, PayloadResults, PayloadUsage,
    RestoreError, WorkLimits,
};
pub use feed_events::{BookEvent, CloseReason, OrderEvent, OrderEventKind, OrderId, QueueEvent};
