//! The stored blocks of a chain: appending, pruning, and an archive's scrubbing and repair.

mod ancestors;
mod deferred;
mod epoch_bounds;
mod pruning;
mod relisting;
mod repair;
mod retention;
mod scrub;
#[cfg(test)]
pub(super) mod tests;

use std::{marker::PhantomData, ops::Range};

use bexley_types::{
    Block, BlockHeader, BlockHeight, FinalizedBlock, NodeKey, client_protocol::EpochStart,
    decode_value, encode_large_value,
};
use borsh::BorshDeserialize;
use rangemap::RangeSet;

pub(crate) use self::retention::Holders;
use self::{
    ancestors::decode_header,
    deferred::DeferredBlocks,
    pruning::Pruner,
    relisting::Relister,
    repair::{RepairInputs, Repairer},
    scrub::Scrubber,
};
pub(super) use self::{repair::BlocksInserted, scrub::BlocksRead};
use super::{Application, checkpoints::Checkpoints, state::ChainState};
use crate::{Output, ProvenBlock, context::Context};

pub(super) struct History<A> {
    pruner: Pruner,
    relister: Relister,
    repairer: Repairer,
    scrubber: Scrubber,
    deferred: DeferredBlocks,
    /// The end of the stored blocks at the start, or at a relisting. A gap can stop the replay before it.
    stored_end: BlockHeight,
    /// The role still needs the blocks from this height on.
    retained_height: Option<BlockHeight>,
    application: PhantomData<A>,
}

impl<A: Application> History<A> {
    pub fn new() -> Self {
        Self {
            pruner: Pruner::default(),
            relister: Relister::default(),
            repairer: Repairer::default(),
            scrubber: Scrubber::new(A::TIER),
            deferred: DeferredBlocks::default(),
            stored_end: BlockHeight(0),
            retained_height: None,
            application: PhantomData,
        }
    }

    /// Follows the replay at the start, which can find damaged blocks.
    pub fn record_stored_end(&mut self, context: &Context<'_>) {
        self.stored_end = context.environment.store.get_durable_end(A::TIER);
    }

    pub fn set_epochs(&mut self, epoch_starts: Vec<EpochStart>, history_peers: Vec<NodeKey>) {
        self.repairer.set_epochs(epoch_starts, history_peers);
    }

    pub fn set_retained_height(&mut self, height: Option<BlockHeight>) {
        self.retained_height = height;
    }

    pub fn is_pruning_blocked(&self) -> bool {
        self.pruner.is_blocked()
    }

    /// Returns whether only a descendant could show that the final block `header` is in the chain, because
    /// retired keys may have signed it.
    pub fn is_excluded_by_ledger(&self, header: &BlockHeader) -> bool {
        let epochs = &self.repairer.epochs;
        !epochs.is_within_epoch(header) || epochs.is_trusted_alone(header) == Some(false)
    }

    pub fn list_held_heights(&self, context: &Context<'_>) -> RangeSet<BlockHeight> {
        self.scrubber.list_held_heights(context)
    }

    /// Returns the stored child of the committed block.
    pub fn read_next_block(
        context: &Context<'_>,
        state: &ChainState,
    ) -> Option<FinalizedBlock<A::Payload>> {
        let height = state.get_height().next();
        let next = Self::read_block(context, height)?;
        let header = next.block.get_header();
        (header.height == height && header.parent_digest == state.committed.get_digest())
            .then_some(next)
    }

    /// Returns the stored block with `header`. A peer can download a snapshot only if it sees a tip.
    pub fn read_proven_block(context: &Context<'_>, header: &BlockHeader) -> Option<ProvenBlock> {
        let FinalizedBlock { block, proof, .. } = Self::read_block(context, header.height)?;
        (block.get_header() == header).then_some(ProvenBlock { block, proof })
    }

    /// Does not decode the block's payloads.
    pub fn read_header(context: &Context<'_>, height: BlockHeight) -> Option<BlockHeader> {
        let bytes = context.environment.store.read_block(A::TIER, height)?;
        Some(Block::deserialize(&mut &bytes[..]).ok()?.get_header().clone())
    }

    pub fn read_block(
        context: &Context<'_>,
        height: BlockHeight,
    ) -> Option<FinalizedBlock<A::Payload>> {
        decode_value(&context.environment.store.read_block(A::TIER, height)?).ok()
    }

    /// An append discards the blocks above it, of which this node may hold the only copies. Below
    /// `stored_end`, it thus appends only in place of a different block, and leaves a gap to the
    /// repairer. Returns `false` if it did not append, so that stored blocks may follow `finalized`.
    ///
    /// Unless `is_trusted`, the block may be deferred: see `store_deferred_blocks`.
    pub fn append_block(
        &mut self,
        context: &mut Context<'_>,
        application: &A,
        finalized: &FinalizedBlock<A::Payload>,
        is_trusted: bool,
    ) -> bool {
        let header = finalized.block.get_header();
        if self.deferred.get_last_header().is_none() && self.precedes_stored_end(context, header) {
            self.repairer.reset_backoff();
            return false;
        }
        self.deferred.push_block(header.clone(), encode_large_value(finalized));
        match is_trusted {
            true => self.append_deferred_blocks(context),
            false => self.store_deferred_blocks(context, application),
        }
        true
    }

    /// Returns whether an append of this block would discard stored blocks that do not contradict it.
    fn precedes_stored_end(&self, context: &Context<'_>, header: &BlockHeader) -> bool {
        header.height < self.stored_end
            && (context.environment.store.read_block(A::TIER, header.height))
                .is_none_or(|bytes| decode_header::<A::Payload>(&bytes).as_ref() == Some(header))
    }

