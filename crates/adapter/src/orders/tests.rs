//! The order store under outcomes that a healthy cluster does not produce.

use bexley_api::{Fill, Order};
use bexley_types::BookGeneration;
use serde_json::{from_value, json};
use tokio::sync::broadcast::Receiver;

use super::{OrderStatus::*, *};

const ACCOUNT: u32 = 1;
const KEY: OrderKey = (0, 7);

fn create_terms() -> OrderTerms {
    OrderTerms {
        name: "a".into(),
        side: OrderSide::Buy,
        order_type: OrderType::Limit,
        time_in_force: TimeInForce::Gtc,
        prevention_mode: PreventionMode::ExpireMaker,
        price_ticks: 100,
        quantity_lots: 5,
    }
}

fn create_fill(sequence: u64, lots: u64, status: &str) -> Fill {
    from_value(json!({
        "id": format!("0-0-{sequence}"), "market": 0, "fill_sequence": sequence.to_string(),
        "status": status, "time_us": "1", "price_ticks": "100", "quantity_lots": lots.to_string(),
        "taker_side": "sell", "maker_account": ACCOUNT, "maker_client_order_id": "7",
        "taker_account": 2, "taker_client_order_id": "9", "maker_fee_ppm": 0, "taker_fee_ppm": 0,
        "epoch": "0", "receipt_sequence": "0", "height": "1",
    }))
    .unwrap()
}

fn create_view(status: &str, filled_lots: u64) -> Order {
    from_value(json!({
        "client_order_id": "7", "market": 0, "side": "buy", "time_in_force": "gtc",
        "self_trade_mode": "cancel_maker", "price_ticks": "100", "quantity_lots": "5",
        "filled_lots": filled_lots.to_string(), "resting_lots": "0", "status": status,
    }))
    .unwrap()
}

struct Fixture {
    store: OrderStore,
    events: Receiver<OrderEvent>,
    directory: tempfile::TempDir,
}

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let store = OrderStore::open(directory.path(), "chain", ACCOUNT).unwrap();
        Self { events: store.events.subscribe(), store, directory }
    }

    fn with_order() -> Self {
        let fixture = Self::new();
        fixture.store.insert_order(KEY, create_terms(), 1, BookGeneration(0)).unwrap();
        fixture
    }

    fn apply_view(&self, status: &str, filled_lots: u64, log_height: u64) {
        let view = create_view(status, filled_lots);
        self.store.update_record(KEY, |record| record.apply_view(&view, log_height)).unwrap();
    }

    fn apply_fill(&self, sequence: u64, lots: u64, status: &str) {
        self.store.apply_final_fill(&create_fill(sequence, lots, status)).unwrap();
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
            fixture.store.update_record(KEY, apply_ack).unwrap();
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
        .update_record(KEY, |record| record.advance_state(BookState::Missing, 0, 2))
        .unwrap();
    fixture.apply_fill(1, 2, "settled");
    assert_eq!(fixture.take_events(), [(New, 0), (PartiallyFilled, 2)]);
    fixture.store.update_record(KEY, |record| record.is_drained = true).unwrap();
    assert_eq!(fixture.take_events(), [(Expired, 2)]);
}

#[test]
fn execution_overrides_a_refusal() {
    let mut fixture = Fixture::with_order();
    fixture
        .store
        .update_record(KEY, |record| record.advance_state(BookState::Rejected, 0, 0))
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
    assert_eq!(
        store.insert_order((0, 8), create_terms(), 1, BookGeneration(0)).unwrap_err().code,
        -2010
    );
}

#[test]
fn missing_order_without_an_ack_expires_only_in_a_later_generation() {
    for (generation, expected_events) in [(0, vec![]), (1, vec![(New, 0), (Expired, 0)])] {
        let mut fixture = Fixture::with_order();
        let log_height = BookGeneration(generation).get_anchor_height().0 + 5;
        fixture.store.update_record(KEY, |record| record.mark_missing(log_height)).unwrap();
        fixture.store.update_record(KEY, |record| record.is_drained = true).unwrap();
        assert_eq!(fixture.take_events(), expected_events);
    }
}
