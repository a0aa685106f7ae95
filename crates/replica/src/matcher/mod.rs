//! The matcher role: follows the settlement chain, keeps the order log and certifies its batches.
//!
//! This file routes inputs to the components. `order_path` follows an order through them.

mod admission;
mod application;
mod availability;
mod backpressure;
mod batch_routes;
mod certifier;
mod chains;
mod delivery_window;
mod disk_pressure;
mod dissemination;
mod embedded_blocks;
mod freshness;
mod handover;
mod ingress;
mod machine;
mod membership;
mod order_path;
mod origin_shares;
mod predecessors;
mod queries;
mod request_pool;
#[cfg(test)]
pub(crate) mod tests;
mod unacked_attempts;

use bexley_types::{
    AggregateCertificate, BlockHeight, Digest, LogPayload, NodeKey, SignedRequest,
    client_protocol::{CallError, NodeStatus, Query, Response},
};

pub(crate) use self::{
    application::OrderLogApplication, certifier::CertificateFormed, ingress::RequestsChecked,
    request_pool::BatchesChecked,
};
use self::{
    availability::Availability,
    backpressure::Backpressure,
    certifier::{Certifier, MAX_SEQUENCES_PER_REQUEST},
    chains::Chains,
    dissemination::Disseminator,
    ingress::Ingress,
    membership::Membership,
    queries::answer_matcher_query,
};
use crate::{
    Caller, ChainMessage, ChainRecord, MatcherMessage, PeerMessage, Readiness, StartError,
    completion::{Completion, MatcherCompletion},
    context::Context,
    role::{RoleLogic, create_status},
    settlement::{SettlementApplication, SettlementEvent},
    vote_log_proof::LogProof,
};

/// This many certificates cost a peer one request: 8,192 a second, where a member needs 640.
const CERTIFICATES_PER_REQUEST: usize = 4;

pub(crate) struct Matcher {
    availability: Availability,
    backpressure: Backpressure,
    ingress: Ingress,
    chains: Chains,
    certifier: Certifier,
    disseminator: Disseminator,
    membership: Membership,
}

impl Matcher {
    pub fn load(
        context: &mut Context<'_>,
        records: Vec<ChainRecord<LogPayload>>,
        certificates: Vec<(Digest, AggregateCertificate)>,
        proof: Option<LogProof>,
    ) -> Result<Self, StartError> {
        let chains = Chains::load(context, records)?;
        let mut matcher = Self {
            availability: Availability::new(),
            backpressure: Backpressure::new(context.environment.config.ignored_slow_matcher_count),
            ingress: Ingress::new(),
            certifier: Certifier::new(certificates),
            disseminator: Disseminator::new(chains.settlement_application.get_validators()),
            membership: Membership::new(context.now, proof),
            chains,
        };
        matcher.poll_startup(context);
        Ok(matcher)
    }

    /// The events of a replay wait for its end, when most are superseded.
    fn poll_startup(&mut self, context: &mut Context<'_>) {
        self.chains.poll_startup(context);
        if !self.chains.is_starting() {
            self.handle_order_log_events(context);
            self.handle_ledger_events(context);
        }
    }

    fn handle_matcher_message(
        &mut self,
        context: &mut Context<'_>,
        sender: NodeKey,
        message: MatcherMessage,
    ) {
        let validators = self.chains.settlement_application.get_validators();
        let is_matcher = self.membership.get_matchers().contains(&sender);
        match message {
            MatcherMessage::GetCertificates { batch_sequences } => {
                let sequence_count = batch_sequences.len().min(MAX_SEQUENCES_PER_REQUEST);
                let request_count = sequence_count.div_ceil(CERTIFICATES_PER_REQUEST);
                if self.chains.order_log.admit_requests(context, &sender, request_count) {
                    let epochs = self.membership.get_epochs();
                    self.certifier.answer_request(context, epochs, sender, &batch_sequences);
                }
            }
            MatcherMessage::GetBatches { batch_sequences }
                if validators.find_member(&sender).is_some() =>
            {
                self.disseminator.answer_pull(context, &self.certifier, sender, &batch_sequences);
            }
            MatcherMessage::BatchCertificate { batch_sequence, certificate }
                if is_matcher || self.chains.order_log.list_archive_keys().contains(&sender) =>
            {
                self.disseminator.record_notification(sender, batch_sequence);
                self.certifier.add_certificate(context.now, sender, batch_sequence, certificate);
            }
            MatcherMessage::DiskSpaceLow => {
                self.availability.add_disk_report(context, validators, sender);
            }
            _ if !is_matcher => {}
            MatcherMessage::Requests { batch, previous } => {
                self.receive_request_batch(context, sender, batch, previous);
            }
            MatcherMessage::GetBatches { batch_sequences } => {
                batch_sequences.last().inspect(|last| self.disseminator.record_release(**last));
            }
            MatcherMessage::BatchShare { batch_sequence, header_digest, share } => {
                self.certifier.add_share(sender, batch_sequence, header_digest, share);
            }
            MatcherMessage::Progress { executed_height, is_voting } => {
                self.backpressure.record_report(context.now, sender, executed_height, is_voting);
            }
            message => self.membership.handle_handover_message(context.now, sender, &message),
        }
    }

