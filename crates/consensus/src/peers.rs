//! What this node has observed of each member. It affects only routing and reputation.
//!
//! A certificate holds only the first votes, and so none from a distant region. Members are therefore
//! compared within their region, and only a root, which also receives late sums, finds a whole region absent.

use bexley_types::{MILLISECOND_US, MemberIndex, MonotonicTime, SignerBitmap, View};

use crate::{SignedVote, Topology};

/// A certificate is cut at the quorum, so a healthy member is missing from many in a row.
const PRESENCE_WINDOW_VIEWS: u64 = 16;
const ACTIVE_WINDOW_VIEWS: u64 = 2;
/// After a start, every member counts as present for this many views.
const INITIAL_PRESENCE_VIEWS: u64 = 6;
/// The limit on one sender's requests per view or per `REQUEST_WINDOW_US`, whichever ends first.
const MAX_REQUESTS_PER_WINDOW: u8 = 16;
const REQUEST_WINDOW_US: u64 = 100 * MILLISECOND_US;
/// A member's share of the recent certificates, if it signed them all.
const FULL_SHARE: u16 = 1 << 15;
/// Each certificate has the inverse of this weight in a share.
const SHARE_SAMPLE_COUNT: u16 = 32;
/// Of the mean share. Leaders below it took a sixth longer than the others for a block
/// (journal/slow-validators.md).
const SLOW_SHARE_PERCENT: u64 = 80;
/// A root has heard from every live region once it has received sums for this long.
const MAX_SUM_DELAY_US: u64 = 500 * MILLISECOND_US;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Liveness {
    Unreachable,
    /// Also any member that is not `Active`, while `has_few_voters`.
    Absent,
    /// Voted within `PRESENCE_WINDOW_VIEWS`.
    Present,
    /// Voted within `ACTIVE_WINDOW_VIEWS`.
    Active,
}

#[derive(Clone, Default)]
struct Peer {
    /// Into `Peers::regions`.
    region_index: usize,
    is_disconnected: bool,
    /// Set once the member has sent something that no honest member sends.
    is_banned: bool,
    /// The value of `entered_view_count` from which the member counts as absent.
    absent_from: u64,
    /// The highest view in which the member is known to have voted. Unverified.
    voted_view: View,
    /// A moving average of whether the member is among a certificate's signers.
    signed_share: u16,
    request_window: u64,
    request_count: u8,
    /// Unverified.
    newest_vote: Option<SignedVote>,
}

/// Totals over one region's members, or over those that declare none.
#[derive(Clone, Default)]
struct RegionTotals {
    member_count: usize,
    present_count: usize,
    active_count: usize,
    signed_share: u64,
}

pub(crate) struct Peers {
    peers: Vec<Peer>,
    /// A single entry, unless the committee spans several regions.
    regions: Vec<RegionTotals>,
    /// The first and the last of the sums that have reached this node without a long pause.
    sum_times: (MonotonicTime, MonotonicTime),
    /// Whether a region without votes has failed. It may otherwise only be distant.
    observes_all_regions: bool,
    entered_view_count: u64,
    quorum_size: usize,
    /// Whether the active members barely form a quorum. Nearly every live member is then in each
    /// certificate, so the others are taken to have failed.
    has_few_voters: bool,
    /// The member with the highest unverified claim of a current view, and that view.
    highest_claim: Option<(MemberIndex, View)>,
}

impl Peers {
    pub fn new(topology: &Topology) -> Self {
        let Topology { committee, regions, .. } = topology;
        let region_count = if regions.is_wide_area() { regions.get_region_count() } else { 0 };
        let create_peer = |index| Peer {
            region_index: (regions.get_region(MemberIndex(index as u16)))
                .map_or(region_count, |region| usize::from(region.0).min(region_count)),
            absent_from: INITIAL_PRESENCE_VIEWS,
            signed_share: FULL_SHARE,
            ..Peer::default()
        };
        Self {
            peers: (0..committee.get_members().len()).map(create_peer).collect(),
            regions: vec![RegionTotals::default(); region_count + 1],
            sum_times: Default::default(),
            observes_all_regions: false,
            entered_view_count: 0,
            quorum_size: committee.get_quorum_size(),
            has_few_voters: false,
            highest_claim: None,
        }
    }

    fn get_peer(&self, member: MemberIndex) -> &Peer {
        &self.peers[usize::from(member.0)]
    }

    fn get_peer_mut(&mut self, member: MemberIndex) -> &mut Peer {
        &mut self.peers[usize::from(member.0)]
    }

    pub fn record_view_entry(&mut self, now: MonotonicTime) {
        self.entered_view_count += 1;
        let mut regions = vec![RegionTotals::default(); self.regions.len()];
        for peer in &self.peers {
            let totals = &mut regions[peer.region_index];
            totals.member_count += 1;
            totals.present_count += usize::from(peer.absent_from > self.entered_view_count);
            totals.active_count += usize::from(self.is_active(peer));
            totals.signed_share += u64::from(peer.signed_share);
        }
        let (first_sum_at, last_sum_at) = self.sum_times;
        self.observes_all_regions = regions.len() == 1
            || now.get_us_since(last_sum_at) <= MAX_SUM_DELAY_US
                && last_sum_at.get_us_since(first_sum_at) >= MAX_SUM_DELAY_US;
        let active_count = regions.iter().map(|totals| totals.active_count).sum();
        let max_count = self.quorum_size + (self.peers.len() - self.quorum_size) / 4;
        self.has_few_voters = (self.quorum_size..=max_count).contains(&active_count)
            && (self.observes_all_regions
                || regions.iter().all(|totals| 2 * totals.active_count >= totals.member_count));
        self.regions = regions;
    }

