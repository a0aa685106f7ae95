use clap::{Args, Command, FromArgMatches};

use super::*;

/// Returns each node's `snapshot_stride` and `snapshot_phase`, for settlement and the order log.
fn plan_schedules(arguments: &str) -> Vec<[(u64, u64); 2]> {
    let arguments = format!("init --directory net --base-port 5000 {arguments}");
    let matches =
        InitOptions::augment_args(Command::new("init")).get_matches_from(arguments.split(' '));
    let nodes = plan_nodes(&InitOptions::from_arg_matches(&matches).unwrap()).unwrap();
    let shared = SharedSettings::new("chain", &[], BlockIntervals::default());
    let get_schedules = |node: &NodeLayout| {
        let config = node.create_config(&shared).to_replica_config();
        [config.settlement, config.order_log].map(|it| (it.snapshot_stride, it.snapshot_phase))
    };
    nodes.iter().map(get_schedules).collect()
}

#[test]
fn staggers_large_snapshots_on_a_shared_disk() {
    let schedules = plan_schedules("--matchers 12 --validators 16 --gateways 1 --accounts 2000000");
    let (matchers, validators) = (&schedules[..12], &schedules[12..28]);
    for (nodes, chain_index) in [(validators, 0), (matchers, 0), (&matchers[3..], 1)] {
        for phase in 0..4 {
            assert!(nodes.iter().filter(|node| node[chain_index] == (4, phase)).count() >= 2);
        }
    }
    assert!(matchers[..3].iter().all(|archive| archive[1] == (1, 0)));
    assert_eq!(schedules[28], [(1, 0); 2], "the gateway stores every checkpoint");
}

#[test]
fn lowers_the_stride_to_keep_two_nodes_per_phase() {
    let schedules = plan_schedules("--matchers 4 --validators 4 --gateways 0 --accounts 2000000");
    assert_eq!(schedules, [[(2, 0), (1, 0)], [(2, 1), (1, 0)]].repeat(4));
}

#[test]
fn keeps_the_defaults_below_the_size_thresholds() {
    for arguments in [
        "--matchers 12 --validators 1000 --accounts 50000",
        "--matchers 4 --validators 4 --accounts 1000000",
    ] {
        assert!(plan_schedules(arguments).iter().all(|node| *node == [(1, 0); 2]), "{arguments}");
    }
}

#[test]
fn keeps_the_defaults_where_matchers_have_their_own_disks() {
    for (matcher_count, validator_count) in [(0, 16), (1, 0)] {
        assert!(
            !NodeCounts { matcher_count, validator_count }.needs_staggered_snapshots(2_000_000)
        );
    }
}

#[test]
fn requires_no_more_archives_than_a_small_cluster_has() {
    let create_entry = |(role, is_archive)| NodeEntry {
        name: String::new(),
        role,
        host: String::new(),
        region: None,
        node_key: bexley_types::NodeKey::ZERO,
        peer_address: String::new(),
        client_address: String::new(),
        announced_address: None,
        metrics_address: String::new(),
        is_archive,
        url: None,
    };
    let mut nodes = vec![(NodeRole::Validator, true); 4];
    nodes.extend([(NodeRole::Matcher, true), (NodeRole::Matcher, false)]);
    let nodes: Vec<_> = nodes.into_iter().map(create_entry).collect();
    let shared = SharedSettings::new("chain", &nodes, BlockIntervals::default());
    assert_eq!(shared.settlement.required_archive_count, 3);
    assert_eq!(shared.order_log.required_archive_count, 1);
}
