//! The raw results of a run. Those of its shards merge without loss.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bexley_types::{SECOND_US, Timestamp};
use serde::{Deserialize, Serialize};

use super::{
    distribution::Distribution, node_report::NodeReport, plan::Shard,
    transfers::TransferMeasurements,
};

/// The settings that all shards of a run share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunSettings {
    pub start_time: Timestamp,
    pub warmup_us: u64,
    pub timeout_us: u64,
    pub batch_window_us: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Counter {
    Requests,
    Acked,
    Refused,
    TimedOut,
    Invalid,
    FinalMissed,
}

/// Times are microseconds since `start_time`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measurements {
    pub settings: RunSettings,
    pub shard: Shard,
    pub counters: BTreeMap<Counter, u64>,
    /// Every error of an action or a request, by name.
    pub error_counts: BTreeMap<String, u64>,
    pub seconds: BTreeMap<u64, SecondRecord>,
    /// The later of the last scheduled send and the last ack.
    pub last_action_us: u64,
    pub last_fill_us: Option<u64>,

    /// This process's mean over the run, summed over shards.
    pub cpu_cores: f64,
    pub nodes: Option<NodeReport>,
    /// The connections on which a matcher answered a request.
    pub connection_count: u64,
    pub transfers: Option<TransferMeasurements>,
}

/// The actions that were scheduled in one second, and the fills that were verified in it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SecondRecord {
    pub order_ack: Distribution,
    pub cancel_ack: Distribution,
    pub finality: Distribution,
    pub send_lag: Distribution,
    pub fill_count: u64,
    /// Of the gaps that began in this second.
    pub max_final_gap_us: Option<u64>,
}

impl SecondRecord {
    pub fn get_max_final_gap_ms(&self) -> Option<f64> {
        self.max_final_gap_us.map(|gap_us| gap_us as f64 / 1e3)
    }

    pub fn merge(&mut self, other: &Self) {
        self.order_ack.merge(&other.order_ack);
        self.cancel_ack.merge(&other.cancel_ack);
        self.finality.merge(&other.finality);
        self.send_lag.merge(&other.send_lag);
        self.fill_count += other.fill_count;
        self.max_final_gap_us = self.max_final_gap_us.max(other.max_final_gap_us);
    }
}

impl Measurements {
    pub fn get_second(&mut self, time_us: u64) -> &mut SecondRecord {
        self.seconds.entry(time_us / SECOND_US).or_default()
    }

    pub fn increment_counter(&mut self, counter: Counter) {
        *self.counters.entry(counter).or_default() += 1;
    }

    /// Fails unless `shards` is each shard of one run, once.
    pub fn merge_shards(mut shards: Vec<Self>) -> Result<Self> {
        shards.sort_by_key(|part| part.shard.index);
        let count = shards.len() as u32;
        let mut total = Self { settings: shards[0].settings, ..Self::default() };
        for (part, index) in shards.into_iter().zip(0..) {
            let (actual, expected) = (part.shard, Shard { index, count });
            ensure!(
                actual == expected,
                "found shard {actual}, expected {expected}; pass each shard once"
            );
            let (actual, expected) = (part.settings, total.settings);
            ensure!(
                actual == expected,
                "shard {index} is of another run: {actual:?}, not {expected:?}"
            );
            total.merge(part);
        }
        Ok(total)
    }

    fn merge(&mut self, other: Self) {
        for (counter, count) in other.counters {
            *self.counters.entry(counter).or_default() += count;
        }
        for (name, count) in other.error_counts {
            *self.error_counts.entry(name).or_default() += count;
        }
        for (second, record) in other.seconds {
            self.seconds.entry(second).or_default().merge(&record);
        }
        self.last_action_us = self.last_action_us.max(other.last_action_us);
        self.last_fill_us = self.last_fill_us.max(other.last_fill_us);

        self.cpu_cores += other.cpu_cores;
        self.connection_count += other.connection_count;
        let transfers = self.transfers.take().into_iter().chain(other.transfers);
        self.transfers = transfers.reduce(TransferMeasurements::merge);
        self.nodes = self.nodes.take().or(other.nodes);
    }
}
