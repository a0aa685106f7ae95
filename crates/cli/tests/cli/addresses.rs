//! Nodes move to other addresses, with no change but to their own configuration.

use std::fs;

use bexley_client::{get_wall_time, sign_request};
use bexley_cluster::reserve_ports;
use bexley_crypto::{CryptoProvider, NativeCrypto, derive_test_seed};
use bexley_types::*;
use serde_json::{Value, json};

use crate::{
    gateway::call_gateway,
    support::{TestCluster, Workspace, wait_until},
};

fn read_anchor(test: &TestCluster) -> Option<Value> {
    let text = fs::read_to_string(test.cluster.open_anchor().path).ok()?;
    Some(serde_json::from_str(&text).unwrap())
}

fn move_nodes(test: &mut TestCluster, names: &[String], first_port: u16) {
    for name in names {
        test.call(&format!("cluster stop --node {name}"));
    }
    for (name, port) in names.iter().zip((first_port..).step_by(2)) {
        let node = test.cluster.find_node(name).unwrap();
        let mut config = test.cluster.load_node_config(node).unwrap();
        config.peer_listen_address.set_port(port);
        config.client_listen_address.set_port(port + 1);
        fs::write(test.cluster.get_config_path(node), config.render_toml().unwrap()).unwrap();
        // Only `cluster start` and `cluster status` read this address.
        let node = test.cluster.manifest.nodes.iter_mut().find(|node| node.name == *name).unwrap();
        node.client_address = config.client_listen_address.to_string();
    }
}

#[test]
fn every_member_moves_without_governance_and_an_old_anchor_expires() {
    let (mut test, ports) = (TestCluster::start(""), reserve_ports(8).unwrap());
    let list_names = |indexes: &[u16]| -> Vec<_> {
        indexes.iter().flat_map(|i| [format!("validator-{i}"), format!("matcher-{i}")]).collect()
    };
    test.place_order(0, "sell", 5);
    // Three of four move at once, so neither chain has a quorum until the records have spread.
    for (indexes, port_offset, record_count) in [(&[0, 1, 2][..], 0, 6), (&[3], 12, 8)] {
        let names = list_names(indexes);
        move_nodes(&mut test, &names, ports.base_port + port_offset);
        names.iter().for_each(|name| test.start_nodes(Some(name)));
        wait_until("a client has every record", || {
            test.is_call_successful("ledger")
                && read_anchor(&test).is_some_and(|anchor| {
                    anchor["address_records"].as_array().unwrap().len() == record_count
                })
        });
        test.buy_and_prove();
    }
    // No address of genesis works any more, so the nodes need their stored records.
    test.call("cluster stop");
    list_names(&[0, 1, 2, 3]).iter().for_each(|name| test.start_nodes(Some(name)));
    test.buy_and_prove();

    let anchor_path = test.cluster.open_anchor().path;
    let copy_path = test.get_path(anchor_path.file_name().unwrap().to_str().unwrap());
    fs::copy(test.get_path("net/genesis.json"), test.get_path("genesis.json")).unwrap();
    fs::copy(test.get_path("net/genesis.snapshot"), test.get_path("genesis.snapshot")).unwrap();
    let mut anchor = read_anchor(&test).unwrap();
    let verified_at: u64 =
        serde_json::from_value::<Timestamp>(anchor["verified_at"].take()).unwrap().0;
    anchor["verified_at"] = json!(Timestamp(verified_at - 31 * 86_400_000_000));
    fs::write(copy_path, anchor.to_string()).unwrap();
    test.assert_failure("ledger --genesis genesis.json", "the anchor is 31 days old");
    test.run_json("ledger --genesis genesis.json --max-anchor-age-days 32");
    let audit = test.run_json("audit --rematch --genesis genesis.json");
    assert_eq!((&audit["fill_count"], &audit["validator_count"]), (&json!(3), &json!(4)));
}

#[test]
fn an_archive_moves_after_it_has_left_the_matchers() {
    let (mut test, ports) = (TestCluster::start("--standby-matchers 4"), reserve_ports(1).unwrap());
    test.call("admin rotate-matchers");
    let names = ["matcher-0".to_owned()];
    move_nodes(&mut test, &names, ports.base_port);
    test.start_nodes(Some(&names[0]));
    wait_until("a client has the archive's record", || {
        test.is_call_successful("ledger")
            && read_anchor(&test)
                .is_some_and(|anchor| anchor["address_records"].as_array().unwrap().len() == 1)
    });
}

#[test]
fn an_empty_gateway_relays_to_the_addresses_that_its_follower_learns() {
    let (mut test, ports) =
        (TestCluster::generate(Workspace::new(), "--gateways 1"), reserve_ports(4).unwrap());
    let mut manifest_nodes = test.cluster.manifest.nodes.clone();
    let (gateway, members) = manifest_nodes.split_last_mut().unwrap();
    // The peer addresses of genesis stay valid, so only the gateway's client needs the records.
    for (node, port) in members.iter_mut().zip(ports.base_port..) {
        let mut config = test.cluster.load_node_config(node).unwrap();
        config.client_listen_address.set_port(port);
        fs::write(test.cluster.get_config_path(node), config.render_toml().unwrap()).unwrap();
        node.client_address = config.client_listen_address.to_string();
    }
    let directory = test.cluster.get_config_path(gateway).parent().unwrap().to_owned();
    test.cluster.manifest.nodes = manifest_nodes;
    let log_path = directory.join("node.log");
    let read_log = || fs::read_to_string(&log_path).unwrap();
    test.start_nodes(Some("gateway-0"));
    wait_until("the gateway listens", || read_log().contains("the gateway is listening"));
    test.cluster.manifest.nodes.iter().for_each(|node| test.start_nodes(Some(&node.name)));
    let seed = derive_test_seed(test.cluster.manifest.account_seed, AccountId(0));
    let signer = NativeCrypto.create_ed25519_signer(&seed);
    let chain_id = test.cluster.genesis.compute_chain_id();
    wait_until("the gateway relays a cancel", || {
        let request = Request {
            book_generation: BookGeneration(0),
            account: AccountId(0),
            public_key: signer.get_public_key(),
            request_id: 0,
            expires_at: get_wall_time().add_us(10 * SECOND_US),
            actions: vec![Action::CancelAll { market: None }],
        };
        let signed = encode_value(&sign_request(&*signer, &chain_id, request));
        call_gateway(&test, "requests", Some(signed))["results"].is_array()
    });
    let log = read_log();
    let (_, later_log) = log.rsplit_once("a node announces its addresses").unwrap();
    assert!(!later_log.contains("cannot connect to the cluster"), "it waited for the timeout");
}
