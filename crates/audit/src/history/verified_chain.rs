//! Reads the settlement chain without trusting the archive that serves it.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use bexley_cluster::Cluster;
use bexley_crypto::ValidatorHistory;
use bexley_types::{
    BlockHeader, Digest, Epoch, GenesisHeader, ReceiptBatch, SettlementBlock, ValidatorHandover,
};

use super::{
    ChainReader, Freshness, LedgerState, list_settlement_archives, load_anchored_validators,
};
use crate::{chain::BlockChecker, handovers::HandoverChecker};

/// Each block is linked to the next, so the last one's finality proof covers all of them. Nothing
/// that was read may be published before `verify_finality` has passed.
pub struct VerifiedChain<I> {
    blocks: I,
    validators: HandoverChecker,
    last_digest: Digest,
    last_block: Option<Arc<SettlementBlock>>,
}

impl VerifiedChain<ChainReader<ReceiptBatch>> {
    /// Reads the whole chain from the archives.
    pub fn open(cluster: &Cluster, freshness: Freshness, message: &str) -> Result<Self> {
        let anchor = load_anchored_validators(cluster)?;
        let blocks =
            ChainReader::open_whole(&list_settlement_archives(cluster, freshness)?, message);
        Self::new(&cluster.genesis, anchor.get_handovers(Epoch(0)), blocks)
    }

    /// `blocks` follow `start`, which is verified only once one of them publishes its root.
    pub fn resume(
        anchor: &ValidatorHistory,
        start: &LedgerState,
        blocks: ChainReader<ReceiptBatch>,
    ) -> Result<Self> {
        Ok(Self {
            blocks,
            validators: HandoverChecker::from_ledger(
                &start.ledger,
                anchor.get_handovers(Epoch(0)),
            )?,
            last_digest: start.header.compute_digest(),
            last_block: None,
        })
    }
}

impl<I: Iterator<Item = Result<Arc<SettlementBlock>>>> VerifiedChain<I> {
    pub fn new(
        genesis: &GenesisHeader,
        anchored_handovers: &[Arc<ValidatorHandover>],
        blocks: I,
    ) -> Result<Self> {
        let last_digest = BlockHeader::from_genesis(genesis).compute_digest();
        Ok(Self {
            blocks,
            validators: HandoverChecker::new(genesis, anchored_handovers)?,
            last_digest,
            last_block: None,
        })
    }

    pub fn read_block(&mut self) -> Result<Option<Arc<SettlementBlock>>> {
        let Some(block) = self.blocks.next().transpose()? else { return Ok(None) };
        let header = block.block.get_header();
        let height = header.height;
        ensure!(
            header.parent_digest == self.last_digest,
            "block {height} does not extend its parent"
        );
        let content = header.as_settlement().context("a stored block is not a settlement block")?;
        (self.validators.check_block(&block, content))
            .map_err(|violation| anyhow!("block {height} is invalid: {violation}"))?;
        (self.last_digest, self.last_block) = (block.block.get_digest(), Some(block.clone()));
        Ok(Some(block))
    }

    pub fn get_validators(&self) -> &ValidatorHistory {
        &self.validators.history
    }

    /// Covers every block that has been read. Retired keys can sign any block of their epoch, so it
    /// first reads on to a block of the anchor's validators.
    pub fn verify_finality(&mut self) -> Result<()> {
        while !self.validators.has_reached_anchor() {
            self.read_block()?.context("the chain ends before the anchor's validator epoch")?;
        }
        let Some(block) = &self.last_block else { return Ok(()) };
        let header = block.block.get_header();
        (self.validators.history.verify_finality(header, &block.proof))
            .with_context(|| format!("block {} is not final", header.height))
    }
}
