//! The account's order records, and the rules that assign an order change or a fill to one.
//!
//! A fill and the cursor after it commit in one batch, so each fill counts once across restarts.
//! Only an order's name and type cannot be read again from the gateway; `sync_to_disk` saves them
//! before an order is sent. `sync_order_ids` saves the ID of another client's order before it is reported.

mod history;
mod lists;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeInclusive},
    path::Path,
    sync::Arc,
};

use bexley_api::{self as api, Fill, Order};
use bexley_types::{BookGeneration, SessionId};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::{broadcast, watch};

use super::{
    BLOCK_END_INDEX, BookState, FillCursor, NativeKey, OrderEvent, OrderKey, OrderList,
    OrderRecord, OrderTerms, StoreError, StoreResult, ViewPosition,
    database::{Database, format_upgrade_key},
    events::list_events,
    get_generation,
};
use crate::{
    fill_fields::{get_native_id, get_trade_id, is_settled},
    time::{MIN_MICROSECOND_TIME, get_time_us},
};

const FILL_CURSOR_KEY: &str = "fill_cursor";
const SESSION_ID_KEY: &str = "session_id";
const ORDER_CURSOR_KEY: &str = "order_cursor";
/// True from the creation of the database until a start has adopted the recovered orders.
const RECOVERY_PENDING_KEY: &str = "is_recovery_pending";
/// A subscriber that is further behind is disconnected.
const EVENT_CAPACITY: usize = 1 << 14;

/// An order that is about to be sent.
pub struct Placement {
    pub market: u16,
    pub terms: OrderTerms,
    pub expires_at_us: u64,
    pub book_generation: BookGeneration,
    pub has_session: bool,
    /// A cancelled order, whose name is free although its fills may not be final.
    pub replaced_key: Option<OrderKey>,
    pub list: Option<ListMembership>,
}

pub struct ListMembership {
    pub name: String,
    /// `None` for the list's first order, whose record names only itself until the second is stored.
    pub first_order_id: Option<u64>,
}

/// What shows which resting orders are from an adapter whose records are lost.
pub enum Recovery {
    /// By native ID.
    SessionOrders(BTreeSet<u64>),
    /// An adapter that had a switch has left a schedule.
    WithoutSessions { has_schedule: bool },
}

/// What is known of the order change in which a fill matched.
#[derive(Debug, PartialEq)]
pub(crate) enum FillOrigin {
    Known,
    /// The order stream has not reached it.
    InTransit,
    /// The order stream has passed it, and its order has no record.
    Missed,
}

/// A forced closure can set the order log's time back, so the generation orders it first.
type LogTime = (BookGeneration, u64);

fn get_match_time(fill: &Fill) -> LogTime {
    (fill.id.0.book_generation, fill.time_us.0)
}

#[derive(Default)]
struct Summary {
    /// The native key and the order ID of each open record.
    open_ids: BTreeSet<(NativeKey, u64)>,
    fill_cursor: Option<FillCursor>,
    last_order_id: u64,
    last_execution_id: u64,
    last_change_us: u64,
    /// Up to when the order changes were applied, since the start.
    order_time: LogTime,
    /// `order_time` at the end of the first synchronization since the start.
    recovery_end: Option<LogTime>,
    /// With `has_session` first.
    own_quote_keys: BTreeSet<(bool, OrderKey)>,
    own_stop_keys: BTreeSet<OrderKey>,
    /// The records created since the start.
    created_count: usize,
    /// Those of them that `create_native_record` made, and how many of these a sync has covered.
    native_count: u64,
    synced_native_count: u64,
    /// Signals the next change of each record that a call waits for.
    watchers: BTreeMap<OrderKey, watch::Sender<()>>,
}

pub struct OrderStore {
    account: u32,
    /// The times between the last stored order ID and the start.
    unrecorded_ids: Range<u64>,
    pub(super) database: Database,
    /// Its lock serializes every change.
    summary: Mutex<Summary>,
    /// The order ID for each market and `newClientOrderId` of a pending amend.
    pending_names: Mutex<BTreeMap<(u16, String), u64>>,
    pub events: broadcast::Sender<OrderEvent>,
    pub changes: watch::Sender<()>,
}

fn iter_name_entries(record: &OrderRecord) -> impl Iterator<Item = ((u16, String), u64)> {
    record.iter_pending_names().map(|name| ((record.key.0, name.clone()), record.key.1))
}

fn find_quote_key(record: &OrderRecord) -> Option<(bool, OrderKey)> {
    record.is_own_quote().then_some((record.has_session, record.key))
}

