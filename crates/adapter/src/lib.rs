//! A local endpoint that implements the Binance spot API for one account; see `docs/adapter.md`.
//!
//! Requests go to the matchers through the SDK. Market data, order changes and fills come from a
//! gateway, which cannot sign anything. No response or event counts a fill before it has settled
//! and its proceeds can be spent.

mod balances;
mod cancel_switch;
mod candle_search;
mod catalog;
mod connections;
mod credentials;
mod error;
mod fill_fields;
mod gateway;
mod history;
mod listen_key;
mod lock;
mod orders;
mod parameters;
mod rest;
mod sequencer;
mod server;
mod state;
mod streams;
mod submitter;
mod time;
mod tls;
mod trade_ids;

pub use error::StartError;
pub use server::{AccountKeys, Adapter, AdapterOptions};
