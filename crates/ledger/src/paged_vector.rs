//! A vector whose clones share pages. A clone costs one reference count, the first write to a page
//! copies it, and a comparison skips the pages that both sides share.

use std::{
    io,
    ops::{Index, IndexMut, Range},
};

use bexley_types::prefetch_address;
use borsh::{BorshDeserialize, BorshSerialize};
// Unlike the standard `Arc`, it has no weak count, so a uniqueness check is a plain load.
use triomphe::Arc;

/// With its reference count, a page should just fit a power of two, which is an allocator's size class.
#[derive(Clone, Debug)]
pub(crate) struct PagedVector<T, const PAGE_LENGTH: usize = 63> {
    /// The elements past `length` are arbitrary.
    pages: Arc<Vec<Arc<[T; PAGE_LENGTH]>>>,
    length: usize,
}

impl<T, const PAGE_LENGTH: usize> Default for PagedVector<T, PAGE_LENGTH> {
    fn default() -> Self {
        Self { pages: Arc::default(), length: 0 }
    }
}

impl<T, const PAGE_LENGTH: usize> PagedVector<T, PAGE_LENGTH> {
    pub fn len(&self) -> usize {
        self.length
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        (index < self.length).then(|| &self.pages[index / PAGE_LENGTH][index % PAGE_LENGTH])
    }

    /// It accepts any index.
    #[inline]
    pub fn prefetch_element(&self, index: usize) {
        if let Some(element) = self.get(index) {
            prefetch_address(element);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.pages.iter().flat_map(|page| page.iter()).take(self.length)
    }
}

impl<T: Clone, const PAGE_LENGTH: usize> PagedVector<T, PAGE_LENGTH> {
    #[inline]
    pub fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        (index < self.length).then(|| {
            let page = &mut Arc::make_mut(&mut self.pages)[index / PAGE_LENGTH];
            &mut Arc::make_mut(page)[index % PAGE_LENGTH]
        })
    }

    #[inline]
    pub fn push(&mut self, element: T) {
        let index = self.length;
        if index < self.pages.len() * PAGE_LENGTH {
            self.length += 1;
            self[index] = element;
        } else {
            self.grow_to_length(index + 1, element);
        }
    }

    /// The vector is not empty.
    pub fn remove_last(&mut self) {
        self.length -= 1;
        if self.length.is_multiple_of(PAGE_LENGTH) {
            Arc::make_mut(&mut self.pages).pop();
        }
    }

    /// Frees the pages of `indexes`, whose bounds are multiples of `PAGE_LENGTH`. Their elements
    /// become arbitrary.
    pub fn release_pages(&mut self, indexes: Range<usize>) {
        let pages = Arc::make_mut(&mut self.pages);
        let first_page = pages[0].clone();
        pages[indexes.start / PAGE_LENGTH..indexes.end / PAGE_LENGTH].fill(first_page);
    }

    /// Appends copies of `element` up to `length`. Their whole pages share one allocation.
    pub fn grow_to_length(&mut self, length: usize, element: T) {
        let start = self.length;
        self.length = length.max(start);
        if self.length > self.pages.len() * PAGE_LENGTH {
            let page = Arc::new(std::array::from_fn(|_| element.clone()));
            Arc::make_mut(&mut self.pages).resize(length.div_ceil(PAGE_LENGTH), page);
        }
        for index in start..length.min(start.next_multiple_of(PAGE_LENGTH)) {
            self[index] = element.clone();
        }
    }
}

impl<T: PartialEq, const PAGE_LENGTH: usize> PagedVector<T, PAGE_LENGTH> {
    /// Yields, by ascending index, each element that `parent` lacks or has with another value. The
    /// result depends only on the elements, not on which pages are shared.
    pub fn iter_changes(&self, parent: &Self) -> impl Iterator<Item = (usize, &T)> {
        let page_count = self.length.div_ceil(PAGE_LENGTH);
        // A shared page can hold elements past the end of `parent`.
        let comparable_page_count =
            if parent.length >= self.length { page_count } else { parent.length / PAGE_LENGTH };
        let first_page =
            if Arc::ptr_eq(&self.pages, &parent.pages) { comparable_page_count } else { 0 };
        (first_page..page_count)
            .filter(move |&page| {
                page >= comparable_page_count
                    || !Arc::ptr_eq(&self.pages[page], &parent.pages[page])
            })
            .flat_map(|page| (page * PAGE_LENGTH..self.length).zip(self.pages[page].iter()))
            .filter(|&(index, element)| parent.get(index) != Some(element))
    }

    /// Appends the length, and the list of `iter_changes` with 32-bit indexes.
    pub fn append_changes(&self, parent: &Self, bytes: &mut Vec<u8>)
    where
        T: BorshSerialize,
    {
        let changes = self.iter_changes(parent).map(|(index, element)| (index as u32, element));
        (self.length as u32, Vec::from_iter(changes))
            .serialize(bytes)
            .expect("writing to a Vec cannot fail");
    }
}

impl<T: PartialEq, const PAGE_LENGTH: usize> PartialEq for PagedVector<T, PAGE_LENGTH> {
    fn eq(&self, other: &Self) -> bool {
        self.length == other.length && self.iter_changes(other).next().is_none()
    }
}

impl<T: Eq, const PAGE_LENGTH: usize> Eq for PagedVector<T, PAGE_LENGTH> {}

impl<T, const PAGE_LENGTH: usize> Index<usize> for PagedVector<T, PAGE_LENGTH> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        self.get(index).expect("index is below the length")
    }
}

impl<T: Clone, const PAGE_LENGTH: usize> IndexMut<usize> for PagedVector<T, PAGE_LENGTH> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        self.get_mut(index).expect("index is below the length")
    }
}

impl<T: Clone, const PAGE_LENGTH: usize> FromIterator<T> for PagedVector<T, PAGE_LENGTH> {
    fn from_iter<I: IntoIterator<Item = T>>(elements: I) -> Self {
        let mut vector = Self::default();
        elements.into_iter().for_each(|element| vector.push(element));
        vector
    }
}

/// It has the encoding of a `Vec`.
impl<T: BorshSerialize, const PAGE_LENGTH: usize> BorshSerialize for PagedVector<T, PAGE_LENGTH> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.length as u32).serialize(writer)?;
        self.iter().try_for_each(|element| element.serialize(writer))
    }
}

impl<T: Clone + BorshDeserialize, const PAGE_LENGTH: usize> BorshDeserialize
    for PagedVector<T, PAGE_LENGTH>
{
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Vec::<T>::deserialize_reader(reader)?.into_iter().collect())
    }
}
