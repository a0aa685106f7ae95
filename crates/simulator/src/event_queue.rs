//! Simulated time. Events at equal times leave in the order in which they were scheduled.

use std::{cmp::Reverse, collections::BinaryHeap};

pub(crate) struct EventQueue<E> {
    now_us: u64,
    scheduled_count: u64,
    /// The time, the sequence number and the slot of each event.
    heap: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<E>>,
    free_slots: Vec<usize>,
}

impl<E> EventQueue<E> {
    pub fn new() -> Self {
        let (heap, slots, free_slots) = Default::default();
        Self { now_us: 0, scheduled_count: 0, heap, slots, free_slots }
    }

    pub fn get_now_us(&self) -> u64 {
        self.now_us
    }

    /// A `time_us` in the past means now.
    pub fn schedule_at(&mut self, time_us: u64, event: E) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.scheduled_count += 1;
        self.heap.push(Reverse((time_us.max(self.now_us), self.scheduled_count, slot)));
    }

    pub fn schedule_after(&mut self, delay_us: u64, event: E) {
        self.schedule_at(self.now_us + delay_us, event);
    }

    /// Advances the time to the next event.
    pub fn pop_event(&mut self) -> Option<E> {
        let Reverse((time_us, _, slot)) = self.heap.pop()?;
        self.now_us = time_us;
        self.free_slots.push(slot);
        self.slots[slot].take()
    }
}
