//! Keeps the readiness reports from before a restart with survivors from ending the validator epoch.
//!
//! Their senders may be gone, or have lost the vote logs that they name. The ledger discards a round's
//! reports once they are old, so until then a leader proposes one too few. This is a policy: a block
//! that ends the epoch on them is valid, and is followed once a quorum has voted for it.

/// One or two can be a crashed leader's.
const MAX_REVERTED_END_COUNT: u32 = 2;

/// A round is identified by its `ValidatorRegistry::get_report_nonce`.
#[derive(Default)]
pub(super) struct StaleReportPolicy {
    is_restart_pending: bool,
    /// The round that was open when this node began to vote by a restart with survivors.
    restart_round: Option<u64>,
    /// The last round in which a block that ended the epoch was reverted, and the number of such blocks.
    reverted_ends: Option<(u64, u32)>,
}

impl StaleReportPolicy {
    pub fn new(is_restart: bool) -> Self {
        Self { is_restart_pending: is_restart, ..Self::default() }
    }

    /// Precedes the execution of each proposal. `round` is `None` without a scheduled change.
    pub fn record_proposal(&mut self, round: Option<u64>) {
        if std::mem::take(&mut self.is_restart_pending) {
            self.restart_round = round;
        }
    }

    pub fn record_reverted_end(&mut self, round: u64) {
        self.reverted_ends = Some((round, self.count_reverted_ends(round).saturating_add(1)));
    }

    fn count_reverted_ends(&self, round: u64) -> u32 {
        self.reverted_ends.filter(|it| it.0 == round).map_or(0, |(_, count)| count)
    }

    pub fn may_vote_for_end(&self, round: u64) -> bool {
        self.restart_round != Some(round)
    }

    /// A survivor learns of the restart only from the views that the restarted members nullify.
    pub fn may_propose_end(&self, round: u64) -> bool {
        self.may_vote_for_end(round) && self.count_reverted_ends(round) <= MAX_REVERTED_END_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restarted_member_refuses_only_the_round_of_its_first_proposal() {
        for first_round in [None, Some(7)] {
            let mut policy = StaleReportPolicy::new(true);
            [first_round, Some(8)].into_iter().for_each(|round| policy.record_proposal(round));
            assert_eq!(policy.may_vote_for_end(7), first_round.is_none());
            assert_eq!(policy.may_propose_end(7), first_round.is_none());
            assert!(policy.may_propose_end(8));
        }
    }

    #[test]
    fn a_survivor_stops_proposing_an_end_that_was_reverted_three_times() {
        let mut policy = StaleReportPolicy::new(false);
        for round in [7, 8] {
            for _ in 0..3 {
                policy.record_proposal(Some(round));
                assert!(policy.may_propose_end(round));
                policy.record_reverted_end(round);
            }
            assert!(policy.may_vote_for_end(round) && !policy.may_propose_end(round));
        }
    }
}
