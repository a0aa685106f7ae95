//! Turns excessive allocation into a crash. libFuzzer's own limit needs a sanitizer's hooks.

use peak_alloc::PeakAlloc;

/// The heap growth that one input may cause, in all the replicas that its target runs.
pub const MAX_RUN_BYTES: usize = 32 << 20;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

/// Panics if the heap grows by more than `limit_bytes` at any time during `operation`.
pub fn limit_allocation<T>(limit_bytes: usize, operation: impl FnOnce() -> T) -> T {
    let initial_bytes = ALLOCATOR.current_usage();
    ALLOCATOR.reset_peak_usage();
    let result = operation();
    let growth_bytes = ALLOCATOR.peak_usage().saturating_sub(initial_bytes);
    assert!(growth_bytes <= limit_bytes, "the heap grew by {growth_bytes} > {limit_bytes} bytes");
    result
}
