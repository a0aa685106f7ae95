//! The cancel schedule that the matchers should hold. It does no I/O, and its times are log times.

use std::collections::BTreeMap;

use bexley_api::Account;
use bexley_types::BookGeneration;
use serde::{Deserialize, Serialize};

const RENEWALS_PER_TIMEOUT: u64 = 4;

#[derive(Default, Serialize, Deserialize)]
pub struct Schedule {
    /// The end of the adapter's own timeout.
    adapter_deadline_us: Option<u64>,
    /// The end of a client's confirmed countdown.
    client_deadline_us: Option<u64>,
    /// No renewal is sent meanwhile, because it would have to assume an outcome.
    #[serde(default)]
    pending_countdown: Option<PendingCountdown>,
    /// The generation in which the trigger was requested, or `None` if the matchers may hold another.
    #[serde(skip)]
    armed_generation: Option<BookGeneration>,
    /// Whether they may hold a trigger that should be removed.
    #[serde(skip)]
    has_failed_request: bool,
    /// By request index: what each one's ack would prove.
    #[serde(skip)]
    unanswered_bounds: BTreeMap<u64, TriggerBound>,
    #[serde(skip)]
    acked_bound: TriggerBound,
    /// The order log height of the last ack.
    #[serde(skip)]
    acked_height: u64,
}

/// The matchers of `book_generation` hold a schedule that does not fire before `trigger_us`,
/// whichever later requests execute. With `None`, they may hold no schedule.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct TriggerBound {
    book_generation: BookGeneration,
    trigger_us: Option<u64>,
}

/// A client's change whose outcome is not known yet.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PendingCountdown {
    deadline_us: Option<u64>,
    trigger_us: Option<u64>,
    expires_at_us: u64,
}

pub struct RenewalInput {
    pub now_us: u64,
    pub timeout_us: u64,
    /// The adapter's deadline as of now. `None` if no order needs one.
    pub deadline_us: Option<u64>,
    pub book_generation: BookGeneration,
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
    fn get_trigger_us(&self) -> Option<u64> {
        select_earliest(self.adapter_deadline_us, self.client_deadline_us)
    }

    /// Returns the time up to which an order of `book_generation` executes behind a schedule.
    /// Only an ack proves one, because a request can expire or be refused while later ones execute.
    pub fn get_acked_trigger_us(&self, book_generation: BookGeneration) -> Option<u64> {
        self.acked_bound.trigger_us.filter(|_| self.acked_bound.book_generation == book_generation)
    }

    pub fn is_in_use(&self) -> bool {
        self.get_trigger_us().is_some() || self.pending_countdown.is_some()
    }

    pub fn has_countdown_ended(&self, now_us: u64) -> bool {
        self.client_deadline_us.is_some_and(|deadline_us| deadline_us <= now_us)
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
                    || new_us.abs_diff(old_us) >= input.timeout_us / RENEWALS_PER_TIMEOUT
            }
            (new_us, old_us) => new_us != old_us,
        };
        let may_have_fired = self.unanswered_bounds.is_empty()
            && self.acked_bound.trigger_us.is_some_and(|trigger_us| trigger_us <= input.now_us);
        let is_armed = self.armed_generation == Some(input.book_generation) && !may_have_fired;
        let needs_none = self.get_trigger_us().is_none() && !self.has_failed_request;
        if !is_due && (is_armed || needs_none) {
            return Renewal::NotDue;
        } else if self.pending_countdown.is_some() {
            return Renewal::Blocked;
        }
        self.set_adapter_deadline(input);
        Renewal::Submit { trigger_us: self.get_trigger_us() }
    }

    fn set_adapter_deadline(&mut self, input: &RenewalInput) {
        (self.adapter_deadline_us, self.armed_generation) =
            (input.deadline_us, Some(input.book_generation));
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
        deadline_us: Option<u64>,
        expires_at_us: u64,
    ) -> (Option<PendingCountdown>, Option<u64>) {
        let trigger_us = select_earliest(self.adapter_deadline_us, deadline_us);
        let countdown = PendingCountdown { deadline_us, trigger_us, expires_at_us };
        (self.pending_countdown.replace(countdown), trigger_us)
    }

    pub fn confirm_countdown(&mut self) {
        if let Some(countdown) = self.pending_countdown.take() {
            self.client_deadline_us = countdown.deadline_us;
        }
    }

    pub fn revert_countdown(&mut self, previous: Option<PendingCountdown>) {
        self.pending_countdown = previous;
    }

    /// Returns the index for `finish_request`.
    pub fn start_request(
        &mut self,
        book_generation: BookGeneration,
        trigger_us: Option<u64>,
    ) -> u64 {
        for bound in self.unanswered_bounds.values_mut().chain([&mut self.acked_bound]) {
            bound.trigger_us = bound.trigger_us.min(trigger_us);
        }
        let index = self.unanswered_bounds.last_key_value().map_or(0, |(last, _)| last + 1);
        self.unanswered_bounds.insert(index, TriggerBound { book_generation, trigger_us });
        index
    }

    /// `acked_height` is `None` if the request failed.
    pub fn finish_request(&mut self, index: u64, acked_height: Option<u64>) {
        let bound = self.unanswered_bounds.remove(&index).expect("start_request gave the index");
        match acked_height {
            Some(height) => {
                self.acked_height = self.acked_height.max(height);
                self.acked_bound = self.acked_bound.max(bound);
            }
            None => (self.armed_generation, self.has_failed_request) = (None, true),
        }
    }

    /// Compares it with the matchers' schedule. Returns whether a stored field has changed.
    pub fn apply_account(&mut self, account: &Account) -> bool {
        if !self.unanswered_bounds.is_empty() || account.log_height.0 < self.acked_height {
            return false;
        }
        let (held_us, time_us) = (account.cancel_all_time_us.map(|it| it.0), account.log_time_us.0);
        self.acked_bound.trigger_us = self.acked_bound.trigger_us.min(held_us);
        let pending = self.pending_countdown;
        if let Some(countdown) = pending {
            if time_us <= countdown.expires_at_us {
                return false;
            } else if held_us == countdown.trigger_us.filter(|trigger_us| *trigger_us >= time_us) {
                self.confirm_countdown();
            }
            self.pending_countdown = None;
        }
        let has_fired = self.client_deadline_us.take_if(|end_us| *end_us < time_us).is_some();
        // Another client may have removed or postponed it. An earlier time of its own stays.
        if select_earliest(held_us, self.get_trigger_us()) != held_us {
            self.armed_generation = None;
        }
        has_fired || pending.is_some()
    }
}
