//! The one source of randomness of a run.

use std::ops::Range;

use bexley_types::MILLISECOND_US;
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

#[derive(Clone)]
pub(crate) struct Random(ChaCha8Rng);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    pub fn draw_integer(&mut self, range: Range<u64>) -> u64 {
        self.0.random_range(range)
    }

    pub fn draw_index(&mut self, length: usize) -> usize {
        self.0.random_range(0..length)
    }

    /// Returns microseconds.
    pub fn draw_duration(&mut self, range_ms: Range<u64>) -> u64 {
        self.draw_integer(range_ms.start * MILLISECOND_US..range_ms.end * MILLISECOND_US)
    }

    pub fn draw_bool(&mut self, true_percent: u64) -> bool {
        self.draw_integer(0..100) < true_percent
    }

    pub fn draw_bytes(&mut self) -> [u8; 32] {
        self.0.random()
    }

    /// `items` is not empty.
    pub fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        self.choose_optional(items).expect("items is not empty")
    }

    pub fn choose_optional<T: Copy>(&mut self, items: &[T]) -> Option<T> {
        items.choose(&mut self.0).copied()
    }

    /// Each entry is a weight and an item.
    pub fn choose_weighted<T: Copy>(&mut self, entries: &[(u32, T)]) -> T {
        entries.choose_weighted(&mut self.0, |entry| entry.0).expect("a weight is positive").1
    }

    /// Returns at most `count` of `items`, in random order.
    pub fn choose_several<T>(&mut self, mut items: Vec<T>, count: usize) -> Vec<T> {
        items.shuffle(&mut self.0);
        items.truncate(count);
        items
    }

    /// Returns a subset of `items` that is not empty.
    pub fn choose_subset<T: Copy>(&mut self, items: &[T]) -> Vec<T> {
        let count = 1 + self.draw_index(items.len());
        self.choose_several(items.to_vec(), count)
    }
}
