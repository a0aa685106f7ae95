//! Decodes the engine's own sections, and checks them against the embedded ledger.

use std::{collections::BTreeMap, io};

use bexley_ledger::{Ledger, ScheduleKey, SnapshotError};
use bexley_types::{
    AccountId, MarketId, Receipt, ReceiptBatch, Side, Timestamp, sections::decode_items,
};
use borsh::BorshDeserialize;

use super::{RestoreError, create_error};
use crate::{
    book::{
        FiringCause, HeldOrders, InterruptedTurn, MatchPolicy, OrderSlots, SlotEntry, StatusKey,
        TradedVolume,
    },
    collections::RetentionLog,
    engine::{
        MatchingEngine,
        legacy_records::{restore_closed_orders, restore_results},
        post_trade,
        risk::{PreTradeRisk, check_market_limits, funds::list_receipt_debits},
        sequencer::Sequencer,
        sessions::{SafeguardKey, SessionKey, SessionSequences, Sessions, restore_unbound_entry},
        snapshot::{Section, Summary},
        timers::AccountTimers,
    },
    parallel::run_both,
};

#[derive(Default)]
pub struct SectionBodies(BTreeMap<Section, Vec<Vec<u8>>>);

impl SectionBodies {
    pub fn add_body(&mut self, section: Section, body: &[u8]) {
        self.0.entry(section).or_default().push(body.to_vec());
    }

    pub fn get_last_section(&self) -> Option<Section> {
        self.0.keys().next_back().copied()
    }

    fn split_off<const COUNT: usize>(&mut self, sections: [Section; COUNT]) -> Self {
        Self(sections.iter().filter_map(|section| self.0.remove_entry(section)).collect())
    }

    /// Frees each body after its visit.
    fn visit_bodies(
        &mut self,
        section: Section,
        mut visit_body: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        self.0.remove(&section).into_iter().flatten().try_for_each(|body| visit_body(&body))
    }

    fn visit_items<T: BorshDeserialize>(
        &mut self,
        section: Section,
        mut visit_item: impl FnMut(T) -> io::Result<()>,
    ) -> io::Result<()> {
        self.visit_bodies(section, |body| {
            decode_items(body, T::deserialize)?.into_iter().try_for_each(&mut visit_item)
        })
    }

    fn take_items<T: BorshDeserialize>(&mut self, section: Section) -> io::Result<Vec<T>> {
        let mut items = Vec::new();
        self.visit_bodies(section, |body| {
            decode_items(body, T::deserialize).map(|it| items.extend(it))
        })?;
        Ok(items)
    }

    fn take_session_entries<T: BorshDeserialize>(
        &mut self,
        unbound_section: Section,
        bound_section: Section,
    ) -> io::Result<impl Iterator<Item = (SessionKey, T)> + use<T>> {
        let unbound = self.take_items(unbound_section)?.into_iter().map(restore_unbound_entry);
        Ok(unbound.chain(self.take_items(bound_section)?))
    }

    /// Adds the segments of `section` to `log`, which may have legacy records.
    fn restore_log(
        &mut self,
        section: Section,
        log: &mut RetentionLog,
        has_sections: bool,
    ) -> io::Result<()> {
        self.visit_bodies(section, |body| log.restore_segment(body))?;
        log.finish_restore(has_sections);
        Ok(())
    }
}

/// With `has_sections`, the snapshot has the format of rules version 4.
pub fn restore_engine(
    mut bodies: SectionBodies,
    has_sections: bool,
    wait_for_ledger: impl FnOnce() -> Result<Ledger, SnapshotError> + Send,
) -> Result<MatchingEngine, RestoreError> {
    use Section::*;
    let restore_records = |mut bodies: SectionBodies, [legacy, section]: [Section; 2]| {
        let restore_legacy =
            if legacy == LegacyResults { restore_results } else { restore_closed_orders };
        let mut log = RetentionLog::default();
        bodies.visit_bodies(legacy, |body| restore_legacy(&mut log, body))?;
        bodies.restore_log(section, &mut log, has_sections).map(|()| log)
    };
    let [result_sections, order_sections] =
        [[LegacyResults, RetainedResults], [LegacyClosedOrders, ClosedOrders]];
    let [result_bodies, order_bodies] =
        [result_sections, order_sections].map(|it| bodies.split_off(it));
    let session_bodies = bodies.split_off([
        SessionMarks,
        Tombstones,
        SessionTriggers,
        FiredSwitches,
        KeySuspensions,
        KeyAdditions,
        BoundSessionMarks,
        BoundSessionTriggers,
        BoundFiredSwitches,
        UnreportedSafeguards,
        Schedules,
    ]);
    let ((engine, sessions), (results, closed_orders)) = run_both(
        || {
            run_both(
                || restore_books(bodies, wait_for_ledger),
                || restore_sessions(session_bodies, has_sections),
            )
        },
        || {
            run_both(
                || restore_records(result_bodies, result_sections),
                || restore_records(order_bodies, order_sections),
            )
        },
    );
    let mut engine = engine?;
    let (sessions, sequences) = sessions?;
    engine.risk.sessions = sessions;
    *engine.get_sequencer_mut() = Sequencer { results: results?, sessions: sequences };
    engine.post_trade.closed_orders =
        post_trade::ClosedOrders::from_log(closed_orders?, has_sections);
    Ok(engine)
}

