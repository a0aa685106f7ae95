//! Measures the process's CPU time between two idle points, with an exact number of blocks between
//! them. Leaders wait at a height limit, so no work of another block falls into the interval.

use std::{
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike,
};
use tokio::sync::watch;

use crate::transport::Traffic;

const WARMUP_BLOCK_COUNT: u64 = 5;
const RUN_TIMEOUT: Duration = Duration::from_secs(1_200);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// The process is idle if it uses less CPU time than this in `IDLE_CHECK_INTERVAL`.
const MAX_IDLE_CPU_TIME: Duration = Duration::from_millis(5);

/// What the validators of one run share.
pub struct Progress {
    pub validator_count: usize,
    pub traffic: Arc<Traffic>,
    height_limit: watch::Sender<u64>,
    /// The number of validators that have finalized the block at `height_limit`.
    finished_count: watch::Sender<usize>,
}

/// Means per validator and block.
pub struct BlockCost {
    pub cpu_ms: f64,
    pub frame_count: f64,
    pub byte_count: f64,
    pub run_duration: Duration,
}

impl Progress {
    pub fn new(validator_count: usize) -> Self {
        Self {
            validator_count,
            traffic: Arc::default(),
            height_limit: watch::Sender::new(WARMUP_BLOCK_COUNT),
            finished_count: watch::Sender::new(0),
        }
    }

    pub async fn wait_for_height_limit(&self, height: u64) {
        _ = self.height_limit.subscribe().wait_for(|limit| height <= *limit).await;
    }

    /// A validator calls this at most once per height.
    pub fn record_finalization(&self, height: u64) {
        if height == *self.height_limit.borrow() {
            self.finished_count.send_modify(|count| *count += 1);
        }
    }

    pub async fn measure_blocks(&self, block_count: u64) -> Result<BlockCost> {
        let before = self.wait_until_idle().await?;
        let started_at = Instant::now();
        self.finished_count.send_replace(0);
        self.height_limit.send_modify(|limit| *limit += block_count);
        let after = self.wait_until_idle().await?;
        let divisor = self.validator_count as f64 * block_count as f64;
        let [cpu_us, frame_count, byte_count] =
            std::array::from_fn(|index| (after[index] - before[index]) as f64 / divisor);
        let run_duration = started_at.elapsed();
        Ok(BlockCost { cpu_ms: cpu_us / 1e3, frame_count, byte_count, run_duration })
    }

    /// Returns the total CPU microseconds, frames and bytes.
    async fn wait_until_idle(&self) -> Result<[u64; 3]> {
        let mut finished_count = self.finished_count.subscribe();
        let all_finished = finished_count.wait_for(|count| *count == self.validator_count);
        let timeout_message =
            || format!("a validator is below the height limit after {RUN_TIMEOUT:?}");
        tokio::time::timeout(RUN_TIMEOUT, all_finished).await.with_context(timeout_message)??;
        loop {
            let cpu_time = read_cpu_time()?;
            tokio::time::sleep(IDLE_CHECK_INTERVAL).await;
            if read_cpu_time()? - cpu_time < MAX_IDLE_CPU_TIME {
                let Traffic { frame_count, byte_count } = &*self.traffic;
                let [frames, bytes] =
                    [frame_count, byte_count].map(|it| it.load(Ordering::Relaxed));
                return Ok([cpu_time.as_micros() as u64, frames, bytes]);
            }
        }
    }
}

fn read_cpu_time() -> Result<Duration> {
    let usage = getrusage(UsageWho::RUSAGE_SELF)?;
    Ok(Duration::from_micros((usage.user_time() + usage.system_time()).num_microseconds() as u64))
}
