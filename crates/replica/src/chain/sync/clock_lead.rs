//! Tells a follower whose clock is fast from one that is behind. Both receive blocks that look old.
//!
//! A block above a member's tip was not final on that member when the follower asked for the tip. So
//! the time of the request minus the block's timestamp is the lead of the follower's clock, however late
//! the block arrives. A halted chain has no such block, and one that resumes may first finalize old
//! proposals, so a later block counts instead. See `journal/bugs/fast-clock-gateway-refuses-reads.md`.

use std::collections::BTreeMap;

use bexley_types::{BlockHeight, NodeKey, SECOND_US, Timestamp, compute_fault_limit};

/// Members that were retired longer ago cannot pass their last blocks off as recent.
const MAX_LEAD_US: u64 = 3_600 * SECOND_US;
/// From the first commit above a tip until the commit that gives the sample.
const SAMPLE_DELAY_US: u64 = SECOND_US;

/// A member's claim. Both times are local.
struct PendingTip {
    height: BlockHeight,
    requested_at: Timestamp,
    /// When the first block above `height` committed.
    passed_at: Option<Timestamp>,
}

#[derive(Default)]
pub(super) struct ClockLead {
    pending_tips: BTreeMap<NodeKey, PendingTip>,
    /// The lead that follows from each member's claim.
    samples_us: BTreeMap<NodeKey, u64>,
    /// The greatest lead that f + 1 members support.
    lead_us: u64,
}

impl ClockLead {
    /// Returns how far the local clock is ahead of the chain's timestamps, as far as that is confirmed.
    pub fn get_lead_us(&self) -> u64 {
        self.lead_us
    }

    /// `member` is a sync peer. Its claim needs no proof, because one of f + 1 is honest.
    pub fn record_tip(&mut self, member: NodeKey, height: BlockHeight, requested_at: Timestamp) {
        if self.pending_tips.get(&member).is_none_or(|tip| tip.passed_at.is_none()) {
            self.pending_tips.insert(member, PendingTip { height, requested_at, passed_at: None });
        }
    }

    /// Records a final block that commits at the local time `wall_time`.
    pub fn record_commit(
        &mut self,
        members: &[NodeKey],
        (height, timestamp): (BlockHeight, Timestamp),
        wall_time: Timestamp,
    ) {
        let age_us = wall_time.get_us_since(timestamp);
        if age_us < self.lead_us {
            // A clock was corrected, so every measurement before that is obsolete.
            *self = Self { lead_us: age_us, ..Self::default() };
        }
        // After a backward step of the clock, a later `passed_at` would block its member's new claims.
        self.pending_tips.retain(|_, tip| tip.passed_at.unwrap_or(tip.requested_at) <= wall_time);
        let is_due = |_: &NodeKey, tip: &mut PendingTip| {
            tip.height < height
                && wall_time.get_us_since(*tip.passed_at.get_or_insert(wall_time))
                    >= SAMPLE_DELAY_US
        };
        let samples: Vec<_> = (self.pending_tips.extract_if(.., is_due))
            .map(|(member, tip)| (member, tip.requested_at.get_us_since(timestamp)))
            .collect();
        if samples.is_empty() {
            return;
        }
        self.samples_us.extend(samples);
        self.samples_us.retain(|member, _| members.contains(member));
        self.pending_tips.retain(|member, _| members.contains(member));
        let mut samples_us: Vec<_> = self.samples_us.values().copied().collect();
        samples_us.sort_unstable_by(|left, right| right.cmp(left));
        if let Some(lead_us) = samples_us.get(compute_fault_limit(members.len().max(1))) {
            self.lead_us = (*lead_us).min(age_us).min(MAX_LEAD_US);
        }
    }
}

#[cfg(test)]
mod tests {
    use bexley_types::Ed25519PublicKey;

    use super::*;

    const MEMBERS: [NodeKey; 4] = [
        Ed25519PublicKey([0; 32]),
        Ed25519PublicKey([1; 32]),
        Ed25519PublicKey([2; 32]),
        Ed25519PublicKey([3; 32]),
    ];

    /// Block `height` has the timestamp `height` s.
    fn commit_block(lead: &mut ClockLead, height: u64, wall_time_s: u64) {
        let block = (BlockHeight(height), Timestamp(height * SECOND_US));
        lead.record_commit(&MEMBERS, block, Timestamp(wall_time_s * SECOND_US));
    }

    /// At the local time 160 s, the follower has block 100 and the members claim `tip_heights`.
    fn measure_lead(tip_heights: &[u64]) -> ClockLead {
        let mut lead = ClockLead::default();
        for (member, height) in MEMBERS.iter().zip(tip_heights) {
            lead.record_tip(*member, BlockHeight(*height), Timestamp(160 * SECOND_US));
        }
        (101..200).for_each(|height| commit_block(&mut lead, height, height + 60));
        lead
    }

    #[test]
    fn only_f_plus_1_members_at_the_followers_height_show_a_fast_clock() {
        for (tip_heights, expected_s) in [
            (&[100, 100][..], 58),
            (&[u64::MAX, 100, 100], 58),
            (&[160, 160], 0),
            (&[100], 0),
            (&[0, 160, 160], 0),
        ] {
            let lead_us = measure_lead(tip_heights).get_lead_us();
            assert_eq!(lead_us, expected_s * SECOND_US, "{tip_heights:?}");
        }
    }

    #[test]
    fn the_last_blocks_of_a_halted_chain_show_no_fast_clock() {
        assert_eq!(measure_lead(&[199; 4]).get_lead_us(), 0);
    }

    #[test]
    fn proposals_from_before_an_outage_show_no_fast_clock() {
        let mut lead = ClockLead::default();
        for member in MEMBERS {
            lead.record_tip(member, BlockHeight(100), Timestamp(160 * SECOND_US));
        }
        (101..104).for_each(|height| commit_block(&mut lead, height, 161));
        assert_eq!(lead.get_lead_us(), 0);
    }

    #[test]
    fn a_corrected_clock_ends_the_lead() {
        let mut lead = measure_lead(&[100; 4]);
        commit_block(&mut lead, 200, 200);
        lead.record_tip(MEMBERS[0], BlockHeight(230), Timestamp(230 * SECOND_US));
        (231..240).for_each(|height| commit_block(&mut lead, height, height + 30));
        assert_eq!(lead.get_lead_us(), 0);
    }
}
