//! Data directories in temporary directories, with injected damage.

mod block_log;
mod data_directory;
mod fixtures;
mod read_errors;
mod snapshot;
mod vote_log;
