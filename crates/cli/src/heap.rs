//! Keeps page faults off the threads that execute blocks.
//!
//! On a virtual machine whose host reclaims free pages, the first write to a 2 MiB page takes 6 to
//! 8 ms. So the heap never shrinks, and a matcher, whose heap grows under load, maps pages ahead of
//! their use. See `journal/state-machine-tuning.md`.

#![allow(unsafe_code)]

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

/// `mi_option_purge_delay`, which the bindings omit.
const PURGE_DELAY_OPTION: mi_option_t = 15;

/// Stops mimalloc from returning free memory to the kernel, unless `MIMALLOC_PURGE_DELAY` is set.
/// Call it before starting any thread.
pub fn disable_purging() {
    // SAFETY: no other thread exists that could read the option.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, -1) };
}

/// Starts a thread that keeps the top of a large heap mapped. It does nothing except on Linux.
pub fn start_prefaulting() {
    #[cfg(target_os = "linux")]
    // The node works without the thread, so a failure to start it is ignored.
    drop(std::thread::Builder::new().name("prefault".to_owned()).spawn(prefault::run_loop));
}

#[cfg(target_os = "linux")]
mod prefault {
    use std::{hint::black_box, ops::Range, ptr, thread, time::Duration};

    use rustix::mm::{Advice, madvise};

    const MIB: usize = 1 << 20;
    const HUGE_PAGE_BYTES: usize = 2 * MIB;
    /// mimalloc hands out its arenas in units of 32 MiB, lowest first.
    const HEADROOM_BYTES: usize = 63 * MIB;
    /// A smaller process is left alone, because prefaulting would multiply its memory.
    const MIN_RESIDENT_BYTES: usize = 128 * MIB;
    /// A free range this far above the previous one is in another arena.
    const MAX_STEP_BYTES: usize = 512 * MIB;
    const POLL_INTERVAL: Duration = Duration::from_millis(100);

    pub fn run_loop() {
        // An early small allocation is near the start of the first arena.
        let mut previous_start = ptr::from_ref(&*black_box(Box::new(0_u8))).addr();
        while get_peak_resident_bytes() < MIN_RESIDENT_BYTES {
            thread::sleep(POLL_INTERVAL);
        }
        loop {
            let Range { start, end } = find_free_range();
            let is_same_arena = start.wrapping_sub(previous_start) < MAX_STEP_BYTES;
            populate_range(if is_same_arena { previous_start } else { start }..end);
            previous_start = start;
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns the addresses into which the heap will grow next.
    fn find_free_range() -> Range<usize> {
        let probe = black_box(Vec::<u8>::with_capacity(HEADROOM_BYTES));
        let start = probe.as_ptr().addr();
        start..start + HEADROOM_BYTES
    }

    /// Each call maps one page, so that the kernel's address space lock is held briefly.
    fn populate_range(range: Range<usize>) {
        for address in range.step_by(HUGE_PAGE_BYTES) {
            let page = ptr::without_provenance_mut(address - address % HUGE_PAGE_BYTES);
            // SAFETY: populating changes no contents, and fails for an address that is not mapped.
            let _ = unsafe { madvise(page, HUGE_PAGE_BYTES, Advice::LinuxPopulateWrite) };
        }
    }

    fn get_peak_resident_bytes() -> usize {
        let (mut peak_bytes, skip) = (0, ptr::null_mut());
        // SAFETY: mimalloc skips each null pointer.
        unsafe {
            libmimalloc_sys::mi_process_info(
                skip,
                skip,
                skip,
                skip,
                &mut peak_bytes,
                skip,
                skip,
                skip,
            );
        }
        peak_bytes
    }
}
