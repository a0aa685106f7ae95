//! Replays the stored blocks that follow a snapshot, at a start or after an installation.

use std::sync::Arc;

use bexley_types::{BlockHeight, SECOND_US, Tier};

use super::{Application, Chain, CommitSource, checkpoints::Reload, history::History};
use crate::{ChainRecord, ProvenBlock, context::Context};

/// The limit on replayed blocks that await execution.
const MAX_QUEUED_REPLAY_BLOCK_COUNT: u64 = 32;
const MAX_REPLAY_BLOCKS_PER_POLL: usize = 256;
const REPLAY_RETRY_INTERVAL_US: u64 = 5 * SECOND_US;

/// What a chain holds from its creation until it has replayed the stored blocks.
pub(super) struct Startup<P> {
    pub snapshot_height: BlockHeight,
    /// The vote log's records. Most are of blocks that the replay commits.
    pub records: Vec<ChainRecord<P>>,
}

impl<A: Application> Chain<A> {
    /// While this holds, the chain takes only `poll_startup` and its executor's completions.
    pub fn is_starting(&self) -> bool {
        self.startup.is_some()
    }

    /// Decodes the next stored blocks for the executor's jobs, which run meanwhile.
    pub fn poll_startup(&mut self, context: &mut Context<'_>, application: &mut A) {
        while self.is_starting() && self.count_queued_blocks() < self.get_replay_queue_limit() {
            if !self.replay_next_block(context, application) {
                break;
            }
        }
        if self.count_queued_blocks() == 0 || !self.state.is_intact() {
            self.finish_startup(context, application);
        }
    }

    /// As outside a replay, the application executes an epoch's last block before the next commit.
    fn get_replay_queue_limit(&self) -> u64 {
        if self.state.get_header().ends_epoch() { 1 } else { MAX_QUEUED_REPLAY_BLOCK_COUNT }
    }

    /// Executes the remaining stored blocks on this thread.
    pub fn finish_startup(&mut self, context: &mut Context<'_>, application: &mut A) {
        let Some(Startup { snapshot_height, records }) = self.startup.take() else { return };
        self.replay_stored_blocks(context, application);
        self.history.record_stored_end(context);
        let height = self.get_height();
        tracing::info!(tier = ?A::TIER, %snapshot_height, %height, "replayed the stored blocks");
        records.into_iter().for_each(|record| self.restore_record(record));
        self.discard_passed_blocks(context);
        self.backlog.finish_restoration();
    }

    pub(super) fn replay_stored_blocks(&mut self, context: &mut Context<'_>, application: &mut A) {
        self.replay_blocks(context, application, usize::MAX);
    }

    /// Continues in the next poll, so that a running node handles its inputs during a long replay.
    pub(super) fn resume_replay(&mut self, context: &mut Context<'_>, application: &mut A) {
        if self.accepts_blocks()
            && self.replay_blocks(context, application, MAX_REPLAY_BLOCKS_PER_POLL)
        {
            self.resumes_replay = true;
            context.schedule_poll(context.now);
        }
    }

    /// Returns whether it committed `max_count` blocks.
    fn replay_blocks(
        &mut self,
        context: &mut Context<'_>,
        application: &mut A,
        max_count: usize,
    ) -> bool {
        let is_limited = (0..max_count).all(|_| self.replay_next_block(context, application));
        self.checkpoints.set_skips_published(false);
        self.checkpoints.poll::<A>(context);
        is_limited
    }

    /// Returns whether commits have stalled before a stored block. A read error may have ended the
    /// replay there, also on every peer.
    pub(super) fn take_replay_retry(&mut self, context: &Context<'_>) -> bool {
        let since = self.replay_retried_at.max(self.state.committed_at);
        if context.now.get_us_since(since) < REPLAY_RETRY_INTERVAL_US || !self.accepts_blocks() {
            return false;
        }
        self.replay_retried_at = context.now;
        let runs = context.environment.store.list_block_ranges(A::TIER);
        runs.iter().any(|run| run.contains(&self.get_height().next()))
    }

    /// Continues as a start would have, had its reads succeeded.
    pub(super) fn install_reloaded_snapshot(
        &mut self,
        context: &mut Context<'_>,
        application: &mut A,
        reload: Reload<A>,
    ) {
        let Some(restored) = self.checkpoints.finish_reload(context, reload) else { return };
        let height = restored.header.height;
        if height <= self.get_height()
            || !self.state.is_intact()
            || self.synchronizer.get_restoring_checkpoint().is_some()
        {
            return;
        }
        self.install_state(context, application, restored.header, restored.state);
        // Unlike a published snapshot, this one can be of a halted chain's last block.
        if let Some(finalized) = restored.block.filter(|_| self.get_height() == height) {
            let events = self.voter.handle_commit(context, &finalized);
            self.state.tip = Some(ProvenBlock { block: finalized.block, proof: finalized.proof });
            self.handle_voter_events(context, application, events);
        }
    }

    /// Returns whether it committed a block.
    fn replay_next_block(&mut self, context: &mut Context<'_>, application: &mut A) -> bool {
        let skips_published = A::TIER == Tier::Settlement && !self.state.config.is_archive;
        self.checkpoints.set_skips_published(skips_published);
        let next =
            self.state.is_intact().then(|| History::<A>::read_next_block(context, &self.state));
        let Some(finalized) = next.flatten() else { return false };
        self.commit_block(context, application, Arc::new(finalized), CommitSource::Replay);
        true
    }

    fn restore_record(&mut self, record: ChainRecord<A::Payload>) {
        match record {
            ChainRecord::Consensus { epoch, record } => {
                self.backlog.add_record(epoch, &record);
                self.voter.restore_record(epoch, record);
            }
            ChainRecord::FirstEpoch(epoch) => self.voter.restore_first_epoch(epoch),
            ChainRecord::Block { block, payloads } => {
                self.backlog.add_logged_block(block, &payloads)
            }
        }
    }
}
