//! Looks an order up. The matchers keep a closed order only for `result_retention_us` after its
//! request's `expires_at`, and only within its generation, so they can lack one that executed.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use bexley_types::{
    AccountId, Action, ActionEffect, ActionResult, BlockHeight, BookGeneration, ClientOrderId,
    Ed25519PublicKey, MAX_REQUEST_LIFETIME_US, MarketId, Request, RequestAck, Tier, Timestamp,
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

/// A request's `book_generation` and `expires_at`.
type Expiry = (BookGeneration, Timestamp);

/// A request for one order that ended without a known outcome.
#[derive(Clone, Copy)]
struct RequestValidity {
    request_id: u64,
    public_key: Ed25519PublicKey,
    book_generation: BookGeneration,
    expires_at: Timestamp,
    /// The index of the order among the request's actions, or `None` if it only amends or cancels it.
    action_index: Option<usize>,
    /// The result of a later request for the order, in which it neither filled nor rested.
    retry_result: Option<ActionResult>,
}

/// What the matchers' retained results show about a request for one order.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Execution {
    /// With the result of its `Place`, or if it has none, that of any action that succeeded.
    At(BlockHeight, Option<ActionResult>),
    Absent,
    Unknown,
}

#[derive(Default)]
struct UnansweredOrders {
    attempts: BTreeMap<AttemptKey, RequestValidity>,
    earlier_orders: BTreeMap<(AccountId, ClientOrderId), EarlierOrder>,
}

/// A closed order that a lookup excluded, because no attempt with its ID had executed.
#[derive(Clone, Copy)]
struct EarlierOrder {
    view: OrderView,
    /// After it, an equal order is likely enough to be a later one of another client.
    excluded_until: Timestamp,
}

#[derive(Default)]
pub(crate) struct OrderLookups {
    unanswered: Mutex<UnansweredOrders>,
    /// The last expiry of the unanswered cancel-alls, by account and market.
    cancel_alls: Mutex<BTreeMap<(AccountId, Option<MarketId>), Expiry>>,
    /// The timestamp of the settlement block that started a generation.
    generation_start: Mutex<Option<(BookGeneration, Timestamp)>>,
}

fn get_attempt_range(account: AccountId, id: ClientOrderId) -> RangeInclusive<AttemptKey> {
    (account, id, Timestamp(0), 0)..=(account, id, Timestamp(u64::MAX), u64::MAX)
}

/// Returns whether the order has filled or rested.
fn has_effect(result: &ActionResult) -> bool {
    matches!(result, Ok(ActionEffect::Order(it)) if it.filled_lots > 0 || it.resting_lots > 0)
}

/// Returns whether a `Place` with `result` may have left the closed order `view`.
fn may_have_placed(result: &ActionResult, view: &OrderView) -> bool {
    match result {
        Ok(ActionEffect::Order(effect)) => {
            effect.resting_lots > 0 || effect.filled_lots == view.filled_lots
        }
        _ => view.status == OrderStatus::Rejected,
    }
}

impl OrderLookups {
    pub fn record_unknown_outcome(&self, request: &Request) {
        let Request { account, request_id, public_key, book_generation, expires_at, .. } = *request;
        let attempts = &mut self.unanswered.lock().attempts;
        if attempts.len() >= MAX_UNRESOLVED_ORDER_COUNT {
            let mut times: Vec<_> = attempts.values().map(|it| it.expires_at).collect();
            let median = *times.select_nth_unstable(attempts.len() / 2).1;
            attempts.retain(|_, validity| validity.expires_at > median);
        }
        for (index, action) in request.get_actions().iter().enumerate() {
            if let Action::CancelAll { market } = *action {
                let mut cancel_alls = self.cancel_alls.lock();
                if cancel_alls.len() >= MAX_UNRESOLVED_ORDER_COUNT {
                    cancel_alls.pop_first();
                }
                let expiry = (book_generation, expires_at);
                let last_expiry = cancel_alls.entry((account, market)).or_insert(expiry);
                *last_expiry = expiry.max(*last_expiry);
            }
            let Some((id, _)) = action.get_order_key() else { continue };
            let validity =
                attempts.entry((account, id, expires_at, request_id)).or_insert(RequestValidity {
                    request_id,
                    public_key,
                    book_generation,
                    expires_at,
                    action_index: None,
                    retry_result: None,
                });
            if let Action::Place(_) = action {
                validity.action_index = Some(index);
            }
        }
    }

