//! Looks an order up. The matchers keep a closed order only for `result_retention_us` after its
//! request's `expires_at`, and only within its generation, so they can lack one that executed.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use bexley_types::{
    AccountId, Action, ActionEffect, ActionResult, BlockHeight, BookGeneration, ClientOrderId,
    Ed25519PublicKey, MAX_REQUEST_LIFETIME_US, Request, RequestAck, Tier, TimeInForce, Timestamp,
    client_protocol::{LogPosition, OrderStatus, OrderView, Query, Response},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{Client, ClientError, error::match_response, queries::LogRead};

/// Each lookup reads from every matcher.
const ORDER_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Beyond it, the oldest half is forgotten.
const MAX_UNRESOLVED_ORDER_COUNT: usize = 1 << 18;

/// An order, and the `expires_at` and `request_id` of a request for it.
type AttemptKey = (AccountId, ClientOrderId, Timestamp, u64);

/// A request for one order that ended without a known outcome.
#[derive(Clone, Copy)]
struct RequestValidity {
    request_id: u64,
    public_key: Ed25519PublicKey,
    book_generation: BookGeneration,
    expires_at: Timestamp,
    /// The index of the order among the request's actions.
    action_index: usize,
    /// Whether another request for the order has an ack, in which it neither filled nor rested.
    has_ineffective_ack: bool,
}

/// What the matchers' retained results show about a request for one order.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Execution {
    At(BlockHeight, Option<ActionResult>),
    Absent,
    Unknown,
}

#[derive(Default)]
pub(crate) struct OrderLookups {
    unresolved: Mutex<BTreeMap<AttemptKey, RequestValidity>>,
    /// The timestamp of the settlement block that started a generation.
    generation_start: Mutex<Option<(BookGeneration, Timestamp)>>,
}

fn get_attempt_range(account: AccountId, id: ClientOrderId) -> RangeInclusive<AttemptKey> {
    (account, id, Timestamp(0), 0)..=(account, id, Timestamp(u64::MAX), u64::MAX)
}

impl Execution {
    /// Returns whether the request may have placed the closed order `view`. A rejection or an
    /// unfilled `ioc` does not replace the record of an earlier order.
    fn may_have_placed(&self, view: &OrderView) -> bool {
        match self {
            Self::At(_, Some(Ok(ActionEffect::Order(effect)))) => {
                effect.resting_lots > 0 || effect.filled_lots == view.filled_lots
            }
            Self::At(_, Some(Err(_))) => view.status == OrderStatus::Rejected,
            Self::At(..) | Self::Unknown => true,
            Self::Absent => false,
        }
    }
}

impl OrderLookups {
    pub fn record_unknown_outcome(&self, request: &Request) {
        let Request { account, request_id, public_key, book_generation, expires_at, .. } = *request;
        let mut unresolved = self.unresolved.lock();
        if unresolved.len() >= MAX_UNRESOLVED_ORDER_COUNT {
            let mut times: Vec<_> = unresolved.values().map(|it| it.expires_at).collect();
            let median = *times.select_nth_unstable(unresolved.len() / 2).1;
            unresolved.retain(|_, validity| validity.expires_at > median);
        }
        for (action_index, action) in request.actions.iter().enumerate() {
            if let Action::Place(order) = action {
                let validity = RequestValidity {
                    request_id,
                    public_key,
                    book_generation,
                    expires_at,
                    action_index,
                    has_ineffective_ack: false,
                };
                unresolved
                    .insert((account, order.client_order_id, expires_at, request_id), validity);
            }
        }
    }

    /// An order that has filled or rests supersedes the other attempts with its ID.
    pub fn record_ack(&self, request: &Request, ack: &RequestAck) {
        let mut unresolved = self.unresolved.lock();
        if unresolved.is_empty() {
            return;
        }
        for (action, result) in request.actions.iter().zip(&ack.results) {
            let Action::Place(order) = action else { continue };
            let range = get_attempt_range(request.account, order.client_order_id);
            let has_effect = matches!(result, Ok(ActionEffect::Order(it)) if it.filled_lots > 0 || it.resting_lots > 0);
            let removed = unresolved.extract_if(range, |_, attempt| {
                attempt.has_ineffective_ack = true;
                has_effect || attempt.request_id == request.request_id
            });
            removed.for_each(drop);
        }
    }
}

