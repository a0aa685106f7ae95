//! The session that a client's traders share, from any thread.

use std::{collections::BTreeSet, sync::Arc};

use bexley_session::{Delivery, Session};
use bexley_types::{AccountId, Request, SessionId, Timestamp};
use parking_lot::{Mutex, MutexGuard};

/// Accounts of different shards sign in parallel.
const SHARD_COUNT: usize = 64;

struct Shard {
    /// Held from a request's sequence until it is queued, so that both have the same order. It lists
    /// the accounts whose requests have `requires_switch`.
    switch_accounts: Mutex<BTreeSet<AccountId>>,
    /// The submission task takes it for each outcome, so it is not held while signing.
    session: Arc<Mutex<Session>>,
}

pub(crate) struct SessionSigner {
    session_id: SessionId,
    shards: [Shard; SHARD_COUNT],
}

/// The exclusive right to submit an account's next request.
pub(crate) struct AccountSession<'a> {
    account: AccountId,
    switch_accounts: MutexGuard<'a, BTreeSet<AccountId>>,
    session: &'a Arc<Mutex<Session>>,
}

/// Keeps the floors of later cancels from superseding a request, until it is dropped.
pub(crate) struct PendingSequence {
    account: AccountId,
    sequence: u64,
    session: Arc<Mutex<Session>>,
}

impl SessionSigner {
    pub fn new(session_id: Option<SessionId>, is_shared: bool) -> Self {
        let create_session = if session_id.is_some() { Session::resume } else { Session::new };
        // 53 bits, which every JSON parser reads exactly.
        let session_id = session_id.unwrap_or_else(|| SessionId(rand::random_range(1..1 << 53)));
        let delivery = if is_shared { Delivery::Shared } else { Delivery::Ordered };
        let create_shard = |_| Shard {
            switch_accounts: Mutex::default(),
            session: Arc::new(Mutex::new(create_session(session_id, delivery))),
        };
        Self { session_id, shards: std::array::from_fn(create_shard) }
    }

    pub fn get_session_id(&self) -> SessionId {
        self.session_id
    }

    pub fn lock_account(&self, account: AccountId) -> AccountSession<'_> {
        let Shard { switch_accounts, session } = &self.shards[account.0 as usize % SHARD_COUNT];
        AccountSession { account, switch_accounts: switch_accounts.lock(), session }
    }
}

impl AccountSession<'_> {
    pub fn add_header(&self, request: &mut Request, now: Timestamp) -> PendingSequence {
        let sequence =
            self.session.lock().add_header(request, self.requires_switch(), now).sequence;
        PendingSequence { account: self.account, sequence, session: self.session.clone() }
    }

    pub fn requires_switch(&self) -> bool {
        self.switch_accounts.contains(&self.account)
    }

    /// Sets the `requires_switch` of the account's later requests.
    pub fn set_requires_switch(&mut self, requires_switch: bool) {
        match requires_switch {
            true => self.switch_accounts.insert(self.account),
            false => self.switch_accounts.remove(&self.account),
        };
    }
}

impl Drop for PendingSequence {
    fn drop(&mut self) {
        self.session.lock().finish_request(self.account, self.sequence);
    }
}
