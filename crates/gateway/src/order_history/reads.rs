//! Reads of the order history, each from one snapshot.

use std::ops::{Bound, RangeBounds};

use bexley_api::{OrderHistoryPage, OrderId, Uint64};
use bexley_types::{
    AccountId, BlockHeight, BookGeneration, ClientOrderId, Timestamp, client_protocol::OrderView,
};
use fjall::{Keyspace, Readable, Snapshot};

use super::{
    OrderHistory, decode_record,
    keys::{
        CHECKPOINT_KEY, MAX_ORDER_ID, Run, create_client_key, create_order_key, create_ranked_key,
        create_run_key, parse_order_id,
    },
    records::{Checkpoint, OrderRecord, Rank},
};
use crate::index::{IndexError, Page, PageRange};

/// A page of changes ends at the first block after this many, even if later changes replace them all.
const MAX_SCANNED_CHANGE_COUNT: usize = 10_000;

pub struct HistoryReader {
    snapshot: Snapshot,
    account: AccountId,
    open_orders: Keyspace,
    /// Oldest first.
    segments: Vec<Keyspace>,
    checkpoint: Checkpoint,
}

impl OrderHistory {
    /// It blocks, as do the reader's methods.
    pub fn create_reader(&self, account: AccountId) -> Result<HistoryReader, IndexError> {
        let (snapshot, segments) = {
            let segments = self.segments.read();
            (self.database.snapshot(), segments.clone())
        };
        let stored = snapshot.get(&self.open_orders, CHECKPOINT_KEY)?;
        let checkpoint = stored.map(|bytes| decode_record(&bytes)).transpose()?.unwrap_or_default();
        let open_orders = self.open_orders.clone();
        Ok(HistoryReader { snapshot, account, open_orders, segments, checkpoint })
    }
}

impl HistoryReader {
    /// Returns the height and the time of the last recorded block.
    pub fn get_position(&self) -> (BlockHeight, Timestamp) {
        self.checkpoint.position
    }

    /// Returns the position after which every block is recorded.
    pub fn get_complete_position(&self) -> (BlockHeight, Timestamp) {
        self.checkpoint.gaps.last().map(|gap| gap.to).unwrap_or_default()
    }

    /// Returns a time by which `generation` had started, or `None` if no block of it is recorded.
    pub fn find_generation_start(&self, generation: BookGeneration) -> Option<Timestamp> {
        let is_earlier = |height| BookGeneration::from_log_height(height) < generation;
        let gap = self.checkpoint.gaps.iter().rfind(|gap| is_earlier(gap.after.0));
        (!is_earlier(self.checkpoint.position.0))
            .then(|| gap.map(|gap| gap.to.1).unwrap_or_default())
    }

    fn find_open_order(&self, id: ClientOrderId) -> Result<Option<OrderRecord>, IndexError> {
        let bytes = self.snapshot.get(&self.open_orders, create_client_key(self.account, id))?;
        bytes.map(|bytes| decode_record(&bytes)).transpose()
    }

    fn find_order(&self, id: OrderId) -> Result<Option<OrderRecord>, IndexError> {
        let key = create_order_key(self.account, id);
        if let Some(bytes) = self.snapshot.get(&self.open_orders, &key)? {
            return self.find_open_order(decode_record(&bytes)?);
        }
        for segment in self.segments.iter().rev() {
            if let Some(bytes) = self.snapshot.get(segment, &key)? {
                return decode_record(&bytes).map(Some);
            }
        }
        Ok(None)
    }

    /// Returns up to `limit` IDs from each of `keyspaces`, from the start of `range`.
    fn scan_order_ids(
        &self,
        keyspaces: &[Keyspace],
        create_key: impl Fn(OrderId) -> Vec<u8>,
        range: PageRange<OrderId>,
        limit: usize,
    ) -> Result<Vec<OrderId>, IndexError> {
        let (start, end) = get_bounds(range);
        let (bounds, mut ids) = ((start.map(&create_key), end.map(&create_key)), Vec::new());
        for keyspace in keyspaces {
            let mut entries = self.snapshot.range(keyspace, bounds.clone());
            let read_next = || match range {
                PageRange::After(_) => entries.next(),
                PageRange::Before(_) => entries.next_back(),
            };
            for entry in std::iter::from_fn(read_next).take(limit) {
                ids.push(parse_order_id(&entry.key()?));
            }
        }
        Ok(ids)
    }

    fn scan_closed_ids(
        &self,
        id: ClientOrderId,
        rank: Rank,
        range: PageRange<OrderId>,
        limit: usize,
    ) -> Result<Vec<OrderId>, IndexError> {
        let create_key = |order_id| create_ranked_key((self.account, id), rank, order_id);
        self.scan_order_ids(&self.segments, create_key, range, limit)
    }

