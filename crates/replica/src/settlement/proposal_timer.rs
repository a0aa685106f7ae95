//! Delays a due proposal until the next batch arrives, if that is imminent.
//!
//! Under load, batches arrive at a steady period. A proposal at a random phase includes a newest
//! batch that has waited half a period, and one that follows an arrival includes one that has not
//! waited at all. See `journal/settlement-ahead-of-the-proposal.md`.

use bexley_types::MonotonicTime;

use super::{batch_pool::RunArrival, machine::BuildKey};
use crate::context::Context;

struct Delay {
    key: BuildKey,
    /// The last sequence of the run when the proposal became due.
    last_sequence: u64,
    deadline: MonotonicTime,
}

#[derive(Default)]
pub(super) struct ProposalTimer(Option<Delay>);

impl ProposalTimer {
    /// Returns whether the block of `key` should wait for the batch after `arrival`. It waits once,
    /// for at most 2.5 times `receipt_batch_interval_us`.
    pub fn should_wait(
        &mut self,
        context: &mut Context<'_>,
        key: BuildKey,
        arrival: RunArrival,
    ) -> bool {
        let RunArrival { last_sequence, received_at, period_us } = arrival;
        self.0.take_if(|delay| delay.key != key);
        let delay = self.0.get_or_insert_with(|| {
            let interval_us = context.environment.genesis.parameters.receipt_batch_interval_us;
            let is_steady = period_us <= 2 * interval_us;
            let has_just_arrived = context.now.get_us_since(received_at) < period_us / 4;
            let timeout_us =
                if is_steady && !has_just_arrived { period_us + period_us / 2 } else { 0 };
            Delay { key, last_sequence, deadline: received_at.add_us(timeout_us) }
        });
        last_sequence == delay.last_sequence && !context.is_due(delay.deadline)
    }
}
