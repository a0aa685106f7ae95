//! An order's path through a matcher, from top to bottom: admit, order, execute, certify and
//! disseminate.

use bexley_types::{
    Digest, EpochStatus, LogPayload, NodeKey, RequestBatch, RequestError, SignedRequest,
    client_protocol::has_unacked_attempt_marker,
};

use super::{
    Matcher, application::DiskShortage, application::OrderLogEvent, certifier::CertificateFormed,
    chains::Chains, ingress::refuse_request, request_pool::CheckState,
};
use crate::{
    Caller, MatcherMessage, PeerMessage, chain::Application, context::Context, role::create_status,
};

/// Further behind, a node checks request signatures only if a vote needs them.
const MAX_CHECKING_LAG_BLOCK_COUNT: u64 = 16;

impl Matcher {
    /// Admit: queues a client's request, or refuses it at once.
    pub(super) fn receive_request(
        &mut self,
        context: &mut Context<'_>,
        caller: Caller,
        signed: SignedRequest,
        predecessor_ids: Vec<u64>,
    ) {
        self.chains.settlement_application.get_keys().prefetch_account(signed.request.account);
        let has_unacked_attempt = has_unacked_attempt_marker(&signed.request, &predecessor_ids);
        if has_unacked_attempt && self.availability.has_disk_pressure(context.now) {
            self.ingress.limit_unacked_attempts(context.now);
        }
        let now = context.now;
        if let Err(error) =
            self.availability.check_request(now, &signed.request, has_unacked_attempt)
        {
            refuse_request(context, caller, error);
        } else if self.availability.is_ledger_stale() && !signed.request.is_cancel_only() {
            refuse_request(context, caller, RequestError::LedgerStale);
        } else if let Err(error) = self.ingress.add_request(now, caller, signed, predecessor_ids) {
            refuse_request(context, caller, error);
        }
    }

    /// Admit: slows the orders while the settlement chain or another matcher falls behind.
    pub(super) fn limit_order_rate(&mut self, context: &mut Context<'_>) {
        if !self.backpressure.is_update_due(context) {
            return;
        }
        let view = self.chains.order_log_application.get_view();
        let lease_us = view.lease_end.map(|_| view.lease_duration_us);
        let resolved_end = self.chains.settlement_application.get_next_batch_sequence();
        let limit = self.backpressure.update_limit(context.now, resolved_end, lease_us);
        self.ingress.set_rate_limit(context, limit);
        self.chains
            .order_log_application
            .set_block_interval(self.backpressure.get_block_interval_us());
        self.backpressure.report_progress(context, &self.chains);
    }

    /// Admit: checks the queued requests and their signatures, and sends them on in batches.
    ///
    /// Execution checks each request again, so the two views may admit one. Only the engine refuses.
    pub(super) fn admit_requests(&mut self, context: &mut Context<'_>) {
        if !self.availability.accepts_requests() {
            return;
        }
        let (keys, order_log_application) =
            (self.chains.settlement_application.get_keys(), &self.chains.order_log_application);
        let (rule, now) = (order_log_application.get_view().admission_rule, context.wall_time);
        self.ingress.set_settlement_backlog(!rule.admits_orders(now));
        self.ingress.validate_requests(context, |request| rule.admits_request(keys, request, now));
        let is_vote_syncing = self.chains.order_log.is_first_vote_syncing();
        self.ingress.start_checks(context, is_vote_syncing);
        self.send_request_batches(context, is_vote_syncing);
    }

    pub(super) fn send_request_batches(
        &mut self,
        context: &mut Context<'_>,
        is_vote_syncing: bool,
    ) {
        let (pool, matchers) = (
            self.chains.order_log_application.get_request_pool(),
            self.membership.get_last_set_keys(),
        );
        self.ingress.set_matcher_count(matchers.len());
        let is_recipient =
            |matcher: &NodeKey| !self.backpressure.is_far_behind(context.now, matcher);
        let recipients: Vec<_> = matchers.iter().copied().filter(is_recipient).collect();
        self.ingress.send_new_batches(context, pool, &recipients, is_vote_syncing);
    }

