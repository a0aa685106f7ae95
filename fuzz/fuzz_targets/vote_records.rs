//! The vote records from which a validator or a matcher restarts.
#![no_main]

use std::sync::LazyLock;

use bexley_fuzz::{cluster::NodeDisk, join_items, scenario::Scenario, split_items};

/// A validator and a matcher, each early in the history and during the rotation.
const RESTARTS: [(usize, u8); 4] = [(0, 5), (5, 5), (0, 22), (5, 22)];

static SCENARIO: LazyLock<Scenario> = LazyLock::new(|| Scenario::new(4));
static DISKS: LazyLock<[NodeDisk; 4]> = LazyLock::new(|| {
    RESTARTS.map(|(node, tick)| SCENARIO.run_cluster(Vec::new(), tick, |_| true).0.copy_disk(node))
});

fn run_input(input: &[u8]) {
    let Some((selector, records)) = input.split_first() else { return };
    let index = usize::from(*selector) % RESTARTS.len();
    let (mut cluster, mut disk) = (SCENARIO.create_cluster(), DISKS[index].clone());
    let (node, first_tick) = RESTARTS[index];
    disk.vote_records = split_items(records).map(Vec::from).collect();
    cluster.replace_disk(node, disk);
    cluster.tick = first_tick;
    if cluster.start_node(node, true).is_ok() {
        for tick in first_tick..first_tick + 10 {
            cluster.tick = tick;
            cluster.poll_nodes();
            cluster.deliver_completions(usize::MAX);
        }
    }
}

fn create_seeds() -> Vec<Vec<u8>> {
    let create_seed = |(disk, selector): (&NodeDisk, u8)| {
        let newest_records = disk.vote_records.rchunks(12).next().unwrap();
        [vec![selector], join_items(newest_records.to_vec())].concat()
    };
    DISKS.iter().zip(0..).map(create_seed).collect()
}

bexley_fuzz::define_target!(run_input, create_seeds);
