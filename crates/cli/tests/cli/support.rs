//! A working directory for commands, and a cluster in it.

use std::{
    io::{self, PipeWriter},
    ops::Deref,
    path::PathBuf,
    process::{Command, Output},
    thread,
    time::{Duration, Instant},
};

use bexley_cluster::{
    Cluster, Launcher, NodeFilter, PortReservation, Signal, reserve_ports, start_cluster,
    stop_cluster,
};
use serde_json::Value;
use tempfile::TempDir;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_bexley");
/// Only ends a test that would otherwise hang.
pub const TIMEOUT: Duration = Duration::from_secs(180);

pub struct Workspace(TempDir);

impl Workspace {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// `arguments` is split at spaces.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split_whitespace()).current_dir(&self.0).env_clear();
        command.env("TMPDIR", self.0.path()).env("HOME", self.0.path());
        command
    }

    fn run_command(&self, arguments: &str) -> Output {
        self.create_command(arguments).output().unwrap()
    }

    #[track_caller]
    pub fn run_text(&self, arguments: &str) -> String {
        let output = self.run_command(arguments);
        assert!(
            output.status.success(),
            "{arguments}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_text(&format!("{arguments} --json"))).unwrap()
    }

    /// Requires an ordinary error exit, nothing on stdout, and `expected_text` on stderr.
    #[track_caller]
    pub fn assert_failure(&self, arguments: &str, expected_text: &str) {
        let output = self.run_command(arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(matches!(output.status.code(), Some(1 | 2)), "{arguments}: {output:?}");
        assert!(
            output.stdout.is_empty() && message.contains(expected_text),
            "{arguments}: {output:?}"
        );
    }

    /// Returns the public key.
    pub fn create_key(&self, name: &str) -> String {
        self.run_text(&format!("key create --output {name}")).trim().to_owned()
    }
}

/// A generated cluster in the directory `net` of its workspace.
pub struct TestCluster {
    pub cluster: Cluster,
    workspace: Workspace,
    launcher: Launcher,
    _pipe_writer: PipeWriter,
    _ports: Option<PortReservation>,
}

impl TestCluster {
    /// It has 4 matchers, up to 4 standbys, 4 validators, 4 test accounts and 2 markets.
    pub fn generate(workspace: Workspace, options: &str) -> Self {
        let ports = reserve_ports(14).unwrap();
        let gateway_option = if options.contains("--gateways") { "" } else { "--gateways 0" };
        let account_option = if options.contains("--accounts") { "" } else { "--accounts 4" };
        workspace.run_json(&format!(
            "cluster init --directory net --matchers 4 --validators 4 {account_option} \
             --base-port {} {gateway_option} {options}",
            ports.base_port
        ));
        Self::open(workspace, Some(ports))
    }

    pub fn open(workspace: Workspace, _ports: Option<PortReservation>) -> Self {
        let cluster = Cluster::open(&workspace.get_path("net")).unwrap();
        let (pipe_reader, _pipe_writer) = io::pipe().unwrap();
        let launcher = Launcher {
            executable: EXECUTABLE.into(),
            parent_pipe: Some(pipe_reader),
            options: Vec::new(),
        };
        Self { cluster, workspace, launcher, _pipe_writer, _ports }
    }

    /// The nodes exit with the test process.
    pub fn start(options: &str) -> Self {
        Self::start_in(Workspace::new(), options)
    }

    pub fn start_in(workspace: Workspace, options: &str) -> Self {
        let test = Self::generate(workspace, options);
        test.start_nodes(None);
        test
    }

    /// Unlike `start_nodes`, it does not wait for the node to become ready.
    pub fn spawn_node(&self, name: &str) {
        let directory = self.cluster.get_node_directory(self.cluster.find_node(name).unwrap());
        self.launcher.spawn_node(&directory, false).unwrap();
    }

    /// Starts every node, or only the one named `name`.
    pub fn start_nodes(&self, name: Option<&str>) {
        let filter =
            NodeFilter { node_names: name.into_iter().map(Into::into).collect(), host: None };
        bexley_terminal::block_on(start_cluster(&self.cluster, &filter, &self.launcher, TIMEOUT))
            .unwrap();
    }

    #[track_caller]
    pub fn call(&self, arguments: &str) -> Value {
        self.run_json(&format!("{arguments} --directory net"))
    }

    pub fn is_call_successful(&self, arguments: &str) -> bool {
        let mut command = self.create_command(&format!("{arguments} --directory net"));
        command.output().unwrap().status.success()
    }

    #[track_caller]
    pub fn assert_call_failure(&self, arguments: &str, expected_text: &str) {
        self.assert_failure(&format!("{arguments} --directory net"), expected_text);
    }

    /// Places an order in market 0.
    #[track_caller]
    pub fn place_order(&self, account: u32, side: &str, quantity_lots: u64) -> Value {
        self.call(&format!(
            "order place --account {account} --market 0 --side {side} --price-ticks 100 \
             --quantity-lots {quantity_lots}"
        ))
    }

    /// Buys one lot in market 0, and returns what the fill's proof shows.
    #[track_caller]
    pub fn buy_and_prove(&self) -> Value {
        let sequence = &self.place_order(1, "buy", 1)["first_fill_sequence"];
        let proof_path = format!("proof-{}.json", rand::random::<u64>());
        let proof = self.call(&format!(
            "proof fill --market 0 --fill-sequence {sequence} --output {proof_path}"
        ));
        assert_eq!(proof["outcome"], "settled");
        proof
    }

    pub fn get_node_status(&self, name: &str) -> Value {
        let status = self.call("cluster status");
        status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .find(|node| node["name"] == name)
            .unwrap()
            .clone()
    }
}

impl Deref for TestCluster {
    type Target = Workspace;

    fn deref(&self) -> &Workspace {
        &self.workspace
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        let _ = stop_cluster(&self.cluster, &NodeFilter::default(), Signal::KILL);
        if thread::panicking() {
            for node in &self.cluster.manifest.nodes {
                let log =
                    std::fs::read_to_string(self.cluster.get_node_directory(node).join("node.log"));
                eprintln!("--- {}\n{}", node.name, log.unwrap_or_default());
            }
        }
    }
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < TIMEOUT, "timeout waiting until {description}");
        thread::sleep(Duration::from_millis(50));
    }
}

pub fn read_metric(test: &TestCluster, name: &str, metric: &str) -> f64 {
    let url = format!("http://{}/metrics", test.cluster.find_node(name).unwrap().metrics_address);
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let text = agent.get(url).call().unwrap().body_mut().read_to_string().unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix(&format!("bexley_{metric} ")));
    value.map_or(0.0, |value| value.parse().unwrap())
}
