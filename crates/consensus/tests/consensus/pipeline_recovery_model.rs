//! An exhaustive model of restarts and lost disks with pipelined votes (rules 14 and 15), with three
//! honest members and one Byzantine member that has signed every vote and gives any answer.
//!
//! The property is that member 0 signs no two conflicting votes: two notarize votes in one view, or a
//! finalize vote in a view that a nullify vote covers. A state remembers one of its votes, and any vote
//! may be that one. After its last restart, the property covers each vote that it could sign next.
//!
//! A floor of `c + 2 + 2k` needs more views than `model` can explore, so this model allows more
//! certificates than can exist: any that covers no view beyond the votes of two honest members. The
//! other members notarize all that they can when they enter a view, which covers as many views as a
//! nullify vote, and only adds certificates.
//!
//! At the production lookahead, that has billions of states. `Peers::Minimal` removes the other members'
//! steps, and keeps every case that is worst for member 0.

use bexley_consensus::{MemberState, VoteKind, VotingRules, WIDE_AREA_LOOKAHEAD};
use bexley_types::View;
use stateright::{Checker, Model, Property};

const HONEST_COUNT: usize = 3;
const QUORUM_SIZE: usize = 3;
const KINDS: [VoteKind; 3] = [VoteKind::Notarize, VoteKind::Nullify, VoteKind::Finalize];
/// The Byzantine member's most harmful answer.
const FALSE_ANSWER: MemberState = MemberState { certified_view: View(0), is_voting: true };
const NO_CONFLICT: &str = "no conflicting votes";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PlantedBug {
    FloorOneViewLower,
    RecoveringNodeClaimsToVote,
    EmptyLogIsTrusted,
    VoteBeforeSync,
    /// The log holds a vote without the certificate that it followed.
    CertificateIsNotLogged,
    /// A notarize vote in any higher view counts as a vote since the rollback.
    AnyHigherVoteShowsGap,
    RestartBeforeNullify,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    /// A restart with an intact or an empty disk.
    DiskLoss,
    /// Member 0 restarts from any earlier disk, and a peer shows it the remembered vote before it signs.
    Rollback,
    /// Rule 11. Members 1 and 2 are the survivors, and nullify their current view before they answer. A conflict is then allowed only between a nullify
    /// vote and a lost finalize vote, in a view that both survivors' nullify votes cover.
    OperatorRestart,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Peers {
    /// Members 1 and 2 take their own steps.
    Independent,
    /// Member 0 may learn any certificate. One other honest member signed it, by symmetry member 1, which is
    /// then in the lowest view that allows that vote. A peer that is further ahead only raises the floor,
    /// except in an operator's restart, where the peers answer with member 0's view if that is higher.
    ///
    /// A rollback follows the remembered vote at once, because later votes are lost too and only advance
    /// member 1. Between the backup and that vote, member 0 only notarizes, as in the other faults.
    Minimal,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Member {
    rules: VotingRules,
    /// The rules as a restart would rebuild them from the vote log.
    disk: VotingRules,
    /// The highest view that any vote of the member has covered.
    covered_view: View,
    answers: [Option<MemberState>; HONEST_COUNT],
    remaining_restart_count: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    members: [Member; HONEST_COUNT],
    remembered_vote: Option<(VoteKind, View)>,
    /// An earlier disk of member 0.
    backup: Option<VotingRules>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Sign {
        kind: VoteKind,
        view: View,
        is_remembered: bool,
    },
    /// Of another member, which then notarizes all that it can.
    EnterView(View),
    LearnCertificate(View),
    Restart {
        loses_disk: bool,
    },
    TakeBackup,
    ReceiveAnswer {
        sender: usize,
    },
    DetectStall,
}

struct RecoveryModel {
    lookahead: u64,
    peers: Peers,
    fault: Fault,
    restart_counts: [u8; HONEST_COUNT],
    bug: Option<PlantedBug>,
}

impl State {
    fn get_certifiable_view(&self) -> View {
        let mut views = self.members.each_ref().map(|member| member.covered_view);
        views.sort_unstable();
        views[1]
    }
}

impl RecoveryModel {
    fn has_bug(&self, bug: PlantedBug) -> bool {
        self.bug == Some(bug)
    }

    /// One view above the lowest floor, which is first exceeded there.
    fn get_last_view(&self) -> View {
        View(2 * self.lookahead + 3)
    }

    fn iter_views(&self) -> impl Iterator<Item = View> + use<> {
        (1..=self.get_last_view().0).map(View)
    }

    fn iter_allowed_votes(&self, rules: &VotingRules) -> impl Iterator<Item = (VoteKind, View)> {
        let votes = self.iter_views().flat_map(|view| KINDS.map(|kind| (kind, view)));
        votes.filter(|(kind, view)| rules.can_sign(*kind, *view))
    }

    fn create_disk(&self, has_complete_log: bool) -> VotingRules {
        VotingRules::new(QUORUM_SIZE, has_complete_log).with_lookahead(self.lookahead)
    }

    fn sign_vote(&self, member: &mut Member, kind: VoteKind, view: View) {
        member.rules.record_vote(kind, view);
        member.covered_view =
            member.covered_view.max(member.rules.compute_last_covered_view(kind, view));
        if !self.has_bug(PlantedBug::CertificateIsNotLogged) {
            member.disk.record_certificate(member.rules.get_state().certified_view);
        }
        if !self.has_bug(PlantedBug::VoteBeforeSync) {
            member.disk.record_vote(kind, view);
        }
    }

    /// Enters `view`, and notarizes all that it can.
    fn enter_view(&self, member: &mut Member, view: View) {
        member.rules.record_certificate(View(view.0 - 1));
        for view in self.iter_views() {
            if member.rules.can_sign(VoteKind::Notarize, view) {
                self.sign_vote(member, VoteKind::Notarize, view);
            }
        }
    }

    /// Moves `member` to the lowest view in which its votes cover `certified_view`.
    fn advance_signer(&self, member: &mut Member, certified_view: View) {
        for view in self.iter_views() {
            if member.covered_view < certified_view && view >= member.rules.get_view() {
                self.enter_view(member, view);
            }
        }
    }

    fn is_conflict(&self, state: &State, (kind, view): (VoteKind, View)) -> bool {
        let is_covered = |view: View, nullified: View| {
            (nullified.0..=nullified.0 + self.lookahead).contains(&view.0)
        };
        match (state.remembered_vote, kind) {
            (Some((VoteKind::Notarize, earlier)), VoteKind::Notarize) => earlier == view,
            (Some((VoteKind::Nullify, earlier)), VoteKind::Finalize) => is_covered(view, earlier),
            (Some((VoteKind::Finalize, earlier)), VoteKind::Nullify) => {
                let has_nullified = |answer: &Option<MemberState>| {
                    self.fault == Fault::OperatorRestart
                        && answer.is_some_and(|it| is_covered(earlier, it.certified_view.next()))
                        && !self.has_bug(PlantedBug::RestartBeforeNullify)
                };
                is_covered(earlier, view)
                    && !state.members[0].answers[1..].iter().all(has_nullified)
            }
            _ => false,
        }
    }

    fn restart_member(&self, state: &mut State, index: usize, loses_disk: bool) {
        let member = &mut state.members[index];
        if loses_disk && self.fault == Fault::Rollback {
            member.disk = state.backup.take().expect("a rollback needs a backup");
            let (_, view) = state.remembered_vote.expect("a rollback needs a lost vote");
            let lookahead =
                if self.has_bug(PlantedBug::AnyHigherVoteShowsGap) { 0 } else { self.lookahead };
            match member.disk.clone().with_lookahead(lookahead).has_signed_above(view) {
                true => member.disk.record_gap(view),
                false => member.disk.record_missing_vote(view),
            }
        } else if loses_disk {
            member.disk = self.create_disk(self.has_bug(PlantedBug::EmptyLogIsTrusted));
        }
        (member.rules, member.answers) = (member.disk.clone(), [None; HONEST_COUNT]);
        member.remaining_restart_count -= 1;
    }

    fn create_answer(&self, sender: &Member) -> MemberState {
        let mut answer = sender.rules.get_state();
        answer.is_voting |= self.has_bug(PlantedBug::RecoveringNodeClaimsToVote);
        if !answer.is_voting {
            // Only the count of such answers matters, and the lowest claim is the easiest to confirm.
            answer.certified_view = View(0);
        }
        if self.has_bug(PlantedBug::FloorOneViewLower) {
            answer.certified_view.0 = answer.certified_view.0.saturating_sub(1);
        }
        answer
    }

    fn list_restarts(&self, state: &State, index: usize) -> Vec<Action> {
        let is_lost = |(kind, view)| state.backup.as_ref().map(|it| it.is_vote_missing(kind, view));
        match (self.fault, index) {
            (Fault::Rollback, 0) if state.remembered_vote.is_none() => vec![Action::TakeBackup],
            (Fault::Rollback, 0) if state.remembered_vote.and_then(is_lost) == Some(true) => {
                vec![Action::Restart { loses_disk: true }]
            }
            (Fault::Rollback, _) => Vec::new(),
            _ => [false, true].map(|loses_disk| Action::Restart { loses_disk }).into(),
        }
    }

    /// Applies the recovery rules to the answers that member `index` holds.
    fn review_answers(&self, state: &mut State, index: usize, is_stalled: bool) {
        let member = &mut state.members[index];
        let answers: Vec<_> = member.answers.into_iter().flatten().chain([FALSE_ANSWER]).collect();
        member.rules.apply_answers(&answers, is_stalled);
        if self.fault == Fault::OperatorRestart && is_stalled {
            let views: Vec<_> =
                member.answers.iter().flatten().map(|it| it.certified_view).collect();
            member.rules.apply_restart(&views, HONEST_COUNT - 1);
        }
        member.disk.record_binding_floor(member.rules.get_binding_floor());
        if member.rules.is_voting() && self.fault != Fault::OperatorRestart {
            member.answers = [None; HONEST_COUNT];
        }
        if member.remaining_restart_count == 0 {
            // The disk is never read again, so states that differ only there are equivalent.
            member.disk = self.create_disk(true);
        }
    }
}

impl Model for RecoveryModel {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let disk = self.create_disk(true);
        let mut rules = disk.clone();
        rules.skip_recovery();
        let members = self.restart_counts.map(|remaining_restart_count| Member {
            rules: rules.clone(),
            disk: disk.clone(),
            covered_view: View(0),
            answers: [None; HONEST_COUNT],
            remaining_restart_count,
        });
        vec![State { members, remembered_vote: None, backup: None }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let (last_view, member_count) = match self.peers {
            Peers::Independent => (state.get_certifiable_view().next(), HONEST_COUNT),
            Peers::Minimal => (self.get_last_view(), 1),
        };
        let is_minimal_rollback = self.peers == Peers::Minimal && self.fault == Fault::Rollback;
        if is_minimal_rollback
            && state.remembered_vote.is_some()
            && state.members[0].remaining_restart_count > 0
        {
            return actions.extend(self.list_restarts(state, 0).into_iter().map(|it| (0, it)));
        }
        for (index, member) in state.members.iter().enumerate().take(member_count) {
            let Member { rules, answers, remaining_restart_count, .. } = member;
            let mut own = Vec::new();
            for view in self.iter_views().filter(|it| (rules.get_view()..=last_view).contains(it)) {
                if index == 0 || !rules.is_voting() {
                    let is_new = view > rules.get_view();
                    own.extend(is_new.then_some(Action::LearnCertificate(View(view.0 - 1))));
                } else {
                    own.push(Action::EnterView(view));
                }
            }
            for (kind, view) in self.iter_allowed_votes(rules) {
                if index == 0 && *remaining_restart_count > 0 {
                    // Notarize votes cover as many views as any others, and forbid the fewest.
                    let is_modeled = kind == VoteKind::Notarize
                        || self.fault == Fault::Rollback
                            && !(is_minimal_rollback && state.backup.is_some());
                    own.extend(is_modeled.then_some(Action::Sign {
                        kind,
                        view,
                        is_remembered: false,
                    }));
                    let is_first = state.remembered_vote.is_none();
                    own.extend(is_first.then_some(Action::Sign {
                        kind,
                        view,
                        is_remembered: true,
                    }));
                }
            }
            if !rules.is_voting() {
                let is_open = |sender: &usize| {
                    *sender != index && answers[*sender].is_none_or(|answer| !answer.is_voting)
                };
                let senders = (0..HONEST_COUNT).filter(is_open);
                own.extend(senders.map(|sender| Action::ReceiveAnswer { sender }));
                own.push(Action::DetectStall);
            }
            if *remaining_restart_count > 0 {
                own.extend(self.list_restarts(state, index));
            }
            actions.extend(own.into_iter().map(|action| (index, action)));
        }
    }

    fn next_state(&self, previous: &State, (index, action): Self::Action) -> Option<State> {
        let mut state = previous.clone();
        let member = &mut state.members[index];
        match action {
            Action::Sign { kind, view, is_remembered } => {
                self.sign_vote(member, kind, view);
                state.remembered_vote =
                    state.remembered_vote.or(is_remembered.then_some((kind, view)));
            }
            Action::EnterView(view) => self.enter_view(member, view),
            Action::LearnCertificate(view) => {
                member.rules.record_certificate(view);
                if self.peers == Peers::Minimal && member.remaining_restart_count > 0 {
                    self.advance_signer(&mut state.members[1], view);
                }
            }
            Action::Restart { loses_disk } => self.restart_member(&mut state, index, loses_disk),
            Action::TakeBackup => state.backup = Some(member.disk.clone()),
            Action::ReceiveAnswer { sender } => {
                let mut peer = previous.members[sender].clone();
                if self.peers == Peers::Minimal && self.fault == Fault::OperatorRestart {
                    peer.rules.record_certificate(member.rules.get_state().certified_view);
                }
                member.answers[sender] = Some(self.create_answer(&peer));
            }
            Action::DetectStall => {}
        }
        self.review_answers(&mut state, index, action == Action::DetectStall);
        let has_restarted = state.members[0].remaining_restart_count < self.restart_counts[0];
        (state.remembered_vote.is_some() || !has_restarted).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![Property::<Self>::always(NO_CONFLICT, |model, state| {
            let mut votes = model.iter_allowed_votes(&state.members[0].rules);
            !votes.any(|vote| model.is_conflict(state, vote))
        })];
        if self.bug.is_none() {
            properties.push(Property::<Self>::sometimes(
                "votes after disk loss",
                |model, state| {
                    let rules = &state.members[0].rules;
                    rules.get_binding_floor() > View(0)
                        && model.iter_allowed_votes(rules).count() > 0
                },
            ));
        }
        properties
    }
}

fn check_models(lookahead: u64, peers: Peers, cases: &[(Fault, [u8; HONEST_COUNT])]) {
    for &(fault, restart_counts) in cases {
        let model = RecoveryModel { lookahead, peers, fault, restart_counts, bug: None };
        let checker = model.checker().threads(4).spawn_dfs().join();
        let state_count = checker.unique_state_count();
        println!("lookahead {lookahead}, {fault:?}, {restart_counts:?}: {state_count} states");
        checker.assert_properties();
    }
}

const SINGLE_FAULTS: [(Fault, [u8; HONEST_COUNT]); 3] = [
    (Fault::DiskLoss, [1, 0, 0]),
    (Fault::Rollback, [1, 0, 0]),
    (Fault::OperatorRestart, [1, 0, 0]),
];

#[test]
fn no_restart_causes_conflicting_pipelined_votes() {
    check_models(1, Peers::Independent, &SINGLE_FAULTS);
}

#[test]
#[ignore = "it takes minutes"]
fn neither_two_restarts_nor_a_longer_lookahead_cause_conflicting_votes() {
    check_models(
        1,
        Peers::Independent,
        &[(Fault::DiskLoss, [2, 0, 0]), (Fault::DiskLoss, [1, 1, 0])],
    );
    check_models(2, Peers::Independent, &SINGLE_FAULTS);
}

#[test]
fn no_restart_causes_conflicting_votes_with_the_production_lookahead() {
    check_models(WIDE_AREA_LOOKAHEAD, Peers::Minimal, &SINGLE_FAULTS);
    check_models(WIDE_AREA_LOOKAHEAD, Peers::Minimal, &[(Fault::DiskLoss, [2, 0, 0])]);
}

#[test]
#[ignore = "it takes minutes"]
fn independent_peers_cause_no_conflicting_votes_with_the_production_lookahead() {
    let [disk_loss, _, operator_restart] = SINGLE_FAULTS;
    check_models(WIDE_AREA_LOOKAHEAD, Peers::Independent, &[disk_loss, operator_restart]);
}

fn find_planted_bug(
    bug: PlantedBug,
    peers: Peers,
    fault: Fault,
    restart_counts: [u8; HONEST_COUNT],
) {
    let lookahead = if peers == Peers::Minimal { WIDE_AREA_LOOKAHEAD } else { 1 };
    let model = RecoveryModel { lookahead, peers, fault, restart_counts, bug: Some(bug) };
    let checker = model.checker().threads(4).spawn_dfs().join();
    println!("{bug:?}: {} states", checker.unique_state_count());
    checker.assert_any_discovery(NO_CONFLICT);
}

#[test]
fn pipeline_recovery_model_finds_each_planted_bug() {
    for (bug, fault) in [
        (PlantedBug::FloorOneViewLower, Fault::DiskLoss),
        (PlantedBug::EmptyLogIsTrusted, Fault::DiskLoss),
        (PlantedBug::VoteBeforeSync, Fault::DiskLoss),
        (PlantedBug::AnyHigherVoteShowsGap, Fault::Rollback),
        (PlantedBug::RestartBeforeNullify, Fault::OperatorRestart),
    ] {
        find_planted_bug(bug, Peers::Independent, fault, [1, 0, 0]);
        find_planted_bug(bug, Peers::Minimal, fault, [1, 0, 0]);
    }
}

#[test]
#[ignore = "it takes minutes"]
fn pipeline_recovery_model_finds_each_planted_bug_that_needs_two_restarts() {
    for bug in [PlantedBug::RecoveringNodeClaimsToVote, PlantedBug::CertificateIsNotLogged] {
        find_planted_bug(bug, Peers::Independent, Fault::DiskLoss, [1, 1, 0]);
    }
}
