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
