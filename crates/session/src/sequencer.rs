//! Keeps each account's requests in order while many are in flight.
//!
//! The engine enforces the order of a session, so for its requests this only avoids `Superseded`.
//! Requests without a session header have no other protection.
//!
//! Safety: each attempt names its predecessors, and a matcher puts it in a batch only after them.
//! The requests form a chain, so every matcher's stream holds all earlier pending requests, and any
//! interleaving of streams executes them in order. An account can therefore move to another matcher
//! at any time, by resending its pending requests there. See `journal/account-order.md`.
//!
//! A copy of a request breaks that chain, because the matcher may know its ID from the original. So
//! the requests of each source that are no known copies form a second chain.
//!
//! Liveness: a refusal makes the matcher refuse the successors too. The account is then put on
//! hold, and once its attempts are answered, it resends from its oldest request (go-back-N).

use std::collections::{VecDeque, hash_map::Entry};

use bexley_types::{
    AccountId, Action,
    client_protocol::{MAX_PREDECESSOR_COUNT, compute_unacked_attempt_marker},
};
use foldhash::HashMap;

use crate::{
    RefusalReason,
    conflicts::{ConflictIndex, Overtaking},
    pending::{PendingRequest, Position},
    recent_ids::RecentIds,
};

#[derive(Clone, Copy)]
struct StartedRequest {
    call_id: u64,
    request_id: u64,
    source_id: Option<u64>,
    may_run_ahead: bool,
    /// Whether it is no known copy.
    is_original: bool,
    is_removed: bool,
}

/// One account's started requests, by ascending `call_id`. Its cancels end behind waiting orders, so a
/// removal only marks its entry, and moves none.
#[derive(Default)]
struct StartedRequests {
    /// Neither the first nor the last is removed, and at most half are.
    entries: VecDeque<StartedRequest>,
    removed_count: usize,
}

impl StartedRequests {
    /// Returns how many entries precede `call_id`. Answers concern the oldest, and attempts the newest.
    fn count_earlier(&self, call_id: u64) -> usize {
        match (self.entries.front(), self.entries.back()) {
            (Some(oldest), _) if oldest.call_id >= call_id => 0,
            (_, Some(newest)) if newest.call_id == call_id => self.entries.len() - 1,
            _ => self.entries.partition_point(|request| request.call_id < call_id),
        }
    }

    fn iter_earlier(&self, call_id: u64) -> impl DoubleEndedIterator<Item = &StartedRequest> {
        self.entries.range(..self.count_earlier(call_id)).filter(|request| !request.is_removed)
    }

    fn get_request_mut(&mut self, call_id: u64) -> &mut StartedRequest {
        let index = self.count_earlier(call_id);
        &mut self.entries[index]
    }

    fn remove_request(&mut self, call_id: u64) -> StartedRequest {
        let entry = self.get_request_mut(call_id);
        entry.is_removed = true;
        let request = *entry;
        self.removed_count += 1;
        while self.entries.pop_front_if(|it| it.is_removed).is_some()
            || self.entries.pop_back_if(|it| it.is_removed).is_some()
        {
            self.removed_count -= 1;
        }
        if 2 * self.removed_count > self.entries.len() {
            self.entries.retain(|it| !it.is_removed);
            self.removed_count = 0;
        }
        request
    }
}

/// Why an account's requests wait for the next resend.
enum Hold {
    /// A matcher did not take a request, and the attempts behind it may be unanswered.
    Draining { has_attempts: bool },
    /// An earlier request is not on its way to the account's matcher.
    Blocked,
    /// The current resend has reached no such request yet.
    Resuming,
}

#[derive(Default)]
pub struct Sequencer {
    /// The pending requests that have left the backlogs. No list is empty.
    started: HashMap<AccountId, StartedRequests>,
    recent_ids: RecentIds,
    /// The started requests that may not run ahead.
    ordered: ConflictIndex,
    /// Each with the last refusal that caused it.
    holds: HashMap<AccountId, (Hold, Option<RefusalReason>)>,
}