    /// Order: takes another matcher's batch, to propose it or to vote on a block with it.
    pub(super) fn receive_request_batch(
        &mut self,
        context: &Context<'_>,
        sender: NodeKey,
        batch: RequestBatch,
        previous: Option<Digest>,
    ) {
        self.chains.order_log.offer_payload(&LogPayload::Requests(batch.clone()));
        if self.chains.order_log.get_voting_committee().is_some() {
            let pool = self.chains.order_log_application.get_request_pool();
            pool.add_batch(context.now, sender, batch, previous, CheckState::Queued);
        }
    }

    /// Order: proposes, votes and commits. A committed block goes to the executor.
    pub(super) fn order_requests(&mut self, context: &mut Context<'_>) {
        let disk_shortage = match self.availability.has_disk_pressure(context.now) {
            true => Some(DiskShortage::Validators),
            false => {
                self.ingress.has_low_disk_space(context.now).then_some(DiskShortage::ThisMatcher)
            }
        };
        self.chains.order_log_application.set_disk_shortage(disk_shortage);
        self.chains.order_log.poll(context, &mut self.chains.order_log_application);
        self.handle_order_log_events(context);
        self.speculate_next_block(context);
        self.inspect_requests(context);
        let refusal = self.availability.poll(context, &self.chains, &self.membership);
        let has_lease_ended = self.chains.order_log_application.has_lease_ended(context.wall_time);
        if self.availability.is_ledger_stale() || has_lease_ended {
            self.ingress.abandon_held_orders(context);
        }
        let (leader, pool) = (
            self.chains.order_log.get_leader(),
            self.chains.order_log_application.get_request_pool(),
        );
        match (refusal, leader) {
            (Some(refusal), _) => self.ingress.refuse_all(context, refusal),
            (None, Some(leader)) => self.ingress.resend_batches(context, pool, leader),
            (None, None) => {}
        }
        // A final block executes without a check, so a node that cannot vote saves its CPU.
        let order_log = &self.chains.order_log;
        pool.is_lagging = order_log.count_missing_blocks() > 1;
        let is_behind = order_log.count_missing_blocks() > MAX_CHECKING_LAG_BLOCK_COUNT;
        if !order_log.is_voting_paused() && (!is_behind || pool.is_check_urgent()) {
            pool.start_checks(context, leader == Some(context.environment.node_key));
        }
        let are_checks_saturated = pool.are_checks_saturated();
        let is_executing = self.chains.order_log_application.is_executing();
        self.ingress.record_utilization(context.now, are_checks_saturated || is_executing);
        self.backpressure.record_utilization(context.now, is_executing);
    }

    /// Admit: asks the engine about the undecided requests. A waiting task prevents speculation, so
    /// this follows `speculate_next_block`, or a stream of inspections would prevent it for good.
    fn inspect_requests(&mut self, context: &mut Context<'_>) {
        if let Some(requests) = self.ingress.start_inspections() {
            let (executor, now) =
                (self.chains.order_log_application.get_executor(), context.wall_time);
            executor.submit_task(context, move |machine| machine.inspect_requests(requests, now));
        }
    }

    /// Execute: starts on the next block while the votes for it are under way.
    fn speculate_next_block(&mut self, context: &mut Context<'_>) {
        let Chains { order_log, order_log_application, .. } = &mut self.chains;
        order_log_application.get_executor().release_overdue_requests(context);
        // An executor that is behind has no idle time to use, and the undo log would slow it.
        if order_log.is_ready()
            && order_log.count_queued_blocks() <= 1
            && let Some(child) =
                order_log.find_voted_child(order_log_application.get_last_speculated_digest())
        {
            order_log_application.speculate_block(context, child);
        }
    }

