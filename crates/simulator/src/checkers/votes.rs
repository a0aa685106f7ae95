//! The votes of honest nodes: durable before they leave, and never in conflict.
//!
//! The one exception is a rolled-back disk that no peer detects. Such a node resumes from its log
//! only after views have stalled for two view durations, or at the start of an epoch. Once a peer
//! has shown it a gap in that log, the exception covers only its nullify votes.
//!
//! A later process may send the vote. So the exception is decided when the vote's record is first
//! appended, and is lost with the record.

use std::collections::BTreeMap;

use bexley_consensus::{Broadcast, Message, VoteKind, VoteRecord, find_lookahead};
use bexley_crypto::Committee;
use bexley_replica::{ChainRecord, Record, ReplicaConfig};
use bexley_types::{Block, BlockReference, Digest, Epoch, NodeKey, Tier, View, Vote, decode_value};

use super::lost_logs::LostLogChecker;
use crate::{
    cluster::{Disk, DiskContents, NodeId},
    report::{CheckResult, require},
};

/// What the checker needs of a vote log record. A node votes in one tier only.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RecordSummary {
    Vote(Epoch, Vote),
    Block(Digest),
    Finalization,
    LogPrecedesEnd(Epoch),
    Gap(Epoch),
    Floor(Epoch, View),
    VoteLogNonce(Epoch),
    Other,
}

impl RecordSummary {
    pub fn decode(bytes: &[u8]) -> Self {
        match decode_value(bytes).expect("a replica appends valid records") {
            Record::Settlement(record) => Self::from_record(record),
            Record::OrderLog(record) => Self::from_record(record),
            Record::VoteLogNonce { epoch, .. } => Self::VoteLogNonce(epoch),
            Record::LogPrecedesEnd(epoch) | Record::LogPrecedesBlock { epoch, .. } => {
                Self::LogPrecedesEnd(epoch)
            }
            _ => Self::Other,
        }
    }

    fn from_record<P>(record: ChainRecord<P>) -> Self {
        match record {
            ChainRecord::Consensus { epoch, record: VoteRecord::Vote(vote) } => {
                Self::Vote(epoch, vote)
            }
            ChainRecord::Consensus { epoch, record: VoteRecord::Gap } => Self::Gap(epoch),
            ChainRecord::Consensus { epoch, record: VoteRecord::Floor(view) } => {
                Self::Floor(epoch, view)
            }
            ChainRecord::Consensus { record: VoteRecord::Certificate(certificate), .. }
                if matches!(certificate.vote, Vote::Finalize(_)) =>
            {
                Self::Finalization
            }
            ChainRecord::Block { block, .. } => Self::Block(block.get_digest()),
            _ => Self::Other,
        }
    }
}

pub(crate) struct VoteSender<'a> {
    pub node: NodeId,
    pub key: NodeKey,
    pub disk: &'a Disk,
    pub now_us: u64,
}

#[derive(Default)]
struct Voter {
    votes: BTreeMap<(Epoch, View), Vec<Vote>>,
    proposals: BTreeMap<(Epoch, View), Digest>,
    started_at_us: u64,
    /// The last view that the node had signed when it last lost its disk.
    lost_view: Option<(Epoch, View)>,
    /// The same for the last rollback.
    rolled_back_view: Option<(Epoch, View)>,
}

pub(crate) struct VoteChecker {
    voters: BTreeMap<NodeId, Voter>,
    pub lost_logs: LostLogChecker,
    /// From each epoch's first honest proposal on: the views after its own that a nullify vote covers.
    lookaheads: BTreeMap<(Tier, Epoch), u64>,
    /// Two view durations at their shortest, by tier.
    min_stall_us: [u64; 2],
}

fn is_conflict(earlier: &Vote, later: &Vote, lookahead: u64) -> bool {
    match (earlier, later) {
        (Vote::Notarize(left), Vote::Notarize(right))
        | (Vote::Finalize(left), Vote::Finalize(right)) => left.view == right.view && left != right,
        (Vote::Finalize(block), Vote::Nullify(view))
        | (Vote::Nullify(view), Vote::Finalize(block)) => {
            (view.0..=view.0 + lookahead).contains(&block.view.0)
        }
        _ => false,
    }
}

