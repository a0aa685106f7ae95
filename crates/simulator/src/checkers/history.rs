//! Archives hold every block, and nothing is pruned before the first archive durably holds it.
//!
//! A forced closure limits this for the order log. The closed generation must be archived up to
//! the block that closed its last settled batch, as far as the remaining honest nodes hold it.

use bexley_types::{BlockHeight, BookGeneration, Store, Tier};

use crate::{
    cluster::NodeId,
    report::{CheckResult, require},
    simulation::Simulation,
};

impl Simulation {
    fn has_stored_block(&self, node: NodeId, tier: Tier, height: BlockHeight) -> bool {
        self.nodes[node].disk.list_block_ranges(tier).iter().any(|range| range.contains(&height))
    }

    fn is_required_history(&self, archive: NodeId, tier: Tier, height: BlockHeight) -> bool {
        let generation = BookGeneration::from_log_height(height);
        if tier == Tier::Settlement || generation == self.checkers.ledger.get_book_generation() {
            return true;
        }
        let first_missing = (generation.get_anchor_height().0 + 1..height.0)
            .map(BlockHeight)
            .find(|earlier| !self.has_stored_block(archive, tier, *earlier));
        let holders = self.list_nodes(|node| node.is_deployed && !node.is_byzantine);
        Some(&height) <= self.checkers.receipts.settled_log_heights.get(&generation)
            && holders
                .iter()
                .any(|node| self.has_stored_block(*node, tier, first_missing.unwrap_or(height)))
    }

    pub fn check_pruning(&self, node: NodeId, tier: Tier, end_height: BlockHeight) -> CheckResult {
        let archive = self.archives[&tier][0];
        let ranges = self.nodes[node].disk.list_block_ranges(tier).into_iter();
        for height in
            ranges.flat_map(|range| range.start.0..range.end.min(end_height).0).map(BlockHeight)
        {
            let is_archived =
                self.nodes[archive].disk.lock_contents().has_durable_block(tier, height);
            require!(
                is_archived || !self.is_required_history(archive, tier, height),
                History,
                "node {node} prunes {tier:?} block {height}, which the archive does not durably hold"
            );
        }
        Ok(())
    }

    pub fn find_unarchived_height(
        &self,
        archive: NodeId,
        tier: Tier,
        max_height: BlockHeight,
    ) -> Option<BlockHeight> {
        let ranges = self.nodes[archive].disk.list_block_ranges(tier);
        (self.checkers.chains.iter_headers(tier).map(|header| header.height))
            .filter(|height| *height <= max_height && !ranges.iter().any(|r| r.contains(height)))
            .find(|height| self.is_required_history(archive, tier, *height))
    }
}
