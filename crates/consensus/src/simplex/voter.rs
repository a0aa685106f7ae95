//! This node's votes and its vote log.
//!
//! `record_vote` admits every vote, new or replayed. A vote leaves the node, and counts toward a
//! certificate, only after the log is synced up to its record.
//!
//! A notarize vote may be logged before its block is verified. To the rules it is then cast, like a
//! vote whose message is delayed or lost. It leaves only after `approve_vote`.

use std::collections::{BTreeMap, VecDeque};

use bexley_types::{Block, BlockReference, MonotonicTime, Tier, View, Vote};

use super::{MemberState, VoteKind, VotingRules, compute_proposal_limit};
use crate::{Output, SignedVote, VoteRecord, VoteSignature, context::Context, create_vote_message};

struct PendingVote {
    vote: Vote,
    cast_at: MonotonicTime,
    /// The number of records that must be durable first.
    record_count: u64,
    /// Made while the log syncs.
    signature: Option<VoteSignature>,
    /// This node's proposal, until it leaves.
    proposal: Option<Block>,
    /// Set for a notarize vote until its block has proved valid.
    is_withheld: bool,
}

pub(super) struct Voter {
    rules: VotingRules,
    lookahead: u64,
    /// The newest vote of each kind.
    last_votes: BTreeMap<VoteKind, Vote>,
    /// Votes that are persisted but not yet sent, in order.
    pending_votes: VecDeque<PendingVote>,
    persisted_count: u64,
    synced_count: u64,
    /// The records up to this process's last new vote.
    new_vote_record_count: u64,
    /// Of the last vote whose sync this instance has seen, or 0.
    durable_view: View,
    /// Notarize votes that are persisted up to this view are withheld, or 0. A crash can keep a view's mark and lose
    /// its vote, and the vote before it may be unverified too.
    unverified_view: View,
}

impl Voter {
    /// Replays the votes and floors among `records`.
    pub fn new(context: &Context, records: &[VoteRecord]) -> Self {
        let quorum_size = context.get_committee().get_quorum_size();
        let lookahead = context.topology.lookahead;
        let mut voter = Self {
            rules: VotingRules::new(quorum_size, context.config.has_complete_vote_log)
                .with_lookahead(lookahead),
            lookahead,
            last_votes: BTreeMap::new(),
            pending_votes: VecDeque::new(),
            persisted_count: 0,
            synced_count: 0,
            new_vote_record_count: 0,
            durable_view: View(0),
            unverified_view: View(0),
        };
        if context.config.is_first_start {
            voter.rules.skip_recovery();
        }
        for record in records {
            match record {
                VoteRecord::Vote(vote) => voter.record_vote(*vote),
                VoteRecord::Floor(floor) => voter.rules.record_binding_floor(*floor),
                VoteRecord::MissingVote(view) => voter.rules.record_missing_vote(*view),
                VoteRecord::Gap => voter.rules.record_gap(View(0)),
                VoteRecord::UnverifiedBlock(view) => {
                    voter.unverified_view = voter.unverified_view.max(*view);
                }
                VoteRecord::Certificate(_) | VoteRecord::Header(_) => {}
            }
        }
        voter.rules.finish_replay();
        voter
    }

    pub fn get_rules(&self) -> &VotingRules {
        &self.rules
    }

    pub fn list_last_votes(&self) -> Vec<Vote> {
        self.last_votes.values().copied().collect()
    }

    pub fn is_last_notarized_block(&self, block: BlockReference) -> bool {
        self.last_votes.get(&VoteKind::Notarize) == Some(&Vote::Notarize(block))
    }

    pub fn export_recovery_records(&self) -> impl Iterator<Item = VoteRecord> {
        let floors = [
            VoteRecord::Floor(self.rules.get_binding_floor()),
            VoteRecord::MissingVote(self.rules.get_missing_vote_view()),
        ];
        let unverified = (self.unverified_view > View(0))
            .then_some(VoteRecord::UnverifiedBlock(self.unverified_view));
        floors.into_iter().chain(self.rules.has_gap().then_some(VoteRecord::Gap)).chain(unverified)
    }

    /// Withholds the notarize vote of `view`, which the caller casts next.
    pub fn mark_unverified(&mut self, context: &mut Context, view: View) {
        self.unverified_view = view;
        self.persist_record(context, VoteRecord::UnverifiedBlock(view));
    }

    pub fn is_unverified(&self, vote: &Vote) -> bool {
        matches!(vote, Vote::Notarize(block) if block.view <= self.unverified_view)
    }

