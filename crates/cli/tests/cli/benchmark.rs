//! `workload`, `bench`, `audit` and `export`.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    fs, thread,
};

use bexley_client::get_wall_time;
use bexley_cluster::{NodeFilter, Signal, stop_cluster};
use bexley_types::SECOND_US;
use serde_json::{Value, json};

use crate::support::{TestCluster, Workspace, wait_until};

const BENCH: &str = "bench --trace trace.csv --timeout-seconds 50";
/// How long the SDK keeps a cancel behind the order that it removes.
const MAX_CANCEL_DELAY_MS: f64 = 250.0;

/// Returns the cluster and the row count of its `trace.csv`.
fn start_for_trace(profile: &str, init_options: &str) -> (TestCluster, Value) {
    let workspace = Workspace::new();
    let trace = workspace.run_json(&format!(
        "workload generate --profile {profile} --rate 400 --seconds 3 --accounts 4 --markets 2 \
         --output trace.csv"
    ));
    let test = TestCluster::start_in(workspace, &format!("--trace trace.csv {init_options}"));
    (test, trace["row_count"].clone())
}

/// Returns the rows without their times: account, action, order ID, market and the order's terms.
fn read_actions(test: &TestCluster, name: &str) -> Vec<String> {
    let text = fs::read_to_string(test.get_path(name)).unwrap();
    text.lines().skip(1).map(|line| line.split_once(',').unwrap().1.to_owned()).collect()
}

/// Only a cancel may run ahead in its account, and never of a row for an order that it would remove.
fn may_overtake(row: &str, earlier_row: &str) -> bool {
    let [row, earlier_row] = [row, earlier_row].map(|row| row.split(',').collect::<Vec<_>>());
    row[0] != earlier_row[0]
        || matches!((row[1], earlier_row[1]), ("cancel" | "cancel_all", "cancel" | "cancel_all"))
        || (row[1] == "cancel" && row[2] != earlier_row[2])
        || (row[1] == "cancel_all" && !row[3].is_empty() && row[3] != earlier_row[3])
}

/// Fails unless `executed_rows` are exactly `sent_rows`, in an order that `docs/sdk.md` permits.
fn check_execution_order(executed_rows: &[String], sent_rows: &[String]) -> Result<(), String> {
    let mut pending_rows = VecDeque::from_iter(sent_rows);
    for row in executed_rows {
        let index = pending_rows.iter().position(|pending_row| *pending_row == row);
        let index = index.ok_or(format!("{row} executed more often than it was sent"))?;
        if let Some(earlier) = pending_rows.range(..index).find(|other| !may_overtake(row, other)) {
            return Err(format!("{row} executed before {earlier}"));
        }
        pending_rows.remove(index);
    }
    pending_rows.front().map_or(Ok(()), |row| Err(format!("{row} did not execute")))
}

fn read_history(test: &TestCluster) -> Vec<Value> {
    let text = fs::read_to_string(test.get_path("history.jsonl")).unwrap();
    text.lines().map(|line| line.parse().unwrap()).collect()
}

/// Returns each row's ack, which is null if its request failed. Each request must have one row.
fn list_acks(events: &[Value]) -> Vec<&Value> {
    let select_events = |name| events.iter().filter(move |event| event["event"] == name);
    let acks: HashMap<_, _> =
        select_events("outcome").map(|it| (&it["key"]["request_id"], &it["ack"])).collect();
    select_events("request").map(|event| acks[&event["request"]["request_id"]]).collect()
}

fn has_error(ack: &Value, name: &str) -> bool {
    !ack["results"][0]["Err"][name].is_null()
}

/// Returns the `sent_rows` that `export actions` must list. It omits a row that had no effect after a
/// later cancel had passed it: one that the cancel superseded, or one that found no resting order.
fn list_expected_rows(
    executed_rows: &[String],
    sent_rows: &[String],
    acks: &[&Value],
) -> Vec<String> {
    let executed_set: HashSet<_> = executed_rows.iter().collect();
    let may_be_omitted = |index: usize| {
        let (row, ack) = (&sent_rows[index], acks[index]);
        let is_superseded = has_error(ack, "superseded");
        let has_passed = |(later_row, later_ack): (&String, &&Value)| {
            later_row.split(',').next() == row.split(',').next()
                && later_row.contains(",cancel")
                && later_ack["log_height"].as_u64() <= ack["log_height"].as_u64()
                && !(is_superseded && may_overtake(later_row, row))
        };
        ack.is_null()
            || ((is_superseded || has_error(ack, "order_not_resting"))
                && sent_rows.iter().zip(acks).skip(index + 1).any(has_passed))
    };
    let is_expected = |index: &usize| match executed_set.contains(&sent_rows[*index]) {
        true => !has_error(acks[*index], "superseded"),
        false => !may_be_omitted(*index),
    };
    (0..sent_rows.len()).filter(is_expected).map(|index| sent_rows[index].clone()).collect()
}

