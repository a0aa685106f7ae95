//! Reads of the order history, each from one snapshot.

use std::{ops::RangeInclusive, sync::Arc};

use bexley_api::{OrderHistoryPage, OrderId, Uint64};
use bexley_types::{
    AccountId, BlockHeight, BookGeneration, ClientOrderId, Timestamp, client_protocol::OrderView,
};

use super::{
    OrderHistory,
    filter::FilterKey,
    records::{Checkpoint, ClientKey, Gap, OrderKey, OrderRecord, Rank},
    state::{Run, Shard},
    table::Table,
};
use crate::index::{IndexError, Page, PageRange};

const MAX_ORDER_ID: OrderId = OrderId { log_height: u64::MAX, index: u32::MAX };

pub struct HistoryReader {
    account: AccountId,
    checkpoint: Checkpoint,
    shard: Arc<Shard>,
    tables: Arc<Vec<Arc<Table>>>,
    runs: Vec<Arc<Run>>,
}

impl OrderHistory {
    /// Repeats `read` if it finds a damaged table, so that its reader lists that table's blocks as a
    /// gap. It blocks.
    pub fn read_account<T>(&self, account: AccountId, read: impl Fn(&HistoryReader) -> T) -> T {
        loop {
            let mut reader = self.create_reader(account);
            let gaps = reader.list_damaged_blocks();
            gaps.iter().for_each(|gap| reader.checkpoint.add_gap(*gap));
            let result = read(&reader);
            if reader.list_damaged_blocks() == gaps {
                return result;
            }
        }
    }

    pub(super) fn create_reader(&self, account: AccountId) -> HistoryReader {
        let state = self.state.lock();
        HistoryReader {
            account,
            checkpoint: state.checkpoint.clone(),
            shard: state.get_shard(account).clone(),
            tables: state.tables.clone(),
            runs: [&state.sealed_runs[..], &state.runs].concat(),
        }
    }
}

/// The closed orders of a range of blocks.
#[derive(Clone, Copy)]
enum Source<'a> {
    Table(&'a Table),
    Run(&'a Run),
}

type Records<'a> = Box<dyn DoubleEndedIterator<Item = OrderRecord> + 'a>;

impl<'a> Source<'a> {
    /// Yields the records in `keys`, ascending. It may omit those that match none of `filter_keys`.
    fn scan_records(
        self,
        keys: RangeInclusive<OrderKey>,
        filter_keys: &'a [FilterKey],
    ) -> Result<Records<'a>, IndexError> {
        Ok(match self {
            Self::Run(Run { orders, .. }) => {
                let orders = &orders[orders.partition_point(|(key, ..)| key < keys.start())..];
                let orders = &orders[..orders.partition_point(|(key, ..)| key <= keys.end())];
                let has_id = |id| filter_keys.iter().any(|key| key.1.is_none_or(|it| it.0 == id));
                Box::new(orders.iter().filter(move |it| has_id(it.1)).map(|it| it.2.unpack()))
            }
            Self::Table(table) => Box::new(table.read_pages(keys, filter_keys)?.flatten()),
        })
    }
}

impl HistoryReader {
    fn list_damaged_blocks(&self) -> Vec<Gap> {
        self.tables.iter().filter(|it| it.is_damaged()).map(|it| it.get_blocks()).collect()
    }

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

    /// Yields each source with its last height, oldest first.
    fn iter_sources(&self) -> impl DoubleEndedIterator<Item = (Source<'_>, BlockHeight)> {
        let tables = self.tables.iter().map(|it| (Source::Table(it), it.get_blocks().to.0));
        tables.chain(self.runs.iter().map(|run| (Source::Run(run), run.last_height)))
    }

    /// Yields the open order with `id`, or else every one.
    fn iter_open_orders(&self, id: Option<ClientOrderId>) -> impl Iterator<Item = OrderRecord> {
        let is_selected =
            move |key: &ClientKey| key.0 == self.account && id.is_none_or(|id| id == key.1);
        self.shard.iter().filter(move |(key, _)| is_selected(key)).map(|(_, it)| it.unpack())
    }

    /// Returns the `limit` closed orders of `range` that are nearest to its cursor and match one of
    /// `filter_keys`, nearest first.
    fn find_closed_orders(
        &self,
        filter_keys: &[FilterKey],
        range: PageRange<OrderId>,
        limit: usize,
    ) -> Result<Vec<OrderRecord>, IndexError> {
        let is_selected = |record: &OrderRecord| {
            let key = (record.view.order.client_order_id, record.get_rank());
            filter_keys.iter().any(|filter_key| filter_key.1.is_none_or(|other| other == key))
                && range.contains(&record.order_id)
        };
        let mut sources = Vec::from_iter(self.iter_sources());
        let (mut first, mut last, is_ascending) = match range {
            PageRange::After(id) => (id.unwrap_or_default(), MAX_ORDER_ID, true),
            PageRange::Before(id) => (OrderId::default(), id.unwrap_or(MAX_ORDER_ID), false),
        };
        if !is_ascending {
            sources.reverse();
        }
        let mut found = Vec::new();
        for (source, last_height) in sources {
            // An order closes no earlier than the block of its ID, but may close in any later one.
            if last_height.0 < first.log_height {
                continue;
            }
            let keys = (self.account, first)..=(self.account, last);
            let mut records = source.scan_records(keys, filter_keys)?;
            let read_next = || if is_ascending { records.next() } else { records.next_back() };
            let records = std::iter::from_fn(read_next);
            found.extend(records.filter(is_selected).take(limit));
            sort_from_cursor(&mut found, range);
            found.truncate(limit);
            if let Some(farthest) = found.get(limit - 1) {
                *(if is_ascending { &mut last } else { &mut first }) = farthest.order_id;
            }
        }
        Ok(found)
    }

