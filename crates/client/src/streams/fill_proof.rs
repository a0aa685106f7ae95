//! Builds a fill's proof from a market's verified extracts.

use std::future::pending;

use bexley_types::{
    BlockExtract, BlockHeight, FillId, FillProof, PROOF_FORMAT_VERSION, compute_fault_limit,
};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::{
    FillCursor,
    blocks::{ChainReader, FIRST_HEIGHT},
    extracts::extract_market,
    fill_tracker::FillTracker,
    fills::MarketReader,
    outage::OutageSender,
};
use crate::{Client, ClientError, verification::iter_final_receipts};

/// With honest nodes, a search reads no block more often: backward, twice forward, and whole.
const MAX_PASS_COUNT: u64 = 4;

/// Why a market's extracts held no such fill.
enum Absence {
    /// The market's receipts pass the fill with no gap in their sequences.
    Proven,
    /// The fill's generation closed, but a node may have omitted a receipt at or after this height.
    Claimed { from_height: BlockHeight },
}

fn has_closed_generation(block: &BlockExtract, fill_id: FillId) -> bool {
    let content = block.header.as_settlement();
    content.is_some_and(|content| content.book_generation > fill_id.book_generation)
}

impl Client {
    /// Waits until the fill's receipt is in a final block, and returns its verified proof, whatever
    /// the outcome. `height_hint` is a height at or before that block. A void fill is `NotFound`.
    pub async fn get_fill_proof(
        &self,
        fill_id: FillId,
        height_hint: Option<BlockHeight>,
    ) -> Result<FillProof, ClientError> {
        let (progress, mut heights) = watch::channel(BlockHeight(0));
        let outages = OutageSender::default();
        let search_from = |height_hint, outages| {
            self.search_fill_proof(
                FillCursor { next_fill: fill_id, height_hint },
                progress.clone(),
                outages,
            )
        };
        // The forward search is fast for a new fill, but may start too late. The backward search
        // is complete, but reads back to the market's previous fill.
        let forward = search_from(
            height_hint.or(Some(self.directory.settlement_height.get())),
            OutageSender::default(),
        );
        let backward = async {
            if height_hint.is_some() {
                tokio::time::sleep(self.directory.options.attempt_timeout).await;
            }
            match search_from(None, outages.clone()).await {
                Ok(proof) => Some(proof),
                Err(Absence::Proven) => None,
                Err(Absence::Claimed { from_height }) => {
                    self.search_whole_blocks(fill_id, from_height, &progress, outages.clone()).await
                }
            }
        };
        // Only the wait for later blocks, or for a node, has a timeout.
        let detect_stall = async {
            let end = self.get_next_height();
            for _ in 0..end.0.saturating_mul(MAX_PASS_COUNT) {
                let read =
                    async { while heights.changed().await.is_ok() && *heights.borrow() >= end {} };
                self.run_with_timeout(format!("{fill_id:?} to be final"), read).await?;
            }
            self.run_with_timeout(format!("{fill_id:?} to be final"), pending()).await
        };
        let proof = tokio::select! {
            Ok(proof) = forward => Some(proof),
            proof = backward => proof,
            Err::<(), _>(error) = detect_stall => {
                let outage = outages.borrow().clone();
                return Err(outage.unwrap_or(error));
            }
        };
        proof.ok_or_else(|| ClientError::NotFound(format!("{fill_id:?}")))
    }

    async fn search_fill_proof(
        &self,
        cursor: FillCursor,
        progress: watch::Sender<BlockHeight>,
        outages: OutageSender,
    ) -> Result<FillProof, Absence> {
        let fill_id = cursor.next_fill;
        let mut reader = MarketReader::open(self, cursor, Some(progress), outages).await;
        let mut tracker = FillTracker::new(fill_id);
        let (end, interval) = (self.get_next_height(), self.directory.options.attempt_timeout);
        let mut check_at = Instant::now() + interval;
        // Every second node is a matcher, so this many include an honest one.
        let mut reread_count = 2 * compute_fault_limit(self.get_matcher_set().members.len()) + 1;
        loop {
            let block = reader.read_block().await;
            if let Some(proof) = self.create_fill_proof(fill_id, &block) {
                return Ok(proof);
            }
            if tracker.apply_block(&block).is_err() {
                reader.rewind(fill_id, tracker.anchor_height).await;
            } else if !tracker.events.is_empty() {
                return Err(Absence::Proven);
            } else if has_closed_generation(&block, fill_id) {
                let from_height = tracker.anchor_height.unwrap_or(FIRST_HEIGHT);
                return Err(Absence::Claimed { from_height });
            } else if block.header.height >= end && reread_count > 0 && Instant::now() >= check_at {
                // No gap exposes the omission of a market's newest receipt.
                let matched = timeout(interval, self.read_next_matched_fill(fill_id.market)).await;
                if matches!(matched, Ok(Some((next_fill, _))) if next_fill > fill_id) {
                    reread_count -= 1;
                    reader.rewind(fill_id, tracker.anchor_height).await;
                }
                check_at = Instant::now() + interval;
            }
        }
    }

    /// Reads until the fill's generation closes. Unlike an extract, a block can omit no receipt.
    async fn search_whole_blocks(
        &self,
        fill_id: FillId,
        from_height: BlockHeight,
        progress: &watch::Sender<BlockHeight>,
        outages: OutageSender,
    ) -> Option<FillProof> {
        let mut reader = ChainReader::new(self.clone(), None, from_height);
        reader.set_outage_sender(outages);
        loop {
            let block = extract_market(&*reader.read_verified().await, fill_id.market);
            progress.send_replace(block.header.height);
            let proof = self.create_fill_proof(fill_id, &block);
            if proof.is_some() || has_closed_generation(&block, fill_id) {
                return proof;
            }
        }
    }

    /// Keeps only the receipt that holds `fill_id`.
    fn create_fill_proof(&self, fill_id: FillId, extract: &BlockExtract) -> Option<FillProof> {
        let found =
            iter_final_receipts(extract).find(|found| found.find_fill(&fill_id).is_some())?;
        self.get_verifier().check_batch_age(&extract.header, found.batch).ok()?;
        let mut block = extract.clone();
        let receipt = block.batches[found.batch_index].receipts.swap_remove(found.extract_index);
        block.batches.iter_mut().for_each(|batch| batch.receipts.clear());
        block.batches[found.batch_index].receipts.push(receipt);
        let matcher_set = self.find_matcher_set(found.batch.epoch)?;
        Some(FillProof { protocol_version: PROOF_FORMAT_VERSION, fill_id, block, matcher_set })
    }
}
