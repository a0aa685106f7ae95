//! Rebuilds an engine, with every derived index, from the chunks of `capture_snapshot`.
//!
//! The caller authenticates the chunks by their Merkle root. A malformed chunk gets an error.

use std::{io, sync::Arc};

use bexley_crypto::SharedCrypto;
use bexley_ledger::{LedgerRestorer, SnapshotError, is_sectioned_snapshot};
use bexley_types::{
    AccountId, GenesisHeader, MarketId, Receipt, ReceiptBatch, Side,
    sections::{SectionReader, decode_items},
};
use borsh::BorshDeserialize;

use super::{
    MatchingEngine,
    legacy_records::{restore_closed_orders, restore_results},
    legacy_snapshot,
    risk::{check_market_limits, funds::list_receipt_debits},
    snapshot::{MAGIC, Part, Section, Summary},
    timers::AccountTimers,
};
use crate::book::{BookPrefetcher, OrderSlot, SlotEntry, StatusKey};

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error("the embedded ledger does not restore: {0}")]
    Ledger(#[from] SnapshotError),
    #[error("malformed matching snapshot chunk: {0}")]
    MalformedChunk(#[from] io::Error),
    #[error("the matching snapshot ends before its last chunk")]
    Truncated,
}

fn create_error(reason: impl ToString) -> io::Error {
    io::Error::other(reason.to_string())
}

enum Format {
    Sections(SectionReader),
    Legacy,
}

pub struct EngineRestorer {
    /// The first chunk determines it.
    format: Option<Format>,
    /// Consumed by the `Summary` section, which creates `engine`.
    ledger: Option<LedgerRestorer>,
    engine: Option<MatchingEngine>,
    last_section: Section,
    is_complete: bool,
}

impl EngineRestorer {
    pub fn new(genesis: Arc<GenesisHeader>, crypto: SharedCrypto) -> Self {
        Self {
            format: None,
            ledger: Some(LedgerRestorer::new(genesis, crypto)),
            engine: None,
            last_section: Section::Summary,
            is_complete: false,
        }
    }

    /// Takes the chunks in order.
    pub fn add_chunk(&mut self, chunk: &[u8]) -> Result<(), RestoreError> {
        let format = self.format.get_or_insert_with(|| match is_sectioned_snapshot(chunk) {
            true => Format::Sections(SectionReader::new(MAGIC)),
            false => Format::Legacy,
        });
        let is_in_ledger = self.ledger.as_ref().is_some_and(|ledger| !ledger.is_complete());
        let parts = match format {
            Format::Legacy => legacy_snapshot::decode_chunk(chunk)?,
            Format::Sections(_) if is_in_ledger => vec![Part::Ledger(chunk)],
            Format::Sections(reader) => match reader.read_chunk(chunk)? {
                Some((id, body)) => vec![Part::Section(Section::from_id(id)?, body)],
                None => vec![Part::End],
            },
        };
        parts.into_iter().try_for_each(|part| self.add_part(part))
    }

    fn add_part(&mut self, part: Part<'_>) -> Result<(), RestoreError> {
        let last_section = self.last_section;
        let create_order_error =
            || create_error(format!("an unexpected chunk follows {last_section:?}"));
        if self.is_complete {
            return Err(create_order_error().into());
        }
        let section = match part {
            Part::Ledger(chunk) => {
                return Ok(self
                    .ledger
                    .as_mut()
                    .ok_or_else(create_order_error)?
                    .add_chunk(chunk)?);
            }
            Part::Section(Section::Summary, body) => {
                let ledger = self.ledger.take().ok_or_else(create_order_error)?.finish()?;
                let summary: Summary = borsh::from_slice(body)?;
                let engine =
                    MatchingEngine::create_empty(ledger, summary.log_height, summary.log_time);
                return Ok(self.engine.insert(engine).restore_summary(summary)?);
            }
            Part::Section(section, body) => Some((section, body)),
            Part::End => None,
        };
        let engine = self.engine.as_mut().ok_or_else(create_order_error)?;
        if last_section <= Section::Orders && section.is_none_or(|it| it.0 > Section::Orders) {
            engine.index_restored_orders()?;
        }
        match section {
            Some((section, _)) if section < last_section => return Err(create_order_error().into()),
            Some((section, body)) => {
                self.last_section = section;
                engine.restore_items(section, body)?;
            }
            None => self.is_complete = true,
        }
        Ok(())
    }

    pub fn finish(self) -> Result<MatchingEngine, RestoreError> {
        let mut engine = self.engine.filter(|_| self.is_complete).ok_or(RestoreError::Truncated)?;
        let is_replicated = engine.get_ledger().get_protocol_config().has_snapshot_sections;
        engine.list_retention_logs().into_iter().for_each(|log| log.finish_restore(is_replicated));
        Ok(engine)
    }
}

impl MatchingEngine {
    fn restore_summary(&mut self, summary: Summary) -> io::Result<()> {
        self.books.slots.cursor = summary.slot_cursor;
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

    fn restore_items(&mut self, section: Section, body: &[u8]) -> io::Result<()> {
        match section {
            Section::Summary => unreachable!("it creates the engine"),
            Section::ReferencePrices => {
                for prices in decode_items(body, BorshDeserialize::deserialize)? {
                    self.risk.reference_prices = prices;
                }
            }
            Section::Timers => (decode_items(body, BorshDeserialize::deserialize)?.into_iter())
                .try_for_each(|(account, timers)| self.restore_timers(account, timers))?,
            Section::Orders => (decode_items(body, SlotEntry::deserialize)?.into_iter())
                .for_each(|entry| self.books.slots.restore_entry(entry)),
            Section::UnresolvedBatches => (decode_items(body, ReceiptBatch::deserialize)?
                .into_iter())
            .try_for_each(|batch| self.restore_batch(batch))?,
            Section::LegacyResults => {
                self.retained_results.set_replication(false);
                restore_results(&mut self.retained_results, body)?;
            }
            Section::LegacyClosedOrders => {
                self.post_trade.closed_orders.set_replication(false);
                restore_closed_orders(&mut self.post_trade.closed_orders, body)?;
            }
            Section::RetainedResults => self.retained_results.restore_segment(body)?,
            Section::ClosedOrders => self.post_trade.closed_orders.restore_segment(body)?,
            Section::DeferredCancels => {
                for (key, cancel) in decode_items(body, BorshDeserialize::deserialize)? {
                    if !self.books.restore_deferred_cancel(key, cancel) {
                        return Err(create_error(format!(
                            "the deferred cancel of {key:?} is invalid"
                        )));
                    }
                }
            }
            Section::EarlierStatuses => {
                self.books
                    .earlier_statuses
                    .extend(decode_items(body, <(StatusKey, _)>::deserialize)?);
            }
            Section::HaltCancels => {
                for (market, cancel) in decode_items(body, BorshDeserialize::deserialize)? {
                    self.risk.find_market(market).map_err(create_error)?;
                    self.risk.halt_cancels.insert(market, cancel);
                }
            }
            Section::UnfilledSides => {
                self.risk
                    .unfilled_sides
                    .extend(decode_items(body, <(MarketId, Side)>::deserialize)?);
            }
            Section::LedgerAge => self.ledger_age = Some(borsh::from_slice(body)?),
            Section::SessionMarks => {
                self.risk
                    .sessions
                    .restore_marks(&decode_items(body, BorshDeserialize::deserialize)?);
            }
            Section::Tombstones => self.risk.sessions.tombstones.records.restore_segment(body)?,
            Section::SessionTriggers => {
                for (key, trigger_at) in decode_items(body, BorshDeserialize::deserialize)? {
                    self.risk.sessions.switches.set_trigger(key, Some(trigger_at));
                }
            }
            Section::FiredSwitches => {
                for (key, end_sequence) in decode_items(body, BorshDeserialize::deserialize)? {
                    self.risk.sessions.switches.set_fired(key, Some(end_sequence));
                }
            }
            Section::KeySuspensions => {
                for (key, next_nonce) in decode_items(body, BorshDeserialize::deserialize)? {
                    self.risk.sessions.suspensions.set_suspension(key, Some(next_nonce));
                }
            }
            Section::KeyAdditions => {
                self.risk.sessions.suspensions.additions.restore_segment(body)?
            }
            Section::LedgerLease => self.ledger_lease = Some(borsh::from_slice(body)?),
        }
        Ok(())
    }

    fn restore_timers(&mut self, account: AccountId, timers: AccountTimers) -> io::Result<()> {
        if account.0 >= self.risk.ledger.get_account_count() {
            return Err(create_error(format!("account {account} does not exist")));
        }
        self.risk.timers.set_lock(account, timers.lock);
        self.risk.timers.set_trigger(account, timers.cancel_all_trigger_at);
        Ok(())
    }

    fn index_restored_orders(&mut self) -> io::Result<()> {
        let slots = (self.books.slots.list_restored_slots())
            .ok_or_else(|| create_error("the vacant slots or the priorities are inconsistent"))?;
        slots.chunks(64).try_for_each(|group| self.index_orders(group))?;
        self.refresh_halted_markets();
        Ok(())
    }

    fn index_orders(&mut self, slots: &[OrderSlot]) -> io::Result<()> {
        slots.iter().for_each(|slot| self.books.prefetch_slot(*slot));
        let mut prefetcher = BookPrefetcher::default();
        for order in slots.iter().map(|slot| self.books.get_order(*slot)) {
            self.risk.find_market(order.terms.market).map_err(create_error)?;
            self.books.prefetch_keys(order.get_key(), order.terms.market);
            self.risk.timers.prefetch_account(order.account);
            self.prefetch_claim(order.account, &order.terms);
        }
        for order in slots.iter().map(|slot| self.books.get_order(*slot)) {
            self.books.add_new_order(&mut prefetcher, order.account, &order.terms);
        }
        self.books.finish_prefetching(&mut prefetcher, |_, _| {});
        for slot in slots {
            let order = *self.books.get_order(*slot);
            let market = self.risk.find_market(order.terms.market).map_err(create_error)?;
            check_market_limits(market, order.terms.price_ticks, order.remaining_lots)
                .map_err(create_error)?;
            let (account, id) = order.get_key();
            if self.risk.timers.get_account(account).lock.is_none()
                || self.books.find_slot(account, id).is_some()
                || self.books.find_maker_slot(&order.terms).is_some()
                || order.remaining_lots > order.terms.quantity_lots
            {
                return Err(create_error(format!("order {id} of account {account} is invalid")));
            }
            self.books.index_order(*slot, &order);
            self.risk.reserve_funds(&order);
        }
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
