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
/// This many requests for a gap follow each other without backoff, because a matcher may be faulty.
const PROMPT_ATTEMPT_COUNT: u32 = 4;
/// Above the round trip between any two regions.
const DISTANT_RETRY_INTERVAL_US: u64 = 250 * MILLISECOND_US;
/// Batches cross a long link on several connections, which delay them differently.
const DISTANT_REORDERING_DELAY_US: u64 = 50 * MILLISECOND_US;

/// Has one request outstanding at a time.
#[derive(Default)]
pub(crate) struct BatchPuller {
    /// The first sequence to request, and whether the pool holds a later batch.
    first_request: Option<(u64, bool)>,
    /// The last request that may still be answered, and when it no longer counts as such.
    outstanding: (Vec<u64>, MonotonicTime),
    attempt_count: u32,
    next_request_at: MonotonicTime,
}

impl BatchPuller {
    /// The sequences are the results of `BatchPool::list_missing_sequences` and
    /// `BatchPool::find_awaited_sequence`. `is_distant` tells that `matchers` are in another region.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        (mut batch_sequences, awaited_sequence): (Vec<u64>, Option<u64>),
        (matchers, is_distant): (&[NodeKey], bool),
    ) {
        let has_gap = !batch_sequences.is_empty();
        if !has_gap {
            let sequences = awaited_sequence.into_iter().flat_map(|first| first..);
            batch_sequences.extend(sequences.take(MAX_PULLED_BATCH_COUNT + 1));
        }
        let Some(&first_sequence) = batch_sequences.first() else { return };
        let (delay_us, interval_us) = match (has_gap, is_distant) {
            (true, false) => (REORDERING_DELAY_US, RETRY_INTERVAL_US),
            (false, false) => (NEXT_BATCH_INTERVAL_US, NEXT_BATCH_INTERVAL_US),
            (true, true) => (DISTANT_REORDERING_DELAY_US, DISTANT_RETRY_INTERVAL_US),
            (false, true) => (DISTANT_RETRY_INTERVAL_US, DISTANT_RETRY_INTERVAL_US),
        };
        let request = Some((first_sequence, has_gap));
        if std::mem::replace(&mut self.first_request, request) != request {
            let (requested_sequences, expires_at) = &self.outstanding;
            (self.attempt_count, self.next_request_at) = (0, context.now.add_us(delay_us));
            if requested_sequences.contains(&first_sequence) {
                self.next_request_at = self.next_request_at.max(*expires_at);
            }
        }
        let backoff_level = self.attempt_count.saturating_sub(PROMPT_ATTEMPT_COUNT - 1).min(5);
        let interval_us = (interval_us << backoff_level).min(DISTANT_RETRY_INTERVAL_US);
        if context.take_interval(&mut self.next_request_at, interval_us) {
            // Without a gap, the batches probably do not exist yet, so no answer is awaited.
            if has_gap {
                self.attempt_count += 1;
                self.outstanding = (batch_sequences.clone(), self.next_request_at);
            }
            let matcher = context.environment.choose_peer(matchers);
            let request = MatcherMessage::GetBatches { batch_sequences };
            context.send_message(matcher, &PeerMessage::Matcher(request));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Output, tests::Fixture};

    #[test]
    fn a_leader_repeats_a_request_with_backoff_and_not_while_its_answers_arrive() {
        for (name, is_distant, answer_interval_ms, expected_ms) in [
            ("near, unanswered", false, 1_000, &[5, 15, 25, 35, 45, 65, 105, 185, 345, 595][..]),
            ("distant, unanswered", true, 1_000, &[50, 300, 550]),
            ("distant, one batch at a time", true, 100, &[50, 350]),
        ] {
            let (mut fixture, mut puller) = (Fixture::new(), BatchPuller::default());
            let mut request_times_ms = Vec::new();
            for time_ms in 0..600 {
                let missing = (Vec::from_iter(time_ms / answer_interval_ms..10), None);
                puller.poll(&mut fixture.create_context(), missing, (&[NodeKey::ZERO], is_distant));
                if fixture.outputs.drain(..).any(|it| matches!(it, Output::SendFrame { .. })) {
                    request_times_ms.push(time_ms);
                }
                fixture.now = fixture.now.add_us(MILLISECOND_US);
            }
            assert_eq!(request_times_ms, expected_ms, "{name}");
        }
    }
}