impl OrderStore {
    pub fn open(path: &Path, chain_id: &str, account: u32) -> StoreResult<Self> {
        let database = Database::open(path, chain_id, account)?;
        if database.find_metadata::<u64>(ORDER_CURSOR_KEY)?.is_none() {
            let mut batch = database.start_batch();
            batch.set_metadata(RECOVERY_PENDING_KEY, &true);
            batch.commit();
        }
        let fill_cursor = database.find_metadata(FILL_CURSOR_KEY)?;
        let opened_us = get_time_us();
        let last_order_id = database.find_last_order_id(opened_us)?;
        let mut summary = Summary { fill_cursor, last_order_id, ..Summary::default() };
        let mut pending_names = BTreeMap::new();
        for key in database.list_open_keys()? {
            let record = database.find_record(key)?;
            pending_names.extend(record.iter().flat_map(iter_name_entries));
            summary.own_quote_keys.extend(record.as_ref().and_then(find_quote_key));
            summary
                .own_stop_keys
                .extend(record.as_ref().filter(|it| it.is_own_stop()).map(|_| key));
            summary.open_ids.extend(record.map(|record| (record.get_native_key(), key.1)));
        }
        Ok(Self {
            account,
            unrecorded_ids: MIN_MICROSECOND_TIME.max(last_order_id + 1)..opened_us,
            database,
            summary: summary.into(),
            pending_names: pending_names.into(),
            events: broadcast::Sender::new(EVENT_CAPACITY),
            changes: watch::Sender::new(()),
        })
    }

    pub fn find_session_id(&self) -> StoreResult<Option<SessionId>> {
        Ok(self.find_metadata(SESSION_ID_KEY)?.map(SessionId))
    }

    pub async fn store_session_id(&self, session_id: SessionId) {
        self.set_metadata(SESSION_ID_KEY, &session_id.0);
        self.sync_to_disk().await;
    }

    pub fn get_fill_cursor(&self) -> Option<FillCursor> {
        self.summary.lock().fill_cursor
    }

    /// Returns the order log height up to which `apply_orders` has seen the order changes.
    pub fn get_order_cursor(&self) -> StoreResult<Option<u64>> {
        self.database.find_metadata(ORDER_CURSOR_KEY)
    }

    /// Returns 0 if no order has changed since the start.
    pub fn get_last_change_us(&self) -> u64 {
        self.summary.lock().last_change_us
    }

    pub fn has_own_quotes(&self) -> bool {
        !self.summary.lock().own_quote_keys.is_empty()
    }

    pub fn has_own_quotes_outside(&self, markets: &BTreeSet<u16>) -> bool {
        self.summary.lock().own_quote_keys.iter().any(|(_, (market, _))| !markets.contains(market))
    }

    pub fn list_stop_markets(&self) -> BTreeSet<u16> {
        let summary = self.summary.lock();
        let find_next = |(market, _): &&OrderKey| {
            summary.own_stop_keys.range((market.checked_add(1)?, 0)..).next()
        };
        std::iter::successors(summary.own_stop_keys.first(), find_next).map(|key| key.0).collect()
    }

    pub fn has_quotes_without_session(&self) -> bool {
        self.summary.lock().own_quote_keys.first().is_some_and(|(has_session, _)| !has_session)
    }

    pub(super) fn get_created_count(&self) -> usize {
        self.summary.lock().created_count
    }

    pub fn find_metadata<T: DeserializeOwned>(&self, name: &str) -> StoreResult<Option<T>> {
        self.database.find_metadata(name)
    }

    pub fn set_metadata(&self, name: &str, value: &impl Serialize) {
        let mut batch = self.database.start_batch();
        batch.set_metadata(name, value);
        batch.commit();
    }

    /// Returns a recent record and, if it is open, a signal of its next change.
    pub fn watch_record(
        &self,
        key: OrderKey,
    ) -> StoreResult<(OrderRecord, Option<watch::Receiver<()>>)> {
        let mut summary = self.summary.lock();
        let record = self.get_recent_record(key)?;
        let changes =
            record.is_open().then(|| summary.watchers.entry(key).or_default().subscribe());
        Ok((record, changes))
    }

    fn get_recent_record(&self, key: OrderKey) -> StoreResult<OrderRecord> {
        self.database.find_record(key)?.ok_or(StoreError::DeletedOrder { order_id: key.1 })
    }

