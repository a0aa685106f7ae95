//! The cancel schedule that the matchers should hold. It does no I/O, and its times are log times.

use std::collections::{BTreeMap, BTreeSet};

use bexley_types::{Action, BookGeneration, Timestamp};
use serde::{Deserialize, Serialize};

const RENEWALS_PER_TIMEOUT: u64 = 4;
/// An adapter that replaces a lost one waits this long to see whether that one still runs.
const MAX_RENEWAL_INTERVAL_US: u64 = 7_500_000;

pub fn compute_renewal_interval_us(timeout_us: u64) -> u64 {
    MAX_RENEWAL_INTERVAL_US.min(timeout_us / RENEWALS_PER_TIMEOUT)
}

#[derive(Default, Serialize, Deserialize)]
pub struct Schedule {
    /// The end of the adapter's own timeout.
    adapter_deadline_us: Option<u64>,
    /// The end of a client's confirmed countdown without a name.
    client_deadline_us: Option<u64>,
    /// The ends of the other confirmed countdowns.
    #[serde(default)]
    named_deadlines_us: BTreeMap<String, u64>,
    /// The countdowns that have ended, until their stops are cancelled.
    #[serde(default)]
    pub ended_names: BTreeSet<String>,
    /// Whether the account's schedule is known not to be the adapter's. Earlier releases had no other.
    #[serde(default)]
    has_released_account: bool,
    /// No renewal is sent meanwhile, because it would have to assume an outcome.
    #[serde(default)]
    pending_countdown: Option<PendingCountdown>,
    /// Where the trigger was requested, or `None` if the matchers may hold another.
    #[serde(skip)]
    armed_target: Option<Target>,
    /// Whether they may hold a trigger that should be removed.
    #[serde(skip)]
    has_failed_request: bool,
    /// By request index: what each one's ack would prove.
    #[serde(skip)]
    unanswered_bounds: BTreeMap<u64, TriggerBound>,
    #[serde(skip)]
    acked_bound: TriggerBound,
    #[serde(skip)]
    last_index: u64,
    /// The order log height of the last ack.
    #[serde(skip)]
    acked_height: u64,
}

/// The schedules that hold the trigger. While sessions are activated, both do, until the orders
/// without a session have left the book.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Target {
    pub book_generation: BookGeneration,
    pub has_session: bool,
    pub has_account: bool,
}

/// The schedules of `target` do not fire before `trigger_us`, whichever later requests execute.
/// With `None`, they may be unset.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct TriggerBound {
    target: Target,
    trigger_us: Option<u64>,
}

/// A state of the order log.
pub struct Observation {
    pub log_height: u64,
    pub time_us: u64,
    /// The trigger that the matchers hold. The outer `None` means that it was not read.
    pub held_us: Option<Option<u64>>,
}

/// A client's change whose outcome is not known yet.
#[derive(Clone, Serialize, Deserialize)]
pub struct PendingCountdown {
    #[serde(default)]
    name: String,
    deadline_us: Option<u64>,
    trigger_us: Option<u64>,
    expires_at_us: u64,
}

pub struct RenewalInput {
    pub now_us: u64,
    pub timeout_us: u64,
    /// The adapter's deadline as of now. `None` if no order needs one.
    pub deadline_us: Option<u64>,
    pub target: Target,
    pub is_synced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Renewal {
    NotDue,
    Submit {
        trigger_us: Option<u64>,
    },
    /// A new order would have no switch.
    Blocked,
}

fn select_earliest(left_us: Option<u64>, right_us: Option<u64>) -> Option<u64> {
    left_us.into_iter().chain(right_us).min()
}

impl Schedule {
    /// A schedule without a trigger has left the account's schedule to other clients.
    pub fn restore(stored: Option<Self>) -> Self {
        let mut schedule = stored.unwrap_or_default();
        schedule.has_released_account |= !schedule.is_in_use();
        schedule
    }

    fn iter_countdowns(&self) -> impl Iterator<Item = (&str, u64)> {
        let named = self.named_deadlines_us.iter().map(|(name, end_us)| (name.as_str(), *end_us));
        named.chain(self.client_deadline_us.map(|end_us| ("", end_us)))
    }

    pub fn list_countdowns_by_end(&self) -> BTreeSet<(u64, String)> {
        self.iter_countdowns().map(|(name, end_us)| (end_us, name.to_owned())).collect()
    }

    pub fn has_stops_to_cancel(&self, now_us: u64) -> bool {
        self.has_countdown_ended(now_us) || !self.ended_names.is_empty()
    }

