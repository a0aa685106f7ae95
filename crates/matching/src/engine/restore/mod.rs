//! Rebuilds an engine, with every derived index, from the chunks of `capture_snapshot`.
//!
//! The caller authenticates the chunks by their Merkle root. A malformed chunk gets an error.
//! One thread restores the ledger while the caller reads on, and `finish` builds the independent
//! structures on a thread each. No result depends on their timing. See `journal/parallel-restore.md`.

mod sections;

use std::{
    io,
    panic::resume_unwind,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
};

use bexley_crypto::SharedCrypto;
use bexley_ledger::{Ledger, LedgerRestorer, SnapshotError, is_sectioned_snapshot};
use bexley_types::{GenesisHeader, sections::SectionReader};
use sections::{SectionBodies, restore_engine};

use super::{
    MatchingEngine, legacy_snapshot,
    snapshot::{MAGIC, Part, Section},
};

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error("the embedded ledger does not restore: {0}")]
    Ledger(#[from] SnapshotError),
    #[error("malformed matching snapshot chunk: {0}")]
    MalformedChunk(#[from] io::Error),
    #[error("the matching snapshot ends before its last chunk")]
    Truncated,
}

fn create_error(reason: impl ToString) -> io::Error {
    io::Error::other(reason.to_string())
}

enum Format {
    Sections(SectionReader),
    Legacy,
}

pub struct EngineRestorer {
    /// The first chunk determines it.
    format: Option<Format>,
    /// `None` after the ledger's last chunk.
    ledger_chunks: Option<mpsc::Sender<Vec<u8>>>,
    ledger_thread: JoinHandle<Result<Ledger, SnapshotError>>,
    bodies: SectionBodies,
    is_complete: bool,
}

impl EngineRestorer {
    pub fn new(genesis: Arc<GenesisHeader>, crypto: SharedCrypto) -> Self {
        let (sender, chunks) = mpsc::channel::<Vec<u8>>();
        #[expect(clippy::disallowed_methods, reason = "the result does not depend on timing")]
        let ledger_thread = thread::spawn(move || {
            let mut restorer = LedgerRestorer::new(genesis, crypto);
            chunks.iter().try_for_each(|chunk| restorer.add_chunk(&chunk))?;
            restorer.finish()
        });
        let (ledger_chunks, bodies) = (Some(sender), SectionBodies::default());
        Self { format: None, ledger_chunks, ledger_thread, bodies, is_complete: false }
    }

    /// Takes the chunks in order. Most errors appear only in `finish`.
    pub fn add_chunk(&mut self, chunk: &[u8]) -> Result<(), RestoreError> {
        let format = self.format.get_or_insert_with(|| match is_sectioned_snapshot(chunk) {
            true => Format::Sections(SectionReader::new(MAGIC)),
            false => Format::Legacy,
        });
        let parts = match format {
            Format::Legacy => legacy_snapshot::decode_chunk(chunk)?,
            Format::Sections(_) if !chunk.starts_with(&MAGIC) => vec![Part::Ledger(chunk)],
            Format::Sections(reader) => match reader.read_chunk(chunk)? {
                Some((id, body)) => vec![Part::Section(Section::from_id(id)?, body)],
                None => vec![Part::End],
            },
        };
        parts.into_iter().try_for_each(|part| self.add_part(part))
    }

    fn add_part(&mut self, part: Part<'_>) -> Result<(), RestoreError> {
        let last_section = self.bodies.get_last_section();
        match (part, &self.ledger_chunks) {
            _ if self.is_complete => return Err(create_error("a chunk follows the last").into()),
            // The thread ends at an error, which `finish` returns.
            (Part::Ledger(chunk), Some(sender)) => drop(sender.send(chunk.to_vec())),
            (Part::Section(section, body), _) if Some(section) >= last_section => {
                self.ledger_chunks = None;
                self.bodies.add_body(section, body);
            }
            (Part::End, None) => self.is_complete = true,
            _ => {
                return Err(
                    create_error(format!("an unexpected chunk follows {last_section:?}")).into()
                );
            }
        }
        Ok(())
    }

    pub fn finish(self) -> Result<MatchingEngine, RestoreError> {
        if !self.is_complete {
            return Err(RestoreError::Truncated);
        }
        let has_sections = matches!(self.format, Some(Format::Sections(_)));
        let wait_for_ledger = || self.ledger_thread.join().unwrap_or_else(|it| resume_unwind(it));
        restore_engine(self.bodies, has_sections, wait_for_ledger)
    }
}
