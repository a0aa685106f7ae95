//! A vector that grows without moving its elements. It holds derived state, which no snapshot
//! shares, so a write needs no atomic operation.

use std::ops::{Index, IndexMut};

const SEGMENT_LENGTH: usize = 1_024;

#[derive(Clone, Default)]
pub struct SegmentedVector<T> {
    segments: Vec<Box<[T; SEGMENT_LENGTH]>>,
}

impl<T: Copy + Default> SegmentedVector<T> {
    /// Makes every index below `length` valid. New elements have the default value.
    #[inline]
    pub fn grow_to(&mut self, length: usize) {
        while self.segments.len() * SEGMENT_LENGTH < length {
            self.push_segment();
        }
    }

    #[cold]
    fn push_segment(&mut self) {
        let segment = vec![T::default(); SEGMENT_LENGTH].into_boxed_slice().try_into();
        self.segments.push(segment.ok().expect("it has SEGMENT_LENGTH elements"));
    }

    /// Accepts any index.
    #[inline(always)]
    pub fn prefetch_element(&self, index: u32) {
        self.get(index).inspect(|element| bexley_types::prefetch_value(*element));
    }

    pub fn get(&self, index: u32) -> Option<&T> {
        let segment = self.segments.get(index as usize / SEGMENT_LENGTH)?;
        Some(&segment[index as usize % SEGMENT_LENGTH])
    }
}

impl<T> Index<u32> for SegmentedVector<T> {
    type Output = T;

    fn index(&self, index: u32) -> &T {
        &self.segments[index as usize / SEGMENT_LENGTH][index as usize % SEGMENT_LENGTH]
    }
}

impl<T> IndexMut<u32> for SegmentedVector<T> {
    fn index_mut(&mut self, index: u32) -> &mut T {
        &mut self.segments[index as usize / SEGMENT_LENGTH][index as usize % SEGMENT_LENGTH]
    }
}
