//! A copy-on-write vector, which lets a state machine hand its state to a snapshot job without
//! pausing.

use std::ops::{Index, IndexMut};

// Unlike the standard `Arc`, it has no weak count, so a uniqueness check is a plain load.
use triomphe::Arc;

/// Cloning copies one pointer per page; the first write to a shared page copies that page.
#[derive(Clone, Debug)]
pub struct PagedVector<T, const PAGE_LENGTH: usize> {
    pages: Vec<Arc<[T; PAGE_LENGTH]>>,
    length: usize,
}

impl<T, const PAGE_LENGTH: usize> Default for PagedVector<T, PAGE_LENGTH> {
    fn default() -> Self {
        Self { pages: Vec::new(), length: 0 }
    }
}

impl<T: Clone + Default, const PAGE_LENGTH: usize> PagedVector<T, PAGE_LENGTH> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn get(&self, index: usize) -> Option<&T> {
        (index < self.length).then(|| &self.pages[index / PAGE_LENGTH][index % PAGE_LENGTH])
    }

    pub fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        (index < self.length)
            .then(|| &mut Arc::make_mut(&mut self.pages[index / PAGE_LENGTH])[index % PAGE_LENGTH])
    }

    /// Starts loading an element and its page's reference count, which a write checks.
    pub fn prefetch_element(&self, index: usize) {
        if let Some(page) = self.pages.get(index / PAGE_LENGTH) {
            let element = &raw const page[index % PAGE_LENGTH];
            crate::prefetch_address(Arc::as_ptr(page).cast::<usize>().wrapping_sub(1));
            crate::prefetch_address(element);
            crate::prefetch_address(element.wrapping_add(1).wrapping_byte_sub(1));
        }
    }

    pub fn push(&mut self, value: T) {
        let index = self.length;
        if index == self.pages.len() * PAGE_LENGTH {
            self.pages.push(Arc::new(std::array::from_fn(|_| T::default())));
        }
        self.length += 1;
        self[index] = value;
    }

    pub fn pop(&mut self) -> Option<T> {
        let value = std::mem::take(self.get_mut(self.length.checked_sub(1)?)?);
        self.length -= 1;
        Some(value)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.pages.iter().flat_map(|page| page.iter()).take(self.length)
    }

    /// Yields each page with its used length. Dropping a page ends its copy-on-write cost.
    pub fn into_pages(self) -> impl Iterator<Item = (Arc<[T; PAGE_LENGTH]>, usize)> {
        let page_lengths = (0..self.length)
            .step_by(PAGE_LENGTH)
            .map(move |start| PAGE_LENGTH.min(self.length - start));
        self.pages.into_iter().zip(page_lengths)
    }
}

impl<T: Clone + Default, const PAGE_LENGTH: usize> Index<usize> for PagedVector<T, PAGE_LENGTH> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        self.get(index).expect("index is below the length")
    }
}

impl<T: Clone + Default, const PAGE_LENGTH: usize> IndexMut<usize> for PagedVector<T, PAGE_LENGTH> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        self.get_mut(index).expect("index is below the length")
    }
}
