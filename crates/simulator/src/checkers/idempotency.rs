//! A model of the idempotency keys that shares no logic with the ledger.

use std::collections::BTreeMap;

use bexley_types::{
    BlockHeight, CALLER_KEY_RETENTION_US, IdempotencyKey, IdempotencyRecord, KeyedCommand, Sender,
    Timestamp, TransactionError, TransactionOutcome,
};

use crate::{
    Coverage,
    report::{CheckResult, require},
};

/// The block that is being checked.
#[derive(Clone, Copy)]
pub(super) struct BlockTime {
    pub height: BlockHeight,
    pub timestamp: Timestamp,
    pub clock_us: u64,
}

struct Execution {
    command: KeyedCommand,
    height: BlockHeight,
    outcome: TransactionOutcome,
    /// On the ledger clock.
    deadline_us: u64,
}

#[derive(Default)]
pub(crate) struct KeyModel {
    /// Oldest first. A key executes again only after its retention.
    executions: BTreeMap<(Sender, IdempotencyKey), Vec<Execution>>,
}

fn get_id(command: &KeyedCommand) -> (Sender, IdempotencyKey) {
    (command.get_sender(), command.idempotency_key)
}

impl Execution {
    /// The clients' copies of a command differ only in their times and their sequence.
    fn predict_error(&self, copy: &KeyedCommand) -> TransactionError {
        match self.command.operation == copy.operation {
            true => TransactionError::AlreadyExecuted { height: self.height },
            false => TransactionError::IdempotencyKeyConflict { height: self.height },
        }
    }
}

impl KeyModel {
    /// Checks the outcome of a command that repeats a key or has expired. Returns `false` for any other.
    pub(super) fn check_refusal(
        &mut self,
        (command, outcome): (&KeyedCommand, &TransactionOutcome),
        now: BlockTime,
        coverage: &mut Coverage,
    ) -> CheckResult<bool> {
        let last = self.executions.get_mut(&get_id(command)).and_then(|list| list.last_mut());
        let lifetime_us = command.expires_at.0.checked_sub(now.timestamp.0);
        let Some(first) = last.filter(|it| now.clock_us <= it.deadline_us) else {
            require!(
                lifetime_us.is_some() || outcome.is_err(),
                AtMostOnce,
                "{command:?} executes after its expiry"
            );
            return Ok(lifetime_us.is_none());
        };
        require!(
            *outcome == Err(first.predict_error(command)),
            AtMostOnce,
            "{command:?} repeats the key of block {}, and gets {outcome:?}",
            first.height
        );
        if lifetime_us.is_some_and(|us| now.clock_us + us > first.deadline_us) {
            coverage.record_path("ledger.key_extended");
            first.deadline_us = now.clock_us + CALLER_KEY_RETENTION_US;
        }
        Ok(true)
    }

    pub(super) fn record_execution(
        &mut self,
        (command, outcome): (&KeyedCommand, &TransactionOutcome),
        now: BlockTime,
    ) {
        self.executions.entry(get_id(command)).or_default().push(Execution {
            command: command.clone(),
            height: now.height,
            outcome: outcome.clone(),
            deadline_us: now.clock_us + command.retain_until.0 - now.timestamp.0,
        });
    }

    /// Returns whether a final block justifies `error`, which calls `command` a repetition.
    pub(super) fn is_repetition(&self, command: &KeyedCommand, error: &TransactionError) -> bool {
        let mut executions = self.executions.get(&get_id(command)).into_iter().flatten();
        executions.any(|first| first.predict_error(command) == *error)
    }

    /// Returns whether `record` is a true answer about the key after the block with `height` and
    /// `timestamp`.
    pub(super) fn is_correct_record(
        &self,
        id: (Sender, IdempotencyKey),
        (height, timestamp): (BlockHeight, Timestamp),
        record: Option<&IdempotencyRecord>,
    ) -> bool {
        let last = self.executions.get(&id).into_iter().flatten().rfind(|it| it.height <= height);
        match record {
            Some(record) => {
                last.is_some_and(|it| (it.height, &it.outcome) == (record.height, &record.outcome))
            }
            None => last.is_none_or(|it| it.command.retain_until < timestamp),
        }
    }
}
