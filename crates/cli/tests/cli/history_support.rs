//! What the tests of the local and the S3 history store share.

use std::{fs, io::Write, path::PathBuf};

use bexley_cluster::{NodeFilter, Signal, stop_cluster};

use crate::support::{TestCluster, Workspace, wait_until};

/// Appends `history_table` to each archive's configuration. Fill 1 has settled.
pub fn start_cluster(workspace: Workspace, history_table: &str) -> TestCluster {
    let options = "--standby-matchers 0 --gateways 1 --checkpoint-interval-ms 1000";
    let test = TestCluster::generate(workspace, options);
    for node in test.cluster.manifest.nodes.iter().filter(|node| node.is_archive) {
        let path = test.cluster.get_node_directory(node).join("config.toml");
        let mut file = fs::File::options().append(true).open(path).unwrap();
        file.write_all(history_table.as_bytes()).unwrap();
    }
    test.start_nodes(None);
    test.place_order(0, "sell", 100);
    test.buy_and_prove();
    test
}

pub fn get_data_path(test: &TestCluster, name: &str, file: &str) -> PathBuf {
    let config = test.cluster.load_node_config(test.cluster.find_node(name).unwrap()).unwrap();
    config.data_directory.join(file)
}

/// Returns those of every archive, in the chain that it archives.
pub fn list_sealed_segments(test: &TestCluster) -> Vec<PathBuf> {
    let archives = test.cluster.manifest.nodes.iter().filter(|node| node.is_archive);
    let entries = archives.flat_map(|node| {
        let is_matcher = node.name.starts_with("matcher");
        let directory = if is_matcher { "order_log_blocks" } else { "settlement_blocks" };
        fs::read_dir(get_data_path(test, &node.name, directory)).unwrap()
    });
    let paths = entries.map(|entry| entry.unwrap().path());
    let is_sealed = |path: &PathBuf| {
        !["-open.blocks", ".tmp"].iter().any(|suffix| path.to_str().unwrap().ends_with(suffix))
    };
    paths.filter(is_sealed).collect()
}

/// Kills and starts every node, which seals the open segments.
pub fn restart_cluster(test: &TestCluster) {
    stop_cluster(&test.cluster, &NodeFilter::default(), Signal::KILL).unwrap();
    test.start_nodes(None);
}

pub fn wait_for_moves(test: &TestCluster) {
    wait_until("the sealed segments have moved", || list_sealed_segments(test).is_empty());
}

pub fn move_blocks(test: &TestCluster) {
    restart_cluster(test);
    wait_for_moves(test);
}

/// Reads the first fill through every kind of reader, of `fill_count` fills that have moved.
pub fn check_old_history(test: &TestCluster, fill_count: u64) {
    wait_until("a checkpoint is stored", || test.call("audit")["range_count"] != 1);
    let report = test.call("audit --rematch");
    assert_eq!(report["fill_count"], fill_count, "{report}");
    let report = test.call(&format!("audit --from-height {}", report["height"]));
    assert!(report["fill_count"] == 0 && report["from_height"] != 0, "{report}");
    assert_eq!(test.run_json("audit --genesis net/genesis.json")["fill_count"], fill_count);

    let proof_path = format!("proof-{}.json", rand::random::<u64>());
    let proof =
        test.call(&format!("proof fill --market 0 --fill-sequence 1 --output {proof_path}"));
    let report = test.call(&format!("audit --jobs 1 --from-height {}", proof["height"]));
    assert_eq!(report["fill_count"], fill_count, "{report}");
    let read_statement = |arguments: &str| {
        test.call(&format!("export statement --account 1 {arguments} --output rows.csv"))["closing_balances"].clone()
    };
    let time_us = test.call("ledger")["timestamp"].as_i64().unwrap();
    let period = format!("--from {}", jiff::Timestamp::from_microsecond(time_us).unwrap());
    assert_eq!(read_statement(&period), read_statement(""));

    test.call("cluster stop --node gateway-0");
    fs::remove_dir_all(get_data_path(test, "gateway-0", "")).unwrap();
    test.start_nodes(Some("gateway-0"));
    let url =
        format!("{}/v1/fills/0-0-1", test.get_node_status("gateway-0")["url"].as_str().unwrap());
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    wait_until("the new index has the fill", || agent.get(&url).call().is_ok());
}
