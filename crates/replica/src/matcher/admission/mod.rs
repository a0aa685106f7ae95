//! Decides when this matcher's requests may enter the order log; see `docs/limits.md`.
//!
//! While the pipeline has room, a request enters at once, in constant time. Otherwise it waits in
//! a fair queue. Accounts above their allowance share a small, paced window of their own, so they never
//! fill the pipeline. Cancels pass the queue, in a window of their own that leaves the orders half of
//! theirs. Without a session, a cancel never passes a request of its own flow that names the same order.
//! See `journal/overload-control.md`.

mod cancels;
mod deferred;
mod delay_target;
mod excess_pace;
mod inspection;
mod meter;
mod order_pace;
#[cfg(test)]
mod overload_tests;
mod queue;
mod recent_orders;
mod replay_flood;
#[cfg(test)]
mod tests;
mod window;

use std::{collections::VecDeque, sync::Arc};

use bexley_ledger::{AllowanceMultipliers, Families};
use bexley_matching::PayloadUsage;
use bexley_types::{
    AccountId, Action, MAX_ALLOWANCE_DEFICIT_US, MILLISECOND_US, MonotonicTime, RequestError,
    RequestResult, SECOND_US, SessionHeader, SignedRequest, Timestamp,
};

pub(super) use self::deferred::DeferredRequests;
pub(crate) use self::inspection::Inspection;
use self::{
    cancels::{CLAIM_LIFETIME_US, CancelClaims},
    delay_target::Bottleneck,
    excess_pace::ExcessPace,
    meter::UsageMeter,
    order_pace::OrderPace,
    queue::FairQueue,
    recent_orders::RecentOrders,
    replay_flood::ReplayFloodDetector,
    window::Window,
};
use super::backpressure::RateLimit;
use crate::Caller;

/// Cancels of accounts within their allowance need no look at the book below this many windows.
const CANCEL_WINDOW_COUNT: usize = 2;
/// The further room for the cancels of accounts with a large allowance.
const MAX_CANCEL_OVERFLOW_WORK: usize = 16_384;
/// Even a cancel that can remove an order waits above this.
const MAX_PIPELINE_WORK: usize = 32_768;
/// A block's results release thousands of orders at once, whose signature checks take several rounds. A
/// session's cancel passes this many, which one round takes.
const MIN_PASSED_REQUEST_COUNT: usize = 512;
/// The window of the accounts above their allowance.
const EXCESS_WINDOW_WORK: usize = 1_024;
/// What a request's signature check adds to its work in that window.
const SIGNATURE_WORK: usize = 3;
/// More than one of 12 matchers gets in a second with 230,000 actions.
const MAX_NORMAL_QUEUE_WORK: usize = 32_768;
/// Fits one account's 10,000 open orders.
const MAX_EXCESS_QUEUE_WORK: usize = 16_384;
/// Below the SDK's timeout, after which it would leave this matcher.
const MAX_WAIT_US: u64 = 1_500 * MILLISECOND_US;
/// A queue that has not drained for this long only adds latency, so it keeps `SUSTAINED_WINDOW_COUNT`.
const MAX_BURST_US: u64 = 2 * SECOND_US;
/// More than the SDK keeps unanswered, so that it refuses the excess itself.
const SUSTAINED_WINDOW_COUNT: usize = 4;
/// Without a result for this long, the log is stalled and not overloaded. It is above a view timeout.
const MIN_STALL_US: u64 = 350 * MILLISECOND_US;
/// A sustained overload ends once no request has been refused for this long.
const OVERLOAD_MEMORY_US: u64 = SECOND_US;
pub(super) const EXPIRY_INTERVAL_US: u64 = 50 * MILLISECOND_US;
/// The time in which the excess lane's queue usually drains.
const EXCESS_RETRY_DELAY_US: u64 = SECOND_US;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    /// The account is within its allowance.
    Normal,
    Excess,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct FlowKey {
    connection_id: u64,
    account: AccountId,
}

/// The work that requests have in each window of the pipeline.
#[derive(Clone, Copy, Default)]
pub(super) struct PipelineWork {
    normal: usize,
    excess: usize,
    /// The cancels that passed the queue, and the requests that they took along.
    cancel: usize,
    /// The part of `cancel` that exceeds the cancels' window, by `covers_cancel_overflow`.
    cancel_overflow: usize,
}

impl PipelineWork {
    fn get_unpaced_work(self) -> usize {
        self.normal + self.cancel
    }

