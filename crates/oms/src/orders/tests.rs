//! The order store under outcomes that a healthy cluster does not produce.

use bexley_api::{Account, Fill, Order, OrderList, OrderLookup, Uint64};
use bexley_types::BookGeneration;
use serde_json::{from_value, json};
use tokio::sync::broadcast::Receiver;

mod history;

use super::{OrderStatus::*, store::FillOrigin, *};

const ACCOUNT: u32 = 1;
/// An ID that JavaScript cannot represent.
const NATIVE_ID: u64 = u64::MAX - 7;

fn create_terms() -> OrderTerms {
    OrderTerms {
        name: "a".into(),
        side: OrderSide::Buy,
        order_type: OrderType::Limit,
        time_in_force: TimeInForce::Gtc,
        prevention_mode: PreventionMode::ExpireMaker,
        price_ticks: 100,
        quantity_lots: 5,
        quote_quantity: None,
        has_quote_limit: false,
        stop_price_ticks: None,
    }
}

fn create_placement() -> Placement {
    let (terms, book_generation) = (create_terms(), BookGeneration(0));
    Placement {
        market: 0,
        terms,
        expires_at_us: 1,
        book_generation,
        has_session: true,
        replaced_key: None,
        list: None,
    }
}

fn create_fill(native_id: u64, sequence: u64, lots: u64, status: &str) -> Fill {
    from_value(json!({
        "id": format!("0-0-{sequence}"), "market": 0, "fill_sequence": sequence.to_string(),
        "status": status, "time_us": "1", "price_ticks": "100", "quantity_lots": lots.to_string(),
        "taker_side": "sell", "maker_account": ACCOUNT, "maker_client_order_id": native_id.to_string(),
        "taker_account": 2, "taker_client_order_id": "9", "maker_fee_ppm": 0, "taker_fee_ppm": 0,
        "epoch": "0", "receipt_sequence": "0", "height": "1",
    }))
    .unwrap()
}

fn create_view(native_id: u64, status: &str, filled_lots: u64) -> Order {
    from_value(json!({
        "client_order_id": native_id.to_string(), "market": 0, "side": "buy", "time_in_force": "gtc",
        "self_trade_mode": "cancel_maker", "price_ticks": "100", "quantity_lots": "5",
        "filled_lots": filled_lots.to_string(), "resting_lots": "0", "status": status,
    }))
    .unwrap()
}

fn create_account(log_height: u64, log_time_us: u64, pending: u64) -> Account {
    let balance = json!({
        "asset": 0, "available": "0", "locked": "9", "reserved": "0", "pending": pending.to_string(),
    });
    from_value(json!({
        "account": ACCOUNT, "height": "9", "log_height": log_height.to_string(), "owner_key": "",
        "log_time_us": log_time_us.to_string(), "log_settlement_height": "9", "next_nonce": "0",
        "lock_deadline_ledger_us": "0", "lock_deadline_us": "0", "trading_keys": [],
        "balances": [balance],
    }))
    .unwrap()
}

struct Fixture {
    store: OrderStore,
    /// The native key of the order under test.
    key: OrderKey,
    events: Receiver<OrderEvent>,
    directory: tempfile::TempDir,
}

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let store = OrderStore::open(directory.path(), "chain", ACCOUNT).unwrap();
        Self { events: store.events.subscribe(), key: (0, NATIVE_ID), store, directory }
    }

    fn with_order() -> Self {
        let fixture = Self::new();
        Self { key: fixture.store.insert_order(create_placement()).unwrap().key, ..fixture }
    }

    fn apply_view(&self, status: &str, filled_lots: u64, log_height: u64) {
        let orders = vec![create_view(self.key.1, status, filled_lots)];
        let [sequence, time_us] = [log_height, 1000 * log_height].map(Uint64);
        let list = OrderList { account: ACCOUNT, sequence, time_us, orders };
        self.store.apply_orders(&list, false).unwrap();
    }

    fn update_record(&self, update: impl FnOnce(&mut OrderRecord)) -> OrderRecord {
        self.store.update_record(self.key, update).unwrap();
        self.store.find_record(self.key).unwrap().unwrap()
    }

    /// The retention is 100.
    fn apply_lookup(&self, order: Option<Order>, log_height: u64, time_us: u64) -> OrderRecord {
        let lookup = OrderLookup {
            sequence: Uint64(log_height),
            time_us: Uint64(time_us),
            order,
            absent_after_us: None,
        };
        self.update_record(|record| record.apply_lookup(&lookup, 100))
    }

    fn apply_fill(&self, sequence: u64, lots: u64, status: &str) {
        self.store.apply_final_fill(&create_fill(self.key.1, sequence, lots, status)).unwrap();
    }

    /// Returns the status and the executed lots of each new event.
    fn take_events(&mut self) -> Vec<(OrderStatus, u64)> {
        let events = std::iter::from_fn(|| self.events.try_recv().ok());
        events.map(|event| (event.status, event.record.totals.settled_lots)).collect()
    }
}

