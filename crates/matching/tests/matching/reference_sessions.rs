//! The reference matcher's session rules. It searches every request that it has ever executed, so a
//! comparison also shows that the engine forgets nothing too early.

use std::collections::BTreeMap;

use bexley_ledger::Ledger;
use bexley_types::{client_protocol::AccountSelector, *};

#[derive(Clone, Default)]
pub struct ReferenceSessions {
    /// With the log time of each.
    history: Vec<(AccountId, SessionHeader, Action, Timestamp)>,
    pub triggers: BTreeMap<(AccountId, SessionId), Timestamp>,
}

/// Gives each key its own range of session IDs. The traffic's IDs are below 256.
pub fn bind_session_id(session_id: SessionId, public_key: Ed25519PublicKey) -> SessionId {
    SessionId(u64::from_le_bytes(*public_key.0.last_chunk().unwrap()) << 8 | session_id.0)
}

fn is_covering(cancel: Action, order: Action) -> bool {
    let Some((id, order_market)) = order.get_order_key().filter(|_| !order.is_cancel()) else {
        return false;
    };
    match cancel {
        Action::Cancel { client_order_id, market } => {
            (client_order_id, market) == (id, order_market)
        }
        Action::CancelAll { market } => market.is_none_or(|market| market == order_market),
        _ => cancel == Action::FenceAccount,
    }
}

fn is_replacing(schedule: Action, scheduled_at: Timestamp, action: Action) -> bool {
    use Action::{ScheduleCancelAll, ScheduleSessionCancel};
    match (schedule, action) {
        (ScheduleCancelAll { trigger_at }, ScheduleCancelAll { .. })
        | (ScheduleSessionCancel { trigger_at }, ScheduleSessionCancel { .. }) => {
            trigger_at.is_none_or(|time| time > scheduled_at)
        }
        _ => false,
    }
}

impl ReferenceSessions {
    /// Returns whether the action is superseded.
    pub fn record_action(
        &mut self,
        account: AccountId,
        header: SessionHeader,
        action: Action,
        log_time: Timestamp,
    ) -> bool {
        self.history.push((account, header, action, log_time));
        let mut earlier = self.history.iter().filter(|entry| entry.0 == account);
        earlier.any(|&(_, other, other_action, time)| {
            let is_later = other.sequence > header.sequence;
            let is_covered = is_later && is_covering(other_action, action);
            match other.session_id == header.session_id {
                true if action.is_cancel() => is_later && is_replacing(other_action, time, action),
                true => is_covered || header.sequence < other.floor,
                false => {
                    is_covered && other_action == Action::FenceAccount && header.sequence < time.0
                }
            }
        })
    }

    pub fn expire_revoked_switches(&mut self, ledger: &Ledger, log_time: Timestamp) {
        for ((account, session_id), trigger_at) in &mut self.triggers {
            let view = ledger.get_account_view(AccountSelector::Id(*account)).unwrap();
            let mut keys =
                view.trading_keys.iter().map(|key| key.public_key).chain([view.owner_key]);
            if !keys.any(|key| bind_session_id(SessionId(session_id.0 & 0xff), key) == *session_id)
            {
                *trigger_at = log_time.min(*trigger_at);
            }
        }
    }

    /// Returns the sessions whose switches fire.
    pub fn fire_switches(&mut self, log_time: Timestamp) -> Vec<(AccountId, SessionId)> {
        let fired: Vec<_> =
            self.triggers.extract_if(.., |_, time| *time < log_time).map(|(key, _)| key).collect();
        for (account, header, ..) in &mut self.history {
            if fired.contains(&(*account, header.session_id)) {
                header.floor = header.sequence + 1;
            }
        }
        fired
    }
}