    /// The block of `vote` is valid. A node that has stopped voting since keeps withholding it.
    pub fn approve_vote(&mut self, vote: Vote) {
        if let Some(pending) = self.pending_votes.iter_mut().find(|pending| pending.vote == vote)
            && self.rules.is_voting()
        {
            (pending.is_withheld, self.unverified_view) = (false, View(0));
        }
    }

    pub fn record_certificate(&mut self, vote: &Vote) {
        self.rules.record_certificate(self.compute_last_covered_view(vote));
    }

    fn compute_last_covered_view(&self, vote: &Vote) -> View {
        self.rules.compute_last_covered_view(vote.into(), vote.get_view())
    }

    /// Records a new vote, which the rules allow. The assertion does not rely on them.
    pub fn record_new_vote(&mut self, vote: Vote) {
        for last_vote in self.last_votes.values() {
            assert!(
                can_follow(last_vote, &vote, self.lookahead),
                "vote {vote:?} must not follow {last_vote:?}"
            );
        }
        self.record_vote(vote);
    }

    fn record_vote(&mut self, vote: Vote) {
        self.rules.record_vote((&vote).into(), vote.get_view());
        let last_vote = self.last_votes.entry((&vote).into()).or_insert(vote);
        *last_vote = vote.max(*last_vote);
    }

    pub fn persist_record(&mut self, context: &mut Context, record: VoteRecord) {
        self.persisted_count += 1;
        context.outputs.push(Output::Persist(record));
    }

    /// Logs the newest vote of its kind, and queues it for signing and sending.
    pub fn persist_vote(&mut self, context: &mut Context, vote: Vote, proposal: Option<Block>) {
        assert_eq!(self.last_votes.get(&(&vote).into()), Some(&vote), "the vote is not recorded");
        // A vote that covers the view of a withheld one makes that useless.
        let covered_view = self.compute_last_covered_view(&vote);
        self.pending_votes.retain(|it| !it.is_withheld || it.vote.get_view() > covered_view);
        self.persist_record(context, VoteRecord::Vote(vote));
        let (record_count, is_withheld) = (self.persisted_count, self.is_unverified(&vote));
        self.pending_votes.push_back(PendingVote {
            vote,
            cast_at: context.now,
            record_count,
            signature: None,
            proposal,
            is_withheld,
        });
    }

    /// Follows the `persist_vote` of a vote that is not from an earlier process.
    pub fn mark_new_vote(&mut self) {
        self.new_vote_record_count = self.persisted_count;
    }

    pub fn record_sync(&mut self, record_count: u64) {
        let persisted_count = self.persisted_count;
        assert!(
            record_count <= persisted_count,
            "record_count {record_count} of a sync exceeds persisted_count {persisted_count}"
        );
        self.synced_count = self.synced_count.max(record_count);
        let durable = self.pending_votes.iter().filter(|it| it.record_count <= record_count);
        self.durable_view = durable.map(|it| it.vote.get_view()).fold(self.durable_view, View::max);
    }

    /// Returns whether a vote that this process has cast waits for the disk.
    pub fn has_unsynced_vote(&self) -> bool {
        self.synced_count < self.new_vote_record_count
    }

    pub fn has_unsigned_vote(&self) -> bool {
        self.pending_votes.iter().any(|pending| pending.signature.is_none())
    }

    /// Returns whether it signed a vote.
    pub fn sign_pending_vote(&mut self, context: &Context) -> bool {
        let mut pending_votes = self.pending_votes.iter_mut();
        let Some(pending) = pending_votes.find(|pending| pending.signature.is_none()) else {
            return false;
        };
        let config = &context.config;
        let message = create_vote_message(&config.topology.committee, &pending.vote);
        pending.signature = Some(match config.topology.committee.get_tier() {
            Tier::Settlement => VoteSignature::Bls(config.bls_signer.sign_message(&message)),
            Tier::OrderLog => VoteSignature::Ed25519(config.node_signer.sign_message(&message)),
        });
        true
    }

    /// Returns the oldest unsent proposal if rule 9 allows it, as it does once its vote is durable.
    pub fn take_releasable_proposal(&mut self) -> Option<Block> {
        let max_view = compute_proposal_limit(self.durable_view);
        let pending = self.pending_votes.iter_mut().find(|pending| pending.proposal.is_some())?;
        pending.proposal.take_if(|block| block.get_header().view <= max_view)
    }

