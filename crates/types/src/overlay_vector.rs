//! A vector whose clones share their elements, and whose writes copy only the written element.
//!
//! While a clone shares a segment, writes go to that segment's overlay. The first write after the
//! clone has released the segment moves the overlay back. Under Zipf traffic a snapshot then
//! duplicates the accounts that trade, not every page with one such account.

use std::ops::{Index, IndexMut};

// Unlike the standard `Arc`, it has no weak count, so a uniqueness check is a plain load.
use triomphe::Arc;

use crate::{prefetch_address, prefetch_value};

/// An overlay grows by small blocks, whose memory any other allocation can reuse afterwards.
const BLOCK_LENGTH: usize = 64;
/// Each larger step would leave megabytes mapped in another of the allocator's size classes.
const MAX_DOUBLED_BYTES: usize = 8 << 10;
const NO_INDEX: u16 = u16::MAX;

#[derive(Clone)]
struct Overlay<T> {
    /// For each offset in the segment, its index in the concatenated `blocks`, or `NO_INDEX`.
    indexes: Vec<u16>,
    blocks: Vec<Vec<T>>,
}

impl<T> Overlay<T> {
    fn get(&self, offset: usize) -> Option<&T> {
        let index = usize::from(*self.indexes.get(offset)?);
        self.blocks.get(index / BLOCK_LENGTH)?.get(index % BLOCK_LENGTH)
    }

    fn get_mut(&mut self, offset: usize) -> Option<&mut T> {
        let index = usize::from(self.indexes[offset]);
        self.blocks.get_mut(index / BLOCK_LENGTH)?.get_mut(index % BLOCK_LENGTH)
    }

    fn insert(&mut self, offset: usize, element: T) {
        if self.blocks.last().is_none_or(|block| block.len() == BLOCK_LENGTH) {
            self.blocks.push(Vec::with_capacity(BLOCK_LENGTH));
        }
        let block_index = self.blocks.len() - 1;
        self.indexes[offset] = (block_index * BLOCK_LENGTH + self.blocks[block_index].len()) as u16;
        self.blocks[block_index].push(element);
    }
}

struct Segment<T> {
    base: Arc<Vec<T>>,
    overlay: Option<Overlay<T>>,
    /// Empty, or the next overlay's `indexes`. Otherwise the first block after a clone would
    /// allocate them for every segment at once, and wait for their page faults.
    spare_indexes: Vec<u16>,
}

impl<T: Clone> Clone for Segment<T> {
    fn clone(&self) -> Self {
        Self { base: self.base.clone(), overlay: self.overlay.clone(), spare_indexes: Vec::new() }
    }
}

impl<T: Clone> Segment<T> {
    fn with_capacity(capacity: usize) -> Self {
        let base = Arc::new(Vec::with_capacity(capacity));
        Self { base, overlay: None, spare_indexes: vec![NO_INDEX; capacity] }
    }

    /// Copies the segment if it is shared, and moves the overlay back.
    fn merge_overlay(&mut self) -> &mut Vec<T> {
        let base = Arc::make_mut(&mut self.base);
        if let Some(mut overlay) = self.overlay.take() {
            for (offset, element) in base.iter_mut().enumerate() {
                if let Some(newer) = overlay.get_mut(offset) {
                    std::mem::swap(element, newer);
                }
            }
            self.spare_indexes = overlay.indexes;
            self.spare_indexes.fill(NO_INDEX);
        }
        base
    }

    #[cold]
    fn get_shared_mut(&mut self, offset: usize) -> &mut T {
        if self.base.is_unique() {
            return &mut self.merge_overlay()[offset];
        }
        let overlay = self.overlay.get_or_insert_with(|| {
            let mut indexes = std::mem::take(&mut self.spare_indexes);
            indexes.resize(self.base.len(), NO_INDEX);
            Overlay { indexes, blocks: Vec::new() }
        });
        if overlay.indexes[offset] == NO_INDEX {
            overlay.insert(offset, self.base[offset].clone());
        }
        overlay.get_mut(offset).expect("the overlay has the element")
    }
}

/// Cloning copies one pointer per segment.
#[derive(Clone)]
pub struct OverlayVector<T, const SEGMENT_LENGTH: usize> {
    segments: Vec<Segment<T>>,
    length: usize,
}

