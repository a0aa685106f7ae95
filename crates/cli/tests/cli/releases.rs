//! The data directories of every release, in `tests/releases`, open with this binary.
//!
//! A node replaces data that it cannot read, so correct answers alone would hide a changed format.
//! Each node must therefore load its own disk before any peer runs.

use std::{
    collections::BTreeSet,
    ffi::OsString,
    fs,
    net::{TcpListener, TcpStream},
    path::Path,
    process::{Child, Command},
};

use bexley_cluster::NodeEntry;
use bexley_node::NodeRole;
use bexley_terminal::files::read_json;
use bexley_types::RulesVersion;
use serde_json::{Value, json};

use crate::{
    adapter::call_signed,
    gateway::{call_gateway, wait_for_json},
    support::{TestCluster, Workspace, wait_until},
};

/// A fixture's genesis fixes its ports. Binding the one below keeps concurrent test runs off them.
fn lock_ports(lock_port: u16) -> TcpListener {
    let mut lock = None;
    wait_until("no other run uses the fixture's ports", || {
        lock = TcpListener::bind(("127.0.0.1", lock_port)).ok();
        lock.is_some()
    });
    lock.unwrap()
}

fn start_fixture(name: &str, fill_count: u64) -> TestCluster {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases");
    let test = extract_fixture(&directory.join(name));
    test.cluster.manifest.nodes.iter().for_each(|node| check_node_alone(&test, node, fill_count));
    test.start_nodes(None);
    test
}

#[test]
fn opens_the_data_of_rules_version_1() {
    let _lock = lock_ports(20100);
    let test = start_fixture("0.1.0.tar.gz", 2);
    check_ledger_and_book(&test);
    check_gateway_history(&test);
    check_adapter_and_trade(&test, 3);
    assert_eq!(test.call("audit --rematch")["fill_count"], 3);
    check_upgrade(&test, 4);
}

#[test]
fn opens_the_data_of_rules_version_2() {
    let _lock = lock_ports(20150);
    let test = start_fixture("rules-2.tar.gz", 3);
    check_history_after_closure(&test, &[["0-0-1", "4"], ["0-0-2", "1"], ["1-0-1", "6"]], 0);
    check_upgrade(&test, 5);
}

#[test]
fn opens_the_data_of_rules_version_3() {
    let _lock = lock_ports(20200);
    let test = start_fixture("rules-3.tar.gz", 2);
    check_history_after_closure(&test, &[["0-0-1", "4"], ["1-0-1", "6"]], 0);
    check_upgrade(&test, 4);
}

#[test]
fn opens_the_data_of_release_0_3_3() {
    let _lock = lock_ports(20250);
    let test = start_fixture("0.3.3.tar.gz", 2);
    check_history_after_closure(&test, &[["0-0-1", "4"], ["1-0-1", "6"]], 0);
    check_upgrade(&test, 4);
}

#[test]
fn opens_the_data_of_release_0_4_0() {
    let _lock = lock_ports(20300);
    let test = start_fixture("0.4.0.tar.gz", 2);
    check_order_history(&test);
    check_overdue_auction_and_switch(&test);
    check_idempotency_keys(&test);
    check_order_list(&test);
    check_history_after_closure(&test, &[["0-0-1", "4"], ["1-0-1", "6"]], 1);
    check_upgrade(&test, 5);
    check_stop_after_upgrade(&test);
}

/// The fixture holds the pages that its own gateway served.
fn check_order_history(test: &TestCluster) {
    for account in [0, 6] {
        let expected: Value =
            read_json(&test.get_path(&format!("order-history-{account}.json"))).unwrap();
        let page = wait_for_json(test, &format!("accounts/{account}/order-history"), |_| true);
        let expected_orders = expected["orders"].as_array().unwrap();
        assert_eq!(page["orders"].as_array().unwrap().len(), expected_orders.len(), "{page}");
        for (index, expected_order) in expected_orders.iter().enumerate() {
            for (name, value) in expected_order.as_object().unwrap() {
                assert_eq!(&page["orders"][index][name], value, "{name} of {expected_order}");
            }
        }
    }
}

