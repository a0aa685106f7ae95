//! The state that orders each client's requests. See `journal/signed-sessions.md`.
//!
//! A request executes only while `log_time <= expires_at <= sequence + 60 s`. So whatever a sequence
//! supersedes has expired 60 s after it, and the state about that sequence lasts just as long.

mod key_suspensions;
mod marks;
mod switches;
mod tombstones;

use bexley_ledger::ScheduleKey;
use bexley_types::{
    AccountId, Action, ClientOrderId, MAX_REQUEST_LIFETIME_US, MarketId, OrderSession,
    ProtocolConfig, Request, SessionHeader, SessionId, Timestamp,
};
use borsh::{BorshDeserialize, BorshSerialize};
use imbl::{OrdMap, OrdSet};

use self::{
    key_suspensions::KeySuspensions,
    marks::{MarkTable, MarkValues, SessionMarks},
    tombstones::{CancelTarget, Tombstones},
};
pub use self::{
    key_suspensions::{SuspendedKey, SuspendedKeys},
    switches::Switches,
};
use crate::book::{Order, SignerId};

pub type SessionKey = (AccountId, SessionId, SignerId);

/// No request has this `session_id`. Its `floor` is the account's fence.
const FENCE_ID: SessionId = SessionId(0);

#[inline(always)]
fn get_session_key(
    request: &Request,
    header: &SessionHeader,
    config: &ProtocolConfig,
) -> SessionKey {
    let is_bound = config.binds_sessions_to_keys;
    let signer = if is_bound { SignerId::new(&request.public_key) } else { SignerId::UNBOUND };
    (request.account, header.session_id, signer)
}

fn get_fence_key(account: AccountId) -> SessionKey {
    (account, FENCE_ID, SignerId::UNBOUND)
}

fn to_unbound_key((account, session_id, _): SessionKey) -> SessionKey {
    (account, session_id, SignerId::UNBOUND)
}

/// The snapshot sections of rules version 4 have no signer, so later ones hold the bound entries.
pub type UnboundEntry<T> = ((AccountId, SessionId), T);

pub fn select_unbound_entry<T>((key, value): (SessionKey, T)) -> Option<UnboundEntry<T>> {
    (key.2 == SignerId::UNBOUND).then_some(((key.0, key.1), value))
}

pub fn is_bound_entry<T>((key, _): &(SessionKey, T)) -> bool {
    key.2 != SignerId::UNBOUND
}

pub fn restore_unbound_entry<T>(
    ((account, session_id), value): UnboundEntry<T>,
) -> (SessionKey, T) {
    ((account, session_id, SignerId::UNBOUND), value)
}

fn compute_retention_end(sequence: u64) -> Timestamp {
    Timestamp(sequence).add_us(MAX_REQUEST_LIFETIME_US)
}

fn list_covering_targets((id, market): (ClientOrderId, MarketId)) -> [CancelTarget; 3] {
    [
        CancelTarget::Order(id, market),
        CancelTarget::Orders(Some(market)),
        CancelTarget::Orders(None),
    ]
}

fn get_schedule_index(schedule: &Action) -> usize {
    usize::from(matches!(schedule, Action::ScheduleSessionCancel { .. }))
}

/// Inserts or removes the entry, and returns its previous value.
pub fn replace_value<K: Ord + Clone, V: Clone>(
    map: &mut OrdMap<K, V>,
    key: K,
    value: Option<V>,
) -> Option<V> {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    }
}

/// The part of a `RequestSession` that earlier requests determine.
#[derive(Clone, Copy, Default)]
pub struct SessionPosition {
    floor: u64,
    is_late: bool,
}

/// What the actions of one request need to know about its session.
#[derive(Clone, Copy)]
pub struct RequestSession {
    pub key: SessionKey,
    pub header: SessionHeader,
    pub floor: u64,
    /// Whether a request of the session with a higher sequence has executed.
    pub is_late: bool,
    /// Whether the signer does not know which of the session's sequences precede its own.
    pub is_resuming: bool,
}

