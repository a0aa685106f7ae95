//! A trader's ledger operations that may have executed.

use std::collections::BTreeMap;

use bexley_types::{Digest, OwnerOperation};
use parking_lot::Mutex;

use crate::{ClientError, FinalPayment, FinalTransaction, PaymentStore, PendingPayment};

/// The pending transactions of a client's traders, each with the success that a lookup has returned.
#[derive(Default)]
pub(crate) struct PendingDigests(Mutex<BTreeMap<Digest, Option<FinalPayment>>>);

impl PendingDigests {
    pub(super) fn record_success(&self, success: FinalPayment) {
        self.0.lock().entry(success.digest).and_modify(|it| *it = Some(success));
    }

    pub(super) fn remove_digest(&self, digest: Digest) {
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
}

/// Stores the transaction of one operation in its trader's list.
pub(super) struct CommandStore<'a> {
    pub commands: &'a mut Vec<PendingCommand>,
    pub pending_digests: &'a PendingDigests,
    pub operation: OwnerOperation,
    pub earlier_success: Option<FinalTransaction>,
}

impl CommandStore<'_> {
    /// Returns the success of the stored transaction, if a lookup has returned it.
    pub fn find_reported_success(&self) -> Option<FinalPayment> {
        let digest = self.find_command()?.pending.transaction.compute_digest();
        *self.pending_digests.0.lock().get(&digest)?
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
            self.pending_digests.remove_digest(digest);
        }
        if let Some(pending) = pending.cloned() {
            let digest = pending.transaction.compute_digest();
            self.pending_digests.0.lock().insert(digest, None);
            let (operation, earlier_success) = (self.operation.clone(), self.earlier_success);
            self.commands.push(PendingCommand { operation, pending, earlier_success });
        }
        Ok(())
    }
}