fn check_overdue_auction_and_switch(test: &TestCluster) {
    let has_items = |name: &'static str, count| {
        move |page: &Value| page[name].as_array().is_some_and(|items| items.len() == count)
    };
    let page = wait_for_json(test, "markets/2/trades?after=start", has_items("fills", 1));
    let keys = ["price_ticks", "quantity_lots"];
    assert_eq!(select_fields(&page["fills"], &keys), json!([["100", "3"]]));
    wait_for_json(test, "accounts/5/orders", has_items("orders", 0));
}

/// Without the commands' records, only the ledger knows the keys.
fn check_idempotency_keys(test: &TestCluster) {
    let read_balances = || {
        [4, 7].map(|account| {
            let view = test.call(&format!("account show --account {account}"));
            select_fields(&view["account"]["balances"], &["available"])
        })
    };
    let expected = read_balances();
    assert_eq!(expected[0][0], json!(["999999993"]));
    for data_directory in [".local/share", "other-machine"] {
        for arguments in [
            "transfer --account 4 --recipient 5 --asset 0 --amount 7 --idempotency-key paid",
            "withdraw --account 7 --asset 2 --amount 9 --destination bank --idempotency-key unlocked",
        ] {
            let mut command = test.create_command(&format!("account {arguments} --directory net"));
            let output =
                command.env("XDG_DATA_HOME", test.get_path(data_directory)).output().unwrap();
            assert!(output.status.success(), "{arguments}: {output:?}");
        }
    }
    assert_eq!(read_balances(), expected);
}

fn check_order_list(test: &TestCluster) {
    let (_adapter, url) = start_adapter(test);
    let [above, below] = ["above", "below"].map(|name| {
        call_signed(test, &url, "GET", &format!("symbol=COIN1USD&origClientOrderId={name}"))
    });
    assert_eq!([&above["status"], &below["status"]], ["NEW", "NEW"], "{above} {below}");
    assert!(above["orderListId"] == below["orderListId"] && above["orderListId"] != -1);
}

/// A fill of the sub-account's bid fires the stop, which cancels its sibling and sells to the next bid.
fn check_stop_after_upgrade(test: &TestCluster) {
    test.call("order place --account 3 --market 1 --side sell --price-ticks 95 --quantity-lots 2");
    let page = wait_for_json(test, "markets/1/trades?after=start", |page| {
        page["fills"].as_array().is_some_and(|fills| fills.len() == 2)
    });
    let keys = ["maker_account", "taker_account", "price_ticks"];
    assert_eq!(select_fields(&page["fills"], &keys), json!([[9, 3, "95"], [4, 6, "94"]]));
    assert_eq!(test.call("market book --market 1")["asks"], json!([]));
    test.call("audit --rematch");
}

/// Checks a fixture that `generate-rules` wrote. `expected_fills` has the ID and the quantity of each
/// fill in market 0.
fn check_history_after_closure(
    test: &TestCluster,
    expected_fills: &[[&str; 2]],
    other_fill_count: usize,
) {
    check_book_and_proofs(test);
    let page = wait_for_json(test, "accounts/0/fills", |_| true);
    assert_eq!(
        select_fields(&page["fills"], &["id", "status", "quantity_lots"]),
        expected_fills.iter().map(|[id, lots]| json!([id, "settled", lots])).collect::<Value>()
    );
    let page = wait_for_json(test, "withdrawals?after=0&asset=0", |_| true);
    assert_eq!(
        select_fields(&page["withdrawals"], &["amount", "status"]),
        json!([["70", "refunded"], ["30", "pending"]])
    );
    check_adapter_and_trade(test, 2);
    check_recorded_payments(test);
    assert_eq!(
        test.call("audit --rematch")["fill_count"],
        expected_fills.len() + other_fill_count + 1
    );
}

