//! The dead-man's switch: the matchers cancel the adapter's orders unless it renews the switch.
//!
//! It is set while the adapter has orders that can rest, and counts from the gateway's last answer.
//! A client's countdown can bring it forward. `schedule` decides, and this module does the I/O.
//!
//! An order of the adapter's session is behind the session's switch. Any other, from before rules
//! version 4, needs the account's schedule, which also cancels the orders of other clients.

mod schedule;
mod state;
mod stops;
mod symbols;
#[cfg(test)]
mod tests;

use std::{convert::Infallible, time::Duration};

use bexley_api::Status;
use bexley_types::{Action, ActionError, ClientOrderId, MAX_ACTIONS_PER_REQUEST, MarketId};
use futures_util::future::try_join_all;
use schedule::{Observation, Renewal, RenewalInput, Schedule, Target, compute_renewal_interval_us};
pub use state::CancelSwitch;
use state::{COUNTDOWN_DURATIONS_KEY, SCHEDULE_KEY};
use stops::update_stop_switch;
pub use stops::{maintain_stop_switch, wait_for_ended_countdowns};
use symbols::update_ending_countdowns;
pub use symbols::{QuotePermit, acquire_quote_permit, end_symbol_countdowns};
use tokio::time::{sleep, timeout};

use crate::{
    error::{OrderError, OrderResult},
    manager::{OrderManager, SharedManager},
    orders::OrderRecord,
    submitter::Envelope,
    time::get_time_us,
};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const ORDER_RETRY_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// For the end of a countdown, for which orders wait.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const POLLS_PER_TIMEOUT: u32 = 8;

/// Returns the longest time between two renewals of a running adapter that has a gateway.
pub fn compute_max_renewal_interval(timeout: Duration) -> Duration {
    let poll_interval = MAX_POLL_INTERVAL.min(timeout / POLLS_PER_TIMEOUT);
    let interval_us = compute_renewal_interval_us(timeout.as_micros() as u64);
    Duration::from_micros(interval_us) + poll_interval + 2 * CHECK_INTERVAL
}

pub async fn maintain_switch(manager: SharedManager) {
    loop {
        renew_switch(&manager);
        sleep(CHECK_INTERVAL).await;
    }
}

/// Polls the gateway until it fails, and compares the matchers' schedule with the intended one.
pub async fn observe_switch(manager: &OrderManager) -> OrderResult<Infallible> {
    let switch = &manager.switch;
    let interval = switch.timeout.map_or(MAX_POLL_INTERVAL, |it| it / POLLS_PER_TIMEOUT);
    let interval_us = interval.min(MAX_POLL_INTERVAL).as_micros() as u64;
    loop {
        let status = manager.gateway.check_health().await?;
        let answer_us = get_time_us();
        *switch.last_answer_us.lock() = answer_us;
        if switch.schedule.lock().is_in_use() {
            let observation = read_observation(manager, &status).await?;
            let mut schedule = switch.schedule.lock();
            if schedule.apply_observation(&observation) {
                manager.orders.set_metadata(SCHEDULE_KEY, &*schedule);
            }
        }
        loop {
            sleep(MIN_POLL_INTERVAL).await;
            let has_ended =
                switch.schedule.lock().has_countdown_ended(manager.client.get_log_time().0);
            if has_ended || get_time_us().abs_diff(answer_us) >= interval_us {
                break;
            }
        }
    }
}

/// No other client changes the session's switch, so it is read only to resolve a countdown.
async fn read_observation(manager: &OrderManager, status: &Status) -> OrderResult<Observation> {
    if read_target(manager).has_account {
        let account = manager.get_account(0).await?;
        let held_us = Some(account.cancel_all_time_us.map(|time_us| time_us.0));
        return Ok(Observation {
            log_height: account.log_height.0,
            time_us: account.log_time_us.0,
            held_us,
        });
    }
    if manager.switch.schedule.lock().has_unresolved_countdown() {
        let session = manager.get_session().await?;
        let held_us = Some(session.switches.first().map(|switch| switch.trigger_at_us.0));
        return Ok(Observation {
            log_height: session.sequence.0,
            time_us: session.time_us.0,
            held_us,
        });
    }
    Ok(Observation {
        log_height: status.log_height.0,
        time_us: status.log_time_us.0,
        held_us: None,
    })
}

