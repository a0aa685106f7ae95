//! An exhaustive model of `VotingRules` with three honest members and one Byzantine member.
//!
//! The Byzantine member has signed every vote, proposes any block and gives any recovery answer,
//! so two honest votes make a certificate. Any certificate that exists may reach any node at any
//! time. A node may restart with an intact, empty or old disk; answers to its nonce then arrive
//! one at a time, and may be stale when it uses them.
//!
//! The property is that no honest member signs two conflicting votes. With quorum intersection, it
//! allows one notarized block per view, and no view that is both finalized and nullified.
//! A partial rollback is modeled apart, because that member counts against `f`: the fourth member
//! then gives no false answer. Member 0 returns to any earlier disk, and peers show it any of its
//! votes at any time. Once it has been shown one that it recognizes as missing, its only possible
//! conflict is a nullify vote after a lost finalize vote, and only after views have stalled.
//!
//! In a restart, members 1 and 2 are the survivors, and the Byzantine member stands for another lost
//! one. Member 0 may then both finalize and nullify a view, but only one that both survivors nullified.
//!
//! By symmetry it is checked for member 0. The others matter only through the views in which they
//! signed, so a nullify vote stands for any of theirs, and any two votes in a view certify it.

use bexley_consensus::{MemberState, VoteKind, VotingRules};
use bexley_types::View;
use stateright::{Checker, Model, Property};

