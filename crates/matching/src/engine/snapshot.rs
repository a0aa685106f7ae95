//! Encodes the matching state as canonical chunks: equal histories give equal bytes.
//!
//! The embedded ledger's chunks come first, and then the sections of `bexley_types::sections`.
//! Indexes, reservations and expired records are not stored. To add state, add a `Section`, its row
//! in `capture_sections`, and its line in `restore::sections`.

use std::io;

use bexley_types::{
    BlockHeight, BookGeneration, Timestamp,
    sections::{Bodies, Magic, SectionId, encode_items, encode_sections},
};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    MatchingEngine,
    legacy_records::capture_records,
    legacy_snapshot,
    post_trade::batcher::BatcherCursors,
    records::{decode_closed_order, decode_results},
    sequencer::Sequencer,
    sessions::{SessionSequences, Sessions, is_bound_entry, select_unbound_entry},
};
use crate::{book::SlotCursor, collections::RetentionLog};

pub const MAGIC: Magic = *b"engine/2";

/// The discriminant is the tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum Section {
    /// Exactly one `Summary`.
    Summary = 0,
    ReferencePrices = 1,
    Timers = 2,
    /// Every slot, vacant ones included, in ascending order.
    Orders = 3,
    UnresolvedBatches = 4,
    LegacyResults = 5,
    LegacyClosedOrders = 6,
    DeferredCancels = 7,
    EarlierStatuses = 8,
    HaltCancels = 9,
    LedgerAge = 10,
    UnfilledSides = 11,
    SessionMarks = 12,
    Tombstones = 13,
    SessionTriggers = 14,
    FiredSwitches = 15,
    KeySuspensions = 16,
    KeyAdditions = 17,
    LedgerLease = 18,
    RetainedResults = 19,
    ClosedOrders = 20,
    HeldOrders = 21,
    OcoPairs = 22,
    DueTriggers = 23,
    Phases = 24,
    BoundSessionMarks = 25,
    BoundSessionTriggers = 26,
    BoundFiredSwitches = 27,
    InterruptedTurns = 32,
    AuctionStops = 33,
    AuctionPause = 34,
    UnreportedSafeguards = 35,
    Schedules = 36,
}

impl Section {
    /// To change a released section's items, raise its version here, and move the old encoding to
    /// `legacy_snapshot`.
    fn get_id(self) -> SectionId {
        SectionId::new(self as u16, 1)
    }

    pub fn from_id(id: SectionId) -> io::Result<Self> {
        (borsh::from_slice::<Self>(&[id.tag as u8]).ok())
            .filter(|section| section.get_id() == id)
            .ok_or_else(|| id.create_unknown_error())
    }
}

