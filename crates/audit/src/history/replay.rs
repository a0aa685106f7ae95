//! Rebuilds the state machines from the genesis snapshot.

use anyhow::{Context, Result, ensure};
use bexley_cluster::Cluster;
use bexley_ledger::{Ledger, LedgerRestorer};
use bexley_matching::{LogBlockResult, MatchingEngine};
use bexley_storage::SnapshotFile;
use bexley_terminal::progress::create_spinner;
use bexley_types::{
    BlockHeader, BlockHeight, Digest, LogPayload, OrderLogBlock, ReceiptBatch, SettlementBlock,
    client_protocol::EpochStart,
    merkle::{MerkleTree, hash_leaf},
};

use super::{ChainReader, Freshness, get_generation_offset, list_settlement_archives};
use crate::crypto::create_crypto;

/// Fails unless the snapshot has the genesis header's `state_root`.
pub fn load_genesis_ledger(cluster: &Cluster) -> Result<Ledger> {
    let _spinner = create_spinner("Loading the genesis ledger");
    let path = cluster.get_genesis_snapshot_path();
    let snapshot = SnapshotFile::open(&path)?;
    let mut restorer = LedgerRestorer::new(cluster.genesis.clone(), create_crypto());
    let mut leaf_digests = Vec::new();
    for index in 0..snapshot.get_manifest().len() as u32 {
        let chunk = snapshot.read_chunk(index)?;
        leaf_digests.push(hash_leaf(&chunk));
        restorer.add_chunk(&chunk)?;
    }
    let (root, expected) = (MerkleTree::new(leaf_digests).get_root(), cluster.genesis.state_root);
    ensure!(root == expected, "{} has root {root}, not state_root {expected}", path.display());
    Ok(restorer.finish()?)
}

/// Marks a failure of the archives, which says nothing about the order log.
#[derive(Debug, thiserror::Error)]
#[error("cannot read the settlement chain")]
pub struct SettlementReadError;

/// Runs the order log through the matching engine, across epochs and book generations.
pub struct OrderLogReplay<'a> {
    cluster: &'a Cluster,
    genesis_ledger: Ledger,
    settlement_digests: &'a [Digest],
    engine: MatchingEngine,
    last_block_digest: Digest,
}

impl<'a> OrderLogReplay<'a> {
    /// `settlement_digests` are those of the verified settlement chain, from block 1 on.
    pub fn new(
        cluster: &'a Cluster,
        genesis_ledger: Ledger,
        settlement_digests: &'a [Digest],
    ) -> Self {
        let genesis_header = BlockHeader::from_genesis(&cluster.genesis);
        let anchor = BlockHeader::create_order_log_anchor(&genesis_header, Default::default());
        let engine = MatchingEngine::new(genesis_ledger.clone(), &anchor);
        Self {
            cluster,
            genesis_ledger,
            settlement_digests,
            engine,
            last_block_digest: anchor.compute_digest(),
        }
    }

    pub fn get_engine(&self) -> &MatchingEngine {
        &self.engine
    }

    /// Fails unless `block` extends the log's hash chain, and embeds only verified settlement blocks.
    pub fn execute_block(&mut self, block: &OrderLogBlock) -> Result<LogBlockResult> {
        let header = block.block.get_header();
        let height = header.height;
        if height > BlockHeight(1) && get_generation_offset(height) == 1 {
            self.start_generation(header)?;
        }
        let (actual, expected) = (header.parent_digest, self.last_block_digest);
        ensure!(actual == expected, "order log block {height} has parent {actual}, not {expected}");
        self.last_block_digest = block.block.get_digest();
        for payload in &block.payloads {
            if let LogPayload::Settlement(settlement) = payload {
                self.compare_settlement_block(settlement)
                    .with_context(|| format!("order log block {height} is invalid"))?;
            }
        }
        (self.engine.execute_block(&block.block, &block.payloads))
            .with_context(|| format!("order log block {height} does not execute"))
    }

    fn compare_settlement_block(
        &self,
        SettlementBlock { block, .. }: &SettlementBlock,
    ) -> Result<()> {
        let height = block.get_header().height;
        let expected =
            height.0.checked_sub(1).and_then(|index| self.settlement_digests.get(index as usize));
        ensure!(
            expected == Some(&block.get_digest()),
            "its settlement block {height} is not the final one"
        );
        Ok(())
    }

    /// After a forced closure the log restarts on a later ledger state, which it does not embed.
    fn start_generation(&mut self, first_header: &BlockHeader) -> Result<()> {
        let (mut ledger, epoch) = (self.genesis_ledger.clone(), first_header.epoch);
        let message = format!("Replaying the ledger to epoch {epoch}");
        let archives = list_settlement_archives(self.cluster, Freshness::MayBeStale)
            .context(SettlementReadError)?;
        for block in ChainReader::<ReceiptBatch>::open_whole(&archives, &message) {
            let block = block.context(SettlementReadError)?;
            self.compare_settlement_block(&block).context(SettlementReadError)?;
            ledger.apply_finalized_block(&block)?;
            if let Some(view) = ledger.get_epochs().get(epoch.0 as usize) {
                let has_empty_books = matches!(view.start, EpochStart::EmptyBooks { .. });
                ensure!(has_empty_books, "epoch {epoch} does not start a book generation");
                let anchor = BlockHeader::create_order_log_anchor(block.block.get_header(), epoch);
                self.last_block_digest = anchor.compute_digest();
                self.engine = MatchingEngine::new(ledger, &anchor);
                return Ok(());
            }
        }
        anyhow::bail!("the settlement chain does not activate epoch {epoch}")
    }
}
