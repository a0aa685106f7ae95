//! The gateway: an index, a REST API, WebSocket feeds and a web page on a follower node.
//!
//! Nothing trusts a gateway. It holds no trader's key, and its fills and balances have proofs.
//! Everything on its disk but the order history can be recomputed from the archives. See `docs/gateway.md`.

mod account_shares;
mod admission;
mod api;
mod backend;
mod backfill;
mod balance_checkpoints;
mod client_gate;
mod error;
mod feeds;
pub mod index;
mod key_queues;
mod limits;
mod listener;
mod order_history;
mod readiness;
pub mod relay;
mod request_outcome;
mod server;
mod signatures;
mod state;
mod web;

pub use api::create_openapi_document;
pub use backend::Backend;
pub use error::GatewayError;
pub use server::{Gateway, run_gateway};