/// What a chunk holds, in either format.
#[derive(Clone, Copy)]
pub enum Part<'a> {
    Ledger(&'a [u8]),
    Section(Section, &'a [u8]),
    End,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub log_height: BlockHeight,
    pub log_time: Timestamp,
    pub book_generation: BookGeneration,
    pub batcher_cursors: BatcherCursors,
    pub slot_cursor: SlotCursor,
    pub open_receipts: Vec<Vec<u8>>,
}

impl MatchingEngine {
    /// Returns about the total length of `capture_snapshot`, without timers and batches.
    pub fn estimate_snapshot_bytes(&self) -> u64 {
        let Sequencer { results, sessions } = self.get_sequencer();
        self.risk.ledger.estimate_snapshot_bytes()
            + self.books.slots.estimate_snapshot_bytes()
            + sessions.tombstones.records.estimate_snapshot_bytes()
            + sessions.marks.estimate_snapshot_bytes()
            + results.estimate_snapshot_bytes()
            + self.post_trade.closed_orders.read_log(RetentionLog::estimate_snapshot_bytes)
    }

    /// Shares the state's segments with the returned iterator, which does the encoding.
    pub fn capture_snapshot(&self) -> Box<dyn Iterator<Item = Vec<u8>> + Send> {
        self.assert_final();
        let (ledger, sections) = (self.get_ledger().clone(), self.capture_sections());
        if !ledger.get_protocol_config().has_snapshot_sections {
            return Box::new(legacy_snapshot::encode_chunks(ledger.into_chunks(), sections));
        }
        let sections = sections.into_iter().map(|(section, bodies)| (section.get_id(), bodies));
        Box::new(ledger.into_chunks().chain(encode_sections(MAGIC, sections.collect())))
    }

    fn capture_sections(&self) -> Vec<(Section, Bodies)> {
        let Self { risk, post_trade, .. } = self;
        let log_time = risk.get_log_time();
        let (batcher_cursors, open_receipts) = post_trade.batcher.capture_open_batch();
        let summary = Summary {
            log_height: self.log_height,
            log_time,
            book_generation: risk.template.book_generation,
            batcher_cursors,
            slot_cursor: self.books.slots.cursor,
            open_receipts,
        };
        let reference_prices = Some(risk.reference_prices.clone()).filter(|it| !it.is_empty());
        let Sessions { switches, suspensions, schedules, unreported, .. } = &risk.sessions;
        let Sequencer { results, sessions: SessionSequences { marks, tombstones, .. } } =
            self.get_sequencer();
        let (legacy_orders, orders) = post_trade.closed_orders.read_log(|log| {
            (capture_records(log, log_time, decode_closed_order), log.capture_segments(log_time))
        });
        let (triggers, fired) = (switches.capture_triggers(), switches.capture_fired());
        let unbound_marks = marks.capture_marks(log_time, false).filter_map(select_unbound_entry);
        let unbound_triggers = triggers.clone().into_iter().filter_map(select_unbound_entry);
        let unbound_fired = switches.capture_fired().into_iter().filter_map(select_unbound_entry);
        vec![
            (Section::Summary, encode_items([summary])),
            (Section::ReferencePrices, encode_items(reference_prices)),
            (Section::Timers, encode_items(risk.timers.capture_accounts())),
            (Section::Orders, encode_items(self.books.slots.capture_entries())),
            (Section::UnresolvedBatches, encode_items(self.get_unresolved_batches().clone())),
            (Section::LegacyResults, capture_records(results, log_time, decode_results)),
            (Section::LegacyClosedOrders, legacy_orders),
            (Section::DeferredCancels, encode_items(self.books.capture_deferred_cancels())),
            (Section::EarlierStatuses, encode_items(self.books.earlier_statuses.clone())),
            (Section::HaltCancels, encode_items(risk.halt_cancels.clone())),
            (Section::LedgerAge, encode_items(self.ledger_age)),
            (Section::UnfilledSides, encode_items(risk.unfilled_sides.clone())),
            (Section::SessionMarks, encode_items(unbound_marks)),
            (Section::Tombstones, tombstones.records.capture_segments(log_time)),
            (Section::SessionTriggers, encode_items(unbound_triggers)),
            (Section::FiredSwitches, encode_items(unbound_fired)),
            (Section::KeySuspensions, encode_items(suspensions.get_suspended_keys())),
            (Section::KeyAdditions, suspensions.additions.capture_segments(log_time)),
            (Section::LedgerLease, encode_items(self.ledger_lease)),
            (Section::RetainedResults, results.capture_segments(log_time)),
            (Section::ClosedOrders, orders),
            (Section::HeldOrders, encode_items(self.books.held.capture_holds())),
            (Section::OcoPairs, encode_items(self.books.held.capture_pairs())),
            (Section::DueTriggers, encode_items(self.books.held.capture_due_queues())),
            (Section::Phases, encode_items(risk.phases.capture_phases())),
            (Section::BoundSessionMarks, encode_items(marks.capture_marks(log_time, true))),
            (
                Section::BoundSessionTriggers,
                encode_items(triggers.into_iter().filter(is_bound_entry)),
            ),
            (Section::BoundFiredSwitches, encode_items(fired.into_iter().filter(is_bound_entry))),
            (Section::InterruptedTurns, encode_items(self.books.held.interrupted_turns.clone())),
            (Section::AuctionStops, encode_items(risk.phases.capture_auction_stops())),
            (Section::AuctionPause, encode_items(Some(risk.phases.paused_us).filter(|it| *it > 0))),
            (Section::UnreportedSafeguards, encode_items(unreported.clone())),
            (Section::Schedules, encode_items(schedules.clone())),
        ]
    }
}
