//! Keeps page faults off the threads that execute blocks.
//!
//! On a virtual machine whose host reclaims free pages, the first write to a 2 MiB page takes 6 to
//! 8 ms, and far longer if many guests fault at once. So the heap keeps its free pages, and a thread
//! maps pages ahead of their use. See `journal/checkpoint-pacing.md`.

#![allow(unsafe_code)]

use bexley_node::{NodeConfig, NodeHandle, NodeRole};
use libmimalloc_sys::{mi_option_set_default, mi_option_t};

/// `mi_option_purge_delay`, which the bindings omit.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// Over 30 years. With a negative delay, `mi_collect` would purge nothing either.
const PURGE_DELAY_MS: std::ffi::c_long = 1 << 40;

/// Stops mimalloc from returning free memory to the kernel by itself, unless `MIMALLOC_PURGE_DELAY`
/// is set. Call it before starting any thread.
pub fn disable_purging() {
    // SAFETY: no other thread exists that could read the option.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS) };
}

/// Maps the heap that a matcher or a gateway is about to load its state into, on several threads.
/// Faults otherwise take 40% of a restart. It does nothing except on Linux.
pub fn prefault_for_loading(config: &NodeConfig) {
    #[cfg(target_os = "linux")]
    if config.role != NodeRole::Validator
        && let Ok(metadata) = std::fs::metadata(&config.genesis_snapshot_file)
    {
        prefault::start_loading_threads(metadata.len() as usize);
    }
}

/// Starts a thread that keeps free heap memory mapped, once `node` has loaded its state. It does
/// nothing except on Linux.
pub fn start_prefaulting(node: NodeHandle, role: NodeRole) {
    #[cfg(target_os = "linux")]
    // The node works without the thread, so a failure to start it is ignored.
    drop(std::thread::Builder::new().name("prefault".to_owned()).spawn(move || {
        // An early small allocation is near the start of the first arena.
        let heap_start = std::ptr::from_ref(&*std::hint::black_box(Box::new(0_u8))).addr();
        let _ = rustix::process::nice(prefault::NICE_INCREMENT);
        node.wait_for_replica();
        drop(node);
        match role {
            NodeRole::Validator => prefault::maintain_small_headroom(),
            NodeRole::Matcher | NodeRole::Gateway => prefault::maintain_large_headroom(heap_start),
        }
    }));
}

#[cfg(target_os = "linux")]
mod prefault {
    use std::{
        hint::black_box,
        ops::Range,
        ptr, thread,
        time::{Duration, Instant},
    };

    use bexley_node::read_resident_bytes;
    use rustix::mm::{Advice, madvise};

    pub const NICE_INCREMENT: i32 = 15;
    const MIB: usize = 1 << 20;
    const PAGE_BYTES: usize = 4 << 10;
    const HUGE_PAGE_BYTES: usize = 2 * MIB;
    /// A smaller process is left alone, because prefaulting would multiply its memory.
    const MIN_RESIDENT_BYTES: usize = 128 * MIB;

    /// In mimalloc's small pages. It exceeds what a checkpoint allocates in one interval.
    const SMALL_HEADROOM_BYTES: usize = 4 * MIB;
    const SMALL_HEADROOM_INTERVAL: Duration = Duration::from_millis(500);
    /// The growth beyond the largest purged heap at which the free pages are purged again.
    const MAX_UNPURGED_BYTES: usize = 12 * MIB;
    /// Bounds the page faults that purges cause.
    const MIN_PURGE_INTERVAL: Duration = Duration::from_secs(5);

    /// mimalloc hands out its arenas in units of 32 MiB, lowest first.
    const LARGE_HEADROOM_BYTES: usize = 63 * MIB;
    const LARGE_HEADROOM_INTERVAL: Duration = Duration::from_millis(100);
    /// Load about doubles a matcher's memory within the retention time of its results, and triples a
    /// small one's.
    const INITIAL_HEADROOM_FACTOR: usize = 2;
    const MAX_INITIAL_HEADROOM_BYTES: usize = 640 * MIB;
    /// A free range this far above the previous one is in another arena.
    const MAX_STEP_BYTES: usize = 1_024 * MIB;

    /// Two ledgers, and the books and results of a replay.
    const LOADED_BYTES_PER_GENESIS_BYTE: usize = 5;
    const MAX_LOADED_BYTES: usize = 1_280 * MIB;
    const LOADING_THREAD_COUNT: usize = 4;