/// Appends the IDs of `earlier`, which is newest first, up to its first request that may not run ahead.
/// Returns that one, if any, or `None` if the IDs exceed `MAX_PREDECESSOR_COUNT`.
fn append_predecessors<'a>(
    request_ids: &mut Vec<u64>,
    earlier: impl Iterator<Item = &'a StartedRequest>,
) -> Option<Option<&'a StartedRequest>> {
    for request in earlier {
        if request_ids.len() == MAX_PREDECESSOR_COUNT {
            return None;
        }
        request_ids.push(request.request_id);
        if !request.may_run_ahead {
            return Some(Some(request));
        }
    }
    Some(None)
}

impl Sequencer {
    /// Sets `pending.position`.
    pub fn add_request<Caller>(
        &mut self,
        call_id: u64,
        pending: &mut PendingRequest<Caller>,
        overtaking: Overtaking,
    ) {
        let request = pending.get_request();
        // A schedule replaces the previous one, so schedules keep their order.
        let is_schedule = |action: &Action| {
            matches!(
                action,
                Action::ScheduleCancelAll { .. } | Action::ScheduleSessionCancel { .. }
            )
        };
        let may_run_ahead = self.ordered.permits_overtaking(request, overtaking)
            && !request.get_actions().iter().any(is_schedule);
        if !may_run_ahead {
            self.ordered.add_request(request);
        }
        let pending_keys = (self.started.iter()).flat_map(|(account, requests)| {
            requests.iter_earlier(u64::MAX).map(|it| (*account, it.request_id))
        });
        let (account, request_id) = (request.account, request.request_id);
        let is_original =
            self.recent_ids.insert_key((account, request_id), pending_keys, pending.started_at);
        let source_id = pending.submission.source_id;
        let started = StartedRequest {
            call_id,
            request_id,
            source_id,
            may_run_ahead,
            is_original,
            is_removed: false,
        };
        self.started.entry(account).or_default().entries.push_back(started);
        pending.position = if may_run_ahead { Position::Ahead } else { Position::InOrder };
    }

    /// Lets a cancel that was in order drop its predecessors.
    pub fn move_ahead<Caller>(&mut self, call_id: u64, pending: &mut PendingRequest<Caller>) {
        let requests =
            self.started.get_mut(&pending.get_account()).expect("the request has started");
        requests.get_request_mut(call_id).may_run_ahead = true;
        self.ordered.remove_request(pending.get_request());
        pending.position = Position::Ahead;
    }

    /// A later copy of a request that `has_failed` counts as an original.
    pub fn remove_request<Caller>(
        &mut self,
        call_id: u64,
        pending: &PendingRequest<Caller>,
        has_failed: bool,
    ) {
        let account = pending.get_account();
        let Entry::Occupied(mut requests) = self.started.entry(account) else {
            unreachable!("the request has started");
        };
        let started = requests.get_mut().remove_request(call_id);
        if requests.get().entries.is_empty() {
            requests.remove();
        }
        if started.is_original && has_failed {
            self.recent_ids.remove_key((account, started.request_id));
        }
        if !pending.is_ahead() {
            self.ordered.remove_request(pending.get_request());
        }
    }

    /// Yields the `call_id` of the account's started requests before `call_id`.
    pub fn iter_earlier(&self, account: AccountId, call_id: u64) -> impl Iterator<Item = u64> {
        let requests = self.started.get(&account).into_iter();
        requests.flat_map(move |it| it.iter_earlier(call_id)).map(|request| request.call_id)
    }

    pub fn has_successor(&self, account: AccountId, call_id: u64) -> bool {
        self.started
            .get(&account)
            .and_then(|it| it.entries.back())
            .is_some_and(|it| it.call_id > call_id)
    }