#[test]
fn a_row_may_be_omitted_only_if_a_cancel_has_passed_it_and_it_had_no_effect() {
    let is_omitted = |row: &str, error: &str, later_row: &str, later_height: u64| {
        let ack = json!({ "log_height": 5, "results": [{ "Err": { error: {} } }] });
        let acks = [&ack, &json!({ "log_height": later_height })];
        let sent_rows = [row, later_row].map(String::from);
        list_expected_rows(&sent_rows[1..], &sent_rows, &acks) == sent_rows[1..]
    };
    assert!(is_omitted("0,place,1,0", "superseded", "0,cancel,1,0", 5));
    assert!(is_omitted("0,amend,1,0", "order_not_resting", "0,cancel,2,0", 4));
    assert!(!is_omitted("0,place,1,0", "superseded", "0,cancel,1,0", 6));
    assert!(!is_omitted("0,place,1,0", "superseded", "0,cancel,2,0", 5));
    assert!(!is_omitted("0,place,1,0", "superseded", "0,place,2,0", 5));
    assert!(!is_omitted("0,amend,1,0", "order_not_resting", "1,cancel,1,0", 5));
    assert!(!is_omitted("0,place,1,0", "post_only_would_cross", "0,cancel,1,0", 5));
}

#[test]
fn order_check_permits_only_a_cancel_to_run_ahead_of_other_orders() {
    let sent_rows = [
        "0,place,1,0",
        "0,amend,1,0",
        "0,cancel,2,0",
        "0,cancel,1,0",
        "0,cancel_all,,0",
        "0,place,3,0",
    ];
    let is_permitted = |indexes: &[usize]| {
        let executed_rows: Vec<_> = indexes.iter().map(|index| sent_rows[*index].into()).collect();
        check_execution_order(&executed_rows, &sent_rows.map(String::from)).is_ok()
    };
    assert!(is_permitted(&[0, 1, 2, 3, 4, 5]) && is_permitted(&[2, 0, 1, 4, 3, 5]));
    for indexes in [
        &[1, 0, 2, 3, 4, 5][..],
        &[0, 3, 1, 2, 4, 5],
        &[0, 4, 1, 2, 3, 5],
        &[0, 1, 2, 3, 5, 4],
        &[0, 1, 2, 3, 4],
        &[0, 1, 2, 2, 3, 4, 5],
    ] {
        assert!(!is_permitted(indexes), "{indexes:?}");
    }
    assert!(may_overtake("0,cancel_all,,1", "0,place,1,0"));
    assert!(!may_overtake("0,cancel_all,,", "0,place,1,0"));
}

#[test]
fn replays_audits_and_exports_a_trace() {
    let (test, row_count) = start_for_trace("quote-heavy", "");
    let bench = test.call(&format!("{BENCH} --history history.jsonl"));
    assert_eq!((&bench["action_count"], &bench["acked_count"]), (&row_count, &row_count));
    for latency in ["ack_ms", "cancel_ack_ms", "final_ms"] {
        assert!(bench[latency]["max"].is_number(), "{bench}");
    }
    let events = read_history(&test);
    for name in ["request", "outcome"] {
        assert_eq!(events.iter().filter(|event| event["event"] == name).count(), row_count);
    }
    let acks = list_acks(&events);
    assert!(
        bench["ack_ms"]["max"].as_f64().unwrap() >= MAX_CANCEL_DELAY_MS
            || !acks.iter().any(|ack| has_error(ack, "superseded")),
        "{bench}"
    );

    for state in ["running", "stopped"] {
        let audit = test.call("audit --rematch");
        assert_eq!((&audit["passed"], &audit["validator_count"]), (&json!(true), &json!(4)));
        assert_eq!(audit["fill_count"], bench["fill_count"], "{state}");
        assert_eq!(audit["rematched_receipt_count"], audit["settled_receipt_count"]);
        assert_eq!(test.call("export fills --output fills.csv")["row_count"], bench["fill_count"]);
        test.call("export actions --output actions.csv");
        let [executed, sent] = ["actions.csv", "trace.csv"].map(|name| read_actions(&test, name));
        check_execution_order(&executed, &list_expected_rows(&executed, &sent, &acks)).unwrap();
        test.call("cluster stop");
    }
}

#[test]
fn spreads_connections_and_submits_ledger_transactions() {
    let workspace = Workspace::new();
    let size = "--accounts 64";
    workspace.run_json(&format!(
        "workload generate --profile fill-heavy --seed 1 --rate 400 --seconds 3 {size} \
         --markets 2 --output trace.csv"
    ));
    let test = TestCluster::start_in(workspace, &format!("--trace trace.csv {size}"));
    // 64 senders for 90 transfers, so that some use a second nonce.
    let bench = test.call(&format!("{BENCH} --clients 5 --transactions-per-second 30"));
    assert_eq!(bench["acked_count"], bench["action_count"], "{bench}");
    assert_eq!(bench["connection_count"], 5 * 4, "{bench}");
    let transactions = &bench["ledger_transactions"];
    assert_eq!((&transactions["count"], &transactions["final_count"]), (&json!(90), &json!(90)));
    assert!(transactions["final_ms"]["max"].is_number(), "{bench}");
    assert_eq!(test.call("audit")["passed"], true);
}

