//! The validator role: votes on settlement blocks, relays receipt batches and takes transactions.

mod bundle_exchange;
mod membership;
mod omission_reports;
mod relay_monitor;
mod retired_keys;
mod submission_queue;
mod submissions;
mod transaction_signatures;

use std::collections::{BTreeMap, BTreeSet};

use bexley_types::{
    CertifiedBatch, Epoch, EpochStatus, MonotonicTime, NodeKey, ReceiptBatch, SECOND_US,
    SignedRequest, Tier, Transaction,
    client_protocol::{CallError, NodeStatus, Query, Response},
};

use self::{
    bundle_exchange::BundleExchange,
    membership::Membership,
    omission_reports::OmissionReporter,
    relay_monitor::RelayMonitor,
    retired_keys::KeyEraser,
    submission_queue::SubmissionQueue,
    submissions::{INVALID_SUBMISSIONS_PER_SECOND, TOTAL_INVALID_SUBMISSIONS_PER_SECOND},
};
pub(crate) use self::{
    relay_monitor::parse_relay_request, submissions::SubmissionChecked,
    transaction_signatures::VerifiedTransactions,
};
use crate::{
    BatchDelivery, Caller, ChainMessage, ChainRecord, JobPriority, PeerMessage, Readiness,
    StartError,
    budget::Budget,
    chain::Application,
    completion::{Completion, ValidatorCompletion},
    context::Context,
    role::{RoleLogic, create_status},
    settlement::{
        BatchPuller, BatchSource, Forwarding, ReportSource, SettlementApplication, SettlementChain,
        SettlementEvent, Submission, Submitter, answer_ledger_query, create_settlement_chain,
        load_ledger,
    },
    vote_log_proof::LogProof,
};

/// Five times the fills of 240,000 actions/s.
const RELAYED_BYTES_PER_SECOND: u64 = 32 << 20;
/// A report of low disk space counts for longer than a round of pruning.
const LOW_DISK_SPACE_DURATION_US: u64 = 10 * SECOND_US;

pub(crate) struct Validator {
    chain: SettlementChain,
    ledger: SettlementApplication,
    membership: Membership,
    key_eraser: KeyEraser,
    matchers: BTreeSet<NodeKey>,
    /// The members of the newest epoch that has been active.
    last_set_keys: Vec<NodeKey>,
    /// The members of the active and the scheduled set.
    current_matchers: Vec<NodeKey>,
    order_log_archives: Vec<NodeKey>,
    puller: BatchPuller,
    relay_monitor: RelayMonitor,
    bundle_exchange: BundleExchange,
    omission_reporter: OmissionReporter,
    relayed_bytes: Budget<NodeKey>,
    invalid_submissions: Budget<Submitter>,
    total_invalid_submissions: Budget<()>,
    submission_job_count: usize,
    unchecked_transactions: SubmissionQueue,
    is_checking_transactions: bool,
    next_check_at: MonotonicTime,
    /// Until then, the node keeps no block for the order log's sake.
    low_disk_space_until: MonotonicTime,
}

impl Validator {
    pub fn load(
        context: &mut Context<'_>,
        records: Vec<ChainRecord<ReceiptBatch>>,
        vote_log_nonces: BTreeMap<u64, Epoch>,
        proof: Option<LogProof>,
    ) -> Result<Self, StartError> {
        let loaded = load_ledger(context.environment, None)?;
        let (mut chain, mut ledger) = create_settlement_chain(context, loaded, false, records)?;
        chain.finish_startup(context, &mut ledger);
        ledger.get_tracker_mut().poll(context, &mut chain);
        let membership = Membership::new(vote_log_nonces, proof);
        let mut validator = Self {
            chain,
            ledger,
            current_matchers: Vec::new(),
            order_log_archives: Vec::new(),
            membership,
            key_eraser: KeyEraser::default(),
            matchers: BTreeSet::new(),
            last_set_keys: Vec::new(),
            puller: BatchPuller::default(),
            relay_monitor: RelayMonitor::default(),
            bundle_exchange: BundleExchange::new(),
            omission_reporter: OmissionReporter::new(),
            relayed_bytes: Budget::new(RELAYED_BYTES_PER_SECOND),
            invalid_submissions: Budget::new(INVALID_SUBMISSIONS_PER_SECOND),
            total_invalid_submissions: Budget::new(TOTAL_INVALID_SUBMISSIONS_PER_SECOND),
            submission_job_count: 0,
            unchecked_transactions: SubmissionQueue::default(),
            is_checking_transactions: false,
            next_check_at: MonotonicTime(0),
            low_disk_space_until: MonotonicTime(0),
        };
        validator.refresh_order_log_archives(context);
        validator.handle_ledger_events(context);
        Ok(validator)
    }

