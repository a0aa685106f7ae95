//! The deadlines of one component, by name.

use std::collections::BTreeMap;

use bexley_types::MonotonicTime;

/// `T` is the component's enum of timers. The table schedules no poll; `Context::is_due` does.
pub(crate) struct TimerTable<T> {
    deadlines: BTreeMap<T, MonotonicTime>,
}

impl<T> Default for TimerTable<T> {
    fn default() -> Self {
        Self { deadlines: BTreeMap::new() }
    }
}

impl<T: Ord> TimerTable<T> {
    /// Replaces any earlier deadline of `timer`.
    pub fn start_timer(&mut self, timer: T, deadline: MonotonicTime) {
        self.deadlines.insert(timer, deadline);
    }

    pub fn stop_timer(&mut self, timer: T) {
        self.deadlines.remove(&timer);
    }

    /// Starts `timer`, or stops it if `deadline` is `None`.
    pub fn set_deadline(&mut self, timer: T, deadline: Option<MonotonicTime>) {
        match deadline {
            Some(deadline) => self.start_timer(timer, deadline),
            None => self.stop_timer(timer),
        }
    }

    /// Returns `None` for a timer that is stopped, or was never started.
    pub fn get_deadline(&self, timer: T) -> Option<MonotonicTime> {
        self.deadlines.get(&timer).copied()
    }

    /// Returns whether `timer` was started, and its deadline is after `now`.
    pub fn is_running(&self, timer: T, now: MonotonicTime) -> bool {
        self.get_deadline(timer).is_some_and(|deadline| now < deadline)
    }
}