#[test]
fn matched_fill_is_not_reported_before_it_settles() {
    let mut fixture = Fixture::with_order();
    fixture.apply_view("filled", 5, 1);
    assert_eq!(fixture.take_events(), [(New, 0)]);
    assert_eq!(fixture.store.list_open_records().unwrap()[0].get_status(), New);
    fixture.apply_fill(1, 5, "settled");
    assert_eq!(fixture.take_events(), [(Filled, 5)]);
    assert_eq!(fixture.store.list_open_records().unwrap(), []);
}

#[test]
fn failed_fill_is_never_reported() {
    for status in ["expired", "rejected"] {
        let mut fixture = Fixture::with_order();
        fixture.apply_view("filled", 5, 1);
        fixture.apply_fill(1, 2, "settled");
        fixture.apply_fill(2, 3, status);
        assert_eq!(fixture.take_events(), [(New, 0), (PartiallyFilled, 2), (Expired, 2)]);
    }
}

#[test]
fn every_arrival_order_gives_the_same_events() {
    let steps: [fn(&Fixture); 3] = [
        |fixture| {
            let apply_ack =
                |record: &mut OrderRecord| record.advance_state(BookState::Resting, 0, 1);
            fixture.store.update_record(fixture.key, apply_ack).unwrap();
        },
        |fixture| fixture.apply_view("cancelled", 2, 2),
        |fixture| fixture.apply_fill(1, 2, "settled"),
    ];
    for indexes in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut fixture = Fixture::with_order();
        indexes.iter().for_each(|index| steps[*index](&fixture));
        assert_eq!(
            fixture.take_events(),
            [(New, 0), (PartiallyFilled, 2), (Canceled, 2)],
            "{indexes:?}"
        );
    }
}

#[test]
fn missing_order_stays_open_until_it_is_drained() {
    let mut fixture = Fixture::with_order();
    fixture.apply_view("resting", 0, 1);
    fixture
        .store
        .update_record(fixture.key, |record| record.advance_state(BookState::Missing, 0, 2))
        .unwrap();
    fixture.apply_fill(1, 2, "settled");
    assert_eq!(fixture.take_events(), [(New, 0), (PartiallyFilled, 2)]);
    fixture.store.update_record(fixture.key, OrderRecord::mark_drained).unwrap();
    assert_eq!(fixture.take_events(), [(Expired, 2)]);
}

#[test]
fn execution_overrides_a_refusal() {
    let mut fixture = Fixture::with_order();
    fixture
        .store
        .update_record(fixture.key, |record| record.advance_state(BookState::Rejected, 0, 0))
        .unwrap();
    assert_eq!(fixture.take_events(), []);
    fixture.apply_view("resting", 0, 1);
    assert_eq!(fixture.take_events(), [(New, 0)]);
    assert_eq!(fixture.store.list_open_records().unwrap().len(), 1);
}

