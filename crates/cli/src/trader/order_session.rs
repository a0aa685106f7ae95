//! How an `order` command executes its action.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use bexley_client::{Client, ClientError, SubmitError, Trader, get_wall_time};
use bexley_types::{Action, ActionEffect, RequestStatus, SessionId};
use rustix::{
    system::uname,
    time::{ClockId, clock_gettime},
};
use tokio::{sync::oneshot, time::timeout};

/// Limits the lookup of a request without an ack, since the matchers are then likely down.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// The commands of one machine share a session, so that a cancel covers the order of an earlier command
/// that was killed. A step of the clock starts a new one, since a cancel spares its session's later orders.
pub fn compute_machine_session_id() -> SessionId {
    const RESOLUTION_US: u64 = 10_000;
    let uptime = Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default();
    let boot_time_us = get_wall_time().0.saturating_sub(uptime.as_micros() as u64);
    let mut hasher = DefaultHasher::new();
    (uname().nodename(), boot_time_us / RESOLUTION_US).hash(&mut hasher);
    // 53 bits, which every JSON parser reads exactly.
    SessionId(hasher.finish() >> 11 | 1)
}

/// Without an ack, it asks the matchers whether the request executed.
pub async fn execute_action(
    client: &Client,
    trader: &Trader,
    action: Action,
) -> Result<ActionEffect> {
    let (sender, outcome) = oneshot::channel();
    let request = trader.enqueue_actions(vec![action], |outcome| drop(sender.send(outcome)));
    let ack = match outcome.await? {
        Err(SubmitError::Timeout) => {
            match timeout(STATUS_TIMEOUT, client.get_request_status(request)).await {
                Ok(Ok(RequestStatus::Executed(ack))) => ack,
                Ok(Ok(RequestStatus::NeverExecuted)) => {
                    bail!("the request expired, and never executed")
                }
                _ => return Err(SubmitError::Timeout).context("the outcome is unknown"),
            }
        }
        outcome => outcome?,
    };
    Ok(ack.results.first().context("the ack has no result")?.map_err(ClientError::Action)?)
}
