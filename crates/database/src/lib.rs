//! Makes a fjall database open complete, or report its damage.
//!
//! fjall truncates a journal at the first entry that does not decode, and continues with the next
//! journal. Each keyspace then lacks those batches that it had not flushed. So every batch replaces
//! a numbered marker in every keyspace, and a file holds the number of the last synced batch.
//!
//! | Markers of a keyspace | Meaning |
//! |---|---|
//! | 0, and one that is at least the synced number | Complete |
//! | No marker 0 | The first batches are lost. |
//! | More than two | A batch that removed a marker is lost. |
//! | The last is below the synced number | The last batches are lost. |

#[cfg(target_os = "linux")]
mod unwritten_pages;

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use fjall::{Database, Keyspace, OwnedWriteBatch, PersistMode};
use parking_lot::Mutex;

/// The start of every marker's key. Scans and compaction filters must skip these keys.
pub const MARKER_PREFIX: [u8; 16] = [0xff; 16];
/// The file, in the database's directory, with the number of the last synced batch.
pub const SYNCED_BATCH_FILE: &str = "synced_batch";

#[derive(Debug, thiserror::Error)]
pub enum DatabaseError {
    #[error("{0}")]
    Storage(#[from] fjall::Error),
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("keyspace {keyspace} has lost batches, so a journal is damaged")]
    LostBatches { keyspace: String },
    #[error("{} does not hold a batch number", path.display())]
    InvalidBatchNumber { path: PathBuf },
}

/// Makes `directory` hold a database that fjall can open. fjall's own creation is not atomic.
pub fn ensure_database(directory: &Path) -> Result<(), DatabaseError> {
    if directory.try_exists()? {
        #[cfg(target_os = "linux")]
        unwritten_pages::truncate_journal(directory)?;
    } else {
        let temporary_directory = directory.with_extension("tmp");
        if temporary_directory.try_exists()? {
            fs::remove_dir_all(&temporary_directory)?;
        }
        drop(Database::builder(&temporary_directory).open()?);
        rename_durably(&temporary_directory, directory)?;
    }
    Ok(())
}

/// After a failed sync, the kernel caches the pages that it did not write as clean ones. fjall has
/// recovered them, and would append after a hole.
/// The database must be open, which locks `directory`, and must have no writer yet.
fn rewrite_active_journal(directory: &Path) -> io::Result<()> {
    open_newest_journals(directory)?.into_iter().try_for_each(rewrite_file)
}

