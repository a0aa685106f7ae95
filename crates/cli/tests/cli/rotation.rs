//! `admin rotate-matchers`.

use std::{
    io::{BufRead, BufReader},
    process::Stdio,
    time::Duration,
};

use bexley_cluster::operator::wait_for_epoch;
use bexley_terminal::{
    block_on,
    files::{read_json, replace_json_file},
};
use bexley_types::Epoch;
use serde_json::json;

use crate::support::{TestCluster, wait_until};

#[test]
fn rotates_back_and_forth_with_the_same_book() {
    let test = TestCluster::start("--standby-matchers 4");
    test.place_order(0, "sell", 5);
    test.assert_call_failure(
        "admin rotate-matchers --members matcher-0,matcher-1",
        "member_count 2",
    );
    for (epoch, options, first_member) in [
        (1, "", "matcher-4"),
        (2, "", "matcher-0"),
        (3, "--members matcher-2,matcher-3,matcher-4,matcher-5,matcher-6", "matcher-2"),
    ] {
        let report = test.call(&format!("admin rotate-matchers {options}"));
        assert_eq!(
            (&report["matcher_epoch"], &report["members"][0]),
            (&json!(epoch), &json!(first_member))
        );
        let proof = test.buy_and_prove();
        assert_eq!(
            (&proof["epoch"], &proof["fill_id"]["fill_sequence"]),
            (&json!(epoch), &json!(epoch))
        );
    }
    assert_eq!(test.call("cluster status")["matcher_epoch"], 3);
}

#[test]
fn a_disk_is_dispensable_only_once_an_archive_holds_its_blocks() {
    let test = TestCluster::start("--standby-matchers 4 --archive-matchers 1");
    test.call("cluster stop --node matcher-0,matcher-4");
    test.place_order(0, "sell", 5);
    let report =
        test.call("admin rotate-matchers --members matcher-3,matcher-5,matcher-6,matcher-7");
    assert_eq!(report["dispensable_disks"], json!([]));
    let disks = report["required_disks"].as_array().unwrap();
    let answers: Vec<_> = disks.iter().map(|it| it["has_answered"].as_bool().unwrap()).collect();
    assert_eq!((&disks[1]["name"], answers), (&json!("matcher-1"), vec![false, true, true]));
    assert_eq!(disks[0]["unarchived_heights"][0][0], 1);

    test.call("cluster stop --node matcher-1");
    let arguments = "admin check-disks --nodes matcher-1,matcher-2";
    test.assert_call_failure(arguments, "Keep the disk of matcher-2: no other running archive");
    test.assert_call_failure(arguments, "matcher-1: it has not listed its blocks");
    test.start_nodes(Some("matcher-0"));
    // The log keeps growing, so a second call could find the archive behind again.
    let mut stdout = Vec::new();
    wait_until("the archive holds every block", || {
        let mut command = test.create_command(&format!("{arguments} --directory net --json"));
        let output = command.output().unwrap();
        stdout = output.stdout;
        output.status.success()
    });
    let report: serde_json::Value = serde_json::from_slice(&stdout).unwrap();
    assert_eq!(report["dispensable_disks"], json!(["matcher-1", "matcher-2"]));
    test.assert_call_failure("admin check-disks --nodes matcher-0", "Keep the disk of matcher-0");
    test.assert_call_failure("admin check-disks --nodes matcher-1,validator-0", "only matchers");
    assert_eq!(test.call("admin check-disks --nodes validator-3")["required_disks"], json!([]));
}

#[test]
fn a_forced_rotation_lets_receipts_settle_for_a_minute_by_default() {
    let test = TestCluster::start("--standby-matchers 4");
    test.assert_call_failure("admin rotate-matchers --force --timeout-s 10", "is scheduled");
    assert_eq!(test.call("ledger")["epochs"][0]["status"], "draining");
    assert_eq!(test.call("admin rotate-matchers --force")["book_generation"], 1);
}

