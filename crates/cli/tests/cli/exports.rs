//! The exports of an issuer and an accountant, compared with the running ledger.

use std::{
    fs,
    os::unix::fs::{MetadataExt, PermissionsExt, chown},
};

use bexley_audit::history::{ChainReader, ChainSources};
use bexley_types::{BookGeneration, LogPayload};
use serde_json::json;

use crate::{
    history_support::get_data_path,
    support::{EXECUTABLE, TestCluster, wait_until},
};

fn export_rows(test: &TestCluster, arguments: &str) -> Vec<Vec<String>> {
    test.call(&format!("export {arguments} --output rows.csv"));
    let text = fs::read_to_string(test.get_path("rows.csv")).unwrap();
    text.lines().skip(1).map(|line| line.split(',').map(str::to_owned).collect()).collect()
}

fn join_columns(rows: &[Vec<String>], columns: std::ops::Range<usize>) -> Vec<String> {
    rows.iter().map(|row| row[columns.clone()].join(",")).collect()
}

#[test]
fn exports_withdrawals_and_a_statement_that_adds_up() {
    let test = TestCluster::start("");
    test.place_order(0, "sell", 5);
    test.place_order(1, "buy", 2);
    test.call("proof fill --market 0 --fill-sequence 1 --output fill.json");
    let withdraw = "account withdraw --account 1 --asset 0";
    test.call("account deposit --account 1 --asset 0 --amount 70");
    test.call(&format!("{withdraw} --amount 11 --destination =1+1"));
    test.assert_call_failure(
        &format!("{withdraw} --amount 99000000000 --destination bank"),
        "available",
    );
    test.call("account transfer --account 1 --asset 0 --amount 5 --recipient 2");
    test.call("account lock --account 1 --asset 0 --amount 9");
    test.call("account withdraw --account 2 --asset 0 --amount 13 --destination bank");

    wait_until("the archive has both", || export_rows(&test, "withdrawals").len() == 2);
    let withdrawals = export_rows(&test, "withdrawals");
    assert_eq!(join_columns(&withdrawals, 0..1), ["1", "2"]);
    assert_eq!(join_columns(&withdrawals, 2..6), ["1,0,11,'=1+1", "2,0,13,bank"]);
    let (height, digest) = (&withdrawals[0][1], &withdrawals[0][7]);
    let shown = test.call(&format!("transaction show {digest} --from-height {height}"));
    assert_eq!((&shown["effect"], &shown["payout_sequence"]), (&json!("applied"), &json!(1)));

    let rows = export_rows(&test, "statement --account 1");
    let changes: Vec<_> = rows.iter().filter(|row| row[1] != "opening_balance").cloned().collect();
    assert_eq!(
        join_columns(&changes, 1..4),
        [
            "fill,1,2000",
            "fee,1,-1",
            "fill,0,-200",
            "deposit,0,70",
            "withdrawal,0,-11",
            "transfer,0,-5"
        ]
    );
    let balances = test.call("account show --account 1")["account"]["balances"].clone();
    assert_eq!(balances.as_array().unwrap().len(), 3);
    for balance in balances.as_array().unwrap() {
        let parse_field = |name: &str| balance[name].as_str().unwrap().parse::<i128>().unwrap();
        let asset_rows =
            rows.iter().filter(|row| json!(row[2].parse::<u16>().unwrap()) == balance["asset"]);
        let sum: i128 = asset_rows.map(|row| row[3].parse::<i128>().unwrap()).sum();
        assert_eq!(sum, parse_field("available") + parse_field("locked"), "{balance}");
    }

    let (deposit, transfer) = (&changes[3], &changes[5]);
    let period = export_rows(
        &test,
        &format!("statement --account 1 --from {} --to {}", deposit[5], transfer[5]),
    );
    assert_eq!(period[0][3], changes[2][4], "the opening balance follows the fill");
    assert_eq!(period[3..], changes[3..5]);
    for (arguments, expected) in [
        ("--account 999", "account 999 does not exist"),
        ("--account 1 --from 2999-01-01T00:00Z", "after the newest block"),
        ("--account 1 --to 2999-01-01T00:00Z", "after the newest block"),
    ] {
        test.assert_call_failure(
            &format!("export statement {arguments} --output none.csv"),
            expected,
        );
        assert!(!test.get_path("none.csv").exists());
    }
    check_proofs(&test);
    check_resolutions(&test, &withdrawals);
}

