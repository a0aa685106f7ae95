//! Each family's deficit against its allowance of transactions.
//!
//! Only final transactions are charged, in block time, so every validator knows an account's use of
//! all validators. The meter is not replicated: a validator that restarts forgets the deficits.

use bexley_ledger::Ledger;
use bexley_types::{
    ALLOWED_TRANSACTIONS_PER_SECOND, AccountId, Block, ExecutedTransaction, SECOND_US, Timestamp,
    Transaction, TransactionError,
};
use foldhash::HashMap;

const CLEANUP_INTERVAL_US: u64 = SECOND_US;

#[derive(Default)]
pub(super) struct TransactionMeter {
    /// The block time at which each deficit is 0, and the cost at which it was incurred.
    deficits: HashMap<AccountId, (Timestamp, u64)>,
    block_time: Timestamp,
    next_cleanup_at: Timestamp,
}

/// Returns the deficit of one transaction, which is 0 on a chain without allowances.
fn compute_cost_us(ledger: &Ledger, account: AccountId) -> u64 {
    ledger.get_allowances().map_or(0, |allowances| {
        SECOND_US / ALLOWED_TRANSACTIONS_PER_SECOND / u64::from(allowances.get_multiplier(account))
    })
}

/// Any leader can include a copy of a transaction, so only one that uses its nonce or its
/// idempotency key is charged.
fn find_charged_account(executed: &ExecutedTransaction) -> Option<AccountId> {
    use TransactionError::{SequenceAhead, SequenceUsed, Unauthorized};
    let is_charged = match executed.transaction {
        Transaction::Keyed { .. } => executed.is_recorded(),
        _ => !matches!(
            executed.outcome,
            Err(SequenceAhead { .. } | SequenceUsed { .. } | Unauthorized)
        ),
    };
    Some(executed.transaction.get_owner_operation().filter(|_| is_charged)?.0)
}

impl TransactionMeter {
    /// Returns the deficit after `added_count` more transactions. A changed multiplier clears it.
    pub fn compute_deficit_us(&self, ledger: &Ledger, account: AccountId, added_count: u64) -> u64 {
        let account = ledger.get_families().get_root(account);
        let cost_us = compute_cost_us(ledger, account);
        let deficit = self.deficits.get(&account).filter(|deficit| deficit.1 == cost_us);
        deficit.map_or(0, |deficit| deficit.0.get_us_since(self.block_time)) + added_count * cost_us
    }

    pub fn record_block(&mut self, ledger: &Ledger, block: &Block) {
        let block_time = block.get_header().timestamp;
        self.block_time = block_time;
        for executed in block.get_transactions() {
            if let Some(account) = find_charged_account(executed) {
                let account = ledger.get_families().get_root(account);
                let drained_at = block_time.add_us(self.compute_deficit_us(ledger, account, 1));
                self.deficits.insert(account, (drained_at, compute_cost_us(ledger, account)));
            }
        }
        if block_time >= self.next_cleanup_at {
            self.next_cleanup_at = block_time.add_us(CLEANUP_INTERVAL_US);
            self.deficits.retain(|_, deficit| deficit.0 > block_time);
        }
    }
}
