//! The trading keys that their owners have suspended ahead of the ledger.
//!
//! The embedded ledger may lack a transaction that added the key before its suspension. So only an
//! addition with a nonce of at least the suspension's `next_nonce` ends it.

use bexley_ledger::{KeyRole, Ledger};
use bexley_types::{
    AccountId, ActionError, BlockHeight, Ed25519PublicKey, MAX_REQUEST_LIFETIME_US,
    MAX_SUSPENDED_KEYS_PER_ACCOUNT, Timestamp,
};
use imbl::OrdMap;

use crate::{
    collections::{RecordHeader, RetentionLog, UndoLog},
    encoding::{append_value, take_value},
};

pub type SuspendedKey = (AccountId, Ed25519PublicKey);
/// With each suspension's `next_nonce`. It is persistent, so a sequencer's or a snapshot's clone is free.
pub type SuspendedKeys = OrdMap<SuspendedKey, u64>;

#[derive(Clone, Default)]
pub struct KeySuspensions {
    suspended: SuspendedKeys,
    /// The key and the nonce of each addition that a delayed suspension could still follow.
    pub additions: RetentionLog,
    undo_log: UndoLog<(SuspendedKey, Option<u64>)>,
}

fn get_record_key((account, public_key): SuspendedKey) -> (AccountId, u64) {
    (account, u64::from_le_bytes(*public_key.0.first_chunk().expect("a key has 32 bytes")))
}

/// Returns whether the key could trade, now or after a transaction with a nonce below `next_nonce`.
fn is_suspension_needed(
    ledger: &Ledger,
    (account, public_key): SuspendedKey,
    next_nonce: u64,
) -> bool {
    ledger.get_next_nonce(account).is_some_and(|account_nonce| account_nonce < next_nonce)
        || ledger.find_trading_key(account, &public_key).is_some()
}

impl KeySuspensions {
    pub fn get_suspended_keys(&self) -> SuspendedKeys {
        self.suspended.clone()
    }

    pub fn is_suspended(&self, key: SuspendedKey) -> bool {
        self.suspended.contains_key(&key)
    }

    pub fn iter_keys_of(&self, account: AccountId) -> impl Iterator<Item = (SuspendedKey, u64)> {
        let [first, last] = [0, u8::MAX].map(|byte| (account, Ed25519PublicKey([byte; 32])));
        self.suspended.range(first..=last).map(|(key, next_nonce)| (*key, *next_nonce))
    }

    pub fn suspend_key(
        &mut self,
        ledger: &Ledger,
        key @ (account, public_key): SuspendedKey,
        next_nonce: u64,
        log_time: Timestamp,
    ) -> Result<(), ActionError> {
        if ledger.authorize_key(account, &public_key, log_time) == Some(KeyRole::Owner) {
            return Err(ActionError::OwnerKeyNotSuspendable);
        }
        let addition: Option<([u8; 32], u64)> =
            (self.additions.find_record(get_record_key(key), log_time))
                .and_then(|(_, mut value)| take_value(&mut value));
        if addition
            .is_some_and(|(added_key, nonce)| added_key == public_key.0 && nonce >= next_nonce)
        {
            return Err(ActionError::Superseded { floor: 0 });
        }
        if !is_suspension_needed(ledger, key, next_nonce) {
            return Ok(());
        }
        let (previous, limit) = (self.suspended.get(&key).copied(), MAX_SUSPENDED_KEYS_PER_ACCOUNT);
        if previous.is_none() && self.iter_keys_of(account).count() >= limit as usize {
            return Err(ActionError::TooManySuspendedKeys { limit });
        }
        self.set_suspension(key, previous.max(Some(next_nonce)));
        Ok(())
    }

    /// Follows a successful `AddTradingKey`.
    pub fn record_addition(&mut self, key: SuspendedKey, nonce: u64, log_time: Timestamp) {
        let retain_until = log_time.add_us(MAX_REQUEST_LIFETIME_US);
        let header =
            RecordHeader { key: get_record_key(key), retain_until, log_height: BlockHeight(0) };
        self.additions.insert_record(header, |output| append_value(output, &(key.1.0, nonce)));
        if self.suspended.get(&key).is_some_and(|next_nonce| nonce >= *next_nonce) {
            self.set_suspension(key, None);
        }
    }

    /// Follows a settlement block with a transaction of the account's owner.
    pub fn remove_revoked_keys(&mut self, ledger: &Ledger, account: AccountId) {
        for (key, next_nonce) in self.iter_keys_of(account).collect::<Vec<_>>() {
            if !is_suspension_needed(ledger, key, next_nonce) {
                self.set_suspension(key, None);
            }
        }
    }

    pub fn set_suspension(&mut self, key: SuspendedKey, next_nonce: Option<u64>) {
        let previous = super::replace_value(&mut self.suspended, key, next_nonce);
        self.undo_log.record_change(|| (key, previous));
    }

    /// Only settlement, which never speculates, changes `additions`.
    pub fn start_speculation(&mut self) {
        self.undo_log.start_recording();
    }

    pub fn finish_speculation(&mut self, reverts: bool) {
        for (key, previous) in self.undo_log.finish_recording(reverts) {
            self.set_suspension(key, previous);
        }
    }
}
