//! Lets a matcher's or a gateway's I/O threads preempt its compute threads.
//!
//! Linux lets a running thread finish its time slice of about 3 ms whatever the nice values,
//! unless the waking thread has a shorter slice (since version 6.12; older ones ignore it). An ack
//! takes about 20 wake-ups. See `journal/matcher-throughput.md`.

use std::time::Duration;

/// The least that Linux allows.
const SHORT_TIME_SLICE: Duration = Duration::from_micros(100);

/// Applies to the calling thread, and to the threads that it starts afterward.
pub fn shorten_time_slice() {
    set_time_slice(SHORT_TIME_SLICE);
}

pub fn restore_time_slice() {
    set_time_slice(Duration::ZERO);
}

/// A zero `slice` selects the default. A thread with a policy of its operator's choice is left alone.
#[allow(unsafe_code)]
fn set_time_slice(slice: Duration) {
    const BYTE_COUNT: usize = size_of::<libc::sched_attr>();
    // SAFETY: the structure holds only integers, and both calls access at most `BYTE_COUNT` bytes.
    let is_set = unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, BYTE_COUNT, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
            && {
                attributes.sched_runtime = slice.as_nanos() as u64;
                libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) == 0
            }
    };
    if !is_set {
        tracing::debug!(?slice, "the thread's time slice is unchanged");
    }
}