    /// Returns the oldest pending vote that is not withheld, if it is signed and durable, and when it was cast.
    pub fn take_durable_vote(&mut self) -> Option<(SignedVote, MonotonicTime)> {
        let index = self.pending_votes.iter().position(|pending| !pending.is_withheld)?;
        let PendingVote { vote, cast_at, record_count, signature, .. } = self.pending_votes[index];
        let signature = signature.filter(|_| record_count <= self.synced_count)?;
        self.pending_votes.remove(index);
        Some((SignedVote { vote, signature }, cast_at))
    }

    pub fn apply_answers(
        &mut self,
        context: &mut Context,
        answers: &[MemberState],
        is_stalled: bool,
    ) {
        let previous_floor = self.rules.get_binding_floor();
        self.rules.apply_answers(answers, is_stalled);
        self.persist_new_floor(context, previous_floor);
    }

    pub fn apply_restart(
        &mut self,
        context: &mut Context,
        certified_views: &[View],
        survivor_count: usize,
    ) {
        let previous_floor = self.rules.get_binding_floor();
        self.rules.apply_restart(certified_views, survivor_count);
        self.persist_new_floor(context, previous_floor);
    }

    /// Returns whether a nullify vote of the current view is durable.
    pub fn has_nullified_view(&self) -> bool {
        self.rules.has_nullified_view() && self.pending_votes.is_empty()
    }

    pub fn record_missing_vote(&mut self, context: &mut Context, view: View) {
        if self.rules.has_signed_above(view) {
            self.rules.record_gap(view);
            return self.persist_record(context, VoteRecord::Gap);
        }
        let previous_floor = self.rules.get_binding_floor();
        self.rules.record_missing_vote(view);
        self.persist_record(context, VoteRecord::MissingVote(view));
        self.persist_new_floor(context, previous_floor);
    }

    fn persist_new_floor(&mut self, context: &mut Context, previous_floor: View) {
        let floor = self.rules.get_binding_floor();
        assert!(floor >= previous_floor, "binding floor {floor} is below {previous_floor}");
        if floor > previous_floor {
            self.persist_record(context, VoteRecord::Floor(floor));
        }
    }
}

/// Without a `lookahead`, votes never decrease in view, and within a view only a notarize vote has a
/// successor.
fn can_follow(earlier: &Vote, later: &Vote, lookahead: u64) -> bool {
    let (earlier_view, later_view) = (earlier.get_view().0, later.get_view().0);
    match (earlier, later) {
        (Vote::Notarize(_), Vote::Nullify(_) | Vote::Finalize(_)) => {
            earlier_view <= later_view + lookahead
        }
        (Vote::Nullify(_), Vote::Finalize(_)) => earlier_view + lookahead < later_view,
        _ => earlier_view < later_view,
    }
}

#[cfg(test)]
mod tests {
    use bexley_types::{BlockHeight, Digest};

    use super::*;

    /// The logs include those that no run produces, such as both outcomes of one view.
    #[test]
    fn rules_allow_exactly_the_current_votes_that_pass_the_assertion() {
        let create_votes = |view| {
            let block = BlockReference { view, height: BlockHeight(1), digest: Digest::ZERO };
            [Vote::Notarize(block), Vote::Nullify(view), Vote::Finalize(block)]
        };
        for (index, lookahead) in (0..5u64.pow(4)).flat_map(|index| [0, 1, 2].map(|it| (index, it)))
        {
            let views = [0, 1, 2, 3].map(|digit| View(index / 5u64.pow(digit) % 5));
            let last_votes = [0, 1, 2].map(|kind| create_votes(views[kind])[kind]);
            let mut rules = VotingRules::new(1, true).with_lookahead(lookahead);
            rules.apply_answers(&[], true);
            rules.record_certificate(views[3]);
            last_votes.iter().for_each(|vote| rules.record_vote(vote.into(), vote.get_view()));
            for vote in (1..=5).map(View).flat_map(create_votes) {
                let is_current = match vote {
                    Vote::Finalize(block) => block.view < rules.get_view(),
                    Vote::Notarize(block) if block.view > rules.get_view() => {
                        block.view.0 <= rules.get_view().0 + lookahead
                            && block.view == views[0].next()
                            && views[1] < rules.get_view()
                    }
                    _ => vote.get_view() == rules.get_view(),
                };
                assert_eq!(
                    rules.can_sign((&vote).into(), vote.get_view()),
                    is_current
                        && last_votes
                            .iter()
                            .all(|last| last.get_view() == View(0)
                                || can_follow(last, &vote, lookahead)),
                    "{vote:?} after {last_votes:?}"
                );
            }
        }
    }
}