    fn handle_ledger_events(&mut self, context: &mut Context<'_>) {
        self.ledger.get_tracker_mut().poll(context, &mut self.chain);
        self.membership.update_voting(context, &mut self.chain, &self.ledger);
        if self.chain.is_wide_area() {
            let matcher_region = self.ledger.get_view().finalized.find_matcher_region();
            self.chain.set_matcher_region(context, &self.ledger, matcher_region);
        }
        let committed_epoch = self.chain.get_committed().get_header().epoch;
        self.key_eraser.poll(context, &self.ledger, committed_epoch);
        while let Some(event) = self.ledger.take_event() {
            match event {
                SettlementEvent::EpochsChanged => self.refresh_matchers(context),
                SettlementEvent::ArchivesChanged => {
                    let lists = self.ledger.get_view().finalized.get_archives();
                    self.chain.set_listed_archives(context, lists);
                    self.refresh_order_log_archives(context);
                }
                SettlementEvent::TransactionsChecked(checked) => {
                    self.finish_transaction_checks(context, checked);
                }
                SettlementEvent::TransactionsAdded(checked) => {
                    self.return_transactions(context, checked);
                }
                SettlementEvent::OverdueTransactionsListed(overdue) => {
                    self.omission_reporter.finish_scan(context, &self.chain, overdue);
                }
                SettlementEvent::ReportChecked(report) => {
                    self.omission_reporter.relay_report(context, &self.chain, report);
                }
                SettlementEvent::BlockBuilt => self.bundle_exchange.discard_unsent(),
                SettlementEvent::BlockFinalized(_) | SettlementEvent::BooksStarted(_) => {}
            }
        }
    }

    /// The archives on the ledger replace the configured ones, unless there are none.
    fn refresh_order_log_archives(&mut self, context: &mut Context<'_>) {
        let listed = &self.ledger.get_view().finalized.get_archives()[Tier::OrderLog as usize];
        let configured = &context.environment.config.order_log.archives;
        let archives: Vec<_> = match listed.is_empty() {
            true => configured.iter().map(|it| (it.node_key, it.address.clone())).collect(),
            false => listed.iter().map(|it| (it.node_key, it.peer_address.clone())).collect(),
        };
        archives.iter().for_each(|(key, address)| context.register_peer(*key, address, false));
        self.order_log_archives = archives.into_iter().map(|(key, _)| key).collect();
    }

    fn refresh_matchers(&mut self, context: &mut Context<'_>) {
        let members = self.ledger.list_recent_sets().flat_map(|set| &set.members);
        self.matchers = members
            .inspect(|member| context.register_peer(member.node_key, &member.peer_address, false))
            .map(|member| member.node_key)
            .collect();
        let last_epoch = self.ledger.get_last_epoch();
        context.set_gauge("matcher_epoch", last_epoch.matcher_set.epoch.0);
        self.last_set_keys = last_epoch.matcher_set.members.iter().map(|m| m.node_key).collect();
        let active_set =
            (last_epoch.status == EpochStatus::Active).then_some(&last_epoch.matcher_set);
        let sets = active_set.into_iter().chain(self.ledger.get_scheduled_set());
        self.current_matchers = sets.flat_map(|set| &set.members).map(|m| m.node_key).collect();
        self.chain.set_proposal_subscribers(self.current_matchers.clone());
    }

