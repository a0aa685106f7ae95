//! Damage to an archive's blocks.

use std::{fs, os::unix::fs::FileExt};

use bexley_client::NodeConnection;
use bexley_terminal::block_on;

use crate::support::{TestCluster, wait_until};

/// Overwrites a byte of block 1, which follows the segment's header and its own.
fn damage_first_block(test: &TestCluster, name: &str, log_directory: &str) {
    let config = test.cluster.load_node_config(test.cluster.find_node(name).unwrap()).unwrap();
    let entries = fs::read_dir(config.data_directory.join(log_directory)).unwrap();
    let path = entries.map(|entry| entry.unwrap().path()).min().unwrap();
    fs::File::options().write(true).open(path).unwrap().write_all_at(b"damage", 70).unwrap();
}

#[test]
fn audit_reports_a_hole_and_the_running_archive_repairs_it() {
    let test = TestCluster::start("--standby-matchers 0");
    test.place_order(0, "sell", 5);
    test.buy_and_prove();
    let run_audit = || test.create_command("audit --rematch --directory net").output().unwrap();
    for (name, log_directory, tier) in [
        ("validator-1", "settlement_blocks", "Settlement"),
        ("matcher-1", "order_log_blocks", "OrderLog"),
    ] {
        damage_first_block(&test, name, log_directory);
        let output = run_audit();
        let report = String::from_utf8_lossy(&output.stdout);
        assert!(report.contains(&format!("History: {name} lacks {tier} block 1\n")), "{report}");
        assert!(!output.status.success());
        wait_until("the archive has repaired the block", || run_audit().status.success());
    }
    test.call("cluster stop");
    test.call("audit --rematch");
    damage_first_block(&test, "validator-2", "settlement_blocks");
    assert!(String::from_utf8_lossy(&run_audit().stderr).contains("validator-2 lacks"));
}

#[test]
fn audit_checks_the_archives_of_a_halted_chain_although_they_are_not_ready() {
    let test = TestCluster::start("--standby-matchers 0");
    test.place_order(0, "sell", 5);
    test.buy_and_prove();
    // No other validator can repair the block.
    test.call("cluster stop --node validator-0 --node validator-2 --node validator-3");
    let endpoint = test.cluster.find_node("validator-1").unwrap().get_endpoint();
    wait_until("validator-1 is not ready", || {
        let connect =
            || NodeConnection::open(endpoint.clone(), test.cluster.genesis.compute_chain_id());
        block_on(async { Ok(connect().get_status().await?) }).is_ok_and(|it| !it.is_ready)
    });
    damage_first_block(&test, "validator-1", "settlement_blocks");
    let output = test.create_command("audit --directory net").output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(report.contains("History: validator-1 lacks Settlement block 1\n"), "{output:?}");
}