    /// An order that has filled or rests supersedes the attempts with its ID before `request`.
    pub fn record_ack(&self, request: &Request, ack: &RequestAck) {
        let UnansweredOrders { attempts, earlier_orders } = &mut *self.unanswered.lock();
        if attempts.is_empty() && earlier_orders.is_empty() {
            return;
        }
        for (action, result) in request.get_actions().iter().zip(&ack.results) {
            let Some((id, _)) = action.get_order_key() else { continue };
            let range = get_attempt_range(request.account, id);
            if !matches!(action, Action::Place(_)) {
                let is_acked =
                    |_: &_, it: &mut RequestValidity| it.request_id == request.request_id;
                attempts.extract_if(range, is_acked).for_each(drop);
                continue;
            }
            earlier_orders.remove(&(request.account, id));
            let key = (request.account, id, request.expires_at, request.request_id);
            let range = if attempts.contains_key(&key) { *range.start()..=key } else { range };
            let removed = attempts.extract_if(range, |_, attempt| {
                // A rejection does not replace the record of an accepted order.
                attempt.retry_result = attempt.retry_result.filter(Result::is_ok).or(Some(*result));
                has_effect(result) || attempt.request_id == request.request_id
            });
            removed.for_each(drop);
        }
    }

    /// Returns the attempts of an order by ascending `expires_at`, and its excluded earlier order.
    fn list_attempts(
        &self,
        (account, id): (AccountId, ClientOrderId),
    ) -> (Vec<RequestValidity>, Option<EarlierOrder>) {
        let UnansweredOrders { attempts, earlier_orders } = &*self.unanswered.lock();
        let attempts = attempts.range(get_attempt_range(account, id)).map(|(_, it)| *it);
        (attempts.collect(), earlier_orders.get(&(account, id)).copied())
    }

    /// Returns the last expiry of the account's unanswered cancel-alls that cover `market`.
    fn find_cancel_all_expiry(&self, account: AccountId, market: MarketId) -> Option<Expiry> {
        let cancel_alls = self.cancel_alls.lock();
        [None, Some(market)].iter().filter_map(|it| cancel_alls.get(&(account, *it))).max().copied()
    }

    /// Replaces the `decided` attempts by `earlier_order`, which the next lookup would also find.
    fn record_decision(
        &self,
        (account, id): (AccountId, ClientOrderId),
        decided: &[RequestValidity],
        earlier_order: Option<EarlierOrder>,
    ) {
        let UnansweredOrders { attempts, earlier_orders } = &mut *self.unanswered.lock();
        let remove =
            |it: &RequestValidity| attempts.remove(&(account, id, it.expires_at, it.request_id));
        // An ack during the lookup may have superseded them, or placed an equal order.
        let is_current = decided.iter().filter_map(remove).filter(|it| it.retry_result.is_none());
        match (is_current.count(), earlier_order) {
            (0, Some(_)) => {}
            (_, Some(order)) => {
                if earlier_orders.len() >= MAX_UNRESOLVED_ORDER_COUNT {
                    earlier_orders.pop_first();
                }
                earlier_orders.insert((account, id), order);
            }
            (_, None) => _ = earlier_orders.remove(&(account, id)),
        }
    }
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
        let (key, called_at) = ((account, client_order_id), Instant::now());
        let (attempts, excluded_order) = self.directory.order_lookups.list_attempts(key);
        let min_time = attempts.last().map_or(self.get_log_time(), |it| it.expires_at.next());
        let poll = async {
            loop {
                let (position, order) = self.get_order(account, client_order_id).await?;
                let is_final = position.log_time >= min_time;
                let lookups = &self.directory.order_lookups;
                let has_live_cancel_all = (order.filter(|it| it.status == OrderStatus::Resting))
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
        if order.is_none() {
            let first_attempt =
                attempts.iter().min_by_key(|it| (it.book_generation, it.expires_at));
            self.check_absence(position, first_attempt.copied(), called_at.elapsed()).await?;
        }
        self.directory.order_lookups.record_decision(key, &attempts, earlier_order);
        Ok(order.filter(|_| earlier_order.is_none()))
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
        if view.status == OrderStatus::Resting {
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