    pub fn add_work(&mut self, other: Self) {
        self.normal += other.normal;
        self.excess += other.excess;
        self.cancel += other.cancel;
        self.cancel_overflow += other.cancel_overflow;
    }

    fn subtract_work(&mut self, other: Self) {
        self.normal -= other.normal;
        self.excess -= other.excess;
        self.cancel -= other.cancel;
        self.cancel_overflow -= other.cancel_overflow;
    }
}

pub(super) struct WaitingRequest {
    pub caller: Caller,
    pub signed: SignedRequest,
    /// The requests of its account that must enter a batch first.
    pub predecessor_ids: Vec<u64>,
    /// See `compute_unacked_attempt_marker`.
    pub has_unacked_attempt: bool,
    pub received_at: MonotonicTime,
    pub released_at: MonotonicTime,
    /// Set by the release.
    pub pipeline_work: PipelineWork,
    inspection: Option<Box<Inspection>>,
}

impl WaitingRequest {
    pub fn new(now: MonotonicTime, caller: Caller, signed: SignedRequest) -> Self {
        let pipeline_work = PipelineWork::default();
        Self {
            caller,
            signed,
            predecessor_ids: Vec::new(),
            has_unacked_attempt: false,
            received_at: now,
            released_at: now,
            pipeline_work,
            inspection: None,
        }
    }

    pub fn count_actions(&self) -> usize {
        self.signed.request.get_actions().len()
    }

    /// A session's cancel needs no position in its flow, because the engine orders it.
    pub fn is_unordered_cancel(&self) -> bool {
        let request = &self.signed.request;
        self.predecessor_ids.is_empty()
            && request.get_session().is_some()
            && request.is_cancel_only()
    }

    /// Returns whether this is a cancel that may supersede an order which another matcher still holds.
    fn may_supersede_order(&self) -> bool {
        let request = &self.signed.request;
        let is_covering = |action: &Action, header: &SessionHeader| match action {
            Action::Cancel { .. } | Action::CancelAll { .. } => header.floor < header.sequence,
            action => *action == Action::FenceAccount,
        };
        request.is_cancel_only()
            && request.get_session().is_some_and(|header| {
                request.get_actions().iter().any(|action| is_covering(action, header))
            })
    }

    fn estimate_work(&self) -> usize {
        self.signed.request.estimate_work() as usize
    }

    fn get_flow_key(&self) -> FlowKey {
        FlowKey { connection_id: self.caller.connection_id, account: self.signed.request.account }
    }
}

#[derive(Default)]
pub(super) struct Admission {
    /// The requests of the next batches.
    pub released: VecDeque<WaitingRequest>,
    /// The cancels that `advance_cancels` will put before `released`, which is not empty meanwhile.
    passing_cancels: Vec<WaitingRequest>,
    /// The refusals, and the acks of retries, to send.
    pub answered: Vec<(Caller, RequestResult)>,
    meter: UsageMeter,
    queue: FairQueue,
    claims: CancelClaims,
    recent_orders: RecentOrders,
    window: Window,
    /// The work that is released and has no result.
    pipeline: PipelineWork,
    /// Since when the normal lane has had a queue, or the end of the last stall if that is later.
    backlogged_at: Option<MonotonicTime>,
    /// The later of the last result and the last time with an empty pipeline.
    progress_at: MonotonicTime,
    /// The last time at which the log was seen stalled. Earlier waiting causes no refusal.
    stalled_at: MonotonicTime,
    overloaded_until: MonotonicTime,
    excess_pace: ExcessPace,
    order_pace: OrderPace,
    is_settlement_backlogged: bool,
    replay_flood: ReplayFloodDetector,
}

impl Admission {
    pub fn prefetch_account(&self, account: AccountId) {
        self.meter.prefetch_account(account);
    }

    /// Returns whether the engine must see a valid request first: to find the orders that it
    /// removes, or to answer it as a retry, if it would be refused or retries flood the log.
    pub fn needs_inspection(&self, now: MonotonicTime, waiting: &WaitingRequest) -> bool {
        let request = &waiting.signed.request;
        self.replay_flood.is_flooded(now)
            || self.meter.get_standing(request.account).find_refusal_us().is_some()
            || (request.is_cancel_only() && !self.trusts_cancel(waiting, self.select_lane(waiting)))
    }

    fn select_lane(&self, waiting: &WaitingRequest) -> Lane {
        let key = waiting.get_flow_key();
        let queued_work =
            if waiting.is_unordered_cancel() { 0 } else { self.queue.get_flow_work(key) };
        self.meter.get_standing(key.account).select_lane(queued_work + waiting.estimate_work())
    }

