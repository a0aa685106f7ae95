//! Archives hold every block, and nothing is pruned before the first archive durably holds it.
//! While governance replaces the archives, any honest archive suffices.
//!
//! The exceptions are a closed generation's blocks whose every honest copy is destroyed, along with the
//! disk of one of their signers, and their ancestors in a sealed epoch, which an archive must refuse because nothing links them to the seal.

use std::ops::Range;

use bexley_replica::{MatcherMessage, PeerMessage, Role};
use bexley_types::{
    BlockHeight, BookGeneration, Epoch, EpochStatus, Store, Tier, client_protocol::EpochStart,
};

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
        let archives = &self.archives[&tier];
        // A replacement lists more archives than must confirm, so the first need not be among them.
        let old_archives = self.operator.replaced_archives.get(&tier);
        let is_replacing = old_archives.is_some_and(|old| old.contains(&archives[0]));
        let archives = if is_replacing { archives } else { &archives[..1] };
        let runs = self.nodes[node].disk.list_block_ranges(tier).into_iter();
        let pruned =
            runs.flat_map(|run| run.start.max(heights.start).0..run.end.min(heights.end).0);
        for height in pruned.map(BlockHeight) {
            require!(
                archives
                    .iter()
                    .map(|archive| &self.nodes[*archive])
                    .any(|archive| !archive.is_byzantine
                        && archive.disk.lock_contents().has_durable_block(tier, height)),
                History,
                "node {node} prunes {tier:?} block {height}, which the archive does not durably hold"
            );
            require!(
                tier == Tier::OrderLog
                    || self.nodes[node].role != Role::Validator
                    || !self.is_awaited_by_order_log(height),
                History,
                "validator {node} prunes settlement block {height}, which the order log lacks"
            );
        }
        Ok(())
    }

    /// Only rules with a lease let the validators know that.
    fn is_awaited_by_order_log(&self, height: BlockHeight) -> bool {
        let content = self.checkers.chains.get_tip(Tier::OrderLog).as_order_log();
        self.checkers.get_last_epoch().status == EpochStatus::Active
            && self
                .checkers
                .order_log
                .lease
                .first_retained_height
                .is_some_and(|first| first < height)
            && content.is_some_and(|content| content.settlement_height < height)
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
        let mut unlinked_epoch = None;
        for header in self.checkers.chains.iter_headers(tier).rev() {
            let height = header.height;
            if disk.lock_contents().has_intact_block(tier, height) {
                unlinked_epoch = None;
            } else if self.is_destroyed_block(tier, height) {
                unlinked_epoch = Some(header.epoch).filter(|epoch| self.is_handed_over(*epoch));
            } else if height <= max_height && unlinked_epoch != Some(header.epoch) {
                return Some(height);
            }
        }
        None
    }

    /// Returns whether a destroyed block may keep an archive from copying its ancestors.
    pub fn has_destroyed_block_in_sealed_epoch(&self) -> bool {
        self.checkers.chains.iter_headers(Tier::OrderLog).any(|header| {
            self.is_destroyed_block(Tier::OrderLog, header.height)
                && self.is_handed_over(header.epoch)
        })
    }

    fn is_destroyed_block(&self, tier: Tier, height: BlockHeight) -> bool {
        tier == Tier::OrderLog
            && self.is_in_closed_generation(height)
            && self.list_block_holders(tier, height).is_empty()
            && self.list_intact_signers(height).is_none()
    }

    /// Returns the signers of the first proof of an order log block, if all are honest and have their
    /// disks. Their vote logs then hold the block and its proof, even if no block log does.
    pub fn list_intact_signers(&self, height: BlockHeight) -> Option<Vec<NodeId>> {
        let certificate = self.checkers.chains.find_certificate(Tier::OrderLog, height)?;
        let committee = self.checkers.get_committee(Tier::OrderLog, certificate.epoch);
        let signers = certificate.signature.get_signers().iter().map(|member| {
            let node = self.nodes_by_key[&committee.get_node_key(member)][0];
            let is_lost =
                self.operator.is_destroyed(node) || self.checkers.votes.has_lost_votes(node);
            (!is_lost && !self.nodes[node].is_byzantine).then_some(node)
        });
        signers.collect()
    }

    fn is_handed_over(&self, epoch: Epoch) -> bool {
        let next = self.checkers.ledger.get_epochs().get(epoch.next().0 as usize);
        next.is_some_and(|view| matches!(view.start, EpochStart::Handover { .. }))
    }
}
