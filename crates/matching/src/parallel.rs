//! Threads for a restore, whose result does not depend on their timing.

use std::{panic::resume_unwind, thread};

/// Runs `second` on a new thread.
pub fn run_both<A, B: Send>(
    first: impl FnOnce() -> A,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    #[expect(clippy::disallowed_methods, reason = "the two share no mutable state")]
    thread::scope(|scope| {
        let thread = scope.spawn(second);
        (first(), thread.join().unwrap_or_else(|panic| resume_unwind(panic)))
    })
}
