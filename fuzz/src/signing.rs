//! Signs mutated values again, as their legitimate signer could. Otherwise almost every mutation
//! would end at a signature check. A Byzantine member never signs for another member.

use bexley_consensus::{Broadcast, Message, RecoveryResponse, VoteSignature};
use bexley_ledger::fixtures::{TestCommittee, TestGenesis};
use bexley_replica::{ChainMessage, MatcherMessage, PeerMessage};
use bexley_types::*;

pub fn sign_request(genesis: &TestGenesis, mut request: Request) -> SignedRequest {
    let owner = genesis.create_owner(request.account);
    request.public_key = owner.get_public_key();
    bexley_client::sign_request(&*owner, &genesis.chain_id, request)
}

/// Leaves a seal unchanged, because it needs a quorum.
pub fn sign_transaction(genesis: &TestGenesis, transaction: Transaction) -> Transaction {
    match transaction {
        Transaction::Deposit { deposit, .. } => genesis.sign_deposit(deposit),
        Transaction::Issuer { command, .. } => genesis.sign_issuer_command(command),
        Transaction::Keyed { command, .. } => genesis.sign_keyed_command(command),
        Transaction::Owner { command, .. } => genesis.sign_command(command),
        Transaction::Governance { proposal, .. } => genesis.sign_proposal(proposal),
        Transaction::Pause { command, .. } => genesis.sign_pause(command),
        other => other,
    }
}

pub struct ByzantineMember<'a> {
    pub genesis: &'a TestGenesis,
    pub committee: &'a TestCommittee,
    pub member_index: usize,
}

impl ByzantineMember<'_> {
    pub fn sign_peer_message(&self, message: &mut PeerMessage) {
        match message {
            PeerMessage::Settlement(ChainMessage::Consensus { epoch, message }) => {
                self.sign_consensus_message(Tier::Settlement, *epoch, message)
            }
            PeerMessage::OrderLog(ChainMessage::Consensus { epoch, message }) => {
                self.sign_consensus_message(Tier::OrderLog, *epoch, message)
            }
            PeerMessage::Matcher(message) => self.sign_matcher_message(message),
            PeerMessage::Transactions(transactions) => (transactions.iter_mut())
                .for_each(|entry| *entry = sign_transaction(self.genesis, entry.clone())),
            _ => {}
        }
    }

    fn sign_with_node_key(&self, message: &SigningMessage) -> Ed25519Signature {
        self.committee.node_signers[self.member_index].sign_message(message)
    }

    fn sign_with_bls_key(&self, message: &SigningMessage) -> BlsShare {
        self.committee.bls_signers[self.member_index].sign_message(message)
    }

    fn sign_consensus_message(&self, tier: Tier, epoch: Epoch, message: &mut Message) {
        let chain_id = &self.genesis.chain_id;
        match message {
            Message::Broadcast { content: Broadcast::Proposal(proposal), .. } => {
                let payload = (tier, epoch, proposal.block.get_reference());
                let message = SigningMessage::new(SigningDomain::Proposal, chain_id, &payload);
                proposal.signature = self.sign_with_node_key(&message);
            }
            Message::Vote(signed)
            | Message::RecoveryResponse(RecoveryResponse {
                recipient_vote: Some(signed), ..
            }) => {
                let message = signed.vote.create_signing_message(chain_id, tier, epoch);
                match &mut signed.signature {
                    VoteSignature::Ed25519(value) => *value = self.sign_with_node_key(&message),
                    VoteSignature::Bls(share) => *share = self.sign_with_bls_key(&message),
                }
            }
            _ => {}
        }
    }

    fn sign_matcher_message(&self, message: &mut MatcherMessage) {
        let (chain_id, set_digest) = (&self.genesis.chain_id, self.committee.set.compute_digest());
        match message {
            MatcherMessage::Requests { batch, .. } => {
                let requests = batch.get_requests().iter();
                let requests = requests.map(|old| sign_request(self.genesis, old.request.clone()));
                let requests: Vec<_> = requests.collect();
                if requests != batch.get_requests() {
                    *batch = RequestBatch::new(0, requests);
                }
            }
            MatcherMessage::BatchShare { header_digest, share, .. } => {
                let message = create_batch_message(chain_id, &set_digest, header_digest);
                *share = self.sign_with_bls_key(&message);
            }
            MatcherMessage::SealShare { seal_digest, share } => {
                let payload = (set_digest, *seal_digest);
                let message = SigningMessage::new(SigningDomain::EpochSeal, chain_id, &payload);
                *share = self.sign_with_bls_key(&message);
            }
            _ => {}
        }
    }
}
