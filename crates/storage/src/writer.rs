//! The write side of a data directory.
//!
//! Three threads do the I/O: one commits the vote log, one prepares and frees its segments, and
//! one writes both block logs. The first never waits for the other two.

use std::{
    ops::Range,
    sync::{
        Arc,
        mpsc::{Receiver, Sender, channel},
    },
    thread::{self, JoinHandle},
};

use bexley_types::{BlockHeight, Tier};

use crate::{
    SealedBlocks,
    block_log::BlockLogWriter,
    error::{Result, exit_on_error},
    files::FileLock,
    store::{DiskStore, TIERS},
    vote_log::{AllocatorCommand, OpenVoteLog, VoteQueue},
};

/// The block thread runs at most this many commands before a sync that one of them requested.
const MAX_COMMANDS_PER_SYNC: usize = 1_024;

pub(crate) enum BlockCommand {
    /// Writes the oldest queued block of the tier.
    WriteBlock(Tier),
    PruneBlocks(Tier, BlockHeight),
    /// Syncs both logs, and then forwards the command, if any, to the segment allocator.
    SyncBlocks(Option<AllocatorCommand>),
}

/// Its methods mirror the storage outputs of a replica, and do no I/O on the caller's thread. An
/// append blocks only while its log has 256 MiB queued. Dropping it syncs all three logs, and
/// then releases the directory.
pub struct StorageWriter {
    store: Arc<DiskStore>,
    vote_queue: Arc<VoteQueue>,
    block_commands: Sender<BlockCommand>,
    threads: Vec<JoinHandle<()>>,
    _lock: FileLock,
}

fn spawn_thread(name: &str, body: impl FnOnce() -> Result<()> + Send + 'static) -> JoinHandle<()> {
    let builder = thread::Builder::new().name(name.to_owned());
    builder.spawn(|| exit_on_error(body())).expect("the system can start a storage thread")
}

pub(crate) fn send_command<T>(sender: &Sender<T>, command: T) {
    // The receiver is gone only if its thread failed, and that thread is ending the process.
    if sender.send(command).is_err() {
        loop {
            thread::park();
        }
    }
}

impl StorageWriter {
    pub(crate) fn start_threads(
        lock: FileLock,
        store: Arc<DiskStore>,
        vote_log: OpenVoteLog,
        on_synced: Box<dyn Fn(u64) + Send>,
    ) -> Self {
        let OpenVoteLog { committer, allocator } = vote_log;
        let vote_queue = Arc::new(VoteQueue::default());
        let (block_commands, block_receiver) = channel();
        let (allocator_commands, allocator_receiver) = channel();

        let (queue, blocks) = (vote_queue.clone(), block_commands.clone());
        let direct_commands = allocator_commands.clone();
        let route_command = move |command| match command {
            AllocatorCommand::PrepareSegment { .. } => send_command(&direct_commands, command),
            // The records to delete may be the only durable copy of a block.
            AllocatorCommand::FreeSegments { .. } => {
                send_command(&blocks, BlockCommand::SyncBlocks(Some(command)));
            }
        };
        let writers = TIERS.map(|tier| BlockLogWriter::new(store.get_block_log(tier).clone()));
        let threads = vec![
            spawn_thread("vote-log", move || {
                committer.run_commits(&queue, &on_synced, &route_command)
            }),
            spawn_thread("block-log", move || {
                run_block_commands(writers, &block_receiver, &allocator_commands)
            }),
            spawn_thread("vote-segments", move || allocator.run_commands(&allocator_receiver)),
        ];
        Self { store, vote_queue, block_commands, threads, _lock: lock }
    }

    pub fn append_vote_record(&self, record: Vec<u8>) {
        self.vote_queue.push_record(record);
    }

    /// Requests a call of `on_vote_log_synced` that covers every record appended so far.
    pub fn sync_vote_log(&self) {
        self.vote_queue.request_sync(None);
    }

    /// Syncs all three logs, and then deletes the segments that hold only records of earlier
    /// writers and the first `record_count` of this one.
    pub fn compact_vote_log(&self, record_count: u64) {
        self.vote_queue.request_sync(Some(record_count));
    }

    /// Discards the blocks at or above `height`, and appends. The store shows the result at once.
    pub fn append_block(&self, tier: Tier, height: BlockHeight, encoded_block: Vec<u8>) {
        self.store.get_block_log(tier).queue_block(height, encoded_block);
        send_command(&self.block_commands, BlockCommand::WriteBlock(tier));
    }

    /// Advances `get_durable_end` of both tiers in the background.
    pub fn sync_blocks(&self) {
        send_command(&self.block_commands, BlockCommand::SyncBlocks(None));
    }

    /// Removes the blocks at `heights` from the store. Those that share a segment with a
    /// later block reappear after a restart.
    pub fn prune_blocks(&self, tier: Tier, heights: Range<BlockHeight>) {
        self.get_sealed_blocks().prune_blocks(tier, heights);
    }

    pub fn get_sealed_blocks(&self) -> SealedBlocks {
        SealedBlocks { store: self.store.clone(), block_commands: self.block_commands.clone() }
    }
}

impl Drop for StorageWriter {
    fn drop(&mut self) {
        self.sync_blocks();
        self.vote_queue.close_queue();
        // The other two threads end when their last sender is dropped.
        self.block_commands = channel().0;
        for thread in self.threads.drain(..) {
            // A thread's panic has already printed its message.
            let _ = thread.join();
        }
    }
}

fn run_block_commands(
    mut writers: [BlockLogWriter; 2],
    receiver: &Receiver<BlockCommand>,
    allocator_commands: &Sender<AllocatorCommand>,
) -> Result<()> {
    while let Ok(first) = receiver.recv() {
        let mut sync_requests = Vec::new();
        for command in [first].into_iter().chain(receiver.try_iter()).take(MAX_COMMANDS_PER_SYNC) {
            match command {
                BlockCommand::WriteBlock(tier) => writers[tier as usize].write_queued_block()?,
                BlockCommand::PruneBlocks(tier, end_height) => {
                    writers[tier as usize].prune_segments(end_height.0)?;
                }
                BlockCommand::SyncBlocks(next_command) => sync_requests.push(next_command),
            }
        }
        if !sync_requests.is_empty() {
            writers.iter_mut().try_for_each(BlockLogWriter::sync_blocks)?;
        }
        for command in sync_requests.into_iter().flatten() {
            send_command(allocator_commands, command);
        }
    }
    Ok(())
}
