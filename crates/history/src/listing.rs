//! What a command reads from a listing of the store. The caller verifies it against the chain.

use std::collections::BTreeMap;

use bexley_types::{BlockHeight, Tier};
use futures_util::TryStreamExt;

use crate::{
    History, HistoryError,
    error::Result,
    name::{CHECKPOINT_DIRECTORY, Content, ObjectName, get_block_directory},
    reader::COMMAND_READ_TIMEOUT,
};

/// A snapshot whose every chunk has an object.
#[derive(Clone)]
pub struct StoredCheckpoint {
    pub height: BlockHeight,
    parts: Vec<ObjectName>,
}

impl History {
    fn wait_for_request<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let limited = async { tokio::time::timeout(COMMAND_READ_TIMEOUT, request).await };
        (self.get_runtime().block_on(limited))
            .unwrap_or(Err(HistoryError::Timeout(COMMAND_READ_TIMEOUT)))
    }

    /// Finds the blocks of `tier` without the archive's catalog. Call it outside an async runtime.
    pub fn discover_blocks(&self, tier: Tier) -> Result<()> {
        let mut names = self.shared.bucket.list_nonempty_objects(get_block_directory(tier));
        while let Some(name) = self.wait_for_request(names.try_next())? {
            self.shared.catalog.lock().insert_listed_object(name);
        }
        Ok(())
    }

    /// Returns them in ascending order. Call it outside an async runtime.
    pub fn list_checkpoints(&self) -> Result<Vec<StoredCheckpoint>> {
        let (mut names, mut parts) = (
            self.shared.bucket.list_nonempty_objects(CHECKPOINT_DIRECTORY),
            BTreeMap::<_, Vec<_>>::new(),
        );
        while let Some(name) = self.wait_for_request(names.try_next())? {
            if let Content::Checkpoint { height, chunk_count } = name.content {
                parts.entry((height, chunk_count)).or_default().push(name);
            }
        }
        let complete = parts.into_iter().filter_map(|((height, chunk_count), mut parts)| {
            parts.sort_by_key(|part| part.first_key);
            parts.dedup_by_key(|part| part.first_key);
            let end_key = (parts.iter())
                .try_fold(0, |end_key, part| (part.first_key == end_key).then_some(part.end_key));
            (end_key == Some(chunk_count.into())).then_some(StoredCheckpoint { height, parts })
        });
        Ok(complete.collect())
    }

    /// Passes the chunks to `handle_chunk`, in order. Call it outside an async runtime.
    pub fn read_checkpoint<E: From<HistoryError>>(
        &self,
        checkpoint: &StoredCheckpoint,
        mut handle_chunk: impl FnMut(Vec<u8>) -> std::result::Result<(), E>,
    ) -> std::result::Result<(), E> {
        let bucket = &self.shared.bucket;
        for name in &checkpoint.parts {
            for frame in self.wait_for_request(bucket.read_index(name))? {
                let chunks = self.wait_for_request(bucket.read_frame(name, &frame))?;
                chunks.into_iter().try_for_each(&mut handle_chunk)?;
            }
        }
        Ok(())
    }
}
