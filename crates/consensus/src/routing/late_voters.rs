//! Finds the members of a mesh whose notarize votes arrive late, so that leaders skip their terms.
//!
//! A machine that votes late also proposes late, and then delays every request. A few such terms set the
//! 99th percentile of all acks. See `journal/late-voters.md`.

use bexley_types::{MemberIndex, MonotonicTime, View, compute_fault_limit};

/// The lateness of a vote that has not arrived by the next view's notarization.
const FULL_LATENESS: u64 = 1 << 16;
/// Each view has the inverse of this weight in a member's mean.
const SAMPLE_COUNT: u64 = 128;
/// Jitter stays below it. Missing 18 views in a row exceeds it.
const MAX_LATENESS: u64 = FULL_LATENESS / 8;

#[derive(Clone, Default)]
struct Voter {
    /// The view and the arrival time of its newest notarize votes, by the view's parity.
    arrivals: [(View, MonotonicTime); 2],
    /// The mean time from a notarization to its vote, as a part of the next view's duration.
    lateness: u64,
}

pub(super) struct LateVoters {
    /// By `MemberIndex`.
    voters: Vec<Voter>,
    last_notarization: (View, MonotonicTime),
}

impl LateVoters {
    pub fn new(member_count: usize) -> Self {
        Self { voters: vec![Voter::default(); member_count], last_notarization: Default::default() }
    }

    pub fn record_notarize_vote(&mut self, member: MemberIndex, view: View, now: MonotonicTime) {
        let arrival = &mut self.voters[usize::from(member.0)].arrivals[view.0 as usize % 2];
        if arrival.0 < view {
            *arrival = (view, now);
        }
    }

    /// Takes the samples of the previous view, if this node has seen its notarization.
    pub fn record_notarization(&mut self, view: View, now: MonotonicTime) {
        let (last_view, notarized_at) = std::mem::replace(&mut self.last_notarization, (view, now));
        if last_view.next() != view || last_view == View(0) {
            return;
        }
        let duration_us = now.get_us_since(notarized_at).max(1);
        for voter in &mut self.voters {
            let (voted_view, arrived_at) = voter.arrivals[last_view.0 as usize % 2];
            // A later view shows that this node lags, and not the voter.
            let delay_us = match voted_view.cmp(&last_view) {
                std::cmp::Ordering::Less => duration_us,
                std::cmp::Ordering::Equal => arrived_at.get_us_since(notarized_at),
                std::cmp::Ordering::Greater => 0,
            };
            let sample = FULL_LATENESS * delay_us / duration_us;
            voter.lateness = (voter.lateness * (SAMPLE_COUNT - 1) + sample) / SAMPLE_COUNT;
        }
    }

    /// Returns the latest members. With those that `is_absent` selects, they are at most f, so that the
    /// leader schedule has the credit to skip them all.
    pub fn select_members(&self, is_absent: impl Fn(MemberIndex) -> bool) -> Vec<MemberIndex> {
        let get_lateness = |member: &MemberIndex| self.voters[usize::from(member.0)].lateness;
        let members = (0..self.voters.len() as u16).map(MemberIndex);
        let (absent, mut late): (Vec<_>, Vec<_>) = members.partition(|member| is_absent(*member));
        late.retain(|member| get_lateness(member) > MAX_LATENESS);
        late.sort_by_key(|member| std::cmp::Reverse(get_lateness(member)));
        late.truncate(compute_fault_limit(self.voters.len()).saturating_sub(absent.len()));
        late
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VIEW_US: u64 = 10_000;

    /// Each of the first members votes `delays_us` after each notarization, or never. The others vote before it.
    fn run_views(voters: &mut LateVoters, view_count: u64, delays_us: &[Option<u64>]) {
        let first_view = voters.last_notarization.0.0 + 1;
        for view in (first_view..first_view + view_count).map(View) {
            let notarized_at = MonotonicTime(view.0 * VIEW_US);
            voters.record_notarization(view, notarized_at);
            for index in 0..12 {
                if let Some(delay_us) = delays_us.get(index).copied().unwrap_or(Some(0)) {
                    let member = MemberIndex(index as u16);
                    voters.record_notarize_vote(member, view, notarized_at.add_us(delay_us));
                }
            }
        }
    }

    fn list_indexes(voters: &LateVoters, absent_index: u16) -> Vec<u16> {
        let members = voters.select_members(|member| member.0 == absent_index);
        members.into_iter().map(|member| member.0).collect()
    }

    #[test]
    fn the_latest_members_are_selected_until_they_recover() {
        let mut voters = LateVoters::new(12);
        run_views(&mut voters, 300, &[Some(1_000), Some(3_000), None, Some(5_000), Some(2_000)]);
        assert_eq!(list_indexes(&voters, u16::MAX), [2, 3, 1]);
        assert_eq!(list_indexes(&voters, 11), [2, 3]);
        run_views(&mut voters, 300, &[Some(1_000)]);
        assert!(list_indexes(&voters, u16::MAX).is_empty());
    }

    #[test]
    fn one_long_stall_selects_a_member_and_a_short_one_does_not() {
        for (view_count, expected) in [(5, vec![]), (20, vec![0])] {
            let mut voters = LateVoters::new(12);
            run_views(&mut voters, view_count, &[None]);
            run_views(&mut voters, 2, &[]);
            assert_eq!(list_indexes(&voters, u16::MAX), expected);
        }
    }
}
