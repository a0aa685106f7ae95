//! Every read against a list of all records, across tables, restarts and damaged files.

use std::{collections::BTreeMap, fs, path::PathBuf};

use bexley_api::OrderId;
use bexley_matching::{BookEvent, CloseReason, OrderEvent, OrderEventKind};
use bexley_replica::Event;
use bexley_types::{
    client_protocol::{LogPosition, OpenOrderView, OpenOrdersPage, OrderStatus, OrderView},
    *,
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

use super::{files::list_files, records::OrderRecord, writer::LogBlock, *};
use crate::index::PageRange;

const ACCOUNT_COUNT: u32 = 4;
const ID_COUNT: u64 = 300;
/// Tables of 1,000 orders, which have several pages. None is deleted.
const MAX_BYTES: u64 = 400_000;

/// Generates blocks, and keeps the expected records.
struct Model {
    generator: StdRng,
    height: u64,
    open_ids: BTreeMap<records::ClientKey, OrderId>,
    records: BTreeMap<records::OrderKey, OrderRecord>,
}

impl Model {
    fn new() -> Self {
        let (open_ids, records) = Default::default();
        Self { generator: StdRng::seed_from_u64(1), height: 0, open_ids, records }
    }

    fn generate_blocks(&mut self, block_count: usize) -> Vec<LogBlock> {
        let generate_block = |_| {
            self.height += 1;
            let (log_height, log_time) = (BlockHeight(self.height), Timestamp(self.height * 9_999));
            let position = LogPosition { log_height, log_time, ..LogPosition::default() };
            let event_count = self.generator.random_range(0..60);
            (position, (0..event_count).map(|index| self.generate_event(position, index)).collect())
        };
        (0..block_count).map(generate_block).collect()
    }

    fn generate_event(&mut self, position: LogPosition, index: u32) -> OrderEvent {
        let (LogPosition { log_height, log_time, .. }, random) = (position, &mut self.generator);
        // The last account is rare.
        let account = AccountId(random.random_range(0..(ACCOUNT_COUNT - 1) * 100 + 1) / 100);
        let client_order_id = ClientOrderId(u64::MAX - random.random_range(0..ID_COUNT));
        let order = NewOrder {
            client_order_id,
            market: MarketId(random.random()),
            side: [Side::Buy, Side::Sell][random.random_range(0..2)],
            time_in_force: TimeInForce::GoodTillTime { expires_at: Timestamp(random.random()) },
            self_trade_mode: SelfTradeMode::CancelBoth,
            price_ticks: random.random(),
            quantity_lots: 1_000,
        };
        let session = OrderSession { session_id: SessionId(random.random()), sequence: 5 };
        let trigger = Trigger { direction: TriggerDirection::Below, price_ticks: index.into() };
        let statuses = [
            OrderStatus::Resting,
            OrderStatus::Untriggered { trigger, oco_with: Some(client_order_id) },
        ];
        let status = statuses[index as usize % 2];
        let mut record = OrderRecord {
            account,
            order_id: OrderId { log_height: log_height.0, index },
            view: OrderView { order, status, filled_lots: 0, resting_lots: 9 },
            session: random.random_bool(0.5).then_some(session),
            fills: None,
            missed_fills: None,
            filled_quote: Some(0),
            created_at: Some(log_time),
            updated_at: log_time,
            height: log_height,
            close_reason: None,
            rejection: None,
            is_repeat: false,
            trigger: status.get_trigger(),
        };
        let order_id = bexley_matching::OrderId { log_height, index, ..Default::default() };
        let (mut kind, mut close_reason, mut filled_lots) =
            (OrderEventKind::Placed { order_id }, None, 0);
        let open_id = self.open_ids.get(&record.get_client_key()).copied();
        if random.random_bool(0.1) {
            let (error, is_repeat) =
                (ActionError::TooManyOpenOrders { limit: 7 }, open_id.is_some());
            (record.rejection, record.is_repeat, record.trigger) = (Some(error), is_repeat, None);
            (record.view.status, close_reason) =
                (OrderStatus::Rejected, Some(CloseReason::Rejected));
            kind = OrderEventKind::Rejected { order_id, error, is_repeat };
        } else if let Some(id) = open_id {
            let previous = self.records[&(account, id)];
            record = OrderRecord { updated_at: log_time, height: log_height, ..previous };
            (kind, filled_lots) = (OrderEventKind::Filled, 1);
            record.view.filled_lots += 1;
            let first_sequence = previous.fills.map_or(log_height.0, |fills| fills.first_sequence);
            record.fills =
                Some(super::records::FillRange { first_sequence, last_sequence: log_height.0 });
            record.view.status = OrderStatus::Triggered;
            record.filled_quote = Some(u128::from(record.view.filled_lots) << 70);
            if random.random_bool(0.7) {
                (record.view.status, close_reason) =
                    (OrderStatus::Filled, Some(CloseReason::Filled));
                self.open_ids.remove(&record.get_client_key());
            }
        } else {
            self.open_ids.insert(record.get_client_key(), record.order_id);
        }
        record.close_reason = close_reason.map(convert_close_reason);
        self.records.insert(record.get_order_key(), record);
        let (order, session, filled_quote) =
            (record.view, record.session, u128::from(filled_lots) << 70);
        OrderEvent {
            order_id: None,
            account,
            order,
            session,
            log_time,
            kind,
            filled_lots,
            filled_quote,
            fill_sequences: (log_height.0, log_height.0),
            close_reason,
        }
    }

    /// The orders that closed up to `complete_height` are expected to be absent.
    fn check_history(&self, history: &OrderHistory, complete_height: u64) {
        for account in (0..=ACCOUNT_COUNT).map(AccountId) {
            let reader = history.create_reader(account);
            assert_eq!(reader.get_complete_position().0.0, complete_height);
            let mut expected = Vec::from_iter(self.records.values().copied());
            expected.retain(|it| {
                it.account == account
                    && (it.close_reason.is_none() || it.height.0 > complete_height)
            });
            check_pages(&reader, None, &expected, 170);
            for id in (0..20).map(|offset| ClientOrderId(u64::MAX - offset)) {
                let mut uses = expected.clone();
                uses.retain(|record| record.view.order.client_order_id == id);
                check_pages(&reader, Some(id), &uses, 2);
                uses.retain(|record| record.close_reason.is_some());
                let newest = uses.iter().rfind(|it| it.rejection.is_none()).or(uses.last());
                assert_eq!(
                    reader.find_closed_order(id, BookGeneration(0)).unwrap().as_ref(),
                    newest
                );
            }
            let (mut cursor, mut changed) = (Some(BlockHeight(0)), Vec::new());
            while let Some(after) = cursor {
                let page = reader.list_changed_orders(after, 170).unwrap();
                assert!(page.items.len() < 230);
                changed.extend(page.items);
                cursor = page.next_cursor;
            }
            expected.sort_by_key(|record| record.height);
            assert!(changed == expected);
        }
    }
}

fn check_pages(
    reader: &HistoryReader,
    id: Option<ClientOrderId>,
    expected: &[OrderRecord],
    limit: usize,
) {
    let (mut after, mut before) = (None, None);
    for (forward, backward) in expected.chunks(limit).zip(expected.rchunks(limit)) {
        let page = reader.list_orders(id, PageRange::After(after), limit).unwrap();
        assert!(page.items == forward);
        after = page.next_cursor;
        let page = reader.list_orders(id, PageRange::Before(before), limit).unwrap();
        assert!(page.items == backward);
        before = page.next_cursor;
    }
    assert_eq!((after, before), (None, None));
    assert_eq!(
        reader.list_orders(id, PageRange::After(None), 1).unwrap().items.len(),
        expected.len().min(1)
    );
}

/// Returns the model and the blocks that the history in `directory` has recorded.
fn write_history(directory: &TempDir, max_bytes: u64) -> (Model, Vec<LogBlock>) {
    let mut model = Model::new();
    let blocks = model.generate_blocks(400);
    OrderHistory::open(directory.path(), max_bytes).unwrap().1.write_blocks(&blocks).unwrap();
    (model, blocks)
}

fn find_file(directory: &TempDir, extension: &str, index_from_end: usize) -> PathBuf {
    let paths = list_files(directory.path(), extension).unwrap();
    paths[paths.len() - 1 - index_from_end].clone()
}

fn flip_bit(path: &Path, get_offset: impl Fn(usize) -> usize) {
    let mut bytes = fs::read(path).unwrap();
    let offset = get_offset(bytes.len());
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn reads_equal_the_model_before_and_after_each_restart() {
    let (directory, mut model) = (TempDir::new().unwrap(), Model::new());
    for block_count in [10, 0, 150, 30, 210] {
        let (history, mut writer) = OrderHistory::open(directory.path(), MAX_BYTES).unwrap();
        model.check_history(&history, 0);
        writer.write_blocks(&model.generate_blocks(block_count)).unwrap();
        model.check_history(&history, 0);
    }
    assert!(list_files(directory.path(), "table").unwrap().len() >= 4);
}

#[test]
fn the_size_limit_deletes_tables_and_reports_their_blocks_as_a_gap() {
    // Tables of 100 orders, most of which are not followed by a snapshot.
    let (directory, max_bytes) = (TempDir::new().unwrap(), 40_000);
    let (model, _) = write_history(&directory, max_bytes);
    let paths = list_files(directory.path(), "table").unwrap();
    let byte_count: u64 = paths.iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!((max_bytes * 3 / 4..=max_bytes).contains(&byte_count), "{byte_count}");
    let first_height = table::Table::open(paths[0].clone()).unwrap().get_blocks().after.0;
    model
        .check_history(&OrderHistory::open(directory.path(), max_bytes).unwrap().0, first_height.0);
}

#[test]
fn blocks_after_a_torn_journal_frame_are_recorded_again() {
    let directory = TempDir::new().unwrap();
    let (model, blocks) = write_history(&directory, MAX_BYTES);
    flip_bit(&find_file(&directory, "journal", 0), |length| length / 2);
    let (history, mut writer) = OrderHistory::open(directory.path(), MAX_BYTES).unwrap();
    assert!((1..model.height).contains(&history.get_height().0));
    writer.write_blocks(&blocks).unwrap();
    drop((history, writer));
    model.check_history(&OrderHistory::open(directory.path(), MAX_BYTES).unwrap().0, 0);
}

#[test]
fn a_damaged_page_or_footer_is_a_gap_from_the_first_read_on() {
    let directory = TempDir::new().unwrap();
    write_history(&directory, MAX_BYTES);
    let path = find_file(&directory, "table", 1);
    let blocks = table::Table::open(path.clone()).unwrap().get_blocks();
    let count_orders = |expected_gaps: &[(u64, u64)]| {
        let (history, _writer) = OrderHistory::open(directory.path(), MAX_BYTES).unwrap();
        let page = history.read_account(AccountId(0), |reader| {
            reader.describe_page(reader.list_changed_orders(BlockHeight(0), 100_000).unwrap())
        });
        let gaps = page.gaps.iter().map(|gap| (gap.after_sequence.0, gap.to_sequence.0));
        assert_eq!(Vec::from_iter(gaps), expected_gaps);
        page.orders.len()
    };
    let (intact_count, gap) = (count_orders(&[]), (blocks.after.0.0, blocks.to.0.0));
    flip_bit(&path, |_| 100);
    let count_without_page = count_orders(&[gap]);
    flip_bit(&path, |length| length - 30);
    assert!(count_orders(&[gap]) < count_without_page && count_without_page < intact_count);
}

#[test]
fn a_damaged_snapshot_loses_no_table() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("history");
    let mut model = Model::new();
    let blocks = model.generate_blocks(400);
    OrderHistory::open(&path, MAX_BYTES).unwrap().1.write_blocks(&blocks).unwrap();
    let last_table = table::Table::open(list_files(&path, "table").unwrap().pop().unwrap());
    let last_height = last_table.unwrap().get_blocks().to.0;
    flip_bit(&path.join("open-orders"), |length| length / 2);
    model.records.retain(|_, it| it.close_reason.is_some() && it.height <= last_height);
    for _ in 0..2 {
        let (history, _writer) = OrderHistory::open(&path, MAX_BYTES).unwrap();
        assert_eq!(history.get_height(), last_height);
        model.check_history(&history, 0);
    }
}

/// Returns the number of `blocks` that are queued while the writer takes none.
async fn count_queued_blocks(blocks: &[&Arc<[BookEvent]>]) -> usize {
    let (sender, events) = tokio::sync::broadcast::channel(blocks.len());
    let (task, queue) = create_block_queue(events);
    for book_events in blocks.iter().map(|events| Arc::clone(events)) {
        _ = sender.send(Event::OrderLogReplayed { position: LogPosition::default(), book_events });
    }
    drop(sender);
    task.await;
    queue.len()
}

#[tokio::test]
async fn only_a_backlog_of_actions_makes_the_queue_drop_blocks() {
    let event = Model::new().generate_event(LogPosition::default(), 0);
    let create_block = |kind, close_reason| -> Arc<[BookEvent]> {
        let event = BookEvent::OrderChanged(OrderEvent { kind, close_reason, ..event });
        std::iter::repeat_n(event, recorder::MAX_QUEUED_WEIGHT / 4 + 1).collect()
    };
    let halt = create_block(OrderEventKind::Closed, Some(CloseReason::Halted));
    assert_eq!(count_queued_blocks(&[&halt; 5]).await, 5);
    let amends = create_block(OrderEventKind::Amended, None);
    assert_eq!(count_queued_blocks(&[&amends; 5]).await, 4);
}

/// The order that a page shows closes before the page's block is recorded, or after it.
#[test]
fn a_page_of_open_orders_revives_no_order_that_closes_later() {
    for page_height in [6, 7] {
        let directory = TempDir::new().unwrap();
        let (history, mut writer) = OrderHistory::open(directory.path(), MAX_BYTES).unwrap();
        let create_position =
            |height| LogPosition { log_height: BlockHeight(height), ..LogPosition::default() };
        let placed = Model::new().generate_event(create_position(1), 0);
        let order = OrderView { status: OrderStatus::Resting, ..placed.order };
        writer.write_blocks(&[(create_position(6), Vec::new())]).unwrap();
        let (account, placement, session) = (placed.account, None, None);
        let open = OpenOrderView { account, order, placement, session, next_fill_sequence: 1 };
        let create_page = |height| OpenOrdersPage {
            position: create_position(height),
            orders: vec![open],
            next_account: None,
        };
        assert!(!writer.add_open_orders(create_page(5)));
        assert!(writer.add_open_orders(create_page(page_height)));
        let (kind, close_reason) = (OrderEventKind::Closed, Some(CloseReason::UserCancel));
        let closed = OrderEvent { kind, close_reason, ..placed };
        let blocks = [7, 8].map(|height| {
            (create_position(height), Vec::from_iter((height == page_height + 1).then_some(closed)))
        });
        writer.write_blocks(&blocks).unwrap();
        let page = history.create_reader(account).list_orders(None, PageRange::After(None), 9);
        let reasons = page.unwrap().items.into_iter().map(|record| record.close_reason);
        assert_eq!(Vec::from_iter(reasons), [close_reason.map(convert_close_reason)]);
    }
}
