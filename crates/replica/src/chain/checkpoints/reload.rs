//! Reads the snapshots that a start skipped again, while commits stall. After read errors on every
//! member, no peer has a snapshot to offer.

use std::collections::BTreeMap;

use bexley_types::{
    BlockHeader, BlockHeight, BookGeneration, Digest, FinalizedBlock, SECOND_US, SnapshotId, Store,
    decode_value, merkle::MerkleTree,
};

use super::{Checkpoints, SnapshotLoader, chunk_reader::read_chunks};
use crate::{
    JobPriority,
    chain::{Application, ChainCompletion, State, state::ChainState},
    context::Context,
};

const RELOAD_INTERVAL_US: u64 = 5 * SECOND_US;

pub(crate) struct Reload<A: Application> {
    /// The roots of the snapshots that are listed again.
    roots: BTreeMap<BlockHeight, Digest>,
    /// The newest usable one of them, if it was above the committed block.
    restored: Option<RestoredSnapshot<A>>,
}

pub(in crate::chain) struct RestoredSnapshot<A: Application> {
    pub header: BlockHeader,
    pub state: State<A>,
    /// The stored block with `header`.
    pub block: Option<FinalizedBlock<A::Payload>>,
}

/// Returns the root if every chunk is readable, and otherwise unlists the snapshot.
fn verify_snapshot(store: &dyn Store, id: SnapshotId) -> Option<Digest> {
    let is_readable =
        read_chunks(store, id, |chunks| chunks.map(|it| it.map(drop)).collect()) == Some(());
    let manifest = store.read_snapshot_manifest(id).filter(|_| is_readable);
    if manifest.is_none() {
        store.unlist_snapshot(id);
    }
    manifest.map(|manifest| MerkleTree::new(manifest).get_root())
}

/// A running voter learns of the snapshot's height only from its block, or from the commit of a
/// later one. So this skips a height at which neither is stored, unless a generation starts there.
fn restore_newest_snapshot<A: Application>(
    loader: SnapshotLoader<'_>,
    mut heights: Vec<BlockHeight>,
    is_archive: bool,
    max_generation: Option<BookGeneration>,
) -> Option<RestoredSnapshot<A>> {
    let (store, mut blocks) = (loader.store, BTreeMap::new());
    let runs = store.list_block_ranges(A::TIER);
    heights.retain(|&height| {
        let block: Option<FinalizedBlock<A::Payload>> =
            store.read_block(A::TIER, height).and_then(|bytes| decode_value(&bytes).ok());
        blocks.extend(block.map(|block| (height, block)));
        blocks.contains_key(&height)
            || runs.iter().any(|run| run.contains(&height.next()))
            || height == height.round_down_to_anchor()
    });
    let (header, state) = loader.load_newest_candidate::<A>(heights, is_archive, max_generation)?;
    let block = blocks.remove(&header.height).filter(|it| *it.block.get_header() == header);
    Some(RestoredSnapshot { header, state, block })
}

impl Checkpoints {
    /// The store lists further blocks, for lack of which a start or a reload may have skipped a snapshot.
    pub fn reconsider_snapshots(&mut self) {
        self.reloads_listed = true;
    }

    /// See `SnapshotLoader::load_newest_snapshot` for `max_generation`.
    pub fn poll_reload<A: Application>(
        &mut self,
        context: &mut Context<'_>,
        state: &ChainState,
        max_generation: Option<BookGeneration>,
    ) {
        let Some(reloaded_at) = self.reloaded_at else { return };
        if context.now.get_us_since(reloaded_at.max(state.committed_at)) < RELOAD_INTERVAL_US {
            return;
        }
        let (tier, environment) = (self.tier, &context.environment);
        let (next_height, is_archive) = (state.get_height().next(), state.config.is_archive);
        let mut heights = environment.store.relist_snapshots(tier);
        if std::mem::take(&mut self.reloads_listed) {
            heights.extend(self.roots.extract_if(next_height.., |_, _| true).map(|it| it.0));
        }
        self.reloaded_at = heights.is_empty().then_some(context.now);
        if heights.is_empty() {
            return;
        }
        let (genesis, crypto) = (environment.genesis.clone(), environment.crypto.clone());
        // Background jobs share one queue, so no snapshot is completed or deleted meanwhile.
        context.run_job(JobPriority::Background, move |store| {
            let find_root =
                |height| Some((height, verify_snapshot(store, SnapshotId { tier, height })?));
            let mut roots: BTreeMap<_, _> = heights.into_iter().filter_map(find_root).collect();
            let candidates = roots.range(next_height..).map(|(height, _)| *height).collect();
            let loader = SnapshotLoader { store, genesis: &genesis, crypto: &crypto };
            let restored = restore_newest_snapshot(loader, candidates, is_archive, max_generation);
            let listed_heights = store.list_snapshots(tier);
            roots.retain(|height, _| listed_heights.contains(height));
            ChainCompletion::<A>::SnapshotsReloaded(Box::new(Reload { roots, restored }))
        });
    }

    /// Returns the state that the job has restored.
    pub(in crate::chain) fn finish_reload<A: Application>(
        &mut self,
        context: &Context<'_>,
        reload: Reload<A>,
    ) -> Option<RestoredSnapshot<A>> {
        self.reloaded_at = Some(context.now);
        self.roots.extend(reload.roots);
        reload.restored
    }
}
