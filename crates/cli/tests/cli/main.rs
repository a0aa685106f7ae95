//! Runs the real binary. Each cluster is small enough for two cores.

mod addresses;
mod archives;
mod bad_requests;
mod benchmark;
mod demo;
mod documentation;
mod duplicate_fields;
mod examples;
mod exports;
mod faulty_node;
mod forging_proxy;
mod gateway;
mod generation;
mod history;
mod history_support;
mod hosts;
mod operators;
mod payments;
mod processes;
mod releases;
mod rolling_restart;
mod rotation;
mod support;
mod trading;
mod upgrade;
mod validator_rotation;