    /// A cancel's order may still be in the pipeline, or may have just filled.
    fn trusts_cancel(&self, waiting: &WaitingRequest, lane: Lane) -> bool {
        lane == Lane::Normal && (self.has_cancel_capacity() || self.covers_cancel_overflow(waiting))
    }

    /// Returns whether the account's allowance could pay for all cancels in the pipeline. A large maker's
    /// cancels alone can exceed their window, and its flow is the first that a full queue refuses.
    fn covers_cancel_overflow(&self, waiting: &WaitingRequest) -> bool {
        let standing = self.meter.get_standing(waiting.signed.request.account);
        waiting.is_unordered_cancel()
            && self.pipeline.cancel_overflow < MAX_CANCEL_OVERFLOW_WORK
            && self.pipeline.get_unpaced_work() < MAX_PIPELINE_WORK
            && standing.select_lane(self.pipeline.cancel + waiting.estimate_work()) == Lane::Normal
    }

    /// Releases, queues or answers a request that is valid or inspected. Returns it if it must be
    /// offered again after an inspection.
    pub fn add_request(
        &mut self,
        now: MonotonicTime,
        mut waiting: WaitingRequest,
    ) -> Option<WaitingRequest> {
        let Some(inspection) = &waiting.inspection else {
            if self.needs_inspection(now, &waiting) {
                return Some(waiting);
            }
            self.schedule_request(now, waiting, false);
            return None;
        };
        let needs_record = waiting.has_unacked_attempt && inspection.is_refusal_recordable;
        if let Some(result) = inspection.verdict.clone().transpose().filter(|_| !needs_record) {
            self.answered.push((waiting.caller, result));
        } else if inspection.may_expire && self.replay_flood.is_flooded(now) {
            self.answered.push((waiting.caller, Err(RequestError::Overloaded)));
        } else {
            let is_effective_cancel = waiting.signed.request.is_cancel_only()
                && self.pipeline.get_unpaced_work() < MAX_PIPELINE_WORK
                && self.claims.claim_priority(now, &mut waiting);
            self.schedule_request(now, waiting, is_effective_cancel);
        }
        None
    }

    /// `waiting` is released, and its signature is valid.
    pub fn confirm_claims(&mut self, now: MonotonicTime, waiting: &WaitingRequest) {
        self.claims.confirm_claims(now, waiting);
    }

    /// Such a request is never refused for its account's allowance.
    fn may_only_remove_orders(&self, waiting: &WaitingRequest) -> bool {
        waiting.signed.request.is_cancel_only()
            && (waiting.inspection.as_ref().is_none_or(|it| it.removals.contains(&true))
                || self.recent_orders.has_target_of(waiting))
    }

    fn is_cancel_of_queued_order(&self, waiting: &WaitingRequest) -> bool {
        waiting.signed.request.is_cancel_only()
            && self.queue.find_last_predecessor(waiting).is_some()
    }

    /// Any client can claim `has_unacked_attempt`, so it only doubles the limit on the deficit.
    fn check_deficit(&self, waiting: &WaitingRequest) -> Result<(), RequestError> {
        let standing = self.meter.get_standing(waiting.signed.request.account);
        let tolerance_us = if waiting.has_unacked_attempt { MAX_ALLOWANCE_DEFICIT_US } else { 0 };
        match standing.find_refusal_us() {
            Some(retry_after_us)
                if retry_after_us > tolerance_us && !self.may_only_remove_orders(waiting) =>
            {
                // Such a cancel gets priority once the account's previous claim has ended.
                let retry_after_us = match waiting.may_supersede_order() {
                    true => retry_after_us.min(CLAIM_LIFETIME_US),
                    false => retry_after_us,
                };
                Err(RequestError::AllowanceExceeded { retry_after_us })
            }
            _ => Ok(()),
        }
    }

    /// With `is_effective_cancel`, `CancelClaims` has given the request priority.
    fn schedule_request(
        &mut self,
        now: MonotonicTime,
        waiting: WaitingRequest,
        is_effective_cancel: bool,
    ) {
        let (key, lane) = (waiting.get_flow_key(), self.select_lane(&waiting));
        if is_effective_cancel
            || (waiting.signed.request.is_cancel_only() && self.trusts_cancel(&waiting, lane))
        {
            self.add_cancel(now, waiting, lane);
        } else if let Err(error) = self.check_deficit(&waiting)
            && !self.is_cancel_of_queued_order(&waiting)
        {
            self.answered.push((waiting.caller, Err(error)));
        } else if self.queue.get_flow_work(key) == 0
            && self.queue.get_lane_work(lane) == 0
            && self.has_capacity(now, lane)
        {
            self.release_request(now, waiting, lane);
        } else {
            self.queue_request(now, waiting);
        }
    }

