//! Runs real nodes on loopback around a scripted replica.

mod clients;
mod config;
mod driver;
mod fixtures;
mod harness;
mod staleness;
mod startup;
mod subscriptions;
