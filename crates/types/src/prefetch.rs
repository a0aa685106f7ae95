//! A cache hint, with which the state machines overlap their cache misses.

/// Starts loading the cache line of `address`, which need not be valid. It never stalls.
#[inline]
#[allow(unsafe_code, unused_variables)]
pub fn prefetch_address<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is a hint that cannot fault at any address, and every x86-64 CPU has SSE.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
}

/// Starts loading every cache line of the value at `address`, which need not be valid.
#[inline(always)]
pub fn prefetch_value<T>(address: *const T) {
    const LINE_BYTES: usize = 64;
    for offset in (0..size_of::<T>()).step_by(LINE_BYTES) {
        prefetch_address(address.wrapping_byte_add(offset));
    }
    if align_of::<T>() < size_of::<T>().min(LINE_BYTES) {
        prefetch_address(address.wrapping_add(1).wrapping_byte_sub(1));
    }
}
