//! Archives hold every block, and nothing is pruned before the first archive durably holds it.
//!
//! The one exception is a block of a closed generation whose every honest copy is destroyed.

use std::ops::Range;

use bexley_replica::{MatcherMessage, PeerMessage};
use bexley_types::{BlockHeight, BookGeneration, Store, Tier};

use crate::{
    cluster::NodeId,
    report::{CheckResult, require},
    simulation::Simulation,
};

impl Simulation {
    /// Returns the honest nodes whose disks hold the block, whether they run or are stopped.
    pub fn list_block_holders(&self, tier: Tier, height: BlockHeight) -> Vec<NodeId> {
        let mut holders = self.list_nodes(|node| {
            !node.is_byzantine && node.disk.lock_contents().has_intact_block(tier, height)
        });
        holders.retain(|node| !self.operator.is_destroyed(*node));
        holders
    }

    pub fn is_in_closed_generation(&self, height: BlockHeight) -> bool {
        BookGeneration::from_log_height(height) < self.checkers.ledger.get_book_generation()
    }

    pub fn check_pruning(
        &self,
        node: NodeId,
        tier: Tier,
        heights: &Range<BlockHeight>,
    ) -> CheckResult {
        let archive = &self.nodes[self.archives[&tier][0]];
        let runs = self.nodes[node].disk.list_block_ranges(tier).into_iter();
        let pruned =
            runs.flat_map(|run| run.start.max(heights.start).0..run.end.min(heights.end).0);
        for height in pruned.map(BlockHeight) {
            require!(
                archive.disk.lock_contents().has_durable_block(tier, height),
                History,
                "node {node} prunes {tier:?} block {height}, which the archive does not durably hold"
            );
        }
        Ok(())
    }

    /// An append discards the blocks above it, and every stored block is final.
    pub fn check_append(&self, node: NodeId, tier: Tier, height: BlockHeight) -> CheckResult {
        let last_height =
            self.nodes[node].disk.lock_contents().find_last_durable_height(tier, height);
        require!(
            last_height.is_none(),
            History,
            "node {node} appends {tier:?} block {height}, which discards blocks up to {last_height:?}"
        );
        Ok(())
    }

    /// A matcher supports a seal only if its disk can rebuild the sealed state.
    pub fn check_seal_durability(&mut self, node: NodeId, message: &PeerMessage) -> CheckResult {
        use MatcherMessage::{ReadyForSeal, SealShare};
        if let PeerMessage::Matcher(ReadyForSeal { .. } | SealShare { .. }) = message {
            let status = self.get_process(node).replica.get_status();
            let height = status.order_log.expect("only a matcher supports a seal").height;
            require!(
                self.nodes[node].disk.lock_contents().has_durable_state(Tier::OrderLog, height),
                History,
                "node {node} supports a seal before order log block {height} is durable"
            );
        }
        Ok(())
    }

    /// Returns the highest, because an archive links a sealed epoch's blocks downward from the seal.
    pub fn find_unarchived_height(
        &self,
        archive: NodeId,
        tier: Tier,
        max_height: BlockHeight,
    ) -> Option<BlockHeight> {
        let disk = &self.nodes[archive].disk;
        (self.checkers.chains.iter_headers(tier).map(|header| header.height))
            .filter(|it| *it <= max_height && !disk.lock_contents().has_intact_block(tier, *it))
            .filter(|height| {
                tier == Tier::Settlement
                    || !self.is_in_closed_generation(*height)
                    || !self.list_block_holders(tier, *height).is_empty()
            })
            .max()
    }
}
