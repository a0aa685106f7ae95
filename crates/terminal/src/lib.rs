//! What the command-line tools share: results on stdout, progress on stderr, and files.

mod exact_json;
pub mod files;
pub mod output;
pub mod progress;
mod unique_fields;

use anyhow::{Context, Result};
use tokio::runtime::Builder;

/// Runs `future` on a new multi-threaded runtime.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    block_on_runtime(&mut Builder::new_multi_thread(), future)
}

/// Like [`block_on`], with `thread_count` worker threads instead of one for each core.
pub fn block_on_threads<T>(
    thread_count: usize,
    future: impl Future<Output = Result<T>>,
) -> Result<T> {
    block_on_runtime(Builder::new_multi_thread().worker_threads(thread_count), future)
}

fn block_on_runtime<T>(
    builder: &mut Builder,
    future: impl Future<Output = Result<T>>,
) -> Result<T> {
    let runtime = builder.enable_all().build().context("cannot start the async runtime")?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}
