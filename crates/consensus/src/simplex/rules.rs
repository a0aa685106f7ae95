//! The rules that decide what a node may sign. They are pure, and model-checked.
//!
//! Voting:
//! 1. Sign nothing in a view that is not entered. A certificate of view `v` enters `v + 1`.
//! 2. Notarize at most one block in a view.
//! 3. Never both finalize and nullify one view.
//!
//! Recovery, at every start:
//! 4. Sign nothing until rule 5 or 6 applies, unless this process is older than the epoch.
//! 5. If a quorum of other, voting members answered a fresh nonce, with highest certified view
//!    `c`, sign only above `c + 2`. An earlier signature in view `v` followed a certificate of
//!    `v - 1`. One of its honest signers answered, and holds a certificate of at least `v - 2`.
//! 6. If progress stalls and `quorum - 1` others answered, resume from the log, unless the log is
//!    incomplete or a peer showed a signature that it lacks.
//! 7. A floor from rule 5 that covers such a log is binding: it is stored, and never lowered.
//! 8. A missing signature below the last view that the log holds shows a *gap*: votes never decrease
//!    in view, so the node has signed since a rollback. It may be above all its lost votes, and then
//!    no longer counts against `f`, so it must stay live. It stops and asks again. From then on,
//!    rule 6 allows it only nullify votes up to `c + 2`, with `c` from the `quorum - 1` answers. If
//!    it still counts against `f`, fewer than `f` others do, and the argument of rule 5 holds.
//!
//! Proposals, which count toward no certificate:
//! 9. A proposal in view `v` needs a notarize vote that the rules above allow. It may leave before
//!    that vote is durable, once a vote in view `v - 1` is.
//! 10. After a start whose log ends in view `l`, propose only above `l + 1`. With rule 9, no node
//!     proposes two blocks in one view.
//!
//! Restart, which only an operator enables, after more than `f` members have lost their logs:
//! 11. If views stall, and enough voting members answered that they hold a certificate of `c` and a
//!     durable nullify vote of `c + 1`, sign only nullify votes in `c + 1` and `c + 2`, and store
//!     `c + 2` as a floor. More than `f` of them must be honest, so every quorum has one. Then `c + 1`
//!     can never be finalized, and `c + 2` had no certificate, so this node has not finalized it and
//!     has signed nothing above it.
//!
//! Pipelining, with a `lookahead` of `k` views that is fixed for the epoch. With 0, it changes nothing:
//! 12. A node may also notarize up to `k` views above the current one: each a child of the block that
//!     it notarized in the view before. A notarization then shows that more than `f` honest members
//!     voted for each ancestor, so no other block is notarized in an ancestor's view.
//! 13. A nullify vote in `v` *covers* the views up to `v + k`: rule 3 holds for each, and its certificate
//!     enters `v + k + 1`. So votes for a failed leader's blocks do not obstruct the next leader.
//! 14. `c + 2` becomes `c + 2 + 2k` in rules 5, 8 and 11: both the certificate that a lost vote followed,
//!     and that vote, can reach `k` views beyond their signers' current view.
//! 15. In rule 8, a notarize vote shows a gap only if it is more than `k` views above the signature.

use bexley_types::{View, Vote};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum VoteKind {
    Notarize,
    Nullify,
    Finalize,
}

impl From<&Vote> for VoteKind {
    fn from(vote: &Vote) -> Self {
        match vote {
            Vote::Notarize(_) => Self::Notarize,
            Vote::Nullify(_) => Self::Nullify,
            Vote::Finalize(_) => Self::Finalize,
        }
    }
}

/// What another member answered to this start's nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MemberState {
    pub certified_view: View,
    pub is_voting: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct VotingRules {
    quorum_size: usize,
    lookahead: u64,
    has_complete_log: bool,
    certified_view: View,
    /// The last view signed, for each `VoteKind`.
    signed_views: [View; 3],
    /// The highest view with a signature of this node that the log lacks, or 0.
    missing_vote_view: View,
    /// Rule 8. It is stored.
    has_gap: bool,
    /// Up to this view, the node signs only nullify votes.
    nullify_only_view: View,
    /// The stored floor of rule 7, or 0.
    binding_floor: View,
    /// Signing is allowed above this view. `None` until rule 5 or 6 applies.
    floor: Option<View>,
    /// Rule 10: an earlier process may have proposed up to this view.
    proposal_floor: View,
}