#[test]
fn forces_a_rotation_after_the_quorum_is_lost() {
    let test = TestCluster::start("--standby-matchers 4");
    test.place_order(0, "sell", 5);
    test.buy_and_prove();
    test.call("cluster stop --kill --node matcher-0,matcher-1");
    let dead_set = "--members matcher-0,matcher-1,matcher-4,matcher-5";
    test.assert_call_failure(&format!("admin rotate-matchers --force {dead_set}"), "do not answer");
    assert_eq!(test.call("ledger")["epochs"][0]["status"], "active");

    assert_eq!(
        test.call("admin rotate-matchers --force --drain-period-ms 500")["book_generation"],
        1
    );
    assert_eq!(test.call("market book --market 0")["asks"], json!([]));
    test.place_order(0, "sell", 5);
    let expected_id = json!({ "book_generation": 1, "market": 0, "fill_sequence": 1 });
    assert_eq!(test.buy_and_prove()["fill_id"], expected_id);
}

#[test]
fn forces_a_rotation_onto_wiped_members_with_prepared_keys() {
    let test = TestCluster::start("--standby-matchers 4 --prepared-epochs 1");
    test.call("cluster stop --kill --node matcher-4,matcher-5,matcher-6");
    for name in ["matcher-4", "matcher-5", "matcher-6"] {
        let node = test.cluster.find_node(name).unwrap();
        std::fs::remove_dir_all(test.cluster.load_node_config(node).unwrap().data_directory)
            .unwrap();
        test.call(&format!("cluster start --node {name}"));
        let log_path = test.cluster.get_node_directory(node).join("node.log");
        wait_until("the key is usable", || {
            std::fs::read_to_string(&log_path).unwrap().contains("the vote log is complete")
        });
    }
    assert_eq!(
        test.call("admin rotate-matchers --force --drain-period-ms 0")["book_generation"],
        1
    );
    test.place_order(0, "sell", 5);
    assert_eq!(test.buy_and_prove()["epoch"], 1);
}

#[test]
fn a_repeated_forced_rotation_keeps_the_books_of_the_interrupted_one() {
    let test = TestCluster::start("--standby-matchers 4");
    let arguments = "admin rotate-matchers --force --drain-period-ms 10000";
    let mut command = test.create_command(&format!("{arguments} --directory net")).spawn().unwrap();
    wait_until("the set is scheduled", || !test.call("ledger")["scheduled_set"].is_null());
    command.kill().unwrap();
    assert!(!command.wait().unwrap().success());
    wait_until("the new set is active", || test.call("ledger")["book_generation"] == 1);
    assert_eq!(test.call(arguments)["book_generation"], 1);
    // Once a command has reported the outcome, the same line starts another rotation.
    assert_eq!(
        test.call("admin rotate-matchers --force --drain-period-ms 0")["book_generation"],
        2
    );
}

/// Returns once the new set trades.
fn start_cluster_with_timed_out_rotation(arguments: &str) -> TestCluster {
    let test = TestCluster::start("--standby-matchers 4");
    test.assert_call_failure(&format!("{arguments} --timeout-s 0"), "epoch 1");
    let nodes =
        [4, 5, 6, 7].map(|index| test.cluster.find_node(&format!("matcher-{index}")).unwrap());
    block_on(wait_for_epoch(&test.cluster, Epoch(1), &nodes, Duration::from_secs(120))).unwrap();
    test
}

#[test]
fn a_repeated_forced_rotation_keeps_the_books_of_one_that_timed_out() {
    let arguments = "admin rotate-matchers --force --drain-period-ms 10000";
    let test = start_cluster_with_timed_out_rotation(arguments);
    assert_eq!(test.call(arguments)["book_generation"], 1);
}

#[test]
fn a_forced_rotation_does_not_report_an_expired_record_as_its_success() {
    let arguments = "admin rotate-matchers --force --drain-period-ms 10000";
    let test = start_cluster_with_timed_out_rotation(arguments);
    let path = test.get_path("net/pending-rotation.json");
    let mut record: serde_json::Value = read_json(&path).unwrap();
    record["recorded_at_us"] = json!(1);
    replace_json_file(&path, &record).unwrap();
    test.assert_call_failure(arguments, "nothing was changed");
    assert_eq!(test.call("ledger")["epochs"][1]["status"], "active");
    assert_eq!(
        test.call("admin rotate-matchers --force --drain-period-ms 0")["book_generation"],
        2
    );
}

