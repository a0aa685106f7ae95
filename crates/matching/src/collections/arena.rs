//! Values that keep their index until they are removed. No result may depend on an index.

use std::ops::{Index, IndexMut};

use super::SegmentedVector;

#[derive(Clone, Default)]
pub struct Arena<T> {
    values: SegmentedVector<T>,
    allocated_count: u32,
    vacant_indexes: Vec<u32>,
}

impl<T: Copy + Default> Arena<T> {
    /// Reuses the most recently vacated index, whose memory is the likeliest to be cached.
    #[inline]
    pub fn insert_value(&mut self, value: T) -> u32 {
        let index = self.vacant_indexes.pop().unwrap_or_else(|| {
            self.allocated_count += 1;
            self.values.grow_to(self.allocated_count as usize);
            self.allocated_count - 1
        });
        self.prefetch_value(self.vacant_indexes.last().copied().unwrap_or(self.allocated_count));
        self.values[index] = value;
        index
    }

    #[inline]
    pub fn remove_value(&mut self, index: u32) {
        self.vacant_indexes.push(index);
    }

    /// Accepts any index.
    #[inline(always)]
    pub fn prefetch_value(&self, index: u32) {
        self.values.prefetch_element(index);
    }
}

impl<T> Index<u32> for Arena<T> {
    type Output = T;

    fn index(&self, index: u32) -> &T {
        &self.values[index]
    }
}

impl<T> IndexMut<u32> for Arena<T> {
    fn index_mut(&mut self, index: u32) -> &mut T {
        &mut self.values[index]
    }
}