impl VotingRules {
    /// The caller replays the vote log with the `record_*` methods, and calls `finish_replay`.
    pub fn new(quorum_size: usize, has_complete_log: bool) -> Self {
        Self {
            quorum_size,
            lookahead: 0,
            has_complete_log,
            certified_view: View(0),
            signed_views: [View(0); 3],
            missing_vote_view: View(0),
            has_gap: false,
            nullify_only_view: View(0),
            binding_floor: View(0),
            floor: None,
            proposal_floor: View(0),
        }
    }

    /// Enables rules 12 to 15.
    pub fn with_lookahead(self, lookahead: u64) -> Self {
        Self { lookahead, ..self }
    }

    /// The exception to rule 4. The caller knows that no earlier process signed in this epoch.
    pub fn skip_recovery(&mut self) {
        self.floor = Some(View(0));
    }

    pub fn finish_replay(&mut self) {
        let last_view = self.signed_views.into_iter().max().unwrap_or_default();
        self.proposal_floor = compute_proposal_limit(last_view);
    }

    pub fn get_view(&self) -> View {
        self.certified_view.next()
    }

    pub fn get_state(&self) -> MemberState {
        let is_voting = self.is_voting() && self.get_view() > self.nullify_only_view;
        MemberState { certified_view: self.certified_view, is_voting }
    }

    pub fn get_binding_floor(&self) -> View {
        self.binding_floor
    }

    pub fn get_missing_vote_view(&self) -> View {
        self.missing_vote_view
    }

    pub fn has_gap(&self) -> bool {
        self.has_gap
    }

    pub fn has_floor(&self) -> bool {
        self.floor.is_some()
    }

    pub fn is_voting(&self) -> bool {
        self.floor.is_some_and(|floor| self.get_view() > floor)
    }

    /// For a finalize vote, the caller holds a notarization of `view`. For a notarize vote above the
    /// current view, it checks that the parent is the block of its last notarize vote.
    pub fn can_sign(&self, kind: VoteKind, view: View) -> bool {
        let [notarized_view, nullified_view, finalized_view] = self.signed_views;
        let current_view = self.get_view();
        let is_recent = self.add_lookahead(view) >= notarized_view;
        let is_allowed = match kind {
            VoteKind::Notarize if view > current_view => {
                view <= self.add_lookahead(current_view)
                    && view == notarized_view.next()
                    && nullified_view < current_view
            }
            VoteKind::Notarize => view == current_view && view > notarized_view,
            VoteKind::Nullify => view == current_view && is_recent,
            VoteKind::Finalize => {
                let is_covered =
                    nullified_view > View(0) && view <= self.add_lookahead(nullified_view);
                view < current_view && is_recent && !is_covered
            }
        };
        is_allowed
            && (kind == VoteKind::Nullify || view > self.nullify_only_view)
            && view > nullified_view.max(finalized_view)
            && self.floor.is_some_and(|floor| view > floor)
    }

    pub fn can_propose(&self, view: View) -> bool {
        self.can_sign(VoteKind::Notarize, view) && view > self.proposal_floor
    }

    /// Returns the last view that a vote or a certificate of `kind` in `view` covers.
    pub fn compute_last_covered_view(&self, kind: VoteKind, view: View) -> View {
        if kind == VoteKind::Nullify { self.add_lookahead(view) } else { view }
    }

    /// `view` is the last one that the certificate covers.
    pub fn record_certificate(&mut self, view: View) {
        self.certified_view = self.certified_view.max(view);
    }

    pub fn record_vote(&mut self, kind: VoteKind, view: View) {
        let signed_view = &mut self.signed_views[kind as usize];
        *signed_view = view.max(*signed_view);
    }

    pub fn record_binding_floor(&mut self, floor: View) {
        self.binding_floor = self.binding_floor.max(floor);
    }

    /// Returns whether a valid signature of this node on such a vote would be new evidence that
    /// the log is old.
    pub fn is_vote_missing(&self, kind: VoteKind, view: View) -> bool {
        let known_view = self.binding_floor.max(self.missing_vote_view);
        view > self.signed_views[kind as usize].max(known_view)
            && !(self.has_gap && self.has_signed_above(view))
    }

