//! Keeps the threads that route messages ahead of the threads that compute.
//!
//! Where nodes share cores, a vote crosses several relays, and each would otherwise wait behind
//! other nodes' pairings. See `journal/latency-under-load.md`.

use std::io;

/// A waking thread preempts one with a longer slice (Linux 6.12 and later; older kernels ignore
/// it). Jobs also run to completion in turn, so most finish sooner than if they shared the core.
const COMPUTE_SLICE_NS: u64 = 20_000_000;

/// Adds `nice_increment` to the calling thread's nice value, and gives it a long time slice.
#[allow(unsafe_code, reason = "no safe wrapper exists for sched_setattr")]
pub(super) fn lower_thread_priority(nice_increment: i32) -> io::Result<()> {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: rustix::process::nice(nice_increment)?,
        sched_priority: 0,
        sched_runtime: COMPUTE_SLICE_NS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, whose `size` field is its length.
    let status = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
