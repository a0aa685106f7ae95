//! The handover from the active matcher set to the scheduled one.
//!
//! 1. Scheduled members that have caught up, and hold every block that the archives have not
//!    confirmed, say so. With a quorum of them, the old set ends its log, once another settlement
//!    block is final. An ended log takes no cancel, and only the validators can start the next.
//! 2. Scheduled members that durably hold the final state and every certificate say so.
//! 3. With a quorum of them, the old members that hold the same sign the seal and submit it to the
//!    ledger. Either set can then deliver the backlog.
//!
//! Every step repeats on a timer and derives from the two chains, so it needs no record of its own.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use bexley_crypto::Committee;
use bexley_types::{
    BlsShare, Digest, Epoch, EpochSeal, MILLISECOND_US, MatcherSet, MonotonicTime, NodeKey, Tier,
    Transaction, compute_quorum_size,
};

use super::{
    certifier::EpochCommittee,
    chains::{Chains, OrderLogChain},
    machine::EpochEnd,
};
use crate::{MatcherMessage, Output, PeerMessage, context::Context};

const REPEAT_INTERVAL_US: u64 = 200 * MILLISECOND_US;
/// A member that has not repeated its report for this long may have stopped.
const REPORT_LIFETIME_US: u64 = 3_000 * MILLISECOND_US;
const DURABILITY_POLL_US: u64 = 2 * MILLISECOND_US;

/// What the matcher knows while a set is scheduled and another is active.
pub(super) struct HandoverInputs<'a> {
    pub chains: &'a Chains,
    pub active: &'a EpochCommittee,
    pub schedule: &'a MatcherSet,
    pub schedule_digest: Digest,
    /// Whether this node is in `schedule`, with its key, a complete vote log and every block that
    /// the archives lack.
    pub is_successor: bool,
    pub is_all_certified: bool,
}

/// The newest report of each sender, with its arrival time.
type Reports = BTreeMap<NodeKey, (Digest, MonotonicTime)>;

#[derive(Default)]
pub(super) struct Handover {
    caught_up: Reports,
    /// Since when only a settlement block has been missing for the end of the log.
    prepared_at: Option<MonotonicTime>,
    ready_for_seal: Reports,
    seal_shares: BTreeMap<NodeKey, (Digest, BlsShare)>,
    /// The members that sent an invalid seal share. Each costs one search for it, in its epoch.
    invalid_signers: BTreeSet<(Epoch, NodeKey)>,
    progress: Option<SealProgress>,
    next_report_at: MonotonicTime,
}

struct SealProgress {
    seal: EpochSeal,
    digest: Digest,
    /// The vote log's length when this node first held every certificate.
    required_record_count: Option<u64>,
    next_ready_at: MonotonicTime,
    next_share_at: MonotonicTime,
    transaction: Option<Transaction>,
    next_submission_at: MonotonicTime,
}

fn has_quorum(now: MonotonicTime, reports: &Reports, set: &MatcherSet, digest: &Digest) -> bool {
    let reporters = (set.members.iter().filter_map(|member| reports.get(&member.node_key)))
        .filter(|(reported, at)| reported == digest && now.get_us_since(*at) <= REPORT_LIFETIME_US);
    reporters.count() >= compute_quorum_size(set.members.len())
}

fn create_seal(inputs: &HandoverInputs<'_>, end: &EpochEnd) -> EpochSeal {
    let last_block = inputs.chains.order_log.get_committed();
    let position = end.position;
    EpochSeal {
        epoch: last_block.get_header().epoch,
        schedule_digest: inputs.schedule_digest,
        next_batch_sequence: position.next_batch_sequence,
        last_header_digest: position.last_header_digest,
        unresolved_digests: end.unresolved_digests.clone(),
        final_log_height: last_block.get_header().height,
        final_log_digest: last_block.get_digest(),
    }
}

impl Handover {
    /// `sender` is a member of a recent or scheduled set.
    pub fn handle_message(
        &mut self,
        now: MonotonicTime,
        sender: NodeKey,
        message: &MatcherMessage,
    ) {
        match *message {
            MatcherMessage::CaughtUp { schedule_digest } => {
                _ = self.caught_up.insert(sender, (schedule_digest, now))
            }
            MatcherMessage::ReadyForSeal { seal_digest } => {
                _ = self.ready_for_seal.insert(sender, (seal_digest, now))
            }
            MatcherMessage::SealShare { seal_digest, share } => {
                _ = self.seal_shares.insert(sender, (seal_digest, share))
            }
            _ => {}
        }
    }

    /// Returns whether the active set may end its log.
    pub fn poll(&mut self, context: &mut Context<'_>, inputs: &HandoverInputs<'_>) -> bool {
        let committee = &inputs.active.committee;
        let last_header = inputs.chains.order_log.get_committed().get_header();
        if last_header.ends_epoch() && last_header.epoch == committee.get_epoch() {
            self.poll_seal(context, inputs);
        } else if inputs.is_successor
            && inputs.chains.order_log.is_ready()
            && context.take_interval(&mut self.next_report_at, REPEAT_INTERVAL_US)
        {
            let schedule_digest = inputs.schedule_digest;
            self.broadcast_message(
                context,
                committee,
                MatcherMessage::CaughtUp { schedule_digest },
            );
        }
        let is_prepared = inputs.chains.order_log_application.get_view().unresolved_batch_count
            <= context.environment.config.max_seal_batch_count
            && has_quorum(context.now, &self.caught_up, inputs.schedule, &inputs.schedule_digest);
        self.prepared_at = is_prepared.then(|| self.prepared_at.unwrap_or(context.now));
        self.prepared_at.is_some_and(|time| inputs.chains.has_settlement_advanced(context, time))
    }

