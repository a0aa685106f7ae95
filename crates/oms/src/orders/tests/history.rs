//! The store under entries of the gateway's order history.

use super::*;

/// The order is placed at height `heights[0]` and changed at `heights[1]`. A height is 1000 us.
fn create_entry(
    native_id: u64,
    heights: [u64; 2],
    index: u32,
    status: Option<&str>,
    filled_lots: u64,
) -> bexley_api::OrderRecord {
    let mut entry = json!(create_view(native_id, "resting", filled_lots));
    let fields = json!({
        "order_id": format!("{}-{index}", heights[0]), "status": status, "is_repeat": false,
        "created_us": (1000 * heights[0]).to_string(), "updated_us": (1000 * heights[1]).to_string(),
        "sequence": heights[1].to_string(), "close_reason": (status != Some("resting")).then_some("unknown"),
    });
    entry.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    from_value(entry).unwrap()
}

impl Fixture {
    fn apply_entry(&self, heights: [u64; 2], index: u32, status: Option<&str>, filled_lots: u64) {
        let entry = create_entry(self.key.1, heights, index, status, filled_lots);
        self.store.apply_history_entry(&entry, true).unwrap();
    }

    fn apply_fill_at(&self, sequence: u64, lots: u64, log_height: u64) {
        let fill = create_fill(self.key.1, sequence, lots, "settled");
        self.store.apply_final_fill(&Fill { time_us: Uint64(1000 * log_height), ..fill }).unwrap();
    }

    /// Returns the state and the settled lots of each record.
    fn list_summaries(&self) -> Vec<(BookState, u64)> {
        let records = self.store.iter_records(0, 0..=1 << 53).flatten();
        records.map(|record| (record.book_state, record.totals.settled_lots)).collect()
    }
}

#[test]
fn repeated_entries_of_one_block_give_each_order_once() {
    let fixture = Fixture::new();
    for _ in 0..2 {
        fixture.apply_entry([1, 1], 0, Some("cancelled"), 2);
        fixture.apply_entry([1, 1], 1, Some("filled"), 5);
    }
    fixture.apply_fill_at(1, 2, 1);
    fixture.apply_fill_at(2, 5, 1);
    assert_eq!(fixture.list_summaries(), [(BookState::Cancelled, 2), (BookState::Ended, 5)]);
}

#[test]
fn order_that_closed_in_a_gap_takes_no_fill_of_the_next() {
    for has_entry in [false, true] {
        let fixture = Fixture::new();
        fixture.apply_view("resting", 0, 1);
        if has_entry {
            fixture.apply_entry([1, 5], 0, None, 0);
        }
        fixture.apply_entry([5, 6], 0, Some("resting"), 3);
        fixture.apply_fill_at(1, 2, 3);
        fixture.apply_fill_at(2, 3, 6);
        assert_eq!(fixture.list_summaries(), [(BookState::Missing, 2), (BookState::Resting, 3)]);
    }
}

#[test]
fn order_takes_no_fill_from_before_its_placement() {
    let fixture = Fixture::new();
    fixture.apply_entry([5, 6], 0, Some("resting"), 3);
    fixture.apply_fill_at(1, 2, 3);
    fixture.apply_fill_at(2, 3, 6);
    fixture.apply_view("cancelled", 3, 7);
    assert_eq!(fixture.list_summaries(), [(BookState::Cancelled, 3), (BookState::Unknown, 2)]);
}

#[test]
fn own_order_without_an_ack_gets_its_entry_and_none_of_a_later_order() {
    let fixture = Fixture::with_order();
    fixture.apply_entry([1, 2], 0, Some("cancelled"), 2);
    fixture.apply_view("filled", 5, 3);
    fixture.apply_fill_at(1, 2, 1);
    fixture.apply_fill_at(2, 5, 3);
    assert_eq!(fixture.list_summaries(), [(BookState::Cancelled, 2), (BookState::Ended, 5)]);
}

#[test]
fn lookup_that_covers_the_order_proves_its_absence_after_the_retention() {
    const EXPIRY_US: u64 = 100_000_000;
    for (absent_after_us, is_undecidable) in [(0, false), (EXPIRY_US - 1, true)] {
        let fixture = Fixture::with_order();
        let (sequence, time_us) = (Uint64(1), Uint64(2 * EXPIRY_US));
        let absent_after_us = Some(Uint64(absent_after_us));
        let record = fixture.update_record(|record| {
            record.lookup_time_us = Some(EXPIRY_US);
            record.apply_lookup(
                &OrderLookup { sequence, time_us, order: None, absent_after_us },
                100,
            );
        });
        assert_eq!(record.is_undecidable, is_undecidable);
    }
}
