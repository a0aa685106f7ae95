//! Bounds the clients' reads of market data. They share the gateway's connections with the reads that
//! track the orders, whose timeout would stop trading.

use std::{sync::Arc, time::Duration};

use axum::{
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use tokio::{sync::Semaphore, time::timeout};

use crate::error::{ApiError, ApiResult, Code};

/// Half of the adapter's concurrent calls to its gateway.
const MAX_RUNNING_COUNT: usize = 64;
/// With the running ones.
const MAX_PENDING_COUNT: usize = 4_096;
const MAX_DELAY: Duration = Duration::from_secs(4);

pub struct ReadLimit {
    pending_permits: Semaphore,
    running_permits: Semaphore,
}

impl Default for ReadLimit {
    fn default() -> Self {
        Self {
            pending_permits: Semaphore::new(MAX_PENDING_COUNT),
            running_permits: Semaphore::new(MAX_RUNNING_COUNT),
        }
    }
}

impl ReadLimit {
    async fn run_read<T>(&self, read: impl Future<Output = T>) -> ApiResult<T> {
        let describe_overload =
            || ApiError::new(Code::ServerBusy, "Too many reads of market data are waiting.");
        let _pending = self.pending_permits.try_acquire().map_err(|_| describe_overload())?;
        let running = timeout(MAX_DELAY, self.running_permits.acquire()).await;
        let _running = running.map_err(|_| describe_overload())?;
        Ok(read.await)
    }
}

pub async fn limit_read(
    State(limit): State<Arc<ReadLimit>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    limit.run_read(next.run(request)).await
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn excess_reads_are_refused_at_once_or_after_their_delay() {
        let (limit, start_time) = (ReadLimit::default(), Instant::now());
        let run_read = async |_| {
            let result = limit.run_read(async { sleep(2 * MAX_DELAY).await }).await;
            (result.is_ok(), start_time.elapsed())
        };
        let outcomes = join_all((0..MAX_PENDING_COUNT + 1).map(run_read)).await;
        let count_outcomes = |expected| outcomes.iter().filter(|it| **it == expected).count();
        assert_eq!(
            [(true, 2 * MAX_DELAY), (false, MAX_DELAY), (false, Duration::ZERO)]
                .map(count_outcomes),
            [MAX_RUNNING_COUNT, MAX_PENDING_COUNT - MAX_RUNNING_COUNT, 1]
        );
        assert!(limit.run_read(async {}).await.is_ok());
    }
}