impl<T, const SEGMENT_LENGTH: usize> Default for OverlayVector<T, SEGMENT_LENGTH> {
    fn default() -> Self {
        const { assert!(SEGMENT_LENGTH + BLOCK_LENGTH < NO_INDEX as usize) };
        Self { segments: Vec::new(), length: 0 }
    }
}

impl<T: Clone, const SEGMENT_LENGTH: usize> OverlayVector<T, SEGMENT_LENGTH> {
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn len(&self) -> usize {
        self.length
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        let (segment, offset) =
            (self.segments.get(index / SEGMENT_LENGTH)?, index % SEGMENT_LENGTH);
        (segment.overlay.as_ref())
            .and_then(|overlay| overlay.get(offset))
            .or_else(|| segment.base.get(offset))
    }

    pub fn push(&mut self, element: T) {
        if self.length.is_multiple_of(SEGMENT_LENGTH) {
            // Only the first segment grows gradually, so that a small vector stays small.
            self.segments.push(Segment::with_capacity(SEGMENT_LENGTH.min(self.length)));
        }
        let elements = self.segments[self.length / SEGMENT_LENGTH].merge_overlay();
        if elements.len() == elements.capacity() && size_of_val(&elements[..]) >= MAX_DOUBLED_BYTES
        {
            elements.reserve_exact(SEGMENT_LENGTH - elements.len());
        }
        elements.push(element);
        self.length += 1;
    }

    /// The vector is not empty.
    pub fn pop(&mut self) -> T {
        self.length -= 1;
        let element = self.segments[self.length / SEGMENT_LENGTH].merge_overlay().pop();
        self.segments.truncate(self.length.div_ceil(SEGMENT_LENGTH));
        element.expect("a segment is not empty")
    }

    /// Copies every shared segment, so that no access goes through an overlay.
    pub fn unshare_segments(&mut self) {
        self.segments.iter_mut().for_each(|segment| _ = segment.merge_overlay());
    }

    /// Ends the sharing of the segment before that of `index`. It must not be accessed again.
    pub fn release_previous_segment(&mut self, index: usize) {
        if let Some(segment_index) = (index / SEGMENT_LENGTH).checked_sub(1) {
            self.segments[segment_index] = Segment::with_capacity(0);
        }
    }

    /// Yields copies of the elements, and ends the sharing of each segment after its last.
    pub fn into_elements(mut self) -> impl Iterator<Item = T> {
        (0..self.length).map(move |index| {
            if index.is_multiple_of(SEGMENT_LENGTH) {
                self.release_previous_segment(index);
            }
            self[index].clone()
        })
    }

    /// Starts loading an element that is in an overlay. It stalls unless `prefetch_element` ran
    /// earlier.
    #[inline]
    pub fn prefetch_overlay_element(&self, index: usize) {
        let overlay = self.segments.get(index / SEGMENT_LENGTH).and_then(|it| it.overlay.as_ref());
        if let Some(element) = overlay.and_then(|overlay| overlay.get(index % SEGMENT_LENGTH)) {
            prefetch_value(element);
        }
    }

    /// Starts loading an element. It accepts any index and never stalls.
    #[inline]
    pub fn prefetch_element(&self, index: usize) {
        if let Some(segment) = self.segments.get(index / SEGMENT_LENGTH) {
            let element = segment.base.as_slice().as_ptr().wrapping_add(index % SEGMENT_LENGTH);
            prefetch_value(element);
            if let Some(overlay) = &segment.overlay {
                prefetch_address(overlay.indexes.as_ptr().wrapping_add(index % SEGMENT_LENGTH));
            }
        }
    }
}

impl<T: Clone, const SEGMENT_LENGTH: usize> Index<usize> for OverlayVector<T, SEGMENT_LENGTH> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        self.get(index).expect("index is below the length")
    }
}

impl<T: Clone, const SEGMENT_LENGTH: usize> IndexMut<usize> for OverlayVector<T, SEGMENT_LENGTH> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        let (segment, offset) =
            (&mut self.segments[index / SEGMENT_LENGTH], index % SEGMENT_LENGTH);
        if segment.overlay.is_none() && segment.base.is_unique() {
            return &mut Arc::get_mut(&mut segment.base).expect("it is unique")[offset];
        }
        segment.get_shared_mut(offset)
    }
}