/// Returns the vote of `sender` that `message` reveals.
fn find_own_vote(sender: &NodeKey, committee: &Committee, message: &Message) -> Option<Vote> {
    match message {
        Message::Vote(signed) => Some(signed.vote),
        Message::VoteSum { vote, signers, .. } => {
            signers.contains(committee.find_member(sender)?).then_some(*vote)
        }
        _ => None,
    }
}

/// Returns the block if `message` is a proposal of `sender`.
fn find_own_proposal(sender: &NodeKey, committee: &Committee, message: &Message) -> Option<Block> {
    let Message::Broadcast { content: Broadcast::Proposal(proposal), .. } = message else {
        return None;
    };
    (committee.find_member(sender)? == proposal.block.get_header().proposer)
        .then(|| proposal.block.clone())
}

impl Voter {
    /// Returns whether the node may have resumed from a rolled-back log that lacks `view`.
    fn may_use_old_log(
        &self,
        (epoch, view): (Epoch, View),
        now_us: u64,
        min_stall_us: u64,
    ) -> bool {
        Some((epoch, view)) <= self.rolled_back_view
            && (now_us - self.started_at_us >= min_stall_us || view <= View(2))
    }
}

impl VoteChecker {
    pub fn new(config: &ReplicaConfig) -> Self {
        let min_stall_us = [&config.settlement, &config.order_log]
            .map(|chain| 2 * (chain.idle_block_interval_us + chain.min_view_timeout_us));
        Self {
            voters: BTreeMap::new(),
            lost_logs: LostLogChecker::default(),
            lookaheads: BTreeMap::new(),
            min_stall_us,
        }
    }

    fn get_lookahead(&self, tier: Tier, epoch: Epoch) -> u64 {
        self.lookaheads.get(&(tier, epoch)).copied().unwrap_or(0)
    }

    /// Returns the lowest view of a vote with which `vote` can conflict.
    fn find_first_conflicting_view(&self, tier: Tier, epoch: Epoch, vote: &Vote) -> View {
        match vote {
            Vote::Finalize(block) => {
                View(block.view.0.saturating_sub(self.get_lookahead(tier, epoch)))
            }
            Vote::Notarize(_) | Vote::Nullify(_) => vote.get_view(),
        }
    }

    pub fn record_start(&mut self, node: NodeId, now_us: u64) {
        self.voters.entry(node).or_default().started_at_us = now_us;
    }

    pub fn has_lost_votes(&self, node: NodeId) -> bool {
        self.voters.get(&node).is_some_and(|voter| voter.lost_view.is_some())
    }

    pub fn record_disk_loss(&mut self, node: NodeId, is_rollback: bool) {
        let voter = self.voters.entry(node).or_default();
        voter.lost_view = voter.votes.keys().next_back().copied();
        if is_rollback {
            voter.rolled_back_view =
                voter.lost_view.max(voter.proposals.keys().next_back().copied());
        }
    }

    /// Returns whether the exception covers `record`, which `node` is about to append to `contents`.
    /// A copy for a compaction keeps the original's result.
    pub fn decide_exemption(
        &self,
        (node, tier): (NodeId, Tier),
        contents: &DiskContents,
        record: RecordSummary,
        now_us: u64,
    ) -> Option<bool> {
        let RecordSummary::Vote(epoch, vote) = record else { return None };
        let voter = self.voters.get(&node).filter(|voter| voter.rolled_back_view.is_some())?;
        if let Some(original) = contents.find_record(record) {
            return original.is_exempt;
        }
        let has_gap = contents.find_record(RecordSummary::Gap(epoch)).is_some();
        let min_stall_us = self.min_stall_us[tier as usize];
        Some(
            voter.may_use_old_log(
                (epoch, self.find_first_conflicting_view(tier, epoch, &vote)),
                now_us,
                min_stall_us,
            ) && (matches!(vote, Vote::Nullify(_)) || !has_gap),
        )
    }

