//! Sends requests in the order in which their calls arrived.
//!
//! The SDK executes an account's requests in the order of submission. Calls prepare concurrently,
//! so that they share disk syncs, and each then waits until every earlier one has submitted.
//!
//! A replacement must see its cancel's result before it places. So that many of them need two
//! round trips in all and not one each, its cancel may pass the places of earlier ones. Any cancel of
//! an executed order passes the calls that have delayed it for `MAX_CANCEL_DELAY`, as on a slow disk.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::SetOnce, time::timeout};

use crate::error::{OrderError, OrderResult};

const MAX_WAITING_CALL_COUNT: usize = 4096;
const MAX_CANCEL_DELAY: Duration = Duration::from_millis(250);

/// By sequence number. The first one's signal is set.
type Signals = BTreeMap<u64, Arc<SetOnce<()>>>;

#[derive(Default)]
struct Queues {
    /// The calls that may still submit a request.
    calls: Signals,
    /// Those of them that no cancel may pass.
    barriers: Signals,
    /// The name of each order that one of them may place.
    names: BTreeMap<u64, Vec<String>>,
    /// Those of them that cancel.
    cancels: BTreeSet<u64>,
}

#[derive(Default)]
pub struct Sequencer {
    queues: Arc<Mutex<Queues>>,
}

/// One call's position. Later calls wait until it is dropped.
pub struct Slot {
    queues: Arc<Mutex<Queues>>,
    sequence: u64,
    call_signal: Arc<SetOnce<()>>,
    barrier_signal: Arc<SetOnce<()>>,
}

fn push_signal(signals: &mut Signals, sequence: u64) -> Arc<SetOnce<()>> {
    let signal = Arc::new(SetOnce::new_with(signals.is_empty().then_some(())));
    signals.insert(sequence, signal.clone());
    signal
}

fn remove_signal(signals: &mut Signals, sequence: u64) {
    signals.remove(&sequence);
    signals.first_key_value().inspect(|(_, signal)| _ = signal.set(()));
}

impl Sequencer {
    /// `order_name` is that of the order that the call places.
    pub fn reserve_slot(&self, order_name: Option<&str>) -> OrderResult<Slot> {
        self.push_slot(order_name, MAX_WAITING_CALL_COUNT)
    }

    /// For a call that only cancels. Waiting orders cannot cause its refusal.
    pub fn reserve_cancel_slot(&self) -> OrderResult<Slot> {
        self.push_slot(None, 2 * MAX_WAITING_CALL_COUNT)
    }

    fn push_slot(&self, order_name: Option<&str>, max_count: usize) -> OrderResult<Slot> {
        let mut queues = self.queues.lock();
        if queues.calls.len() >= max_count {
            let message = format!("{max_count} calls already wait to be sent.");
            return Err(OrderError::Busy(message));
        }
        let sequence = queues.calls.last_key_value().map_or(0, |(last, _)| last + 1);
        queues.names.extend(order_name.map(|name| (sequence, vec![name.to_owned()])));
        Ok(Slot {
            queues: self.queues.clone(),
            sequence,
            call_signal: push_signal(&mut queues.calls, sequence),
            barrier_signal: push_signal(&mut queues.barriers, sequence),
        })
    }

    /// Returns the names of the orders that are not submitted yet.
    pub fn list_unsent_names(&self) -> BTreeSet<String> {
        self.queues.lock().names.values().flatten().cloned().collect()
    }
}

impl Slot {
    /// Names another order that the call places.
    pub fn add_order_name(&self, order_name: &str) {
        self.queues.lock().names.entry(self.sequence).or_default().push(order_name.to_owned());
    }

    pub fn mark_cancel(&self) {
        self.queues.lock().cancels.insert(self.sequence);
    }

    pub fn has_later_cancel(&self) -> bool {
        self.queues.lock().cancels.last() > Some(&self.sequence)
    }

    pub async fn wait_for_predecessors(&self) {
        self.call_signal.wait().await;
    }

    /// Waits until a cancel of `order_name`, or of an order ID, can pass the earlier calls.
    pub async fn wait_for_barriers(&self, order_name: Option<&str>) {
        self.barrier_signal.wait().await;
        if self.is_placed_earlier(order_name) {
            self.wait_for_predecessors().await;
        }
    }

    /// Returns `false` if an earlier call is still unsent after `MAX_CANCEL_DELAY`.
    pub async fn wait_briefly_for_predecessors(&self) -> bool {
        timeout(MAX_CANCEL_DELAY, self.wait_for_predecessors()).await.is_ok()
    }

    /// Returns whether an earlier call may still place an order named `order_name`.
    pub fn is_placed_earlier(&self, order_name: Option<&str>) -> bool {
        order_name.is_some_and(|order_name| {
            self.queues
                .lock()
                .names
                .range(..self.sequence)
                .flat_map(|(_, names)| names)
                .any(|name| name == order_name)
        })
    }

    /// The call has nothing left to submit but its place.
    pub fn let_cancels_pass(&self) {
        remove_signal(&mut self.queues.lock().barriers, self.sequence);
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut queues = self.queues.lock();
        queues.names.remove(&self.sequence);
        queues.cancels.remove(&self.sequence);
        remove_signal(&mut queues.calls, self.sequence);
        remove_signal(&mut queues.barriers, self.sequence);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn slot_waits_for_every_earlier_one() {
        let sequencer = Sequencer::default();
        let [first, second, third] = [(); 3].map(|()| sequencer.reserve_slot(None).unwrap());
        let is_ready = |slot: &Slot| slot.wait_for_predecessors().now_or_never().is_some();
        drop(second);
        assert!(is_ready(&first) && !is_ready(&third));
        drop(first);
        assert!(is_ready(&third));
    }

    #[test]
    fn cancel_passes_only_the_place_of_another_order() {
        let sequencer = Sequencer::default();
        let [first, second] = ["a", "b"].map(|name| sequencer.reserve_slot(Some(name)).unwrap());
        let can_cancel = |name| second.wait_for_barriers(name).now_or_never().is_some();
        assert!(!can_cancel(None));
        first.let_cancels_pass();
        assert!(can_cancel(None) && can_cancel(Some("b")) && !can_cancel(Some("a")));
        assert!(second.wait_for_predecessors().now_or_never().is_none());
    }

    #[test]
    fn call_beyond_the_limit_is_refused() {
        let sequencer = Sequencer::default();
        let mut slots = Vec::from_iter(std::iter::from_fn(|| sequencer.reserve_slot(None).ok()));
        assert_eq!(slots.len(), MAX_WAITING_CALL_COUNT);
        slots.pop();
        assert!(sequencer.reserve_slot(None).is_ok());
    }

    #[test]
    fn waiting_orders_leave_slots_for_cancels() {
        let sequencer = Sequencer::default();
        let _orders = Vec::from_iter(std::iter::from_fn(|| sequencer.reserve_slot(None).ok()));
        let cancels = Vec::from_iter(std::iter::from_fn(|| sequencer.reserve_cancel_slot().ok()));
        assert_eq!(cancels.len(), MAX_WAITING_CALL_COUNT);
        assert!(sequencer.reserve_slot(None).is_err());
    }
}