impl RequestSession {
    #[inline(always)]
    pub fn new(
        request: &Request,
        SessionPosition { floor, is_late }: SessionPosition,
        config: &ProtocolConfig,
    ) -> Option<Self> {
        let header = *request.get_session()?;
        let is_resuming =
            config.has_resuming_cancels && header.floor == SessionHeader::RESUMING_FLOOR;
        let key = get_session_key(request, &header, config);
        Some(Self { key, header, floor, is_late, is_resuming })
    }

    pub fn to_order_session(self) -> OrderSession {
        OrderSession { session_id: self.header.session_id, sequence: self.header.sequence }
    }

    /// Returns whether a later request of this session placed the order.
    pub fn is_before(&self, order: &Order) -> bool {
        let is_comparable = order.signer == self.key.2 && !self.is_resuming;
        order.get_session().filter(|_| is_comparable).is_some_and(|order| {
            order.session_id == self.header.session_id && order.sequence > self.header.sequence
        })
    }
}

/// Suspensions sort first, because they do not wait for settlement. A schedule's removal sorts last, so
/// that a forced closure between two batches cannot keep it and void the schedule that replaced it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum SafeguardKey {
    Suspension(SuspendedKey),
    Schedule { is_removal: bool, key: ScheduleKey },
}

/// The state that actions change.
#[derive(Clone, Default)]
pub struct Sessions {
    pub switches: Switches,
    pub suspensions: KeySuspensions,
    /// The triggers of `ScheduleCancelAll`, from rules version 5.
    pub schedules: OrdMap<ScheduleKey, Timestamp>,
    /// `schedules` before the speculative block.
    saved_schedules: OrdMap<ScheduleKey, Timestamp>,
    /// The safeguards that need a receipt.
    pub unreported: OrdSet<SafeguardKey>,
    /// `unreported` before the speculative block.
    saved_unreported: OrdSet<SafeguardKey>,
}

impl Sessions {
    pub fn start_speculation(&mut self) {
        let Self {
            switches,
            suspensions,
            schedules,
            saved_schedules,
            unreported,
            saved_unreported,
        } = self;
        *saved_schedules = schedules.clone();
        *saved_unreported = unreported.clone();
        switches.start_speculation();
        suspensions.start_speculation();
    }

    pub fn finish_speculation(&mut self, reverts: bool) {
        self.switches.finish_speculation(reverts);
        self.suspensions.finish_speculation(reverts);
        if reverts {
            self.schedules = self.saved_schedules.clone();
            self.unreported = self.saved_unreported.clone();
        }
    }
}

/// The state that no action's result affects, which belongs to the `Sequencer`.
#[derive(Clone, Default)]
pub struct SessionSequences {
    pub marks: MarkTable,
    pub tombstones: Tombstones,
    /// No account's fence is higher, so most orders need no lookup. It is not consensus state.
    fence_bound: u64,
    /// No unbound session has a higher sequence. It is not consensus state either.
    unbound_sequence_bound: u64,
}

