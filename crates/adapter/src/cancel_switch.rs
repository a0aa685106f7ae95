//! The dead-man's switch: the matchers cancel the account's orders unless the adapter renews it.
//!
//! It is set while the adapter has orders that can rest, and renewed only while the adapter follows
//! a gateway. A client's countdown can bring it forward.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use bexley_client::ClientError;
use bexley_types::{Action, ActionError, Timestamp};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{task::JoinHandle, time::sleep};

use crate::{
    error::{ApiError, ApiResult, Code},
    orders::OrderStore,
    state::{SharedState, compute_expiry_us},
    time::get_time_us,
};

const SCHEDULE_KEY: &str = "cancel_schedule";
const RENEWALS_PER_TIMEOUT: u64 = 4;
const CHECK_INTERVAL: Duration = Duration::from_millis(200);

pub struct CancelSwitch {
    timeout_us: Option<u64>,
    /// Its holder submits, so that the matchers get the changes in order.
    schedule: Mutex<Schedule>,
}

/// Times are Unix microseconds.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Schedule {
    /// The end of the adapter's own timeout.
    adapter_deadline_us: Option<u64>,
    /// The end of a client's countdown.
    client_deadline_us: Option<u64>,
    /// Whether the matchers may hold another time, because a request failed.
    #[serde(skip)]
    is_uncertain: bool,
}

impl CancelSwitch {
    pub fn load(orders: &OrderStore, timeout: Option<Duration>) -> ApiResult<Self> {
        let stored: Option<Schedule> = orders.find_metadata(SCHEDULE_KEY)?;
        let mut schedule = stored.unwrap_or_default();
        schedule.is_uncertain = schedule.get_trigger_us().is_some();
        let timeout_us = timeout.map(|timeout| timeout.as_micros() as u64);
        Ok(Self { timeout_us, schedule: schedule.into() })
    }
}

impl Schedule {
    fn get_trigger_us(&self) -> Option<u64> {
        self.adapter_deadline_us.into_iter().chain(self.client_deadline_us).min()
    }
}

pub async fn maintain_switch(state: SharedState) {
    loop {
        if let Err(error) = renew_switch(&state) {
            tracing::warn!(%error, "cannot store the cancel schedule");
        }
        sleep(CHECK_INTERVAL).await;
    }
}

/// Sets, renews or removes the switch if that is due. A call between storing an order and submitting
/// it sets the switch before the order executes.
pub fn renew_switch(state: &SharedState) -> ApiResult<()> {
    let (mut schedule, now_us) = (state.switch.schedule.lock(), get_time_us());
    if state.check_synced().is_err() && schedule.adapter_deadline_us.is_some() {
        return Ok(());
    }
    // The matchers' clock may not have passed it yet, and a renewal would then undo the countdown.
    if let Some(deadline_us) = schedule.client_deadline_us.filter(|time_us| *time_us <= now_us) {
        if state.log_time_us.load(Relaxed) <= deadline_us {
            return Ok(());
        }
        (schedule.client_deadline_us, schedule.is_uncertain) = (None, true);
    }
    let timeout_us = state.switch.timeout_us.filter(|_| state.orders.has_own_quotes());
    let is_due = match (timeout_us, schedule.adapter_deadline_us) {
        (Some(timeout_us), Some(deadline_us)) => {
            now_us + timeout_us >= deadline_us + timeout_us / RENEWALS_PER_TIMEOUT
        }
        (timeout_us, deadline_us) => timeout_us.or(deadline_us).is_some(),
    };
    if is_due || schedule.is_uncertain {
        schedule.adapter_deadline_us = timeout_us.map(|timeout_us| now_us + timeout_us);
        submit_schedule(state, &mut schedule)?;
    }
    Ok(())
}

/// Returns once the matchers hold the countdown. `None` removes it.
pub async fn set_countdown(state: &SharedState, duration_us: Option<u64>) -> ApiResult<()> {
    let task = {
        let mut schedule = state.switch.schedule.lock();
        schedule.client_deadline_us = duration_us.map(|us| get_time_us().saturating_add(us));
        submit_schedule(state, &mut schedule)?
    };
    task.await.map_err(|error| ApiError::new(Code::Unknown, error))?
}

fn submit_schedule(
    state: &SharedState,
    schedule: &mut Schedule,
) -> ApiResult<JoinHandle<ApiResult<()>>> {
    state.orders.set_metadata(SCHEDULE_KEY, schedule)?;
    schedule.is_uncertain = false;
    let action = Action::ScheduleCancelAll { trigger_at: schedule.get_trigger_us().map(Timestamp) };
    let (state, outcome) =
        (state.clone(), state.submit_action(action, compute_expiry_us(u64::MAX)));
    Ok(tokio::spawn(async move {
        let mut result = outcome.await;
        if let Err(ClientError::Action(ActionError::TimeInPast)) = result {
            let cancel_all = Action::CancelAll { market: None };
            result = state.submit_action(cancel_all, compute_expiry_us(u64::MAX)).await;
        }
        if let Err(error) = &result {
            tracing::warn!(%error, "cannot change the cancel schedule");
            state.switch.schedule.lock().is_uncertain = true;
        }
        Ok(result.map(drop)?)
    }))
}
