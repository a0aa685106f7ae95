//! Looks an order up. The matchers keep a closed order only for `result_retention_us` after its
//! request's `expires_at`, and only within its generation, so they can lack one that executed.

use std::time::Duration;

use bexley_types::{
    AccountId, Action, ActionResult, BlockHeight, BookGeneration, ClientOrderId,
    MAX_REQUEST_LIFETIME_US, Request, RequestIdentity, RequestStatus, Tier, Timestamp,
    client_protocol::{LogPosition, OrderStatus, OrderView, Query, Response},
};
use tokio::time::{Instant, sleep};

use crate::{
    Client, ClientError,
    error::match_response,
    ledger_pages::PageRead,
    order_records::{EarlierOrder, RequestValidity, has_effect},
    queries::LogRead,
};

/// Each lookup reads from every matcher.
const ORDER_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The answer to "what became of the order with this ID?"
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OrderLookup {
    Found(OrderView),
    /// This client sent it without getting an answer. It did not execute, and no longer can.
    NeverExecuted,
    /// The matchers cannot tell. It may have filled, so read the fill stream before you place it again.
    Unknown {
        reason: &'static str,
    },
}

/// When a lookup may say that an order does not exist.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Absence {
    /// Only if this client knows the request that would have placed it.
    Proven,
    /// Also if the caller can be assumed to ask about a recent request.
    Recent,
}

/// What the matchers' retained results show about a request for one order.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Execution {
    /// With the result of its `Place`, or if it has none, that of any action that succeeded.
    At(BlockHeight, Option<ActionResult>),
    Absent,
    Unknown,
}

/// Returns whether a `Place` with `result` may have left the closed order `view`.
fn may_have_placed(result: &ActionResult, view: &OrderView) -> bool {
    match result.ok().and_then(|effect| effect.get_order_effect()) {
        Some(effect) => effect.resting_lots > 0 || effect.filled_lots == view.filled_lots,
        _ => view.status == OrderStatus::Rejected,
    }
}

impl Client {
    /// Returns the record that f + 1 matchers hold now. `None` is definite for a request of the position's
    /// `book_generation`, from its `expires_at` until `result_retention_us` after that.
    pub async fn get_order(
        &self,
        account: AccountId,
        client_order_id: ClientOrderId,
    ) -> LogRead<OrderView> {
        let create_query =
            |min_log_height| Query::GetOrder { account, client_order_id, min_log_height };
        let parse = |response| match_response!(response, Response::Order { position, order } => (position, order));
        let (first, _) = self.read_log(create_query, parse).await?;
        let query = create_query(first.log_height);
        let read = self.directory.read_confirmed(Tier::OrderLog, query, parse, |a, b| {
            (a.0.book_generation, &a.1) == (b.0.book_generation, &b.1)
        });
        let answers = read.await?;
        // The least of each field is at most that of the honest answer.
        let lowest = answers.iter().fold(answers[0].0, |lowest, (other, _)| LogPosition {
            log_height: lowest.log_height.min(other.log_height),
            log_time: lowest.log_time.min(other.log_time),
            settlement_height: lowest.settlement_height.min(other.settlement_height),
            ..lowest
        });
        let position =
            LogPosition { log_height: lowest.log_height.max(first.log_height), ..lowest };
        self.directory.log_height.raise_to(position.log_height);
        self.directory.settlement_height.raise_to(position.settlement_height);
        Ok((position, answers[0].1.as_deref().copied()))
    }

    /// Tells what became of the last order with `client_order_id`. After a request of this client with
    /// an unknown outcome, it waits until that has executed or expired, and takes no earlier order for it.
    pub async fn look_up_order(
        &self,
        account: AccountId,
        client_order_id: ClientOrderId,
    ) -> Result<OrderLookup, ClientError> {
        match self.resolve_order(account, client_order_id, Absence::Proven).await {
            Ok(order) => Ok(order.map_or(OrderLookup::NeverExecuted, OrderLookup::Found)),
            Err(ClientError::OrderOutcomeUnknown { reason }) => Ok(OrderLookup::Unknown { reason }),
            Err(error) => Err(error),
        }
    }

    /// Like [`Self::look_up_order`], with `OrderOutcomeUnknown` for an unknown order. It also returns
    /// `None` for an ID that the matchers lack, unless this client has seen it rest or fill. That proves
    /// only that no request for it which expired in the last 2/3 of `result_retention_us` executed.
    pub async fn find_order(
        &self,
        account: AccountId,
        client_order_id: ClientOrderId,
    ) -> Result<Option<OrderView>, ClientError> {
        self.resolve_order(account, client_order_id, Absence::Recent).await
    }

