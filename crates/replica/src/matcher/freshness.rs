//! Lets a matcher that lost its vote log use the keys that it had prepared for later epochs.
//!
//! Such a node logs an empty request batch with a fresh nonce. If a block of epoch `e` holds it,
//! the log of `e` had not ended when this process started. No epoch after a handover from `e` had
//! begun then, so the present vote log holds every vote of this node in those epochs.

use std::collections::VecDeque;

use bexley_types::{
    BlockHeader, Digest, Epoch, MILLISECOND_US, MonotonicTime, NodeKey, RequestBatch,
    client_protocol::{EpochStart, EpochView},
};
use rand::Rng;

use crate::{MatcherMessage, Output, PeerMessage, Record, context::Context};

const NONCE_INTERVAL_US: u64 = 200 * MILLISECOND_US;
/// A nonce is recognized for 6 s.
const MAX_NONCE_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct FreshnessProof {
    /// The vote log is older than the end of this epoch's order log.
    epoch: Option<Epoch>,
    /// The vote log's length after the record of `epoch`.
    record_count: u64,
    nonce_digests: VecDeque<Digest>,
    next_nonce_at: MonotonicTime,
}

impl FreshnessProof {
    pub fn new(epoch: Option<Epoch>) -> Self {
        Self { epoch, ..Self::default() }
    }

    /// Returns whether the vote log is complete for `epoch`, which is in `epochs` or follows
    /// them by a handover.
    pub fn covers_epoch(&self, context: &Context<'_>, epochs: &[EpochView], epoch: Epoch) -> bool {
        let is_handed_over = |proven: Epoch| {
            let successor = epochs.get(proven.next().0 as usize);
            successor.is_none_or(|view| matches!(view.start, EpochStart::Handover { .. }))
        };
        self.epoch.is_some_and(|proven| proven < epoch && is_handed_over(proven))
            && context.environment.synced_record_count >= self.record_count
    }

    pub fn send_nonce(&mut self, context: &mut Context<'_>, matchers: &[NodeKey]) {
        if !context.take_interval(&mut self.next_nonce_at, NONCE_INTERVAL_US) {
            return;
        }
        let batch = RequestBatch::new(context.environment.rng.random(), Vec::new());
        self.nonce_digests.truncate(MAX_NONCE_COUNT - 1);
        self.nonce_digests.push_front(batch.get_digest());
        let message = PeerMessage::Matcher(MatcherMessage::Requests { batch, previous: None });
        context.send_message(matchers.iter().copied(), &message);
    }

    pub fn record_commit(&mut self, context: &mut Context<'_>, header: &BlockHeader) {
        if self.nonce_digests.iter().any(|digest| header.payload_digests.contains(digest)) {
            self.nonce_digests.clear();
            self.epoch = Some(header.epoch);
            self.append_record(context);
            self.record_count = context.environment.appended_record_count;
            context.outputs.push(Output::SyncVoteLog);
            tracing::info!(epoch = %header.epoch, "the vote log is complete for later epochs");
        }
    }

    pub fn append_record(&self, context: &mut Context<'_>) {
        self.epoch.inspect(|epoch| context.append_record(&Record::LogPrecedesEnd(*epoch)));
    }
}
