//! An exhaustive model of the chain that pipelined votes certify (rules 12 and 13), with three honest
//! members and one Byzantine member. `pipeline_recovery_model` shows that restarts and lost disks
//! preserve what it relies on: no member signs two conflicting votes.
//!
//! The Byzantine member has signed every vote and proposes any block, so two honest votes make a
//! certificate. Any certificate may reach any member at any time, and any timer may expire. A member may
//! take any view as its current one, which is more than a restart allows.
//!
//! The property is that each notarized block, in or above the view of a finalized block, descends from
//! that block. Each initial state selects that view, and only there do leaders propose two children of one
//! parent. By symmetry, members 0 and 1 finalize it, so a state in which they cannot is not explored.

use bexley_consensus::{VoteKind, VotingRules, WIDE_AREA_LOOKAHEAD};
use bexley_types::View;
use stateright::{Checker, Model, Property};

const HONEST_COUNT: usize = 3;
/// The views that one nullification covers, and one for the block that follows it.
const MAX_VIEW_COUNT: usize = WIDE_AREA_LOOKAHEAD as usize + 2;
const NO_FORK: &str = "each later notarized block descends from the finalized one";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PlantedBug {
    /// A vote above the current view takes any block of the previous view as its parent.
    AnyParentAhead,
    /// A member finalizes a view that its nullify vote covers.
    FinalizesCoveredView,
    /// A nullification is taken to cover one view more than its votes do.
    CoverOneViewLonger,
}

/// A block with its ancestors: for each view, 0 if the chain skips it, or else the block's variant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Branch([u8; MAX_VIEW_COUNT + 1]);

impl Branch {
    fn get_view(self) -> usize {
        self.0.iter().rposition(|variant| *variant != 0).unwrap_or(0)
    }

    fn create_child(mut self, view: usize, variant: u8) -> Self {
        self.0[view] = variant;
        self
    }