#[test]
fn other_clients_order_keeps_earlier_fills_until_its_id_is_reused() {
    let mut fixture = Fixture::new();
    fixture.apply_fill(1, 2, "settled");
    fixture.apply_view("resting", 2, 1);
    fixture.apply_view("cancelled", 2, 2);
    fixture.apply_view("resting", 0, 2);
    assert_eq!(fixture.take_events(), [(PartiallyFilled, 2), (Canceled, 2), (New, 0)]);
}

#[test]
fn reopened_store_keeps_orders_names_and_cursor() {
    let fixture = Fixture::with_order();
    fixture.apply_fill(4, 2, "settled");
    let Fixture { store, directory, .. } = fixture;
    let open_store = |account| OrderStore::open(directory.path(), "chain", account);
    assert!(open_store(ACCOUNT).is_err(), "the directory is locked");
    drop(store);
    assert!(open_store(2).err().unwrap().to_string().contains("holds account 1"));
    let store = open_store(ACCOUNT).unwrap();
    assert_eq!(store.get_fill_cursor().unwrap().id.to_string(), "0-0-4");
    assert_eq!(store.list_open_records().unwrap()[0].totals.settled_lots, 2);
    assert!(matches!(store.insert_order(create_placement()), Err(StoreError::DuplicateName)));
}

#[test]
fn missing_order_without_an_ack_expires_only_in_a_later_generation() {
    for (generation, expected_events) in [(0, vec![]), (1, vec![(New, 0), (Expired, 0)])] {
        let mut fixture = Fixture::with_order();
        let log_height = BookGeneration(generation).get_anchor_height().0 + 5;
        fixture
            .store
            .update_record(fixture.key, |record| record.mark_missing(log_height, false))
            .unwrap();
        fixture.store.update_record(fixture.key, OrderRecord::mark_drained).unwrap();
        assert_eq!(fixture.take_events(), expected_events);
    }
}

#[test]
fn rejected_retry_does_not_hide_the_executed_order() {
    let fixture = Fixture::with_order();
    fixture.apply_view("filled", 5, 1);
    fixture.apply_fill(1, 5, "settled");
    let find_key = || fixture.store.find_named_record(0, "a").unwrap().unwrap().key;
    for _ in 0..2 {
        let retry_key = fixture.store.insert_order(create_placement()).unwrap().key;
        assert_eq!(find_key(), retry_key, "the retry may still execute");
        let reject = |record: &mut OrderRecord| record.advance_state(BookState::Rejected, 0, 0);
        fixture.store.update_record(retry_key, reject).unwrap();
        assert_eq!(find_key(), fixture.key);
    }
}

#[test]
fn other_clients_rejected_retry_changes_nothing() {
    let mut fixture = Fixture::new();
    fixture.apply_view("filled", 5, 1);
    fixture.apply_fill(1, 5, "settled");
    fixture.apply_view("rejected", 0, 2);
    assert_eq!(fixture.take_events(), [(New, 0), (Filled, 5)]);
    assert_eq!(fixture.store.find_record(fixture.key).unwrap().unwrap().get_status(), Filled);
}

#[test]
fn orders_with_one_native_id_have_separate_ids_and_fills() {
    let fixture = Fixture::new();
    fixture.apply_view("cancelled", 2, 1);
    fixture.apply_view("filled", 5, 2);
    fixture.apply_fill(1, 2, "settled");
    fixture.apply_fill(2, 5, "settled");
    let records = Vec::from_iter(fixture.store.iter_records(0, 0..=1 << 53).flatten());
    let summaries = records.iter().map(|record| (record.get_status(), record.totals.settled_lots));
    assert_eq!(Vec::from_iter(summaries), [(Canceled, 2), (Filled, 5)]);
    for (sequence, record) in (1..).zip(records) {
        let fill = create_fill(NATIVE_ID, sequence, 1, "settled");
        assert_eq!(fixture.store.get_fill_order_id(&fill).unwrap(), record.key.1);
    }
}