/// Returns whether the order has neither filled nor rested.
fn is_ineffective(view: &OrderView) -> bool {
    let is_taker = matches!(view.order.time_in_force, TimeInForce::Ioc | TimeInForce::Fok);
    view.status == OrderStatus::Rejected || (is_taker && view.filled_lots == 0)
}

impl Client {
    /// Returns what f + 1 matchers report. `None` is definite for a request of the position's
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

    /// Like [`Self::get_order`], but returns `None` only once the log's time has reached that of the
    /// call, and fails with `OrderOutcomeUnknown` if the matchers may have forgotten the order.
    /// After a request with an unknown outcome, it returns no earlier closed order with the same ID.
    pub async fn find_order(
        &self,
        account: AccountId,
        client_order_id: ClientOrderId,
    ) -> Result<Option<OrderView>, ClientError> {
        let (range, called_at) = (get_attempt_range(account, client_order_id), Instant::now());
        let unresolved = &self.directory.order_lookups.unresolved;
        let attempts = Vec::from_iter(unresolved.lock().range(range.clone()).map(|(_, it)| *it));
        let min_time = attempts.last().map_or(self.get_log_time(), |it| it.expires_at.next());
        let poll = async {
            loop {
                let (position, order) = self.get_order(account, client_order_id).await?;
                let is_final = position.log_time >= min_time;
                if let (Some(_), Some(last_attempt)) = (order, attempts.last()) {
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
        let is_earlier_order = match &order {
            Some(view) => {
                self.is_earlier_order(account, position.log_height, view, &attempts).await?
            }
            None => false,
        };
        let order = order.filter(|_| !is_earlier_order);
        // A retry that did nothing does not show what a forgotten first attempt did.
        let has_retry = attempts.len() > 1 || attempts.iter().any(|it| it.has_ineffective_ack);
        if order.is_none_or(|view| has_retry && is_ineffective(&view)) {
            let first_attempt =
                attempts.iter().min_by_key(|it| (it.book_generation, it.expires_at));
            self.check_absence(position, first_attempt.copied(), called_at.elapsed()).await?;
        }
        // The next lookup would also find the earlier order.
        if !is_earlier_order {
            unresolved.lock().extract_if(range, |_, _| true).for_each(drop);
        }
        Ok(order)
    }

    /// Returns whether `view` is a closed order, and no request in `attempts` has executed. It fails
    /// if some have executed, but none of them has placed `view`.
    async fn is_earlier_order(
        &self,
        account: AccountId,
        log_height: BlockHeight,
        view: &OrderView,
        attempts: &[RequestValidity],
    ) -> Result<bool, ClientError> {
        let mut has_executed = attempts.iter().any(|it| it.has_ineffective_ack);
        if view.status == OrderStatus::Resting
            || attempts.is_empty()
            || (has_executed && is_ineffective(view))
        {
            return Ok(false);
        }
        for attempt in attempts.iter().rev() {
            let execution = self.read_execution(account, log_height, *attempt).await?;
            if execution.may_have_placed(view) {
                return Ok(false);
            }
            has_executed |= execution != Execution::Absent;
        }
        let reason = "its request executed, but the matchers show another order with its ID";
        if has_executed { Err(ClientError::OrderOutcomeUnknown { reason }) } else { Ok(true) }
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
                    ack.results.get(request.action_index).copied(),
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
            let ledger = match_response!(response, Response::Ledger(ledger) => ledger)?;
            ledger
                .find_generation_start(generation)
                .ok_or_else(|| ClientError::NotFound(description.clone()))
        };
        let query = Query::GetLedger { min_height: BlockHeight(0) };
        let heights = self.directory.read_confirmed(Tier::OrderLog, query, parse, |a, b| a == b);
        let mut blocks = self.stream_blocks(heights.await?[0]);
        let block = self.run_with_timeout(description, blocks.recv()).await?;
        let timestamp = block.block.get_header().timestamp;
        *cache.lock() = Some((generation, timestamp));
        Ok(timestamp)
    }
}
