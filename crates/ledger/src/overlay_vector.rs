//! A vector whose clones share their elements, and whose writes copy only the written element.
//!
//! While a clone shares a segment, writes go to that segment's overlay. The first write after the
//! clone has released the segment moves the overlay back. Under Zipf traffic a snapshot then
//! duplicates the accounts that trade, not every page with one such account.

use bexley_types::prefetch_address;
// Unlike the standard `Arc`, it has no weak count, so a uniqueness check is a plain load.
use triomphe::Arc;

/// With 64-byte elements, just under 1 MiB, which leaves room for the allocator's header.
const SEGMENT_LENGTH: usize = 16_256;

#[derive(Clone)]
struct Overlay<T> {
    /// For each offset in the segment, its index in `elements`, or `u16::MAX` if it has none.
    indexes: Vec<u16>,
    elements: Vec<T>,
}

#[derive(Clone)]
struct Segment<T> {
    base: Arc<Vec<T>>,
    overlay: Option<Overlay<T>>,
}

impl<T: Clone> Segment<T> {
    fn new(elements: Vec<T>) -> Self {
        Self { base: Arc::new(elements), overlay: None }
    }

    /// Copies the segment if it is shared, and moves the overlay back.
    fn merge_overlay(&mut self) -> &mut Vec<T> {
        let base = Arc::make_mut(&mut self.base);
        if let Some(mut overlay) = self.overlay.take() {
            for (element, index) in base.iter_mut().zip(overlay.indexes) {
                if let Some(newer) = overlay.elements.get_mut(usize::from(index)) {
                    std::mem::swap(element, newer);
                }
            }
        }
        base
    }

    #[cold]
    fn get_shared_mut(&mut self, offset: usize) -> &mut T {
        if self.base.is_unique() {
            return &mut self.merge_overlay()[offset];
        }
        let Overlay { indexes, elements } = self.overlay.get_or_insert_with(|| Overlay {
            indexes: vec![u16::MAX; self.base.len()],
            elements: Vec::new(),
        });
        if indexes[offset] == u16::MAX {
            indexes[offset] = elements.len() as u16;
            elements.push(self.base[offset].clone());
        }
        &mut elements[usize::from(indexes[offset])]
    }
}

#[derive(Clone, Default)]
pub(crate) struct OverlayVector<T> {
    segments: Vec<Segment<T>>,
    length: usize,
}

impl<T: Clone> OverlayVector<T> {
    pub fn len(&self) -> usize {
        self.length
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        let (segment, offset) =
            (self.segments.get(index / SEGMENT_LENGTH)?, index % SEGMENT_LENGTH);
        (segment.overlay.as_ref())
            .and_then(|overlay| overlay.elements.get(usize::from(*overlay.indexes.get(offset)?)))
            .or_else(|| segment.base.get(offset))
    }

    /// `index` is below the length.
    #[inline]
    pub fn get_mut(&mut self, index: usize) -> &mut T {
        let (segment, offset) =
            (&mut self.segments[index / SEGMENT_LENGTH], index % SEGMENT_LENGTH);
        if segment.overlay.is_none() && segment.base.is_unique() {
            return &mut Arc::get_mut(&mut segment.base).expect("it is unique")[offset];
        }
        segment.get_shared_mut(offset)
    }

    pub fn push(&mut self, element: T) {
        if self.length.is_multiple_of(SEGMENT_LENGTH) {
            // Only the first segment grows gradually, so that a small vector stays small.
            self.segments.push(Segment::new(Vec::with_capacity(SEGMENT_LENGTH.min(self.length))));
        }
        self.segments[self.length / SEGMENT_LENGTH].merge_overlay().push(element);
        self.length += 1;
    }

    /// The vector is not empty.
    pub fn pop(&mut self) -> T {
        self.length -= 1;
        let element = self.segments[self.length / SEGMENT_LENGTH].merge_overlay().pop();
        self.segments.truncate(self.length.div_ceil(SEGMENT_LENGTH));
        element.expect("a segment is not empty")
    }

    /// Ends the sharing of the segment before that of `index`. It must not be accessed again.
    pub fn release_previous_segment(&mut self, index: usize) {
        if let Some(segment_index) = (index / SEGMENT_LENGTH).checked_sub(1) {
            self.segments[segment_index] = Segment::new(Vec::new());
        }
    }

    /// Starts loading an element. It accepts any index and never stalls.
    #[inline]
    pub fn prefetch_element(&self, index: usize) {
        if let Some(segment) = self.segments.get(index / SEGMENT_LENGTH) {
            prefetch_address(segment.base.as_slice().as_ptr().wrapping_add(index % SEGMENT_LENGTH));
            if let Some(overlay) = &segment.overlay {
                prefetch_address(overlay.indexes.as_ptr().wrapping_add(index % SEGMENT_LENGTH));
            }
        }
    }
}
