//! A local endpoint that implements the Binance spot API for one account; see `docs/adapter.md`.
//!
//! It is a front end of `bexley_oms`: it parses and authenticates calls, and formats the results.

mod connections;
mod credentials;
mod decimals;
mod enums;
mod error;
mod extractors;
mod listen_key;
mod parameters;
mod reports;
mod rest;
mod server;
mod state;
mod streams;
mod time;

pub use bexley_oms::AccountKeys;
pub use error::StartError;
pub use server::{Adapter, AdapterOptions};