    pub fn get_countdown_end_us(&self) -> Option<u64> {
        self.iter_countdowns().map(|(_, end_us)| end_us).min()
    }

    fn get_trigger_us(&self) -> Option<u64> {
        select_earliest(self.adapter_deadline_us, self.get_countdown_end_us())
    }

    /// Returns the time up to which an order of `book_generation` executes behind a schedule.
    /// Only an ack proves one, because a request can expire or be refused while later ones execute.
    pub fn get_acked_trigger_us(
        &self,
        book_generation: BookGeneration,
        has_session: bool,
    ) -> Option<u64> {
        let TriggerBound { target, trigger_us } = self.acked_bound;
        let is_covered = if has_session { target.has_session } else { target.has_account };
        trigger_us.filter(|_| target.book_generation == book_generation && is_covered)
    }

    /// The matchers have refused an order for lack of a switch, so the next renewal is due.
    pub fn record_absent_switch(&mut self) {
        (self.armed_target, self.acked_bound.trigger_us) = (None, None);
    }

    /// Returns whether a countdown's request has ended without a known outcome.
    pub fn has_unresolved_countdown(&self) -> bool {
        self.pending_countdown.is_some() && self.unanswered_bounds.is_empty()
    }

    pub fn is_in_use(&self) -> bool {
        self.get_trigger_us().is_some() || self.pending_countdown.is_some()
    }

    pub fn has_countdown_ended(&self, now_us: u64) -> bool {
        self.get_countdown_end_us().is_some_and(|end_us| end_us <= now_us)
    }

    pub fn plan_renewal(&mut self, input: &RenewalInput) -> Renewal {
        // The log may not have passed the countdown yet, and a renewal would then undo it.
        if self.has_countdown_ended(input.now_us)
            || input.deadline_us.is_some_and(|deadline_us| deadline_us <= input.now_us)
            || !input.is_synced && self.adapter_deadline_us.is_some()
        {
            return Renewal::Blocked;
        }
        let is_due = match (input.deadline_us, self.adapter_deadline_us) {
            (Some(new_us), Some(old_us)) => {
                old_us <= input.now_us
                    || new_us.abs_diff(old_us) >= compute_renewal_interval_us(input.timeout_us)
            }
            (new_us, old_us) => new_us != old_us,
        };
        let may_have_fired = self.unanswered_bounds.is_empty()
            && self.acked_bound.trigger_us.is_some_and(|trigger_us| trigger_us <= input.now_us);
        let is_armed = self.armed_target == Some(input.target) && !may_have_fired;
        let needs_none = self.get_trigger_us().is_none() && !self.has_failed_request;
        if !is_due && (is_armed || needs_none) {
            return Renewal::NotDue;
        } else if self.pending_countdown.is_some() {
            return Renewal::Blocked;
        }
        self.set_adapter_deadline(input);
        Renewal::Submit { trigger_us: self.get_trigger_us() }
    }

    /// Replaces a blocked renewal after `remove_countdowns`. It keeps the adapter's deadline, so it
    /// needs no gateway.
    pub fn plan_postponement(&self, now_us: u64) -> Renewal {
        let trigger_us = self.get_trigger_us();
        match self.pending_countdown.is_none() && trigger_us.is_none_or(|it| it > now_us) {
            true => Renewal::Submit { trigger_us },
            false => Renewal::Blocked,
        }
    }

    fn set_adapter_deadline(&mut self, input: &RenewalInput) {
        (self.adapter_deadline_us, self.armed_target) = (input.deadline_us, Some(input.target));
        self.has_failed_request = false;
    }

    /// Precedes `start_countdown`. No renewal is sent while a countdown is pending, so the
    /// countdown's request carries it.
    pub fn renew_with_countdown(&mut self, input: &RenewalInput) {
        if input.is_synced && input.deadline_us.is_none_or(|deadline_us| deadline_us > input.now_us)
        {
            self.set_adapter_deadline(input);
        }
    }

    /// Returns the unresolved change that this one replaces, and the trigger to submit.
    pub fn start_countdown(
        &mut self,
        name: String,
        deadline_us: Option<u64>,
        expires_at_us: u64,
    ) -> (Option<PendingCountdown>, Option<u64>) {
        let others = self.iter_countdowns().filter(|(other_name, _)| *other_name != name);
        let ends_us = others.map(|(_, end_us)| end_us).chain(deadline_us);
        let trigger_us = ends_us.chain(self.adapter_deadline_us).min();
        let countdown = PendingCountdown { name, deadline_us, trigger_us, expires_at_us };
        (self.pending_countdown.replace(countdown), trigger_us)
    }