    /// A voter pools its own report. A standby gives it to two validators, which forward it.
    fn send_report(&mut self, context: &mut Context<'_>, transaction: Transaction) {
        if self.chain.get_voting_committee().is_some() {
            let submitter = Submitter::Peer(context.environment.node_key);
            let submission = Submission {
                transaction,
                submitter,
                caller: None,
                forwarding: Forwarding::UntilResolved,
            };
            return self.unchecked_transactions.push_back(submission);
        }
        let proposer = self.ledger.find_proposer(self.chain.get_committed().get_header());
        let other = context.environment.choose_peer(self.chain.get_sync_peers());
        context.send_message(
            proposer.into_iter().chain(other),
            &PeerMessage::Transactions(vec![transaction]),
        );
    }

    /// Returns whether `transactions` is the report of `sender`, a member of the scheduled set.
    fn is_own_report(&self, sender: &NodeKey, transactions: &[Transaction]) -> bool {
        matches!(transactions, [Transaction::Readiness { report, .. }] if report.node_key == *sender)
            && (self.ledger.get_tracker().get_schedule())
                .is_some_and(|(_, set)| set.find_member(sender).is_some())
    }

    fn is_committee_member(&self, node_key: &NodeKey) -> bool {
        self.matchers.contains(node_key)
            || self.ledger.get_validators().find_member(node_key).is_some()
    }

    fn handle_delivery(
        &mut self,
        context: &mut Context<'_>,
        sender: NodeKey,
        delivery: BatchDelivery,
    ) {
        let (batch, origin) = (&delivery.certified.batch, delivery.origin);
        if batch.get_header().batch_sequence < self.ledger.get_next_batch_sequence()
            || !self.is_committee_member(&sender)
            || (origin != sender && !self.matchers.contains(&origin))
        {
            return;
        }
        if delivery.should_relay
            && self.matchers.contains(&sender)
            && self.relayed_bytes.has_allowance(context.now, &sender)
        {
            let relayed = BatchDelivery { origin: sender, should_relay: false, ..delivery.clone() };
            let byte_count = borsh::object_length(&relayed).unwrap_or(usize::MAX);
            self.relayed_bytes.charge_sender(context.now, sender, byte_count);
            context.send_message(
                self.membership.get_batch_group().iter().copied(),
                &PeerMessage::ReceiptBatch(relayed),
            );
        }
        let duration_us = context.wall_time.get_us_since(delivery.sent_at);
        context.record_duration("stage_disseminate_seconds", duration_us);
        let sequence = batch.get_header().batch_sequence;
        tracing::trace!(delivery.should_relay, duration_us, "batch {sequence}");
        let source = BatchSource { is_indirect: !self.matchers.contains(&sender), sender, origin };
        if self.matchers.contains(&origin) {
            let route = (origin, source.is_indirect || delivery.should_relay);
            let next_sequence = self.ledger.get_next_batch_sequence();
            self.relay_monitor.record_copy(context.now, next_sequence, route, batch);
        }
        self.add_batch(context, source, delivery.certified, false);
    }

    fn add_batch(
        &mut self,
        context: &Context<'_>,
        source: BatchSource,
        certified: CertifiedBatch,
        is_verified: bool,
    ) {
        let CertifiedBatch { batch, certificate } = certified;
        self.chain.offer_payload(&batch);
        let batches = self.ledger.get_batch_pool();
        batches.insert_batch(context.now, source, batch, Some(certificate), is_verified);
    }
}

