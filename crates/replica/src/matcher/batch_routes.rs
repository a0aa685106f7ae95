//! Chooses the validators to which a matcher sends a batch, from the final settlement blocks.
//!
//! The signers of a finality certificate are live, and were among the first to vote. Relays are
//! chosen among them, so batches avoid a failed or overloaded validator from the next block on.

use std::sync::Arc;

use bexley_consensus::Topology;
use bexley_types::{BlockHeight, Epoch, MemberIndex, NodeKey};

use crate::{ProvenBlock, context::Environment};

pub(super) struct BatchRoutes {
    topology: Arc<Topology>,
    observed_height: BlockHeight,
    /// By member: the last block whose finality certificate it signed.
    signed_heights: Vec<BlockHeight>,
    leaders: [MemberIndex; 2],
}

impl BatchRoutes {
    pub fn new(topology: Arc<Topology>) -> Self {
        Self {
            observed_height: BlockHeight(0),
            signed_heights: vec![BlockHeight(0); topology.committee.get_members().len()],
            leaders: topology.leader_schedule.predict_leaders(None),
            topology,
        }
    }

    pub fn get_epoch(&self) -> Epoch {
        self.topology.committee.get_epoch()
    }

    /// Ignores a block of another committee, or one that is not above the last.
    pub fn observe_block(&mut self, ProvenBlock { block, proof }: &ProvenBlock) {
        let header = block.get_header();
        if header.height > self.observed_height
            && header.epoch == self.topology.committee.get_epoch()
        {
            self.observed_height = header.height;
            self.leaders = self.topology.leader_schedule.predict_leaders(Some(header));
            for signer in proof.certificate.signature.get_signers().iter() {
                self.signed_heights[usize::from(signer.0)] = header.height;
            }
        }
    }

    /// Returns the leader of the next block, and the member that follows it.
    pub fn list_leaders(&self) -> [NodeKey; 2] {
        self.leaders.map(|leader| self.topology.committee.get_node_key(leader))
    }

    /// Returns one of the latest signers in each row. `offset` selects among them.
    pub fn select_relays(&self, environment: &Environment, offset: usize) -> Vec<NodeKey> {
        let select_relay = |row: &Vec<MemberIndex>| {
            let mut relays: Vec<_> = (row.iter())
                .map(|it| {
                    (
                        self.signed_heights[usize::from(it.0)],
                        self.topology.committee.get_node_key(*it),
                    )
                })
                .filter(|(_, relay)| !environment.is_link_down(relay))
                .collect();
            let latest_height = relays.iter().map(|(height, _)| *height).max()?;
            relays.retain(|(height, _)| *height == latest_height);
            Some(relays[offset % relays.len()].1)
        };
        self.topology.grid.list_rows().iter().filter_map(select_relay).collect()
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
        for offset in 0..8 {
            let expected = rows.iter().enumerate().map(|(row_index, row)| {
                validators.get_node_key(row[offset % 4 + if row_index == 0 { 0 } else { 2 }])
            });
            let relays = routes.select_relays(fixture.create_context().environment, offset);
            assert_eq!(relays, Vec::from_iter(expected));
        }
    }
}
