//! Sends requests in the order in which their calls arrived.
//!
//! The SDK executes an account's requests in the order of submission. Calls prepare concurrently,
//! so that they share disk syncs, and each then waits until every earlier one has submitted.

use std::collections::BTreeSet;

use tokio::sync::watch;

use crate::error::{ApiError, ApiResult, Code};

const MAX_WAITING_CALL_COUNT: usize = 4096;

#[derive(Default)]
pub struct Sequencer {
    /// The sequence numbers of the calls that may still submit a request.
    sequences: watch::Sender<BTreeSet<u64>>,
}

/// One call's position. Later calls wait until it is dropped.
pub struct Slot {
    sequences: watch::Sender<BTreeSet<u64>>,
    sequence: u64,
}

impl Sequencer {
    pub fn reserve_slot(&self) -> ApiResult<Slot> {
        let mut reserved = None;
        self.sequences.send_if_modified(|sequences| {
            if sequences.len() < MAX_WAITING_CALL_COUNT {
                reserved = Some(sequences.last().map_or(0, |last| last + 1));
                sequences.extend(reserved);
            }
            false
        });
        let sequence = reserved.ok_or_else(|| {
            let message = format!("{MAX_WAITING_CALL_COUNT} calls already wait to be sent.");
            ApiError::new(Code::ServerBusy, message)
        })?;
        Ok(Slot { sequences: self.sequences.clone(), sequence })
    }
}

impl Slot {
    pub async fn wait_for_predecessors(&self) {
        let is_first = |sequences: &BTreeSet<u64>| sequences.first() == Some(&self.sequence);
        _ = self.sequences.subscribe().wait_for(is_first).await;
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.sequences.send_modify(|sequences| _ = sequences.remove(&self.sequence));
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
