//! Reads the blocks again that a read error has unlisted. No peer may have another copy.

use bexley_types::{MonotonicTime, SECOND_US};

use crate::{
    JobPriority,
    chain::{Application, ChainCompletion, state::ChainState},
    context::Context,
};

const RETRY_INTERVAL_US: u64 = 5 * SECOND_US;
/// While the chain commits, the interval doubles up to 5 s << 7, because the damage may be permanent.
const MAX_BACKOFF_EXPONENT: u32 = 7;

#[derive(Default)]
pub(super) struct Relister {
    /// The end of the last job, or the first poll with an unlisted block. `None` without such a block.
    waiting_since: Option<MonotonicTime>,
    backoff_exponent: u32,
    is_reading: bool,
}

impl Relister {
    pub fn poll<A: Application>(&mut self, context: &mut Context<'_>, state: &ChainState) {
        if self.is_reading {
            return;
        }
        if !context.environment.store.has_unlisted_blocks(A::TIER) {
            return *self = Self::default();
        }
        let is_stalled = context.now.get_us_since(state.committed_at) >= RETRY_INTERVAL_US;
        let interval_us = RETRY_INTERVAL_US << if is_stalled { 0 } else { self.backoff_exponent };
        if context.now.get_us_since(*self.waiting_since.get_or_insert(context.now)) >= interval_us {
            self.is_reading = true;
            self.backoff_exponent =
                MAX_BACKOFF_EXPONENT.min(self.backoff_exponent + u32::from(!is_stalled));
            context.run_job(JobPriority::Background, |store| {
                ChainCompletion::<A>::BlocksRelisted {
                    has_new_blocks: store.relist_blocks(A::TIER),
                }
            });
        }
    }

    pub fn finish_job(&mut self, now: MonotonicTime) {
        (self.is_reading, self.waiting_since) = (false, Some(now));
    }
}
