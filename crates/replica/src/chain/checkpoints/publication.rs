//! When a leader publishes a checkpoint's root.
//!
//! A voter without the root withholds its vote, so a block that precedes a quorum's scans costs a view
//! timeout. Members therefore report their finished scans to their neighbors, those of a grid gossip the
//! set of reporters, and a leader waits until that set is a quorum. The set starts empty in each *round*
//! of block time, so a member that has stopped soon leaves it. Reports affect no vote. See
//! `journal/checkpoint-publication.md`.

use std::collections::{BTreeMap, BTreeSet};

use bexley_types::{
    BlockHeader, BlockHeight, ChainParameters, Epoch, MILLISECOND_US, MemberIndex, MonotonicTime,
    SECOND_US, SignerBitmap, Timestamp, compute_quorum_size,
};

use super::rules::{SUSPENDED, awaits_publication};
use crate::RootHolders;

/// In block time, like the next two.
const ROUND_US: u64 = 2 * SECOND_US;
/// Each round gets a report, even from a member that commits a second late.
const REPORT_INTERVAL_US: u64 = ROUND_US / 2;
/// The reports behind a failed publication have expired by then.
const RETRY_DELAY_US: u64 = 2 * ROUND_US;
/// A round spans eight hops. Without faults, a report reaches every member in two.
const GOSSIP_INTERVAL_US: u64 = 250 * MILLISECOND_US;

#[derive(Default)]
pub(in crate::chain) struct ScanReports {
    /// The epoch in which this node is a member, and the checkpoint that awaits publication.
    subject: Option<(Epoch, BlockHeight)>,
    member_count: usize,
    /// That of the committed block.
    round: u64,
    /// By round, for `round` and the two beside it.
    holders: BTreeMap<u64, SignerBitmap>,
    next_report_at: Timestamp,
    /// How many holders of `round` this node has gossiped.
    gossiped_count: usize,
    next_gossip_at: MonotonicTime,
    /// Each proposer delays the others' publication once, so a Byzantine one cannot prevent it.
    attempted_proposers: BTreeSet<MemberIndex>,
    retry_at: Timestamp,
}

impl ScanReports {
    /// `membership` is the epoch in which this node is a member, and the size of its committee.
    pub fn advance_round(&mut self, committed: &BlockHeader, membership: Option<(Epoch, usize)>) {
        let membership = membership.filter(|_| awaits_publication(&committed.checkpoints));
        let subject = membership.map(|(epoch, _)| (epoch, committed.checkpoints.started_height));
        if subject != self.subject {
            let member_count = membership.map_or(0, |(_, member_count)| member_count);
            *self = Self { subject, member_count, ..Self::default() };
        }
        let round = committed.timestamp.0 / ROUND_US;
        if round != self.round {
            (self.round, self.gossiped_count) = (round, 0);
            self.holders.retain(|held_round, _| held_round.abs_diff(round) <= 1);
        }
    }

    fn get_holders_mut(&mut self, round: u64) -> &mut SignerBitmap {
        self.holders.entry(round).or_insert_with(|| SignerBitmap::new(self.member_count))
    }

    /// `member` of `epoch` has the root of the checkpoint at `height`.
    pub fn record_report(&mut self, epoch: Epoch, member: MemberIndex, height: BlockHeight) {
        if self.subject == Some((epoch, height)) {
            self.get_holders_mut(self.round).insert(member);
        }
    }

    pub fn record_gossip(&mut self, gossip: &RootHolders) {
        if self.subject == Some((gossip.epoch, gossip.height))
            && gossip.round.abs_diff(self.round) <= 1
            && gossip.members.is_well_formed(self.member_count)
        {
            self.get_holders_mut(gossip.round).merge(&gossip.members);
        }
    }

    /// `proposal` is the current leader's, and may fail.
    pub fn record_proposal(&mut self, proposal: &BlockHeader) {
        let published = proposal.checkpoints.published.map(|it| (proposal.epoch, it.height));
        if published.is_some()
            && published == self.subject
            && self.attempted_proposers.insert(proposal.proposer)
        {
            // The proposal's own timestamp is unverified.
            self.retry_at = Timestamp((self.round + 1) * ROUND_US).add_us(RETRY_DELAY_US);
        }
    }

    /// Returns whether this node, which has the started checkpoint's root, reports that now.
    pub fn take_due_report(
        &mut self,
        parameters: &ChainParameters,
        committed: &BlockHeader,
    ) -> bool {
        let (started_at, timestamp) = (committed.checkpoints.started_at, committed.timestamp);
        let is_publication_near = started_at == SUSPENDED
            || timestamp.add_us(ROUND_US) >= started_at.add_us(parameters.checkpoint_delay_us);
        let is_due =
            self.subject.is_some() && is_publication_near && timestamp >= self.next_report_at;
        if is_due {
            let interval_us = (parameters.checkpoint_delay_us / 2).clamp(1, REPORT_INTERVAL_US);
            self.next_report_at = timestamp.add_us(interval_us);
        }
        is_due
    }

    /// Returns when `take_gossip` has news for the neighbors. They need none beyond a quorum.
    pub fn find_gossip_time(&self) -> Option<MonotonicTime> {
        let holder_count = self.holders.get(&self.round)?.count_signers();
        (self.gossiped_count < holder_count.min(compute_quorum_size(self.member_count)))
            .then_some(self.next_gossip_at)
    }

    pub fn take_gossip(&mut self, now: MonotonicTime) -> Option<RootHolders> {
        let ((epoch, height), members) = self.subject.zip(self.holders.get(&self.round))?;
        self.gossiped_count = members.count_signers();
        self.next_gossip_at = now.add_us(GOSSIP_INTERVAL_US);
        Some(RootHolders { epoch, height, round: self.round, members: members.clone() })
    }

    /// Returns whether a quorum has recently reported the root of `parent`'s started checkpoint.
    pub fn has_quorum(&self, parent: &BlockHeader) -> bool {
        let mut holders = SignerBitmap::new(self.member_count);
        self.holders.values().for_each(|members| holders.merge(members));
        self.subject.is_some_and(|(_, height)| height == parent.checkpoints.started_height)
            && holders.count_signers() >= compute_quorum_size(self.member_count)
    }

    /// Returns whether a publication has failed shortly before `parent`, which awaits one.
    pub fn has_recent_failure(&self, parent: &BlockHeader) -> bool {
        parent.timestamp < self.retry_at
    }
}
