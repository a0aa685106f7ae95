//! An exhaustive model of the proof, for the last views of one validator epoch.
//!
//! Member 0 loses its vote log at any time, members 1 and 2 are honest, and member 3 signs and
//! answers anything. An honest member leaves each view with a finalize vote.

use bexley_types::{Timestamp, View};
use stateright::{Checker, Model, Property};

use super::{find_quorum_view, is_after_query, is_within_epoch};

const LAST_VIEW: u64 = 2;
const QUORUM_SIZE: usize = 3;
const NO_LOST_VOTE: &str = "a trusted log lacks no vote";

#[derive(Clone, Default, Debug, PartialEq, Eq, Hash)]
struct State {
    /// Of members 0 to 2.
    views: [u64; 3],
    /// By view: 0 for a block from before the loss, and 1 for a later one.
    timestamps: Vec<Timestamp>,
    has_voted_in_next_epoch: bool,
    has_lost_log: bool,
    /// Of members 1 to 3.
    answers: [Option<View>; 3],
    proof_timestamp: Option<Timestamp>,
}

impl State {
    fn is_final(&self, view: u64) -> bool {
        1 + self.views.iter().filter(|it| **it > view).count() >= QUORUM_SIZE
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Action {
    Finalize(usize),
    VoteInNextEpoch,
    LoseLog,
    Answer(usize, View),
    Execute(View, Timestamp),
}

#[derive(Clone, Copy, Default)]
struct ProofModel {
    /// Once the epoch has ended, anyone can answer and sign for all its members.
    has_stolen_keys: bool,
    /// Member 0 dates its query before every block.
    has_slow_clock: bool,
    lacks_one_answer: bool,
    ignores_handover: bool,
}

impl ProofModel {
    fn trusts_log(&self, state: &State) -> bool {
        state.is_final(LAST_VIEW)
            && state.proof_timestamp.is_some_and(|timestamp| {
                self.ignores_handover
                    || is_within_epoch(timestamp, state.timestamps[LAST_VIEW as usize])
            })
    }
}

impl Model for ProofModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((0..3).filter(|it| state.views[*it] <= LAST_VIEW).map(Action::Finalize));
        if !state.has_lost_log {
            actions.extend(state.is_final(LAST_VIEW).then_some(Action::VoteInNextEpoch));
            return actions.push(Action::LoseLog);
        }
        let can_forge = self.has_stolen_keys && state.is_final(LAST_VIEW);
        for view in 0..=LAST_VIEW + 1 {
            for index in (0..3).filter(|index| state.answers[*index].is_none()) {
                if can_forge || state.views.get(index + 1).is_none_or(|it| *it == view) {
                    actions.push(Action::Answer(index, View(view)));
                }
            }
            for timestamp in [0, 1].map(Timestamp) {
                if can_forge
                    || (state.is_final(view) && state.timestamps[view as usize] == timestamp)
                {
                    actions.push(Action::Execute(View(view), timestamp));
                }
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Finalize(member) => {
                state.views[member] += 1;
                if state.timestamps.len() < state.views[member] as usize {
                    state.timestamps.push(Timestamp(state.has_lost_log.into()));
                }
            }
            Action::VoteInNextEpoch => state.has_voted_in_next_epoch = true,
            Action::LoseLog => state.has_lost_log = true,
            Action::Answer(index, view) => state.answers[index] = Some(view),
            Action::Execute(view, timestamp) => {
                let views = state.answers.into_iter().flatten().collect();
                let quorum_size = QUORUM_SIZE - usize::from(self.lacks_one_answer);
                let started_at = Timestamp((!self.has_slow_clock).into());
                if is_after_query(
                    (find_quorum_view(views, quorum_size), started_at),
                    (view, timestamp),
                ) {
                    state.proof_timestamp.get_or_insert(timestamp);
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_LOST_VOTE, |model, state| {
                !(state.has_voted_in_next_epoch && model.trusts_log(state))
            }),
            Property::<Self>::sometimes("trusts a new log", Self::trusts_log),
        ]
    }
}

#[test]
fn the_proof_holds_with_a_wrong_clock_or_with_stolen_retired_keys() {
    for (has_slow_clock, has_stolen_keys) in [(false, false), (true, false), (false, true)] {
        let model = ProofModel { has_slow_clock, has_stolen_keys, ..Default::default() };
        model.checker().spawn_bfs().join().assert_properties();
    }
}

#[test]
fn the_proof_needs_the_quorum_and_the_handover() {
    for model in [
        ProofModel { has_slow_clock: true, lacks_one_answer: true, ..Default::default() },
        ProofModel { has_stolen_keys: true, ignores_handover: true, ..Default::default() },
    ] {
        model.checker().spawn_bfs().join().assert_any_discovery(NO_LOST_VOTE);
    }
}