    /// Returns what f + 1 matchers report about any request, also one of another process.
    pub async fn get_request_status(
        &self,
        request: RequestIdentity,
    ) -> Result<RequestStatus, ClientError> {
        let parse =
            |response| match_response!(response, Response::RequestStatus { status, .. } => status);
        let query = Query::GetRequestStatus { request };
        let status = self
            .directory
            .read_confirmed(Tier::OrderLog, query, parse, |a, b| a == b)
            .await?
            .remove(0);
        if let RequestStatus::Executed(ack) = &status {
            self.directory.log_height.raise_to(ack.log_height);
        }
        Ok(status)
    }

    async fn resolve_order(
        &self,
        account: AccountId,
        client_order_id: ClientOrderId,
        absence: Absence,
    ) -> Result<Option<OrderView>, ClientError> {
        let (key, called_at) = ((account, client_order_id), Instant::now());
        let (attempts, excluded_order) = self.directory.order_lookups.list_attempts(key);
        let min_time = attempts.last().map_or(self.get_log_time(), |it| it.expires_at.next());
        let poll = async {
            loop {
                let (position, order) = self.get_order(account, client_order_id).await?;
                let is_final = position.log_time >= min_time;
                let lookups = &self.directory.order_lookups;
                let has_live_cancel_all = (order.filter(|it| it.status.is_open()))
                    .and_then(|it| lookups.find_cancel_all_expiry(account, it.order.market))
                    .is_some_and(|(generation, expires_at)| {
                        generation == position.book_generation && position.log_time <= expires_at
                    });
                if has_live_cancel_all {
                    // The order may still be cancelled.
                } else if let (Some(_), Some(last_attempt)) = (order, attempts.last()) {
                    match self.read_execution(account, position.log_height, *last_attempt).await? {
                        Execution::At(log_height, _) if log_height > position.log_height => {
                            self.directory.log_height.raise_to(log_height);
                        }
                        Execution::Absent if !is_final => {}
                        _ => return Ok((position, order)),
                    }
                } else if order.is_some() || is_final {
                    return Ok::<_, ClientError>((position, order));
                }
                sleep(ORDER_POLL_INTERVAL).await;
            }
        };
        let condition = "the order log, which is halted or cut off, to reach this machine's time";
        let (position, order) = self.run_with_timeout(condition.into(), poll).await??;
        let earlier_order = match order {
            Some(view) if attempts.iter().any(|it| it.action_index.is_some()) => {
                let retention_us = self.get_genesis().parameters.result_retention_us;
                let excluded_until = position.log_time.add_us(retention_us);
                (self.is_earlier_order(account, position.log_height, &view, &attempts).await?)
                    .then_some(EarlierOrder { view, excluded_until })
            }
            _ => excluded_order.filter(|it| Some(it.view) == order),
        };
        if earlier_order.is_some_and(|it| position.log_time >= it.excluded_until) {
            let reason = "this client's request did not execute, and the closed order with its ID \
                          may be the earlier one or an equal later one";
            return Err(ClientError::OrderOutcomeUnknown { reason });
        }
        let lookups = &self.directory.order_lookups;
        if order.is_none()
            && !attempts.iter().any(|it| it.action_index.is_some())
            && (absence == Absence::Proven || lookups.may_have_filled(key))
        {
            let reason = "the matchers keep a closed order only for result_retention_us, so it may have filled";
            return Err(ClientError::OrderOutcomeUnknown { reason });
        }
        if order.is_none() {
            let first_attempt =
                attempts.iter().min_by_key(|it| (it.book_generation, it.expires_at));
            self.check_absence(position, first_attempt.copied(), called_at.elapsed()).await?;
        }
        let order = order.filter(|_| earlier_order.is_none());
        order.iter().for_each(|view| lookups.record_view(key, view));
        // The attempts are the proof of an absence, which the next lookup needs again.
        if order.is_some() || absence == Absence::Recent {
            lookups.record_decision(key, &attempts, earlier_order);
        }
        Ok(order)
    }

    /// Returns whether `view` is a closed order, and no request in `attempts` has executed. It fails
    /// unless `view` is that of the last one that filled or rested, or of any if none did.
    async fn is_earlier_order(
        &self,
        account: AccountId,
        log_height: BlockHeight,
        view: &OrderView,
        attempts: &[RequestValidity],
    ) -> Result<bool, ClientError> {
        if view.status.is_open() {
            return Ok(false);
        }
        let reason = "its request executed, but the matchers show another order with its ID";
        let mismatch = Err(ClientError::OrderOutcomeUnknown { reason });
        // A retry that did nothing can replace the record of an attempt that filled.
        let (mut has_executed, mut is_ineffective) = (false, false);
        let (placements, changes): (Vec<_>, Vec<&_>) =
            attempts.iter().partition(|it| it.action_index.is_some());
        for attempt in placements.into_iter().rev() {
            let result = match self.read_execution(account, log_height, *attempt).await? {
                // The ack is of a different request with the same `request_id`.
                Execution::At(_, None) => {
                    (has_executed, is_ineffective) = (true, true);
                    None
                }
                Execution::At(_, result) => result,
                Execution::Absent => None,
                Execution::Unknown => {
                    let reason = "the matchers have forgotten its request, so the closed order \
                                  with its ID may be another request's";
                    return Err(ClientError::OrderOutcomeUnknown { reason });
                }
            };
            for result in attempt.retry_result.iter().chain(&result) {
                let is_match = may_have_placed(result, view);
                if has_effect(result) {
                    return if is_match && !is_ineffective { Ok(false) } else { mismatch };
                }
                (has_executed, is_ineffective) = (true, is_ineffective || is_match);
            }
        }
        if has_executed {
            return if is_ineffective { Ok(false) } else { mismatch };
        }
        for change in changes {
            let execution = self.read_execution(account, log_height, *change).await?;
            if matches!(execution, Execution::At(_, Some(_)) | Execution::Unknown) {
                let reason =
                    "no order was placed, but an amend or cancel may have closed an earlier one";
                return Err(ClientError::OrderOutcomeUnknown { reason });
            }
        }
        Ok(true)
    }

