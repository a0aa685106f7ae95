//! Detects a gateway that does not keep up, before its data is old enough to be stale.

use std::time::{Duration, Instant};

use bexley_client::get_wall_time;
use bexley_node::NodeHandle;
use bexley_types::{BlockHeight, SECOND_US, Timestamp, client_protocol::MAX_BLOCK_AGE_US};

use crate::state::{GatewayState, SharedState};

pub const INDEX_SYNCING: &str = "index_syncing";
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A block that arrives this much later than usual is late.
const MAX_DELAY_US: u64 = SECOND_US;
/// Finality takes a few block intervals, so a slow chain's blocks are old on every node.
const FINALITY_INTERVAL_COUNT: u64 = 4;
/// A follower is behind once every block has been late for this long.
const MIN_LATE_DURATION: Duration = Duration::from_secs(2);
/// The usual delay may rise by 1 ms a second, which exceeds the drift between two clocks.
const DRIFT_DIVISOR: u64 = 1_000;

/// A chain's newest block on the follower.
#[derive(Clone, Copy)]
struct Arrival {
    height: BlockHeight,
    block_time: Timestamp,
    arrived_at: Instant,
}

/// Whether the follower executes a chain's blocks later than it used to.
#[derive(Default)]
struct FollowerLag {
    last_arrival: Option<Arrival>,
    /// How much later than the earliest block the last one arrived, relative to their timestamps. A
    /// constant offset of the system clock does not affect it.
    delay_us: u64,
    /// The first arrival of the current run of late blocks.
    late_since: Option<Instant>,
}

impl FollowerLag {
    /// `age_us` is by the system clock. It excludes a delay that a step of the chain's time causes.
    fn record_position(&mut self, arrival: Arrival, age_us: u64) {
        let last = *self.last_arrival.get_or_insert(arrival);
        let elapsed_us = (arrival.arrived_at - last.arrived_at).as_micros() as u64;
        let block_count = arrival.height.0.abs_diff(last.height.0);
        if block_count == 0 {
            // The chain is then stale instead, and may be halted.
            self.late_since.take_if(|_| elapsed_us > MAX_BLOCK_AGE_US);
            return;
        }
        let advance_us = arrival.block_time.get_us_since(last.block_time);
        self.delay_us =
            (self.delay_us + elapsed_us - elapsed_us / DRIFT_DIVISOR).saturating_sub(advance_us);
        let finality_us = FINALITY_INTERVAL_COUNT * (advance_us / block_count);
        let is_late = self.delay_us.min(age_us) > MAX_DELAY_US + finality_us;
        self.late_since = is_late.then(|| self.late_since.unwrap_or(arrival.arrived_at));
        self.last_arrival = Some(arrival);
    }

    fn is_behind(&self) -> bool {
        (self.last_arrival.zip(self.late_since))
            .is_some_and(|(last, late_since)| last.arrived_at - late_since >= MIN_LATE_DURATION)
    }
}

/// Reports to `/v1/status`, `/health`, the metrics and the log why the gateway is not ready.
pub async fn report_readiness(state: SharedState, node: NodeHandle) {
    let (mut lags, mut reported_causes) = (<[FollowerLag; 2]>::default(), Vec::new());
    loop {
        let (status, readiness) = (node.get_status(), node.get_readiness());
        let (settlement, log) = (status.settlement, status.log_position.unwrap_or_default());
        let positions = [
            (settlement.height, settlement.timestamp, readiness.settlement_clock_lead_us),
            (log.log_height, log.log_time, readiness.log_clock_lead_us),
        ];
        for (lag, (height, block_time, clock_lead_us)) in lags.iter_mut().zip(positions) {
            let age_us = get_wall_time().get_us_since(block_time.add_us(clock_lead_us));
            lag.record_position(Arrival { height, block_time, arrived_at: Instant::now() }, age_us);
        }
        {
            let mut flags = state.feeds.lag_flags.lock();
            [flags.is_settlement_behind, flags.is_log_behind] =
                lags.each_ref().map(FollowerLag::is_behind);
        }
        let causes = state.list_unready_causes();
        node.set_unready_causes(causes.clone());
        if causes != reported_causes {
            match causes[..] {
                [] => tracing::info!("the gateway keeps up with both chains"),
                [INDEX_SYNCING] => tracing::info!(?causes, "the gateway is not ready"),
                _ => tracing::warn!(?causes, "the gateway is behind, so it is not ready"),
            }
            reported_causes = causes;
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

/// The parts of the gateway that do not keep up.
#[derive(Clone, Copy, Default)]
pub struct LagFlags {
    pub is_settlement_behind: bool,
    pub is_log_behind: bool,
    pub is_index_behind: bool,
    pub are_books_behind: bool,
}

impl GatewayState {
    pub fn is_ready(&self) -> bool {
        self.backend.get_status().is_ready
            && self.list_unready_causes().is_empty()
            && !self.backend.get_staleness().is_any_stale()
    }

    /// Returns the causes that the follower's own status lacks.
    pub fn list_unready_causes(&self) -> Vec<&'static str> {
        let flags = *self.feeds.lag_flags.lock();
        let causes = [
            ("settlement_behind", flags.is_settlement_behind),
            ("order_log_behind", flags.is_log_behind),
            ("index_behind", flags.is_index_behind),
            ("feeds_behind", flags.are_books_behind),
            (INDEX_SYNCING, self.check_index_synced().is_err()),
        ];
        causes.into_iter().filter_map(|(cause, is_true)| is_true.then_some(cause)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns `is_behind` after each block. `blocks` has each one's timestamp and delay, in ms.
    fn list_states(clock_offset_ms: i64, blocks: impl Iterator<Item = (u64, u64)>) -> Vec<bool> {
        let (mut lag, start_time) = (FollowerLag::default(), Instant::now());
        let record_block = |((time_ms, delay_ms), height): ((u64, u64), u64)| {
            let arrival = Arrival {
                height: BlockHeight(height),
                block_time: Timestamp(time_ms * 1_000),
                arrived_at: start_time + Duration::from_millis(time_ms + delay_ms),
            };
            lag.record_position(arrival, delay_ms.saturating_add_signed(clock_offset_ms) * 1_000);
            lag.is_behind()
        };
        blocks.zip(0..).map(record_block).collect()
    }

    #[test]
    fn a_follower_whose_delay_grows_is_behind_until_it_catches_up() {
        let delays = (0..1_000).chain((0..1_000).rev()).map(|index| 3 * index);
        let states = list_states(0, (0..).step_by(20).zip(delays));
        assert_eq!([300, 500, 1_500, 1_700].map(|index| states[index]), [false, true, true, false]);
    }

    #[test]
    fn a_fast_clock_a_pause_a_slow_chain_and_a_step_of_the_chains_time_are_no_lag() {
        let times = || (0..20_000_u64).step_by(20);
        let get_pause_delay =
            |time: u64| if time < 5_000 { 0 } else { (9_000 - time.min(9_000)) * 9 / 10 };
        let slow_blocks = (20_000..60_000).step_by(600).map(|time| (time, 2_000));
        let get_step_delay = |time| if time < 5_000 { 0 } else { 3_000 };
        for (name, states) in [
            ("fast clock", list_states(3_000, times().map(|time| (time, 20)))),
            ("pause", list_states(0, times().map(|time| (time, get_pause_delay(time))))),
            ("slow chain", list_states(0, times().map(|time| (time, 20)).chain(slow_blocks))),
            ("step", list_states(-3_000, times().map(|time| (time, get_step_delay(time))))),
        ] {
            assert!(!states.contains(&true), "{name}");
        }
    }
}
