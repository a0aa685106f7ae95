//! Keyed commands. The first that passes `check_keyed_command` records its outcome under its key.
//!
//! A later one with that key moves no funds. If it could still execute after the record's removal,
//! it must not be reported as a repetition until a block has extended the record past its expiry.

use bexley_types::{
    CALLER_KEY_RETENTION_US, ISSUER_KEY_MULTIPLIER, IdempotencyRecord, KeyedCommand, Sender,
    Transaction, TransactionError, TransactionOutcome,
};

use super::transactions::Executor;
use crate::{
    Ledger,
    idempotency::{RecordId, RetainedRecord},
};

fn get_record_id(command: &KeyedCommand) -> RecordId {
    (command.get_sender(), command.idempotency_key)
}

impl Ledger {
    /// Fails if `transaction` repeats a key, is valid after that key's record ends, and has no signer
    /// that can extend the record. It would execute if its signer were authorized by then.
    pub(super) fn authorize_late_repetition(
        &self,
        transaction: &Transaction,
    ) -> Result<(), TransactionError> {
        let Some(command) = transaction.get_keyed_command() else { return Ok(()) };
        match self.idempotency_keys.find_record(get_record_id(command), self.globals.clock) {
            Some(retained) if self.outlives_record(command, retained) => {
                self.authorize_sender(transaction).map(drop)
            }
            _ => Ok(()),
        }
    }

    fn outlives_record(&self, command: &KeyedCommand, retained: &RetainedRecord) -> bool {
        let (clock, timestamp) = (self.globals.clock, self.globals.timestamp);
        command.expires_at >= timestamp
            && clock.add_us(command.expires_at.get_us_since(timestamp)) > retained.deadline
    }

    /// `command` is that of `transaction`.
    pub(super) fn check_keyed_command(
        &self,
        transaction: &Transaction,
        command: &KeyedCommand,
    ) -> Result<(), TransactionError> {
        let (globals, sender) = (&self.globals, command.get_sender());
        let authorization = self.authorize_sender(transaction);
        let retention_us =
            match self.idempotency_keys.find_record(get_record_id(command), globals.clock) {
                Some(retained) => {
                    if globals.get_protocol_config().authorizes_late_repetitions {
                        self.authorize_late_repetition(transaction)?;
                    }
                    if !self.outlives_record(command, retained) || authorization.is_err() {
                        return Err(retained.to_record().create_repetition_error(command));
                    }
                    command.check_validity(globals.timestamp)?;
                    CALLER_KEY_RETENTION_US
                }
                None => {
                    authorization?;
                    command.check_validity(globals.timestamp)?;
                    self.check_sender_sequence(sender, command.sequence)?;
                    command.retain_until.get_us_since(globals.timestamp)
                }
            };
        let multiplier = match sender {
            Sender::Account(account) => globals.get_multiplier(account),
            Sender::Issuer(_) => ISSUER_KEY_MULTIPLIER,
            Sender::Guardian => unreachable!("no keyed operation is the guardian's"),
        };
        Ok(self.idempotency_keys.check_capacity(sender, multiplier, retention_us)?)
    }
}

impl Executor<'_> {
    /// `command` is that of `transaction`.
    pub(super) fn run_keyed_command(
        &mut self,
        transaction: &Transaction,
        command: &KeyedCommand,
    ) -> TransactionOutcome {
        let id = get_record_id(command);
        let (record, retention_us, outcome) =
            match self.idempotency_keys.find_record(id, self.globals.clock) {
                Some(retained) => {
                    let record = retained.to_record();
                    let error = record.create_repetition_error(command);
                    (record, CALLER_KEY_RETENTION_US, Err(error))
                }
                None => {
                    let outcome = self.compute_outcome(transaction);
                    let record = IdempotencyRecord {
                        intent_digest: command.compute_intent_digest(),
                        height: self.globals.height,
                        outcome: outcome.clone(),
                    };
                    (record, command.retain_until.get_us_since(self.globals.timestamp), outcome)
                }
            };
        self.idempotency_keys.retain_record(id, record, self.globals.clock, retention_us);
        outcome
    }
}