#[test]
fn only_an_order_from_before_the_start_keeps_an_id_that_is_a_past_time() {
    let mut fixture = Fixture::new();
    let past_id = crate::time::get_time_us() - 1_000_000_000;
    fixture.key.1 = past_id;
    fixture.apply_view("resting", 0, 1);
    fixture.store.finish_recovery(&Recovery::WithoutSessions { has_schedule: false }).unwrap();
    fixture.store.apply_final_fill(&create_fill(past_id - 1, 1, 2, "settled")).unwrap();
    fixture.key.1 = past_id - 2;
    fixture.apply_view("resting", 0, 2);
    let records = fixture.store.iter_records(0, 0..=1 << 53).flatten();
    let native_ids = Vec::from_iter(records.map(|record| record.native_id));
    assert_eq!(native_ids, [past_id - 1, past_id, past_id - 2]);
}

#[test]
fn a_snapshot_restores_the_list_of_an_adapter_whose_directory_was_lost() {
    let past_id = crate::time::get_time_us() - 1_000_000_000;
    for (first_id, is_list) in [(past_id, true), (7, false)] {
        let store = &Fixture::new().store;
        let oco_with = Some(Uint64(first_id + 1));
        let stop = Order { oco_with, ..create_view(first_id, "untriggered", 0) };
        let orders = vec![stop, create_view(first_id + 1, "resting", 0)];
        let list = OrderList { account: ACCOUNT, sequence: Uint64(1), time_us: Uint64(1), orders };
        store.apply_orders(&list, true).unwrap();
        let records = store.list_open_records().unwrap().into_iter();
        let order_ids = Vec::from_iter(records.map(|it| Some(it.order_list?.order_ids)));
        assert_eq!(order_ids, [is_list.then_some([first_id, first_id + 1]); 2]);
    }
}

#[test]
fn an_order_from_while_no_adapter_ran_gets_a_new_order_id() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || OrderStore::open(directory.path(), "chain", ACCOUNT).unwrap();
    let last_id = open_store().insert_order(create_placement()).unwrap().key.1;
    let (store, native_id) = (open_store(), last_id - 1_000_000_000);
    store.apply_view(&create_view(native_id, "resting", 0), (1, 0), 1_000).unwrap();
    let order_id = store.find_record((0, native_id)).unwrap().unwrap().key.1;
    assert!(order_id > last_id, "the new order precedes the last orderId");
}

#[test]
fn times_are_those_of_the_order_log() {
    let fixture = Fixture::new();
    fixture.apply_view("resting", 0, 3);
    fixture.apply_view("cancelled", 0, 5);
    let key = fixture.store.find_record(fixture.key).unwrap().unwrap().key;
    fixture.store.update_record(key, OrderRecord::mark_drained).unwrap();
    let record = fixture.store.find_record(key).unwrap().unwrap();
    assert_eq!((record.created_us, record.updated_us), (3000, 5000));
}