/// For an order that is stored and about to be submitted. Returns once the matchers of its
/// `book_generation` have acked a switch, with the earliest time at which that may fire. `None`
/// means that the order needs no switch.
pub async fn wait_for_switch(
    manager: &SharedManager,
    Envelope { book_generation, expires_at_us, has_session, .. }: Envelope,
) -> OrderResult<Option<u64>> {
    let mut outcomes = manager.switch.renewal_outcome.subscribe();
    loop {
        let is_unblocked = renew_switch(manager);
        let trigger_us = {
            let schedule = manager.switch.schedule.lock();
            let has_countdown = has_session && schedule.get_countdown_end_us().is_some();
            if manager.switch.timeout.is_none() && !has_countdown {
                return Ok(None);
            }
            schedule.get_acked_trigger_us(book_generation, has_session)
        };
        let now_us = manager.client.get_log_time().0;
        if is_unblocked && trigger_us > Some(now_us) {
            return Ok(trigger_us);
        }
        manager.check_synced()?;
        if now_us >= expires_at_us {
            return Err(OrderError::Expired);
        } else if manager.client.get_book_generation() != book_generation {
            let message = "A forced rotation came first, and the order was not sent.";
            return Err(OrderError::Busy(message.into()));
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

fn read_target(manager: &OrderManager) -> Target {
    let has_session = manager.client.has_sessions();
    let has_account = !has_session || manager.orders.has_quotes_without_session();
    Target { book_generation: manager.client.get_book_generation(), has_session, has_account }
}

fn read_renewal_input(manager: &OrderManager) -> RenewalInput {
    let timeout = manager.switch.timeout.filter(|_| manager.orders.has_own_quotes());
    let timeout_us = timeout.map(|timeout| timeout.as_micros() as u64);
    let last_answer_us = *manager.switch.last_answer_us.lock();
    RenewalInput {
        now_us: manager.client.get_log_time().0,
        timeout_us: timeout_us.unwrap_or(0),
        deadline_us: timeout_us.map(|us| manager.compute_log_time_us(last_answer_us + us)),
        target: read_target(manager),
        is_synced: manager.check_synced().is_ok(),
    }
}

/// Sets, renews or removes the switch if that is due. Returns `false` if that must wait.
fn renew_switch(manager: &SharedManager) -> bool {
    let mut schedule = manager.switch.schedule.lock();
    let input = read_renewal_input(manager);
    let renewal = schedule.plan_renewal(&input);
    submit_renewal(manager, &mut schedule, input.target, renewal);
    renewal != Renewal::Blocked
}

fn submit_renewal(
    manager: &SharedManager,
    schedule: &mut Schedule,
    target: Target,
    renewal: Renewal,
) {
    if let Renewal::Submit { trigger_us } = renewal {
        let expires_at_us = manager.compute_expiry_us(u64::MAX);
        let outcome = submit_trigger(manager, schedule, target, trigger_us, expires_at_us);
        let sender = manager.switch.renewal_outcome.clone();
        tokio::spawn(async move { sender.send_replace(outcome.await) });
    }
}

/// For a stop or a list that is stored and about to be submitted. The caller keeps the permit until it
/// has queued that request.
pub async fn prepare_stop(
    manager: &OrderManager,
    market: u16,
    expires_at_us: u64,
) -> OrderResult<QuotePermit<'_>> {
    // The order is not sent, so an ambiguous error would misreport it.
    update_stop_switch(manager, expires_at_us).await.map_err(|error| {
        match error.is_ambiguous() {
            true => {
                OrderError::Busy("The countdown has no ack, and the order was not sent.".into())
            }
            false => error,
        }
    })?;
    acquire_quote_permit(manager, market).await
}

/// Returns once the matchers hold the countdown `name`, which ends at `end_us`. `None` removes it.
pub async fn set_countdown(
    manager: SharedManager,
    name: String,
    end_us: Option<u64>,
    expires_at_us: u64,
) -> OrderResult<()> {
    let mut durations_us = manager.switch.countdown_durations_us.lock().await;
    let duration_us = end_us.map(|end_us| end_us.saturating_sub(manager.client.get_log_time().0));
    // Until the outcome is known, either countdown may be in force, and the shorter one limits the lead.
    let previous_us = durations_us.get(&name).copied();
    let mut store_duration = |duration_us: Option<u64>| {
        durations_us.remove(&name);
        durations_us.extend(duration_us.map(|duration_us| (name.clone(), duration_us)));
        manager.orders.set_metadata(COUNTDOWN_DURATIONS_KEY, &*durations_us);
    };
    store_duration(previous_us.into_iter().chain(duration_us).min());
    let (previous, outcome) = {
        let mut schedule = manager.switch.schedule.lock();
        let input = read_renewal_input(&manager);
        schedule.renew_with_countdown(&input);
        let (previous, trigger_us) = schedule.start_countdown(name.clone(), end_us, expires_at_us);
        (previous, submit_trigger(&manager, &mut schedule, input.target, trigger_us, expires_at_us))
    };
    let result = outcome.await;
    {
        let mut schedule = manager.switch.schedule.lock();
        match &result {
            Ok(()) => schedule.confirm_countdown(),
            Err(error) if error.is_ambiguous() => {}
            Err(_) => schedule.revert_countdown(previous),
        }
        manager.orders.set_metadata(SCHEDULE_KEY, &*schedule);
    }
    if result.is_ok() {
        store_duration(duration_us);
        update_ending_countdowns(&manager, |it| it.retain(|_, (symbol, _)| *symbol != name)).await;
    }
    let update_stops = async {
        result?;
        // The countdown is in force for the other orders, and `maintain_stop_switch` repeats this.
        (update_stop_switch(&manager, manager.compute_expiry_us(u64::MAX)).await)
            .map_err(|error| OrderError::OutcomeUnknown(error.to_string()))
    };
    tokio::join!(update_stops, manager.orders.sync_to_disk()).0
}

/// Stores `schedule`, and queues the request now.
fn submit_trigger(
    manager: &SharedManager,
    schedule: &mut Schedule,
    target: Target,
    trigger_us: Option<u64>,
    expires_at_us: u64,
) -> impl Future<Output = OrderResult<()>> + use<> {
    let (index, actions) = schedule.start_request(target, trigger_us);
    manager.orders.set_metadata(SCHEDULE_KEY, schedule);
    let Target { book_generation, has_session, .. } = target;
    let envelope = Envelope {
        book_generation,
        has_session,
        ..manager.submitter.create_envelope(expires_at_us)
    };
    let (outcome, manager) = (manager.submitter.submit_actions(actions, envelope), manager.clone());
    async move {
        let result = async {
            let ack = outcome.await?;
            match ack.results.iter().find_map(|result| result.err()) {
                None => Ok(ack.log_height.0),
                Some(ActionError::TimeInPast) => {
                    cancel_quotes(&manager, target, envelope).await.map(|()| ack.log_height.0)
                }
                // A later request for a schedule has executed first.
                Some(error @ ActionError::Superseded { .. }) => {
                    Err(OrderError::OutcomeUnknown(error.to_string()))
                }
                Some(error) => Err(error.into()),
            }
        };
        let result: OrderResult<u64> = result.await;
        if let Err(error) = &result {
            tracing::warn!(%error, "cannot change the cancel schedule");
        }
        let mut schedule = manager.switch.schedule.lock();
        schedule.finish_request(index, result.as_ref().ok().copied());
        manager.orders.set_metadata(SCHEDULE_KEY, &*schedule);
        result.map(drop)
    }
}

/// Does what the schedules of `target` would, for a trigger that has passed on its way to them.
async fn cancel_quotes(
    manager: &OrderManager,
    target: Target,
    envelope: Envelope,
) -> OrderResult<()> {
    if target.has_account {
        manager
            .submitter
            .submit_actions(vec![Action::CancelAll { market: None }], envelope)
            .await?;
        return Ok(());
    }
    cancel_own_orders(manager, envelope, OrderRecord::is_own_quote).await
}

/// Each cancel is in its order's session, so that it also supersedes an order in transit.
async fn cancel_own_orders(
    manager: &OrderManager,
    envelope: Envelope,
    is_selected: impl Fn(&OrderRecord) -> bool,
) -> OrderResult<()> {
    let (records, mut outcomes) = (manager.orders.list_open_records()?, Vec::new());
    for outlives_switch in [false, true] {
        let records =
            records.iter().filter(|it| is_selected(it) && it.is_own_stop() == outlives_switch);
        let actions = Vec::from_iter(records.map(|record| Action::Cancel {
            client_order_id: ClientOrderId(record.native_id),
            market: MarketId(record.key.0),
        }));
        let envelope = Envelope { outlives_switch, ..envelope };
        let requests = actions.chunks(MAX_ACTIONS_PER_REQUEST);
        outcomes.extend(requests.map(|it| manager.submitter.submit_actions(it.to_vec(), envelope)));
    }
    try_join_all(outcomes).await?;
    Ok(())
}
