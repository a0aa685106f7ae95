//! Turns a trace into one shard's requests, in sending order.

use std::{collections::HashMap, fmt, path::Path, str::FromStr};

use anyhow::{Context, Result, ensure};
use bexley_terminal::progress::create_progress_bar;
use bexley_types::{AccountId, MAX_ACTIONS_PER_REQUEST, SECOND_US};
use bexley_workload::trace::{TraceReader, TraceRow};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub index: u32,
    pub count: u32,
}

impl Default for Shard {
    fn default() -> Self {
        Self { index: 0, count: 1 }
    }
}

impl Shard {
    pub fn contains(self, account: AccountId) -> bool {
        // The SDK picks a matcher by `account % n`, so a hash keeps each shard on every matcher.
        let hash = account.0.wrapping_mul(0x9E37_79B9);
        (u64::from(hash) * u64::from(self.count)) >> 32 == u64::from(self.index)
    }
}

impl FromStr for Shard {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("expected I/N, such as 0/4")?;
        let (index, count) = (index.parse()?, count.parse()?);
        ensure!(index < count, "index {index} is not below count {count}");
        Ok(Self { index, count })
    }
}

impl fmt::Display for Shard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}

const PEAK_PERIOD_US: u64 = SECOND_US / 10;

pub struct TraceSummary {
    /// The shard's rows.
    pub row_count: u64,
    /// The shard's rows a second, in its busiest `PEAK_PERIOD_US`.
    pub peak_rate: u64,
    /// The time of the last row of any shard.
    pub duration_us: u64,
    /// Indexed by `AccountId`: the account's rows, if it is the shard's.
    pub account_row_counts: Vec<u32>,
}

/// Reads the whole trace, so that a bad row is reported before anything is sent.
pub fn summarize_trace(path: &Path, shard: Shard, account_count: u32) -> Result<TraceSummary> {
    let mut reader = TraceReader::open(path)?;
    let progress = create_progress_bar("Checking the trace", reader.get_byte_count());
    let account_row_counts = vec![0; account_count as usize];
    let mut summary =
        TraceSummary { row_count: 0, peak_rate: 0, duration_us: 0, account_row_counts };
    let mut period_row_count = 0;
    while let Some(TraceRow { time_us, account, .. }) = reader.read_row()? {
        let row_count =
            summary.account_row_counts.get_mut(account.0 as usize).with_context(|| {
                let position = reader.describe_position();
                format!(
                    "{position}: account {account} is not below the account count {account_count}"
                )
            })?;
        let is_active = shard.contains(account);
        *row_count = row_count.saturating_add(is_active.into());
        summary.row_count += u64::from(is_active);
        if time_us / PEAK_PERIOD_US != summary.duration_us / PEAK_PERIOD_US {
            period_row_count = 0;
        }
        period_row_count += u64::from(is_active);
        summary.peak_rate = summary.peak_rate.max(period_row_count * (SECOND_US / PEAK_PERIOD_US));
        summary.duration_us = time_us;
        if summary.row_count % (1 << 16) == 1 {
            progress.set_position(reader.get_byte_offset());
        }
    }
    Ok(summary)
}

/// One account's actions, to send as one request.
pub struct PlannedRequest {
    pub send_time_us: u64,
    pub rows: Vec<TraceRow>,
}

pub struct RequestPlanner {
    reader: TraceReader,
    shard: Shard,
    batch_window_us: Option<u64>,
    next_row: Option<TraceRow>,
}

impl RequestPlanner {
    pub fn open(path: &Path, shard: Shard, batch_window_us: Option<u64>) -> Result<Self> {
        let mut planner =
            Self { reader: TraceReader::open(path)?, shard, batch_window_us, next_row: None };
        planner.take_row()?;
        Ok(planner)
    }

    /// Returns at least `min_count` requests, unless the trace ends.
    pub fn plan_requests(&mut self, min_count: usize) -> Result<Vec<PlannedRequest>> {
        let mut requests = Vec::with_capacity(min_count);
        while requests.len() < min_count
            && let Some(row) = self.next_row
        {
            if let Some(window_us) = self.batch_window_us {
                let end_us = (row.time_us - row.time_us % window_us).saturating_add(window_us - 1);
                self.plan_window(end_us, &mut requests)?;
            } else {
                requests.push(PlannedRequest { send_time_us: row.time_us, rows: vec![row] });
                self.take_row()?;
            }
        }
        Ok(requests)
    }

    /// Groups the rows up to `end_us` by account.
    fn plan_window(&mut self, end_us: u64, requests: &mut Vec<PlannedRequest>) -> Result<()> {
        let mut request_indexes = HashMap::new();
        while let Some(row) = self.next_row.filter(|row| row.time_us <= end_us) {
            let index = request_indexes.entry(row.account).or_insert(requests.len());
            if requests
                .get(*index)
                .is_none_or(|request| request.rows.len() == MAX_ACTIONS_PER_REQUEST)
            {
                *index = requests.len();
                requests.push(PlannedRequest { send_time_us: end_us, rows: Vec::new() });
            }
            requests[*index].rows.push(row);
            self.take_row()?;
        }
        Ok(())
    }

    /// Replaces `next_row` with the shard's following row.
    fn take_row(&mut self) -> Result<()> {
        loop {
            self.next_row = self.reader.read_row()?;
            if self.next_row.is_none_or(|row| self.shard.contains(row.account)) {
                return Ok(());
            }
        }
    }
}