    pub fn observes_all_regions(&self) -> bool {
        self.observes_all_regions
    }

    /// Returns whether this node would have seen the votes of the region's members.
    fn is_observed(&self, totals: &RegionTotals) -> bool {
        self.observes_all_regions || 2 * totals.present_count >= totals.member_count
    }

    fn is_active(&self, peer: &Peer) -> bool {
        peer.absent_from + ACTIVE_WINDOW_VIEWS >= self.entered_view_count + PRESENCE_WINDOW_VIEWS
    }

    pub fn record_link(&mut self, member: MemberIndex, is_connected: bool) {
        self.get_peer_mut(member).is_disconnected = !is_connected;
    }

    pub fn record_presence(&mut self, member: MemberIndex, view: View) {
        let absent_from = self.entered_view_count + PRESENCE_WINDOW_VIEWS;
        let peer = self.get_peer_mut(member);
        (peer.absent_from, peer.voted_view) = (absent_from, view.max(peer.voted_view));
    }

    /// A relay claims that `signers` have voted in `view`, possibly after its certificate has formed.
    pub fn record_summed_votes(&mut self, signers: &SignerBitmap, view: View, now: MonotonicTime) {
        signers.iter().for_each(|member| self.record_presence(member, view));
        let (first_at, last_at) = self.sum_times;
        let has_paused = now.get_us_since(last_at) > MAX_SUM_DELAY_US;
        self.sum_times = (if has_paused { now } else { first_at }, now);
    }

    /// A root cuts a certificate at the quorum, so its `signers` are the members that voted first.
    pub fn record_first_voters(&mut self, signers: &SignerBitmap) {
        for peer in &mut self.peers {
            peer.signed_share -= peer.signed_share / SHARE_SAMPLE_COUNT;
        }
        for member in signers.iter() {
            self.get_peer_mut(member).signed_share += FULL_SHARE / SHARE_SAMPLE_COUNT;
        }
    }

    /// Returns whether `member` is among the first voters much less often than its region.
    pub fn is_slow(&self, member: MemberIndex) -> bool {
        let peer = self.get_peer(member);
        let RegionTotals { member_count, signed_share, .. } = self.regions[peer.region_index];
        100 * u64::from(peer.signed_share) * (member_count as u64)
            < SLOW_SHARE_PERCENT * signed_share
    }

    pub fn get_voted_view(&self, member: MemberIndex) -> View {
        self.get_peer(member).voted_view
    }

    pub fn record_vote(&mut self, member: MemberIndex, signed: &SignedVote) {
        self.record_presence(member, signed.vote.get_view());
        let newest_vote = &mut self.get_peer_mut(member).newest_vote;
        if newest_vote.is_none_or(|newest| newest.vote.get_view() <= signed.vote.get_view()) {
            *newest_vote = Some(*signed);
        }
    }

    pub fn get_newest_vote(&self, member: MemberIndex) -> Option<SignedVote> {
        self.get_peer(member).newest_vote
    }

    pub fn record_view_claim(&mut self, member: MemberIndex, view: View) {
        if self.highest_claim.is_none_or(|(_, highest_view)| highest_view < view) {
            self.highest_claim = Some((member, view));
        }
    }

    /// Returns a member that has claimed a view above `view` since `clear_view_claims`.
    pub fn find_peer_ahead(&self, view: View) -> Option<MemberIndex> {
        self.highest_claim.filter(|(_, claim)| *claim > view).map(|(member, _)| member)
    }

    pub fn clear_view_claims(&mut self) {
        self.highest_claim = None;
    }

    pub fn ban_member(&mut self, member: MemberIndex) {
        self.get_peer_mut(member).is_banned = true;
    }

    pub fn is_banned(&self, member: MemberIndex) -> bool {
        self.get_peer(member).is_banned
    }

    pub fn is_reachable(&self, member: MemberIndex) -> bool {
        let peer = self.get_peer(member);
        !peer.is_disconnected && !peer.is_banned
    }

    pub fn get_liveness(&self, member: MemberIndex) -> Liveness {
        match self.get_peer(member) {
            _ if !self.is_reachable(member) => Liveness::Unreachable,
            peer if self.is_active(peer) => Liveness::Active,
            peer if !self.is_observed(&self.regions[peer.region_index]) => Liveness::Present,
            peer if self.has_few_voters || peer.absent_from <= self.entered_view_count => {
                Liveness::Absent
            }
            _ => Liveness::Present,
        }
    }

    pub fn is_present(&self, member: MemberIndex) -> bool {
        self.get_liveness(member) >= Liveness::Present
    }

    /// Counts a request that makes this node send or sign. Returns `false` above the limit.
    pub fn admit_request(&mut self, sender: MemberIndex, now: MonotonicTime) -> bool {
        let window = self.entered_view_count + now.0 / REQUEST_WINDOW_US;
        let peer = self.get_peer_mut(sender);
        if peer.request_window != window {
            (peer.request_window, peer.request_count) = (window, 0);
        }
        peer.request_count = peer.request_count.saturating_add(1);
        peer.request_count <= MAX_REQUESTS_PER_WINDOW
    }
}
