//! The time before which the written blocks hold every fill that will ever settle.
//!
//! Batches settle in the order of their log times. A new book generation starts its log at the time
//! of a later settlement block, so no bound exceeds the time of the last written block.

use bexley_types::{MarketId, SECOND_US, Timestamp, client_protocol::LogPosition};

use super::{BlockEntries, Index, IndexState};

impl Index {
    pub fn get_closed_time(&self) -> Timestamp {
        *self.closed_time.borrow()
    }

    /// A fill never counts in a candle before its market's open one, even after a restart.
    pub fn get_closed_time_s(&self, market: MarketId) -> u64 {
        let open = self.state.lock().written.open_candles.find_candle(market, 1);
        (self.get_closed_time().0 / SECOND_US).max(open.map_or(0, |candle| candle.start_s))
    }

    pub async fn wait_until_closed(&self, time_s: u64) {
        let _ = self.closed_time.subscribe().wait_for(|time| time.0 / SECOND_US >= time_s).await;
    }

    /// Records that the order log had no unresolved receipt at `position`. It takes effect once the
    /// position's settlement block is written, and no later position replaces it until then.
    pub fn record_idle_log(&self, position: LogPosition) {
        self.state.lock().idle_position.get_or_insert(position);
        self.apply_idle_position();
    }

    pub(super) fn record_written_block(&self, entries: &BlockEntries) {
        if let Some(last_fill) = entries.fills.last() {
            self.raise_closed_time(last_fill.log_time.min(entries.block.timestamp));
        }
        self.apply_idle_position();
    }

    fn apply_idle_position(&self) {
        let IndexState { written, written_clocks, idle_position, .. } = &mut *self.state.lock();
        if let Some(position) = idle_position.take_if(|it| written.height >= it.settlement_height)
            && written.book_generation == position.book_generation
        {
            self.raise_closed_time(position.log_time.min(written_clocks.0));
        }
    }

    fn raise_closed_time(&self, time: Timestamp) {
        self.closed_time.send_modify(|closed_time| *closed_time = time.max(*closed_time));
    }
}
