//! The time before which the written blocks hold every fill that will ever settle.
//!
//! Batches settle in the order of their log times. A new book generation starts its log at the time
//! of a later settlement block, so no bound exceeds the time of the last written block.

use bexley_types::{BlockHeight, MarketId, SECOND_US, Timestamp, client_protocol::LogPosition};
use fjall::{Keyspace, OwnedWriteBatch};

use super::{
    BlockEntries, BlockRecord, Index, IndexError, IndexState, read_value, writes::encode_value,
};

const CLOSED_TIME_KEY: &str = "closed_time";

/// Returns the stored time as an idle position, because its block can be above the checkpoint.
pub(super) fn load_closed_position(metadata: &Keyspace) -> Result<Option<LogPosition>, IndexError> {
    let stored = read_value(metadata, CLOSED_TIME_KEY)?;
    Ok(stored.map(|(settlement_height, book_generation, log_time)| LogPosition {
        settlement_height,
        book_generation,
        log_time,
        log_height: BlockHeight(0),
    }))
}

impl Index {
    pub(super) fn insert_closed_time(&self, batch: &mut OwnedWriteBatch, block: &BlockRecord) {
        let value = (block.height, block.book_generation, self.get_closed_time());
        batch.insert(&self.metadata, CLOSED_TIME_KEY, encode_value(&value));
    }

    /// The newest candle gives a bound even if the index stores none.
    pub(super) fn restore_closed_time(&self) {
        let state = self.get_state();
        let start_us = state.written.open_candles.get_newest_start_s().saturating_mul(SECOND_US);
        self.raise_closed_time(Timestamp(start_us).min(state.written_clocks.0));
        self.apply_idle_position();
    }

    pub fn get_closed_time(&self) -> Timestamp {
        *self.closed_time.borrow()
    }

    /// A fill never counts in a candle before its market's open one, even after a restart.
    pub fn get_closed_time_s(&self, market: MarketId) -> u64 {
        (self.get_closed_time().0 / SECOND_US).max(self.get_newest_candle_s(market))
    }

    /// Returns the start of the market's newest 1 s candle, or 0.
    pub fn get_newest_candle_s(&self, market: MarketId) -> u64 {
        let open = self.state.lock().written.open_candles.find_candle(market, 1);
        open.map_or(0, |candle| candle.start_s)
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
