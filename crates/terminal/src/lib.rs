//! What the command-line tools share: results on stdout, progress on stderr, and files.

pub mod files;
pub mod output;
pub mod progress;

use anyhow::{Context, Result};

/// Runs `future` on a new multi-threaded runtime.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new().context("cannot start the async runtime")?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}
