//! Restarts under `bench` load: the rolling restart of `docs/operations.md`, and a crash.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    thread,
    time::Duration,
};

use serde_json::json;

use crate::{
    examples::{ROLLING_RESTART, run_script},
    support::{TestCluster, Workspace, wait_until},
};

/// `bench` cannot end early, so the load is one segment after another until the restart is done.
const SEGMENT_US: u64 = 20_000_000;

/// Writes the rows of `trace.csv` in segment `index` to `segment.csv`, and returns their count.
fn write_segment(workspace: &Workspace, index: u64) -> usize {
    let trace = fs::read_to_string(workspace.get_path("trace.csv")).unwrap();
    let (header, rows) = trace.split_once('\n').unwrap();
    let select_row = |row: &str| {
        let (time_us, fields) = row.split_once(',').unwrap();
        let time_us: u64 = time_us.parse().unwrap();
        (time_us / SEGMENT_US == index).then(|| format!("{},{fields}\n", time_us % SEGMENT_US))
    };
    let rows: Vec<_> = rows.lines().filter_map(select_row).collect();
    fs::write(workspace.get_path("segment.csv"), format!("{header}\n{}", rows.concat())).unwrap();
    rows.len()
}

/// Returns the count of settled fills.
fn replay_segment(test: &TestCluster, index: u64) -> u64 {
    let row_count = write_segment(test, index);
    let bench = test.call("bench --trace segment.csv --timeout-seconds 50");
    assert_eq!(bench["acked_count"], row_count, "{bench}");
    for field in ["refused_count", "timeout_count", "invalid_count", "final_miss_count"] {
        assert_eq!(bench[field], 0, "{field}: {bench}");
    }
    assert_eq!(bench["error_counts"], json!({}));
    bench["fill_count"].as_u64().unwrap()
}

fn start_cluster(options: &str) -> TestCluster {
    let workspace = Workspace::new();
    workspace.run_json(
        "workload generate --profile fill-heavy --rate 200 --seconds 600 --accounts 4 --markets 2 \
         --output trace.csv",
    );
    TestCluster::start_in(workspace, &format!("--trace trace.csv {options}"))
}

/// Requires that no order fails during `restart_nodes`, and that the audit finds every fill.
fn run_under_load(test: &TestCluster, restart_nodes: impl FnOnce() + Send) {
    let fill_count: u64 = thread::scope(|scope| {
        let restart = scope.spawn(restart_nodes);
        let indexes = (0..).take_while(|_| !restart.is_finished());
        indexes.map(|index| replay_segment(test, index)).sum()
    });
    let audit = test.call("audit --rematch");
    assert_eq!((&audit["passed"], &audit["fill_count"]), (&json!(true), &json!(fill_count)));
}

#[test]
fn a_matcher_killed_just_before_a_snapshot_replays_only_the_blocks_after_its_last_one() {
    let test = start_cluster("--checkpoint-interval-ms 3000");
    let workspace: &Workspace = &test;
    let node_directory = test.get_path("net/nodes/matcher-3");
    let find_snapshot_height = || {
        let entries = fs::read_dir(node_directory.join("data/snapshots")).unwrap();
        let parse_height = |name: String| -> Option<u64> {
            name.strip_prefix("order_log-")?.strip_suffix(".snapshot")?.parse().ok()
        };
        entries.filter_map(|entry| parse_height(entry.ok()?.file_name().into_string().ok()?)).max()
    };
    run_under_load(&test, || {
        workspace.run_text("market fills --market 0 --from-sequence 1 --count 1 --directory net");
        let old_height = find_snapshot_height();
        wait_until("matcher-3 writes a snapshot", || find_snapshot_height() > old_height);
        thread::sleep(Duration::from_millis(2_700));
        workspace.run_text("cluster stop --node matcher-3 --kill --directory net");
        let expected_text =
            format!("OrderLog snapshot_height={} ", find_snapshot_height().unwrap());
        run_script(
            workspace,
            "export BEXLEY_DIRECTORY=net
             bexley cluster start --node matcher-3
             wait_until check_json '[.nodes[] | select(.is_voting)] | length == 8' cluster status",
        );
        let log = fs::read_to_string(node_directory.join("node.log")).unwrap();
        assert!(log.contains(&expected_text), "expected {expected_text:?} in {log}");
    });
}

#[test]
fn restarts_every_node_under_load_with_no_failed_order() {
    let test = start_cluster("--standby-matchers 1 --gateways 1");
    let read_pid_files = || -> Vec<_> {
        let directories =
            test.cluster.manifest.nodes.iter().map(|node| test.cluster.get_node_directory(node));
        directories.map(|directory| fs::read(directory.join("node.pid")).unwrap()).collect()
    };
    let old_pid_files = read_pid_files();
    let script = format!(
        "export BEXLEY_DIRECTORY=net
         bexley market fills --market 0 --from-sequence 1 --count 1
         wait_until check_json '[.nodes[] | select(.is_voting)] | length == 8' cluster status
         bexley cluster stop --node matcher-4 --node gateway-0
         bexley cluster start --node matcher-4 --node gateway-0
         for name in matcher-{{0..3}} validator-{{0..3}}; do
           select_node $name
           {ROLLING_RESTART}
         done"
    );
    let workspace: &Workspace = &test;
    run_under_load(&test, || run_script(workspace, &script));
    assert!(old_pid_files.iter().zip(read_pid_files()).all(|(old, new)| *old != new));
}

/// A node takes no token from a loopback address, so a mock stands for its metrics port.
#[test]
fn the_runbook_sends_the_metrics_token() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let server = thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        let lines = BufReader::new(&stream).lines().map(Result::unwrap);
        let headers: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        stream.write_all(b"HTTP/1.0 200 OK\r\n\r\n{\"is_voting\":true}").unwrap();
        headers
    });
    let variables = format!("NODE=matcher-0 METRICS={address} METRICS_TOKEN=0123");
    run_script(&Workspace::new(), &format!("sudo() {{ :; }}\n{variables}\n{ROLLING_RESTART}"));
    let headers = server.join().unwrap();
    assert!(headers.contains(&"Authorization: Bearer 0123".into()), "{headers:?}");
}
