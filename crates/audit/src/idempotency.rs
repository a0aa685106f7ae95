//! Checks that no idempotency key executes twice within its retention.

use std::collections::{BTreeSet, HashMap};

use bexley_ledger::Ledger;
use bexley_types::{IdempotencyKey, LedgerTime, Sender, SettlementBlock, SettlementContent};

use super::{Violation, chain::BlockChecker, report::require};

type KeyId = (Sender, IdempotencyKey);

pub struct KeyChecker {
    /// The ledger time until which each key must not execute again.
    deadlines: HashMap<KeyId, LedgerTime>,
    expiry_order: BTreeSet<(LedgerTime, KeyId)>,
}

impl KeyChecker {
    pub fn new(ledger: &Ledger) -> Self {
        let deadlines: HashMap<_, _> = ledger.iter_idempotency_deadlines().collect();
        let expiry_order = deadlines.iter().map(|(id, deadline)| (*deadline, *id)).collect();
        Self { deadlines, expiry_order }
    }
}

impl BlockChecker for KeyChecker {
    fn check_block(
        &mut self,
        block: &SettlementBlock,
        content: &SettlementContent,
    ) -> Result<(), Violation> {
        let (clock, timestamp) = (content.ledger_clock, block.block.get_header().timestamp);
        while let Some(&(deadline, id)) = self.expiry_order.first().filter(|it| it.0 < clock) {
            self.expiry_order.remove(&(deadline, id));
            self.deadlines.remove(&id);
        }
        for executed in block.block.get_transactions() {
            let Some(command) = executed.transaction.get_keyed_command() else { continue };
            let id @ (sender, key) = (command.get_sender(), command.idempotency_key);
            if executed.is_recorded() {
                require!(
                    timestamp <= command.expires_at,
                    AtMostOnce,
                    "key {key} of {sender:?} executes after its expires_at"
                );
                let deadline = clock.add_us(command.retain_until.get_us_since(timestamp));
                let is_first = self.deadlines.insert(id, deadline).is_none();
                require!(is_first, AtMostOnce, "key {key} of {sender:?} executes twice");
                self.expiry_order.insert((deadline, id));
            }
        }
        Ok(())
    }
}
