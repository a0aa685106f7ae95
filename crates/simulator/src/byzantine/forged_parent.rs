//! A leader that puts a block of its own between an epoch's anchor and its first proposal.
//!
//! The proposal is a valid, empty child of that block. No certificate names the parent of an
//! epoch's first block, so only the comparison with the committed block refuses it.

use bexley_ledger::fixtures::TestChain;
use bexley_replica::{ChainMessage, PeerMessage};
use bexley_types::{
    AccountId, Amount, AssetId, Block, BlockHeader, Tier, Transaction, View, encode_value,
};

use crate::{cluster::NodeId, simulation::Simulation};

impl Simulation {
    /// Replaces `header` with that of the child. Returns the coverage path.
    pub(super) fn forge_parent(&mut self, node: NodeId, header: &mut BlockHeader) -> &'static str {
        let (parent, child) = match header.get_tier() {
            Tier::Settlement if header.epoch.0 == 0 => self.forge_deposit_block(),
            _ => {
                let parent = Block::from_header(BlockHeader { view: View(0), ..header.clone() });
                let height = header.height.next();
                (parent, BlockHeader { height, payload_digests: Vec::new(), ..header.clone() })
            }
        };
        *header = BlockHeader {
            view: header.view,
            parent_view: View(0),
            parent_digest: parent.get_digest(),
            proposer: header.proposer,
            consensus_data: header.consensus_data.clone(),
            ..child
        };
        let (message, path) = match header.get_tier() {
            Tier::Settlement => (
                PeerMessage::Settlement(ChainMessage::Block(parent)),
                "byzantine.forged_settlement_parent",
            ),
            Tier::OrderLog => (
                PeerMessage::OrderLog(ChainMessage::Block(parent)),
                "byzantine.forged_order_log_parent",
            ),
        };
        let frame = encode_value(&message).into();
        self.adversary.forged_parents.insert(header.parent_digest, (node, frame));
        path
    }

    /// Returns a child of genesis that holds a deposit with an invalid signature, and the header of
    /// an empty block on its state.
    fn forge_deposit_block(&self) -> (Block, BlockHeader) {
        let mut chain = TestChain::from_genesis(self.genesis.clone());
        let deposit = chain.create_deposit(AccountId(1), AssetId(0), Amount(1_000));
        let [parent, child] = [&[deposit][..], &[]].map(|transactions| {
            chain.commit_block(1, transactions, &[]).expect("the block is valid").block
        });
        let mut transactions = parent.get_transactions().to_vec();
        if let Transaction::Deposit { signature, .. } = &mut transactions[0].transaction {
            signature.0[1] ^= 1;
        }
        let header = BlockHeader { view: View(0), ..parent.get_header().clone() };
        (Block::new(header, transactions), child.get_header().clone())
    }

    /// A node accepts a block only while it fetches it, so the proposer waits for `message`.
    pub fn serve_forged_parent(&mut self, requester: NodeId, message: &PeerMessage) {
        if let PeerMessage::Settlement(ChainMessage::GetBlock { digest })
        | PeerMessage::OrderLog(ChainMessage::GetBlock { digest }) = message
            && let Some((proposer, frame)) = self.adversary.forged_parents.get(digest).cloned()
        {
            let recipient = self.nodes[requester].key;
            self.transmit_frame(proposer, &recipient, &frame);
        }
    }
}