    /// Appends the committed blocks once the last one is not of a retired epoch, or a seal names it.
    pub fn store_deferred_blocks(&mut self, context: &mut Context<'_>, application: &A) {
        let Some(last) = self.deferred.get_last_header() else { return };
        if self.repairer.epochs.is_trusted_alone(last).unwrap_or(application.knows_last_epoch()) {
            self.append_deferred_blocks(context);
        }
    }

    /// An installation replaces the state that they led to. After the replay of their stored child,
    /// the repairer fetches those that the store lacks.
    pub fn discard_deferred_blocks(&mut self) {
        self.deferred.take_blocks();
    }

    fn append_deferred_blocks(&mut self, context: &mut Context<'_>) {
        let blocks = self.deferred.take_blocks();
        if blocks.iter().all(|(header, _)| self.precedes_stored_end(context, header)) {
            // A relisting has found later blocks since these were deferred.
            self.repairer.reset_backoff();
        } else if blocks.iter().all(|(header, _)| self.repairer.epochs.is_within_epoch(header)) {
            self.stored_end = BlockHeight(0);
            for (BlockHeader { height, .. }, encoded_block) in blocks {
                self.scrubber.mark_readable(height..height.next());
                context.outputs.push(Output::AppendBlock { tier: A::TIER, height, encoded_block });
            }
        }
    }

    /// Returns the prefix of `heights` that this node confirms as an archive, and starts to read
    /// or to fetch the rest.
    pub fn confirm_heights(
        &mut self,
        context: &Context<'_>,
        state: &ChainState,
        heights: Range<BlockHeight>,
    ) -> Option<Range<BlockHeight>> {
        if !state.config.is_archive || heights.is_empty() {
            return None;
        }
        let held = self.list_held_heights(context);
        let held_end = held.get(&heights.start).map_or(heights.start, |run| run.end);
        if held_end < heights.end && held_end <= state.get_height() {
            self.repairer.reset_backoff();
        }
        self.scrubber.confirm_heights(context, heights, held_end)
    }

    /// The repairer fetches the blocks that the archives lack from `holders`.
    pub fn set_holders(&mut self, holders: Holders) {
        if self.repairer.retention.set_holders(holders) {
            self.repairer.reset_backoff();
        }
    }

    /// Returns whether every block of this generation is stored here, by the archives, or by no holder.
    pub fn is_history_retained(&self, context: &Context<'_>, state: &ChainState) -> bool {
        let inputs = RepairInputs { state, scrubber: &self.scrubber, pruner: &self.pruner };
        let held = self.list_held_heights(context);
        self.repairer.retention.find_unarchived_heights(inputs, &held).is_none()
    }

    /// It precedes the commits of a poll, so that the store has every committed block.
    pub fn poll_repair(&mut self, context: &mut Context<'_>, state: &ChainState, application: &A) {
        // The repairer would trust the ancestors of the committed block.
        if self.deferred.get_last_header().is_some() || !state.is_intact() {
            return self.store_deferred_blocks(context, application);
        }
        let inputs = RepairInputs { state, scrubber: &self.scrubber, pruner: &self.pruner };
        self.repairer.poll::<A>(context, inputs);
        if let Some(heights) = self.repairer.retention.take_due_confirmation(context) {
            self.pruner.request_confirmation::<A>(context, state, heights);
        }
    }

    /// Prunes, scrubs and relists.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        checkpoints: &mut Checkpoints,
    ) {
        if self.pruner.take_round(context) {
            let height = checkpoints.delete_superseded_snapshots::<A>(context, state.get_header());
            let height = height.map(|height| height.min(self.retained_height.unwrap_or(height)));
            self.pruner.run_round::<A>(context, state, height);
        }
        self.scrubber.poll::<A>(context, state);
        self.relister.poll::<A>(context, state);
    }

    pub fn handle_relisted_blocks(
        &mut self,
        context: &Context<'_>,
        state: &ChainState,
        has_new_blocks: bool,
    ) {
        self.relister.finish_job(context.now);
        let durable_end = context.environment.store.get_durable_end(A::TIER);
        if has_new_blocks && durable_end > state.get_height().next() {
            self.stored_end = self.stored_end.max(durable_end);
        }
    }

    pub fn handle_durable_heights(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        archive: NodeKey,
        heights: Range<BlockHeight>,
    ) {
        // Only a stored child vouches for a fetched block, so the blocks above a gap stay.
        let may_prune = self.is_history_retained(context, state);
        if let Some(pruned) =
            self.pruner.handle_durable_heights::<A>(context, state, archive, heights, may_prune)
        {
            self.repairer.retention.record_pruning(state, pruned);
        }
    }

    pub fn handle_stored_heights(&mut self, peer: NodeKey, runs: Vec<Range<BlockHeight>>) {
        self.repairer.handle_peer_heights(peer, runs);
    }

    pub fn handle_ancestors(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        application: &A,
        peer: NodeKey,
        end_height: BlockHeight,
        encoded_blocks: Vec<Vec<u8>>,
    ) {
        self.repairer.handle_ancestors(
            context,
            RepairInputs { state, scrubber: &self.scrubber, pruner: &self.pruner },
            application,
            peer,
            end_height,
            encoded_blocks,
        );
    }

    pub fn handle_inserted_blocks(&mut self, context: &mut Context<'_>, inserted: BlocksInserted) {
        if let Some(heights) = self.repairer.handle_inserted_blocks(context, inserted) {
            self.scrubber.mark_readable(heights);
        }
    }

    pub fn handle_read_blocks(&mut self, context: &mut Context<'_>, read: BlocksRead) {
        if self.scrubber.handle_read_blocks(context, read) {
            self.repairer.reset_backoff();
        }
    }
}