    /// Returns whether `message` holds a vote above those that the sender lost with a disk.
    pub fn check_message(
        &mut self,
        sender: &VoteSender<'_>,
        committee: &Committee,
        message: &Message,
    ) -> CheckResult<bool> {
        if let Some(block) = find_own_proposal(&sender.key, committee, message) {
            let key = (committee.get_tier(), committee.get_epoch());
            self.lookaheads.insert(key, find_lookahead(block.get_header()));
            return self.check_proposal(sender, committee, block.get_reference()).map(|()| false);
        }
        let Some(vote) = find_own_vote(&sender.key, committee, message) else { return Ok(false) };
        let (node, epoch, view) = (sender.node, committee.get_epoch(), vote.get_view());
        let lookahead = self.get_lookahead(committee.get_tier(), epoch);
        let lost_view = self.find_first_conflicting_view(committee.get_tier(), epoch, &vote);
        let voter = self.voters.entry(node).or_default();
        let min_stall_us = self.min_stall_us[committee.get_tier() as usize];
        let (first_view, last_view) =
            (View(view.0.saturating_sub(lookahead)), View(view.0 + lookahead));
        let may_use_old_log =
            voter.may_use_old_log((epoch, lost_view), sender.now_us, min_stall_us);
        if voter.votes.entry((epoch, view)).or_default().contains(&vote) {
            return Ok(false);
        }
        let record = RecordSummary::Vote(epoch, vote);
        let is_exempt = sender.disk.lock_contents().find_record(record).and_then(|it| it.is_exempt);
        let may_use_old_log = is_exempt.unwrap_or(may_use_old_log)
            && (matches!(vote, Vote::Nullify(_)) || !precedes_gap(sender.disk, epoch, vote));
        let near_votes = voter.votes.range((epoch, first_view)..=(epoch, last_view));
        let conflict =
            near_votes.flat_map(|(_, votes)| votes).find(|it| is_conflict(it, &vote, lookahead));
        require!(
            conflict.is_none() || may_use_old_log,
            NoConflict,
            "node {node} signs {vote:?} after {conflict:?} in epoch {epoch}"
        );
        voter.votes.entry((epoch, view)).or_default().push(vote);
        check_durability(sender, committee, vote)?;
        self.lost_logs.check_vote(sender, (committee.get_tier(), epoch), view)?;
        Ok(Some((epoch, view)) > voter.lost_view)
    }

    /// One block per view, and only after a vote in that view or the previous one is durable.
    fn check_proposal(
        &mut self,
        sender: &VoteSender<'_>,
        committee: &Committee,
        block: BlockReference,
    ) -> CheckResult {
        let (node, epoch, view) = (sender.node, committee.get_epoch(), block.view);
        let voter = self.voters.entry(node).or_default();
        let earlier = voter.proposals.insert((epoch, view), block.digest);
        if earlier == Some(block.digest) {
            return Ok(());
        }
        let min_stall_us = self.min_stall_us[committee.get_tier() as usize];
        require!(
            earlier.is_none() || voter.may_use_old_log((epoch, view), sender.now_us, min_stall_us),
            NoConflict,
            "node {node} proposes {block:?} after {earlier:?} in epoch {epoch}"
        );
        let is_covered = sender.disk.lock_contents().iter_durable_records().any(|record| {
            matches!(record, RecordSummary::Vote(logged_epoch, logged)
                if *logged_epoch == epoch && logged.get_view().next() >= view)
        });
        require!(
            is_covered,
            DurableVotes,
            "node {node} proposes {block:?} before a recent vote is durable"
        );
        Ok(())
    }
}

/// Returns whether the vote log has the record of a gap after that of `vote`.
fn precedes_gap(disk: &Disk, epoch: Epoch, vote: Vote) -> bool {
    let contents = disk.lock_contents();
    let records = contents.iter_durable_records();
    let mut later = records.take_while(|record| **record != RecordSummary::Vote(epoch, vote));
    later.any(|record| *record == RecordSummary::Gap(epoch))
}

/// Compaction keeps only the newest vote of each kind, and only the blocks that can still commit.
fn check_durability(sender: &VoteSender<'_>, committee: &Committee, vote: Vote) -> CheckResult {
    let (node, contents) = (sender.node, sender.disk.lock_contents());
    let is_superseding = |logged: &Vote| {
        VoteKind::from(logged) == VoteKind::from(&vote) && logged.get_view() > vote.get_view()
    };
    let is_logged = contents.iter_durable_records().any(|record| {
        matches!(record, RecordSummary::Vote(epoch, logged)
            if *epoch == committee.get_epoch() && (*logged == vote || is_superseding(logged)))
    });
    require!(is_logged, DurableVotes, "node {node} sends {vote:?} before it is durable");
    if let Vote::Notarize(block) = vote {
        require!(
            contents.iter_durable_records().any(|r| *r == RecordSummary::Block(block.digest))
                || contents.has_durable_state(committee.get_tier(), block.height),
            DurableVotes,
            "node {node} sends {vote:?} before the block is durable"
        );
    }
    Ok(())
}
