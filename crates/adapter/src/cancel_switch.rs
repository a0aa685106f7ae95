//! The dead-man's switch: the matchers cancel the account's orders unless the adapter renews it.
//!
//! It is set while the adapter has orders that can rest, and counts from the gateway's last answer.
//! A client's countdown can bring it forward. `schedule` decides, and this module does the I/O.

mod schedule;
#[cfg(test)]
mod tests;

use std::{convert::Infallible, time::Duration};

use bexley_client::ClientError;
use bexley_types::{Action, ActionError, BookGeneration, Timestamp};
use parking_lot::Mutex;
use schedule::{Renewal, RenewalInput, Schedule};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    error::{ApiError, ApiResult, Code},
    orders::OrderStore,
    state::{AdapterState, SharedState},
    time::get_time_us,
};

const SCHEDULE_KEY: &str = "cancel_schedule";
const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const ORDER_RETRY_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// For the end of a countdown, for which orders wait.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const POLLS_PER_TIMEOUT: u32 = 8;

pub struct CancelSwitch {
    timeout: Option<Duration>,
    /// Its holder submits, so that the matchers get the changes in order.
    schedule: Mutex<Schedule>,
    /// The outcome of the last renewal, for the order that waits for it.
    renewal_outcome: watch::Sender<ApiResult<()>>,
    /// Held for the whole of a client's call.
    countdown_lock: tokio::sync::Mutex<()>,
    /// This machine's time at the gateway's last healthy answer.
    last_answer_us: Mutex<u64>,
}

impl CancelSwitch {
    pub fn load(orders: &OrderStore, timeout: Option<Duration>) -> ApiResult<Self> {
        let stored: Option<Schedule> = orders.find_metadata(SCHEDULE_KEY)?;
        Ok(Self {
            timeout,
            schedule: stored.unwrap_or_default().into(),
            renewal_outcome: watch::Sender::new(Ok(())),
            countdown_lock: Default::default(),
            last_answer_us: get_time_us().into(),
        })
    }
}

pub async fn maintain_switch(state: SharedState) {
    loop {
        renew_switch(&state);
        sleep(CHECK_INTERVAL).await;
    }
}

/// Polls the gateway until it fails, and compares the matchers' schedule with the intended one.
pub async fn observe_switch(state: &AdapterState) -> ApiResult<Infallible> {
    let switch = &state.switch;
    let interval = switch.timeout.map_or(MAX_POLL_INTERVAL, |it| it / POLLS_PER_TIMEOUT);
    let interval_us = interval.min(MAX_POLL_INTERVAL).as_micros() as u64;
    loop {
        state.gateway.check_health().await?;
        let answer_us = get_time_us();
        *switch.last_answer_us.lock() = answer_us;
        if switch.schedule.lock().is_in_use() {
            let account = state.get_account(0).await?;
            let mut schedule = switch.schedule.lock();
            if schedule.apply_account(&account) {
                state.orders.set_metadata(SCHEDULE_KEY, &*schedule);
            }
        }
        loop {
            sleep(MIN_POLL_INTERVAL).await;
            let has_ended =
                switch.schedule.lock().has_countdown_ended(state.client.get_log_time().0);
            if has_ended || get_time_us().abs_diff(answer_us) >= interval_us {
                break;
            }
        }
    }
}

/// For an order that is stored and about to be submitted. Returns once the matchers of its
/// `book_generation` have acked a switch, with the earliest time at which that may fire.
pub async fn wait_for_switch(
    state: &SharedState,
    book_generation: BookGeneration,
    expires_at_us: u64,
) -> ApiResult<Option<u64>> {
    let mut outcomes = state.switch.renewal_outcome.subscribe();
    loop {
        let is_unblocked = renew_switch(state);
        if state.switch.timeout.is_none() {
            return Ok(None);
        }
        let trigger_us = state.switch.schedule.lock().get_acked_trigger_us(book_generation);
        let now_us = state.client.get_log_time().0;
        if is_unblocked && trigger_us > Some(now_us) {
            return Ok(trigger_us);
        }
        state.check_synced()?;
        if now_us >= expires_at_us {
            return Err(ApiError::for_receive_window());
        } else if state.client.get_book_generation() != book_generation {
            let message = "A forced rotation came first, and the order was not sent.";
            return Err(ApiError::new(Code::ServerBusy, message));
        }
        // The order is not sent, so an ambiguous error would misreport it.
        if timeout(ORDER_RETRY_INTERVAL, outcomes.changed()).await.is_ok()
            && let Err(error) = &*outcomes.borrow()
            && !error.is_ambiguous()
        {
            return Err(error.clone());
        }
    }
}

