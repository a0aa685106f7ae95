//! Archives whose old blocks have moved to the default history store.

use std::fs;

use bexley_audit::history::{ChainReader, Freshness, find_holes, list_settlement_archives};
use bexley_types::{BlockHeight, ReceiptBatch};

use crate::{
    history_support::{check_old_history, get_data_path, move_blocks, start_cluster},
    support::{TestCluster, Workspace, wait_until},
};

#[test]
fn archives_serve_and_audit_blocks_that_have_moved() {
    let test = start_cluster(Workspace::new(), "");
    move_blocks(&test);
    test.buy_and_prove();
    move_blocks(&test);
    check_old_history(&test, 2);
    test.call("cluster stop");
    assert_eq!(test.call("audit --rematch")["fill_count"], 2);
}

#[test]
fn finds_no_hole_where_blocks_have_moved_since_the_archives_were_listed() {
    let test = start_cluster(Workspace::new(), "");
    test.call("cluster stop");
    let archives = list_settlement_archives(&test.cluster, Freshness::Current).unwrap();
    move_blocks(&test);
    assert_eq!(find_holes::<ReceiptBatch>(&archives, BlockHeight(0), archives[0].height), [""; 0]);
}

/// The end of a read can be the height of a member, which has pruned that block by then.
#[test]
fn reads_a_block_that_the_archives_got_after_they_were_listed() {
    let test = start_cluster(Workspace::new(), "");
    let archives = list_settlement_archives(&test.cluster, Freshness::Current).unwrap();
    test.buy_and_prove();
    let end_height = list_settlement_archives(&test.cluster, Freshness::Current).unwrap()[0].height;
    assert!(end_height > archives[0].height);
    let blocks = ChainReader::<ReceiptBatch>::open_range(&archives, BlockHeight(0), end_height);
    assert_eq!(blocks.last().unwrap().unwrap().block.get_header().height, end_height);
}

#[test]
fn audit_reports_a_store_that_is_unreadable_or_only_cached() {
    let test = start_cluster(Workspace::new(), "");
    move_blocks(&test);
    // Each archive now has its objects in memory.
    test.run_json("audit --genesis net/genesis.json");
    // Reads below a file fail with ENOTDIR, which does not show that an object is absent.
    let path = get_data_path(&test, "validator-1", "history");
    fs::rename(&path, test.get_path("removed")).unwrap();
    fs::write(&path, "").unwrap();
    let output = test.create_command("audit --directory net").output().unwrap();
    assert!(
        String::from_utf8_lossy(&output.stdout).contains("History: validator-1 "),
        "{output:?}"
    );
}

#[test]
fn a_disk_is_required_if_the_other_archive_lists_blocks_that_it_has_lost() {
    let test = TestCluster::start("--archive-validators 2 --checkpoint-interval-ms 1000");
    test.place_order(0, "sell", 1);
    test.buy_and_prove();
    move_blocks(&test);
    let arguments = "admin check-disks --nodes validator-1";
    wait_until("the other archive has every block", || test.is_call_successful(arguments));
    // Reads now fail with ENOTDIR, so the archive neither unlists nor fetches those blocks.
    let path = get_data_path(&test, "validator-0", "history");
    fs::rename(&path, test.get_path("removed")).unwrap();
    fs::write(&path, "").unwrap();
    test.assert_call_failure(arguments, "no other running archive has supplied heights 1 to");
}

/// The archive has the blocks in its cache, and the command cannot read its store.
#[test]
fn a_disk_is_required_if_an_archive_on_another_host_has_just_lost_its_store() {
    let test = TestCluster::start("--archive-validators 2 --checkpoint-interval-ms 1000");
    test.place_order(0, "sell", 1);
    test.buy_and_prove();
    move_blocks(&test);
    let path = get_data_path(&test, "validator-0", "history");
    fs::remove_file(test.get_path("net/nodes/validator-0/config.toml")).unwrap();
    let arguments = "admin check-disks --nodes validator-1";
    wait_until("the other archive has every block", || test.is_call_successful(arguments));
    fs::rename(&path, test.get_path("removed")).unwrap();
    fs::write(&path, "").unwrap();
    test.assert_call_failure(arguments, "no other running archive has supplied heights 1 to");
}
