//! `cluster start`, `stop` and `status`, and recovery after SIGKILL.

use std::{fs, mem, net::TcpListener, process::Command};

use bexley_cluster::{NodeProcess, Signal};
use serde_json::json;

use crate::{
    history_support::get_data_path,
    support::{TestCluster, Workspace, read_metric, wait_until},
};

#[test]
fn keeps_fills_and_books_after_killing_every_node() {
    let test = TestCluster::generate(Workspace::new(), "");
    assert_eq!(test.call("cluster start")["started"].as_array().unwrap().len(), 8);
    assert_eq!(test.call("cluster start")["started"], json!([]));
    assert_eq!(test.call("cluster status")["matcher_epoch"], 0);
    test.place_order(0, "sell", 5);
    let first_proof = test.buy_and_prove();

    test.call("cluster stop --kill");
    let status = test.get_node_status("matcher-0");
    assert_eq!((&status["state"], &status["pid"]), (&json!("down"), &json!(null)));
    test.call("cluster start");

    let proof = test.call("proof fill --market 0 --fill-sequence 1 --output again.json");
    assert_eq!(proof["block_digest"], first_proof["block_digest"]);
    assert_eq!(test.buy_and_prove()["fill_id"]["fill_sequence"], 2);
    assert_eq!(test.call("market book --market 0")["asks"][0]["quantity_lots"], 3);
    assert_eq!(test.call("cluster stop")["stopped"].as_array().unwrap().len(), 8);
}

#[test]
fn nodes_with_deleted_data_catch_up_and_vote() {
    let test = TestCluster::start("--archive-directory external");
    test.place_order(0, "sell", 5);
    test.call("cluster stop --kill --node validator-1,matcher-1");
    test.buy_and_prove();
    for name in ["validator-1", "matcher-1"] {
        fs::remove_dir_all(test.get_node_status(name)["data_directory"].as_str().unwrap()).unwrap();
        test.call(&format!("cluster start --node {name}"));
        wait_until("the node votes", || {
            let status = test.get_node_status(name);
            status["state"] == "running" && status["is_voting"] == true
        });
        assert_eq!(read_metric(&test, name, "missing_votes_total"), 0.0);
    }
    // Each quorum now needs a recovered node.
    test.call("cluster stop --kill --node validator-2,matcher-2");
    assert_eq!(test.buy_and_prove()["fill_id"]["fill_sequence"], 2);
}

#[test]
fn a_validator_with_deleted_data_downloads_a_compressed_snapshot() {
    const ZSTANDARD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
    let test = TestCluster::start("--archive-validators 1 --checkpoint-interval-ms 600");
    test.place_order(0, "sell", 5);
    test.buy_and_prove();
    let sources = ["validator-1", "validator-2"];
    for name in sources {
        // `settlement_retained_blocks` lags the height, and falls only by pruning.
        let mut previous_count = 0.0;
        wait_until("the node prunes", || {
            let count = read_metric(&test, name, "settlement_retained_blocks");
            count < mem::replace(&mut previous_count, count)
        });
    }
    // Without the archive, no node has the first block. Without a quorum, the snapshots stay.
    test.call("cluster stop --kill --node validator-0,validator-3");
    fs::remove_dir_all(get_data_path(&test, "validator-3", "")).unwrap();
    test.spawn_node("validator-3");
    let directory = test.cluster.get_node_directory(test.cluster.find_node("validator-3").unwrap());
    wait_until("the node installs a snapshot", || {
        let log = fs::read_to_string(directory.join("node.log")).unwrap();
        log.split_once("downloaded a snapshot").is_some_and(|(_, rest)| rest.contains("installing"))
    });
    for name in sources.into_iter().chain(["validator-3"]) {
        let entries = fs::read_dir(get_data_path(&test, name, "snapshots")).unwrap();
        let mut files = entries.filter_map(|entry| fs::read(entry.unwrap().path()).ok());
        let is_compressed = |file: Vec<u8>| file.windows(4).any(|it| it == ZSTANDARD_MAGIC);
        assert!(files.any(is_compressed), "{name} has no compressed snapshot");
    }
    test.spawn_node("validator-0");
    wait_until("the node votes", || test.get_node_status("validator-3")["is_voting"] == true);
    // The quorum now needs the restored state.
    test.call("cluster stop --kill --node validator-2");
    assert_eq!(test.buy_and_prove()["fill_id"]["fill_sequence"], 2);
}

#[test]
fn starts_each_host_separately_and_rotates() {
    let workspace = Workspace::new();
    let hosts = "127.0.0.1 matchers=4\nlocalhost validators=4";
    fs::write(workspace.get_path("hosts"), hosts).unwrap();
    let test = TestCluster::generate(workspace, "--hosts hosts");
    test.call("cluster start --host 127.0.0.1");
    assert_eq!(test.get_node_status("validator-0")["state"], "down");
    test.call("cluster start --host localhost");
    assert_eq!(test.call("cluster start")["started"], json!([]));
    test.place_order(0, "sell", 5);
    test.call("admin rotate-matchers");
    assert_eq!(test.buy_and_prove()["epoch"], 1);
}

#[test]
fn reports_a_startup_error() {
    let test = TestCluster::generate(Workspace::new(), "");
    let address = &test.cluster.find_node("validator-0").unwrap().peer_address;
    let _listener = TcpListener::bind(address).unwrap();
    test.assert_call_failure("cluster start --node validator-0", address);
    fs::write(test.cluster.get_genesis_snapshot_path(), "truncated").unwrap();
    test.assert_call_failure("cluster start --node matcher-0", "matcher-0 exited");
}

#[test]
fn restarts_a_node_that_is_still_exiting() {
    let test = TestCluster::generate(Workspace::new(), "");
    test.call("cluster start --node validator-0");
    let process = NodeProcess::find(&test.get_path("net/nodes/validator-0")).unwrap();
    process.send_signal(Signal::KILL).unwrap();
    assert_eq!(test.call("cluster start --node validator-0")["started"], json!(["validator-0"]));
}

#[test]
fn never_signals_a_recycled_pid() {
    let test = TestCluster::generate(Workspace::new(), "");
    test.call("cluster start --node validator-0");
    let pid = test.get_node_status("validator-0")["pid"].to_string();
    assert_eq!(test.call("cluster stop")["stopped"], json!(["validator-0"]));

    let mut other_process = Command::new("sleep").arg("600").spawn().unwrap();
    let path = test.get_path("net/nodes/validator-0/node.pid");
    let record = fs::read_to_string(&path).unwrap();
    fs::write(&path, record.replacen(&pid, &other_process.id().to_string(), 1)).unwrap();
    let stopped = test.call("cluster stop")["stopped"].clone();
    let exit_status = other_process.try_wait().unwrap();
    other_process.kill().and_then(|()| other_process.wait()).unwrap();
    assert_eq!((stopped, exit_status), (json!([]), None));
}
