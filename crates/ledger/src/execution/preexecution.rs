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
    account_store::{AccountStore, Write},
    amount_table::BalanceKind::{self, Available, Locked},
    asset_sums::AssetSums,
    ledger::Globals,
    write_set::{LogLength, LoggedWrites, WriteLog, WriteSet},
};

/// Each holds a copy of the pages of the replay record that it changed.
pub const MAX_PREEXECUTED_BATCH_COUNT: usize = 64;
/// 8 KiB. The accounts of 1,000 transfers set 3% of its bits.
const FILTER_WORD_COUNT: usize = 1_024;
/// For the writes of 0.5 s at 300,000 fills a second.
const MAX_MAPPED_LOG_BYTES: usize = 15 << 20;
/// A tenth of an account's own memory, so that a small ledger stays small.
const MAPPED_LOG_BYTES_PER_ACCOUNT: usize = 8;

#[derive(Clone)]
struct PreexecutedBatch {
    digest: Digest,
    deadline: LedgerTime,
    byte_count: usize,
    writes: LoggedWrites,
    /// Its fees have left the traders' balances, and are not yet in the fee account's.
    totals: SettlementTotals,
    /// The record after this batch.
    replay_record: ReplayRecord,
}

#[derive(Clone, Default)]
pub(crate) struct PreexecutedBatches {
    /// Oldest first. They extend the newest block's header chain.
    batches: Vec<PreexecutedBatch>,
}

impl PreexecutedBatches {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Oldest first.
    pub fn iter_undo_writes(&self) -> impl DoubleEndedIterator<Item = &Write> {
        self.batches.iter().flat_map(|batch| &batch.writes.undo_log).flatten()
    }

    /// Adds the fees that no account holds to `fees`.
    pub(super) fn add_pending_fees(&self, fees: &mut AssetSums) {
        self.batches.iter().for_each(|batch| fees.add_sums(&batch.totals.fees));
    }

    /// Reverts all but the first `batch_count` batches. `log` gets their chunks.
    pub(super) fn truncate(
        &mut self,
        batch_count: usize,
        accounts: &mut AccountStore,
        log: &mut WriteLog,
    ) {
        for batch in self.batches.drain(batch_count..).rev() {
            log.revert_writes(accounts, batch.writes);
        }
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
    /// Returns the index of the first of `batches` with a conflicting write.
    fn find_conflict(&self, batches: &[PreexecutedBatch]) -> Option<usize> {
        if self.amounts.is_empty() && self.accounts.is_empty() {
            return None;
        }
        // A bit for each accessed account spares almost every write its two hash lookups.
        let mut filter = [0_u64; FILTER_WORD_COUNT];
        let locate_bit =
            |AccountId(id)| ((id / u64::BITS) as usize % FILTER_WORD_COUNT, 1 << (id % u64::BITS));
        let accounts = self.amounts.iter().map(|it| &it.0).chain(&self.accounts).copied();
        accounts.map(locate_bit).for_each(|(index, mask)| filter[index] |= mask);
        batches.iter().position(|batch| {
            batch.writes.undo_log.iter().flatten().any(|write| {
                let &Write::Balance { kind, account, asset, .. } = write else { return true };
                let (index, mask) = locate_bit(account);
                filter[index] & mask != 0
                    && (self.amounts.contains(&(account, kind, asset))
                        || self.accounts.contains(&account))
            })
        })
    }
}

impl Ledger {
    /// Maps memory for the speculative writes of a burst, which would otherwise wait for page faults.
    pub fn map_write_buffers(&mut self) {
        let byte_count = self.accounts.get_count() as usize * MAPPED_LOG_BYTES_PER_ACCOUNT;
        self.spare_buffers.log.map_spare_chunks(byte_count.min(MAX_MAPPED_LOG_BYTES));
    }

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
        batches.len() < MAX_PREEXECUTED_BATCH_COUNT
            && byte_count + batch.count_bytes() <= MAX_BLOCK_BATCH_BYTES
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
        let parameters = self.globals.extended.settings.get_parameters(&self.chain.genesis);
        let families = self.globals.subaccounts.get_families();
        let mut settlement = Settlement::new(
            (parameters, &self.globals.listings, families, self.globals.clock),
            self.globals.extended.rules.version,
            &mut replay_record,
            (
                WriteSet::new(&mut self.accounts, &mut self.spare_buffers.log),
                &mut self.spare_buffers.fees,
            ),
        );
        settlement.settle_batches([(batch, 0)]);
        let Some(totals) = settlement.into_reorderable_totals() else {
            self.spare_buffers.log.revert_to_length(&mut self.accounts, LogLength::default());
            return false;
        };
        self.preexecuted.batches.push(PreexecutedBatch {
            digest,
            deadline: header.deadline,
            byte_count: batch.count_bytes(),
            writes: self.spare_buffers.log.take_writes(),
            totals,
            replay_record,
        });
        true
    }

    pub(crate) fn revert_preexecuted_batches(&mut self) {
        self.preexecuted.truncate(0, &mut self.accounts, &mut self.spare_buffers.log);
    }

    /// Keeps the batches whose results hold in or after the block of `input`. The clock and the
    /// rules are already that block's, and its transactions have not run.
    pub(super) fn revert_stale_batches(
        &mut self,
        input: &BlockInput<'_>,
        parent: &Globals,
        log: &mut WriteLog,
    ) {
        if self.preexecuted.batches.is_empty() {
            return;
        }
        let accesses = (self.collect_accesses(input.transactions))
            .filter(|_| self.get_rules_version() == parent.extended.rules.version);
        let batches = &self.preexecuted.batches;
        let conflict_index = accesses.map_or(Some(0), |accesses| accesses.find_conflict(batches));
        let valid_batches = batches.iter().enumerate().take_while(|(index, batch)| {
            input.batches.get(*index).is_none_or(|included| included.get_digest() == batch.digest)
                && self.globals.clock <= batch.deadline
                && conflict_index != Some(*index)
        });
        self.preexecuted.truncate(valid_batches.count(), &mut self.accounts, log);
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
            let last_record = &self.preexecuted.batches[batch_count - 1].replay_record;
            self.globals.replay_record.copy_receipt_sequences(last_record);
            for batch in Vec::from_iter(self.preexecuted.batches.drain(..batch_count)) {
                log.append_writes(batch.writes);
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
