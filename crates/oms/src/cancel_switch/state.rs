//! The switch's state, which the renewals, the orders and the clients' countdowns share.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::sync::watch;

use super::{schedule::Schedule, symbols::EndingCountdowns};
use crate::{
    error::OrderResult,
    orders::{OrderStore, StoreResult},
    time::get_time_us,
};

pub(super) const SCHEDULE_KEY: &str = "cancel_schedule";
pub(super) const ENDING_COUNTDOWNS_KEY: &str = "ending_countdowns";

pub struct CancelSwitch {
    pub(super) timeout: Option<Duration>,
    /// Its holder submits, so that the matchers get the changes in order.
    pub(super) schedule: Mutex<Schedule>,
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
    pub fn load(orders: &OrderStore, timeout: Option<Duration>) -> StoreResult<Self> {
        let stored: Option<Schedule> = orders.find_metadata(SCHEDULE_KEY)?;
        let ending: Option<EndingCountdowns> = orders.find_metadata(ENDING_COUNTDOWNS_KEY)?;
        Ok(Self {
            timeout,
            schedule: Schedule::restore(stored).into(),
            renewal_outcome: watch::Sender::new(Ok(())),
            countdown_durations_us: Default::default(),
            ending_countdowns: ending.unwrap_or_default().into(),
            last_answer_us: get_time_us().into(),
        })
    }

    pub fn record_absent_switch(&self) {
        self.schedule.lock().record_absent_switch();
    }
}