#[test]
fn format_1_is_upgraded() {
    let directory = tempfile::tempdir().unwrap();
    let database = fjall::Database::builder(directory.path()).open().unwrap();
    let insert = |table, key: &[u8], value: serde_json::Value| {
        let keyspace = database.keyspace(table, fjall::KeyspaceCreateOptions::default).unwrap();
        keyspace.insert(key, value.to_string()).unwrap();
    };
    insert("metadata", b"identity", json!("account 1 of chain chain in format 1"));
    for (id, name, state) in [(1, "a", "Ended"), (2, "a", "Rejected"), (NATIVE_ID, "b", "Resting")]
    {
        let terms = OrderTerms { name: name.into(), ..create_terms() };
        let record = json!({
            "key": [0, id], "terms": terms, "is_own": name == "a", "reuse_count": 0,
            "is_accepted": state != "Rejected", "book_state": state, "matched_lots": 0,
            "totals": FillTotals::default(), "is_drained": false, "log_height": 1,
            "created_ms": 8, "updated_ms": 9,
        });
        insert("records", &u128::from(id).to_be_bytes(), record);
        insert("names", &[&[0, 0], name.as_bytes()].concat(), json!([0, id]));
    }
    insert("open_keys", &u128::from(NATIVE_ID).to_be_bytes(), json!([0, NATIVE_ID]));
    drop(database);
    for _ in 0..2 {
        let store = OrderStore::open(directory.path(), "chain", ACCOUNT).unwrap();
        let record = store.find_named_record(0, "a").unwrap().unwrap();
        assert_eq!((record.key, record.created_us, record.updated_us), ((0, 1), 8000, 9000));
        let [open_record] = store.list_open_records().unwrap().try_into().unwrap();
        assert!(open_record.key.1 < 1 << 53 && open_record.native_id == NATIVE_ID);
        assert_eq!(store.find_named_record(0, "b").unwrap(), Some(open_record));
        assert_eq!(store.iter_records(0, 0..=u64::MAX).count(), 3);
    }
    let store = OrderStore::open(directory.path(), "chain", ACCOUNT).unwrap();
    let fill = create_fill(NATIVE_ID, 1, 5, "settled");
    let order_id = store.get_fill_order_id(&fill).unwrap();
    // The second view is that of a later order with the same ID.
    for (status, log_height) in [("cancelled", 2), ("resting", 3)] {
        let view = create_view(NATIVE_ID, status, 0);
        store.apply_view(&view, (log_height, 0), 10_000).unwrap();
    }
    assert_eq!(store.iter_records(0, 0..=u64::MAX).count(), 4);
    assert_eq!(store.get_fill_order_id(&fill).unwrap(), order_id);
}

#[test]
fn an_order_that_an_earlier_release_renumbered_keeps_its_trades() {
    let directory = tempfile::tempdir().unwrap();
    let (fill, order_id) = (create_fill(NATIVE_ID, 1, 5, "settled"), 7);
    let mut renumbered = OrderRecord::new((0, order_id), NATIVE_ID, 1);
    renumbered.apply_final_fill(&fill);
    // A later order has the same native ID, and an index of its trades.
    let mut later = OrderRecord::new((0, order_id + 1), NATIVE_ID, 2);
    later.apply_final_fill(&create_fill(NATIVE_ID, 2, 5, "settled"));
    let store = OrderStore::open(directory.path(), "chain", ACCOUNT).unwrap();
    for record in [&renumbered, &later] {
        let mut batch = store.database.start_batch();
        batch.set_record(None, record).unwrap();
        batch.set_trade_order(later.key, 2);
        batch.commit();
    }
    store.set_metadata("has_upgraded_order_ids", &false);
    drop(store);
    let store = OrderStore::open(directory.path(), "chain", ACCOUNT).unwrap();
    assert_eq!(store.get_fill_order_id(&fill).unwrap(), order_id);
}

#[test]
fn pruning_removes_the_oldest_closed_orders_with_their_index_entries() {
    let fixture = Fixture::new();
    let store = &fixture.store;
    fixture.apply_view("filled", 5, 1);
    store.apply_final_fill(&create_fill(NATIVE_ID, 1, 5, "settled")).unwrap();
    let keys = [BookState::Cancelled, BookState::Cancelled, BookState::Resting].map(|state| {
        let key = store.insert_order(create_placement()).unwrap().key;
        store.update_record(key, |record| record.advance_state(state, 0, 1)).unwrap();
        key
    });
    assert_eq!(store.database.count_entries(), [4, 2, 1, 1]);
    // Only the other client's order is old enough.
    assert_eq!(store.prune_records(0, crate::time::get_time_us()).unwrap(), 2);
    assert_eq!(store.database.count_entries(), [3, 1, 0, 0]);
    store.prune_records(1, u64::MAX).unwrap();
    assert_eq!(keys.map(|key| store.find_record(key).unwrap().is_some()), [false, true, true]);
    store.prune_records(0, u64::MAX).unwrap();
    assert_eq!(store.find_named_record(0, "a").unwrap().unwrap().key, keys[2]);
}

fn get_second_generation_height() -> u64 {
    BookGeneration(1).get_anchor_height().0 + 5
}

