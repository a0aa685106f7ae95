//! The matcher role: follows the settlement chain, keeps the order log and certifies its batches.

mod admission;
mod application;
mod certifier;
mod disk_pressure;
mod dissemination;
mod epochs;
mod handover;
mod ingress;
mod machine;
mod queries;
mod receipts;
mod request_pool;
#[cfg(test)]
mod tests;
mod vote_log_proof;

use std::collections::BTreeSet;

use bexley_matching::MatchingEngine;
use bexley_types::{
    AggregateCertificate, BlockHeader, Digest, Epoch, LogPayload, MonotonicTime, NodeKey,
    RequestError,
    client_protocol::{CallError, NodeStatus, Query, Response},
};

pub(crate) use self::{
    application::OrderLogApplication, certifier::CertificateFormed, ingress::RequestsChecked,
    request_pool::BatchesChecked,
};
use self::{
    certifier::{Certifier, EpochCommittees, MAX_SEQUENCES_PER_REQUEST},
    disk_pressure::DiskPressure,
    dissemination::Disseminator,
    epochs::Schedule,
    handover::Handover,
    request_pool::CheckState,
    vote_log_proof::VoteLogProof,
};
use crate::{
    Caller, ChainMessage, ChainRecord, MatcherMessage, PeerMessage, ProvenBlock, StartError,
    chain::{Chain, get_book_generation, load_genesis_state, load_newest_snapshot},
    completion::{Completion, MatcherCompletion},
    context::Context,
    role::{RoleLogic, create_status},
    settlement::{SettlementApplication, SettlementChain, load_settlement_chain},
};

/// This many certificates cost a peer one request: 8,192 a second, where a member needs 640.
const CERTIFICATES_PER_REQUEST: usize = 4;

type OrderLogChain = Chain<OrderLogApplication>;

pub(crate) struct Matcher {
    settlement: SettlementChain,
    order_log: OrderLogChain,
    certifier: Certifier,
    disseminator: Disseminator,
    handover: Handover,
    vote_log_proof: VoteLogProof,
    disk_pressure: DiskPressure,
    epochs: EpochCommittees,
    schedule: Option<Schedule>,
    next_key_retry_at: Option<MonotonicTime>,
    /// The members of the recent and scheduled sets.
    matchers: BTreeSet<NodeKey>,
    /// The members of the newest epoch that has been active.
    last_set_keys: Vec<NodeKey>,
    voting_started_at: MonotonicTime,
    /// Why requests are refused, as of the last poll.
    refusal: Option<RequestError>,
}

impl Matcher {
    pub fn load(
        context: &mut Context<'_>,
        records: Vec<ChainRecord<LogPayload>>,
        certificates: Vec<(Digest, AggregateCertificate)>,
        proven_epoch: Option<Epoch>,
    ) -> Result<Self, StartError> {
        let config = context.environment.config.order_log.clone();
        let restored = load_newest_snapshot::<OrderLogApplication>(
            context.environment,
            config.is_archive,
            None,
        );
        let generation = restored.as_ref().map(|(header, _)| get_book_generation(header));
        let archived_generation = config.is_archive.then_some(generation.unwrap_or_default());
        let mut settlement = load_settlement_chain(context, true, archived_generation, Vec::new())?;
        let (header, engine) = match restored {
            Some(restored) => restored,
            None => create_genesis_engine(context, &mut settlement)?,
        };
        let validators = settlement.application.validators.clone();
        let application = OrderLogApplication::new(context, &header, engine, validators);
        let mut matcher = Self {
            order_log: Chain::new(context, config, application, header, records),
            disseminator: Disseminator::new(&settlement.application.validators),
            settlement,
            certifier: Certifier::new(certificates),
            handover: Handover::default(),
            vote_log_proof: VoteLogProof::new(proven_epoch),
            disk_pressure: DiskPressure::default(),
            epochs: EpochCommittees::new(),
            schedule: None,
            next_key_retry_at: None,
            matchers: BTreeSet::new(),
            last_set_keys: Vec::new(),
            voting_started_at: context.now,
            refusal: Some(RequestError::Syncing),
        };
        matcher.refresh_epochs(context);
        Ok(matcher)
    }

