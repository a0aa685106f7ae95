//! Limits the processor time that reads take from trading, and shares it among connections.
//!
//! This is start-time fair queueing. Each connection has a virtual time, which its work advances,
//! and the waiting connection with the least goes next. Work counts once for each waiting connection
//! of its address, so more connections give an address no greater share.

use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
    net::IpAddr,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

/// Bounds the reads that are ahead of a request in the replica's queues.
const MAX_ACTIVE_TURN_COUNT: usize = 4;
/// Without trading for this long, reads are not slowed.
const IDLE_DELAY: Duration = Duration::from_secs(1);
/// The virtual time by which each waiting connection delays a later one of its address.
const ARRIVAL_COST: Duration = Duration::from_micros(20);

/// One connection's use of a pacer.
pub(crate) struct Flow {
    source: IpAddr,
    virtual_time: Duration,
}

impl Flow {
    pub fn new(source: IpAddr) -> Self {
        Self { source, virtual_time: Duration::ZERO }
    }
}

pub(crate) struct Pacer {
    state: Mutex<PacerState>,
    /// Of one core.
    cpu_share: f64,
    /// The work that may start at once after a pause.
    max_burst: Duration,
    max_active_count: usize,
}

/// A start time and an arrival index.
type WaiterKey = (Duration, u64);

struct PacerState {
    waiters: BTreeMap<WaiterKey, Arc<Notify>>,
    source_waiter_counts: HashMap<IpAddr, u32>,
    arrival_count: u64,
    /// The start time of the last turn.
    virtual_time: Duration,
    active_count: usize,
    /// When the work so far would end, at `cpu_share`.
    busy_until: Instant,
    trading_until: Instant,
}

impl PacerState {
    fn wake_first_waiter(&self) {
        self.waiters.first_key_value().inspect(|(_, signal)| signal.notify_one());
    }

    fn count_waiters(&self, source: IpAddr) -> u32 {
        self.source_waiter_counts.get(&source).copied().unwrap_or(0)
    }
}

impl Pacer {
    pub fn new(cpu_share: f64, max_burst: Duration) -> Self {
        let state = PacerState {
            waiters: BTreeMap::new(),
            source_waiter_counts: HashMap::new(),
            arrival_count: 0,
            virtual_time: Duration::ZERO,
            active_count: 0,
            busy_until: Instant::now(),
            trading_until: Instant::now(),
        };
        Self {
            state: Mutex::new(state),
            cpu_share,
            max_burst,
            max_active_count: MAX_ACTIVE_TURN_COUNT,
        }
    }

    pub fn with_max_active_count(self, max_active_count: usize) -> Self {
        Self { max_active_count, ..self }
    }

    pub fn record_trading(&self) {
        self.state.lock().trading_until = Instant::now() + IDLE_DELAY;
    }

    /// It is cancel-safe.
    pub async fn wait_for_turn<'a>(&'a self, flow: &'a mut Flow) -> Turn<'a> {
        let (waiter, signal) = self.insert_waiter(flow);
        loop {
            let start_at = {
                let mut state = self.state.lock();
                let is_next = state.active_count < self.max_active_count
                    && state.waiters.keys().next() == Some(&waiter.key);
                let start_at = state.busy_until - self.max_burst.div_f64(self.cpu_share);
                if is_next && start_at <= Instant::now() {
                    state.active_count += 1;
                    state.virtual_time = state.virtual_time.max(waiter.key.0);
                    flow.virtual_time = waiter.key.0;
                    return Turn { pacer: self, flow, cost: Duration::ZERO };
                }
                is_next.then_some(start_at)
            };
            match start_at {
                Some(start_at) => sleep_until(start_at).await,
                None => signal.notified().await,
            }
        }
    }

    fn insert_waiter(&self, flow: &Flow) -> (Waiter<'_>, Arc<Notify>) {
        let (mut state, signal) = (self.state.lock(), Arc::new(Notify::new()));
        let earliest_time = state.virtual_time + ARRIVAL_COST * state.count_waiters(flow.source);
        let key = (flow.virtual_time.max(earliest_time), state.arrival_count);
        state.arrival_count += 1;
        state.waiters.insert(key, Arc::clone(&signal));
        *state.source_waiter_counts.entry(flow.source).or_default() += 1;
        (Waiter { pacer: self, key, source: flow.source }, signal)
    }
}

/// Leaves the queue when it is dropped.
struct Waiter<'a> {
    pacer: &'a Pacer,
    key: WaiterKey,
    source: IpAddr,
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let mut state = self.pacer.state.lock();
        state.waiters.remove(&self.key);
        if let Entry::Occupied(mut count) = state.source_waiter_counts.entry(self.source) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        state.wake_first_waiter();
    }
}

/// The right to do one read. Dropping it charges `cost`.
pub(crate) struct Turn<'a> {
    pacer: &'a Pacer,
    flow: &'a mut Flow,
    /// The estimated processor time, on all threads.
    pub cost: Duration,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let (mut state, now) = (self.pacer.state.lock(), Instant::now());
        self.flow.virtual_time += self.cost * (1 + state.count_waiters(self.flow.source));
        if now < state.trading_until {
            state.busy_until = state.busy_until.max(now) + self.cost.div_f64(self.pacer.cpu_share);
        }
        state.active_count -= 1;
        state.wake_first_waiter();
    }
}

#[cfg(test)]
mod tests;