impl SessionSequences {
    /// Loads what `sequence_request` reads for a few dozen requests, one link of the chain at a time.
    #[inline(always)]
    pub fn prefetch_requests<'a>(
        &self,
        requests: impl Iterator<Item = &'a Request> + Clone,
        config: &ProtocolConfig,
    ) {
        let requests = requests.filter_map(|request| {
            let header = request.get_session()?;
            Some((get_session_key(request, header, config), header, request.get_actions()))
        });
        for (key, header, actions) in requests.clone() {
            self.marks.prefetch_index(key);
            for action in actions.iter().filter(|_| header.floor < header.sequence) {
                if let Action::Cancel { client_order_id, market } = *action {
                    self.tombstones
                        .prefetch_target(key, CancelTarget::Order(client_order_id, market));
                }
            }
        }
        let indexes: Vec<_> =
            requests.clone().map(|(key, ..)| self.marks.prefetch_entry(key)).collect();
        indexes.iter().flatten().for_each(|index| self.marks.prefetch_overlay_entry(*index));
        for ((key, header, actions), index) in requests.zip(indexes) {
            if index.is_some_and(|index| header.sequence < self.marks.get_max_sequence(index)) {
                let orders = actions.iter().filter(|action| !action.is_cancel());
                let targets =
                    orders.filter_map(Action::get_order_key).flat_map(list_covering_targets);
                targets.for_each(|target| self.tombstones.prefetch_target(key, target));
            }
        }
    }

    /// Records the header of a request that will execute, and appends a flag for each of its actions.
    /// It does nothing for a request without a session.
    #[inline]
    pub fn sequence_request(
        &mut self,
        request: &Request,
        (log_time, config): (Timestamp, &ProtocolConfig),
        superseded_flags: &mut Vec<bool>,
    ) -> SessionPosition {
        let Some(session) = RequestSession::new(request, SessionPosition::default(), config) else {
            return SessionPosition::default();
        };
        let RequestSession { key, header, .. } = session;
        if key.2 == SignerId::UNBOUND {
            self.unbound_sequence_bound = self.unbound_sequence_bound.max(header.sequence);
        }
        let SessionMarks { floor, max_sequence, .. } =
            self.marks.update_marks(key, log_time, |marks| {
                marks.floor = marks.floor.max(header.floor);
                marks.max_sequence = marks.max_sequence.max(header.sequence);
            });
        let is_late = header.sequence < max_sequence;
        let session = RequestSession { floor, is_late, ..session };
        for action in request.get_actions() {
            superseded_flags.push(
                self.sequence_action(&session, action, log_time)
                    || self.is_superseded_before_binding(&session, action, log_time),
            );
        }
        SessionPosition { floor, is_late }
    }

    /// Returns whether a later request supersedes the action. Otherwise it records what the action
    /// supersedes, whether or not a cancel then finds an order.
    #[inline]
    fn sequence_action(
        &mut self,
        session: &RequestSession,
        action: &Action,
        log_time: Timestamp,
    ) -> bool {
        let RequestSession { key, header: SessionHeader { sequence, .. }, .. } = *session;
        match *action {
            Action::Cancel { client_order_id, market } => {
                self.add_tombstone(session, CancelTarget::Order(client_order_id, market), log_time);
                false
            }
            Action::CancelAll { market } => {
                self.add_tombstone(session, CancelTarget::Orders(market), log_time);
                false
            }
            Action::FenceAccount => {
                self.add_tombstone(session, CancelTarget::Orders(None), log_time);
                // A fast clock must not stop the other sessions' future orders.
                self.raise_fence(key.0, sequence.min(log_time.0), log_time);
                false
            }
            Action::ScheduleCancelAll { trigger_at }
            | Action::ScheduleSessionCancel { trigger_at } => {
                let index = get_schedule_index(action);
                // A schedule in the past fails, so it must not supersede an earlier one.
                let is_valid = trigger_at.is_none_or(|time| time > log_time);
                let marks = self.marks.update_marks(key, log_time, |marks| {
                    let newest = &mut marks.schedule_sequences[index];
                    *newest = (*newest).max(if is_valid { sequence } else { 0 });
                });
                sequence < marks.schedule_sequences[index]
            }
            _ => self.is_superseded(session, action, log_time),
        }
    }

    /// Returns whether the request holds only orders that are already superseded. It changes nothing.
    pub fn is_request_superseded(
        &self,
        request: &Request,
        (log_time, config): (Timestamp, &ProtocolConfig),
    ) -> bool {
        RequestSession::new(request, SessionPosition::default(), config).is_some_and(|session| {
            let floor = self.marks.get_marks(session.key, log_time).floor;
            let session = RequestSession { floor, is_late: true, ..session };
            request
                .get_actions()
                .iter()
                .all(|action| self.is_superseded(&session, action, log_time))
        })
    }

    /// Applies the session's state from before rules version 5 to a request that was in transit at
    /// their activation.
    #[inline]
    fn is_superseded_before_binding(
        &self,
        session: &RequestSession,
        action: &Action,
        log_time: Timestamp,
    ) -> bool {
        let (key, sequence) = (to_unbound_key(session.key), session.header.sequence);
        if key == session.key || sequence > self.unbound_sequence_bound {
            return false;
        }
        let SessionMarks { floor, schedule_sequences, .. } = self.marks.get_marks(key, log_time);
        match action {
            Action::ScheduleCancelAll { .. } | Action::ScheduleSessionCancel { .. } => {
                sequence < schedule_sequences[get_schedule_index(action)]
            }
            _ => {
                let unbound = RequestSession { key, floor, is_late: true, ..*session };
                self.is_superseded(&unbound, action, log_time)
            }
        }
    }

    /// Returns `false` for a cancel or a schedule.
    fn is_superseded(
        &self,
        session: &RequestSession,
        action: &Action,
        log_time: Timestamp,
    ) -> bool {
        let is_below_floor = session.header.sequence < session.floor;
        match action {
            Action::Place(_)
            | Action::PlaceWithOptions { .. }
            | Action::Amend { .. }
            | Action::AmendTotal { .. }
            | Action::CancelUnfilled { .. } => {
                is_below_floor || self.is_order_covered(session, action, log_time)
            }
            Action::Unlock { .. } | Action::MoveLocked { .. } => is_below_floor,
            _ => false,
        }
    }

    fn is_order_covered(
        &self,
        session: &RequestSession,
        action: &Action,
        log_time: Timestamp,
    ) -> bool {
        let (key, sequence) = (session.key, session.header.sequence);
        let targets = list_covering_targets(
            action.get_order_key().expect("the action places or amends an order"),
        );
        let is_covering = |target| sequence < self.tombstones.get_sequence(key, target, log_time);
        (session.is_late && targets.into_iter().any(is_covering))
            || (sequence < self.fence_bound
                && sequence < self.marks.get_marks(get_fence_key(key.0), log_time).floor)
    }

    fn add_tombstone(&mut self, session: &RequestSession, target: CancelTarget, now: Timestamp) {
        let (key, sequence) = (session.key, session.header.sequence);
        if sequence > session.floor
            && (!session.is_late || sequence > self.tombstones.get_sequence(key, target, now))
        {
            self.tombstones.set_sequence(key, target, sequence);
        }
    }

    fn raise_fence(&mut self, account: AccountId, fence: u64, log_time: Timestamp) {
        self.fence_bound = self.fence_bound.max(fence);
        self.marks.update_marks(get_fence_key(account), log_time, |marks| {
            marks.floor = marks.floor.max(fence);
            marks.max_sequence = marks.floor;
        });
    }

    /// Closes the session's resting orders, and supersedes those that it signed before its newest request.
    pub fn fire_switch(&mut self, switches: &mut Switches, key: SessionKey, log_time: Timestamp) {
        // If the marks have expired, every resting order has a sequence that can no longer execute.
        let min_sequence = log_time.0.saturating_sub(MAX_REQUEST_LIFETIME_US);
        let marks = self.marks.update_marks(key, log_time, |marks| {
            marks.floor = marks.max_sequence.saturating_add(1).max(min_sequence);
        });
        switches.fire_switch(key, marks.floor);
    }

    /// Adds items of `MarkTable::capture_marks`.
    pub fn restore_marks(&mut self, entries: impl Iterator<Item = (SessionKey, MarkValues)>) {
        let restored = &Vec::from_iter(entries.map(SessionMarks::from_entry));
        let fences = restored.iter().filter(|marks| marks.key.1 == FENCE_ID);
        self.fence_bound = fences.fold(self.fence_bound, |bound, marks| bound.max(marks.floor));
        let unbound = restored.iter().filter(|marks| marks.key.2 == SignerId::UNBOUND);
        self.unbound_sequence_bound =
            unbound.fold(self.unbound_sequence_bound, |bound, marks| bound.max(marks.max_sequence));
        self.marks.restore_marks(restored);
    }

    pub fn start_speculation(&mut self) {
        let Self { marks, tombstones, fence_bound: _, unbound_sequence_bound: _ } = self;
        marks.start_speculation();
        tombstones.records.start_speculation();
    }

    pub fn finish_speculation(&mut self, reverts: bool) {
        self.marks.finish_speculation(reverts);
        self.tombstones.records.finish_speculation(reverts);
    }
}
