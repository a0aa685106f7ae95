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
/// A leader queues this many forwarded transactions, and gets any others again only after a second.
const MAX_WINDOW_SIZE: usize = 4_096;
const OUTCOMES_PER_INCREASE: usize = 8;

/// It halves after a refusal for load, and grows with outcomes while it is full. Transactions enter
/// in call order.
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
}

pub(super) struct WindowPermit<'a> {
    window: &'a TransactionWindow,
    /// As of the admission, so that the refusals of one window decrease it once.
    decrease_count: u64,
}

impl Default for TransactionWindow {
    fn default() -> Self {
        let size = INITIAL_WINDOW_SIZE;
        let state = WindowState { size, excess_count: 0, outcome_count: 0, decrease_count: 0 };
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
    pub fn record_overload(&self) {
        let mut state = self.window.state.lock();
        if state.decrease_count == self.decrease_count {
            let decrease = (state.size / 2).min(state.size - MIN_WINDOW_SIZE);
            state.size -= decrease;
            state.excess_count += decrease - self.window.permits.forget_permits(decrease);
            state.decrease_count += 1;
        }
    }

    pub fn record_outcome(&self) {
        let mut state = self.window.state.lock();
        let is_full = state.excess_count == 0 && self.window.permits.available_permits() == 0;
        if is_full && state.size < MAX_WINDOW_SIZE {
            state.outcome_count += 1;
            if state.outcome_count.is_multiple_of(OUTCOMES_PER_INCREASE) {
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

    #[tokio::test(start_paused = true)]
    async fn the_window_grows_only_while_it_is_full() {
        let window = TransactionWindow::default();
        let mut permits = fill_window(&window).await;
        permits.iter().for_each(WindowPermit::record_outcome);
        permits.clear();
        assert_eq!(fill_window(&window).await.len(), INITIAL_WINDOW_SIZE + 1);
    }
}
