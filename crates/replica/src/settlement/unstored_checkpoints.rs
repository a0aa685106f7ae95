//! The ledgers of the checkpoints that a matcher's `snapshot_stride` skips. It keeps them in memory, so
//! that it proves balances while the nodes that stored them are down. A validator has no memory to spare.

use std::sync::{Arc, OnceLock};

use bexley_ledger::Ledger;
use bexley_types::{BlockHeader, Digest, encode_value, merkle::hash_leaf};

use crate::ChainConfig;

pub(crate) struct UnstoredCheckpoint {
    pub header: BlockHeader,
    /// The state after `header`. It shares the unchanged accounts with the current ledger.
    pub ledger: Ledger,
    manifest: OnceLock<Vec<Digest>>,
}

impl UnstoredCheckpoint {
    /// The first call hashes the whole ledger.
    pub fn compute_manifest(&self) -> Vec<Digest> {
        let hash_chunks = || {
            let header_chunk = std::iter::once(encode_value(&self.header));
            header_chunk.chain(self.ledger.clone().into_chunks()).map(|it| hash_leaf(&it)).collect()
        };
        self.manifest.get_or_init(hash_chunks).clone()
    }
}

#[derive(Clone)]
pub(crate) struct UnstoredCheckpoints {
    /// `None` on a node that keeps no checkpoint in memory.
    config: Option<Arc<ChainConfig>>,
    /// At most the published and the started one.
    checkpoints: Vec<Arc<UnstoredCheckpoint>>,
}

impl UnstoredCheckpoints {
    pub fn new(config: Option<&ChainConfig>) -> Self {
        Self { config: config.cloned().map(Arc::new), checkpoints: Vec::new() }
    }

    /// `header` is that of the newest final block of `ledger`.
    pub fn record_block(&mut self, header: &BlockHeader, ledger: &Ledger) {
        let published_height = header.checkpoints.published.map(|published| published.height);
        self.checkpoints.retain(|it| Some(it.header.height) >= published_height);
        if header.checkpoints.started_height == header.height
            && let Some(config) = &self.config
            && config.skips_checkpoint(ledger.get_parameters(), header.timestamp)
        {
            let (header, ledger) = (header.clone(), ledger.clone_finalized());
            self.checkpoints.push(Arc::new(UnstoredCheckpoint {
                header,
                ledger,
                manifest: OnceLock::new(),
            }));
        }
    }

    pub fn clear(&mut self) {
        self.checkpoints.clear();
    }

    pub fn find_published(&self, tip: &BlockHeader) -> Option<Arc<UnstoredCheckpoint>> {
        let height = tip.checkpoints.published?.height;
        self.checkpoints.iter().find(|it| it.header.height == height).cloned()
    }
}