    /// Returns a page that ascends by `order_id`.
    pub fn list_orders(
        &self,
        client_order_id: Option<ClientOrderId>,
        range: PageRange<OrderId>,
        limit: usize,
    ) -> Result<Page<OrderRecord, OrderId>, IndexError> {
        let mut ids = Vec::new();
        if let Some(id) = client_order_id {
            for rank in [Rank::Executed, Rank::UnfilledIoc, Rank::Rejected] {
                ids.extend(self.scan_closed_ids(id, rank, range, limit + 1)?);
            }
            let open_id = self.find_open_order(id)?.map(|record| record.order_id);
            ids.extend(open_id.filter(|id| get_bounds(range).contains(id)));
        } else {
            let keyspaces = [&self.segments[..], std::slice::from_ref(&self.open_orders)].concat();
            let create_key = |id| create_order_key(self.account, id);
            ids = self.scan_order_ids(&keyspaces, create_key, range, limit + 1)?;
        }
        ids.sort_unstable();
        ids.dedup();
        let has_more = ids.len() > limit;
        let (ids, last_id) = match range {
            PageRange::After(_) => (&ids[..ids.len().min(limit)], ids.get(limit - 1)),
            PageRange::Before(_) => {
                let ids = &ids[ids.len().saturating_sub(limit)..];
                (ids, ids.first())
            }
        };
        let items = ids.iter().filter_map(|id| self.find_order(*id).transpose());
        let next_cursor = last_id.copied().filter(|_| has_more);
        Ok(Page { items: items.collect::<Result<_, _>>()?, next_cursor })
    }

    /// Returns the orders whose last change is above `after`, ascending by that height. A page holds
    /// whole blocks, so it can exceed `limit`.
    pub fn list_changed_orders(
        &self,
        after: BlockHeight,
        limit: usize,
    ) -> Result<Page<OrderRecord, BlockHeight>, IndexError> {
        let (mut items, mut last_height, mut scanned_count) = (Vec::new(), after, 0);
        let [start, end] = [after, self.checkpoint.position.0.max(after)];
        let [start, end] = [start, end].map(|height| create_run_key(self.account, height));
        let bounds = (Bound::Excluded(start), Bound::Included(end));
        for entry in self.segments.iter().flat_map(|it| self.snapshot.range(it, bounds.clone())) {
            let run: Run = decode_record(&entry.value()?)?;
            // Runs overlap if a power loss made the history record their blocks again.
            let skipped_height = last_height;
            for (height, id) in run.into_iter().filter(|(height, _)| *height > skipped_height) {
                let is_full = items.len() >= limit || scanned_count >= MAX_SCANNED_CHANGE_COUNT;
                if is_full && height > last_height {
                    return Ok(Page { items, next_cursor: Some(last_height) });
                }
                items.extend(self.find_order(id)?.filter(|record| record.height == height));
                (last_height, scanned_count) = (height, scanned_count + 1);
            }
        }
        Ok(Page { items, next_cursor: None })
    }

    /// Returns the closed order of `generation` that a lookup of `id` answers with.
    pub fn find_closed_order(
        &self,
        id: ClientOrderId,
        generation: BookGeneration,
    ) -> Result<Option<OrderRecord>, IndexError> {
        let find_newest = |rank| -> Result<_, IndexError> {
            let ids = self.scan_closed_ids(id, rank, PageRange::Before(None), 1)?;
            let record = ids.into_iter().max().map(|id| self.find_order(id)).transpose()?;
            Ok(record.flatten().filter(|record| record.get_generation() == generation))
        };
        let (executed, ioc) = (find_newest(Rank::Executed)?, find_newest(Rank::UnfilledIoc)?);
        match (executed, ioc) {
            (Some(executed), Some(ioc))
                if ioc.order_id > executed.order_id
                    && self.get_known_view(&executed).is_some_and(|it| it.filled_lots == 0) =>
            {
                Ok(Some(ioc))
            }
            (None, None) => find_newest(Rank::Rejected),
            _ => Ok(executed.or(ioc)),
        }
    }

    /// Returns whether the rejected order `record` would hide another with its `client_order_id`.
    pub fn is_hiding_order(&self, record: &OrderRecord) -> Result<bool, IndexError> {
        let id = record.view.order.client_order_id;
        let closed = self.find_closed_order(id, record.get_generation())?;
        let is_earlier = |it: OrderRecord| it.rejection.is_none() && it.order_id < record.order_id;
        Ok(record.is_repeat || closed.is_some_and(is_earlier))
    }

    /// Returns `None` if the order may have changed in a gap.
    pub fn get_known_view(&self, record: &OrderRecord) -> Option<OrderView> {
        self.checkpoint.get_known_view(record)
    }

    pub fn describe_page(&self, page: Page<OrderRecord, impl ToString>) -> OrderHistoryPage {
        let (height, time) = self.checkpoint.position;
        OrderHistoryPage {
            account: self.account.0,
            sequence: Uint64(height.0),
            time_us: Uint64(time.0),
            orders: page
                .items
                .iter()
                .map(|record| self.checkpoint.describe_order(record))
                .collect(),
            next_cursor: page.next_cursor.map(|cursor| cursor.to_string()),
            gaps: self.checkpoint.gaps.iter().map(Into::into).collect(),
        }
    }
}

fn get_bounds(range: PageRange<OrderId>) -> (Bound<OrderId>, Bound<OrderId>) {
    let [min, max] = [OrderId::default(), MAX_ORDER_ID].map(Bound::Included);
    match range {
        PageRange::After(id) => (id.map_or(min, Bound::Excluded), max),
        PageRange::Before(id) => (min, id.map_or(max, Bound::Excluded)),
    }
}