/// One of them was the active journal when this was called, unless fjall has since synced and deleted
/// it. A flush may start another one at any time.
fn open_newest_journals(directory: &Path) -> io::Result<Vec<File>> {
    let (mut numbers, mut files) = (Vec::new(), Vec::new());
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        numbers.extend(name.to_str().and_then(|it| it.strip_suffix(".jnl")?.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    for number in numbers.iter().rev().take(2) {
        match File::options().read(true).write(true).open(directory.join(format!("{number}.jnl"))) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            file => files.push(file?),
        }
    }
    Ok(files)
}

fn rewrite_file(mut file: File) -> io::Result<()> {
    let (mut buffer, mut offset) = (vec![0; 1 << 20], 0);
    while let byte_count @ 1.. = file.read(&mut buffer)? {
        file.write_all_at(&buffer[..byte_count], offset)?;
        offset += byte_count as u64;
    }
    file.sync_data()
}

fn rename_durably(source: &Path, target: &Path) -> io::Result<()> {
    fs::rename(source, target)?;
    File::open(target.with_file_name("."))?.sync_all()
}

/// Numbers the batches of one database.
pub struct BatchSequence {
    database: Database,
    directory: PathBuf,
    keyspaces: Vec<Keyspace>,
    last_number: Mutex<u64>,
    /// Locked for the whole of each sync.
    synced_path: Mutex<PathBuf>,
}

impl BatchSequence {
    /// Fails if one of `keyspaces` has lost a batch, other than the last unsynced ones. A database
    /// without `SYNCED_BATCH_FILE` counts as complete, and its numbering starts.
    pub fn open(
        directory: &Path,
        database: Database,
        keyspaces: Vec<Keyspace>,
    ) -> Result<Self, DatabaseError> {
        let path = directory.join(SYNCED_BATCH_FILE);
        let sequence = Self {
            database,
            directory: directory.into(),
            keyspaces,
            last_number: 1.into(),
            synced_path: path.clone().into(),
        };
        let mut synced_number = None;
        if path.try_exists()? {
            let number = String::from_utf8_lossy(&fs::read(&path)?).parse::<u64>();
            synced_number = Some(number.map_err(|_| DatabaseError::InvalidBatchNumber { path })?);
        }
        rewrite_active_journal(directory)?;
        sequence.align_markers(synced_number)?;
        sequence.sync_batches()?;
        Ok(sequence)
    }

    /// Checks the markers, and gives every keyspace the same ones. They differ after a power loss
    /// if a keyspace had flushed unsynced batches.
    fn align_markers(&self, synced_number: Option<u64>) -> Result<(), DatabaseError> {
        let (mut batch, mut last_number) = (self.database.batch(), self.last_number.lock());
        for keyspace in &self.keyspaces {
            let numbers = list_markers(keyspace)?;
            let is_complete = |synced| matches!(numbers[..], [0, last] if last >= synced);
            if !synced_number.is_none_or(is_complete) {
                return Err(DatabaseError::LostBatches { keyspace: keyspace.name().to_string() });
            }
            if synced_number.is_none() {
                batch.insert(keyspace, create_marker_key(0), []);
            }
            for number in numbers.into_iter().filter(|number| *number > 0) {
                batch.remove(keyspace, create_marker_key(number));
                *last_number = number.saturating_add(1).max(*last_number);
            }
        }
        for keyspace in &self.keyspaces {
            batch.insert(keyspace, create_marker_key(*last_number), []);
        }
        Ok(batch.commit()?)
    }

    pub fn commit_batch(&self, mut batch: OwnedWriteBatch) -> fjall::Result<()> {
        let mut last_number = self.last_number.lock();
        for keyspace in &self.keyspaces {
            batch.remove(keyspace, create_marker_key(*last_number));
            batch.insert(keyspace, create_marker_key(*last_number + 1), []);
        }
        batch.commit()?;
        *last_number += 1;
        Ok(())
    }

    /// Starts a flush of every keyspace if their memtables exceed `max_bytes` and none is in progress.
    /// The markers make even an unused keyspace's memtable grow with each batch.
    pub fn limit_memtables(&self, max_bytes: u64) -> fjall::Result<()> {
        if self.database.write_buffer_size() > max_bytes
            && self.keyspaces.iter().all(|keyspace| keyspace.sealed_memtable_count() == 0)
        {
            for keyspace in &self.keyspaces {
                keyspace.rotate_memtable()?;
            }
        }
        Ok(())
    }

    /// Makes the committed batches durable. After an error, the caller must stop writing.
    ///
    /// fjall's own sync holds the lock that every commit needs. It syncs a journal before it starts
    /// the next, so only the newest one can hold unsynced batches.
    pub fn sync_journal(&self) -> Result<(), DatabaseError> {
        self.database.persist(PersistMode::Buffer)?;
        if let Some(journal) = open_newest_journals(&self.directory)?.first() {
            journal.sync_data()?;
        }
        // This fails if a concurrent sync of fjall's has consumed the file's write error.
        Ok(self.database.persist(PersistMode::Buffer)?)
    }

    /// Like `sync_journal`, and `open` reports a later loss of any of them.
    pub fn sync_batches(&self) -> Result<(), DatabaseError> {
        let path = self.synced_path.lock();
        let number = *self.last_number.lock();
        self.sync_journal()?;
        let temporary_path = path.with_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        write!(file, "{number}")?;
        file.sync_data()?;
        Ok(rename_durably(&temporary_path, &path)?)
    }
}

fn create_marker_key(number: u64) -> Vec<u8> {
    [&MARKER_PREFIX[..], &number.to_be_bytes()].concat()
}

fn list_markers(keyspace: &Keyspace) -> fjall::Result<Vec<u64>> {
    let parse_number = |entry: fjall::Guard| {
        Ok(u64::from_be_bytes(*entry.key()?.last_chunk().expect("the prefix has over 8 bytes")))
    };
    keyspace.prefix(MARKER_PREFIX).map(parse_number).collect()
}