    fn broadcast_message(
        &mut self,
        context: &mut Context<'_>,
        committee: &Committee,
        message: MatcherMessage,
    ) {
        self.handle_message(context.now, context.environment.node_key, &message);
        context.send_message(committee.iter_node_keys(), &PeerMessage::Matcher(message));
    }

    fn poll_seal(&mut self, context: &mut Context<'_>, inputs: &HandoverInputs<'_>) {
        let is_executed = inputs.chains.order_log.count_queued_blocks() == 0;
        let end = inputs.chains.order_log_application.get_view().epoch_end.as_ref();
        let Some(end) = end.filter(|_| is_executed) else { return };
        let final_log_digest = inputs.chains.order_log.get_committed().get_digest();
        let current = self.progress.take().filter(|progress| {
            (progress.seal.schedule_digest, progress.seal.final_log_digest)
                == (inputs.schedule_digest, final_log_digest)
        });
        let mut progress = current.unwrap_or_else(|| SealProgress::new(create_seal(inputs, end)));
        let (committee, seal_digest) = (&inputs.active.committee, progress.digest);
        let holds_backlog = (inputs.is_successor || inputs.active.signer.is_some())
            && inputs.is_all_certified
            && progress.is_durable(context, &inputs.chains.order_log);
        if inputs.is_successor
            && holds_backlog
            && context.take_interval(&mut progress.next_ready_at, REPEAT_INTERVAL_US)
        {
            self.broadcast_message(
                context,
                committee,
                MatcherMessage::ReadyForSeal { seal_digest },
            );
        }
        if let Some(signer) = &inputs.active.signer
            && holds_backlog
            && has_quorum(context.now, &self.ready_for_seal, inputs.schedule, &seal_digest)
            && context.take_interval(&mut progress.next_share_at, REPEAT_INTERVAL_US)
        {
            let message = progress
                .seal
                .create_signing_message(committee.get_chain_id(), committee.get_set_digest());
            let share = signer.sign_message(&message);
            self.broadcast_message(
                context,
                committee,
                MatcherMessage::SealShare { seal_digest, share },
            );
        }
        if progress.transaction.is_none() {
            progress.transaction = self.aggregate_seal(committee, &progress);
        }
        if let Some(transaction) = &progress.transaction
            && context.take_interval(&mut progress.next_submission_at, REPEAT_INTERVAL_US)
        {
            let random_validator =
                context.environment.choose_peer(inputs.chains.settlement.get_sync_peers());
            let validators =
                inputs.chains.find_last_settlement_proposer().into_iter().chain(random_validator);
            context.send_message(validators, &PeerMessage::Transactions(vec![transaction.clone()]));
        }
        self.progress = Some(progress);
    }

    fn aggregate_seal(
        &mut self,
        committee: &Committee,
        progress: &SealProgress,
    ) -> Option<Transaction> {
        let shares: Vec<_> = (self.seal_shares.iter())
            .filter(|(_, (digest, _))| *digest == progress.digest)
            .filter(|(sender, _)| {
                !self.invalid_signers.contains(&(committee.get_epoch(), **sender))
            })
            .filter_map(|(sender, (_, share))| Some((committee.find_member(sender)?, *share)))
            .collect();
        if shares.len() < committee.get_quorum_size() {
            return None;
        }
        let message = progress
            .seal
            .create_signing_message(committee.get_chain_id(), committee.get_set_digest());
        let (certificate, invalid_members) = committee.aggregate_shares(&message, &shares);
        for member in invalid_members {
            self.invalid_signers.insert((committee.get_epoch(), committee.get_node_key(member)));
        }
        Some(Transaction::Seal { seal: progress.seal.clone(), certificate: certificate? })
    }
}

impl SealProgress {
    fn new(seal: EpochSeal) -> Self {
        Self {
            digest: seal.compute_digest(),
            seal,
            required_record_count: None,
            next_ready_at: MonotonicTime(0),
            next_share_at: MonotonicTime(0),
            transaction: None,
            next_submission_at: MonotonicTime(0),
        }
    }

    /// Returns whether the last block and the certificates are on disk, and syncs them if not.
    fn is_durable(&mut self, context: &mut Context<'_>, order_log: &OrderLogChain) -> bool {
        let record_count = *self.required_record_count.get_or_insert_with(|| {
            context.outputs.extend([Output::SyncBlocks, Output::SyncVoteLog]);
            context.environment.appended_record_count
        });
        // Without a tip, the state came from a snapshot, which is durable.
        let is_block_durable = order_log.get_tip().is_none()
            || context.environment.store.get_durable_end(Tier::OrderLog) > order_log.get_height();
        let is_durable = is_block_durable
            && order_log.has_replay_base()
            && context.environment.synced_record_count >= record_count;
        if !is_durable {
            context.schedule_poll(context.now.add_us(DURABILITY_POLL_US));
        }
        is_durable
    }
}