    /// Returns whether the log holds a vote after which the rules allow none in `view`.
    pub fn has_signed_above(&self, view: View) -> bool {
        let [notarized_view, nullified_view, finalized_view] = self.signed_views;
        notarized_view > self.add_lookahead(view) || nullified_view.max(finalized_view) > view
    }

    /// Records a valid signature in `view` that the log lacks, below a view that it holds. Unless the
    /// floor already covers it, the floor is dropped, and the caller starts a new query.
    pub fn record_gap(&mut self, view: View) {
        self.has_gap = true;
        self.floor = self.floor.filter(|floor| *floor >= view);
    }

    /// Records any other valid signature that the log lacks. Unless the floor already covers it, the floor
    /// is dropped, and the caller starts a new query.
    pub fn record_missing_vote(&mut self, view: View) {
        self.missing_vote_view = self.missing_vote_view.max(view);
        self.floor = self.floor.filter(|floor| *floor >= view);
        self.bind_floor_if_required();
    }

    /// Applies rules 5 to 8 to the answers of distinct other members. An answer counts only once
    /// this node holds a certificate that high, so a false claim cannot raise the floor.
    pub fn apply_answers(&mut self, answers: &[MemberState], is_stalled: bool) {
        let certified_view = self.certified_view;
        let confirmed = answers.iter().filter(|answer| answer.certified_view <= certified_view);
        let has_enough_answers = confirmed.clone().count() + 1 >= self.quorum_size;
        let voting = confirmed.clone().filter(|answer| answer.is_voting);
        if self.floor.is_none() && voting.clone().count() >= self.quorum_size {
            let known_view = self.binding_floor.max(self.missing_vote_view);
            self.floor = Some(self.compute_signing_limit(voting).max(known_view));
            self.bind_floor_if_required();
        }
        if is_stalled && has_enough_answers && self.is_log_trusted() && !self.is_voting() {
            self.floor = Some(self.binding_floor);
            if self.has_gap {
                self.nullify_only_view = self.compute_signing_limit(confirmed);
            }
        }
    }

    /// Applies rule 11. `certified_views` are those of distinct members that have nullified their next
    /// view. `survivor_count` exceeds `f`.
    pub fn apply_restart(&mut self, certified_views: &[View], survivor_count: usize) {
        let view = self.certified_view;
        if !self.is_voting()
            && certified_views.iter().filter(|it| **it == view).count() >= survivor_count
        {
            self.record_binding_floor(self.compute_floor(view).max(self.missing_vote_view));
            (self.floor, self.nullify_only_view) = (Some(view), self.binding_floor);
        }
    }

    pub fn has_nullified_view(&self) -> bool {
        self.signed_views[VoteKind::Nullify as usize] == self.get_view()
    }

    /// Returns whether the log is assumed to hold every vote above `binding_floor`.
    pub fn is_log_trusted(&self) -> bool {
        (self.has_complete_log || self.binding_floor > View(0))
            && self.missing_vote_view <= self.binding_floor
    }

    fn bind_floor_if_required(&mut self) {
        if let Some(floor) = self.floor.filter(|_| !self.is_log_trusted()) {
            self.record_binding_floor(floor);
        }
    }

    fn add_lookahead(&self, view: View) -> View {
        View(view.0.saturating_add(self.lookahead))
    }

    /// Returns `c + 2 + 2k` for a `certified_view` of `c`.
    fn compute_floor(&self, certified_view: View) -> View {
        View(certified_view.0 + 2 * (1 + self.lookahead))
    }

    /// Returns the highest view that this node's votes can have covered before it asked.
    fn compute_signing_limit<'a>(&self, answers: impl Iterator<Item = &'a MemberState>) -> View {
        self.compute_floor(answers.map(|answer| answer.certified_view).max().unwrap_or_default())
    }
}

/// Returns the highest view whose proposal may leave while the last durable vote is in `view`, which
/// is 0 if there is none.
pub fn compute_proposal_limit(view: View) -> View {
    if view == View(0) { view } else { view.next() }
}