    /// Deletes the record unless it is open, or has changed after `updated_us`.
    pub(super) fn delete_record(&self, key: OrderKey, updated_us: u64) -> StoreResult<()> {
        let _summary = self.summary.lock();
        let (record, mut batch) = (self.get_recent_record(key)?, self.database.start_batch());
        if !record.is_open() && record.updated_us == updated_us {
            batch.remove_record(&record)?;
        }
        batch.commit();
        Ok(())
    }

    /// Also finds another client's order by its native ID.
    pub fn find_record(&self, key: OrderKey) -> StoreResult<Option<OrderRecord>> {
        let record = self.database.find_record(key)?;
        record.map_or_else(|| self.database.find_last_native(key), |record| Ok(Some(record)))
    }

    /// Returns the last order named `name` that executed, or that still may. A pending amend's name counts.
    pub fn find_named_record(&self, market: u16, name: &str) -> StoreResult<Option<OrderRecord>> {
        let order_id = self.pending_names.lock().get(&(market, name.to_owned())).copied();
        if let Some(order_id) = order_id {
            return self.database.find_record((market, order_id));
        }
        match self.database.find_last_named(market, name)? {
            Some(record) if !record.is_accepted && !record.is_open() => (record.shadowed_order_id)
                .map_or(Ok(None), |order_id| self.database.find_record((market, order_id))),
            record => Ok(record),
        }
    }

    /// Returns the order ID of a fill that was applied.
    pub fn get_fill_order_id(&self, fill: &Fill) -> StoreResult<u64> {
        if let Some(order_id) =
            self.database.find_trade_order_id(fill.market, get_trade_id(fill))?
        {
            return Ok(order_id);
        }
        let key = (fill.market, get_native_id(fill, self.account));
        if let Some(order_id) = self.find_metadata(&format_upgrade_key(key))? {
            return Ok(order_id);
        }
        Ok(self.find_record(key)?.map_or(key.1, |record| record.key.1))
    }

    /// Returns them by market and order ID.
    pub fn list_open_records(&self) -> StoreResult<Vec<OrderRecord>> {
        let keys: BTreeSet<OrderKey> =
            self.summary.lock().open_ids.iter().map(|((market, _), id)| (*market, *id)).collect();
        let records = keys.into_iter().filter_map(|key| self.database.find_record(key).transpose());
        records.filter(|record| record.as_ref().map_or(true, OrderRecord::is_open)).collect()
    }

