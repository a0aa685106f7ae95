//! A gateway on real sockets, in front of a matching engine and a ledger without consensus.

mod cluster;
mod completeness;
mod encoding;
mod feeds;
mod freshness;
mod funds;
mod harness;
mod history;
mod index;
mod limits;
mod orders;
mod payments;
mod public_access;
mod relay;
mod reposts;
mod schema;
mod state_streams;
mod submissions;
mod transactions;
