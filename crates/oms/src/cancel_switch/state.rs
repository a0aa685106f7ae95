//! The switch's state, which the renewals, the orders and the clients' countdowns share.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::watch;

use super::{schedule::Schedule, stops::StopSwitch, symbols::EndingCountdowns};
use crate::{
    error::OrderResult,
    orders::{OrderKey, OrderStore, StoreResult},
    time::get_time_us,
};

pub(super) const SCHEDULE_KEY: &str = "cancel_schedule";
pub(super) const ENDING_COUNTDOWNS_KEY: &str = "ending_countdowns";
pub(super) const COUNTDOWN_DURATIONS_KEY: &str = "countdown_durations";
/// Whether the matchers may hold a switch for the stops' session.
pub(super) const STOP_SWITCH_KEY: &str = "has_stop_switch";

pub struct CancelSwitch {
    pub(super) timeout: Option<Duration>,
    /// Its holder submits, so that the matchers get the changes in order.
    pub(super) schedule: Mutex<Schedule>,
    /// Its holder submits, and waits for the outcome.
    pub(super) stop_switch: tokio::sync::Mutex<StopSwitch>,
    /// The quotes that an earlier process left. If it had another key, the switch does not cover them.
    pub(super) inherited_quote_keys: BTreeSet<OrderKey>,
    /// The outcome of the last renewal, for the order that waits for it.
    pub(super) renewal_outcome: watch::Sender<OrderResult<()>>,
    /// By name, as last requested. It is held for the whole of each change to a countdown.
    pub(super) countdown_durations_us: tokio::sync::Mutex<BTreeMap<String, u64>>,
    /// An order holds it from its check until it is queued, so a countdown's cancels follow that order.
    pub(super) ending_countdowns: tokio::sync::RwLock<EndingCountdowns>,
    /// This machine's time at the gateway's last healthy answer.
    pub(super) last_answer_us: Mutex<u64>,
}

impl CancelSwitch {
    /// Precedes `load` in a directory that continues the session of a lost one.
    pub fn store_unknown_stop_switch(orders: &OrderStore) {
        orders.set_metadata(STOP_SWITCH_KEY, &true);
    }

    pub fn load(orders: &OrderStore, timeout: Option<Duration>) -> StoreResult<Self> {
        let stored: Option<Schedule> = orders.find_metadata(SCHEDULE_KEY)?;
        let ending: Option<EndingCountdowns> = orders.find_metadata(ENDING_COUNTDOWNS_KEY)?;
        let durations_us: Option<BTreeMap<_, _>> = orders.find_metadata(COUNTDOWN_DURATIONS_KEY)?;
        let stop_switch = match orders.find_metadata(STOP_SWITCH_KEY)? {
            Some(true) => StopSwitch::Unknown,
            _ => StopSwitch::Unset,
        };
        let quotes = orders.list_open_records()?.into_iter().filter(|it| it.is_own_quote());
        Ok(Self {
            inherited_quote_keys: quotes.map(|record| record.key).collect(),
            timeout,
            schedule: Schedule::restore(stored).into(),
            renewal_outcome: watch::Sender::new(Ok(())),
            stop_switch: stop_switch.into(),
            countdown_durations_us: durations_us.unwrap_or_default().into(),
            ending_countdowns: ending.unwrap_or_default().into(),
            last_answer_us: get_time_us().into(),
        })
    }

    pub fn record_absent_switch(&self) {
        self.schedule.lock().record_absent_switch();
    }
}