fn restore_sessions(
    mut bodies: SectionBodies,
    has_sections: bool,
) -> io::Result<(Sessions, SessionSequences)> {
    let (mut sessions, mut sequences) = (Sessions::default(), SessionSequences::default());
    sequences.restore_marks(
        bodies.take_session_entries(Section::SessionMarks, Section::BoundSessionMarks)?,
    );
    bodies.restore_log(Section::Tombstones, &mut sequences.tombstones.records, has_sections)?;
    bodies.restore_log(Section::KeyAdditions, &mut sessions.suspensions.additions, has_sections)?;
    for (key, trigger_at) in
        bodies.take_session_entries(Section::SessionTriggers, Section::BoundSessionTriggers)?
    {
        sessions.switches.set_trigger(key, Some(trigger_at));
    }
    for (key, end_sequence) in
        bodies.take_session_entries(Section::FiredSwitches, Section::BoundFiredSwitches)?
    {
        sessions.switches.set_fired(key, Some(end_sequence));
    }
    for (key, next_nonce) in bodies.take_items(Section::KeySuspensions)? {
        sessions.suspensions.set_suspension(key, Some(next_nonce));
    }
    sessions.unreported.extend(bodies.take_items::<SafeguardKey>(Section::UnreportedSafeguards)?);
    sessions.schedules.extend(bodies.take_items::<(ScheduleKey, Timestamp)>(Section::Schedules)?);
    Ok((sessions, sequences))
}

/// Returns an engine without sessions and retained records.
fn restore_books(
    mut bodies: SectionBodies,
    wait_for_ledger: impl FnOnce() -> Result<Ledger, SnapshotError>,
) -> Result<MatchingEngine, RestoreError> {
    let [summary]: [Summary; 1] = (bodies.take_items(Section::Summary)?.try_into())
        .map_err(|_| create_error("the snapshot has no summary, or several"))?;
    let mut slots = OrderSlots::with_cursor(summary.slot_cursor);
    bodies.visit_items(Section::Orders, |entry: SlotEntry| {
        slots.restore_entry(entry);
        Ok(())
    })?;
    let (holds, pairs) =
        (bodies.take_items(Section::HeldOrders)?, bodies.take_items(Section::OcoPairs)?);
    let held = (slots.restore_held_orders(holds, pairs))
        .ok_or_else(|| create_error("the held orders or their pairs are inconsistent"))?;
    let orders = (slots.sort_restored_orders())
        .ok_or_else(|| create_error("the vacant slots or the priorities are inconsistent"))?;

    let mut engine =
        MatchingEngine::create_empty(wait_for_ledger()?, summary.log_height, summary.log_time);
    (engine.books.slots, engine.books.held) = (slots, held.clone());
    engine.restore_summary(summary)?;
    let MatchingEngine { risk, books, .. } = &mut engine;
    let (market_count, account_count) =
        (risk.ledger.get_markets().len(), risk.ledger.get_account_count());
    let slots = books.slots.clone();
    let (risk_result, books_result) = run_both(
        || {
            bodies.visit_items(Section::Timers, |(account, timers)| {
                risk.restore_timers(account, timers)
            })?;
            risk.reserve_restored_funds(&slots, &held)
        },
        || books.index_restored_orders(&orders, market_count, account_count).map_err(create_error),
    );
    risk_result.and(books_result)?;
    engine.restore_small_sections(bodies)?;
    engine.refresh_halted_markets();
    Ok(engine)
}

impl PreTradeRisk {
    fn restore_timers(&mut self, account: AccountId, timers: AccountTimers) -> io::Result<()> {
        if account.0 >= self.ledger.get_account_count() {
            return Err(create_error(format!("account {account} does not exist")));
        }
        self.timers.set_lock(account, timers.lock);
        self.timers.set_trigger(account, timers.cancel_all_trigger_at);
        Ok(())
    }

