//! Restores the ledger at a checkpoint, from the archives' snapshots and the blocks after them.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use bexley_cluster::Cluster;
use bexley_crypto::ValidatorHistory;
use bexley_history::{History, StoredCheckpoint};
use bexley_ledger::{Ledger, LedgerRestorer};
use bexley_storage::{SnapshotFile, list_snapshot_files};
use bexley_types::{
    BlockHeader, BlockHeight, Checkpoint, Digest, ReceiptBatch, Tier, decode_value, encode_value,
    merkle::{MerkleTree, hash_leaf},
};

use super::{Archive, ChainReader, VerifiedChain, load_genesis_ledger};
use crate::crypto::create_crypto;

/// The state after the block `header`.
#[derive(Clone)]
pub struct LedgerState {
    pub header: BlockHeader,
    pub ledger: Ledger,
}

enum Snapshot {
    Stored(Arc<History>, StoredCheckpoint),
    /// A running archive can delete it at any time.
    Local(PathBuf),
}

pub struct CheckpointSource<'a> {
    cluster: &'a Cluster,
    anchor: &'a ValidatorHistory,
    pub archives: Vec<Archive>,
    /// Ascending by height.
    snapshots: Vec<(BlockHeight, Snapshot)>,
}

impl LedgerState {
    pub fn from_genesis(ledger: Ledger) -> Self {
        Self { header: BlockHeader::from_genesis(ledger.get_genesis()), ledger }
    }

    pub fn compute_root(&self) -> Digest {
        if self.header.height == BlockHeight(0) {
            return self.ledger.get_genesis().state_root;
        }
        compute_checkpoint_root(&self.header, &self.ledger)
    }
}

pub fn compute_checkpoint_root(header: &BlockHeader, ledger: &Ledger) -> Digest {
    let chunks = std::iter::once(encode_value(header)).chain(ledger.clone().into_chunks());
    MerkleTree::new(chunks.map(|chunk| hash_leaf(&chunk)).collect()).get_root()
}

impl Snapshot {
    fn read_chunks(&self, mut handle_chunk: impl FnMut(Vec<u8>) -> Result<()>) -> Result<()> {
        match self {
            Self::Stored(history, checkpoint) => history.read_checkpoint(checkpoint, handle_chunk),
            Self::Local(path) => {
                let file = SnapshotFile::open(path)?;
                (0..file.get_manifest().len() as u32)
                    .try_for_each(|index| handle_chunk(file.read_chunk(index)?))
            }
        }
    }
}

impl<'a> CheckpointSource<'a> {
    /// `archives` are those of the settlement chain. One whose snapshots are unreadable only costs time.
    pub fn new(cluster: &'a Cluster, anchor: &'a ValidatorHistory, archives: Vec<Archive>) -> Self {
        let mut snapshots = Vec::new();
        for archive in &archives {
            if let Some(history) = archive.get_history() {
                let checkpoints = history.list_checkpoints().inspect_err(|error| {
                    eprintln!("warning: cannot list the checkpoints of {}: {error}", archive.name)
                });
                let stored = checkpoints.into_iter().flatten();
                snapshots
                    .extend(stored.map(|it| (it.height, Snapshot::Stored(history.clone(), it))));
            }
            let files =
                archive.get_data_directory().map(|it| list_snapshot_files(it, Tier::Settlement));
            let files = files.into_iter().flatten().flatten();
            snapshots.extend(files.map(|(height, path)| (height, Snapshot::Local(path))));
        }
        // `compute_root` does not hash a genesis state. Only `load_genesis_ledger` verifies one.
        snapshots.retain(|(height, _)| *height > BlockHeight(0));
        snapshots.sort_by_key(|(height, _)| *height);
        Self { cluster, anchor, archives, snapshots }
    }

    /// Returns the heights of the checkpoints in history stores, ascending.
    pub fn list_stored_heights(&self) -> Vec<BlockHeight> {
        let stored = self.snapshots.iter().filter(|(_, it)| matches!(it, Snapshot::Stored(..)));
        let mut heights: Vec<_> = stored.map(|(height, _)| *height).collect();
        heights.dedup();
        heights
    }

    /// Returns an archive's header of the block `height`, which is not verified.
    pub fn read_header(&self, height: BlockHeight) -> Result<BlockHeader> {
        let Some(parent_height) = height.0.checked_sub(1).map(BlockHeight) else {
            return Ok(BlockHeader::from_genesis(&self.cluster.genesis));
        };
        let mut blocks =
            ChainReader::<ReceiptBatch>::open_range(&self.archives, parent_height, height);
        Ok(blocks.next().context("the reader ended")??.block.get_header().clone())
    }

    /// Returns the genesis state, or the state whose root the final block `height` publishes.
    pub fn restore_published_state(&self, height: BlockHeight) -> Result<LedgerState> {
        let published = self.read_header(height)?.checkpoints.published;
        let checkpoint = published.context("the block publishes no checkpoint")?;
        let Checkpoint { height: start_height, root } = checkpoint;
        let state = self.restore_state(start_height, Some(root))?;
        if start_height == BlockHeight(0) {
            return Ok(state);
        }
        let blocks = ChainReader::open_range(&self.archives, start_height, self.archives[0].height);
        let (mut chain, mut verified) = (VerifiedChain::resume(self.anchor, &state, blocks)?, None);
        for _ in start_height.0..height.0 {
            let block = chain.read_block()?.context("the reader ended")?;
            verified = block.block.get_header().checkpoints.published;
        }
        chain.verify_finality()?;
        ensure!(
            verified == Some(checkpoint),
            "the final block {height} does not publish a checkpoint of height {start_height} with root {root}"
        );
        Ok(state)
    }

    /// Starts from the newest snapshot up to `height` that is readable and leads to `expected_root`,
    /// or else from genesis. Without that root, the result is not verified.
    pub fn restore_state(
        &self,
        height: BlockHeight,
        expected_root: Option<Digest>,
    ) -> Result<LedgerState> {
        let advance_state = |mut state: LedgerState| {
            let blocks = ChainReader::open_range(&self.archives, state.header.height, height);
            for block in blocks {
                let block = block?;
                state.ledger.apply_finalized_block(&block)?;
                state.header = block.block.get_header().clone();
            }
            match expected_root.map(|expected| (state.compute_root(), expected)) {
                Some((root, expected)) if root != expected => {
                    bail!("the state at height {height} has root {root}, not {expected}")
                }
                _ => Ok(state),
            }
        };
        for (snapshot_height, snapshot) in self.snapshots.iter().rev().filter(|it| it.0 <= height) {
            match self.load_snapshot(*snapshot_height, snapshot).and_then(advance_state) {
                Ok(state) => return Ok(state),
                Err(error) => {
                    eprintln!("warning: skipping a snapshot of height {snapshot_height}: {error:#}")
                }
            }
        }
        advance_state(LedgerState::from_genesis(load_genesis_ledger(self.cluster)?))
    }

    fn load_snapshot(&self, height: BlockHeight, snapshot: &Snapshot) -> Result<LedgerState> {
        let mut restorer = LedgerRestorer::new(self.cluster.genesis.clone(), create_crypto());
        let mut header: Option<BlockHeader> = None;
        snapshot.read_chunks(|chunk| {
            match header {
                None => header = Some(decode_value(&chunk)?),
                Some(_) => restorer.add_chunk(&chunk)?,
            }
            Ok(())
        })?;
        let (header, ledger) = (header.context("it has no chunk")?, restorer.finish()?);
        ensure!(header.height == height && ledger.get_height() == height, "it has another height");
        Ok(LedgerState { header, ledger })
    }
}
