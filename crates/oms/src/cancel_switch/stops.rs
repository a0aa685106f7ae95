//! Applies the clients' countdowns to the stops and the order lists, which the adapter's own timeout
//! spares. See `journal/countdowns-and-stops.md`.
//!
//! Their session's switch cancels all of them, so it is set to the time at which a countdown has ended
//! for each. The adapter itself cancels those whose countdown ends earlier.

use std::collections::BTreeSet;

use bexley_types::{Action, ActionError, BookGeneration, Timestamp};
use tokio::time::sleep;

use super::{
    CHECK_INTERVAL, MIN_POLL_INTERVAL, SCHEDULE_KEY, cancel_own_orders, state::STOP_SWITCH_KEY,
};
use crate::{
    error::{OrderError, OrderResult},
    manager::{OrderManager, SharedManager},
    orders::OrderRecord,
    submitter::Envelope,
};

/// The switch of the stops' session.
#[derive(Clone, Copy, PartialEq)]
pub enum StopSwitch {
    Unset,
    Acked { book_generation: BookGeneration, trigger_us: u64 },
    Unknown,
}

/// The countdown without a name covers every market.
fn list_covered_markets(manager: &OrderManager, name: &str) -> OrderResult<BTreeSet<u16>> {
    let catalog = manager.get_catalog();
    Ok(match name {
        "" => catalog.listings.keys().copied().collect(),
        _ => catalog.find_pair_listings(name)?.iter().map(|listing| listing.id).collect(),
    })
}

/// Returns the earliest time at which a countdown has ended for each open stop.
fn find_stop_trigger_us(manager: &OrderManager) -> OrderResult<Option<u64>> {
    let mut markets = manager.orders.list_stop_markets();
    if markets.is_empty() {
        return Ok(None);
    }
    let countdowns = manager.switch.schedule.lock().list_countdowns_by_end();
    for (end_us, name) in countdowns {
        markets = &markets - &list_covered_markets(manager, &name)?;
        if markets.is_empty() {
            return Ok(Some(end_us));
        }
    }
    Ok(None)
}

pub async fn maintain_stop_switch(manager: SharedManager) {
    loop {
        let update = async {
            cancel_ended_stops(&manager).await?;
            update_stop_switch(&manager, manager.compute_expiry_us(u64::MAX)).await
        };
        if let Err(error) = update.await {
            tracing::warn!(%error, "cannot apply the countdowns to the stops");
            sleep(CHECK_INTERVAL).await;
        }
        sleep(MIN_POLL_INTERVAL).await;
    }
}

/// Returns once the matchers hold the switch that the stored stops and the countdowns need.
pub async fn update_stop_switch(manager: &OrderManager, expires_at_us: u64) -> OrderResult<()> {
    let mut switch = manager.switch.stop_switch.lock().await;
    let envelope =
        Envelope { outlives_switch: true, ..manager.submitter.create_envelope(expires_at_us) };
    let (book_generation, trigger_us) = (envelope.book_generation, find_stop_trigger_us(manager)?);
    let expected = trigger_us
        .map_or(StopSwitch::Unset, |trigger_us| StopSwitch::Acked { book_generation, trigger_us });
    if *switch == expected || !envelope.has_session {
        return Ok(());
    }
    if std::mem::replace(&mut *switch, StopSwitch::Unknown) == StopSwitch::Unset {
        manager.orders.set_metadata(STOP_SWITCH_KEY, &true);
        manager.orders.sync_to_disk().await;
    }
    let action = Action::ScheduleSessionCancel { trigger_at: trigger_us.map(Timestamp) };
    match manager.submitter.submit_actions(vec![action], envelope).await?.results[0] {
        // After `TimeInPast`, `cancel_ended_stops` does the switch's work.
        Ok(_) | Err(ActionError::TimeInPast) => *switch = expected,
        Err(error) => return Err(error.into()),
    }
    if expected == StopSwitch::Unset {
        manager.orders.set_metadata(STOP_SWITCH_KEY, &false);
    }
    Ok(())
}

/// Cancels the stops and the inherited quotes of the countdowns that have ended, in case no switch
/// has covered them.
async fn cancel_ended_stops(manager: &OrderManager) -> OrderResult<()> {
    let names = manager.switch.schedule.lock().ended_names.clone();
    if names.is_empty() {
        return Ok(());
    }
    let mut markets = BTreeSet::new();
    for name in &names {
        markets.extend(list_covered_markets(manager, name)?);
    }
    let envelope = manager.submitter.create_envelope(manager.compute_expiry_us(u64::MAX));
    let is_selected = |it: &OrderRecord| {
        let is_inherited =
            it.is_own_quote() && manager.switch.inherited_quote_keys.contains(&it.key);
        (it.is_own_stop() || is_inherited) && markets.contains(&it.key.0)
    };
    cancel_own_orders(manager, envelope, is_selected).await?;
    let mut schedule = manager.switch.schedule.lock();
    schedule.ended_names.retain(|name| !names.contains(name));
    manager.orders.set_metadata(SCHEDULE_KEY, &*schedule);
    Ok(())
}

/// Precedes the storing of a stop, which a countdown that has already ended must not cancel.
pub async fn wait_for_ended_countdowns(
    manager: &OrderManager,
    expires_at_us: u64,
) -> OrderResult<()> {
    loop {
        let now_us = manager.client.get_log_time().0;
        if !manager.switch.schedule.lock().has_stops_to_cancel(now_us) {
            return Ok(());
        } else if now_us >= expires_at_us {
            return Err(OrderError::Expired);
        }
        manager.check_synced()?;
        sleep(MIN_POLL_INTERVAL).await;
    }
}
