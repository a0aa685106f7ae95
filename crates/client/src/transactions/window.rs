//! Limits a client's transactions in flight, so that an overloaded validator gets less load.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};

/// A validator also refuses one account's excess with `Overloaded`, which must not stop the others.
const MIN_WINDOW_SIZE: usize = 256;
/// One full block.
const INITIAL_WINDOW_SIZE: usize = 1_024;
/// A validator's default `max_pending_queries_per_connection`.
const MAX_WINDOW_SIZE: usize = 16_384;
/// After a refusal, or while outcomes are slow. Otherwise the size doubles with each round trip.
const OUTCOMES_PER_INCREASE: usize = 8;
/// An attempt may take this many times the mean latency of the recent ones.
const TIMEOUT_PER_MEAN_LATENCY: u32 = 3;
/// In `attempt_timeout`s. It bounds the delay that one validator can cause without a failover.
const MAX_TIMEOUT_FACTOR: u32 = 3;
/// The inverse weight of a new sample in `mean_latency`.
const LATENCY_SAMPLE_COUNT: u32 = 32;

/// It halves after a refusal for load, and grows with outcomes while it is full. Transactions enter
/// in call order. Slow finality needs more of them in flight, so a timeout does not shrink it.
pub(crate) struct TransactionWindow {
    permits: Semaphore,
    state: Mutex<WindowState>,
}

struct WindowState {
    size: usize,
    /// The permits in use that exceed `size`.
    excess_count: usize,
    outcome_count: usize,
    decrease_count: u64,
    /// The moving average of the time from an attempt to its outcome or its timeout.
    mean_latency: Duration,
}

pub(super) struct WindowPermit<'a> {
    window: &'a TransactionWindow,
    /// As of the admission, so that the refusals of one window decrease it once.
    decrease_count: u64,
}

impl Default for TransactionWindow {
    fn default() -> Self {
        let size = INITIAL_WINDOW_SIZE;
        let state = WindowState {
            size,
            excess_count: 0,
            outcome_count: 0,
            decrease_count: 0,
            mean_latency: Duration::ZERO,
        };
        Self { permits: Semaphore::new(size), state: Mutex::new(state) }
    }
}

impl TransactionWindow {
    /// Returns `None` if the window stays full for `max_wait`.
    pub(super) async fn acquire_permit(&self, max_wait: Duration) -> Option<WindowPermit<'_>> {
        timeout(max_wait, self.permits.acquire()).await.ok()?.map(SemaphorePermit::forget).ok()?;
        Some(WindowPermit { window: self, decrease_count: self.state.lock().decrease_count })
    }
}

impl WindowPermit<'_> {
    /// Returns the least timeout of an attempt. While finality is slow, a copy to another validator
    /// would only add load.
    pub fn compute_min_timeout(&self, attempt_timeout: Duration) -> Duration {
        let timeout =
            self.window.state.lock().mean_latency.saturating_mul(TIMEOUT_PER_MEAN_LATENCY);
        timeout.min(attempt_timeout.saturating_mul(MAX_TIMEOUT_FACTOR))
    }

    pub fn record_latency(&self, latency: Duration) {
        let mean = &mut self.window.state.lock().mean_latency;
        *mean = *mean - *mean / LATENCY_SAMPLE_COUNT + latency / LATENCY_SAMPLE_COUNT;
    }

    pub fn record_overload(&self) {
        let mut state = self.window.state.lock();
        if state.decrease_count == self.decrease_count {
            let decrease = (state.size / 2).min(state.size - MIN_WINDOW_SIZE);
            state.size -= decrease;
            state.excess_count += decrease - self.window.permits.forget_permits(decrease);
            state.decrease_count += 1;
        }
    }

    /// A mean latency above `attempt_timeout` shows a backlog, which a larger window would only lengthen.
    pub fn record_outcome(&self, attempt_timeout: Duration) {
        let mut state = self.window.state.lock();
        let is_full = state.excess_count == 0 && self.window.permits.available_permits() == 0;
        if is_full && state.size < MAX_WINDOW_SIZE {
            state.outcome_count += 1;
            if (state.decrease_count == 0 && state.mean_latency < attempt_timeout)
                || state.outcome_count.is_multiple_of(OUTCOMES_PER_INCREASE)
            {
                state.size += 1;
                self.window.permits.add_permits(1);
            }
        }
    }
}

impl Drop for WindowPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        match state.excess_count.checked_sub(1) {
            Some(excess_count) => state.excess_count = excess_count,
            None => self.window.permits.add_permits(1),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);

    async fn fill_window(window: &TransactionWindow) -> Vec<WindowPermit<'_>> {
        let mut permits = Vec::new();
        while let Some(permit) = window.acquire_permit(Duration::from_secs(1)).await {
            permits.push(permit);
        }
        permits
    }

    #[tokio::test(start_paused = true)]
    async fn the_refusals_of_one_window_halve_it_once_down_to_its_minimum() {
        let window = TransactionWindow::default();
        for expected_size in [1_024, 512, 256, 256] {
            let permits = fill_window(&window).await;
            assert_eq!(permits.len(), expected_size);
            permits.iter().for_each(WindowPermit::record_overload);
        }
    }

    #[tokio::test]
    async fn the_timeout_follows_the_latency_up_to_its_limit() {
        let (window, attempt_timeout) = (TransactionWindow::default(), Duration::from_secs(2));
        let permit = window.acquire_permit(attempt_timeout).await.unwrap();
        for (latency_ms, expected_ms) in [(1_500, 4_500), (5_000, 6_000), (100, 300)] {
            (0..1_000).for_each(|_| permit.record_latency(Duration::from_millis(latency_ms)));
            let timeout = permit.compute_min_timeout(attempt_timeout);
            assert!(timeout.as_millis().abs_diff(expected_ms) <= 1, "{timeout:?}");
        }
    }

    /// Each outcome's permit goes to a waiting call.
    async fn complete_full_window<'a>(
        window: &'a TransactionWindow,
        permits: &mut Vec<WindowPermit<'a>>,
    ) {
        for permit in std::mem::take(permits) {
            permit.record_outcome(ATTEMPT_TIMEOUT);
            drop(permit);
            permits.extend(fill_window(window).await);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_doubles_with_each_round_trip_until_the_first_refusal() {
        let window = TransactionWindow::default();
        let mut permits = fill_window(&window).await;
        for expected_size in [2_048, 4_096, 8_192, 16_384, 16_384] {
            complete_full_window(&window, &mut permits).await;
            assert_eq!(permits.len(), expected_size);
        }
        permits.drain(..).for_each(|it| it.record_overload());
        permits = fill_window(&window).await;
        complete_full_window(&window, &mut permits).await;
        assert_eq!(permits.len(), 8_192 + 1_024);
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_grows_slowly_behind_a_backlog() {
        let window = TransactionWindow::default();
        let mut permits = fill_window(&window).await;
        permits.iter().for_each(|it| it.record_latency(2 * ATTEMPT_TIMEOUT));
        complete_full_window(&window, &mut permits).await;
        assert_eq!(permits.len(), 1_024 + 128);
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_grows_only_while_it_is_full() {
        let window = TransactionWindow::default();
        let mut permits = fill_window(&window).await;
        permits.iter().for_each(|it| it.record_outcome(ATTEMPT_TIMEOUT));
        permits.clear();
        assert_eq!(fill_window(&window).await.len(), INITIAL_WINDOW_SIZE + 1);
    }
}