#[test]
fn merges_batched_shards() {
    let (test, row_count) = start_for_trace("fill-heavy", "");
    let start_at = get_wall_time().0 / SECOND_US + 10;
    let run_shard = |index| {
        let options = format!("--shard {index}/2 --start-at {start_at} --batch-window-us 50000");
        let report = test.call(&format!("{BENCH} {options}"));
        fs::write(test.get_path(&format!("{index}.json")), report.to_string()).unwrap();
    };
    thread::scope(|scope| {
        scope.spawn(|| run_shard(1));
        run_shard(0);
    });
    test.assert_failure("bench --merge 1.json", "pass each shard once");
    let bench = test.run_json("bench --merge 0.json 1.json");
    assert_eq!((&bench["acked_count"], &bench["error_counts"]), (&row_count, &json!({})));
    assert!(bench["request_count"].as_u64() < row_count.as_u64(), "{bench}");
    assert_eq!(test.call("audit")["fill_count"], bench["fill_count"]);
}

#[test]
fn rematches_across_a_rotation_and_a_forced_closure() {
    let test = TestCluster::start("--standby-matchers 4");
    for options in ["", "--force --drain-period-ms 0"] {
        test.place_order(0, "sell", 1);
        test.buy_and_prove();
        test.call(&format!("admin rotate-matchers {options}"));
    }
    test.place_order(0, "sell", 1);
    test.buy_and_prove();
    let audit = test.call("audit --rematch");
    assert_eq!(
        (&audit["matcher_epoch"], &audit["rematched_receipt_count"]),
        (&json!(2), &json!(3))
    );
    assert_eq!(test.call("export actions --output actions.csv")["row_count"], 6);
}

/// A congested client lets the cancels pass, which may supersede every order of the burst in market 0.
/// So the burst also has orders in market 1, which no cancel names, and more of those follow it.
fn create_burst_trace() -> String {
    const ORDER_COUNT: usize = 15_000;
    const LATER_ORDER_COUNT: usize = 4_000;
    let mut trace = "time_us,account,action,client_order_id,market,side,time_in_force,price_ticks,\
                     quantity_lots\n"
        .to_owned();
    // The first quantity is above a generated market's default limit.
    trace += "0,0,place,1,1,buy,gtc,1,1000001\n";
    // Only the cancel-all removes this order.
    trace += "0,0,place,2,0,buy,gtc,1,1\n";
    for id in 3..=ORDER_COUNT {
        trace += &format!("0,0,place,{id},0,buy,gtc,1,1\n0,0,cancel,{id},0,,,,\n");
        if id % 10 == 0 {
            trace += &format!("0,0,place,{},1,buy,gtc,1,1\n", ORDER_COUNT + id);
        }
    }
    trace += "0,0,cancel_all,,0,,,,\n";
    for index in 1..=LATER_ORDER_COUNT {
        trace += &format!("{},0,place,{},1,buy,gtc,1,1\n", 1_000 * index, 2 * ORDER_COUNT + index);
    }
    trace
}

#[test]
fn executes_a_burst_in_trace_order_across_a_failover() {
    let workspace = Workspace::new();
    fs::write(workspace.get_path("trace.csv"), create_burst_trace()).unwrap();
    let test = TestCluster::start_in(workspace, "--trace trace.csv");
    // This order rests before the burst, so the cancel-all always has one to remove.
    test.call(
        "order place --account 0 --market 0 --side buy --price-ticks 1 --quantity-lots 1 \
         --client-order-id 99999",
    );
    let bench = thread::scope(|scope| {
        let bench = scope.spawn(|| test.call(&format!("{BENCH} --history history.jsonl")));
        wait_until("an order of the burst rests", || {
            let text = fs::read_to_string(test.get_path("history.jsonl"));
            bench.is_finished() || text.is_ok_and(|text| text.contains("resting_lots"))
        });
        // Account 0 uses `matcher-0`.
        let filter = NodeFilter { node_names: vec!["matcher-0".into()], host: None };
        stop_cluster(&test.cluster, &filter, Signal::TERM).unwrap();
        bench.join().unwrap()
    });
    test.call("export actions --output actions.csv");
    let [executed, sent] = ["actions.csv", "trace.csv"].map(|name| read_actions(&test, name));
    let events = read_history(&test);
    assert_eq!(executed[0], "0,place,99999,0,buy,gtc,1,1");
    // A slow machine may refuse some rows. All rows differ.
    let expected = list_expected_rows(&executed, &sent, &list_acks(&events));
    assert_eq!(check_execution_order(&executed[1..], &expected), Ok(()), "{bench}");
    assert_eq!(expected[0], sent[0]);
    let placements = events.iter().filter(|it| it["ack"]["results"][0]["Ok"]["order"].is_object());
    let placed_keys: HashSet<_> = placements.map(|event| &event["key"]).collect();
    let attempts =
        events.iter().filter(|it| it["event"] == "sent" && placed_keys.contains(&it["key"]));
    let matchers: HashSet<_> = attempts.map(|event| &event["matcher"]).collect();
    assert!(matchers.len() > 1, "every executed order was sent to one matcher: {bench}");
    assert_eq!(test.call("market book --market 0")["bids"], json!([]), "{bench}");
}