    /// The requests that the cancel must follow enter with it if there is room. Otherwise they are
    /// refused, or else a cancel would be a way around the queue. Its client cannot give up a request
    /// with an unacked attempt, so the cancel then waits behind that one.
    fn add_cancel(&mut self, now: MonotonicTime, cancel: WaitingRequest, lane: Lane) {
        if let Some(last_sequence) = self.queue.find_last_predecessor(&cancel) {
            let is_refused = lane == Lane::Excess
                || (self.is_overload_sustained(now)
                    && self.pipeline.get_unpaced_work() >= self.window.get_size() * 3 / 2);
            let key = cancel.get_flow_key();
            while is_refused || self.has_cancel_capacity() {
                if is_refused && self.queue.get_oldest(key).is_some_and(|it| it.has_unacked_attempt)
                {
                    break;
                }
                match self.queue.pop_oldest(&self.meter, key, last_sequence) {
                    Some(waiting) if is_refused => self.refuse_queued(&waiting, lane),
                    Some(waiting) => self.release_as_cancel(now, waiting),
                    None => break,
                }
            }
            if self.queue.find_last_predecessor(&cancel).is_some() {
                return self.queue_request(now, cancel);
            }
        }
        self.release_as_cancel(now, cancel);
    }

    fn queue_request(&mut self, now: MonotonicTime, waiting: WaitingRequest) {
        self.queue.push_request(&self.meter, waiting);
        self.trim_queue(now);
        self.release_queued(now);
    }

    /// Refuses the newest requests of the last flows, until each lane is within its limit.
    fn trim_queue(&mut self, now: MonotonicTime) {
        let is_sustained = self.is_overload_sustained(now);
        let sustained_work = SUSTAINED_WINDOW_COUNT * self.window.get_size();
        for (lane, burst_work, sustained_work) in [
            (Lane::Normal, MAX_NORMAL_QUEUE_WORK, sustained_work),
            (Lane::Excess, MAX_EXCESS_QUEUE_WORK, EXCESS_WINDOW_WORK),
        ] {
            let max_work = if is_sustained { sustained_work.min(burst_work) } else { burst_work };
            while self.queue.get_lane_work(lane) > max_work
                && let Some(last) = self.queue.pop_last(&self.meter, lane)
            {
                self.refuse_queued(&last, lane);
                if is_sustained && lane == Lane::Normal {
                    self.overloaded_until = now.add_us(OVERLOAD_MEMORY_US);
                }
            }
        }
    }

    fn refuse_queued(&mut self, waiting: &WaitingRequest, lane: Lane) {
        let error = match lane == Lane::Normal
            || self.may_only_remove_orders(waiting)
            || self.is_cancel_of_queued_order(waiting)
        {
            true => RequestError::Overloaded,
            false => RequestError::AllowanceExceeded { retry_after_us: EXCESS_RETRY_DELAY_US },
        };
        self.answered.push((waiting.caller, Err(error)));
    }

    /// Refusals make clients back off, which empties the queue for a moment.
    fn is_overload_sustained(&self, now: MonotonicTime) -> bool {
        now < self.overloaded_until
            || self.backlogged_at.is_some_and(|at| now.get_us_since(at) >= MAX_BURST_US)
    }

    fn has_capacity(&self, now: MonotonicTime, lane: Lane) -> bool {
        self.order_pace.permits_release(now)
            && (lane == Lane::Normal || now >= self.excess_pace.get_next_release_time())
            && self.has_window_capacity(now, lane)
    }

    fn has_window_capacity(&self, now: MonotonicTime, lane: Lane) -> bool {
        let (pipeline, queued_work) = (self.pipeline, self.queue.get_lane_work(Lane::Normal));
        match lane {
            Lane::Normal => {
                let window = match self.is_overload_sustained(now) {
                    true => self.window.get_size(),
                    false => self.window.get_order_burst_size(),
                };
                pipeline.normal + pipeline.cancel.min(window / 2) < window
            }
            Lane::Excess => queued_work == 0 && pipeline.excess < EXCESS_WINDOW_WORK,
        }
    }

