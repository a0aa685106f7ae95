//! A trader's ledger operations that may have executed.

use std::collections::BTreeSet;

use bexley_types::{Digest, OwnerOperation};
use parking_lot::Mutex;

use crate::{ClientError, FinalTransaction, PaymentStore, PendingPayment};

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
    pub pending_digests: &'a Mutex<BTreeSet<Digest>>,
    pub operation: OwnerOperation,
    pub earlier_success: Option<FinalTransaction>,
}

impl CommandStore<'_> {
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
            self.pending_digests.lock().remove(&digest);
        }
        if let Some(pending) = pending.cloned() {
            let digest = pending.transaction.compute_digest();
            self.pending_digests.lock().insert(digest);
            let (operation, earlier_success) = (self.operation.clone(), self.earlier_success);
            self.commands.push(PendingCommand { operation, pending, earlier_success });
        }
        Ok(())
    }
}