#[test]
fn an_export_to_stdout_contains_only_the_table() {
    let test = TestCluster::start("");
    test.place_order(0, "sell", 5);
    test.buy_and_prove();
    test.call("cluster stop");
    std::os::unix::fs::symlink("/proc/self/fd/1", test.get_path("link")).unwrap();
    for kind in ["withdrawals", "statement --account 1", "fills", "actions"] {
        test.call(&format!("export {kind} --output rows.csv"));
        let expected = fs::read_to_string(test.get_path("rows.csv")).unwrap();
        assert_eq!(
            test.run_text(&format!("export {kind} --output link --directory net")),
            expected
        );
    }
}

#[test]
fn an_export_to_stdout_appends_to_a_file() {
    let test = TestCluster::start("");
    test.place_order(0, "sell", 5);
    test.buy_and_prove();
    test.call("cluster stop");
    std::os::unix::fs::symlink("/proc/self/fd/1", test.get_path("link")).unwrap();
    let (path, mut expected) = (test.get_path("all.csv"), String::from("earlier\n"));
    fs::write(&path, &expected).unwrap();
    for kind in ["withdrawals", "statement --account 1", "fills", "actions"] {
        let arguments = format!("export {kind} --output link --directory net");
        expected += &test.run_text(&arguments);
        let file = fs::File::options().append(true).open(&path).unwrap();
        assert!(test.create_command(&arguments).stdout(file).output().unwrap().status.success());
        assert_eq!(fs::read_to_string(&path).unwrap(), expected, "{kind}");
    }
}

#[test]
fn a_failed_export_keeps_an_earlier_proof() {
    let test = TestCluster::start("");
    test.call("account withdraw --account 2 --asset 0 --amount 13 --destination bank");
    let arguments = "withdrawals --proof-directory proofs";
    wait_until("the archive has it", || export_rows(&test, arguments).len() == 1);
    let script = format!(
        "trap '' XFSZ; ulimit -f 0; exec \"$0\" export {arguments} --output rows.csv --directory net"
    );
    let mut command = std::process::Command::new("sh");
    command.args(["-c", &script, EXECUTABLE]).current_dir(test.get_path(""));
    let output = command.env("HOME", test.get_path("")).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("withdrawal-1.json"), "{output:?}");
    test.call("proof verify proofs/withdrawal-1.json");
    let path = test.get_path("proofs/withdrawal-1.json");
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    // Only root can choose any group.
    let _ = chown(&path, None, Some(4242));
    let group_id = path.metadata().unwrap().gid();
    export_rows(&test, arguments);
    let metadata = path.metadata().unwrap();
    assert_eq!((metadata.mode() & 0o777, metadata.gid()), (0o640, group_id));
}

