//! Lets a node that lost its vote log trust the new one in the later epochs of its tier.
//!
//! Such a node sends a fresh nonce to the validators, and each voting one returns its view. Any
//! quorum of answers includes an honest signer of every block that was final before the nonce, so
//! a block of a later view than theirs is younger than this vote log. Matchers vote in an epoch
//! only once the block that activates it is final, by a handover or after a forced closure. The
//! vote log is thus complete for every epoch that such a younger block activates.
//! Views restart with each validator epoch, so only the answers and blocks of one epoch count.
//!
//! Validators vote in an epoch only once the previous one's last block is final, so a younger block
//! proves the same for every later validator epoch.
//!
//! A node with an empty disk passes through old epochs, whose keys may have been stolen since. So the
//! block must also be dated after the query, and a validator drops a proof whose block is dated after
//! the end of its epoch.

#[cfg(test)]
mod model;

use std::collections::BTreeMap;

use bexley_types::{Digest, Epoch, MILLISECOND_US, MonotonicTime, NodeKey, Timestamp, View};
use rand::Rng;

use crate::{
    ChainMessage, EpochKey, Output, PeerMessage, Record, Role, context::Context,
    settlement::SettlementApplication,
};

const QUERY_INTERVAL_US: u64 = 200 * MILLISECOND_US;

#[derive(Clone, Copy)]
pub(crate) struct LogProof {
    /// The vote log is older than every epoch after this one.
    pub epoch: Epoch,
    /// On a validator, the timestamp of the block of `epoch` that showed it.
    pub timestamp: Option<Timestamp>,
}

#[derive(Default)]
pub(crate) struct VoteLogProof {
    proof: Option<LogProof>,
    /// The vote log's length after the record of `proof`.
    record_count: u64,
    query: Option<ViewQuery>,
}

struct ViewQuery {
    nonce: Digest,
    started_at: Timestamp,
    validator_epoch: Epoch,
    /// Each validator's first answer.
    views: BTreeMap<NodeKey, View>,
    /// The least view that a quorum of `views` does not exceed.
    quorum_view: Option<View>,
    next_attempt_at: MonotonicTime,
}

impl VoteLogProof {
    pub fn new(proof: Option<LogProof>) -> Self {
        Self { proof, ..Self::default() }
    }

    /// Returns whether the vote log is known to hold every vote of this node in matcher `epoch`.
    pub fn covers_epoch(&self, context: &Context<'_>, epoch: Epoch) -> bool {
        self.proof.is_some_and(|proof| proof.epoch < epoch)
            && context.environment.synced_record_count >= self.record_count
    }

    /// Returns the same for the newest validator epoch. It drops a proof that a handover contradicts.
    pub fn verify_newest_epoch(&mut self, ledger: &SettlementApplication) -> bool {
        let Some(LogProof { epoch, timestamp: Some(timestamp) }) = self.proof else { return false };
        let Some(handover) = ledger.get_tracker().get_history().get_handovers(epoch).first() else {
            return false;
        };
        let is_valid = is_within_epoch(timestamp, handover.proof.header.timestamp);
        if !is_valid {
            tracing::error!(%epoch, "retired validator keys signed a block after their epoch");
            self.proof = None;
        }
        is_valid
    }

    /// Starts the query if this node's key for `next_epoch` is older than its vote log.
    pub fn check_key(&mut self, context: &mut Context<'_>, next_epoch: Epoch) {
        if self.proof.is_none()
            && self.query.is_none()
            && let Some(key) = context.environment.keys.load_epoch_key(next_epoch)
        {
            self.start_query(context, &key);
        }
    }

    /// Starts the query if `key` is older than the vote log, and no proof exists or is under way.
    pub fn start_query(&mut self, context: &mut Context<'_>, key: &EpochKey) {
        if self.proof.is_none() && self.query.is_none() && !key.has_complete_vote_log {
            self.query = Some(ViewQuery {
                nonce: Digest(context.environment.rng.random()),
                started_at: context.wall_time,
                validator_epoch: Epoch(0),
                views: BTreeMap::new(),
                quorum_view: None,
                next_attempt_at: context.now,
            });
        }
    }

    pub fn handle_view(
        &mut self,
        ledger: &SettlementApplication,
        sender: NodeKey,
        nonce: Digest,
        (epoch, view): (Epoch, View),
    ) {
        let validators = ledger.get_validators();
        if let Some(query) = self.query.as_mut().filter(|query| query.nonce == nonce)
            && [query.validator_epoch, validators.get_epoch()] == [epoch; 2]
            && validators.find_member(&sender).is_some()
            && !query.views.contains_key(&sender)
        {
            query.views.insert(sender, view);
            let views = query.views.values().copied().collect();
            query.quorum_view = find_quorum_view(views, validators.get_quorum_size());
        }
    }

    pub fn poll(&mut self, context: &mut Context<'_>, ledger: &SettlementApplication) {
        let Some(query) = &mut self.query else { return };
        let validator_epoch = ledger.get_validators().get_epoch();
        if std::mem::replace(&mut query.validator_epoch, validator_epoch) != validator_epoch {
            (query.views, query.quorum_view) = Default::default();
        }
        let executed = ledger.get_view().finalized_block.get_header();
        // The clock may have been ahead at the start.
        query.started_at = query.started_at.min(context.wall_time);
        if executed.epoch == validator_epoch
            && is_after_query(
                (query.quorum_view, query.started_at),
                (executed.view, executed.timestamp),
            )
        {
            let (epoch, timestamp) = match context.environment.config.role {
                Role::Matcher => (ledger.get_last_epoch().matcher_set.epoch, None),
                Role::Validator => (validator_epoch, Some(executed.timestamp)),
            };
            (self.proof, self.query) = (Some(LogProof { epoch, timestamp }), None);
            self.append_record(context);
            self.record_count = context.environment.appended_record_count;
            context.outputs.push(Output::SyncVoteLog);
            tracing::info!(%epoch, "the vote log is complete for later epochs");
        } else if context.take_interval(&mut query.next_attempt_at, QUERY_INTERVAL_US) {
            let validators = ledger.get_validators().get_members().iter();
            let unanswered =
                validators.map(|it| it.node_key).filter(|key| !query.views.contains_key(key));
            let message = ChainMessage::GetView { nonce: query.nonce };
            context.send_message(unanswered, &PeerMessage::Settlement(message));
        }
    }

    pub fn append_record(&self, context: &mut Context<'_>) {
        let Some(LogProof { epoch, timestamp }) = self.proof else { return };
        context.append_record(&match timestamp {
            Some(timestamp) => Record::LogPrecedesBlock { epoch, timestamp },
            None => Record::LogPrecedesEnd(epoch),
        });
    }
}

fn find_quorum_view(mut views: Vec<View>, quorum_size: usize) -> Option<View> {
    views.sort_unstable();
    views.get(quorum_size - 1).copied()
}

/// Returns whether a block of `view` and `timestamp` cannot have been final before the query.
fn is_after_query(
    (quorum_view, started_at): (Option<View>, Timestamp),
    (view, timestamp): (View, Timestamp),
) -> bool {
    quorum_view.is_some_and(|quorum_view| quorum_view <= view) && started_at <= timestamp
}

/// Timestamps never decrease, so a block that fails this is not of the chain that ended the epoch.
fn is_within_epoch(timestamp: Timestamp, last_timestamp: Timestamp) -> bool {
    timestamp <= last_timestamp
}
