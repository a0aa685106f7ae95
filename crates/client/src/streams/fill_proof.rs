//! Builds a fill's proof from a market's verified extracts.

use bexley_types::{BlockExtract, BlockHeight, FillId, FillProof, PROOF_FORMAT_VERSION};

use super::{FillCursor, fill_tracker::FillTracker, fills::MarketReader};
use crate::{Client, ClientError, verification::iter_final_receipts};

impl Client {
    /// Waits until the fill's receipt is in a final block, and returns its verified proof, whatever
    /// the outcome. `height_hint` is a height at or before that block. A void fill is `NotFound`.
    pub async fn get_fill_proof(
        &self,
        fill_id: FillId,
        height_hint: Option<BlockHeight>,
    ) -> Result<FillProof, ClientError> {
        let search_from =
            |height_hint| self.search_fill_proof(FillCursor { next_fill: fill_id, height_hint });
        // The forward search is fast for a new fill, but may start too late. The backward search
        // is complete, but reads back to the market's previous fill.
        let forward = search_from(height_hint.or(Some(self.directory.settlement_height.get())));
        let backward = async {
            if height_hint.is_some() {
                tokio::time::sleep(self.directory.options.attempt_timeout).await;
            }
            search_from(None).await
        };
        let search = async {
            tokio::select! {
                Some(proof) = forward => Some(proof),
                proof = backward => proof,
            }
        };
        let proof = self.run_with_timeout(format!("{fill_id:?} to be final"), search).await?;
        proof.ok_or_else(|| ClientError::NotFound(format!("{fill_id:?}")))
    }

    async fn search_fill_proof(&self, cursor: FillCursor) -> Option<FillProof> {
        let fill_id = cursor.next_fill;
        let mut reader = MarketReader::open(self, cursor).await;
        let mut tracker = FillTracker::new(fill_id);
        loop {
            let block = reader.read_block().await;
            if let Some(proof) = self.create_fill_proof(fill_id, &block) {
                return Some(proof);
            }
            let generation = block.header.as_settlement()?.book_generation;
            if tracker.apply_block(&block).is_err() {
                reader.rewind(fill_id, tracker.anchor_height).await;
            } else if !tracker.events.is_empty() || generation > fill_id.book_generation {
                return None;
            }
        }
    }

    /// Keeps only the receipt that holds `fill_id`.
    fn create_fill_proof(&self, fill_id: FillId, extract: &BlockExtract) -> Option<FillProof> {
        let found =
            iter_final_receipts(extract).find(|found| found.find_fill(&fill_id).is_some())?;
        let mut block = extract.clone();
        let receipt = block.batches[found.batch_index].receipts.swap_remove(found.extract_index);
        block.batches.iter_mut().for_each(|batch| batch.receipts.clear());
        block.batches[found.batch_index].receipts.push(receipt);
        let matcher_set = self.find_matcher_set(found.batch.epoch)?;
        Some(FillProof { protocol_version: PROOF_FORMAT_VERSION, fill_id, block, matcher_set })
    }
}
