//! Limits a symbol's countdown to that symbol. See `journal/adapter-session-switch.md`.
//!
//! The matchers' switch cancels in every symbol. So shortly before a countdown ends, the adapter cancels
//! that symbol's orders itself, and only then postpones the switch. If it fails, the switch fires on time.
//! Nothing would cancel a later order, so the symbol accepts none until the countdown's end or renewal.

use std::collections::{BTreeMap, BTreeSet};

use bexley_types::SECOND_US;
use tokio::{sync::RwLockReadGuard, time::sleep};

use super::{
    MIN_POLL_INTERVAL, SCHEDULE_KEY, cancel_own_orders, read_target, renew_switch,
    state::ENDING_COUNTDOWNS_KEY, submit_renewal,
};
use crate::{
    error::{OrderError, OrderResult},
    manager::{OrderManager, SharedManager},
    orders::OrderRecord,
};

/// It has to cover two round trips to the matchers.
const MAX_LEAD_US: u64 = SECOND_US;
/// The lead of a short countdown is its duration divided by this.
const LEAD_DIVISOR: u64 = 4;

/// By market: the name and the end of the last countdown whose orders the adapter has cancelled.
pub type EndingCountdowns = BTreeMap<u16, (String, u64)>;
/// No countdown cancels its orders while this exists.
pub type QuotePermit<'a> = RwLockReadGuard<'a, EndingCountdowns>;

/// The caller keeps the permit until it has queued its order in `market`.
pub async fn acquire_quote_permit(
    manager: &OrderManager,
    market: u16,
) -> OrderResult<QuotePermit<'_>> {
    let permit = manager.switch.ending_countdowns.read().await;
    match permit.get(&market) {
        Some((_, end_us)) if manager.client.get_log_time().0 <= *end_us => Err(OrderError::Busy(
            "The symbol's countdown is ending, and the order was not sent.".into(),
        )),
        _ => Ok(permit),
    }
}

/// They are stored, because the adapter can restart before one ends.
pub async fn update_ending_countdowns(
    manager: &OrderManager,
    update: impl FnOnce(&mut EndingCountdowns),
) {
    let mut countdowns = manager.switch.ending_countdowns.write().await;
    update(&mut countdowns);
    manager.orders.set_metadata(ENDING_COUNTDOWNS_KEY, &*countdowns);
}

pub async fn end_symbol_countdowns(manager: SharedManager) {
    loop {
        if let Err(error) = end_due_countdowns(&manager).await {
            tracing::warn!(%error, "cannot cancel the orders of a symbol whose countdown is ending");
        }
        sleep(MIN_POLL_INTERVAL).await;
    }
}

async fn end_due_countdowns(manager: &SharedManager) -> OrderResult<()> {
    let durations_us = manager.switch.countdown_durations_us.lock().await;
    let get_lead_us = |symbol: &str| {
        durations_us.get(symbol).map_or(MAX_LEAD_US, |us| MAX_LEAD_US.min(us / LEAD_DIVISOR))
    };
    let now_us = manager.client.get_log_time().0;
    let symbols = manager.switch.schedule.lock().list_ending_countdowns(now_us, get_lead_us);
    let mut ending = EndingCountdowns::new();
    for (symbol, end_us) in &symbols {
        for listing in manager.get_catalog().find_pair_listings(symbol)?.iter() {
            ending.insert(listing.id, (symbol.clone(), *end_us));
        }
    }
    let markets = BTreeSet::from_iter(ending.keys().copied());
    // Without an order to spare, the switches do the same at the exact time.
    let has_order_to_spare = || {
        manager.orders.has_own_quotes_outside(&markets)
            || !manager.orders.list_stop_markets().is_subset(&markets)
    };
    if symbols.is_empty() || !has_order_to_spare() {
        return Ok(());
    }
    update_ending_countdowns(manager, |countdowns| countdowns.extend(ending)).await;
    let envelope = manager.submitter.create_envelope(now_us + MAX_LEAD_US);
    let is_selected =
        |it: &OrderRecord| (it.is_own_quote() || it.is_own_stop()) && markets.contains(&it.key.0);
    cancel_own_orders(manager, envelope, is_selected).await?;
    {
        let mut schedule = manager.switch.schedule.lock();
        schedule.remove_countdowns(&symbols);
        manager.orders.set_metadata(SCHEDULE_KEY, &*schedule);
    }
    if !renew_switch(manager) {
        let mut schedule = manager.switch.schedule.lock();
        let renewal = schedule.plan_postponement(manager.client.get_log_time().0);
        submit_renewal(manager, &mut schedule, read_target(manager), renewal);
    }
    Ok(())
}
