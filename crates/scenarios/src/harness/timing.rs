//! Waits for a wall time or a ledger time, and measures latency in windows.

use std::{ops::Range, time::Duration};

use anyhow::Result;
use bexley_client::get_wall_time;
use bexley_types::{LedgerTime, Timestamp};

use super::Harness;
use crate::history::WindowStatistics;

impl Harness {
    pub async fn sleep_until(&self, time: Timestamp) {
        tokio::time::sleep(Duration::from_micros(time.get_us_since(get_wall_time()))).await;
    }

    /// Returns once a final block's clock is past `time`.
    pub async fn wait_for_clock(&self, time: LedgerTime) -> Result<()> {
        self.wait_for_history(&format!("ledger_clock {time}"), |history| history.get_clock() > time)
            .await
    }

    /// Returns once every order that was scheduled before `time` has an outcome and final fills,
    /// so that a window's slowest orders count.
    pub async fn wait_for_orders_until(&self, time: Timestamp) -> Result<()> {
        self.sleep_until(time).await;
        let end_id = time.get_us_since(self.sender.origin);
        let has_outcomes = async || self.lock_orders().has_outcomes_below(end_id).then_some(());
        self.wait_for("the outcomes of a window's orders", has_outcomes).await?;
        let acked_at = get_wall_time();
        self.wait_for_history("the fills of a window's orders", |history| {
            history.batches.last().is_some_and(|header| header.log_time > acked_at)
        })
        .await
    }

    pub fn measure_windows(&self, windows: &[Range<Timestamp>]) -> Vec<WindowStatistics> {
        let history = self.lock_history();
        windows.iter().map(|window| history.measure_window(self.sender.origin, window)).collect()
    }
}
