//! Settles batches before the block that includes them. The result is only a cache: every block
//! has the result that it would have without it.
//!
//! A pre-executed batch changes balances in place, on top of the newest block. It has settled every
//! receipt, has written to every account that it read, and has left the fee account's available
//! amounts alone. It therefore commutes with a block's fee credit, and with any transaction on
//! other amounts that shortens none of its accounts' locks. No transaction refunds such an account,
//! because `clock <= batch deadline <= lock deadline`.
//!
//! A block first reverts the batches for which that is not enough, takes those
//! that it includes, and leaves the later ones to its child.

use bexley_types::{
    AccountId, AssetId, Digest, IssuerOperation, LedgerTime, MAX_BLOCK_BATCH_BYTES, OwnerOperation,
    Payload, ReceiptBatch, Transaction,
};
use foldhash::quality::RandomState;
use hashbrown::HashSet;

use super::{
    BlockInput,
    receipts::{Settlement, SettlementTotals},
};
use crate::{
    Ledger, ReplayPosition, ReplayRecord,
    account_store::Write,
    amount_table::BalanceKind::{self, Available, Locked},
    asset_sums::AssetSums,
    ledger::Globals,
    write_set::{LogLength, WriteLog, WriteSet},
};

/// Each holds a copy of the pages of the replay record that it changed.
const MAX_BATCH_COUNT: usize = 64;

#[derive(Clone)]
struct PreexecutedBatch {
    digest: Digest,
    deadline: LedgerTime,
    byte_count: usize,
    /// Its part of `PreexecutedBatches::log`.
    log_length: LogLength,
    /// Its fees have left the traders' balances, and are not yet in the fee account's.
    totals: SettlementTotals,
    /// The record after this batch.
    replay_record: ReplayRecord,
}

#[derive(Clone, Default)]
pub(crate) struct PreexecutedBatches {
    /// Oldest first. They extend the newest block's header chain.
    batches: Vec<PreexecutedBatch>,
    log: WriteLog,
}

impl PreexecutedBatches {
    pub fn get_undo_log(&self) -> &[Write] {
        &self.log.undo_log
    }

    /// Adds the fees that no account holds to `fees`.
    pub(super) fn add_pending_fees(&self, fees: &mut AssetSums) {
        self.batches.iter().for_each(|batch| fees.add_sums(&batch.totals.fees));
    }

    fn sum_log_lengths(&self, batch_count: usize) -> LogLength {
        (self.batches[..batch_count].iter())
            .fold(LogLength::default(), |sum, it| sum + it.log_length)
    }
}

/// What a block's transactions may read or write, of the state on which a receipt depends.
#[derive(Default)]
struct Accesses {
    amounts: HashSet<(AccountId, BalanceKind, AssetId), RandomState>,
    /// Those with which any write conflicts, as when the lock deadline may become earlier.
    accounts: HashSet<AccountId, RandomState>,
}

impl Accesses {
    /// `writes` are a batch's.
    fn conflicts_with(&self, writes: &[Write]) -> bool {
        !(self.amounts.is_empty() && self.accounts.is_empty())
            && writes.iter().any(|write| {
                let &Write::Balance { kind, account, asset, .. } = write else { return true };
                self.amounts.contains(&(account, kind, asset)) || self.accounts.contains(&account)
            })
    }
}

impl Ledger {
    /// Returns the end of the header chain, including the pre-executed batches.
    pub fn get_preexecuted_position(&self) -> ReplayPosition {
        self.get_preexecuted_record().get_position()
    }

    fn get_preexecuted_record(&self) -> &ReplayRecord {
        self.preexecuted.batches.last().map_or(&self.globals.replay_record, |it| &it.replay_record)
    }

    /// Returns whether `preexecute_batch` would be within its limits for `batch`.
    fn has_preexecution_capacity(&self, batch: &ReceiptBatch) -> bool {
        let batches = &self.preexecuted.batches;
        let byte_count: usize = batches.iter().map(|batch| batch.byte_count).sum();
        batches.len() < MAX_BATCH_COUNT && byte_count + batch.count_bytes() <= MAX_BLOCK_BATCH_BYTES
    }

    /// Settles `batch`, which may be forged, if it follows `get_preexecuted_position`. Returns
    /// whether the result is kept. No later block's result, no query of the finalized state and no
    /// snapshot depends on this call. A caller must not use `get_locked`.
    pub fn preexecute_batch(&mut self, batch: &ReceiptBatch) -> bool {
        let (header, digest) = (batch.get_header(), batch.get_digest());
        let mut replay_record = self.get_preexecuted_record().clone();
        if !self.has_preexecution_capacity(batch)
            || replay_record.consume_batch(header, digest).is_err()
        {
            return false;
        }
        let start = self.preexecuted.log.get_length();
        let parameters = self.globals.extended.settings.get_parameters(&self.chain.genesis);
        let families = self.globals.subaccounts.get_families();
        let mut settlement = Settlement::new(
            (parameters, &self.globals.listings, families, self.globals.clock),
            self.globals.extended.rules.version,
            &mut replay_record,
            (
                WriteSet::new(&mut self.accounts, &mut self.preexecuted.log),
                &mut self.spare_buffers.fees,
            ),
        );
        settlement.settle_batches([(batch, 0)]);
        let Some(totals) = settlement.into_reorderable_totals() else {
            self.preexecuted.log.revert_to_length(&mut self.accounts, start);
            return false;
        };
        self.preexecuted.batches.push(PreexecutedBatch {
            digest,
            deadline: header.deadline,
            byte_count: batch.count_bytes(),
            log_length: self.preexecuted.log.get_length() - start,
            totals,
            replay_record,
        });
        true
    }

