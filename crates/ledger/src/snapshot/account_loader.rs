//! Builds the accounts from their chunks.
//!
//! The rows, the keys and the owner index each decode every chunk. For a large ledger each has a
//! thread, so a restore takes as long as the slowest of them and the caller's reads. The result does
//! not depend on the threads, which end with the loader.

use std::{
    sync::{
        Arc,
        mpsc::{SyncSender, sync_channel},
    },
    thread::{self, JoinHandle},
};

use bexley_crypto::has_small_order;
use bexley_types::AccountId;

use super::{AccountChunk, restore::require_state};
use crate::{
    SnapshotError, account_record::AccountRecord, account_store::AccountStore, key_table::KeyTable,
    owner_index::OwnerIndexBuilder,
};

/// A smaller ledger loads in about 10 ms.
const MIN_THREADED_ACCOUNT_COUNT: u32 = 65_536;
const SORTING_THREAD_COUNT: usize = 4;
/// The threads get the chunks in batches of this size, which saves their wake-ups.
const BATCH_BYTES: usize = 1 << 20;
const MAX_QUEUED_BATCH_COUNT: usize = 4;

type Batch = Arc<Vec<Vec<u8>>>;
type LoadResult<T> = Result<T, SnapshotError>;

trait Table: Send + 'static {
    fn add_record(&mut self, account: AccountId, record: &AccountRecord) -> LoadResult<()>;

    fn add_batch(&mut self, batch: &Batch) -> LoadResult<()> {
        for chunk in batch.iter() {
            let chunk = AccountChunk::open(chunk)?.expect("the restorer has opened it");
            let mut ids = (chunk.first_account.0..).map(AccountId);
            chunk.visit_records(|record| {
                self.add_record(ids.next().expect("it is unbounded"), record)
            })?;
        }
        Ok(())
    }
}

/// A store without keys, and the number of listed assets.
impl Table for (AccountStore, usize) {
    #[inline]
    fn add_record(&mut self, account: AccountId, record: &AccountRecord) -> LoadResult<()> {
        require_state(record.is_well_formed(self.1), || {
            format!("account {account} has an unlisted or repeated asset, or too many keys")
        })?;
        self.0.push_row(record);
        Ok(())
    }
}

impl Table for KeyTable {
    #[inline]
    fn add_record(&mut self, account: AccountId, record: &AccountRecord) -> LoadResult<()> {
        let credentials = &record.credentials;
        require_state(!has_small_order(&credentials.owner_key), || {
            format!("the owner_key of account {account} has small order")
        })?;
        self.set_keys(account, &credentials.owner_key, &credentials.trading_keys);
        Ok(())
    }
}

impl Table for OwnerIndexBuilder {
    #[inline]
    fn add_record(&mut self, account: AccountId, record: &AccountRecord) -> LoadResult<()> {
        self.add_account(account, &record.credentials.owner_key);
        Ok(())
    }
}

/// Either form keeps its first error for `finish_table`.
enum Worker<T> {
    Inline(LoadResult<T>),
    Thread(SyncSender<Batch>, JoinHandle<LoadResult<T>>),
}

impl<T: Table> Worker<T> {
    fn start(mut table: T, account_count: u32) -> Self {
        if account_count < MIN_THREADED_ACCOUNT_COUNT {
            return Self::Inline(Ok(table));
        }
        let (sender, receiver) = sync_channel::<Batch>(MAX_QUEUED_BATCH_COUNT);
        let load = move || receiver.iter().try_for_each(|it| table.add_batch(&it)).map(|()| table);
        let handle = thread::Builder::new().name("restore".into()).spawn(load);
        Self::Thread(sender, handle.expect("cannot start a thread to restore the accounts"))
    }

    fn add_batch(&mut self, batch: &Batch) {
        match self {
            Self::Inline(result) => {
                if let Ok(Err(error)) = result.as_mut().map(|table| table.add_batch(batch)) {
                    *result = Err(error);
                }
            }
            // It fails only after an error of the thread.
            Self::Thread(sender, _) => drop(sender.send(batch.clone())),
        }
    }

    fn finish_table(self) -> LoadResult<T> {
        match self {
            Self::Inline(result) => result,
            Self::Thread(sender, handle) => {
                drop(sender);
                handle.join().expect("a thread that restores the accounts has panicked")
            }
        }
    }
}

pub(super) struct AccountLoader {
    rows: Worker<(AccountStore, usize)>,
    keys: Worker<KeyTable>,
    owner_index: Worker<OwnerIndexBuilder>,
    pending_chunks: Vec<Vec<u8>>,
    pending_bytes: usize,
}

impl AccountLoader {
    pub fn new(account_count: u32, asset_count: usize) -> Self {
        Self {
            rows: Worker::start((AccountStore::default(), asset_count), account_count),
            keys: Worker::start(KeyTable::default(), account_count),
            owner_index: Worker::start(OwnerIndexBuilder::new(account_count), account_count),
            pending_chunks: Vec::new(),
            pending_bytes: 0,
        }
    }

    /// `chunk` is an account chunk, and starts at the account after the previous chunk's last.
    pub fn add_chunk(&mut self, chunk: &[u8]) {
        self.pending_chunks.push(chunk.to_vec());
        self.pending_bytes += chunk.len();
        if self.pending_bytes >= BATCH_BYTES {
            self.send_pending_chunks();
        }
    }

    fn send_pending_chunks(&mut self) {
        let batch = Arc::new(std::mem::take(&mut self.pending_chunks));
        self.pending_bytes = 0;
        self.rows.add_batch(&batch);
        self.keys.add_batch(&batch);
        self.owner_index.add_batch(&batch);
    }

    /// Also returns the accounts that have the owner key of an earlier one, ascending.
    pub fn finish_accounts(mut self) -> LoadResult<(AccountStore, Vec<AccountId>)> {
        self.send_pending_chunks();
        let (mut accounts, _) = self.rows.finish_table()?;
        let keys = self.keys.finish_table()?;
        let is_large = keys.get_count() >= MIN_THREADED_ACCOUNT_COUNT;
        let thread_count = if is_large { SORTING_THREAD_COUNT } else { 1 };
        let (owner_index, duplicates) = self.owner_index.finish_table()?.build(&keys, thread_count);
        accounts.install_keys(keys, owner_index);
        Ok((accounts, duplicates))
    }
}