    pub fn confirm_countdown(&mut self) {
        let Some(PendingCountdown { name, deadline_us, .. }) = self.pending_countdown.take() else {
            return;
        };
        match deadline_us {
            _ if name.is_empty() => self.client_deadline_us = deadline_us,
            Some(end_us) => _ = self.named_deadlines_us.insert(name, end_us),
            None => _ = self.named_deadlines_us.remove(&name),
        }
    }

    /// Returns the names and ends of the countdowns that end within their lead, unless a change is unresolved.
    pub fn list_ending_countdowns(
        &self,
        now_us: u64,
        get_lead_us: impl Fn(&str) -> u64,
    ) -> BTreeMap<String, u64> {
        let can_change = self.pending_countdown.is_none() && !self.has_countdown_ended(now_us);
        (self.named_deadlines_us.iter())
            .filter(|(name, end_us)| can_change && **end_us <= now_us + get_lead_us(name))
            .map(|(name, end_us)| (name.clone(), *end_us))
            .collect()
    }

    /// Their orders are cancelled, so the next renewal is due, and postpones or removes the trigger.
    pub fn remove_countdowns(&mut self, ends_us: &BTreeMap<String, u64>) {
        self.named_deadlines_us.retain(|name, _| !ends_us.contains_key(name));
        (self.armed_target, self.has_failed_request) = (None, true);
    }

    pub fn revert_countdown(&mut self, previous: Option<PendingCountdown>) {
        self.pending_countdown = previous;
    }

    /// Returns the index for `finish_request`, and the request's actions.
    pub fn start_request(&mut self, target: Target, trigger_us: Option<u64>) -> (u64, Vec<Action>) {
        for bound in self.unanswered_bounds.values_mut().chain([&mut self.acked_bound]) {
            bound.trigger_us = bound.trigger_us.min(trigger_us);
            bound.target.has_session &= target.has_session;
            bound.target.has_account &= target.has_account;
        }
        self.last_index += 1;
        let index = self.last_index;
        self.unanswered_bounds.insert(index, TriggerBound { target, trigger_us });
        self.has_released_account &= !target.has_account;
        let trigger_at = trigger_us.map(Timestamp);
        let session_action =
            target.has_session.then_some(Action::ScheduleSessionCancel { trigger_at });
        let account_action = (!self.has_released_account).then_some(Action::ScheduleCancelAll {
            trigger_at: trigger_at.filter(|_| target.has_account),
        });
        (index, session_action.into_iter().chain(account_action).collect())
    }

    /// `acked_height` is `None` if the request failed.
    pub fn finish_request(&mut self, index: u64, acked_height: Option<u64>) {
        let bound = self.unanswered_bounds.remove(&index).expect("start_request gave the index");
        match acked_height {
            Some(height) => {
                self.acked_height = self.acked_height.max(height);
                self.acked_bound = self.acked_bound.max(bound);
                self.has_released_account |= index == self.last_index
                    && !(bound.target.has_account && bound.trigger_us.is_some());
            }
            None => (self.armed_target, self.has_failed_request) = (None, true),
        }
    }

    /// Compares it with the matchers' schedule. Returns whether a stored field has changed.
    pub fn apply_observation(&mut self, observation: &Observation) -> bool {
        let Observation { log_height, time_us, held_us } = *observation;
        if !self.unanswered_bounds.is_empty() || log_height < self.acked_height {
            return false;
        }
        held_us.inspect(|us| self.acked_bound.trigger_us = self.acked_bound.trigger_us.min(*us));
        let was_pending = self.pending_countdown.is_some();
        if let Some(countdown) = &self.pending_countdown {
            let Some(held_us) = held_us.filter(|_| time_us > countdown.expires_at_us) else {
                return false;
            };
            if held_us == countdown.trigger_us.filter(|trigger_us| *trigger_us >= time_us) {
                self.confirm_countdown();
            }
            self.pending_countdown = None;
        }
        let ended = self.iter_countdowns().filter(|(_, end_us)| *end_us < time_us);
        let ended_names = Vec::from_iter(ended.map(|(name, _)| name.to_owned()));
        let has_fired = !ended_names.is_empty();
        self.ended_names.extend(ended_names);
        self.client_deadline_us.take_if(|end_us| *end_us < time_us);
        self.named_deadlines_us.retain(|_, end_us| *end_us >= time_us);
        // Another client may have removed or postponed it. An earlier time of its own stays.
        let is_late = held_us.is_some_and(|us| select_earliest(us, self.get_trigger_us()) != us);
        if has_fired || is_late {
            self.armed_target = None;
        }
        has_fired || was_pending
    }
}
