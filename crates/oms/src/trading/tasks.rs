//! What the operations share.

use tokio::time::{Instant, timeout_at};

use crate::{
    error::{OrderError, OrderResult},
    manager::OrderManager,
    orders::{OrderKey, OrderRecord},
};

/// Runs `call` to its end even if the caller is dropped, as it is when a client disconnects.
pub async fn run_detached<T: Send + 'static>(
    call: impl Future<Output = OrderResult<T>> + Send + 'static,
) -> OrderResult<T> {
    tokio::spawn(call).await.map_err(|error| OrderError::Internal(error.to_string()))?
}

/// Returns the record once it is ready or final, or as it is at `deadline`.
pub async fn wait_for_record(
    manager: &OrderManager,
    key: OrderKey,
    deadline: Instant,
    is_ready: impl Fn(&OrderRecord) -> bool,
) -> OrderResult<OrderRecord> {
    loop {
        let (record, changes) = manager.orders.watch_record(key)?;
        let Some(mut changes) = changes.filter(|_| !is_ready(&record)) else { return Ok(record) };
        if timeout_at(deadline, changes.changed()).await.is_err() {
            return Ok(record);
        }
    }
}
