//! Runs the small size of each scenario, one at a time.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Command, Stdio},
    sync::{Mutex, PoisonError},
};

use bexley_cluster::{Cluster, NodeProcess, Signal, reserve_ports};

static CLUSTER_LOCK: Mutex<()> = Mutex::new(());

fn create_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_bexley-scenario"));
    command.args(arguments);
    command
}

/// Returns stdout.
fn assert_success(arguments: &[&str]) -> String {
    let _guard = CLUSTER_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    let output = create_command(arguments).output().unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{arguments:?} failed:\n{stdout}\n{stderr}");
    stdout.into_owned()
}

/// The first line of a scenario ends with its cluster's directory.
fn parse_directory(stdout: &str) -> PathBuf {
    stdout.lines().next().and_then(|line| line.split_once(" markets in ")).unwrap().1.into()
}

fn assert_scenario_passes(name: &str) {
    let stdout = assert_success(&["run", name]);
    assert!(stdout.contains("ok   Audit passed"), "{stdout}");
    assert!(!parse_directory(&stdout).exists());
}

#[test]
fn rotation_passes() {
    assert_scenario_passes("rotation");
}

#[test]
fn rotation_with_the_default_lease_reports_its_pause() {
    let stdout = assert_success(&["run", "rotation", "--default-lease"]);
    assert!(stdout.contains("the longest pause between fills was"), "{stdout}");
}

#[test]
fn rotate_validators_passes() {
    assert_scenario_passes("rotate-validators");
}

#[test]
fn upgrade_passes() {
    assert_scenario_passes("upgrade");
}

#[test]
fn restart_network_passes() {
    assert_scenario_passes("restart-network");
}

#[test]
fn forced_rotation_passes() {
    assert_scenario_passes("forced-rotation");
}

#[test]
fn reordered_requests_passes() {
    assert_scenario_passes("reordered-requests");
}

#[test]
fn bad_receipts_passes() {
    assert_scenario_passes("bad-receipts");
}

#[test]
fn replay_passes() {
    assert_scenario_passes("replay");
}

#[test]
fn refund_passes() {
    assert_scenario_passes("refund");
}

#[test]
fn flood_passes() {
    assert_scenario_passes("flood");
}

struct ExistingCluster(tempfile::TempDir);

impl Drop for ExistingCluster {
    fn drop(&mut self) {
        let arguments = ["cluster", "stop", "--directory", self.0.path().to_str().unwrap()];
        create_command(&arguments).output().unwrap();
    }
}

#[test]
fn rotation_and_bad_receipts_pass_on_one_existing_cluster() {
    let (cluster, ports) =
        (ExistingCluster(tempfile::tempdir().unwrap()), reserve_ports(12).unwrap());
    let directory = format!("--directory={}", cluster.0.path().display());
    let base_port = format!("--base-port={}", ports.base_port);
    let sizes =
        ["--gateways=0", "--matchers=4", "--standby-matchers=4", "--accounts=1000", "--markets=4"];
    assert_success(&[&["cluster", "init", &directory, &base_port], &sizes[..]].concat());
    assert_success(&["cluster", "start", &directory]);
    for name in ["rotation", "bad-receipts"] {
        assert!(assert_success(&["run", name, &directory]).contains("ok   Audit passed"));
    }
}

#[test]
fn replay_passes_on_an_existing_cluster_whose_operator_follows_the_steps() {
    let (cluster, ports) =
        (ExistingCluster(tempfile::tempdir().unwrap()), reserve_ports(8).unwrap());
    let directory = format!("--directory={}", cluster.0.path().display());
    let base_port = format!("--base-port={}", ports.base_port);
    let sizes = ["--gateways=0", "--matchers=4", "--accounts=1000", "--markets=4"];
    let pruning = ["--archive-validators=2", "--checkpoint-interval-ms=4000"];
    assert_success(&[&["cluster", "init", &directory, &base_port], &sizes[..], &pruning].concat());
    assert_success(&["cluster", "start", &directory]);

    let _guard = CLUSTER_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    let mut command = create_command(&["run", "replay", &directory]);
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut step_count = 0;
    for line in BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap) {
        println!("{line}");
        if !line.contains("STEP") {
            continue;
        }
        step_count += 1;
        let is_erasure = line.contains("kill validator-3 on");
        let filter = if is_erasure { &["--node=validator-3"][..] } else { &[] };
        let run_command = |arguments: &[&str]| {
            let mut command = create_command(arguments);
            assert!(command.arg(&directory).args(filter).status().unwrap().success());
        };
        run_command(&["cluster", "stop", "--kill"]);
        if is_erasure {
            fs::remove_dir_all(cluster.0.path().join("nodes/validator-3/data")).unwrap();
        }
        run_command(&["cluster", "start"]);
    }
    assert!(child.wait().unwrap().success());
    assert_eq!(step_count, 3);
}

#[test]
fn fails_and_cleans_up_when_a_node_exits() {
    let _guard = CLUSTER_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    let mut command = create_command(&["run", "forced-rotation"]);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut stdout, mut first_line) =
        (BufReader::new(child.stdout.take().unwrap()), String::new());
    stdout.read_line(&mut first_line).unwrap();
    let cluster = Cluster::open(&parse_directory(&first_line)).unwrap();
    let find_process = |node| NodeProcess::find(&cluster.get_node_directory(node)).unwrap();
    let processes: Vec<_> = cluster.manifest.nodes.iter().map(find_process).collect();
    processes.last().unwrap().send_signal(Signal::KILL).unwrap();

    let output = child.wait_with_output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains("validator-3 exited"), "{stderr}");
    assert!(processes.iter().all(NodeProcess::has_exited) && !cluster.directory.exists());
}