impl RoleLogic for Validator {
    fn handle_message(&mut self, context: &mut Context<'_>, sender: NodeKey, message: PeerMessage) {
        self.ledger.get_tracker_mut().handle_message(context, &mut self.chain, sender, &message);
        match message {
            PeerMessage::Settlement(ChainMessage::CurrentView { epoch, nonce, view }) => {
                let proof = &mut self.membership.vote_log_proof;
                proof.handle_view(&self.ledger, sender, nonce, (epoch, view));
            }
            PeerMessage::Settlement(message) => {
                if let ChainMessage::Block(block) = &message {
                    self.bundle_exchange.handle_block(
                        context,
                        (&mut self.chain, &self.ledger),
                        block,
                    );
                }
                self.chain.handle_message(context, &self.ledger, sender, message)
            }
            PeerMessage::ReceiptBatch(delivery) => self.handle_delivery(context, sender, delivery),
            PeerMessage::TransactionBundle { transactions, should_relay } => {
                let (state, bundle) =
                    ((&mut self.chain, &self.ledger), (transactions, should_relay));
                self.bundle_exchange.handle_bundle(context, state, sender, bundle);
            }
            PeerMessage::CompactProposal(proposal)
                if self.ledger.get_validators().find_member(&sender).is_some() =>
            {
                let state = (&mut self.chain, &self.ledger);
                self.bundle_exchange.handle_proposal(context, state, sender, proposal);
            }
            PeerMessage::OverdueTransactions { origin, transactions } => {
                let (state, source) =
                    ((&self.chain, &self.ledger), ReportSource { sender, origin });
                self.omission_reporter.handle_report(context, state, source, transactions);
            }
            PeerMessage::Transactions(transactions)
                if self.is_committee_member(&sender)
                    || self.is_own_report(&sender, &transactions) =>
            {
                let capacity = self.unchecked_transactions.get_peer_capacity();
                let submitter = Submitter::Peer(sender);
                let forwarding = if self.matchers.contains(&sender)
                    || !self.is_committee_member(&sender)
                {
                    Forwarding::UntilResolved
                } else if self.chain.is_distant(&sender) || self.ledger.is_recent_leader(context) {
                    Forwarding::Once
                } else {
                    Forwarding::Never
                };
                let dropped_count = transactions.len().saturating_sub(capacity) as u64;
                context.increment_counter("forwarded_transactions_dropped_total", dropped_count);
                for transaction in transactions.into_iter().take(capacity) {
                    let submission =
                        Submission { transaction, submitter, caller: None, forwarding };
                    self.unchecked_transactions.push_back(submission);
                }
            }
            _ => {}
        }
    }

    fn handle_link_change(
        &mut self,
        context: &mut Context<'_>,
        peer: &NodeKey,
        is_connected: bool,
    ) {
        self.chain.handle_link_change(context, &self.ledger, peer, is_connected);
    }

    fn handle_vote_log_sync(&mut self, context: &mut Context<'_>) {
        self.chain.handle_vote_log_sync(context, &self.ledger);
    }

    fn handle_low_disk_space(&mut self, context: &mut Context<'_>) {
        self.low_disk_space_until = context.now.add_us(LOW_DISK_SPACE_DURATION_US);
        let matchers = self.current_matchers.iter().copied();
        context.send_message(matchers, &PeerMessage::Matcher(crate::MatcherMessage::DiskSpaceLow));
    }

    fn handle_completion(&mut self, context: &mut Context<'_>, completion: Completion) {
        match completion {
            Completion::Settlement(completion) => {
                self.chain.handle_completion(context, &mut self.ledger, completion);
                self.handle_ledger_events(context);
            }
            Completion::Validator(ValidatorCompletion::CertificateChecked(checked)) => {
                self.ledger.get_batch_pool().finish_certificate_check(context, checked);
            }
            Completion::Validator(ValidatorCompletion::SubmissionChecked(checked)) => {
                self.finish_submission(context, checked);
            }
            Completion::Validator(ValidatorCompletion::TransactionsVerified(verified)) => {
                self.add_verified_transactions(context, verified);
            }
            Completion::Validator(ValidatorCompletion::ScheduleVerified {
                governance_nonce,
                is_valid,
            }) => {
                self.membership.finish_schedule_check(governance_nonce, is_valid);
            }
            Completion::Validator(ValidatorCompletion::KeysErased) => {}
            Completion::Tracker(completion) => {
                self.ledger.get_tracker_mut().handle_completion(context, completion)
            }
            _ => unreachable!("a validator starts no other job"),
        }
    }

    fn submit_request(
        &mut self,
        context: &mut Context<'_>,
        caller: Caller,
        _: SignedRequest,
        _: Vec<u64>,
    ) {
        context.send_response(caller, Response::Error(CallError::Unsupported));
    }

