//! Lets the settlement leader ask the matchers for a batch that it lacks while it holds a later one.
//!
//! Batches settle in order, so one withheld or corrupt delivery would otherwise stall all later
//! ones until the matchers' resend timeout (journal/bad-receipt-isolation.md).

use bexley_types::{MILLISECOND_US, MonotonicTime, NodeKey};

use crate::{MatcherMessage, PeerMessage, context::Context};

/// Consecutive batches come from different matchers, so they often arrive out of order.
const REORDERING_DELAY_US: u64 = 5 * MILLISECOND_US;
const RETRY_INTERVAL_US: u64 = 10 * MILLISECOND_US;

#[derive(Default)]
pub(crate) struct BatchPuller {
    first_missing_sequence: Option<u64>,
    next_request_at: MonotonicTime,
}

impl BatchPuller {
    /// `batch_sequences` is the result of `BatchPool::list_missing_sequences`.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        batch_sequences: Vec<u64>,
        matchers: &[NodeKey],
    ) {
        let Some(&first_sequence) = batch_sequences.first() else { return };
        if self.first_missing_sequence.replace(first_sequence) != Some(first_sequence) {
            self.next_request_at = context.now.add_us(REORDERING_DELAY_US);
        }
        if context.take_interval(&mut self.next_request_at, RETRY_INTERVAL_US) {
            let matcher = context.environment.choose_peer(matchers);
            let request = MatcherMessage::GetBatches { batch_sequences };
            context.send_message(matcher, &PeerMessage::Matcher(request));
        }
    }
}
