//! Byzantine leaders, voters and relays.

use bexley_consensus::{
    Broadcast, Message, Proposal, SignedVote, VoteSignature, create_proposal_message,
    create_vote_message,
};
use bexley_crypto::Committee;
use bexley_ledger::{BlockInput, SignatureVerifier};
use bexley_replica::{ChainMessage, MatcherMessage, PeerMessage};
use bexley_types::{
    AccountId, Action, Block, BlockContent, BlockHeader, Checkpoint, Digest, Epoch, EpochEnd,
    ExecutedTransaction, MemberIndex, NodeKey, QuorumSignature, RequestBatch, SECOND_US, Tier,
    Timestamp, Transaction, View, Vote, VoteCertificate, encode_value,
};

use super::{Behavior, corrupt_share};
use crate::{cluster::NodeId, simulation::Simulation};

fn find_consensus_message(message: &PeerMessage) -> Option<(Tier, &Message)> {
    match message {
        PeerMessage::Settlement(ChainMessage::Consensus { message, .. }) => {
            Some((Tier::Settlement, message))
        }
        PeerMessage::OrderLog(ChainMessage::Consensus { message, .. }) => {
            Some((Tier::OrderLog, message))
        }
        _ => None,
    }
}

pub(crate) fn find_proposal(
    message: &PeerMessage,
) -> Option<(Tier, (bexley_consensus::Hop, &Proposal))> {
    match find_consensus_message(message)? {
        (tier, Message::Broadcast { hop, content: Broadcast::Proposal(proposal) }) => {
            Some((tier, (hop.clone(), proposal)))
        }
        _ => None,
    }
}

/// Changes the vote, or else the signature.
pub(super) fn corrupt_certificate(certificate: &mut VoteCertificate, changes_vote: bool) {
    match (&mut certificate.vote, &mut certificate.signature) {
        (Vote::Notarize(block), _) if changes_vote => certificate.vote = Vote::Finalize(*block),
        (Vote::Finalize(block), _) if changes_vote => block.digest.0[0] ^= 1,
        (Vote::Nullify(view), _) if changes_vote => view.0 += 1_000,
        (_, QuorumSignature::Aggregate(aggregate)) => aggregate.signature.0[1] ^= 1,
        (_, QuorumSignature::List { signatures, .. }) => signatures[0].0[1] ^= 1,
    }
}

impl Simulation {
    fn send_consensus_message(
        &mut self,
        node: NodeId,
        committee: &Committee,
        recipient: &NodeKey,
        message: Message,
    ) {
        let epoch = committee.get_epoch();
        let message = match committee.get_tier() {
            Tier::Settlement => PeerMessage::Settlement(ChainMessage::Consensus { epoch, message }),
            Tier::OrderLog => PeerMessage::OrderLog(ChainMessage::Consensus { epoch, message }),
        };
        self.transmit_frame(node, recipient, &encode_value(&message).into());
    }

    fn sign_vote(&self, node: NodeId, committee: &Committee, vote: Vote) -> SignedVote {
        let (message, node) = (create_vote_message(committee, &vote), &self.nodes[node]);
        let signature = match committee.get_tier() {
            Tier::OrderLog => VoteSignature::Ed25519(node.signer.sign_message(&message)),
            Tier::Settlement => {
                let member = committee.get_members().iter().find(|it| it.node_key == node.key);
                let key = (0..=committee.get_epoch().0)
                    .filter_map(|epoch| node.keys.find_signer(Epoch(epoch)))
                    .find(|key| member.is_some_and(|it| it.bls_key == key.get_public_key()))
                    .expect("a validator has its key");
                VoteSignature::Bls(key.sign_message(&message))
            }
        };
        SignedVote { vote, signature }
    }

