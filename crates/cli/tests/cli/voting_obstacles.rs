//! A member that does not vote names the cause in `/health`, its metrics and its log.

use std::fs;

use serde_json::Value;

use crate::support::{TestCluster, Workspace, read_metric, wait_until};

/// Returns the null value while the node does not answer.
fn read_cause(test: &TestCluster, name: &str) -> Value {
    let address = &test.cluster.find_node(name).unwrap().metrics_address;
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build();
    let Ok(response) = config.new_agent().get(format!("http://{address}/health")).call() else {
        return Value::Null;
    };
    let health: Value =
        serde_json::from_str(&response.into_body().read_to_string().unwrap()).unwrap();
    health["voting_obstacle"]["cause"].clone()
}

fn wait_for_cause(test: &TestCluster, name: &str, cause: &str) {
    wait_until(&format!("{name} reports {cause}"), || read_cause(test, name) == cause);
    assert_eq!(read_metric(test, name, &format!("voting_obstacle{{cause=\"{cause}\"}}")), 1.0);
    let directory = test.cluster.get_node_directory(test.cluster.find_node(name).unwrap());
    wait_until(&format!("{name} logs {cause}"), || {
        fs::read_to_string(directory.join("node.log")).unwrap().contains(cause)
    });
}

#[test]
fn a_member_without_its_key_names_that_cause_until_the_key_returns() {
    let test = TestCluster::start("");
    for name in ["validator-3", "matcher-3"] {
        test.call(&format!("cluster stop --node {name}"));
        let path = test.cluster.directory.join(format!("nodes/{name}/keys/epoch-0.key"));
        fs::rename(&path, path.with_extension("moved")).unwrap();
        test.spawn_node(name);
        wait_for_cause(&test, name, "missing_key");
        fs::rename(path.with_extension("moved"), &path).unwrap();
        wait_until("the member votes", || test.get_node_status(name)["is_voting"] == true);
        assert_eq!(read_cause(&test, name), Value::Null);
    }
}

#[test]
fn a_new_network_that_cannot_start_names_each_members_cause() {
    let test = TestCluster::generate(Workspace::new(), "");
    for name in ["validator-0", "matcher-0"] {
        fs::remove_dir_all(test.cluster.directory.join(format!("nodes/{name}/data"))).unwrap();
        test.spawn_node(name);
    }
    test.spawn_node("validator-1");
    wait_for_cause(&test, "validator-0", "incomplete_vote_log");
    wait_for_cause(&test, "matcher-0", "incomplete_vote_log");
    wait_for_cause(&test, "validator-1", "awaiting_quorum");
}