#[test]
fn matched_order_stays_open_within_its_generation() {
    let mut fixture = Fixture::with_order();
    fixture.apply_view("filled", 5, 1);
    fixture.update_record(|record| record.drain_fills(&create_account(2, 9, 0), None));
    assert_eq!(fixture.take_events(), [(New, 0)]);
    let account = create_account(get_second_generation_height(), 10, 1);
    fixture.update_record(|record| record.drain_fills(&account, None));
    assert_eq!(fixture.take_events(), [(Expired, 0)]);
}

#[test]
fn order_without_an_ack_is_never_reported_as_open_after_a_forced_rotation() {
    let (fixture, log_height) = (Fixture::with_order(), get_second_generation_height());
    assert!(!fixture.apply_lookup(None, log_height, 2).is_accepted);
    let account = create_account(log_height, 2, 1);
    let record = fixture.update_record(|record| record.drain_fills(&account, None));
    assert_eq!((record.is_accepted, record.get_status()), (true, Expired));
}

#[test]
fn order_that_the_old_matchers_acked_ends_with_its_generation() {
    let fixture = Fixture::with_order();
    fixture.update_record(|record| record.advance_state(BookState::Resting, 0, 1));
    let record = fixture.apply_lookup(None, get_second_generation_height(), 2);
    assert_eq!((record.book_state, record.get_generation().0), (BookState::Missing, 0));
}

#[test]
fn absence_in_an_earlier_generation_proves_nothing() {
    let fixture = Fixture::with_order();
    let expected = fixture.update_record(|record| record.book_generation = BookGeneration(1));
    assert_eq!(fixture.apply_lookup(None, 1, 2), expected);
    let view = create_view(fixture.key.1, "resting", 0);
    let record = fixture.apply_lookup(Some(view), get_second_generation_height(), 3);
    assert_eq!((record.is_accepted, record.book_state), (true, BookState::Resting));
}

#[test]
fn absence_proves_nothing_after_the_retention() {
    for (time_us, expected_events) in [(101, vec![]), (102, vec![(New, 0), (Expired, 0)])] {
        let mut fixture = Fixture::with_order();
        fixture.apply_lookup(None, 1, time_us);
        fixture.update_record(|record| record.drain_fills(&create_account(1, time_us, 0), None));
        assert_eq!(fixture.take_events(), expected_events);
    }
}

#[test]
fn other_clients_fill_waits_for_the_change_that_matched_it() {
    let fixture = Fixture::new();
    let fill = Fill { time_us: Uint64(2000), ..create_fill(NATIVE_ID, 1, 5, "settled") };
    let find_origin = |fill| fixture.store.find_fill_origin(fill).unwrap();
    assert_eq!(find_origin(&fill), FillOrigin::InTransit);
    fixture.apply_view("resting", 0, 1);
    assert_eq!(find_origin(&fill), FillOrigin::InTransit);
    fixture.apply_view("filled", 5, 2);
    assert_eq!(find_origin(&fill), FillOrigin::Known);
    assert_eq!(find_origin(&create_fill(3, 2, 5, "settled")), FillOrigin::Missed);
}

#[test]
fn fill_of_an_ended_generation_waits_for_no_change_whatever_its_time() {
    let fixture = Fixture::new();
    let (sequence, time_us) = (Uint64(get_second_generation_height()), Uint64(1000));
    let list = OrderList { account: ACCOUNT, sequence, time_us, orders: Vec::new() };
    fixture.store.apply_orders(&list, true).unwrap();
    let fill = Fill { time_us: Uint64(2000), ..create_fill(NATIVE_ID, 1, 5, "settled") };
    assert_eq!(fixture.store.find_fill_origin(&fill).unwrap(), FillOrigin::Missed);
}

#[test]
fn fill_of_an_ended_generation_drains_no_order_whatever_its_time() {
    let (fixture, log_height) = (Fixture::with_order(), get_second_generation_height());
    fixture.apply_lookup(Some(create_view(fixture.key.1, "filled", 5)), log_height, 1);
    let id = create_fill(NATIVE_ID, 1, 5, "settled").id;
    let last_fill = Some(FillCursor { id, height: 1, time_us: 2000 });
    let account = create_account(log_height, 1000, 1);
    assert!(!fixture.update_record(|record| record.drain_fills(&account, last_fill)).is_drained);
}