    /// It also checks each order against the ledger.
    fn reserve_restored_funds(&mut self, slots: &OrderSlots, held: &HeldOrders) -> io::Result<()> {
        let (mut orders, mut group) = (slots.iter_orders().peekable(), Vec::new());
        while orders.peek().is_some() {
            for (slot, order) in orders.by_ref().take(64) {
                let market = self.find_market(order.terms.market).map_err(create_error)?;
                check_market_limits(market, order.terms.price_ticks, order.remaining_lots)
                    .map_err(create_error)?;
                self.timers.prefetch_account(order.account);
                self.prefetch_claim(order.account, &order.terms);
                group.push((slot, order));
            }
            for (slot, order) in group.drain(..) {
                let (account, id) = order.get_key();
                if self.timers.get_account(account).lock.is_none()
                    || order.remaining_lots > order.terms.quantity_lots
                {
                    return Err(create_error(format!(
                        "order {id} of account {account} is invalid"
                    )));
                }
                self.funds.add_claim(self.compute_own_reservation((slots, held), slot));
            }
        }
        Ok(())
    }
}

impl MatchingEngine {
    fn restore_summary(&mut self, summary: Summary) -> io::Result<()> {
        let Self { risk, post_trade, .. } = self;
        risk.template.book_generation = summary.book_generation;
        let open_receipts = summary.open_receipts.iter().map(Vec::as_slice);
        let debits = list_receipt_debits(risk.ledger.get_markets(), open_receipts.clone())
            .ok_or_else(|| create_error("an open receipt is invalid"))?;
        let receipts: Vec<_> =
            open_receipts.map(Receipt::decode).collect::<Result<_, _>>().map_err(create_error)?;
        debits.iter().for_each(|debit| risk.funds.add_claim(*debit));
        post_trade.batcher.restore_open_batch(summary.batcher_cursors, &receipts, debits);
        post_trade.batcher.refresh_from_ledger(&risk.ledger);
        Ok(())
    }

    fn restore_small_sections(&mut self, mut bodies: SectionBodies) -> io::Result<()> {
        bodies.visit_items(Section::UnresolvedBatches, |batch| self.restore_batch(batch))?;
        let Self { risk, books, .. } = self;
        for (key, cancel) in bodies.take_items(Section::DeferredCancels)? {
            if !books.restore_deferred_cancel(key, cancel) {
                return Err(create_error(format!("the deferred cancel of {key:?} is invalid")));
            }
        }
        for (market, cancel) in bodies.take_items(Section::HaltCancels)? {
            risk.find_market(market).map_err(create_error)?;
            risk.halt_cancels.insert(market, cancel);
        }
        for (market, cause, volumes) in
            bodies.take_items::<(_, FiringCause, Vec<TradedVolume>)>(Section::DueTriggers)?
        {
            risk.find_market(market).map_err(create_error)?;
            let queue = books.held.due_queues.entry((market, cause)).or_default();
            volumes.into_iter().for_each(|volume| queue.push_volume(volume));
        }
        for (market, turn) in
            bodies.take_items::<(_, InterruptedTurn)>(Section::InterruptedTurns)?
        {
            if !books.held.due_queues.contains_key(&(market, turn.cause)) {
                return Err(create_error(format!(
                    "the interrupted turn of market {market} has no queue"
                )));
            }
            books.held.interrupted_turns.insert(market, turn);
        }
        books
            .earlier_statuses
            .extend(bodies.take_items::<(StatusKey, _)>(Section::EarlierStatuses)?);
        risk.unfilled_sides.extend(bodies.take_items::<(MarketId, Side)>(Section::UnfilledSides)?);
        risk.reference_prices =
            bodies.take_items(Section::ReferencePrices)?.pop().unwrap_or_default();
        for (market, phase) in bodies.take_items(Section::Phases)? {
            risk.find_market(market).map_err(create_error)?;
            risk.phases.set_phase(market, phase);
        }
        for (market, priority) in bodies.take_items(Section::AuctionStops)? {
            if !risk.phases.set_auction_stop(market, priority) {
                return Err(create_error(format!(
                    "market {market} has an auction's stop, but no auction"
                )));
            }
        }
        risk.phases.paused_us = bodies.take_items(Section::AuctionPause)?.pop().unwrap_or(0);
        let mut markets = (0..risk.ledger.get_markets().len() as u16).map(MarketId);
        if let Some(market) =
            markets.find(|it| books.is_crossed(*it) && risk.find_fill_prices(*it).is_some())
        {
            return Err(create_error(format!(
                "the book of market {market} is crossed outside an auction"
            )));
        }
        self.ledger_age = bodies.take_items(Section::LedgerAge)?.pop();
        self.ledger_lease = bodies.take_items(Section::LedgerLease)?.pop();
        assert_eq!(bodies.get_last_section(), None, "each section is restored");
        Ok(())
    }

    fn restore_batch(&mut self, batch: ReceiptBatch) -> io::Result<()> {
        let debits = list_receipt_debits(self.risk.ledger.get_markets(), batch.get_body().iter())
            .ok_or_else(|| create_error("an unresolved batch holds an invalid receipt"))?;
        debits.iter().for_each(|debit| self.risk.funds.add_claim(*debit));
        self.post_trade.batcher.push_unresolved_batch(batch, debits);
        Ok(())
    }
}
