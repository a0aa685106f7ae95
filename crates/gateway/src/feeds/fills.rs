//! The fills that are certified and not final, and the encoding of the fill feeds.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bexley_api::{FillId, MessageBody, Topic};
use bexley_types::{BookGeneration, Market};
use parking_lot::Mutex;

use super::{Feeds, item::Item};
use crate::index::{FillRecord, FillState};

#[derive(Default)]
pub struct FillFeed {
    /// Non-empty batches, oldest first. The matchers' `max_unresolved_receipts` bounds them.
    unresolved: Mutex<VecDeque<Arc<[FillRecord]>>>,
    is_synced: AtomicBool,
    /// By ID. A market's units and assets never change, so a list of any age gives a fill's fees.
    markets: Mutex<Arc<[Market]>>,
}

impl FillFeed {
    /// Returns whether the index is close to the follower's height.
    pub fn is_synced(&self) -> bool {
        self.is_synced.load(Relaxed)
    }

    pub fn set_synced(&self, is_synced: bool) {
        self.is_synced.store(is_synced, Relaxed);
    }

    pub fn get_markets(&self) -> Arc<[Market]> {
        self.markets.lock().clone()
    }

    pub fn record_markets(&self, markets: &[Market]) {
        let mut known = self.markets.lock();
        if markets.len() > known.len() {
            *known = markets.into();
        }
    }

    /// Returns the newest `limit` certified fills that `is_selected` accepts, in match order. A
    /// fill enters the index before it leaves this list, so read this list first.
    pub fn list_certified(
        &self,
        limit: usize,
        is_selected: impl Fn(&FillRecord) -> bool,
    ) -> Vec<FillRecord> {
        let batches = self.unresolved.lock().clone();
        let records = batches.iter().flat_map(|records| records.iter()).rev();
        let mut selected: Vec<_> =
            records.filter(|record| is_selected(record)).take(limit).copied().collect();
        selected.reverse();
        selected
    }

    /// Returns `false`, changing nothing, if `records` is empty or does not follow the last batch.
    pub fn add_certified_batch(&self, records: &Arc<[FillRecord]>) -> bool {
        let get_order = |record: &FillRecord| (record.id.book_generation, record.position);
        let mut unresolved = self.unresolved.lock();
        let is_new =
            records.first().map(get_order) > unresolved.back().map(|last| get_order(&last[0]));
        unresolved.extend(is_new.then(|| records.clone()));
        is_new
    }

    /// Removes the batches that a block resolved, and returns the fills that it made void.
    pub fn resolve_batches(
        &self,
        book_generation: BookGeneration,
        last_batch: Option<(BookGeneration, u64)>,
    ) -> Vec<FillRecord> {
        let mut unresolved = self.unresolved.lock();
        let mut void_records = Vec::new();
        while let Some(records) = unresolved.front() {
            let first = &records[0];
            if Some((first.id.book_generation, first.get_batch_sequence())) > last_batch {
                if first.id.book_generation >= book_generation {
                    break;
                }
                let state = FillState::Void;
                void_records.extend(records.iter().map(|record| FillRecord { state, ..*record }));
            }
            unresolved.pop_front();
        }
        void_records
    }
}

pub fn publish_fills(Feeds { hub, fills, .. }: &Feeds, records: &[FillRecord]) {
    let markets = fills.get_markets();
    let entries = records.iter().flat_map(|record| {
        let topics = record.iter_accounts().map(Topic::Fills);
        topics.chain([Topic::Trades(record.id.market)]).map(move |topic| (topic, record))
    });
    for (topic, records) in hub.group_by_topic(entries) {
        hub.publish_items(
            topic,
            records.iter().map(|it| encode_fill(topic, it, &markets)).collect(),
        );
    }
}

pub fn encode_fill(topic: Topic, record: &FillRecord, markets: &[Market]) -> Item {
    let body = MessageBody::Fill(record.describe_fill(markets));
    match record.state {
        FillState::Certified => Item::new(Some(topic), record.position, None, body),
        FillState::Final { .. } => {
            Item::new(Some(topic), record.position, Some(FillId(record.id).to_string()), body)
        }
        // The next generation uses a void fill's position again.
        FillState::Void => Item::for_notice(Some(topic), body),
    }
}

pub fn encode_generation_start(topic: Topic, book_generation: BookGeneration) -> Item {
    let body = MessageBody::GenerationStarted { book_generation: book_generation.0 };
    Item::for_notice(Some(topic), body)
}
