//! Transports and clients on loopback. Every socket belongs to the test that uses it.

mod client;
mod fixtures;
mod limits;
mod links;
