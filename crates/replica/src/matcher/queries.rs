//! Answers clients on a matcher.

use bexley_matching::MatchingEngine;
use bexley_types::{
    BlockHeight, RequestError, SECOND_US, SignedRequest, Tier,
    client_protocol::{CallError, Query, Response},
};

use super::{Matcher, ingress::refuse_request};
use crate::{Caller, chain::Application, context::Context, settlement::answer_ledger_query};

/// Without a commit for this long beyond the view timeout, requests get `NoQuorum`.
const QUORUM_TIMEOUT_US: u64 = 3 * SECOND_US;
/// A matcher that falls this far behind the final log would ack late, so it sends its clients to
/// the others until it has recovered.
const MAX_LAG_BLOCK_COUNT: u64 = 16;
const RECOVERED_LAG_BLOCK_COUNT: u64 = 2;
const MAX_BOOK_LEVEL_COUNT: u32 = 5_000;

impl Matcher {
    /// Returns why this node cannot take requests now.
    pub(super) fn find_refusal(&self, context: &mut Context<'_>) -> Option<RequestError> {
        let Some(committee) = self.order_log.get_voting_committee() else {
            let is_member = self.last_set_keys.contains(&context.environment.node_key);
            let is_syncing = is_member && !self.order_log.is_ready();
            return Some(if is_syncing {
                RequestError::Syncing
            } else {
                RequestError::NotActiveMatcher
            });
        };
        let max_lag =
            if self.refusal.is_some() { RECOVERED_LAG_BLOCK_COUNT } else { MAX_LAG_BLOCK_COUNT };
        let last_header = self.order_log.get_committed().get_header();
        let config = &context.environment.config.order_log;
        let timeout_us =
            QUORUM_TIMEOUT_US + config.idle_block_interval_us + config.min_view_timeout_us;
        let progress_at = self.order_log.get_committed_at().max(self.voting_started_at);
        if last_header.ends_epoch() && last_header.epoch == committee.get_epoch() {
            Some(RequestError::NotActiveMatcher)
        } else if !self.order_log.is_ready() || self.order_log.count_waiting_blocks() > max_lag {
            Some(RequestError::Syncing)
        } else {
            context.is_due(progress_at.add_us(timeout_us)).then_some(RequestError::NoQuorum)
        }
    }

    /// Returns whether the active epoch or the last seal authenticates the committed block.
    pub(super) fn is_log_trusted(&self) -> bool {
        self.order_log.application.is_trusted_tip(self.order_log.get_committed())
    }

    /// Answers `caller` from the engine, once it has executed the committed blocks.
    fn read_engine(
        &self,
        context: &mut Context<'_>,
        caller: Caller,
        min_log_height: BlockHeight,
        read: impl FnOnce(&MatchingEngine) -> Response + Send + 'static,
    ) -> Result<Option<Response>, CallError> {
        self.order_log.check_readable(min_log_height)?;
        let executor = self.order_log.application.get_executor();
        executor.submit_read(context, caller, |machine| read(machine.get_engine()));
        Ok(None)
    }

    fn submit_request(
        &mut self,
        context: &Context<'_>,
        caller: Caller,
        signed: SignedRequest,
    ) -> Result<(), RequestError> {
        if let Some(refusal) = self.refusal {
            return Err(refusal);
        }
        if self.disk_pressure.refuses_orders(context.now) && !signed.request.is_cancel_only() {
            return Err(RequestError::Overloaded);
        }
        self.settlement.application.get_keys().prefetch_account(signed.request.account);
        self.order_log.application.ingress.add_request(context.now, caller, signed)
    }

    /// Execution checks each request again, so the two views may admit one. Only the engine refuses.
    pub(super) fn validate_requests(&mut self, context: &mut Context<'_>) {
        let (keys, now) = (self.settlement.application.get_keys(), context.wall_time);
        let application = &mut self.order_log.application;
        let rule = application.get_view().admission_rule;
        let undecided = (application.ingress)
            .validate_requests(context, |request| rule.admits_request(keys, request, now));
        if !undecided.is_empty() {
            let executor = application.get_executor();
            executor.submit_task(context, move |machine| machine.check_requests(undecided, now));
        }
    }

    pub(super) fn answer_matcher_query(
        &mut self,
        context: &mut Context<'_>,
        caller: Caller,
        query: Query,
    ) -> Result<Option<Response>, CallError> {
        match query {
            Query::SubmitRequest(signed) => {
                if let Err(error) = self.submit_request(context, caller, signed) {
                    refuse_request(context, caller, error);
                }
                Ok(None)
            }
            Query::GetTradingAccount { account, min_log_height } => {
                self.read_engine(context, caller, min_log_height, move |engine| {
                    let account = engine.get_trading_account(account).map(Box::new);
                    Response::TradingAccount { position: engine.get_position(), account }
                })
            }
            Query::GetOrder { account, client_order_id, min_log_height } => {
                self.read_engine(context, caller, min_log_height, move |engine| {
                    let order = engine.get_order(account, client_order_id).map(Box::new);
                    Response::Order { position: engine.get_position(), order }
                })
            }
            Query::GetOrderBook { market, max_level_count, min_log_height } => {
                let level_count = max_level_count.min(MAX_BOOK_LEVEL_COUNT) as usize;
                self.read_engine(context, caller, min_log_height, move |engine| {
                    let book = engine.get_order_book(market, level_count).map(Box::new);
                    Response::OrderBook { position: engine.get_position(), book }
                })
            }
            Query::GetFinalHeader { tier: Tier::OrderLog } => {
                self.order_log.answer_header_query().map(Some)
            }
            query => answer_ledger_query(context, &self.settlement, caller, query),
        }
    }
}