    fn has_cancel_capacity(&self) -> bool {
        self.pipeline.cancel - self.pipeline.cancel_overflow
            < CANCEL_WINDOW_COUNT * self.window.get_burst_size()
            && self.pipeline.get_unpaced_work() < MAX_PIPELINE_WORK
    }

    fn release_request(&mut self, now: MonotonicTime, waiting: WaitingRequest, lane: Lane) {
        let work = waiting.estimate_work();
        let pipeline_work = match lane {
            Lane::Normal => PipelineWork { normal: work, ..Default::default() },
            Lane::Excess => PipelineWork { excess: work + SIGNATURE_WORK, ..Default::default() },
        };
        self.order_pace.record_release(now, work);
        if lane == Lane::Excess {
            self.excess_pace.record_release(now, pipeline_work.excess);
            self.recent_orders.add_request(now, &waiting);
        }
        self.enter_pipeline(now, waiting, pipeline_work);
    }

    fn release_as_cancel(&mut self, now: MonotonicTime, waiting: WaitingRequest) {
        let cancel = waiting.estimate_work();
        let is_overflow = !self.has_cancel_capacity() && self.covers_cancel_overflow(&waiting);
        let cancel_overflow = if is_overflow { cancel } else { 0 };
        let pipeline_work = PipelineWork { cancel, cancel_overflow, ..Default::default() };
        self.enter_pipeline(now, waiting, pipeline_work);
    }

    fn enter_pipeline(
        &mut self,
        now: MonotonicTime,
        waiting: WaitingRequest,
        pipeline_work: PipelineWork,
    ) {
        if self.pipeline.get_unpaced_work() + self.pipeline.excess == 0 {
            self.progress_at = now;
        }
        self.pipeline.add_work(pipeline_work);
        let waiting = WaitingRequest { released_at: now, pipeline_work, ..waiting };
        match self.released.len() >= MIN_PASSED_REQUEST_COUNT && waiting.is_unordered_cancel() {
            true => self.passing_cancels.push(waiting),
            false => self.released.push_back(waiting),
        }
    }

    /// Precedes each removal from `released`.
    pub fn advance_cancels(&mut self) {
        self.passing_cancels.drain(..).rev().for_each(|cancel| self.released.push_front(cancel));
    }

    /// Releases the queued requests that fit. An account may have used its allowance meanwhile.
    pub fn release_queued(&mut self, now: MonotonicTime) {
        while let Some((lane, key)) = self.queue.find_first_flow(&self.meter)
            && self.has_capacity(now, lane)
            && let Some(waiting) = self.queue.pop_oldest(&self.meter, key, u64::MAX)
        {
            match self.check_deficit(&waiting) {
                Err(error) => self.answered.push((waiting.caller, Err(error))),
                Ok(()) => self.release_request(now, waiting, lane),
            }
        }
        let is_backlogged = self.queue.get_lane_work(Lane::Normal) > 0;
        self.backlogged_at = is_backlogged.then(|| self.backlogged_at.unwrap_or(now));
    }

    /// Returns when `release_queued` must run next, if a request waits only for time to pass.
    pub fn find_release_time(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        let lane = [Lane::Normal, Lane::Excess].into_iter().find(|lane| {
            self.queue.get_lane_work(*lane) > 0 && self.has_window_capacity(now, *lane)
        })?;
        let excess_time = (lane == Lane::Excess).then(|| self.excess_pace.get_next_release_time());
        excess_time.max(self.order_pace.find_release_time())
    }

    /// Follows each update of `Backpressure`.
    pub fn set_rate_limit(&mut self, now: MonotonicTime, limit: Option<RateLimit>) {
        let was_throttled = self.is_throttled(now);
        self.order_pace.set_limit(now, limit, self.window.matcher_count);
        if was_throttled {
            self.release_queued(now);
        }
    }

    /// Returns whether orders wait for the rate limit, and not for the window.
    pub fn is_throttled(&self, now: MonotonicTime) -> bool {
        self.order_pace.has_limit() && self.find_release_time(now).is_some()
    }

    pub fn has_queue(&self) -> bool {
        [Lane::Normal, Lane::Excess].into_iter().any(|lane| self.queue.get_lane_work(lane) > 0)
    }

    /// Refuses each flow whose oldest request has waited too long for a running log. Its later
    /// requests would execute out of order.
    pub fn expire_requests(&mut self, now: MonotonicTime) {
        self.detect_stall(now);
        self.queue.refresh_ranks(&self.meter);
        let is_overdue =
            |at: MonotonicTime| now.get_us_since(at.max(self.stalled_at)) > MAX_WAIT_US;
        self.refuse_flows(self.queue.list_overdue_flows(is_overdue));
        self.trim_queue(now);
        self.release_queued(now);
    }

