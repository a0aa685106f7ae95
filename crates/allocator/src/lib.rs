//! mimalloc as a global allocator.
//!
//! The `mimalloc` crate passes every request to `mi_malloc_aligned`. Unless the size class is a power
//! of two of up to 4 KiB, that function can add `align - 1` bytes, so that 48 bytes take 64 and 32 KiB
//! take 40. See `journal/compact-accounts.md`.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};

use libmimalloc_sys::{
    mi_free, mi_malloc, mi_malloc_aligned, mi_realloc, mi_realloc_aligned, mi_zalloc,
    mi_zalloc_aligned,
};

/// That of `max_align_t`, which every block of at least this size has.
const DEFAULT_ALIGNMENT: usize = 16;

pub struct Allocator;

#[inline]
fn has_default_alignment(size: usize, align: usize) -> bool {
    align <= DEFAULT_ALIGNMENT && align <= size
}

// SAFETY: each function returns null or a block with the size and the alignment of the layout, and
// mimalloc frees and resizes the blocks of all of them alike.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (size, align) = (layout.size(), layout.align());
        // SAFETY: `align` is a power of two.
        unsafe {
            if has_default_alignment(size, align) {
                mi_malloc(size)
            } else {
                mi_malloc_aligned(size, align)
            }
            .cast()
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let (size, align) = (layout.size(), layout.align());
        // SAFETY: `align` is a power of two.
        unsafe {
            if has_default_alignment(size, align) {
                mi_zalloc(size)
            } else {
                mi_zalloc_aligned(size, align)
            }
            .cast()
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, _: Layout) {
        // SAFETY: the caller passes a live block of this allocator.
        unsafe { mi_free(block.cast()) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let (block, align) = (block.cast(), layout.align());
        // SAFETY: the caller passes a live block of this allocator, and `align` is a power of two.
        unsafe {
            if has_default_alignment(size, align) {
                mi_realloc(block, size)
            } else {
                mi_realloc_aligned(block, size, align)
            }
            .cast()
        }
    }
}

#[cfg(test)]
mod tests {
    use libmimalloc_sys::mi_usable_size;

    use super::*;

    #[test]
    fn blocks_are_aligned_and_a_size_class_gets_no_padding() {
        let sizes = (1..600).chain([5_000, 10 << 10, 32 << 10, 100_000, 1 << 20]);
        for (size, align) in sizes.flat_map(|size| (0..8).map(move |bit| (size, 1 << bit))) {
            let layout = Layout::from_size_align(size, align).unwrap();
            // SAFETY: no size is 0, and each block is freed once.
            unsafe {
                let resized = Allocator.realloc(Allocator.alloc(layout), layout, 2 * size + 1);
                let blocks = [Allocator.alloc(layout), Allocator.alloc_zeroed(layout), resized];
                assert!(blocks.iter().all(|it| it.addr() % align == 0), "{layout:?}");
                if [48, 80, 32 << 10].contains(&size) && align <= DEFAULT_ALIGNMENT {
                    assert_eq!(mi_usable_size(blocks[0].cast()), size, "{layout:?}");
                }
                blocks.into_iter().for_each(|block| mi_free(block.cast()));
            }
        }
    }
}
