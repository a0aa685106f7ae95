//! Decides whether this matcher takes requests at all.

use bexley_crypto::Committee;
use bexley_types::{MonotonicTime, NodeKey, Request, RequestError, SECOND_US};

use super::{chains::Chains, disk_pressure::DiskPressure, membership::Membership};
use crate::context::Context;

/// Without a commit for this long beyond the view timeout, requests get `NoQuorum`.
const QUORUM_TIMEOUT_US: u64 = 3 * SECOND_US;
/// A matcher that falls this far behind the final log would ack late, so it sends its clients to
/// the others until it has recovered.
const MAX_LAG_BLOCK_COUNT: u64 = 16;
const RECOVERED_LAG_BLOCK_COUNT: u64 = 2;

pub(super) struct Availability {
    /// Why requests are refused, as of the last poll.
    refusal: Option<RequestError>,
    disk_pressure: DiskPressure,
    /// No block takes orders then, and a batch with one would delay the cancels behind it.
    is_ledger_stale: bool,
    /// The last value of the gauge `ledger_lease_remaining_seconds`.
    lease_remaining_s: Option<u64>,
}

impl Availability {
    pub fn new() -> Self {
        Self {
            refusal: Some(RequestError::Syncing),
            disk_pressure: DiskPressure::default(),
            is_ledger_stale: false,
            lease_remaining_s: None,
        }
    }

    pub fn accepts_requests(&self) -> bool {
        self.refusal.is_none()
    }

    pub fn is_ledger_stale(&self) -> bool {
        self.is_ledger_stale
    }

    pub fn has_disk_pressure(&self, now: MonotonicTime) -> bool {
        self.disk_pressure.refuses_orders(now)
    }

    pub fn check_request(
        &self,
        now: MonotonicTime,
        request: &Request,
        has_unacked_attempt: bool,
    ) -> Result<(), RequestError> {
        let is_refused =
            self.has_disk_pressure(now) && !has_unacked_attempt && !request.is_cancel_only();
        self.refusal.or(is_refused.then_some(RequestError::DiskSpaceLow)).map_or(Ok(()), Err)
    }

    pub fn add_disk_report(
        &mut self,
        context: &Context<'_>,
        validators: &Committee,
        sender: NodeKey,
    ) {
        self.disk_pressure.add_report(context, validators, sender);
    }

    /// Returns why requests are refused from now on.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        chains: &Chains,
        membership: &Membership,
    ) -> Option<RequestError> {
        self.is_ledger_stale = chains.order_log_application.is_engine_ledger_stale(context);
        self.refusal = self.find_refusal(context, chains, membership);
        self.report_lease(context, chains);
        self.refusal
    }

    fn report_lease(&mut self, context: &mut Context<'_>, chains: &Chains) {
        let view = chains.order_log_application.get_view();
        let Some(lease_end) = view.lease_end else { return };
        let remaining_us = (lease_end.add_us(chains.order_log.get_clock_lead_us()))
            .get_us_since(context.wall_time.max(view.position.log_time));
        let remaining_s = remaining_us.div_ceil(SECOND_US);
        if self.lease_remaining_s.replace(remaining_s) != Some(remaining_s) {
            context.set_gauge("ledger_lease_remaining_seconds", remaining_s);
        }
    }

    /// Returns why this node cannot take requests now.
    fn find_refusal(
        &self,
        context: &mut Context<'_>,
        chains: &Chains,
        membership: &Membership,
    ) -> Option<RequestError> {
        let Some(committee) = chains.order_log.get_voting_committee() else {
            let is_member = membership.get_last_set_keys().contains(&context.environment.node_key);
            let is_syncing = is_member && !chains.order_log.is_ready();
            return Some(if is_syncing {
                RequestError::Syncing
            } else {
                RequestError::NotActiveMatcher
            });
        };
        let max_lag =
            if self.refusal.is_some() { RECOVERED_LAG_BLOCK_COUNT } else { MAX_LAG_BLOCK_COUNT };
        let last_header = chains.order_log.get_committed().get_header();
        let config = &context.environment.config.order_log;
        let timeout_us =
            QUORUM_TIMEOUT_US + config.idle_block_interval_us + config.min_view_timeout_us;
        let progress_at =
            chains.order_log.get_committed_at().max(membership.get_voting_started_at());
        if last_header.ends_epoch() && last_header.epoch == committee.get_epoch() {
            Some(RequestError::NotActiveMatcher)
        } else if !chains.order_log.is_ready() || chains.order_log.count_waiting_blocks() > max_lag
        {
            Some(RequestError::Syncing)
        } else {
            context.is_due(progress_at.add_us(timeout_us)).then_some(RequestError::NoQuorum)
        }
    }
}