    async fn read_execution(
        &self,
        account: AccountId,
        min_log_height: BlockHeight,
        request: RequestValidity,
    ) -> Result<Execution, ClientError> {
        let RequestValidity { request_id, public_key, book_generation, expires_at, .. } = request;
        let retention_end = expires_at.add_us(self.get_genesis().parameters.result_retention_us);
        let parse = |response| {
            let (position, ack) = match_response!(response, Response::RequestAck { position, ack } => (position, ack))?;
            let is_retained =
                position.book_generation <= book_generation && position.log_time < retention_end;
            match ack {
                Some(ack) => Ok(Execution::At(
                    ack.log_height,
                    match request.action_index {
                        Some(index) => ack.results.get(index).copied(),
                        None => ack.results.into_iter().find(Result::is_ok),
                    },
                )),
                None if position.log_height < min_log_height => {
                    Err(ClientError::UnexpectedResponse { expected: "at min_log_height or above" })
                }
                None => Ok(if is_retained { Execution::Absent } else { Execution::Unknown }),
            }
        };
        // The lookup ignores the actions, but needs one.
        let actions = vec![Action::CancelAll { market: None }];
        let request =
            Request { book_generation, account, public_key, request_id, expires_at, actions };
        let query = Query::GetRequestAck(request);
        Ok(self.directory.read_confirmed(Tier::OrderLog, query, parse, |a, b| a == b).await?[0])
    }

    /// Without `request`, it assumes one that expired within two thirds of the retention before the call.
    async fn check_absence(
        &self,
        position: LogPosition,
        request: Option<RequestValidity>,
        call_duration: Duration,
    ) -> Result<(), ClientError> {
        let retention_us = self.get_genesis().parameters.result_retention_us;
        let is_prompt = call_duration <= Duration::from_micros(retention_us / 3);
        let (is_retained, is_same_generation) = match request {
            Some(RequestValidity { book_generation, expires_at, .. }) => (
                position.log_time.max(self.get_log_time()) < expires_at.add_us(retention_us),
                position.book_generation == book_generation,
            ),
            None if position.book_generation == BookGeneration(0) => (is_prompt, true),
            None => {
                let started_at = self.read_generation_start(position.book_generation).await?;
                (
                    is_prompt,
                    position.log_time > started_at.add_us(MAX_REQUEST_LIFETIME_US + retention_us),
                )
            }
        };
        let reason = match (is_same_generation, is_retained) {
            (true, true) => return Ok(()),
            (false, _) => "a forced closure has discarded the records of earlier orders",
            (_, false) => "the answer came so late that result_retention_us may have ended",
        };
        Err(ClientError::OrderOutcomeUnknown { reason })
    }

    async fn read_generation_start(
        &self,
        generation: BookGeneration,
    ) -> Result<Timestamp, ClientError> {
        let cache = &self.directory.order_lookups.generation_start;
        if let Some((_, timestamp)) = cache.lock().filter(|cached| cached.0 == generation) {
            return Ok(timestamp);
        }
        let description = format!("the first block of book_generation {generation}");
        // No header covers this height. A lookup must work without validators, so it asks the matchers.
        let parse = |response| {
            let ledger = PageRead::SUMMARY.parse_view(response)?;
            ledger
                .find_generation_start(generation)
                .ok_or_else(|| ClientError::NotFound(description.clone()))
        };
        let query = PageRead::SUMMARY.create_query(BlockHeight(0));
        let heights = self.directory.read_confirmed(Tier::OrderLog, query, parse, |a, b| a == b);
        let mut blocks = self.stream_blocks(heights.await?[0]);
        let block = self.run_with_timeout(description, blocks.recv()).await?;
        let timestamp = block.block.get_header().timestamp;
        *cache.lock() = Some((generation, timestamp));
        Ok(timestamp)
    }
}
