//! The time before which the written blocks hold every fill that will ever settle.
//!
//! Batches settle in the order of their log times. A new book generation starts its log at the time
//! of a later settlement block, so no bound exceeds the time of the last written block.

use bexley_types::{MarketId, SECOND_US, Timestamp, client_protocol::LogPosition};

use super::{BlockEntries, Index};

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

    /// Records that the order log had no unresolved receipt at `position`.
    pub fn record_idle_log(&self, position: LogPosition) {
        let block_time = {
            let state = self.state.lock();
            let is_written = state.written.height >= position.settlement_height
                && state.written.book_generation == position.book_generation;
            is_written.then_some(state.written_clocks.0)
        };
        block_time.inspect(|time| self.raise_closed_time(position.log_time.min(*time)));
    }

    pub(super) fn record_written_block(&self, entries: &BlockEntries) {
        if let Some(last_fill) = entries.fills.last() {
            self.raise_closed_time(last_fill.log_time.min(entries.block.timestamp));
        }
    }

    fn raise_closed_time(&self, time: Timestamp) {
        self.closed_time.send_modify(|closed_time| *closed_time = time.max(*closed_time));
    }
}
