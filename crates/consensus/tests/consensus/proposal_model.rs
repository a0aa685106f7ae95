//! An exhaustive model of rules 9 and 10, for one member that leads every view.
//!
//! Any certificate may arrive at any time. Votes become durable in order, and a crash loses the
//! others. Each start resumes from the log at once, which is the most that rule 6 allows. `model`
//! covers lost logs, because a proposal needs the permission for a notarize vote.

use bexley_consensus::{MemberState, VoteKind, VotingRules, compute_proposal_limit};
use bexley_types::View;
use stateright::{Checker, Model, Property};

const VIEW_COUNT: u64 = 4;
const ONE_PROPOSAL: &str = "one proposal per view";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PlantedBug {
    ProposesInTheViewAfterItsLog,
    ProposalWaitsForNoSync,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    rules: VotingRules,
    /// The rules as a replay of the durable votes would rebuild them.
    disk: VotingRules,
    /// Oldest first, each with whether its proposal is still unsent.
    unsynced_votes: Vec<(VoteKind, View, bool)>,
    /// Of the last vote whose sync this process has seen.
    durable_view: View,
    /// By view.
    proposal_counts: [u8; VIEW_COUNT as usize + 1],
    has_proposed_early: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Action {
    LearnCertificate(View),
    Sign(VoteKind, View),
    Propose,
    SyncOldestVote,
    Crash,
}

struct ProposalModel(Option<PlantedBug>);

impl ProposalModel {
    fn start_process(&self, disk: &VotingRules) -> VotingRules {
        let mut rules = disk.clone();
        if self.0 != Some(PlantedBug::ProposesInTheViewAfterItsLog) {
            rules.finish_replay();
        }
        rules.apply_answers(&[MemberState { certified_view: View(0), is_voting: false }; 2], true);
        rules
    }
}

impl Model for ProposalModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let disk = VotingRules::new(3, true);
        vec![State {
            rules: self.start_process(&disk),
            disk,
            unsynced_votes: Vec::new(),
            durable_view: View(0),
            proposal_counts: Default::default(),
            has_proposed_early: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let current_view = state.rules.get_view();
        actions.extend((current_view.0..VIEW_COUNT).map(View).map(Action::LearnCertificate));
        for view in (1..=VIEW_COUNT).map(View) {
            let kinds = [VoteKind::Notarize, VoteKind::Nullify, VoteKind::Finalize];
            let allowed = kinds.into_iter().filter(|kind| state.rules.can_sign(*kind, view));
            actions.extend(allowed.map(|kind| Action::Sign(kind, view)));
        }
        actions.extend(state.rules.can_propose(current_view).then_some(Action::Propose));
        actions.extend((!state.unsynced_votes.is_empty()).then_some(Action::SyncOldestVote));
        actions.push(Action::Crash);
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let current_view = state.rules.get_view();
        match action {
            Action::LearnCertificate(view) => state.rules.record_certificate(view),
            Action::Sign(kind, view) => {
                state.rules.record_vote(kind, view);
                state.unsynced_votes.push((kind, view, false));
            }
            Action::Propose => {
                state.rules.record_vote(VoteKind::Notarize, current_view);
                state.unsynced_votes.push((VoteKind::Notarize, current_view, true));
            }
            Action::SyncOldestVote => {
                let (kind, view, has_proposal) = state.unsynced_votes.remove(0);
                state.disk.record_vote(kind, view);
                state.durable_view = view;
                state.proposal_counts[view.0 as usize] += u8::from(has_proposal);
            }
            Action::Crash => {
                state.rules = self.start_process(&state.disk);
                (state.unsynced_votes, state.durable_view) = Default::default();
            }
        }
        for (_, view, has_proposal) in &mut state.unsynced_votes {
            let may_leave = *view <= compute_proposal_limit(state.durable_view)
                || self.0 == Some(PlantedBug::ProposalWaitsForNoSync);
            if may_leave && std::mem::take(has_proposal) {
                state.proposal_counts[view.0 as usize] += 1;
                state.has_proposed_early = true;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_PROPOSAL, |_, state| {
                state.proposal_counts.iter().all(|count| *count <= 1)
            }),
            Property::<Self>::sometimes("proposes early", |_, state| state.has_proposed_early),
        ]
    }
}

#[test]
fn no_crash_causes_a_second_proposal_in_a_view() {
    ProposalModel(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn proposal_model_finds_each_planted_bug() {
    for bug in [PlantedBug::ProposesInTheViewAfterItsLog, PlantedBug::ProposalWaitsForNoSync] {
        ProposalModel(Some(bug)).checker().spawn_bfs().join().assert_any_discovery(ONE_PROPOSAL);
    }
}