    /// Commits settlement blocks, and applies what they mean for the order log.
    fn follow_settlement(&mut self, context: &mut Context<'_>) {
        let Chains { settlement, settlement_application, order_log, .. } = &mut self.chains;
        settlement.set_subscribes_to_payloads(!order_log.is_ready());
        settlement.poll(context, settlement_application);
        self.handle_ledger_events(context);
        self.chains.fetch_missing_settlement(context);
        self.chains.refill_settlement(context);
        self.chains.detect_settlement_halt(context);
        self.membership.poll(context, &mut self.chains, self.certifier.is_all_certified());
    }

    fn handle_ledger_events(&mut self, context: &mut Context<'_>) {
        let Chains { settlement, settlement_application, order_log_application, .. } =
            &mut self.chains;
        if settlement_application.get_tracker_mut().poll(context, settlement) {
            order_log_application
                .set_validators(settlement_application.get_tracker().get_history().clone());
            self.disseminator.set_validators(settlement_application.get_validators());
            self.membership.register_peers(context, &mut self.chains);
        }
        while let Some(event) = self.chains.settlement_application.take_event() {
            match event {
                SettlementEvent::ArchivesChanged => {
                    let Chains { settlement, order_log, settlement_application, .. } =
                        &mut self.chains;
                    let lists = settlement_application.get_view().finalized.get_archives();
                    settlement.set_listed_archives(context, lists);
                    order_log.set_listed_archives(context, lists);
                }
                SettlementEvent::BlockFinalized(block) => {
                    self.chains.add_settlement_block(context, block, false);
                }
                SettlementEvent::EpochsChanged => {
                    self.membership.refresh_epochs(context, &mut self.chains);
                }
                SettlementEvent::BooksStarted(start) => {
                    self.chains.restart_books(context, *start);
                    self.handle_order_log_events(context);
                }
                SettlementEvent::TransactionsChecked(_)
                | SettlementEvent::TransactionsAdded(_)
                | SettlementEvent::OverdueTransactionsListed(_)
                | SettlementEvent::BlockBuilt
                | SettlementEvent::ReportChecked(_) => {}
            }
        }
        self.chains.update_ledger_freshness(context);
        self.certifier
            .discard_resolved(self.chains.settlement_application.get_next_batch_sequence());
    }
}

impl RoleLogic for Matcher {
    fn is_starting(&self) -> bool {
        self.chains.is_starting()
    }

    fn handle_message(&mut self, context: &mut Context<'_>, sender: NodeKey, message: PeerMessage) {
        let Chains { settlement, settlement_application, order_log, order_log_application, .. } =
            &mut self.chains;
        settlement_application
            .get_tracker_mut()
            .handle_message(context, settlement, sender, &message);
        match message {
            PeerMessage::Settlement(ChainMessage::CurrentView { epoch, nonce, view }) => {
                self.membership.handle_view(&self.chains, sender, nonce, (epoch, view));
            }
            PeerMessage::Settlement(message) => {
                settlement.handle_message(context, settlement_application, sender, message);
            }
            // A retired member stays registered, so its epoch comes only from the sync peers.
            PeerMessage::OrderLog(ChainMessage::Announcement { block, .. })
                if order_log_application.is_retired(block.block.get_header().epoch) => {}
            PeerMessage::OrderLog(message) => {
                order_log.handle_message(context, order_log_application, sender, message)
            }
            PeerMessage::Matcher(message) => self.handle_matcher_message(context, sender, message),
            PeerMessage::Pong { nonce } => self.disseminator.record_pong(context, &sender, nonce),
            _ => {}
        }
    }

    fn handle_link_change(
        &mut self,
        context: &mut Context<'_>,
        peer: &NodeKey,
        is_connected: bool,
    ) {
        let Chains { settlement, settlement_application, order_log, order_log_application, .. } =
            &mut self.chains;
        settlement.handle_link_change(context, settlement_application, peer, is_connected);
        order_log.handle_link_change(context, order_log_application, peer, is_connected);
    }

    fn handle_low_disk_space(&mut self, context: &mut Context<'_>) {
        self.ingress.limit_unacked_attempts(context.now);
    }