const HONEST_COUNT: usize = 3;
const QUORUM_SIZE: usize = 3;
/// A floor of `c + 2` first differs from a lower one in view 2, and is first exceeded in view 3.
const VIEW_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PlantedBug {
    FloorOneViewLower,
    RecoveringNodeClaimsToVote,
    EmptyLogIsTrusted,
    VoteBeforeSync,
    EvidenceIsIgnored,
    GapIsIgnored,
    RestartBeforeNullify,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Ballot {
    NotarizeFirst,
    NotarizeSecond,
    Nullify,
    Finalize,
}

const BALLOTS: [Ballot; 4] =
    [Ballot::NotarizeFirst, Ballot::NotarizeSecond, Ballot::Nullify, Ballot::Finalize];

impl Ballot {
    fn get_kind(self) -> VoteKind {
        match self {
            Self::NotarizeFirst | Self::NotarizeSecond => VoteKind::Notarize,
            Self::Nullify => VoteKind::Nullify,
            Self::Finalize => VoteKind::Finalize,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum DiskState {
    Intact,
    Empty,
    /// Rolled back to key generation. A peer shows the node's newest signature.
    ProvablyOld,
    /// Rolled back to `State::backup`.
    Backup,
}

/// A set of votes: one bit for each view and ballot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct VoteSet(u16);

impl VoteSet {
    fn get_bit(view: View, ballot: Ballot) -> u16 {
        1 << ((view.0 - 1) * 4 + ballot as u64)
    }

    fn contains(self, view: View, ballot: Ballot) -> bool {
        self.0 & Self::get_bit(view, ballot) != 0
    }

    fn iter(self) -> impl Iterator<Item = (View, Ballot)> {
        iter_all_votes().filter(move |(view, ballot)| self.contains(*view, *ballot))
    }

    fn has_conflict(self) -> bool {
        self.iter().any(|(view, ballot)| self.conflicts_with(view, ballot))
    }

    fn conflicts_with(self, view: View, ballot: Ballot) -> bool {
        let opposite = match ballot {
            Ballot::NotarizeFirst => Ballot::NotarizeSecond,
            Ballot::NotarizeSecond => Ballot::NotarizeFirst,
            Ballot::Nullify => Ballot::Finalize,
            Ballot::Finalize => Ballot::Nullify,
        };
        self.contains(view, opposite)
    }
}

fn iter_all_votes() -> impl Iterator<Item = (View, Ballot)> {
    (1..=VIEW_COUNT as u64).flat_map(|view| BALLOTS.map(|ballot| (View(view), ballot)))
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Member {
    rules: VotingRules,
    /// The rules as a restart would rebuild them from the vote log.
    disk: VotingRules,
    /// Everything that the member ever sent.
    signed: VoteSet,
    answers: [Option<MemberState>; HONEST_COUNT],
    remaining_restart_count: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    members: [Member; HONEST_COUNT],
    has_voted_after_disk_loss: bool,
    /// An earlier disk of member 0.
    backup: Option<VotingRules>,
    is_rollback_known: bool,
    /// Whether member 0 has resumed from its log since `is_rollback_known`.
    has_stalled: bool,
    /// Member 0's first vote since `is_rollback_known` that conflicts with an earlier one.
    informed_conflict: Option<Ballot>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Action {
    Sign(View, Ballot),
    LearnCertificate(View),
    Restart(DiskState),
    ReceiveAnswer { sender: usize },
    DetectStall,
    TakeBackup,
    ReceiveOwnVote(View, Ballot),
}

struct RulesModel {
    bug: Option<PlantedBug>,
    restart_counts: [u8; HONEST_COUNT],
    /// The votes that member 0 may sign.
    ballots: &'static [Ballot],
    has_partial_rollback: bool,
    has_restart_rule: bool,
}

impl State {
    fn is_certified(&self, view: View) -> bool {
        let has_signed =
            |member: &&Member| BALLOTS.iter().any(|ballot| member.signed.contains(view, *ballot));
        self.members.iter().filter(has_signed).count() + 1 >= QUORUM_SIZE
    }

    fn list_actions(&self, index: usize, ballots: &[Ballot]) -> Vec<Action> {
        let Member { rules, answers, signed, .. } = &self.members[index];
        let mut actions = Vec::new();
        for (view, ballot) in iter_all_votes() {
            let is_modeled = ballots.contains(&ballot)
                && (ballot != Ballot::NotarizeSecond
                    || signed.contains(view, Ballot::NotarizeFirst));
            if is_modeled && rules.can_sign(ballot.get_kind(), view) {
                actions.push(Action::Sign(view, ballot));
            }
            if ballot == Ballot::Nullify && view >= rules.get_view() && self.is_certified(view) {
                actions.push(Action::LearnCertificate(view));
            }
        }
        if !rules.is_voting() {
            let senders = (0..HONEST_COUNT).filter(|sender| *sender != index);
            let senders =
                senders.filter(|sender| answers[*sender].is_none_or(|answer| !answer.is_voting));
            actions.extend(senders.map(|sender| Action::ReceiveAnswer { sender }));
            actions.push(Action::DetectStall);
        }
        actions
    }
}

impl RulesModel {
    fn has_bug(&self, bug: PlantedBug) -> bool {
        self.bug == Some(bug)
    }

    fn sign_vote(&self, member: &mut Member, view: View, ballot: Ballot) {
        member.rules.record_vote(ballot.get_kind(), view);
        member.signed.0 |= VoteSet::get_bit(view, ballot);
        if !self.has_bug(PlantedBug::VoteBeforeSync) {
            member.disk.record_certificate(member.rules.get_state().certified_view);
            member.disk.record_vote(ballot.get_kind(), view);
        }
    }

    fn restart_member(&self, member: &mut Member, disk: DiskState) {
        if matches!(disk, DiskState::Empty | DiskState::ProvablyOld) {
            let is_complete =
                disk == DiskState::ProvablyOld || self.has_bug(PlantedBug::EmptyLogIsTrusted);
            member.disk = VotingRules::new(QUORUM_SIZE, is_complete);
        }
        if disk == DiskState::ProvablyOld
            && !self.has_bug(PlantedBug::EvidenceIsIgnored)
            // The oldest signature suffices: the evidence need not reveal the newest.
            && let Some((view, _)) = member.signed.iter().next()
        {
            member.disk.record_missing_vote(view);
        }
        (member.rules, member.answers) = (member.disk.clone(), [None; HONEST_COUNT]);
    }

    fn list_rollback_actions(&self, state: &State) -> Vec<Action> {
        let Member { rules, signed, remaining_restart_count, .. } = &state.members[0];
        let missing =
            signed.iter().filter(|(view, ballot)| rules.is_vote_missing(ballot.get_kind(), *view));
        let mut actions: Vec<_> =
            missing.map(|(view, ballot)| Action::ReceiveOwnVote(view, ballot)).collect();
        match (&state.backup, *remaining_restart_count) {
            (_, 0) => {}
            (Some(_), _) => actions.push(Action::Restart(DiskState::Backup)),
            (None, count) if count == self.restart_counts[0] => actions.push(Action::TakeBackup),
            (None, _) => {}
        }
        actions
    }

    fn receive_own_vote(&self, member: &mut Member, view: View) {
        let had_floor = member.rules.has_floor();
        let has_gap = member.rules.has_signed_above(view);
        for rules in [&mut member.rules, &mut member.disk] {
            match has_gap {
                true if self.has_bug(PlantedBug::GapIsIgnored) => {}
                true => rules.record_gap(view),
                false => rules.record_missing_vote(view),
            }
        }
        if had_floor && !member.rules.has_floor() {
            member.answers = [None; HONEST_COUNT];
        }
    }

    fn create_answer(&self, sender: &Member) -> MemberState {
        let mut answer = sender.rules.get_state();
        answer.is_voting |= self.has_bug(PlantedBug::RecoveringNodeClaimsToVote);
        if !answer.is_voting && !self.has_partial_rollback {
            // Only the count of such answers matters, and the lowest claim is the easiest to confirm.
            answer.certified_view = View(0);
        }
        if self.has_bug(PlantedBug::FloorOneViewLower) {
            answer.certified_view.0 = answer.certified_view.0.saturating_sub(1);
        }
        answer
    }
}

/// The Byzantine member's most harmful answer.
const FALSE_ANSWER: MemberState = MemberState { certified_view: View(0), is_voting: true };

impl Model for RulesModel {
    type State = State;
    type Action = (usize, Action);

    /// Every member has resumed from a new log.
    fn init_states(&self) -> Vec<State> {
        let disk = VotingRules::new(QUORUM_SIZE, true);
        let mut rules = disk.clone();
        rules.apply_answers(&[FALSE_ANSWER; QUORUM_SIZE - 1], true);
        let members = self.restart_counts.map(|remaining_restart_count| Member {
            rules: rules.clone(),
            disk: disk.clone(),
            signed: VoteSet::default(),
            answers: [None; HONEST_COUNT],
            remaining_restart_count,
        });
        vec![State {
            members,
            has_voted_after_disk_loss: false,
            backup: None,
            is_rollback_known: false,
            has_stalled: false,
            informed_conflict: None,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for index in 0..HONEST_COUNT {
            let ballots = if index == 0 { self.ballots } else { &[Ballot::Nullify] };
            actions.extend(
                state.list_actions(index, ballots).into_iter().map(|action| (index, action)),
            );
            let can_restart = state.members[index].remaining_restart_count > 0;
            if self.has_partial_rollback {
                actions.extend(can_restart.then_some((index, Action::Restart(DiskState::Intact))));
            } else if can_restart {
                let disks = [DiskState::Intact, DiskState::Empty, DiskState::ProvablyOld];
                // To its peers, a member with a provably old disk acts as one with an empty disk.
                let disks =
                    disks.into_iter().filter(|disk| index == 0 || *disk != DiskState::ProvablyOld);
                actions.extend(disks.map(|disk| (index, Action::Restart(disk))));
            }
        }
        if self.has_partial_rollback {
            actions.extend(self.list_rollback_actions(state).into_iter().map(|action| (0, action)));
        }
    }

    fn next_state(&self, previous: &State, (index, action): Self::Action) -> Option<State> {
        let mut state = previous.clone();
        let member = &mut state.members[index];
        match action {
            Action::Sign(view, ballot) => {
                if state.is_rollback_known
                    && index == 0
                    && member.signed.conflicts_with(view, ballot)
                {
                    state.informed_conflict.get_or_insert(ballot);
                }
                self.sign_vote(member, view, ballot);
                state.has_voted_after_disk_loss |= member.rules.get_binding_floor() > View(0);
            }
            Action::LearnCertificate(view) => member.rules.record_certificate(view),
            Action::Restart(disk) => {
                if let Some(backup) = state.backup.take_if(|_| disk == DiskState::Backup) {
                    member.disk = backup;
                }
                self.restart_member(member, disk);
                member.remaining_restart_count -= 1;
            }
            Action::ReceiveAnswer { sender } => {
                member.answers[sender] = Some(self.create_answer(&previous.members[sender]));
            }
            Action::DetectStall => state.has_stalled |= state.is_rollback_known && index == 0,
            Action::TakeBackup => state.backup = Some(member.disk.clone()),
            Action::ReceiveOwnVote(view, _) => {
                self.receive_own_vote(member, view);
                state.is_rollback_known = true;
            }
        }
        let mut answers: Vec<_> = member.answers.into_iter().flatten().collect();
        // By symmetry, the answer of an honest fourth member is the last to be confirmed.
        let confirmed = answers.iter().filter(|it| it.certified_view < member.rules.get_view());
        if !self.has_partial_rollback || confirmed.count() == HONEST_COUNT - 1 {
            answers.push(FALSE_ANSWER);
        }
        member.rules.apply_answers(&answers, action == Action::DetectStall);
        if self.has_restart_rule && index == 0 && action == Action::DetectStall {
            let views: Vec<_> = (member.answers.iter().zip(&previous.members))
                .filter_map(|(answer, sender)| {
                    let view = answer.filter(|answer| answer.is_voting)?.certified_view;
                    let has_nullified =
                        sender.signed.iter().any(|vote| vote == (view.next(), Ballot::Nullify));
                    (has_nullified || self.has_bug(PlantedBug::RestartBeforeNullify))
                        .then_some(view)
                })
                .collect();
            member.rules.apply_restart(&views, HONEST_COUNT - 1);
        }
        member.disk.record_binding_floor(member.rules.get_binding_floor());
        if member.rules.is_voting() {
            member.answers = [None; HONEST_COUNT];
        }
        if member.remaining_restart_count == 0 {
            // The disk is never read again, so states that differ only there are equivalent.
            member.disk = VotingRules::new(QUORUM_SIZE, true);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        if self.has_restart_rule {
            return vec![
                Property::<Self>::always(RESTART_PROPERTY, |_, state| {
                    let [restarted, survivors @ ..] = &state.members;
                    let signed = restarted.signed;
                    signed
                        .iter()
                        .filter(|(view, ballot)| signed.conflicts_with(*view, *ballot))
                        .all(|(view, ballot)| {
                            OUTCOME_BALLOTS.contains(&ballot)
                                && survivors
                                    .iter()
                                    .all(|it| it.signed.contains(view, Ballot::Nullify))
                        })
                }),
                Property::<Self>::sometimes("nullifies a lost finalize", |_, state| {
                    state.members[0].signed.has_conflict()
                }),
            ];
        }
        if self.has_partial_rollback {
            let mut properties = vec![Property::<Self>::always(INFORMED_PROPERTY, |_, state| {
                state.informed_conflict.is_none_or(|it| it == Ballot::Nullify && state.has_stalled)
            })];
            if self.ballots == OUTCOME_BALLOTS {
                properties
                    .push(Property::<Self>::sometimes("nullifies a lost finalize", |_, state| {
                        state.informed_conflict.is_some()
                    }));
            }
            return properties;
        }
        let mut properties = vec![Property::<Self>::always("no conflicting votes", |_, state| {
            !state.members[0].signed.has_conflict()
        })];
        if self.bug.is_none() {
            properties.push(Property::<Self>::sometimes("votes after disk loss", |_, state| {
                state.has_voted_after_disk_loss
            }));
        }
        properties
    }
}

const INFORMED_PROPERTY: &str =
    "after evidence, only a stall causes a conflict, and only a nullify";
const RESTART_PROPERTY: &str = "a conflict is only in a view that every survivor has nullified";
const NOTARIZE_BALLOTS: &[Ballot] = &[Ballot::NotarizeFirst, Ballot::NotarizeSecond];
const OUTCOME_BALLOTS: &[Ballot] = &[Ballot::Nullify, Ballot::Finalize];

#[test]
fn rules_allow_no_conflicting_votes() {
    for (restart_counts, ballots) in [
        ([1, 0, 0], &BALLOTS[..]),
        ([2, 0, 0], NOTARIZE_BALLOTS),
        ([2, 0, 0], OUTCOME_BALLOTS),
        ([1, 1, 0], NOTARIZE_BALLOTS),
        ([1, 1, 0], OUTCOME_BALLOTS),
    ] {
        let model = RulesModel {
            bug: None,
            restart_counts,
            ballots,
            has_partial_rollback: false,
            has_restart_rule: false,
        };
        let checker = model.checker().threads(4).spawn_dfs().join();
        println!(
            "{restart_counts:?} restarts, {ballots:?}: {} states",
            checker.unique_state_count()
        );
        checker.assert_properties();
    }
}

#[test]
fn model_finds_each_planted_bug() {
    for bug in [
        PlantedBug::FloorOneViewLower,
        PlantedBug::RecoveringNodeClaimsToVote,
        PlantedBug::EmptyLogIsTrusted,
        PlantedBug::VoteBeforeSync,
        PlantedBug::EvidenceIsIgnored,
    ] {
        let model = RulesModel {
            bug: Some(bug),
            restart_counts: [1, 1, 0],
            ballots: NOTARIZE_BALLOTS,
            has_partial_rollback: false,
            has_restart_rule: false,
        };
        let checker = model.checker().spawn_bfs().join();
        println!("{bug:?}: {} states", checker.unique_state_count());
        checker.assert_any_discovery("no conflicting votes");
    }
}

#[test]
fn evidence_of_a_partial_rollback_prevents_conflicts() {
    for (restart_counts, ballots) in
        [([1, 0, 0], &BALLOTS[..3]), ([1, 0, 0], OUTCOME_BALLOTS), ([2, 0, 0], OUTCOME_BALLOTS)]
    {
        let model = RulesModel {
            bug: None,
            restart_counts,
            ballots,
            has_partial_rollback: true,
            has_restart_rule: false,
        };
        let checker = model.checker().threads(4).spawn_dfs().join();
        println!(
            "{restart_counts:?} restarts, {ballots:?}: {} states",
            checker.unique_state_count()
        );
        checker.assert_properties();
    }
}

#[test]
fn model_finds_the_conflict_if_a_gap_is_ignored() {
    let (bug, ballots) = (Some(PlantedBug::GapIsIgnored), &BALLOTS[..3]);
    let model = RulesModel {
        bug,
        restart_counts: [1, 0, 0],
        ballots,
        has_partial_rollback: true,
        has_restart_rule: false,
    };
    let checker = model.checker().spawn_bfs().join();
    println!("{:?}", checker.assert_any_discovery(INFORMED_PROPERTY).into_actions());
}

#[test]
fn a_restart_causes_no_conflict_in_a_view_that_can_be_finalized() {
    let create_model = |bug| RulesModel {
        bug,
        restart_counts: [1, 0, 0],
        ballots: &BALLOTS,
        has_partial_rollback: false,
        has_restart_rule: true,
    };
    create_model(None).checker().threads(4).spawn_dfs().join().assert_properties();
    let checker = create_model(Some(PlantedBug::RestartBeforeNullify)).checker().spawn_bfs().join();
    checker.assert_any_discovery(RESTART_PROPERTY);
}
