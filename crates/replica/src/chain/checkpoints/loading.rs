//! Restores a state from a stored snapshot.

use std::sync::Arc;

use bexley_crypto::SharedCrypto;
use bexley_types::{
    BlockHeader, BlockHeight, BookGeneration, GenesisHeader, SnapshotId, Store, decode_value,
};

use super::chunk_reader::read_chunks;
use crate::{
    chain::{Application, State},
    context::Environment,
};

/// The parts of an `Environment` that a load needs, which another thread may borrow.
#[derive(Clone, Copy)]
pub(crate) struct SnapshotLoader<'a> {
    pub(super) store: &'a dyn Store,
    pub(super) genesis: &'a Arc<GenesisHeader>,
    pub(super) crypto: &'a SharedCrypto,
}

pub(in crate::chain) fn restore_snapshot<A: Application>(
    store: &dyn Store,
    genesis: Arc<GenesisHeader>,
    crypto: SharedCrypto,
    height: BlockHeight,
) -> Option<(BlockHeader, State<A>)> {
    read_chunks(store, SnapshotId { tier: A::TIER, height }, |chunks| {
        let header = decode_value(&chunks.next()??).ok()?;
        Some((header, A::restore_state(genesis, crypto, chunks)?))
    })
}

impl<'a> SnapshotLoader<'a> {
    pub fn new(environment: &'a Environment) -> Self {
        let Environment { store, genesis, crypto, .. } = environment;
        Self { store: &**store, genesis, crypto }
    }

    /// `A` is the settlement application.
    pub fn load_genesis_state<A: Application>(self) -> Option<State<A>> {
        read_chunks(self.store, SnapshotId::GENESIS, |chunks| {
            A::restore_state(self.genesis.clone(), self.crypto.clone(), chunks)
        })
    }

    /// Loads the newest usable snapshot, and unlists those that fail to load. An archive skips
    /// a snapshot above its last block, because the missing blocks may be only in vote logs.
    /// It also skips a snapshot that follows the start of a generation after `max_generation`.
    pub fn load_newest_snapshot<A: Application>(
        self,
        is_archive: bool,
        max_generation: Option<BookGeneration>,
    ) -> Option<(BlockHeader, State<A>)> {
        self.load_newest_candidate::<A>(
            self.store.list_snapshots(A::TIER),
            is_archive,
            max_generation,
        )
    }

    /// Like `load_newest_snapshot`, among the ascending `heights`.
    pub(super) fn load_newest_candidate<A: Application>(
        self,
        mut heights: Vec<BlockHeight>,
        is_archive: bool,
        max_generation: Option<BookGeneration>,
    ) -> Option<(BlockHeader, State<A>)> {
        let (store, tier) = (self.store, A::TIER);
        heights.retain(|&height| {
            !is_archive
                || height < store.get_durable_end(tier)
                || height == height.round_down_to_anchor()
        });
        heights.into_iter().rev().find_map(|height| {
            let (genesis, crypto) = (self.genesis.clone(), self.crypto.clone());
            let restored = restore_snapshot::<A>(store, genesis, crypto, height);
            if restored.is_none() {
                tracing::warn!(?tier, %height, "skipping a snapshot that does not load");
                store.unlist_snapshot(SnapshotId { tier, height });
            }
            restored.filter(|(header, state)| {
                max_generation.is_none_or(|max| A::get_started_generation(header, state) <= max)
            })
        })
    }
}