    fn answer_query(
        &mut self,
        context: &mut Context<'_>,
        caller: Caller,
        query: Query,
    ) -> Result<Option<Response>, CallError> {
        let is_submission = matches!(query, Query::SubmitBatch(_) | Query::SubmitTransaction(_));
        if is_submission && self.chain.get_voting_committee().is_none() {
            return Err(CallError::Unsupported);
        } else if is_submission && !self.chain.is_ready() {
            return Err(CallError::Syncing);
        }
        match query {
            Query::SubmitBatch(certified) => {
                self.submit_batch(context, caller, certified).map(|()| None)
            }
            Query::SubmitTransaction(transaction) => {
                let submitter = Submitter::Client { connection_id: caller.connection_id };
                self.unchecked_transactions.push_back(Submission {
                    transaction: *transaction,
                    submitter,
                    caller: Some(caller),
                    forwarding: Forwarding::UntilResolved,
                });
                Ok(None)
            }
            query => answer_ledger_query(context, &self.chain, &self.ledger, caller, query),
        }
    }

    fn poll(&mut self, context: &mut Context<'_>) {
        // A successor that is short of CPU must have caught up when its term starts.
        let is_successor = self.chain.is_wide_area()
            && self.chain.find_successor() == Some(context.environment.node_key);
        let priority = match is_successor || self.chain.is_leader() {
            true => JobPriority::Leading,
            false => JobPriority::Execution,
        };
        self.ledger.get_executor_mut().set_priority(context, priority);
        let has_disk_space = context.now >= self.low_disk_space_until;
        self.chain
            .set_retained_height(self.ledger.find_unembedded_height().filter(|_| has_disk_space));
        self.chain.poll(context, &mut self.ledger);
        self.handle_ledger_events(context);
        self.membership.vote_log_proof.poll(context, &self.ledger);
        if let Some(report) = self.membership.poll_report(context, &mut self.chain, &self.ledger) {
            self.send_report(context, report);
        }
        self.start_transaction_checks(context);
        if self.chain.is_ready() {
            self.ledger.preexecute_batches(context);
        }
        if self.chain.get_voting_committee().is_some() {
            self.ledger.get_tracker_mut().announce_epoch(
                context,
                &self.chain,
                self.current_matchers.iter().chain(&self.order_log_archives).copied(),
            );
        }
        if self.chain.is_leader() {
            let missing_sequences = self.ledger.prepare_batches(context);
            let head = &self.ledger.get_view().finalized;
            let own_region =
                head.get_current_regions().validators.get(&context.environment.node_key);
            let is_distant = self.chain.is_wide_area()
                && head.find_matcher_region().is_some_and(|region| Some(region) != own_region);
            self.puller.poll(context, missing_sequences, (&self.last_set_keys, is_distant));
        }
        self.relay_monitor.discard_resolved(self.ledger.get_next_batch_sequence());
        // A leader's last proposal may hold a batch whose request falls due after its term.
        if self.chain.is_leader() || self.ledger.is_recent_leader(context) {
            self.relay_monitor.request_relays(context, &self.last_set_keys);
        }
        if self.chain.is_wide_area() {
            self.omission_reporter.poll(context, &self.ledger);
            self.bundle_exchange.poll(context, &mut self.chain, &self.ledger);
        }
        let leader = self.chain.find_route_to_leader(context);
        self.ledger.forward_transactions(context, leader);
    }

    fn reappend_records(&mut self, context: &mut Context<'_>) {
        self.chain.reappend_records(context);
        self.membership.reappend_records(context, self.chain.get_committed().get_header().epoch);
    }

    fn get_ledger(&self) -> &SettlementApplication {
        &self.ledger
    }

    fn is_pruning_blocked(&self) -> bool {
        self.chain.is_pruning_blocked()
    }

    fn get_readiness(&self) -> Readiness {
        let voting_obstacle =
            self.chain.find_voting_obstacle().or(self.membership.joining_obstacle);
        Readiness { voting_obstacle, ..self.get_status().into() }
    }

    fn get_status(&self) -> NodeStatus {
        create_status(&self.chain)
    }
}