#[test]
fn an_export_that_cannot_keep_the_owner_of_a_proof_keeps_its_group() {
    let test = TestCluster::start("");
    test.call("account withdraw --account 2 --asset 0 --amount 13 --destination bank");
    let arguments = "withdrawals --proof-directory proofs";
    wait_until("the archive has it", || export_rows(&test, arguments).len() == 1);
    let (directory, path) = (test.get_path("proofs"), test.get_path("proofs/withdrawal-1.json"));
    let own_group_id = path.metadata().unwrap().gid();
    if chown(&path, Some(61_001), None).is_err() {
        return eprintln!("skipped: only root can create the file of another user");
    }
    // A new file gets the directory's group, which the export must replace.
    chown(&directory, None, Some(4242)).unwrap();
    fs::set_permissions(&directory, fs::Permissions::from_mode(0o2770)).unwrap();
    let mut command = std::process::Command::new("setpriv");
    command.args(["--bounding-set=-chown", "--inh-caps=-chown", EXECUTABLE]);
    command.args(format!("export {arguments} --output rows.csv --directory net").split(' '));
    let output =
        command.current_dir(test.get_path("")).env("HOME", test.get_path("")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let metadata = path.metadata().unwrap();
    assert_eq!((metadata.uid(), metadata.gid()), (0, own_group_id));
}

fn check_proofs(test: &TestCluster) {
    let rows = export_rows(test, "withdrawals --after 1 --asset 0 --proof-directory proofs");
    assert_eq!(join_columns(&rows, 0..1), ["2"]);
    assert!(export_rows(test, "withdrawals --asset 1").is_empty());
    test.assert_call_failure("export withdrawals --asset 3 --output none.csv", "3 is not listed");
    assert!(!test.get_path("none.csv").exists());
    let verified = test.call("proof verify proofs/withdrawal-2.json");
    let fields = ["account", "amount", "destination", "payout_sequence", "digest"];
    assert_eq!(json!(fields.map(|name| &verified[name])), json!([2, "13", "bank", 2, rows[0][7]]));
    let text = fs::read_to_string(test.get_path("proofs/withdrawal-2.json")).unwrap();
    for (original, forged, expected) in [
        (r#""ciphertext":""#, r#""ciphertext":"00"#, "transactions_digest"),
        (r#""payout_sequence":2"#, r#""payout_sequence":3"#, "transactions_digest"),
        (r#""transaction_index":"#, r#""transaction_index":9"#, "not a withdrawal"),
        (r#""timestamp":1"#, r#""timestamp":2"#, "invalid finality proof"),
    ] {
        fs::write(test.get_path("forged.json"), text.replace(original, forged)).unwrap();
        test.assert_call_failure("proof verify forged.json", expected);
    }
}

fn check_resolutions(test: &TestCluster, withdrawals: &[Vec<String>]) {
    assert_eq!(join_columns(withdrawals, 8..12), ["1,pending,,", "2,pending,,"]);
    let [first, second] = [0, 1].map(|index| &withdrawals[index][7]);
    let get_balances = || test.call("account show --account 2")["account"]["balances"][0].clone();
    let available: u64 = get_balances()["available"].as_str().unwrap().parse().unwrap();
    let paid = test.call(&format!("withdrawal mark-paid {first} --reference @wire"));
    let refunded = test.call(&format!("withdrawal refund {second} --height {}", withdrawals[1][1]));
    for (action, digest) in [("refund", first), ("mark-paid", second), ("refund", second)] {
        let command = format!("withdrawal {action} {digest} --idempotency-key {action}{digest}");
        test.assert_call_failure(&command, "already paid or refunded");
    }
    let command = format!("withdrawal refund {}", paid["digest"].as_str().unwrap());
    test.assert_call_failure(&command, "is not a withdrawal that took effect");
    test.call("account deposit --account 2 --asset 0 --amount 3 --reference =tx9");
    assert_eq!(get_balances()["available"], (available + 16).to_string());
    let expected = [
        format!("1,paid,{},'@wire", paid["height"]),
        format!("2,refunded,{},", refunded["height"]),
    ];
    wait_until("the archive has both resolutions", || {
        join_columns(&export_rows(test, "withdrawals"), 8..12) == expected
    });
    test.call("audit");
}

#[test]
fn exports_the_blocks_that_a_stopped_archive_lacks() {
    let test = TestCluster::start("--archive-validators 1");
    test.place_order(0, "sell", 5);
    test.buy_and_prove();
    test.call("cluster stop --node validator-0");
    test.buy_and_prove();
    assert_eq!(export_rows(&test, "fills").len(), 2);
}

#[test]
fn names_each_generation_and_omits_none() {
    let test = TestCluster::start("");
    for step in ["admin rotate-matchers --force --drain-period-ms 2000", "audit --rematch"] {
        test.place_order(0, "sell", 1);
        test.buy_and_prove();
        wait_until(step, || test.is_call_successful(step));
    }
    assert_eq!(join_columns(&export_rows(&test, "fills"), 9..10), ["0", "1"]);
    let rows = export_rows(&test, "statement --account 1");
    assert_eq!(join_columns(&rows[3..], 12..13), ["0", "0", "0", "1", "1", "1"]);
    assert_eq!(export_rows(&test, "actions").len(), 4);
}

#[test]
fn refuses_to_export_actions_without_a_closed_generation() {
    let test = TestCluster::start("");
    test.place_order(0, "sell", 1);
    test.buy_and_prove();
    let names = [0, 1, 2, 3].map(|index| format!("matcher-{index}"));
    for name in &names {
        test.call(&format!("cluster stop --node {name}"));
        fs::remove_dir_all(get_data_path(&test, name, "")).unwrap();
    }
    names.iter().for_each(|name| test.start_nodes(Some(name)));
    test.call("admin rotate-matchers --force --drain-period-ms 2000");
    test.place_order(0, "sell", 1);
    test.buy_and_prove();
    test.assert_call_failure("export actions --output rows.csv", "no archive");
    let output = test.create_command("audit --rematch --directory net").output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(report.contains("History: ") && !report.contains("Rematch: "), "{report}");
}

#[test]
fn exports_the_actions_that_only_stopped_members_hold() {
    let test = TestCluster::start("--archive-matchers 1");
    test.call("cluster stop --node matcher-0");
    test.place_order(0, "sell", 1);
    test.call("cluster stop --node matcher-1,matcher-2,matcher-3");
    assert_eq!(export_rows(&test, "actions").len(), 1);
}

#[test]
fn reads_past_a_closed_generation_after_an_archive_has_stopped() {
    let test = TestCluster::start("");
    test.place_order(0, "sell", 1);
    test.call("admin rotate-matchers --force --drain-period-ms 2000");
    test.place_order(0, "sell", 1);
    let mut archives = Vec::new();
    wait_until("every archive is in the new generation", || {
        archives = ChainSources::for_order_log(&test.cluster).unwrap().0.archives;
        archives.iter().all(|it| it.is_serving && it.height > BookGeneration(1).get_anchor_height())
    });
    test.call(&format!("cluster stop --node {}", archives[0].name));
    let last_block = ChainReader::<LogPayload>::open_whole(&archives, "").last().unwrap().unwrap();
    assert_eq!(last_block.block.get_header().height, archives[0].height);
}

/// For a command with `--genesis`, a node that is stopped is like one behind a partition.
#[test]
fn refuses_the_end_of_an_archive_that_may_be_cut_off() {
    let test = TestCluster::start("");
    test.place_order(0, "sell", 1);
    test.buy_and_prove();
    let time_us = test.call("ledger")["timestamp"].as_i64().unwrap();
    let period_end = jiff::Timestamp::from_microsecond(time_us).unwrap();
    let height = test.call("ledger")["height"].as_u64();
    wait_until("the archive has the fill", || {
        test.get_node_status("validator-0")["height"].as_u64() > height
    });
    let export =
        |kind: &str| format!("export {kind} --output /dev/null --genesis net/genesis.json");
    test.call("cluster stop --node matcher-2,matcher-3");
    test.assert_failure(&export("actions"), "cannot establish that order log block");
    test.call("cluster stop --node validator-1,validator-2,validator-3");
    let (test, expected) = (&test, "cannot establish that settlement block");
    std::thread::scope(|scope| {
        for kind in ["fills", "withdrawals", "statement --account 1", "actions"] {
            scope.spawn(move || test.assert_failure(&export(kind), expected));
        }
        scope.spawn(|| test.run_json(&export(&format!("statement --account 1 --to {period_end}"))));
        scope.spawn(|| assert_eq!(test.run_json(&export("fills --allow-stale"))["row_count"], 1));
        let output = test.create_command("audit --genesis net/genesis.json").output().unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        assert!(!output.status.success() && report.contains(expected), "{output:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains("do not answer"), "{output:?}");
    });
    // The stopped validators' disks complete a quorum.
    assert_eq!(export_rows(test, "fills").len(), 1);
}
