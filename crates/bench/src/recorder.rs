//! Turns outcomes and verified blocks, in the order of their arrival, into measurements.
//!
//! An order is final once the client has both its ack, which names its last fill, and the verified
//! block that settles that fill. They arrive in either order. An action without an ack is a miss
//! in its ack distribution and in the final one.

use std::{
    collections::{BTreeMap, HashMap},
    fmt::Debug,
    ops::RangeInclusive,
};

use bexley_client::{RefusalReason, SubmitError};
use bexley_types::{
    Action, ActionEffect, ActionError, ActionResult, BookGeneration, FillId, MarketId,
    ReceiptOutcome, RequestAck, RequestError, SettlementBlock,
};
use bexley_workload::trace::TraceRow;

use super::measurements::{Counter, Measurements};

pub struct RequestOutcome {
    pub rows: Vec<TraceRow>,
    pub book_generation: BookGeneration,
    pub send_lag_us: u64,
    pub result: Result<RequestAck, SubmitError>,
}

pub struct Recorder {
    measurements: Measurements,
    /// The scheduled send of each acked order, by its last fill, while that fill is unresolved.
    waiting_orders: BTreeMap<FillId, u64>,
    last_resolved_sequences: HashMap<(BookGeneration, MarketId), u64>,
    /// The fills of the receipts that expired or were rejected, as the first by the last.
    unsettled_ranges: BTreeMap<FillId, FillId>,
}

impl Recorder {
    pub fn new(measurements: Measurements) -> Self {
        Self {
            measurements,
            waiting_orders: BTreeMap::new(),
            last_resolved_sequences: HashMap::new(),
            unsettled_ranges: BTreeMap::new(),
        }
    }

    pub fn has_waiting_orders(&self) -> bool {
        !self.waiting_orders.is_empty()
    }

    pub fn into_measurements(self) -> Measurements {
        self.measurements
    }

    pub fn record_outcome(&mut self, now_us: u64, outcome: &RequestOutcome) {
        self.measurements.increment_counter(Counter::Requests);
        for (index, row) in outcome.rows.iter().enumerate() {
            let (counter, effect) = match outcome.result.as_ref().map(|ack| ack.results.get(index))
            {
                Ok(Some(result)) => self.classify_result(result),
                Ok(None) => (Counter::Invalid, None),
                Err(error) => (self.classify_error(error), None),
            };
            self.measurements.increment_counter(counter);
            let latency_us =
                (counter == Counter::Acked).then(|| now_us.saturating_sub(row.time_us));
            let last_action_us = &mut self.measurements.last_action_us;
            *last_action_us = (row.time_us + latency_us.unwrap_or(0)).max(*last_action_us);
            let second = self.measurements.get_second(row.time_us);
            second.send_lag.record_latency(Some(outcome.send_lag_us));
            let ack =
                if row.action.is_cancel() { &mut second.cancel_ack } else { &mut second.order_ack };
            ack.record_latency(latency_us);
            if latency_us.is_none() {
                second.finality.record_latency(None);
                self.extend_final_gap(row.time_us);
            } else if let Some(last_fill) =
                find_last_fill(outcome.book_generation, &row.action, effect)
            {
                self.await_fill(now_us, last_fill, row.time_us);
            }
        }
    }

    pub fn record_block(&mut self, now_us: u64, block: &SettlementBlock) {
        let (mut has_fills, mut fill_count) = (false, 0);
        for (batch, receipt, outcome) in block.iter_receipts() {
            let (book_generation, market) = (batch.get_header().book_generation, receipt.market);
            let mut fill_ids = (receipt.iter_fills()).map(|(fill_sequence, _)| FillId {
                book_generation,
                market,
                fill_sequence,
            });
            let Some(first) = fill_ids.next() else { continue };
            let is_settled = outcome == ReceiptOutcome::Settled;
            self.resolve_fills(now_us, first..=fill_ids.last().unwrap_or(first), is_settled);
            if is_settled {
                let shard = self.measurements.shard;
                has_fills = true;
                fill_count += receipt
                    .iter_fills()
                    .filter(|(_, fill)| shard.contains(fill.taker_account))
                    .count();
            }
        }
        if has_fills {
            self.extend_final_gap(now_us);
            self.measurements.last_fill_us = Some(now_us);

            self.measurements.get_second(now_us).fill_count += fill_count as u64;
        }
    }

