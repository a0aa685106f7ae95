//! Spreads the markets' periodic messages over time, so that the socket writes do not come in one burst.

use std::time::Duration;

use bexley_types::MarketId;

pub const PHASE_DURATION: Duration = Duration::from_millis(5);
/// A subscriber to a market's best levels and aggregated trades costs one socket write per cycle.
pub const PHASE_COUNT: usize = 20;

/// Values that wait for the phase of their market.
pub struct PhaseQueue<T>([Vec<T>; PHASE_COUNT]);

impl<T> Default for PhaseQueue<T> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<T> PhaseQueue<T> {
    pub fn push_value(&mut self, market: MarketId, value: T) {
        self.0[usize::from(market.0) % PHASE_COUNT].push(value);
    }

    pub fn take_values(&mut self, phase: usize) -> Vec<T> {
        std::mem::take(&mut self.0[phase % PHASE_COUNT])
    }
}
