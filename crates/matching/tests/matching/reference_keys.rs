//! The reference matcher's key suspensions. Only an addition ends one, so a comparison also shows
//! that the suspensions which the engine drops or never stores have no effect.

use bexley_types::*;

type AccountKey = (AccountId, Ed25519PublicKey);

#[derive(Clone, Default)]
pub struct ReferenceKeys {
    /// With the `next_nonce` of each.
    suspensions: Vec<(AccountKey, u64)>,
    /// With the nonce and the log time of each.
    additions: Vec<(AccountKey, u64, Timestamp)>,
}

impl ReferenceKeys {
    pub fn is_suspended(&self, key: AccountKey) -> bool {
        self.suspensions.iter().any(|entry| entry.0 == key)
    }

    pub fn suspend_key(
        &mut self,
        key: AccountKey,
        next_nonce: u64,
        now: Timestamp,
    ) -> ActionResult {
        if self.additions.iter().any(|&(added, nonce, time)| {
            added == key && nonce >= next_nonce && now <= time.add_us(MAX_REQUEST_LIFETIME_US)
        }) {
            return Err(ActionError::Superseded { floor: 0 });
        }
        self.suspensions.push((key, next_nonce));
        Ok(ActionEffect::KeySuspended)
    }

    pub fn record_transaction(&mut self, executed: &ExecutedTransaction, now: Timestamp) {
        if let Some((account, OwnerOperation::AddTradingKey(added))) =
            executed.transaction.get_owner_operation()
            && executed.outcome.is_ok()
        {
            let key = (account, added.public_key);
            let nonce = executed.transaction.get_sender_sequence().unwrap();
            self.additions.push((key, nonce, now));
            self.suspensions.retain(|&(other, next_nonce)| other != key || nonce < next_nonce);
        }
    }
}