    /// Counts the waiting orders that are past the timeout as misses.
    pub fn expire_orders(&mut self, now_us: u64) {
        let min_scheduled_us = now_us.saturating_sub(self.measurements.settings.timeout_us);
        let expired =
            self.waiting_orders.extract_if(.., |_, scheduled_us| *scheduled_us < min_scheduled_us);
        for (_, scheduled_us) in expired.collect::<Vec<_>>() {
            self.record_finality(now_us, scheduled_us, false);
            self.extend_final_gap(now_us);
        }
    }

    fn classify_result(&mut self, result: &ActionResult) -> (Counter, Option<ActionEffect>) {
        if let Err(error) = result {
            self.count_error(error);
        }
        let is_refused = *result == Err(ActionError::SettlementBacklog);
        (if is_refused { Counter::Refused } else { Counter::Acked }, result.ok())
    }

    fn classify_error(&mut self, error: &SubmitError) -> Counter {
        match error {
            SubmitError::Rejected(cause) | SubmitError::Refused(RefusalReason::Request(cause)) => {
                self.count_error(cause)
            }
            SubmitError::Refused(RefusalReason::Call(cause)) => self.count_error(cause),
            SubmitError::Refused(cause) => self.count_error(cause),
            SubmitError::Timeout | SubmitError::OutcomeUnknown { .. } => self.count_error(error),
        }
        match error {
            SubmitError::Timeout
            | SubmitError::OutcomeUnknown { .. }
            | SubmitError::Rejected(RequestError::Expired { .. }) => Counter::TimedOut,
            SubmitError::Refused(_) => Counter::Refused,
            SubmitError::Rejected(_) => Counter::Invalid,
        }
    }

    fn count_error(&mut self, error: &impl Debug) {
        *self.measurements.error_counts.entry(format_variant_name(error)).or_default() += 1;
    }

    fn await_fill(&mut self, now_us: u64, fill: FillId, scheduled_us: u64) {
        let last_resolved = self.last_resolved_sequences.get(&(fill.book_generation, fill.market));
        if last_resolved.is_some_and(|last| *last >= fill.fill_sequence) {
            let is_settled =
                self.unsettled_ranges.range(fill..).next().is_none_or(|(_, first)| *first > fill);
            self.record_finality(now_us, scheduled_us, is_settled);
        } else {
            self.waiting_orders.insert(fill, scheduled_us);
        }
    }

    fn resolve_fills(&mut self, now_us: u64, fills: RangeInclusive<FillId>, is_settled: bool) {
        let (first, last) = (*fills.start(), *fills.end());
        self.last_resolved_sequences
            .insert((last.book_generation, last.market), last.fill_sequence);
        if !is_settled {
            self.unsettled_ranges.insert(last, first);
        }
        let resolved: Vec<_> = self.waiting_orders.extract_if(fills, |_, _| true).collect();
        for (_, scheduled_us) in resolved {
            self.record_finality(now_us, scheduled_us, is_settled);
        }
    }

    fn record_finality(&mut self, now_us: u64, scheduled_us: u64, is_settled: bool) {
        let timeout_us = self.measurements.settings.timeout_us;
        let latency_us = Some(now_us.saturating_sub(scheduled_us))
            .filter(|latency_us| is_settled && *latency_us <= timeout_us);
        self.measurements.get_second(scheduled_us).finality.record_latency(latency_us);
        if latency_us.is_none() {
            self.measurements.increment_counter(Counter::FinalMissed);
        }
    }

    /// Records that no fill became final between the last one and `until_us`. A miss calls it too,
    /// so that a stall that lasts to the end of the run is counted.
    fn extend_final_gap(&mut self, until_us: u64) {
        let Some(last_fill_us) = self.measurements.last_fill_us else { return };
        let start_us = last_fill_us.max(self.measurements.settings.warmup_us);
        let max_gap_us = &mut self.measurements.get_second(start_us).max_final_gap_us;
        *max_gap_us = Some(until_us.saturating_sub(start_us)).max(*max_gap_us);
    }
}

pub fn format_variant_name(error: &impl Debug) -> String {
    let mut name = format!("{error:?}");
    name.truncate(name.find([' ', '(']).unwrap_or(name.len()));
    name
}

fn find_last_fill(
    book_generation: BookGeneration,
    action: &Action,
    effect: Option<ActionEffect>,
) -> Option<FillId> {
    let Some(ActionEffect::Order(effect)) = effect else { return None };
    let (_, market) = action.get_order_key()?;
    let fill_sequence =
        effect.first_fill_sequence.checked_add(effect.fill_count.checked_sub(1)?.into())?;
    Some(FillId { book_generation, market, fill_sequence })
}