    fn is_descendant_of(self, ancestor: Self) -> bool {
        self.0[..=ancestor.get_view()] == ancestor.0[..=ancestor.get_view()]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Votes {
    /// By view.
    notarized: [Option<Branch>; MAX_VIEW_COUNT + 1],
    nullified: [bool; MAX_VIEW_COUNT + 1],
    finalized: Option<Branch>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// Members 0 and 1 are sorted by their votes. No member's rules hold a certificate.
    members: [(Votes, VotingRules); HONEST_COUNT],
    final_view: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Ballot {
    Notarize(Branch),
    Nullify(usize),
    Finalize(Branch),
}

impl Ballot {
    fn get_kind_and_view(self) -> (VoteKind, View) {
        let (kind, view) = match self {
            Self::Notarize(block) => (VoteKind::Notarize, block.get_view()),
            Self::Nullify(view) => (VoteKind::Nullify, view),
            Self::Finalize(block) => (VoteKind::Finalize, block.get_view()),
        };
        (kind, View(view as u64))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Action {
    index: usize,
    ballot: Ballot,
}

impl State {
    fn has_quorum(&self, has_signed: impl Fn(&Votes) -> bool) -> bool {
        self.members.iter().filter(|(votes, _)| has_signed(votes)).count() >= 2
    }

    fn iter_proposed(&self, view: usize) -> impl Iterator<Item = Branch> {
        self.members.iter().filter_map(move |(votes, _)| votes.notarized[view])
    }

    /// The anchor counts as notarized in view 0.
    fn find_notarized(&self, view: usize) -> Option<Branch> {
        let is_notarized =
            |block: &Branch| self.has_quorum(|it| it.notarized[view] == Some(*block));
        self.iter_proposed(view).find(is_notarized).or((view == 0).then(Branch::default))
    }

    fn find_finalized(&self) -> Option<Branch> {
        let mut blocks = self.members.iter().filter_map(|(votes, _)| votes.finalized);
        blocks.find(|block| self.has_quorum(|votes| votes.finalized == Some(*block)))
    }

    fn has_fork(&self) -> bool {
        self.find_finalized().is_some_and(|finalized| {
            let mut notarized =
                (self.final_view..=MAX_VIEW_COUNT).filter_map(|view| self.find_notarized(view));
            notarized.any(|block| !block.is_descendant_of(finalized))
        })
    }
}

struct PipelineModel {
    lookahead: usize,
    view_count: usize,
    bug: Option<PlantedBug>,
}

impl PipelineModel {
    /// Yields the last view that each nullification covers, with its first view.
    fn iter_nullifications(&self, state: &State) -> impl Iterator<Item = (usize, usize)> {
        let excess = usize::from(self.bug == Some(PlantedBug::CoverOneViewLonger));
        let views = (1..=self.view_count).filter(|view| state.has_quorum(|it| it.nullified[*view]));
        views.map(move |view| {
            let rules = &state.members[0].1;
            let last_view = rules.compute_last_covered_view(VoteKind::Nullify, View(view as u64));
            (view, last_view.0 as usize + excess)
        })
    }

    fn is_nullified(&self, state: &State, view: usize) -> bool {
        self.iter_nullifications(state).any(|(first, last)| (first..=last).contains(&view))
    }

    /// Lists what the checks outside `VotingRules` allow a member with `votes` in `current_view`.
    fn list_ballots(&self, state: &State, votes: &Votes, current_view: usize) -> Vec<Ballot> {
        let mut parents = Vec::new();
        for parent_view in (0..current_view).rev() {
            parents.extend(state.find_notarized(parent_view).map(|block| (block, current_view)));
            if !self.is_nullified(state, parent_view) {
                break;
            }
        }
        for view in current_view..self.view_count {
            let is_known = |block: &Branch| {
                votes.notarized[view] == Some(*block)
                    || self.bug == Some(PlantedBug::AnyParentAhead)
            };
            parents.extend(state.iter_proposed(view).filter(is_known).map(|it| (it, view + 1)));
        }
        // A later nullification lets no block of the model skip a view.
        let is_useful = current_view + self.lookahead < self.view_count;
        let mut ballots = Vec::from_iter(is_useful.then_some(Ballot::Nullify(current_view)));
        for (parent, view) in parents {
            // By symmetry, the first vote in a view is for variant 1.
            let has_variants =
                view == state.final_view && state.iter_proposed(view).next().is_some();
            let variants = 1..=1 + u8::from(has_variants);
            ballots.extend(variants.map(|it| Ballot::Notarize(parent.create_child(view, it))));
        }
        ballots.extend(state.find_notarized(state.final_view).map(Ballot::Finalize));
        ballots
    }

    fn can_sign(&self, rules: &VotingRules, current_view: usize, ballot: Ballot) -> bool {
        let mut rules = rules.clone();
        rules.record_certificate(View(current_view as u64 - 1));
        let (kind, view) = ballot.get_kind_and_view();
        let ignores_cover =
            kind == VoteKind::Finalize && self.bug == Some(PlantedBug::FinalizesCoveredView);
        rules.can_sign(kind, view) || ignores_cover && rules.with_lookahead(0).can_sign(kind, view)
    }
}

impl Model for PipelineModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut rules = VotingRules::new(3, true).with_lookahead(self.lookahead as u64);
        rules.skip_recovery();
        let members = [(); HONEST_COUNT].map(|()| (Votes::default(), rules.clone()));
        let create_state = |final_view| State { members: members.clone(), final_view };
        (1..self.view_count).map(create_state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, (votes, rules)) in state.members.iter().enumerate() {
            for current_view in 1..=self.view_count {
                let ballots = self.list_ballots(state, votes, current_view).into_iter();
                let allowed = ballots.filter(|ballot| {
                    (index < 2 || !matches!(ballot, Ballot::Finalize(_)))
                        && self.can_sign(rules, current_view, *ballot)
                });
                actions.extend(allowed.map(|ballot| Action { index, ballot }));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let (votes, rules) = &mut state.members[action.index];
        let (kind, view) = action.ballot.get_kind_and_view();
        rules.record_vote(kind, view);
        match action.ballot {
            Ballot::Notarize(block) => votes.notarized[block.get_view()] = Some(block),
            Ballot::Nullify(view) => votes.nullified[view] = true,
            Ballot::Finalize(block) => votes.finalized = Some(block),
        }
        let finalize_vote = Ballot::Finalize(Branch::default().create_child(state.final_view, 1));
        let may_finalize = action.index == 2
            || votes.finalized.is_some()
            || self.can_sign(rules, self.view_count, finalize_vote);
        state.members[..2].sort_by_key(|(votes, _)| *votes);
        may_finalize.then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![Property::<Self>::always(NO_FORK, |_, state| !state.has_fork())];
        if self.bug.is_none() {
            properties.push(Property::<Self>::sometimes(
                "votes before the parent's notarization",
                |_, state| {
                    state.iter_proposed(2).any(|block| block.0[1] != 0)
                        && state.find_notarized(1).is_none()
                },
            ));
        }
        if self.bug.is_none() && self.view_count > self.lookahead + 2 {
            properties.push(Property::<Self>::sometimes(
                "finalizes a block that skips a notarized one",
                |_, state| {
                    state.find_finalized().is_some_and(|block| block.0[1] == 0)
                        && state.find_notarized(1).is_some()
                },
            ));
        }
        properties
    }
}

fn check_model(lookahead: usize, view_count: usize) {
    let model = PipelineModel { lookahead, view_count, bug: None };
    let checker = model.checker().threads(4).spawn_dfs().join();
    println!("lookahead {lookahead}, {view_count} views: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn pipelined_votes_certify_no_fork() {
    check_model(WIDE_AREA_LOOKAHEAD as usize, MAX_VIEW_COUNT);
    check_model(3, 5);
    check_model(2, 4);
    check_model(1, 4);
}

#[test]
fn pipeline_model_finds_each_planted_bug() {
    for bug in [
        PlantedBug::AnyParentAhead,
        PlantedBug::FinalizesCoveredView,
        PlantedBug::CoverOneViewLonger,
    ] {
        let model = PipelineModel { lookahead: 1, view_count: 4, bug: Some(bug) };
        let checker = model.checker().spawn_dfs().join();
        println!("{bug:?}: {} states", checker.unique_state_count());
        checker.assert_any_discovery(NO_FORK);
    }
}