/// The journals hold one resolved payment, two that executed without a recorded outcome, and the
/// deposit of 300 atoms, which no validator has received.
fn check_recorded_payments(test: &TestCluster) {
    let list_available_atoms = || {
        [0, 1, 2, 3].map(|account| {
            let view = test.call(&format!("account show --account {account}"));
            view["account"]["balances"][0]["available"].clone()
        })
    };
    assert_eq!(list_available_atoms(), ["1000000021", "999999500", "1000000500", "999999970"]);
    for arguments in [
        "deposit --account 0 --asset 0 --amount 1 --idempotency-key resolved",
        "deposit --account 0 --asset 0 --amount 20 --idempotency-key executed",
    ] {
        test.call(&format!("account {arguments}"));
    }
    for arguments in [
        "account transfer --account 1 --recipient 2 --asset 0 --amount 500",
        "account deposit --account 0 --asset 0 --amount 300",
    ] {
        test.call(arguments);
        test.assert_call_failure(arguments, "already used");
    }
    wait_until("each payment has executed once", || {
        list_available_atoms() == ["1000000321", "999999500", "1000000500", "999999970"]
    });
}

fn check_upgrade(test: &TestCluster, expected_fill_count: u64) {
    assert_eq!(test.call("admin upgrade")["rules_version"], RulesVersion::NEWEST.0);
    test.place_order(0, "sell", 1);
    test.buy_and_prove();
    assert_eq!(test.call("proof verify fill.json")["fill"]["quantity_lots"], 4);
    assert_eq!(test.call("audit --rematch")["fill_count"], expected_fill_count);
}

fn list_names(directory: &Path) -> BTreeSet<OsString> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name()).collect()
}

fn extract_fixture(archive: &Path) -> TestCluster {
    let workspace = Workspace::new();
    let status =
        Command::new("tar").arg("-xzf").arg(archive).current_dir(workspace.get_path("")).status();
    assert!(status.unwrap().success());
    TestCluster::open(workspace, None)
}

fn check_node_alone(test: &TestCluster, node: &NodeEntry, fill_count: u64) {
    let directory = test.cluster.get_node_directory(node);
    let expected_names = list_names(&directory.join("data"));
    test.start_nodes(Some(&node.name));
    if node.role == NodeRole::Gateway {
        let url = node.url.as_ref().unwrap();
        wait_until("the gateway listens", || TcpStream::connect(&url["http://".len()..]).is_ok());
        assert_eq!(call_gateway(test, "status", None)["fill_count"], fill_count.to_string());
    }
    let read_log = || fs::read_to_string(directory.join("node.log")).unwrap();
    let chain_count = if node.role == NodeRole::Validator { 1 } else { 2 };
    // A node answers before its replay has ended.
    wait_until("each chain is replayed", || {
        read_log().matches("snapshot_height=").count() >= chain_count
    });
    test.call(&format!("cluster stop --node {}", node.name));
    // A damaged vote log, or an index of a new format, adds a directory.
    let mut names = list_names(&directory.join("data"));
    // An archive creates the first at its first check of an object. Releases before 0.4.0 lack the second.
    let is_new = |name: &OsString| name == "history.scrub" || name == "order-history-v1";
    names.retain(|name| !is_new(name) || expected_names.contains(name));
    assert_eq!(names, expected_names, "{}", node.name);
    let log = read_log();
    assert_eq!(log.matches("snapshot_height=").count(), chain_count, "{}", node.name);
    for text in ["snapshot_height=0 ", "damaged", "cannot read", "ERROR"] {
        assert!(!log.contains(text), "{} logged {text:?}", node.name);
    }
}

/// Returns the values of `keys` in each element of `list`.
fn select_fields(list: &Value, keys: &[&str]) -> Value {
    let select = |item: &Value| keys.iter().map(|key| item[key].clone()).collect::<Value>();
    list.as_array().unwrap_or_else(|| panic!("{list} is no array")).iter().map(select).collect()
}

fn check_ledger_and_book(test: &TestCluster) {
    for (account, available, locked_quote, locked_base) in [
        (0, "1000000000", "1000000998", "999990000"),
        (1, "999999500", "999999600", "1000003998"),
        (2, "1000000000", "999999400", "1000005997"),
        (3, "1000000500", "1000000000", "1000000000"),
    ] {
        let view = test.call(&format!("account show --account {account}"));
        assert_eq!(
            select_fields(&view["account"]["balances"], &["available", "locked"]),
            json!([[available, locked_quote], ["0", locked_base], ["0", "1000000000"]])
        );
    }
    check_book_and_proofs(test);
}

