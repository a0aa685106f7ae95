//! A queue whose sources take turns.

use std::collections::{BTreeMap, VecDeque};

pub(crate) struct RoundRobinQueue<K, T> {
    /// No queue is empty.
    queues: BTreeMap<K, VecDeque<T>>,
    /// The keys of `queues`, next first.
    turns: VecDeque<K>,
}

impl<K, T> Default for RoundRobinQueue<K, T> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), turns: VecDeque::new() }
    }
}

impl<K: Copy + Ord, T> RoundRobinQueue<K, T> {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// The caller adds an item to the returned queue.
    fn open_queue(&mut self, source: K) -> &mut VecDeque<T> {
        self.queues.entry(source).or_insert_with(|| {
            self.turns.push_back(source);
            VecDeque::new()
        })
    }

    pub fn push_back(&mut self, source: K, item: T) {
        self.open_queue(source).push_back(item);
    }

    pub fn push_front(&mut self, source: K, item: T) {
        self.open_queue(source).push_front(item);
    }

    pub fn pop_front(&mut self) -> Option<T> {
        self.take_turn(VecDeque::pop_front)?
    }

    /// Lets `pop_items` remove items of the next source.
    pub fn take_turn<R>(&mut self, pop_items: impl FnOnce(&mut VecDeque<T>) -> R) -> Option<R> {
        let source = self.turns.pop_front()?;
        let queue = self.queues.get_mut(&source)?;
        let output = pop_items(queue);
        match queue.is_empty() {
            true => _ = self.queues.remove(&source),
            false => self.turns.push_back(source),
        }
        Some(output)
    }
}
