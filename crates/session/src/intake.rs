//! The submissions that wait for the client's processor time.
//!
//! A busy client can hold a million of them. Each is examined for overtaking once, so that no step's
//! duration depends on the queue's length. See `journal/sdk-under-overload.md`.

use std::collections::{VecDeque, hash_map::Entry};

use bexley_types::AccountId;
use foldhash::HashMap;

use crate::{
    Submission,
    conflicts::{ConflictIndex, Overtaking, OvertakingRule},
};

pub struct Intake<Caller> {
    /// `None` replaces a cancel that has passed. The first is not `None`.
    slots: VecDeque<Option<Submission<Caller>>>,
    submission_count: usize,
    /// How many slots have been removed.
    first_position: usize,
    /// `examined` holds the submissions of this many slots.
    examined_slot_count: usize,
    examined: ExaminedRequests,
    /// The positions of the examined cancels that only requests with a session hold back, ascending.
    waiting_positions: VecDeque<usize>,
}

#[derive(Default)]
struct ExaminedRequests {
    counts: HashMap<AccountId, usize>,
    sessionless: ConflictIndex,
}

impl ExaminedRequests {
    fn add_submission<Caller>(&mut self, submission: &Submission<Caller>) {
        let request = &submission.request.request;
        *self.counts.entry(request.account).or_default() += 1;
        if request.get_session().is_none() {
            self.sessionless.add_request(request);
        }
    }

    fn remove_submission<Caller>(&mut self, submission: &Submission<Caller>) {
        let request = &submission.request.request;
        if let Entry::Occupied(mut count) = self.counts.entry(request.account) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        if request.get_session().is_none() {
            self.sessionless.remove_request(request);
        }
    }
}

impl<Caller> Intake<Caller> {
    pub fn new() -> Self {
        Self {
            slots: VecDeque::new(),
            submission_count: 0,
            first_position: 0,
            examined_slot_count: 0,
            examined: ExaminedRequests::default(),
            waiting_positions: VecDeque::new(),
        }
    }

    pub fn count_submissions(&self) -> usize {
        self.submission_count
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn get_oldest(&self) -> Option<&Submission<Caller>> {
        self.slots.front()?.as_ref()
    }

    pub fn push_submission(&mut self, submission: Submission<Caller>) {
        self.slots.push_back(Some(submission));
        self.submission_count += 1;
    }

    pub fn pop_oldest(&mut self) -> Option<Submission<Caller>> {
        let oldest = (!self.is_empty()).then(|| self.take_submission(0));
        self.remove_empty_slots();
        oldest
    }

    fn take_submission(&mut self, index: usize) -> Submission<Caller> {
        let submission = self.slots[index].take().expect("the slot holds a submission");
        self.submission_count -= 1;
        if index < self.examined_slot_count {
            self.examined.remove_submission(&submission);
        }
        submission
    }

    fn remove_empty_slots(&mut self) {
        while self.slots.pop_front_if(|slot| slot.is_none()).is_some() {
            self.waiting_positions.pop_front_if(|position| *position == self.first_position);
            self.first_position += 1;
            self.examined_slot_count = self.examined_slot_count.saturating_sub(1);
        }
    }

    /// Removes and returns the cancels that may pass all that precedes them. One without a session
    /// passes only other accounts' requests.
    pub fn extract_passing_cancels(&mut self, rule: OvertakingRule) -> Vec<Submission<Caller>> {
        let passes_sessions = |slot: &Option<_>| {
            slot.as_ref().is_some_and(|it| rule.classify_submission(it) == Overtaking::Sessions)
        };
        let mut cancels = Vec::new();
        while let Some(position) = (self.waiting_positions)
            .pop_front_if(|position| passes_sessions(&self.slots[*position - self.first_position]))
        {
            cancels.push(self.take_submission(position - self.first_position));
        }
        for index in self.examined_slot_count..self.slots.len() {
            let submission = self.slots[index].as_ref().expect("only an examined slot is empty");
            let request = &submission.request.request;
            let is_cancel = request.is_cancel_only();
            let passes_sessionless = is_cancel
                && request.get_session().is_some()
                && self.examined.sessionless.permits_overtaking(request, Overtaking::Unrelated);
            if (is_cancel && !self.examined.counts.contains_key(&request.account))
                || (passes_sessionless && passes_sessions(&self.slots[index]))
            {
                cancels.push(self.take_submission(index));
            } else {
                self.examined.add_submission(submission);
                self.waiting_positions
                    .extend(passes_sessionless.then_some(self.first_position + index));
            }
        }
        self.examined_slot_count = self.slots.len();
        self.remove_empty_slots();
        cancels
    }
}
