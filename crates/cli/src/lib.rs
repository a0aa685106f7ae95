//! The `bexley` command, as a library.
//!
//! A command prints its result on stdout, as one JSON object with `--json`. Progress and logs go
//! to stderr. A failure exits with a non-zero code and a message that names the cause.

mod adapter;
mod audit;
mod chain;
mod command;
mod demo;
mod governance;
mod keys;
mod operator;
mod trader;

pub use command::{Arguments, run_main};