    /// Returns a page that ascends by `order_id`.
    pub fn list_orders(
        &self,
        client_order_id: Option<ClientOrderId>,
        range: PageRange<OrderId>,
        limit: usize,
    ) -> Result<Page<OrderRecord, OrderId>, IndexError> {
        let filter_keys = match client_order_id {
            None => vec![FilterKey(self.account, None)],
            Some(id) => [Rank::Executed, Rank::UnfilledIoc, Rank::Rejected]
                .map(|rank| FilterKey(self.account, Some((id, rank))))
                .into(),
        };
        let mut items = self.find_closed_orders(&filter_keys, range, limit + 1)?;
        // A maker can have 100,000 open orders, and most are beyond the page.
        let mut farthest_id = None;
        for record in self.iter_open_orders(client_order_id) {
            let is_near = farthest_id.is_none_or(|id| match range {
                PageRange::After(_) => record.order_id < id,
                PageRange::Before(_) => record.order_id > id,
            });
            items.extend((is_near && range.contains(&record.order_id)).then_some(record));
            if items.len() > 2 * (limit + 1) {
                sort_from_cursor(&mut items, range);
                items.truncate(limit + 1);
                farthest_id = Some(items[limit].order_id);
            }
        }
        sort_from_cursor(&mut items, range);
        let next_cursor = (items.len() > limit).then(|| items[limit - 1].order_id);
        items.truncate(limit);
        items.sort_by_key(|record| record.order_id);
        Ok(Page { items, next_cursor })
    }

    /// Returns the orders whose last change is above `after`, ascending by that height. A page holds
    /// whole blocks, so it can exceed `limit`.
    pub fn list_changed_orders(
        &self,
        after: BlockHeight,
        limit: usize,
    ) -> Result<Page<OrderRecord, BlockHeight>, IndexError> {
        let (mut items, filter_keys) = (Vec::new(), [FilterKey(self.account, None)]);
        let mut max_height = None;
        for (source, _) in self.iter_sources().filter(|(_, last_height)| *last_height > after) {
            let keys = (self.account, OrderId::default())..=(self.account, MAX_ORDER_ID);
            items.extend(source.scan_records(keys, &filter_keys)?.filter(|it| it.height > after));
            // The page then ends within the sources that were read.
            if items.len() > limit {
                items.sort_by_cached_key(|record| record.height);
                if items[limit - 1].height < items[items.len() - 1].height {
                    max_height = Some(items[limit - 1].height);
                    break;
                }
            }
        }
        let max_height = max_height.unwrap_or(self.checkpoint.position.0);
        let is_selected =
            |record: &OrderRecord| record.height > after && record.height <= max_height;
        items.extend(self.iter_open_orders(None).filter(is_selected));
        items.sort_by_cached_key(|record| (record.height, record.order_id));
        let last_height = items.get(limit - 1).map(|record| record.height);
        let item_count =
            items.partition_point(|it| last_height.is_none_or(|last| it.height <= last));
        let next_cursor = last_height.filter(|_| item_count < items.len());
        items.truncate(item_count);
        Ok(Page { items, next_cursor })
    }

    /// Returns the closed order of `generation` that a lookup of `id` answers with.
    pub fn find_closed_order(
        &self,
        id: ClientOrderId,
        generation: BookGeneration,
    ) -> Result<Option<OrderRecord>, IndexError> {
        let find_newest = |rank| -> Result<_, IndexError> {
            let filter_keys = [FilterKey(self.account, Some((id, rank)))];
            let record = self.find_closed_orders(&filter_keys, PageRange::Before(None), 1)?.pop();
            Ok(record.filter(|record| record.get_generation() == generation))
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
        if record.is_repeat {
            return Ok(true);
        }
        let id = record.view.order.client_order_id;
        let closed = self.find_closed_order(id, record.get_generation())?;
        let is_earlier = |it: OrderRecord| it.rejection.is_none() && it.order_id < record.order_id;
        Ok(closed.is_some_and(is_earlier))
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

fn sort_from_cursor(records: &mut [OrderRecord], range: PageRange<OrderId>) {
    match range {
        PageRange::After(_) => records.sort_by_key(|record| record.order_id),
        PageRange::Before(_) => records.sort_by_key(|record| std::cmp::Reverse(record.order_id)),
    }
}
