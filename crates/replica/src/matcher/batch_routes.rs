//! Chooses the validators to which a matcher sends a batch, from the final settlement blocks.
//!
//! The signers of a finality certificate are live, and were among the first to vote. Relays are
//! chosen among them, so batches avoid a failed or overloaded validator from the next block on.
//!
//! In one site, batches rotate through all of them. Across regions, TCP would restart the congestion
//! window of such a rarely used link, so each matcher keeps a few relays. See
//! `journal/wide-area-links.md`.

use std::sync::Arc;

use bexley_consensus::Topology;
use bexley_types::{BlockHeight, Epoch, MemberIndex, NodeKey};

use super::delivery_window::Relay;
use crate::{ProvenBlock, context::Context};

/// The links from all matchers into one group. With a batch every 10 ms, each is idle for less than
/// TCP's minimum retransmission timeout, and carries less than its window allows at 0.1% loss.
const STABLE_LINK_COUNT: usize = 12;
/// A certificate is cut at the quorum, so a healthy stable relay may be missing from this many.
const MAX_MISSED_COUNT: u8 = 3;

/// Which matcher sends a batch.
#[derive(Clone, Copy)]
pub(super) struct SenderRank {
    pub member_index: usize,
    pub member_count: usize,
}

pub(super) struct BatchRoutes {
    topology: Arc<Topology>,
    groups: Vec<Vec<MemberIndex>>,
    observed_height: BlockHeight,
    /// By member: the consecutive finality certificates that only others of its group signed. A
    /// distant group signs none while the nearer ones form a quorum.
    missed_counts: Vec<u8>,
    leaders: [MemberIndex; 2],
}

impl BatchRoutes {
    pub fn new(topology: Arc<Topology>) -> Self {
        Self {
            groups: topology.list_batch_groups(),
            observed_height: BlockHeight(0),
            missed_counts: vec![0; topology.committee.get_members().len()],
            leaders: topology.leader_schedule.predict_leaders(None),
            topology,
        }
    }

    pub fn get_epoch(&self) -> Epoch {
        self.topology.committee.get_epoch()
    }

    pub fn is_wide_area(&self) -> bool {
        self.topology.regions.is_wide_area()
    }

    pub fn get_quorum_size(&self) -> usize {
        self.topology.committee.get_quorum_size()
    }

    /// Ignores a block of another committee, or one that is not above the last.
    pub fn observe_block(&mut self, ProvenBlock { block, proof }: &ProvenBlock) {
        let header = block.get_header();
        if header.height > self.observed_height
            && header.epoch == self.topology.committee.get_epoch()
        {
            self.observed_height = header.height;
            self.leaders = self.topology.leader_schedule.predict_leaders(Some(header));
            let signers = proof.certificate.signature.get_signers();
            let has_signer = |group: &&Vec<_>| group.iter().any(|it| signers.contains(*it));
            for member in self.groups.iter().filter(has_signer).flatten() {
                let count = &mut self.missed_counts[usize::from(member.0)];
                *count = if signers.contains(*member) { 0 } else { count.saturating_add(1) };
            }
        }
    }

    /// Returns the leader of the next block, and the member that follows it.
    pub fn list_leaders(&self) -> [NodeKey; 2] {
        self.leaders.map(|leader| self.topology.committee.get_node_key(leader))
    }

    /// Returns one of the latest signers in each group. `offset` selects among them, and grows by
    /// `sender.member_count` between two batches of one matcher.
    pub fn select_relays(
        &self,
        context: &mut Context<'_>,
        sender: SenderRank,
        offset: usize,
    ) -> Vec<Relay> {
        let is_wide_area = self.is_wide_area();
        let tolerated_count = if is_wide_area { MAX_MISSED_COUNT } else { 0 };
        let stable_count = STABLE_LINK_COUNT.div_ceil(sender.member_count);
        let select_relay = |(group_index, group): (usize, &Vec<MemberIndex>)| {
            let start = if is_wide_area { sender.member_index * stable_count } else { 0 };
            let mut relays: Vec<_> = (group.iter().cycle().skip(start % group.len()))
                .take(group.len())
                .filter_map(|member| {
                    let missed_count = self.missed_counts[usize::from(member.0)];
                    Some((missed_count.max(tolerated_count), self.find_live_key(context, *member)?))
                })
                .collect();
            let min_count = relays.iter().map(|(count, _)| *count).min()?;
            relays.retain(|(count, _)| *count == min_count);
            let index =
                if is_wide_area { offset / sender.member_count % stable_count } else { offset };
            Some(Relay {
                node_key: relays[index % relays.len()].1,
                group_index,
                member_count: group.len(),
            })
        };
        self.groups.iter().enumerate().filter_map(select_relay).collect()
    }

    /// Returns `None` if the link to `member` is down. No batch then redials it, so it becomes persistent.
    fn find_live_key(&self, context: &mut Context<'_>, member: MemberIndex) -> Option<NodeKey> {
        let member = &self.topology.committee.get_members()[usize::from(member.0)];
        if context.environment.is_link_down(&member.node_key) {
            context.register_peer(member.node_key, &member.peer_address, true);
            return None;
        }
        Some(member.node_key)
    }
}

#[cfg(test)]
mod tests {
    use bexley_crypto::{Committee, FakeCrypto};
    use bexley_ledger::fixtures::{TestChain, TestConfig};
    use bexley_types::{QuorumSignature, SignerBitmap};

    use super::*;
    use crate::tests::Fixture;

    #[test]
    fn each_rows_relays_rotate_among_its_latest_signers() {
        let config = TestConfig { validator_count: 36, ..TestConfig::default() };
        let mut chain = TestChain::new(FakeCrypto::new_shared(), config);
        let (crypto, header) = (chain.genesis.crypto.clone(), &chain.genesis.header);
        let validators = Arc::new(Committee::for_validators(crypto, header).unwrap());
        let (mut routes, mut fixture) =
            (BatchRoutes::new(Topology::new(validators.clone())), Fixture::new());
        let rows = routes.topology.grid.list_rows().to_vec();
        // The second certificate lacks the first row, and two members of each other row.
        for (signing_rows, columns) in [(&rows[..], 0..4), (&rows[1..], 2..6)] {
            let mut signers = SignerBitmap::new(36);
            for member in signing_rows.iter().flat_map(|row| &row[columns.clone()]) {
                signers.insert(*member);
            }
            let mut finalized = chain.commit_block(1, &[], &[]).unwrap();
            let signature = &mut finalized.proof.certificate.signature;
            *signature = QuorumSignature::List { signers, signatures: Vec::new() };
            routes.observe_block(&ProvenBlock { block: finalized.block, proof: finalized.proof });
        }
        let sender = SenderRank { member_index: 1, member_count: 4 };
        for offset in 0..8 {
            let expected = rows.iter().enumerate().map(|(row_index, row)| {
                validators.get_node_key(row[offset % 4 + if row_index == 0 { 0 } else { 2 }])
            });
            let relays = routes.select_relays(&mut fixture.create_context(), sender, offset);
            assert_eq!(
                Vec::from_iter(relays.iter().map(|it| it.node_key)),
                Vec::from_iter(expected)
            );
        }
    }
}