fn check_book_and_proofs(test: &TestCluster) {
    let book = test.call("market book --market 0");
    let keys = ["price_ticks", "quantity_lots"];
    assert_eq!(select_fields(&book["bids"], &keys), json!([[100, 2]]));
    assert_eq!(select_fields(&book["asks"], &keys), json!([[105, 7]]));
    assert_eq!(test.call("proof verify fill.json")["fill"]["quantity_lots"], 4);
    assert_eq!(test.call("proof verify balance.json")["account"]["account"], 2);
}

fn check_gateway_history(test: &TestCluster) {
    let keys = ["id", "status", "epoch", "taker_account", "price_ticks", "quantity_lots"];
    let expected_fills =
        json!([["0-0-1", "settled", "0", 1, "100", "4"], ["0-0-2", "settled", "1", 2, "100", "6"]]);
    for path in ["markets/0/trades?after=start", "accounts/0/fills"] {
        let page = wait_for_json(test, path, |_| true);
        assert_eq!(select_fields(&page["fills"], &keys), expected_fills);
    }
    let height = call_gateway(test, "fills/0-0-1", None)["height"].as_str().unwrap().to_owned();
    let page = call_gateway(
        test,
        &format!("blocks?before={}&limit=1", height.parse::<u64>().unwrap() + 1),
        None,
    );
    let keys = ["height", "receipt_count", "fill_count"];
    assert_eq!(select_fields(&page["blocks"], &keys), json!([[height, 1, 1]]));
    // The day 2020-01-01.
    let path = "markets/0/candles?interval_s=86400&start_time_us=1577836800000000&limit=1";
    let page = call_gateway(test, path, None);
    let keys = ["open_ticks", "volume_lots"];
    assert_eq!(select_fields(&page, &keys), json!([["100", "10"]]));
    let orders = wait_for_json(test, "accounts/0/orders", |_| true);
    assert_eq!(select_fields(&orders["orders"], &["client_order_id"]), json!([["2"]]));
}

struct AdapterProcess(Child);

impl Drop for AdapterProcess {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Returns the process and its URL.
fn start_adapter(test: &TestCluster) -> (AdapterProcess, String) {
    let gateway = test.cluster.find_node("gateway-0").unwrap().url.as_ref().unwrap();
    let mut command = test.create_command(&format!(
        "adapter --directory net --account 2 --gateway {gateway} --state-directory adapter \
         --listen 127.0.0.1:0"
    ));
    let path = test.get_path("adapter.txt");
    let mut adapter =
        AdapterProcess(command.stdout(fs::File::create(&path).unwrap()).spawn().unwrap());
    let mut output = String::new();
    wait_until("the adapter listens", || {
        assert_eq!(adapter.0.try_wait().unwrap(), None, "the adapter exited");
        output = fs::read_to_string(&path).unwrap();
        output.contains('\n')
    });
    let url = output.lines().next().unwrap().strip_prefix("Listening on ").unwrap();
    (adapter, url.to_owned())
}

fn check_adapter_and_trade(test: &TestCluster, expected_fill_sequence: u64) {
    let (_adapter, url) = &start_adapter(test);
    let order = get_adapter_order(test, url);
    assert_eq!(order["status"], "PARTIALLY_FILLED", "{order}");
    assert_eq!(order["executedQty"].as_str().unwrap().parse(), Ok(0.006));

    assert_eq!(test.place_order(3, "sell", 2)["first_fill_sequence"], expected_fill_sequence);
    wait_until("the order is filled", || get_adapter_order(test, url)["status"] == "FILLED");
}

/// Only the adapter's database holds the order's name.
fn get_adapter_order(test: &TestCluster, url: &str) -> Value {
    call_signed(test, url, "GET", "symbol=COIN0USD&origClientOrderId=fixture")
}
