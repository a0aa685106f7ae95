//! The `bexley` command, as a library.
//!
//! A command prints its result on stdout, as one JSON object with `--json`. Progress and logs go
//! to stderr. A failure exits with a non-zero code and a message that names the cause.

mod adapter;
pub mod audit;
pub mod bench;
pub mod chain;
pub mod cluster;
mod command;
mod demo;
pub mod export;
pub mod files;
pub mod governance;
pub mod heap;
pub mod history;
pub mod keys;
pub mod node;
pub mod operator;
pub mod output;
pub mod progress;
pub mod trace;
pub mod trader;
pub mod workload;

pub use command::{Arguments, block_on, run_main};