fn read_renewal_input(state: &AdapterState) -> RenewalInput {
    let timeout = state.switch.timeout.filter(|_| state.orders.has_own_quotes());
    let timeout_us = timeout.map(|timeout| timeout.as_micros() as u64);
    let last_answer_us = *state.switch.last_answer_us.lock();
    RenewalInput {
        now_us: state.client.get_log_time().0,
        timeout_us: timeout_us.unwrap_or(0),
        deadline_us: timeout_us.map(|us| state.compute_log_time_us(last_answer_us + us)),
        book_generation: state.client.get_book_generation(),
        is_synced: state.check_synced().is_ok(),
    }
}

/// Sets, renews or removes the switch if that is due. Returns `false` if that must wait.
fn renew_switch(state: &SharedState) -> bool {
    let mut schedule = state.switch.schedule.lock();
    let input = read_renewal_input(state);
    let renewal = schedule.plan_renewal(&input);
    if let Renewal::Submit { trigger_us } = renewal {
        let expires_at_us = state.compute_expiry_us(u64::MAX);
        let outcome = submit_trigger(state, &mut schedule, trigger_us, expires_at_us);
        let sender = state.switch.renewal_outcome.clone();
        tokio::spawn(async move { sender.send_replace(outcome.await) });
    }
    renewal != Renewal::Blocked
}

/// Returns once the matchers hold the countdown that ends at `end_us`. `None` removes it.
pub async fn set_countdown(
    state: SharedState,
    end_us: Option<u64>,
    expires_at_us: u64,
) -> ApiResult<()> {
    let _guard = state.switch.countdown_lock.lock().await;
    let (previous, outcome) = {
        let mut schedule = state.switch.schedule.lock();
        schedule.renew_with_countdown(&read_renewal_input(&state));
        let (previous, trigger_us) = schedule.start_countdown(end_us, expires_at_us);
        (previous, submit_trigger(&state, &mut schedule, trigger_us, expires_at_us))
    };
    let result = outcome.await;
    {
        let mut schedule = state.switch.schedule.lock();
        match &result {
            Ok(()) => schedule.confirm_countdown(),
            Err(error) if error.is_ambiguous() => {}
            Err(_) => schedule.revert_countdown(previous),
        }
        state.orders.set_metadata(SCHEDULE_KEY, &*schedule);
    }
    state.orders.sync_to_disk().await;
    result
}

/// Stores `schedule`, and queues the request now.
fn submit_trigger(
    state: &SharedState,
    schedule: &mut Schedule,
    trigger_us: Option<u64>,
    expires_at_us: u64,
) -> impl Future<Output = ApiResult<()>> + use<> {
    let book_generation = state.client.get_book_generation();
    let index = schedule.start_request(book_generation, trigger_us);
    state.orders.set_metadata(SCHEDULE_KEY, schedule);
    let action = Action::ScheduleCancelAll { trigger_at: trigger_us.map(Timestamp) };
    let outcome = state.submit_in_generation(action, expires_at_us, book_generation);
    let state = state.clone();
    async move {
        let mut result = outcome.await;
        if let Err(ClientError::Action(ActionError::TimeInPast)) = result {
            result = state.submit_action(Action::CancelAll { market: None }, expires_at_us).await;
        }
        if let Err(error) = &result {
            tracing::warn!(%error, "cannot change the cancel schedule");
        }
        state.switch.schedule.lock().finish_request(index, result.as_ref().ok().map(|ack| ack.0));
        Ok(result.map(drop)?)
    }
}
