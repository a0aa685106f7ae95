//! Estimates, after a start or a stall, when the settlement blocks of that period have arrived.
//!
//! It cannot tell a partition from an outage of the validators, so it gives no bound. The ledger lease
//! replaces it from rules version 4, unless the order log's time is ahead of the clocks.

use bexley_types::{BlockHeader, MonotonicTime, SECOND_US, Timestamp};

use super::{LedgerFreshness, SETTLEMENT_HALT_US, SETTLEMENT_OUTAGE_US, SettlementActivity};
use crate::{context::Context, settlement::SettlementChain, timers::TimerTable};

/// Without an order log block or answers from the validators for this long, the node may have been cut
/// off or paused.
const LOG_STALL_US: u64 = 3 * SECOND_US;
/// A settlement block that arrives at most this late is no part of a backlog.
const MAX_ARRIVAL_LAG_US: u64 = SECOND_US;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    /// Each update restarts it, so it expires only if the process was paused.
    Pause,
    /// From the end of a stall, until silence can mean that the settlement chain is halted.
    FirstBlock,
    /// From the end of a stall, until the node stops waiting for the validators' answers.
    Answers,
}

/// A measurement of the pace at which settlement blocks arrive.
#[derive(Clone, Copy)]
struct PaceSample {
    started_at: MonotonicTime,
    /// The newest settlement timestamp at `started_at`.
    timestamp: Timestamp,
}

pub(in crate::matcher) struct StallRecovery {
    timers: TimerTable<Timer>,
    /// When the startup, or the last stall of the order log, ended. `None` until the first update.
    resumed_at: Option<MonotonicTime>,
    /// Present while settlement blocks from during a stall may be arriving.
    backlog: Option<PaceSample>,
    /// Whether the log has advanced for `SETTLEMENT_OUTAGE_US` without a settlement block, outside any wait.
    trades_without_validators: bool,
}

impl StallRecovery {
    pub fn new(now: MonotonicTime) -> Self {
        let mut timers = TimerTable::default();
        timers.start_timer(Timer::Pause, now.add_us(LOG_STALL_US));
        Self { timers, resumed_at: None, backlog: None, trades_without_validators: false }
    }

    /// Returns the freshness while the node waits for blocks that it does not know of, and otherwise
    /// `None`. `executed` heads this node's own ledger.
    pub fn poll(
        &mut self,
        context: &Context<'_>,
        settlement: &mut SettlementChain,
        executed: &BlockHeader,
        log_committed_at: MonotonicTime,
    ) -> Option<LedgerFreshness> {
        let (now, timestamp) = (context.now, executed.timestamp);
        // A paused node may commit a block that it had already verified before it gets here.
        let was_paused = !self.timers.is_running(Timer::Pause, now);
        self.timers.start_timer(Timer::Pause, now.add_us(LOG_STALL_US));
        let answered_at = settlement.get_contact_time().unwrap_or_default();
        let is_cut_off = now.get_us_since(log_committed_at.max(answered_at)) > LOG_STALL_US;
        let resumed_at = match self.resumed_at {
            Some(resumed_at) if !was_paused && !is_cut_off => resumed_at,
            _ => self.restart_timers(now),
        };
        let awaits_first_block = self.timers.is_running(Timer::FirstBlock, now);
        let awaits_answers = self.timers.is_running(Timer::Answers, now);

        // Silence during the stall says nothing about the validators.
        let outage_us = log_committed_at.get_us_since(settlement.get_committed_at());
        self.trades_without_validators =
            outage_us > SETTLEMENT_OUTAGE_US && (self.trades_without_validators || !awaits_answers);
        // The node keeps asking until f + 1 have answered, unless it traded without them before the stall.
        let awaits_responders =
            awaits_answers && answered_at < resumed_at && !self.trades_without_validators;
        let min_time = if awaits_responders { now } else { resumed_at };
        // On a slow link, a backlog has no faster pace than the chain. It precedes any answer.
        let awaits_tip = self.backlog.is_some() && !settlement.require_tip_since(min_time);

        let activity = SettlementActivity::new(context, settlement);
        let is_advancing = activity == SettlementActivity::Advancing;
        self.backlog = match was_paused || (!is_advancing && awaits_first_block) {
            true => Some(PaceSample { started_at: now, timestamp }),
            false => self.backlog.and_then(|it| it.advance(context, timestamp, awaits_tip)),
        };
        let has_backlog = self.backlog.is_some()
            && (is_advancing || (awaits_tip && activity == SettlementActivity::Silent));
        let is_waiting = awaits_first_block || (awaits_tip && awaits_answers);
        if has_backlog || (is_waiting && !settlement.is_ready()) {
            Some(LedgerFreshness::Unknown)
        } else {
            (is_waiting && !is_advancing).then_some(LedgerFreshness::Unconfirmed { timestamp })
        }
    }

    /// Records that a stall has lasted until `now`, and returns `now`.
    fn restart_timers(&mut self, now: MonotonicTime) -> MonotonicTime {
        self.timers.start_timer(Timer::FirstBlock, now.add_us(SETTLEMENT_HALT_US));
        self.timers.start_timer(Timer::Answers, now.add_us(SETTLEMENT_OUTAGE_US));
        *self.resumed_at.insert(now)
    }
}

impl PaceSample {
    /// Returns `None` once `timestamp` is recent or, since clocks can differ, no longer gains on local time.
    /// With `awaits_tip`, only the first counts.
    fn advance(
        self,
        context: &Context<'_>,
        timestamp: Timestamp,
        awaits_tip: bool,
    ) -> Option<Self> {
        let elapsed_us = context.now.get_us_since(self.started_at);
        if context.latest_wall_time.get_us_since(timestamp) <= MAX_ARRIVAL_LAG_US {
            None
        } else if timestamp.get_us_since(self.timestamp) > elapsed_us + MAX_ARRIVAL_LAG_US {
            Some(Self { started_at: context.now, timestamp })
        } else {
            (awaits_tip || elapsed_us < SETTLEMENT_HALT_US).then_some(self)
        }
    }
}
