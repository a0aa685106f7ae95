//! Validators join and leave a generated cluster while it trades.

use std::fs;

use bexley_terminal::files::{read_json, replace_json_file};
use serde_json::json;

use crate::{
    gateway::call_gateway,
    support::{TestCluster, wait_until},
};

fn list_voters(test: &TestCluster) -> Vec<String> {
    let status = test.call("cluster status");
    let nodes = status["nodes"].as_array().unwrap().iter();
    let voters = nodes.filter(|node| node["role"] == "validator" && node["is_voting"] == true);
    voters.map(|node| node["name"].as_str().unwrap()["validator-".len()..].to_owned()).collect()
}

fn has_key(test: &TestCluster, index: u32, epoch: u32) -> bool {
    test.get_path(&format!("net/nodes/validator-{index}/keys/epoch-{epoch}.key")).exists()
}

fn copy_genesis(test: &TestCluster, directory: &str) -> String {
    fs::create_dir(test.get_path(directory)).unwrap();
    let path = format!("{directory}/genesis.json");
    fs::copy(test.get_path("net/genesis.json"), test.get_path(&path)).unwrap();
    format!("--genesis {path}")
}

#[test]
fn replaces_every_validator_and_keeps_all_proofs_valid() {
    let test =
        TestCluster::start("--standby-validators 4 --gateways 1 --checkpoint-interval-ms 600");
    test.place_order(0, "sell", 5);
    test.buy_and_prove();
    test.call("proof fill --market 0 --fill-sequence 1 --output old.json");
    assert_eq!(test.call("admin rotate-validators")["validator_epoch"], 1);
    assert_eq!(test.call("cluster status")["validator_epoch"], 1);
    wait_until("only the new set votes", || list_voters(&test) == ["4", "5", "6", "7"]);
    wait_until("the old set has erased its keys", || (0..4).all(|index| !has_key(&test, index, 0)));
    assert!((4..8).all(|index| has_key(&test, index, 1)));
    for index in 0..4 {
        test.call(&format!("cluster stop --node validator-{index}"));
    }
    assert_eq!(test.buy_and_prove()["validator_epoch"], 1);
    test.call("account transfer --account 0 --recipient 1 --asset 0 --amount 1");
    let node_key = test.cluster.find_node("validator-4").unwrap().node_key;
    assert_eq!(call_gateway(&test, "validators", None)[0]["node_key"], json!(node_key));

    let stranger = copy_genesis(&test, "stranger");
    test.run_json(&format!("proof fill --market 0 --fill-sequence 2 --output new.json {stranger}"));
    for name in ["matcher-3", "validator-7"] {
        test.call(&format!("cluster stop --node {name}"));
        fs::remove_dir_all(test.get_path(&format!("net/nodes/{name}/data"))).unwrap();
        test.start_nodes(Some(name));
        wait_until("the node votes again", || test.get_node_status(name)["is_voting"] == true);
    }
    test.call("cluster stop");
    let offline = copy_genesis(&test, "offline");
    for (name, epoch) in [("old", 0), ("new", 1)] {
        for chain in [&offline, "--directory net"] {
            let proof = test.run_json(&format!("proof verify {name}.json {chain}"));
            assert_eq!(proof["validator_epoch"], epoch);
        }
    }
    fs::remove_dir_all(test.get_path("net/nodes/validator-0/data")).unwrap();
    test.start_nodes(None);
    test.buy_and_prove();
    assert_eq!(test.call("audit --rematch")["fill_count"], 3);
}

#[test]
fn grows_and_shrinks_the_set_and_replaces_a_stuck_change() {
    let test = TestCluster::start("--standby-validators 3");
    test.assert_call_failure("admin rotate-validators --remove validator-0", "would not be 4 to");
    for name in ["validator-5", "validator-6"] {
        test.call(&format!("cluster stop --node {name}"));
    }
    test.assert_call_failure("admin rotate-validators --timeout-s 1", "of the 3 required members");
    test.call("admin rotate-validators --add validator-4,validator-1");
    wait_until("five validators vote", || list_voters(&test) == ["0", "1", "2", "3", "4"]);
    wait_until("the replaced key is erased", || !has_key(&test, 1, 0));
    assert!(has_key(&test, 1, 1) && has_key(&test, 0, 0));
    assert_eq!(test.call("admin rotate-validators --remove validator-2")["validator_epoch"], 2);
    wait_until("four validators vote", || list_voters(&test) == ["0", "1", "3", "4"]);
    test.place_order(0, "sell", 1);
    assert_eq!(test.buy_and_prove()["validator_epoch"], 2);
}

#[test]
fn a_repetition_reports_the_change_that_began_after_a_timeout() {
    let test = TestCluster::start("--standby-validators 4");
    let time_out_rotation = |joining_indexes: [u32; 2], epoch: u32| {
        let names = joining_indexes.map(|index| format!("validator-{index}"));
        test.call(&format!("cluster stop --node {}", names.join(",")));
        test.assert_call_failure("admin rotate-validators --timeout-s 0", "required members");
        names.iter().for_each(|name| test.start_nodes(Some(name)));
        wait_until("the epoch begins", || {
            test.call("ledger");
            let anchor = fs::read_to_string(test.cluster.open_anchor().path).unwrap_or("{}".into());
            let anchor: serde_json::Value = serde_json::from_str(&anchor).unwrap();
            anchor["handovers"].as_array().is_some_and(|it| it.len() == epoch as usize)
        });
    };
    time_out_rotation([4, 5], 1);
    let report = test.call("admin rotate-validators");
    assert_eq!(
        (&report["validator_epoch"], &report["added"][0]),
        (&json!(1), &json!("validator-4"))
    );
    // Neither a reported change nor an expired record replaces a new change.
    time_out_rotation([0, 1], 2);
    let path = test.get_path("net/pending-validator-rotation.json");
    let mut record: serde_json::Value = read_json(&path).unwrap();
    record["recorded_at_us"] = json!(1);
    replace_json_file(&path, &record).unwrap();
    assert_eq!(test.call("admin rotate-validators")["validator_epoch"], 3);
}

#[test]
fn succeeds_although_an_overlapping_run_has_removed_its_record() {
    let test = TestCluster::start("--standby-validators 2");
    test.call("cluster stop --node validator-4,validator-5");
    let mut command =
        test.create_command("admin rotate-validators --timeout-s 180 --directory net");
    let mut process = command.spawn().unwrap();
    let path = test.get_path("net/pending-validator-rotation.json");
    wait_until("the record is removed", || fs::remove_file(&path).is_ok());
    ["validator-4", "validator-5"].iter().for_each(|name| test.start_nodes(Some(name)));
    assert!(process.wait().unwrap().success());
}