#[test]
fn id_reused_within_a_block_gives_two_orders_even_after_a_replay() {
    let fixture = Fixture::new();
    let orders = vec![create_view(NATIVE_ID, "cancelled", 2), create_view(NATIVE_ID, "filled", 5)];
    let list = OrderList { account: ACCOUNT, sequence: Uint64(1), time_us: Uint64(1), orders };
    for _ in 0..2 {
        fixture.store.apply_orders(&list, false).unwrap();
    }
    fixture.apply_fill(1, 2, "settled");
    fixture.apply_fill(2, 5, "settled");
    let records = fixture.store.iter_records(0, 0..=1 << 53).flatten();
    let summaries = records.map(|record| (record.get_status(), record.totals.settled_lots));
    assert_eq!(Vec::from_iter(summaries), [(Canceled, 2), (Filled, 5)]);
}

#[test]
fn amend_without_an_ack_is_resolved_by_a_lookup() {
    for (lots, expected_name) in [(5, "a"), (3, "b")] {
        let fixture = Fixture::with_order();
        fixture.apply_view("resting", 0, 1);
        let amend = PendingAmend { quantity_lots: 3, name: Some("b".into()), expires_at_us: 7 };
        fixture.update_record(|record| record.pending_amends.push(amend));
        let view = create_view(fixture.key.1, "resting", 0);
        assert_eq!(fixture.apply_lookup(Some(view.clone()), 2, 7).pending_amends.len(), 1);
        let record =
            fixture.apply_lookup(Some(Order { quantity_lots: Uint64(lots), ..view }), 3, 8);
        assert_eq!(record.pending_amends, []);
        assert_eq!(fixture.store.find_named_record(0, expected_name).unwrap(), Some(record));
    }
}

#[tokio::test]
async fn damaged_journal_is_reported() {
    let Fixture { store, directory, .. } = Fixture::new();
    for index in 0..40 {
        let terms = OrderTerms { name: index.to_string(), ..create_terms() };
        store.insert_order(Placement { terms, ..create_placement() }).unwrap();
    }
    store.record_synced_batches().await;
    drop(store);
    let journal = std::fs::File::options().write(true).open(directory.path().join("0.jnl"));
    std::os::unix::fs::FileExt::write_all_at(&journal.unwrap(), &[0; 4096], 8192).unwrap();
    let error = OrderStore::open(directory.path(), "chain", ACCOUNT).err().unwrap();
    assert!(error.to_string().contains("damaged"), "{error}");
}

#[test]
fn fill_of_an_earlier_generation_does_not_count_for_a_reused_id() {
    let mut fixture = Fixture::new();
    fixture.apply_view("resting", 0, get_second_generation_height());
    fixture.apply_fill(1, 2, "settled");
    fixture.apply_view("cancelled", 0, get_second_generation_height() + 1);
    assert_eq!(fixture.take_events(), [(New, 0), (Canceled, 0)]);
}

#[test]
fn interrupted_creation_is_discarded() {
    let directory = tempfile::tempdir().unwrap();
    let temporary_path = directory.path().join("orders.tmp");
    std::fs::create_dir(&temporary_path).unwrap();
    std::fs::write(temporary_path.join("0.jnl"), []).unwrap();
    OrderStore::open(&directory.path().join("orders"), "chain", ACCOUNT).unwrap();
    assert!(!temporary_path.exists());
}

#[test]
fn amend_ack_keeps_the_quantity_of_a_view_of_its_block() {
    let fixture = Fixture::with_order();
    fixture.apply_view("resting", 0, 7);
    for (log_height, expected_lots) in [(7, 5), (8, 3)] {
        let record = fixture.update_record(|record| record.apply_amend_ack(3, 3, log_height));
        assert_eq!(record.terms.unwrap().quantity_lots, expected_lots);
    }
}
