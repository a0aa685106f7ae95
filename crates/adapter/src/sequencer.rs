//! Sends requests in the order in which their calls arrived.
//!
//! The SDK executes an account's requests in the order of submission. Calls prepare concurrently,
//! so that they share disk syncs, and each then waits until every earlier one has submitted.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::error::{ApiError, ApiResult, Code};

const MAX_WAITING_CALL_COUNT: usize = 4096;

/// By sequence number, the calls that may still submit a request. The first one's signal is set.
type Signals = Arc<Mutex<BTreeMap<u64, Arc<SetOnce<()>>>>>;

#[derive(Default)]
pub struct Sequencer {
    signals: Signals,
}

/// One call's position. Later calls wait until it is dropped.
pub struct Slot {
    signals: Signals,
    sequence: u64,
    signal: Arc<SetOnce<()>>,
}

impl Sequencer {
    pub fn reserve_slot(&self) -> ApiResult<Slot> {
        let mut signals = self.signals.lock();
        if signals.len() == MAX_WAITING_CALL_COUNT {
            let message = format!("{MAX_WAITING_CALL_COUNT} calls already wait to be sent.");
            return Err(ApiError::new(Code::ServerBusy, message));
        }
        let sequence = signals.last_key_value().map_or(0, |(last, _)| last + 1);
        let signal = Arc::new(SetOnce::new_with(signals.is_empty().then_some(())));
        signals.insert(sequence, signal.clone());
        Ok(Slot { signals: self.signals.clone(), sequence, signal })
    }
}

impl Slot {
    pub async fn wait_for_predecessors(&self) {
        self.signal.wait().await;
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut signals = self.signals.lock();
        signals.remove(&self.sequence);
        signals.first_key_value().inspect(|(_, signal)| _ = signal.set(()));
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn slot_waits_for_every_earlier_one() {
        let sequencer = Sequencer::default();
        let [first, second, third] = [(); 3].map(|()| sequencer.reserve_slot().unwrap());
        let is_ready = |slot: &Slot| slot.wait_for_predecessors().now_or_never().is_some();
        drop(second);
        assert!(is_ready(&first) && !is_ready(&third));
        drop(first);
        assert!(is_ready(&third));
    }

    #[test]
    fn call_beyond_the_limit_is_refused() {
        let sequencer = Sequencer::default();
        let mut slots = Vec::from_iter(std::iter::from_fn(|| sequencer.reserve_slot().ok()));
        assert_eq!(slots.len(), MAX_WAITING_CALL_COUNT);
        slots.pop();
        assert!(sequencer.reserve_slot().is_ok());
    }
}