    /// Sends a variant of the node's own proposal to some or all recipients, each followed by the
    /// votes of every Byzantine member for it. Returns `false` if it sent nothing.
    pub(super) fn tamper_with_proposal(
        &mut self,
        node: NodeId,
        behavior: Behavior,
        tier: Tier,
        (hop, original): (bexley_consensus::Hop, &Proposal),
        recipients: &[NodeKey],
    ) -> bool {
        let mut header = original.block.get_header().clone();
        let committee = self.checkers.get_committee(tier, header.epoch);
        let is_proposer = committee.find_member(&self.nodes[node].key) == Some(header.proposer);
        let mut transactions = original.block.get_transactions().to_vec();
        let opens_epoch =
            tier == Tier::Settlement && header.epoch.0 > 0 && header.parent_view.0 == 0;
        let path = match (behavior, tier) {
            _ if !is_proposer => None,
            _ if opens_epoch && self.scenario.behaviors.contains(&Behavior::InvalidProposals) => {
                self.forge_handover(&mut header, &mut transactions)
            }
            // An epoch has few such proposals, so this behavior takes each of them.
            _ if header.parent_view == View(0)
                && self.scenario.behaviors.contains(&Behavior::ForgedParent) =>
            {
                transactions.clear();
                Some(self.forge_parent(node, &mut header))
            }
            (Behavior::ForgedBatches, Tier::OrderLog) => {
                Some(self.add_forged_request(node, recipients, &mut header))
            }
            _ => self.alter_header(behavior, &mut header),
        };
        let Some(path) = path else { return false };
        self.coverage.record_path(path);
        let block = Block::new(header, transactions);
        let message = create_proposal_message(&committee, &block.get_reference());
        let variant = Proposal { block, signature: self.nodes[node].signer.sign_message(&message) };
        let colluders = self
            .list_nodes(|other| other.is_byzantine && committee.find_member(&other.key).is_some());
        let variant_percent = if behavior == Behavior::Equivocation { 50 } else { 100 };
        for recipient in recipients {
            let proposal = if self.random.draw_bool(variant_percent) { &variant } else { original };
            let (block, content) =
                (proposal.block.get_reference(), Broadcast::Proposal(proposal.clone()));
            self.send_consensus_message(
                node,
                &committee,
                recipient,
                Message::Broadcast { hop: hop.clone(), content },
            );
            for colluder in &colluders {
                for vote in [Vote::Notarize(block), Vote::Finalize(block)] {
                    let message = Message::Vote(self.sign_vote(*colluder, &committee, vote));
                    self.send_consensus_message(*colluder, &committee, recipient, message);
                }
            }
        }
        true
    }

