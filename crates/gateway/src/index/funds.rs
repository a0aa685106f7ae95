//! What transactions did to funds: balance changes, withdrawals and their resolutions.
//!
//! An entry's key depends on its transaction alone, so blocks can be inserted in any order.
//! Withdrawals get their numbers afterwards, once every earlier block is indexed.

use bexley_types::{
    AccountId, AssetId, BalanceChange, BlockHeight, Digest, ExecutedTransaction,
    GovernanceOperation, MAX_TRANSACTIONS_PER_BLOCK, Resolution, Timestamp, Transaction,
    Withdrawal,
};
use fjall::OwnedWriteBatch;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    Index, IndexError, Page, PageRange, TransactionRecord, Writer, create_key, read_value,
    reads::collect_page, writes::encode_value,
};

/// A position orders transactions: it is the height times this, plus the index in the block.
pub(super) const POSITIONS_PER_BLOCK: u64 = MAX_TRANSACTIONS_PER_BLOCK as u64;

/// A key prefix in the `funds` keyspace. An integer follows it.
#[derive(Clone, Copy)]
pub(super) enum Table {
    /// Position to the account's `Vec<BalanceChange>`.
    Changes(AccountId),
    /// Position to the new fee account.
    FeeAccounts,
    /// Position to `WithdrawalRecord`.
    Withdrawals,
    /// `withdrawal_sequence` to position, for all assets or for one.
    Sequences(Option<AssetId>),
    /// `payout_sequence` to the height and the `Resolution`.
    Resolutions(AssetId),
    /// Height to the account's `Balances`. It is a cache.
    Balances(AccountId),
    /// Height to the `Vec<BalanceChange>` of the account's moves.
    Moves(AccountId),
}

impl Table {
    pub fn create_key(self, suffix: u64) -> [u8; 13] {
        let (tag, id): (u64, u32) = match self {
            Self::Changes(account) => (0, account.0),
            Self::FeeAccounts => (1, 0),
            Self::Withdrawals => (2, 0),
            Self::Sequences(asset) => (3, asset.map_or(u32::MAX, |asset| asset.0.into())),
            Self::Resolutions(asset) => (4, asset.0.into()),
            Self::Balances(account) => (5, account.0),
            Self::Moves(account) => (6, account.0),
        };
        create_key(tag << 32 | u64::from(id), suffix)
    }
}

/// What one transaction adds to the `funds` keyspace.
pub struct FundsEntries {
    pub(super) changes: Vec<BalanceChange>,
    withdrawal: Option<(Withdrawal, Timestamp)>,
    resolution: Option<Resolution>,
    fee_account: Option<AccountId>,
}

#[derive(Serialize, Deserialize)]
pub struct WithdrawalRecord {
    pub withdrawal: Withdrawal,
    pub digest: Digest,
    pub height: BlockHeight,
    pub transaction_index: u32,
    pub timestamp: Timestamp,
}

pub struct NumberedWithdrawal {
    pub sequence: u64,
    pub record: WithdrawalRecord,
    pub resolution: Option<(BlockHeight, Resolution)>,
}

impl FundsEntries {
    pub fn new(executed: &ExecutedTransaction, timestamp: Timestamp) -> Self {
        let fee_account = match (&executed.transaction, &executed.outcome) {
            (Transaction::Governance { proposal, .. }, Ok(_)) => match proposal.operation {
                GovernanceOperation::SetFeeAccount { account } => Some(account),
                _ => None,
            },
            _ => None,
        };
        Self {
            changes: executed.list_balance_changes(),
            withdrawal: executed.to_withdrawal().map(|withdrawal| (withdrawal, timestamp)),
            resolution: executed.to_resolution(),
            fee_account,
        }
    }

    pub fn has_withdrawal(&self) -> bool {
        self.withdrawal.is_some()
    }
}

impl Index {
    pub(super) fn insert_funds(&self, batch: &mut OwnedWriteBatch, record: &TransactionRecord) {
        let TransactionRecord { digest, location, funds, .. } = record;
        let (height, transaction_index) = (location.height, location.index);
        let position = height.0 * POSITIONS_PER_BLOCK + u64::from(transaction_index);
        let mut insert_entry = |table: Table, suffix, value| {
            batch.insert(&self.funds, table.create_key(suffix), value);
        };
        for changes in funds.changes.chunk_by(|left, right| left.account == right.account) {
            insert_entry(Table::Changes(changes[0].account), position, encode_value(&changes));
        }
        if let Some((withdrawal, timestamp)) = funds.withdrawal.clone() {
            let record = WithdrawalRecord {
                withdrawal,
                digest: *digest,
                height,
                transaction_index,
                timestamp,
            };
            insert_entry(Table::Withdrawals, position, encode_value(&record));
        }
        if let Some(resolution) = &funds.resolution {
            let (table, value) = (Table::Resolutions(resolution.asset), (height, resolution));
            insert_entry(table, resolution.payout_sequence, encode_value(&value));
        }
        if let Some(account) = funds.fee_account {
            insert_entry(Table::FeeAccounts, position, encode_value(&account));
        }
    }