    fn handle_matcher_message(
        &mut self,
        context: &mut Context<'_>,
        sender: NodeKey,
        message: MatcherMessage,
    ) {
        match message {
            MatcherMessage::GetCertificates { batch_sequences } => {
                let sequence_count = batch_sequences.len().min(MAX_SEQUENCES_PER_REQUEST);
                let request_count = sequence_count.div_ceil(CERTIFICATES_PER_REQUEST);
                if self.order_log.admit_requests(context, &sender, request_count) {
                    self.certifier.answer_request(context, &self.epochs, sender, &batch_sequences);
                }
            }
            MatcherMessage::GetBatches { batch_sequences }
                if self.settlement.application.validators.find_member(&sender).is_some() =>
            {
                self.disseminator.answer_pull(context, &self.certifier, sender, &batch_sequences);
            }
            MatcherMessage::BatchCertificate { batch_sequence, certificate }
                if self.matchers.contains(&sender)
                    || self.order_log.list_archive_keys().contains(&sender) =>
            {
                self.certifier.add_certificate(context.now, sender, batch_sequence, certificate);
            }
            MatcherMessage::DiskSpaceLow => {
                self.disk_pressure.add_report(
                    context,
                    &self.settlement.application.validators,
                    sender,
                );
            }
            _ if !self.matchers.contains(&sender) => {}
            MatcherMessage::Requests { batch, previous } => {
                self.order_log.offer_payload(&LogPayload::Requests(batch.clone()));
                if self.order_log.get_voting_committee().is_some() {
                    let requests = &mut self.order_log.application.requests;
                    requests.add_batch(context.now, sender, batch, previous, CheckState::Queued);
                }
            }
            MatcherMessage::BatchShare { batch_sequence, header_digest, share } => {
                self.certifier.add_share(sender, batch_sequence, header_digest, share);
            }
            message => self.handover.handle_message(sender, &message),
        }
    }

    /// Passes final settlement blocks to the order log, and fetches those that it lacks.
    fn feed_order_log(&mut self, context: &mut Context<'_>) {
        let committed = self.settlement.application.committed_blocks.drain(..);
        let blocks: Vec<_> = committed.chain(self.settlement.fetched_history.drain(..)).collect();
        for block in blocks {
            self.order_log.offer_payload(&LogPayload::Settlement(block.clone()));
            self.order_log.application.add_settlement_block(context.now, block);
        }
        self.order_log.fetched_history.clear();
        self.certifier.discard_resolved(self.settlement.application.get_next_batch_sequence());
        let Some(leader) = self.order_log.get_leader() else { return };
        for block in std::mem::take(&mut self.order_log.application.unverified_settlement) {
            let proven = ProvenBlock { block: block.block.clone(), proof: block.proof.clone() };
            self.settlement.handle_announcement(
                context,
                leader,
                proven,
                block.payloads.clone(),
                context.wall_time,
            );
        }
        let missing_height = self.order_log.application.find_missing_settlement_height();
        if let Some(height) =
            missing_height.filter(|height| *height <= self.settlement.get_height())
        {
            self.settlement.request_history(context, height);
        }
    }

    fn send_request_batches(&mut self, context: &mut Context<'_>, is_vote_syncing: bool) {
        let OrderLogApplication { ingress, requests, .. } = &mut self.order_log.application;
        ingress.send_new_batches(context, requests, &self.last_set_keys, is_vote_syncing);
    }

    /// Runs first in a poll, when any vote's sync has already started.
    fn form_request_batch(&mut self, context: &mut Context<'_>) {
        if self.refusal.is_none() {
            self.validate_requests(context);
            let is_vote_syncing = self.order_log.has_unsynced_vote();
            self.order_log.application.ingress.start_checks(context, is_vote_syncing);
            self.send_request_batches(context, is_vote_syncing);
        }
    }

    fn poll_ingress(&mut self, context: &mut Context<'_>) {
        self.refusal = self.find_refusal(context);
        let leader = self.order_log.get_leader();
        let is_lagging = self.order_log.is_voting_paused();
        let OrderLogApplication { ingress, requests, .. } = &mut self.order_log.application;
        match (self.refusal, leader) {
            (Some(refusal), _) => ingress.refuse_all(context, refusal),
            (None, Some(leader)) => ingress.resend_batches(context, requests, leader),
            (None, None) => {}
        }
        // A final block executes without a check, so a node that cannot vote saves its CPU.
        if !is_lagging {
            requests.start_checks(context, leader == Some(context.environment.node_key));
        }
    }
}

fn create_genesis_engine(
    context: &Context<'_>,
    settlement: &mut SettlementChain,
) -> Result<(BlockHeader, MatchingEngine), StartError> {
    let genesis_header = BlockHeader::from_genesis(&context.environment.genesis);
    let anchor = BlockHeader::create_order_log_anchor(&genesis_header, Epoch(0));
    let captured = settlement.application.book_starts.pop_front_if(|start| start.anchor == anchor);
    let ledger = (captured.map(|start| start.ledger))
        .or_else(|| load_genesis_state::<SettlementApplication>(context.environment))
        .ok_or(StartError::GenesisSnapshot)?;
    let engine = MatchingEngine::new(ledger, &anchor);
    Ok((anchor, engine))
}