    /// Sends a request with an invalid signature, and adds it to the proposal.
    fn add_forged_request(
        &mut self,
        node: NodeId,
        recipients: &[NodeKey],
        header: &mut BlockHeader,
    ) -> &'static str {
        let mut signed = self.sign_request(AccountId(1), vec![Action::CancelAll { market: None }]);
        signed.request.request_id += 1;
        let batch = RequestBatch::new(0, vec![signed]);
        header.payload_digests.push(batch.get_digest());
        let frame =
            encode_value(&PeerMessage::Matcher(MatcherMessage::Requests { batch, previous: None }))
                .into();
        recipients.iter().for_each(|recipient| self.transmit_frame(node, recipient, &frame));
        "byzantine.forged_request_proposed"
    }

    fn alter_header(
        &mut self,
        behavior: Behavior,
        header: &mut BlockHeader,
    ) -> Option<&'static str> {
        match behavior {
            // The last byte marks absent members, and any value is valid.
            Behavior::Equivocation => {
                *header.consensus_data.last_mut()? ^= 0x80;
                Some("byzantine.equivocation")
            }
            Behavior::FalseTimestamps => {
                let max_offset_us = self.random.choose_item(&[2, 10, 3_600]) * SECOND_US;
                let offset_us = self.random.draw_integer(0..2 * max_offset_us);
                header.timestamp = Timestamp(header.timestamp.0 + offset_us - max_offset_us);
                Some("byzantine.false_timestamp")
            }
            Behavior::InvalidProposals => {
                self.invalidate_header(header);
                Some("byzantine.invalid_proposal")
            }
            _ => None,
        }
    }

    /// Makes the block one that is valid except for its handover's certificate.
    fn forge_handover(
        &self,
        header: &mut BlockHeader,
        transactions: &mut [ExecutedTransaction],
    ) -> Option<&'static str> {
        let transaction = &mut transactions.first_mut()?.transaction;
        let Transaction::Handover(proof) = transaction else { return None };
        corrupt_certificate(&mut proof.certificate, false);
        let (timestamp, transactions) = (header.timestamp, std::slice::from_ref(&*transaction));
        let input = BlockInput { timestamp, transactions, batch_runs: &[], batches: &[] };
        let mut verifier =
            SignatureVerifier::new(self.genesis.crypto.clone(), self.genesis.chain_id);
        let result = self.checkers.ledger.clone().execute_block(input, &mut verifier).ok()?;
        (header.content, header.payload_digests) =
            (BlockContent::Settlement(result.content), Vec::new());
        Some("byzantine.false_handover")
    }

    fn invalidate_header(&mut self, header: &mut BlockHeader) {
        let digest = Digest(self.random.draw_bytes());
        match (self.random.draw_index(7), &mut header.content) {
            (0, _) => header.payload_digests.push(digest),
            (1, _) => header.payload_digests.extend(header.payload_digests.last().copied()),
            (2, _) => header.height.0 += 1,
            (3, _) => {
                let height = header.checkpoints.started_height;
                header.checkpoints.published = Some(Checkpoint { height, root: digest });
            }
            (4, BlockContent::OrderLog(content)) => content.settlement_height.0 += 1,
            (_, BlockContent::OrderLog(content)) => content.ends_epoch ^= true,
            (4, BlockContent::Settlement(content)) => content.ledger_clock.0 += 1,
            (5, BlockContent::Settlement(content)) if digest.0[0] < 128 => {
                content.epoch_end =
                    Some(EpochEnd { last_height: header.height, next_set_digest: digest });
            }
            (5, BlockContent::Settlement(content)) => content.state_digest = digest,
            (_, BlockContent::Settlement(content)) => {
                content.batch_runs.iter_mut().for_each(|run| run.certificate.signature.0[1] ^= 1);
            }
        }
    }

    pub(super) fn tamper_with_consensus(
        &mut self,
        node: NodeId,
        behavior: Behavior,
        committee: &Committee,
        message: &mut Message,
    ) -> Option<&'static str> {
        let is_variant = self.random.draw_bool(50);
        Some(match (behavior, message) {
            // An invalid vote gets its sender banned, which would hide its other behaviors.
            (Behavior::BadShares, Message::Vote(signed)) if self.random.draw_bool(10) => {
                match &mut signed.signature {
                    VoteSignature::Bls(share) => corrupt_share(share, is_variant),
                    VoteSignature::Ed25519(signature) => signature.0[1] ^= 1,
                }
                "byzantine.bad_vote_share"
            }
            (Behavior::Equivocation, Message::Vote(signed)) if is_variant => {
                *signed = self.sign_vote(node, committee, Vote::Nullify(signed.vote.get_view()));
                "byzantine.conflicting_vote"
            }
            (Behavior::LyingRelay | Behavior::BadShares, Message::VoteSum { sum, .. }) => {
                corrupt_share(sum, is_variant);
                "byzantine.false_vote_sum"
            }
            (
                Behavior::LyingRelay,
                Message::Broadcast { content: Broadcast::Certificate(certificate), .. },
            ) => {
                corrupt_certificate(certificate, is_variant);
                "byzantine.false_certificate"
            }
            (Behavior::LyingSyncPeer, Message::SyncResponse { certificates, .. }) => {
                corrupt_certificate(certificates.last_mut()?, is_variant);
                "byzantine.false_certificate"
            }
            (Behavior::LyingRelay, Message::RecoveryResponse(response)) => {
                let own_index: MemberIndex = committee.find_member(&self.nodes[node].key)?;
                response.answers.retain(|answer| answer.member == own_index);
                let answer = response.answers.first_mut()?;
                (answer.certified_view, answer.is_voting) =
                    (View(if is_variant { 0 } else { u64::MAX }), true);
                let batch_digest = bexley_consensus::hash_nonces(&response.nonces);
                let message = answer.create_signing_message(committee, &batch_digest);
                answer.signature = self.nodes[node].signer.sign_message(&message);
                (response.certificates, response.recipient_vote) = Default::default();
                "byzantine.false_recovery_answer"
            }
            _ => return None,
        })
    }
}