#[test]
fn renews_a_schedule_and_stores_the_anchor_while_a_command_runs() {
    let test = TestCluster::start("--standby-matchers 4 --standby-validators 1");
    std::fs::create_dir(test.get_path("bot")).unwrap();
    std::fs::copy(test.get_path("net/genesis.json"), test.get_path("bot/genesis.json")).unwrap();
    test.create_key("bot.key");
    test.call("account deposit --key bot.key --asset 0 --amount 1");
    test.call("account lock --key bot.key --asset 0 --amount 1");
    let renew =
        "order schedule-cancel-all --after-s 4000 --renew --key bot.key --genesis bot/genesis.json";
    let mut process = test.create_command(renew).stdout(Stdio::piped()).spawn().unwrap();
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        BufReader::new(process.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        test.call("admin rotate-matchers --force --drain-period-ms 0");
        wait_until("the new generation has the schedule", || {
            test.call("account show --key bot.key")["trading"]["cancel_all_trigger_at"].is_u64()
        });
        test.call("admin rotate-validators");
        let path = test.get_path("bot").join(test.cluster.open_anchor().path.file_name().unwrap());
        wait_until("the anchor is stored", || path.exists());
    }));
    process.kill().and_then(|()| process.wait()).unwrap();
    outcome.unwrap();
}

#[test]
fn a_forced_closure_restores_the_schedule_of_a_killed_renewal() {
    let test = TestCluster::start("--standby-matchers 4");
    let renew = "order schedule-cancel-all --account 0 --after-s 20 --renew --directory net";
    let mut process = test.create_command(renew).stdout(Stdio::null()).spawn().unwrap();
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        wait_until("the ledger has the setting", || {
            test.call("account show --account 0")["settings"]["cancel_after_closure_us"].is_u64()
        });
    }));
    process.kill().and_then(|()| process.wait()).unwrap();
    outcome.unwrap();

    let rotation = test.call("admin rotate-matchers --force --drain-period-ms 0");
    assert_eq!(rotation["book_generation"], 1);
    let [covered, uncovered] = [0, 1].map(|account| {
        let id = &test.place_order(account, "sell", 5)["client_order_id"];
        format!("order show --account {account} --client-order-id {id}")
    });
    assert_eq!(test.call(&covered)["status"], "resting");
    wait_until("the schedule has fired", || test.call(&covered)["status"] == "cancelled");
    assert_eq!(test.call(&uncovered)["status"], "resting");
}

#[test]
fn a_disk_is_required_unless_the_chain_advances_without_it() {
    let test = TestCluster::start("--archive-validators 1");
    for nodes in ["validator-2,validator-3", "matcher-2,matcher-3"] {
        test.assert_call_failure(&format!("admin check-disks --nodes {nodes}"), "their vote logs");
    }
    // The archive cannot tell whether the others have stopped, or continue without it.
    let nodes = "validator-1,validator-2,validator-3";
    test.call(&format!("cluster stop --node {nodes}"));
    test.assert_call_failure(&format!("admin check-disks --nodes {nodes}"), "check is incomplete");
}

#[test]
fn a_rotation_that_cannot_print_its_report_is_not_repeated() {
    let test = TestCluster::start("--standby-matchers 4 --standby-validators 1");
    for (arguments, field) in [
        ("admin rotate-validators", "validator_epoch"),
        ("admin rotate-matchers --force --drain-period-ms 0", "book_generation"),
    ] {
        let full_device = std::fs::File::create("/dev/full").unwrap();
        let mut command = test.create_command(&format!("{arguments} --directory net"));
        let output = command.stdout(full_device).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("stdout"), "{output:?}");
        assert_eq!(test.call(arguments)[field], 1, "{arguments}");
    }
}

#[test]
fn a_forced_rotation_refuses_a_drain_period_that_cannot_apply() {
    let test = TestCluster::start("--standby-matchers 4");
    let arguments = "admin rotate-matchers --force --timeout-s 0 --drain-period-ms";
    test.assert_call_failure(&format!("{arguments} 600000"), "is scheduled");
    test.assert_call_failure(&format!("{arguments} 0"), "0 cannot apply");
    test.assert_call_failure(&format!("{arguments} 600000"), "is scheduled");
    std::fs::remove_file(test.get_path("net/pending-rotation.json")).unwrap();
    test.assert_call_failure(&format!("{arguments} 0"), "0 cannot apply");
}

#[test]
fn a_forced_rotation_does_not_report_one_with_another_drain_period_as_its_success() {
    let arguments = "admin rotate-matchers --force --drain-period-ms";
    let test = start_cluster_with_timed_out_rotation(&format!("{arguments} 10000"));
    test.assert_call_failure(&format!("{arguments} 0"), "nothing was changed");
    assert_eq!(test.call("ledger")["book_generation"], 1);
}