    /// Returns the ID of each chain's previous request that may not run ahead, and those of the cancels
    /// after it. Returns `None` while they exceed `MAX_PREDECESSOR_COUNT`.
    pub fn list_predecessor_ids<Caller>(
        &self,
        call_id: u64,
        pending: &PendingRequest<Caller>,
    ) -> Option<Vec<u64>> {
        let (account, mut request_ids) = (pending.get_account(), Vec::new());
        if pending.is_ahead() {
            return Some(request_ids);
        }
        let mut earlier = self.started[&account].iter_earlier(call_id).rev();
        let is_in_second_chain =
            |it: &&StartedRequest| it.is_original && it.source_id == pending.submission.source_id;
        // The second chain ends at the same request if that is one of its own.
        if append_predecessors(&mut request_ids, &mut earlier)?
            .is_some_and(|it| !is_in_second_chain(&it))
        {
            append_predecessors(&mut request_ids, earlier.filter(is_in_second_chain))?;
        }
        // An older matcher answers the marker with `PredecessorMissing`, which clears it.
        if matches!(pending.position, Position::BlockingCancel | Position::Overtaken)
            && pending.has_waivable_refusal()
            && pending.may_have_executed()
            && request_ids.len() < MAX_PREDECESSOR_COUNT
        {
            request_ids.push(compute_unacked_attempt_marker(pending.get_request().request_id));
        }
        Some(request_ids)
    }

    /// Returns whether `pending` may have a new attempt now.
    ///
    /// A rejected request may be in the log ahead of its successors, so it is not retried until
    /// their results are known. It then needs only further rejections, so nothing else blocks it.
    pub fn permits_attempt<Caller>(&self, pending: &PendingRequest<Caller>) -> bool {
        match self.holds.get(&pending.get_account()) {
            Some((Hold::Draining { .. }, _)) => pending.is_ahead() && !pending.has_rejection(),
            Some((Hold::Blocked, _)) => pending.is_ahead() || pending.has_rejection(),
            Some((Hold::Resuming, _)) | None => true,
        }
    }

    pub fn is_on_hold(&self, account: AccountId) -> bool {
        self.holds.contains_key(&account)
    }

    /// Returns the started requests of the accounts on hold, in ascending order.
    pub fn list_held_call_ids(&self) -> Vec<u64> {
        let accounts = self.holds.keys();
        let mut call_ids: Vec<_> =
            accounts.flat_map(|account| self.iter_earlier(*account, u64::MAX)).collect();
        call_ids.sort_unstable();
        call_ids
    }

    pub fn get_refusal(&self, account: AccountId) -> Option<&RefusalReason> {
        self.holds.get(&account)?.1.as_ref()
    }

    /// Holds the account until its attempts are answered.
    pub fn start_draining(&mut self, account: AccountId, refusal: Option<RefusalReason>) {
        let previous_refusal = self.holds.remove(&account).and_then(|(_, refusal)| refusal);
        let hold = Hold::Draining { has_attempts: false };
        self.holds.insert(account, (hold, refusal.or(previous_refusal)));
    }

    /// Holds the account's later requests until the next resend.
    pub fn block_successors(&mut self, account: AccountId) {
        let (hold, _) = self.holds.entry(account).or_insert((Hold::Blocked, None));
        if matches!(hold, Hold::Resuming) {
            *hold = Hold::Blocked;
        }
    }

    /// Precedes a resend in order. `requests` are those of the accounts on hold. Returns the accounts
    /// that have finished draining.
    pub fn start_resend<'a, Caller: 'a>(
        &mut self,
        requests: impl Iterator<Item = &'a PendingRequest<Caller>>,
    ) -> Vec<AccountId> {
        let mut drained_accounts = Vec::new();
        for pending in requests.filter(|p| !p.is_ahead() && !p.attempts.is_empty()) {
            if let Some((Hold::Draining { has_attempts }, _)) =
                self.holds.get_mut(&pending.get_account())
            {
                *has_attempts = true;
            }
        }
        for (account, (hold, _)) in &mut self.holds {
            *hold = match hold {
                Hold::Draining { has_attempts: true } => Hold::Draining { has_attempts: false },
                Hold::Draining { has_attempts: false } => {
                    drained_accounts.push(*account);
                    Hold::Resuming
                }
                Hold::Blocked | Hold::Resuming => Hold::Resuming,
            };
        }
        drained_accounts
    }

    pub fn finish_resend(&mut self) {
        self.holds.retain(|_, (hold, _)| !matches!(hold, Hold::Resuming));
    }
}