impl RoleLogic for Matcher {
    fn handle_message(&mut self, context: &mut Context<'_>, sender: NodeKey, message: PeerMessage) {
        match message {
            PeerMessage::Settlement(ChainMessage::CurrentView { nonce, view }) => {
                self.vote_log_proof.handle_view(&self.settlement, sender, nonce, view);
            }
            PeerMessage::Settlement(message) => {
                self.settlement.handle_message(context, sender, message)
            }
            // A retired member stays registered, so its epoch comes only from the sync peers.
            PeerMessage::OrderLog(ChainMessage::Announcement { block, .. })
                if self.order_log.application.is_retired(block.block.get_header().epoch) => {}
            PeerMessage::OrderLog(message) => {
                self.order_log.handle_message(context, sender, message)
            }
            PeerMessage::Matcher(message) => self.handle_matcher_message(context, sender, message),
            PeerMessage::ReceiptBatch(_) | PeerMessage::Transactions(_) => {}
        }
    }

    fn handle_link_change(
        &mut self,
        context: &mut Context<'_>,
        peer: &NodeKey,
        is_connected: bool,
    ) {
        self.settlement.handle_link_change(context, peer, is_connected);
        self.order_log.handle_link_change(context, peer, is_connected);
    }

    fn handle_vote_log_sync(&mut self, context: &mut Context<'_>) {
        self.order_log.handle_vote_log_sync(context);
        self.send_request_batches(context, false);
    }

    fn handle_completion(&mut self, context: &mut Context<'_>, completion: Completion) {
        let OrderLogApplication { ingress, requests, .. } = &mut self.order_log.application;
        match completion {
            Completion::Settlement(done) => self.settlement.handle_completion(context, done),
            Completion::OrderLog(done) => self.order_log.handle_completion(context, done),
            Completion::Matcher(MatcherCompletion::RequestsChecked(checked)) => {
                ingress.finish_check(context, checked);
            }
            Completion::Matcher(MatcherCompletion::BatchesChecked(checked)) => {
                requests.finish_checks(context.now, checked);
            }
            Completion::Matcher(MatcherCompletion::CertificateFormed(formed)) => {
                self.finish_certification(context, formed);
            }
            _ => unreachable!("a matcher starts no other job"),
        }
    }

    fn answer_query(
        &mut self,
        context: &mut Context<'_>,
        caller: Caller,
        query: Query,
    ) -> Result<Option<Response>, CallError> {
        self.answer_matcher_query(context, caller, query)
    }

    fn poll(&mut self, context: &mut Context<'_>) {
        self.form_request_batch(context);
        // This comes early so that the acks of the previous poll leave before the signing.
        self.collect_closed_batches(context);
        self.settlement.subscribes_to_payloads = !self.order_log.is_ready();
        self.vote_log_proof.poll(context, &self.settlement);
        self.settlement.poll(context);
        self.refresh_epochs(context);
        self.update_active_epoch();
        self.restart_books(context);
        self.collect_closed_batches(context);
        self.feed_order_log(context);
        self.compare_log_with_seal();
        self.update_voting(context);
        self.poll_handover(context);
        self.order_log.poll(context);
        self.poll_ingress(context);
        self.poll_batches(context);
    }

    fn reappend_records(&mut self, context: &mut Context<'_>) {
        self.order_log.reappend_records(context);
        self.vote_log_proof.append_record(context);
        self.certifier.reappend_records(context, self.order_log.is_ready());
    }

    fn is_pruning_blocked(&self) -> bool {
        self.settlement.is_pruning_blocked() || self.order_log.is_pruning_blocked()
    }

    fn get_status(&self) -> NodeStatus {
        let view = self.order_log.application.get_view();
        let voting_epoch = self.order_log.get_voting_committee().map(|set| set.get_epoch());
        let log_epoch = self.order_log.get_committed().get_header().epoch;
        NodeStatus {
            is_ready: self.settlement.is_ready()
                && self.order_log.is_ready()
                && (self.is_log_trusted() || !self.order_log.application.is_retired(log_epoch)),
            order_log: Some(self.order_log.get_status()),
            log_position: Some(view.position),
            accepts_requests: self.refusal.is_none() && voting_epoch == Some(log_epoch),
            unresolved_receipt_count: view.unresolved_receipt_count,
            ..create_status(&self.settlement)
        }
    }
}