    /// `changes` are sorted by account.
    pub(super) fn insert_moves(
        &self,
        batch: &mut OwnedWriteBatch,
        height: BlockHeight,
        changes: &[BalanceChange],
    ) {
        for changes in changes.chunk_by(|left, right| left.account == right.account) {
            let key = Table::Moves(changes[0].account).create_key(height.0);
            batch.insert(&self.funds, key, encode_value(&changes));
        }
    }

    /// Yields the integers and values of `table` from `first` to `last`, ascending.
    pub(super) fn scan_table<T: DeserializeOwned>(
        &self,
        table: Table,
        first: u64,
        last: u64,
    ) -> impl DoubleEndedIterator<Item = Result<(u64, T), IndexError>> + use<T> {
        let keys = table.create_key(first)..=table.create_key(last);
        (first <= last).then(|| self.funds.range(keys)).into_iter().flatten().map(|entry| {
            let (key, value) = entry.into_inner()?;
            let suffix = u64::from_be_bytes(*key.last_chunk().expect("a key ends with an integer"));
            Ok((suffix, postcard::from_bytes(&value)?))
        })
    }

    /// Numbers the withdrawals that have no number. No earlier block may be unindexed.
    pub(super) fn number_withdrawals(&self, _: &Writer) -> Result<(), IndexError> {
        let last = self.scan_table(Table::Sequences(None), 0, u64::MAX).next_back();
        let (last_sequence, last_position): (u64, u64) = last.transpose()?.unwrap_or_default();
        let mut batch = self.database.batch();
        let entries =
            self.scan_table(Table::Withdrawals, last_position.saturating_add(1), u64::MAX);
        for (entry, sequence) in entries.zip(last_sequence.saturating_add(1)..=u64::MAX) {
            let (position, record): (u64, WithdrawalRecord) = entry?;
            for table in [None, Some(record.withdrawal.asset)].map(Table::Sequences) {
                batch.insert(&self.funds, table.create_key(sequence), encode_value(&position));
            }
        }
        Ok(self.batches.commit_batch(batch)?)
    }

    pub fn count_withdrawals(&self) -> Result<u64, IndexError> {
        let last = self.scan_table::<u64>(Table::Sequences(None), 0, u64::MAX).next_back();
        Ok(last.transpose()?.map_or(0, |(sequence, _)| sequence))
    }

    /// A cursor is a `withdrawal_sequence`, of any asset.
    pub fn list_withdrawals(
        &self,
        asset: Option<AssetId>,
        range: PageRange<u64>,
        limit: usize,
    ) -> Result<Page<NumberedWithdrawal, u64>, IndexError> {
        let (first, last) = match range {
            PageRange::After(cursor) => (cursor.unwrap_or(0).saturating_add(1), u64::MAX),
            PageRange::Before(cursor) => (1, cursor.unwrap_or(u64::MAX).saturating_sub(1)),
        };
        let entries = self.scan_table::<u64>(Table::Sequences(asset), first, last);
        let page = collect_page(entries, &range, limit, |(sequence, _)| *sequence, |_| true)?;
        let items = page.items.into_iter().map(|entry| self.read_withdrawal(entry));
        Ok(Page { items: items.collect::<Result<_, _>>()?, next_cursor: page.next_cursor })
    }

    pub fn find_withdrawal(&self, sequence: u64) -> Result<Option<NumberedWithdrawal>, IndexError> {
        let entry = self.scan_table(Table::Sequences(None), sequence, sequence).next();
        entry.map(|entry| self.read_withdrawal(entry?)).transpose()
    }

    fn read_withdrawal(
        &self,
        (sequence, position): (u64, u64),
    ) -> Result<NumberedWithdrawal, IndexError> {
        let record: WithdrawalRecord =
            read_value(&self.funds, Table::Withdrawals.create_key(position))?
                .ok_or(IndexError::MissingWithdrawal { sequence })?;
        let table = Table::Resolutions(record.withdrawal.asset);
        let key = record.withdrawal.payout_sequence.map(|sequence| table.create_key(sequence));
        let resolution = key.map(|key| read_value(&self.funds, key)).transpose()?.flatten();
        Ok(NumberedWithdrawal { sequence, record, resolution })
    }
}