    /// Yields a market's records by ascending order ID.
    pub fn iter_records(
        &self,
        market: u16,
        order_ids: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = StoreResult<OrderRecord>> {
        self.database.iter_records(market, order_ids)
    }

    pub fn insert_order(&self, placement: Placement) -> StoreResult<OrderRecord> {
        let Placement {
            market,
            terms,
            expires_at_us,
            book_generation,
            has_session,
            replaced_key,
            list,
        } = placement;
        let mut summary = self.summary.lock();
        let namesake = self.find_named_record(market, &terms.name)?;
        if namesake.as_ref().is_some_and(|other| other.is_open() && Some(other.key) != replaced_key)
        {
            return Err(StoreError::DuplicateName);
        }
        let order_id = self.allocate_order_id(&mut summary, market)?;
        let record = OrderRecord {
            terms: Some(terms),
            order_list: list.map(|ListMembership { name, first_order_id }| OrderList {
                name,
                order_ids: [first_order_id.unwrap_or(order_id), order_id],
            }),
            is_own: true,
            has_session,
            book_generation,
            shadowed_order_id: namesake.map(|other| other.key.1),
            lookup_time_us: Some(expires_at_us),
            ..OrderRecord::new((market, order_id), order_id, get_time_us())
        };
        self.commit_change(&mut summary, None, &record, None).map(|()| record)
    }

    /// Ends the first synchronization, and puts the recovered orders behind the dead-man's switch.
    pub fn finish_recovery(&self, recovery: &Recovery) -> StoreResult<()> {
        {
            let mut summary = self.summary.lock();
            summary.recovery_end = Some(summary.order_time);
        }
        let is_first_recovery = self.find_metadata(RECOVERY_PENDING_KEY)? == Some(true);
        let has_session = matches!(recovery, Recovery::SessionOrders(_));
        let is_recovered = |record: &&OrderRecord| match recovery {
            _ if record.is_own => false,
            Recovery::SessionOrders(ids) => ids.contains(&record.native_id),
            Recovery::WithoutSessions { has_schedule } => {
                *has_schedule && is_first_recovery && record.native_id == record.key.1
            }
        };
        for OrderRecord { key, .. } in self.list_open_records()?.iter().filter(is_recovered) {
            self.update_record(*key, |it| (it.is_recovered, it.has_session) = (true, has_session))?;
        }
        self.set_metadata(RECOVERY_PENDING_KEY, &false);
        Ok(())
    }

    pub async fn sync_to_disk(&self) {
        self.database.sync_to_disk().await
    }

    /// Returns once every order ID that a read or an event has shown survives a power loss.
    pub async fn sync_order_ids(self: &Arc<Self>) {
        let has_unsynced_id = {
            let summary = self.summary.lock();
            summary.synced_native_count < summary.native_count
        };
        if has_unsynced_id {
            // A stream that is not polled must not hold the lock that every order's sync needs.
            let store = self.clone();
            let task = tokio::spawn(async move { store.run_sync(store.sync_to_disk()).await });
            task.await.expect("a failed sync exits the process")
        }
    }

    pub(super) async fn record_synced_batches(&self) {
        self.run_sync(self.database.record_synced_batches()).await
    }

    async fn run_sync(&self, sync: impl Future<Output = ()>) {
        let native_count = self.summary.lock().native_count;
        sync.await;
        let mut summary = self.summary.lock();
        summary.synced_native_count = summary.synced_native_count.max(native_count);
    }

    pub fn update_record(
        &self,
        key: OrderKey,
        update: impl FnOnce(&mut OrderRecord),
    ) -> StoreResult<()> {
        let mut summary = self.summary.lock();
        let previous = self.get_recent_record(key)?;
        let mut record = previous.clone();
        update(&mut record);
        if record == previous {
            return Ok(());
        }
        self.commit_change(&mut summary, Some(&previous), &record, None)
    }

    /// `is_snapshot` means that the orders changed at unknown times before `list.time_us`.
    pub fn apply_orders(&self, list: &api::OrderList, is_snapshot: bool) -> StoreResult<()> {
        for (index, view) in (0..).zip(&list.orders) {
            let index = if is_snapshot { BLOCK_END_INDEX } else { index };
            self.apply_view(view, (list.sequence.0, index), list.time_us.0)?;
        }
        list.orders.iter().try_for_each(|view| self.restore_order_list(view))?;
        self.summary.lock().order_time = (get_generation(list.sequence.0), list.time_us.0);
        self.set_order_cursor(list.sequence.0);
        Ok(())
    }

    pub(crate) fn set_order_cursor(&self, log_height: u64) {
        self.set_metadata(ORDER_CURSOR_KEY, &log_height);
    }

    /// `time_us` is the log time at `position`.
    pub(crate) fn apply_view(
        &self,
        view: &Order,
        position: ViewPosition,
        time_us: u64,
    ) -> StoreResult<()> {
        let key = (view.market, view.client_order_id.0);
        let mut summary = self.summary.lock();
        let mut previous = self.database.find_last_native(key)?;
        if BookState::from(view.status) == BookState::Rejected
            && !previous.as_ref().is_some_and(|record| record.is_own)
        {
            return Ok(());
        }
        previous.take_if(|record| record.is_superseded_by(view, position));
        let mut record = match previous.clone() {
            Some(record) => record,
            None => {
                self.create_native_record(&mut summary, key, (get_generation(position.0), time_us))?
            }
        };
        record.apply_view(view, position);
        record.record_trigger(view, time_us);
        if position.1 != BLOCK_END_INDEX {
            record.updated_us = record.updated_us.max(time_us);
        }
        self.commit_change(&mut summary, previous.as_ref(), &record, None)
    }

    /// Returns the open order of `fill`. Fills become final in match order, so of several with its
    /// native ID, that is the oldest that expects one.
    fn find_open_order(&self, summary: &Summary, fill: &Fill) -> StoreResult<Option<OrderRecord>> {
        let key = (fill.market, get_native_id(fill, self.account));
        let mut result: Option<OrderRecord> = None;
        for (_, order_id) in summary.open_ids.range((key, 0)..=(key, u64::MAX)) {
            let Some(record) = self.database.find_record((key.0, *order_id))? else { continue };
            if !record.is_own && record.get_generation() != fill.id.0.book_generation {
                continue;
            }
            // An order with an unknown total takes no fill from after the next one's placement.
            let is_earlier_order = match record.placement {
                Some(placement) => fill.time_us.0 < placement.time_us,
                None => result.as_ref().is_some_and(OrderRecord::expects_fill),
            };
            if is_earlier_order || result.insert(record).has_unresolved_lots() {
                break;
            }
        }
        Ok(result)
    }

    /// Tells whether the change that matched `fill` was applied, which must precede the fill.
    pub(crate) fn find_fill_origin(&self, fill: &Fill) -> StoreResult<FillOrigin> {
        let key = (fill.market, get_native_id(fill, self.account));
        let summary = self.summary.lock();
        if self.find_open_order(&summary, fill)?.is_some_and(|record| record.expects_fill()) {
            return Ok(FillOrigin::Known);
        }
        Ok(match self.database.find_last_native(key)? {
            Some(record) if record.is_own && !record.has_log_position() => FillOrigin::Known,
            _ if get_match_time(fill) > summary.order_time => FillOrigin::InTransit,
            Some(_) => FillOrigin::Known,
            None => FillOrigin::Missed,
        })
    }

    /// `fill` must be the account's next final fill after the cursor.
    pub fn apply_final_fill(&self, fill: &Fill) -> StoreResult<()> {
        let key = (fill.market, get_native_id(fill, self.account));
        let mut summary = self.summary.lock();
        let previous = match self.find_open_order(&summary, fill)? {
            Some(record) => Some(record),
            None => self.database.find_last_native(key)?.filter(|record| {
                let is_of_generation = record.get_generation() == fill.id.0.book_generation;
                record.is_own || record.terms.is_none() && is_of_generation
            }),
        };
        let mut record = match previous.clone() {
            Some(record) => record,
            None => self.create_native_record(&mut summary, key, get_match_time(fill))?,
        };
        record.apply_final_fill(fill);
        self.commit_change(&mut summary, previous.as_ref(), &record, Some(fill))
    }

    /// Order IDs are microsecond times, so they ascend and stay below 2^53.
    fn allocate_order_id(&self, summary: &mut Summary, market: u16) -> StoreResult<u64> {
        let mut order_id = get_time_us().max(summary.last_order_id + 1);
        while self.find_record((market, order_id))?.is_some() {
            order_id += 1;
        }
        summary.last_order_id = order_id;
        Ok(order_id)
    }

    /// An order from an adapter whose state directory was lost keeps its ID, if the IDs still ascend.
    fn create_native_record(
        &self,
        summary: &mut Summary,
        key: NativeKey,
        time: LogTime,
    ) -> StoreResult<OrderRecord> {
        let is_order_id = self.unrecorded_ids.contains(&key.1)
            && summary.recovery_end.is_none_or(|end| time <= end)
            && self.database.find_record(key)?.is_none();
        let order_id = if is_order_id { key.1 } else { self.allocate_order_id(summary, key.0)? };
        summary.native_count += 1;
        Ok(OrderRecord::new((key.0, order_id), key.1, time.1))
    }

    fn commit_change(
        &self,
        summary: &mut Summary,
        previous: Option<&OrderRecord>,
        record: &OrderRecord,
        fill: Option<&Fill>,
    ) -> StoreResult<()> {
        let mut batch = self.database.start_batch();
        batch.set_record(previous, record)?;
        let cursor = fill.map(|fill| {
            let height = fill.height.unwrap_or_default().0;
            let cursor = FillCursor { id: fill.id, height, time_us: fill.time_us.0 };
            batch.set_metadata(FILL_CURSOR_KEY, &cursor);
            if record.native_id != record.key.1 && is_settled(fill) {
                batch.set_trade_order(record.key, get_trade_id(fill));
            }
            cursor
        });
        batch.commit();
        let mut pending_names = self.pending_names.lock();
        for (name, _) in previous.into_iter().flat_map(iter_name_entries) {
            pending_names.remove(&name);
        }
        pending_names.extend(iter_name_entries(record));
        drop(pending_names);
        summary.fill_cursor = cursor.or(summary.fill_cursor);
        let ids = (record.get_native_key(), record.key.1);
        _ = if record.is_open() {
            summary.open_ids.insert(ids)
        } else {
            summary.open_ids.remove(&ids)
        };
        previous.and_then(find_quote_key).inspect(|key| _ = summary.own_quote_keys.remove(key));
        summary.own_quote_keys.extend(find_quote_key(record));
        summary.own_stop_keys.remove(&record.key);
        summary.own_stop_keys.extend(record.is_own_stop().then_some(record.key));
        summary.created_count += usize::from(previous.is_none());
        // Dropping the sender wakes its receivers.
        summary.watchers.remove(&record.key);
        let empty_record = OrderRecord::default();
        let previous = previous.unwrap_or(&empty_record);
        for event in list_events(previous, record, fill, &mut summary.last_execution_id) {
            summary.last_change_us = summary.last_change_us.max(record.updated_us);
            _ = self.events.send(event);
        }
        self.changes.send_replace(());
        Ok(())
    }
}
