//! What every component of a chain reads: the settings, the committed block and the lifecycle.

use bexley_types::{Block, BlockHeader, BlockHeight, MonotonicTime, NodeKey};

use super::pacer::Pace;
use crate::{ChainConfig, ProvenBlock};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lifecycle {
    /// The state is right, but may be old. The node answers `Syncing`.
    CatchingUp,
    Ready,
    /// The state contradicts a final block. Only a snapshot replaces it.
    Diverged,
    /// The state was freed for the snapshot that is being loaded.
    Discarded,
}

/// Only `Chain` changes it.
pub(super) struct ChainState {
    pub config: ChainConfig,
    pub pace: Pace,
    /// Without its transactions after a snapshot is loaded; only `tip` is served.
    pub committed: Block,
    pub committed_at: MonotonicTime,
    /// How long payloads like the committed block's may arrive after their proposal. See `estimate_transit_us`.
    pub transit_us: u64,
    pub tip: Option<ProvenBlock>,
    pub lifecycle: Lifecycle,
    /// The nodes to ask for blocks and snapshots, besides the archives.
    pub sync_peers: Vec<NodeKey>,
    /// The members that a scheduled committee adds. They may hold the only copies of the epoch's end.
    pub successors: Vec<NodeKey>,
    /// Followers of the chain, such as matchers or retired validators. They are asked while the sync peers and the archives supply nothing.
    pub fallback_peers: Vec<NodeKey>,
    /// The archives on the ledger, which replace those of `config` unless there are none.
    pub listed_archives: Vec<NodeKey>,
}

impl ChainState {
    pub fn get_header(&self) -> &BlockHeader {
        self.committed.get_header()
    }

    pub fn get_height(&self) -> BlockHeight {
        self.get_header().height
    }

    /// Returns whether the next block can execute on the state.
    pub fn is_intact(&self) -> bool {
        matches!(self.lifecycle, Lifecycle::CatchingUp | Lifecycle::Ready)
    }

    pub fn list_archive_keys(&self) -> Vec<NodeKey> {
        match self.listed_archives.is_empty() {
            true => self.config.archives.iter().map(|archive| archive.node_key).collect(),
            false => self.listed_archives.clone(),
        }
    }

    /// Includes the configured archives, because an old ledger may list only nodes that are gone.
    pub fn list_history_sources(&self) -> Vec<NodeKey> {
        let configured = self.config.archives.iter().map(|archive| archive.node_key);
        let unlisted = configured.filter(|node_key| !self.listed_archives.contains(node_key));
        self.listed_archives.iter().copied().chain(unlisted).collect()
    }
}
