//! Lets a matcher that lost its vote log use the keys that it had prepared for later epochs.
//!
//! Such a node sends a fresh nonce to the validators, and each voting one returns its view. Any
//! quorum of answers includes an honest signer of every block that was final before the nonce, so
//! a block of a later view than theirs is younger than this vote log. Matchers vote in an epoch
//! only once the block that activates it is final, by a handover or after a forced closure. The
//! vote log is thus complete for every epoch that such a younger block activates.
//! Views restart with each validator epoch, so only the answers and blocks of one epoch count.

use std::collections::BTreeMap;

use bexley_types::{Digest, Epoch, MILLISECOND_US, MonotonicTime, NodeKey, View};
use rand::Rng;

use crate::{
    ChainMessage, Output, PeerMessage, Record, context::Context, settlement::SettlementApplication,
};

const QUERY_INTERVAL_US: u64 = 200 * MILLISECOND_US;

#[derive(Default)]
pub(super) struct VoteLogProof {
    /// The vote log is older than every epoch after this one.
    epoch: Option<Epoch>,
    /// The vote log's length after the record of `epoch`.
    record_count: u64,
    query: Option<ViewQuery>,
}

struct ViewQuery {
    nonce: Digest,
    validator_epoch: Epoch,
    /// Each validator's first answer.
    views: BTreeMap<NodeKey, View>,
    /// The least view that a quorum of `views` does not exceed.
    quorum_view: Option<View>,
    next_attempt_at: MonotonicTime,
}

impl VoteLogProof {
    pub fn new(epoch: Option<Epoch>) -> Self {
        Self { epoch, ..Self::default() }
    }

    /// Returns whether the vote log is known to hold every vote of this node in `epoch`.
    pub fn covers_epoch(&self, context: &Context<'_>, epoch: Epoch) -> bool {
        self.epoch.is_some_and(|proven| proven < epoch)
            && context.environment.synced_record_count >= self.record_count
    }

    /// Starts the query if this node's key for `next_epoch` is older than its vote log.
    pub fn check_key(&mut self, context: &mut Context<'_>, next_epoch: Epoch) {
        let environment = &mut context.environment;
        if self.epoch.is_none()
            && self.query.is_none()
            && environment
                .keys
                .load_epoch_key(next_epoch)
                .is_some_and(|key| !key.has_complete_vote_log)
        {
            let (nonce, views) = (Digest(environment.rng.random()), BTreeMap::new());
            let next_attempt_at = context.now;
            self.query = Some(ViewQuery {
                nonce,
                validator_epoch: Epoch(0),
                views,
                quorum_view: None,
                next_attempt_at,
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
            let mut views: Vec<_> = query.views.values().copied().collect();
            views.sort_unstable();
            query.quorum_view = views.get(validators.get_quorum_size() - 1).copied();
        }
    }

    pub fn poll(&mut self, context: &mut Context<'_>, ledger: &SettlementApplication) {
        let Some(query) = &mut self.query else { return };
        let validator_epoch = ledger.get_validators().get_epoch();
        if std::mem::replace(&mut query.validator_epoch, validator_epoch) != validator_epoch {
            (query.views, query.quorum_view) = Default::default();
        }
        let executed = ledger.get_view().finalized_block.get_header();
        if executed.epoch == validator_epoch
            && query.quorum_view.is_some_and(|view| view <= executed.view)
        {
            let epoch = ledger.get_last_epoch().matcher_set.epoch;
            (self.epoch, self.query) = (Some(epoch), None);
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
        self.epoch.inspect(|epoch| context.append_record(&Record::LogPrecedesEnd(*epoch)));
    }
}