    /// Reverts all but the first `batch_count` pre-executed batches.
    pub(crate) fn truncate_preexecuted_batches(&mut self, batch_count: usize) {
        let length = self.preexecuted.sum_log_lengths(batch_count);
        self.preexecuted.log.revert_to_length(&mut self.accounts, length);
        self.preexecuted.batches.truncate(batch_count);
    }

    /// Keeps the batches whose results hold in or after the block of `input`. The clock and the
    /// rules are already that block's, and its transactions have not run.
    pub(super) fn revert_stale_batches(&mut self, input: &BlockInput<'_>, parent: &Globals) {
        if self.preexecuted.batches.is_empty() {
            return;
        }
        let accesses = (self.collect_accesses(input.transactions))
            .filter(|_| self.get_rules_version() == parent.extended.rules.version);
        let Some(accesses) = accesses else { return self.truncate_preexecuted_batches(0) };
        let mut later_writes = self.preexecuted.get_undo_log();
        let valid_batches =
            self.preexecuted.batches.iter().enumerate().take_while(|(index, batch)| {
                let writes;
                (writes, later_writes) = later_writes.split_at(batch.log_length.write_count);
                input
                    .batches
                    .get(*index)
                    .is_none_or(|included| included.get_digest() == batch.digest)
                    && self.globals.clock <= batch.deadline
                    && !accesses.conflicts_with(writes)
            });
        self.truncate_preexecuted_batches(valid_batches.count());
    }

    /// Returns `None` if `transactions` may change anything else that a receipt depends on.
    fn collect_accesses(&self, transactions: &[Transaction]) -> Option<Accesses> {
        let mut accesses = Accesses::default();
        let Accesses { amounts, accounts } = &mut accesses;
        // A transaction that starts or ends an automatic lock conflicts with its whole account.
        let get_credited_amount = |account, asset| {
            (
                account,
                if self.accounts.has_automatic_lock(account) { Locked } else { Available },
                asset,
            )
        };
        for transaction in transactions {
            if let Some((account, operation)) = transaction.get_owner_operation() {
                match *operation {
                    OwnerOperation::Transfer { recipient, asset, .. } => {
                        amounts.extend([
                            (account, Available, asset),
                            get_credited_amount(recipient, asset),
                        ]);
                    }
                    OwnerOperation::Withdraw { asset, .. }
                    | OwnerOperation::WithdrawEncrypted { asset, .. } => {
                        amounts.insert((account, Available, asset));
                    }
                    OwnerOperation::Lock { asset, .. } => {
                        amounts.extend([Available, Locked].map(|kind| (account, kind, asset)));
                    }
                    // A later deposit to the new key reaches this account in any asset.
                    OwnerOperation::SetLockDeadline { .. }
                    | OwnerOperation::EnableAutomaticLock
                    | OwnerOperation::SetOwnerKey { .. } => {
                        accounts.insert(account);
                    }
                    OwnerOperation::AddTradingKey(_)
                    | OwnerOperation::RevokeTradingKey { .. }
                    | OwnerOperation::SetCancelAfterClosure { .. }
                    | OwnerOperation::CreateSubaccount { .. } => {}
                }
                continue;
            }
            let (asset, operation, _) = transaction.get_issuer_operation()?;
            let account = match operation {
                IssuerOperation::Deposit { owner_key, .. } => {
                    self.accounts.find_account(&owner_key)
                }
                IssuerOperation::Refund { account, .. }
                | IssuerOperation::DepositToAccount { account, .. } => Some(account),
                IssuerOperation::MarkPaid { .. } | IssuerOperation::SetEncryptionKey { .. } => None,
            };
            amounts.extend(account.map(|account| get_credited_amount(account, asset)));
        }
        Some(accesses)
    }

    /// Makes up to `max_batch_count` pre-executed batches part of the block that writes to `log`.
    /// Accumulates their fees, records their safeguards, and returns their number and that of their fills.
    pub(super) fn take_preexecuted_batches(
        &mut self,
        max_batch_count: usize,
        log: &mut WriteLog,
    ) -> (usize, u64) {
        let batch_count = max_batch_count.min(self.preexecuted.batches.len());
        let mut fill_count = 0;
        if batch_count > 0 {
            let length = self.preexecuted.sum_log_lengths(batch_count);
            log.append_prefix(&mut self.preexecuted.log, length);
            let last_record = &self.preexecuted.batches[batch_count - 1].replay_record;
            self.globals.replay_record.copy_receipt_sequences(last_record);
            for batch in Vec::from_iter(self.preexecuted.batches.drain(..batch_count)) {
                self.spare_buffers.fees.add_sums(&batch.totals.fees);
                fill_count += batch.totals.fill_count;
                for (account, safeguard) in batch.totals.safeguards {
                    self.record_safeguard(account, safeguard);
                }
            }
        }
        (batch_count, fill_count)
    }
}