    /// The threads take the pages in turn, so that the lowest ones are mapped first.
    pub fn start_loading_threads(genesis_bytes: usize) {
        let loaded_bytes = (LOADED_BYTES_PER_GENESIS_BYTE * genesis_bytes).min(MAX_LOADED_BYTES);
        if loaded_bytes < 2 * MIN_RESIDENT_BYTES {
            return;
        }
        let ranges = find_free_ranges(loaded_bytes);
        for index in 0..LOADING_THREAD_COUNT {
            let pages = ranges.clone().into_iter().flat_map(|range| range.step_by(HUGE_PAGE_BYTES));
            // The node works without the thread, so a failure to start it is ignored.
            drop(thread::Builder::new().name("prefault".to_owned()).spawn(move || {
                let _ = rustix::process::nice(NICE_INCREMENT);
                pages.skip(index).step_by(LOADING_THREAD_COUNT).for_each(populate_page);
            }));
        }
    }

    /// For a process with a memory limit. The loaded tables keep their huge pages, and later growth
    /// uses 4 KiB pages, so that a partly used size class or a missed fault costs little.
    ///
    /// mimalloc gives each size class and thread other free pages, so without purges the heap creeps
    /// up. They stop once the live data has reached its peak. See `journal/long-runs.md`.
    pub fn maintain_small_headroom() {
        let _ = rustix::thread::disable_transparent_huge_pages(true);
        wait_for_large_heap();
        let (mut limit_bytes, mut next_purge_at) = (0, Instant::now());
        loop {
            if Instant::now() >= next_purge_at && read_resident_bytes() > Some(limit_bytes) {
                // SAFETY: it frees no live block.
                unsafe { libmimalloc_sys::mi_collect(true) };
                let purged_bytes = read_resident_bytes().unwrap_or_default();
                limit_bytes = limit_bytes.max(purged_bytes + MAX_UNPURGED_BYTES);
                next_purge_at = Instant::now() + MIN_PURGE_INTERVAL;
            }
            // mimalloc reuses the lowest free pages first, which these blocks leave mapped.
            let blocks = (0..SMALL_HEADROOM_BYTES / PAGE_BYTES).map(|_| touch_new_page());
            drop(black_box(blocks.collect::<Vec<_>>()));
            thread::sleep(SMALL_HEADROOM_INTERVAL);
        }
    }

    fn touch_new_page() -> Vec<u8> {
        let mut block = Vec::with_capacity(PAGE_BYTES);
        block.push(0);
        block
    }

    /// For a process whose heap grows by megabytes a second. It maps the expected growth at once,
    /// because a huge page fault stalls a virtual CPU even at a low priority.
    pub fn maintain_large_headroom(heap_start: usize) {
        let mut previous_start = heap_start;
        wait_for_large_heap();
        let initial_bytes = INITIAL_HEADROOM_FACTOR * get_peak_resident_bytes();
        let mut headroom_bytes = initial_bytes.min(MAX_INITIAL_HEADROOM_BYTES);
        loop {
            let ranges = find_free_ranges(std::mem::take(&mut headroom_bytes));
            let start = ranges[0].start;
            if start.wrapping_sub(previous_start) < MAX_STEP_BYTES {
                populate_range(previous_start..start);
            }
            ranges.into_iter().for_each(populate_range);
            previous_start = start;
            thread::sleep(LARGE_HEADROOM_INTERVAL);
        }
    }

    fn wait_for_large_heap() {
        while get_peak_resident_bytes() < MIN_RESIDENT_BYTES {
            thread::sleep(SMALL_HEADROOM_INTERVAL);
        }
    }

    /// Returns the addresses into which the heap will grow next: at least one range.
    fn find_free_ranges(total_bytes: usize) -> Vec<Range<usize>> {
        let probes: Vec<_> = (0..total_bytes.div_ceil(LARGE_HEADROOM_BYTES).max(1))
            .map(|_| black_box(Vec::<u8>::with_capacity(LARGE_HEADROOM_BYTES)))
            .collect();
        let starts = probes.iter().map(|probe| probe.as_ptr().addr());
        starts.map(|start| start..start + LARGE_HEADROOM_BYTES).collect()
    }

    fn populate_range(range: Range<usize>) {
        range.step_by(HUGE_PAGE_BYTES).for_each(populate_page);
    }

    /// Each call maps one page, so that the kernel's address space lock is held briefly.
    fn populate_page(address: usize) {
        let page = ptr::without_provenance_mut(address - address % HUGE_PAGE_BYTES);
        // SAFETY: populating changes no contents, and fails for an address that is not mapped.
        let _ = unsafe { madvise(page, HUGE_PAGE_BYTES, Advice::LinuxPopulateWrite) };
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
