//! Reads a stored snapshot's chunks in order. Threads read and check those of a large one ahead of
//! the caller. See `journal/recovery-at-ten-million-accounts.md`.

use std::{sync::mpsc::sync_channel, thread};

use bexley_types::{SnapshotId, Store};

/// A smaller snapshot is read in about 50 ms.
const MIN_THREADED_CHUNK_COUNT: u32 = 2_048;
const THREAD_COUNT: u32 = 3;
/// About 1 MB of accounts.
const CHUNKS_PER_BATCH: u32 = 32;

/// Passes the chunks to `consume`, with `None` for an unreadable one. It may stop at any chunk.
pub(super) fn read_chunks<T>(
    store: &dyn Store,
    id: SnapshotId,
    consume: impl FnOnce(&mut dyn Iterator<Item = Option<Vec<u8>>>) -> Option<T>,
) -> Option<T> {
    let chunk_count = store.read_snapshot_manifest(id)?.len() as u32;
    let read_chunk = |index| store.read_snapshot_chunk(id, index);
    match chunk_count < MIN_THREADED_CHUNK_COUNT {
        true => consume(&mut (0..chunk_count).map(read_chunk)),
        false => read_on_threads(chunk_count, &read_chunk, consume),
    }
}

fn read_on_threads<C: Send, T>(
    chunk_count: u32,
    read_chunk: &(impl Fn(u32) -> C + Sync),
    consume: impl FnOnce(&mut dyn Iterator<Item = C>) -> T,
) -> T {
    #[expect(clippy::disallowed_methods, reason = "the result does not depend on timing")]
    thread::scope(|scope| {
        let start_thread = |thread_index| {
            let (sender, receiver) = sync_channel::<Vec<C>>(1);
            let starts = (thread_index * CHUNKS_PER_BATCH..chunk_count)
                .step_by((THREAD_COUNT * CHUNKS_PER_BATCH) as usize);
            let mut batches = starts.map(move |start| {
                (start..chunk_count).take(CHUNKS_PER_BATCH as usize).map(read_chunk).collect()
            });
            // A send fails once `consume` has returned.
            scope.spawn(move || batches.all(|batch| sender.send(batch).is_ok()));
            receiver
        };
        let receivers: Vec<_> = (0..THREAD_COUNT).map(start_thread).collect();
        consume(&mut receivers.iter().cycle().map_while(|it| it.recv().ok()).flatten())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_yield_each_chunk_in_order_and_end_when_the_consumer_stops() {
        for chunk_count in [0, 1, 32, 33, 96, 97, 1_000] {
            assert!(read_on_threads(chunk_count, &|index| index, |it| it.eq(0..chunk_count)));
        }
        assert_eq!(read_on_threads(u32::MAX, &|index| index, |it| it.nth(40)), Some(40));
    }
}