    /// Refuses the queue if settlement becomes backlogged under a rate limit. Its orders would reach the log
    /// too late, and fail there.
    pub fn set_settlement_backlog(&mut self, is_backlogged: bool) {
        let was_backlogged = std::mem::replace(&mut self.is_settlement_backlogged, is_backlogged);
        if is_backlogged && !was_backlogged && self.order_pace.has_limit() {
            self.refuse_flows(self.queue.list_overdue_flows(|_| true));
        }
    }

    fn refuse_flows(&mut self, flows: Vec<(FlowKey, Lane)>) {
        for (key, lane) in flows {
            while let Some(waiting) = self.queue.pop_oldest(&self.meter, key, u64::MAX) {
                self.refuse_queued(&waiting, lane);
            }
        }
    }

    /// A stall is no overload, whichever matcher's disk or link causes it. The log then has time to
    /// execute more in each block, so the window grows before the first slow block has ended.
    fn detect_stall(&mut self, now: MonotonicTime) {
        let stall_us = now.get_us_since(self.progress_at);
        if stall_us >= MIN_STALL_US && self.pipeline.get_unpaced_work() + self.pipeline.excess > 0 {
            self.stalled_at = now;
            self.backlogged_at = self.backlogged_at.map(|_| now);
            self.window.record_stall(stall_us);
        }
    }

    /// Follows each poll. `are_processors_busy` holds until the next one.
    pub fn record_utilization(&mut self, now: MonotonicTime, are_processors_busy: bool) {
        let is_stalled = now.get_us_since(self.progress_at) >= MIN_STALL_US;
        let bottleneck = if self.queue.get_lane_work(Lane::Normal) == 0 || is_stalled {
            Bottleneck::None
        } else if are_processors_busy || self.is_throttled(now) {
            Bottleneck::Processors
        } else {
            Bottleneck::Window
        };
        self.window.delay_target.record_bottleneck(now, bottleneck);
    }

    /// Returns how much longer than usual the window lets a batch take.
    pub fn get_delay_increase_us(&self) -> u64 {
        self.window.delay_target.get_increase_us()
    }

    /// Follows the engine's ledger.
    pub fn refresh_accounts(
        &mut self,
        account_count: u32,
        multipliers: &Arc<AllowanceMultipliers>,
        families: &Families,
    ) {
        self.meter.refresh_accounts(account_count, multipliers, families);
    }

    pub fn set_matcher_count(&mut self, matcher_count: usize) {
        self.window.matcher_count = matcher_count;
    }

    pub fn advance_time(&mut self, log_time: Timestamp) {
        self.meter.advance_time(log_time);
    }

    /// Charges for one executed payload, of this matcher if `is_own` and else of another.
    pub fn record_usage(&mut self, now: MonotonicTime, usage: &PayloadUsage, is_own: bool) {
        self.recent_orders.remove_expired(now);
        let excess_work = self.meter.record_usage(usage);
        if !is_own {
            self.excess_pace.record_foreign_work(now, excess_work);
        }
        let unexecuted_count = usage.unexecuted_action_count as u64;
        self.replay_flood.record_actions(now, usage.charges.len() as u64, unexecuted_count);
    }

    /// Adapts the window to a batch that executed `latency_us` after its release.
    pub fn record_batch(&mut self, now: MonotonicTime, latency_us: u64, work: PipelineWork) {
        self.progress_at = now;
        self.window.record_batch(
            now,
            latency_us,
            work.get_unpaced_work(),
            self.pipeline.get_unpaced_work(),
        );
    }

    /// Takes `work` out of the pipeline, and releases the queued requests that fit.
    pub fn finish_work(&mut self, now: MonotonicTime, work: PipelineWork) {
        self.pipeline.subtract_work(work);
        self.release_queued(now);
    }

    /// Removes the requests that are in no batch.
    pub fn take_requests(&mut self) -> impl Iterator<Item = WaitingRequest> + use<> {
        self.advance_cancels();
        let released = std::mem::take(&mut self.released);
        released.iter().for_each(|waiting| self.pipeline.subtract_work(waiting.pipeline_work));
        self.backlogged_at = None;
        released.into_iter().chain(std::mem::take(&mut self.queue).into_requests())
    }
}