    /// Execute: acks the executor's results, and passes its receipt batches to the certifier.
    pub(super) fn handle_order_log_events(&mut self, context: &mut Context<'_>) {
        while let Some(event) = self.chains.order_log_application.take_event() {
            match event {
                OrderLogEvent::UsageReported(block, usage) => {
                    let view = self.chains.order_log_application.get_view();
                    if let Some(multipliers) = &view.allowances {
                        self.ingress.refresh_accounts(
                            view.account_count,
                            multipliers,
                            &view.families,
                        );
                    }
                    self.ingress.record_usage(context.now, block.get_header(), &usage);
                    let charges = usage.iter().flat_map(|it| &it.charges);
                    let work = charges.map(|(_, work)| u64::from(*work).max(1)).sum();
                    self.backpressure.record_block(context.now, block.get_header().height, work);
                }
                OrderLogEvent::RequestsExecuted { digest, results } => {
                    self.ingress.complete_batch(context, &digest, &results);
                }
                OrderLogEvent::BatchClosed(batch) => {
                    let header = batch.get_header();
                    self.backpressure.record_batch(header.batch_sequence, header.receipt_count);
                    self.certifier.add_batch(context.now, &batch);
                    self.chains.add_receipt_batch(context, batch);
                }
                OrderLogEvent::BatchesReplaced(new) => {
                    self.backpressure.clear_blocks(new.next_batch_sequence);
                    self.certifier.reset_batches(new.batches.iter(), new.next_batch_sequence);
                }
                OrderLogEvent::EngineReplaced => {
                    self.ingress.refuse_all(context, RequestError::Syncing);
                }
                OrderLogEvent::RequestsInspected(results) => {
                    self.ingress.record_inspections(results)
                }
                OrderLogEvent::SettlementBlockProposed(block) => {
                    self.chains.verify_proposed_block(context, &block);
                }
            }
        }
    }

    /// Certify: signs the closed batches. It waits for a poll, so that their acks leave first.
    pub(super) fn sign_batches(&mut self, context: &mut Context<'_>) {
        self.certifier.sign_new_batches(context, self.membership.get_epochs());
    }

    /// Certify: sums the shares. After a forced closure the last set may be gone, so any recent
    /// matcher or archive is asked for the certificates of an earlier seal's backlog.
    pub(super) fn certify_batches(&mut self, context: &mut Context<'_>) {
        let epochs = self.membership.get_epochs();
        if self.chains.settlement_application.get_last_epoch().status == EpochStatus::Active {
            self.certifier.poll(context, epochs, self.membership.get_last_set_keys());
        } else {
            let matchers = self.membership.get_matchers().iter().copied();
            let peers: Vec<_> = matchers.chain(self.chains.order_log.list_archive_keys()).collect();
            self.certifier.poll(context, epochs, &peers);
        }
    }

    /// Disseminate: sends a batch that has just been certified to the validators and the followers.
    pub(super) fn disseminate_batch(
        &mut self,
        context: &mut Context<'_>,
        formed: CertificateFormed,
    ) {
        let Some(certified) = self.certifier.finish_check(context, formed) else { return };
        let header = certified.batch.get_header();
        self.disseminator.queue_batch(&self.certifier, header.batch_sequence);
        self.send_queued_batches(context);
        let (batch_sequence, certificate) = (header.batch_sequence, certified.certificate);
        let message = MatcherMessage::BatchCertificate { batch_sequence, certificate };
        context
            .send_message(self.chains.order_log.list_subscribers(), &PeerMessage::Matcher(message));
    }

    fn send_queued_batches(&mut self, context: &mut Context<'_>) {
        let inputs = (&self.chains, self.membership.get_epochs(), &self.certifier);
        self.disseminator.send_queued_batches(context, inputs);
    }

    /// Disseminate: sends the batches that waited for the window or whose first matcher is late, and
    /// resends those that the ledger has not resolved in time.
    pub(super) fn resend_overdue_batches(&mut self, context: &mut Context<'_>) {
        self.send_queued_batches(context);
        self.disseminator.send_due_hedges(context, self.membership.get_epochs());
        let book_generation = self.chains.order_log_application.get_view().position.book_generation;
        if let Some(committee) = self.membership.find_resending_committee(&self.chains)
            && book_generation == create_status(&self.chains.settlement).book_generation
        {
            self.disseminator.resend_batches(context, (&self.chains, committee, &self.certifier));
        }
    }
}
