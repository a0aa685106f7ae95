//! Lets the settlement leader ask the matchers for a batch that it lacks.
//!
//! Batches settle in order, so one withheld or corrupt delivery would otherwise stall all later
//! ones until the matchers' resend timeout (journal/bad-receipt-isolation.md).

use bexley_types::{MILLISECOND_US, MonotonicTime, NodeKey};

use crate::{MAX_PULLED_BATCH_COUNT, MatcherMessage, PeerMessage, context::Context};

/// Consecutive batches come from different matchers, so they often arrive out of order.
const REORDERING_DELAY_US: u64 = 5 * MILLISECOND_US;
const RETRY_INTERVAL_US: u64 = 10 * MILLISECOND_US;
/// Without a later batch, only a request shows whether the next one exists. A matcher that lacks it
/// sends nothing.
const NEXT_BATCH_INTERVAL_US: u64 = 50 * MILLISECOND_US;

#[derive(Default)]
pub(crate) struct BatchPuller {
    /// The first sequence to request, and whether the pool holds a later batch.
    first_request: Option<(u64, bool)>,
    next_request_at: MonotonicTime,
}

impl BatchPuller {
    /// The sequences are the results of `BatchPool::list_missing_sequences` and
    /// `BatchPool::find_awaited_sequence`.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        (mut batch_sequences, awaited_sequence): (Vec<u64>, Option<u64>),
        matchers: &[NodeKey],
    ) {
        let has_gap = !batch_sequences.is_empty();
        let (delay_us, interval_us) = if has_gap {
            (REORDERING_DELAY_US, RETRY_INTERVAL_US)
        } else {
            let sequences = awaited_sequence.into_iter().flat_map(|first| first..);
            batch_sequences.extend(sequences.take(MAX_PULLED_BATCH_COUNT + 1));
            (NEXT_BATCH_INTERVAL_US, NEXT_BATCH_INTERVAL_US)
        };
        let Some(request) = batch_sequences.first().map(|first| (*first, has_gap)) else { return };
        if self.first_request.replace(request) != Some(request) {
            self.next_request_at = context.now.add_us(delay_us);
        }
        if context.take_interval(&mut self.next_request_at, interval_us) {
            let matcher = context.environment.choose_peer(matchers);
            let request = MatcherMessage::GetBatches { batch_sequences };
            context.send_message(matcher, &PeerMessage::Matcher(request));
        }
    }
}