    fn handle_vote_log_sync(&mut self, context: &mut Context<'_>) {
        self.chains.order_log.handle_vote_log_sync(context, &self.chains.order_log_application);
        self.send_request_batches(context, false);
        self.certifier.send_held_shares(context);
    }

    fn handle_completion(&mut self, context: &mut Context<'_>, completion: Completion) {
        let is_starting = self.chains.is_starting();
        let Chains { settlement, settlement_application, order_log, order_log_application, .. } =
            &mut self.chains;
        match completion {
            Completion::Settlement(completion) if is_starting => {
                settlement.handle_completion(context, settlement_application, completion);
            }
            Completion::OrderLog(completion) if is_starting => {
                order_log.handle_completion(context, order_log_application, completion);
            }
            Completion::Settlement(completion) => {
                settlement.handle_completion(context, settlement_application, completion);
                self.handle_ledger_events(context);
            }
            Completion::Tracker(completion) => {
                settlement_application.get_tracker_mut().handle_completion(context, completion)
            }
            Completion::OrderLog(completion) => {
                order_log.handle_completion(context, order_log_application, completion);
                self.handle_order_log_events(context);
            }
            Completion::Matcher(MatcherCompletion::RequestsChecked(checked)) => {
                self.ingress.finish_check(context, checked);
            }
            Completion::Matcher(MatcherCompletion::BatchesChecked(checked)) => {
                order_log_application.get_request_pool().finish_checks(context.now, checked);
            }
            Completion::Matcher(MatcherCompletion::CertificateFormed(formed)) => {
                self.disseminate_batch(context, formed);
            }
            _ => unreachable!("a matcher starts no other job"),
        }
    }

    fn submit_request(
        &mut self,
        context: &mut Context<'_>,
        caller: Caller,
        signed: SignedRequest,
        predecessor_ids: Vec<u64>,
    ) {
        self.receive_request(context, caller, signed, predecessor_ids);
    }

    fn answer_query(
        &mut self,
        context: &mut Context<'_>,
        caller: Caller,
        query: Query,
    ) -> Result<Option<Response>, CallError> {
        answer_matcher_query(context, &self.chains, caller, query)
    }

    /// Each step leaves no event pending. Admission is first, while any vote's sync is under way.
    fn poll(&mut self, context: &mut Context<'_>) {
        if self.chains.is_starting() {
            self.poll_startup(context);
        }
        if self.chains.is_starting() {
            return;
        }
        self.limit_order_rate(context);
        self.admit_requests(context);
        self.sign_batches(context);
        self.follow_settlement(context);
        self.order_requests(context);
        self.certify_batches(context);
        self.resend_overdue_batches(context);
    }

    fn reappend_records(&mut self, context: &mut Context<'_>) {
        self.chains.order_log.reappend_records(context);
        self.membership.reappend_records(context);
        self.certifier.reappend_records(context, self.chains.order_log.is_ready());
    }

    fn get_ledger(&self) -> &SettlementApplication {
        &self.chains.settlement_application
    }

    fn is_pruning_blocked(&self) -> bool {
        self.chains.settlement.is_pruning_blocked() || self.chains.order_log.is_pruning_blocked()
    }

    fn get_readiness(&self) -> Readiness {
        let Chains { settlement, settlement_application, order_log, order_log_application, .. } =
            &self.chains;
        Readiness {
            is_settlement_ready: settlement.is_ready()
                || settlement.check_readable(settlement_application, BlockHeight(0)).is_ok(),
            is_log_ready: order_log.check_readable(order_log_application, BlockHeight(0)).is_ok()
                || self.get_status().is_ready,
            is_settlement_indirect: settlement.is_tip_from_fallback() || !settlement.is_ready(),
            settlement_clock_lead_us: settlement.get_clock_lead_us(),
            log_clock_lead_us: order_log.get_clock_lead_us(),
            voting_obstacle: order_log.find_voting_obstacle().or(self.membership.joining_obstacle),
        }
    }

    fn get_status(&self) -> NodeStatus {
        let Chains { settlement, order_log, order_log_application, .. } = &self.chains;
        let voting_epoch = order_log.get_voting_committee().map(|set| set.get_epoch());
        let log_epoch = order_log.get_committed().get_header().epoch;
        NodeStatus {
            is_ready: settlement.is_current()
                && order_log.is_ready()
                && (self.chains.is_log_trusted() || !order_log_application.is_retired(log_epoch)),
            order_log: Some(order_log.get_status()),
            log_position: Some(order_log_application.get_view().position),
            accepts_requests: self.availability.accepts_requests()
                && voting_epoch == Some(log_epoch),
            unresolved_receipt_count: order_log_application.get_view().unresolved_receipt_count,
            ..create_status(settlement)
        }
    }
}
