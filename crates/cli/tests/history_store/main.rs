//! A cluster whose archives use a real S3 server, which fails in several ways. It needs `minio` on
//! the `PATH`, so `cargo test` runs it only with `--test history_store`.

#[path = "../cli/history_support.rs"]
mod history_support;
mod server;
#[allow(dead_code, reason = "the other test binary uses the rest")]
#[path = "../cli/support.rs"]
mod support;

use std::fs;

use history_support::*;
use rustix::process::Signal;
use server::Server;
use support::{TestCluster, Workspace, read_metric, wait_until};

/// One of each chain.
const ARCHIVES: [&str; 2] = ["validator-0", "matcher-0"];

fn get_prefix(test: &TestCluster, name: &str) -> String {
    let node_key = test.cluster.find_node(name).unwrap().node_key;
    format!("{}/{node_key}", test.cluster.genesis.compute_chain_id())
}

#[test]
fn trades_and_keeps_its_blocks_while_the_server_is_down_or_paused() {
    let mut server = Server::start();
    let test = start_cluster(Workspace::new(), &server.format_history_table());
    move_blocks(&test);

    server.kill_process();
    restart_cluster(&test);
    let segments = list_sealed_segments(&test);
    for name in ARCHIVES {
        wait_until("two rounds failed", || {
            read_metric(&test, name, "history_failures_total") > 1.0
        });
    }
    test.buy_and_prove();
    test.assert_call_failure("export fills --output fills.csv", "the history store did not supply");
    assert!(!segments.is_empty() && segments.iter().all(|path| path.exists()));
    server.start_process();
    wait_for_moves(&test);

    server.send_signal(Signal::STOP);
    // The nodes stop although their requests hang.
    for _ in 0..2 {
        test.call("cluster stop");
        test.start_nodes(None);
    }
    let segments = list_sealed_segments(&test);
    test.buy_and_prove();
    assert!(!segments.is_empty() && segments.iter().all(|path| path.exists()));
    server.send_signal(Signal::CONT);
    move_blocks(&test);
    check_old_history(&test, 3);
}

#[test]
fn repairs_damaged_objects_and_refills_an_empty_disk_from_the_listing() {
    let mut server = Server::start();
    let test = start_cluster(Workspace::new(), &server.format_history_table());
    move_blocks(&test);
    test.buy_and_prove();
    move_blocks(&test);

    // MinIO keeps a small object inside this file. One becomes other valid bytes, and one fails the
    // server's own checksum.
    server.kill_process();
    let list_files = |name, tier| {
        let objects = server.list_objects(&format!("{}/{tier}", get_prefix(&test, name)));
        Vec::from_iter(objects.iter().map(|object| object.join("xl.meta")))
    };
    let (settlement, order_log) =
        (list_files("validator-0", "settlement"), list_files("matcher-0", "order_log"));
    fs::copy(&settlement[1], &settlement[0]).unwrap();
    let mut bytes = fs::read(&order_log[0]).unwrap();
    let offset = bytes.len() - 20;
    bytes[offset] ^= 1;
    fs::write(&order_log[0], bytes).unwrap();
    server.start_process();
    restart_cluster(&test);
    for name in ARCHIVES {
        wait_until("the archive has fetched the blocks again", || {
            test.is_call_successful("audit --rematch")
                && read_metric(&test, name, "inserted_blocks_total") > 0.0
        });
    }
    wait_for_moves(&test);

    test.call("cluster stop --node validator-0");
    let read_catalog =
        || fs::read_to_string(get_data_path(&test, "validator-0", "history.catalog"));
    let last_name = read_catalog().unwrap().lines().max().unwrap().to_owned();
    fs::remove_dir_all(get_data_path(&test, "validator-0", "")).unwrap();
    test.start_nodes(Some("validator-0"));
    wait_until("it lists its objects", || read_catalog().is_ok_and(|it| it.contains(&last_name)));
    wait_until("it has every block", || test.is_call_successful("audit"));
    check_old_history(&test, 2);

    let node_key = test.cluster.find_node("validator-1").unwrap().node_key;
    let text = format!("node_key = \"{node_key}\"{}", server.format_history_table());
    fs::write(test.get_path("store.toml"), text).unwrap();
    let report = test.run_json("audit --genesis net/genesis.json --history-store store.toml");
    assert!(report["fill_count"] == 2 && report["range_count"] != 1, "{report}");
}
