//! A trader's ledger operations that may have executed.

use std::{collections::BTreeMap, time::Duration};

use bexley_types::{Digest, OwnerOperation};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Client, ClientError, FinalPayment, FinalTransaction, PaymentStore, PendingPayment};

/// After this time without an equal call, another process may have looked the payment up, so the
/// next one is a repetition only if the payment has not succeeded yet.
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(300);

/// The pending transactions of this process's traders, each with the success that a lookup has
/// returned. It is global, because that lookup can use any `Client`.
pub(super) static PENDING_DIGESTS: PendingDigests = PendingDigests(Mutex::new(BTreeMap::new()));

pub(super) struct PendingDigests(Mutex<BTreeMap<Digest, Option<FinalPayment>>>);

impl PendingDigests {
    pub fn record_success(&self, success: FinalPayment) {
        self.0.lock().entry(success.digest).and_modify(|it| *it = Some(success));
    }

    pub fn remove_digest(&self, digest: Digest) {
        self.0.lock().remove(&digest);
    }
}

/// The operations of a trader that may have executed.
#[derive(Default)]
pub struct PendingCommands(pub(super) Vec<PendingCommand>);

pub(super) struct PendingCommand {
    /// Without its times.
    pub operation: OwnerOperation,
    pub pending: PendingPayment,
    /// Of an earlier execution of the operation. No call has returned it.
    pub earlier_success: Option<FinalTransaction>,
    last_call_at: Instant,
}

/// Stores the transaction of one operation in its trader's list.
pub(super) struct CommandStore<'a> {
    pub commands: &'a mut Vec<PendingCommand>,
    pub operation: OwnerOperation,
    pub earlier_success: Option<FinalTransaction>,
}

impl CommandStore<'_> {
    /// Starts a call. Returns the success of the stored transaction, if its caller may know of it.
    pub async fn find_reported_success(
        &mut self,
        client: &Client,
    ) -> Result<Option<FinalPayment>, ClientError> {
        let Some(command) = self.commands.iter_mut().find(|it| it.operation == self.operation)
        else {
            return Ok(None);
        };
        let (digest, from_height) =
            (command.pending.transaction.compute_digest(), command.pending.from_height);
        let get_success = || PENDING_DIGESTS.0.lock().get(&digest).copied().flatten();
        if get_success().is_none() && command.last_call_at.elapsed() > MAX_RETRY_INTERVAL {
            client.find_transaction(digest, Some(from_height)).await.map_err(|_| {
                ClientError::TransactionOutcomeUnknown { digest, from_height, refusal: None }
            })?;
        }
        command.last_call_at = Instant::now();
        Ok(get_success())
    }

    pub fn find_command(&self) -> Option<&PendingCommand> {
        self.commands.iter().find(|command| command.operation == self.operation)
    }
}

impl PaymentStore for CommandStore<'_> {
    type Error = ClientError;

    fn load_pending(&mut self) -> Result<Option<PendingPayment>, ClientError> {
        Ok(self.find_command().map(|command| command.pending.clone()))
    }

    fn save_pending(&mut self, pending: Option<&PendingPayment>) -> Result<(), ClientError> {
        for old in self.commands.extract_if(.., |command| command.operation == self.operation) {
            let digest = old.pending.transaction.compute_digest();
            PENDING_DIGESTS.remove_digest(digest);
        }
        if let Some(pending) = pending.cloned() {
            let digest = pending.transaction.compute_digest();
            PENDING_DIGESTS.0.lock().insert(digest, None);
            let (operation, earlier_success) = (self.operation.clone(), self.earlier_success);
            self.commands.push(PendingCommand {
                operation,
                pending,
                earlier_success,
                last_call_at: Instant::now(),
            });
        }
        Ok(())
    }
}
